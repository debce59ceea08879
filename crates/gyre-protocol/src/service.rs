//! The interface between protocol logic and whatever drives it.

use std::fmt;
use std::sync::Arc;

use gyre_archive::{Archive, DirectoryMarker};
use gyre_fs::FileSystem;
use gyre_log::{CopyBudget, LogOwner};

use crate::execution::SentHop;
use crate::metrics::Registry;
use crate::{
    Address, Clock, ClusterConfig, Instant, MemoryReading, Message, NodeHistory, NodeId, Notice,
    Reply, RequestId, Settings,
};

/// A deterministic state machine that communicates only through messages.
///
/// The driver delivers everything in the mailbox, calls [`Service::poll`], and then flushes the
/// [`Outbox`]. So a message queued in a handler leaves only after the following `poll` has
/// returned, and `poll` can sync a file on behalf of all of them. Only a worker's messages may leave
/// earlier, so that the answer to a query does not wait for its computation.
///
/// A service never spawns a thread, uses the operating system's randomness or lets the order of a
/// hash map reach its output. It may block on [`ServiceContext::file_system`].
pub trait Service {
    /// Handles `message`, which the service at `from` sent.
    fn handle_message(
        &mut self,
        now: Instant,
        from: Address,
        message: Message,
        outbox: &mut Outbox,
    ) -> Result<(), Fatal>;

    /// Handles an event on the local node.
    fn handle_notice(
        &mut self,
        now: Instant,
        notice: Notice,
        outbox: &mut Outbox,
    ) -> Result<(), Fatal>;

    /// Does a bounded amount of pending work, and returns when to be polled again at the latest.
    ///
    /// It is called after construction, after each run of messages and notices, and at the
    /// returned deadline. Return `Some(now)` to continue once the outbox has been flushed.
    fn poll(&mut self, now: Instant, outbox: &mut Outbox) -> Result<Option<Instant>, Fatal>;

    /// Returns whether a worker service lacks its state, so that its next call may load a checkpoint.
    fn is_restoring(&self) -> bool {
        false
    }

    /// Returns a number of messages with batches below which a worker service cannot advance after
    /// its last poll, so that they need not wake it.
    fn count_awaited_messages(&self) -> usize {
        0
    }

    /// Appends the hops whose batches a worker service has released since the last call to `hops`.
    fn take_sent_hops(&mut self, _hops: &mut Vec<SentHop>) {}

    /// Releases a worker service's files when the view no longer places it on this node.
    ///
    /// It is not called when the process stops.
    fn stop(&mut self, _now: Instant, _outbox: &mut Outbox) -> Result<(), Fatal> {
        Ok(())
    }

    /// Handles and removes all `deliveries`, polls, and returns the next deadline.
    fn run_iteration(
        &mut self,
        clock: &dyn Clock,
        deliveries: &mut Vec<Delivery>,
        outbox: &mut Outbox,
    ) -> Result<Option<Instant>, Fatal> {
        self.handle_deliveries(clock.now(), deliveries, outbox)?;
        self.poll(clock.now(), outbox)
    }

    /// Handles and removes all `deliveries`. A poll must follow.
    fn handle_deliveries(
        &mut self,
        now: Instant,
        deliveries: &mut Vec<Delivery>,
        outbox: &mut Outbox,
    ) -> Result<(), Fatal> {
        for delivery in deliveries.drain(..) {
            match delivery {
                Delivery::Message(from, message) => {
                    self.handle_message(now, from, message, outbox)?
                }
                Delivery::Notice(notice) => self.handle_notice(now, notice, outbox)?,
            }
        }
        Ok(())
    }
}

/// An entry of a service's mailbox.
#[derive(Debug)]
#[allow(
    clippy::large_enum_variant,
    reason = "nearly every delivery is a message"
)]
pub enum Delivery {
    /// A message, with its sender.
    Message(Address, Message),
    /// An event on the local node.
    Notice(Notice),
}

/// Everything that a service's constructor gets from its node.
#[derive(Clone)]
pub struct ServiceContext {
    /// The local node.
    pub node_id: NodeId,
    /// A random number that identifies this run of the node's process.
    pub incarnation: u64,
    /// A random number that differs for each service instance, to seed its generators and ids.
    pub random_seed: u64,
    /// The facts that were fixed when the cluster was created.
    pub cluster: Arc<ClusterConfig>,
    /// The history that the node's files and messages belong to.
    pub history: Arc<NodeHistory>,
    /// Timers and limits.
    pub settings: Arc<Settings>,
    /// The node's data directory. Each service creates and uses its own subdirectory.
    pub file_system: Arc<dyn FileSystem>,
    /// The store for old input. The Log service replaces it as the cluster's settings say.
    pub archive: Option<Arc<Archive>>,
    /// Tells the data directory from its copies, if it is a real one.
    pub directory_marker: Option<DirectoryMarker>,
    /// The node's clocks.
    pub clock: Arc<dyn Clock>,
    /// Reads the memory of the process. It returns `None` where that is unknown, as in simulation.
    pub measure_memory: fn() -> Option<MemoryReading>,
    /// The process id that the status shows. A simulation fixes it, because it affects packet lengths.
    pub process_id: u32,
    /// The rate that the node's repairs share.
    pub copy_budget: Arc<CopyBudget>,
    /// The disk space that the node's writers share.
    pub disk_budget: Arc<crate::DiskBudget>,
    /// The node's counters and gauges.
    pub metrics: Arc<Registry>,
}

impl ServiceContext {
    /// Returns the owner of the node's Raft logs.
    pub fn build_log_owner(&self) -> LogOwner {
        self.history.build_log_owner(self.node_id, &self.cluster)
    }
}

/// An error after which the node must stop, such as a failed fsync.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct Fatal {
    message: String,
    needs_restart: bool,
}

impl Fatal {
    /// Creates an error that is displayed as `message`.
    pub fn new(message: impl fmt::Display) -> Self {
        Self {
            message: message.to_string(),
            needs_restart: false,
        }
    }

    /// Like [`Self::new`], for a condition that a new process ends without the operator's help.
    pub fn with_restart(message: impl fmt::Display) -> Self {
        Self {
            needs_restart: true,
            ..Self::new(message)
        }
    }

    /// Returns whether the process should replace itself instead of exiting.
    pub fn needs_restart(&self) -> bool {
        self.needs_restart
    }

    /// Runs `function`, and converts a panic to an error. Its state must not be used afterwards.
    pub fn catch_panic<T>(function: impl FnOnce() -> Result<T, Self>) -> Result<T, Self> {
        gyre_dataflow::catch_panic(function)
            .map_err(|message| Self::new(format!("panic: {message}")))?
    }
}

impl From<std::io::Error> for Fatal {
    fn from(error: std::io::Error) -> Self {
        Self::new(error)
    }
}

/// The queue that a message to another node waits in.
///
/// Messages from one service to one node are FIFO within a lane. The lanes are not ordered with
/// respect to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Latency-sensitive traffic.
    Normal,
    /// Large transfers, which yield to the normal lane.
    Bulk,
}

/// A message with its destination.
#[derive(Debug)]
pub struct Envelope {
    /// The receiving service.
    pub to: Address,
    /// The lane, if the receiver is on another node.
    pub lane: Lane,
    /// The message.
    pub message: Message,
}

/// An entry of an [`Outbox`].
#[derive(Debug)]
#[allow(
    clippy::large_enum_variant,
    reason = "nearly every output is the large variant"
)]
pub enum Output {
    /// A message to one service.
    Send(Envelope),
    /// A notice to all other services of the node.
    Publish(Notice),
}

/// The outputs of a service since the last flush, in order.
#[derive(Debug, Default)]
pub struct Outbox {
    outputs: Vec<Output>,
}

impl Outbox {
    /// Queues `message` for the service at `to`, which may be on this node.
    ///
    /// An encoded message may hold 64 MiB, and a connection is closed when 256 MiB wait on it.
    pub fn send(&mut self, to: Address, message: impl Into<Message>) {
        self.push(to, Lane::Normal, message.into());
    }

    /// Queues `message` in the [bulk lane](Lane::Bulk).
    ///
    /// The sender limits its unacknowledged bytes to a few MiB per receiver.
    pub fn send_bulk(&mut self, to: Address, message: impl Into<Message>) {
        self.push(to, Lane::Bulk, message.into());
    }

    /// Queues the answer to the request that `to` sent with `request_id`.
    pub fn reply(&mut self, to: Address, request_id: RequestId, reply: impl Into<Reply>) {
        let reply = reply.into();
        self.send(to, Message::Reply { request_id, reply });
    }

    /// Queues `notice` for all other services of this node.
    pub fn publish(&mut self, notice: Notice) {
        self.outputs.push(Output::Publish(notice));
    }

    /// Returns whether no output is queued.
    pub fn is_empty(&self) -> bool {
        self.outputs.is_empty()
    }

    /// Returns whether the answer to a request is queued.
    pub fn has_reply(&self) -> bool {
        self.outputs.iter().any(|output| {
            matches!(output, Output::Send(envelope) if matches!(envelope.message, Message::Reply { .. }))
        })
    }

    /// Removes and returns the queued outputs.
    pub fn drain(&mut self) -> std::vec::Drain<'_, Output> {
        self.outputs.drain(..)
    }

    fn push(&mut self, to: Address, lane: Lane, message: Message) {
        let envelope = Envelope { to, lane, message };
        self.outputs.push(Output::Send(envelope));
    }
}
