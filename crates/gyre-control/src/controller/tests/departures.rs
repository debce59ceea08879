//! Drains and removals depend on what the replicas hold, not on the view.

use gyre_protocol::NodeId;
use gyre_protocol::control::{
    AdminCommand, ControlError, NodeReport, NodeState, PartitionReport, ReplicaReport,
};

use super::model::Model;

fn is_drained(model: &Model, node: NodeId) -> bool {
    model.get_status().nodes[node.0 as usize].is_drained
}

fn drain_node(model: &mut Model, node: NodeId) {
    model.administer(AdminCommand::Drain(node)).unwrap();
    model.run_until(|model| is_drained(model, node));
}

/// Delivers a report of each running node after `edit` has changed it.
fn deliver_reports(model: &mut Model, edit: impl Fn(&mut NodeReport)) {
    for node in Vec::from_iter(model.view.nodes.keys().copied()) {
        if !model.stopped_nodes.contains(&node) {
            let mut report = model.build_report(node);
            edit(&mut report);
            model.deliver_report(report);
        }
    }
}

/// Makes the leaders report that the replicas on `node` have not caught up.
fn report_lagging_node(model: &mut Model, node: NodeId) {
    let remove_voter = |report: &mut PartitionReport| _ = report.healthy_voters.remove(&node);
    deliver_reports(model, |it| {
        it.led_partitions.iter_mut().for_each(remove_voter)
    });
}

/// Makes partition 0 leaderless, with restarted replicas on `unverified_nodes`.
fn report_leaderless_partition(model: &mut Model, unverified_nodes: &[NodeId]) {
    let mut voters = model.view.partitions[0].replicas.clone();
    voters.sort_unstable();
    deliver_reports(model, |report| {
        report.led_partitions.retain(|it| it.partition != 0);
        if voters.contains(&report.node) {
            report.leaderless_replicas.push(ReplicaReport {
                partition: 0,
                voters: voters.clone(),
                is_current: !unverified_nodes.contains(&report.node),
                is_damaged: false,
                is_awaiting_placement: false,
            });
        }
    });
}

fn stop_node(model: &mut Model, node: NodeId) {
    model.stopped_nodes.insert(node);
    model.run_for_seconds(3);
}

#[test]
fn one_of_three_nodes_is_drained_only_while_the_others_hold_the_logs() {
    let mut model = Model::start(3, 0, 3);
    drain_node(&mut model, NodeId(2));
    report_lagging_node(&mut model, NodeId(1));
    assert!(!is_drained(&model, NodeId(2)));
    assert!(model.administer(AdminCommand::Remove(NodeId(2))).is_err());
    model.run_for_seconds(1);
    model.administer(AdminCommand::Remove(NodeId(2))).unwrap();
}

#[test]
fn two_of_three_nodes_are_never_drained_together() {
    let mut model = Model::start(3, 0, 3);
    drain_node(&mut model, NodeId(2));
    model.administer(AdminCommand::Drain(NodeId(1))).unwrap();
    model.run_for_seconds(30);
    assert!(!is_drained(&model, NodeId(1)));
}

#[test]
fn replaced_voter_is_neither_drained_nor_removable_without_a_report() {
    let mut model = Model::start(5, 0, 5);
    let node = model.view.partitions[0].replicas[1];
    drain_node(&mut model, node);
    deliver_reports(&mut model, |report| {
        for partition in &mut report.led_partitions {
            partition.members.push(node);
        }
    });
    assert!(!is_drained(&model, node));
    deliver_reports(&mut model, |report| report.led_partitions.clear());
    assert!(!is_drained(&model, node));
    let result = model.administer(AdminCommand::Remove(node));
    assert!(matches!(result, Err(ControlError::Postponed(_))));

    report_leaderless_partition(&mut model, &[]);
    assert!(is_drained(&model, node), "no replica lists it as a voter");
}

#[test]
fn drained_node_stays_drained_while_other_nodes_transfer_leadership() {
    let mut model = Model::start(5, 0, 5);
    let node = model.view.partitions[0].replicas[1];
    drain_node(&mut model, node);
    deliver_reports(&mut model, |report| report.led_partitions.clear());
    assert!(is_drained(&model, node));
    let result = model.administer(AdminCommand::Remove(node));
    assert!(matches!(result, Err(ControlError::Postponed(_))));
}

#[test]
fn drain_finishes_if_only_a_down_member_could_take_the_replicas() {
    let mut model = Model::start(4, 0, 4);
    stop_node(&mut model, NodeId(3));
    model.run_until_healed();
    drain_node(&mut model, NodeId(2));
    assert!(model.view.metadata_replicas.contains(&NodeId(2)));
}

#[test]
fn removal_of_a_stopped_node_waits_for_a_lagging_replica() {
    let mut model = Model::start(3, 0, 3);
    stop_node(&mut model, NodeId(2));
    report_lagging_node(&mut model, NodeId(1));
    let result = model.administer(AdminCommand::Remove(NodeId(2)));
    assert!(matches!(result, Err(ControlError::Postponed(_))));
}

#[test]
fn status_names_a_damaged_replica() {
    let mut model = Model::start(3, 0, 3);
    deliver_reports(&mut model, |report| {
        for partition in &mut report.led_partitions {
            partition.healthy_voters.remove(&NodeId(1));
            partition.damaged_voters.push(NodeId(1));
        }
    });
    let issues = model.get_status().redundancy_issues;
    let is_named = |issue: &String| issue.ends_with("a damaged replica on node 1");
    assert!(issues.iter().any(is_named), "{issues:?}");
}

#[test]
fn removal_during_a_replica_move_is_only_postponed() {
    let mut model = Model::start(4, 0, 4);
    let voters = model.view.partitions[0].replicas.clone();
    let new_node = (0..4).map(NodeId).find(|it| !voters.contains(it)).unwrap();
    model.stopped_nodes.insert(voters[1]);
    model.run_until(|model| !model.view.is_live(voters[1]));
    deliver_reports(&mut model, |report| {
        report.led_partitions.retain(|it| it.partition != 0);
        if report.node == new_node {
            report.leaderless_replicas.push(ReplicaReport {
                partition: 0,
                voters: Vec::new(),
                is_current: false,
                is_damaged: false,
                is_awaiting_placement: false,
            });
        }
    });
    model.view.partitions[0].replicas[2] = new_node;
    let result = model.administer(AdminCommand::Remove(voters[1]));
    assert!(
        matches!(result, Err(ControlError::Postponed(_))),
        "{result:?}"
    );
}

#[test]
fn removal_beside_an_unverified_voter_that_the_view_has_replaced_requires_confirmation() {
    let mut model = Model::start(4, 0, 4);
    let voters = model.view.partitions[0].replicas.clone();
    let new_node = (0..4).map(NodeId).find(|it| !voters.contains(it)).unwrap();
    model.stopped_nodes.insert(voters[1]);
    model.run_until(|model| !model.view.is_live(voters[1]));
    report_leaderless_partition(&mut model, &[voters[2]]);
    model.view.partitions[0].replicas[2] = new_node;
    let result = model.administer(AdminCommand::Remove(voters[1]));
    assert!(
        matches!(result, Err(ControlError::ConfirmationRequired(_))),
        "{result:?}"
    );
}

#[test]
fn removal_beside_an_unverified_disk_requires_confirmation() {
    for node_count in [2, 3] {
        let mut model = Model::start(node_count, 0, 1);
        let node = NodeId(node_count - 1);
        stop_node(&mut model, node);
        report_leaderless_partition(&mut model, &[NodeId(0)]);
        let join = AdminCommand::Join {
            join_token: 1,
            peer_address: model.view.nodes[&node].peer_address.clone(),
            http_address: String::new(),
            is_spare: false,
            zone: None,
        };
        for command in [AdminCommand::Remove(node), join] {
            let result = model.administer(command);
            assert!(
                matches!(result, Err(ControlError::ConfirmationRequired(_))),
                "{result:?}"
            );
        }
        model.administer(AdminCommand::ForceRemove(node)).unwrap();
        assert_eq!(model.view.nodes[&node].state, NodeState::Removed);
    }
}

#[test]
fn current_survivor_of_two_voters_needs_no_confirmation() {
    let mut model = Model::start(2, 0, 1);
    stop_node(&mut model, NodeId(1));
    report_leaderless_partition(&mut model, &[]);
    let result = model.administer(AdminCommand::Remove(NodeId(1)));
    assert_eq!(result, Ok(Some(NodeId(1))));
}

#[test]
fn delayed_report_of_an_earlier_process_does_not_end_a_drain() {
    // The controller has seen incarnation 0, but not incarnation 7.
    for earlier_incarnation in [0, 7] {
        let (mut model, node) = (Model::start(4, 0, 4), NodeId(3));
        let mut delayed_report = model.build_report(node);
        delayed_report.incarnation = earlier_incarnation;
        model.incarnations.insert(node, 1);
        model.run_for_seconds(5);
        drain_node(&mut model, node);
        model.deliver_report(delayed_report);
        model.silent_node = Some(node);
        model.run_for_seconds(1);
        assert_eq!(model.view.nodes[&node].state, NodeState::Draining);
    }
}

#[test]
fn status_names_the_replicas_that_keep_a_partition_leaderless() {
    let mut model = Model::start(3, 0, 3);
    report_leaderless_partition(&mut model, &[NodeId(1)]);
    assert_eq!(model.get_status().blocked_on, []);

    report_leaderless_partition(&mut model, &[NodeId(1), NodeId(2)]);
    let entries = model.get_status().blocked_on;
    assert!(entries.iter().map(|entry| entry.node.0).eq([1, 2]));
    let explanation = entries[0].explanation.as_deref().unwrap();
    assert!(explanation.starts_with("partition 0 has no leader"));
}

#[test]
fn status_names_the_replicas_that_wait_for_their_placement() {
    let mut model = Model::start(3, 0, 3);
    deliver_reports(&mut model, |report| {
        report.led_partitions.retain(|it| it.partition != 0);
        report.leaderless_replicas.push(ReplicaReport {
            partition: 0,
            voters: Vec::new(),
            is_current: false,
            is_damaged: false,
            is_awaiting_placement: report.node == NodeId(1),
        });
    });
    let mut entries = model.get_status().blocked_on;
    entries.retain(|entry| {
        (entry.explanation.iter()).any(|it| it.contains("waits for its placement"))
    });
    assert!(entries.iter().map(|entry| entry.node.0).eq([1]));
}

#[test]
fn removal_of_a_non_member_is_only_postponed_while_all_replicas_rejoin() {
    let mut model = Model::start(4, 0, 4);
    let voters = model.view.partitions[0].replicas.clone();
    let node = (0..4).map(NodeId).find(|it| !voters.contains(it)).unwrap();
    stop_node(&mut model, node);
    report_leaderless_partition(&mut model, &voters);
    let result = model.administer(AdminCommand::Remove(node));
    assert!(
        matches!(result, Err(ControlError::Postponed(_))),
        "{result:?}"
    );
}
