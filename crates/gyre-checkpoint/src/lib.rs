//! The Store service: incremental, checksummed and replicated checkpoints of workers.
//!
//! A worker hands over the records that changed since its previous checkpoint. The store sorts
//! them into an immutable run, which the worker's other holders copy. Each holder merges
//! runs on its own, so only changes cross the network. The `catalog` module explains
//! how runs add up to checkpoints.

mod catalog;
mod client;
mod compaction;
mod compactor;
mod delta;
mod directory;
mod disk_pressure;
mod download;
mod file_closer;
mod generations;
#[cfg(test)]
mod job_tests;
mod merge_policy;
mod metrics;
mod pacing;
#[cfg(test)]
mod repair_tests;
mod replication;
mod run;
mod scrub;
mod service;
mod session;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;
mod trimmer;
mod worker_store;

pub use client::{StoreClient, set_instance_record};
pub use generations::{add_run_owners, list_run_directories};
#[cfg(feature = "fuzzing")]
pub use run::fuzzing::read_run;
pub use service::StoreService;

/// The bytes that one task processes in one poll, which takes a fraction of a millisecond.
pub const SLICE_LENGTH: usize = 128 << 10;
