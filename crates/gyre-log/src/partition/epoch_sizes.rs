//! Bounds the table from which admission control counts the pending bytes.

use std::collections::VecDeque;

use crate::Epoch;

/// The most entries in the table.
const MAX_ENTRY_COUNT: usize = 256;
/// The latest non-empty epochs, whose entries are never merged.
const EXACT_ENTRY_COUNT: usize = 128;

/// Appends `entry`, an epoch and its bytes, to `sizes`, which is ordered by epoch.
///
/// A full table first moves the bytes of an old entry to its successor, so a sum from some epoch on
/// is never too low. It chooses the pair that is smallest relative to all later bytes.
pub(super) fn push_epoch_size(sizes: &mut VecDeque<(Epoch, u64)>, entry: (Epoch, u64)) {
    if sizes.len() == MAX_ENTRY_COUNT {
        let mut later_bytes: u64 = sizes.range(1..).map(|(_, bytes)| bytes).sum();
        let ratios = (1..MAX_ENTRY_COUNT - EXACT_ENTRY_COUNT).map(|index| {
            later_bytes -= sizes[index].1;
            let pair_bytes = sizes[index - 1].1 + sizes[index].1;
            (index, pair_bytes as f64 / later_bytes.max(1) as f64)
        });
        if let Some((index, _)) = ratios.min_by(|first, second| first.1.total_cmp(&second.1)) {
            sizes[index].1 += sizes[index - 1].1;
            sizes.remove(index - 1);
        }
    }
    sizes.push_back(entry);
}

#[cfg(test)]
mod tests {
    use crate::partition::record::{BatchHeader, BatchIdentity, Header};
    use crate::partition::{PartitionState, RequestOrigin, Seal};

    #[test]
    fn pending_bytes_include_any_number_of_epochs() {
        const EPOCH_COUNT: u64 = 100_000;
        let mut state = PartitionState::default();
        for epoch in 0..EPOCH_COUNT {
            let source = BatchIdentity::Anonymous(RequestOrigin {
                node: 0,
                session: 0,
                number: epoch,
                first_pending_number: epoch,
            });
            let batch = Header::Batch(BatchHeader {
                epoch,
                offset: epoch,
                event_count: 1,
                source,
            });
            state.apply_record(batch, &[0; 100]);
            let seal = Seal {
                epoch,
                sealed_at: 0,
                checkpoint: false,
            };
            state.apply_record(Header::Seal(seal), &[]);
        }
        for pending_count in [1, 128, 257, 2000, 50_000] {
            let expected_bytes = 100 * pending_count;
            let max_bytes = match pending_count {
                ..=128 => expected_bytes,
                _ => expected_bytes * 5 / 4,
            };
            let bytes = state.count_bytes_from(EPOCH_COUNT - pending_count);
            assert!(
                (expected_bytes..=max_bytes).contains(&bytes),
                "{pending_count} epochs count as {bytes} bytes"
            );
        }
    }
}
