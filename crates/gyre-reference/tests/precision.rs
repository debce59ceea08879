//! The figures on the precision of rank in `docs/results.md`.

use std::collections::{HashMap, HashSet};

use gyre_model::{Event, JobSettings, RankScale, mix, normalize_rank};
use gyre_reference::{Reference, Results};
use gyre_testing::compute_float_ranks;
use gyre_workload::{Workload, WorkloadConfig};

fn get_rank(results: &Results, account: u64) -> f64 {
    let total_units = results.summary().content.total_rank_units;
    normalize_rank(results.get_account(account).rank_units, total_units)
}

/// Returns the L1 distance between the ranks of `results` and those of float64 iteration.
fn compute_l1_error(results: &Results, seeds: impl IntoIterator<Item = u64>) -> f64 {
    let accounts: Vec<_> = results.accounts().map(|row| row.account).collect();
    let indexes: HashMap<_, _> = accounts.iter().zip(0..).collect();
    let edges: Vec<_> = (results.edges())
        .map(|(source, target)| (indexes[&source], indexes[&target]))
        .collect();
    let seeds = seeds.into_iter().map(|seed| indexes[&seed]);
    (accounts.iter())
        .zip(compute_float_ranks(accounts.len(), &edges, seeds))
        .map(|(&account, float_rank)| (get_rank(results, account) - float_rank).abs())
        .sum()
}

fn format_percent(fraction: f64) -> String {
    format!("{:.1}%", 100.0 * fraction)
}

#[test]
fn error_is_below_one_and_a_half_percent_on_the_standard_graph() {
    let workload = Workload::new(WorkloadConfig::standard(1_000_000)).unwrap();
    let mut reference = Reference::new(&JobSettings::default());
    reference.apply_epoch(workload.initial_events());
    let error = compute_l1_error(&reference.compute_results(), workload.seeds());
    assert!(error < 0.015, "L1 error is {error}");
    assert_eq!(format_percent(error), "0.7%");
}

#[test]
fn error_is_below_one_and_a_half_percent_with_the_fewest_proportional_units() {
    let workload = Workload::new(WorkloadConfig::standard(3_000_000)).unwrap();
    let mut reference = Reference::new(&JobSettings::default());
    // 128 seeds get 4 units per edge, which is the lower end of the band.
    let seeds = Vec::from_iter(workload.seeds().chain(1..=28));
    let seed_events = seeds.iter().map(|&source| Event::AddSeed { source });
    reference.apply_epoch(workload.initial_events().chain(seed_events));
    let results = reference.compute_results();
    let content = &results.summary().content;
    assert_eq!(content.units_per_seed, 4 * content.edge_count / 128);
    let error = compute_l1_error(&results, seeds);
    assert!(error < 0.015, "L1 error is {error}");
}

#[test]
fn error_is_large_behind_a_large_fan_out_unless_more_units_are_pinned() {
    for (units_per_seed, expected_error) in [(None, "8.5%"), (Some(1 << 27), "0.0%")] {
        let mut settings = JobSettings::default();
        settings.rank.units_per_seed = units_per_seed;
        // No mass travels further.
        settings.rank.iterations = 1;
        let mut reference = Reference::new(&settings);
        let follows = (2..1_000_002).map(|target| Event::Follow { source: 1, target });
        reference.apply_epoch(follows.chain([Event::AddSeed { source: 1 }]));
        let error = compute_l1_error(&reference.compute_results(), [1]);
        assert_eq!(format_percent(error), expected_error);
    }
}

/// Adds one edge to `graph`, which must double `units_per_seed`. Returns the fraction of accounts
/// whose rank moves by over 10%, and the largest relative change among the top ranks.
fn measure_rescale(graph: impl Iterator<Item = Event>) -> [String; 2] {
    let mut reference =
        Reference::new(&JobSettings::default().with_default_scale(RankScale::Stepwise));
    reference.apply_epoch(graph);
    let before = reference.compute_results();
    // No seed reaches this edge.
    reference.apply_epoch([Event::Follow {
        source: u64::MAX,
        target: u64::MAX - 1,
    }]);
    let after = reference.compute_results();
    let get_units = |results: &Results| results.summary().content.units_per_seed;
    assert_eq!(get_units(&after), 2 * get_units(&before));

    let compute_change = |account| {
        let previous_rank = get_rank(&before, account);
        (get_rank(&after, account) - previous_rank).abs() / previous_rank
    };
    let moved_count = (before.accounts())
        .filter(|row| compute_change(row.account) > 0.1)
        .count();
    let moved_fraction = moved_count as f64 / before.accounts().count() as f64;
    let max_top_change = (before.summary().content.top_ranks.iter())
        .map(|row| compute_change(row.account))
        .fold(0.0, f64::max);
    [moved_fraction, max_top_change].map(format_percent)
}

#[test]
fn rescale_moves_few_ranks_of_the_standard_graph() {
    // This is the largest graph for which 100 seeds get 2^16 units each.
    let workload = Workload::new(WorkloadConfig::standard(1_638_400)).unwrap();
    assert_eq!(measure_rescale(workload.initial_events()), ["1.0%", "0.1%"]);
}

#[test]
fn rescale_moves_many_ranks_of_a_sparse_graph() {
    const EDGE_COUNT: usize = 1 << 20;
    const ACCOUNT_COUNT: u64 = EDGE_COUNT as u64 / 5;
    let mut edges = HashSet::new();
    let follows = (0..)
        .map(|index| (index % ACCOUNT_COUNT, mix(index) % ACCOUNT_COUNT))
        .filter(|&(source, target)| source != target && edges.insert((source, target)))
        .map(|(source, target)| Event::Follow { source, target });
    let graph = follows
        .take(EDGE_COUNT)
        .chain([Event::AddSeed { source: 0 }]);
    assert_eq!(measure_rescale(graph), ["23.0%", "0.0%"]);
}
