//! Gives the initial members of a new cluster the history of another one.
//!
//! Each initial member writes the replicas that the initial view places on it. The cluster then starts as
//! one that has lost all checkpoints: its workers recompute their state, and compare every summary.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use gyre_fs::{FileSystem, OsFileSystem};
use gyre_log::{GroupImporter, ImportedLog, StateMachine};
use gyre_protocol::control::{
    AmbiguousTimes, ClusterView, DeletionEpochs, Deployment, EncodedSummary, InitialPlacement,
    InputSnapshot, JobVersion, build_initial_view, find_binary,
};
use gyre_protocol::{ClusterConfig, Epoch, NodeHistory, NodeId, input};
use serde::{Deserialize, Serialize};

use super::{DIRECTORY, GROUP, MetadataCommand, MetadataState};

/// The part of a view that describes the history, and so does not depend on the nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetainedHistory {
    /// See [`ClusterView::oldest_epoch`].
    pub oldest_epoch: Epoch,
    /// See [`ClusterView::get_first_summary_epoch`].
    pub first_summary_epoch: Epoch,
    /// See [`ClusterView::get_first_log_epoch`].
    pub first_log_epoch: Epoch,
    pins: BTreeSet<Epoch>,
    input_snapshot: Option<InputSnapshot>,
    /// The last one is active.
    job_versions: Vec<JobVersion>,
    /// Empty unless an upgrade has taken over. Without one, the new cluster accepts any build.
    binaries: Vec<BTreeSet<String>>,
    first_exact_epoch: Epoch,
    /// The earlier snapshots in the copied log may hold the accounts of these deletions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unerased_epochs: Option<DeletionEpochs>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    ambiguous_times: Vec<AmbiguousTimes>,
}

impl RetainedHistory {
    /// Describes the history that `view` retains.
    pub fn from_view(view: &ClusterView) -> Self {
        let job_versions = &view.deployments.job_versions[..view.get_current_job_version()];
        let last_index = job_versions.iter().map(|it| it.binary_index).max();
        let binary_count = last_index.filter(|&it| it > 0).map_or(0, |it| it + 1);
        Self {
            binaries: view.deployments.binaries[..binary_count].to_vec(),
            oldest_epoch: view.oldest_epoch,
            first_summary_epoch: view.get_first_summary_epoch(),
            first_log_epoch: view.get_first_log_epoch(),
            pins: view.pins.clone(),
            input_snapshot: view.input_snapshot,
            job_versions: job_versions.to_vec(),
            first_exact_epoch: view.get_first_exact_epoch(),
            unerased_epochs: view.get_unerased_epochs(),
            // A backup has no running times.
            ambiguous_times: Vec::from_iter(view.ambiguous_times.iter().map(|&range| {
                AmbiguousTimes {
                    is_open: false,
                    ..range
                }
            })),
        }
    }

    /// Returns the active version of the job, if the history includes an upgrade.
    pub fn get_upgraded_job(&self) -> Option<&JobVersion> {
        self.job_versions
            .last()
            .filter(|_| !self.binaries.is_empty())
    }

    /// Returns the deployed versions of the job. The last one is active.
    pub fn job_versions(&self) -> &[JobVersion] {
        &self.job_versions
    }

    /// Replaces the identity of the one of [`Self::job_versions`] with `index`.
    pub fn set_job_identity(&mut self, index: usize, identity: Vec<(String, String)>) {
        self.job_versions[index].identity = identity;
    }

    /// Declares `build` equivalent to those of [`Self::get_upgraded_job`], unless it is known.
    pub fn accept_build(&mut self, build: &str) {
        if find_binary(&self.binaries, Some(build)).is_none()
            && let Some(index) = self.get_upgraded_job().map(|it| it.binary_index)
            && !self.binaries[index].is_empty()
        {
            self.binaries[index].insert(build.to_owned());
        }
    }

    /// Returns whether the workers of a copy with the summaries through `complete_epoch` may need a
    /// later one to resume, because the active version has a [reset](gyre_protocol::control::StateReset).
    pub fn may_need_later_summary(&self, complete_epoch: Option<Epoch>) -> bool {
        (self.job_versions.last())
            .is_some_and(|it| it.state_reset.is_some() && Some(it.first_epoch) > complete_epoch)
    }

    /// Returns the history for a copy with the summaries through `complete_epoch` and the sealed
    /// epochs before `open_epoch`, or `None` if it depends on later ones.
    pub fn truncate(mut self, complete_epoch: Option<Epoch>, open_epoch: Epoch) -> Option<Self> {
        let next_epoch = complete_epoch.map_or(0, |epoch| epoch + 1);
        self.pins.retain(|&epoch| epoch < next_epoch);
        let is_covered = self.oldest_epoch.max(self.first_exact_epoch)
            <= complete_epoch.unwrap_or(0)
            && (self.input_snapshot).is_none_or(|it| *it.get_part_epochs().end() < open_epoch)
            && (self.job_versions.iter()).all(|it| it.first_epoch <= next_epoch);
        is_covered.then_some(self)
    }

    fn build_view(&self, cluster: &ClusterConfig) -> ClusterView {
        let mut view = ClusterView {
            version: 1,
            oldest_epoch: self.oldest_epoch,
            pins: self.pins.clone(),
            ambiguous_times: self.ambiguous_times.clone(),
            input_snapshot: self.input_snapshot,
            ..build_initial_view(cluster)
        };
        view.set_first_summary_epoch(self.first_summary_epoch);
        view.record_deletions(self.unerased_epochs);
        let deployments = Arc::make_mut(&mut view.deployments);
        let (layout, instance_count) = (
            InitialPlacement::new(cluster),
            cluster.worker_count() * cluster.copy_count,
        );
        deployments.job_versions.clone_from(&self.job_versions);
        deployments.binaries.clone_from(&self.binaries);
        deployments.current = Some(Deployment {
            layout: cluster.worker_layout(),
            copy_count: cluster.copy_count,
            job_version: self.job_versions.len(),
            home_nodes: (0..instance_count).map(|it| layout.home_node(it)).collect(),
            start: None,
            first_exact_epoch: self.first_exact_epoch,
        });
        view
    }
}

/// Replaces the replicas in the data directory of an initial member that has not run yet.
pub struct NodeImporter {
    node: NodeId,
    view: Arc<ClusterView>,
    /// The imported [`MetadataState::history_id`].
    history_id: u64,
    /// False for a bundle of release 0.1.0 or 0.2.0, which may have imported other replicas without deltas.
    allows_deltas: bool,
    partitions: GroupImporter,
    metadata: GroupImporter,
}

/// The summaries that have been imported so far.
pub struct SummaryImporter {
    log: ImportedLog,
    allows_deltas: bool,
    pub(crate) state: MetadataState,
}

impl SummaryImporter {
    /// Appends `summary`, whose epoch must follow that of the previous one.
    pub fn append_summary(&mut self, summary: EncodedSummary) -> io::Result<()> {
        let record = (self.state.summaries).import_summary(summary, self.allows_deltas);
        self.log
            .append_command(MetadataCommand::AppendSummary(record).encode())
    }
}

impl NodeImporter {
    /// Starts the import of `history` into `data_directory`, which belongs to `node` of `cluster`.
    pub fn create(
        data_directory: &Path,
        node: NodeId,
        cluster: &ClusterConfig,
        history: &RetainedHistory,
    ) -> io::Result<Self> {
        let file_system = Arc::new(OsFileSystem::new(data_directory)?);
        Self::create_in_file_system(file_system, node, cluster, history)
    }

    /// Deletes what an interrupted import has left in `data_directory`.
    pub fn discard_replicas(data_directory: &Path) -> io::Result<()> {
        let file_system = OsFileSystem::new(data_directory)?;
        [input::DIRECTORY, DIRECTORY]
            .iter()
            .try_for_each(|name| file_system.remove_directory(name.as_ref()))
    }

    pub(crate) fn create_in_file_system(
        file_system: Arc<dyn FileSystem>,
        node: NodeId,
        cluster: &ClusterConfig,
        history: &RetainedHistory,
    ) -> io::Result<Self> {
        let owner = NodeHistory::default().build_log_owner(node, cluster);
        let create_importer = |name: &str| {
            GroupImporter::create(
                Arc::clone(&file_system),
                name.as_ref(),
                &owner,
                rand::random(),
            )
        };
        Ok(Self {
            node,
            view: Arc::new(history.build_view(cluster)),
            // All replicas must import the same state, and releases 0.1.0 and 0.2.0 import `cluster_id`.
            history_id: match cluster.is_from_release_0_3_or_later {
                true => 0,
                false => cluster.cluster_id.0,
            },
            allows_deltas: cluster.is_from_release_0_3_or_later,
            partitions: create_importer(input::DIRECTORY)?,
            metadata: create_importer(DIRECTORY)?,
        })
    }

    /// Returns an empty log if the node holds a replica of `partition`.
    pub fn start_partition(&mut self, partition: usize) -> Option<ImportedLog> {
        let is_whole = self.view.get_first_log_epoch() == 0;
        (self.view.partitions[partition]
            .replicas
            .contains(&self.node))
        .then(|| self.partitions.start_group(partition, is_whole))
    }

    /// Ends the `log` of `partition` with the encoded `state` after its last command.
    pub fn finish_partition(&mut self, partition: usize, log: ImportedLog, state: Bytes) {
        let voters = self.view.partitions[partition]
            .replicas
            .iter()
            .map(|node| node.0);
        self.partitions.finish_group(log, voters.collect(), state);
    }

    /// Returns an empty list of summaries if the node holds a replica of the metadata group.
    pub fn start_summaries(&mut self) -> Option<SummaryImporter> {
        (self.view.metadata_replicas.contains(&self.node)).then(|| SummaryImporter {
            log: self.metadata.start_group(GROUP, false),
            allows_deltas: self.allows_deltas,
            state: MetadataState {
                view: Some(Arc::clone(&self.view)),
                history_id: self.history_id,
                ..MetadataState::default()
            },
        })
    }

    /// Ends the list of `summaries`.
    pub fn finish_summaries(&mut self, summaries: SummaryImporter) {
        let voters = self.view.metadata_replicas.iter().map(|node| node.0);
        let state = summaries.state.encode_state().into();
        self.metadata
            .finish_group(summaries.log, voters.collect(), state);
    }

    /// Makes the finished replicas durable.
    pub fn commit(self) -> io::Result<()> {
        self.partitions.commit()?;
        self.metadata.commit()
    }
}
