//! Strongly connected components, by label propagation inside a loop that removes edges.

use gyre::{AccountId, Arrangement, Collection, Keyed, Time};

/// Returns each account that lies on a cycle of `edges`, with the least account of its component.
pub fn compute_components(
    edges: &Collection<(AccountId, AccountId)>,
) -> Collection<(AccountId, AccountId)> {
    let cycle_edges = edges.iterate("trim", |_, edges| {
        trim_and_reverse(&trim_and_reverse(edges))
    });
    propagate_labels(&cycle_edges.arrange())
}

/// Removes the edges whose ends get different labels, which cannot be on a cycle, and reverses
/// the others.
fn trim_and_reverse<L: Time>(
    edges: &Collection<(AccountId, AccountId), L>,
) -> Collection<(AccountId, AccountId), L> {
    let edges = edges.arrange();
    let labels = propagate_labels(&edges).arrange();
    edges
        .join_map(&labels, |&source, &target, &label| {
            (target, (source, label))
        })
        .join_flat_map(&labels, |&target, &(source, source_label), &label| {
            (source_label == label).then_some((target, source))
        })
}

/// Labels each target of `edges` with the least target that reaches it.
fn propagate_labels<L: Time>(
    edges: &Arrangement<AccountId, AccountId, L>,
) -> Collection<(AccountId, AccountId), L> {
    let scope = edges.new_loop("propagate");
    let targets = edges.map(|(_, target)| target).distinct();
    // Labels enter in order of magnitude, so that few propagate before the least one.
    let own_labels = (targets.map(|target| (target, target)))
        .enter_at(&scope, |(_, label)| 256 * (64 - label.0.leading_zeros()));

    let proposals = scope.new_variable();
    let labels = proposals.concat(&own_labels).min();
    proposals.set(&labels.join_map(&edges.enter(&scope), |_, &label, &target| (target, label)));
    labels.leave(&scope)
}
