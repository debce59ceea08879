//! One worker of a rebuild, on a thread below the priority of the live job.

mod compute;
mod exchange;
mod fold;
mod replay;

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use gyre_dataflow::{QueryError, Worker};
use gyre_model::Epoch;
use gyre_model::api::{ErrorCode, RebuildPhase, RebuildProgress};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};

use self::exchange::{Exchange, InboxSender};
use self::replay::ReplayPosition;
use super::memory::RebuildMemoryGuard;
use super::protocol::{Query, RebuildKind, RebuildPlan, ShardDelivery, ShardId, ShardStatus};
use super::snapshot::write_parts;
use super::{RebuildEnvironment, RebuildMethod};
use crate::ApiError;
use crate::settings::wait_for_view;

type QueryResult = Result<Vec<u8>, QueryError>;
type PendingQuery = (Query, oneshot::Sender<QueryResult>);

/// The host's side of a shard. The shard stops when this is dropped.
pub(super) struct ShardHandle {
    /// The shard and its queries, until it is started.
    unstarted: Option<(RebuildShard, mpsc::UnboundedReceiver<PendingQuery>)>,
    inbox: InboxSender,
    queries: mpsc::UnboundedSender<PendingQuery>,
    status: watch::Receiver<ShardStatus>,
    queried_at: Instant,
    pub position: ReplayPosition,
}

impl ShardHandle {
    /// Creates shard `index` of `plan`, which accepts deliveries but does not run yet.
    pub fn new(environment: Arc<RebuildEnvironment>, plan: Arc<RebuildPlan>, index: usize) -> Self {
        let (exchange, inbox) = Exchange::new(environment.node.clone(), Arc::clone(&plan), index);
        let progress = RebuildProgress {
            phase: RebuildPhase::Reading,
            ..RebuildProgress::new(plan.task.summary.epoch)
        };
        let (status_sender, status) = watch::channel(ShardStatus::Running(progress));
        let (queries, query_receiver) = mpsc::unbounded_channel();
        let position = ReplayPosition::new(plan.task.summary.epoch);
        let shard = RebuildShard {
            position: position.clone(),
            last_received_epoch: 0,
            memory: RebuildMemoryGuard::new(&environment.node),
            environment,
            plan,
            index,
            exchange,
            status: status_sender,
        };
        Self {
            unstarted: Some((shard, query_receiver)),
            inbox,
            queries,
            status,
            queried_at: Instant::now(),
            position,
        }
    }

    /// Spawns the shard's thread, unless it has been spawned.
    pub fn start(&mut self) {
        let Some((shard, queries)) = self.unstarted.take() else {
            return;
        };
        let (runtime, status) = (Handle::current(), shard.status.clone());
        let run = move || {
            gyre_cluster::lower_thread_priority();
            let release_memory = shard.environment.release_memory;
            runtime.block_on(shard.run_until_stopped(queries));
            release_memory();
        };
        let builder = std::thread::Builder::new().name("history".to_owned());
        if let Err(error) = builder.spawn(run) {
            let error = ApiError::new(ErrorCode::Unavailable, error);
            status.send_replace(ShardStatus::Failed(error));
        }
    }

    pub fn get_status(&self) -> ShardStatus {
        match &*self.status.borrow() {
            ShardStatus::Ready { .. } => ShardStatus::Ready {
                idle_time: self.queried_at.elapsed(),
            },
            status => status.clone(),
        }
    }

    pub fn deliver(&self, delivery: ShardDelivery) {
        // A shard that has ended reports why in its status.
        _ = self.inbox.send(Ok(delivery));
    }

    /// Returns the receiver of the answer, which fails if the shard has ended.
    pub fn submit_query(&mut self, query: Query) -> oneshot::Receiver<QueryResult> {
        self.queried_at = Instant::now();
        let (sender, reply) = oneshot::channel();
        _ = self.queries.send((query, sender));
        reply
    }
}

/// The state of a shard's thread.
struct RebuildShard {
    environment: Arc<RebuildEnvironment>,
    plan: Arc<RebuildPlan>,
    index: usize,
    exchange: Exchange,
    memory: RebuildMemoryGuard,
    status: watch::Sender<ShardStatus>,
    position: ReplayPosition,
    /// The greatest epoch of which another shard has sent a batch.
    last_received_epoch: Epoch,
}

impl RebuildShard {
    async fn run_until_stopped(mut self, queries: mpsc::UnboundedReceiver<PendingQuery>) {
        let status = self.status.clone();
        let outcome = tokio::select! {
            () = status.closed() => return,
            outcome = AssertUnwindSafe(self.run_task(queries)).catch_unwind() => outcome,
        };
        let panic_error = || ApiError::new(ErrorCode::Internal, "the rebuild panicked");
        if let Err(error) = outcome.unwrap_or_else(|_| Err(panic_error())) {
            status.send_replace(ShardStatus::Failed(error));
        }
    }

    async fn run_task(
        &mut self,
        queries: mpsc::UnboundedReceiver<PendingQuery>,
    ) -> Result<(), ApiError> {
        let environment = Arc::clone(&self.environment);
        let epoch = self.plan.task.summary.epoch;
        // Only then does this node know the epoch's job version.
        environment.epochs.wait_until_announced(epoch).await;
        let view = wait_for_view(&environment.node, 0).await?;
        if self.plan.task.job_version > view.deployments.job_versions.len() {
            let message = "this node's view lacks the job version of the snapshot";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        let method = environment.select_method(&view, self.plan.task.job_version)?;
        let worker = match (&method, self.plan.task.goal) {
            (_, RebuildKind::Replay) => return self.run_replay(&method, queries).await,
            (RebuildMethod::Fold(folding), RebuildKind::Replica { .. }) => {
                let last_epoch = self.plan.task.summary.epoch;
                let input = self.fold_input(&**folding, last_epoch).await?;
                self.compute_folded_epoch(&**folding, input).await?
            }
            (RebuildMethod::Replay(job, _), RebuildKind::Replica { last_epoch }) => {
                self.replay_epochs(&**job, method.folding(), last_epoch)
                    .await?
            }
            (_, RebuildKind::Snapshot { next_epoch }) => {
                let folding = method.folding().ok_or_else(|| {
                    ApiError::new(ErrorCode::Internal, "the job does not enable snapshots")
                })?;
                let input = self.fold_input(folding, next_epoch - 1).await?;
                let id = ShardId {
                    rebuild: self.plan.id,
                    index: self.index,
                };
                let running = self.status.borrow().clone();
                let report_stall = |cause: Option<ApiError>| {
                    self.status
                        .send_replace(cause.map_or(running.clone(), ShardStatus::Stalled));
                };
                let parts = write_parts(
                    &environment.node,
                    id,
                    self.plan.hosts.len(),
                    next_epoch,
                    input,
                    report_stall,
                )
                .await?;
                self.status.send_replace(ShardStatus::Written(parts));
                return Ok(());
            }
        };
        self.serve_queries(worker, queries).await;
        Ok(())
    }

    async fn serve_queries(
        &self,
        mut worker: Worker,
        mut queries: mpsc::UnboundedReceiver<PendingQuery>,
    ) {
        self.report_ready();
        while let Some((query, reply)) = queries.recv().await {
            let epoch = match self.environment.is_folded(self.plan.task.summary.epoch) {
                true => 0,
                false => query.epoch,
            };
            _ = reply.send(worker.answer_query(Some(epoch), &query.request));
        }
    }

    fn report_ready(&self) {
        (self.environment.release_memory)();
        let idle_time = Duration::ZERO;
        self.status.send_replace(ShardStatus::Ready { idle_time });
    }

    fn update_progress(&self, update: impl FnOnce(&mut RebuildProgress)) {
        self.status.send_modify(|status| {
            if let ShardStatus::Running(progress) = status {
                update(progress);
            }
        });
    }

    /// Fails if the shard has been stopped or has exceeded its memory. Call it between units of work.
    fn check_limits(&mut self) -> Result<(), ApiError> {
        if self.status.is_closed() {
            return Err(ApiError::new(
                ErrorCode::Unavailable,
                "the rebuild has been stopped",
            ));
        }
        self.memory.check_usage()
    }
}
