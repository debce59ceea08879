//! The memory that a simulated node measures.
//!
//! Each generation's state has one size, which its workers share equally from their start. The
//! allocator is not simulated, so a worker pauses only between steps, and never overflows.

use std::cell::Cell;

use gyre_protocol::{MemoryReading, ServiceId};

use super::machine::Process;

/// The size of one copy of the job's state.
const STATE_BYTES: u64 = 1 << 30;

/// The buffers of a worker that writes or verifies a snapshot.
const MERGE_BYTES: u64 = 64 << 20;

/// The resident bytes of a node without workers.
const BASE_BYTES: u64 = 64 << 20;

/// The memory of each machine. A cluster of one holds a deployment, its successor and a few rebuilds.
const LIMIT_BYTES: u64 = 8 * STATE_BYTES;

thread_local! {
    /// The reading of the node whose service is executing.
    static READING: Cell<Option<MemoryReading>> = const { Cell::new(None) };
}

/// Implements [`ServiceContext::measure_memory`](gyre_protocol::ServiceContext::measure_memory).
pub fn measure_memory() -> Option<MemoryReading> {
    READING.get()
}

/// Makes [`measure_memory`] describe `process`, or return `None` without one.
pub fn select_process(process: Option<&Process>) {
    gyre_protocol::memory::set_near_limit(process.is_some_and(|process| process.is_near_limit));
    READING.set(process.map(|process| {
        let compute_state_bytes = |service: &ServiceId| {
            let ServiceId::Worker(worker) = service else {
                return None;
            };
            let view = process.view.as_ref()?;
            let worker_count = match view.find_rebuild_attempt(worker.generation) {
                Some((rebuild, _)) if rebuild.goal.get_first_epoch().is_none() => {
                    return Some(MERGE_BYTES);
                }
                Some((_, attempt)) => attempt.hosts.len(),
                None => {
                    let mut generations = view.iterate_generations();
                    let (_, workers) =
                        generations.find(|&(generation, _)| generation == worker.generation)?;
                    workers.len()
                }
            };
            Some(STATE_BYTES / worker_count as u64)
        };
        let state_bytes: u64 = process.threads.keys().filter_map(compute_state_bytes).sum();
        let min_bytes = LIMIT_BYTES / 100 * process.min_memory_percent;
        let resident_bytes = (BASE_BYTES + state_bytes).max(min_bytes);
        MemoryReading {
            resident_bytes,
            available_bytes: LIMIT_BYTES.saturating_sub(resident_bytes),
            mappable_bytes: u64::MAX,
        }
    }));
}
