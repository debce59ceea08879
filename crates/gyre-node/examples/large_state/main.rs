//! Measures the checkpoint cost and recovery time of a job with a large state.
//!
//! It runs one node per worker and one spare in this process, connected by loopback TCP. After a
//! steady phase it stops the last worker's node and deletes its disk, waits until the cluster has
//! healed, and verifies every epoch's output.
//!
//! ```text
//! cargo run --release -p gyre-node --example large_state -- --state-gigabytes 7.5
//! ```

mod job;
#[path = "../support/mod.rs"]
mod support;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use gyre_dataflow::{Epoch, codec};
use gyre_fs::{FileSystem, OsFileSystem};
use gyre_node::{Node, NodeHandle};
use gyre_protocol::Settings;
use gyre_protocol::control::Redundancy;
use job::{PAGE_LENGTH, PageJob};
use support::{ClusterSize, start_nodes};

/// Measures the checkpoint cost and recovery time of a job with a large state.
#[derive(Parser)]
struct Arguments {
    /// The state of each worker. The run needs twice that in memory and on disk, per worker.
    #[arg(long, default_value_t = 0.5)]
    state_gigabytes: f64,
    /// The number of workers.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(2..))]
    workers: u16,
    /// The bytes of each worker's state that change per second.
    #[arg(long, default_value_t = 2.0)]
    change_megabytes_per_second: f64,
    /// The duration of the steady phase.
    #[arg(long, default_value_t = 30)]
    steady_seconds: u64,
    /// The number of running copies of every worker.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=2))]
    copies: u8,
    /// Where to create the temporary data directories.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .init();
    let settings = Settings::default();
    let change_bytes =
        arguments.change_megabytes_per_second * 1e6 * settings.epoch_interval.as_secs_f64();
    let job = PageJob {
        worker_count: arguments.workers.into(),
        pages_per_worker: (arguments.state_gigabytes * 1e9 / PAGE_LENGTH as f64).max(1.0) as u32,
        updates_per_epoch: (change_bytes / PAGE_LENGTH as f64) as u32,
    };
    let root = tempfile::tempdir_in(&arguments.directory)?;
    let copy_count = usize::from(arguments.copies);
    let size = ClusterSize {
        worker_count: job.worker_count,
        copy_count,
        active_node_count: job.worker_count * copy_count,
        spare_count: 1,
    };
    let required_bytes = 2.2 * arguments.state_gigabytes * 1e9 * size.active_node_count as f64;
    OsFileSystem::new(root.path())?
        .check_free_space(required_bytes as u64 + settings.min_free_disk_bytes)?;
    let mut nodes = start_nodes(root.path(), size, Arc::new(job), &settings)?;
    let observer = nodes[0].handle();

    let start = Instant::now();
    while observer.seal(Some(0)).await.is_err() {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    wait_for_checkpoint(&observer, 1).await;
    println!(
        "state built and checkpointed on two nodes after {:.1?}",
        start.elapsed()
    );

    measure_checkpoints(&nodes, Duration::from_secs(arguments.steady_seconds)).await;

    let failed_index = job.worker_count - 1;
    let failed_node = nodes.remove(failed_index);
    let failed_directory = root.path().join(failed_index.to_string());
    let failure_time = Instant::now();
    let removal = std::thread::spawn(move || {
        drop(failed_node);
        std::fs::remove_dir_all(failed_directory)
    });
    let next_checkpoint_epoch =
        get_complete_epoch(&observer) + 2 * settings.max_epochs_in_flight as Epoch;
    let gap = measure_longest_gap(&observer, async {
        wait_for_checkpoint(&observer, next_checkpoint_epoch).await;
        while !(observer.get_status().await).is_ok_and(|it| it.redundancy == Redundancy::Full) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
    println!(
        "failure: longest gap {gap:.2?}, full redundancy after {:.1?}",
        failure_time.elapsed()
    );
    removal.join().expect("the thread does not panic")?;
    for node in nodes.iter().map(Node::handle) {
        let byte_count = node.metrics().sum_series("worker_restored_bytes");
        let duration =
            Duration::from_micros(node.metrics().sum_series("worker_restore_microseconds"));
        println!(
            "node {}: restored {byte_count} bytes in {duration:.2?}",
            node.node_id()
        );
    }
    verify_outputs(&observer, job).await
}

fn get_complete_epoch(node: &NodeHandle) -> Epoch {
    node.watch_complete().borrow().unwrap_or(0)
}

/// Waits until a checkpoint from `min_epoch` on is committed, which takes two copies of each.
async fn wait_for_checkpoint(node: &NodeHandle, min_epoch: Epoch) {
    while node.get_view().and_then(|view| view.checkpoint_epoch()) < Some(min_epoch) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Returns the longest time between two completions until `end` is ready.
async fn measure_longest_gap(node: &NodeHandle, end: impl Future<Output = ()>) -> Duration {
    let mut completions = node.watch_complete();
    let (mut previous_time, mut longest_gap) = (Instant::now(), Duration::ZERO);
    let observe = async {
        while completions.changed().await.is_ok() {
            longest_gap = longest_gap.max(previous_time.elapsed());
            previous_time = Instant::now();
        }
    };
    tokio::select! {
        () = observe => {}
        () = end => {}
    }
    longest_gap.max(previous_time.elapsed())
}

/// Prints the work of `nodes` during the next `duration`.
async fn measure_checkpoints(nodes: &[Node], duration: Duration) {
    const METRICS: [&str; 6] = [
        "checkpoint_saves",
        "checkpoint_saved_bytes",
        "checkpoint_downloaded_bytes",
        "checkpoint_compacted_bytes",
        "checkpoint_busy_microseconds",
        "worker_busy_microseconds",
    ];
    let get_values = |name| {
        nodes
            .iter()
            .map(move |node| node.handle().metrics().sum_series(name))
    };
    let initial_values = METRICS.map(|name| get_values(name).collect::<Vec<_>>());
    let gap = measure_longest_gap(&nodes[0].handle(), tokio::time::sleep(duration)).await;
    println!("steady phase of {duration:?}: longest gap {gap:.2?}; per node:");
    for (name, initial_values) in METRICS.into_iter().zip(initial_values) {
        let increases = get_values(name)
            .zip(initial_values)
            .map(|(value, initial)| value - initial);
        println!("  {name} {:?}", increases.collect::<Vec<_>>());
    }
}

async fn verify_outputs(node: &NodeHandle, job: PageJob) -> Result<()> {
    let last_epoch = get_complete_epoch(node);
    for (epoch, expected) in (0..=last_epoch).zip(job.compute_outputs()) {
        let summaries = node.get_summaries(epoch, epoch, 1).await?;
        let output: u64 = codec::decode(&summaries[0].payload)?;
        ensure!(
            output == expected,
            "epoch {epoch} has output {output:x}, expected {expected:x}"
        );
    }
    println!("verified epochs 0 to {last_epoch}");
    Ok(())
}
