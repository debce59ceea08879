//! One worker's pages of members and of communities.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::RangeInclusive;

use gyre_dataflow::Epoch;
use gyre_model::AccountId;
use gyre_model::api::CommunitySize;
use itertools::Itertools;

use super::DEFAULT_GROUP;
use super::state::ResultState;
use crate::accounts::Chunk;
use crate::communities::pages::{MAX_CANDIDATE_COUNT, Page};

/// The most groups and local accounts that a page of members sorts by id. A community with more is
/// dense enough among all accounts to be found by a scan.
const MAX_SORTED_COUNT: usize = 16 * MAX_CANDIDATE_COUNT;

impl ResultState {
    /// Returns a superset of the local indexes of the members of `community`, unless they are many.
    fn list_member_candidates(&self, community: AccountId, epoch: Epoch) -> Option<Vec<u32>> {
        let mut indexes = Vec::new();
        for (group_count, group) in self.iterate_community_groups(community, epoch).enumerate() {
            let candidates = self.groups.iterate_candidates(group);
            indexes.extend(candidates.take(MAX_SORTED_COUNT).map(|key| key as u32));
            if group == DEFAULT_GROUP || group_count + indexes.len() >= MAX_SORTED_COUNT {
                return None;
            }
        }
        Some(indexes)
    }

    /// Returns a `page` of the local members with edges of `community` at the end of `epoch`.
    pub fn list_members(
        &self,
        community: AccountId,
        epoch: Epoch,
        page: Page,
    ) -> Chunk<AccountId, AccountId> {
        let graph = self.graph.borrow();
        let select_member = |account, index| {
            (self.get_community_at_index(account, index, epoch) == community).then_some(account)
        };
        let Some(indexes) = self.list_member_candidates(community, epoch) else {
            let select_index = |index| select_member(graph.account_id(index), Some(index));
            let (members, next_index) =
                page.select_items(graph.iterate_by_id(page.start), select_index);
            return (members, next_index.map(|index| graph.account_id(index)));
        };
        // The index of a candidate may have been released, so the id is looked up again.
        let accounts = indexes.into_iter().map(|index| graph.account_id(index));
        let mut heap = BinaryHeap::from_iter(accounts.filter(|&id| id >= page.start).map(Reverse));
        let accounts = std::iter::from_fn(|| Some(heap.pop()?.0)).dedup();
        page.select_items(accounts, |account| {
            select_member(account, graph.find_index(account))
        })
    }

    /// Returns a `page` of the communities that are named by a local account and whose size at the
    /// end of `epoch` is in `sizes`.
    pub fn list_communities(
        &self,
        sizes: &RangeInclusive<u64>,
        epoch: Epoch,
        page: Page,
    ) -> Chunk<CommunitySize, AccountId> {
        let core_names = self
            .iterate_local_core_communities(epoch)
            .map(|row| row.community);
        let core_names = core_names.filter(|&name| name >= page.start).sorted();
        let names = core_names.merge(self.roots.iterate_candidates(sizes, page.start));
        page.select_items(names.dedup(), |community| {
            // An account without edges, and one that names no community, has the size 1.
            let size = self.get_size(community, epoch)?;
            (size > 1 && sizes.contains(&size)).then_some(CommunitySize { community, size })
        })
    }
}
