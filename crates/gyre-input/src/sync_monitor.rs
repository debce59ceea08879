//! Classifies the node's disk by the duration of the log's syncs.

use std::time::Duration;

use gyre_service::Instant;
use gyre_service::control::DiskSpeed;

/// A disk is fast once no sync has exceeded this duration for [`RECOVERY_TIME`].
const MAX_FAST_SYNC_TIME: Duration = Duration::from_millis(40);
const RECOVERY_TIME: Duration = Duration::from_secs(2);

/// A disk is slow once syncs of at least this duration total [`MIN_STREAK_TIME`] without a fast one.
const MIN_SLOW_SYNC_TIME: Duration = Duration::from_millis(80);
const MIN_STREAK_TIME: Duration = Duration::from_millis(750);

/// Disks that slow down together all cease to be fast before the first of them counts as slow.
#[derive(Default)]
pub(super) struct SyncMonitor {
    fast_from: Instant,
    /// The total duration of the current streak of slow syncs.
    streak_time: Duration,
}

impl SyncMonitor {
    pub fn record_sync(&mut self, started_at: Instant, ended_at: Instant) {
        let duration = ended_at - started_at;
        if duration <= MAX_FAST_SYNC_TIME || started_at >= self.fast_from {
            self.streak_time = Duration::ZERO;
        }
        if duration >= MIN_SLOW_SYNC_TIME {
            // A single stall never suffices.
            self.streak_time += duration.min(MIN_STREAK_TIME / 2);
        }
        if duration > MAX_FAST_SYNC_TIME {
            self.fast_from = ended_at + RECOVERY_TIME;
        }
    }

    pub fn get_speed(&self, now: Instant) -> DiskSpeed {
        if now >= self.fast_from {
            DiskSpeed::Fast
        } else if self.streak_time >= MIN_STREAK_TIME {
            DiskSpeed::Slow
        } else {
            DiskSpeed::Degraded
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_streak_of_slow_syncs_makes_a_disk_slow() {
        for (sync_millis, idle_millis, expected) in [
            (&[5, 40, 5][..], 0, DiskSpeed::Fast),
            (&[5000], 0, DiskSpeed::Degraded),
            (&[60; 20], 0, DiskSpeed::Degraded),
            (&[400, 5, 400], 0, DiskSpeed::Degraded),
            (&[400, 400], 0, DiskSpeed::Slow),
            (&[100; 8], 0, DiskSpeed::Slow),
            (&[200, 200, 50, 200, 200], 0, DiskSpeed::Slow),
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
