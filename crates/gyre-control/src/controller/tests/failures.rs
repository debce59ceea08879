use std::time::Duration;

use gyre_protocol::control::{AdminCommand, BlockReason, NodeState, Redundancy};
use gyre_protocol::{NodeId, Settings};

use super::model::Model;

#[test]
fn healthy_cluster_changes_only_its_checkpoint() {
    let mut model = Model::start(8, 2, 16);
    let before = model.view.clone();
    model.run_for_seconds(30);
    assert_eq!(
        (&model.view.workers, &model.view.partitions),
        (&before.workers, &before.partitions)
    );
    assert_eq!(model.view.version, before.version + 10);
    assert_eq!(model.view.checkpoint_epoch(), Some(360));
    assert_eq!(model.get_status().redundancy, Redundancy::Full);
    assert_eq!(model.get_status().blocked_on, []);
}

#[test]
fn failed_node_is_replaced_by_a_spare_and_only_its_worker_restarts() {
    let mut model = Model::start(16, 4, 16);
    model.stopped_nodes.insert(NodeId(5));
    model.run_until(|model| !model.get_status().blocked_on.is_empty());
    let blocked_on = &model.get_status().blocked_on[..];
    assert!(
        matches!(blocked_on, [entry] if entry.node == NodeId(5) && entry.reason == BlockReason::NodeDown)
    );
    assert_eq!(model.get_status().redundancy, Redundancy::Degraded);

    assert!(model.run_until(|model| !model.view.is_live(NodeId(5))) <= Duration::from_secs(1));
    model.run_until_healed();
    model.run_for_seconds(20);
    assert_eq!(
        model.started_instances,
        [(NodeId(19), 5)],
        "the spare outside the metadata group is used first"
    );
    assert!(!model.view.has_placement_on(NodeId(5)));
    assert_eq!(model.view.partitions[5].preferred_leader, NodeId(19));
}

#[test]
fn large_checkpoint_is_restored_on_its_holder_and_then_moves_to_a_spare() {
    let mut model = Model::start(16, 1, 16);
    model.checkpoint_bytes = 200 << 20;
    model.run_for_seconds(1);
    let holder = model.view.workers[5].checkpoint_holders[1];
    model.stopped_nodes.insert(NodeId(5));
    model.run_until(|model| !model.view.is_live(NodeId(5)));
    assert_eq!(
        model.view.workers[5].checkpoint_holders,
        [holder, NodeId(16), NodeId(5)]
    );
    model.run_for_seconds(30);
    assert_eq!(model.started_instances, [(holder, 5), (NodeId(16), 5)]);
    assert_eq!(model.view.workers[5].primary, NodeId(16));
    assert_eq!(model.get_status().redundancy, Redundancy::Full);
}

#[test]
fn checkpoint_of_unknown_size_is_restored_on_its_holder() {
    let mut model = Model::start(16, 1, 16);
    model.checkpoint_bytes = 0;
    model.run_for_seconds(1);
    let holder = model.view.workers[5].checkpoint_holders[1];
    model.stopped_nodes.insert(NodeId(5));
    model.run_for_seconds(30);
    assert_eq!(model.started_instances, [(holder, 5), (NodeId(16), 5)]);
}

#[test]
fn workers_spread_over_the_survivors_and_return_with_their_node() {
    let mut model = Model::start(5, 0, 20);
    model.stopped_nodes.insert(NodeId(4));
    model.run_until_healed();
    assert_eq!(
        [0, 1, 2, 3].map(|node| model.count_primaries(NodeId(node))),
        [5; 4]
    );

    model.stopped_nodes.clear();
    model.run_until(|model| model.count_primaries(NodeId(4)) == 4);
    model.run_for_seconds(20);
    assert!(
        model
            .started_instances
            .iter()
            .all(|&(_, worker)| worker >= 16),
        "{:?}",
        model.started_instances
    );
}

#[test]
fn every_machine_can_be_destroyed_and_replaced_in_turn() {
    let mut model = Model::start(4, 0, 8);
    for step in 0..12 {
        let failed_node = *model.view.nodes.keys().next().unwrap();
        model.stopped_nodes.insert(failed_node);
        model.run_until_healed();
        let peer_address = model.view.nodes[&failed_node].peer_address.clone();
        let join = AdminCommand::Join {
            join_token: step,
            peer_address,
            http_address: String::new(),
            is_spare: false,
            zone: None,
        };
        model.administer(join).unwrap();
        model.run_until(|model| !model.view.nodes.contains_key(&failed_node));
        model.run_for_seconds(15);
    }
    assert_eq!(model.view.generation, 0);
    assert_eq!(
        model
            .view
            .nodes
            .keys()
            .map(|&node| model.count_primaries(node))
            .collect::<Vec<_>>(),
        [2; 4]
    );
}

#[test]
fn checkpoints_commit_but_batches_are_retained_while_a_copy_restores() {
    let mut model = Model::start(4, 1, 4);
    model.stuck_nodes.insert(NodeId(4));
    model.administer(AdminCommand::Drain(NodeId(3))).unwrap();
    let epoch = model.view.checkpoint_epoch();
    model.run_for_seconds(30);
    assert!(model.view.checkpoint_epoch() > epoch.map(|epoch| epoch + 250));
    assert_eq!(model.view.get_released_epoch(), epoch);

    model.run_until(|model| model.view.get_released_epoch() > epoch);
    assert_eq!(
        model.view.workers[3].copy, None,
        "the stuck copy is abandoned"
    );
}

#[test]
fn worker_that_crashes_its_nodes_takes_down_only_three() {
    let mut model = Model::start(9, 20, 9);
    for _ in 0..6 {
        let node = model.view.workers[4].primary;
        model.stopped_nodes.insert(node);
        model.stuck_nodes = model
            .view
            .nodes
            .keys()
            .copied()
            .filter(|node| node.0 >= 9)
            .collect();
        model.run_for_seconds(10);
    }
    assert_eq!(model.stopped_nodes.len(), 3);
    let cause = model.get_status().blocked_on.remove(0);
    assert_eq!(
        (cause.reason, cause.worker),
        (BlockReason::CrashLoop, Some(4))
    );
    assert!(cause.explanation.unwrap().starts_with("nodes 4, "));

    model.stuck_nodes.clear();
    model.stopped_nodes.remove(&NodeId(4));
    model.run_until_healed();
    assert_eq!(model.view.workers[4].primary, NodeId(4));
    assert_eq!(model.view.host_failures, None);
}

/// Stops the primary of worker 4, and runs until the step that marks it as down.
fn stop_primary(model: &mut Model) {
    let node = model.view.workers[4].primary;
    model.stopped_nodes.insert(node);
    model.run_until(|model| !model.view.is_live(node));
}

#[test]
fn failovers_to_nodes_that_have_already_failed_are_no_crash_loop() {
    let mut model = Model::start(9, 20, 9);
    // No target runs for a single step after its failover.
    (0..3).for_each(|_| stop_primary(&mut model));
    assert_eq!(model.stopped_nodes.len(), 3);
    let epoch = model.complete_epoch;
    model.run_until(|model| model.complete_epoch > epoch);
}

#[test]
fn worker_that_crashes_its_nodes_before_they_report_takes_down_only_three() {
    let mut model = Model::start(9, 20, 9);
    for _ in 0..6 {
        stop_primary(&mut model);
        model.silent_node = Some(model.view.workers[4].primary);
        model.run_step();
    }
    assert_eq!(model.stopped_nodes.len(), 3);
    let cause = model.get_status().blocked_on.remove(0);
    assert_eq!(cause.reason, BlockReason::CrashLoop);
}

#[test]
fn worker_that_crashes_its_nodes_before_the_leader_connects_takes_down_only_three() {
    let mut model = Model::start(9, 20, 9);
    model.handshake_duration = Some(Duration::from_millis(300));
    for _ in 0..6 {
        stop_primary(&mut model);
        model.run_until(|model| {
            let is_confined =
                crate::controller::health::crash_loops::find_crashed_hosts(&model.view, 4)
                    .is_some();
            is_confined || model.view.is_live(model.view.workers[4].primary)
        });
        model.silent_node = Some(model.view.workers[4].primary);
        model.run_step();
    }
    assert_eq!(model.stopped_nodes.len(), 3);
    let cause = model.get_status().blocked_on.remove(0);
    assert_eq!(cause.reason, BlockReason::CrashLoop);
}

#[test]
fn only_copy_of_a_checkpoint_is_awaited_before_the_log_is_replayed() {
    for does_holder_return in [true, false] {
        let mut model = Model::start(9, 3, 9);
        let holders = model.view.committed_holders(4).to_vec();
        model.stopped_nodes.extend(&holders);
        model.run_for_seconds(60);
        assert_eq!(
            (model.view.generation, model.view.committed_holders(4)),
            (0, &holders[..])
        );

        if does_holder_return {
            model.stopped_nodes.remove(&holders[1]);
        }
        let epoch = model.complete_epoch;
        model.run_until(|model| model.complete_epoch > epoch);
        assert_eq!(model.view.generation == 0, does_holder_return);
    }
}

#[test]
fn former_checkpoint_of_an_unknown_worker_is_ignored() {
    let mut model = Model::start(9, 3, 9);
    let holders = model.view.committed_holders(4).to_vec();
    model.stopped_nodes.extend(&holders);
    model.run_for_seconds(60);
    model.run_until(|model| model.view.generation > 0);
    let stored = model.former_stored.get_mut(&0).unwrap();
    stored.insert((model.leader, 100), [1].into());
    model.run_for_seconds(5);
    assert!(model.view.generation > 0);
}

#[test]
fn holder_that_returns_during_the_recomputation_ends_it() {
    let mut model = Model::start(9, 3, 9);
    let holders = model.view.committed_holders(4).to_vec();
    model.stopped_nodes.extend(&holders);
    model.run_for_seconds(60);
    let checkpoint_epoch = model.view.checkpoint_epoch();
    model.run_until(|model| model.view.generation > 0);
    model.stuck_nodes.extend(model.view.nodes.keys());
    model.run_for_seconds(5);
    assert_eq!(model.view.committed_checkpoint, None);

    model.stopped_nodes.remove(&holders[1]);
    model.run_until(|model| model.view.generation == 0);
    assert_eq!(model.view.checkpoint_epoch(), checkpoint_epoch);
    assert_eq!(model.view.committed_holders(4), [holders[1]]);
    model.stuck_nodes.clear();
    model.run_until(|model| model.view.checkpoint_epoch() > checkpoint_epoch);
}

/// Worker 0 may not have compared the epochs up to such a checkpoint.
#[test]
fn former_generation_is_not_resumed_from_a_checkpoint_that_it_never_committed() {
    let mut model = Model::start(9, 3, 9);
    let holders = model.view.committed_holders(4).to_vec();
    model.run_until(|model| model.complete_epoch > model.view.checkpoint_epoch().map(|it| it + 5));
    let (committed_epoch, saved_epoch) = (model.view.checkpoint_epoch(), model.complete_epoch);
    model.stopped_nodes.extend(&holders);
    model.run_for_seconds(60);
    model.run_until(|model| model.view.generation > 0);
    model.stuck_nodes.extend(model.view.nodes.keys());
    for epochs in model.former_stored.get_mut(&0).unwrap().values_mut() {
        epochs.extend(saved_epoch);
    }
    model.stopped_nodes.clear();
    model.run_until(|model| model.view.generation == 0);
    assert_eq!(model.view.checkpoint_epoch(), committed_epoch);
}

#[test]
fn checkpoint_that_every_holder_has_lost_restarts_the_job_from_the_log() {
    let mut model = Model::start(4, 0, 4);
    model.stored.retain(|&(_, worker), _| worker != 2);
    model.stuck_nodes.insert(model.view.workers[2].primary);
    assert!(model.run_until(|model| model.view.generation > 0) <= Duration::from_secs(3));
    assert_eq!(model.view.committed_checkpoint, None);
}

#[test]
fn staggered_restart_of_the_whole_cluster_moves_nothing() {
    let mut model = Model::start(12, 0, 12);
    let before = model.view.clone();
    model.stopped_nodes.extend((3..12).map(NodeId));
    model.elect_leader(NodeId(0), false);
    while model.stopped_nodes.pop_first().is_some() {
        model.run_for_seconds(6);
    }
    assert_eq!(
        (&model.view.nodes, &model.view.workers),
        (&before.nodes, &before.workers)
    );
    assert_eq!(model.get_status().redundancy, Redundancy::Full);
}

#[test]
fn node_that_misses_the_restart_is_replaced_after_the_grace_period() {
    let mut model = Model::start(6, 0, 6);
    model.stopped_nodes.insert(NodeId(5));
    model.elect_leader(NodeId(0), false);
    assert!(model.run_until(|model| !model.view.is_live(NodeId(5))) <= Duration::from_secs(12));
    model.run_until_healed();
}

#[test]
fn broken_link_evicts_one_end_until_it_is_repaired() {
    for link in [(NodeId(3), NodeId(4)), (NodeId(0), NodeId(4))] {
        let mut model = Model::start(5, 0, 5);
        model.broken_links.push(link);
        let epoch = model.complete_epoch.map(|epoch| epoch + 2);
        assert!(model.run_until(|model| model.complete_epoch > epoch) <= Duration::from_secs(3));
        model.run_for_seconds(30);
        let down_nodes: Vec<_> = model
            .view
            .nodes
            .keys()
            .filter(|&&node| !model.view.is_live(node))
            .collect();
        assert_eq!(down_nodes, [&NodeId(4)]);

        model.broken_links.clear();
        model.run_until(|model| model.view.nodes[&NodeId(4)].state == NodeState::Up);
    }
}

#[test]
fn link_that_is_broken_since_startup_gets_the_grace_of_a_first_contact() {
    let mut model = Model::start(5, 0, 5);
    model.elect_leader(NodeId(0), false);
    model.stopped_nodes.insert(NodeId(4));
    model.run_for_seconds(2);
    model.stopped_nodes.clear();
    model.broken_links.push((NodeId(3), NodeId(4)));
    let elapsed = model.run_until(|model| !model.view.is_live(NodeId(4)));
    assert!((6..8).contains(&elapsed.as_secs()), "{elapsed:?}");
}

#[test]
fn broken_link_evicts_the_end_whose_other_links_broke_before() {
    let mut model = Model::start(5, 0, 5);
    model.broken_links = vec![(NodeId(2), NodeId(3))];
    model.run_for_seconds(1);
    model.broken_links = vec![(NodeId(3), NodeId(4))];
    model.run_for_seconds(5);
    assert!(!model.view.is_live(NodeId(3)) && model.view.is_up(NodeId(4)));
}

/// Returns a cluster whose leader, node 0, has just had a broken link to node 2 for a second.
fn start_with_lossy_leader() -> Model {
    let mut model = Model::start(5, 0, 5);
    model.broken_links = vec![(NodeId(0), NodeId(2))];
    model.run_for_seconds(1);
    model.broken_links.clear();
    assert_eq!(model.leader, NodeId(0));
    model
}

#[test]
fn lossy_leader_is_evicted_instead_of_the_other_end_of_its_broken_link() {
    let mut model = start_with_lossy_leader();
    model.broken_links = vec![(NodeId(0), NodeId(4))];
    model.run_for_seconds(5);
    assert!(!model.view.is_live(NodeId(0)) && model.view.is_up(NodeId(4)));
}

#[test]
fn lossy_leader_waits_longer_for_a_node_that_only_it_cannot_reach() {
    let mut model = start_with_lossy_leader();
    model.broken_links = vec![(NodeId(0), NodeId(4))];
    model.silent_node = Some(NodeId(4));
    let elapsed = model.run_until(|model| model.get_status().nodes[4].state == NodeState::Down);
    assert_eq!(elapsed, Duration::from_secs(8));
    assert!(!model.view.is_live(NodeId(4)));
}

#[test]
fn lossy_leader_detects_a_dead_node_without_extra_delay() {
    let durations = [Model::start(5, 0, 5), start_with_lossy_leader()].map(|mut model| {
        model.stopped_nodes.insert(NodeId(4));
        model.run_until(|model| !model.view.is_live(NodeId(4)))
    });
    assert_eq!(durations[0], durations[1]);
}

#[test]
fn leader_that_reaches_few_nodes_resigns_instead_of_evicting_them() {
    let mut model = Model::start(8, 0, 8);
    model
        .broken_links
        .extend((3..8).map(|node| (NodeId(0), NodeId(node))));
    model.run_for_seconds(20);
    let down_nodes: Vec<_> = model
        .view
        .nodes
        .keys()
        .filter(|&&node| !model.view.is_live(node))
        .collect();
    assert_eq!(down_nodes, [&NodeId(0)]);
}

#[test]
fn outage_of_most_nodes_is_reported_but_moves_nothing() {
    let mut model = Model::start(12, 0, 12);
    model.stopped_nodes.extend((4..12).map(NodeId));
    model.run_for_seconds(300);
    let status = model.get_status();
    assert_eq!(
        status
            .nodes
            .iter()
            .filter(|node| node.state == NodeState::Down)
            .count(),
        8
    );
    assert_eq!(status.blocked_on.len(), 8);
    assert!(
        status
            .blocked_on
            .iter()
            .all(|entry| entry.reason == BlockReason::NodeDown)
    );

    model.stopped_nodes.clear();
    model.run_until_healed();
    assert!(
        model
            .view
            .workers
            .iter()
            .zip(0..)
            .all(|(worker, node)| worker.primary == NodeId(node))
    );
    assert_eq!(model.view.generation, 0);
}

#[test]
fn node_that_returns_during_the_restore_takes_its_worker_back() {
    let mut model = Model::start(8, 1, 8);
    model.stuck_nodes.insert(NodeId(8));
    model.stopped_nodes.insert(NodeId(5));
    model.run_until(|model| model.view.workers[5].primary == NodeId(8));
    model.run_for_seconds(2);
    model.stopped_nodes.clear();
    assert!(
        model.run_until(|model| model.view.workers[5].primary == NodeId(5))
            <= Duration::from_secs(1)
    );
    assert_eq!(model.view.workers[5].copy, None);
}

#[test]
fn log_replicas_are_replaced_later_while_the_job_has_a_backlog() {
    for (backlog_epoch_count, expected_seconds) in [(4, 5), (16, 15)] {
        let mut model = Model::start(8, 1, 8);
        model.backlog_epoch_count = backlog_epoch_count;
        model.stopped_nodes.insert(NodeId(5));
        model.run_until(|model| !model.view.is_live(NodeId(5)));
        let elapsed =
            model.run_until(|model| model.view.hosted_partitions(NodeId(5)).next().is_none());
        assert_eq!(elapsed, Duration::from_secs(expected_seconds));
    }
}

#[test]
fn links_that_break_briefly_one_after_another_evict_no_node() {
    let mut model = Model::start(25, 0, 25);
    for id in 5..20 {
        model.broken_links = vec![(NodeId(id), NodeId(id + 1))];
        model.run_for_seconds(1);
        assert!(model.view.nodes.keys().all(|&node| model.view.is_up(node)));
    }
}

#[test]
fn fourth_failure_in_a_row_gets_a_longer_timeout() {
    let mut model = Model::start(25, 6, 25);
    let durations = [3, 9, 15, 21].map(NodeId).map(|node| {
        model.stopped_nodes.insert(node);
        model.run_until(|model| !model.view.is_live(node))
    });
    assert!(
        durations[..3]
            .iter()
            .all(|duration| duration.as_millis() <= 1000),
        "{durations:?}"
    );
    assert_eq!(durations[3].as_secs(), 4);
}

#[test]
fn silent_node_is_down_after_failure_timeout_although_its_connections_time_out() {
    let settings = Settings {
        failure_timeout: Duration::from_secs(120),
        ..Settings::default()
    };
    let mut model = Model::new(8, 0, 8, settings);
    model.run_for_seconds(7);
    model.stopped_nodes.insert(NodeId(5));
    for _ in 0..39 {
        model.run_for_seconds(3);
        model.monitor.record_disconnect(model.now, NodeId(5));
    }
    assert!(model.view.is_live(NodeId(5)));
    model.run_for_seconds(4);
    assert!(!model.view.is_live(NodeId(5)));
}

#[test]
fn leader_whose_probes_are_all_slow_marks_no_node_down() {
    let mut model = Model::start(16, 0, 16);
    model.pong_delay = Duration::from_millis(1500);
    model.stopped_nodes.insert(NodeId(5));
    model.run_for_seconds(2);
    assert!(model.view.is_live(NodeId(5)));
    model.run_until(|model| !model.view.is_live(NodeId(5)));
    assert_eq!(
        model
            .view
            .nodes
            .values()
            .filter(|info| !info.state.is_live())
            .count(),
        1
    );
}

#[test]
fn node_that_is_down_is_no_reporter() {
    let mut model = Model::start(16, 0, 16);
    let (accuser, healthy_node) = (NodeId(9), NodeId(14));
    model.broken_links.extend(
        (0..16)
            .map(NodeId)
            .filter(|&node| node != accuser)
            .map(|node| (accuser, node)),
    );
    model.run_until(|model| !model.view.is_live(accuser));
    model.broken_links.extend([(model.leader, healthy_node)]);
    model.run_for_seconds(1);
    assert!(model.view.is_live(healthy_node));
}
