//! Scenarios for the controller, in virtual time.

mod bad_disks;
mod copies;
mod departures;
mod disk_space;
mod epoch_rate;
mod erasures;
mod failures;
mod home_nodes;
mod incarnations;
mod membership;
mod memory;
pub(crate) mod model;
mod rebuilds;
mod removals;
mod repair_delays;
mod required_history;
mod roles;
mod slow_disks;
mod stragglers;
mod takeovers;
mod zones;
