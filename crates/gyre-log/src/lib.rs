//! Replicated input log: Raft groups, sealing and producer deduplication.

pub mod partition;

/// The number of an input epoch.
pub type Epoch = u64;
