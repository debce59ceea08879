//! A multiset of accounts whose only query is its minimum.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use gyre_model::AccountId;

/// A removal is only recorded, which is several times cheaper than one from an ordered set.
#[derive(Default)]
pub(super) struct MinMultiset {
    added: BinaryHeap<Reverse<AccountId>>,
    /// A subset of `added`.
    removed: BinaryHeap<Reverse<AccountId>>,
}

impl MinMultiset {
    /// Adds `account` if `difference` is positive, and otherwise removes it.
    #[inline]
    pub fn count_account(&mut self, account: AccountId, difference: i64) {
        if difference > 0 {
            self.added.push(Reverse(account));
        } else {
            self.removed.push(Reverse(account));
        }
    }

    /// Returns the minimum, and releases the memory of removed accounts if they are the majority.
    pub fn find_min(&mut self) -> Option<AccountId> {
        if self.removed.len() == self.added.len() {
            *self = Self::default();
        } else if self.removed.len() > self.added.len() / 2 {
            let Self { added, removed } = std::mem::take(self);
            let [mut added, mut removed] = [added, removed].map(BinaryHeap::into_vec);
            added.sort_unstable();
            removed.sort_unstable();
            let mut removed = removed.into_iter().peekable();
            added.retain(|account| removed.next_if_eq(account).is_none());
            added.shrink_to_fit();
            self.added = added.into();
        }
        while !self.removed.is_empty() && self.removed.peek() == self.added.peek() {
            self.removed.pop();
            self.added.pop();
        }
        self.added.peek().map(|account| account.0)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn minimum_matches_a_list_and_memory_stays_bounded() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut multiset, mut expected) = (MinMultiset::default(), Vec::new());
        for _ in 0..2000 {
            for _ in 0..random.random_range(0..20) {
                if expected.is_empty() || random.random() {
                    expected.push(random.random_range(0..50));
                    multiset.count_account(expected[expected.len() - 1], 1);
                } else {
                    let account = expected.swap_remove(random.random_range(0..expected.len()));
                    multiset.count_account(account, -1);
                }
            }
            assert_eq!(multiset.find_min(), expected.iter().copied().min());
            assert!(multiset.added.len() <= 2 * expected.len());
        }
    }
}
