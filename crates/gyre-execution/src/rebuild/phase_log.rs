//! Logs how long each phase of a worker's share of a snapshot has taken.

use std::time::Duration;

use gyre_protocol::{Instant, WorkerId};

/// What a share is occupied with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// Reads the log, exchanges the events, and sorts them into runs.
    Shuffle,
    /// Merges the runs, and appends the parts.
    Write,
    /// Compares the digests.
    Check,
    Finished,
}

pub(super) struct PhaseLog {
    worker: WorkerId,
    /// The current phase, with the time and the read bytes at its start.
    current: Option<(Phase, Instant, u64)>,
    /// The time in this phase for which the worker has computed, or waited for its disk or a core.
    pub busy_duration: Duration,
}

impl PhaseLog {
    pub fn new(worker: WorkerId) -> Self {
        Self {
            worker,
            current: None,
            busy_duration: Duration::ZERO,
        }
    }

    /// Records that the worker is in `next_phase`, and has read `read_bytes` and saved `saved_bytes` so far.
    pub fn record_phase(
        &mut self,
        now: Instant,
        next_phase: Phase,
        read_bytes: u64,
        saved_bytes: u64,
    ) {
        if let Some((phase, start_time, earlier_bytes)) =
            self.current.take_if(|(phase, ..)| *phase != next_phase)
        {
            tracing::info!(
                ?phase,
                shard = self.worker.index,
                duration = ?now - start_time,
                busy_duration = ?std::mem::take(&mut self.busy_duration),
                read_bytes = read_bytes - earlier_bytes,
                saved_bytes,
                "finished a phase of a snapshot"
            );
        }
        self.current.get_or_insert((next_phase, now, read_bytes));
    }
}
