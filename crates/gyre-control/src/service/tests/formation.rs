//! Initial metadata replicas that return with empty or old disks.

use std::time::Duration;

use gyre_service::NodeId;
use gyre_service::control::{AdminCommand, ControlReply, ControlRequest};
use gyre_storage::SimulatedFileSystem;

use super::network::{Network, build_summary};
use super::{LATEST, complete_epochs, restart_cluster};

const INITIAL_MEMBER: NodeId = NodeId(0);
const INITIAL_REPLICAS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const OUTAGE: Duration = Duration::from_secs(15);

/// Grows one node to `node_count`, and stops it. Its disk is then empty, or from before the growth.
fn grow_and_stop_initial_member(node_count: u32, is_disk_empty: bool) -> Network {
    let mut network = Network::start(1);
    let disk = SimulatedFileSystem::new(0);
    if !is_disk_empty {
        disk.restore_image(&network.disks[&INITIAL_MEMBER].capture_image());
    }
    for index in 1..node_count {
        network.join_node(INITIAL_MEMBER, &format!("host-{index}:7500"));
    }
    network.run_for(Duration::from_secs(5));
    complete_epochs(&mut network, 1..2, 1);
    network.cut_power(INITIAL_MEMBER);
    network.disks.insert(INITIAL_MEMBER, disk);
    network
}

/// Returns six nodes whose initial metadata replicas have been stopped, wiped and replaced.
fn replace_initial_replicas(is_removed: bool) -> Network {
    let mut network = Network::start(6);
    complete_epochs(&mut network, 1..2, 1);
    for node in INITIAL_REPLICAS {
        network.cut_power(node);
        network.disks.insert(node, SimulatedFileSystem::new(0));
        network.run_for(OUTAGE);
        if is_removed {
            remove_node(&mut network, NodeId(3), node);
        }
    }
    network
}

fn remove_node(network: &mut Network, member: NodeId, node: NodeId) {
    let request = ControlRequest::Administer(AdminCommand::Remove(node));
    network.call(member, request).unwrap();
}

#[track_caller]
fn assert_single_history(network: &mut Network) {
    network.run_for(OUTAGE);
    for node in Vec::from_iter(network.processes.keys().copied()) {
        let expected = ControlReply::Latest(Some(build_summary(1, 1)));
        assert_eq!(network.call(node, LATEST), Ok(expected), "node {node}");
    }
}

#[track_caller]
fn assert_nodes_stop(network: &mut Network, nodes: &[NodeId], expected_text: &str) {
    network.expected_failures = nodes.iter().map(|&node| (node, None)).collect();
    network.run_for(OUTAGE);
    for (node, error) in std::mem::take(&mut network.expected_failures) {
        let error = error.unwrap_or_default();
        assert!(error.contains(expected_text), "node {node}: {error:?}");
    }
}

#[test]
fn sole_initial_member_returns_to_the_grown_cluster() {
    for (node_count, outage) in [(2, OUTAGE), (3, OUTAGE), (4, Duration::ZERO), (4, OUTAGE)] {
        for is_disk_empty in [true, false] {
            let mut network = grow_and_stop_initial_member(node_count, is_disk_empty);
            network.run_for(outage);
            network.start_node(INITIAL_MEMBER);
            assert_single_history(&mut network);
        }
    }
}

#[test]
fn sole_initial_member_returns_during_a_restart_of_the_whole_cluster() {
    for (outage, is_disk_empty) in [(Duration::ZERO, true), (OUTAGE, true), (OUTAGE, false)] {
        let mut network = grow_and_stop_initial_member(4, is_disk_empty);
        network.run_for(outage);
        restart_cluster(&mut network);
        network.start_node(INITIAL_MEMBER);
        assert_single_history(&mut network);
    }
}

#[test]
fn removed_sole_initial_member_stops() {
    for is_disk_empty in [true, false] {
        let mut network = grow_and_stop_initial_member(4, is_disk_empty);
        network.run_for(OUTAGE);
        remove_node(&mut network, NodeId(1), INITIAL_MEMBER);
        network.run_for(OUTAGE);
        network.start_node(INITIAL_MEMBER);
        assert_nodes_stop(&mut network, &[INITIAL_MEMBER], "has been removed");
    }
}

#[test]
fn replaced_initial_replicas_return_to_the_cluster() {
    let mut network = replace_initial_replicas(false);
    INITIAL_REPLICAS
        .into_iter()
        .for_each(|node| network.start_node(node));
    assert_single_history(&mut network);
}

#[test]
fn removed_initial_replicas_stop() {
    let mut network = replace_initial_replicas(true);
    INITIAL_REPLICAS
        .into_iter()
        .for_each(|node| network.start_node(node));
    assert_nodes_stop(&mut network, &INITIAL_REPLICAS, "has been removed");
}

#[test]
fn wiped_metadata_group_is_not_formed_again_while_another_member_runs() {
    let mut network = Network::start(4);
    for node in INITIAL_REPLICAS {
        network.cut_power(node);
        network.disks.remove(&node);
    }
    INITIAL_REPLICAS
        .into_iter()
        .for_each(|node| network.start_node(node));
    network.run_for(OUTAGE);
    assert_eq!(network.find_leader(), None);

    network.cut_power(NodeId(3));
    restart_cluster(&mut network);
    network.run_until(|network| network.find_leader().is_some());
    network.start_node(NodeId(3));
    assert_nodes_stop(
        &mut network,
        &[NodeId(3)],
        "all of its replicas were restarted with empty disks",
    );
}

#[test]
fn second_cluster_of_an_isolated_initial_member_stops_at_the_first_contact_and_stays_stopped() {
    for is_disk_empty in [true, false] {
        let mut network = grow_and_stop_initial_member(4, is_disk_empty);
        network.isolate_node(INITIAL_MEMBER);
        network.start_node(INITIAL_MEMBER);
        network.run_for(OUTAGE);
        network.blocked_links.clear();
        assert_nodes_stop(&mut network, &[INITIAL_MEMBER], "second cluster");
        network.start_node(INITIAL_MEMBER);
        assert_nodes_stop(&mut network, &[INITIAL_MEMBER], "second cluster");
        assert_single_history(&mut network);
    }
}

#[test]
fn second_cluster_of_isolated_initial_replicas_stops_at_the_first_contact() {
    let mut network = replace_initial_replicas(false);
    for node in INITIAL_REPLICAS {
        let links = (3..6).flat_map(|other| [(node, NodeId(other)), (NodeId(other), node)]);
        network.blocked_links.extend(links);
        network.start_node(node);
    }
    network.run_for(OUTAGE);
    network.blocked_links.clear();
    assert_nodes_stop(&mut network, &INITIAL_REPLICAS, "second cluster");
    assert_single_history(&mut network);
}

#[test]
fn isolated_initial_replicas_of_a_declared_cluster_wait_for_it() {
    let mut network = replace_initial_replicas(false);
    network.is_existing_cluster = true;
    for node in INITIAL_REPLICAS {
        let links = (3..6).flat_map(|other| [(node, NodeId(other)), (NodeId(other), node)]);
        network.blocked_links.extend(links);
        network.start_node(node);
    }
    network.run_for(OUTAGE);
    assert!(network.call(INITIAL_MEMBER, LATEST).is_err());
    network.blocked_links.clear();
    assert_single_history(&mut network);
    restart_cluster(&mut network);
    assert_single_history(&mut network);
    assert_eq!(network.processes.len(), 6);
}

#[test]
fn lost_one_of_two_nodes_can_be_removed_or_replaced() {
    for (is_replaced, is_restarted) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut network = Network::start(2);
        complete_epochs(&mut network, 1..2, 1);
        network.cut_power(INITIAL_MEMBER);
        if is_restarted {
            restart_cluster(&mut network);
            network.run_for(OUTAGE);
        }
        if is_replaced {
            network.join_node(NodeId(1), "host-0:7500");
        } else {
            network.run_for(OUTAGE);
            remove_node(&mut network, NodeId(1), INITIAL_MEMBER);
        }
        assert_single_history(&mut network);
        restart_cluster(&mut network);
        assert_single_history(&mut network);
    }
}
