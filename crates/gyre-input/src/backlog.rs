//! Decides when the seal timer keeps an epoch open because the workers are behind.
//!
//! An event costs less in a larger epoch, so longer epochs let the workers catch up. They must also be
//! few, because a new epoch waits for all incomplete ones. With one worker group, the timer therefore waits for
//! a completion.
//!
//! With several, the epochs must also be of similar size: each runs on one group at a time and no later one
//! overtakes it, so a large one leaves the other groups idle. Waiting for its completion would create the next
//! large one. The timer then spaces its seals in proportion to the latency. See `journal/seal-pacing.md`.

use std::collections::VecDeque;
use std::time::Duration;

use gyre_log::partition::PartitionState;
use gyre_protocol::{Epoch, Instant};

/// The workers are behind from this latency, and from at least [`MIN_LATENCY_INTERVALS`] intervals.
const USUAL_LATENCY: Duration = Duration::from_millis(350);
const MIN_LATENCY_INTERVALS: u32 = 3;
/// The sealed, incomplete input of partition 0, and the input of its open epoch, from which the input can
/// count as a spike.
const MIN_SPIKE_BACKLOG_BYTES: u64 = 1 << 20;
const MIN_SPIKE_EPOCH_BYTES: u64 = 1 << 18;
/// The backlog of a spike exceeds the input of this many complete epochs.
const BASELINE_EPOCH_COUNT: u64 = 8;

/// Returns whether much larger epochs are incomplete than have recently completed. Their completion times
/// would tell that too late.
pub(super) fn has_input_spike(state: &PartitionState, first_incomplete_epoch: Epoch) -> bool {
    let open_bytes = state.count_bytes_from(state.open_epoch());
    let pending_bytes = state.count_bytes_from(first_incomplete_epoch);
    let first_baseline_epoch = first_incomplete_epoch.saturating_sub(BASELINE_EPOCH_COUNT);
    let baseline_bytes = state.count_bytes_from(first_baseline_epoch) - pending_bytes;
    open_bytes >= MIN_SPIKE_EPOCH_BYTES
        && pending_bytes >= open_bytes + baseline_bytes.max(MIN_SPIKE_BACKLOG_BYTES)
}

/// The times at which the timer has sealed the incomplete epochs.
#[derive(Default)]
pub(super) struct SealBacklog {
    seals: VecDeque<(Epoch, Instant)>,
    /// The time from the seal of the last complete epoch to its completion.
    last_latency: Duration,
}

impl SealBacklog {
    pub fn record_seal(&mut self, now: Instant, epoch: Epoch) {
        self.seals.push_back((epoch, now));
    }

    pub fn remove_complete_epochs(&mut self, now: Instant, first_incomplete_epoch: Epoch) {
        while let Some((_, sealed_at)) = self
            .seals
            .pop_front_if(|(epoch, _)| *epoch < first_incomplete_epoch)
        {
            self.last_latency = now - sealed_at;
        }
    }

    /// Returns whether a timer with `interval` must wait for a completion, in front of one worker group.
    ///
    /// If fast completions just stop, the cause is usually a failure, and short epochs then let the first
    /// results appear soon after the recovery.
    pub fn is_full(&self, interval: Duration) -> bool {
        let usual_latency = get_usual_latency(interval);
        let ends = self.seals.front().zip(self.seals.back());
        self.last_latency > usual_latency
            && ends.is_some_and(|(oldest, newest)| newest.1 - oldest.1 > usual_latency)
    }

    /// Returns the time before which a timer with `interval` must not seal, unless an epoch completes.
    ///
    /// The latency beyond the usual one is divided among one epoch for each of the `group_count` worker
    /// groups, and one that waits. It is that of the last complete epoch, or the age that the oldest
    /// incomplete one has at the returned time if that is more.
    pub fn get_earliest_seal_time(&self, interval: Duration, group_count: u32) -> Option<Instant> {
        let usual_latency = get_usual_latency(interval);
        let excess_latency = self.last_latency.checked_sub(usual_latency)?;
        let (&(_, oldest), &(_, newest)) = self.seals.front().zip(self.seals.back())?;
        let excess_age = (newest - oldest).saturating_sub(usual_latency);
        Some(newest + (excess_latency / (group_count + 1)).max(excess_age / group_count))
    }
}

fn get_usual_latency(interval: Duration) -> Duration {
    USUAL_LATENCY.max(interval * MIN_LATENCY_INTERVALS)
}
