//! The one-time migration of the files that releases 0.1.0 and 0.2.0 stored without an owner.
//!
//! See `journal/file-owners.md`.

use std::io;
use std::path::Path;

use gyre_control::{METADATA_DIRECTORY, add_view_owner, load_history};
use gyre_fs::FileSystem;
use gyre_fs::owner_label::FileLabeler;
use gyre_protocol::{ClusterConfig, NodeId, input};

/// Assigns the view, the logs and the checkpoints that name no owner to `node` of `cluster`. An
/// interrupted call can be repeated.
pub fn add_file_owners(
    file_system: &dyn FileSystem,
    node: NodeId,
    cluster: &ClusterConfig,
) -> io::Result<()> {
    let mut labeler = FileLabeler::open(file_system)?;
    let history = load_history(file_system, node, cluster)?;
    let owner = history.build_log_owner(node, cluster);
    for directory in [METADATA_DIRECTORY, input::DIRECTORY] {
        owner.claim_ownerless_files(file_system, &mut labeler, Path::new(directory))?;
    }
    // Without a history id the checkpoints count as corrupt, and are replaced.
    if let Some(history_id) = history.get_id() {
        gyre_checkpoint::add_run_owners(file_system, &mut labeler, cluster.cluster_id, history_id)?;
    }
    labeler.flush()?;
    add_view_owner(file_system, cluster.cluster_id, history.get_id())
}
