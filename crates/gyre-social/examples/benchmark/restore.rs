//! The time that a worker's operators take to load a checkpoint from memory.

use std::sync::Arc;
use std::time::Instant;

use gyre_dataflow::testing::TestCluster;
use gyre_dataflow::{Grid, Job};
use gyre_workload::Workload;

use crate::input;

/// Runs `epoch_count` stream epochs on one worker, and prints the duration of three restores.
pub fn measure_restore(
    job: Arc<dyn Job>,
    workload: &Workload,
    epoch_count: u64,
    checkpoint_interval: u64,
) {
    let mut cluster = TestCluster::new(job, Grid::new(&[1]), 1);
    cluster.set_checkpoint_interval(checkpoint_interval);
    cluster.push_epoch(input::encode_initial_epoch(workload, 1));
    for batches in input::encode_epochs(workload, 1..epoch_count + 1, 1) {
        cluster.push_epoch(batches);
    }
    cluster.run_until_complete();
    let megabytes = cluster.committed_checkpoint(0).byte_count() as f64 / 1e6;
    for _ in 0..3 {
        let start = Instant::now();
        cluster.fail_worker(0);
        println!("restored {megabytes:.1} MB in {:.3?}", start.elapsed());
    }
}
