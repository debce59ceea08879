//! Drives the [`Pruner`] of each process, as a node's server does, and keeps pruning the history.

use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::future::select;
use futures::stream::FuturesUnordered;
use gyre_control::pruner::{
    InputSize, PruneAction, PruneError, PruneOutcome, PruneReply, Pruner, find_pruner,
};
use gyre_dataflow::Epoch;
use gyre_protocol::Instant;
use gyre_protocol::control::{AdminCommand, ControlReply, ControlRequest, get_window_start};
use gyre_protocol::input::{LogRequest, LogResponse};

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
        PruneAction::CountInput(requests) => {
            let count_page = async |request| match handle
                .request_log(machine, LogRequest::Read(request))
                .await
            {
                Ok(LogResponse::Page(page)) => {
                    Ok((InputSize::measure_batches(&page.batches), page.next_cursor))
                }
                reply => Err(PruneError::Transient(format!("a read got {reply:?}"))),
            };
            let pages = futures::future::try_join_all(requests.into_iter().map(count_page));
            Ok(PruneReply::InputBytes(pages.await?))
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

/// Deletes the summaries of all pruned epochs, so that the check of the next snapshot needs a merge.
#[cfg(test)]
async fn prune_summaries(handle: &WorldHandle) {
    let command = AdminCommand::PruneSummaries {
        before_epoch: get_view(handle).oldest_epoch,
        last_job_version: 0,
    };
    administer(handle, command).await.unwrap();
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
mod erasure_tests;
#[cfg(test)]
mod merge_tests;
#[cfg(test)]
mod tests;
