//! Creating and opening a node's data directory, together with the server's file in it.

use std::io::{self, Write};
use std::net::UdpSocket;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use gyre_http::AccessConfig;
use gyre_node::{DataDirectory, DirectoryError, NodeConfig};
use gyre_protocol::control::JobVersion;
use gyre_protocol::{ClusterId, NodeId};
use gyre_transport::{Credentials, resolve_address};
use serde::{Deserialize, Serialize};

use crate::address::RESOLUTION_RETRY_DELAY;
use crate::backup::PendingImport;
use crate::bundle::Bundle;
use crate::files::{read_json, write_json};

pub(super) const SERVER_FILE: &str = "server.json";

/// The space that a new data directory needs for its configuration and its empty logs, with a margin.
const NEW_DIRECTORY_BYTES: usize = 1 << 20;
const NEW_DIRECTORY_INODE_COUNT: usize = 16;

const FULL_DISK_RETRY_DELAY: Duration = Duration::from_secs(2);

/// How long to wait for the lock, which a killed predecessor holds until its memory is freed.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(20);

/// The part of a node's configuration that `gyre-node` does not know.
#[derive(Clone, Serialize, Deserialize)]
pub struct ServerFile {
    /// The cluster and the node that the file belongs to. A bundle has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<(ClusterId, NodeId)>,
    /// Who may use the API.
    pub access: AccessConfig,
    /// Whether the node leaves the seal of epoch 0 to someone else.
    pub awaits_load: bool,
    /// Whether the cluster was created with `--insecure`.
    pub is_insecure: bool,
    /// The backup that the node has yet to import.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pending_import: Option<PendingImport>,
    /// The deployed job versions of the imported backup. The node has no stored view before it runs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub imported_job_versions: Vec<JobVersion>,
    /// The build that created the directory, if an upgrade had already made it a part of the cluster.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub job_build: Option<String>,
}

/// Returns the name of the data directory of node `index` of `gyre up`.
pub fn format_directory_name(index: usize) -> String {
    format!("node-{index}")
}

/// Returns the index in a path that ends with a name from [`format_directory_name`].
pub fn parse_directory_index(path: &Path) -> Option<usize> {
    path.file_name()?
        .to_str()?
        .strip_prefix("node-")?
        .parse()
        .ok()
}

/// Fails if `path` holds data of a node whose identity is lost, which a new node must not adopt.
pub fn check_no_orphaned_data(path: &Path) -> Result<()> {
    for entry in path.read_dir().into_iter().flatten().flatten() {
        let name = entry.file_name();
        ensure!(
            !entry.path().is_dir() || name == "tls" || name == "lost+found",
            "{} holds no node, but is not empty: it contains {name:?}; empty it or choose another --data-dir",
            path.display()
        );
    }
    Ok(())
}

/// Fails unless a new data directory at `path` can be written, and fits the disk and the quota. It leaves no file.
///
/// It must precede a join, which a failed start cannot undo.
pub fn check_free_space(path: &Path) -> Result<()> {
    let write_test_file = || {
        // A trailing slash would resolve a link.
        let directory = path
            .components()
            .as_path()
            .ancestors()
            .find(|it| it.symlink_metadata().is_ok());
        let create_file = |_| tempfile::tempfile_in(directory.unwrap_or(Path::new(".")));
        let files =
            std::io::Result::<Vec<_>>::from_iter((0..NEW_DIRECTORY_INODE_COUNT).map(create_file))?;
        let mut file = &files[0];
        // A file system may compress other contents.
        let mut bytes = vec![0_u8; NEW_DIRECTORY_BYTES];
        rand::fill(&mut bytes[..]);
        file.write_all(&bytes)?;
        file.sync_data()
    };
    if let Err(error) = write_test_file() {
        bail!(
            "cannot create a node in --data-dir {}: {error}; make it writable or free space on its disk, and repeat the command",
            path.display()
        );
    }
    Ok(())
}

/// Creates the data directory at `path`. An interrupted call can be repeated.
pub fn create_data_directory(
    path: &Path,
    config: &NodeConfig,
    server: &ServerFile,
    job_file: &str,
    credentials: Option<&Credentials>,
) -> Result<()> {
    check_no_orphaned_data(path)?;
    let server = ServerFile {
        owner: Some((config.cluster.cluster_id, config.node.id)),
        ..server.clone()
    };
    write_json(&path.join(SERVER_FILE), &server)?;
    Ok(DataDirectory::create(path, config, job_file, credentials)?)
}

/// Creates the data directory of initial member `id`.
pub fn create_from_bundle(path: &Path, bundle: &Bundle, id: usize) -> Result<()> {
    let bootstrap_config = bundle.read_bootstrap_config()?;
    let initial_members = &bootstrap_config.cluster.initial_members;
    let initial_member = initial_members.get(id).with_context(|| {
        format!(
            "--id must be less than the {} hosts, got {id}",
            initial_members.len()
        )
    })?;
    let credentials = (!bootstrap_config.server.is_insecure)
        .then(|| bundle.read_credentials(initial_member.id))
        .transpose()?;
    check_no_orphaned_data(path)?;
    check_free_space(path)?;
    bootstrap_config.create_initial_member(path, initial_member, credentials.as_ref())
}

/// Returns the id of the only initial member on this machine. It waits while that may be one whose name
/// does not resolve.
pub async fn find_local_initial_member(bundle: &Bundle<'_>) -> Result<usize> {
    let mut candidates = bundle.read_bootstrap_config()?.cluster.initial_members;
    let mut has_warned = false;
    loop {
        let mut local_initial_members = Vec::new();
        for initial_member in std::mem::take(&mut candidates) {
            match resolve_address(&initial_member.http_address) {
                Ok(address) if UdpSocket::bind((address.ip(), 0)).is_ok() => {
                    local_initial_members.push(initial_member)
                }
                Ok(_) => {}
                Err(_) => candidates.push(initial_member),
            }
        }
        match (&local_initial_members[..], candidates.first()) {
            ([initial_member], _) => return Ok(initial_member.id.0 as usize),
            ([], Some(initial_member)) if !has_warned => tracing::warn!(
                unresolved_count = candidates.len(),
                first_address = initial_member.http_address,
                "waiting for one of the bundle's hosts to resolve to an address of this machine"
            ),
            ([], Some(_)) => {}
            _ => bail!(
                "{} of the bundle's hosts are addresses of this machine; pass --id with the host's index, counted from 0",
                local_initial_members.len()
            ),
        }
        has_warned = true;
        tokio::time::sleep(RESOLUTION_RETRY_DELAY).await;
    }
}

/// Locks the data directory at `path` and reads its configuration.
pub async fn open_data_directory(path: &Path) -> Result<(DataDirectory, ServerFile)> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match DataDirectory::open(path) {
            Err(DirectoryError::Locked(_)) if Instant::now() < deadline => {
                tokio::time::sleep(LOCK_RETRY_DELAY).await
            }
            result => {
                let directory = result?;
                let server = read_server_file(&directory)?;
                return Ok((directory, server));
            }
        }
    }
}

/// Reads the server's file in `directory`, and fails if it belongs to another node.
fn read_server_file(directory: &DataDirectory) -> Result<ServerFile> {
    let (path, config) = (directory.path().join(SERVER_FILE), directory.config());
    let (cluster_id, node_id) = (config.cluster.cluster_id, config.node.id);
    let server: ServerFile = read_json(&path)?;
    let stored_owner = match server.owner {
        Some(owner) if owner == (cluster_id, node_id) => return Ok(server),
        None if !directory.has_file_owners() => return Ok(server),
        Some((cluster_id, node_id)) => format!("node {node_id} of cluster {cluster_id}"),
        None => "a cluster of an earlier release".to_owned(),
    };
    bail!(
        "{} is invalid: it belongs to {stored_owner}, but this is node {node_id} of cluster \
         {cluster_id}; restore this node's own, or empty its data directory and add the node again",
        path.display()
    )
}

/// Fails if `bundle` restores a backup, but the existing directory at `path` belongs to another cluster.
pub fn check_restore_destination(path: &Path, bundle: &Bundle) -> Result<()> {
    // A restart does not need the bundle.
    if let Ok(config) = bundle.read_bootstrap_config()
        && config.server.pending_import.is_some()
    {
        ensure!(
            DataDirectory::read_cluster_config(path)?.cluster_id == config.cluster.cluster_id,
            "--data-dir {} holds a node of another cluster than --bundle, so nothing was restored; choose an empty one",
            path.display()
        );
    }
    Ok(())
}

/// Imports the backup that `server` names, if any, from `location` or else from its original one.
/// An interrupted call can be repeated.
pub async fn complete_import(
    directory: &DataDirectory,
    server: &mut ServerFile,
    location: Option<&str>,
) -> Result<()> {
    if let Some(import) = server.pending_import.take() {
        server.imported_job_versions = import
            .import_replicas(directory, location, server.job_build.as_deref())
            .await?;
        write_json(&directory.path().join(SERVER_FILE), server)?;
    }
    Ok(())
}

/// Makes the files of releases 0.1.0 and 0.2.0 name their owner, unless an earlier start has.
///
/// The node cannot read those files before that, so it waits while its disk is full.
pub async fn add_file_owners(directory: &mut DataDirectory, server: &ServerFile) -> Result<()> {
    if directory.has_file_owners() {
        return Ok(());
    }
    tracing::info!("writing the owner into the files of an earlier release");
    let config = directory.config();
    let server = ServerFile {
        owner: Some((config.cluster.cluster_id, config.node.id)),
        ..server.clone()
    };
    let mut has_warned = false;
    loop {
        let result = write_json(&directory.path().join(SERVER_FILE), &server)
            .and_then(|()| Ok(directory.add_file_owners()?));
        match result {
            Err(error) if is_disk_full(&error) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!("the upgrade waits for free disk space: {error:#}");
                }
                tokio::time::sleep(FULL_DISK_RETRY_DELAY).await;
            }
            result => {
                return result.context(
                    "cannot upgrade the files of an earlier release; the next start resumes that",
                );
            }
        }
    }
}

fn is_disk_full(error: &anyhow::Error) -> bool {
    use io::ErrorKind::{QuotaExceeded, StorageFull};

    let cause = match error.downcast_ref() {
        Some(DirectoryError::Io { error, .. }) => Some(error),
        _ => error.downcast_ref::<io::Error>(),
    };
    cause.is_some_and(|cause| matches!(cause.kind(), StorageFull | QuotaExceeded))
}

/// Returns whether a running node holds the lock of the data directory at `path`.
pub async fn is_in_use(path: &Path) -> bool {
    let error = open_data_directory(path).await.err();
    error.is_some_and(|error| matches!(error.downcast_ref(), Some(DirectoryError::Locked(_))))
}

#[cfg(test)]
mod tests {
    use super::check_free_space;

    #[test]
    fn file_or_dangling_link_is_no_new_data_directory() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name| directory.path().join(name);
        std::fs::write(get_path("file"), "").unwrap();
        std::os::unix::fs::symlink(get_path("absent/node"), get_path("link")).unwrap();
        let results = ["file", "link", "link/", "absent/node"]
            .map(|name| check_free_space(&get_path(name)).is_ok());
        assert_eq!(results, [false, false, false, true]);
    }
}
