use std::time::Duration;

use super::model::Model;
use crate::control::{BlockReason, NodeState};
use crate::{NodeId, Settings};

fn list_blocking_reasons(model: &Model) -> Vec<(NodeId, BlockReason)> {
    model
        .get_status()
        .blocked_on
        .iter()
        .map(|entry| (entry.node, entry.reason))
        .collect()
}

#[test]
fn slow_machine_is_named_and_loses_its_worker_and_leaderships() {
    let mut model = Model::start(16, 1, 16);
    model.slow_nodes.insert(NodeId(7));
    model.run_for_seconds(2);
    assert_eq!(
        list_blocking_reasons(&model),
        [(NodeId(7), BlockReason::SlowMachine)]
    );

    assert!(
        model.run_until(|model| model.count_primaries(NodeId(7)) == 0) <= Duration::from_secs(4)
    );
    model.run_for_seconds(300);
    assert_eq!(model.started_instances, [(NodeId(16), 7)]);
    assert!(
        model
            .view
            .partitions
            .iter()
            .all(|partition| partition.preferred_leader != NodeId(7))
    );
    assert_eq!(
        model.view.nodes[&NodeId(7)].state,
        NodeState::Up,
        "the quarantine ends"
    );
}

#[test]
fn slow_metadata_leader_hands_over() {
    let mut model = Model::start(6, 0, 6);
    model.slow_nodes.insert(NodeId(0));
    model.run_until(|model| model.count_primaries(NodeId(0)) == 0);
    assert_ne!(model.leader, NodeId(0));
}

#[test]
fn brief_slowdowns_move_nothing() {
    let mut model = Model::start(16, 1, 16);
    for _ in 0..10 {
        model.slow_nodes.insert(NodeId(7));
        model.run_for_seconds(2);
        model.slow_nodes.clear();
        model.run_for_seconds(3);
    }
    assert_eq!(model.started_instances, []);
}

#[test]
fn heavy_key_is_named_but_not_moved() {
    let mut model = Model::start(16, 1, 16);
    model.heavy_worker = Some((7, 5.0));
    model.run_for_seconds(60);
    assert_eq!(
        list_blocking_reasons(&model),
        [(NodeId(7), BlockReason::HeavyKey)]
    );
    assert_eq!(model.started_instances, []);
}

#[test]
fn worker_that_is_slow_on_every_machine_moves_only_once() {
    let mut model = Model::start(32, 4, 32);
    model.heavy_worker = Some((7, 1.0));
    model.run_for_seconds(400);
    assert_eq!(model.started_instances.len(), 1);
    assert_eq!(
        list_blocking_reasons(&model),
        [(model.view.workers[7].primary, BlockReason::HeavyKey)]
    );
}

#[test]
fn straggler_stays_if_moving_is_disabled() {
    let mut model = Model::new(
        16,
        1,
        16,
        Settings {
            move_stragglers: false,
            ..Settings::default()
        },
    );
    model.slow_nodes.insert(NodeId(7));
    model.run_for_seconds(30);
    assert_eq!(
        list_blocking_reasons(&model),
        [(NodeId(7), BlockReason::SlowMachine)]
    );
    assert_eq!(model.started_instances, []);
}

#[test]
fn holder_that_stalls_the_checkpoints_is_replaced() {
    let mut model = Model::start(16, 1, 16);
    model.stalled_store = Some(NodeId(7));
    let epoch = model.view.checkpoint_epoch();
    assert!(
        model.run_until(|model| model.view.checkpoint_epoch() > epoch) <= Duration::from_secs(30)
    );
    assert_eq!(model.view.nodes[&NodeId(7)].state, NodeState::Slow);
    assert_eq!(model.started_instances, [(NodeId(16), 7)]);
}

#[test]
fn origin_of_a_chain_of_waits_is_blamed_although_it_is_not_busy() {
    let mut model = Model::start(16, 1, 16);
    model.wait_fractions = vec![(6, 7, 0.7), (5, 7, 0.7), (2, 6, 0.7), (1, 5, 0.7)];
    model.run_for_seconds(2);
    assert_eq!(
        list_blocking_reasons(&model),
        [(NodeId(7), BlockReason::SlowMachine)]
    );
    model.run_until(|model| model.count_primaries(NodeId(7)) == 0);
}
