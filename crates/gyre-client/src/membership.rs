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
        let urls = self.list_member_urls(status, NodeSelection::ServingMembers);
        let first_index = urls.iter().position(|url| *url == self.urls()[0]);
        let client = self
            .with_urls(urls)
            .with_first_node(first_index.unwrap_or(0));
        self.spawn_follower(&client, NodeSelection::ServingMembers, Some(status));
        client
    }

    /// Like [`Self::follow_members`], but the client keeps the URLs of this one and starts with them.
    /// Without a `status`, it learns the members only if it still exists after a few seconds.
    ///
    /// # Panics
    ///
    /// Panics outside a Tokio runtime.
    pub fn add_members(&self, status: Option<&Status>) -> Self {
        let selection = NodeSelection::ServingMembersAndInitialUrls;
        let client = (self.with_urls(self.urls().to_vec())).with_first_node(self.get_node_index());
        if let Some(status) = status {
            (client.monitor.nodes).set_active_urls(&self.list_member_urls(status, selection));
        }
        self.spawn_follower(&client, selection, status);
        client
    }

    fn spawn_follower(&self, client: &Self, selection: NodeSelection, status: Option<&Status>) {
        let prepare_source = |urls| {
            let source = self.with_urls(urls).with_new_history_pin();
            source.with_timeouts(self.attempt_timeout(), POLL_RETRY_TIMEOUT)
        };
        let member_urls = status.map(|it| self.list_member_urls(it, NodeSelection::AllMembers));
        let member_client = prepare_source(member_urls.unwrap_or_else(|| self.urls().to_vec()));
        let first_index = (member_client.urls().iter()).position(|url| *url == self.urls()[0]);
        let follower = MemberFollower {
            member_client: member_client.with_first_node(first_index.unwrap_or(0)),
            initial_client: prepare_source(self.urls().to_vec()),
            followed_monitor: Arc::downgrade(&client.monitor),
            selection,
        };
        tokio::spawn(follower.poll_members(status.map_or(0, |it| it.nodes.len())));
    }

    /// Returns the URLs of the `selection` in `status`, or those of this client if there are none.
    fn list_member_urls(&self, status: &Status, selection: NodeSelection) -> Vec<String> {
        let nodes = (status.nodes.iter()).filter(|node| {
            node.state != "removed"
                && (selection == NodeSelection::AllMembers || node.role != "compute")
        });
        let mut urls = Vec::from_iter(nodes.map(|node| self.format_url(&node.http_address)));
        if urls.is_empty() || selection == NodeSelection::ServingMembersAndInitialUrls {
            urls.extend_from_slice(self.urls());
        }
        urls
    }
}

#[derive(Clone, Copy, PartialEq)]
enum NodeSelection {
    AllMembers,
    /// All but the compute nodes, because every round waits for the slowest of those.
    ServingMembers,
    ServingMembersAndInitialUrls,
}

/// Its requests fail over by themselves, so that they do not move those of the followed client.
struct MemberFollower {
    /// A client for all known members, which is pinned to their history.
    member_client: Client,
    /// A client for the URLs that the user gave, such as that of a load balancer.
    initial_client: Client,
    followed_monitor: Weak<NodeMonitor>,
    selection: NodeSelection,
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
            let member_monitor = &self.member_client.monitor;
            for (monitor, selection) in [
                (&monitor, self.selection),
                (member_monitor, NodeSelection::AllMembers),
            ] {
                let urls = self.initial_client.list_member_urls(&status, selection);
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
