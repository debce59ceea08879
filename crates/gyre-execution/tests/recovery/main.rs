//! Recovery scenarios for the Worker and Store services.

mod cluster;
mod comparisons;
mod copies;
mod job;
mod job_failures;
mod long_replays;

use std::path::{Path, PathBuf};
use std::time::Duration;

use cluster::Cluster;
use gyre_dataflow::QueryError;
use gyre_fs::FileSystem;
use gyre_protocol::control::NodeState;
use gyre_protocol::{Address, NodeId, RequestId, Settings};
use job::Workload;
use rand::Rng;

const SMALL: Workload = Workload {
    key_count: 500,
    updates_per_epoch: 20,
    max_value_length: 6,
};

/// Batches exceed a message, and the resent ones exceed a subscription's window.
const LARGE: Workload = Workload {
    key_count: 300,
    updates_per_epoch: 60,
    max_value_length: 60_000,
};

fn create_cluster(worker_count: usize, workload: Workload, seed: u64) -> Cluster {
    let settings = Settings {
        stop_on_job_failure: true,
        shared_tick: seed.is_multiple_of(2),
        max_pipelined_peers: 0,
        max_epochs_in_flight: 1 + seed as usize % 7,
        max_resident_batch_bytes: 1000,
        checkpoint_scrub_interval: Duration::from_secs(5),
        ..Settings::default()
    };
    Cluster::new(worker_count, workload, settings, seed)
}

/// Crashes the primary of `worker` and moves the worker to `target`.
fn fail_over(cluster: &mut Cluster, worker: usize, target: NodeId) {
    let failed = cluster.view.workers[worker].primary;
    cluster.crash_node(failed);
    cluster.view.workers[worker].primary = target;
    let live: Vec<_> = cluster
        .view
        .nodes
        .keys()
        .filter(|&&n| cluster.view.is_live(n))
        .copied()
        .collect();
    for placement in &mut cluster.view.workers {
        if placement.checkpoint_holders.contains(&failed) {
            let second = *live
                .iter()
                .find(|&&node| node != placement.primary)
                .unwrap();
            placement.checkpoint_holders = vec![placement.primary, second];
        }
    }
    cluster.publish_view();
}

fn restart_node(cluster: &mut Cluster, node: NodeId) {
    cluster.crash_node(node);
    cluster.set_node_state(node, NodeState::Up);
    cluster.publish_view();
}

fn list_runs(cluster: &Cluster, node: usize, worker: usize) -> Vec<PathBuf> {
    let directory = Path::new("checkpoints")
        .join(cluster.view.generation.to_string())
        .join(worker.to_string());
    let names = cluster.disks[node].list_directory(&directory).unwrap();
    names.into_iter().map(|name| directory.join(name)).collect()
}

fn corrupt_run(cluster: &mut Cluster, node: usize, path: &Path) {
    let file = cluster.disks[node].open_file(path).unwrap();
    let offset = cluster.random.random_range(0..file.get_length().unwrap());
    file.write_all_at(&[!file.read_range(offset, 1).unwrap()[0]], offset)
        .unwrap();
    file.sync().unwrap();
}

#[test]
fn failover_restores_only_the_failed_worker() {
    for seed in 0..20 {
        let mut cluster = create_cluster(4, SMALL, seed);
        cluster.commit_epochs(11);
        cluster.epoch_count += 9;
        (0..seed * 20).for_each(|_| cluster.run_step());
        fail_over(&mut cluster, seed as usize % 3, NodeId(4));
        cluster.commit_epochs(10);

        assert!(cluster.get_metric(4, "worker_restored_bytes") > 0);
        assert!((0..4).all(|node| cluster.get_metric(node, "worker_restored_bytes") == 0));
    }
}

#[test]
fn checkpoints_are_copied_between_stores_that_answer_slowly() {
    for (source_ms, holder_ms) in [(3000, 3000), (2500, 3500), (3500, 2500), (5000, 10)] {
        let mut cluster = create_cluster(1, SMALL, 0);
        cluster.commit_epochs(1);
        let poll_times = [source_ms, holder_ms].map(Duration::from_millis);
        cluster.store_poll_times = (0..).map(NodeId).zip(poll_times).collect();
        cluster.commit_epochs(8);
    }
}

#[test]
fn epochs_wait_for_a_slow_store_only_without_spare_memory_or_after_many_checkpoints() {
    // Returns the checkpoint intervals that complete while the store saves nothing.
    let count_intervals = |memory_percent| {
        cluster::MEMORY_PERCENT.set(Some(memory_percent));
        let mut cluster = create_cluster(1, SMALL, 0);
        cluster.commit_epochs(1);
        (cluster.store_poll_times).insert(NodeId(0), Duration::from_secs(60));
        cluster.epoch_count += 30 * cluster::CHECKPOINT_INTERVAL;
        cluster.run_for(Duration::from_secs(30));
        let interval_count = cluster.outputs.len() as u64 / cluster::CHECKPOINT_INTERVAL;
        cluster.store_poll_times.clear();
        cluster.commit_epochs(1);
        interval_count
    };
    // Input that was granted before the limit was reached can span one more interval.
    let counts = [49, 50].map(count_intervals);
    assert!(matches!(counts, [16..=17, 2..=3]), "{counts:?}");
}

#[test]
fn replay_exceeds_the_window_and_reads_spilled_batches() {
    for seed in [5, 6] {
        let mut cluster = create_cluster(2, LARGE, seed);
        // A holder that is down prevents commits, so the replay starts at epoch 0.
        cluster.crash_node(NodeId(2));
        cluster.complete_epochs(12);
        cluster.run_for(Duration::from_secs(1));
        assert!(cluster.get_metric(0, "worker_spilled_batch_bytes") > 8 << 20);

        cluster.set_node_state(NodeId(2), NodeState::Up);
        fail_over(&mut cluster, 1, NodeId(2));
        cluster.commit_epochs(5);
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(cluster.get_metric(0, "worker_spilled_batch_bytes"), 0);
    }
}

#[test]
fn random_restarts_and_disconnections_preserve_outputs() {
    for seed in 0..150 {
        let worker_count = [1, 2, 3, 4, 6, 9][seed as usize % 6];
        let mut cluster = create_cluster(worker_count, SMALL, seed);
        for _ in 0..25 {
            cluster.epoch_count += cluster.random.random_range(0..4);
            let step_count = cluster.random.random_range(0..60 * worker_count);
            (0..step_count).for_each(|_| cluster.run_step());
            let [first, second] =
                [(); 2].map(|()| NodeId(cluster.random.random_range(0..=worker_count as u32)));
            match cluster.random.random_range(0..8) {
                0 => (0..=worker_count as u32)
                    .for_each(|node| restart_node(&mut cluster, NodeId(node))),
                1..4 => restart_node(&mut cluster, first),
                _ if first != second => cluster.disconnect_nodes(first, second),
                _ => {}
            }
        }
        cluster.commit_epochs(6);
    }
}

#[test]
fn successor_keeps_up_beside_two_copies() {
    let mut cluster = Cluster::with_copies(2, 2, 1, SMALL, Settings::default(), 0);
    let successor = NodeId(4);
    cluster.commit_epochs(6);
    cluster.view.workers[0].successor = Some(successor);
    cluster.view.workers[0].checkpoint_holders.push(successor);
    cluster.publish_view();
    cluster.commit_epochs(8);
    cluster.view.workers[0].copy = cluster.view.workers[0].successor.take();
    cluster.publish_view();
    cluster.crash_node(cluster.view.workers[0].primary);
    cluster.complete_epochs(5);
    assert_eq!(cluster.get_metric(successor.0, "worker_restores"), 1);
}

#[test]
fn copy_masks_a_failed_primary_without_a_new_placement() {
    for seed in 0..10 {
        let mut cluster = create_cluster(3, SMALL, seed);
        cluster.commit_epochs(6);
        cluster.view.workers[0].copy = Some(NodeId(3));
        cluster.view.workers[0].checkpoint_holders.push(NodeId(3));
        cluster.publish_view();
        cluster.commit_epochs(8);

        cluster.crash_node(NodeId(0));
        cluster.complete_epochs(5);

        cluster.view.workers[0].primary = NodeId(3);
        cluster.view.workers[0].copy = None;
        cluster.view.workers[0].checkpoint_holders = vec![NodeId(3), NodeId(1)];
        cluster.publish_view();
        cluster.commit_epochs(8);
        assert_eq!(cluster.get_metric(3, "worker_restores"), 1);
    }
}

#[test]
#[should_panic(expected = "operator replace is nondeterministic")]
fn copy_that_differs_is_reported_with_the_operator_name() {
    let mut cluster = create_cluster(3, SMALL, 3);
    cluster.job.bias = 1;
    cluster.view.workers[1].copy = Some(NodeId(3));
    cluster.publish_view();
    cluster.complete_epochs(20);
}

#[test]
fn corrupt_run_is_repaired_from_the_other_holder() {
    for seed in 0..30 {
        let mut cluster = create_cluster(2, SMALL, seed);
        cluster.commit_epochs(10);
        let node = seed as usize % 2;
        let runs = list_runs(&cluster, node, 0);
        corrupt_run(&mut cluster, node, &runs[seed as usize % runs.len()]);
        match seed % 3 {
            0 => cluster.run_for(Duration::from_secs(7)),
            1 => restart_node(&mut cluster, NodeId(node as u32)),
            _ => {}
        }
        cluster.commit_epochs(20);
        assert_eq!(
            cluster.get_metric(node as u32, "checkpoint_corrupt_runs"),
            1,
            "seed {seed}"
        );

        restart_node(&mut cluster, NodeId(0));
        cluster.commit_epochs(5);
    }
}

#[test]
fn restore_skips_a_holder_whose_copy_is_corrupt() {
    let mut cluster = create_cluster(2, SMALL, 0);
    cluster.commit_epochs(6);
    cluster.run_for(Duration::from_secs(1));
    // Node 0 is the first holder that node 2 asks.
    let runs = list_runs(&cluster, 0, 0);
    corrupt_run(&mut cluster, 0, &runs[0]);
    cluster.view.workers[0].primary = NodeId(2);
    cluster.view.workers[0].checkpoint_holders = vec![NodeId(2), NodeId(1)];
    cluster.publish_view();
    cluster.commit_epochs(6);
    assert_eq!(cluster.get_metric(0, "checkpoint_corrupt_runs"), 1);
}

#[test]
fn new_generation_replays_the_whole_log() {
    let mut cluster = create_cluster(3, SMALL, 0);
    cluster.commit_epochs(10);
    cluster.view.generation += 1;
    cluster.view.committed_checkpoint = None;
    cluster.publish_view();
    cluster.commit_epochs(5);
    assert_eq!(
        cluster.disks[0]
            .list_directory(Path::new("checkpoints"))
            .unwrap(),
        ["1"]
    );
}

#[test]
fn only_changes_are_replicated_and_old_runs_are_removed() {
    let mut cluster = create_cluster(1, SMALL, 0);
    for _ in 0..100 {
        cluster.commit_epochs(4);
    }
    cluster.run_for(Duration::from_secs(1));
    assert!(cluster.get_metric(1, "checkpoint_compacted_bytes") > 0);
    let saved_bytes = cluster.get_metric(0, "checkpoint_saved_bytes");
    assert_eq!(
        cluster.get_metric(1, "checkpoint_downloaded_bytes"),
        saved_bytes
    );
    assert!((0..2).all(|node| list_runs(&cluster, node, 0).len() < 4));
}

#[test]
fn download_continues_after_each_disconnection() {
    let mut cluster = create_cluster(2, LARGE, 0);
    cluster.commit_epochs(1);
    cluster.view.workers[0].checkpoint_holders = vec![NodeId(0), NodeId(2)];
    cluster.publish_view();
    let get_written_bytes = |cluster: &Cluster| cluster.disks[2].statistics().written_bytes;
    let initial_bytes = get_written_bytes(&cluster);
    let mut disconnection_count = 0;
    while !cluster.is_stored(NodeId(2), 0, 0) {
        let previous_bytes = get_written_bytes(&cluster);
        cluster.run_until(|cluster| {
            get_written_bytes(cluster) > previous_bytes || cluster.is_stored(NodeId(2), 0, 0)
        });
        (0..2).for_each(|node| cluster.disconnect_nodes(NodeId(node), NodeId(2)));
        disconnection_count += 1;
        assert!(disconnection_count < 100);
    }
    assert!(disconnection_count > 2);
    let run_bytes = cluster.get_metric(0, "checkpoint_saved_bytes");
    assert_eq!(get_written_bytes(&cluster) - initial_bytes, run_bytes);
}

#[test]
fn former_holder_removes_its_runs() {
    let mut cluster = create_cluster(2, SMALL, 0);
    cluster.commit_epochs(6);
    cluster.view.workers[0].checkpoint_holders = vec![NodeId(0), NodeId(2)];
    cluster.publish_view();
    cluster.commit_epochs(6);
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(list_runs(&cluster, 1, 0), [] as [PathBuf; 0]);
}

#[test]
fn full_disk_delays_checkpoints_until_space_returns() {
    let mut cluster = create_cluster(2, SMALL, 0);
    cluster.commit_epochs(6);
    cluster.disks[0].set_capacity(0);
    cluster.epoch_count += 40;
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.view.checkpoint_epoch(), Some(4));
    assert!(cluster.get_metric(0, "worker_retired_epochs") < 20);
    let explanation = cluster.wait_explanations[&0].as_ref().unwrap();
    assert!(explanation.contains("disk is full"), "{explanation}");

    cluster.disks[0].set_capacity(1 << 40);
    cluster.commit_epochs(0);
}

#[test]
fn checkpoints_leave_space_for_the_logs() {
    let mut cluster = create_cluster(2, LARGE, 0);
    let reserved_bytes =
        gyre_protocol::WriteClass::Checkpoint.get_min_reserve(&Settings::default());
    cluster.disks[1].set_capacity(reserved_bytes + (12 << 20));
    cluster.epoch_count += 20;
    cluster.run_for(Duration::from_secs(3));
    assert!(cluster.view.checkpoint_epoch() < Some(16));

    cluster.disks[1].check_free_space(reserved_bytes).unwrap();
}

/// Keeps the first checkpoint from committing, as a bulk load does, while `short_nodes` cannot spill.
fn run_out_of_space(seed: u64, short_nodes: &[usize]) -> Cluster {
    let mut cluster = create_cluster(4, LARGE, seed);
    for &node in short_nodes {
        cluster.disks[node].set_capacity(Settings::default().min_free_disk_bytes);
    }
    cluster.crash_node(NodeId(4));
    cluster.complete_epochs(12);
    cluster.run_for(Duration::from_secs(1));
    for &node in short_nodes {
        assert_eq!(
            cluster.get_metric(node as u32, "worker_spilled_batch_bytes"),
            0
        );
    }
    cluster
}

#[test]
fn workers_with_short_disks_do_not_restart_with_a_failed_neighbor() {
    for (seed, short_nodes) in [(0, &[0, 1, 2, 3][..]), (1, &[0]), (2, &[0, 3]), (3, &[1])] {
        let mut cluster = run_out_of_space(seed, short_nodes);
        restart_node(&mut cluster, NodeId(1));
        cluster.complete_epochs(2);
        cluster.run_for(Duration::from_secs(1));
        for node in [0, 2, 3] {
            assert_eq!(
                cluster.get_metric(node, "worker_retired_epochs"),
                14,
                "node {node}"
            );
        }
        restart_node(&mut cluster, NodeId(4));
        cluster.commit_epochs(1);
    }
}

#[test]
fn recovery_is_confined_after_the_first_checkpoint_on_short_disks() {
    let mut cluster = run_out_of_space(0, &[0, 1, 2, 3]);
    restart_node(&mut cluster, NodeId(4));
    cluster.commit_epochs(1);
    restart_node(&mut cluster, NodeId(1));
    cluster.commit_epochs(4);
    assert_eq!(
        [0, 1, 2, 3].map(|node| cluster.get_metric(node, "worker_restores")),
        [0, 1, 0, 0]
    );
}

#[test]
fn workers_that_pause_with_unspilled_batches_resume_once_the_disks_have_space() {
    let mut cluster = run_out_of_space(0, &[0, 1, 2, 3]);
    assert!(cluster.get_metric(0, "worker_resident_batch_bytes") > 4 << 20);
    cluster::MEMORY_PERCENT.set(Some(87));
    cluster.epoch_count += 1;
    cluster.run_for(Duration::from_secs(2));
    cluster.epoch_count += 1;
    cluster.run_for(Duration::from_secs(2));
    assert!(!cluster.outputs.contains_key(&13));

    cluster
        .disks
        .iter()
        .for_each(|it| it.set_capacity(u64::MAX));
    cluster.complete_epochs(1);
    cluster.run_for(Duration::from_secs(1));
    assert!(cluster.get_metric(0, "worker_resident_batch_bytes") <= 1000);
}

#[test]
fn paused_workers_spill_until_only_min_free_disk_bytes_are_left() {
    let mut cluster = run_out_of_space(0, &[0, 1, 2, 3]);
    let capacity_bytes = Settings::default().min_free_disk_bytes / 4 * 7;
    (cluster.disks.iter()).for_each(|it| it.set_capacity(capacity_bytes));
    cluster.run_for(Duration::from_secs(1));
    assert!(cluster.get_metric(0, "worker_resident_batch_bytes") > 4 << 20);
    cluster::MEMORY_PERCENT.set(Some(87));
    cluster.complete_epochs(3);
    cluster.run_until(|cluster| cluster.get_metric(0, "worker_resident_batch_bytes") < 4 << 20);
}

#[test]
fn spilled_batches_give_way_to_a_checkpoint() {
    let mut cluster = create_cluster(2, LARGE, 0);
    cluster.crash_node(NodeId(2));
    cluster.complete_epochs(48);
    cluster.run_for(Duration::from_secs(1));
    let used_bytes = cluster.disks[0].count_used_bytes();
    cluster.disks[0].set_capacity(
        used_bytes + gyre_protocol::WriteClass::Checkpoint.get_min_reserve(&Settings::default()),
    );
    cluster.complete_epochs(1);
    cluster.run_until(|cluster| cluster.is_stored(NodeId(0), 0, 48));

    cluster.disks[0].set_capacity(u64::MAX);
    restart_node(&mut cluster, NodeId(1));
    cluster.complete_epochs(1);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.get_metric(0, "worker_retired_epochs"), 50);
}

#[test]
fn queries_wait_for_their_epoch_or_time_out() {
    let mut cluster = create_cluster(2, SMALL, 0);
    cluster.commit_epochs(7);
    restart_node(&mut cluster, NodeId(1));
    let worker = Address::worker(NodeId(1), 0, 1);
    cluster.send_query(worker, 0, Some(6));
    cluster.send_query(worker, 1, Some(7));
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.replies, [(RequestId(0), Ok(vec![7]))]);

    cluster.run_for(Duration::from_secs(5));
    assert!(matches!(
        cluster.replies[1],
        (RequestId(1), Err(QueryError::Unavailable(_)))
    ));
}

#[test]
fn idle_cluster_sends_nothing() {
    let mut cluster = create_cluster(4, SMALL, 0);
    cluster.commit_epochs(7);
    cluster.run_for(Duration::from_secs(1));
    let write_count = cluster.write_count;
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.write_count, write_count);
}
