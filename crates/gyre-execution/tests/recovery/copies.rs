//! The exchange between workers that each have two copies.

use std::time::Duration;

use gyre_protocol::{NodeId, Settings};

use crate::SMALL;
use crate::cluster::Cluster;

const WORKER_COUNT: usize = 4;

fn create_cluster(copy_count: usize, seed: u64) -> Cluster {
    Cluster::with_copies(
        WORKER_COUNT,
        copy_count,
        1,
        SMALL,
        Settings::default(),
        seed,
    )
}

#[test]
fn payload_crosses_the_network_at_most_once_per_copy() {
    let [single_bytes, double_bytes] = [1, 2].map(|copy_count| {
        let mut cluster = create_cluster(copy_count, 0);
        cluster.commit_epochs(20);
        let nodes = 0..=WORKER_COUNT as u32;
        (nodes.map(|node| cluster.get_metric(node, "worker_sent_bytes"))).sum::<u64>()
    });
    assert!(
        (single_bytes + 1..=2 * single_bytes).contains(&double_bytes),
        "{double_bytes} bytes with two copies, and {single_bytes} with one"
    );
}

#[test]
fn frozen_node_with_a_primary_and_a_copy_delays_completion_by_one_timeout() {
    for seed in 0..12 {
        let mut cluster = create_cluster(2, seed);
        cluster.commit_epochs(6);
        cluster.silent_node = Some(NodeId(1 + seed as u32 % 3));
        let start_time = cluster.now;
        (0..10).for_each(|_| cluster.complete_epochs(1));
        let delay = cluster.now - start_time;
        assert!(
            delay <= Duration::from_millis(100),
            "seed {seed}: {delay:?}"
        );
    }
}
