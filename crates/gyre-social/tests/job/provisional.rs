//! Estimates and progress of the epochs in flight.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;

use futures::executor::block_on;
use gyre_dataflow::{Grid, WorkerLayout};
use gyre_model::api::{ProvisionalAccountValue, ProvisionalResult};
use gyre_model::{Event, JobSettings};

use crate::fixture::{Fixture, add_seed, follow};

/// Runs a ring of 40 accounts with seed 0, and calls `observe` after every scheduling action.
fn run_ring(mut observe: impl FnMut(&Fixture)) -> Fixture {
    let mut fixture = Fixture::new(&JobSettings::default(), &[3], 5);
    let ring = (0..40).map(|source| follow(source, (source + 1) % 40));
    fixture.push_epoch(&ring.chain([add_seed(0)]).collect::<Vec<_>>());
    fixture.push_epoch(&[follow(1, 30)]);
    while fixture.cluster.run_actions(1) {
        observe(&fixture);
    }
    fixture.complete_and_assert_summaries();
    fixture
}

#[test]
fn account_estimate_is_exact_once_its_iteration_has_finished() {
    let mut estimates = BTreeMap::new();
    let fixture = run_ring(|fixture| {
        for result in block_on(fixture.reader().get_provisional_account(12))
            .unwrap()
            .results
        {
            if let ProvisionalAccountValue::Rank { rank_units } = result.value {
                estimates.insert((result.epoch, result.iteration), rank_units);
            }
        }
    });
    // Mass reaches account 12 at iteration 12 and, through the new edge, at iteration 24.
    let ranks = [0, 1].map(|epoch| fixture.get_accounts(epoch, &[12])[0].rank_units);
    assert!(estimates.len() > 50, "estimates {estimates:?}");
    for (&(epoch, iteration), &rank_units) in &estimates {
        match (epoch, iteration) {
            (0, ..12) => assert_eq!(rank_units, 0),
            (0, _) => assert_eq!(rank_units, ranks[0]),
            (_, 24..) => assert_eq!(rank_units, ranks[1]),
            (_, 12..) => assert!(rank_units.abs_diff(ranks[0] / 2) < 10),
            _ => assert!([0, ranks[0]].contains(&rank_units)),
        }
    }
}

#[test]
fn top_ranks_converge_and_queries_change_no_batch() {
    let mut last_estimates = BTreeMap::new();
    let fixture = run_ring(|fixture| {
        for result in block_on(fixture.reader().get_provisional())
            .unwrap()
            .results
        {
            if let ProvisionalResult::Rank { top_ranks } = result.value {
                last_estimates.insert(result.epoch, top_ranks);
            }
        }
    });
    let estimated_accounts: Vec<_> = last_estimates[&0].iter().map(|row| row.account).collect();
    assert_eq!(estimated_accounts, Vec::from_iter(0..10));
    assert_eq!(
        block_on(fixture.reader().get_provisional())
            .unwrap()
            .results,
        []
    );
    assert_eq!(
        fixture.cluster.hash_batches(),
        run_ring(|_| {}).cluster.hash_batches()
    );
}

#[test]
fn progress_names_only_operators_of_the_job() {
    let base = WorkerLayout::from(Grid::new(&[3]));
    let grouped = (base.clone().with_region("rank", 2, 2)).with_region("communities", 1, 1);
    for layout in [base, grouped] {
        let mut fixture = Fixture::with_layout(&JobSettings::default(), layout.clone(), 5);
        fixture.push_epoch(&[follow(1, 2), follow(2, 1), add_seed(1)]);
        fixture.push_epoch(&[follow(1, 30)]);
        let mut names = vec![BTreeSet::new(); layout.worker_count()];
        while fixture.cluster.run_single_step() {
            for (worker, names) in names.iter_mut().enumerate() {
                let progress = fixture.cluster.get_progress(worker).into_iter();
                names.extend(progress.flat_map(|it| it.frontier).map(|it| it.operator));
            }
        }
        for (worker, names) in names.iter().enumerate() {
            let built_in_names = ["merge", "link", "start loop", "enter loop", "output", "map"];
            let is_built_in = |name: &&String| built_in_names.iter().any(|it| name.starts_with(it));
            assert_eq!(names.iter().find(is_built_in), None, "worker {worker}");
            if layout.find_group(worker).region_index == 1 {
                assert!(names.contains("rank.propagate"), "{names:?}");
                assert!(names.iter().all(|it| it.starts_with("rank.")), "{names:?}");
            }
        }
    }
}

#[test]
fn estimates_hold_only_the_seed_of_their_epoch() {
    let base = WorkerLayout::from(Grid::new(&[1]));
    let layouts = [2, 8].map(|group_count| base.clone().with_region("rank", group_count, 1));
    for (schedule_seed, layout) in (0..9).zip([base].into_iter().chain(layouts).cycle()) {
        let mut fixture = Fixture::with_layout(&JobSettings::default(), layout, schedule_seed);
        fixture.push_epoch(&[add_seed(0)]);
        for source in 0..8 {
            fixture.push_epoch(&[Event::RemoveSeed { source }, add_seed(source + 1)]);
        }
        let mut estimated_epochs = BTreeSet::new();
        while fixture.cluster.run_actions(1) {
            let reply = block_on(fixture.reader().get_provisional()).unwrap();
            for result in reply.results {
                if let ProvisionalResult::Rank { top_ranks } = result.value {
                    let accounts = Vec::from_iter(top_ranks.iter().map(|row| row.account));
                    assert_eq!(accounts, [result.epoch], "iteration {}", result.iteration);
                    estimated_epochs.insert(result.epoch);
                }
            }
        }
        assert!(estimated_epochs.len() > 1, "schedule_seed {schedule_seed}");
    }
}

/// All ranks fall below the threshold of the previous epoch's candidates.
#[test]
fn last_estimate_lists_the_top_accounts_after_their_ranks_fall() {
    let mut settings = JobSettings::default();
    settings.rank.units_per_seed = Some(1 << 22);
    let mut fixture = Fixture::new(&settings, &[1], 5);
    // Each seed follows one account of a ring of 200, which keeps the mass in the loop.
    let ring = (0..200).map(|source| follow(source, (source + 1) % 200));
    let seeds = (1000..2000).flat_map(|source| [add_seed(source), follow(source, source % 200)]);
    fixture.push_epoch(&Vec::from_iter(ring.chain(seeds)));
    fixture.complete_and_assert_summaries();
    fixture.push_epoch(&Vec::from_iter(
        (1000..1800).map(|source| Event::RemoveSeed { source }),
    ));
    let mut last_accounts = None;
    while fixture.cluster.run_single_step() {
        let reply = block_on(fixture.reader().get_provisional()).unwrap();
        for result in reply.results {
            if let ProvisionalResult::Rank { top_ranks } = result.value {
                last_accounts = Some(Vec::from_iter(top_ranks.iter().map(|row| row.account)));
            }
        }
    }
    fixture.complete_and_assert_summaries();
    let mut accounts = fixture.get_accounts(1, &Vec::from_iter(0..2000));
    accounts.sort_by_key(|row| (std::cmp::Reverse(row.rank_units), row.account));
    assert_eq!(
        last_accounts.unwrap(),
        Vec::from_iter(accounts[..10].iter().map(|row| row.account)),
        "the last estimate omits top accounts"
    );
}

/// A large iteration is reported at once, and so can overtake the small one of an earlier epoch.
#[test]
fn estimate_never_has_a_loss_without_the_earlier_gain() {
    const SMALL_SEED: u64 = 1000;
    const UNITS_PER_SEED: u64 = 1 << 40;
    let mut settings = JobSettings::default();
    (settings.rank.units_per_seed, settings.rank.iterations) = (Some(UNITS_PER_SEED), 8);
    let layout = WorkerLayout::from(Grid::new(&[2])).with_region("rank", 1, 2);
    let mut estimate_count = 0;
    for schedule_seed in 90..100 {
        let part_bytes = NonZero::new(512);
        let mut fixture =
            Fixture::with_part_bytes(&settings, layout.clone(), schedule_seed, part_bytes);
        let edges =
            (1..100).flat_map(|target| [follow(0, target), follow(target, target % 99 + 1)]);
        fixture.push_epoch(&Vec::from_iter(edges));
        fixture.complete_and_assert_summaries();
        let removal = Event::RemoveSeed { source: SMALL_SEED };
        for large_event in [add_seed(0), Event::RemoveSeed { source: 0 }]
            .into_iter()
            .cycle()
            .take(8)
        {
            fixture.push_epoch(&[add_seed(SMALL_SEED)]);
            fixture.push_epoch(&[removal.clone(), large_event]);
        }
        while fixture.cluster.run_actions(1) {
            let reply = block_on(fixture.reader().get_provisional_account(SMALL_SEED)).unwrap();
            for result in reply.results {
                if let ProvisionalAccountValue::Rank { rank_units } = result.value {
                    assert_eq!(rank_units, result.epoch % 2 * UNITS_PER_SEED, "{result:?}");
                    estimate_count += 1;
                }
            }
        }
        fixture.complete_and_assert_summaries();
    }
    assert!(estimate_count > 0);
}

/// Runs the pushed epochs, and returns the name and size of each community in each estimate.
fn collect_community_estimates(fixture: &mut Fixture) -> Vec<Vec<(u64, u64)>> {
    let mut estimates = Vec::new();
    while fixture.cluster.run_single_step() {
        let reply = block_on(fixture.reader().get_provisional()).unwrap();
        for result in reply.results {
            if let ProvisionalResult::Communities { top_communities } = result.value {
                let rows = top_communities.iter().map(|row| (row.community, row.size));
                estimates.push(rows.collect());
            }
        }
    }
    fixture.complete_and_assert_summaries();
    assert!(!estimates.is_empty());
    estimates
}

#[test]
fn estimated_community_keeps_its_size_when_its_members_move_to_an_earlier_stage() {
    const ACCOUNT_COUNT: u64 = 5000;
    let mut fixture = Fixture::new(&JobSettings::default(), &[2], 5);
    let tree = (1..ACCOUNT_COUNT).map(|source| follow(source, source / 40));
    fixture.push_epoch(&Vec::from_iter(tree));
    fixture.complete_and_assert_summaries();
    for hub in 0..3 {
        let sources = 0..ACCOUNT_COUNT;
        fixture.push_epoch(&Vec::from_iter(sources.map(|source| follow(source, hub))));
        for estimate in collect_community_estimates(&mut fixture) {
            assert_eq!(estimate[0], (0, ACCOUNT_COUNT));
        }
    }
}

#[test]
fn estimates_after_a_restore_omit_no_community() {
    let mut fixture = Fixture::new(&JobSettings::default(), &[2], 5);
    fixture.cluster.set_checkpoint_interval(1);
    let large_star = (1..3000).map(|source| follow(source, 0));
    fixture.push_epoch(&Vec::from_iter(large_star.chain([follow(9001, 9000)])));
    fixture.push_epoch(&[]);
    fixture.complete_and_assert_summaries();
    (0..2).for_each(|worker| fixture.cluster.fail_worker(worker));
    for source in 3000..3002 {
        fixture.push_epoch(&[follow(source, 0)]);
        for estimate in collect_community_estimates(&mut fixture) {
            let is_whole = matches!(estimate[..], [(0, size), (9000, 2)] if size >= source);
            assert!(is_whole, "{estimate:?}");
        }
    }
}
