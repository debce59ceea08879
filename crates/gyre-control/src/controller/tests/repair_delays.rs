//! When the copying of gigabytes starts, and what it costs in redundancy.

use std::collections::BTreeSet;
use std::time::Duration;

use gyre_protocol::NodeId;
use gyre_protocol::control::{AdminCommand, NodeState, Redundancy};

use super::model::Model;
use super::zones::{list_zone_nodes, start_model};

const NODE: NodeId = NodeId(4);

/// Returns 15 nodes in three zones, of which 12 run three instances of 1 GiB each.
fn start_large_model(copy_count: usize) -> Model {
    let mut model = start_model((&[5, 5, 5], 12, 3, copy_count));
    model.checkpoint_bytes = 1 << 30;
    model.run_for_seconds(20);
    model.transfer_time = Duration::from_secs(20);
    model.started_instances.clear();
    model
}

/// Returns the nodes of every checkpoint and log.
fn list_data_nodes(model: &Model) -> Vec<BTreeSet<NodeId>> {
    let view = &model.view;
    let holders = view.workers.iter().map(|worker| &worker.checkpoint_holders);
    let replicas = view.partitions.iter().map(|partition| &partition.replicas);
    (holders.chain(replicas).chain([&view.metadata_replicas]))
        .map(|nodes| nodes.iter().copied().collect())
        .collect()
}

#[track_caller]
fn run_without_copying(model: &mut Model, seconds: u64) {
    let expected_nodes = list_data_nodes(model);
    for second in 0..seconds {
        model.run_for_seconds(1);
        assert_eq!(list_data_nodes(model), expected_nodes, "second {second}");
    }
}

fn is_redundancy_full(model: &Model) -> bool {
    model.get_status().redundancy == Redundancy::Full
}

#[test]
fn short_outage_of_a_node_or_a_zone_copies_nothing() {
    for (is_zone, seconds) in [(false, 25), (true, 100)] {
        let mut model = start_large_model(2);
        model.stopped_nodes = match is_zone {
            true => list_zone_nodes(&model, "a"),
            false => [NODE].into(),
        };
        let expected_epoch = model.complete_epoch.unwrap() + seconds * 10;
        run_without_copying(&mut model, seconds);
        assert_eq!(model.complete_epoch, Some(expected_epoch));
        assert!(!is_redundancy_full(&model));
        model.stopped_nodes.clear();
        run_without_copying(&mut model, 30);
        assert!(is_redundancy_full(&model));
    }
}

#[test]
fn lost_node_is_replaced_after_the_delay_or_when_it_is_removed() {
    for (is_removed, expected_seconds) in [(false, 48..55), (true, 20..30)] {
        let mut model = start_large_model(2);
        model.stopped_nodes.insert(NODE);
        model.run_for_seconds(2);
        if is_removed {
            model.administer(AdminCommand::Remove(NODE)).unwrap();
        }
        let elapsed = model.run_until(is_redundancy_full);
        assert!(expected_seconds.contains(&elapsed.as_secs()), "{elapsed:?}");
    }
}

#[test]
fn node_that_keeps_failing_is_replaced() {
    let mut model = start_large_model(2);
    for seconds in [20, 25] {
        model.stopped_nodes.clear();
        model.run_for_seconds(5);
        model.stopped_nodes.insert(NODE);
        model.run_for_seconds(seconds);
    }
    assert!(!model.view.has_placement_on(NODE));
}

#[test]
fn slow_copy_that_keeps_up_stays() {
    let mut model = start_large_model(2);
    model.slow_nodes.insert(NODE);
    run_without_copying(&mut model, 120);
    assert_eq!(model.view.nodes[&NODE].state, NodeState::Up);
}

#[test]
fn only_instance_leaves_a_slow_node_at_once_only_if_the_job_falls_behind() {
    for (backlog_epoch_count, expected_seconds) in [(4, 30..40), (16, 0..5)] {
        let mut model = start_large_model(1);
        (model.slow_nodes, model.backlog_epoch_count) = ([NODE].into(), backlog_epoch_count);
        let elapsed = model.run_until(|model| !model.view.is_up(NODE));
        assert!(expected_seconds.contains(&elapsed.as_secs()), "{elapsed:?}");
    }
}

#[test]
fn move_keeps_full_redundancy_even_if_its_first_target_never_catches_up() {
    for stuck_nodes in [BTreeSet::new(), [NodeId(12)].into()] {
        let mut model = start_large_model(2);
        (model.stuck_nodes, model.restore_time) = (stuck_nodes, Duration::from_secs(10));
        model.administer(AdminCommand::Drain(NODE)).unwrap();
        for _ in 0..600 {
            model.run_for_seconds(1);
            assert_eq!(model.get_status().redundancy_issues, [""; 0]);
        }
        assert!((model.started_instances.iter()).any(|&(node, _)| node == NodeId(12)));
        assert!(!model.view.has_placement_on(NODE));
    }
}

#[test]
fn commits_wait_for_a_missing_copy_for_max_repair_delay() {
    let mut model = start_large_model(2);
    model.transfer_time = Duration::from_secs(100);
    model.stopped_nodes.insert(NODE);
    model.run_for_seconds(1);
    for _ in 0..3 {
        let epoch = model.view.checkpoint_epoch();
        let elapsed = model.run_until(|model| model.view.checkpoint_epoch() > epoch);
        assert!((28..=33).contains(&elapsed.as_secs()), "{elapsed:?}");
    }
    model.unspilled_batch_bytes = 1;
    model.run_for_seconds(4);
    assert!(model.view.checkpoint_epoch().unwrap() + 40 >= model.complete_epoch.unwrap());
}

#[test]
fn source_of_a_checkpoint_does_not_also_send_the_log() {
    let mut model = start_large_model(2);
    let (lost_node, twin) = (
        model.view.workers[0].primary,
        model.view.workers[0].copy.unwrap(),
    );
    let partition = &mut model.view.partitions[0];
    if !partition.replicas.contains(&twin) {
        let mut others = partition
            .replicas
            .iter_mut()
            .filter(|node| **node != lost_node);
        let get_zone = |node: &NodeId| &model.view.nodes[node].zone;
        *others
            .find(|node| get_zone(node) == get_zone(&twin))
            .unwrap() = twin;
    }
    let former_replicas = partition.replicas.clone();
    let get_leader = |model: &Model| model.view.partitions[0].preferred_leader;
    model.stopped_nodes.insert(lost_node);
    model.run_for_seconds(20);
    assert_eq!(get_leader(&model), twin);
    model.run_until(|model| !model.view.partitions[0].replicas.contains(&lost_node));
    let new_replica = *model.view.partitions[0].replicas.last().unwrap();
    model.unhealthy_replica_nodes.extend([new_replica]);
    model.run_for_seconds(5);
    let leader = get_leader(&model);
    assert!(
        leader != twin && former_replicas.contains(&leader),
        "{leader}"
    );
    model.unhealthy_replica_nodes.clear();
    model.run_for_seconds(2);
    assert_eq!(get_leader(&model), twin);
}
