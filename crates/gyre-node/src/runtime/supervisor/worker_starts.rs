//! Starts the workers that a view adds to the node, and reports those that get no thread.
//!
//! The lack of a thread does not stop the node. The same view would place the worker there again
//! after a restart, and a failover would pass the load on to a node with the same limits.

use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::{
    BlockReason, ClusterView, ControlMessage, RebuildError, RebuildReport, WaitCause, WorkerReport,
    WorkerWait, count_epochs,
};
use gyre_protocol::{Address, Fatal, Instant, Notice, Outbox, ServiceId, WorkerId};

use super::Supervisor;
use crate::runtime::router::Dispatcher;

/// The share of `mappable_bytes` that a new worker needs. That is half of what the resource limits
/// leave, and a worker without state maps about 11 MiB: its stack, and its thread's allocator pages.
const WORKER_BYTES: u64 = 8 << 20;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The times of the first and the last attempt since which some worker has had no thread.
#[derive(Clone, Copy)]
pub(super) struct FailedStarts {
    first_time: Instant,
    last_time: Instant,
}

impl Supervisor {
    /// Starts each worker that `view` places on this node, unless it runs.
    pub(super) fn start_added_workers(
        self: &Arc<Self>,
        view: &Arc<ClusterView>,
        dispatcher: &mut Dispatcher,
    ) -> Result<(), Fatal> {
        let running_workers = self.router.list_workers();
        let mut workers = view.list_worker_services(self.router.node_id);
        workers.retain(|id| !running_workers.contains(id));
        let now = self.context.clock.now();
        let first_time = (self.failed_starts.lock().take()).map_or(now, |it| it.first_time);
        let mut outbox = Outbox::default();
        for workers in workers.chunk_by(|left, right| left.generation == right.generation) {
            let admission = match workers[0].generation == view.generation {
                true => Ok(()),
                false => self.check_resource_limits(workers.len()),
            };
            for &id in workers {
                if let Err(cause) = admission.clone().and_then(|()| self.start_worker(id, view)) {
                    let node = self.router.node_id;
                    let message = format!("node {node} cannot start its thread: {cause}");
                    if now == first_time && id == workers[0] {
                        tracing::error!(service = %ServiceId::Worker(id), "{message}");
                    }
                    let report = build_failure_report(id, view, message, now - first_time);
                    outbox.send(Address::control(node), report);
                }
            }
        }
        *self.failed_starts.lock() = (!outbox.is_empty()).then_some(FailedStarts {
            first_time,
            last_time: now,
        });
        self.dispatch_outbox(ServiceId::Control, &mut outbox, dispatcher)
    }

    /// Tries again to start the workers without a thread, if that is due. It must be called on the
    /// thread that publishes the views.
    pub(super) fn retry_failed_starts(
        self: &Arc<Self>,
        dispatcher: &mut Dispatcher,
    ) -> Result<(), Fatal> {
        let is_due = |it: FailedStarts| self.context.clock.now() - it.last_time >= RETRY_INTERVAL;
        if !self.failed_starts.lock().is_some_and(is_due) {
            return Ok(());
        }
        let view = self.view.borrow().clone();
        view.map_or(Ok(()), |view| self.start_added_workers(&view, dispatcher))
    }

    fn start_worker(self: &Arc<Self>, id: WorkerId, view: &Arc<ClusterView>) -> Result<(), String> {
        let (service, mut notices) = (ServiceId::Worker(id), vec![Notice::View(Arc::clone(view))]);
        notices.extend(self.complete_epoch.borrow().map(Notice::Complete));
        let result = self.spawn_service(service, self.router.open_mailbox(service, notices));
        result.map_err(|error| {
            self.router.close_mailbox(service);
            format!("{error}; raise the node's limits of threads and memory, or add nodes")
        })
    }

    /// Fails if `thread_count` more workers would leave the active workers too little of
    /// the process's resource limits. Any thread's allocation beyond those aborts the process.
    fn check_resource_limits(&self, thread_count: usize) -> Result<(), String> {
        let required_bytes = thread_count as u64 * WORKER_BYTES;
        match (self.context.measure_memory)() {
            Some(reading) if required_bytes > reading.mappable_bytes => Err(format!(
                "{thread_count} more workers need {} MiB even without state, but RLIMIT_DATA and \
                 RLIMIT_AS leave {} MiB; add nodes, or choose smaller groups",
                required_bytes >> 20,
                reading.mappable_bytes >> 20
            )),
            _ => Ok(()),
        }
    }
}

/// Returns the report of the worker `id`, which has had no thread for `duration`.
fn build_failure_report(
    id: WorkerId,
    view: &ClusterView,
    message: String,
    duration: Duration,
) -> ControlMessage {
    if id.is_rebuild() {
        let report = RebuildReport::Failed(RebuildError::InsufficientMemory(message));
        return ControlMessage::RebuildReport(id, report);
    }
    ControlMessage::WorkerReport(WorkerReport {
        worker: id.index,
        generation: id.generation,
        is_restoring: true,
        wait: Some(WorkerWait {
            epoch: count_epochs(view.checkpoint_epoch()),
            iteration: None,
            operator: None,
            explanation: Some(message),
            has_unsaved_checkpoints: false,
            cause: WaitCause::Failure {
                reason: BlockReason::OperatorFailed,
                channel: None,
            },
            duration,
        }),
        ..WorkerReport::default()
    })
}
