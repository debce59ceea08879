//! Decides how long a node's new batches wait for others, so that they share their syncs and packets.

use std::collections::BTreeMap;
use std::time::Duration;

use super::fair_shares::SourceId;

/// The longest wait of a batch.
const MAX_DELAY: Duration = Duration::from_millis(8);
/// The waiting bytes at which the fixed cost of a commit no longer matters.
const MAX_WAITING_BYTES: usize = 128 << 10;
/// No batch waits for a source that has been silent for one to two times this long.
const SOURCE_TIMEOUT: Duration = Duration::from_millis(100);

/// The recent sources of all partitions that a node leads.
#[derive(Default)]
pub(super) struct GroupCommit {
    /// The time and the `group_number` of each source's last batch.
    sources: BTreeMap<SourceId, (Duration, u64)>,
    next_expiry_at: Duration,
    group_number: u64,
    /// When the current group is committed.
    deadline: Duration,
    source_count: usize,
    byte_count: usize,
}

impl GroupCommit {
    /// Adds a batch of `source` with `byte_count` bytes, and returns when to commit the waiting ones.
    pub fn add_batch(&mut self, now: Duration, source: SourceId, byte_count: usize) -> Duration {
        if now >= self.next_expiry_at {
            self.next_expiry_at = now + SOURCE_TIMEOUT;
            self.sources
                .retain(|_, (sent_at, _)| now < *sent_at + SOURCE_TIMEOUT);
        }
        if now >= self.deadline {
            self.group_number += 1;
            (self.deadline, self.source_count, self.byte_count) = (now + MAX_DELAY, 0, 0);
        }
        let previous_batch = self.sources.insert(source, (now, self.group_number));
        let (sent_at, group_number) = previous_batch.unwrap_or((now, 0));
        self.source_count += usize::from(group_number != self.group_number);
        self.byte_count += byte_count;
        // A source that waits for each receipt keeps at least half of its rate.
        self.deadline = self.deadline.min(now + now.saturating_sub(sent_at) / 2);
        if self.source_count >= self.sources.len() || self.byte_count >= MAX_WAITING_BYTES {
            self.end_group();
        }
        self.deadline
    }

    /// Reports that the waiting batches are committed now.
    pub fn end_group(&mut self) {
        self.deadline = Duration::ZERO;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_waits_only_for_other_recent_sources() {
        let mut group_commit = GroupCommit::default();
        for (time, source, byte_count, expected_delay) in [
            (0, 1, 10, 0),
            (20, 1, 10, 0),
            (25, 2, 10, 0),
            (40, 1, 10, 8),
            (45, 2, 10, 0),
            (47, 2, 10, 1),
            (60, 1, MAX_WAITING_BYTES, 0),
            (300, 1, 10, 0),
            (320, 1, 10, 0),
        ] {
            let now = Duration::from_millis(time);
            let deadline = group_commit.add_batch(now, SourceId(source), byte_count);
            assert_eq!(
                deadline.saturating_sub(now).as_millis(),
                expected_delay,
                "at {time} ms"
            );
        }
    }
}
