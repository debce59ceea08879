//! Decides whether input, a worker or a failover fits the memory and the disks.

pub(super) mod capacity;
pub(super) mod failover_reserve;
mod job_reserve;
pub(super) mod load_size;
pub(super) mod memory;
pub(super) mod metadata_space;
