//! The time for which the cluster has run, which no wall clock affects.
//!
//! All wall clocks can be wrong together: a cluster may have one machine, or one time server. So
//! `max_age` also measures an epoch's age on this clock, which never advances faster than the true
//! time. Each summary record stores a reading, from which the next leader or process continues.

use std::time::Duration;

use gyre_protocol::Epoch;

use crate::metadata::SummaryTail;

/// The longest interval between two polls that is known to have elapsed. A longer one may be a jump
/// of the monotonic clock.
pub const MAX_POLL_GAP: Duration = Duration::from_secs(5);

/// A metadata replica's continuation of the running time of its latest summary.
#[derive(Default)]
pub(super) struct RunningClock {
    /// `None` until the replica has a summary.
    running_time: Option<Duration>,
    /// The epoch after the latest summary that this clock has seen.
    next_epoch: Epoch,
}

impl RunningClock {
    /// Adds the `poll_gap` between the last two polls, up to [`MAX_POLL_GAP`].
    pub fn advance_time(&mut self, poll_gap: Duration) {
        if let Some(running_time) = &mut self.running_time {
            *running_time += poll_gap.min(MAX_POLL_GAP);
        }
    }

    /// Continues from the latest of `summaries` if that is new. A leader keeps its own reading, which
    /// would otherwise lose the latency of every commit.
    pub fn follow_summaries(&mut self, summaries: &SummaryTail, is_leader: bool) {
        let is_new = summaries.next_epoch() != self.next_epoch;
        self.next_epoch = summaries.next_epoch();
        if is_new && !is_leader || self.running_time.is_none() {
            self.running_time = summaries.get_running_time().map(Duration::from_millis);
        }
    }

    /// Returns the running time in milliseconds. It starts at the `sealed_at` of the first summary.
    pub fn get_running_time(&self) -> Option<u64> {
        Some(self.running_time?.as_millis() as u64)
    }
}
