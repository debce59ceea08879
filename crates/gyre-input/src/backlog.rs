//! Decides when the seal timer keeps an epoch open because the workers are behind.
//!
//! An event costs less in a larger epoch, so longer epochs let the workers catch up. They must also be
//! few, because a new epoch waits for all incomplete ones.

use std::collections::VecDeque;
use std::time::Duration;

use gyre_log::partition::PartitionState;
use gyre_protocol::control::ClusterView;
use gyre_protocol::{ClusterConfig, Epoch, Instant};

/// While the workers are behind, no seal follows one that is this much later than the seal of the oldest
/// incomplete epoch, and at least [`MIN_SPAN_INTERVALS`] intervals later.
const MAX_SEAL_SPAN: Duration = Duration::from_millis(350);
const MIN_SPAN_INTERVALS: u32 = 3;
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

/// Returns the number of groups and of the links between them. With fewer epochs in flight, some are idle,
/// and epochs would keep growing although none is overloaded.
pub(super) fn count_pipeline_stages(view: &ClusterView, cluster: &ClusterConfig) -> usize {
    2 * view.get_worker_layout(cluster).groups().count() - 1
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

    /// Returns whether a timer with `interval` must wait for a completion.
    ///
    /// If fast completions just stop, the cause is usually a failure, and short epochs then let the first
    /// results appear soon after the recovery.
    pub fn is_full(&self, interval: Duration, count_stages: impl FnOnce() -> usize) -> bool {
        let max_span = MAX_SEAL_SPAN.max(interval * MIN_SPAN_INTERVALS);
        let ends = self.seals.front().zip(self.seals.back());
        self.last_latency > max_span
            && ends.is_some_and(|(oldest, newest)| newest.1 - oldest.1 > max_span)
            && self.seals.len() > count_stages()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_epochs_are_sealed_until_each_stage_has_one() {
        let get_time = |seconds| Instant::ZERO + Duration::from_secs(seconds);
        let mut backlog = SealBacklog::default();
        (0..4).for_each(|epoch| backlog.record_seal(get_time(epoch), epoch));
        backlog.remove_complete_epochs(get_time(4), 1);
        let is_full = |stage_count| backlog.is_full(Duration::from_millis(100), || stage_count);
        assert_eq!([1, 2, 3].map(is_full), [true, true, false]);
    }
}
