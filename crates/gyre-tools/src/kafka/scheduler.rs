//! Gives the partitions of a backlog time slices.
//!
//! A broker fills a fetch from its first partitions, and librdkafka restarts its rotation of them
//! whenever its queue is full. So a saturated reader would starve all later partitions.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

/// The time between two calls of [`PartitionScheduler::advance_time`].
pub(super) const SCHEDULER_INTERVAL: Duration = Duration::from_millis(100);
/// Suspending partitions discards librdkafka's queue, so a slice must last far longer than that.
const SLICE_DURATION: Duration = Duration::from_secs(1);
/// A reader that waits this long within one slice is not saturated.
const MAX_IDLE_DURATION: Duration = Duration::from_millis(150);

pub(super) struct PartitionScheduler {
    slice_started_at: Instant,
    idle_duration: Duration,
    /// The partitions that have yielded a record in this slice.
    served_partitions: BTreeSet<i32>,
    /// The partitions that have had their slice in this rotation.
    suspended_partitions: BTreeSet<i32>,
}

impl PartitionScheduler {
    pub fn new(now: Instant) -> Self {
        Self {
            slice_started_at: now,
            idle_duration: Duration::ZERO,
            served_partitions: BTreeSet::new(),
            suspended_partitions: BTreeSet::new(),
        }
    }

    pub fn mark_served(&mut self, partition: i32) {
        self.served_partitions.insert(partition);
    }

    /// Records that the reader has waited for Kafka for `duration`.
    pub fn add_idle_time(&mut self, duration: Duration) {
        self.idle_duration += duration;
    }

    pub fn is_suspended(&self, partition: i32) -> bool {
        self.suspended_partitions.contains(&partition)
    }

    /// Returns whether [`Self::is_suspended`] has changed. `lagging_partitions` are those that are
    /// fetched and have unread offsets.
    pub fn advance_time(
        &mut self,
        now: Instant,
        lagging_partitions: impl Iterator<Item = i32>,
    ) -> bool {
        let is_saturated = self.idle_duration < MAX_IDLE_DURATION;
        if is_saturated && now < self.slice_started_at + SLICE_DURATION {
            return false;
        }
        let last = std::mem::replace(self, Self::new(now));
        let (served, starved): (Vec<_>, Vec<_>) =
            lagging_partitions.partition(|index| last.served_partitions.contains(index));
        // The last broker of a rotation may be too slow to saturate the reader.
        let continues_rotation = !last.suspended_partitions.is_empty() && !served.is_empty();
        if !starved.is_empty() && (is_saturated || continues_rotation) {
            self.suspended_partitions = &last.suspended_partitions | &last.served_partitions;
        }
        self.suspended_partitions != last.suspended_partitions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the partition of each slice, if the first of three that is fetched fills every fetch.
    fn simulate_slices(saturated_slice_count: u32) -> Vec<i32> {
        let start = Instant::now();
        let mut scheduler = PartitionScheduler::new(start);
        let simulate_slice = |slice_count| {
            let fetched = Vec::from_iter((0..3).filter(|&index| !scheduler.is_suspended(index)));
            scheduler.mark_served(fetched[0]);
            if slice_count > saturated_slice_count {
                scheduler.add_idle_time(MAX_IDLE_DURATION);
            }
            scheduler.advance_time(
                start + SLICE_DURATION * slice_count,
                fetched.iter().copied(),
            );
            fetched[0]
        };
        (1..=6).map(simulate_slice).collect()
    }

    #[test]
    fn saturated_reader_rotates_through_the_lagging_partitions() {
        assert_eq!(simulate_slices(6), [0, 1, 2, 0, 1, 2]);
        assert_eq!(simulate_slices(1), [0, 1, 2, 0, 0, 0]);
    }

    /// An open transaction or a hung broker makes a partition lag although nothing starves it.
    #[test]
    fn idle_reader_suspends_no_partition() {
        assert_eq!(simulate_slices(0), [0; 6]);
    }
}
