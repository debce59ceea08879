//! Checks the documented properties of the generator's shapes against the reference.

use std::collections::HashSet;

use gyre_model::JobSettings;
use gyre_reference::{Reference, Results};
use gyre_workload::{Shape, Workload, WorkloadConfig};

const EDGE_COUNT: u64 = 1_300_000;

fn load_graph(workload: &Workload) -> Reference {
    let mut reference = Reference::new(&JobSettings::default());
    reference.apply_epoch(workload.initial_events());
    reference
}

fn check_sparse_graph(results: &Results) {
    let content = &results.summary().content;
    assert_eq!(content.edge_count, EDGE_COUNT);
    let edges_per_account = EDGE_COUNT as f64 / content.account_count as f64;
    // Each of the size ranges 2..10, 10..100, 100..1,000 and 1,000..10,000 has many accounts.
    let mut account_counts = [0; 7];
    (results.accounts().filter(|row| row.community_size > 1))
        .for_each(|row| account_counts[row.community_size.ilog10() as usize] += 1);
    assert!(
        (1.28..1.32).contains(&edges_per_account),
        "{edges_per_account}"
    );
    assert!(
        (account_counts[..4].iter()).all(|&count| count > content.account_count / 10),
        "{account_counts:?}"
    );
    assert!(content.top_communities[0].size < content.account_count / 200);
}

#[test]
fn sparse_graph_keeps_its_size_and_shape_while_its_accounts_turn_over() {
    // Each epoch replaces a fifth of the edges.
    let workload = Workload::new(WorkloadConfig {
        events_per_second: 4 * EDGE_COUNT,
        producer_count: 4,
        ..WorkloadConfig::new(Shape::Sparse, EDGE_COUNT)
    })
    .unwrap();
    let mut reference = load_graph(&workload);
    let mut results = reference.compute_results();
    check_sparse_graph(&results);
    assert_eq!(results.seeds().len(), 100);
    let initial_ids: HashSet<_> = results.accounts().map(|row| row.account).collect();
    let high_bytes: HashSet<_> = initial_ids.iter().map(|id| id >> 56).collect();
    assert_eq!(high_bytes.len(), 256);

    for epoch in 1..=8 {
        reference.apply_epoch(workload.generate_epoch(epoch));
        results = reference.compute_results();
        check_sparse_graph(&results);
    }
    let remaining_accounts = (results.accounts()).filter(|row| initial_ids.contains(&row.account));
    assert!(remaining_accounts.count() < initial_ids.len() / 20);
}
