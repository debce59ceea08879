//! Global PageRank as the Graphalytics benchmark defines it, in integer arithmetic.

use gyre::{AccountId, Collection, Keyed};

/// The sum of all ranks, before rounding down. Integer sums are the same in any order, and an
/// update that is undone leaves no residue.
pub const TOTAL_RANK: i64 = 1_000_000_000_000_000;

fn apply_damping(rank: i64) -> i64 {
    rank * 85 / 100
}

/// Returns the rank of each end of `edges` after `iteration_count` iterations.
pub fn compute_ranks(
    edges: &Collection<(AccountId, AccountId)>,
    iteration_count: u32,
) -> Collection<(AccountId, i64)> {
    let accounts = edges
        .flat_map(|(source, target)| [source, target])
        .distinct();
    let account_count = accounts.map(|_| ()).count();
    let edges = edges.arrange();
    let degrees = edges.keys().count();
    let teleported = account_count.map_values(|_| TOTAL_RANK - apply_damping(TOTAL_RANK));

    let initial_rank = account_count.map(|((), count)| TOTAL_RANK / count);
    let initial_ranks = accounts.cross_join(&initial_rank);
    initial_ranks.iterate_times("pagerank", iteration_count, |scope, ranks| {
        let (ranks, degrees) = (ranks.arrange(), degrees.enter(scope));
        let shares = ranks
            .join(&degrees)
            .map_values(|(rank, degree)| apply_damping(rank) / degree);
        let received = shares.join_map(&edges.enter(scope), |_, &share, &target| (target, share));

        // The rank of accounts that follow nobody is spread evenly, like the teleported rank.
        let dangling = ranks
            .antijoin(&degrees.keys())
            .map(|(_, rank)| ((), apply_damping(rank)));
        let spread = dangling.concat(&teleported.enter(scope)).sum();
        let base_rank = spread.join_map(&account_count.enter(scope), |(), sum, count| sum / count);
        let base_ranks = accounts.enter(scope).cross_join(&base_rank);
        received.concat(&base_ranks).sum().into_collection()
    })
}
