//! Decides how healthy each node is.
//!
//! The detectors only say whether a node shows a [`HealthSignal`] now. The [`HealthTracker`] turns
//! that into evidence, quarantines and backoff, and the planners read nothing else.
//!
//! | Detector | Signal |
//! |---|---|
//! | [`liveness`], [`partial_partitions`] | `Unreachable` |
//! | [`stragglers`], from [`scores`], [`holder_delays`] and the reports | `Straggling`, `Impaired` |
//! | [`slow_disks`] | `SlowDisk`, `PersistentlySlowDisk` |

pub(super) mod crash_loops;
pub(super) mod group_health;
mod holder_delays;
pub(super) mod liveness;
mod partial_partitions;
pub(super) mod repair_delay;
pub(super) mod scores;
pub(super) mod slow_disks;
pub(super) mod stalled_partitions;
pub(super) mod stragglers;
mod tracker;
pub(super) mod twin_delays;

pub(super) use tracker::{HealthSignal, HealthTracker};
