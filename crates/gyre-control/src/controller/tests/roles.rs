//! Clusters with dedicated compute and storage nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::control::{ClusterView, build_initial_view};
use gyre_protocol::testing::build_cluster;
use gyre_protocol::{NodeId, Settings};

use super::model::Model;

/// Returns every node's number of log replicas, metadata replicas and backup checkpoints.
fn count_stored_items(view: &ClusterView) -> BTreeMap<NodeId, usize> {
    let replicas = view.partitions.iter().flat_map(|group| &group.replicas);
    let backups = (view.workers.iter()).flat_map(|worker| &worker.checkpoint_holders[1..]);
    let mut counts = BTreeMap::new();
    for &node in replicas.chain(backups).chain(&view.metadata_replicas) {
        *counts.entry(node).or_default() += 1;
    }
    counts
}

fn are_roles_separate(view: &ClusterView) -> bool {
    let counts = count_stored_items(view);
    (view.workers.iter()).all(|worker| !counts.contains_key(&worker.primary))
}

#[test]
fn storage_nodes_share_all_data_evenly() {
    for (compute_count, storage_count, max_item_count) in [(132, 268, 3), (64, 36, 8), (2, 4, 4)] {
        let cluster = build_cluster(compute_count, storage_count, compute_count as usize);
        let view = build_initial_view(&cluster);
        assert!(are_roles_separate(&view));
        let counts = count_stored_items(&view);
        assert_eq!(counts.len(), storage_count as usize);
        assert!(
            counts.values().all(|&count| count <= max_item_count),
            "{counts:?}"
        );
    }
}

#[test]
fn backup_holder_takes_over_for_good() {
    for (storage_count, workers_per_node) in [(5, 1), (8, 1), (20, 1), (20, 4)] {
        for is_slow in [false, true] {
            let mut model = Model::start(9, storage_count, 9 * workers_per_node);
            let backup = model.view.workers[4 * workers_per_node].checkpoint_holders[1];
            match is_slow {
                true => model.slow_nodes.insert(NodeId(4)),
                false => model.stopped_nodes.insert(NodeId(4)),
            };
            model.run_until(|model| model.count_primaries(NodeId(4)) == 0);
            model.run_until_healed();
            model.run_until(|model| are_roles_separate(&model.view));
            model.stopped_nodes.clear();
            model.run_for_seconds(30);
            assert!(are_roles_separate(&model.view));
            assert_eq!(model.count_primaries(backup), workers_per_node);
            let next_backup = model.view.workers[4 * workers_per_node].checkpoint_holders[1];
            assert!(storage_count < 20 || model.view.hosted_partitions(next_backup).count() == 0);
            assert_eq!(model.started_instances.len(), workers_per_node);
        }
    }
}

#[test]
fn failed_storage_node_is_replaced_by_storage_nodes() {
    for failed_node in (9..17).map(NodeId) {
        let mut model = Model::start(9, 8, 9);
        model.stopped_nodes.insert(failed_node);
        model.run_until_healed();
        assert!(!model.view.has_placement_on(failed_node));
        assert!(are_roles_separate(&model.view));
        assert_eq!(model.started_instances, []);
    }
}

/// Returns a cluster of 9 compute nodes that awaits its load. Nodes 20 to 28 hold the backups.
fn create_measured_model(get_milliseconds: impl Fn(u32) -> u64) -> Model {
    let mut model = Model::new(9, 20, 9, Settings::default());
    model.awaits_load = true;
    let measure = |id| (NodeId(id), Duration::from_millis(get_milliseconds(id)));
    model.reference_times = (0..9).chain(20..29).map(measure).collect();
    model
}

#[test]
fn fastest_machines_get_the_workers_before_epoch_0() {
    let mut model = create_measured_model(|id| {
        if id % 2 == 0 {
            30
        } else {
            20 + u64::from(id % 3)
        }
    });
    let initial_counts = count_stored_items(&model.view);
    model.run_for_seconds(5);
    let odd_count = (model.view.workers.iter())
        .filter(|worker| worker.primary.0 % 2 == 1)
        .count();
    assert_eq!(odd_count, 8);
    assert!(are_roles_separate(&model.view));
    assert_eq!(count_stored_items(&model.view).len(), initial_counts.len());
    let first_time = model.reference_times[&model.view.workers[0].primary];
    assert!(first_time <= Duration::from_millis(22));
    model.started_instances.clear();

    model.awaits_load = false;
    model.run_for_seconds(100);
    assert_eq!(model.started_instances, []);
}

#[test]
fn fast_machine_that_relays_for_others_gets_no_worker() {
    let mut model = Model::new(6, 54, 6, gyre_protocol::Settings::default());
    model.awaits_load = true;
    let [relay, leaf] = [12, 58].map(NodeId);
    let measure = |&node| {
        (
            node,
            Duration::from_millis(if node == relay || node == leaf {
                10
            } else {
                20
            }),
        )
    };
    model.reference_times = model.view.nodes.keys().map(measure).collect();
    model.run_for_seconds(5);
    assert_eq!(
        [relay, leaf].map(|node| model.count_primaries(node)),
        [0, 1]
    );
}

#[test]
fn somewhat_slower_machine_keeps_its_worker() {
    let mut model = create_measured_model(|_| 20);
    model.awaits_load = false;
    model.busy_fractions.insert(NodeId(4), 0.35);
    model.run_for_seconds(120);
    assert_eq!(model.started_instances, []);
}
