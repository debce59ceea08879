//! Which nodes a move of the metadata group and a start without a leader need.

use std::time::Duration;

use gyre_protocol::NodeId;
use gyre_protocol::control::{AdminCommand, ControlError, ControlReply, ControlRequest};

use super::cluster::{Cluster, build_summary};
use super::restart_cluster;

const OUTAGE: Duration = Duration::from_secs(30);

fn list_healthy_voters(cluster: &Cluster) -> Vec<u32> {
    let leader = cluster.find_leader();
    let health = leader.and_then(|node| cluster.processes[&node].host.service.replica.get_health());
    let voters = health
        .iter()
        .flat_map(|health| health.healthy_voters.keys());
    voters.map(|node| node.0).collect()
}

/// Returns five nodes that cannot replace the down node 2, because the disk of node 3 is full.
fn start_blocked_move() -> Cluster {
    let mut cluster = Cluster::start(5);
    cluster.disks[&NodeId(3)].set_capacity(0);
    cluster.cut_power(NodeId(2));
    cluster.run_for(OUTAGE);
    assert_eq!(
        cluster.get_view(NodeId(0)).metadata_replicas,
        [0, 1, 4].map(NodeId)
    );
    assert_eq!(list_healthy_voters(&cluster), [0, 1]);
    cluster
}

#[test]
fn move_without_a_write_quorum_is_reported_and_delays_no_epoch() {
    let mut cluster = start_blocked_move();
    cluster.offer_summary(NodeId(0), build_summary(1, 1));
    cluster.run_until_announced(1);
    let reply = cluster.call(NodeId(0), ControlRequest::GetStatus);
    let Ok(ControlReply::Status(status)) = reply else {
        panic!("expected a status, got {reply:?}");
    };
    let issue = &status.redundancy_issues[0];
    assert!(issue.contains("more of the nodes [2, 3]"), "{issue}");
    cluster.disks[&NodeId(3)].set_capacity(u64::MAX);
    cluster.run_until(|cluster| list_healthy_voters(cluster) == [0, 1, 4]);
}

#[test]
fn removal_of_a_witness_ends_the_wait_of_a_move() {
    let mut cluster = start_blocked_move();
    let request = ControlRequest::Administer(AdminCommand::Remove(NodeId(2)));
    cluster.call(NodeId(0), request).unwrap();
    cluster.run_until(|cluster| list_healthy_voters(cluster) == [0, 1, 4]);
}

#[test]
fn group_moves_and_restarts_while_nodes_fail_one_after_another() {
    let mut cluster = Cluster::start(7);
    for node in [6, 0, 1, 2] {
        cluster.cut_power(NodeId(node));
        cluster.run_for(OUTAGE);
        restart_cluster(&mut cluster);
        cluster.run_until(|cluster| list_healthy_voters(cluster).len() == 3);
    }
}

/// A known issue: three witnesses are no write quorum, and a smaller one would make each restart need all five.
#[test]
#[should_panic(expected = "the group is not repaired")]
fn group_moves_after_two_of_five_nodes_have_failed_at_once() {
    let mut cluster = Cluster::start(5);
    cluster.run_for(OUTAGE);
    [2, 4]
        .into_iter()
        .for_each(|node| cluster.cut_power(NodeId(node)));
    cluster.run_for(OUTAGE);
    assert!(cluster.find_leader().is_some());
    assert_eq!(
        list_healthy_voters(&cluster).len(),
        3,
        "the group is not repaired"
    );
}

/// A known issue: the last three witnesses are their own write quorum. With the down node as a fourth,
/// each restart would need that node.
#[test]
#[should_panic(expected = "the returned node is no voter")]
fn group_moves_to_a_node_that_returns_after_a_second_of_four_has_failed() {
    let mut cluster = Cluster::start(4);
    for node in [0, 1] {
        cluster.run_for(OUTAGE);
        cluster.cut_power(NodeId(node));
        cluster.run_for(OUTAGE);
    }
    cluster.start_node(NodeId(0));
    cluster.run_for(OUTAGE);
    assert!(cluster.find_leader().is_some());
    let voters = list_healthy_voters(&cluster);
    assert_eq!(voters, [0, 2, 3], "the returned node is no voter");
}

#[test]
fn large_cluster_elects_a_leader_once_six_witnesses_have_started() {
    let mut cluster = Cluster::start(100);
    (0..100).for_each(|node| cluster.cut_power(NodeId(node)));
    (0..5).for_each(|node| cluster.start_node(NodeId(node)));
    cluster.run_for(OUTAGE);
    assert_eq!(cluster.find_leader(), None);
    let service = &cluster.processes[&NodeId(0)].host.service;
    assert_eq!(service.list_awaited_nodes(), [5, 6, 7, 8].map(NodeId));
    cluster.start_node(NodeId(8));
    cluster.run_until(|cluster| cluster.find_leader().is_some());
}

#[test]
fn join_at_the_address_of_an_awaited_witness_ends_the_wait_but_a_plain_removal_does_not() {
    let mut cluster = Cluster::start(3);
    let node = cluster.join_node(NodeId(1), "host-3:7500");
    cluster.run_for(OUTAGE);
    cluster.cut_power(node);
    restart_cluster(&mut cluster);
    cluster.run_for(OUTAGE);
    let result = cluster.call(
        NodeId(1),
        ControlRequest::Administer(AdminCommand::Remove(node)),
    );
    assert!(
        matches!(result, Err(ControlError::ConfirmationRequired(_))),
        "{result:?}"
    );
    assert_eq!(cluster.join_node(NodeId(1), "host-3:7500"), NodeId(4));
}

#[test]
fn disk_from_before_the_witnesses_joined_learns_of_a_move_from_a_former_member() {
    let mut cluster = Cluster::start(1);
    for index in 1..5 {
        cluster.join_node(NodeId(0), &format!("host-{index}:7500"));
    }
    cluster.run_until(|cluster| list_healthy_voters(cluster) == [0, 1, 2]);
    cluster.run_for(OUTAGE);
    cluster.isolate_node(NodeId(2));
    cluster.pause_node(NodeId(2));
    cluster.run_until(|cluster| list_healthy_voters(cluster) == [0, 1, 3]);
    let request = ControlRequest::Administer(AdminCommand::Drain(NodeId(1)));
    cluster.call(NodeId(0), request).unwrap();
    cluster.run_until(|cluster| {
        !cluster.processes[&NodeId(1)]
            .host
            .service
            .replica
            .is_present()
    });

    // The initial view, with which an empty disk starts, has no other witness than node 0.
    [0, 3, 4]
        .into_iter()
        .for_each(|node| cluster.cut_power(NodeId(node)));
    cluster.disks.remove(&NodeId(0));
    cluster.run_for(OUTAGE);
    cluster.network.blocked_links.clear();
    cluster.start_node(NodeId(0));
    cluster.resume_node(NodeId(2));
    cluster.run_for(OUTAGE);
    let service = &cluster.processes[&NodeId(0)].host.service;
    assert_eq!(service.replica.get_voter_term(), None);
    assert_eq!(service.list_awaited_nodes(), [3, 4].map(NodeId));
}
