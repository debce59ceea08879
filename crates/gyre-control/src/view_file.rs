//! The last known membership and settings, kept on disk for a restarted node without a quorum.

use std::io;
use std::path::Path;

use gyre_fs::{FileFormat, FileSystem, is_corruption, read_atomic_file, write_atomic_file};
use gyre_protocol::control::ClusterView;
use gyre_protocol::control::build_initial_view;
use gyre_protocol::{ClusterConfig, ClusterId, NodeHistory, NodeId, tagged};
use serde::{Deserialize, Serialize};

use super::history_file::load_history_id;
use super::metadata::legacy;

const FORMAT: FileFormat = FileFormat {
    magic: *b"GYREVIEW",
    version: 6,
};
const FILE_NAME: &str = "view";

/// The contents of the file.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ViewFile {
    /// `None` if release 0.1.0 wrote the file.
    cluster_id: Option<ClusterId>,
    /// `None` if the node had none yet, or if release 0.1.0 or 0.2.0 wrote the file.
    pub history_id: Option<u64>,
    pub view: ClusterView,
}

/// Stores `view` on the disk of a node without a history id. A joining node calls this with the reply
/// to its join.
pub fn save_view(
    file_system: &dyn FileSystem,
    cluster_id: ClusterId,
    view: &ClusterView,
) -> io::Result<()> {
    write_view_file(file_system, cluster_id, None, view)
}

pub(crate) fn write_view_file(
    file_system: &dyn FileSystem,
    cluster_id: ClusterId,
    history_id: Option<u64>,
    view: &ClusterView,
) -> io::Result<()> {
    let bytes = tagged::encode(&ViewFile {
        cluster_id: Some(cluster_id),
        history_id,
        view: view.clone(),
    });
    write_atomic_file(file_system, Path::new(FILE_NAME), FORMAT, &bytes)
}

/// Adds `history_id` to a stored view that has none.
pub(crate) fn label_view(
    file_system: &dyn FileSystem,
    cluster_id: ClusterId,
    history_id: u64,
) -> io::Result<()> {
    match load_view_file(file_system, cluster_id)? {
        Some(file) if file.history_id.is_none() => {
            write_view_file(file_system, cluster_id, Some(history_id), &file.view)
        }
        _ => Ok(()),
    }
}

/// Returns the stored view. A file that is corrupt, lacks `cluster_id` or names another history than the
/// node's counts as none, since any member can supply a view.
pub fn load_view(
    file_system: &dyn FileSystem,
    cluster_id: ClusterId,
) -> io::Result<Option<ClusterView>> {
    Ok(load_view_file(file_system, cluster_id)?.map(|file| file.view))
}

/// Like [`load_view`], with the view's history id.
pub(crate) fn load_view_file(
    file_system: &dyn FileSystem,
    cluster_id: ClusterId,
) -> io::Result<Option<ViewFile>> {
    let Some(file) = read_view_file(file_system)? else {
        return Ok(None);
    };
    let is_other_history = (load_history_id(file_system)?.zip(file.history_id))
        .is_some_and(|(own_id, stored_id)| own_id != stored_id);
    if file.cluster_id != Some(cluster_id) || is_other_history {
        tracing::warn!("ignoring the stored view, which belongs to another cluster or history");
        return Ok(None);
    }
    Ok(Some(file))
}

/// Adds `cluster_id` and `history_id` to a stored view of release 0.1.0.
pub fn add_view_owner(
    file_system: &dyn FileSystem,
    cluster_id: ClusterId,
    history_id: Option<u64>,
) -> io::Result<()> {
    match read_view_file(file_system)? {
        Some(file) if file.cluster_id.is_none() => {
            write_view_file(file_system, cluster_id, history_id, &file.view)
        }
        _ => Ok(()),
    }
}

/// Reads the file whatever its owner is. A corrupt one counts as none.
fn read_view_file(file_system: &dyn FileSystem) -> io::Result<Option<ViewFile>> {
    let read_version = |version| {
        let format = FileFormat { version, ..FORMAT };
        read_atomic_file(file_system, Path::new(FILE_NAME), format)
    };
    let bytes = match read_version(FORMAT.version) {
        Ok(None) => return Ok(None),
        Ok(Some(bytes)) => bytes,
        Err(error) if is_corruption(&error) => {
            tracing::warn!(%error, "ignoring the stored view");
            return Ok(None);
        }
        Err(error) => (1..FORMAT.version)
            .find_map(|version| legacy::convert_view_file(version, &read_version(version).ok()??))
            .unwrap_or(Err(error))?,
    };
    Ok(Some(tagged::decode(&bytes)?))
}

/// Returns whether a node that knows `left` would look for the cluster where `right` has it, and
/// would wait for the same members.
pub(super) fn has_same_membership(left: &ClusterView, right: &ClusterView) -> bool {
    left.metadata_replicas == right.metadata_replicas
        && left.nodes.keys().eq(right.nodes.keys())
        && (left.nodes.values().zip(right.nodes.values()))
            .all(|(left, right)| left.peer_address == right.peer_address)
        && left.removed_nodes().eq(right.removed_nodes())
}

/// Reads the history of `node` from its disk.
pub fn load_history(
    file_system: &dyn FileSystem,
    node: NodeId,
    cluster: &ClusterConfig,
) -> io::Result<NodeHistory> {
    let view_file = load_view_file(file_system, cluster.cluster_id)?;
    // A node that starts from a view must not adopt another history than that view's.
    let view_history_id = view_file.as_ref().and_then(|file| file.history_id);
    let history_id = load_history_id(file_system)?.or(view_history_id);
    let view = view_file.map_or_else(|| build_initial_view(cluster), |file| file.view);
    Ok(NodeHistory::new(node, history_id, &view))
}

#[cfg(test)]
mod tests {
    use gyre_fs::SimulatedFileSystem;

    use super::*;

    #[test]
    fn change_of_an_address_is_a_change_of_membership() {
        let cluster = gyre_protocol::testing::build_cluster(3, 0, 3);
        let view = gyre_protocol::control::build_initial_view(&cluster);
        let mut changed_view = view.clone();
        assert!(has_same_membership(&view, &changed_view));
        changed_view.nodes.values_mut().last().unwrap().peer_address = "other:8400".to_owned();
        assert!(!has_same_membership(&view, &changed_view));
    }

    #[test]
    fn view_of_another_cluster_is_ignored() {
        let (disk, view) = (SimulatedFileSystem::new(0), ClusterView::default());
        save_view(&disk, ClusterId(1), &view).unwrap();
        assert_eq!(load_view(&disk, ClusterId(1)).unwrap(), Some(view));
        assert_eq!(load_view(&disk, ClusterId(2)).unwrap(), None);
    }
}
