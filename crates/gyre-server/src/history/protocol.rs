//! The calls between the nodes that take part in a rebuild.
//!
//! Nothing here is stored or repeated: a lost call or node fails the rebuild, which starts again.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gyre_dataflow::Grid;
use gyre_model::Epoch;
use gyre_model::api::RebuildProgress;
use gyre_service::control::{InputSnapshot, Summary};
use gyre_service::input::ReadRequest;
use gyre_service::{Lane, NodeId};
use serde::{Deserialize, Serialize};

use crate::ApiError;
use crate::calls::{Call, Endpoint};

/// A random number that identifies one attempt at a rebuild.
pub(super) type RebuildId = u64;

/// One attempt at a rebuild: what it computes, and where.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RebuildPlan {
    pub id: RebuildId,
    pub coordinator: NodeId,
    pub task: RebuildTask,
    pub grid: Grid,
    /// The node of each shard.
    pub hosts: Vec<NodeId>,
}

/// What a rebuild computes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RebuildTask {
    /// The epoch whose results the input must give.
    pub summary: Summary,
    /// The version of the job that runs. Only for a snapshot can it differ from that of `summary`.
    pub job_version: usize,
    /// The snapshot that replaces the start of the log.
    pub base: Option<InputSnapshot>,
    pub goal: RebuildKind,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum RebuildKind {
    /// Answers the queries of the epochs from the summary's through `last_epoch`.
    Replica { last_epoch: Epoch },
    /// Answers the queries of the summary's epoch, and moves forward as readers ask for later ones.
    Replay,
    /// Appends a snapshot of the epochs before `next_epoch` to the log.
    Snapshot { next_epoch: Epoch },
}

impl RebuildPlan {
    /// Returns whether this is a replay that starts at or before `epoch`.
    pub fn replays(&self, epoch: Epoch) -> bool {
        matches!(self.task.goal, RebuildKind::Replay) && self.task.summary.epoch <= epoch
    }

    /// Returns whether the shards answer the queries of `epoch` for as long as they are ready.
    pub fn covers(&self, epoch: Epoch) -> bool {
        let first_epoch = self.task.summary.epoch;
        matches!(self.task.goal, RebuildKind::Replica { last_epoch } if (first_epoch..=last_epoch).contains(&epoch))
    }
}

/// One worker of one rebuild.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct ShardId {
    pub rebuild: RebuildId,
    pub index: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum ShardStatus {
    Running(RebuildProgress),
    /// The shard answers queries, and has had none for `idle_time`.
    Ready {
        idle_time: Duration,
    },
    /// The log keeps refusing a part of a snapshot, which the shard retries.
    Stalled(ApiError),
    /// The shard has appended these parts of a snapshot.
    Written(InputSnapshot),
    Failed(ApiError),
}

/// A piece of a message between shards.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ShardFragment {
    pub data: Bytes,
    pub is_last: bool,
}

/// The next fragments of the messages from the shard `sender`.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ShardDelivery {
    pub sender: usize,
    pub fragments: Vec<ShardFragment>,
}

/// A request to the job's query handler.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Query {
    pub epoch: Epoch,
    pub request: Bytes,
}

/// A call. Its reply is a `Result` of the stated value and an [`ApiError`].
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Request {
    /// Returns the [`RebuildPlan`] of the replica of an epoch, or starts one. It goes to the coordinator.
    Locate(Summary),
    /// Like `Locate`, for a replay other than those with the given ids.
    LocateReplay(Summary, Vec<RebuildId>),
    /// Makes a replay compute the given epochs, and returns whether it answers them. It goes to the
    /// host of shard 0.
    Advance(RebuildId, RangeInclusive<Epoch>),
    /// Returns the bytes that a new rebuild may use on the node.
    MeasureBudget,
    /// Makes the node accept deliveries for its shards. They start at the next `Renew`.
    Prepare(Arc<RebuildPlan>),
    /// Stops the shards of all other rebuilds, and returns the id and status of each of the rest.
    Renew(Vec<RebuildId>),
    Deliver(ShardId, ShardDelivery),
    /// Returns the result of the job's query handler.
    Query(ShardId, Query),
    /// Returns the payload bytes of one page of the log, and the cursor of the next page.
    CountInput(ReadRequest),
    /// Returns the progress in freeing the input before this epoch. It goes to the coordinator.
    GetPruneProgress(Epoch),
}

impl Call for Request {
    const ENDPOINT: Endpoint = Endpoint::History;

    fn get_lane(&self) -> Lane {
        match self {
            Self::Deliver(..) => Lane::Bulk,
            _ => Lane::Normal,
        }
    }
}
