//! What a cluster's operator does: wait for health, restart, replace, add and drain machines.

use std::time::Duration;

use gyre_control::save_view;
use gyre_fs::SimulatedFileSystem;
use gyre_protocol::control::{
    AdminCommand, ClusterStatus, ControlError, ControlReply, ControlRequest, ControlResult,
    Redundancy,
};

use crate::checker::{check_zone_spread, describe_view};
use crate::handle::WorldHandle;
use crate::world::{MachineIndex, Shutdown, describe_node};
use crate::{Profile, Violation};

/// The virtual time within which every expected condition must come about.
pub const LIVENESS_TIMEOUT: Duration = Duration::from_secs(90);

/// How long redundancy must be reported as full before the operator relies on it.
const STABLE_DURATION: Duration = Duration::from_millis(1500);

/// Repeats `attempt` until it yields a value, and reports the cluster's state if it never does.
pub async fn wait_until<T>(
    handle: &WorldHandle,
    condition: &str,
    mut attempt: impl AsyncFnMut() -> Result<Option<T>, Violation>,
) -> Result<T, Violation> {
    let deadline = handle.now() + LIVENESS_TIMEOUT;
    while handle.now() < deadline {
        if let Some(value) = attempt().await? {
            return Ok(value);
        }
        handle.sleep_millis(100..300).await;
    }
    Err(report_stall(handle, condition).await)
}

/// Describes the state of a cluster in which `condition` did not come about.
pub async fn report_stall(handle: &WorldHandle, condition: &str) -> Violation {
    let status = get_status(handle).await.map(|status| {
        let ClusterStatus { metadata_leader, open_epoch, complete_epoch, redundancy_issues, blocked_on, .. } = status;
        format!(
            "leader {metadata_leader:?}, open {open_epoch:?}, complete {complete_epoch:?}, {redundancy_issues:?}, {blocked_on:?}"
        )
    });
    let view = handle.world().checker.view.as_deref().map(describe_view);
    Violation::Stall(format!(
        "waited for {condition}\n  {}\n  {}",
        status.unwrap_or_default(),
        view.unwrap_or_default()
    ))
}

/// Waits until input that is sent from now on has been acknowledged and has completed.
pub async fn wait_for_progress(handle: &WorldHandle) -> Result<(), Violation> {
    let get_receipt_epoch = || handle.world().checker.input.last_receipt_epoch();
    let initial_epoch = get_receipt_epoch().max(handle.world().checker.announced_epoch);
    let has_new_receipt =
        async || Ok(get_receipt_epoch().filter(|&epoch| Some(epoch) > initial_epoch));
    let epoch = wait_until(handle, "a receipt", has_new_receipt).await?;
    let is_complete =
        async || Ok((handle.world().checker.announced_epoch >= Some(epoch)).then_some(()));
    wait_until(handle, "a completion", is_complete).await
}

/// Waits until the cluster is as redundant as its size allows and every running node is a live
/// member. A node that stops because of its damaged disk is replaced.
pub async fn wait_for_health(handle: &WorldHandle) -> Result<(), Violation> {
    let mut healthy_since = None;
    wait_until(handle, "full redundancy", async || {
        let failed_machine = handle.world().failed_machines.pop_first();
        if let Some(machine) = failed_machine {
            replace_node(handle, machine).await?;
        }
        if !is_healthy(handle).await? {
            healthy_since = None;
            return Ok(None);
        }
        let now = handle.now();
        Ok((now - *healthy_since.get_or_insert(now) >= STABLE_DURATION).then_some(()))
    })
    .await?;
    let now = handle.now();
    handle.world().last_healthy_time = now;
    wait_for_progress(handle).await
}

/// Polls the status without a pause, and returns at the first one that is healthy.
pub async fn wait_for_first_full_status(handle: &WorldHandle) -> Result<(), Violation> {
    wait_until(handle, "a status with full redundancy", async || {
        let deadline = handle.now() + Duration::from_secs(3);
        while handle.now() < deadline {
            if is_healthy(handle).await? {
                return Ok(Some(()));
            }
            handle.sleep_millis(0..10).await;
        }
        Ok(None)
    })
    .await
}

/// Returns whether the status lists every running process, and is as redundant as it can be.
async fn is_healthy(handle: &WorldHandle) -> Result<bool, Violation> {
    let Some(status) = get_status(handle).await else {
        return Ok(false);
    };
    let world = handle.world();
    check_zone_spread(&world, &status)?;
    let expected = if world.scenario.node_count < 3 {
        Redundancy::Insufficient
    } else {
        Redundancy::Full
    };
    let mut processes = world.machines.iter().flat_map(|machine| &machine.process);
    Ok(status.redundancy == expected
        && processes.all(|process| {
            let pid = Some(process.context.process_id);
            (status.nodes.iter()).any(|node| node.pid == pid && node.state.is_live())
        }))
}

/// Gives `machine` an empty disk, and joins it to the cluster as a new node.
pub async fn replace_node(handle: &WorldHandle, machine: MachineIndex) -> Result<(), Violation> {
    handle.world().stop_process(machine, Shutdown::Crash);
    let is_spare = handle.draw_bool(0.3);
    let former_id = handle.world().machines[machine].node_id;
    let node = describe_node(&handle.world().scenario, machine, former_id, is_spare);
    let command = AdminCommand::Join {
        join_token: handle.draw_number(0..u64::MAX),
        peer_address: node.peer_address,
        http_address: node.http_address,
        is_spare,
        zone: node.zone,
    };
    let (node_id, view) = wait_until(handle, "a join", async || {
        Ok(
            match administer_removal(handle, machine, command.clone()).await? {
                Ok(ControlReply::Applied {
                    node: Some(node_id),
                    view,
                }) => Some((node_id, view)),
                _ => None,
            },
        )
    })
    .await?;
    tracing::info!(time = ?handle.now(), "machine {machine} joins as node {node_id}");
    let disk = SimulatedFileSystem::new(handle.draw_number(0..u64::MAX));
    let mut world = handle.world();
    save_view(&disk, world.cluster.cluster_id, &view).expect("an empty disk is writable");
    world.machines[machine].node_id = node_id;
    world.machines[machine].initial_image = disk.capture_image();
    world.machines[machine].disk = disk;
    world.machines[machine].may_fail = false;
    world.start_process(machine);
    Ok(())
}

/// Moves everything off `machine`, removes its node from the cluster and stops it.
pub async fn retire_node(handle: &WorldHandle, machine: MachineIndex) -> Result<(), Violation> {
    let node_id = handle.world().machines[machine].node_id;
    let is_drained = async || {
        _ = administer(handle, AdminCommand::Drain(node_id)).await;
        let Some(status) = get_status(handle).await else {
            return Ok(None);
        };
        let node = status.nodes.iter().find(|node| node.id == node_id);
        let is_empty = node.is_some_and(|node| {
            node.workers.is_empty()
                && node.partitions.is_empty()
                && node.checkpoints.is_empty()
                && !node.is_metadata_replica
        });
        Ok((is_empty && status.redundancy == Redundancy::Full).then_some(()))
    };
    wait_until(handle, "a drain", is_drained).await?;
    remove_node(handle, machine).await?;
    handle.world().stop_process(machine, Shutdown::PowerLoss);
    Ok(())
}

/// Removes the node of `machine`, as soon as it is drained or down.
pub async fn remove_node(handle: &WorldHandle, machine: MachineIndex) -> Result<(), Violation> {
    let node_id = handle.world().machines[machine].node_id;
    handle.world().removed_nodes.insert(node_id);
    let command = AdminCommand::Remove(node_id);
    wait_until(handle, "a removal", async || {
        let result = administer_removal(handle, machine, command.clone()).await?;
        Ok(result.ok().map(drop))
    })
    .await
}

/// Sends `command`, which removes the node of `machine`.
///
/// A refusal is overridden only if another node has restarted since the cluster was healthy: unlike
/// the cluster, the operator knows that its disk is intact. Any other refusal must end with the
/// overlapping faults that caused it.
///
/// # Errors
///
/// Fails if a confirmation is required although `machine` is the only failure.
async fn administer_removal(
    handle: &WorldHandle,
    machine: MachineIndex,
    command: AdminCommand,
) -> Result<ControlResult, Violation> {
    let result = administer(handle, command).await;
    let Err(ControlError::ConfirmationRequired(reason)) = &result else {
        return Ok(result);
    };
    let start_times: Vec<_> = (handle.world().machines.iter().enumerate())
        .filter(|&(index, _)| index != machine)
        .map(|(_, other)| other.process.as_ref().map(|process| process.start_time))
        .collect();
    let last_healthy_time = Some(handle.world().last_healthy_time);
    if start_times.iter().any(|&time| time > last_healthy_time) {
        let node_id = handle.world().machines[machine].node_id;
        // The caller repeats `command` until it succeeds.
        _ = administer(handle, AdminCommand::ForceRemove(node_id)).await;
    } else if handle.world().scenario.profile != Profile::Overlapping
        && start_times.iter().all(Option::is_some)
    {
        return Err(Violation::WrongStatus(format!(
            "machine {machine} is the only failure, but its removal requires confirmation: {reason}"
        )));
    }
    Ok(result)
}

/// Deletes the history before a random complete epoch.
pub async fn prune_history(handle: &WorldHandle) -> Result<(), Violation> {
    let oldest_epoch = handle.world().checker.get_oldest_epoch();
    let announced_epoch = handle.world().checker.announced_epoch.unwrap_or(0);
    let epoch = handle.draw_number(oldest_epoch..announced_epoch + 1);
    handle.world().checker.times.requested_oldest_epoch = epoch;
    wait_until(handle, "a pruning", async || {
        Ok(administer(handle, AdminCommand::PruneBefore(epoch))
            .await
            .ok()
            .map(drop))
    })
    .await
}

/// Sends `command` through a random running machine.
pub async fn administer(handle: &WorldHandle, command: AdminCommand) -> ControlResult {
    administer_through(handle, draw_running_machine(handle), command).await
}

/// Sends `command` to the Control service of `machine`.
pub async fn administer_through(
    handle: &WorldHandle,
    machine: MachineIndex,
    command: AdminCommand,
) -> ControlResult {
    let request = ControlRequest::Administer(command);
    let request = match handle.request_control(machine, request).await? {
        ControlReply::Ticket(ticket) => ControlRequest::RedeemTicket(ticket),
        reply => unreachable!("a command was answered with {reply:?}"),
    };
    handle.request_control(machine, request).await
}

pub async fn get_status(handle: &WorldHandle) -> Option<ClusterStatus> {
    match handle
        .request_control(draw_running_machine(handle), ControlRequest::GetStatus)
        .await
    {
        Ok(ControlReply::Status(status)) => Some(*status),
        _ => None,
    }
}

/// Returns a machine whose process runs, or any machine if there is none.
fn draw_running_machine(handle: &WorldHandle) -> MachineIndex {
    let first = handle.draw_machine();
    let machines = &handle.world().machines;
    let mut candidates = (first..machines.len()).chain(0..first);
    candidates
        .find(|&index| machines[index].process.is_some())
        .unwrap_or(first)
}
