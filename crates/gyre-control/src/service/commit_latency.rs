//! Notices when the metadata leader itself delays the announcements.

use std::time::Duration;

use gyre_protocol::{Epoch, Instant};

/// A commit that takes longer is slow. A healthy one takes a few milliseconds.
const MAX_LATENCY: Duration = Duration::from_millis(100);

/// Commits count as slow, or as fast again, once all samples have agreed for this long.
const MIN_STREAK_TIME: Duration = Duration::from_secs(4);

/// The time between handovers of one node, in case the transfer fails.
const HANDOVER_INTERVAL: Duration = Duration::from_secs(120);

/// A node that starts to lead within this time of a handover is its successor.
const SUCCESSION_TIMEOUT: Duration = Duration::from_secs(30);

/// Samples the time from proposing a summary to committing it, one summary at a time.
///
/// This covers the leader's disk, processor and network. The straggler detection sees none of them
/// on a node without workers. If the successor's commits are slow too, the cause is common to the
/// replicas, and further handovers would only add pauses and reset the controller's timers.
#[derive(Default)]
pub(super) struct CommitLatencyMonitor {
    sample: Option<(Epoch, Instant)>,
    /// The start and the highest latency of the current streak of slow commits.
    slow_streak: Option<(Instant, Duration)>,
    /// The start of the current streak of commits within [`MAX_LATENCY`].
    fast_since: Option<Instant>,
    /// The time and the latency of the last handover by another replica, until commits are fast again.
    peer_handover: Option<(Instant, Duration)>,
    next_handover_at: Instant,
}

impl CommitLatencyMonitor {
    /// Discards the samples of an earlier period of leadership, and an outdated `peer_handover`.
    pub fn start_leadership(&mut self, now: Instant) {
        (self.sample, self.slow_streak, self.fast_since) = (None, None, None);
        (self.peer_handover).take_if(|(time, _)| now - *time >= SUCCESSION_TIMEOUT);
    }

    /// Records that another replica hands over because its commits take up to `latency`.
    pub fn record_peer_handover(&mut self, now: Instant, latency: Duration) {
        self.peer_handover = Some((now, latency));
    }

    pub fn record_proposal(&mut self, now: Instant, epoch: Epoch) {
        self.sample.get_or_insert((epoch, now));
    }

    /// Records that the epochs before `next_epoch` are committed. If the leader should hand over,
    /// returns the highest latency of its slow commits.
    pub fn record_commit(&mut self, now: Instant, next_epoch: Epoch) -> Option<Duration> {
        let (_, proposed_at) = self.sample.take_if(|(epoch, _)| *epoch < next_epoch)?;
        let latency = now - proposed_at;
        if latency > MAX_LATENCY {
            self.fast_since = None;
        } else if now - *self.fast_since.get_or_insert(now) >= MIN_STREAK_TIME {
            self.peer_handover = None;
        }
        let max_latency = (self.peer_handover).map_or(MAX_LATENCY, |(_, latency)| 2 * latency);
        if latency <= max_latency {
            self.slow_streak = None;
            return None;
        }
        let (slow_since, peak_latency) = self.slow_streak.get_or_insert((now, latency));
        *peak_latency = latency.max(*peak_latency);
        if now - *slow_since < MIN_STREAK_TIME || now < self.next_handover_at {
            return None;
        }
        self.next_handover_at = now + HANDOVER_INTERVAL;
        Some(*peak_latency)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the epochs that cause a handover, if one is proposed every second from `start_seconds`
    /// on. The previous leader handed over at time 0 with `previous_latency_ms`, if that is given.
    fn list_handovers(
        previous_latency_ms: Option<u64>,
        start_seconds: u64,
        get_latency_ms: impl Fn(Epoch) -> u64,
    ) -> Vec<Epoch> {
        let mut monitor = CommitLatencyMonitor::default();
        if let Some(latency) = previous_latency_ms.map(Duration::from_millis) {
            monitor.record_peer_handover(Instant::ZERO, latency);
        }
        let start_time = Instant::ZERO + Duration::from_secs(start_seconds);
        monitor.start_leadership(start_time);
        let is_handover = |&epoch: &Epoch| {
            let now = start_time + Duration::from_secs(epoch);
            monitor.record_proposal(now, epoch);
            let commit_time = now + Duration::from_millis(get_latency_ms(epoch));
            monitor.record_commit(commit_time, epoch + 1).is_some()
        };
        (0..200).filter(is_handover).collect()
    }

    /// Returns a latency that changes from `first_ms` to `later_ms` at epoch 10.
    fn change_latency(first_ms: u64, later_ms: u64) -> impl Fn(Epoch) -> u64 {
        move |epoch| if epoch < 10 { first_ms } else { later_ms }
    }

    #[test]
    fn only_sustained_slow_commits_cause_a_handover() {
        assert!(list_handovers(None, 0, |epoch| if epoch % 4 == 0 { 5 } else { 500 }).is_empty());
        assert_eq!(list_handovers(None, 0, change_latency(5, 500)), [14, 134]);
    }

    #[test]
    fn successor_hands_over_only_if_its_own_latency_rises() {
        assert!(list_handovers(Some(200), 1, |_| 300).is_empty());
        assert_eq!(
            list_handovers(Some(200), 1, change_latency(300, 900)),
            [14, 134]
        );
        assert_eq!(
            list_handovers(Some(200), 1, change_latency(5, 300)),
            [14, 134]
        );
        assert_eq!(list_handovers(Some(200), 60, |_| 300), [4, 124]);
    }
}
