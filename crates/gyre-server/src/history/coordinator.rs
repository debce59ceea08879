//! Runs the cluster's rebuilds one at a time, and decides which replicas are kept.
//!
//! The coordinator stores nothing. Its successor starts without replicas, and rebuilds the pins.

use std::sync::Arc;
use std::time::{Duration, Instant};

use gyre_model::Epoch;
use gyre_model::api::{ErrorCode, RebuildProgress};
use gyre_service::control::{ClusterView, InputSnapshot, RolloutPhase, Summary};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::cache::{Cache, Key};
use super::placement::find_coordinator;
use super::protocol::{RebuildId, RebuildKind, RebuildPlan, RebuildTask, ShardStatus};
use super::runner::{Runner, Statuses};
use super::snapshot::merge_parts;
use super::{MAINTENANCE_INTERVAL, RECENT_EPOCH_COUNT, RebuildEnvironment};
use crate::ApiError;

/// A replica is evicted for its memory once it has been idle this long, so that two clients cannot
/// evict each other's epochs between their retries. After the timeout, it is evicted in any case.
const MIN_EVICTION_IDLE_TIME: Duration = Duration::from_secs(5);
const EVICTION_TIMEOUT: Duration = Duration::from_secs(60);

/// The time that hosts take to return the memory of stopped shards to the operating system.
const MEMORY_RELEASE_DELAY: Duration = Duration::from_secs(2);

pub(super) struct Coordinator {
    pub environment: Arc<RebuildEnvironment>,
    cache: Mutex<Cache>,
    /// Held by the one task that is running. Waiters get it in order.
    pub runner: tokio::sync::Mutex<Runner>,
    /// Why a shard of that task cannot continue.
    pub stall_cause: Mutex<Option<ApiError>>,
}

/// Returns whether `error` comes from an outage or from a concurrent prune.
pub(super) fn is_retryable(error: &ApiError) -> bool {
    error.is_transient() || error.code() == ErrorCode::EpochPruned
}

impl Coordinator {
    /// Spawns the task that keeps the replicas alive and the pins ready while this node coordinates.
    pub fn start(environment: Arc<RebuildEnvironment>) -> Arc<Self> {
        let coordinator = Arc::new(Self {
            runner: Runner::new(Arc::clone(&environment)).into(),
            environment,
            cache: Mutex::default(),
            stall_cause: Mutex::default(),
        });
        tokio::spawn(Arc::clone(&coordinator).maintain_replicas());
        coordinator
    }

    /// Returns the current view, or a 503 error if another node coordinates according to it.
    pub fn get_view(&self) -> Result<Arc<ClusterView>, ApiError> {
        let node = &self.environment.node;
        let view = (node.get_view()).filter(|view| find_coordinator(view) == Some(node.node_id()));
        view.ok_or_else(|| {
            let message = format!("node {} does not coordinate rebuilds", node.node_id());
            ApiError::new(ErrorCode::Unavailable, message)
        })
    }

    /// Returns the replica of the epoch of `summary`, and queues a rebuild if there is none.
    pub fn locate_replica(
        self: &Arc<Self>,
        summary: Summary,
    ) -> Result<Arc<RebuildPlan>, ApiError> {
        let epoch = summary.epoch;
        self.get_view()?.check_retained(epoch)?;
        let mut cache = self.cache.lock();
        (cache.find_replica(epoch))
            .unwrap_or_else(|| self.queue_rebuild(&mut cache, Key::Epoch(epoch), summary))
    }

    /// Returns a replay that starts by the epoch of `summary` and is not `rejected`, and queues one if
    /// there is none.
    pub fn locate_replay(
        self: &Arc<Self>,
        summary: Summary,
        rejected: &[RebuildId],
    ) -> Result<Arc<RebuildPlan>, ApiError> {
        let epoch = summary.epoch;
        self.get_view()?.check_retained(epoch)?;
        let mut cache = self.cache.lock();
        (cache.find_replay(epoch, rejected))
            .unwrap_or_else(|| self.queue_rebuild(&mut cache, Key::NewReplay(epoch), summary))
    }

    fn queue_rebuild(
        self: &Arc<Self>,
        cache: &mut Cache,
        key: Key,
        summary: Summary,
    ) -> Result<Arc<RebuildPlan>, ApiError> {
        let epoch = summary.epoch;
        cache.enqueue_rebuild(key, epoch)?;
        tokio::spawn(Arc::clone(self).rebuild_epoch(key, summary));
        Err(ApiError::from_progress(RebuildProgress::new(epoch)))
    }

    async fn rebuild_epoch(self: Arc<Self>, key: Key, summary: Summary) {
        let epoch = summary.epoch;
        let mut runner = self.runner.lock().await;
        if key == Key::Epoch(epoch)
            && let Some(Ok(_)) = { self.cache.lock().find_replica(epoch) }
        {
            return self.cache.lock().remove_entry(key);
        }
        let started_at = Instant::now();
        let report_progress = |progress| self.cache.lock().record_progress(key, progress);
        let task = self.create_replica_task(key, summary);
        match self.run_task(&mut runner, task, report_progress).await {
            Ok((plan, _)) => {
                let (duration, shard_count) = (started_at.elapsed(), plan.hosts.len());
                self.cache.lock().record_outcome(key, Ok(plan));
                tracing::info!(epoch, ?duration, shard_count, "rebuilt an epoch");
            }
            Err(error) if is_retryable(&error) => {
                tracing::info!(epoch, %error, "a rebuild was interrupted");
                sleep(MAINTENANCE_INTERVAL).await;
                // The client's next attempt starts it again.
                self.cache.lock().remove_entry(key);
            }
            Err(error) => {
                tracing::warn!(epoch, %error, "cannot rebuild an epoch");
                self.cache.lock().record_outcome(key, Err(error));
            }
        }
    }

    fn create_replica_task(&self, key: Key, summary: Summary) -> RebuildTask {
        let node = &self.environment.node;
        let last_epoch = match self.environment.is_folded(summary.epoch) {
            true => summary.epoch,
            // The following epochs cost little more, and a subscriber asks for them next.
            false => (node.watch_complete().borrow().unwrap_or(0))
                .clamp(summary.epoch, summary.epoch + RECENT_EPOCH_COUNT),
        };
        let view = node.get_view().unwrap_or_default();
        let next_job = (view.deployments.job_versions).get(view.find_job_version(summary.epoch));
        let last_epoch = next_job.map_or(last_epoch, |it| last_epoch.min(it.first_epoch - 1));
        RebuildTask {
            job_version: view.find_job_version(summary.epoch),
            summary,
            base: view.input_snapshot,
            goal: match key {
                Key::Epoch(_) => RebuildKind::Replica { last_epoch },
                Key::NewReplay(_) | Key::Replay(_) => RebuildKind::Replay,
            },
        }
    }

    /// Appends a snapshot of the epochs before `next_epoch` to the log.
    pub async fn write_snapshot(&self, next_epoch: Epoch) -> Result<InputSnapshot, ApiError> {
        let (base, goal) = (
            self.get_view()?.input_snapshot,
            RebuildKind::Snapshot { next_epoch },
        );
        let statuses = self.run_oldest_task(base, goal).await?;
        let parts = statuses.into_iter().filter_map(|status| match status {
            ShardStatus::Written(parts) => Some(parts),
            _ => None,
        });
        Ok(parts.reduce(merge_parts).expect("a plan has a shard"))
    }

    /// Writes a snapshot with the binary that is to read it, or runs another task for the first
    /// stored epoch of the active binary.
    pub async fn run_oldest_task(
        &self,
        base: Option<InputSnapshot>,
        goal: RebuildKind,
    ) -> Result<Vec<ShardStatus>, ApiError> {
        let mut runner = self.runner.lock().await;
        let view = self.get_view()?;
        let is_for_candidate = (view.get_pending_rollout())
            .is_some_and(|it| matches!(it.phase, RolloutPhase::Snapshotting { .. }));
        let (epoch, job_version) = match goal {
            RebuildKind::Snapshot { .. } if is_for_candidate => (
                view.get_first_stored_epoch(),
                view.deployments.job_versions.len(),
            ),
            RebuildKind::Snapshot { .. } => (
                view.get_first_stored_epoch(),
                view.get_current_job_version(),
            ),
            _ => {
                let epoch = view.get_first_binary_epoch();
                (epoch, view.find_job_version(epoch))
            }
        };
        let summary = self.environment.epochs.get_summary(epoch).await?;
        let task = RebuildTask {
            summary,
            job_version,
            base,
            goal,
        };
        Ok(self.run_task(&mut runner, task, drop).await?.1)
    }

    /// Runs `task` to its end, and returns its plan and the final status of each shard. The shards
    /// stop at the next renewal unless the plan is in the cache by then.
    ///
    /// If the memory is insufficient, it tries again without the unpinned replicas, and then on all
    /// nodes.
    pub async fn run_task(
        &self,
        runner: &mut Runner,
        task: RebuildTask,
        report_progress: impl Fn(RebuildProgress),
    ) -> Result<(Arc<RebuildPlan>, Vec<ShardStatus>), ApiError> {
        let mut avoids_critical = true;
        loop {
            self.get_view()?;
            let plan = Arc::new(runner.create_plan(task.clone(), avoids_critical).await?);
            let result = self.run_plan(runner, &plan, &report_progress).await;
            *self.stall_cause.lock() = None;
            let error = match result {
                Ok(statuses) => return Ok((plan, statuses)),
                Err(error) => error,
            };
            // A former coordinator's renewal would stop its successor's shards.
            self.get_view()?;
            self.renew_replicas(runner, None).await;
            if error.code() != ErrorCode::InsufficientMemory || !avoids_critical {
                return Err(error);
            }
            report_progress(RebuildProgress::new(task.summary.epoch));
            avoids_critical = self.evict_replicas(runner).await?;
            sleep(MEMORY_RELEASE_DELAY).await;
        }
    }

    async fn run_plan(
        &self,
        runner: &mut Runner,
        plan: &Arc<RebuildPlan>,
        report_progress: impl Fn(RebuildProgress),
    ) -> Result<Vec<ShardStatus>, ApiError> {
        runner.prepare_shards(plan).await?;
        loop {
            self.get_view()?;
            let statuses = self.renew_replicas(runner, Some(plan)).await;
            let statuses = statuses.list_shards(plan)?;
            let progress = statuses.iter().filter_map(|status| match status {
                ShardStatus::Running(progress) => Some(*progress),
                _ => None,
            });
            *self.stall_cause.lock() = statuses.iter().find_map(|status| match status {
                ShardStatus::Stalled(cause) => Some(cause.clone()),
                _ => None,
            });
            match progress.reduce(RebuildProgress::merge) {
                Some(progress) => report_progress(progress),
                None if self.stall_cause.lock().is_some() => {}
                None => return Ok(statuses),
            }
            sleep(runner.get_poll_interval()).await;
        }
    }

    /// Stops all unpinned replicas, and returns whether there were any.
    async fn evict_replicas(&self, runner: &mut Runner) -> Result<bool, ApiError> {
        let (started_at, mut has_evicted) = (Instant::now(), false);
        loop {
            let replicas = self.cache.lock().list_evictable(&*self.get_view()?);
            if replicas.is_empty() {
                return Ok(has_evicted);
            }
            has_evicted = true;
            for (used_at, key) in replicas {
                if used_at.elapsed() >= MIN_EVICTION_IDLE_TIME
                    || started_at.elapsed() >= EVICTION_TIMEOUT
                {
                    self.cache.lock().remove_entry(key);
                }
            }
            self.renew_replicas(runner, None).await;
            sleep(MAINTENANCE_INTERVAL).await;
        }
    }

    /// Renews the replicas and the `running` plan, and forgets the replicas that have lost a shard.
    async fn renew_replicas(
        &self,
        runner: &mut Runner,
        running: Option<&Arc<RebuildPlan>>,
    ) -> Statuses {
        let replicas = self.cache.lock().list_replicas();
        let plans: Vec<_> = replicas.iter().chain(running).cloned().collect();
        let statuses = runner.renew_shards(&plans).await;
        let mut cache = self.cache.lock();
        for plan in replicas {
            let (epoch, key) = (plan.task.summary.epoch, Key::from_ready_plan(&plan));
            match statuses.list_shards(&plan) {
                Ok(shards) => shards.into_iter().for_each(|status| {
                    if let ShardStatus::Ready { idle_time } = status {
                        cache.record_use(key, idle_time);
                    }
                }),
                Err(error) => {
                    tracing::info!(epoch, %error, "lost a rebuilt epoch");
                    cache.remove_entry(key);
                }
            }
        }
        statuses
    }

    async fn maintain_replicas(self: Arc<Self>) {
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            let Ok(view) = self.get_view() else {
                let mut cache = self.cache.lock();
                for plan in cache.list_replicas() {
                    cache.remove_entry(Key::from_ready_plan(&plan));
                }
                continue;
            };
            self.cache.lock().expire_entries(&view);
            // A running task renews the replicas itself.
            if let Ok(mut runner) = self.runner.try_lock()
                && runner.is_renewal_due()
            {
                self.renew_replicas(&mut runner, None).await;
            }
            for &epoch in &view.pins {
                if self.cache.lock().find_replica(epoch).is_none()
                    && let Ok(summary) = self.environment.epochs.get_summary(epoch).await
                {
                    // The cache keeps the outcome for the next query.
                    _ = self.locate_replica(summary);
                }
            }
        }
    }
}
