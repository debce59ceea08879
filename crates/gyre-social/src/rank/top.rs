//! The highest ranks of one worker, maintained without scanning all accounts.

use std::cmp::Ordering;

use gyre_model::AccountId;
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

/// An account and its rank. A higher rank sorts first, and then a smaller id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankedAccount {
    /// The exact integer rank.
    pub rank_units: u64,
    /// The id of the account.
    pub account: AccountId,
}

impl Ord for RankedAccount {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        other
            .rank_units
            .cmp(&self.rank_units)
            .then(self.account.cmp(&other.account))
    }
}

impl PartialOrd for RankedAccount {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl RankedAccount {
    /// Sorts after every other account with a nonzero rank.
    const LAST: Self = Self {
        rank_units: 1,
        account: AccountId::MAX,
    };

    /// Reduces `accounts` to its first `top_k` elements in sorted order.
    pub fn keep_top(accounts: &mut Vec<Self>, top_k: usize) {
        if accounts.len() > top_k {
            accounts.select_nth_unstable(top_k);
            accounts.truncate(top_k);
        }
        accounts.sort_unstable();
    }
}

/// Every account that sorts no later than a threshold, which is kept a few times `top_k` deep.
///
/// The top list is exact for any threshold, so this needs no checkpoint.
#[derive(Clone, Debug)]
pub(super) struct TopCandidates {
    top_k: usize,
    threshold: RankedAccount,
    candidates: HashMap<u32, RankedAccount>,
}

impl TopCandidates {
    pub fn new(top_k: usize) -> Self {
        Self {
            top_k,
            threshold: RankedAccount::LAST,
            candidates: HashMap::new(),
        }
    }

    pub fn top_k(&self) -> usize {
        self.top_k
    }

    /// Records that the account at `index` went from `previous_units` to the rank in `ranked`.
    #[inline]
    pub fn update(&mut self, index: u32, previous_units: u64, ranked: RankedAccount) {
        if previous_units.max(ranked.rank_units) >= self.threshold.rank_units {
            self.update_candidate(index, ranked);
        }
    }

    /// Iterates over the indexes of the candidates.
    pub fn iterate_indexes(&self) -> impl Iterator<Item = u32> {
        self.candidates.keys().copied()
    }

    /// Returns the rank that an account needs to become a candidate.
    pub fn threshold_units(&self) -> u64 {
        self.threshold.rank_units
    }

    /// Returns whether every account with a nonzero rank is a candidate.
    pub fn is_exhaustive(&self) -> bool {
        self.threshold == RankedAccount::LAST
    }

    /// Returns the `top_k` first candidates.
    pub fn list_top_candidates(&self) -> Vec<RankedAccount> {
        let mut top = self.candidates.values().copied().collect();
        RankedAccount::keep_top(&mut top, self.top_k);
        top
    }

    /// Returns the `top_k` first accounts with a nonzero rank.
    ///
    /// `all_accounts` yields every account with its index, and is read only if too many candidates
    /// have fallen below the threshold.
    pub fn list_top(
        &mut self,
        all_accounts: impl Iterator<Item = (u32, RankedAccount)>,
    ) -> Vec<RankedAccount> {
        if self.candidates.len() < self.top_k && !self.is_exhaustive() {
            *self = Self::new(self.top_k);
            all_accounts.for_each(|(index, ranked)| self.update(index, 0, ranked));
        }
        self.list_top_candidates()
    }

    #[inline(never)]
    fn update_candidate(&mut self, index: u32, ranked: RankedAccount) {
        if ranked > self.threshold {
            self.candidates.remove(&index);
            return;
        }
        self.candidates.insert(index, ranked);
        let retained_count = 2 * self.top_k + 16;
        if self.candidates.len() > 2 * retained_count {
            let mut accounts: Vec<_> = self.candidates.values().copied().collect();
            self.threshold = *accounts.select_nth_unstable(retained_count).1;
            self.candidates
                .retain(|_, ranked| *ranked <= self.threshold);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn top_list_matches_a_full_sort_while_ranks_rise_tie_and_collapse() {
        let mut random = StdRng::seed_from_u64(1);
        let mut candidates = TopCandidates::new(5);
        let mut accounts: Vec<_> = (0..300)
            .map(|account| RankedAccount {
                rank_units: 0,
                account,
            })
            .collect();
        for max_units in [1_000, 2, 1, 50, 3, 1] {
            for _ in 0..200 {
                for index in (0..10)
                    .map(|_| random.random_range(0..300))
                    .collect::<Vec<u32>>()
                {
                    let ranked = &mut accounts[index as usize];
                    let rank_units = random.random_range(0..max_units);
                    let previous_units = std::mem::replace(&mut ranked.rank_units, rank_units);
                    candidates.update(index, previous_units, *ranked);
                }
                let mut expected = accounts.clone();
                expected.retain(|ranked| ranked.rank_units > 0);
                expected.sort();
                expected.truncate(5);
                assert_eq!(
                    candidates.list_top((0..).zip(accounts.iter().copied())),
                    expected
                );
            }
        }
    }
}
