//! Notices when the metadata leader itself delays the announcements.

use std::time::Duration;

use gyre_service::{Epoch, Instant};

/// A commit that takes longer is slow. A healthy one takes a few milliseconds.
const MAX_LATENCY: Duration = Duration::from_millis(100);

/// The leader hands over once every sampled commit has been slow for this long.
const MIN_SLOW_TIME: Duration = Duration::from_secs(4);

/// The time between handovers of one node, in case the other replicas are no faster.
const HANDOVER_INTERVAL: Duration = Duration::from_secs(120);

/// Samples the time from proposing a summary to committing it, one summary at a time.
///
/// This covers the leader's disk, processor and network. The straggler detection sees none of them
/// on a node without workers.
#[derive(Default)]
pub(super) struct CommitLatencyMonitor {
    sample: Option<(Epoch, Instant)>,
    slow_since: Option<Instant>,
    next_handover_at: Instant,
}

impl CommitLatencyMonitor {
    /// Discards the samples of an earlier period of leadership.
    pub fn discard_samples(&mut self) {
        (self.sample, self.slow_since) = (None, None);
    }

    pub fn record_proposal(&mut self, now: Instant, epoch: Epoch) {
        self.sample.get_or_insert((epoch, now));
    }

    /// Records that the epochs before `next_epoch` are committed. Returns whether to hand over.
    pub fn record_commit(&mut self, now: Instant, next_epoch: Epoch) -> bool {
        let Some((_, proposed_at)) = self.sample.take_if(|(epoch, _)| *epoch < next_epoch) else {
            return false;
        };
        if now - proposed_at <= MAX_LATENCY {
            self.slow_since = None;
            return false;
        }
        let is_due = now - *self.slow_since.get_or_insert(now) >= MIN_SLOW_TIME
            && now >= self.next_handover_at;
        if is_due {
            self.next_handover_at = now + HANDOVER_INTERVAL;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the epochs that cause a handover, if one is proposed every second.
    fn list_handovers(get_latency_ms: impl Fn(Epoch) -> u64) -> Vec<Epoch> {
        let mut monitor = CommitLatencyMonitor::default();
        let is_handover = |&epoch: &Epoch| {
            let now = Instant::ZERO + Duration::from_secs(epoch);
            monitor.record_proposal(now, epoch);
            monitor.record_commit(
                now + Duration::from_millis(get_latency_ms(epoch)),
                epoch + 1,
            )
        };
        (0..200).filter(is_handover).collect()
    }

    #[test]
    fn only_sustained_slow_commits_cause_a_handover() {
        assert!(list_handovers(|epoch| if epoch % 4 == 0 { 5 } else { 500 }).is_empty());
        assert_eq!(
            list_handovers(|epoch| if epoch < 10 { 5 } else { 500 }),
            [14, 134]
        );
    }
}
