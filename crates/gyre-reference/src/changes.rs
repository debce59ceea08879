//! The change feed, by comparing all rows of two epochs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use gyre_model::AccountId;
use gyre_model::api::Change;

use crate::Results;

impl Results {
    /// Returns the rows that turn `previous` into these results, with the rank changes of at least
    /// `min_rank_change` units.
    pub fn list_changes(&self, previous: &Self, min_rank_change: u64) -> Vec<Change> {
        let accounts = previous.accounts().chain(self.accounts());
        let pairs: Vec<_> = BTreeSet::from_iter(accounts.map(|row| row.account))
            .into_iter()
            .map(|account| (previous.get_account(account), self.get_account(account)))
            .collect();
        let mut counts = BTreeMap::<AccountId, BTreeMap<AccountId, u64>>::new();
        for (old, new) in pairs.iter().filter(|(old, _)| old.has_edges()) {
            let counts = counts.entry(old.community).or_default();
            *counts.entry(new.community).or_default() += 1;
        }
        let (mut rows, mut new_names) = (Vec::new(), BTreeMap::new());
        for (previous_community, counts) in counts {
            let majority = (counts.into_iter()).max_by_key(|&(name, count)| (count, Reverse(name)));
            if let Some((community, _)) = majority.filter(|it| it.0 != previous_community) {
                new_names.insert(previous_community, community);
                rows.push(Change::Rename {
                    previous_community,
                    community,
                });
            }
        }
        for (old, new) in pairs {
            let account = old.account;
            rows.extend((new.has_edges() && !old.has_edges()).then_some(Change::Added { account }));
            if *new_names.get(&old.community).unwrap_or(&old.community) != new.community {
                rows.push(Change::Membership {
                    account,
                    previous_community: old.community,
                    community: new.community,
                });
            }
            rows.extend(
                (old.has_edges() && !new.has_edges()).then_some(Change::Removed { account }),
            );
            if old.rank_units.abs_diff(new.rank_units) >= min_rank_change {
                rows.push(Change::Rank {
                    account,
                    previous_rank_units: old.rank_units,
                    rank_units: new.rank_units,
                });
            }
        }
        if self.seed_scale != previous.seed_scale {
            let units_per_seed = self.summary().content.units_per_seed;
            rows.push(Change::Rescale { units_per_seed });
        }
        let (old_lists, new_lists) = (previous.trending(), self.trending());
        for &community in BTreeSet::from_iter(old_lists.keys().chain(new_lists.keys())) {
            if old_lists.get(&community) != new_lists.get(&community) {
                let trending = new_lists.get(&community).cloned().unwrap_or_default();
                rows.push(Change::Trending {
                    community,
                    trending,
                });
            }
        }
        rows
    }
}
