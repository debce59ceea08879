//! The changes of one epoch to one worker's communities, derived from the undo logs.

use std::collections::{BTreeMap, BTreeSet};

use gyre_dataflow::Epoch;
use gyre_model::AccountId;
use serde::{Deserialize, Serialize};

use super::state::ResultState;
use super::{CommunityIndex, DEFAULT_GROUP};
use crate::accounts::Chunk;
use crate::communities::ClusterChange;
use crate::graph::Direction;

/// The most undo entries or local indexes that one page visits.
const PAGE_LENGTH: usize = 8192;

/// The most transitions in one search, because each of its pages takes time for all of them.
pub(crate) const MAX_SEARCHED_TRANSITION_COUNT: usize = 2048;

/// The names of a community, or of some of its members, before and after an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Transition {
    pub previous: AccountId,
    pub current: AccountId,
}

/// An account that gained its first edge, lost its last, or did not follow its previous group.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct AccountMove {
    pub account: AccountId,
    pub transition: Transition,
    /// The name that the accounts have which stayed in its previous group.
    pub group_name: AccountId,
    pub had_edges: bool,
    pub has_edges: bool,
}

impl ResultState {
    fn get_transition(&self, account: AccountId, epoch: Epoch) -> Transition {
        let [previous, current] = [epoch - 1, epoch].map(|it| self.get_community(account, it));
        Transition { previous, current }
    }

    fn describe_move(&self, index: u32, epoch: Epoch) -> AccountMove {
        let graph = self.graph.borrow();
        let account = graph.account_id(index);
        let transition = self.get_transition(account, epoch);
        let group_name = self.get_group_name(self.get_group(account, epoch - 1), epoch);
        AccountMove {
            account,
            transition,
            group_name: group_name.unwrap_or(transition.previous),
            had_edges: graph.has_edges(index, epoch - 1),
            has_edges: graph.has_edges(index, epoch),
        }
    }
}

/// In each method, `epoch` must be readable and above 0.
impl CommunityIndex {
    /// Returns some of the local moves of `epoch`, and the `start` of the next page.
    pub(crate) fn list_moves(&self, epoch: Epoch, start: usize) -> Chunk<AccountMove, usize> {
        let state = self.state.borrow();
        let graph = state.graph.borrow();
        let (page, mut moves) = (start..start + PAGE_LENGTH, Vec::new());
        for (index, _) in state.groups.iterate_changes(epoch, start).take(PAGE_LENGTH) {
            let it = state.describe_move(index as u32, epoch);
            let has_left = it.transition.current != it.group_name;
            moves.extend((it.had_edges && it.has_edges && has_left).then_some(it));
        }
        let mut has_more = page.end < state.groups.count_changes(epoch);
        for direction in Direction::BOTH {
            let Some(lists) = graph.changes(epoch).map(|it| it.edges(direction)) else {
                break;
            };
            has_more |= page.end < lists.len();
            for list in page.clone().map_while(|position| lists.get(position)) {
                if list.previous_degree > 0 && list.degree() > 0 {
                    continue;
                }
                let [had_others, has_others] = [epoch - 1, epoch]
                    .map(|it| graph.degree(direction.reverse(), list.index, it) > 0);
                let had_edges = had_others || list.previous_degree > 0;
                // If both lists appear or disappear, the outgoing one reports the account.
                let is_repeated = direction == Direction::In && had_others != has_others;
                if had_edges != (has_others || list.degree() > 0) && !is_repeated {
                    moves.push(state.describe_move(list.index, epoch));
                }
            }
        }
        (moves, has_more.then_some(page.end))
    }

    /// Returns an upper bound on the number of moves in all pages of [`Self::list_moves`].
    pub(crate) fn get_max_move_count(&self, epoch: Epoch) -> usize {
        let state = self.state.borrow();
        let graph = state.graph.borrow();
        let count_lists = |direction| {
            graph
                .changes(epoch)
                .map_or(0, |it| it.edges(direction).len())
        };
        let list_count: usize = Direction::BOTH.into_iter().map(count_lists).sum();
        state.groups.count_changes(epoch) + list_count
    }

    /// Returns the transitions of the clusters that `epoch` renamed, in ascending order, each with the
    /// previous number of local accounts in those clusters. All workers list the same transitions.
    pub(crate) fn list_renamed_clusters(&self, epoch: Epoch) -> Vec<(Transition, u64)> {
        let (state, mut sizes) = (self.state.borrow(), BTreeMap::new());
        for ClusterChange { cluster, old, new } in state.list_cluster_changes(epoch) {
            if let Some((previous, current)) = old.zip(new) {
                *sizes.entry(Transition { previous, current }).or_default() +=
                    state.clusters.count_local_members(cluster, epoch - 1);
            }
        }
        sizes.into_iter().collect()
    }

    /// Returns the previous size of the cores' communities, and of up to a page of the local
    /// communities that `epoch` changed.
    pub(crate) fn list_previous_sizes(&self, epoch: Epoch) -> Vec<(AccountId, u64)> {
        let state = self.state.borrow();
        let roots = state.roots.iterate_replaced_roots(epoch).take(PAGE_LENGTH);
        (roots.filter_map(|root| root?.to_community()))
            .chain(state.iterate_local_core_communities(epoch - 1))
            .map(|row| (row.community, row.size))
            .collect()
    }

    /// Returns the size before `epoch` of the community that the local account `name` named.
    pub(crate) fn get_previous_size(&self, name: AccountId, epoch: Epoch) -> Option<u64> {
        self.state.borrow().get_size(name, epoch - 1)
    }

    /// Returns some of the local accounts that have edges before and after `epoch` and one of
    /// `transitions`, which must ascend, and the `start` of the next page.
    ///
    /// No undo log lists the accounts that stayed in their groups, so this searches the labels.
    /// `start` is a local index if the search includes the default group, and otherwise a position
    /// among the candidates.
    pub(crate) fn search_accounts(
        &self,
        epoch: Epoch,
        transitions: &[Transition],
        start: u64,
    ) -> Chunk<(AccountId, Transition), u64> {
        let state = self.state.borrow();
        let graph = state.graph.borrow();
        // Either side of a transition has all its accounts, but the default group has no index.
        let select_side = |it: &Transition| match state.get_group_name(DEFAULT_GROUP, epoch)
            == Some(it.current)
        {
            true => (it.previous, epoch - 1),
            false => (it.current, epoch),
        };
        let sides: BTreeSet<_> = transitions.iter().map(select_side).collect();
        let list_groups = |(name, epoch)| state.iterate_community_groups(name, epoch);
        let groups: Vec<_> = sides.into_iter().flat_map(list_groups).collect();
        let select_index = |index| {
            let account = graph.account_id(index);
            (graph.has_edges(index, epoch - 1) && graph.has_edges(index, epoch))
                .then(|| (account, state.get_transition(account, epoch)))
                .filter(|(_, transition)| transitions.binary_search(transition).is_ok())
        };
        if !groups.contains(&DEFAULT_GROUP) {
            let mut candidates = state.groups.iterate_positions(&groups, start);
            // An account can be a candidate of several groups, but is returned for only one.
            let is_own_position = |position, account, transition: &Transition| {
                let group = state.get_group(account, select_side(transition).1);
                state.groups.is_position_of_group(position, group)
            };
            let select_position = |position| {
                select_index(position as u32)
                    .filter(|(account, transition)| is_own_position(position, *account, transition))
            };
            let accounts = candidates
                .by_ref()
                .take(PAGE_LENGTH)
                .filter_map(select_position)
                .collect();
            return (accounts, candidates.next());
        }
        let end = graph.index_count().min(start as usize + PAGE_LENGTH);
        let accounts = (start as u32..end as u32).filter_map(select_index);
        (
            accounts.collect(),
            (end < graph.index_count()).then_some(end as u64),
        )
    }
}
