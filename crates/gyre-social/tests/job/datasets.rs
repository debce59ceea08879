//! Public data sets, and the accuracy of rank against floating-point iteration.

use std::collections::BTreeSet;

use gyre_model::{AccountId, JobSettings};
use gyre_testing::{GRAPHALYTICS_COMPONENT_CASES, compute_float_ranks, read_rows};
use gyre_workload::{Workload, WorkloadConfig};

use crate::fixture::{Fixture, add_seed, follow, unfollow};

/// Returns the L1 distance of the ranks of `epoch` from float64 iteration with default settings.
fn measure_rank_error(
    fixture: &Fixture,
    epoch: u64,
    edges: &BTreeSet<(AccountId, AccountId)>,
    seeds: &[AccountId],
) -> f64 {
    let accounts: BTreeSet<_> = edges
        .iter()
        .flat_map(|&(source, target)| [source, target])
        .collect();
    let accounts = Vec::from_iter(accounts);
    let get_index = |account| accounts.binary_search(&account).unwrap();
    let edges: Vec<_> = edges
        .iter()
        .map(|&(source, target)| (get_index(source), get_index(target)))
        .collect();
    let seeds = seeds.iter().map(|&seed| get_index(seed));
    let ranks = compute_float_ranks(accounts.len(), &edges, seeds);
    let rows = fixture.get_accounts(epoch, &accounts);
    rows.iter()
        .zip(ranks)
        .map(|(row, rank)| (row.rank - rank).abs())
        .sum()
}

#[test]
fn communities_equal_the_graphalytics_components() {
    for (input, output) in GRAPHALYTICS_COMPONENT_CASES {
        let [Some(lists), Some(labels)] =
            [input, output].map(|name| read_rows::<u64>(&format!("graphalytics/{name}")))
        else {
            return;
        };
        let follows = lists
            .iter()
            .flat_map(|list| list[1..].iter().map(|&target| follow(list[0], target)));
        let mut fixture = Fixture::new(&JobSettings::default(), &[2, 2], 1);
        fixture.push_epoch(&follows.collect::<Vec<_>>());
        fixture.complete_and_assert_summaries();
        let accounts: Vec<_> = labels.iter().map(|row| row[0]).collect();
        let rows = fixture.get_accounts(0, &accounts);
        assert_eq!(
            rows.iter()
                .map(|row| vec![row.account, row.community])
                .collect::<Vec<_>>(),
            labels,
            "{input}"
        );
    }
}

#[test]
fn college_messages_stream_in_and_out_exactly() {
    let Some(rows) = read_rows::<u64>("college-msg/CollegeMsg.txt") else {
        return;
    };
    let seeds = [1, 9, 103];
    let mut fixture = Fixture::new(&JobSettings::default(), &[2, 2], 1);
    fixture.push_epoch(&seeds.map(add_seed));
    for create_event in [follow, unfollow] {
        for rows in rows.chunks(2_000) {
            fixture.push_epoch(
                &rows
                    .iter()
                    .map(|row| create_event(row[0], row[1]))
                    .collect::<Vec<_>>(),
            );
        }
    }
    let full_epoch = rows.len().div_ceil(2_000) as u64;
    fixture.complete_and_assert_summaries();
    fixture.assert_whole_results(full_epoch);

    let summary = fixture.get_summary(full_epoch);
    let sizes: Vec<_> = summary.top_communities.iter().map(|row| row.size).collect();
    assert_eq!(
        (summary.edge_count, summary.account_count, sizes),
        (20_296, 1_899, vec![1_893, 2, 2, 2])
    );
    assert_eq!(fixture.get_summary(2 * full_epoch).edge_count, 0);
    let edges = rows.iter().map(|row| (row[0], row[1])).collect();
    let error = measure_rank_error(&fixture, full_epoch, &edges, &seeds);
    assert!(error < 0.015, "the L1 error is {error}");
}

#[test]
fn rank_is_within_the_documented_error_at_the_lowest_precision() {
    // The pinned value gives 4.1 units per edge; the automatic rule gives 4 to 16.
    let workload = Workload::new(WorkloadConfig::standard(200_000)).unwrap();
    let mut settings = JobSettings::default();
    settings.rank.units_per_seed = Some(8192);
    let mut fixture = Fixture::new(&settings, &[2], 1);
    fixture.push_epoch(&workload.initial_events().collect::<Vec<_>>());
    fixture.complete_and_assert_summaries();
    let seeds: Vec<_> = workload.seeds().collect();
    let error = measure_rank_error(&fixture, 0, &workload.initial_edges().collect(), &seeds);
    assert!(error < 0.015, "the L1 error is {error}");
}
