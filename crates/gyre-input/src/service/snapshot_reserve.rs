//! The free space that input leaves for snapshots, from the start of one until its replaced input is deleted.

use std::time::Duration;

use gyre_log::partition::SnapshotSpace;
use gyre_protocol::Instant;

/// How long a lowered reserve outlasts its cause, for a retry to start.
const GRACE_PERIOD: Duration = Duration::from_secs(3);

/// A snapshot that the pruner has not committed yet, as one node sees it.
#[derive(Clone, Copy)]
pub(super) struct PendingSnapshot {
    pub space: SnapshotSpace,
    pub is_written: bool,
    /// Whether its commit deletes all parts of the previous one. It then frees at least its own size.
    pub deletes_predecessor: bool,
}

#[derive(Default)]
pub(super) struct SnapshotReserve {
    /// The last reserve below the node's share, and when it expires.
    lowered_reserve: Option<(u64, Instant)>,
}

impl SnapshotReserve {
    /// Ends the grace period of a snapshot that has been committed. The space that it frees would count twice.
    pub fn record_commit(&mut self) {
        self.lowered_reserve = None;
    }

    /// Returns the bytes with which `pending` can be finished, and with which another snapshot of
    /// `share_bytes` fits after its commit.
    pub fn update_reserve(
        &mut self,
        now: Instant,
        share_bytes: u64,
        pending: Option<PendingSnapshot>,
    ) -> u64 {
        let reserve_bytes = pending.map_or(share_bytes, |pending| {
            let unwritten_bytes = match pending.is_written {
                true => 0,
                false => share_bytes.saturating_sub(pending.space.part_bytes),
            };
            let byte_count =
                unwritten_bytes + share_bytes.saturating_sub(pending.space.replaced_bytes);
            match pending.deletes_predecessor {
                true => byte_count.min(share_bytes),
                false => byte_count,
            }
        });
        if reserve_bytes < share_bytes {
            self.lowered_reserve = Some((reserve_bytes, now + GRACE_PERIOD));
        }
        (self.lowered_reserve.filter(|&(_, expiry)| now < expiry))
            .map_or(reserve_bytes, |(byte_count, _)| {
                byte_count.min(reserve_bytes)
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_pending(part_bytes: u64, replaced_bytes: u64) -> PendingSnapshot {
        PendingSnapshot {
            space: SnapshotSpace {
                part_bytes,
                replaced_bytes,
            },
            is_written: false,
            deletes_predecessor: true,
        }
    }

    #[test]
    fn saved_parts_count_against_the_reserve_as_far_as_the_commit_frees_space() {
        for (part_bytes, replaced_bytes, deletes_predecessor, expected_bytes) in [
            (0, 150, true, 100),
            (70, 150, true, 30),
            (70, 150, false, 30),
            (70, 50, true, 80),
            (70, 0, true, 100),
            (70, 0, false, 130),
            (0, 0, false, 200),
        ] {
            let pending = PendingSnapshot {
                deletes_predecessor,
                ..create_pending(part_bytes, replaced_bytes)
            };
            let reserve_bytes =
                SnapshotReserve::default().update_reserve(Instant::ZERO, 100, Some(pending));
            assert_eq!(reserve_bytes, expected_bytes, "{:?}", pending.space);
        }
    }

    #[test]
    fn whole_reserve_returns_shortly_after_an_abandoned_snapshot() {
        let (mut reserve, now) = (SnapshotReserve::default(), Instant::ZERO);
        reserve.update_reserve(now, 100, Some(create_pending(90, 150)));
        assert_eq!(
            reserve.update_reserve(now + GRACE_PERIOD / 2, 100, None),
            10
        );
        assert_eq!(reserve.update_reserve(now + GRACE_PERIOD, 100, None), 100);
    }
}
