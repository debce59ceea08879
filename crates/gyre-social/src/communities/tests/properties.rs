//! Random streams under random thresholds, grids, schedules and worker failures.

use std::num::NonZero;

use futures::executor::block_on;
use gyre_dataflow::{Epoch, Grid, HISTORY_EPOCHS};
use gyre_model::api::{ProvisionalAccountValue, ProvisionalResult};
use gyre_model::mix;
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::fixture::{Fixture, TOP_K};
use super::oracle::Edge;
use crate::communities::parameters::Parameters;
use crate::communities::{get_provisional, get_provisional_account};

/// Thresholds at which a graph of a hundred accounts has several cores and clusters.
const SMALL_PARAMETERS: Parameters = Parameters {
    core_depth: 2,
    unsampled_score_class: 1,
    max_score_class: 2,
    promotion_factor: 4,
    min_core_volume: 12,
    core_volume_divisor: 8,
    hub_degree: 6,
    min_cluster_size: 4,
    max_gathered_volume: 40,
};

prop_compose! {
    fn generate_parameters()(
        core_depth in 0..4_u32,
        // The class 20 leaves the whole graph to the contraction.
        unsampled_score_class in prop_oneof![4 => 1..3_u32, 1 => Just(20)],
        max_score_class in 1..4_u32,
        promotion_factor in 0..8_u64,
        min_core_volume in 1..200_u64,
        core_volume_divisor in 2..32_u64,
        hub_degree in 2..20_u64,
        min_cluster_size in 2..16_u32,
        max_gathered_volume in prop_oneof![1..8_u64, 8..200_u64, Just(u64::MAX)],
    ) -> Parameters {
        Parameters {
            core_depth,
            unsampled_score_class,
            max_score_class,
            promotion_factor,
            min_core_volume,
            core_volume_divisor,
            hub_degree,
            min_cluster_size,
            max_gathered_volume,
        }
    }
}

/// Returns an edge that mostly stays within one of a few blocks, and favors a block's first accounts.
fn generate_edge(random: &mut StdRng, block_size: u64) -> Edge {
    let source_block = random.random_range(0..5);
    let target_block = if random.random_ratio(1, 20) {
        random.random_range(0..5)
    } else {
        source_block
    };
    let target_bound = random.random_range(1..=block_size);
    let source = source_block * block_size + random.random_range(0..block_size);
    let target = target_block * block_size + random.random_range(0..target_bound);
    let get_id = |number| match number {
        0 => 0,
        1 => u64::MAX,
        _ => mix(number),
    };
    (get_id(source), get_id(target))
}

/// Pushes an epoch of a random kind: idle, a few changes, rapid growth, mass deletion, or the
/// removal of one account.
fn push_random_epoch(fixture: &mut Fixture, random: &mut StdRng, block_size: u64) {
    let edges = fixture.edges.iter().copied();
    let (added_count, removed) = match random.random_range(0..10) {
        0 => (0, Vec::new()),
        1 | 2 => (random.random_range(0..block_size * 5), Vec::new()),
        3 => (0, edges.filter(|_| random.random_ratio(2, 3)).collect()),
        4 => {
            let (_, account) = generate_edge(random, block_size);
            (
                0,
                edges
                    .filter(|edge| edge.0 == account || edge.1 == account)
                    .collect(),
            )
        }
        _ => (random.random_range(0..5), edges.choose_multiple(random, 3)),
    };
    let added: Vec<Edge> = (0..added_count)
        .map(|_| generate_edge(random, block_size))
        .collect();
    fixture.push_epoch(&added, &removed);
}

/// Runs the stream of `stream_seed` with overlapping epochs and failures, and checks every epoch.
fn run_random_stream(
    parameters: Parameters,
    dimensions: &[usize],
    stream_seed: u64,
    schedule_seed: u64,
) -> Fixture {
    // Half of the streams split their large epochs into many rounds.
    let part_bytes = NonZero::new(stream_seed as usize % 2 * 256);
    let layout = Grid::new(dimensions).into();
    let mut fixture = Fixture::with_layout(parameters, layout, part_bytes, schedule_seed);
    let [mut random, mut schedule] = [stream_seed, schedule_seed].map(StdRng::seed_from_u64);
    let block_size = random.random_range(2..40);
    for _ in 0..24 {
        push_random_epoch(&mut fixture, &mut random, block_size);
        fixture
            .cluster
            .run_actions(schedule.random_range(0..600) * fixture.worker_count);
        block_on(get_provisional(&fixture.cluster)).unwrap();
        block_on(get_provisional_account(&fixture.cluster, 0)).unwrap();
        if schedule.random_ratio(1, 4) {
            fixture
                .cluster
                .fail_worker(schedule.random_range(0..fixture.worker_count));
        }
    }
    fixture.cluster.run_until_complete();
    for epoch in 0..fixture.expected.len() as Epoch {
        fixture.check_summary(epoch);
        fixture.check_queries(epoch, schedule.random_range(1..20));
    }
    fixture
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases / 4, ..ProptestConfig::default() })]

    #[test]
    fn results_equal_union_find(
        parameters in generate_parameters(),
        dimensions in prop::sample::select(vec![vec![1], vec![2], vec![3], vec![2, 3]]),
        stream_seed: u64,
        schedule_seed: u64,
    ) {
        run_random_stream(parameters, &dimensions, stream_seed, schedule_seed);
    }
}

#[test]
fn batches_do_not_depend_on_the_schedule() {
    for stream_seed in 0..4 {
        let [first, second] = [1, 2].map(|schedule_seed| {
            let fixture = run_random_stream(SMALL_PARAMETERS, &[2, 2], stream_seed, schedule_seed);
            fixture.cluster.hash_batches()
        });
        assert_eq!(first, second, "stream_seed {stream_seed}");
    }
}

#[test]
fn last_300_epochs_are_readable_after_a_restore() {
    let mut fixture = Fixture::new(SMALL_PARAMETERS, &[2], 1);
    let mut random = StdRng::seed_from_u64(1);
    // Handles are reassigned after twice the history.
    let epoch_count = 2 * HISTORY_EPOCHS + 80;
    for epoch in 0..epoch_count {
        push_random_epoch(
            &mut fixture,
            &mut random,
            if epoch < 30 { 30 } else { 6 + epoch / 700 * 40 },
        );
        fixture.cluster.run_until_complete();
    }
    (0..2).for_each(|worker| fixture.cluster.fail_worker(worker));
    fixture.cluster.run_until_complete();
    for epoch in epoch_count - 300..epoch_count {
        fixture.check_summary(epoch);
        fixture.check_queries(epoch, 50);
    }
}

#[test]
fn provisional_results_converge_by_iteration() {
    let mut fixture = Fixture::new(
        Parameters {
            core_depth: 3,
            ..SMALL_PARAMETERS
        },
        &[2],
        1,
    );
    let tree: Vec<Edge> = (2..=85).map(|child| (child, (child + 2) / 4)).collect();
    let edges = [&tree[..], &[(86, 1), (87, 1), (100, 101)]].concat();
    fixture.push_epoch(&edges, &[]);

    let (mut estimates, mut account_estimates) = (Vec::new(), Vec::new());
    while fixture.cluster.run_single_step() {
        for result in block_on(get_provisional(&fixture.cluster)).unwrap() {
            let ProvisionalResult::Communities { top_communities } = result.value else {
                panic!("{result:?} is not a communities result");
            };
            assert_eq!(result.epoch, 0);
            estimates.push((result.iteration, top_communities));
        }
        account_estimates.extend(block_on(get_provisional_account(&fixture.cluster, 85)).unwrap());
    }
    assert!(estimates.is_sorted_by_key(|(iteration, _)| *iteration));
    let mut sizes: Vec<u64> = estimates
        .iter()
        .filter_map(|(_, top)| Some(top.first()?.size))
        .collect();
    sizes.dedup();
    assert_eq!(sizes, [1, 7, 23, 87]);
    let expected_top = &fixture.expected[0].summarize(TOP_K).top_communities;
    assert_eq!(estimates.last().unwrap().1[0], expected_top[0]);
    let expected_value = ProvisionalAccountValue::Communities { community: 1 };
    assert_eq!(account_estimates.last().unwrap().value, expected_value);
    assert_eq!(block_on(get_provisional(&fixture.cluster)).unwrap(), []);
}
