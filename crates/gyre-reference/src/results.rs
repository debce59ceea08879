//! The whole results of one epoch.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::OnceLock;

use gyre_model::{
    AccountId, CommunityRow, RankRow, StateDigest, StateDigests, Summary, TopicCount, mix, weight,
};

use crate::communities::Communities;
use crate::graph::Graph;
use crate::trending::Trending;
use crate::views::ViewResult;

/// Communities, rank and trending at the end of one epoch.
pub struct Results {
    pub(crate) summary: Summary,
    pub(crate) seed_scale: u64,
    pub(crate) graph: Graph,
    /// The in-degree and out-degree of each vertex, which the summary does not need.
    pub(crate) degrees: OnceLock<Vec<[u32; 2]>>,
    pub(crate) seeds: Vec<AccountId>,
    pub(crate) communities: Communities,
    pub(crate) rank_units: Vec<u64>,
    pub(crate) trending: Trending,
    pub(crate) state_digests: OnceLock<StateDigests>,
    pub(crate) views: Vec<ViewResult>,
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

    /// Returns the views that are defined at the epoch, in order of name.
    pub fn views(&self) -> &[ViewResult] {
        &self.views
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
        (self.graph.blocks.iter())
            .flat_map(|block| block.list_edges())
            .map(|edge| (ids[edge.source()], ids[edge.target()]))
    }

    /// Returns the community that `member` belongs to.
    pub fn get_community(&self, member: AccountId) -> CommunityRow {
        let row = self.get_account(member);
        self.build_community_row(row.community, row.community_size)
    }

    fn build_community_row(&self, community: AccountId, size: u64) -> CommunityRow {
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
        let (community, community_size) = self.communities.get_community(&self.graph, vertex);
        let degrees = self.degrees.get_or_init(|| count_degrees(&self.graph));
        let [in_degree, out_degree] = degrees[vertex].map(u64::from);
        AccountResult {
            account: self.graph.ids()[vertex],
            community,
            community_size,
            rank_units: self.rank_units[vertex],
            in_degree,
            out_degree,
        }
    }

    /// Fills in the fields of the summary that aggregate the results.
    pub(crate) fn complete_summary(&mut self, top_k: usize) {
        let add_product =
            |sum: &mut u64, left: u64, right| *sum = sum.wrapping_add(left.wrapping_mul(right));
        let mut content = std::mem::take(&mut self.summary.content);
        let mut communities = Vec::new();
        for (vertex, (&account, &units)) in
            self.graph.ids().iter().zip(&self.rank_units).enumerate()
        {
            content.total_rank_units = content.total_rank_units.wrapping_add(units);
            add_product(&mut content.digests.rank, mix(account), units);
            let (community, size) = self.communities.get_community(&self.graph, vertex);
            if size > 1 {
                content.account_count += 1;
                add_product(
                    &mut content.digests.communities,
                    mix(account),
                    weight(community),
                );
                if account == community {
                    communities.push((community, size));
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
            .map(|(name, size)| self.build_community_row(name, size))
            .collect();
        self.summary.content = content;
    }
}

/// Returns the in-degree and out-degree of each vertex. It uses one thread, because a Rayon task that
/// initializes a `OnceLock` could steal another that waits for it.
fn count_degrees(graph: &Graph) -> Vec<[u32; 2]> {
    let mut degrees = vec![[0; 2]; graph.ids().len()];
    for edge in graph.blocks.iter().flat_map(|block| block.list_edges()) {
        degrees[edge.target()][0] += 1;
        degrees[edge.source()][1] += 1;
    }
    degrees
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
