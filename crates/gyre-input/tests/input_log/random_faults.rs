//! Seeded fault schedules under load. `GYRE_LOG_SEEDS=FROM..TO` selects other seeds.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use gyre_fs::DiskImage;
use gyre_protocol::control::NodeState;
use gyre_protocol::{NodeId, Settings};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::cluster::Cluster;
use crate::workload::Workload;

/// Injects a fault that leaves all synced data intact. Any number of these may overlap.
fn inject_transient_fault(cluster: &mut Cluster) {
    let node_count = cluster.nodes.len();
    let [node, peer] = [(); 2].map(|()| cluster.random.random_range(0..node_count));
    match cluster.random.random_range(0..15) {
        0 => cluster.crash_node(node),
        1 => cluster.stop_node(node, true),
        2 => cluster.start_node(node),
        3 => cluster.nodes[node].is_paused ^= true,
        4 => cluster.isolate_node(node),
        5 => cluster.block_links((0..node_count).map(|peer| (peer, node))),
        6 => cluster.block_links([(node, peer)]),
        7 => cluster.network.blocked_links.clear(),
        8 => cluster.break_connection(node, peer),
        9 => cluster.nodes[node]
            .disk
            .fail_after_mutations(cluster.random.random_range(0..40)),
        10 => cluster.nodes[node].disk.fail_next_sync(),
        11 => {
            let offset = cluster.random.random_range(0..1 << 30);
            cluster.clock.set_wall_offset(Duration::from_millis(offset));
        }
        12 => {
            let info = cluster.view.nodes.get_mut(&NodeId(node as u32)).unwrap();
            info.state = NodeState::Down;
            cluster.publish_view_to(0..peer);
        }
        13 => cluster.nodes[node].disk.set_capacity(0),
        _ => move_replicas(cluster, NodeId(node as u32)),
    }
}

/// Makes `node` a replica of about half of the partitions, and picks new leaders for them.
fn move_replicas(cluster: &mut Cluster, node: NodeId) {
    for placement in &mut cluster.view.partitions {
        if cluster.random.random_bool(0.5) {
            if !placement.replicas.contains(&node) {
                let index = cluster.random.random_range(0..placement.replicas.len());
                placement.replicas[index] = node;
            }
            placement.preferred_leader = *placement.replicas.choose(&mut cluster.random).unwrap();
        }
    }
    cluster.publish_view();
}

fn heal_cluster(cluster: &mut Cluster, workload: &mut Workload) {
    cluster.network.blocked_links.clear();
    cluster
        .view
        .nodes
        .values_mut()
        .for_each(|info| info.state = NodeState::Up);
    cluster.publish_view();
    for _ in 0..30 {
        for node in 0..cluster.nodes.len() {
            cluster.nodes[node].is_paused = false;
            cluster.nodes[node].disk.set_capacity(1 << 40);
            if !cluster.is_running(node) {
                cluster.crash_node(node);
                cluster.start_node(node);
            }
        }
        // This is long enough for the leaders' reports to reflect the last fault.
        workload.run_for(cluster, 1500);
        if cluster.is_healthy() && (0..cluster.nodes.len()).all(|node| cluster.is_running(node)) {
            return;
        }
    }
    cluster.run_until("the cluster to heal", Cluster::is_healthy);
}

pub fn run_schedule(seed: u64) {
    let settings = Settings {
        epoch_interval: Duration::from_millis(if seed % 4 == 3 { 0 } else { 100 }),
        max_pending_bytes: 400_000,
        archive_url: (if seed % 5 < 2 { "memory" } else { "" }).into(),
        archive_object_bytes: 100_000,
        ..Settings::default()
    };
    let node_count = 3 + (seed % 3) as usize;
    let mut cluster = Cluster::start(seed, node_count, 4, settings);
    let mut workload = Workload::new(&cluster);
    let mut old_images = vec![vec![DiskImage::default()]; node_count];
    for _ in 0..5 {
        // Only one disk per round loses synced data, as the fault model allows.
        let victim = cluster.random.random_range(0..node_count);
        for _ in 0..cluster.random.random_range(1..12) {
            match cluster.random.random_range(0..10) {
                0 | 1 => {
                    cluster.stop_node(victim, false);
                    let image = old_images[victim].choose(&mut cluster.random).unwrap();
                    cluster.nodes[victim].disk.restore_image(image);
                    cluster.start_node(victim);
                }
                2 => old_images[victim].push(cluster.nodes[victim].disk.capture_image()),
                3 if cluster.random.random_bool(0.3) => {
                    for node in 0..node_count {
                        cluster.crash_node(node);
                    }
                    (0..node_count).for_each(|node| cluster.start_node(node));
                }
                4 => {
                    cluster.crash_node(victim);
                    let name = ["log", "log/wal-0", "log/wal-1"]
                        .choose(&mut cluster.random)
                        .unwrap();
                    cluster.nodes[victim]
                        .disk
                        .corrupt_random_file(Path::new(name));
                    cluster.start_node(victim);
                }
                _ => inject_transient_fault(&mut cluster),
            }
            if let Some(epoch) = cluster
                .complete_epoch()
                .filter(|_| cluster.archive.is_some())
            {
                cluster.commit_checkpoint(epoch);
            }
            let max_pause = *[5, 100, 1500].choose(&mut cluster.random).unwrap();
            let pause = cluster.random.random_range(0..max_pause);
            workload.run_for(&mut cluster, pause);
        }
        heal_cluster(&mut cluster, &mut workload);
    }
    workload.check_log(&mut cluster);
    assert!(workload.count_acknowledged_batches() > 200);
}

#[test]
fn log_keeps_its_promises_under_random_faults() {
    run_seeds(0..48, run_schedule);
}

/// Runs a schedule for each of `default_seeds`, or of those in `GYRE_LOG_SEEDS`.
pub fn run_seeds(default_seeds: Range<u64>, run_schedule: fn(u64)) {
    let seeds = std::env::var("GYRE_LOG_SEEDS").map_or(default_seeds, |range| {
        let (from, to) = range
            .split_once("..")
            .expect("GYRE_LOG_SEEDS must be FROM..TO");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let failed_seeds: Vec<u64> = seeds
        .filter(|&seed| {
            std::panic::catch_unwind(|| run_schedule(seed))
                .inspect_err(|_| eprintln!("seed {seed} failed"))
                .is_err()
        })
        .collect();
    assert_eq!(failed_seeds, [0; 0]);
}
