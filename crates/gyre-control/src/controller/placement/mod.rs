//! Decides on which nodes workers, replicas and rebuilds run.

pub(super) mod copies;
pub(super) mod departures;
pub(super) mod disk_space;
pub(super) mod leaders;
pub(super) mod load_rebalancer;
pub(super) mod memory_rebalancer;
mod primaries;
pub(super) mod rebuild_hosts;
pub(super) mod removals;
pub(super) mod replicas;
pub(super) mod returns;
pub(super) mod roles;
pub(super) mod settling;
pub(super) mod speeds;
pub(super) mod workers;
pub(super) mod zones;
