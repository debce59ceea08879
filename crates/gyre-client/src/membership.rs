//! Follows the members of a cluster, which can all be replaced while a client runs.

use std::sync::{Arc, Weak};
use std::time::Duration;

use gyre_model::api::Status;
use tokio::time::sleep;

use crate::liveness::NodeMonitor;
use crate::{Client, ClientError};

/// The time between two requests for the status is this, and more per node, because the status grows.
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(3);
const POLL_INTERVAL_PER_NODE: Duration = Duration::from_millis(30);

/// The time for which one request for the status is retried.
const POLL_RETRY_TIMEOUT: Duration = Duration::from_secs(2);

impl Client {
    /// Returns a client for the members in `status`, whose nodes change with the membership until its
    /// last clone is dropped. It sends no requests to dedicated compute nodes.
    ///
    /// If no member answers any more, the URLs of this client lead to the current ones.
    ///
    /// # Panics
    ///
    /// Panics outside a Tokio runtime.
    pub fn follow_members(&self, status: &Status) -> Self {
        let create_client = |includes_compute_nodes| {
            let urls = self.list_member_urls(status, includes_compute_nodes);
            let first_index = urls.iter().position(|url| *url == self.urls()[0]);
            (self.with_urls(urls)).with_first_node(first_index.unwrap_or(0))
        };
        let prepare_source = |client: Self| {
            (client.with_new_history_pin())
                .with_timeouts(self.attempt_timeout(), POLL_RETRY_TIMEOUT)
        };
        let client = create_client(false);
        let follower = MemberFollower {
            member_client: prepare_source(create_client(true)),
            initial_client: prepare_source(self.with_first_node(0)),
            followed_monitor: Arc::downgrade(&client.monitor),
        };
        tokio::spawn(follower.poll_members(status.nodes.len()));
        client
    }

    /// Returns the URLs of the members in `status`, or those of this client if there are none.
    fn list_member_urls(&self, status: &Status, includes_compute_nodes: bool) -> Vec<String> {
        // Every round waits for the slowest compute node.
        let nodes = (status.nodes.iter()).filter(|node| {
            node.state != "removed" && (includes_compute_nodes || node.role != "compute")
        });
        let urls = Vec::from_iter(nodes.map(|node| self.format_url(&node.http_address)));
        match urls.is_empty() {
            true => self.urls().to_vec(),
            false => urls,
        }
    }
}

/// Its requests fail over by themselves, so that they do not move those of the followed client.
struct MemberFollower {
    /// A client for all known members, which is pinned to their history.
    member_client: Client,
    /// A client for the URLs that the user gave, such as that of a load balancer.
    initial_client: Client,
    followed_monitor: Weak<NodeMonitor>,
}

impl MemberFollower {
    async fn poll_members(mut self, mut node_count: usize) -> Option<()> {
        loop {
            sleep(MIN_POLL_INTERVAL + POLL_INTERVAL_PER_NODE * node_count as u32).await;
            let monitor = self.followed_monitor.upgrade()?;
            let Some(status) = self.find_status().await else {
                continue;
            };
            node_count = status.nodes.len();
            for (monitor, includes_compute_nodes) in
                [(&monitor, false), (&self.member_client.monitor, true)]
            {
                let urls = (self.initial_client).list_member_urls(&status, includes_compute_nodes);
                monitor.nodes.set_active_urls(&urls);
            }
        }
    }

    /// Returns a status from a member, or else from the initial URLs.
    async fn find_status(&mut self) -> Option<Status> {
        let source = match get_status_with_quorum(&self.member_client).await {
            Ok(Some(status)) => return Some(status),
            Ok(None) => self.initial_client.with_history_pin_of(&self.member_client),
            // A restored cluster may have other addresses. A pinned client must reach it to report that.
            Err(_) => self.initial_client.with_new_history_pin(),
        };
        let status = get_status_with_quorum(&source).await.ok()??;
        self.member_client = self.member_client.with_history_pin_of(&source);
        Some(status)
    }
}

/// Returns `None` and leaves the node if that has no quorum, because its members may be stale.
async fn get_status_with_quorum(client: &Client) -> Result<Option<Status>, ClientError> {
    let status = client.get_status().await?;
    if !status.has_quorum {
        client.leave_node(client.get_node_index());
    }
    Ok(status.has_quorum.then_some(status))
}
