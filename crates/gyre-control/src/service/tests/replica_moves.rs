//! Old and empty disks after the metadata group has moved to other nodes.

use std::cell::RefCell;
use std::time::Duration;

use gyre_fs::DiskImage;
use gyre_protocol::NodeId;
use gyre_protocol::control::{
    AdminCommand, BlockedOn, ControlReply, ControlRequest, LogReport, ReplicaReport,
};
use gyre_protocol::testing::{BlockingMode, Network};

use super::cluster::{Cluster, build_summary};
use super::{LATEST, restart_cluster};

const OUTAGE: Duration = Duration::from_secs(15);
const REPLACED_NODE: NodeId = NodeId(0);
const RESTORED_NODE: NodeId = NodeId(1);
const LAGGING_NODE: NodeId = NodeId(2);

fn has_replica(cluster: &Cluster, node: NodeId) -> bool {
    cluster.processes[&node].host.service.replica.is_present()
}

/// Moves the group to nodes 1, 3 and 4 while `LAGGING_NODE` is paused, and commits epoch 1 there.
/// Nodes 3 and 4 join first, unless they are members. Returns the earlier images of nodes 0 and 1.
fn move_group(cluster: &mut Cluster) -> [DiskImage; 2] {
    let images = [REPLACED_NODE, RESTORED_NODE].map(|node| cluster.disks[&node].capture_image());
    let links = (0..6).map(|node| (NodeId(node), LAGGING_NODE));
    cluster.network.blocked_links.extend(links);
    cluster.pause_node(LAGGING_NODE);
    for index in cluster.disks.len()..5 {
        cluster.join_node(RESTORED_NODE, &format!("host-{index}:7500"));
    }
    cluster.run_for(OUTAGE);
    let request = ControlRequest::Administer(AdminCommand::Drain(REPLACED_NODE));
    cluster.call(RESTORED_NODE, request).unwrap();
    cluster.run_until(|cluster| !has_replica(cluster, REPLACED_NODE));
    assert!(has_replica(cluster, NodeId(3)) && has_replica(cluster, NodeId(4)));
    cluster.offer_summary(RESTORED_NODE, build_summary(1, 1));
    cluster.run_until_announced(1);
    images
}

/// Disconnects nodes 3 and 4, starts `RESTORED_NODE` on `image`, and resumes `LAGGING_NODE`.
fn restore_image(cluster: &mut Cluster, image: &DiskImage) {
    cluster.cut_power(RESTORED_NODE);
    cluster.disks[&RESTORED_NODE].restore_image(image);
    cluster.network.blocked_links.clear();
    (3..5).for_each(|node| cluster.isolate_node(NodeId(node)));
    cluster.run_for(Duration::from_secs(3));
    cluster.start_node(RESTORED_NODE);
    cluster.resume_node(LAGGING_NODE);
}

/// Asserts that the former voters elect no leader, and that epoch 1 survives the reconnection.
#[track_caller]
fn assert_move_is_kept(cluster: &mut Cluster) {
    let end = cluster.now + OUTAGE;
    cluster.run_until(|cluster| {
        for (node, process) in cluster.processes.range(..NodeId(3)) {
            let term = process.host.service.replica.get_voter_term();
            assert!(
                *node == LAGGING_NODE || term.is_none(),
                "node {node} was admitted without the successor"
            );
        }
        cluster.now >= end
    });
    assert!(cluster.call(LAGGING_NODE, LATEST).is_err());
    cluster.network.blocked_links.clear();
    cluster.run_for(OUTAGE);
    for node in Vec::from_iter(cluster.processes.keys().copied()) {
        let expected = ControlReply::Latest(Some(build_summary(1, 1)));
        assert_eq!(cluster.call(node, LATEST), Ok(expected), "node {node}");
    }
}

/// Runs the scenario with `REPLACED_NODE` on an empty disk, or else on its image.
fn assert_move_survives_two_disks(initial_node_count: u32, is_disk_empty: bool) {
    let mut cluster = Cluster::start(initial_node_count);
    let [mut replaced_image, image] = move_group(&mut cluster);
    if is_disk_empty {
        replaced_image = DiskImage::default();
    }
    cluster.cut_power(REPLACED_NODE);
    cluster.disks[&REPLACED_NODE].restore_image(&replaced_image);
    restore_image(&mut cluster, &image);
    cluster.start_node(REPLACED_NODE);
    assert_move_is_kept(&mut cluster);
}

#[test]
fn old_disk_waits_for_a_successor_that_it_does_not_know_of() {
    for (initial_node_count, is_restarted) in [(5, false), (5, true), (3, false), (3, true)] {
        let mut cluster = Cluster::start(initial_node_count);
        let [_, image] = move_group(&mut cluster);
        restore_image(&mut cluster, &image);
        if is_restarted {
            cluster.cut_power(REPLACED_NODE);
            cluster.start_node(REPLACED_NODE);
        }
        assert_move_is_kept(&mut cluster);
    }
}

#[test]
fn old_disk_beside_an_empty_one_waits_for_the_successors() {
    assert_move_survives_two_disks(5, true);
}

#[test]
fn old_disk_that_learns_of_a_removal_waits_for_the_successors() {
    let mut cluster = Cluster::start(5);
    let [_, image] = move_group(&mut cluster);
    cluster.cut_power(REPLACED_NODE);
    cluster.run_for(OUTAGE);
    let request = ControlRequest::Administer(AdminCommand::Remove(REPLACED_NODE));
    cluster.call(RESTORED_NODE, request).unwrap();
    // This node has no replica, and passes the view on.
    cluster.join_node(RESTORED_NODE, "host-5:7500");
    restore_image(&mut cluster, &image);
    assert_move_is_kept(&mut cluster);
}

#[test]
fn two_bad_disks_wait_for_a_successor_that_joined_later() {
    for is_disk_empty in [false, true] {
        assert_move_survives_two_disks(4, is_disk_empty);
    }
}

/// A limit of three nodes, which must replace one with the other two: no reachable disk shows the joins.
#[test]
#[should_panic(expected = "admitted without the successor")]
fn two_bad_disks_of_three_nodes_wait_for_successors_that_joined_later() {
    assert_move_survives_two_disks(3, true);
}

/// The same limit without a move, so no stricter rule for moves can end it: only two disks held epoch 1.
#[test]
#[should_panic(expected = "the complete epoch 1 is lost")]
fn two_old_disks_beside_a_lagging_replica_keep_a_complete_epoch_without_a_move() {
    let mut cluster = Cluster::start(3);
    let nodes = [REPLACED_NODE, RESTORED_NODE];
    let images = nodes.map(|node| cluster.disks[&node].capture_image());
    cluster.cut_power(LAGGING_NODE);
    cluster.offer_summary(RESTORED_NODE, build_summary(1, 1));
    cluster.run_until_announced(1);
    for (node, image) in nodes.into_iter().zip(&images) {
        cluster.cut_power(node);
        cluster.disks[&node].restore_image(image);
    }
    cluster.network = Network::new(BlockingMode::Discard);
    (0..3).for_each(|node| cluster.start_node(NodeId(node)));
    cluster.run_for(OUTAGE);
    if let Ok(ControlReply::Latest(summary)) = cluster.call(LAGGING_NODE, LATEST) {
        assert_eq!(
            summary.map(|summary| summary.epoch),
            Some(1),
            "the complete epoch 1 is lost"
        );
    }
}

#[test]
fn two_old_disks_beside_a_lagging_replica_wait_for_the_successors() {
    assert_move_survives_two_disks(5, false);
}

/// Returns five nodes of which the two without a replica are down.
fn start_with_down_nodes() -> Cluster {
    let mut cluster = Cluster::start(5);
    (3..5).for_each(|node| cluster.cut_power(NodeId(node)));
    cluster
}

fn wait_until_replicas_are_current(cluster: &mut Cluster) {
    cluster.run_until(|cluster| {
        let mut processes = cluster.processes.values();
        cluster.find_leader().is_some()
            && processes.all(|process| !process.host.service.replica.may_lack_entries())
    });
}

fn get_blocked_on(cluster: &mut Cluster, node: NodeId) -> Vec<BlockedOn> {
    match cluster.call(node, ControlRequest::GetStatus) {
        Ok(ControlReply::Status(status)) => status.blocked_on,
        reply => panic!("expected a status, got {reply:?}"),
    }
}

fn restart_with_empty_disk(cluster: &mut Cluster, node: NodeId) {
    cluster.cut_power(node);
    cluster.disks.remove(&node);
    cluster.start_node(node);
}

#[test]
fn empty_disk_beside_a_running_quorum_does_not_wait_for_witnesses() {
    let mut cluster = start_with_down_nodes();
    for node in (0..3).map(NodeId) {
        restart_with_empty_disk(&mut cluster, node);
        wait_until_replicas_are_current(&mut cluster);
    }
}

#[test]
fn restart_beside_an_empty_disk_waits_until_the_down_nodes_start_or_are_removed() {
    for is_removed in [false, true] {
        let mut cluster = start_with_down_nodes();
        restart_cluster(&mut cluster);
        restart_with_empty_disk(&mut cluster, NodeId(0));
        cluster.run_for(OUTAGE);
        let entries = get_blocked_on(&mut cluster, NodeId(1));
        let awaited_nodes = Vec::from_iter(entries.iter().map(|entry| entry.node));
        assert_eq!(awaited_nodes, [NodeId(3), NodeId(4)]);

        for node in awaited_nodes {
            if is_removed {
                let request = ControlRequest::Administer(AdminCommand::ForceRemove(node));
                cluster.send_request(NodeId(1), request);
            } else {
                cluster.start_node(node);
            }
        }
        wait_until_replicas_are_current(&mut cluster);
    }
}

/// Restarts a grown cluster with node 0 on an empty disk and without nodes 2 and 3. Removes those
/// through node 1, and node 2 also through `second_gateway`.
fn assert_removals_restore_the_quorum(second_gateway: Option<u32>) {
    let mut cluster = Cluster::start(3);
    cluster.join_node(NodeId(1), "host-3:7500");
    cluster.run_for(OUTAGE);
    (2..4).for_each(|node| cluster.cut_power(NodeId(node)));
    restart_cluster(&mut cluster);
    cluster.run_for(OUTAGE);
    restart_with_empty_disk(&mut cluster, NodeId(0));
    cluster.run_for(OUTAGE);
    for (gateway, node) in [(1, 2), (1, 3)]
        .into_iter()
        .chain(second_gateway.zip(Some(2)))
    {
        let request = ControlRequest::Administer(AdminCommand::ForceRemove(NodeId(node)));
        cluster.send_request(NodeId(gateway), request);
    }
    cluster.run_for(OUTAGE);
    assert!(
        cluster.find_leader().is_some(),
        "no leader after the removals"
    );
}

#[test]
fn empty_disk_does_not_wait_for_an_unknown_node_whose_loss_is_accepted() {
    assert_removals_restore_the_quorum(Some(0));
}

#[test]
fn removal_through_the_intact_replica_reaches_an_empty_disk() {
    assert_removals_restore_the_quorum(None);
}

fn list_blocking_nodes(cluster: &mut Cluster, node: NodeId) -> Vec<u32> {
    Vec::from_iter(get_blocked_on(cluster, node).iter().map(|it| it.node.0))
}

#[test]
fn status_of_an_empty_disk_names_an_awaited_node_that_has_joined() {
    let mut cluster = Cluster::start(3);
    cluster.join_node(NodeId(1), "host-3:7500");
    cluster.run_for(OUTAGE);
    (2..4).for_each(|node| cluster.cut_power(NodeId(node)));
    cluster.cut_power(NodeId(0));
    cluster.run_for(OUTAGE);
    cluster.disks.remove(&NodeId(0));
    cluster.start_node(NodeId(0));
    cluster.run_for(OUTAGE);
    assert_eq!(list_blocking_nodes(&mut cluster, NodeId(0)), [2, 3]);
}

/// Returns three restarted nodes, one with an empty disk, that have heard from a node 3.
fn restart_beside_unknown_node() -> Cluster {
    let mut cluster = Cluster::start(3);
    restart_cluster(&mut cluster);
    restart_with_empty_disk(&mut cluster, NodeId(0));
    for process in cluster.processes.values_mut() {
        (process.host.service.formation_guard).record_unknown_member(NodeId(3));
    }
    cluster.run_for(OUTAGE);
    cluster
}

#[test]
fn empty_disk_does_not_wait_for_a_node_that_all_replicas_have_forgotten() {
    wait_until_replicas_are_current(&mut restart_beside_unknown_node());
}

#[test]
fn join_skips_the_id_of_a_node_that_only_its_ping_has_shown() {
    let mut cluster = restart_beside_unknown_node();
    assert_eq!(cluster.join_node(NodeId(1), "host-4:7500"), NodeId(4));
}

#[test]
fn removal_of_a_node_that_only_its_ping_has_shown_retires_its_id() {
    let mut cluster = restart_beside_unknown_node();
    let request = ControlRequest::Administer(AdminCommand::ForceRemove(NodeId(3)));
    cluster.send_request(NodeId(1), request);
    cluster.run_for(OUTAGE);
    let view = cluster.processes[&NodeId(1)].host.service.feed.view();
    assert!(view.next_node_id > 3, "the next join reuses the id");
}

/// Release 0.2.0 confirmed a removal before it had stored the commit index or the view.
#[test]
fn empty_disk_does_not_wait_for_a_node_whose_removal_is_only_in_the_log() {
    let (mut cluster, node) = (Cluster::start(4), NodeId(3));
    let is_removed = |cluster: &Cluster| {
        let mut views = (cluster.processes.values()).map(|it| it.host.service.feed.view());
        views.any(|view| view.removed_nodes().any(|removed| removed == node))
    };
    cluster.cut_power(node);
    cluster.run_for(OUTAGE);
    let request = ControlRequest::Administer(AdminCommand::ForceRemove(node));
    cluster.send_request(NodeId(1), request);
    // The last images from before any replica has applied the removal.
    let images = RefCell::new(Vec::new());
    cluster.run_until(|cluster| {
        if !is_removed(cluster) {
            let disks = cluster.disks.range(..node);
            images.replace(disks.map(|(&id, it)| (id, it.capture_image())).collect());
        }
        is_removed(cluster)
    });
    let restart_on_images = |cluster: &mut Cluster| {
        for (id, image) in images.borrow().iter() {
            cluster.cut_power(*id);
            cluster.disks[id].restore_image(image);
        }
        (0..3).for_each(|id| cluster.start_node(NodeId(id)));
    };
    // With intact disks, the removal takes effect.
    restart_on_images(&mut cluster);
    cluster.run_until(is_removed);

    restart_on_images(&mut cluster);
    restart_with_empty_disk(&mut cluster, NodeId(0));
    cluster.run_for(OUTAGE);
    assert!(
        cluster.find_leader().is_some(),
        "the group waits for the removed node"
    );
}

#[test]
fn status_without_a_quorum_names_a_log_replica_that_waits_for_its_placement() {
    let (mut cluster, node) = (Cluster::start(3), NodeId(1));
    cluster.isolate_node(node);
    cluster.run_for(OUTAGE);
    let describe_replica = |partition| ReplicaReport {
        partition,
        voters: Vec::new(),
        is_current: false,
        is_damaged: false,
        is_awaiting_placement: partition == 1,
    };
    let service = &mut cluster.processes.get_mut(&node).unwrap().host.service;
    service.reporter.record_log(LogReport {
        leaderless_replicas: (0..3).map(describe_replica).collect(),
        ..LogReport::default()
    });
    let entry = get_blocked_on(&mut cluster, node).pop().unwrap();
    let explanation = entry.explanation.unwrap_or_default();
    let expected = "the replica of partition 1 on node 1 waits for its placement";
    assert!(explanation.starts_with(expected), "{explanation}");
}
