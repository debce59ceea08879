//! The disk space and the time that a recomputation needs.

use std::time::Duration;

use gyre_fs::FileSystem;
use gyre_protocol::{NodeId, Settings};

use crate::cluster::{CHECKPOINT_INTERVAL, Cluster};
use crate::job::Workload;
use crate::{LARGE, list_runs};

const IDLE: Workload = Workload {
    key_count: 1,
    updates_per_epoch: 1,
    max_value_length: 1,
};

const CHECKPOINT_COUNT: u64 = 600;

#[test]
fn holder_copies_short_runs_without_a_pause_for_each() {
    let mut cluster = Cluster::new(1, IDLE, Settings::default(), 0);
    let last_epoch = CHECKPOINT_COUNT * CHECKPOINT_INTERVAL;
    cluster.epoch_count = last_epoch + 1;
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.view.checkpoint_epoch(), Some(last_epoch));
}

#[test]
fn replay_keeps_a_bounded_number_of_runs_beside_a_slow_holder() {
    let mut cluster = Cluster::new(1, IDLE, Settings::default(), 0);
    (cluster.store_poll_times).insert(NodeId(1), Duration::from_millis(10));
    let last_epoch = CHECKPOINT_COUNT * CHECKPOINT_INTERVAL;
    cluster.epoch_count = last_epoch + 1;
    while cluster.view.checkpoint_epoch() < Some(last_epoch) {
        let epoch = cluster.view.checkpoint_epoch();
        cluster.run_until(|cluster| cluster.view.checkpoint_epoch() > epoch);
        let run_count = list_runs(&cluster, 0, 0).len();
        assert!(run_count < 250, "{run_count} runs after epoch {epoch:?}");
    }
}

#[test]
fn former_generation_makes_space_for_the_first_new_checkpoint() {
    let settings = Settings {
        min_free_disk_bytes: 0,
        ..Settings::default()
    };
    let mut cluster = Cluster::new(1, LARGE, settings, 0);
    cluster.commit_epochs(1);
    for disk in &cluster.disks {
        let space = disk.get_disk_space().unwrap();
        disk.set_capacity((space.total_bytes - space.available_bytes) * 14 / 10);
    }
    cluster.view.generation += 1;
    cluster.view.committed_checkpoint = None;
    cluster.publish_view();
    cluster.commit_epochs(0);
}

/// Node 0 misses the views of the recomputation, so its instance outlives that generation.
#[test]
fn generation_resumes_from_a_checkpoint_before_the_released_batches() {
    let mut cluster = crate::create_cluster(2, crate::SMALL, 0);
    cluster.commit_epochs(5);
    cluster.run_for(Duration::from_secs(1));
    let older_checkpoint = cluster.view.committed_checkpoint.clone();
    let images = [1, 2].map(|node| (node, cluster.disks[node].capture_image()));
    cluster.commit_epochs(8);
    cluster.run_for(Duration::from_secs(1));

    for (node, image) in images {
        cluster.crash_node(NodeId(node as u32));
        cluster.disks[node].restore_image(&image);
        cluster.set_node_state(NodeId(node as u32), gyre_protocol::control::NodeState::Up);
    }
    cluster.view.committed_checkpoint = older_checkpoint;
    cluster.publish_view();
    cluster.commit_epochs(4);
}
