//! Measures the gap in announcements when a storage node with a given role fails.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use gyre_protocol::NodeId;
use gyre_protocol::input::list_seal_relays;

use crate::faults::{list_pairs, mark_faulty, record_fault, set_blocked};
use crate::handle::WorldHandle;
use crate::operator::{get_status, wait_for_health, wait_until};
use crate::scale_test::{check_outcome, run_with_clients};
use crate::world::Shutdown;
use crate::{Report, Scenario, Violation, run_world, writers};

/// It outlasts the replacement of the failed node's replicas.
const OUTAGE_DURATION: Duration = Duration::from_secs(9);

/// The time for the nodes to open the connections that the next failover needs.
const SETTLING_DURATION: Duration = Duration::from_secs(8);

/// Gaps within this time after a disk has slowed down are not measured.
const SLOW_DISK_HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);

/// The role of the node that fails, in a cluster with dedicated roles.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum FailedRole {
    /// The leader of the metadata group.
    MetadataLeader,
    /// The metadata follower that relays reads.
    ReadRelay,
    /// The leader of partition 0, which has the seal timer.
    SealTimer,
    /// The leader of another partition.
    LogLeader,
    /// A node that passes seals on.
    SealRelay,
    /// A log follower at the first level of the tree.
    InnerNode,
}

/// How the node fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Outage {
    /// Its process is killed, which closes its connections.
    Kill,
    /// Its process is frozen.
    Freeze,
    /// It receives nothing.
    InboundPartition,
    /// Nothing that it sends arrives.
    OutboundPartition,
    /// Its syncs take 450 times as long.
    SlowDisk,
}

/// Applies `failures` in turn. Returns for each the longest gap in the announcements of any other
/// node, from the failure until the failed node has rejoined.
///
/// Besides the usual promises, no other node may be marked down or slow.
pub fn run_failovers(
    scenario: &Scenario,
    failures: Vec<(FailedRole, Outage)>,
) -> (Report, Vec<Duration>) {
    let gaps = Rc::new(RefCell::new(Vec::new()));
    let shared_gaps = Rc::clone(&gaps);
    let report = run_world(scenario, async move |handle| {
        let machine_count = handle.world().machines.len();
        (0..machine_count).for_each(|machine| handle.world().start_process(machine));
        writers::load_initial_graph(&handle).await?;
        run_with_clients(&handle, async {
            wait_for_health(&handle).await?;
            for (role, outage) in failures {
                let gap = measure_failover(&handle, role, outage).await?;
                shared_gaps.borrow_mut().push(gap);
            }
            Ok(())
        })
        .await
    });
    (report, gaps.take())
}

async fn measure_failover(
    handle: &WorldHandle,
    role: FailedRole,
    outage: Outage,
) -> Result<Duration, Violation> {
    handle.sleep(SETTLING_DURATION).await;
    let node = find_node(handle, role).await?;
    let machine = node.0 as usize;
    handle.world().checker.longest_node_gaps.clear();
    mark_faulty(handle, machine);
    record_fault(handle, format!("{outage:?} of {role:?}"), machine);
    let blocked_pairs = list_pairs(
        handle,
        machine,
        outage == Outage::InboundPartition,
        outage == Outage::OutboundPartition,
    );
    set_blocked(handle, &blocked_pairs, true);
    handle.world().set_paused(machine, outage == Outage::Freeze);
    if outage == Outage::Kill {
        handle.world().stop_process(machine, Shutdown::Crash);
    }
    if outage == Outage::SlowDisk {
        wait_for_handover(handle, machine).await?;
    }
    handle.sleep(OUTAGE_DURATION).await;

    handle.world().restore_disk_speed(machine);
    set_blocked(handle, &blocked_pairs, false);
    handle.world().set_paused(machine, false);
    handle.world().start_process(machine);
    wait_for_health(handle).await?;
    check_outcome(handle)?;
    let mut gaps = std::mem::take(&mut handle.world().checker.longest_node_gaps);
    gaps.remove(&node);
    Ok(gaps.into_values().max().unwrap_or_default())
}

/// Slows the disk of `machine`, and waits until its gaps count. None may exceed `failure_timeout` until then.
async fn wait_for_handover(handle: &WorldHandle, machine: usize) -> Result<(), Violation> {
    handle.world().machines[machine].disk_slowdown = 450;
    handle.sleep(SLOW_DISK_HANDOVER_TIMEOUT).await;
    let mut world = handle.world();
    let mut gaps = std::mem::take(&mut world.checker.longest_node_gaps);
    gaps.remove(&world.machines[machine].node_id);
    match gaps.into_values().max() {
        Some(gap) if gap > world.scenario.settings.failure_timeout => Err(Violation::Stall(
            format!("a gap of {gap:?} preceded the handover"),
        )),
        _ => Ok(()),
    }
}

async fn find_node(handle: &WorldHandle, role: FailedRole) -> Result<NodeId, Violation> {
    let get_leader = async || Ok((get_status(handle).await).and_then(|it| it.metadata_leader));
    let leader = wait_until(handle, "a metadata leader", get_leader).await?;
    let view = handle.expect_view();
    let timer_node = view.partitions[0].preferred_leader;
    let find_other = |nodes: &[NodeId], node| nodes.iter().copied().find(|&other| other != node);
    let node = match role {
        FailedRole::MetadataLeader => Some(leader),
        FailedRole::ReadRelay => find_other(&view.metadata_replicas, leader),
        FailedRole::SealTimer => Some(timer_node),
        FailedRole::LogLeader => Some(view.partitions[view.partitions.len() / 2].preferred_leader),
        FailedRole::SealRelay => {
            let relays = list_seal_relays(&view, timer_node);
            relays.get(relays.len() / 2).copied()
        }
        FailedRole::InnerNode => find_other(&view.partitions[0].replicas, timer_node),
    };
    Ok(node.expect("the cluster has at least three nodes"))
}
