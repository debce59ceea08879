//! Random faults on a cluster that is large enough for the tree to have inner nodes.

use std::time::Duration;

use gyre_protocol::NodeId;
use gyre_protocol::control::ControlReply;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::LATEST;
use super::cluster::{Cluster, build_summary};

const CLUSTER_SIZE: u32 = 40;

/// Returns a node, preferring the metadata replicas and the inner nodes, which have the low ids.
fn draw_node(random: &mut SmallRng) -> NodeId {
    let bound = if random.random_bool(0.6) {
        6
    } else {
        CLUSTER_SIZE
    };
    NodeId(random.random_range(0..bound))
}

fn inject_fault(cluster: &mut Cluster, random: &mut SmallRng) {
    let (node, other) = (draw_node(random), draw_node(random));
    match random.random_range(0..8) {
        0 | 1 if node != other => drop(cluster.network.blocked_links.insert((node, other))),
        2 => cluster.isolate_node(node),
        3 | 4 => cluster.cut_power(node),
        5 | 6 => repair_cluster(cluster),
        _ => cluster.refuses_connections ^= true,
    }
}

fn repair_cluster(cluster: &mut Cluster) {
    cluster.network.blocked_links.clear();
    for node in (0..CLUSTER_SIZE).map(NodeId) {
        if !cluster.processes.contains_key(&node) {
            cluster.start_node(node);
        }
    }
}

#[test]
fn latest_is_never_stale_and_the_cluster_recovers() {
    for seed in 0..8 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut cluster = Cluster::start(CLUSTER_SIZE);
        let mut announced_epoch = 0;
        for _ in 0..40 {
            inject_fault(&mut cluster, random);
            cluster.offer_summary(draw_node(random), build_summary(announced_epoch + 1, 1));
            cluster.run_for(Duration::from_millis(1 << random.random_range(1..12)));
            let epochs = cluster
                .processes
                .values()
                .filter_map(|process| process.complete_epoch);
            announced_epoch = epochs.fold(announced_epoch, u64::max);

            let node = draw_node(random);
            if cluster.processes.contains_key(&node)
                && let Ok(ControlReply::Latest(summary)) = cluster.call(node, LATEST)
            {
                let epoch = summary.map(|summary| summary.epoch);
                assert!(
                    epoch >= Some(announced_epoch),
                    "seed {seed}: node {node} returned {epoch:?} after {announced_epoch}"
                );
                announced_epoch = epoch.unwrap();
            }
        }
        repair_cluster(&mut cluster);
        cluster.offer_summary(NodeId(0), build_summary(announced_epoch + 1, 1));
        cluster.run_until_announced(announced_epoch + 1);
        cluster.run_until(|cluster| {
            (0..CLUSTER_SIZE).all(|node| {
                cluster
                    .get_view(NodeId(node))
                    .nodes
                    .values()
                    .all(|info| info.state.is_live())
            })
        });
    }
}
