//! Chooses an epoch's renames, and the rows of the accounts that do not follow them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use gyre_model::AccountId;
use gyre_model::api::Change;
use itertools::Itertools;

use crate::communities::{AccountMove, Transition};

/// The number of accounts with one transition.
#[derive(Default)]
struct AccountCounts {
    /// Those that have an [`AccountMove`].
    listed: i64,
    /// Those that followed their group.
    unlisted: i64,
}

/// The unlisted count of a name that stays lacks the community's size.
#[derive(Default)]
pub(super) struct TransitionCounts(BTreeMap<Transition, AccountCounts>);

impl TransitionCounts {
    fn get_mut(&mut self, previous: AccountId, current: AccountId) -> &mut AccountCounts {
        self.0.entry(Transition { previous, current }).or_default()
    }

    /// Returns the previous communities of which a member may have another name now.
    pub fn list_communities(&self) -> Vec<AccountId> {
        self.0.keys().map(|it| it.previous).dedup().collect()
    }
}

pub(super) fn count_transitions(
    moves: &[AccountMove],
    renamed_clusters: impl Iterator<Item = (Transition, u64)>,
) -> TransitionCounts {
    let mut counts = TransitionCounts::default();
    for (Transition { previous, current }, size) in renamed_clusters {
        counts.get_mut(previous, previous).unlisted -= size as i64;
        counts.get_mut(previous, current).unlisted += size as i64;
    }
    for account_move in moves.iter().filter(|it| it.had_edges) {
        let Transition { previous, current } = account_move.transition;
        counts.get_mut(previous, account_move.group_name).unlisted -= 1;
        counts.get_mut(previous, current).listed += 1;
    }
    counts
}

/// The renames of one epoch.
#[derive(Default)]
pub(super) struct Renames {
    new_names: BTreeMap<AccountId, AccountId>,
    searched_transitions: BTreeSet<Transition>,
}

impl Renames {
    /// `sizes` has the previous size of each of [`TransitionCounts::list_communities`].
    pub fn new(counts: TransitionCounts, sizes: &[u64]) -> Self {
        let mut renames = Self::default();
        let communities = counts.0.into_iter().chunk_by(|(it, _)| it.previous);
        for ((previous, counts), &size) in communities.into_iter().zip(sizes) {
            let mut counts = BTreeMap::from_iter(counts.map(|(it, count)| (it.current, count)));
            counts.entry(previous).or_default().unlisted += size as i64;
            let (&new_name, _) = (counts.iter())
                .max_by_key(|&(&name, count)| (count.listed + count.unlisted, Reverse(name)))
                .expect("counts has an entry for previous");
            if new_name != previous {
                renames.new_names.insert(previous, new_name);
            }
            for (current, count) in counts {
                if current != new_name && count.unlisted > 0 {
                    (renames.searched_transitions).insert(Transition { previous, current });
                }
            }
        }
        renames
    }

    pub fn list_rows(&self) -> Vec<Change> {
        let describe_rename = |(&previous_community, &community)| Change::Rename {
            previous_community,
            community,
        };
        self.new_names.iter().map(describe_rename).collect()
    }

    /// Returns the transitions that need rows for accounts without an [`AccountMove`].
    pub fn searched_transitions(&self) -> &BTreeSet<Transition> {
        &self.searched_transitions
    }

    /// Returns the rows of `moves`, apart from those that the search finds too.
    pub fn describe_moves(&self, moves: &[AccountMove]) -> Vec<Change> {
        let mut rows = Vec::new();
        for it in moves {
            let (account, Transition { previous, current }) = (it.account, it.transition);
            let is_searched =
                it.had_edges && it.has_edges && self.searched_transitions.contains(&it.transition);
            rows.extend((!it.had_edges).then_some(Change::Added { account }));
            if *self.new_names.get(&previous).unwrap_or(&previous) != current && !is_searched {
                rows.push(describe_membership(account, it.transition));
            }
            rows.extend((!it.has_edges).then_some(Change::Removed { account }));
        }
        rows
    }
}

pub(super) fn describe_membership(account: AccountId, transition: Transition) -> Change {
    Change::Membership {
        account,
        previous_community: transition.previous,
        community: transition.current,
    }
}
