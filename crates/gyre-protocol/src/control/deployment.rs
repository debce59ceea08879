//! Deployments: the layouts and job versions that replace each other in a running cluster.
//!
//! Apart from [rebuilds](super::Rebuild), at most two run at a time.
//! The view's own fields describe the active one, and its [`Rollout`]
//! holds the other. A [projection](ClusterView::project) exchanges the two, so workers, stores and
//! planners each see a view with only their own deployment in it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::swap;
use std::ops::Range;
use std::sync::Arc;

use gyre_dataflow::WorkerLayout;
use serde::{Deserialize, Serialize};

use super::rebuild::place_on_host;
use super::{
    ClusterView, CommittedCheckpoint, Rollout, RolloutPhase, SnapshotStart, WorkerPlacement,
};
use crate::{ClusterConfig, Epoch, NodeId, WorkerId};

/// What has changed since the cluster was created with its [`ClusterConfig`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Deployments {
    /// The deployment that the view describes, unless that is the first.
    pub current: Option<Deployment>,
    /// The base workers of the first deployment, unless there is one per partition.
    pub first_base_worker_count: Option<usize>,
    /// The earlier generations of `current`, whose checkpoints fit its workers.
    pub former_generations: BTreeSet<u64>,
    /// The last committed checkpoint of each of those, unless it had none or a release up to 0.4.0 ended it.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub former_checkpoint_epochs: BTreeMap<u64, Epoch>,
    /// The versions of the job from 1 on. The nodes' files hold version 0.
    pub job_versions: Vec<JobVersion>,
    /// The equivalent builds of each binary. It is empty until the first upgrade, which copies the
    /// setting `job_builds`.
    pub binaries: Vec<BTreeSet<String>>,
    /// The most recent attempt to replace the active deployment.
    pub rollout: Option<Rollout>,
    /// [`ClusterView::get_first_summary_epoch`], if that precedes the first stored epoch.
    pub first_summary_epoch: Option<Epoch>,
    /// The resident bytes of each node just before the pending candidate started, if the active
    /// deployment then left enough memory for a failover.
    pub memory_baseline: Option<BTreeMap<NodeId, u64>>,
    /// The pruned deletions that are not erased yet.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub erasure: Option<super::PendingErasure>,
    /// See [`ClusterView::get_first_unscanned_epoch`].
    #[serde(skip_serializing_if = "crate::tagged::is_default")]
    pub first_unscanned_epoch: Epoch,
    /// Every worker replaces its runs by a full checkpoint of this epoch or a later one.
    #[serde(skip_serializing_if = "crate::tagged::is_default")]
    pub full_checkpoint_epoch: Epoch,
    /// Whether `current` is not the active deployment.
    #[serde(skip)]
    pub is_projection: bool,
}

impl Deployments {
    /// Records that `generation` has replaced that of `previous_view`.
    pub fn replace_generation(&mut self, previous_view: &ClusterView, generation: u64) {
        self.former_generations.insert(previous_view.generation);
        self.former_generations.remove(&generation);
        let epochs = &mut self.former_checkpoint_epochs;
        epochs.extend(
            (previous_view.checkpoint_epoch()).map(|epoch| (previous_view.generation, epoch)),
        );
        epochs.retain(|generation, _| self.former_generations.contains(generation));
    }

    /// Returns the last checkpoint from which the former `generation` may be resumed.
    pub fn get_resumable_epoch(&self, generation: u64) -> Option<Epoch> {
        let epoch = self.former_checkpoint_epochs.get(&generation).copied();
        epoch.filter(|_| self.former_generations.contains(&generation))
    }
}

/// One layout of one job version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deployment {
    /// The worker groups.
    pub layout: WorkerLayout,
    /// The number of instances of each worker that run permanently.
    pub copy_count: usize,
    /// The version of the job.
    pub job_version: usize,
    /// The node on which each worker was first placed, and then that of each permanent copy.
    pub home_nodes: Vec<NodeId>,
    /// Where the workers have started, unless that is epoch 0.
    pub start: Option<SnapshotStart>,
    /// The epoch from which the workers answer queries. No snapshot covers its window.
    pub first_exact_epoch: Epoch,
}

/// Settings or a binary of the job that a deployment has introduced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobVersion {
    /// The first epoch with these settings. It is [`Epoch::MAX`] until the takeover.
    pub first_epoch: Epoch,
    /// The argument of [`Job::reconfigure`](gyre_dataflow::Job::reconfigure).
    pub job_file: String,
    /// The [identity](gyre_dataflow::Job::identity) of the job with these settings.
    pub identity: Vec<(String, String)>,
    /// The index in [`Deployments::binaries`].
    pub binary_index: usize,
    /// See [`DeploymentRequest::window_epochs`](super::DeploymentRequest::window_epochs).
    pub window_epochs: Epoch,
    /// Set if the version cannot resume from the summaries of its predecessor.
    #[serde(default)]
    pub state_reset: Option<super::StateReset>,
}

/// The deployment that runs beside the one that a view describes. Its fields are those of a view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the other fields are described by their names")]
#[serde(deny_unknown_fields)]
pub struct Computation {
    pub deployment: Option<Deployment>,
    pub generation: u64,
    pub workers: Vec<WorkerPlacement>,
    pub committed_checkpoint: Option<CommittedCheckpoint>,
    pub replay_epoch: Option<Epoch>,
}

/// What the workers of a running generation do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeploymentRole {
    /// They catch up. Their summaries are compared, and never published.
    Candidate,
    /// They complete epochs and answer queries.
    Active,
    /// They have been replaced, and answer the remaining queries.
    Retired,
}

impl ClusterView {
    /// Returns the worker groups.
    pub fn get_worker_layout(&self, cluster: &ClusterConfig) -> WorkerLayout {
        (self.deployments.current.as_ref())
            .map_or_else(|| cluster.worker_layout(), |it| it.layout.clone())
    }

    /// Returns the number of instances of each worker that run permanently.
    pub fn get_copy_count(&self, cluster: &ClusterConfig) -> usize {
        (self.deployments.current.as_ref()).map_or(cluster.copy_count, |it| it.copy_count)
    }

    /// Returns the number of workers that read the log and answer queries.
    pub fn count_base_workers(&self) -> usize {
        let first_count =
            (self.deployments.first_base_worker_count).unwrap_or(self.partitions.len());
        (self.deployments.current.as_ref()).map_or(first_count, |it| it.layout.base_worker_count())
    }

    /// Returns the number of nodes on which the workers were first placed.
    pub fn count_home_nodes(&self, cluster: &ClusterConfig) -> usize {
        super::InitialPlacement::for_view(cluster, self).count_home_nodes()
    }

    /// Returns the role of the deployment that this view describes.
    pub fn get_role(&self) -> DeploymentRole {
        match self.deployments.rollout.as_ref().map(|it| &it.phase) {
            _ if !self.deployments.is_projection => DeploymentRole::Active,
            Some(RolloutPhase::CatchingUp) => DeploymentRole::Candidate,
            _ => DeploymentRole::Retired,
        }
    }

    /// Returns the version of the job that the workers run.
    pub fn get_current_job_version(&self) -> usize {
        (self.deployments.current.as_ref()).map_or(0, |it| it.job_version)
    }

    /// Returns the settings that the workers run with, unless they are those of version 0.
    pub fn get_current_job(&self) -> Option<&JobVersion> {
        self.deployments.job_versions[..self.get_current_job_version()].last()
    }

    /// Returns the version of the job that determines the results of `epoch`.
    ///
    /// The answer is final if this node knows `epoch` to be complete, because a node adopts a
    /// summary only after every view that was committed before it.
    pub fn find_job_version(&self, epoch: Epoch) -> usize {
        (self.deployments.job_versions)
            .partition_point(|it| it.first_epoch <= epoch.min(Epoch::MAX - 1))
    }

    /// Returns the settings of [`Self::find_job_version`], unless that is 0.
    pub fn find_job(&self, epoch: Epoch) -> Option<&JobVersion> {
        self.deployments.job_versions[..self.find_job_version(epoch)].last()
    }

    /// Returns the epochs whose results are those of the workers' version of the job.
    pub fn get_job_epochs(&self) -> Range<Epoch> {
        let next_job = self
            .deployments
            .job_versions
            .get(self.get_current_job_version());
        self.get_current_job().map_or(0, |it| it.first_epoch)
            ..next_job.map_or(Epoch::MAX, |it| it.first_epoch)
    }

    /// Iterates over the running generations with their placements, the active one first.
    pub fn iterate_generations(&self) -> impl Iterator<Item = (u64, &[WorkerPlacement])> {
        let other = self.get_other_computation();
        std::iter::once((self.generation, &self.workers[..]))
            .chain(other.map(|it| (it.generation, &it.workers[..])))
    }

    /// Iterates over the placements of all running generations.
    pub fn iterate_placements(&self) -> impl Iterator<Item = &WorkerPlacement> {
        self.iterate_generations().flat_map(|(_, workers)| workers)
    }

    /// Returns whether two deployments run workers on `node`.
    pub fn is_shared(&self, node: NodeId) -> bool {
        self.get_other_computation().is_some()
            && (self.iterate_generations())
                .all(|(_, workers)| workers.iter().any(|it| it.is_hosted_on(node)))
    }

    /// Returns the workers of all generations, those of rebuilds included, that `node` runs.
    pub fn list_worker_services(&self, node: NodeId) -> Vec<WorkerId> {
        let workers = self
            .iterate_generations()
            .flat_map(|(generation, placements)| {
                (0..placements.len())
                    .filter(move |&index| placements[index].is_hosted_on(node))
                    .map(move |index| WorkerId { generation, index })
            });
        let rebuild_workers = self.iterate_rebuild_attempts().flat_map(|(_, attempt)| {
            (attempt.iterate_workers())
                .filter_map(|(worker, host)| (host == node).then_some(worker))
        });
        workers.chain(rebuild_workers).collect()
    }

    /// Returns the placement of `worker`, if its generation runs.
    pub fn find_placement(&self, worker: WorkerId) -> Option<Cow<'_, WorkerPlacement>> {
        let WorkerId { generation, index } = worker;
        Some(
            match self.iterate_generations().find(|it| it.0 == generation) {
                Some((_, placements)) => Cow::Borrowed(&placements[index]),
                None => Cow::Owned(place_on_host(
                    self.find_rebuild_attempt(generation)?.1.hosts[index],
                )),
            },
        )
    }

    /// Returns the view that describes `generation`, if that runs.
    pub fn project(self: &Arc<Self>, generation: u64) -> Option<Arc<Self>> {
        if generation == self.generation {
            return Some(Arc::clone(self));
        }
        if let Some((_, attempt)) = self.find_rebuild_attempt(generation) {
            return Some(Arc::new(self.project_rebuild(attempt)));
        }
        (self
            .project_other()
            .filter(|it| it.generation == generation))
        .map(Arc::new)
    }

    /// Returns the view of the running generation that answers the queries of the complete `epoch`.
    pub fn project_for_query(self: &Arc<Self>, epoch: Epoch) -> Option<Arc<Self>> {
        let mut views = self
            .iterate_generations()
            .filter_map(|(it, _)| self.project(it));
        views.find(|view| {
            view.get_role() != DeploymentRole::Candidate
                && view.get_job_epochs().contains(&epoch)
                && view.is_job_available(view.get_current_job_version())
                && (view.deployments.current.as_ref())
                    .is_none_or(|it| it.first_exact_epoch <= epoch)
        })
    }

    /// Returns the view that describes the other running deployment, if there is one.
    pub fn project_other(&self) -> Option<Self> {
        self.get_other_computation()?;
        let mut view = self.clone();
        let deployments = Arc::make_mut(&mut view.deployments);
        let other = deployments.rollout.as_mut()?.other.as_mut()?;
        deployments.is_projection ^= true;
        swap(&mut deployments.current, &mut other.deployment);
        swap(&mut view.generation, &mut other.generation);
        swap(&mut view.workers, &mut other.workers);
        swap(
            &mut view.committed_checkpoint,
            &mut other.committed_checkpoint,
        );
        swap(&mut view.replay_epoch, &mut other.replay_epoch);
        Some(view)
    }

    /// Returns the generation and the epoch of each running generation's committed checkpoint.
    pub fn list_committed_checkpoints(&self) -> Vec<(u64, Epoch)> {
        let other = self.get_other_computation();
        let other =
            other.and_then(|it| Some((it.generation, it.committed_checkpoint.as_ref()?.epoch)));
        let own = self
            .checkpoint_epoch()
            .map(|epoch| (self.generation, epoch));
        own.into_iter().chain(other).collect()
    }

    /// Returns the computation that a rollout runs beside the active one.
    pub fn get_other_computation(&self) -> Option<&Computation> {
        self.deployments.rollout.as_ref()?.other.as_ref()
    }
}
