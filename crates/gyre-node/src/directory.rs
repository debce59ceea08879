//! A node's data directory.
//!
//! | Entry | Content |
//! |---|---|
//! | `node.json` | The node's identity, the cluster's fixed configuration and the checksums of the other files |
//! | `job.toml` | The job file with which the node was created |
//! | `tls/` | `authority.pem`, `certificate.pem` and `private-key.pem`, if the cluster uses TLS |
//! | `tls/next.json` | Credentials that replace those at the next start |
//! | `archive-marker` | Random text by which the archive recognizes copies of the directory |
//! | `allows-joins` | Present once a cluster that was created with one host accepts joins |
//! | `lock` | Locked while a process uses the directory |
//!
//! Each service adds its own subdirectory.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use gyre_archive::DirectoryMarker;
use gyre_control::{METADATA_DIRECTORY, load_view, save_view};
use gyre_fs::OsFileSystem;
use gyre_protocol::control::ClusterView;
use gyre_protocol::{ClusterConfig, NodeDescriptor, NodeId};
use gyre_transport::Credentials;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::config_file::{
    CHECKSUM_MISMATCH, compute_checksum, decode_json, encode_json, write_private_file,
};
use crate::outdated_data::move_outdated_data;
use crate::owner_migration::add_file_owners;

const CONFIG_FILE: &str = "node.json";
const JOB_FILE: &str = "job.toml";
const MARKER_FILE: &str = "archive-marker";
/// Starts the [`MARKER_FILE`] of a directory that release 0.1.0 created without one.
const UPGRADED_MARKER_PREFIX: &str = "upgraded ";
pub(crate) const JOINS_MARKER: &str = "allows-joins";
const OWNER_FILE: &str = "owner";
const TLS_DIRECTORY: &str = "tls";
const AUTHORITY_FILE: &str = "authority.pem";
const CERTIFICATE_FILE: &str = "certificate.pem";
const PRIVATE_KEY_FILE: &str = "private-key.pem";
const NEXT_CREDENTIALS_FILE: &str = "tls/next.json";

/// A node's identity. Only its addresses can change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeConfig {
    /// The node's id and addresses.
    pub node: NodeDescriptor,
    /// The cluster that the node belongs to.
    pub cluster: ClusterConfig,
    /// The view in which the node became a member. [`DataDirectory::create`] stores it as the node's
    /// last known view, so it is `None` in an opened directory, and for an initial member.
    pub join_view: Option<Arc<ClusterView>>,
}

/// The content of [`CONFIG_FILE`].
#[derive(Serialize, Deserialize)]
struct ConfigFile {
    node: NodeDescriptor,
    cluster: ClusterConfig,
    /// The checksums of the files that cannot hold their own, by relative path. Version 1 has none.
    #[serde(default)]
    file_checksums: BTreeMap<PathBuf, String>,
    /// Whether the files of releases 0.1.0 and 0.2.0, if any, have been given their owner.
    #[serde(default)]
    has_file_owners: bool,
}

/// A data directory that cannot be created or opened.
#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    /// A file could not be read or written.
    #[error("{path}: {error}")]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        error: io::Error,
    },
    /// The directory has no configuration.
    #[error("{0} holds no node; create one with `gyre init`, or pass --join to add one")]
    NotInitialized(PathBuf),
    /// The directory already has a configuration.
    #[error("{0} already holds a node; start it, or choose an empty directory")]
    AlreadyInitialized(PathBuf),
    /// Another process holds the lock.
    #[error("{0} is in use by another process; stop that process first")]
    Locked(PathBuf),
    /// The configuration cannot be understood.
    #[error("{path} is invalid: {reason}")]
    Invalid {
        /// The configuration file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
}

/// An open data directory. No other process can open it until this value is dropped.
pub struct DataDirectory {
    path: PathBuf,
    config: NodeConfig,
    job_file: String,
    credentials: Option<Credentials>,
    has_checksums: bool,
    has_file_owners: bool,
    _lock: File,
}

fn read_config_file(directory: &Path) -> Result<ConfigFile, DirectoryError> {
    read_json(directory.join(CONFIG_FILE))
}

fn read_json<T: DeserializeOwned>(path: PathBuf) -> Result<T, DirectoryError> {
    decode_json(&read_file(&path)?).map_err(|error| DirectoryError::Invalid {
        path,
        reason: error.to_string(),
    })
}

impl DataDirectory {
    /// Returns the deployments that the node in the directory at `path` has last stored.
    pub fn read_view(path: &Path) -> std::io::Result<ClusterView> {
        let cluster = Self::read_cluster_config(path).map_err(io::Error::other)?;
        let view = load_view(&OsFileSystem::new(path)?, cluster.cluster_id)?;
        Ok(view.unwrap_or_default())
    }

    /// Returns whether [`DataDirectory::create`] has finished at `path`.
    pub fn is_initialized(path: &Path) -> bool {
        path.join(CONFIG_FILE).exists()
    }

    /// Creates the data directory of a new node. It can be copied to the node's machine.
    ///
    /// The configuration is written last, so an interrupted call can be repeated.
    pub fn create(
        path: &Path,
        config: &NodeConfig,
        job_file: &str,
        credentials: Option<&Credentials>,
    ) -> Result<(), DirectoryError> {
        let file_system = OsFileSystem::new(path).map_err(attach_path(path))?;
        let _lock = lock_directory(path)?;
        if Self::is_initialized(path) {
            return Err(DirectoryError::AlreadyInitialized(path.to_owned()));
        }
        restrict_to_owner(path);
        if let Some(credentials) = credentials {
            write_credentials(path, credentials)?;
        }
        if let Some(view) = &config.join_view {
            save_view(&file_system, config.cluster.cluster_id, view).map_err(attach_path(path))?;
        }
        write_file(path, JOB_FILE, job_file)?;
        write_config_file(path, config, job_file, credentials, true)
    }

    /// Reads the cluster's configuration from the directory at `path`, which may be in use.
    pub fn read_cluster_config(path: &Path) -> Result<ClusterConfig, DirectoryError> {
        Ok(read_config_file(path)?.cluster)
    }

    /// Locks the directory at `path` and reads its configuration.
    pub fn open(path: &Path) -> Result<Self, DirectoryError> {
        if !Self::is_initialized(path) {
            return Err(DirectoryError::NotInitialized(path.to_owned()));
        }
        let lock = lock_directory(path)?;
        restrict_to_owner(path);
        let ConfigFile {
            node,
            cluster,
            file_checksums,
            has_file_owners,
        } = read_config_file(path)?;
        let has_file_owners = has_file_owners || cluster.is_from_release_0_3_or_later;
        let next_path = path.join(NEXT_CREDENTIALS_FILE);
        let next_credentials = next_path
            .exists()
            .then(|| read_json(next_path.clone()))
            .transpose()?;
        let is_staged = next_credentials.is_some();
        let job_file = read_file(&path.join(JOB_FILE))?;
        // An interrupted replacement leaves a mix of old and new credentials.
        let credentials = match next_credentials {
            None => read_credentials(path)?,
            staged => staged,
        };
        // Each file is read once, so that the node uses the text that was verified.
        let checksums = compute_file_checksums(&job_file, credentials.as_ref());
        for (name, expected_checksum) in &file_checksums {
            let is_replaced = is_staged && name.starts_with(TLS_DIRECTORY);
            if !is_replaced && checksums.get(name) != Some(expected_checksum) {
                let path = path.join(name);
                path.metadata().map_err(attach_path(&path))?;
                let reason = CHECKSUM_MISMATCH.to_owned();
                return Err(DirectoryError::Invalid { path, reason });
            }
        }
        let config = NodeConfig {
            node,
            cluster,
            join_view: None,
        };
        if file_checksums.is_empty() {
            postpone_if_disk_is_full(create_marker_file(path, false).map(drop))?;
        }
        move_outdated_data(path).map_err(attach_path(path))?;
        if !has_file_owners {
            for name in [gyre_protocol::input::DIRECTORY, METADATA_DIRECTORY] {
                check_legacy_log_owner(&path.join(name), &config)?;
            }
        }
        if let Some(credentials) = credentials.as_ref().filter(|_| is_staged) {
            postpone_if_disk_is_full(
                write_credentials(path, credentials)
                    .and_then(|()| create_marker_file(path, !file_checksums.is_empty()))
                    .and_then(|_| {
                        write_config_file(
                            path,
                            &config,
                            &job_file,
                            Some(credentials),
                            has_file_owners,
                        )
                    })
                    .and_then(|()| fs::remove_file(&next_path).map_err(attach_path(&next_path))),
            )?;
        }
        Ok(Self {
            path: path.to_owned(),
            config,
            has_checksums: !file_checksums.is_empty(),
            has_file_owners,
            job_file,
            credentials,
            _lock: lock,
        })
    }

    /// Reads the node's id and credentials from the directory at `path`, which may be in use.
    pub fn read_identity(path: &Path) -> Result<(NodeId, Option<Credentials>), DirectoryError> {
        Ok((read_config_file(path)?.node.id, read_credentials(path)?))
    }

    /// Stores the `credentials` that the node at `path`, which may be running, uses from its next start.
    pub fn stage_credentials(path: &Path, credentials: &Credentials) -> Result<(), DirectoryError> {
        write_file(path, NEXT_CREDENTIALS_FILE, &encode_json(credentials))
    }

    /// Returns whether an operator has let this node's cluster of one host accept joins.
    pub fn allows_joins(&self) -> Result<bool, DirectoryError> {
        let path = self.path.join(JOINS_MARKER);
        path.try_exists().map_err(attach_path(&path))
    }

    /// Makes [`Self::allows_joins`] true for good.
    pub fn allow_joins(&self) -> Result<(), DirectoryError> {
        write_file(&self.path, JOINS_MARKER, "")
    }

    /// Returns the directory's path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns what tells this directory from its copies. The first call creates a file.
    pub(crate) fn load_marker(&self) -> Result<DirectoryMarker, DirectoryError> {
        let path = create_marker_file(&self.path, self.has_checksums)?;
        let contents = fs::read(&path).map_err(attach_path(&path))?;
        let metadata = path.metadata().map_err(attach_path(&path))?;
        let birth_time = metadata.created().unwrap_or(UNIX_EPOCH);
        Ok(DirectoryMarker {
            node_id: self.config.node.id.0,
            directory_id: xxhash_rust::xxh3::xxh3_64(&contents),
            predates_id: contents.starts_with(UPGRADED_MARKER_PREFIX.as_bytes()),
            // Many containers lack the file. The seed keeps its value from being recognized elsewhere.
            machine_id: xxhash_rust::xxh3::xxh3_64_with_seed(
                &fs::read("/etc/machine-id").unwrap_or_default(),
                self.config.cluster.cluster_id.0,
            ),
            process_nonce: rand::random(),
            // A copied file has another inode, and a cloned disk usually has another address.
            peer_address: self.config.node.peer_address.clone(),
            file_identity: format!(
                "inode {}, birth_time {:?}",
                metadata.ino(),
                birth_time.duration_since(UNIX_EPOCH).unwrap_or_default()
            ),
        })
    }

    /// Returns the node's identity.
    pub fn config(&self) -> &NodeConfig {
        &self.config
    }

    /// Returns the text of the job file.
    pub fn job_file(&self) -> &str {
        &self.job_file
    }

    /// Returns the node's credentials, if the cluster uses TLS.
    pub fn credentials(&self) -> Option<&Credentials> {
        self.credentials.as_ref()
    }

    /// Returns whether the files have checksums, which those of release 0.1.0 lack.
    pub fn has_checksums(&self) -> bool {
        self.has_checksums
    }

    /// Rewrites the configuration in the current format.
    pub fn write_checksums(&self) -> Result<(), DirectoryError> {
        // The missing checksums are the only other sign that the directory predates its marker.
        create_marker_file(&self.path, self.has_checksums)?;
        write_config_file(
            &self.path,
            &self.config,
            &self.job_file,
            self.credentials.as_ref(),
            self.has_file_owners,
        )
    }

    /// Makes the node listen at `http_address` and `peer_address` from now on.
    pub fn change_addresses(
        &mut self,
        http_address: String,
        peer_address: String,
    ) -> Result<(), DirectoryError> {
        let node = &mut self.config.node;
        (node.http_address, node.peer_address) = (http_address, peer_address);
        let content = ConfigFile {
            node: node.clone(),
            ..read_config_file(&self.path)?
        };
        postpone_if_disk_is_full(write_file(&self.path, CONFIG_FILE, &encode_json(&content)))
    }

    /// Returns whether a file without an owner is foreign. Until then, the node cannot start.
    pub fn has_file_owners(&self) -> bool {
        self.has_file_owners
    }

    /// Makes the files of releases 0.1.0 and 0.2.0 name this node, and records that. An interrupted
    /// call can be repeated.
    pub fn add_file_owners(&mut self) -> Result<(), DirectoryError> {
        let (path, config) = (&self.path, &self.config);
        OsFileSystem::new(path)
            .and_then(|file_system| add_file_owners(&file_system, config.node.id, &config.cluster))
            .map_err(attach_path(path))?;
        let content = ConfigFile {
            has_file_owners: true,
            ..read_config_file(path)?
        };
        write_file(path, CONFIG_FILE, &encode_json(&content))?;
        self.has_file_owners = true;
        Ok(())
    }
}

/// Ignores a lack of space in the `result` of a write that the next start repeats.
fn postpone_if_disk_is_full(result: Result<(), DirectoryError>) -> Result<(), DirectoryError> {
    use io::ErrorKind::{QuotaExceeded, StorageFull};

    match result {
        Err(DirectoryError::Io { path, error })
            if matches!(error.kind(), StorageFull | QuotaExceeded) =>
        {
            tracing::warn!(%error, ?path, "postponing a write until the next start");
            Ok(())
        }
        result => result,
    }
}

/// Returns the path of the [`MARKER_FILE`] in `directory`. A missing one is created.
fn create_marker_file(directory: &Path, has_checksums: bool) -> Result<PathBuf, DirectoryError> {
    let path = directory.join(MARKER_FILE);
    if !path.exists() {
        let prefix = if has_checksums {
            ""
        } else {
            UPGRADED_MARKER_PREFIX
        };
        let text = format!("{prefix}{:032x}\n", rand::random::<u128>());
        write_file(directory, MARKER_FILE, &text)?;
    }
    Ok(path)
}

/// Fails if the owner file of release 0.2.0 assigns `directory` to another node than that of `config`.
///
/// That file has no checksum. Once the write-ahead log names its owner, only that counts.
fn check_legacy_log_owner(directory: &Path, config: &NodeConfig) -> Result<(), DirectoryError> {
    let (cluster_id, node_id) = (config.cluster.cluster_id.0, config.node.id);
    let owner = format!("node {node_id} of cluster {cluster_id:016x}");
    let path = directory.join(OWNER_FILE);
    if !path.exists() {
        return Ok(());
    }
    let stored_owner = read_file(&path)?;
    if stored_owner == owner {
        return Ok(());
    }
    Err(DirectoryError::Invalid {
        path: directory.to_owned(),
        reason: format!(
            "it belongs to {stored_owner:?}, but this is {owner}; restore this node's own, or move its contents away"
        ),
    })
}

fn read_credentials(path: &Path) -> Result<Option<Credentials>, DirectoryError> {
    let directory = path.join(TLS_DIRECTORY);
    if !directory.exists() {
        return Ok(None);
    }
    Ok(Some(Credentials {
        authority_certificate: read_file(&directory.join(AUTHORITY_FILE))?,
        certificate: read_file(&directory.join(CERTIFICATE_FILE))?,
        private_key: read_file(&directory.join(PRIVATE_KEY_FILE))?,
    }))
}

fn write_credentials(path: &Path, credentials: &Credentials) -> Result<(), DirectoryError> {
    let directory = path.join(TLS_DIRECTORY);
    write_file(
        &directory,
        AUTHORITY_FILE,
        &credentials.authority_certificate,
    )?;
    write_file(&directory, CERTIFICATE_FILE, &credentials.certificate)?;
    write_file(&directory, PRIVATE_KEY_FILE, &credentials.private_key)
}

/// Returns the checksums of the files that hold `job_file` and `credentials`, by relative path.
fn compute_file_checksums(
    job_file: &str,
    credentials: Option<&Credentials>,
) -> BTreeMap<PathBuf, String> {
    let tls_files = credentials.into_iter().flat_map(|credentials| {
        [
            (AUTHORITY_FILE, &credentials.authority_certificate),
            (CERTIFICATE_FILE, &credentials.certificate),
            (PRIVATE_KEY_FILE, &credentials.private_key),
        ]
    });
    (tls_files.map(|(name, text)| (Path::new(TLS_DIRECTORY).join(name), compute_checksum(text))))
        .chain([(JOB_FILE.into(), compute_checksum(job_file))])
        .collect()
}

/// Writes `config` with the checksums that the other files in `directory` must have.
fn write_config_file(
    directory: &Path,
    config: &NodeConfig,
    job_file: &str,
    credentials: Option<&Credentials>,
    has_file_owners: bool,
) -> Result<(), DirectoryError> {
    let content = ConfigFile {
        node: config.node.clone(),
        cluster: config.cluster.clone(),
        file_checksums: compute_file_checksums(job_file, credentials),
        has_file_owners,
    };
    write_file(directory, CONFIG_FILE, &encode_json(&content))
}

fn attach_path(path: &Path) -> impl FnOnce(io::Error) -> DirectoryError {
    move |error| DirectoryError::Io {
        path: path.to_owned(),
        error,
    }
}

/// Denies other users access to `directory`, and thereby to its files, whatever their modes.
///
/// A mounted volume may belong to another user, so a failure does not stop the node.
fn restrict_to_owner(directory: &Path) {
    let result = fs::metadata(directory).and_then(|metadata| match metadata.mode() {
        mode if mode & 0o077 == 0 => Ok(()),
        mode => fs::set_permissions(directory, fs::Permissions::from_mode(mode & !0o077)),
    });
    if let Err(error) = result {
        tracing::warn!(%error, ?directory, "cannot deny other users access to the data directory");
    }
}

fn lock_directory(directory: &Path) -> Result<File, DirectoryError> {
    let path = directory.join("lock");
    let file = File::create(&path).map_err(attach_path(&path))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(DirectoryError::Locked(directory.to_owned())),
        Err(TryLockError::Error(error)) => Err(attach_path(&path)(error)),
    }
}

fn read_file(path: &Path) -> Result<String, DirectoryError> {
    fs::read_to_string(path).map_err(attach_path(path))
}

fn write_file(directory: &Path, name: &str, text: &str) -> Result<(), DirectoryError> {
    let path = directory.join(name);
    write_private_file(&path, text).map_err(attach_path(&path))
}

#[cfg(test)]
mod tests {
    use gyre_transport::CertificateAuthority;

    use super::*;

    fn create_config() -> NodeConfig {
        let node = NodeDescriptor {
            id: NodeId(0),
            peer_address: "127.0.0.1:8400".to_owned(),
            http_address: "127.0.0.1:7400".to_owned(),
            is_spare: false,
            zone: None,
        };
        let mut cluster = ClusterConfig::generate(vec![node.clone()], 2, Vec::new());
        cluster.seed = u64::MAX;
        NodeConfig {
            node,
            cluster,
            join_view: None,
        }
    }

    #[test]
    fn open_returns_what_create_stored() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("cluster/node-0");
        let config = create_config();
        let credentials = CertificateAuthority::generate()
            .unwrap()
            .issue_credentials(&[])
            .unwrap();
        DataDirectory::create(&path, &config, "[rank]\n", Some(&credentials)).unwrap();

        let directory = DataDirectory::open(&path).unwrap();
        assert_eq!(directory.config(), &config);
        assert_eq!(directory.job_file(), "[rank]\n");
        assert_eq!(
            directory.credentials().unwrap().private_key,
            credentials.private_key
        );
    }

    #[test]
    fn other_users_can_read_neither_a_new_nor_an_existing_directory() {
        use gyre_fs::FileSystem;

        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("node-0");
        let get_mode = |path: &Path| path.metadata().unwrap().mode() & 0o777;
        DataDirectory::create(&path, &create_config(), "", None).unwrap();
        assert_eq!(get_mode(&path), 0o700);
        let file_system = OsFileSystem::new(&path).unwrap();
        file_system.create_file(Path::new("segment")).unwrap();
        assert_eq!(get_mode(&path.join("segment")), 0o600);

        fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
        DataDirectory::open(&path).unwrap();
        assert_eq!(get_mode(&path), 0o700);
    }

    #[test]
    fn directory_without_checksums_predates_its_marker_for_good() {
        for is_first_release in [false, true] {
            let parent = tempfile::tempdir().unwrap();
            let path = parent.path();
            DataDirectory::create(path, &create_config(), "", None).unwrap();
            if is_first_release {
                let mut content = read_config_file(path).unwrap();
                content.file_checksums.clear();
                write_file(path, CONFIG_FILE, &encode_json(&content)).unwrap();
            }
            DataDirectory::open(path)
                .unwrap()
                .write_checksums()
                .unwrap();
            let marker = DataDirectory::open(path).unwrap().load_marker().unwrap();
            assert_eq!(marker.predates_id, is_first_release);
        }
    }

    #[test]
    fn rewritten_configuration_has_no_checksum_of_a_corrupt_read() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path();
        DataDirectory::create(path, &create_config(), "[rank]\n", None).unwrap();
        let directory = DataDirectory::open(path).unwrap();
        fs::write(path.join(JOB_FILE), "[rank]\r").unwrap();
        directory.write_checksums().unwrap();
        drop(directory);
        assert!(DataDirectory::open(path).is_err());
        fs::write(path.join(JOB_FILE), "[rank]\n").unwrap();
        DataDirectory::open(path).unwrap();
    }

    #[test]
    fn interrupted_replacement_of_credentials_is_finished() {
        let parent = tempfile::tempdir().unwrap();
        let (path, authority) = (parent.path(), CertificateAuthority::generate().unwrap());
        let [old, new] = [(); 2].map(|()| authority.issue_credentials(&[]).unwrap());
        DataDirectory::create(path, &create_config(), "", Some(&old)).unwrap();
        DataDirectory::stage_credentials(path, &new).unwrap();
        fs::write(path.join("tls/certificate.pem"), &new.certificate).unwrap();
        for _ in 0..2 {
            let directory = DataDirectory::open(path).unwrap();
            assert_eq!(
                encode_json(directory.credentials().unwrap()),
                encode_json(&new)
            );
        }
    }

    #[test]
    fn owner_file_decides_only_about_logs_that_name_no_owner() {
        for (name, has_file_owners) in [("log", false), ("metadata", false), ("log", true)] {
            let parent = tempfile::tempdir().unwrap();
            let (path, mut config) = (parent.path(), create_config());
            DataDirectory::create(path, &config, "", None).unwrap();
            config.cluster.is_from_release_0_3_or_later = false;
            write_config_file(path, &config, "", None, has_file_owners).unwrap();
            let cluster_id = config.cluster.cluster_id.0;
            for (node, is_own) in [(0, true), (1, false)] {
                let owner = format!("node {node} of cluster {cluster_id:016x}");
                write_file(&path.join(name), OWNER_FILE, &owner).unwrap();
                let error = DataDirectory::open(path)
                    .err()
                    .map(|error| error.to_string());
                let is_refused = (error.as_ref())
                    .map(|error| error.contains(&format!("{name} is invalid: it belongs to")));
                let expected = (!is_own && !has_file_owners).then_some(true);
                assert_eq!(is_refused, expected, "{error:?}");
            }
        }
    }

    #[test]
    fn directory_is_created_once_and_opened_by_one_owner() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path();
        assert!(matches!(
            DataDirectory::open(path),
            Err(DirectoryError::NotInitialized(_))
        ));
        DataDirectory::create(path, &create_config(), "", None).unwrap();
        let result = DataDirectory::create(path, &create_config(), "", None);
        assert!(matches!(result, Err(DirectoryError::AlreadyInitialized(_))));

        let directory = DataDirectory::open(path).unwrap();
        assert!(matches!(
            DataDirectory::open(path),
            Err(DirectoryError::Locked(_))
        ));
        drop(directory);
        assert!(DataDirectory::open(path).is_ok());
    }
}
