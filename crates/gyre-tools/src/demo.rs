//! The synthetic graph and live load of `gyre up --demo`.

use std::time::Duration;

use anyhow::Result;
use gyre_workload::{Workload, WorkloadConfig};

use crate::bench::send_stream_forever;
use crate::commands::load::Loader;
use crate::connection::ClusterClients;

const EDGE_COUNT: u64 = 1_000_000;
const BATCH_INTERVAL: Duration = Duration::from_millis(50);

/// Adds the demo's graph and seeds to epoch 0, without sealing it. A repeated call resumes.
///
/// # Errors
///
/// Returns an error if the cluster at `urls` does not save them.
pub async fn load_demo_graph(urls: &[String]) -> Result<()> {
    let loader = Loader::for_local_cluster(urls).await?;
    loader
        .load_generated(WorkloadConfig::standard(EDGE_COUNT))
        .await
        .map(drop)
}

/// Sends the standard stream of the demo's graph, continuing where an earlier call stopped.
///
/// # Errors
///
/// Returns only with a permanent error; it outlasts any outage.
pub async fn run_demo_load(urls: &[String]) -> Result<()> {
    let workload = Workload::new(WorkloadConfig::standard(EDGE_COUNT))?;
    send_stream_forever(
        &ClusterClients::connect_locally(urls).await?,
        &workload,
        BATCH_INTERVAL,
    )
    .await
}
