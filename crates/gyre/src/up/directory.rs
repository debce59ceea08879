//! The directory of a cluster on one machine: `up.json` and one `node-i` per node.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use gyre_dataflow::Job;
use gyre_job::{Application, ConfiguredJob};
use gyre_node::DataDirectory;
use gyre_protocol::ClusterConfig;
use gyre_tools::{print_diagnostic, print_outcome};
use serde::{Deserialize, Serialize};

use crate::address::NodeAddress;
use crate::backup::Backup;
use crate::bundle::BootstrapConfig;
use crate::files::{read_json, write_json};
use crate::group_options::GroupOptions;
use crate::layout_plan::SizingOptions;
use crate::node::{
    ServerFile, complete_import, format_directory_name, is_in_use, open_data_directory,
    parse_directory_index,
};
use crate::partition_options::PartitionOptions;

pub const STATE_FILE: &str = "up.json";
const LOCK_FILE: &str = "up.lock";

/// The options that are fixed when the cluster is created.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Layout {
    pub node_count: usize,
    pub workers_per_node: usize,
    pub port: usize,
    /// Whether `gyre load --finish` seals epoch 0, instead of `gyre up`.
    #[serde(default)]
    pub awaits_load: bool,
}

impl Layout {
    /// Returns the address of node `index`.
    pub fn get_address(&self, index: usize) -> Result<NodeAddress> {
        NodeAddress::new("127.0.0.1", self.port + index)
    }
}

#[derive(Serialize, Deserialize)]
struct State {
    layout: Layout,
    /// Whether the input files of `gyre up` have been saved in full.
    is_loaded: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    restored_backup: Option<RestoredBackup>,
}

/// The backup from which the cluster was created.
#[derive(Serialize, Deserialize)]
struct RestoredBackup {
    /// The value of `--restore`.
    location: String,
    backup_id: u64,
}

/// A cluster's directory, locked against a second `gyre up`.
pub struct ClusterDirectory {
    path: PathBuf,
    _lock: File,
}

impl ClusterDirectory {
    /// Locks the directory at `path`, creating it if necessary. With `may_defer`, a lock that another
    /// `gyre up` of a fully loaded cluster holds is taken once that has stopped.
    pub fn lock(path: &Path, may_defer: bool) -> Result<Self> {
        let lock = fs::create_dir_all(path).and_then(|()| File::create(path.join(LOCK_FILE)));
        let lock =
            lock.with_context(|| format!("cannot write to --data-dir {}", path.display()))?;
        if let Err(error) = lock.try_lock() {
            let is_loaded =
                || read_json(&path.join(STATE_FILE)).is_ok_and(|it: State| it.is_loaded);
            if !(may_defer && is_loaded()) {
                return Err(error)
                    .with_context(|| format!("another `gyre up` is using {}", path.display()));
            }
            let shared_lock = lock.try_clone()?;
            std::thread::spawn(move || shared_lock.lock());
        }
        Ok(Self {
            path: path.to_owned(),
            _lock: lock,
        })
    }

    /// Returns the layout of the cluster in the directory, if there is one.
    ///
    /// A cluster whose initial load did not finish holds only a part of the input files, which may
    /// have been corrected since. It is moved to a subdirectory, and `None` is returned.
    pub async fn recover_layout(&self) -> Result<Option<Layout>> {
        let state_path = self.path.join(STATE_FILE);
        if !state_path.exists() {
            if let Some(index) = self.list_node_indexes(0)?.first() {
                let path = self.get_node_path(*index);
                bail!(
                    "{} exists, but {} does not; choose an empty --data-dir",
                    path.display(),
                    state_path.display()
                );
            }
            return Ok(None);
        }
        let State {
            layout, is_loaded, ..
        } = read_json(&state_path)?;
        if is_loaded {
            // This adds the checksum that release 0.1.0 did not store. A full disk only postpones it.
            _ = self.mark_loaded(layout);
            return Ok(Some(layout));
        }
        self.move_unfinished_nodes().await?;
        Ok(None)
    }

    /// Moves all node directories into a new subdirectory.
    async fn move_unfinished_nodes(&self) -> Result<()> {
        let destination = tempfile::Builder::new()
            .prefix("unfinished-")
            .tempdir_in(&self.path)?
            .keep();
        for index in self.list_node_indexes(0)? {
            let path = self.get_node_path(index);
            let is_initialized = DataDirectory::is_initialized(&path);
            let _lock = if is_initialized {
                Some(open_data_directory(&path).await?)
            } else {
                None
            };
            fs::rename(&path, destination.join(format_directory_name(index)))
                .with_context(|| format!("cannot move {}", path.display()))?;
        }
        print_diagnostic(format_args!(
            "The previous initial load did not finish. Its data is now in {}, which can be deleted.",
            destination.display()
        ));
        Ok(())
    }

    /// Creates the data directories of a new cluster.
    pub fn create_cluster(
        &self,
        layout: Layout,
        groups: &GroupOptions,
        partitions: PartitionOptions,
        sizing: SizingOptions,
        job: &ConfiguredJob,
        backup: Option<&Backup>,
    ) -> Result<()> {
        let describe_initial_member = |index| {
            Ok(layout
                .get_address(index)?
                .describe_initial_member(index, false))
        };
        let initial_members = (0..layout.node_count)
            .map(describe_initial_member)
            .collect::<Result<_>>()?;
        let worker_count = layout.node_count * layout.workers_per_node;
        let mut cluster = ClusterConfig::generate(initial_members, worker_count, job.identity());
        let planner = sizing.create_planner(&cluster, job, 0, groups.copies);
        if !groups.groups.is_empty()
            || !planner.has_many_nodes()
            || planner.plan_cluster(&mut cluster).is_none()
        {
            groups.configure_cluster(&mut cluster, job)?;
        }
        let mut bootstrap_config = BootstrapConfig {
            job_file: job.settings().to_toml(),
            cluster,
            server: ServerFile {
                owner: None,
                access: Default::default(),
                awaits_load: true,
                is_insecure: false,
                pending_import: None,
                imported_job_versions: Vec::new(),
                job_build: None,
            },
        };
        if let Some(backup) = backup {
            backup.configure_cluster(
                &job.application().select_extent(false),
                &mut bootstrap_config,
            )?;
        }
        partitions
            .configure_cluster(&mut bootstrap_config.cluster, planner.estimate_event_rate())?;
        write_json(
            &self.path.join(STATE_FILE),
            &State {
                layout,
                is_loaded: false,
                restored_backup: None,
            },
        )?;
        for (index, initial_member) in bootstrap_config.cluster.initial_members.iter().enumerate() {
            bootstrap_config.create_initial_member(
                &self.get_node_path(index),
                initial_member,
                None,
            )?;
        }
        Ok(())
    }

    /// Creates the data directories from the backup at `location`, unless an earlier call has.
    pub async fn restore_cluster(
        &self,
        application: &Application,
        layout: Layout,
        groups: &GroupOptions,
        partitions: PartitionOptions,
        sizing: SizingOptions,
        location: &str,
    ) -> Result<()> {
        if !self.list_node_indexes(0)?.is_empty() {
            return self.check_restored_backup(location).await;
        }
        let backup = Backup::open_and_verify(location).await?;
        print_outcome(format_args!("Restoring {backup}."))?;
        self.create_cluster(
            layout,
            groups,
            partitions,
            sizing,
            &*backup.configure_job(application)?,
            Some(&backup),
        )?;
        for index in 0..layout.node_count {
            let (directory, mut server) = open_data_directory(&self.get_node_path(index)).await?;
            complete_import(&directory, &mut server, None).await?;
        }
        let state = State {
            layout,
            is_loaded: true,
            restored_backup: Some(RestoredBackup {
                location: location.to_owned(),
                backup_id: backup.get_id(),
            }),
        };
        write_json(&self.path.join(STATE_FILE), &state)
    }

    /// Fails unless the existing cluster was created from the backup at `location`.
    async fn check_restored_backup(&self, location: &str) -> Result<()> {
        let state: State = read_json(&self.path.join(STATE_FILE))?;
        let is_restored = match state.restored_backup {
            Some(restored) => match Backup::open(location).await {
                Ok(backup) => backup.get_id() == restored.backup_id,
                // A restart does not need the backup.
                Err(_) if location == restored.location => true,
                Err(error) => return Err(error),
            },
            None => false,
        };
        ensure!(
            is_restored,
            "--data-dir {} already holds a cluster, so nothing was restored; choose an empty one, or omit --restore to restart that cluster",
            self.path.display()
        );
        Ok(())
    }

    /// Records that the input files are saved in full. It must precede the seal of epoch 0.
    pub fn mark_loaded(&self, layout: Layout) -> Result<()> {
        let path = self.path.join(STATE_FILE);
        let state = State {
            layout,
            is_loaded: true,
            ..read_json(&path)?
        };
        write_json(&path, &state)
    }

    /// Returns the indexes of the first `node_count` nodes and of those added later, in order.
    pub fn list_node_indexes(&self, node_count: usize) -> Result<Vec<usize>> {
        let mut indexes: Vec<_> = (0..node_count).collect();
        for entry in self.path.read_dir()? {
            indexes
                .extend(parse_directory_index(&entry?.path()).filter(|&index| index >= node_count));
        }
        indexes.sort_unstable();
        ensure!(
            node_count == 0
                || indexes
                    .iter()
                    .any(|&index| DataDirectory::is_initialized(&self.get_node_path(index))),
            "no node is left in {}; delete the directory to create a new cluster",
            self.path.display()
        );
        Ok(indexes)
    }

    /// Returns the configuration of the first of the nodes `indexes` that has a readable one.
    pub fn read_cluster_config(&self, indexes: &[usize]) -> Result<ClusterConfig> {
        let read_config =
            |&index: &usize| DataDirectory::read_cluster_config(&self.get_node_path(index));
        let config = indexes.iter().map(read_config).reduce(Result::or);
        Ok(config.context("the cluster has no node")??)
    }

    /// Returns whether the metadata group cannot have a quorum without the nodes at `failed_paths`.
    /// One that has been restarted by hand does not count as failed.
    pub async fn is_quorum_lost(&self, layout: Layout, failed_paths: &[PathBuf]) -> Result<bool> {
        let (mut views, mut failed_addresses, mut has_survivor) = (Vec::new(), Vec::new(), false);
        for index in self.list_node_indexes(layout.node_count)? {
            let path = self.get_node_path(index);
            views.extend(DataDirectory::read_view(&path));
            if failed_paths.contains(&path) && !is_in_use(&path).await {
                failed_addresses.push(layout.get_address(index)?.to_string());
            } else {
                has_survivor |= DataDirectory::is_initialized(&path);
            }
        }
        let Some(view) = views.iter().max_by_key(|it| it.version) else {
            return Ok(!has_survivor);
        };
        let replicas = &view.metadata_replicas;
        let failed_count = (replicas.iter().filter_map(|node| view.nodes.get(node)))
            .filter(|node| failed_addresses.contains(&node.http_address))
            .count();
        Ok(!has_survivor || failed_count > 0 && 2 * failed_count >= replicas.len())
    }

    pub fn get_node_path(&self, index: usize) -> PathBuf {
        self.path.join(format_directory_name(index))
    }
}
