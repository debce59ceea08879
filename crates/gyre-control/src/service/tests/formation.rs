//! Initial metadata replicas that return with empty or old disks.

use std::time::Duration;

use gyre_fs::SimulatedFileSystem;
use gyre_protocol::NodeId;
use gyre_protocol::control::{AdminCommand, ControlError, ControlReply, ControlRequest};

use super::cluster::{Cluster, build_summary};
use super::{LATEST, complete_epochs, restart_cluster};

const INITIAL_MEMBER: NodeId = NodeId(0);
const INITIAL_REPLICAS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const OUTAGE: Duration = Duration::from_secs(15);

/// Grows one node to `node_count`, and stops it. Its disk is then empty, or from before the growth.
fn grow_and_stop_initial_member(node_count: u32, is_disk_empty: bool) -> Cluster {
    let mut cluster = Cluster::start(1);
    let disk = SimulatedFileSystem::new(0);
    if !is_disk_empty {
        disk.restore_image(&cluster.disks[&INITIAL_MEMBER].capture_image());
    }
    for index in 1..node_count {
        cluster.join_node(INITIAL_MEMBER, &format!("host-{index}:7500"));
    }
    cluster.run_for(Duration::from_secs(5));
    complete_epochs(&mut cluster, 1..2, 1);
    cluster.cut_power(INITIAL_MEMBER);
    cluster.disks.insert(INITIAL_MEMBER, disk);
    cluster.expected_outdated_node = (!is_disk_empty).then_some(INITIAL_MEMBER);
    cluster
}

/// Returns six nodes whose initial metadata replicas have been stopped, wiped and replaced.
fn replace_initial_replicas(is_removed: bool) -> Cluster {
    let mut cluster = Cluster::start(6);
    complete_epochs(&mut cluster, 1..2, 1);
    for node in INITIAL_REPLICAS {
        cluster.cut_power(node);
        cluster.disks.insert(node, SimulatedFileSystem::new(0));
        cluster.run_for(OUTAGE);
        if is_removed {
            remove_node(&mut cluster, NodeId(3), node);
        }
    }
    cluster
}

fn remove_node(cluster: &mut Cluster, member: NodeId, node: NodeId) {
    let request = ControlRequest::Administer(AdminCommand::Remove(node));
    cluster.call(member, request).unwrap();
}

#[track_caller]
fn assert_single_history(cluster: &mut Cluster) {
    cluster.run_for(OUTAGE);
    for node in Vec::from_iter(cluster.processes.keys().copied()) {
        let expected = ControlReply::Latest(Some(build_summary(1, 1)));
        assert_eq!(cluster.call(node, LATEST), Ok(expected), "node {node}");
    }
}

#[track_caller]
fn assert_nodes_stop(cluster: &mut Cluster, nodes: &[NodeId], expected_text: &str) {
    cluster.expected_failures = nodes.iter().map(|&node| (node, None)).collect();
    cluster.run_for(OUTAGE);
    for (node, error) in std::mem::take(&mut cluster.expected_failures) {
        let error = error.unwrap_or_default();
        assert!(error.contains(expected_text), "node {node}: {error:?}");
    }
}

#[test]
fn sole_initial_member_returns_to_the_grown_cluster() {
    for (node_count, outage) in [(2, OUTAGE), (3, OUTAGE), (4, Duration::ZERO), (4, OUTAGE)] {
        for is_disk_empty in [true, false] {
            let mut cluster = grow_and_stop_initial_member(node_count, is_disk_empty);
            cluster.run_for(outage);
            cluster.start_node(INITIAL_MEMBER);
            assert_single_history(&mut cluster);
        }
    }
}

#[test]
fn sole_initial_member_returns_during_a_restart_of_the_whole_cluster() {
    for (outage, is_disk_empty) in [(Duration::ZERO, true), (OUTAGE, true), (OUTAGE, false)] {
        let mut cluster = grow_and_stop_initial_member(4, is_disk_empty);
        cluster.run_for(outage);
        restart_cluster(&mut cluster);
        cluster.start_node(INITIAL_MEMBER);
        assert_single_history(&mut cluster);
    }
}

#[test]
fn removed_sole_initial_member_stops() {
    for is_disk_empty in [true, false] {
        let mut cluster = grow_and_stop_initial_member(4, is_disk_empty);
        cluster.run_for(OUTAGE);
        remove_node(&mut cluster, NodeId(1), INITIAL_MEMBER);
        cluster.run_for(OUTAGE);
        cluster.start_node(INITIAL_MEMBER);
        assert_nodes_stop(&mut cluster, &[INITIAL_MEMBER], "has been removed");
    }
}

#[test]
fn replaced_initial_replicas_return_to_the_cluster() {
    let mut cluster = replace_initial_replicas(false);
    INITIAL_REPLICAS
        .into_iter()
        .for_each(|node| cluster.start_node(node));
    assert_single_history(&mut cluster);
}

#[test]
fn removed_initial_replicas_stop() {
    let mut cluster = replace_initial_replicas(true);
    INITIAL_REPLICAS
        .into_iter()
        .for_each(|node| cluster.start_node(node));
    assert_nodes_stop(&mut cluster, &INITIAL_REPLICAS, "has been removed");
}

#[test]
fn wiped_metadata_group_is_not_formed_again_while_another_member_runs() {
    let mut cluster = Cluster::start(4);
    for node in INITIAL_REPLICAS {
        cluster.cut_power(node);
        cluster.disks.remove(&node);
    }
    INITIAL_REPLICAS
        .into_iter()
        .for_each(|node| cluster.start_node(node));
    cluster.run_for(OUTAGE);
    cluster.activate_nodes();
    cluster.run_for(OUTAGE);
    assert_eq!(cluster.find_leader(), None);

    cluster.cut_power(NodeId(3));
    restart_cluster(&mut cluster);
    cluster.activate_nodes();
    cluster.run_until(|cluster| cluster.find_leader().is_some());
    cluster.start_node(NodeId(3));
    assert_nodes_stop(
        &mut cluster,
        &[NodeId(3)],
        "all of its replicas were restarted with empty disks",
    );
}

#[test]
fn second_cluster_of_an_isolated_initial_member_stops_at_the_first_contact_and_stays_stopped() {
    for is_disk_empty in [true, false] {
        let mut cluster = grow_and_stop_initial_member(4, is_disk_empty);
        cluster.isolate_node(INITIAL_MEMBER);
        cluster.start_node(INITIAL_MEMBER);
        cluster.activate_nodes();
        cluster.run_for(OUTAGE);
        cluster.network.blocked_links.clear();
        assert_nodes_stop(&mut cluster, &[INITIAL_MEMBER], "second cluster");
        cluster.start_node(INITIAL_MEMBER);
        assert_nodes_stop(&mut cluster, &[INITIAL_MEMBER], "second cluster");
        assert_single_history(&mut cluster);
    }
}

#[test]
fn second_cluster_of_isolated_initial_replicas_stops_at_the_first_contact() {
    let mut cluster = replace_initial_replicas(false);
    for node in INITIAL_REPLICAS {
        let links = (3..6).flat_map(|other| [(node, NodeId(other)), (NodeId(other), node)]);
        cluster.network.blocked_links.extend(links);
        cluster.start_node(node);
    }
    cluster.activate_nodes();
    cluster.run_for(OUTAGE);
    cluster.network.blocked_links.clear();
    assert_nodes_stop(&mut cluster, &INITIAL_REPLICAS, "second cluster");
    assert_single_history(&mut cluster);
}

#[test]
fn isolated_initial_replicas_wait_for_their_cluster() {
    let mut cluster = replace_initial_replicas(false);
    for node in INITIAL_REPLICAS {
        let links = (3..6).flat_map(|other| [(node, NodeId(other)), (NodeId(other), node)]);
        cluster.network.blocked_links.extend(links);
        cluster.start_node(node);
    }
    cluster.run_for(OUTAGE);
    assert!(cluster.call(INITIAL_MEMBER, LATEST).is_err());
    cluster.network.blocked_links.clear();
    assert_single_history(&mut cluster);
    restart_cluster(&mut cluster);
    assert_single_history(&mut cluster);
    assert_eq!(cluster.processes.len(), 6);
}

/// Asserts that `command`, which removes the other of two members, is refused and has no effect.
#[track_caller]
fn assert_confirmation_is_required(cluster: &mut Cluster, survivor: NodeId, command: AdminCommand) {
    let result = cluster.call(survivor, ControlRequest::Administer(command));
    assert!(
        matches!(result, Err(ControlError::ConfirmationRequired(_))),
        "{result:?}"
    );
    cluster.run_for(OUTAGE);
    assert_eq!(cluster.find_leader(), None);
}

#[test]
fn lost_one_of_two_nodes_can_be_removed_or_replaced() {
    #[derive(Clone, Copy, PartialEq)]
    enum Restart {
        Never,
        BeforeLoss,
        AfterLoss,
    }
    const SURVIVOR: NodeId = NodeId(1);
    const LOST_ADDRESS: &str = "host-0:7500";

    for restart in [Restart::Never, Restart::BeforeLoss, Restart::AfterLoss] {
        for is_replaced in [false, true] {
            let mut cluster = Cluster::start(2);
            complete_epochs(&mut cluster, 1..2, 1);
            if restart == Restart::BeforeLoss {
                restart_cluster(&mut cluster);
                cluster.run_for(OUTAGE);
            }
            cluster.cut_power(INITIAL_MEMBER);
            if restart == Restart::AfterLoss {
                restart_cluster(&mut cluster);
                cluster.run_for(OUTAGE);
                let command = match is_replaced {
                    true => AdminCommand::Join {
                        join_token: u64::MAX,
                        peer_address: LOST_ADDRESS.to_owned(),
                        http_address: String::new(),
                        is_spare: false,
                        zone: None,
                    },
                    false => AdminCommand::Remove(INITIAL_MEMBER),
                };
                assert_confirmation_is_required(&mut cluster, SURVIVOR, command);
                let request = ControlRequest::Administer(AdminCommand::ForceRemove(INITIAL_MEMBER));
                cluster.call(SURVIVOR, request).unwrap();
            }
            if is_replaced {
                cluster.join_node(SURVIVOR, LOST_ADDRESS);
            } else {
                cluster.run_for(OUTAGE);
                remove_node(&mut cluster, SURVIVOR, INITIAL_MEMBER);
            }
            assert_single_history(&mut cluster);
            restart_cluster(&mut cluster);
            if !is_replaced {
                cluster.activate_nodes();
            }
            assert_single_history(&mut cluster);
        }
    }
}

#[test]
fn sole_initial_member_without_activation_waits_for_its_cluster() {
    for is_disk_empty in [true, false] {
        let mut cluster = grow_and_stop_initial_member(3, is_disk_empty);
        cluster.isolate_node(INITIAL_MEMBER);
        cluster.start_node(INITIAL_MEMBER);
        cluster.run_for(OUTAGE);
        assert!(cluster.call(INITIAL_MEMBER, LATEST).is_err());
        cluster.network.blocked_links.clear();
        assert_single_history(&mut cluster);
    }
}

#[test]
fn fork_of_a_sole_member_is_discarded_after_its_restart() {
    let (mut cluster, old_disk) = (Cluster::start(1), SimulatedFileSystem::new(0));
    old_disk.restore_image(&cluster.disks[&INITIAL_MEMBER].capture_image());
    cluster.expected_outdated_node = Some(INITIAL_MEMBER);
    // The restart gives the cluster's entries the same term as the fork's.
    restart_cluster(&mut cluster);
    cluster.activate_nodes();
    cluster.run_for(OUTAGE);
    complete_epochs(&mut cluster, 1..2, 1);
    for index in 1..3 {
        cluster.join_node(INITIAL_MEMBER, &format!("host-{index}:7500"));
    }
    cluster.run_for(OUTAGE);
    cluster.cut_power(INITIAL_MEMBER);
    cluster.disks.insert(INITIAL_MEMBER, old_disk);
    cluster.isolate_node(INITIAL_MEMBER);
    cluster.start_node(INITIAL_MEMBER);
    cluster.activate_nodes();
    cluster.run_for(OUTAGE);
    cluster.offer_summary(INITIAL_MEMBER, build_summary(1, 2));
    cluster.run_until_announced(1);
    cluster.cut_power(INITIAL_MEMBER);
    cluster.network.blocked_links.clear();
    cluster.start_node(INITIAL_MEMBER);
    assert_replicas_agree(&mut cluster);
}

/// Asserts that the log of each initial replica holds the cluster's summary of epoch 1.
#[track_caller]
fn assert_replicas_agree(cluster: &mut Cluster) {
    cluster.run_for(OUTAGE);
    for node in INITIAL_REPLICAS {
        let replica = &cluster.processes[&node].host.service.replica;
        let summaries = replica.read_summaries(&[1]).unwrap();
        assert!(
            summaries[0].payload == build_summary(1, 1).payload,
            "node {node}"
        );
    }
}

fn wipe_initial_replicas(cluster: &mut Cluster) {
    for node in INITIAL_REPLICAS {
        cluster.cut_power(node);
        cluster.disks.remove(&node);
    }
    cluster.run_for(OUTAGE);
    for node in INITIAL_REPLICAS {
        cluster.start_node(node);
    }
}

#[test]
fn nodes_found_no_cluster_without_activation_even_if_every_disk_is_empty() {
    let mut cluster = Cluster::start(4);
    cluster.cut_power(NodeId(3));
    wipe_initial_replicas(&mut cluster);
    cluster.run_for(OUTAGE);
    cluster.start_node(NodeId(3));
    cluster.run_for(OUTAGE);
    assert_eq!(cluster.find_leader(), None);

    cluster.cut_power(NodeId(3));
    cluster.disks.remove(&NodeId(3));
    cluster.start_node(NodeId(3));
    cluster.run_for(OUTAGE);
    assert_eq!(cluster.find_leader(), None);
    cluster.activate_nodes();
    cluster.run_until(|cluster| cluster.find_leader().is_some());
}

#[test]
fn node_of_a_former_history_stops_and_changes_no_other() {
    let mut cluster = Cluster::start(3);
    for _ in 0..3 {
        restart_cluster(&mut cluster);
        cluster.run_for(OUTAGE);
    }
    let former_disk = cluster.disks.remove(&INITIAL_MEMBER).unwrap();
    let former_process = cluster.processes.remove(&INITIAL_MEMBER).unwrap();
    cluster.start_node(INITIAL_MEMBER);
    wipe_initial_replicas(&mut cluster);
    cluster.run_for(OUTAGE);
    cluster.activate_nodes();
    cluster.run_for(OUTAGE);
    complete_epochs(&mut cluster, 0..2, 1);

    // The former node has the higher term, and would win the vote of node 1.
    cluster.cut_power(NodeId(2));
    cluster.disks.insert(INITIAL_MEMBER, former_disk);
    cluster.processes.insert(INITIAL_MEMBER, former_process);
    cluster.run_for(OUTAGE);
    cluster.start_node(NodeId(2));
    assert_nodes_stop(&mut cluster, &[INITIAL_MEMBER], "has history_id");
    cluster.disks.remove(&INITIAL_MEMBER);
    cluster.start_node(INITIAL_MEMBER);
    assert_replicas_agree(&mut cluster);
}

#[test]
fn isolated_exact_image_of_a_sole_member_does_not_lead() {
    let mut cluster = grow_and_stop_initial_member(3, false);
    cluster.isolate_node(INITIAL_MEMBER);
    cluster.start_node(INITIAL_MEMBER);
    cluster.run_for(OUTAGE);
    assert!(
        cluster.call(INITIAL_MEMBER, LATEST).is_err(),
        "a second cluster has formed"
    );
}

#[test]
fn wiped_initial_members_that_are_cut_off_from_the_joined_nodes_do_not_lead() {
    let mut cluster = Cluster::start(3);
    let joined_node = cluster.join_node(INITIAL_MEMBER, "host-3:7500");
    cluster.run_for(OUTAGE);
    cluster.isolate_node(joined_node);
    wipe_initial_replicas(&mut cluster);
    cluster.run_for(OUTAGE);
    assert_eq!(cluster.find_leader(), None, "a second cluster has formed");
}
