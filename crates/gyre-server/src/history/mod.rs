//! Queries of epochs that the workers no longer keep, and the deletion of pruned input.
//!
//! An old epoch is rebuilt by a second instance of the job, whose workers are called shards. Every
//! node has three roles: it serves clients through [`History`], it may [host](host) shards, and
//! one node [coordinates](coordinator) the rebuilds.

mod cache;
mod coordinator;
mod deployment;
mod host;
mod memory;
mod method;
mod placement;
mod protocol;
mod replay;
mod replica;
mod retention;
mod runner;
mod shard;
mod snapshot;

use std::sync::Arc;
use std::time::{Duration, Instant};

use gyre_cluster::{NodeHandle, Workers};
use gyre_dataflow::codec::encode;
use gyre_dataflow::{
    HISTORY_EPOCHS, MAX_EPOCHS_IN_FLIGHT, Partitioner, QueryError, QueryTransport,
};
use gyre_model::Epoch;
use gyre_model::api::{ErrorCode, PruneProgress};
use gyre_service::NodeId;
use gyre_service::control::{ClusterView, Summary};
use parking_lot::Mutex;

use self::coordinator::Coordinator;
use self::host::Host;
pub(crate) use self::method::BATCH_BYTES;
pub use self::method::{EpochFolding, InputCompactor, InputFolding, RebuildMethod};
use self::placement::find_coordinator;
use self::protocol::{RebuildPlan, Request};
pub use self::replica::Replica;
use self::retention::InputPruner;
use crate::calls::{CallRouter, call_node};
use crate::job_catalog::JobCatalog;
use crate::results::KeyedFolding;
use crate::social::SocialFolding;
use crate::{ApiError, EpochTracker};

/// The number of epochs before the last complete one that the workers always answer.
const RECENT_EPOCH_COUNT: Epoch = HISTORY_EPOCHS - MAX_EPOCHS_IN_FLIGHT as Epoch;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// How long a node uses the location of a replica without asking the coordinator again.
const LOCATION_TIMEOUT: Duration = Duration::from_secs(1);

/// What all roles of one node share.
pub(crate) struct RebuildEnvironment {
    pub node: NodeHandle,
    pub epochs: EpochTracker,
    pub jobs: Arc<JobCatalog>,
    /// See [`ServerConfig::release_memory`](crate::ServerConfig::release_memory).
    pub release_memory: fn(),
}

impl RebuildEnvironment {
    /// Returns whether the input of the complete `epoch` is folded into one epoch.
    fn is_folded(&self, epoch: Epoch) -> bool {
        let view = self.jobs.get_view();
        self.jobs.is_built_in(&view, view.find_job_version(epoch))
    }

    /// Returns the method for job `version`.
    fn select_method(&self, view: &ClusterView, version: usize) -> Result<RebuildMethod, ApiError> {
        let job = self.jobs.configure_job(view, version)?;
        let Some(rule) = job.snapshot_rule().cloned() else {
            return Ok(RebuildMethod::Replay(job, None));
        };
        let mut social_folding = Box::new(SocialFolding(job.settings().clone()));
        social_folding.0.trending.window_epochs = rule.window_epochs;
        Ok(match rule.classify_event {
            None if job.application().is_built_in() => RebuildMethod::Fold(social_folding),
            None => RebuildMethod::Replay(job, Some(social_folding)),
            Some(_) => RebuildMethod::Replay(job, Some(Box::new(KeyedFolding(rule)))),
        })
    }
}

/// One node's access to all retained epochs.
pub struct History {
    node: NodeHandle,
    coordinator: Arc<Coordinator>,
    pruner: Arc<InputPruner>,
    host: Arc<Host>,
    /// The replicas that this node has located recently, and when.
    locations: Mutex<Vec<(Instant, Arc<RebuildPlan>)>>,
}

impl History {
    /// Spawns the tasks that rebuild epochs, keep pins ready, and write snapshots.
    ///
    /// # Panics
    ///
    /// Panics outside a Tokio runtime.
    pub(crate) fn start(environment: RebuildEnvironment, calls: &CallRouter) -> Arc<Self> {
        let (node, environment) = (environment.node.clone(), Arc::new(environment));
        let coordinator = Coordinator::start(Arc::clone(&environment));
        tokio::spawn(deployment::write_snapshots(Arc::clone(&coordinator)));
        let history = Arc::new(Self {
            node: node.clone(),
            pruner: InputPruner::start(Arc::clone(&coordinator)),
            coordinator,
            host: Host::start(environment),
            locations: Mutex::default(),
        });
        let server = Arc::clone(&history);
        calls.add_handler(move |request| Arc::clone(&server).answer_call(request));
        history
    }

    /// Returns the workers if the epoch of `summary` is recent, and otherwise its replica.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::get_replica`] does.
    pub async fn select_source(&self, summary: &Summary) -> Result<EpochSource, ApiError> {
        self.select_lasting_source(summary, Duration::ZERO).await
    }

    /// Returns how much longer the workers answer for the epoch of `summary`, or `None` if they
    /// still do and no timer seals epochs.
    pub(crate) fn get_retention_time(&self, summary: &Summary) -> Option<Duration> {
        let last_epoch = self.node.watch_complete().borrow().unwrap_or(0);
        let age = last_epoch.saturating_sub(summary.epoch);
        if age > RECENT_EPOCH_COUNT {
            return Some(Duration::ZERO);
        }
        let cluster_settings = self.node.get_cluster_settings().unwrap_or_default();
        let interval = cluster_settings.get_epoch_interval();
        let max_age =
            HISTORY_EPOCHS.saturating_sub(self.node.settings().max_epochs_in_flight as Epoch);
        (!interval.is_zero()).then(|| interval * (max_age + 1).saturating_sub(age) as u32)
    }

    /// Like [`Self::select_source`] for a read that takes `duration`, which needs a replica if the
    /// workers would drop the epoch meanwhile.
    pub async fn select_lasting_source(
        &self,
        summary: &Summary,
        duration: Duration,
    ) -> Result<EpochSource, ApiError> {
        if (self.get_retention_time(summary)).is_none_or(|time| duration < time) {
            return self.select_workers(summary).await;
        }
        self.get_replica(summary).await.map(EpochSource::Replica)
    }

    /// Returns the running workers that have computed the epoch of `summary`, however long ago, or
    /// else its replica.
    pub async fn select_workers(&self, summary: &Summary) -> Result<EpochSource, ApiError> {
        match self.node.find_workers(summary.epoch).await? {
            Some(workers) => Ok(EpochSource::Workers(workers)),
            None => self.get_replica(summary).await.map(EpochSource::Replica),
        }
    }

    /// Returns the replica of the epoch of `summary`, and starts a rebuild if there is none.
    ///
    /// # Errors
    ///
    /// Returns a 202 reply until the replica is ready, and the rebuild's error if it failed.
    pub async fn get_replica(&self, summary: &Summary) -> Result<Replica, ApiError> {
        let plan = match self.find_location(|plan| plan.covers(summary.epoch)) {
            Some(plan) => plan,
            None => {
                self.coordinator
                    .environment
                    .jobs
                    .check_available(summary.epoch)?;
                let coordinator = self.locate_coordinator()?;
                let request = Request::Locate(summary.clone());
                let plan: Arc<RebuildPlan> = call_node(&self.node, coordinator, &request).await?;
                (self.locations.lock()).push((Instant::now(), Arc::clone(&plan)));
                plan
            }
        };
        Ok(Replica::new(self.node.clone(), plan))
    }

    /// Returns how far the cluster has got in freeing the input of the epochs that this node knows
    /// to be pruned.
    pub async fn get_prune_progress(&self) -> Result<PruneProgress, ApiError> {
        let view = self.node.get_view().unwrap_or_default();
        let request = Request::GetPruneProgress(view.get_first_stored_epoch());
        call_node(&self.node, self.locate_coordinator()?, &request).await
    }

    fn locate_coordinator(&self) -> Result<NodeId, ApiError> {
        find_coordinator(&self.node.get_view().unwrap_or_default()).ok_or_else(|| {
            ApiError::new(ErrorCode::Unavailable, "no metadata replica is reachable")
        })
    }

    fn find_location(
        &self,
        is_suitable: impl Fn(&RebuildPlan) -> bool,
    ) -> Option<Arc<RebuildPlan>> {
        let mut locations = self.locations.lock();
        locations.retain(|(located_at, _)| located_at.elapsed() < LOCATION_TIMEOUT);
        let location = locations.iter().find(|(_, plan)| is_suitable(plan));
        location.map(|(_, plan)| Arc::clone(plan))
    }

    async fn answer_call(self: Arc<Self>, request: Request) -> Vec<u8> {
        let host = &self.host;
        match request {
            Request::Locate(summary) => encode(&self.coordinator.locate_replica(summary)),
            Request::LocateReplay(summary, rejected) => {
                encode(&self.coordinator.locate_replay(summary, &rejected))
            }
            Request::Advance(id, epochs) => encode(&host.advance_replay(id, epochs).await),
            Request::MeasureBudget => encode_success(memory::measure_budget(&self.node)),
            Request::Prepare(plan) => {
                host.prepare_shards(plan);
                encode_success(())
            }
            Request::Renew(ids) => encode_success(host.renew_shards(&ids)),
            Request::Deliver(shard, delivery) => encode(&host.deliver(shard, delivery)),
            Request::Query(shard, query) => encode(&host.answer_query(shard, query).await),
            Request::GetPruneProgress(epoch) => encode(&self.pruner.get_progress(epoch)),
            Request::CountInput(read) => encode(&retention::count_page(&self.node, read).await),
        }
    }
}

fn encode_success(value: impl serde::Serialize) -> Vec<u8> {
    encode(&Ok::<_, ApiError>(value))
}

/// What answers the queries of one epoch.
#[derive(Clone)]
pub enum EpochSource {
    /// One generation of the live job.
    Workers(Workers),
    /// A rebuilt copy of that epoch.
    Replica(Replica),
}

impl QueryTransport for EpochSource {
    fn partitioner(&self) -> Partitioner {
        match self {
            Self::Workers(workers) => workers.partitioner(),
            Self::Replica(replica) => replica.partitioner(),
        }
    }

    async fn query(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> Result<Vec<u8>, QueryError> {
        match self {
            Self::Workers(workers) => workers.query(worker, epoch, request).await,
            Self::Replica(replica) => replica.query(worker, epoch, request).await,
        }
    }
}
