//! The changes of one epoch to one worker's communities, derived from the undo logs.

use std::collections::BTreeSet;

use gyre_dataflow::Epoch;
use gyre_model::AccountId;
use serde::{Deserialize, Serialize};

use super::state::ResultState;
use super::{CommunityIndex, DEFAULT_GROUP};
use crate::accounts::Chunk;
use crate::communities::Group;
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
    fn get_group_name(&self, group: Group, epoch: Epoch) -> Option<AccountId> {
        match group {
            Group::Small(name) => Some(name),
            Group::Large(cluster) => self.get_cluster_community(cluster, epoch),
        }
    }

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
        let labels = state.groups.get_changes(epoch);
        for &(account, _) in labels.iter().skip(start).take(PAGE_LENGTH) {
            let index = (graph.find_index(account)).expect("a labeled account has an index");
            let it = state.describe_move(index, epoch);
            let has_left = it.transition.current != it.group_name;
            moves.extend((it.had_edges && it.has_edges && has_left).then_some(it));
        }
        let mut has_more = page.end < labels.len();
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
        state.groups.get_changes(epoch).len() + list_count
    }

    /// Returns the transition and the previous size of each cluster that `epoch` renamed. All
    /// workers give the same answer.
    pub(crate) fn list_renamed_clusters(&self, epoch: Epoch) -> Vec<(Transition, u64)> {
        let state = self.state.borrow();
        let describe_cluster = |&(cluster, previous): &(_, Option<AccountId>)| {
            let transition = Transition {
                previous: previous?,
                current: state.names.get(cluster, epoch)?,
            };
            Some((transition, state.cluster_sizes.get(cluster, epoch - 1)?))
        };
        let changes = state.names.get_changes(epoch).iter();
        changes.filter_map(describe_cluster).collect()
    }

    /// Returns the previous size of up to a page of the local communities that `epoch` changed.
    pub(crate) fn list_previous_sizes(&self, epoch: Epoch) -> Vec<(AccountId, u64)> {
        let state = self.state.borrow();
        let changes = state
            .communities
            .get_changes(epoch)
            .iter()
            .take(PAGE_LENGTH);
        (changes.filter(|(name, _)| state.is_local(*name)))
            .filter_map(|&(name, members)| Some((name, members?.size)))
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
    /// `start` is a local index if the search includes the default group, and otherwise an account.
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
        let list_groups = |(name, epoch)| state.list_community_groups(name, epoch);
        let groups: Vec<_> = sides.into_iter().flat_map(list_groups).collect();
        let select_index = |index| {
            let account = graph.account_id(index);
            (graph.has_edges(index, epoch - 1) && graph.has_edges(index, epoch))
                .then(|| (account, state.get_transition(account, epoch)))
                .filter(|(_, transition)| transitions.binary_search(transition).is_ok())
        };
        if !groups.contains(&DEFAULT_GROUP) {
            let mut candidates = state.iterate_candidates(&groups, start);
            let accounts = (candidates.by_ref().take(PAGE_LENGTH))
                .filter_map(|account| select_index(graph.find_index(account)?))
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
