//! The layout returns to its initial shape once all machines are back.

use std::collections::BTreeSet;
use std::time::Duration;

use gyre_protocol::testing::build_cluster;
use gyre_protocol::{ClusterConfig, NodeId, Settings};

use super::model::Model;

fn list_hosts(model: &Model) -> Vec<BTreeSet<NodeId>> {
    let placements = model.view.workers.iter();
    Vec::from_iter(placements.map(|placement| placement.instances().collect()))
}

/// Runs `inject_faults` on six nodes with four instances each, with one or two copies and with and
/// without a spare. Asserts that the initial hosts return and stay, with no node in both sets of copies.
fn assert_layout_returns(inject_faults: impl Fn(&mut Model)) {
    for (copy_count, spare_count) in [(1, 0), (1, 1), (2, 0), (2, 1)] {
        let cluster = ClusterConfig {
            copy_count,
            ..build_cluster(6, spare_count, 24 / copy_count)
        };
        let mut model = Model::from_cluster(&cluster, Settings::default());
        model.busy_fractions = (0..7).map(|node| (NodeId(node), 0.05)).collect();
        model.run_for_seconds(7);
        model.transfer_time = Duration::from_secs(2);
        let expected_hosts = list_hosts(&model);
        inject_faults(&mut model);
        assert_ne!(list_hosts(&model), expected_hosts);
        model.run_for_seconds(150);
        let label = format!("copy_count {copy_count}, spare_count {spare_count}");
        assert_eq!(list_hosts(&model), expected_hosts, "{label}");
        let primaries = BTreeSet::from_iter(model.view.workers.iter().map(|it| it.primary));
        let mut copies = model.view.workers.iter().filter_map(|it| it.copy);
        assert!(copies.all(|node| !primaries.contains(&node)), "{label}");
        model.started_instances.clear();
        model.run_for_seconds(30);
        assert_eq!(model.started_instances, [], "{label}");
    }
}

fn stop_node(model: &mut Model, node: NodeId) {
    model.stopped_nodes.insert(node);
    model.run_until(|model| model.view.hosted_workers(node).next().is_none());
    model.run_for_seconds(15);
}

#[test]
fn layout_returns_after_the_outage_of_any_node() {
    for node in [0, 4].map(NodeId) {
        assert_layout_returns(|model| {
            stop_node(model, node);
            model.stopped_nodes.clear();
        });
    }
}

#[test]
fn layout_returns_after_overlapping_outages_that_end_in_either_order() {
    let nodes = [1, 5].map(NodeId);
    for first_node in nodes {
        assert_layout_returns(|model| {
            nodes.into_iter().for_each(|node| stop_node(model, node));
            model.stopped_nodes.remove(&first_node);
            model.run_for_seconds(90);
            model.stopped_nodes.clear();
        });
    }
}

#[test]
fn layout_returns_after_a_returned_node_has_replaced_another() {
    assert_layout_returns(|model| {
        stop_node(model, NodeId(1));
        model.stopped_nodes.clear();
        stop_node(model, NodeId(5));
        model.stopped_nodes.clear();
    });
}

#[test]
fn layout_returns_although_the_leader_changes_during_the_moves() {
    assert_layout_returns(|model| {
        let node = NodeId(4);
        stop_node(model, node);
        model.stopped_nodes.clear();
        model.run_until(|model| model.view.hosted_workers(node).count() == 3);
        model.elect_leader(model.leader, true);
    });
}

#[test]
fn layout_returns_after_a_slow_machine_has_recovered() {
    assert_layout_returns(|model| {
        let node = NodeId(4);
        (model.slow_nodes, model.backlog_epoch_count) = ([node].into(), 16);
        model.run_until(|model| model.view.hosted_workers(node).next().is_none());
        (model.slow_nodes, model.backlog_epoch_count) = ([].into(), 4);
    });
}

#[test]
fn each_lost_machine_is_replaced_by_one_spare() {
    for (copy_count, checkpoint_bytes) in [(1, 1 << 20), (1, 1 << 30), (2, 1 << 30)] {
        let cluster = ClusterConfig {
            copy_count,
            has_mixed_roles: true,
            ..build_cluster(14, 7, 56 / copy_count)
        };
        let mut model = Model::from_cluster(&cluster, Settings::default());
        model.checkpoint_bytes = checkpoint_bytes;
        model.run_for_seconds(7);
        model.transfer_time = Duration::from_secs(2);
        model.stopped_nodes.extend([3, 5].map(NodeId));
        model.run_for_seconds(100);
        let counts = (14..21).map(|id| model.view.hosted_workers(NodeId(id)).count());
        assert_eq!(
            Vec::from_iter(counts.filter(|&count| count > 0)),
            [4, 4],
            "copy_count {copy_count}, checkpoint_bytes {checkpoint_bytes}"
        );
    }
}
