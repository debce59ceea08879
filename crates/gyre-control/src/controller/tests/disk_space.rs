//! Log replicas that take a large part of the disks.

use std::time::Duration;

use gyre_protocol::control::{AdminCommand, ErasureCommand, Redundancy};
use gyre_protocol::testing::build_cluster;
use gyre_protocol::{NodeId, Settings};

use super::model::Model;

const REPLICA_BYTES: u64 = 10 << 30;

/// Starts `active_count` nodes with three replicas each, and `spare_count` without.
fn start_model(active_count: u32, spare_count: u32) -> Model {
    let mut model = Model::start(active_count, spare_count, active_count as usize);
    model.replica_bytes = REPLICA_BYTES;
    model
}

/// Gives each of `nodes` the space for `replica_count` replicas and a half.
fn set_capacities(model: &mut Model, nodes: impl IntoIterator<Item = u32>, replica_count: u64) {
    let byte_count = replica_count * REPLICA_BYTES + REPLICA_BYTES / 2;
    (model.log_capacities).extend(nodes.into_iter().map(|id| (NodeId(id), byte_count)));
}

fn count_replicas(model: &Model) -> Vec<usize> {
    let nodes = model.view.nodes.keys();
    Vec::from_iter(nodes.map(|&node| model.view.hosted_partitions(node).count()))
}

#[test]
fn loss_that_fits_on_no_disk_is_announced_and_not_repaired() {
    let mut model = start_model(4, 0);
    set_capacities(&mut model, 0..4, 4);
    model.run_for_seconds(10);
    assert_eq!(model.get_status().capacity_issues, [""; 0]);
    set_capacities(&mut model, 0..4, 3);
    model.run_for_seconds(10);
    let issues = model.get_status().capacity_issues;
    let expected = "the loss of node 0, or of any of 3 other nodes, could not be repaired";
    assert!(
        issues.len() == 1 && issues[0].starts_with(expected),
        "{issues:?}"
    );

    model.stopped_nodes.insert(NodeId(3));
    model.run_for_seconds(60);
    assert_eq!(count_replicas(&model), [3; 4]);
    let expected = "node 0 has too little free disk space for a log replica".to_owned();
    assert!(model.get_status().redundancy_issues.contains(&expected));
    set_capacities(&mut model, 0..3, 4);
    model.run_until(|model| model.get_status().redundancy == Redundancy::Full);
}

#[test]
fn loss_is_announced_if_its_replicas_fit_but_its_checkpoints_do_not() {
    let mut model = start_model(4, 0);
    set_capacities(&mut model, 0..4, 4);
    model.checkpoint_bytes = REPLICA_BYTES * 3 / 4;
    model.run_for_seconds(10);
    let issues = model.get_status().capacity_issues.concat();
    let expected = "has space for the 7680 MiB of checkpoints of worker";
    assert!(issues.contains(expected), "{issues}");
}

/// A known issue: the second copies are placed greedily, so the first node gets two and the last none.
#[test]
#[should_panic(expected = "the checkpoints are uneven")]
fn three_nodes_with_one_worker_each_store_equal_numbers_of_checkpoints() {
    let mut model = start_model(3, 0);
    model.run_for_seconds(60);
    let workers = &model.view.workers;
    let checkpoint_counts =
        [0, 1, 2].map(|id| (workers.iter().filter(|it| it.is_stored_on(NodeId(id)))).count());
    assert_eq!(checkpoint_counts, [2; 3], "the checkpoints are uneven");
}

#[test]
fn simultaneous_copies_do_not_count_on_the_same_space() {
    for is_drain in [false, true] {
        let mut model = start_model(3, 1);
        set_capacities(&mut model, [3], 2);
        match is_drain {
            true => _ = model.administer(AdminCommand::Drain(NodeId(2))).unwrap(),
            false => _ = model.stopped_nodes.insert(NodeId(2)),
        }
        model.run_for_seconds(60);
        assert_eq!(count_replicas(&model), [3, 3, 1, 2], "is_drain {is_drain}");
    }
}

#[test]
fn replicas_leave_a_disk_that_refuses_input() {
    let mut model = start_model(3, 1);
    model.replica_bytes = 1 << 20;
    model.short_disk_nodes.insert(NodeId(2));
    model.run_for_seconds(2);
    assert_eq!(count_replicas(&model), [3, 3, 3, 0]);
    let issues = model.get_status().capacity_issues;
    assert!(
        issues[0].contains("partitions [0, 1, 2] refuse input"),
        "{issues:?}"
    );
    model.run_for_seconds(60);
    assert_eq!(count_replicas(&model), [3, 3, 0, 3]);
    let issues = model.get_status().capacity_issues.concat();
    assert!(!issues.contains("refuse input"), "{issues}");
}

#[test]
fn filling_disks_share_their_replicas_with_a_spare_and_then_keep_them() {
    let mut model = start_model(4, 2);
    set_capacities(&mut model, 0..6, 7);
    model.run_for_seconds(60);
    assert_eq!(count_replicas(&model), [3, 3, 3, 3, 0, 0]);
    set_capacities(&mut model, 0..6, 4);
    model.run_for_seconds(60);
    assert_eq!(count_replicas(&model), [2; 6]);
    let partitions = model.view.partitions.clone();
    model.run_for_seconds(120);
    assert_eq!(model.view.partitions, partitions);
}

#[test]
fn new_cluster_shares_its_replicas_with_a_spare_before_the_load() {
    let mut cluster = build_cluster(14, 1, 28);
    (cluster.copy_count, cluster.planned_partition_count) = (2, Some(28));
    for member in &mut cluster.initial_members {
        member.zone = (member.id.0 % 3).to_string().parse().ok();
    }
    let mut model = Model::from_cluster(&cluster, Settings::default());
    model.awaits_load = true;
    assert_eq!(count_replicas(&model)[14], 0);
    model.run_for_seconds(1);

    let replica_counts = count_replicas(&model);
    assert!(
        replica_counts.iter().all(|count| (5..=6).contains(count)),
        "{replica_counts:?}"
    );
    let partitions = model.view.partitions.clone();
    for (partition, worker) in partitions.iter().zip(&model.view.workers) {
        let mut zones = Vec::from_iter(partition.replicas.iter().map(|node| node.0 % 3));
        zones.sort_unstable();
        assert_eq!(zones, [0, 1, 2], "{partition:?}");
        assert!(
            (worker.instances()).all(|node| partition.replicas.contains(&node)),
            "{worker:?} does not read {partition:?} locally"
        );
    }

    // No replica moves during the load, nor afterwards although all disks are filling.
    model.replica_bytes = REPLICA_BYTES;
    set_capacities(&mut model, 0..15, 8);
    for step_index in 0..900 {
        model.awaits_load = step_index < 300;
        model.run_step();
        for (placement, expected) in model.view.partitions.iter().zip(&partitions) {
            assert_eq!(placement.replicas, expected.replicas, "step {step_index}");
        }
    }
}

#[test]
fn lost_replicas_go_to_the_filling_disk_that_lasts_longest() {
    let model = start_model(5, 0);
    let partition = model.view.hosted_partitions(NodeId(0)).next().unwrap();
    let replicas = model.view.partitions[partition].replicas.clone();
    let candidates = Vec::from_iter((0..5).filter(|&id| !replicas.contains(&NodeId(id))));
    for &largest in &candidates {
        let mut model = start_model(5, 0);
        set_capacities(&mut model, 0..5, 5);
        set_capacities(&mut model, [largest], 6);
        model.stopped_nodes.insert(NodeId(0));
        let get_replicas = |model: &Model| model.view.partitions[partition].replicas.clone();
        model.run_until(|model| !get_replicas(model).contains(&NodeId(0)));
        assert!(
            get_replicas(&model).contains(&NodeId(largest)),
            "largest {largest}"
        );
    }
}

#[test]
fn move_between_healthy_disks_leaves_the_redundancy_full() {
    let (mut model, [voter, learner]) = (start_model(3, 1), [2, 3].map(NodeId));
    model.stopped_copies = (0..3).map(|it| (it, [voter, learner])).collect();
    set_capacities(&mut model, [0, 1, 3], 9);
    set_capacities(&mut model, [2], 4);
    model.run_for_seconds(60);
    assert_ne!(count_replicas(&model)[3], 0);
    let status = model.get_status();
    assert_eq!(status.redundancy_issues, [""; 0]);
    assert!(!status.are_logs_replicated);

    model.unhealthy_replica_nodes.insert(voter);
    model.run_for_seconds(2);
    assert_eq!(model.get_status().redundancy, Redundancy::Degraded);
}

#[test]
fn replica_does_not_return_to_a_disk_that_has_yet_to_delete_it() {
    for spare_percent in [250, 345, 400] {
        let mut model = start_model(3, 1);
        model.replica_deletion_delay = Duration::from_secs(2);
        let capacities = [385, 385, 345, spare_percent].map(|it| REPLICA_BYTES * it / 100);
        model.log_capacities = (0..4).map(NodeId).zip(capacities).collect();
        model.run_for_seconds(60);
        assert_ne!(count_replicas(&model)[3], 0);
        let partitions = model.view.partitions.clone();
        for _ in 0..300 {
            model.run_step();
            assert_eq!(
                model.view.partitions, partitions,
                "spare_percent {spare_percent}"
            );
        }
    }
}

/// Replaces one of three nodes by an empty one. Each disk has `usable_bytes` beside three replicas.
fn replace_node_by_equal_one(usable_bytes: i64, is_drain: bool) -> Model {
    let mut model = start_model(3, 1);
    let capacity_bytes = (3 * REPLICA_BYTES).saturating_add_signed(usable_bytes);
    model.log_capacities = (0..4).map(|id| (NodeId(id), capacity_bytes)).collect();
    match is_drain {
        true => _ = model.administer(AdminCommand::Drain(NodeId(2))).unwrap(),
        false => _ = model.stopped_nodes.insert(NodeId(2)),
    }
    model.run_for_seconds(60);
    model
}

#[test]
fn equal_disk_takes_all_replicas_of_one_that_input_has_filled() {
    for is_drain in [false, true] {
        let model = replace_node_by_equal_one(-(1 << 20), is_drain);
        assert_eq!(count_replicas(&model), [3, 3, 0, 3], "is_drain {is_drain}");
    }
}

#[test]
fn equal_disk_takes_all_replicas_of_one_that_is_almost_full() {
    for usable_mebibytes in [1, 63, 65, 600] {
        let model = replace_node_by_equal_one(usable_mebibytes << 20, false);
        assert_eq!(count_replicas(&model)[3], 3, "{usable_mebibytes} MiB");
    }
}

#[test]
fn copy_that_runs_out_of_space_is_cancelled() {
    let (mut model, [voter, learner]) = (start_model(3, 1), [2, 3].map(NodeId));
    model.stopped_copies = (0..3).map(|it| (it, [voter, learner])).collect();
    model.stopped_nodes.insert(voter);
    model.run_for_seconds(60);
    assert_eq!(count_replicas(&model), [3, 3, 0, 3]);
    model.short_disk_nodes.insert(learner);
    model.run_for_seconds(60);
    assert_eq!(count_replicas(&model), [3, 3, 3, 0]);
}

#[test]
fn full_checkpoints_wait_until_they_fit_beside_the_former_ones() {
    let mut model = start_model(3, 0);
    let command = AdminCommand::Erasure(ErasureCommand::RequestFullCheckpoints(1000));
    set_capacities(&mut model, [1], 3);
    for (checkpoint_bytes, is_requested) in [(REPLICA_BYTES / 2, false), (1 << 30, true)] {
        model.checkpoint_bytes = checkpoint_bytes;
        model.run_for_seconds(10);
        let result = model.administer(command.clone());
        assert_eq!(result.is_ok(), is_requested, "{result:?}");
    }
}
