//! The whole results of one epoch.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::OnceLock;

use gyre_model::{
    AccountId, CommunityRow, RankRow, StateDigest, StateDigests, Summary, TopicCount, mix, weight,
};
use rayon::prelude::*;

use crate::communities::Communities;
use crate::follower_sums::FollowerSums;
use crate::graph::Graph;
use crate::trending::Trending;

/// Communities, rank and trending at the end of one epoch.
pub struct Results {
    pub(crate) summary: Summary,
    pub(crate) seed_scale: u64,
    pub(crate) graph: Graph,
    pub(crate) in_degrees: Vec<u32>,
    pub(crate) seeds: Vec<AccountId>,
    pub(crate) communities: Communities,
    pub(crate) rank_units: Vec<u64>,
    pub(crate) trending: Trending,
    pub(crate) state_digests: OnceLock<StateDigests>,
}

/// The results of one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AccountResult {
    /// The account.
    pub account: AccountId,
    /// The smallest id in its community.
    pub community: AccountId,
    /// The number of members of its community.
    pub community_size: u64,
    /// Its exact integer rank.
    pub rank_units: u64,
    /// The number of its followers.
    pub in_degree: u64,
    /// The number of accounts that it follows.
    pub out_degree: u64,
}

impl AccountResult {
    pub(crate) fn has_edges(&self) -> bool {
        self.in_degree > 0 || self.out_degree > 0
    }
}

impl Results {
    /// Returns the summary.
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// Returns the digests of the edges and the seeds.
    pub fn get_state_digests(&self) -> &StateDigests {
        self.state_digests.get_or_init(|| {
            let edge_hashes = (self.edges())
                .map(|(source, target)| mix(mix(target).wrapping_add(mix(source) >> 32)));
            let seed_hashes = self.seeds.iter().map(|&seed| mix(seed));
            StateDigests::from([
                (StateDigest::Edges, edge_hashes.fold(0, u64::wrapping_add)),
                (StateDigest::Seeds, seed_hashes.fold(0, u64::wrapping_add)),
            ])
        })
    }

    /// Returns the seeds in ascending order.
    pub fn seeds(&self) -> &[AccountId] {
        &self.seeds
    }

    /// Returns the results of any account; one without edges is its own community.
    pub fn get_account(&self, account: AccountId) -> AccountResult {
        match self.graph.find_vertex(account) {
            Some(vertex) => self.get_vertex(vertex),
            None => AccountResult {
                account,
                community: account,
                community_size: 1,
                rank_units: 0,
                in_degree: 0,
                out_degree: 0,
            },
        }
    }

    /// Returns the accounts that have an edge or a rank, in no particular order.
    pub fn accounts(&self) -> impl Iterator<Item = AccountResult> {
        (0..self.graph.ids().len())
            .map(|vertex| self.get_vertex(vertex))
            .filter(|row| row.has_edges() || row.rank_units > 0)
    }

    /// Returns the edges as `(source, target)`, in no particular order.
    pub fn edges(&self) -> impl Iterator<Item = (AccountId, AccountId)> {
        let ids = self.graph.ids();
        (0..ids.len()).flat_map(move |vertex| {
            let targets = self.graph.get_targets(vertex).iter();
            targets.map(move |&target| (ids[vertex], ids[target as usize]))
        })
    }

    /// Returns the community that `member` belongs to.
    pub fn get_community(&self, member: AccountId) -> CommunityRow {
        let AccountResult {
            community,
            community_size: size,
            ..
        } = self.get_account(member);
        let trending = self
            .trending
            .lists
            .get(&community)
            .cloned()
            .unwrap_or_default();
        CommunityRow {
            community,
            size,
            trending,
        }
    }

    /// Returns the top topics of each community that has a topic.
    pub fn trending(&self) -> &BTreeMap<AccountId, Vec<TopicCount>> {
        &self.trending.lists
    }

    fn get_vertex(&self, vertex: usize) -> AccountResult {
        let root = self.communities.get_root(vertex);
        AccountResult {
            account: self.graph.ids()[vertex],
            community: self.graph.ids()[root],
            community_size: self.communities.member_counts[root].into(),
            rank_units: self.rank_units[vertex],
            in_degree: self.in_degrees[vertex].into(),
            out_degree: self.graph.get_targets(vertex).len() as u64,
        }
    }

    /// Fills in the fields of the summary that aggregate the results.
    pub(crate) fn complete_summary(&mut self, top_k: usize) {
        let add_product =
            |sum: &mut u64, left: u64, right| *sum = sum.wrapping_add(left.wrapping_mul(right));
        let mut content = std::mem::take(&mut self.summary.content);
        let mut communities = Vec::new();
        for row in self.accounts() {
            content.total_rank_units = content.total_rank_units.wrapping_add(row.rank_units);
            add_product(&mut content.digests.rank, mix(row.account), row.rank_units);
            if row.has_edges() {
                content.account_count += 1;
                add_product(
                    &mut content.digests.communities,
                    mix(row.account),
                    weight(row.community),
                );
                if row.account == row.community {
                    communities.push((row.community, row.community_size));
                }
            }
        }
        content.community_count = communities.len() as u64;
        content.digests.trending = self.trending.digest;
        let ranks = self
            .graph
            .ids()
            .iter()
            .copied()
            .zip(self.rank_units.iter().copied());
        content.top_ranks = select_top(ranks.filter(|&(_, units)| units > 0), top_k)
            .map(|(account, units)| RankRow::new(account, units, content.total_rank_units))
            .collect();
        content.top_communities = select_top(communities.into_iter(), top_k)
            .map(|(name, _)| self.get_community(name))
            .collect();
        self.summary.content = content;
    }
}

/// Returns the number of followers of each vertex.
pub(crate) fn count_in_degrees(graph: &Graph) -> Vec<u32> {
    let mut counts: Vec<u64> = graph.par_vertices().map(|_| 1).collect();
    FollowerSums::new(graph).propagate_values(graph, &mut counts);
    graph
        .par_vertices()
        .map(|vertex| counts[vertex] as u32)
        .collect()
}

/// Returns the `top_k` rows with the largest values, in descending order; ties go to the smaller id.
fn select_top(
    rows: impl Iterator<Item = (AccountId, u64)>,
    top_k: usize,
) -> impl Iterator<Item = (AccountId, u64)> {
    let mut heap = BinaryHeap::new();
    for (id, value) in rows {
        let row = (Reverse(value), id);
        if heap.len() < top_k {
            heap.push(row);
        } else if let Some(mut last_row) = heap.peek_mut()
            && row < *last_row
        {
            *last_row = row;
        }
    }
    heap.into_sorted_vec()
        .into_iter()
        .map(|(Reverse(value), id)| (id, value))
}
