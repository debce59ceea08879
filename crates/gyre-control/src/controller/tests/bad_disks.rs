//! One disk that hangs, fails, is full or is slow, and the same faults on all nodes.

use std::time::Duration;

use gyre_protocol::control::{
    AdminCommand, BlockReason, DiskFault, DiskSpeed, NodeState, RebuildGoal, Redundancy,
};
use gyre_protocol::{NodeId, Settings};

use super::model::Model;
use super::slow_disks::SLOW_SPEED;

fn get_state(model: &Model, node: NodeId) -> NodeState {
    model.view.nodes[&node].state
}

fn list_slow_nodes(model: &Model) -> Vec<NodeId> {
    let nodes = model.view.nodes.keys().copied();
    nodes
        .filter(|&it| get_state(model, it) == NodeState::Slow)
        .collect()
}

/// Stops the node of worker 3, and returns the node to which that worker fails over.
fn fail_over(model: &mut Model) -> NodeId {
    let node = model.view.workers[3].primary;
    model.stopped_nodes.insert(node);
    model.run_until(|model| model.view.workers[3].primary != node);
    model.view.workers[3].primary
}

/// Returns the time until another epoch completes.
fn wait_for_epoch(model: &mut Model) -> Duration {
    let epoch = model.complete_epoch;
    model.run_until(|model| model.complete_epoch > epoch)
}

#[test]
fn failed_disk_is_named_and_loses_everything_until_it_works_again() {
    use DiskFault::{LogStuck, StoreStuck, VerificationFailed};
    for fault in [LogStuck, StoreStuck, VerificationFailed] {
        // Another node is slow, and this one has adopted a worker.
        let mut model = Model::start(6, 0, 6);
        model.slow_nodes.insert(NodeId(5));
        model.run_until(|model| model.count_primaries(NodeId(5)) == 0);
        let node = model.view.workers[5].primary;
        model.disk_faults.insert(node, fault);
        model.run_step();
        let status = model.get_status();
        let expected = format!("node {node} {}", fault.get_description());
        assert!(status.redundancy_issues.contains(&expected));
        let entry = status.blocked_on.iter().find(|it| it.node == node).unwrap();
        assert_eq!(entry.reason, BlockReason::SlowMachine);
        assert_eq!(entry.explanation, Some(expected));

        let elapsed = model.run_until(|model| !model.view.has_placement_on(node));
        assert!(elapsed <= Duration::from_secs(5), "took {elapsed:?}");
        model.slow_nodes.clear();
        model.run_for_seconds(300);
        assert_eq!(list_slow_nodes(&model), [node]);
        assert_eq!(model.get_status().redundancy, Redundancy::Full);
        model.disk_faults.clear();
        let elapsed = model.run_until(|model| model.view.is_up(node));
        assert!(elapsed <= Duration::from_secs(11), "took {elapsed:?}");
    }
}

#[test]
fn disk_fault_of_most_nodes_moves_nothing() {
    let mut model = Model::start(5, 1, 5);
    let partitions = model.view.partitions.clone();
    for node in (0..5).map(NodeId) {
        model.disk_faults.insert(node, DiskFault::StoreStuck);
        (0..4).for_each(|_| model.run_step());
    }
    model.run_for_seconds(300);
    assert_eq!(list_slow_nodes(&model), []);
    assert_eq!(model.started_instances, []);
    assert_eq!(model.view.partitions, partitions);
    assert_eq!(model.view.generation, 0);
    assert_eq!(model.get_status().blocked_on.len(), 5);
}

#[test]
fn disk_may_stall_for_longer_during_the_initial_load() {
    let mut model = Model::new(5, 0, 5, Settings::default());
    model.awaits_load = true;
    model.disk_faults.insert(NodeId(4), DiskFault::LogStuck);
    let elapsed = model.run_until(|model| model.count_primaries(NodeId(4)) == 0);
    assert!((50..60).contains(&elapsed.as_secs()), "took {elapsed:?}");
}

#[test]
fn failover_target_with_a_hung_or_full_disk_is_replaced() {
    for is_full in [false, true] {
        let mut model = Model::start(4, 1, 4);
        model.stuck_nodes.insert(NodeId(4));
        assert_eq!(fail_over(&mut model), NodeId(4));
        if is_full {
            model.reports_full_disks = true;
            model.full_disk_nodes.insert(NodeId(4));
        } else {
            model.disk_faults.insert(NodeId(4), DiskFault::StoreStuck);
        }
        let elapsed = wait_for_epoch(&mut model);
        assert!(elapsed <= Duration::from_secs(4), "took {elapsed:?}");
    }
}

#[test]
fn failover_and_new_replicas_avoid_a_nearly_full_disk() {
    let mut model = Model::start(5, 1, 5);
    model.short_disk_nodes.insert(NodeId(5));
    fail_over(&mut model);
    model.run_for_seconds(30);
    assert_eq!(model.get_status().redundancy, Redundancy::Full);
    assert!(!(model.view.workers.iter()).any(|it| it.is_stored_on(NodeId(5))));
    assert_eq!(model.view.hosted_partitions(NodeId(5)).count(), 0);
}

#[test]
fn restore_that_never_ends_is_abandoned_although_another_node_is_slow() {
    let mut model = Model::start(5, 2, 5);
    model.slow_nodes.insert(NodeId(1));
    model.run_until(|model| model.count_primaries(NodeId(1)) == 0);
    let node = fail_over(&mut model);
    model.stuck_nodes.insert(node);
    let elapsed = wait_for_epoch(&mut model);
    assert!((40..45).contains(&elapsed.as_secs()), "took {elapsed:?}");
    assert_eq!(list_slow_nodes(&model), [NodeId(1), node]);
}

#[test]
fn restore_that_is_slow_on_every_node_ends() {
    // Of three nodes, the metadata leader is one that abandons the restore.
    for (node_count, restore_seconds) in [(16, 60), (3, 500)] {
        let mut model = Model::start(node_count, 0, node_count as usize);
        model.restore_time = Duration::from_secs(restore_seconds);
        model.stopped_nodes.insert(NodeId(node_count - 1));
        model.run_for_seconds(restore_seconds);
        wait_for_epoch(&mut model);
        let instances = model.started_instances.iter();
        let start_count = instances
            .filter(|it| it.1 == node_count as usize - 1)
            .count();
        assert_eq!(start_count, 2, "{node_count} nodes");
    }
}

#[test]
fn slow_restore_of_all_workers_is_not_abandoned() {
    let mut model = Model::start(5, 2, 5);
    model.restore_time = Duration::from_secs(150);
    model.restart_all_nodes(Duration::from_secs(1));
    wait_for_epoch(&mut model);
    assert_eq!(list_slow_nodes(&model), []);
}

#[test]
fn holder_that_stores_checkpoints_slower_than_they_arrive_is_replaced() {
    let mut model = Model::start(4, 12, 4);
    let node = model.view.workers[2].checkpoint_holders[1];
    model.store_step_counts.insert(node, 80);
    // A store reports each checkpoint before its instance reports that epoch.
    model.retired_epoch_lag = 1;
    model.run_for_seconds(60);
    assert_eq!(list_slow_nodes(&model), [node]);
    let checkpoint_age = model.complete_epoch.unwrap() - model.view.checkpoint_epoch().unwrap();
    assert!(checkpoint_age <= 60, "{checkpoint_age} epochs");
}

#[test]
fn holders_that_are_all_slow_stay() {
    let mut model = Model::start(4, 12, 4);
    let backups = model.view.workers.iter().map(|it| it.checkpoint_holders[1]);
    model.store_step_counts = backups.zip(78..).collect();
    model.run_for_seconds(200);
    assert_eq!(list_slow_nodes(&model), []);
}

#[test]
fn slow_disk_is_a_straggler_on_a_node_that_has_adopted_a_worker() {
    let mut model = Model::start(6, 0, 6);
    let node = fail_over(&mut model);
    model.run_for_seconds(30);
    let waiter = (0..6).find(|&it| model.view.workers[it].primary != node);
    model.wait_fractions = vec![(waiter.unwrap(), 3, 0.9)];
    model.run_for_seconds(30);
    assert_eq!(list_slow_nodes(&model), []);
    model.disk_speeds.insert(node, SLOW_SPEED);
    model.run_for_seconds(5);
    assert_eq!(list_slow_nodes(&model), [node]);

    assert_ne!(model.view.hosted_partitions(node).count(), 0);
    model.unhealthy_replica_nodes.insert(node);
    model.run_for_seconds(5);
    assert_eq!(model.view.hosted_partitions(node).count(), 0);
}

#[test]
fn replicas_leave_a_full_disk_once_they_cannot_write_and_another_node_has_space() {
    let (mut model, node) = (Model::start(5, 0, 5), NodeId(3));
    let count_replicas = |model: &Model| model.view.hosted_partitions(node).count();
    model.reports_full_disks = true;
    model.full_disk_nodes.insert(node);
    model.short_disk_nodes = (0..5).map(NodeId).collect();
    model.run_for_seconds(10);
    let replica_count = count_replicas(&model);
    model.unhealthy_replica_nodes.insert(node);
    model.run_for_seconds(30);
    assert!(replica_count > 0 && count_replicas(&model) == replica_count);
    model.short_disk_nodes = [node].into();
    model.run_until(|model| count_replicas(model) == 0);
}

#[test]
fn node_whose_replicas_cannot_write_is_drained() {
    let mut model = Model::start(5, 0, 5);
    model.unhealthy_replica_nodes.insert(NodeId(2));
    model.administer(AdminCommand::Drain(NodeId(2))).unwrap();
    model.run_until(|model| model.get_status().nodes[2].is_drained);
    model.administer(AdminCommand::Remove(NodeId(2))).unwrap();
}

#[test]
fn checkpoint_whose_only_live_holder_has_a_hung_disk_is_recomputed() {
    let mut model = Model::start(7, 0, 7);
    let holder = model.view.workers[3].checkpoint_holders[1];
    model.stuck_nodes = (0..7).map(NodeId).collect();
    model.disk_faults.insert(holder, DiskFault::StoreStuck);
    model.transfer_time = Duration::from_secs(1000);
    fail_over(&mut model);
    let elapsed = model.run_until(|model| model.view.generation != 0);
    assert!(elapsed >= Duration::from_secs(115), "took {elapsed:?}");
}

#[test]
fn rebuild_starts_again_without_a_host_whose_disk_hangs() {
    let mut model = Model::start(5, 0, 5);
    let goal = RebuildGoal::Replay(1);
    let command = AdminCommand::Rebuild {
        goal,
        after_number: 0,
    };
    model.administer(command).unwrap();
    let has_host = |model: &Model| {
        let attempt = model.view.find_rebuild(goal, 0)?.attempt.as_ref()?;
        Some(attempt.hosts.contains(&NodeId(4)))
    };
    model.run_until(|model| has_host(model) == Some(true));
    model.disk_faults.insert(NodeId(4), DiskFault::LogStuck);
    model.run_until(|model| has_host(model) == Some(false));
}

#[test]
fn node_is_no_straggler_for_a_disk_that_is_as_slow_as_the_others() {
    let mut model = Model::start(4, 1, 4);
    model.disk_speeds = (0..5).map(|id| (NodeId(id), SLOW_SPEED)).collect();
    model.wait_fractions = vec![(1, 0, 0.9)];
    model.run_for_seconds(30);
    assert_eq!(list_slow_nodes(&model), []);
}

#[test]
fn holder_may_lag_for_longer_if_all_disks_are_slow() {
    let mut model = Model::start(4, 1, 4);
    model.disk_speeds = (0..5).map(|id| (NodeId(id), SLOW_SPEED)).collect();
    model.stalled_store = Some(NodeId(2));
    let elapsed = model.run_until(|model| list_slow_nodes(model) == [NodeId(2)]);
    assert!((80..85).contains(&elapsed.as_secs()), "took {elapsed:?}");
}

#[test]
fn repair_waits_for_disk_space_unless_input_is_already_refused() {
    for is_input_refused in [false, true] {
        let (mut model, spare) = (Model::start(3, 1, 3), NodeId(3));
        model.short_disk_nodes.insert(spare);
        model.stopped_nodes.insert(NodeId(2));
        model.run_for_seconds(60);
        assert_eq!(model.view.hosted_partitions(spare).count(), 0);
        assert!(model.view.metadata_replicas.contains(&spare));
        let expected = "node 3 has too little free disk space for a log replica".to_owned();
        assert!(model.get_status().redundancy_issues.contains(&expected));

        match is_input_refused {
            true => _ = model.short_disk_nodes.insert(NodeId(0)),
            false => model.short_disk_nodes.clear(),
        }
        model.run_until(|model| model.view.hosted_partitions(NodeId(2)).count() == 0);
        model.run_until(|model| model.get_status().redundancy == Redundancy::Full);
    }
}

#[test]
fn disk_that_is_much_slower_than_other_slow_disks_loses_its_leadership_and_its_worker() {
    for (sync_millis, is_outlier) in [(250, false), (800, true)] {
        let mut model = Model::start(5, 0, 5);
        let node = model.view.workers[3].primary;
        model.disk_speeds = (0..5).map(|id| (NodeId(id), SLOW_SPEED)).collect();
        model.run_for_seconds(10);
        assert_eq!(model.view.partitions[3].preferred_leader, node);
        let speed = DiskSpeed::Slow(Duration::from_millis(sync_millis));
        model.disk_speeds.insert(node, speed);
        model.run_for_seconds(2);
        let leader = model.view.partitions[3].preferred_leader;
        assert_eq!(leader != node, is_outlier, "{sync_millis} ms");
        model.wait_fractions = vec![(1, 3, 0.9)];
        model.run_for_seconds(10);
        let expected = Vec::from_iter(is_outlier.then_some(node));
        assert_eq!(list_slow_nodes(&model), expected, "{sync_millis} ms");
    }
}
