//! Classifies the node's disk by the duration of the log's syncs, and derives the checkpoint interval
//! that such disks can sustain.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gyre_protocol::Instant;
use gyre_protocol::control::{ClusterView, DiskSpeed};

/// A disk is fast once no sync has exceeded this duration for [`RECOVERY_TIME`].
const MAX_FAST_SYNC_TIME: Duration = Duration::from_millis(40);
const RECOVERY_TIME: Duration = Duration::from_secs(2);

/// A single such sync counts only until this many fast ones have followed it. It would otherwise delay the
/// handover from a slow leader, which waits for fast followers.
const RECOVERY_SYNC_COUNT: usize = 4;

/// The log saves syncs instead of bytes for this long after two such syncs within [`RECOVERY_TIME`]. That
/// outlasts the pauses between checkpoints, whose writes are the usual cause.
const STALL_MEMORY_TIME: Duration = Duration::from_secs(30);

/// A disk is slow once syncs of at least this duration total [`MIN_STREAK_TIME`] without a fast one.
const MIN_SLOW_SYNC_TIME: Duration = Duration::from_millis(80);
const MIN_STREAK_TIME: Duration = Duration::from_millis(750);

/// The recent syncs whose median is the disk's typical sync time.
const SAMPLE_COUNT: usize = 9;

/// The time that a store needs per worker and checkpoint, in syncs. Two save the run. The rest is for
/// merges, and lets a new copy save checkpoints faster than they are requested.
const SYNCS_PER_CHECKPOINT: u32 = 5;

/// A disk that cannot sustain this interval, the default, also lengthens it if its syncs are not slow.
const MIN_SATURATED_INTERVAL: Duration = Duration::from_secs(3);

/// Faster syncs sustain that interval for 60 checkpoints per node, so those are not counted.
const MIN_SATURATING_SYNC_TIME: Duration = Duration::from_millis(10);

/// The longest checkpoint interval that slow disks cause.
const MAX_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(120);

/// Disks that slow down together all cease to be fast before the first of them counts as slow.
#[derive(Default)]
pub(super) struct SyncMonitor {
    fast_from: Instant,
    /// Whether `fast_from` follows a sync that was the only one to exceed [`MAX_FAST_SYNC_TIME`] for
    /// [`RECOVERY_TIME`].
    is_outlier_isolated: bool,
    stalls_until: Instant,
    /// The total duration of the current streak of slow syncs.
    streak_time: Duration,
    recent_durations: VecDeque<Duration>,
    /// Whether a streak has made the disk slow, and no later sync or probe has shown its recovery.
    is_recovery_unconfirmed: bool,
    /// The duration of the last probe, if that was slow.
    slow_probe_time: Option<Duration>,
}

impl SyncMonitor {
    pub fn record_sync(&mut self, started_at: Instant, ended_at: Instant) {
        let duration = ended_at - started_at;
        self.recent_durations.push_front(duration);
        self.recent_durations.truncate(SAMPLE_COUNT);
        if duration <= MAX_FAST_SYNC_TIME || started_at >= self.fast_from {
            self.streak_time = Duration::ZERO;
        }
        if duration >= MIN_SLOW_SYNC_TIME {
            // A single stall never suffices.
            self.streak_time += duration.min(MIN_STREAK_TIME / 2);
        }
        if duration > MAX_FAST_SYNC_TIME {
            self.is_outlier_isolated = started_at >= self.fast_from;
            if !self.is_outlier_isolated {
                self.stalls_until = ended_at + STALL_MEMORY_TIME;
            }
            self.fast_from = ended_at + RECOVERY_TIME;
            self.is_recovery_unconfirmed |= self.streak_time >= MIN_STREAK_TIME;
        } else {
            self.is_recovery_unconfirmed = false;
        }
    }

    /// Records the `sync_time` of a probe. Probes only keep a disk slow while the log has no syncs, as
    /// after its replicas have left.
    pub fn record_probe(&mut self, sync_time: Option<Duration>) {
        self.slow_probe_time = sync_time.filter(|&time| time >= MIN_SLOW_SYNC_TIME);
        self.is_recovery_unconfirmed &= self.slow_probe_time.is_some();
    }

    /// Returns the shortest interval at which a store with this disk keeps up with the checkpoints of
    /// the busiest holder in `view`, or zero if the disk is neither slow nor saturated by them.
    ///
    /// Only partition 0's leader requests checkpoints, and it hands over if its disk is slower than
    /// its peers'. So its disk represents the others.
    pub fn compute_min_checkpoint_interval(&self, view: &ClusterView) -> Duration {
        let mut durations = Vec::from_iter(self.recent_durations.iter().copied());
        durations.sort_unstable_by_key(|&duration| Reverse(duration));
        let median = durations.get(SAMPLE_COUNT / 2);
        let Some(&sync_time) = median.filter(|&&it| it >= MIN_SATURATING_SYNC_TIME) else {
            return Duration::ZERO;
        };
        let mut checkpoint_counts = BTreeMap::<_, u32>::new();
        for holder in view
            .iterate_placements()
            .flat_map(|it| &it.checkpoint_holders)
        {
            *checkpoint_counts.entry(holder).or_default() += 1;
        }
        let max_count = checkpoint_counts.into_values().max().unwrap_or(0);
        let interval = sync_time * SYNCS_PER_CHECKPOINT * max_count;
        match sync_time >= MIN_SLOW_SYNC_TIME || interval > MIN_SATURATED_INTERVAL {
            true => interval.min(MAX_CHECKPOINT_INTERVAL),
            false => Duration::ZERO,
        }
    }

    /// Returns whether syncs have stalled repeatedly within [`STALL_MEMORY_TIME`].
    pub fn are_syncs_stalling(&self, now: Instant) -> bool {
        now < self.stalls_until
    }

    pub fn get_speed(&self, now: Instant) -> DiskSpeed {
        if let Some(probe_time) = self
            .slow_probe_time
            .filter(|_| self.is_recovery_unconfirmed)
        {
            // The log's durations are outdated once it has no syncs.
            DiskSpeed::Slow(match now >= self.fast_from {
                true => probe_time,
                false => self.compute_median_slow_sync_time(),
            })
        } else if now >= self.fast_from || self.has_recovered_from_outlier() {
            DiskSpeed::Fast
        } else if self.streak_time >= MIN_STREAK_TIME {
            DiskSpeed::Slow(self.compute_median_slow_sync_time())
        } else {
            DiskSpeed::Degraded
        }
    }

    fn has_recovered_from_outlier(&self) -> bool {
        let mut durations = self.recent_durations.iter().take(RECOVERY_SYNC_COUNT);
        self.is_outlier_isolated && durations.all(|&duration| duration <= MAX_FAST_SYNC_TIME)
    }

    /// Omits the syncs from before the slowdown, so that disks that slow down together report
    /// similar times from the start.
    fn compute_median_slow_sync_time(&self) -> Duration {
        let mut durations = Vec::from_iter(self.recent_durations.iter().copied());
        durations.retain(|&duration| duration >= MIN_SLOW_SYNC_TIME);
        durations.sort_unstable();
        let median = durations.get(durations.len().saturating_sub(1) / 2);
        median.copied().unwrap_or(MIN_SLOW_SYNC_TIME)
    }
}

#[cfg(test)]
mod tests {
    use gyre_protocol::control::build_initial_view;
    use gyre_protocol::testing::build_cluster;

    use super::*;

    #[test]
    fn idle_disk_stays_slow_until_a_sync_is_fast() {
        let (mut monitor, sync_time) = (SyncMonitor::default(), Duration::from_millis(600));
        let get_time = |index| Instant::ZERO + sync_time * index;
        (0..10).for_each(|index| monitor.record_sync(get_time(index), get_time(index + 1)));
        assert_eq!(monitor.get_speed(get_time(10)), DiskSpeed::Slow(sync_time));
        monitor.record_probe(Some(sync_time));
        assert_eq!(monitor.get_speed(get_time(30)), DiskSpeed::Slow(sync_time));
        // A single sync of the log starts a new streak.
        monitor.record_sync(get_time(30), get_time(31));
        assert_eq!(monitor.get_speed(get_time(50)), DiskSpeed::Slow(sync_time));
        // A disk that has recovered to the speed of other slow disks is comparable with them.
        monitor.record_probe(Some(MIN_SLOW_SYNC_TIME));
        assert_eq!(
            monitor.get_speed(get_time(50)),
            DiskSpeed::Slow(MIN_SLOW_SYNC_TIME)
        );
        // After a fast probe, a slow one alone does not count.
        for probe_time in [Duration::from_millis(5), sync_time] {
            monitor.record_probe(Some(probe_time));
            assert_eq!(monitor.get_speed(get_time(50)), DiskSpeed::Fast);
        }
    }

    #[test]
    fn checkpoint_interval_grows_with_the_median_sync_time_and_the_checkpoints_per_node() {
        for (sync_millis, worker_count, expected_millis) in [
            (&[250; 9][..], 4, 2500),
            // The busiest node holds 9 of the 32 checkpoints.
            (&[250; 9], 16, 11_250),
            (&[60; 9], 16, 0),
            (&[5000; 4], 16, 0),
            (&[5, 5000, 5, 5000, 5, 5000, 5, 5000, 5], 16, 0),
            (&[250, 250, 250, 250, 250, 5, 5, 5, 5, 5], 16, 0),
            (&[60_000; 9], 16, 120_000),
        ] {
            let mut monitor = SyncMonitor::default();
            for &millis in sync_millis {
                monitor.record_sync(Instant::ZERO, Instant::ZERO + Duration::from_millis(millis));
            }
            let view = build_initial_view(&build_cluster(4, 0, worker_count));
            let interval = monitor.compute_min_checkpoint_interval(&view);
            assert_eq!(interval.as_millis(), expected_millis, "{sync_millis:?}");
        }
    }

    #[test]
    fn only_repeated_stalls_make_the_log_save_syncs() {
        let (mut monitor, sync_time) = (SyncMonitor::default(), Duration::from_millis(50));
        let get_time = |seconds| Instant::ZERO + Duration::from_secs(seconds);
        for (seconds, expected) in [(0, false), (3, false), (4, true), (30, true), (40, false)] {
            monitor.record_sync(get_time(seconds), get_time(seconds) + sync_time);
            assert_eq!(
                monitor.are_syncs_stalling(get_time(seconds + 1)),
                expected,
                "at {seconds} s"
            );
        }
    }

    #[test]
    fn only_a_streak_of_slow_syncs_makes_a_disk_slow() {
        let build_slow_speed = |millis| DiskSpeed::Slow(Duration::from_millis(millis));
        for (sync_millis, idle_millis, expected) in [
            (&[5, 40, 5][..], 0, DiskSpeed::Fast),
            (&[5000], 0, DiskSpeed::Degraded),
            (&[60; 20], 0, DiskSpeed::Degraded),
            (&[400, 5, 400], 0, DiskSpeed::Degraded),
            (&[400, 5, 5, 5], 0, DiskSpeed::Degraded),
            (&[400, 5, 5, 5, 5], 0, DiskSpeed::Fast),
            (&[400, 5, 5, 5, 5, 400, 5, 5, 5, 5], 0, DiskSpeed::Degraded),
            (&[400, 400], 0, build_slow_speed(400)),
            (&[5, 5, 5, 400, 5000], 0, build_slow_speed(400)),
            (&[100; 8], 0, build_slow_speed(100)),
            (&[200, 200, 50, 200, 200], 0, build_slow_speed(200)),
            (&[400, 400], 2000, DiskSpeed::Fast),
        ] {
            let (mut monitor, mut now) = (SyncMonitor::default(), Instant::ZERO);
            for &millis in sync_millis {
                let ended_at = now + Duration::from_millis(millis);
                monitor.record_sync(now, ended_at);
                now = ended_at;
            }
            let speed = monitor.get_speed(now + Duration::from_millis(idle_millis));
            assert_eq!(speed, expected, "{sync_millis:?}");
        }
    }
}
