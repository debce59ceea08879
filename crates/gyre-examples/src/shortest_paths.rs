//! Shortest paths from a set of accounts.

use gyre::{AccountId, Collection, Keyed};

/// Returns each account that `sources` reach along `edges`, with the least number of hops.
pub fn compute_distances(
    edges: &Collection<(AccountId, AccountId)>,
    sources: &Collection<AccountId>,
) -> Collection<(AccountId, u32)> {
    let scope = edges.new_loop("shortest paths");
    let edges = edges.arrange().enter(&scope);
    let sources = sources.map(|source| (source, 0)).enter(&scope);

    let proposals = scope.new_variable();
    let distances = proposals.concat(&sources).min();
    proposals.set(&distances.join_map(&edges, |_, distance, &target| (target, distance + 1)));
    distances.leave(&scope)
}
