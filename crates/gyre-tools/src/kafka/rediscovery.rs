//! Follows the nodes of the cluster, which can all be replaced while a bridge runs.

use std::time::Duration;

use gyre_client::Client;
use tokio::time::{sleep, timeout};

use crate::connection::{ClusterClients, ConnectionArgs};

/// The time between two discoveries, and the timeout of each request.
const POLL_INTERVAL: Duration = Duration::from_secs(3);

/// Waits until the nodes of `current` do not serve the input log but others do, and returns those.
pub(super) async fn wait_for_replacement_nodes(
    connection: &ConnectionArgs,
    current: &Client,
) -> ClusterClients {
    let discover_cluster = async |client| {
        let discovery = connection.discover_cluster_through(client);
        timeout(POLL_INTERVAL, discovery).await.ok()?.ok()
    };
    let mut latest = current.clone();
    loop {
        sleep(POLL_INTERVAL).await;
        if is_log_available(current).await {
            if let Some(cluster) = discover_cluster(current.clone()).await {
                latest = cluster.monitoring_client;
            }
            continue;
        }
        for client in std::iter::once(latest.clone()).chain(connection.connect()) {
            if let Some(cluster) = discover_cluster(client).await
                && cluster.client.urls() != current.urls()
                && is_log_available(&cluster.client).await
            {
                return cluster;
            }
        }
    }
}

async fn is_log_available(client: &Client) -> bool {
    // A probe that fails must not make other requests fail over.
    let client = client.with_first_node(0);
    matches!(
        timeout(POLL_INTERVAL, client.get_log_epochs()).await,
        Ok(Ok(_))
    )
}
