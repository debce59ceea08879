//! The k-core: the largest subgraph in which every account has at least k neighbors.

use gyre::{AccountId, Collection, Keyed};

/// Returns each account of the `k`-core of `edges`, with its degree there. Direction is ignored.
pub fn compute_core(
    edges: &Collection<(AccountId, AccountId)>,
    k: u32,
) -> Collection<(AccountId, i64)> {
    let edges = edges.flat_map(|(a, b)| [(a, b), (b, a)]).distinct();
    let scope = edges.new_loop("peel");
    let edges = edges.arrange().enter(&scope);

    // An account that is removed takes one from the degree of each neighbor.
    let lost_degrees = scope.new_variable();
    let degrees = edges.keys().concat(&lost_degrees.negate()).count();
    let core = degrees.filter(move |&(_, degree)| degree >= k.into());
    let removed = edges.antijoin(&core.keys());
    lost_degrees.set(&removed.map(|(_, neighbor)| neighbor));
    core.leave(&scope)
}
