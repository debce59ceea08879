//! The last known membership and settings, kept on disk for a restarted node without a quorum.

use std::io;
use std::path::Path;

use gyre_service::ClusterId;
use gyre_service::control::ClusterView;
use gyre_storage::{FileFormat, FileSystem, is_corruption, read_atomic_file, write_atomic_file};

use super::metadata::release_0_1;

const FORMAT: FileFormat = FileFormat {
    magic: *b"GYREVIEW",
    version: 4,
};
const FILE_NAME: &str = "view";

/// Stores `view` on the node's disk. A joining node calls this with the reply to its join.
pub fn save_view(
    file_system: &dyn FileSystem,
    cluster_id: ClusterId,
    view: &ClusterView,
) -> io::Result<()> {
    let bytes = postcard::to_vec(&(cluster_id, view)).map_err(io::Error::other)?;
    write_atomic_file(file_system, Path::new(FILE_NAME), FORMAT, &bytes)
}

/// Returns the stored view. A corrupt file, or one without `cluster_id`, counts as none, since any
/// member can supply a view.
pub fn load_view(
    file_system: &dyn FileSystem,
    cluster_id: ClusterId,
) -> io::Result<Option<ClusterView>> {
    match read_atomic_file(file_system, Path::new(FILE_NAME), FORMAT) {
        Ok(None) => Ok(None),
        Ok(Some(bytes)) => {
            match postcard::from_bytes::<(ClusterId, _)>(&bytes).map_err(io::Error::other)? {
                (stored_id, view) if stored_id == cluster_id => Ok(Some(view)),
                _ => {
                    tracing::warn!("ignoring the stored view, which belongs to another cluster");
                    Ok(None)
                }
            }
        }
        Err(error) if is_corruption(&error) => {
            tracing::warn!(%error, "ignoring the stored view");
            Ok(None)
        }
        Err(error) => {
            let previous_format = FileFormat {
                version: 3,
                ..FORMAT
            };
            match read_atomic_file(file_system, Path::new(FILE_NAME), previous_format) {
                Ok(Some(bytes)) => release_0_1::decode_view(&bytes).map(Some),
                _ => Err(error),
            }
        }
    }
}

/// Returns whether a node that knows `left` would look for the cluster where `right` has it, and
/// would wait for the same members.
pub(super) fn has_same_membership(left: &ClusterView, right: &ClusterView) -> bool {
    left.metadata_replicas == right.metadata_replicas
        && left.nodes.keys().eq(right.nodes.keys())
        && left.removed_nodes().eq(right.removed_nodes())
}

#[cfg(test)]
mod tests {
    use gyre_storage::SimulatedFileSystem;

    use super::*;

    #[test]
    fn view_of_another_cluster_is_ignored() {
        let (disk, view) = (SimulatedFileSystem::new(0), ClusterView::default());
        save_view(&disk, ClusterId(1), &view).unwrap();
        assert_eq!(load_view(&disk, ClusterId(1)).unwrap(), Some(view));
        assert_eq!(load_view(&disk, ClusterId(2)).unwrap(), None);
    }
}
