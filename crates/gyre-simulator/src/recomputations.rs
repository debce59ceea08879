//! A pruned cluster that loses its checkpoints long after its snapshot.

use std::num::NonZero;
use std::path::Path;
use std::time::Duration;

use gyre_dataflow::Epoch;
use gyre_fs::FileSystem;
use gyre_model::RankScale;
use gyre_protocol::control::{AdminCommand, DeploymentRequest, NewJob, StateReset};

use crate::deployments::{describe_job, expect_takeover, send_request};
use crate::handle::WorldHandle;
use crate::operator::{administer, wait_for_health, wait_for_progress, wait_until};
use crate::rebuilds::{get_view, run_snapshot_writer};
use crate::world::Shutdown;
use crate::{Profile, Scenario, Violation, audit_history, run_alongside, run_world, writers};

const NODE_COUNT: usize = 4;

/// Prunes all epochs before the last complete one, and returns that.
async fn prune_all_epochs(handle: &WorldHandle) -> Epoch {
    let epoch = handle.world().checker.announced_epoch.unwrap();
    handle.world().checker.times.requested_oldest_epoch = epoch;
    (administer(handle, AdminCommand::PruneBefore(epoch)).await).unwrap();
    epoch
}

async fn commit_snapshot(handle: &WorldHandle) -> Result<(), Violation> {
    let get_snapshot = async || Ok(get_view(handle).input_snapshot.map(drop));
    run_alongside(
        run_snapshot_writer(handle),
        wait_until(handle, "a snapshot", get_snapshot),
    )
    .await
}

pub(crate) fn restart_without_checkpoints(handle: &WorldHandle) {
    for machine in 0..NODE_COUNT {
        let mut world = handle.world();
        world.stop_process(machine, Shutdown::PowerLoss);
        (world.machines[machine]
            .disk
            .remove_directory(Path::new("checkpoints")))
        .unwrap();
    }
    (0..NODE_COUNT).for_each(|machine| handle.world().start_process(machine));
}

/// Has the state recomputed, and restarts `machines` at the first new checkpoint.
async fn interrupt_recomputation(
    handle: &WorldHandle,
    machines: &[usize],
) -> Result<(), Violation> {
    wait_for_health(handle).await?;
    prune_all_epochs(handle).await;
    commit_snapshot(handle).await?;
    handle.sleep(Duration::from_secs(30)).await;
    let first_exact_epoch = prune_all_epochs(handle).await;

    restart_without_checkpoints(handle);
    let checkpoint_epoch = wait_until(handle, "a new checkpoint", async || {
        let view = get_view(handle);
        Ok(view.checkpoint_epoch().filter(|_| view.generation > 0))
    });
    assert!(checkpoint_epoch.await? < first_exact_epoch);
    for &machine in machines {
        handle.world().stop_process(machine, Shutdown::PowerLoss);
        handle.world().start_process(machine);
    }
    wait_for_health(handle).await?;
    wait_for_progress(handle).await?;
    audit_history(handle).await
}

#[test]
fn recomputation_continues_from_a_checkpoint_before_the_first_exact_epoch() {
    let cases: [(usize, &[usize]); 3] = [(1, &[1]), (1, &[0, 1, 2, 3]), (2, &[0])];
    for (seed, (copy_count, machines)) in (0..).zip(cases) {
        let mut scenario = Scenario {
            profile: Profile::Overlapping,
            copy_count,
            account_count: 8,
            part_bytes: NonZero::new(600),
            network_delay: Duration::from_millis(1),
            ..Scenario::for_scale_test(seed, NODE_COUNT, NODE_COUNT)
        };
        scenario.job.trending.window_epochs = 10;
        let report = run_world(&scenario, async move |handle| {
            (0..NODE_COUNT).for_each(|machine| handle.world().start_process(machine));
            writers::load_initial_graph(&handle).await?;
            let script = interrupt_recomputation(&handle, machines);
            let script = run_alongside(writers::run_producer(&handle, "first@0"), script);
            run_alongside(writers::run_producer(&handle, "second@3"), script).await
        });
        assert!(report.violation.is_none(), "seed {seed}: {report}");
    }
}

/// Switches `rank.scale` while the seeds change, and recomputes from the last epoch before the takeover.
async fn recompute_after_scale_switch(handle: &WorldHandle) -> Result<(), Violation> {
    wait_for_health(handle).await?;
    let Scenario {
        mut job, layout, ..
    } = handle.world().scenario.clone();
    let epoch = 1;
    (job.rank.scale, job.rank.scale_epoch) = (Some(RankScale::Stepwise), Some(epoch));
    let key = "scale_epoch".to_owned();
    let request = DeploymentRequest {
        number: 1,
        layout,
        copy_count: 1,
        node_count: NODE_COUNT,
        job: Some(NewJob {
            state_reset: Some(Box::new(StateReset { key, epoch })),
            ..describe_job(&job)
        }),
        window_epochs: job.trending.window_epochs,
        can_coalesce: true,
    };
    send_request(handle, || request.clone()).await?;
    expect_takeover(handle).await?;
    wait_for_health(handle).await?;

    let version = get_view(handle).get_current_job().unwrap().clone();
    let oldest_epoch = version.first_epoch - 1;
    assert!((epoch + 1..oldest_epoch).contains(&version.state_reset.unwrap().epoch));
    handle.world().checker.times.requested_oldest_epoch = oldest_epoch;
    (administer(handle, AdminCommand::PruneBefore(oldest_epoch)).await).unwrap();
    commit_snapshot(handle).await?;
    restart_without_checkpoints(handle);
    wait_for_health(handle).await?;
    audit_history(handle).await
}

#[test]
fn switch_of_the_rank_scale_is_reproduced_by_the_reference_and_by_a_recomputation() {
    for seed in 0..8 {
        let mut scenario = Scenario {
            profile: Profile::Overlapping,
            account_count: 8,
            ..Scenario::for_scale_test(seed, NODE_COUNT, NODE_COUNT)
        };
        scenario.settings.stop_on_job_failure = true;
        scenario.job.epochs.interval_ms = 50;
        scenario.job.trending.window_epochs = 2;
        let report = run_world(&scenario, async move |handle| {
            (0..NODE_COUNT).for_each(|machine| handle.world().start_process(machine));
            writers::load_initial_graph(&handle).await?;
            let script = recompute_after_scale_switch(&handle);
            run_alongside(writers::run_producer(&handle, "first"), script).await
        });
        assert!(report.violation.is_none(), "seed {seed}: {report}");
    }
}
