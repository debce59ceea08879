//! Follows the nodes of the cluster, which can all be replaced while a bridge runs.

use std::time::Duration;

use anyhow::Result;
use gyre_client::{Client, ClientError};
use tokio::time::{sleep, timeout};

use crate::connection::{ClusterClients, ConnectionArgs};

/// The time between two discoveries, and the timeout of each request.
const POLL_INTERVAL: Duration = Duration::from_secs(3);

/// Waits until the nodes of `current` do not serve the input log but others do, and returns those.
///
/// Fails if a node has another history than the one that `current` is pinned to. An idle bridge
/// sends no other requests.
pub(super) async fn wait_for_replacement_nodes(
    connection: &ConnectionArgs,
    current: &Client,
) -> Result<ClusterClients> {
    let discover_cluster = |client: &Client| {
        run_probe(connection.discover_cluster_through(client.with_history_pin_of(current)))
    };
    let mut latest = current.clone();
    loop {
        sleep(POLL_INTERVAL).await;
        if is_log_available(current).await? {
            if let Some(cluster) = discover_cluster(current).await? {
                latest = cluster.monitoring_client;
            }
            continue;
        }
        for client in std::iter::once(latest.clone()).chain(connection.connect()) {
            if let Some(cluster) = discover_cluster(&client).await?
                && cluster.client.urls() != current.urls()
                && is_log_available(&cluster.client).await?
            {
                return Ok(cluster);
            }
        }
    }
}

async fn is_log_available(client: &Client) -> Result<bool> {
    // A probe that fails must not make other requests fail over.
    let client = client.with_first_node(0);
    let reply = run_probe(async { Ok(client.get_log_epochs().await?) }).await?;
    Ok(reply.is_some())
}

/// Returns the reply to `request`, or `None` after a timeout or any error but a change of history.
async fn run_probe<T>(request: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    match timeout(POLL_INTERVAL, request).await {
        Ok(Ok(reply)) => Ok(Some(reply)),
        Ok(Err(error)) => match error.downcast_ref() {
            Some(ClientError::HistoryChanged { .. }) => Err(error),
            _ => Ok(None),
        },
        Err(_) => Ok(None),
    }
}
