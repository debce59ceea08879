//! Checks that a status of `full` implies that the cluster survives the loss of any one zone.
//!
//! It uses the machines' true zones, and no code of the controller.

use std::collections::BTreeSet;

use gyre_protocol::control::{ClusterStatus, NodeState, NodeStatus, Redundancy};

use crate::Violation;
use crate::world::World;

/// Fails if `status` is `full` with nodes in three zones, but too little is left without one of them.
pub fn check_zone_spread(world: &World, status: &ClusterStatus) -> Result<(), Violation> {
    let get_zone = |node: &NodeStatus| {
        let machine = (world.machines.iter()).position(|machine| machine.node_id == node.id)?;
        world.scenario.get_zone(machine)
    };
    let available_nodes =
        (status.nodes.iter()).filter(|node| matches!(node.state, NodeState::Up | NodeState::Slow));
    let zones = BTreeSet::from_iter(available_nodes.filter_map(get_zone));
    if status.redundancy != Redundancy::Full || zones.len() < 3 {
        return Ok(());
    }
    // A deployment can change the number of copies.
    let has_two_copies = world.scenario.copy_count > 1 && !world.scenario.has_deployments;
    for zone in zones {
        let require_survivors =
            |item: String, min_count, has_item: &dyn Fn(&NodeStatus) -> bool| {
                let survivor_count = (status.nodes.iter())
                    .filter(|node| {
                        get_zone(node).is_some_and(|other| other != zone) && has_item(node)
                    })
                    .count();
                match survivor_count >= min_count {
                    true => Ok(()),
                    false => Err(Violation::WrongStatus(format!(
                        "redundancy is full in view {}, while {survivor_count} nodes outside zone {zone} have {item}",
                        status.view_version
                    ))),
                }
            };
        require_survivors("the metadata".to_owned(), 2, &|node| {
            node.is_metadata_replica
        })?;
        for partition in 0..world.cluster.partition_count() {
            require_survivors(format!("partition {partition}"), 2, &|node| {
                node.partitions.contains(&partition)
            })?;
        }
        for instance in status.nodes.iter().flat_map(|node| &node.workers) {
            let worker = instance.worker;
            if status.checkpoint_epoch.is_some() {
                require_survivors(format!("checkpoints of worker {worker}"), 1, &|node| {
                    node.checkpoints.contains(&worker)
                })?;
            }
            if has_two_copies {
                require_survivors(format!("a copy of worker {worker}"), 1, &|node| {
                    node.workers.iter().any(|other| other.worker == worker)
                })?;
            }
        }
    }
    Ok(())
}
