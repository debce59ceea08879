//! Clusters with worker groups and two copies of every worker.

use std::collections::BTreeSet;
use std::time::Duration;

use gyre_protocol::control::{AdminCommand, NodeRole, NodeState, Redundancy, WorkerPlacement};
use gyre_protocol::testing::build_cluster;
use gyre_protocol::{ClusterConfig, NodeId, Settings};

use super::model::Model;

/// Returns 8 base and 4 rank workers. Worker `w` runs on nodes `w` and `12 + w`, and nodes 43 to 49
/// are empty.
fn build_grouped_cluster() -> ClusterConfig {
    let mut cluster = build_cluster(24, 26, 8);
    cluster.set_worker_layout(&cluster.worker_layout().with_region("rank", 2, 2));
    cluster.copy_count = 2;
    cluster
}

/// The tests of [`super::repair_delays`] have the default.
fn create_settings_without_delay() -> Settings {
    Settings {
        max_repair_delay: Duration::ZERO,
        ..Settings::default()
    }
}

fn start_model(cluster: &ClusterConfig) -> Model {
    let mut model = Model::from_cluster(cluster, create_settings_without_delay());
    model.checkpoint_bytes = 1500 << 20;
    model.run_for_seconds(7);
    model.transfer_time = Duration::from_secs(25);
    assert_eq!(model.get_status().redundancy, Redundancy::Full);
    model
}

/// Runs for `seconds`, in which every epoch must complete, and senders may retain the batches of
/// `max_retained_epoch_count` epochs.
#[track_caller]
fn run_without_gap(model: &mut Model, seconds: u64, max_retained_epoch_count: u64) {
    for _ in 0..seconds {
        let expected_epoch = model.complete_epoch.unwrap() + 10;
        model.run_for_seconds(1);
        assert_eq!(model.complete_epoch, Some(expected_epoch));
        assert!(expected_epoch - model.view.checkpoint_epoch().unwrap() <= 60);
        let retained_count = expected_epoch - model.view.get_released_epoch().unwrap();
        assert!(
            retained_count <= max_retained_epoch_count,
            "{retained_count}"
        );
        assert_eq!(model.get_status().blocked_on, []);
    }
}

#[test]
fn faulty_copy_is_replaced_on_an_empty_node_and_delays_nothing() {
    let faults: [fn(&mut Model, NodeId); 3] = [
        |model, node| _ = model.stopped_nodes.insert(node),
        |model, node| (model.slow_nodes, model.backlog_epoch_count) = ([node].into(), 16),
        |model, node| _ = model.lagging_nodes.insert(node, 69),
    ];
    for inject_fault in faults {
        for node in [9, 21].map(NodeId) {
            let mut model = start_model(&build_grouped_cluster());
            inject_fault(&mut model, node);
            run_without_gap(&mut model, 20, 90);
            assert_eq!(model.started_instances, [], "the transfer comes first");
            let is_copy_running = model.slow_nodes.contains(&node);
            assert_eq!(
                model.get_status().redundancy == Redundancy::Full,
                is_copy_running
            );

            model.elect_leader(model.view.metadata_replicas[1], true);
            run_without_gap(&mut model, 15, 90);
            assert_eq!(model.started_instances, [(NodeId(43), 9)]);
            assert!(!model.view.has_placement_on(node));
            assert_eq!(model.get_status().redundancy, Redundancy::Full);
        }
    }
}

#[test]
fn simultaneous_replacements_get_the_fastest_empty_nodes() {
    let mut model = start_model(&build_grouped_cluster());
    let measure = |id| (NodeId(id), Duration::from_millis(100 - u64::from(id)));
    model.reference_times = (0..24).chain(43..50).map(measure).collect();
    model.stopped_nodes.extend([3, 20].map(NodeId));
    run_without_gap(&mut model, 35, 90);
    assert_eq!(model.started_instances, [(NodeId(49), 3), (NodeId(48), 8)]);
}

#[test]
fn new_copy_that_never_catches_up_is_replaced_elsewhere() {
    let mut model = start_model(&build_grouped_cluster());
    model.stopped_nodes.insert(NodeId(3));
    model.stuck_nodes.insert(NodeId(43));
    run_without_gap(&mut model, 170, 1100);
    assert_eq!(model.started_instances, [(NodeId(43), 3), (NodeId(44), 3)]);
    assert_eq!(model.get_status().redundancy, Redundancy::Full);
}

#[test]
fn lagging_copy_keeps_its_batches_when_the_only_holder_fails() {
    let mut model = start_model(&build_grouped_cluster());
    model.backlog_epoch_count = 16;
    model.lagging_nodes.insert(NodeId(15), 69);
    model.run_for_seconds(10);
    assert_eq!(model.view.committed_holders(3), [NodeId(3)]);
    model.stopped_nodes.insert(NodeId(3));
    model.run_for_seconds(5);
    assert_eq!(model.view.workers[3].primary, NodeId(15));
    assert_eq!(model.view.get_released_epoch(), Some(69));
}

#[test]
fn copy_is_replaced_once_its_surviving_twin_has_saved_a_checkpoint() {
    let mut model = start_model(&build_grouped_cluster());
    model.stalled_store = Some(NodeId(15));
    model.run_for_seconds(10);
    assert_eq!(model.view.committed_holders(3), [NodeId(3)]);
    model.stopped_nodes.insert(NodeId(3));
    let expected_epoch = model.complete_epoch.unwrap() + 400;
    model.run_for_seconds(40);
    assert_eq!(model.complete_epoch, Some(expected_epoch));
    assert_eq!(model.started_instances, []);

    model.stalled_store = None;
    let elapsed = model.run_until(|model| model.started_instances.iter().any(|it| it.1 == 3));
    assert!(elapsed <= Duration::from_secs(30), "took {elapsed:?}");
    assert_eq!(model.view.generation, 0);
}

#[test]
fn busier_region_has_no_stragglers_and_both_copies_compute() {
    let mut model = start_model(&build_grouped_cluster());
    model.busy_fractions = (8..12).chain(20..24).map(|id| (NodeId(id), 0.8)).collect();
    run_without_gap(&mut model, 60, 60);
    for node in &model.get_status().nodes[..24] {
        assert_eq!((node.state, node.role), (NodeState::Up, NodeRole::Compute));
    }
}

#[test]
fn group_with_heavier_iterations_has_no_stragglers() {
    let mut cluster = build_cluster(12, 8, 4);
    cluster.set_worker_layout(&cluster.worker_layout().with_region("rank", 4, 2));
    for (busy_workers, moved_count) in [(6..8, 0), (6..7, 1)] {
        let mut model = Model::from_cluster(&cluster, Settings::default());
        model.backlog_epoch_count = 5;
        model.busy_fractions = (0..20).map(|id| (NodeId(id), 0.08)).collect();
        model.run_for_seconds(7);
        for worker in busy_workers {
            (model.busy_fractions).insert(model.view.workers[worker].primary, 0.4);
        }
        model.run_for_seconds(60);
        assert_eq!(model.started_instances.len(), moved_count);
    }
}

#[test]
fn narrow_groups_and_worker_0_get_the_fastest_machines() {
    let mut model = Model::from_cluster(&build_grouped_cluster(), Settings::default());
    model.awaits_load = true;
    let get_milliseconds = |node: NodeId| match node.0 {
        1..=5 | 43..=47 => 10,
        8..=12 => 40,
        _ => 20,
    };
    let measure = |node| (node, Duration::from_millis(get_milliseconds(node)));
    model.reference_times = (0..24).chain(43..50).map(NodeId).map(measure).collect();
    model.run_for_seconds(5);
    for (worker, placement) in model.view.workers.iter().enumerate() {
        let expected = if (1..8).contains(&worker) { 20 } else { 10 };
        let actual = Vec::from_iter(placement.instances().map(get_milliseconds));
        assert_eq!(actual, [expected; 2], "worker {worker}");
    }
}

#[test]
fn returning_node_of_a_small_cluster_gets_its_share_of_the_copies() {
    let mut model = start_model(&ClusterConfig {
        copy_count: 2,
        ..build_cluster(4, 0, 6)
    });
    model.transfer_time = Duration::from_secs(2);
    let count_instances =
        |model: &Model| [0, 1, 2, 3].map(|id| model.view.hosted_workers(NodeId(id)).count());
    let initial_nodes = list_worker_nodes(&model);
    model.stopped_nodes.insert(NodeId(3));
    run_without_gap(&mut model, 20, 90);
    assert_eq!(count_instances(&model), [4, 4, 4, 0]);
    model.stopped_nodes.clear();
    model.started_instances.clear();
    run_without_gap(&mut model, 60, 90);
    assert_eq!(count_instances(&model), [3; 4]);
    assert_eq!(list_worker_nodes(&model), initial_nodes);
    // Node 1 has taken a fourth instance during the outage, which returns too.
    assert_eq!(model.started_instances.len(), 4);
}

/// Returns the hosts and the checkpoint holders of every worker.
fn list_worker_nodes(model: &Model) -> Vec<[BTreeSet<NodeId>; 2]> {
    let list_nodes = |placement: &WorkerPlacement| {
        let holders = placement.checkpoint_holders.iter().copied();
        [placement.instances().collect(), holders.collect()]
    };
    model.view.workers.iter().map(list_nodes).collect()
}

/// Stops `nodes`, and runs until all of them are marked down.
fn stop_nodes(model: &mut Model, nodes: &[NodeId]) {
    model.stopped_nodes.extend(nodes);
    model.run_until(|model| !nodes.iter().any(|&node| model.view.is_live(node)));
}

#[test]
fn outage_of_all_nodes_ends_with_the_original_placement() {
    // Ten nodes exceed the empty ones. If both hosts are down, no transfer precedes their return.
    let (one_host, both_hosts) = ([0..5, 5..10], [0..5, 12..17]);
    for (ids, transfer_seconds) in [(&one_host, 0), (&one_host, 25), (&both_hosts, 25)] {
        let mut model = start_model(&build_grouped_cluster());
        model.transfer_time = Duration::from_secs(transfer_seconds);
        let (nodes, partitions) = (list_worker_nodes(&model), model.view.partitions.clone());
        let stopped_nodes = Vec::from_iter(ids.iter().cloned().flatten().map(NodeId));
        stop_nodes(&mut model, &stopped_nodes);
        assert_ne!(list_worker_nodes(&model), nodes);
        model.restart_all_nodes(Duration::from_secs(5));
        // The model restores without a transfer, so this holds back the instances that need one,
        // and those on log nodes, until the former hosts are readmitted.
        let end_id = if transfer_seconds > 0 { 50 } else { 43 };
        model.stuck_nodes = (24..end_id).map(NodeId).collect();
        model.run_for_seconds(3);
        model.stuck_nodes.clear();
        assert_eq!(model.get_status().redundancy, Redundancy::Full);
        run_without_gap(&mut model, 60, 90);
        assert_eq!(model.view.partitions, partitions);
        // An empty node that already has the checkpoint keeps its copy.
        if transfer_seconds > 0 {
            assert_eq!(list_worker_nodes(&model), nodes);
        }
    }
}

#[test]
fn rebooted_nodes_replace_the_successors_that_hold_log_replicas() {
    let mut model = start_model(&build_grouped_cluster());
    let partitions = model.view.partitions.clone();
    stop_nodes(&mut model, &Vec::from_iter((0..10).map(NodeId)));
    let checkpoint_epoch = model.view.checkpoint_epoch();
    run_without_gap(&mut model, 5, 90);
    assert!(model.view.checkpoint_epoch() > checkpoint_epoch);
    model.stopped_nodes.clear();
    run_without_gap(&mut model, 60, 90);
    assert_eq!(model.get_status().redundancy, Redundancy::Full);
    assert_eq!(model.view.partitions, partitions);
    assert_eq!(model.started_instances.len(), 10);
}

#[test]
fn caught_up_successor_keeps_its_copy() {
    let mut model = start_model(&build_grouped_cluster());
    model.transfer_time = Duration::ZERO;
    // No newer checkpoint is committed, so the stopped nodes return with the committed one.
    model.awaits_load = true;
    stop_nodes(&mut model, &Vec::from_iter((0..10).map(NodeId)));
    model.run_until_healed();
    let nodes = list_worker_nodes(&model);
    model.stopped_nodes.clear();
    model.run_for_seconds(30);
    assert_eq!(list_worker_nodes(&model), nodes);
}

#[test]
fn flapping_node_takes_its_worker_back_only_once() {
    let mut model = start_model(&build_grouped_cluster());
    model.awaits_load = true;
    for _ in 0..3 {
        stop_nodes(&mut model, &[NodeId(3)]);
        model.stopped_nodes.clear();
        model.run_until(|model| model.view.is_up(NodeId(3)));
        model.run_for_seconds(1);
    }
    model.run_until_healed();
    assert_eq!(model.started_instances, [(NodeId(3), 3), (NodeId(43), 3)]);
}

#[test]
fn lost_checkpoint_is_fetched_from_a_node_that_is_no_longer_its_holder() {
    for down_seconds in [0, 10, 150] {
        let mut model = start_model(&build_grouped_cluster());
        model.has_job_failed = true;
        model.run_for_seconds(5);
        let holders = model.view.workers[3].checkpoint_holders.clone();
        let former_holder = model.view.workers[4].primary;
        let epochs = model.stored[&(holders[0], 3)].clone();
        model.stored.insert((former_holder, 3), epochs);
        model.run_for_seconds(1);
        (model.stopped_nodes).extend((down_seconds > 0).then_some(former_holder));
        model.run_for_seconds(3);

        (model.stored).retain(|&(node, worker), _| worker != 3 || node == former_holder);
        model.run_for_seconds(down_seconds);
        model.stopped_nodes.clear();
        model.run_for_seconds(20);
        let is_recomputed = !model.view.deployments.former_generations.is_empty();
        assert_eq!(
            is_recomputed,
            down_seconds == 150,
            "down_seconds {down_seconds}"
        );
        if !is_recomputed {
            assert_eq!(model.view.committed_holders(3), holders);
        }
    }
}

#[test]
fn lagging_copy_continues_when_the_only_holder_loses_its_disk() {
    let mut model = start_model(&build_grouped_cluster());
    model.backlog_epoch_count = 16;
    model.lagging_nodes.insert(NodeId(15), 69);
    model.run_for_seconds(10);
    assert_eq!(model.view.committed_holders(3), [NodeId(3)]);
    model.stalled_store = Some(NodeId(3));
    model.stored.remove(&(NodeId(3), 3));
    model.run_for_seconds(5);
    assert_eq!(model.view.generation, 0, "the state is recomputed");
}

#[test]
fn missing_copy_waits_for_its_node_rather_than_stop_the_input() {
    for (resident_mebibytes, is_replaced) in [(350, true), (450, false)] {
        let mut cluster = build_cluster(4, 0, 2);
        cluster.copy_count = 2;
        let mut model = Model::from_cluster(&cluster, create_settings_without_delay());
        model.resident_bytes = (0..4)
            .map(|id| (NodeId(id), resident_mebibytes << 20))
            .collect();
        model.run_for_seconds(7);
        let node = model.view.workers[1].copy.unwrap();
        model.stopped_nodes.insert(node);
        model.run_for_seconds(60);
        // A new leader lacks the reports of memory at first.
        let leader = model.view.workers[0].primary;
        assert!(model.view.metadata_replicas.contains(&leader));
        model.elect_leader(leader, true);
        model.run_for_seconds(10);
        let copy = model.view.workers[1].copy;
        assert_eq!(
            copy.is_some_and(|host| host != node),
            is_replaced,
            "{copy:?}"
        );

        model.stopped_nodes.clear();
        model.run_until_healed();
    }
}

#[test]
fn faster_copy_becomes_the_primary_without_a_transfer() {
    let mut model = start_model(&build_grouped_cluster());
    let list_primaries = |model: &Model| [2, 3].map(|worker| model.view.workers[worker].primary.0);
    (model.busy_fractions).extend([(NodeId(2), 0.3), (NodeId(3), 0.22), (NodeId(16), 0.3)]);
    model.run_for_seconds(2);
    assert_eq!(list_primaries(&model), [2, 3]);
    model.run_for_seconds(4);
    assert_eq!(list_primaries(&model), [14, 3]);
    assert_eq!(model.view.workers[2].copy, Some(NodeId(2)));
    assert_eq!(model.view.workers[4].primary, NodeId(4));

    model.busy_fractions.clear();
    model.run_for_seconds(60);
    assert_eq!(list_primaries(&model), [14, 3]);
    assert_eq!(model.started_instances, []);
    assert_eq!(model.get_status().redundancy, Redundancy::Full);
}

#[test]
fn copy_is_evicted_only_if_it_does_not_reduce_its_lag() {
    for (gained_epochs_per_second, is_kept) in [(5, true), (1, false)] {
        let mut model = start_model(&build_grouped_cluster());
        model.run_for_seconds(110);
        // With a backlog, no node is marked slow for a copy that has fallen behind.
        model.backlog_epoch_count = 16;
        for second in 0..150 {
            let lag = 1000 - second * gained_epochs_per_second;
            (model.lagging_nodes).insert(NodeId(15), model.complete_epoch.unwrap() - lag);
            model.run_for_seconds(1);
        }
        assert_eq!(model.view.workers[3].copy == Some(NodeId(15)), is_kept);
    }
}

#[test]
fn twin_nodes_do_not_keep_some_primaries_each() {
    for busy_fraction in [0.3, 0.01] {
        let mut cluster = build_cluster(4, 1, 6);
        cluster.copy_count = 2;
        let mut model = start_model(&cluster);
        let expected_workers = model.view.workers.clone();
        model.busy_fractions = (0..4).map(|node| (NodeId(node), busy_fraction)).collect();
        let placement = &mut model.view.workers[1];
        (placement.primary, placement.copy) = (placement.copy.unwrap(), Some(placement.primary));
        model.run_for_seconds(2);
        assert_ne!(model.view.workers, expected_workers);
        model.run_for_seconds(20);
        assert_eq!(model.view.workers, expected_workers, "{busy_fraction}");
    }
}

#[test]
fn busy_twin_nodes_share_their_partitions_unless_one_is_much_slower() {
    let mut cluster = build_cluster(4, 1, 8);
    (cluster.copy_count, cluster.planned_partition_count) = (2, Some(8));
    let mut model = Model::from_cluster(&cluster, Settings::default());
    let count_led_partitions = |model: &Model| {
        let leaders = model.view.partitions.iter().map(|it| it.preferred_leader);
        [0, 1, 2, 3].map(|node| leaders.clone().filter(|it| it.0 == node).count())
    };
    for (busy_fractions, seconds, expected_counts) in [
        ([0.05, 0.05, 0.05, 0.05], 20, [4, 4, 0, 0]),
        ([0.3, 0.3, 0.3, 0.3], 6, [2, 2, 2, 2]),
        // Node 0 becomes the copy, and node 3 is much slower.
        ([0.38, 0.3, 0.3, 0.45], 10, [2, 4, 2, 0]),
        ([0.3, 0.3, 0.3, 0.3], 50, [2, 4, 2, 0]),
        ([0.3, 0.3, 0.3, 0.36], 30, [2, 4, 2, 0]),
        ([0.45, 0.3, 0.3, 0.3], 10, [0, 2, 4, 2]),
    ] {
        model.busy_fractions = (0..).map(NodeId).zip(busy_fractions).collect();
        model.run_for_seconds(seconds);
        assert_eq!(
            count_led_partitions(&model),
            expected_counts,
            "{busy_fractions:?}"
        );
    }
    // A new controller has no history.
    model.elect_leader(model.view.metadata_replicas[1], true);
    for _ in 0..10 {
        model.run_for_seconds(1);
        assert_eq!(count_led_partitions(&model), [0, 2, 4, 2]);
    }
}

#[test]
fn spare_gives_all_workers_back_to_the_node_that_it_has_replaced() {
    for copy_count in [1, 2] {
        let mut model = start_model(&ClusterConfig {
            copy_count,
            ..build_cluster(6, 1, 24 / copy_count)
        });
        (model.checkpoint_bytes, model.transfer_time) = (1 << 20, Duration::from_secs(2));
        let list_hosts = |model: &Model| {
            let placements = model.view.workers.iter();
            Vec::from_iter(placements.map(|placement| BTreeSet::from_iter(placement.instances())))
        };
        let expected_hosts = list_hosts(&model);
        model.stopped_nodes.insert(NodeId(0));
        model.run_for_seconds(60);
        assert_eq!(model.view.hosted_workers(NodeId(6)).count(), 4);
        model.stopped_nodes.clear();
        model.run_for_seconds(180);
        assert_eq!(
            list_hosts(&model),
            expected_hosts,
            "copy_count {copy_count}"
        );
    }
}

#[test]
fn spare_that_replaces_a_removed_member_becomes_a_regular_one() {
    let mut model = Model::start(4, 2, 4);
    let list_spares = |model: &Model| {
        let spares = model.view.nodes.iter().filter(|(_, info)| info.is_spare);
        Vec::from_iter(spares.map(|(&node, _)| node))
    };
    model.stopped_nodes.insert(NodeId(1));
    model.run_for_seconds(60);
    assert_eq!(list_spares(&model).len(), 2);
    model.administer(AdminCommand::Remove(NodeId(1))).unwrap();
    model.run_for_seconds(60);
    let [spare] = list_spares(&model)[..] else {
        panic!("spares: {:?}", list_spares(&model));
    };
    assert_eq!(model.view.hosted_workers(spare).count(), 0);
}

#[test]
fn lagging_copy_that_only_waits_is_not_blamed() {
    let mut model = start_model(&build_grouped_cluster());
    let (waiting_node, busy_node) = (NodeId(12), NodeId(17));
    model.busy_fractions.insert(busy_node, 0.9);
    model.lagging_nodes = [(waiting_node, 69), (busy_node, 69)].into();
    model.run_until(|model| !model.view.is_up(busy_node));
    assert!(model.view.is_up(waiting_node));
}
