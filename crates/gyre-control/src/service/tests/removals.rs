//! Removals while the metadata group has no leader.

use std::time::Duration;

use gyre_fs::SimulatedFileSystem;
use gyre_protocol::NodeId;
use gyre_protocol::control::{
    AdminCommand, ControlError, ControlReply, ControlRequest, ControlResult, LogReport,
    ReplicaReport, SettingsSource,
};

use super::cluster::Cluster;

const OUTAGE: Duration = Duration::from_secs(10);

fn remove_node(cluster: &mut Cluster, gateway: u32, node: u32) -> ControlResult {
    let request = ControlRequest::Administer(AdminCommand::Remove(NodeId(node)));
    cluster.call(NodeId(gateway), request)
}

#[test]
fn removal_beside_a_rebooted_or_empty_replica_requires_confirmation() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::start(3);
        [1, 2]
            .into_iter()
            .for_each(|node| cluster.cut_power(NodeId(node)));
        if is_wiped {
            cluster.disks.insert(NodeId(1), SimulatedFileSystem::new(0));
        }
        cluster.start_node(NodeId(1));
        cluster.run_for(OUTAGE);
        let result = remove_node(&mut cluster, 0, 2);
        assert!(
            matches!(result, Err(ControlError::ConfirmationRequired(_))),
            "{result:?}"
        );
        cluster.run_for(OUTAGE);
        assert_eq!(cluster.find_leader(), None);

        let request = ControlRequest::Administer(AdminCommand::ForceRemove(NodeId(2)));
        cluster.call(NodeId(0), request).unwrap();
    }
}

#[test]
fn failed_removal_does_not_let_a_replica_expel_the_member_later() {
    let mut cluster = Cluster::start(3);
    cluster.isolate_node(NodeId(1));
    cluster.run_for(OUTAGE);
    assert!(remove_node(&mut cluster, 1, 2).is_err());
    cluster.network.blocked_links.clear();
    cluster.run_for(OUTAGE);

    cluster.cut_power(NodeId(0));
    cluster.run_for(OUTAGE);
    remove_node(&mut cluster, 1, 0).unwrap();
    cluster.run_for(OUTAGE);
    cluster.isolate_node(NodeId(2));
    cluster.run_for(OUTAGE);
    assert_eq!(cluster.find_leader(), None);
}

/// Returns a cluster of two without node 1, in which node 0 reports its replica of partition 1 as
/// `change_report` leaves it, and the others as intact.
fn start_survivor(change_report: fn(&mut ReplicaReport)) -> Cluster {
    let mut cluster = Cluster::start(2);
    cluster.cut_power(NodeId(1));
    cluster.run_for(OUTAGE);
    let describe_replica = |partition| ReplicaReport {
        partition,
        voters: vec![NodeId(0), NodeId(1)],
        is_current: true,
        is_damaged: false,
        is_awaiting_placement: false,
    };
    let mut report = LogReport {
        leaderless_replicas: [0, 1].map(describe_replica).into(),
        ..LogReport::default()
    };
    change_report(&mut report.leaderless_replicas[1]);
    cluster.report_logs(NodeId(0), report);
    cluster
}

#[test]
fn refused_removal_leaves_both_voters_in_a_cluster_of_two() {
    let changes: [fn(&mut ReplicaReport); 3] = [
        |report| report.is_current = false,
        |report| report.is_damaged = true,
        |report| report.voters = vec![NodeId(1)],
    ];
    let join = AdminCommand::Join {
        join_token: 7,
        peer_address: Cluster::start(2).get_view(NodeId(0)).nodes[&NodeId(1)]
            .peer_address
            .clone(),
        http_address: String::new(),
        is_spare: false,
        zone: None,
    };
    for change_report in changes {
        for command in [AdminCommand::Remove(NodeId(1)), join.clone()] {
            let mut cluster = start_survivor(change_report);
            let request = ControlRequest::Administer(command);
            let result = cluster.call_without_log_report(NodeId(0), request);
            cluster.run_for(OUTAGE);
            assert_eq!(cluster.find_leader(), None, "node 0 commits alone");
            assert!(
                matches!(&result, Err(ControlError::ConfirmationRequired(message))
                    if message.contains("partition 1")),
                "{result:?}"
            );

            let request = ControlRequest::Administer(AdminCommand::ForceRemove(NodeId(1)));
            cluster.call_without_log_report(NodeId(0), request).unwrap();
        }
    }
}

#[test]
fn survivor_of_two_nodes_with_intact_logs_needs_no_confirmation() {
    let mut cluster = start_survivor(|_| {});
    let request = ControlRequest::Administer(AdminCommand::Remove(NodeId(1)));
    // A new leader postpones the removal until it has the node's report.
    let result =
        std::iter::repeat_with(|| cluster.call_without_log_report(NodeId(0), request.clone()))
            .take(1000)
            .find(|result| !matches!(result, Err(ControlError::Postponed(_))));
    assert!(matches!(result, Some(Ok(_))), "{result:?}");
}

#[test]
fn removal_survives_a_power_loss_right_after_its_reply() {
    // The controller's next step saves the commit index, so try each phase of its timer.
    for delay_millis in (0..200).step_by(15) {
        let mut cluster = Cluster::start(3);
        cluster.cut_power(NodeId(2));
        cluster.run_for(OUTAGE + Duration::from_millis(delay_millis));
        remove_node(&mut cluster, 0, 2).unwrap();
        for node in [0, 1].map(NodeId) {
            cluster.cut_power(node);
            cluster.start_node(node);
        }
        cluster.run_until(|cluster| cluster.find_leader().is_some());
    }
}

#[test]
fn restarted_survivor_does_not_confirm_its_own_settings() {
    for node_count in [2, 3] {
        let mut cluster = Cluster::start(node_count);
        (0..node_count).for_each(|node| cluster.cut_power(NodeId(node)));
        cluster.start_node(NodeId(0));
        cluster.run_for(OUTAGE);
        let reply = cluster.call(NodeId(0), ControlRequest::GetSettings);
        assert_eq!(
            reply,
            Ok(ControlReply::Settings(None, SettingsSource::Disk))
        );
    }
}

#[test]
fn status_names_the_metadata_replicas_if_two_have_empty_disks() {
    let mut cluster = Cluster::start(3);
    for node in [1, 2].map(NodeId) {
        cluster.cut_power(node);
        cluster.disks.insert(node, SimulatedFileSystem::new(0));
        cluster.start_node(node);
    }
    cluster.run_for(OUTAGE);
    let reply = cluster.call(NodeId(0), ControlRequest::GetStatus);
    let Ok(ControlReply::Status(status)) = reply else {
        panic!("expected a status, got {reply:?}");
    };
    assert_eq!(status.metadata_leader, None);
    assert_eq!(status.blocked_on.len(), 3);
}
