//! Estimates and progress of the epochs in flight.

use std::collections::{BTreeMap, BTreeSet};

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
