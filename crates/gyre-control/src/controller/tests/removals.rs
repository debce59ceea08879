//! The instances that no planner may remove.

use std::time::Duration;

use gyre_protocol::control::{AdminCommand, NodeState, Redundancy};
use gyre_protocol::testing::build_cluster;
use gyre_protocol::{ClusterConfig, NodeId, Settings};

use super::model::Model;

/// Returns a cluster with two copies and two spares, and the nodes of worker 3, the primary first.
fn start_model() -> (Model, [NodeId; 2]) {
    let cluster = ClusterConfig {
        copy_count: 2,
        ..build_cluster(8, 2, 4)
    };
    let mut model = Model::from_cluster(&cluster, Settings::default());
    model.checkpoint_bytes = 400 << 20;
    model.run_for_seconds(7);
    (model.transfer_time, model.restore_time) = (Duration::from_secs(60), Duration::from_secs(5));
    model.started_instances.clear();
    let placement = &model.view.workers[3];
    let nodes = [placement.primary, placement.copy.unwrap()];
    (model, nodes)
}

/// Runs for one second, in which the instances on `node` retire half of the new epochs.
fn run_with_slow_node(model: &mut Model, node: NodeId) {
    let complete_epoch = model.complete_epoch.unwrap();
    *model.lagging_nodes.entry(node).or_insert(complete_epoch) += 5;
    model.run_for_seconds(1);
}

#[test]
fn lagging_copy_runs_until_its_successor_does() {
    // With a backlog the node is not marked slow, and the copy exceeds its timeout instead.
    for backlog_epoch_count in [4, 16] {
        let (mut model, [_, copy]) = start_model();
        model.backlog_epoch_count = backlog_epoch_count;
        let is_replaced = (0..150).any(|_| {
            run_with_slow_node(&mut model, copy);
            !model.view.workers[3].is_hosted_on(copy)
        });
        assert!(is_replaced, "backlog_epoch_count {backlog_epoch_count}");
        assert_eq!(
            model
                .get_status()
                .redundancy_issues
                .iter()
                .find(|it| it.contains("running")),
            None
        );
        assert_eq!(model.started_instances.len(), 1);
    }
}

#[test]
fn lagging_copy_is_dropped_if_its_batches_do_not_fit() {
    let (mut model, [_, copy]) = start_model();
    (0..45).for_each(|_| run_with_slow_node(&mut model, copy));
    assert_eq!(model.view.workers[3].copy, Some(copy));
    model.unspilled_batch_bytes = 1;
    run_with_slow_node(&mut model, copy);
    assert_eq!(model.view.workers[3].copy, None);
}

#[test]
fn successor_takes_over_if_both_copies_fail() {
    let (mut model, [primary, copy]) = start_model();
    // With a backlog, no node is marked slow for a copy that has fallen behind.
    (model.transfer_time, model.backlog_epoch_count) = (Duration::ZERO, 16);
    model.view.nodes.get_mut(&copy).unwrap().state = NodeState::Draining;
    model.run_until(|model| model.view.workers[3].successor.is_some());
    let successor = model.view.workers[3].successor.unwrap();
    // The successor has restored an earlier checkpoint than the committed one, and holds no later.
    (model.lagging_nodes).insert(successor, model.view.checkpoint_epoch().unwrap());
    model.run_for_seconds(8);
    assert!(!model.view.committed_holders(3).contains(&successor));
    assert_eq!(model.view.workers[3].successor, Some(successor));
    model.stopped_nodes.extend([primary, copy]);
    for _ in 0..100 {
        model.run_step();
        assert!(model.view.workers[3].is_hosted_on(successor));
    }
    model.lagging_nodes.clear();
    model.run_until(|model| model.get_status().redundancy == Redundancy::Full);
    assert_eq!(model.view.generation, 0);
}

#[test]
fn move_target_on_a_slow_node_stays_if_the_primary_has_restarted() {
    let mut model = Model::start(4, 2, 4);
    let primary = model.view.workers[1].primary;
    model.restore_time = Duration::from_secs(5);
    model.administer(AdminCommand::Drain(primary)).unwrap();
    model.run_until(|model| model.view.workers[1].copy.is_some());
    let target = model.view.workers[1].copy.unwrap();
    (model.lagging_nodes).insert(target, model.view.checkpoint_epoch().unwrap());
    model.run_step();

    model.stuck_nodes.insert(primary);
    model.view.nodes.get_mut(&target).unwrap().state = NodeState::Slow;
    model.run_step();
    assert_eq!(model.view.workers[1].primary, target);
    model.lagging_nodes.clear();
    model.run_until_healed();
}

#[test]
fn broken_link_between_twins_evicts_the_one_that_lags() {
    for lagging_index in [0, 1] {
        let (mut model, nodes) = start_model();
        let (lagging_node, healthy_node) = (nodes[lagging_index], nodes[1 - lagging_index]);
        (model.lagging_nodes).insert(lagging_node, model.complete_epoch.unwrap());
        model.broken_links = vec![(lagging_node, healthy_node)];
        model.run_until(|model| !nodes.iter().all(|&node| model.view.is_live(node)));
        assert!(
            model.view.is_live(healthy_node),
            "lagging_index {lagging_index}"
        );
    }
}
