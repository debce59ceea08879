//! Queries of epochs that the workers no longer keep, and the deletion of pruned input.
//!
//! The node that receives a query compacts the input up to that epoch, and runs the job on it with
//! one local worker, which then answers through the job's own query handler.

mod cache;
mod folding;
mod memory;
mod rebuild;
mod replica;
mod retention;
mod snapshot;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use gyre_cluster::NodeHandle;
use gyre_cluster::control::Summary;
use gyre_dataflow::{
    HISTORY_EPOCHS, MAX_EPOCHS_IN_FLIGHT, Partitioner, QueryError, QueryTransport,
};
use gyre_model::Epoch;
use parking_lot::Mutex;

use self::cache::Cache;
pub use self::folding::{InputCompactor, InputFolding};
pub use self::replica::Replica;
use crate::{ApiError, EpochTracker, JobContext};

/// The number of epochs before the last complete one that the workers always answer.
const RECENT_EPOCH_COUNT: Epoch = HISTORY_EPOCHS - MAX_EPOCHS_IN_FLIGHT as Epoch;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// One node's access to all retained epochs.
pub struct History {
    node: NodeHandle,
    epochs: EpochTracker,
    folding: Box<dyn InputFolding>,
    cache: Mutex<Cache>,
    /// The estimated memory of all rebuilds and replicas.
    reserved_bytes: Arc<AtomicU64>,
    /// Held by the one rebuild or snapshot that is running. Waiters get it in order.
    rebuild_lock: tokio::sync::Mutex<()>,
}

impl History {
    /// Spawns the tasks that keep pins ready, prune epochs older than `max_age`, and write snapshots.
    ///
    /// # Panics
    ///
    /// Panics outside a Tokio runtime.
    pub fn start(
        context: &JobContext,
        folding: impl InputFolding,
        max_age: Option<Duration>,
    ) -> Arc<Self> {
        let history = Arc::new(Self {
            node: context.node.clone(),
            epochs: context.epochs.clone(),
            folding: Box::new(folding),
            cache: Mutex::default(),
            reserved_bytes: Arc::default(),
            rebuild_lock: Default::default(),
        });
        tokio::spawn(Arc::clone(&history).maintain_cache());
        tokio::spawn(retention::replace_pruned_input(Arc::clone(&history)));
        if let Some(max_age) = max_age {
            tokio::spawn(retention::enforce_max_age(context.node.clone(), max_age));
        }
        history
    }

    /// Returns the workers if the epoch of `summary` is recent, and otherwise its replica.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::get_replica`] does.
    pub fn select_source(self: &Arc<Self>, summary: &Summary) -> Result<EpochSource, ApiError> {
        let last_epoch = self.node.watch_complete().borrow().unwrap_or(0);
        if last_epoch.saturating_sub(summary.epoch) <= RECENT_EPOCH_COUNT {
            return Ok(EpochSource::Workers(self.node.clone()));
        }
        self.get_replica(summary).map(EpochSource::Replica)
    }

    /// Returns the replica of the epoch of `summary`, and starts a rebuild if there is none.
    ///
    /// # Errors
    ///
    /// Returns a 202 reply until the replica is ready, and the rebuild's error if it failed.
    pub fn get_replica(self: &Arc<Self>, summary: &Summary) -> Result<Replica, ApiError> {
        let mut cache = self.cache.lock();
        if cache.enqueue_rebuild(summary.epoch)? {
            self.spawn_rebuild(summary.clone());
        }
        cache.get_replica(summary.epoch)
    }

    /// Drops unused replicas, and rebuilds the pinned epochs that have none.
    async fn maintain_cache(self: Arc<Self>) {
        loop {
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
            let Some(view) = self.node.get_view() else {
                continue;
            };
            self.cache.lock().expire_entries(&view);
            for &epoch in &view.pins {
                if !self.cache.lock().contains_epoch(epoch)
                    && let Ok(summary) = self.epochs.get_summary(epoch).await
                {
                    // The cache keeps the outcome for the next query.
                    _ = self.get_replica(&summary);
                }
            }
        }
    }
}

/// What answers the queries of one epoch.
#[derive(Clone)]
pub enum EpochSource {
    /// The live job.
    Workers(NodeHandle),
    /// A rebuilt copy of that epoch.
    Replica(Replica),
}

impl QueryTransport for EpochSource {
    fn partitioner(&self) -> Partitioner {
        match self {
            Self::Workers(node) => node.partitioner(),
            Self::Replica(replica) => replica.partitioner,
        }
    }

    async fn query(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> Result<Vec<u8>, QueryError> {
        match self {
            Self::Workers(node) => node.query(worker, epoch, request).await,
            Self::Replica(replica) => replica.query(epoch, request).await,
        }
    }
}
