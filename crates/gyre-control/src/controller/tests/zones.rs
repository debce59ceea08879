//! Clusters whose nodes are in three zones.

use std::collections::BTreeSet;
use std::time::Duration;

use gyre_service::control::ClusterView;
use gyre_service::testing::build_cluster;
use gyre_service::{NodeId, Settings};

use super::model::Model;

/// Returns clusters with and without dedicated roles and second copies. Nodes `2k` and `2k + 1` are
/// in zone `k % 3`.
fn create_models() -> [Model; 4] {
    [(0, 1), (0, 2), (30, 1), (42, 2)].map(|(spare_count, copy_count)| {
        let mut cluster = build_cluster(12, spare_count, 12 / copy_count);
        cluster.copy_count = copy_count;
        for initial_member in &mut cluster.initial_members {
            initial_member.zone = (initial_member.id.0 / 2 % 3).to_string().parse().ok();
        }
        Model::from_cluster(&cluster, Settings::default())
    })
}

fn are_zones_distinct(view: &ClusterView) -> bool {
    let replicas = view.partitions.iter().map(|partition| &partition.replicas);
    let holders = view.workers.iter().map(|worker| &worker.checkpoint_holders);
    (replicas.chain(holders).chain([&view.metadata_replicas])).all(|nodes| {
        BTreeSet::from_iter(nodes.iter().map(|node| &view.nodes[node].zone)).len() == nodes.len()
    })
}

#[test]
fn initial_placement_on_the_fastest_machines_separates_zones() {
    for mut model in create_models() {
        assert!(are_zones_distinct(&model.view));
        model.awaits_load = true;
        let measure =
            |&node: &NodeId| (node, Duration::from_millis(10 + u64::from(node.0 * 7 % 11)));
        model.reference_times = model.view.nodes.keys().map(measure).collect();
        model.run_for_seconds(1);
        assert!(are_zones_distinct(&model.view));
    }
}

#[test]
fn zones_are_separate_again_after_the_loss_of_a_node_or_the_return_of_a_zone() {
    for mut model in create_models() {
        model.run_until_healed();
        model.stopped_nodes.insert(NodeId(2));
        model.run_until_healed();
        model.run_until(|model| are_zones_distinct(&model.view));

        let nodes = model.view.nodes.keys().copied();
        model.stopped_nodes = nodes.filter(|node| node.0 / 2 % 3 == 1).collect();
        model.run_until_healed();
        model.stopped_nodes.clear();
        model.run_for_seconds(60);
        assert!(are_zones_distinct(&model.view), "{:?}", model.view.workers);
        assert_eq!(model.view.generation, 0);

        let (workers, partitions) = (model.view.workers.clone(), model.view.partitions.clone());
        model.run_for_seconds(11);
        assert_eq!(
            (workers, partitions),
            (model.view.workers, model.view.partitions)
        );
    }
}
