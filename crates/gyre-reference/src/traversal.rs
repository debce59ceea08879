//! Rank from any seeds and shortest paths, by their definitions over the whole graph.

use std::collections::{BTreeMap, BTreeSet};

use gyre_model::api::{
    PathReply, PathRequest, RankOrder, RankReply, RankRequest, RankedAccount, TraversalDirection,
};
use gyre_model::{AccountId, text_format};

use crate::Results;

impl Results {
    /// Returns the distinct edges of the graph in `direction`, in ascending order.
    fn list_directed_edges(&self, direction: TraversalDirection) -> Vec<(AccountId, AccountId)> {
        let mut edges = Vec::new();
        if direction != TraversalDirection::Reverse {
            edges.extend(self.edges());
        }
        if direction != TraversalDirection::Forward {
            edges.extend(self.edges().map(|(source, target)| (target, source)));
        }
        edges.sort_unstable();
        edges.dedup();
        edges
    }

    /// Answers `request` for a job with `damping_percent`. It copies and sorts all edges.
    pub fn compute_rank(&self, request: &RankRequest, damping_percent: u64) -> RankReply {
        let edges = self.list_directed_edges(request.direction);
        let seeds = request.seeds.iter();
        let mut masses = BTreeMap::from_iter(seeds.map(|&seed| (seed, request.units_per_seed)));
        let mut ranks = masses.clone();
        for _ in 0..request.iterations {
            for (source, mass) in std::mem::take(&mut masses) {
                let out_edges = find_out_edges(&edges, source);
                let share = (damping_percent * mass).checked_div(100 * out_edges.len() as u64);
                if let Some(share @ 1..) = share {
                    for &(_, target) in out_edges {
                        *masses.entry(target).or_default() += share;
                        *ranks.entry(target).or_default() += share;
                    }
                }
            }
        }
        let mut accounts = Vec::from_iter(ranks.into_iter().map(|(account, rank_units)| {
            let degree = find_out_edges(&edges, account).len() as u64;
            RankedAccount {
                account,
                rank_units,
                degree,
            }
        }));
        let scale_units = |row: &RankedAccount, other: &RankedAccount| match request.order_by {
            RankOrder::RankUnitsPerDegree => {
                u128::from(row.rank_units) * u128::from(other.degree.max(1))
            }
            RankOrder::RankUnits => u128::from(row.rank_units),
        };
        // The sort is stable, and the ids ascend.
        accounts.sort_by(|left, right| scale_units(right, left).cmp(&scale_units(left, right)));
        accounts.truncate(request.limit as usize);
        RankReply { accounts }
    }

    /// Answers `request`. It copies and sorts all edges.
    pub fn find_path(&self, request: &PathRequest) -> PathReply {
        let edges = self.list_directed_edges(request.direction);
        let may_be_inner = |account| {
            let row = self.get_account(account);
            row.in_degree + row.out_degree <= request.max_degree
        };
        // The smallest of the shortest paths to each account at one distance, in ascending order.
        let mut paths = vec![vec![request.from]];
        let mut reached = BTreeSet::from([request.from]);
        for _ in 0..request.max_hops {
            if reached.contains(&request.to) {
                break;
            }
            for path in std::mem::take(&mut paths) {
                let last_account = path[path.len() - 1];
                if path.len() == 1 || may_be_inner(last_account) {
                    for &(_, target) in find_out_edges(&edges, last_account) {
                        if reached.insert(target) {
                            paths.push([&path[..], &[target]].concat());
                        }
                    }
                }
            }
        }
        let path = paths
            .into_iter()
            .find(|path| path.last() == Some(&request.to));
        let path = path.map(|ids| ids.into_iter().map(text_format::AccountId).collect());
        PathReply { path }
    }
}

fn find_out_edges(
    edges: &[(AccountId, AccountId)],
    source: AccountId,
) -> &[(AccountId, AccountId)] {
    let start = edges.partition_point(|edge| edge.0 < source);
    &edges[start..edges.partition_point(|edge| edge.0 <= source)]
}
