//! The aggregate of one stage's members on one worker, without a set of all of them.

use std::collections::BTreeSet;

use gyre_model::AccountId;

use crate::communities::aggregate::Aggregate;

/// One id is kept per this many local indexes, which bounds the cost of the scans per removal.
const INDEXES_PER_RETAINED_ID: usize = 256;

/// Maintains an [`Aggregate`] under removals, by keeping the smallest ids.
#[derive(Default)]
pub(super) struct Members {
    count: u64,
    /// Every member up to the last of these.
    smallest_ids: BTreeSet<AccountId>,
    max_retained_count: usize,
}

impl Members {
    /// Returns the state of `count` members.
    pub fn with_count(count: u64) -> Self {
        Self {
            count,
            ..Self::default()
        }
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    /// Adds `account` if `difference` is 1, and removes it if that is -1.
    pub fn count_account(&mut self, account: AccountId, difference: i64) {
        let is_complete = self.smallest_ids.len() as u64 == self.count();
        self.count = self.count.strict_add_signed(difference);
        let is_in_range = self.smallest_ids.last() >= Some(&account);
        if difference > 0 && (is_complete || is_in_range) {
            self.smallest_ids.insert(account);
            if self.smallest_ids.len() > self.max_retained_count {
                self.smallest_ids.pop_last();
            }
        } else if is_in_range {
            self.smallest_ids.remove(&account);
        }
    }

    /// Returns the aggregate. `all_members` scans `index_count` indexes, and is read only if all
    /// retained ids have been removed.
    pub fn get_aggregate(
        &mut self,
        all_members: impl Iterator<Item = AccountId>,
        index_count: usize,
    ) -> Aggregate {
        self.max_retained_count = 2 + index_count / INDEXES_PER_RETAINED_ID;
        if self.smallest_ids.is_empty() && self.count() > 0 {
            let mut ids = Vec::from_iter(all_members);
            if ids.len() > self.max_retained_count {
                ids.select_nth_unstable(self.max_retained_count);
                ids.truncate(self.max_retained_count);
            }
            self.smallest_ids = ids.into_iter().collect();
        }
        Aggregate {
            size: self.count,
            smallest_account: self.smallest_ids.first().copied(),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn aggregate_matches_the_full_set_while_the_smallest_ids_come_and_go() {
        let mut random = StdRng::seed_from_u64(1);
        for id_count in [3, 12, 100] {
            let (mut members, mut expected) = (Members::default(), BTreeSet::new());
            for _ in 0..1000 {
                for _ in 0..random.random_range(0..20) {
                    let account = random.random_range(0..id_count);
                    let is_added = !expected.remove(&account) && expected.insert(account);
                    members.count_account(account, if is_added { 1 } else { -1 });
                }
                let aggregate = members.get_aggregate(expected.iter().copied(), 300);
                assert_eq!(aggregate.size, expected.len() as u64);
                assert_eq!(aggregate.smallest_account, expected.first().copied());
            }
        }
    }
}
