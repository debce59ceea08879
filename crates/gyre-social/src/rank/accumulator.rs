//! Summation of rank differences by account.

use crate::state::{Bitmap, PREFETCH_DISTANCE, grow_to, prefetch};

/// A change of the rank of the account at `index`. Sums of `difference` wrap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RankChange {
    pub index: u32,
    pub difference: u64,
}

/// Sums changes in a dense array, which is several times faster than sorting them.
#[derive(Debug, Default)]
pub(super) struct Accumulator {
    /// All zeros between calls.
    sums: Vec<u64>,
    touched: Bitmap,
    indexes: Vec<u32>,
}

impl Accumulator {
    /// Returns an upper bound of the length of every list consolidated so far.
    pub fn index_count(&self) -> usize {
        self.sums.len()
    }

    /// Replaces `changes` by their nonzero sums per account, in ascending order of index.
    pub fn consolidate(&mut self, changes: &mut Vec<RankChange>) {
        for (position, change) in changes.iter().enumerate() {
            if let Some(later) = changes.get(position + PREFETCH_DISTANCE) {
                prefetch(&self.sums, later.index as usize);
            }
            grow_to(&mut self.sums, change.index as usize + 1);
            let sum = &mut self.sums[change.index as usize];
            *sum = sum.wrapping_add(change.difference);
            self.touched.insert(change.index);
        }
        changes.clear();
        self.touched.drain_into(&mut self.indexes);
        for index in self.indexes.drain(..) {
            let difference = std::mem::take(&mut self.sums[index as usize]);
            if difference != 0 {
                changes.push(RankChange { index, difference });
            }
        }
    }
}
