//! The service that hosts one worker of a [rebuild](gyre_protocol::control::Rebuild).
//!
//! It runs the same instance as the live job's Worker service, but offers no summary and saves no
//! checkpoint. No failure stops the node: the service reports it, and drops the worker.

mod input;
mod memory;
mod merge;
mod pacer;
mod part_writer;
mod phase_log;
mod snapshot_pacer;
mod worker;

use std::sync::Arc;
use std::time::Duration;

use gyre_dataflow::{Job, QueryError};
use gyre_protocol::control::{ControlMessage, RebuildError, RebuildReport};
use gyre_protocol::execution::{WorkerMessage, WorkerReply};
use gyre_protocol::input::LogMessage;
use gyre_protocol::job_crash::WorkerScope;
use gyre_protocol::memory::release_free_pages;
use gyre_protocol::{
    Address, Fatal, Instant, Message, Notice, Outbox, Output, Service, ServiceContext, WorkerId,
};

use self::pacer::BatchPacer;
use self::worker::RebuildWorker;

/// The time between reports to the Control service, and between retries.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

enum State {
    /// The service waits for its first view.
    Starting(Arc<dyn Job>),
    Running(Box<RebuildWorker>),
    Failed(RebuildError),
}

/// Hosts this node's worker of one attempt at a rebuild.
pub struct RebuildService {
    context: ServiceContext,
    id: WorkerId,
    state: State,
    pacer: BatchPacer,
    report_time: Instant,
}

/// Why a worker stops.
struct Failure(RebuildError);

impl Failure {
    fn permanent(message: impl ToString) -> Self {
        Self(RebuildError::Permanent(message.to_string()))
    }

    fn interrupted(message: impl ToString) -> Self {
        Self(RebuildError::Interrupted(message.to_string()))
    }
}

/// Such an error concerns the host, as a failed write does, so another attempt may succeed.
impl From<Fatal> for Failure {
    fn from(error: Fatal) -> Self {
        Self::interrupted(error)
    }
}

impl RebuildService {
    /// Creates the service for the worker `id` of a rebuild of `job`.
    pub fn new(context: ServiceContext, id: WorkerId, job: Arc<dyn Job>) -> Self {
        // Each attempt has another generation, so any rebuild may be the one that has crashed.
        let crash = (context.settings.job_crashes.iter()).find(|it| it.is_in_rebuild());
        let state = crash.map_or(State::Starting(job), |crash| {
            State::Failed(RebuildError::Permanent(format!(
                "node {} runs no rebuild until it is restarted, because in one, {crash}",
                context.node_id
            )))
        });
        Self {
            pacer: BatchPacer::new(context.settings.rebuild_bytes_per_second),
            // The node's metrics describe the live job.
            context: ServiceContext {
                metrics: Arc::default(),
                ..context
            },
            id,
            state,
            report_time: Instant::ZERO,
        }
    }

    /// Runs `action`, and drops the worker if it fails or panics.
    fn run_action<T>(
        &mut self,
        outbox: &mut Outbox,
        action: impl FnOnce(&mut State, &mut Outbox) -> Result<T, Failure>,
    ) -> Option<T> {
        let _scope = WorkerScope::enter(self.id);
        let mut own_outbox = Outbox::default();
        let result = Fatal::catch_panic(|| Ok(action(&mut self.state, &mut own_outbox)));
        for output in own_outbox.drain() {
            if let Output::Send(envelope) = output {
                match envelope.message {
                    // The batches yield to those of the live job.
                    Message::Worker(message) => {
                        self.pacer.push_message(envelope.to, message, outbox)
                    }
                    message => outbox.send(envelope.to, message),
                }
            }
        }
        let result = result.unwrap_or_else(|panic| {
            Err(Failure::permanent(format!("the rebuild failed: {panic}")))
        });
        (result.map_err(|Failure(error)| self.drop_worker(error, outbox))).ok()
    }

    fn drop_worker(&mut self, error: RebuildError, outbox: &mut Outbox) {
        let reply: WorkerReply = Err(QueryError::Unavailable(error.to_string()));
        if let State::Running(worker) = std::mem::replace(&mut self.state, State::Failed(error)) {
            for query in worker.into_queries() {
                outbox.reply(query.from, query.request_id, reply.clone());
            }
            outbox.send(Address::log(self.context.node_id), LogMessage::Unsubscribe);
            release_free_pages();
        }
        self.report_time = Instant::ZERO;
    }
}

impl Service for RebuildService {
    fn handle_message(
        &mut self,
        now: Instant,
        from: Address,
        message: Message,
        outbox: &mut Outbox,
    ) -> Result<(), Fatal> {
        self.run_action(outbox, |state, outbox| match (state, message) {
            (State::Running(worker), message) => worker.handle_message(now, from, message, outbox),
            (State::Failed(error), Message::Worker(WorkerMessage::Query { request_id, .. })) => {
                let reply: WorkerReply = Err(QueryError::Unavailable(error.to_string()));
                outbox.reply(from, request_id, reply);
                Ok(())
            }
            _ => Ok(()),
        });
        Ok(())
    }

    fn handle_notice(
        &mut self,
        now: Instant,
        notice: Notice,
        outbox: &mut Outbox,
    ) -> Result<(), Fatal> {
        if let Notice::PeerDisconnected(node) = notice {
            self.pacer.discard_messages(node);
        }
        let (context, id) = (self.context.clone(), self.id);
        self.run_action(outbox, |state, _| match (&mut *state, notice) {
            (State::Starting(job), Notice::View(view)) => {
                let worker = RebuildWorker::new(context, id, job, &view, now)?;
                *state = State::Running(Box::new(worker));
                Ok(())
            }
            (State::Running(worker), notice) => worker.handle_notice(now, notice),
            _ => Ok(()),
        });
        Ok(())
    }

    fn poll(&mut self, now: Instant, outbox: &mut Outbox) -> Result<Option<Instant>, Fatal> {
        let is_report_due = now >= self.report_time;
        let outcome = self.run_action(outbox, |state, outbox| match state {
            State::Running(worker) => worker.poll(now, is_report_due, outbox),
            _ => Ok((None, None)),
        });
        let (mut report, deadline) = outcome.unwrap_or_default();
        if let State::Failed(error) = &self.state {
            report = (now >= self.report_time).then(|| RebuildReport::Failed(error.clone()));
        }
        if let Some(report) = report {
            let message = ControlMessage::RebuildReport(self.id, report);
            outbox.send(Address::control(self.context.node_id), message);
        }
        if now >= self.report_time {
            self.report_time = now + REPORT_INTERVAL;
        }
        let deadlines = deadline
            .into_iter()
            .chain(self.pacer.send_messages(now, outbox));
        Ok(Some(deadlines.fold(self.report_time, Instant::min)))
    }

    fn stop(&mut self, _: Instant, outbox: &mut Outbox) -> Result<(), Fatal> {
        let message = "the rebuilt epoch has been dropped".to_owned();
        self.drop_worker(RebuildError::Interrupted(message), outbox);
        Ok(())
    }
}
