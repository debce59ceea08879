//! Random streams, settings, layouts, schedules and failures.

use std::num::NonZero;

use gyre_dataflow::{Grid, WorkerLayout};
use gyre_model::{AccountId, Event, JobSettings};
use gyre_social::{communities, rank};
use proptest::prelude::{ProptestConfig, prop_assert_eq, proptest};
use rand::prelude::*;

use crate::fixture::{Fixture, add_seed, follow, post, unfollow};

const GRIDS: [&[usize]; 6] = [&[1], &[2], &[3], &[5], &[3, 2], &[2, 2, 2]];

struct Case {
    settings: JobSettings,
    part_bytes: Option<NonZero<usize>>,
    accounts: Vec<AccountId>,
    epochs: Vec<Vec<Event>>,
}

fn generate_case(random: &mut StdRng) -> Case {
    let mut settings = JobSettings::default();
    settings.rank.iterations = *[1, 2, 7, 30].choose(random).unwrap();
    settings.rank.damping_percent = *[0, 50, 85, 85, 100].choose(random).unwrap();
    settings.rank.units_per_seed = *[None, None, Some(1), Some(300), Some(1 << 44)]
        .choose(random)
        .unwrap();
    settings.trending.window_epochs = random.random_range(1..6);
    settings.trending.top_k = random.random_range(1..5);

    let mut accounts = vec![0, u64::MAX, 1 << 32];
    accounts.extend((0..*[0, 5, 20, 60].choose(random).unwrap()).map(|_| random.random::<u64>()));
    let mut followed_edges = vec![(0, 0)];
    let mut generate_event = |random: &mut StdRng| {
        let [source, target] = [(); 2].map(|()| *accounts.choose(random).unwrap());
        match random.random_range(0..100) {
            0..40 => {
                followed_edges.push((source, target));
                follow(source, target)
            }
            40..65 => {
                let &(source, target) = followed_edges.choose(random).unwrap();
                unfollow(source, target)
            }
            65..70 => unfollow(source, target),
            70..75 => add_seed(source),
            75..82 => Event::RemoveSeed { source },
            82..86 => Event::DeleteAccount { source },
            _ => post(
                source,
                &["a", "b", "c", "d"][random.random_range(0..3)..random.random_range(2..5)],
            ),
        }
    };
    let epochs = (0..random.random_range(1..14)).map(|_| {
        let event_count = *[0, 1, 4, 30, 120].choose(random).unwrap();
        (0..event_count).map(|_| generate_event(random)).collect()
    });
    Case {
        epochs: epochs.collect(),
        part_bytes: NonZero::new(*[0, 0, 1, 40].choose(random).unwrap()),
        settings,
        accounts,
    }
}

pub fn generate_layout(random: &mut StdRng) -> WorkerLayout {
    let mut layout = WorkerLayout::from(Grid::new(GRIDS.choose(random).unwrap()));
    if random.random_bool(0.7) {
        let width = random.random_range(1..=layout.base_worker_count().min(4));
        layout = layout.with_region(rank::REGION_NAME, random.random_range(1..=4), width);
    }
    if random.random_bool(0.5) {
        layout = layout.with_region(communities::REGION_NAME, 1, 1);
    }
    layout
}

fn run_case(
    case: &Case,
    layout: &WorkerLayout,
    has_failures: bool,
    random: &mut StdRng,
) -> Fixture {
    let mut fixture = Fixture::with_part_bytes(
        &case.settings,
        layout.clone(),
        random.random(),
        case.part_bytes,
    );
    fixture.cluster.set_checkpoint_interval(2);
    if has_failures && random.random_bool(0.5) {
        fixture.cluster.set_full_checkpoint_interval(3);
    }
    for events in &case.epochs {
        fixture.push_epoch(events);
        fixture
            .cluster
            .run_actions(*[0, 30, 300, 3000].choose(random).unwrap());
        if has_failures && random.random_bool(0.5) {
            fixture
                .cluster
                .fail_worker(random.random_range(0..fixture.worker_count));
        }
    }
    fixture.complete_and_assert_summaries();
    fixture
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::with_cases(128) })]

    #[test]
    fn results_equal_the_reference_and_batches_ignore_the_schedule(seed: u64) {
        let random = &mut StdRng::seed_from_u64(seed);
        let (case, layout) = (generate_case(random), generate_layout(random));
        let undisturbed = run_case(&case, &layout, false, random);
        let mut fixture = run_case(&case, &layout, true, random);
        prop_assert_eq!(fixture.cluster.hash_batches(), undisturbed.cluster.hash_batches());

        // The queries then read history that a checkpoint restored.
        fixture.cluster.fail_worker(random.random_range(0..fixture.worker_count));
        fixture.cluster.run_until_complete();
        for epoch in 0..case.epochs.len() as u64 {
            let accounts: Vec<_> = case.accounts.choose_multiple(random, 4).copied().collect();
            fixture.assert_whole_results(epoch);
            fixture.assert_changes(epoch, *[1, 1000].choose(random).unwrap());
            fixture.assert_account_queries(epoch, &accounts);
        }
    }
}
