//! A new copy that is supplied by the worker's mirror.

use std::time::Duration;

use gyre_service::{NodeId, Settings};

use crate::cluster::Cluster;
use crate::{SMALL, corrupt_run, list_runs};

const PRIMARY: NodeId = NodeId(0);
const COPY: NodeId = NodeId(1);
const MIRROR: NodeId = NodeId(2);
const SUCCESSOR: NodeId = NodeId(3);

/// Returns a cluster in which worker 0 has two copies and a mirror, and has merged runs.
fn create_mirrored_cluster(seed: u64) -> Cluster {
    let settings = Settings {
        stop_on_job_failure: true,
        min_mirrored_bytes: 1,
        ..Settings::default()
    };
    let mut cluster = Cluster::with_copies(1, 2, 2, SMALL, settings, seed);
    cluster.commit_epochs(6);
    cluster.view.workers[0].mirror = Some(MIRROR);
    cluster.publish_view();
    (0..10).for_each(|_| cluster.commit_epochs(4));
    cluster.run_for(Duration::from_secs(2));
    cluster
}

/// Replaces `failed`, and returns the bytes that the twin and the mirror have sent for that.
fn replace_copy(cluster: &mut Cluster, failed: NodeId) -> [u64; 2] {
    let twin = cluster.view.workers[0].find_twin(failed).unwrap();
    cluster.crash_node(failed);
    let placement = &mut cluster.view.workers[0];
    (placement.primary, placement.copy) = (twin, None);
    placement.checkpoint_holders = vec![twin, SUCCESSOR];
    cluster.publish_view();
    let epoch = cluster.view.checkpoint_epoch().unwrap();
    cluster.run_until(|cluster| cluster.is_stored(SUCCESSOR, 0, epoch));
    let byte_counts = [twin, MIRROR].map(|node| cluster.count_chunk_bytes(node, SUCCESSOR));

    cluster.view.workers[0].copy = Some(SUCCESSOR);
    cluster.publish_view();
    cluster.commit_epochs(8);
    cluster.crash_node(twin);
    cluster.complete_epochs(4);
    byte_counts
}

#[test]
fn current_mirror_supplies_the_whole_checkpoint_whichever_copy_fails() {
    for seed in 0..10 {
        let mut cluster = create_mirrored_cluster(seed);
        assert!(list_runs(&cluster, MIRROR.0 as usize, 0).len() < 4);
        let failed = [PRIMARY, COPY][seed as usize % 2];
        let [twin_bytes, mirror_bytes] = replace_copy(&mut cluster, failed);
        assert!(twin_bytes == 0 && mirror_bytes > 0, "seed {seed}");
    }
}

#[test]
fn stalled_mirror_delays_no_commit_and_the_twin_supplies_only_what_it_lacks() {
    for seed in 0..10 {
        let mut cluster = create_mirrored_cluster(seed);
        cluster.disks[MIRROR.0 as usize].set_capacity(0);
        let initial_bytes = cluster.get_metric(PRIMARY.0, "checkpoint_saved_bytes");
        (0..10).for_each(|_| cluster.commit_epochs(4));
        let missing_bytes = cluster.get_metric(PRIMARY.0, "checkpoint_saved_bytes") - initial_bytes;
        assert_eq!(replace_copy(&mut cluster, COPY)[0], missing_bytes);
    }
}

#[test]
fn twin_supplies_the_checkpoint_if_the_mirror_is_corrupt_or_silent() {
    for seed in 0..10 {
        let mut cluster = create_mirrored_cluster(seed);
        let index = MIRROR.0 as usize;
        match seed % 2 {
            0 => (list_runs(&cluster, index, 0).iter())
                .for_each(|run| corrupt_run(&mut cluster, index, run)),
            _ => cluster.silent_node = Some(MIRROR),
        }
        assert!(replace_copy(&mut cluster, COPY)[0] > 0, "seed {seed}");
    }
}

#[test]
fn lone_copy_sends_no_whole_checkpoint_to_a_mirror() {
    let mut cluster = create_mirrored_cluster(0);
    let new_mirror = NodeId(3);
    let placement = &mut cluster.view.workers[0];
    (placement.copy, placement.mirror) = (None, Some(new_mirror));
    cluster.publish_view();
    cluster.commit_epochs(8);
    assert_eq!(cluster.count_chunk_bytes(PRIMARY, new_mirror), 0);

    cluster.view.workers[0].copy = Some(COPY);
    cluster.publish_view();
    cluster.commit_epochs(8);
    cluster.run_until(|it| it.is_stored(new_mirror, 0, it.view.checkpoint_epoch().unwrap()));
}
