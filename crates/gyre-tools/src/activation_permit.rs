//! The record of whether a cluster has been founded, kept on the operator's machine.
//!
//! Nodes with empty disks equal those of a new cluster, so the proof that it is new cannot be on them.
//! `gyre init` issues a permit, and the first command that sees the cluster run spends it.

use std::path::PathBuf;
use std::{env, fs, io};

use anyhow::{Context, Result};

const UNSPENT_TEXT: &str = "new\n";
const SPENT_TEXT: &str = "founded\n";

/// What this account on this machine knows about a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PermitState {
    /// The bundle was created elsewhere, or by an earlier release.
    Absent,
    /// The bundle was created here, and no command here has seen the cluster run.
    Unspent,
    /// The cluster has run.
    Spent,
}

/// Records that the cluster `cluster_id` is new.
///
/// # Errors
///
/// Fails if the user's state directory is not writable.
pub fn issue_activation_permit(cluster_id: &str) -> Result<()> {
    write_permit(cluster_id, UNSPENT_TEXT)
}

/// Records that the cluster `cluster_id` has run.
pub(crate) fn spend_permit(cluster_id: &str) -> Result<()> {
    write_permit(cluster_id, SPENT_TEXT)
}

/// A damaged permit counts as spent.
pub(crate) fn read_permit(cluster_id: &str) -> Result<PermitState> {
    let Some(path) = find_permit_path(cluster_id) else {
        return Ok(PermitState::Absent);
    };
    match fs::read(&path) {
        Ok(bytes) if bytes == UNSPENT_TEXT.as_bytes() => Ok(PermitState::Unspent),
        Ok(_) => Ok(PermitState::Spent),
        Err(error) if error.kind() == io::ErrorKind::NotFound || !path.exists() => {
            Ok(PermitState::Absent)
        }
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}

fn write_permit(cluster_id: &str, text: &str) -> Result<()> {
    let path = find_permit_path(cluster_id).context("neither XDG_STATE_HOME nor HOME is set")?;
    let write_file = || {
        fs::create_dir_all(path.parent().expect("the path ends with a file name"))?;
        let mut file = fs::File::create(&path)?;
        io::Write::write_all(&mut file, text.as_bytes())?;
        file.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

fn find_permit_path(cluster_id: &str) -> Option<PathBuf> {
    let state_directory = (env::var_os("XDG_STATE_HOME").map(PathBuf::from))
        .filter(|path| path.is_absolute())
        .or_else(|| Some(env::home_dir()?.join(".local/state")))?;
    // The id comes from a node's reply.
    let file_name = cluster_id.replace(|character: char| !character.is_ascii_hexdigit(), "_");
    Some(state_directory.join("gyre/clusters").join(file_name))
}
