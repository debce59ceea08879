//! Changes of `units_per_seed`, with and without a rescale.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::ops::Range;

use gyre_dataflow::{CheckpointReader, Grid, WorkerLayout};
use gyre_model::{Event, JobSettings, RankScale, mix};
use gyre_social::rank;
use proptest::prelude::{ProptestConfig, prop_assert_eq, proptest};
use rand::prelude::*;

use crate::fixture::{Fixture, add_seed, follow, unfollow};
use crate::random_streams::generate_layout;

/// Returns the source and the target of the edge with this `number`. Low accounts have more edges.
fn get_edge(number: u64, account_count: u64) -> (u64, u64) {
    let get_account = |hash: u64| (hash % account_count) >> (hash >> 62);
    (
        get_account(mix(2 * number)),
        get_account(mix(2 * number + 1)),
    )
}

/// Returns the events that change the numbers of the edges from `previous` to `current`.
fn replace_edges(previous: &Range<u64>, current: &Range<u64>, account_count: u64) -> Vec<Event> {
    let list_edges = |included: &Range<u64>, excluded: &Range<u64>| {
        let numbers = included.clone().filter(|number| !excluded.contains(number));
        Vec::from_iter(numbers.map(|number| get_edge(number, account_count)))
    };
    let removals = list_edges(previous, current).into_iter();
    let additions = list_edges(current, previous).into_iter();
    (removals.map(|(source, target)| unfollow(source, target)))
        .chain(additions.map(|(source, target)| follow(source, target)))
        .collect()
}

/// Returns the events that change the seeds from `0..previous_count` to `0..count`.
fn replace_seeds(previous_count: u64, count: u64) -> impl Iterator<Item = Event> {
    let removals = (count..previous_count).map(|source| Event::RemoveSeed { source });
    removals.chain((previous_count..count).map(add_seed))
}

/// Returns how many sets of masses or of shadow ranks the checkpoint of `operator` has on `worker`.
pub fn count_stored_sets(
    fixture: &Fixture,
    worker: usize,
    operator: &str,
    first_table: u8,
) -> usize {
    let mut checkpoint = fixture.cluster.committed_checkpoint(worker).clone();
    let mut tables = BTreeSet::new();
    for id in checkpoint.list_tables() {
        if id.operator.ends_with(operator) && id.table >= first_table {
            let mut visit_record = |_: &[u8], _: &[u8]| {
                tables.insert(id.table);
                Ok(())
            };
            checkpoint.read_table(&id, &mut visit_record).unwrap();
        }
    }
    tables.len()
}

/// Returns epochs whose seed counts wander around the thresholds of a small graph: 127 seeds double the
/// units of 128, and 512 seeds divide them by four.
pub fn generate_epochs(random: &mut StdRng) -> Vec<Vec<Event>> {
    let account_count = *[300, 4_000, 20_000].choose(random).unwrap();
    let (mut edges, mut seed_count) = (0..0, 0);
    let mut generate_epoch = |epoch| {
        let next_seed_count = match random.random_range(0..10) {
            _ if seed_count == 0 => random.random_range(128..134),
            // An epoch without seeds resets the units, so that the thresholds are near again.
            0..4 if !(128..512).contains(&seed_count) => 0,
            0 => *[130, 133, 200, 495, 503, 505, 508].choose(random).unwrap(),
            1..5 => seed_count,
            _ if seed_count > 300 && seed_count < 512 => seed_count + random.random_range(0..6),
            _ => u64::saturating_sub(seed_count, random.random_range(0..3)),
        };
        let max_change = *[0, 2, 60, 60, 150].choose(random).unwrap() * account_count / 4_000;
        let mut counts = [(); 2].map(|()| random.random_range(0..=max_change));
        if random.random_bool(0.9) {
            counts.sort_unstable();
            counts.rotate_left(usize::from(next_seed_count > 300));
        }
        let [removed_count, added_count] = counts;
        let next_edges = match epoch {
            0 => 0..2 * account_count,
            _ => edges.start + removed_count..edges.end + added_count,
        };
        let mut events = replace_edges(&edges, &next_edges, account_count);
        events.extend(replace_seeds(seed_count, next_seed_count));
        (edges, seed_count) = (next_edges, next_seed_count);
        events
    };
    (0..32).map(&mut generate_epoch).collect()
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::with_cases(24) })]

    #[test]
    fn rescales_give_exact_results_and_the_same_batches_after_restores(seed: u64) {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut settings = JobSettings::default();
        settings.rank.iterations = *[1, 4, 9].choose(random).unwrap();
        settings.rank.damping_percent = *[50, 85, 100].choose(random).unwrap();
        let (epochs, layout) = (generate_epochs(random), generate_layout(random));
        let part_bytes = NonZero::new(epochs[0].len() / *[1, 8].choose(random).unwrap());
        let checkpoint_interval = random.random_range(1..5);
        let [undisturbed, mut fixture] = [0.0, 0.5].map(|failure_probability| {
            let mut fixture =
                Fixture::with_part_bytes(&settings, layout.clone(), random.random(), part_bytes);
            fixture.cluster.set_checkpoint_interval(checkpoint_interval);
            for events in &epochs {
                fixture.push_epoch(events);
                fixture.cluster.run_actions(*[0, 300, 3000].choose(random).unwrap());
                while random.random_bool(failure_probability) {
                    fixture.cluster.fail_worker(random.random_range(0..fixture.worker_count));
                }
            }
            fixture.complete_and_assert_summaries();
            fixture
        });
        fixture.cluster.fail_worker(0);
        fixture.cluster.run_until_complete();
        prop_assert_eq!(fixture.cluster.hash_batches(), undisturbed.cluster.hash_batches());
        for epoch in 1..epochs.len() as u64 {
            let [previous, current] = [epoch - 1, epoch].map(|it| fixture.get_summary(it));
            if previous.units_per_seed != current.units_per_seed {
                fixture.assert_whole_results(epoch - 1);
                fixture.assert_whole_results(epoch);
                fixture.assert_changes(epoch, 1);
            }
        }
    }
}

/// Grows a graph across a threshold of the stepwise rule, with restores, and returns the
/// `units_per_seed` of the epochs around it.
///
/// Its lists of shares and of mass changes have many chunks, and `part_bytes` has its default.
fn grow_across_threshold(scale: RankScale) -> [u64; 2] {
    const ACCOUNT_COUNT: u64 = 300_000;
    // With 77 seeds, the units double at 1,261,568 edges.
    const THRESHOLD: u64 = 77 << 14;
    let mut settings = JobSettings::default();
    settings.rank.iterations = 8;
    settings.rank.scale = Some(scale);
    let layout = WorkerLayout::from(Grid::new(&[2])).with_region(rank::REGION_NAME, 2, 1);
    let mut fixture = Fixture::with_layout(&settings, layout, 1);
    fixture.cluster.set_checkpoint_interval(2);
    let mut edges = 0..THRESHOLD * 958 / 1000;
    let mut events = replace_edges(&(0..0), &edges, ACCOUNT_COUNT);
    events.extend(replace_seeds(0, 77));
    fixture.push_epoch(&events);

    for epoch in 1..=12 {
        let next_edges = edges.start + 1_000..edges.end + 1_000 + THRESHOLD * 5 / 1000;
        let events = replace_edges(&edges, &next_edges, ACCOUNT_COUNT);
        edges = next_edges;
        match epoch {
            8.. => fixture.push_epoch(&events),
            _ => fixture.push_unchecked_epoch(&events),
        };
        fixture.cluster.run_until_complete();
        if epoch % 2 == 1 {
            // Each worker repeats the epoch without any slack, and the cluster compares its batches.
            (0..fixture.worker_count).for_each(|worker| fixture.cluster.fail_worker(worker));
        }
    }
    fixture.complete_and_assert_summaries();
    fixture.assert_changes(9, 1);
    [8, 9].map(|epoch| fixture.get_summary(epoch).units_per_seed)
}

#[test]
fn stepwise_units_double_at_a_threshold_and_restores_repeat_every_batch() {
    assert_eq!(
        grow_across_threshold(RankScale::Stepwise),
        [1 << 16, 1 << 17]
    );
}

#[test]
fn proportional_units_follow_each_epoch_and_restores_repeat_every_batch() {
    let [previous, current] = grow_across_threshold(RankScale::Proportional);
    // The seed scale is 2^16, so the threshold has 77 * 2^10 units.
    assert!(
        (76 << 10..=77 << 10).contains(&previous),
        "previous {previous}"
    );
    assert!(
        (previous + 1..78 << 10).contains(&current),
        "current {current}"
    );
}

/// Later epochs add accounts while the earlier ones still run, and one of them is not split.
#[test]
fn split_iterations_of_overlapping_epochs_are_exact_and_independent_of_the_schedule() {
    const ACCOUNT_COUNT: u64 = 60_000;
    let mut settings = JobSettings::default();
    settings.rank.iterations = 7;
    let run_epochs = |group_count, schedule_seed| {
        let layout = WorkerLayout::from(Grid::new(&[3]));
        let layout = layout.with_region(rank::REGION_NAME, group_count, 2);
        let part_bytes = NonZero::new(1_000);
        let mut fixture = Fixture::with_part_bytes(&settings, layout, schedule_seed, part_bytes);
        fixture.cluster.set_checkpoint_interval(2);
        let mut events = replace_edges(&(0..0), &(0..300_000), ACCOUNT_COUNT);
        events.extend(replace_seeds(0, 1_000));
        fixture.push_epoch(&events);
        fixture.push_epoch(&Vec::from_iter(replace_seeds(1_000, 2_500)));
        fixture.push_epoch(&[follow(ACCOUNT_COUNT, 1)]);
        let mut events = replace_edges(&(0..300_000), &(10_000..310_000), ACCOUNT_COUNT);
        events.extend((0..20_000).map(|number| follow(number, ACCOUNT_COUNT + number)));
        fixture.push_epoch(&events);
        if schedule_seed > 0 {
            fixture.cluster.exhaust_link_credit(3);
            while fixture.cluster.outputs().len() < schedule_seed as usize {
                fixture.cluster.run_actions(10);
            }
            fixture.cluster.fail_worker(3 + schedule_seed as usize);
        }
        fixture.complete_and_assert_summaries();
        let batch_count = fixture.cluster.statistics(3).batch_count;
        (fixture.cluster.hash_batches(), batch_count)
    };
    for group_count in [2, 3] {
        let (expected_hash, batch_count) = run_epochs(group_count, 0);
        // Without parts, an iteration has two batches of shares and at most two reports per receiver.
        assert!(batch_count > 4 * 4 * 6, "batch_count {batch_count}");
        for schedule_seed in 1..4 {
            assert_eq!(run_epochs(group_count, schedule_seed).0, expected_hash);
        }
    }
}
