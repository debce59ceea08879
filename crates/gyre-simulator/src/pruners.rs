//! Drives the [`Pruner`] of each process, as a node's server does, and keeps pruning the history.

use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::future::select;
use futures::stream::FuturesUnordered;
use gyre_control::pruner::{
    PruneAction, PruneError, PruneOutcome, PruneReply, Pruner, count_event_bytes, find_pruner,
};
use gyre_dataflow::Epoch;
use gyre_service::Instant;
use gyre_service::control::{AdminCommand, ControlReply, ControlRequest, get_window_start};
use gyre_service::input::{LogRequest, LogResponse};

use crate::Violation;
use crate::handle::WorldHandle;
use crate::operator::{administer, administer_through, wait_until};
use crate::rebuilds::get_view;
use crate::world::MachineIndex;

/// The time between two checks for a new machine, or for a process that can run.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Runs the pruners of all machines, also of those that are added later.
pub async fn run_pruners(handle: &WorldHandle) -> Result<Infallible, Violation> {
    let mut drivers = FuturesUnordered::new();
    loop {
        let new_machines = drivers.len()..handle.world().machines.len();
        drivers.extend(new_machines.map(|machine| run_pruner(handle, machine)));
        select(drivers.next(), std::pin::pin!(handle.sleep(POLL_INTERVAL))).await;
    }
}

async fn run_pruner(handle: &WorldHandle, machine: MachineIndex) {
    loop {
        let now = Instant::from_origin(handle.now());
        let step = (handle.world().machines[machine].process.as_mut()).and_then(|process| {
            let view = process.view.as_ref().filter(|_| !process.is_paused)?;
            let (node, complete_epoch) = (process.context.node_id, process.complete_epoch);
            let action = process.pruner.poll_action(now, node, view, complete_epoch);
            Some((process.context.process_id, action))
        });
        let Some((process_id, action)) = step else {
            handle.sleep(POLL_INTERVAL).await;
            continue;
        };
        let reply = execute_action(handle, machine, action).await;
        let now = Instant::from_origin(handle.now());
        if let Some(process) = &mut handle.world().machines[machine].process
            && process.context.process_id == process_id
        {
            process.pruner.handle_reply(now, reply);
        }
    }
}

async fn execute_action(
    handle: &WorldHandle,
    machine: MachineIndex,
    action: PruneAction,
) -> Result<PruneReply, PruneError> {
    let request_control = async |request| match handle.request_control(machine, request).await? {
        ControlReply::Status(status) => Ok(PruneReply::Nodes(status.nodes)),
        ControlReply::Rebuild(report) => Ok(PruneReply::Rebuild(report)),
        reply => unreachable!("a pruner's request was answered with {reply:?}"),
    };
    match action {
        PruneAction::Sleep(duration) => {
            handle.sleep(duration).await;
            Ok(PruneReply::Done)
        }
        PruneAction::FindWindow(view, version) => {
            let first_window_epochs = handle.world().scenario.job.trending.window_epochs;
            let job = view.deployments.job_versions[..version].last();
            let window_epochs = job.map_or(first_window_epochs, |job| job.window_epochs);
            Ok(PruneReply::Window(version, Some(window_epochs)))
        }
        PruneAction::CheckCompatibility(_, version) => Ok(PruneReply::Compatibility(version, true)),
        PruneAction::EstimateSnapshot => Ok(PruneReply::SnapshotBytes(0)),
        PruneAction::GetStatus => request_control(ControlRequest::GetStatus).await,
        PruneAction::GetRebuildReport(generation) => {
            request_control(ControlRequest::GetRebuildReport(generation)).await
        }
        PruneAction::CountInput(request) => {
            match handle.request_log(machine, LogRequest::Read(request)).await {
                Ok(LogResponse::Page(page)) => Ok(PruneReply::InputBytes(
                    count_event_bytes(&page.batches),
                    page.next_cursor,
                )),
                reply => Err(PruneError::Transient(format!("a read got {reply:?}"))),
            }
        }
        PruneAction::Administer(command) => {
            administer_through(handle, machine, command).await?;
            Ok(PruneReply::Done)
        }
    }
}

/// Calls `action` with the pruner that acts in the newest view, if its process runs.
fn access_pruner<T>(handle: &WorldHandle, action: impl FnOnce(&mut Pruner) -> T) -> Option<T> {
    let node = find_pruner(&get_view(handle))?;
    let machines = &mut handle.world().machines;
    let machine = machines
        .iter_mut()
        .find(|machine| machine.node_id == node)?;
    Some(action(&mut machine.process.as_mut()?.pruner))
}

/// Prunes the epochs before the last complete one as `gyre prune` does, unless the command fails.
async fn prune_complete_epochs(handle: &WorldHandle) -> Option<()> {
    let epoch = handle.world().checker.announced_epoch?;
    let requested_epoch = handle.world().checker.times.requested_oldest_epoch;
    handle.world().checker.times.requested_oldest_epoch = requested_epoch.max(epoch);
    administer(handle, AdminCommand::PruneBefore(epoch))
        .await
        .ok()?;
    access_pruner(handle, Pruner::discard_failed_attempt)
}

/// Runs the pruners, and prunes every few seconds, so that faults hit every stage of a snapshot.
pub async fn keep_pruning(handle: &WorldHandle) -> Result<Infallible, Violation> {
    let operator = async {
        loop {
            handle.sleep_millis(1000..10_000).await;
            prune_complete_epochs(handle).await;
        }
    };
    futures::join!(run_pruners(handle), operator).0
}

/// Prunes a healthy cluster, and expects it to free the input or to explain why that is not due.
pub async fn audit_pruning(handle: &WorldHandle) -> Result<(), Violation> {
    wait_until(handle, "a prune", async || {
        Ok(prune_complete_epochs(handle).await)
    })
    .await?;
    wait_for_idle_pruner(handle, get_view(handle).get_first_stored_epoch()).await
}

async fn wait_for_idle_pruner(
    handle: &WorldHandle,
    first_stored_epoch: Epoch,
) -> Result<(), Violation> {
    let reason = wait_until(handle, "an idle pruner", async || {
        Ok(
            match access_pruner(handle, |pruner| pruner.get_outcome(first_stored_epoch)) {
                Some(PruneOutcome::Idle(reason)) => Some(reason),
                _ => None,
            },
        )
    })
    .await?;
    let view = get_view(handle);
    let windows = view
        .deployments
        .job_versions
        .iter()
        .map(|job| job.window_epochs);
    let max_window_epochs = windows.fold(
        handle.world().scenario.job.trending.window_epochs,
        Epoch::max,
    );
    let expected_epoch = get_window_start(first_stored_epoch, max_window_epochs);
    match view.get_first_log_epoch() {
        epoch if reason.is_none() && epoch < expected_epoch => {
            Err(Violation::WrongStatus(format!(
                "the pruner is idle, but the log starts at epoch {epoch} instead of {expected_epoch}"
            )))
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use gyre_service::control::{InputSnapshot, RebuildError, RebuildGoal, RebuildStage};

    use super::*;
    use crate::memory_faults::fill_memory;
    use crate::operator::{wait_for_health, wait_for_progress};
    use crate::rebuilds::run_rebuild;
    use crate::world::Shutdown;
    use crate::{Profile, Scenario, audit_history, run_alongside, run_world, writers};

    const NODE_COUNT: usize = 4;

    /// Runs `script` on a healthy cluster that has some epochs to prune, and then audits its history.
    fn run_script(
        seed: u64,
        script: impl AsyncFnOnce(&WorldHandle) -> Result<(), Violation> + 'static,
    ) {
        run_adjusted_script(seed, |_| {}, script);
    }

    fn run_adjusted_script(
        seed: u64,
        adjust_scenario: impl FnOnce(&mut Scenario),
        script: impl AsyncFnOnce(&WorldHandle) -> Result<(), Violation> + 'static,
    ) {
        let mut scenario = Scenario {
            profile: Profile::Overlapping,
            has_resource_limits: true,
            ..Scenario::for_scale_test(seed, NODE_COUNT, NODE_COUNT)
        };
        scenario.job.trending.window_epochs = 4;
        adjust_scenario(&mut scenario);
        let report = run_world(&scenario, async move |handle| {
            (0..NODE_COUNT).for_each(|machine| handle.world().start_process(machine));
            writers::load_initial_graph(&handle).await?;
            let script = async {
                wait_for_health(&handle).await?;
                handle.sleep(Duration::from_secs(5)).await;
                script(&handle).await?;
                wait_for_health(&handle).await?;
                audit_history(&handle).await
            };
            let script = run_alongside(run_pruners(&handle), script);
            run_alongside(writers::run_producer(&handle, "first"), script).await
        });
        assert!(report.violation.is_none(), "seed {seed}: {report}");
    }

    #[test]
    fn next_pruner_commits_the_snapshot_of_one_that_fails_in_any_stage() {
        for (seed, (is_verification, is_finished)) in
            (0..).zip([(false, false), (false, true), (true, false), (true, true)])
        {
            run_script(seed, async move |handle| {
                prune_complete_epochs(handle).await.unwrap();
                let has_reached_stage = || {
                    get_view(handle).rebuilds.values().any(|rebuild| {
                        matches!(rebuild.goal, RebuildGoal::VerifySnapshot(_)) == is_verification
                            && matches!(rebuild.stage, RebuildStage::Finished(_)) == is_finished
                    })
                };
                let deadline = handle.now() + Duration::from_secs(30);
                while !has_reached_stage() {
                    assert!(handle.now() < deadline, "the snapshot has stalled");
                    handle.sleep_millis(0..1).await;
                }
                let view = get_view(handle);
                assert_eq!(view.input_snapshot, None);
                let machine = find_pruner(&view).unwrap().0 as usize;
                handle.world().stop_process(machine, Shutdown::PowerLoss);
                wait_for_idle_pruner(handle, view.oldest_epoch).await?;

                let view = get_view(handle);
                assert_eq!(view.get_first_log_epoch(), view.oldest_epoch - 3);
                assert_eq!(view.rebuilds.len(), 2, "{:?}", view.rebuilds);
                handle.world().start_process(machine);
                Ok(())
            });
        }
    }

    /// Waits until a host of the rebuild that writes or verifies a snapshot has spilled a run, and returns it.
    async fn wait_for_spill(
        handle: &WorldHandle,
        is_verification: bool,
    ) -> (usize, std::path::PathBuf) {
        let deadline = handle.now() + Duration::from_secs(120);
        loop {
            for (rebuild, attempt) in get_view(handle).iterate_rebuild_attempts() {
                for machine in attempt.hosts.iter().map(|host| host.0 as usize) {
                    let mut files = handle.world().machines[machine].disk.list_files();
                    files.retain(|(path, _)| {
                        path.to_string_lossy()
                            .contains(&attempt.generation.to_string())
                    });
                    if matches!(rebuild.goal, RebuildGoal::VerifySnapshot(_)) == is_verification
                        && let Some((path, 1..)) = files.pop()
                    {
                        return (machine, path);
                    }
                }
            }
            assert!(handle.now() < deadline, "no run was spilled");
            handle.sleep_millis(1..2).await;
        }
    }

    #[test]
    fn snapshots_survive_faults_while_runs_are_on_disk() {
        let slow_down_merges = |scenario: &mut Scenario| {
            scenario.settings.max_resident_batch_bytes = 64;
            scenario.settings.rebuild_bytes_per_second = 5000;
        };
        for seed in 0..10 {
            run_adjusted_script(seed, slow_down_merges, async move |handle| {
                // The second snapshot reads the first.
                for is_verification in [seed % 2 == 0, seed % 2 == 1] {
                    prune_complete_epochs(handle).await.unwrap();
                    let (machine, path) = wait_for_spill(handle, is_verification).await;
                    match seed / 2 {
                        0 => handle.world().machines[machine].disk.corrupt_file(&path, 9),
                        1 => handle.world().reset_connections(machine),
                        2 => {
                            handle.world().set_paused(machine, true);
                            handle.sleep(Duration::from_secs(3)).await;
                            handle.world().set_paused(machine, false);
                        }
                        // A quick restart does not make the node count as down.
                        fault => {
                            handle.world().stop_process(machine, Shutdown::PowerLoss);
                            handle.sleep(Duration::from_secs(5 * (fault - 3))).await;
                            handle.world().start_process(machine);
                        }
                    }
                    let oldest_epoch = get_view(handle).oldest_epoch;
                    wait_for_idle_pruner(handle, oldest_epoch).await?;
                    assert_eq!(get_view(handle).get_first_log_epoch(), oldest_epoch - 3);
                    wait_for_health(handle).await?;
                    handle.sleep(Duration::from_secs(10)).await;
                }
                Ok(())
            });
        }
    }

    #[test]
    fn snapshot_without_its_parts_differs_from_the_committed_digests() {
        run_script(0, async |handle| {
            audit_pruning(handle).await?;
            let snapshot = get_view(handle).input_snapshot.unwrap();
            let goal = RebuildGoal::VerifySnapshot(InputSnapshot {
                id: snapshot.id ^ 1 << 63,
                ..snapshot
            });
            let expected_error = RebuildError::SummaryDiffers(get_view(handle).oldest_epoch);
            let rebuild = run_rebuild(handle, goal).await.unwrap();
            assert_eq!(rebuild.stage, RebuildStage::Failed(expected_error));
            Ok(())
        });
    }

    #[test]
    fn full_memory_stops_input_and_snapshots_until_it_is_freed() {
        run_script(0, async |handle| {
            (0..NODE_COUNT).for_each(|machine| fill_memory(handle, machine, 82));
            wait_until(handle, "a shortage", async || {
                Ok(get_view(handle).memory_shortage)
            })
            .await?;
            handle.sleep(Duration::from_secs(1)).await;
            let receipt_count = handle.world().checker.input.count_receipts();
            prune_complete_epochs(handle).await.unwrap();
            let get_failure = async || {
                Ok(
                    match access_pruner(handle, |pruner| pruner.get_outcome(0)) {
                        Some(PruneOutcome::Failed(reason)) => Some(reason),
                        _ => None,
                    },
                )
            };
            let reason = wait_until(handle, "a failed snapshot", get_failure).await?;
            assert!(reason.contains("raise the memory limits"), "{reason}");
            assert_eq!(handle.world().checker.input.count_receipts(), receipt_count);

            (0..NODE_COUNT).for_each(|machine| fill_memory(handle, machine, 0));
            wait_for_progress(handle).await?;
            handle.sleep(Duration::from_secs(10)).await;
            assert_eq!(get_view(handle).input_snapshot, None);
            audit_pruning(handle).await?;
            assert!(get_view(handle).input_snapshot.is_some());
            Ok(())
        });
    }
}
