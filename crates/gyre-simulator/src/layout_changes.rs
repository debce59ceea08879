//! Deployments and drains at the default epoch interval. Virtual time makes the outcome independent
//! of the speed of the machine that runs the test.

use std::time::Duration;

use gyre_dataflow::{Grid, WorkerLayout};
use gyre_model::JobSettings;
use gyre_protocol::control::{AdminCommand, DeploymentRequest, RequiredHistory, RolloutPhase};

use crate::handle::WorldHandle;
use crate::operator::{
    administer, replace_node, retire_node, wait_for_health, wait_for_progress, wait_until,
};
use crate::readers::read_account;
use crate::rebuilds::get_view;
use crate::scale_test::run_with_clients;
use crate::world::Shutdown;
use crate::{Profile, Scenario, Violation, audit_history, run_world, writers};

const NODE_COUNT: usize = 4;

fn create_layout(base_worker_count: usize) -> WorkerLayout {
    Grid::for_worker_count(base_worker_count).into()
}

fn create_scenario(worker_count: usize) -> Scenario {
    Scenario {
        profile: Profile::Overlapping,
        layout: create_layout(worker_count),
        max_first_contact_delay: Duration::ZERO,
        ..Scenario::for_scale_test(0, NODE_COUNT, NODE_COUNT)
    }
}

/// Runs `script` on a healthy cluster under load, and then checks the whole history.
fn run_script(
    scenario: &Scenario,
    script: impl AsyncFnOnce(&WorldHandle) -> Result<(), Violation> + 'static,
) {
    let report = run_world(scenario, async move |handle| {
        (0..NODE_COUNT).for_each(|machine| handle.world().start_process(machine));
        writers::load_initial_graph(&handle).await?;
        run_with_clients(&handle, async {
            wait_for_health(&handle).await?;
            script(&handle).await?;
            audit_history(&handle).await
        })
        .await
    });
    assert!(
        report.violation.is_none(),
        "seed {}: {report}",
        scenario.seed
    );
}

async fn start_deployment(
    handle: &WorldHandle,
    number: u64,
    layout: WorkerLayout,
    copy_count: usize,
) -> Result<(), Violation> {
    let request = DeploymentRequest {
        number,
        layout,
        copy_count,
        node_count: NODE_COUNT,
        job: None,
        window_epochs: handle.world().scenario.job.trending.window_epochs,
        can_coalesce: true,
    };
    wait_until(handle, "the start of a deployment", async || {
        _ = administer(
            handle,
            AdminCommand::Deploy(request.clone(), RequiredHistory::None),
        )
        .await;
        let view = get_view(handle);
        let rollout = view.deployments.rollout.as_ref();
        Ok(rollout.filter(|it| it.request.number == number).map(drop))
    })
    .await
}

/// Waits until the latest deployment is active with `worker_count` workers, and answers a query.
async fn wait_for_takeover(handle: &WorldHandle, worker_count: usize) -> Result<(), Violation> {
    wait_until(handle, "a takeover", async || {
        let view = get_view(handle);
        let phase = view.deployments.rollout.as_ref().map(|it| &it.phase);
        Ok(matches!(phase, Some(RolloutPhase::Active { .. })).then_some(()))
    })
    .await?;
    assert_eq!(get_view(handle).workers.len(), worker_count);
    wait_until(handle, "an answer to a query", async || {
        let epoch = handle.world().checker.announced_epoch.unwrap_or(0);
        Ok(read_account(handle, 1, epoch).await?.then_some(()))
    })
    .await?;
    wait_for_progress(handle).await
}

#[test]
fn layouts_replace_each_other_under_load_and_failures() {
    let scenario = Scenario {
        job: JobSettings::default(),
        ..create_scenario(NODE_COUNT)
    };
    run_script(&scenario, async |handle| {
        let ranked_layout = create_layout(3).with_region("rank", 2, 2);
        let deployments = [
            (ranked_layout.clone(), 2),
            (ranked_layout.with_region("communities", 1, 1), 2),
            (create_layout(11).with_region("communities", 1, 1), 1),
        ];
        for ((layout, copy_count), number) in deployments.into_iter().zip(1..) {
            let worker_count = layout.worker_count();
            start_deployment(handle, number, layout, copy_count).await?;
            wait_for_takeover(handle, worker_count).await?;
        }

        wait_for_health(handle).await?;
        start_deployment(handle, 4, create_layout(5), 1).await?;
        handle.world().stop_process(0, Shutdown::Crash);
        wait_for_takeover(handle, 5).await?;

        (0..NODE_COUNT).for_each(|machine| handle.world().stop_process(machine, Shutdown::Crash));
        (0..NODE_COUNT).for_each(|machine| handle.world().start_process(machine));
        wait_for_takeover(handle, 5).await
    });
}

#[test]
fn drain_finishes_if_all_disks_are_slow() {
    let mut scenario = create_scenario(4 * NODE_COUNT);
    // With the default timeout, the longest syncs cause elections.
    scenario.settings.failure_timeout *= 3;
    scenario.settings.checkpoint_interval = Duration::from_secs(1);
    run_script(&scenario, async |handle| {
        // A sync then takes about 120 ms, and the checkpoints of a node's eight workers two seconds.
        (handle.world().machines.iter_mut()).for_each(|machine| machine.disk_slowdown = 120);
        handle.sleep(Duration::from_secs(15)).await;
        retire_node(handle, NODE_COUNT - 1).await?;
        replace_node(handle, NODE_COUNT - 1).await
    });
}

/// Deploys two copies of 16 workers, stops machine 0 meanwhile, and waits for the takeover.
async fn deploy_copies_during_failure(handle: &WorldHandle) -> Result<(), Violation> {
    start_deployment(handle, 1, create_layout(4).with_region("rank", 3, 4), 2).await?;
    wait_until(handle, "a checkpoint of the candidate", async || {
        Ok(get_view(handle)
            .project_other()
            .and_then(|it| it.checkpoint_epoch()))
    })
    .await?;
    handle.world().stop_process(0, Shutdown::PowerLoss);
    wait_for_takeover(handle, 16).await
}

#[test]
fn primaries_answer_queries_after_a_takeover_on_slow_disks() {
    let mut scenario = create_scenario(NODE_COUNT);
    scenario.sync_delay = Duration::from_millis(10);
    scenario.settings.checkpoint_interval = Duration::from_millis(300);
    run_script(&scenario, async |handle| {
        handle.sleep(Duration::from_secs(10)).await;
        deploy_copies_during_failure(handle).await?;
        // The audit of the history queries every machine.
        handle.world().start_process(0);
        Ok(())
    });
}

/// Expects full redundancy without the failed machine, if a sync takes about `sync_millis`.
fn check_redundancy_after_deployment(seed: u64, sync_millis: u32) {
    let mut scenario = create_scenario(NODE_COUNT);
    scenario.seed = seed;
    scenario.settings.failure_timeout *= 3;
    run_script(&scenario, async move |handle| {
        (handle.world().machines.iter_mut()).for_each(|it| it.disk_slowdown = sync_millis);
        handle.sleep(Duration::from_secs(15)).await;
        deploy_copies_during_failure(handle).await?;
        wait_for_health(handle).await?;
        handle.world().start_process(0);
        Ok(())
    });
}

#[test]
fn redundancy_returns_after_a_deployment_on_moderately_slow_disks() {
    check_redundancy_after_deployment(0, 60);
}

#[test]
fn redundancy_returns_after_a_deployment_on_very_slow_disks() {
    (0..16).for_each(|seed| check_redundancy_after_deployment(seed, 200));
}
