//! Messages that the Store service receives from workers and from other stores.

use bytes::Bytes;
use gyre_dataflow::{Epoch, StateDelta};
use gyre_fs::File;
use serde::{Deserialize, Serialize};

use super::{CheckpointId, RunId, RunInfo};

/// A message to the Store service about the checkpoints of one worker.
#[derive(Debug, Serialize, Deserialize)]
pub struct StoreMessage {
    /// The worker index.
    pub worker: usize,
    /// The [`generation`](crate::control::ClusterView::generation) of the checkpoints.
    pub generation: u64,
    /// The content.
    pub body: StoreBody,
}

/// The content of a [`StoreMessage`].
#[derive(Debug, Serialize, Deserialize)]
pub enum StoreBody {
    /// A message from another node's store.
    Peer(StorePeerMessage),
    /// A request of the worker's instance on this node. It never crosses the network.
    #[serde(skip)]
    Local(LocalRequest),
}

/// A request of a worker instance to the store on its node.
#[derive(Debug)]
pub enum LocalRequest {
    /// Starts a session, which replaces the previous one. The store answers with
    /// [`StoreEvent::Opened`] once it holds the committed checkpoint. Repetitions are ignored.
    Open {
        /// A number that no instance on this node has used before.
        session: u64,
    },
    /// The instance has loaded the session's checkpoint. Until then the store does not serve it to
    /// other nodes, which would double the restore time on a one-core machine.
    Restored {
        /// The session.
        session: u64,
    },
    /// Saves the changes since the session's previous checkpoint.
    Save {
        /// The session.
        session: u64,
        /// The changes.
        delta: StateDelta,
    },
    /// Reports a run that failed verification during a restore.
    Discard {
        /// The run.
        run: RunId,
    },
    /// Closes removed files, which is too slow for a worker's thread.
    CloseFiles(Vec<Box<dyn File>>),
    /// Ends a session, because the instance has stopped.
    Close {
        /// The session.
        session: u64,
    },
}

/// A message of the store to the worker instance on its node.
#[derive(Debug, Serialize, Deserialize)]
pub enum StoreEvent {
    /// The session starts from the checkpoint that `runs` add up to.
    Opened {
        /// The session.
        session: u64,
        /// The runs of the committed checkpoint, oldest first. Empty if there is no checkpoint.
        runs: Vec<RunInfo>,
    },
    /// One of the session's deltas no longer counts as unsaved: it is durable on this node, or is
    /// queued behind a much larger one.
    Saved {
        /// The session.
        session: u64,
    },
    /// A [deferred change](gyre_dataflow::TableDelta::defer) has panicked. The store saves neither
    /// its delta nor any later one of the session.
    Panicked {
        /// The session.
        session: u64,
        /// The operator that deferred the change.
        operator: String,
        /// The delta's epoch.
        epoch: Epoch,
        /// The panic's message.
        message: String,
    },
    /// The disk has no space for some worker's checkpoint, which retained batches may be the cause
    /// of: they are released only when that checkpoint has been committed.
    DiskFull,
    /// A run of the session was corrupt, and no live node has the committed checkpoint. Only a
    /// [full checkpoint](gyre_dataflow::Worker::request_full_checkpoint) can save the instance's state.
    CheckpointLost {
        /// The session.
        session: u64,
        /// The length of the remaining runs.
        byte_count: u64,
    },
    /// The session has reached the view's `full_checkpoint_epoch`, and its runs have an earlier origin.
    /// This is repeated after each delta, once the node's earlier workers have replaced their runs.
    FullCheckpointDue {
        /// The session.
        session: u64,
        /// The `full_checkpoint_epoch`.
        epoch: Epoch,
        /// The length of the runs.
        byte_count: u64,
    },
    /// A run of the session was corrupt, so its deltas no longer add up to a checkpoint. The
    /// store holds the committed checkpoint again, and the instance must open a new session.
    Closed {
        /// The session.
        session: u64,
    },
}

/// The protocol by which one store copies checkpoints from another.
#[derive(Debug, Serialize, Deserialize)]
pub enum StorePeerMessage {
    /// Asks for an [`StorePeerMessage::Offer`] of the checkpoint of `epoch`.
    Request {
        /// The checkpoint's epoch.
        epoch: Epoch,
    },
    /// Lists the runs of a checkpoint, oldest first. The receiver reads those that it lacks.
    Offer {
        /// The runs.
        runs: Vec<RunInfo>,
    },
    /// Asks for a [`StorePeerMessage::Chunk`].
    Read {
        /// The run.
        run: RunId,
        /// The first byte.
        offset: u64,
        /// The number of bytes.
        length: u32,
        /// Whether the transfer is part of the sender's [`CopyBudget`](crate::CopyBudget).
        is_repair: bool,
    },
    /// Part of a run's file.
    Chunk {
        /// The run.
        run: RunId,
        /// The first byte.
        offset: u64,
        /// The content.
        data: Bytes,
        /// The rate that the sender can afford, if the transfer is a repair.
        bytes_per_second: Option<u64>,
    },
    /// The sender holds `checkpoint` durably.
    Acknowledge {
        /// The checkpoint that was offered.
        checkpoint: CheckpointId,
    },
    /// The sender's copy of `run` failed verification, so the receiver should verify its own.
    Verify {
        /// The run.
        run: RunId,
    },
}
