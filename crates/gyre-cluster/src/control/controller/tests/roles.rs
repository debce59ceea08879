//! Clusters with dedicated compute and storage nodes.

use std::collections::BTreeMap;

use super::model::Model;
use crate::NodeId;
use crate::control::testing::build_cluster;
use crate::control::{ClusterView, build_initial_view};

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
            assert_eq!(model.started_instances.len(), workers_per_node);
        }
    }
}

#[test]
fn failed_storage_node_is_replaced_by_storage_nodes() {
    for victim in (9..17).map(NodeId) {
        let mut model = Model::start(9, 8, 9);
        model.stopped_nodes.insert(victim);
        model.run_until_healed();
        assert!(!model.view.has_placement_on(victim));
        assert!(are_roles_separate(&model.view));
        assert_eq!(model.started_instances, []);
    }
}
