use std::time::Duration;

use gyre_protocol::control::{BlockReason, NodeState, Redundancy};
use gyre_protocol::{NodeId, Settings};

use super::model::Model;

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
fn worker_that_cannot_save_checkpoints_degrades_the_redundancy() {
    let mut model = Model::start(5, 0, 5);
    model.full_disk_nodes.insert(NodeId(3));
    model.run_for_seconds(1);
    let status = model.get_status();
    assert_eq!(status.redundancy, Redundancy::Degraded);
    assert_eq!(
        status.redundancy_issues,
        ["worker 3 cannot save its checkpoints on node 3"]
    );
}

#[test]
fn worker_that_cannot_save_checkpoints_is_listed_although_none_waits_for_it() {
    let mut model = Model::start(5, 0, 5);
    model.full_disk_nodes.insert(NodeId(3));
    model.run_for_seconds(1);
    assert_eq!(
        list_blocking_reasons(&model),
        [(NodeId(3), BlockReason::WaitingForInput)]
    );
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

/// Returns a cluster with dedicated roles whose rounds are mostly latency: its backlog is always
/// near the limit, and its machines compute for 6% to 18% of the time.
fn start_latency_bound_cluster() -> Model {
    let mut model = Model::new(36, 21, 36, Settings::default());
    model.backlog_epoch_count = 15;
    model.busy_fractions = (0..57)
        .map(|id| (NodeId(id), [0.06, 0.07, 0.08, 0.1, 0.18][id as usize % 5]))
        .collect();
    model.run_queue_fractions.insert(NodeId(4), 0.55);
    model.run_for_seconds(60);
    assert_eq!(model.started_instances, []);
    model
}

#[test]
fn unsaturated_slow_machine_loses_its_worker_even_soon_after_a_failover() {
    for (busy_fraction, run_queue_fraction) in [(0.3, 0.15), (0.1, 0.7)] {
        let mut model = start_latency_bound_cluster();
        model.stopped_nodes.insert(NodeId(20));
        model.run_until(|model| model.count_primaries(NodeId(20)) == 0);
        model.busy_fractions.insert(NodeId(5), busy_fraction);
        (model.run_queue_fractions).insert(NodeId(5), run_queue_fraction);
        let elapsed = model.run_until(|model| model.count_primaries(NodeId(5)) == 0);
        assert!(elapsed <= Duration::from_secs(8), "took {elapsed:?}");
        model.run_for_seconds(60);
        assert_eq!(model.started_instances.len(), 2);
    }
}

#[test]
fn overloaded_backup_holder_gives_up_its_logs_instead_of_the_worker() {
    let mut model = start_latency_bound_cluster();
    let backup = model.view.workers[20].checkpoint_holders[1];
    let has_logs = |model: &Model| model.view.hosted_partitions(backup).next().is_some();
    assert!(has_logs(&model));
    model.stopped_nodes.insert(NodeId(20));
    model.wait_fractions = vec![(21, 20, 0.45)];
    assert!(model.run_until(|model| !has_logs(model)) <= Duration::from_secs(20));
    model.wait_fractions.clear();
    model.run_for_seconds(30);
    assert_eq!(model.started_instances, [(backup, 20)]);
}

#[test]
fn every_full_disk_loses_its_workers_until_it_has_space() {
    let mut model = Model::start(5, 0, 5);
    model.reports_full_disks = true;
    for node in [NodeId(3), NodeId(1)] {
        model.full_disk_nodes.insert(node);
        let elapsed = model.run_until(|model| model.count_primaries(node) == 0);
        assert!(elapsed <= Duration::from_secs(2), "took {elapsed:?}");
    }
    model.full_disk_nodes.remove(&NodeId(3));
    model.run_for_seconds(200);
    let states = [3, 1].map(|id| model.view.nodes[&NodeId(id)].state);
    assert_eq!(states, [NodeState::Up, NodeState::Slow]);
}

#[test]
fn recovered_node_leaves_its_quarantine_early_if_another_disk_fills() {
    let mut model = Model::start(3, 0, 3);
    model.reports_full_disks = true;
    for node in [0, 1, 2, 0].map(NodeId) {
        model.full_disk_nodes = [node].into();
        model.run_for_seconds(10);
        let mut placements = model.view.workers.iter();
        assert!(
            placements.all(|placement| !placement.checkpoint_holders.contains(&node)),
            "node {node}"
        );
    }
}

#[test]
fn stuck_worker_is_replaced_although_another_node_is_slow() {
    let mut model = Model::start(5, 0, 5);
    model.slow_nodes.insert(NodeId(1));
    model.run_until(|model| model.count_primaries(NodeId(1)) == 0);
    model.stuck_threads.insert((NodeId(3), 3));
    let elapsed = model.run_until(|model| model.count_primaries(NodeId(3)) == 0);
    assert!(elapsed <= Duration::from_secs(2), "took {elapsed:?}");
    model.run_for_seconds(300);
    assert_eq!(model.view.nodes[&NodeId(3)].state, NodeState::Slow);
}

#[test]
fn worker_that_is_stuck_on_every_node_is_replaced_once() {
    let mut model = Model::new(5, 0, 5, Settings::default());
    model.awaits_load = true;
    for _ in 0..5 {
        model
            .stuck_threads
            .insert((model.view.workers[3].primary, 3));
        model.run_for_seconds(10);
    }
    let workers: Vec<_> = model
        .started_instances
        .iter()
        .map(|&(_, worker)| worker)
        .collect();
    assert_eq!(workers, [3]);
}

#[test]
fn worker_whose_step_does_not_return_is_replaced_once() {
    let mut model = Model::start(5, 1, 5);
    model.has_job_failed = true;
    for (step_seconds, expected_count) in [(25, 0), (35, 1), (600, 1)] {
        let node = model.view.workers[3].primary;
        model.long_step_times = [(node, Duration::from_secs(step_seconds))].into();
        model.run_for_seconds(10);
        assert_eq!(
            model.started_instances.len(),
            expected_count,
            "{step_seconds}"
        );
    }
    assert_eq!(model.view.workers[3].primary, NodeId(5));
}

#[test]
fn long_steps_on_several_nodes_move_nothing() {
    let mut model = Model::start(5, 1, 5);
    model.long_step_times = [1, 3]
        .map(|id| (NodeId(id), Duration::from_secs(600)))
        .into();
    model.run_for_seconds(10);
    assert_eq!(model.started_instances, []);
}

#[test]
fn replay_without_a_partition_leader_is_reported_as_waiting_for_input() {
    let mut model = Model::start(5, 0, 5);
    // This makes the worker of node 3 wait for input.
    model.full_disk_nodes.insert(NodeId(3));
    for (has_leaders, expected_reason) in [
        (true, BlockReason::Replaying),
        (false, BlockReason::WaitingForInput),
    ] {
        for node in (0..5).map(NodeId) {
            let mut report = model.build_report(node);
            report.led_partitions.retain(|_| has_leaders);
            (report.instances.iter_mut()).for_each(|it| it.is_caught_up = node != NodeId(3));
            model.deliver_report(report);
        }
        assert_eq!(
            list_blocking_reasons(&model),
            [(NodeId(3), expected_reason)]
        );
    }
}
