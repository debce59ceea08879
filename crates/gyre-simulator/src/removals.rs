//! The removal of a lost machine while another replica of its groups reboots.

use std::time::Duration;

use gyre_protocol::control::{AdminCommand, ControlError};

use crate::handle::WorldHandle;
use crate::operator::{administer, remove_node, replace_node, wait_for_health};
use crate::rebuilds::get_view;
use crate::world::{MachineIndex, Shutdown};
use crate::{Profile, Scenario, Violation, audit_history, run_alongside, run_world, writers};

const NODE_COUNT: usize = 4;

/// Stops the metadata replica at `replica_index` for good, and reboots the next one before the
/// groups have replaced the first.
async fn remove_beside_rebooted_replica(
    handle: &WorldHandle,
    replica_index: usize,
) -> Result<(), Violation> {
    wait_for_health(handle).await?;
    let replicas = get_view(handle).metadata_replicas.clone();
    let [lost_node, rebooted_node] =
        [0, 1].map(|offset| replicas[(replica_index + offset) % replicas.len()]);
    let [lost_machine, rebooted_machine] =
        [lost_node, rebooted_node].map(|node| node.0 as MachineIndex);
    for machine in [lost_machine, rebooted_machine] {
        (handle.world()).stop_process(machine, Shutdown::TornPowerLoss);
        handle.sleep(Duration::from_millis(300)).await;
    }
    handle.world().start_process(rebooted_machine);
    handle.sleep(Duration::from_secs(10)).await;

    let result = administer(handle, AdminCommand::Remove(lost_node)).await;
    assert!(
        matches!(result, Err(ControlError::ConfirmationRequired(_))),
        "replica_index {replica_index}: {result:?}"
    );
    remove_node(handle, lost_machine).await?;
    replace_node(handle, lost_machine).await?;
    wait_for_health(handle).await?;
    audit_history(handle).await
}

/// Drains the metadata replica at `replica_index`. Once the view has replaced it, but the group has
/// not, stops the next replica for good and reboots the other two.
async fn remove_during_replica_move(
    handle: &WorldHandle,
    replica_index: usize,
) -> Result<(), Violation> {
    wait_for_health(handle).await?;
    let mut replicas = get_view(handle).metadata_replicas.clone();
    replicas.rotate_left(replica_index);
    let wait_for_move = async {
        while get_view(handle).metadata_replicas.contains(&replicas[0]) {
            handle.sleep(Duration::from_micros(100)).await;
        }
    };
    _ = futures::join!(
        administer(handle, AdminCommand::Drain(replicas[0])),
        wait_for_move
    );
    let machines = Vec::from_iter(replicas.iter().map(|node| node.0 as MachineIndex));
    let new_machine = (0..NODE_COUNT).find(|it| !machines.contains(it)).unwrap();
    handle.world().machines[new_machine].disk_slowdown = 100;
    handle.sleep(Duration::from_millis(100)).await;
    for &machine in &machines {
        handle.world().stop_process(machine, Shutdown::PowerLoss);
    }
    handle.world().machines[new_machine].disk_slowdown = 1;
    handle.world().start_process(machines[0]);
    handle.world().start_process(machines[2]);
    handle.sleep(Duration::from_secs(10)).await;

    remove_node(handle, machines[1]).await?;
    replace_node(handle, machines[1]).await?;
    wait_for_health(handle).await?;
    audit_history(handle).await
}

#[test]
fn confirmed_removal_ends_the_wait_of_a_rebooted_replica_without_data_loss() {
    run_for_each_replica(remove_beside_rebooted_replica);
}

#[test]
fn confirmed_removal_reaches_a_voter_that_the_view_has_replaced() {
    run_for_each_replica(remove_during_replica_move);
}

fn run_for_each_replica(
    script: impl AsyncFn(&WorldHandle, usize) -> Result<(), Violation> + Copy + 'static,
) {
    for replica_index in 0..3 {
        let scenario = Scenario {
            profile: Profile::Overlapping,
            ..Scenario::for_scale_test(replica_index as u64, NODE_COUNT, NODE_COUNT)
        };
        let report = run_world(&scenario, async move |handle| {
            (0..NODE_COUNT).for_each(|machine| handle.world().start_process(machine));
            writers::load_initial_graph(&handle).await?;
            let script = script(&handle, replica_index);
            run_alongside(writers::run_producer(&handle, "first"), script).await
        });
        assert!(
            report.violation.is_none(),
            "replica_index {replica_index}: {report}"
        );
    }
}
