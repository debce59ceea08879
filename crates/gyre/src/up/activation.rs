//! The activation of a cluster on one machine, whose node directories show whether one of them is old.

use std::path::{Path, PathBuf};
use std::time::Duration;

use gyre_client::Client;
use gyre_node::DataDirectory;
use gyre_tools::{Activator, FoundingProof};

use super::directory::STATE_FILE;
use crate::node::parse_directory_index;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The membership that one node's directory holds.
struct StoredMembership {
    node_id: u32,
    next_node_id: u32,
    /// The number of metadata replicas, or 0 if the node has stored no view.
    replica_count: usize,
}

/// Activates the cluster in `path`, once none of its nodes [is outdated](has_outdated_node).
pub async fn activate_cluster(client: Client, path: PathBuf) {
    let activator = Activator {
        client,
        uses_reported_addresses: true,
        timeout: Duration::from_secs(1),
        reports_wait: false,
        founding_proof: FoundingProof::None,
        activates_sole_member: true,
        allow_joins: false,
        confirm_images_deleted: false,
    };
    // A node that does not start reports the cause itself.
    while has_outdated_node(&path) || activator.activate_cluster().await.is_err() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the directory of `gyre up` that `node_path` belongs to, if any.
pub fn find_cluster_directory(node_path: &Path) -> Option<PathBuf> {
    let node_path = std::path::absolute(node_path).ok()?;
    let parent = parse_directory_index(&node_path).and(node_path.parent())?;
    parent.join(STATE_FILE).exists().then(|| parent.to_owned())
}

/// Returns whether a node in `path` that could start alone is from before the join of another there.
pub fn has_outdated_node(path: &Path) -> bool {
    let nodes = read_memberships(path);
    nodes.iter().any(|node| {
        node.replica_count <= 1 && nodes.iter().any(|other| other.node_id >= node.next_node_id)
    })
}

/// Reads the node directories in `path`, without those that are empty or invalid.
fn read_memberships(path: &Path) -> Vec<StoredMembership> {
    let read_membership = |path: PathBuf| {
        parse_directory_index(&path)?;
        let cluster = DataDirectory::read_cluster_config(&path).ok()?;
        let view = DataDirectory::read_view(&path).unwrap_or_default();
        Some(StoredMembership {
            node_id: DataDirectory::read_identity(&path).ok()?.0.0,
            next_node_id: view.next_node_id.max(cluster.initial_members.len() as u32),
            replica_count: view.metadata_replicas.len(),
        })
    };
    let entries = path.read_dir().into_iter().flatten().flatten();
    Vec::from_iter(entries.filter_map(|entry| read_membership(entry.path())))
}
