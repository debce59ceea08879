//! Streams that outlast the query history, the reuse of indexes and the checkpoint logs.

use futures::executor::block_on;
use gyre_dataflow::QueryError;
use gyre_model::{Event, JobSettings};
use gyre_workload::{Scenario, Workload, WorkloadConfig};
use rand::prelude::*;

use crate::fixture::{Fixture, add_seed, follow, unfollow};

fn create_settings() -> JobSettings {
    let mut settings = JobSettings::default();
    settings.rank.iterations = 4;
    settings.trending.window_epochs = 20;
    settings
}

fn get_checkpoint_size(fixture: &Fixture) -> usize {
    (0..fixture.worker_count)
        .map(|worker| fixture.cluster.committed_checkpoint(worker).byte_count())
        .sum()
}

/// In each epoch 4 new accounts link to the hub and to their predecessors, and 4 old ones leave.
fn generate_churn(epoch: u64, lifetime: u64) -> Vec<Event> {
    let list_edges =
        |epoch: u64| (4 * epoch + 1..4 * epoch + 5).flat_map(|id| [(0, id), (id, 0), (id, id - 1)]);
    let follows = list_edges(epoch).map(|(source, target)| follow(source, target));
    let expired_edges = epoch.checked_sub(lifetime).into_iter().flat_map(list_edges);
    follows
        .chain(expired_edges.map(|(source, target)| unfollow(source, target)))
        .collect()
}

#[test]
fn account_churn_keeps_results_exact_and_the_checkpoint_flat() {
    let random = &mut StdRng::seed_from_u64(1);
    let mut fixture = Fixture::new(&create_settings(), &[2], 1);
    fixture.cluster.set_checkpoint_interval(7);
    fixture.push_epoch(&[add_seed(0)]);
    let mut checkpoint_sizes = Vec::new();
    for epoch in 1..=3_000 {
        let mut events = generate_churn(epoch, 50);
        // An account that left returns, before or after it lost its index.
        let returning_account = 4 * epoch.saturating_sub(random.random_range(770..790)) + 1;
        events.extend([follow(returning_account, 0), unfollow(returning_account, 0)]);
        if epoch % 50 == 0 {
            fixture.push_epoch(&events);
        } else {
            fixture.push_unchecked_epoch(&events);
        }
        fixture.cluster.run_actions(random.random_range(0..400));
        if epoch % 97 == 0 {
            fixture.cluster.fail_worker(random.random_range(0..2));
        }
        if epoch % 500 == 0 {
            fixture.complete_and_assert_summaries();
            fixture.assert_whole_results(epoch - 300);
            fixture.assert_account_queries(epoch - 300, &[0, 4 * (epoch - 320), 4 * epoch]);
            checkpoint_sizes.push(get_checkpoint_size(&fixture));
        }
    }
    assert!(
        checkpoint_sizes[5] < checkpoint_sizes[3] * 21 / 20,
        "checkpoint_sizes {checkpoint_sizes:?}"
    );
    let expired_reply = block_on(fixture.reader().list_seeds(2_000, &|_| true));
    assert!(
        matches!(expired_reply, Err(QueryError::EpochNotRetained { .. })),
        "{expired_reply:?}"
    );
}

#[test]
fn standard_load_survives_restores_from_blocks_and_logs() {
    let workload = Workload::new(WorkloadConfig {
        events_per_second: 4_000,
        ..WorkloadConfig::standard(250_000)
    })
    .unwrap();
    let mut settings = create_settings();
    settings.rank.units_per_seed = Some(4096);
    let mut fixture = Fixture::new(&settings, &[2], 2);
    fixture.cluster.set_full_checkpoint_interval(97);
    fixture.push_epoch(&workload.initial_events().collect::<Vec<_>>());
    for epoch in 1..=400 {
        let events = workload.generate_epoch(epoch);
        if epoch % 100 == 1 {
            fixture.push_epoch(&events);
        } else {
            fixture.push_unchecked_epoch(&events);
        }
        if epoch % 25 == 0 {
            fixture.cluster.run_until_complete();
            fixture.cluster.fail_worker(epoch as usize % 2);
        }
    }
    fixture.push_epoch(&[]);
    fixture.complete_and_assert_summaries();
    fixture.assert_whole_results(101);
}

#[test]
fn every_scenario_equals_the_reference_despite_failures() {
    for (schedule_seed, scenario) in (0..).zip(Scenario::ALL.iter().copied()) {
        let config = WorkloadConfig {
            scenario: Some(scenario),
            scenario_size_percent: 1,
            ..WorkloadConfig::standard(10_000)
        };
        let workload = Workload::new(config).unwrap();
        let mut fixture = Fixture::new(&create_settings(), &[3], schedule_seed);
        fixture.push_epoch(&workload.initial_events().collect::<Vec<_>>());
        // Each epoch here spans 40 epochs of the workload.
        for first_epoch in (1..500).step_by(40) {
            let epochs =
                (first_epoch..first_epoch + 40).map(|epoch| workload.generate_epoch(epoch));
            let epoch = fixture.push_epoch(&epochs.flatten().collect::<Vec<_>>());
            // The epochs 3, 7 and 11 hold the start, the middle and the end of the scenario.
            if epoch % 4 == 3 {
                while fixture.cluster.outputs().len() < epoch as usize {
                    fixture.cluster.run_actions(10);
                }
                fixture.cluster.fail_worker(epoch as usize % 3);
            }
        }
        fixture.complete_and_assert_summaries();
    }
}
