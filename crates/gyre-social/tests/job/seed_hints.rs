//! Changes of the seeds that hints have announced fully, partly or wrongly.

use std::num::NonZero;

use futures::executor::block_on;
use gyre_dataflow::{Grid, WorkerLayout};
use gyre_model::api::ProvisionalAccountValue;
use gyre_model::{BatchWriter, Event, EventBatch, JobSettings, mix};
use gyre_social::rank::{self, SeedHint};
use proptest::prelude::{ProptestConfig, prop_assert_eq, proptest};
use rand::prelude::*;

use crate::fixture::{Fixture, add_seed, follow, unfollow};
use crate::random_streams::generate_layout;
use crate::rescales::{count_stored_sets, generate_epochs};

/// The accounts from this id on have at most one out-edge, which comes and goes.
const FIRST_LEAF: u64 = 1 << 40;

fn create_hint(events: &[Event], step_count: u32) -> Option<SeedHint> {
    let mut writer = BatchWriter::new();
    (events.iter()).for_each(|event| writer.push_event(event).unwrap());
    SeedHint::new(&EventBatch::new(&writer.finish()).unwrap(), step_count)
}

/// Returns the events and the hints of epochs that also rescale. A hint may lack its event,
/// compete with another, or name accounts that gain or lose their out-edges meanwhile.
fn generate_hinted_epochs(random: &mut StdRng) -> Vec<(Vec<Event>, Vec<SeedHint>)> {
    let mut epochs = Vec::new();
    for mut events in generate_epochs(random) {
        let generate_seed_event = |random: &mut StdRng| {
            let source = FIRST_LEAF + random.random_range(0..3);
            let events = [add_seed(source), Event::RemoveSeed { source }];
            events.choose(random).unwrap().clone()
        };
        events.extend(random.random_bool(0.3).then(|| generate_seed_event(random)));
        let mut announced_events = events.clone();
        announced_events.extend(random.random_bool(0.5).then(|| generate_seed_event(random)));
        let step_count = random.random_range(1..5);
        for remaining_count in (1..=step_count).rev() {
            let mut hints = Vec::from_iter(create_hint(&announced_events, remaining_count));
            if random.random_bool(0.2) {
                hints.extend(create_hint(&[generate_seed_event(random)], 2));
            }
            let leaf = FIRST_LEAF + random.random_range(0..3);
            let mut step_events = match random.random_range(0..4) {
                _ if remaining_count == 1 || epochs.is_empty() => std::mem::take(&mut events),
                0 => vec![unfollow(leaf, 0)],
                1 => Vec::new(),
                _ => vec![follow(leaf, 0)],
            };
            step_events.extend(
                random
                    .random_bool(0.03)
                    .then(|| generate_seed_event(random)),
            );
            epochs.push((step_events, hints));
        }
    }
    epochs
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::with_cases(16) })]

    #[test]
    fn hints_change_no_result_and_restores_repeat_every_batch(seed: u64) {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut settings = JobSettings::default();
        settings.rank.iterations = *[1, 4, 9].choose(random).unwrap();
        let (epochs, layout) = (generate_hinted_epochs(random), generate_layout(random));
        let part_bytes = NonZero::new(epochs[0].0.len() / *[1, 8].choose(random).unwrap());
        let checkpoint_interval = random.random_range(1..5);
        let [undisturbed, fixture] = [0.0, 0.3].map(|failure_probability| {
            let mut fixture =
                Fixture::with_part_bytes(&settings, layout.clone(), random.random(), part_bytes);
            if failure_probability > 0.0 && seed.is_multiple_of(2) {
                fixture.cluster.set_full_checkpoint_interval(5);
            }
            fixture.cluster.set_checkpoint_interval(checkpoint_interval);
            for (events, hints) in &epochs {
                fixture.seed_hints = hints.clone();
                fixture.push_epoch(events);
                fixture.cluster.run_actions(*[0, 300, 3000].choose(random).unwrap());
                while random.random_bool(failure_probability) {
                    fixture.cluster.fail_worker(random.random_range(0..fixture.worker_count));
                }
            }
            fixture.complete_and_assert_summaries();
            fixture
        });
        prop_assert_eq!(fixture.cluster.hash_batches(), undisturbed.cluster.hash_batches());
        for epoch in (1..epochs.len() as u64).choose_multiple(random, 8) {
            fixture.assert_whole_results(epoch);
            fixture.assert_changes(epoch, 1);
        }
    }
}

/// Returns a graph with 100 seeds after epoch 0. Workers 2 and 3 run rank, and every epoch is checkpointed.
fn load_graph(schedule_seed: u64) -> Fixture {
    let layout = WorkerLayout::from(Grid::new(&[2])).with_region(rank::REGION_NAME, 2, 1);
    let mut fixture = Fixture::with_layout(&JobSettings::default(), layout, schedule_seed);
    fixture.cluster.set_checkpoint_interval(1);
    let follows = (0..60_000).map(|number| follow(number % 20_000, mix(number) % 20_000));
    fixture.push_epoch(&Vec::from_iter(follows.chain((0..100).map(add_seed))));
    fixture.cluster.run_until_complete();
    fixture
}

/// Completes an epoch with `events` and `hint`, and returns the number of sets of masses after it.
fn complete_epoch(fixture: &mut Fixture, events: &[Event], hint: Option<SeedHint>) -> usize {
    fixture.seed_hints.extend(hint);
    fixture.push_epoch(events);
    fixture.complete_and_assert_summaries();
    count_stored_sets(fixture, 2, "rank.propagate", 0)
}

#[test]
fn steps_of_an_idle_graph_share_the_work_and_survive_restores() {
    for event in [add_seed(500), Event::RemoveSeed { source: 5 }] {
        let events = [event];
        let [unprepared_bytes, prepared_bytes] = [1, 16].map(|step_count| {
            let mut fixture = load_graph(1);
            let count_bytes = |fixture: &Fixture| fixture.cluster.statistics(2).data_bytes;
            let mut max_byte_count = 0;
            for remaining_count in (1..=step_count).rev() {
                if remaining_count % 5 == 0 {
                    (0..fixture.worker_count).for_each(|it| fixture.cluster.fail_worker(it));
                    fixture.cluster.run_until_complete();
                }
                let previous_byte_count = count_bytes(&fixture);
                let set_count = match remaining_count {
                    1 => complete_epoch(&mut fixture, &events, None),
                    _ => complete_epoch(&mut fixture, &[], create_hint(&events, remaining_count)),
                };
                // The first steps only allocate memory.
                assert_eq!(
                    set_count,
                    1 + usize::from((2..12).contains(&remaining_count))
                );
                max_byte_count = max_byte_count.max(count_bytes(&fixture) - previous_byte_count);
            }
            fixture.assert_whole_results(step_count.into());
            fixture.assert_changes(step_count.into(), 1);
            max_byte_count
        });
        assert!(
            prepared_bytes < unprepared_bytes / 3,
            "prepared_bytes {prepared_bytes}, unprepared_bytes {unprepared_bytes}"
        );
    }
}

#[test]
fn hint_without_an_effect_starts_no_shadow_and_one_without_its_event_expires() {
    let mut fixture = load_graph(1);
    for account in [5, FIRST_LEAF] {
        let hint = create_hint(&[add_seed(account)], 2);
        assert_eq!(complete_epoch(&mut fixture, &[], hint), 1);
    }
    let hint = create_hint(&[add_seed(500)], 2);
    assert_eq!(complete_epoch(&mut fixture, &[], hint), 2);
    (0..30).for_each(|_| _ = fixture.push_unchecked_epoch(&[]));
    assert_eq!(complete_epoch(&mut fixture, &[follow(500, 1)], None), 2);
    assert_eq!(complete_epoch(&mut fixture, &[follow(500, 2)], None), 1);
    assert_eq!(count_stored_sets(&fixture, 0, "rank.sum", 2), 0);
    assert_eq!(complete_epoch(&mut fixture, &[add_seed(500)], None), 1);
}

#[test]
fn preparation_continues_while_growth_changes_the_units() {
    const ACCOUNT_COUNT: u64 = 100_000;
    let mut settings = JobSettings::default();
    settings.rank.iterations = 4;
    let layout = WorkerLayout::from(Grid::new(&[2])).with_region(rank::REGION_NAME, 2, 1);
    let mut fixture = Fixture::with_layout(&settings, layout, 1);
    fixture.cluster.set_checkpoint_interval(1);
    let mut follows =
        (0..).map(|number| follow(number % ACCOUNT_COUNT, mix(number) % ACCOUNT_COUNT));
    let mut take_follows = |count| Vec::from_iter(follows.by_ref().take(count));
    let seeds = Vec::from_iter((0..100).map(add_seed));
    complete_epoch(
        &mut fixture,
        &[take_follows(1_100_000), seeds].concat(),
        None,
    );
    let changes = vec![add_seed(500), Event::RemoveSeed { source: 5 }];
    let set_counts = [5, 4, 3, 2].map(|step_count| {
        complete_epoch(
            &mut fixture,
            &take_follows(1_000),
            create_hint(&changes, step_count),
        )
    });
    assert_eq!(set_counts, [1, 2, 2, 2]);
    assert!(fixture.get_summary(3).units_per_seed < fixture.get_summary(4).units_per_seed);
    let events = [take_follows(1_000), changes].concat();
    assert_eq!(complete_epoch(&mut fixture, &events, None), 1);
    fixture.assert_changes(5, 1);
}

#[test]
fn estimates_never_mix_the_ranks_before_and_after_a_promotion() {
    let account = 1_000;
    let mut max_estimate = 0;
    for schedule_seed in 0..16 {
        // With a group for each iteration, the first ones report an epoch before its predecessor ends.
        let layout = WorkerLayout::from(Grid::new(&[2])).with_region(rank::REGION_NAME, 31, 1);
        let mut fixture = Fixture::with_layout(&JobSettings::default(), layout, schedule_seed);
        let follows = (0..128).map(|seed| follow(seed, account));
        fixture.push_epoch(&Vec::from_iter(follows.chain((0..64).map(add_seed))));
        fixture.cluster.set_checkpoint_interval(2);
        let changes = Vec::from_iter((64..128).map(add_seed));
        for step_count in [3, 2] {
            fixture.seed_hints.extend(create_hint(&changes, step_count));
            fixture.push_epoch(&[]);
        }
        fixture.cluster.run_until_complete();
        assert_eq!(count_stored_sets(&fixture, 0, "rank.sum", 2), 1);
        // The rank doubles, and then falls by more than its value before the promotion.
        fixture.push_epoch(&changes);
        fixture.push_epoch(&Vec::from_iter(
            (0..100).map(|seed| unfollow(seed, account)),
        ));
        while fixture.cluster.run_single_step() {
            let estimates = block_on(fixture.reader().get_provisional_account(account)).unwrap();
            for result in estimates.results {
                if let ProvisionalAccountValue::Rank { rank_units } = result.value {
                    max_estimate = max_estimate.max(rank_units);
                }
            }
        }
        fixture.complete_and_assert_summaries();
    }
    assert!(
        (1..128 << 16).contains(&max_estimate),
        "max_estimate {max_estimate}"
    );
}

#[test]
fn hint_sees_the_edges_of_its_own_epoch() {
    let (mut fixture, hint) = (load_graph(1), create_hint(&[add_seed(FIRST_LEAF)], 2));
    assert_eq!(
        complete_epoch(&mut fixture, &[follow(FIRST_LEAF, 0)], hint),
        2
    );
}

#[test]
fn estimates_never_include_the_mass_of_a_shadow() {
    let (mut fixture, events) = (load_graph(2), [add_seed(FIRST_LEAF)]);
    fixture.push_epoch(&[follow(FIRST_LEAF, 0)]);
    for step_count in (2..5).rev() {
        fixture.seed_hints.extend(create_hint(&events, step_count));
        fixture.push_epoch(&[]);
    }
    let seed_epoch = fixture.push_epoch(&events);
    fixture.push_epoch(&[follow(FIRST_LEAF, 1)]);
    let mut estimate_count = 0;
    while fixture.cluster.run_single_step() {
        let estimates = block_on(fixture.reader().get_provisional_account(FIRST_LEAF)).unwrap();
        for result in estimates.results {
            if let ProvisionalAccountValue::Rank { rank_units } = result.value {
                let expected = u64::from(result.epoch >= seed_epoch) << 16;
                assert_eq!(rank_units, expected, "epoch {}", result.epoch);
                estimate_count += 1;
            }
        }
    }
    fixture.complete_and_assert_summaries();
    assert!(estimate_count > 0);
}

/// The workers learn only the first 256 changes, which may or may not include the prepared one.
#[test]
fn prepared_seed_among_many_other_changes_is_exact() {
    let mut settings = JobSettings::default();
    (settings.rank.iterations, settings.rank.units_per_seed) = (4, Some(1 << 16));
    let layout = WorkerLayout::from(Grid::new(&[2, 3])).with_region(rank::REGION_NAME, 2, 3);
    let mut fixture = Fixture::with_layout(&settings, layout, 1);
    let follows = (0..6_000).map(|number| follow(number % 2_000, mix(number) % 2_000));
    fixture.push_epoch(&Vec::from_iter(follows.chain([add_seed(1_999)])));
    for account in 0..12 {
        let mut events = vec![add_seed(account)];
        fixture.seed_hints.extend(create_hint(&events, 2));
        fixture.push_epoch(&[]);
        events.extend((100..700).map(|source| match account % 2 {
            0 => add_seed(source),
            _ => Event::RemoveSeed { source },
        }));
        let epoch = fixture.push_epoch(&events);
        fixture.complete_and_assert_summaries();
        fixture.assert_whole_results(epoch);
    }
}
