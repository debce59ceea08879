//! The limits on new input.

use std::time::Duration;

use super::fair_shares::{FairShares, SourceId};
use super::pending_time::PendingTime;
use super::{
    AppendRequest, BatchKind, LogError, MAX_CURSOR_LENGTH, MAX_PAYLOAD_LENGTH,
    MAX_PRODUCER_NAME_LENGTH, PartitionState,
};
use crate::{Epoch, NodeId};

/// The bytes that a leader holds in memory while they wait for a quorum.
const MAX_UNCOMMITTED_BYTES: usize = 32 << 20;
/// If epochs are sealed only on request, waiting does not empty the open epoch, so it may be this
/// many times `max_pending_bytes`.
const MANUAL_EPOCH_FACTOR: u64 = 16;

/// An event counts as at least this many payload bytes, because the memory that it needs does not
/// shrink with its encoding.
pub const MIN_EVENT_BYTES: u64 = 15;

/// Returns the bytes that a batch counts as in all limits on pending input.
pub(super) fn count_charged_bytes(payload_length: usize, event_count: u32) -> u64 {
    match event_count {
        // Such a batch is either tiny, or the part of a snapshot, which no worker receives.
        0 => 0,
        _ => (payload_length as u64).max(u64::from(event_count) * MIN_EVENT_BYTES),
    }
}

/// The settings of a node's partitions.
#[derive(Clone, Copy, Debug)]
pub struct PartitionsConfig {
    /// The payload bytes of incomplete epochs per partition at which batches are refused.
    pub max_pending_bytes: u64,
    /// The time within which accepted events should complete, if a timer seals epochs.
    pub max_pending_time: Duration,
    /// Whether a timer seals epochs.
    pub has_seal_timer: bool,
    /// The least time between two seals that ask for a checkpoint.
    pub checkpoint_interval: Duration,
}

/// What the partitions need to know about their node and its cluster.
#[derive(Clone, Debug, Default)]
pub struct PartitionEnvironment {
    /// The monotonic clock.
    pub now: Duration,
    /// The wall clock, in milliseconds since the Unix epoch.
    pub unix_time_millis: u64,
    /// The first epoch that is not known to be complete.
    pub first_incomplete_epoch: Epoch,
    /// Whether `first_incomplete_epoch` has been confirmed since the process started. Until then
    /// the node serves no partition, because it could not tell that one has lost its records.
    pub is_completion_known: bool,
    /// The first epoch that no committed snapshot covers. It is confirmed together with that.
    pub first_log_epoch: Epoch,
    /// The partitions that are known to have saved an event, ascending. They are confirmed together with that.
    pub nonempty_partitions: Vec<usize>,
    /// The nodes whose disks are nearly full.
    pub full_nodes: Vec<(NodeId, DiskShortage)>,
    /// Why the cluster takes only batches that remove data, if it does.
    pub refusal_reason: Option<String>,
    /// The pending input that the workers have memory for, if that is the tighter limit.
    pub memory_budget: Option<MemoryBudget>,
}

/// What a nearly full disk has no space for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum DiskShortage {
    /// Events. It still takes the parts of a snapshot, without which pruning frees no input.
    Events,
    /// Any batch.
    AllBatches,
    /// The margin of a copy. It still takes all batches, but will soon refuse events.
    Copies,
}

impl DiskShortage {
    /// Returns whether the disk has no space for `request`.
    pub(super) fn refuses_batch(self, request: &AppendRequest) -> bool {
        match self {
            Self::Copies => false,
            Self::Events => request.kind != BatchKind::SnapshotPart,
            Self::AllBatches => true,
        }
    }
}

/// Payload bytes of stream epochs that may be incomplete at one time.
#[derive(Clone, Copy, Debug)]
pub struct MemoryBudget {
    /// The bytes per partition.
    pub partition_bytes: u64,
    /// The bytes of all partitions. An epoch that is sealed on request takes no further batch at them.
    pub total_bytes: u64,
}

impl AppendRequest {
    /// Returns the bytes that the batch counts as in a [`MemoryBudget`].
    pub fn count_charged_bytes(&self) -> u64 {
        count_charged_bytes(self.payload.len(), self.event_count)
    }

    /// Checks the limits that do not depend on the log's state.
    pub fn validate(&self) -> Result<(), LogError> {
        let producer = self.producer.as_ref();
        let cursor = producer.and_then(|producer| producer.cursor.as_ref());
        check_length("batch", self.payload.len(), MAX_PAYLOAD_LENGTH)?;
        validate_producer_name(producer.map_or("", |producer| &producer.name))?;
        // The only producer of definitions keeps the current ones in its cursor.
        let max_cursor_length = match self.kind {
            BatchKind::Definitions => MAX_PAYLOAD_LENGTH,
            _ => MAX_CURSOR_LENGTH,
        };
        check_length("cursor", cursor.map_or(0, String::len), max_cursor_length)
    }
}

/// Checks the length of `name`, which is a producer's name or the start of one.
pub fn validate_producer_name(name: &str) -> Result<(), LogError> {
    check_length("producer", name.len(), MAX_PRODUCER_NAME_LENGTH)
}

fn check_length(name: &str, length: usize, limit: usize) -> Result<(), LogError> {
    if length <= limit {
        return Ok(());
    }
    Err(LogError::Invalid(format!(
        "{name} has {length} bytes, which exceeds the limit of {limit}"
    )))
}

/// A partition at the moment that a new batch arrives.
pub(super) struct Load<'a> {
    /// The state at the end of the leader's log.
    pub state: &'a PartitionState,
    pub shares: &'a FairShares,
    /// It is absent until the first incomplete epoch is known.
    pub pending_time: Option<&'a mut PendingTime>,
    pub source: SourceId,
    pub now: Duration,
    pub uncommitted_bytes: usize,
    /// A member whose disk is nearly full.
    pub full_member: Option<NodeId>,
    pub first_incomplete_epoch: Epoch,
    pub memory_budget: Option<MemoryBudget>,
}

/// Decides whether the partition takes `request`, which is not a duplicate.
pub(super) fn admit_batch(
    config: &PartitionsConfig,
    load: Load,
    request: &AppendRequest,
) -> Result<(), LogError> {
    let state = load.state;
    match (request.is_initial, state.open_epoch()) {
        (true, 1..) => return Err(LogError::InitialLoadFinished),
        (false, 0) => {
            let message = "epoch 0 is still open; finish the initial load first";
            return Err(LogError::Refused(message.to_owned()));
        }
        _ => {}
    }
    if let Some(producer) = &request.producer {
        state.producers().check_capacity(&producer.name)?;
    }
    if let Some(node) = load.full_member {
        let remedy = match request.kind == BatchKind::SnapshotPart {
            true => "free space on it for the snapshot",
            false => "free space on it or prune old epochs",
        };
        return Err(LogError::Refused(format!(
            "the disk of node {node} is nearly full; {remedy}"
        )));
    }

    // The deletion of a definition frees memory, so an exhausted budget must not block it.
    let frees_memory = request.is_removal && request.kind == BatchKind::Definitions;
    let memory_budget = (load.memory_budget).filter(|_| !request.is_initial && !frees_memory);
    // No batch is refused for its size, because no client could send it again in parts. One that exceeds
    // the budget has reserved all of it.
    if memory_budget.is_some_and(|budget| budget.total_bytes == 0)
        && request.count_charged_bytes() > 0
    {
        let message = "a node is near its memory limit; retry later, or add memory";
        return Err(LogError::Refused(message.to_owned()));
    }

    let check_limit = |name: &str, value: u64, limit: u64, retry_millis| {
        if value < limit {
            return Ok(());
        }
        Err(LogError::Overloaded {
            reason: format!("{name} {value} has reached the limit of {limit}"),
            retry_after: Duration::from_millis(retry_millis),
        })
    };
    let mut pending_bytes = state.count_bytes_from(load.first_incomplete_epoch);
    if !config.has_seal_timer {
        let open_bytes = state.count_bytes_from(state.open_epoch());
        let limit = config.max_pending_bytes.saturating_mul(MANUAL_EPOCH_FACTOR);
        check_limit("open_epoch_bytes", open_bytes, limit, 1000)?;
        if let Some(budget) = memory_budget {
            check_limit(
                "near the memory limit, open_epoch_bytes",
                open_bytes,
                budget.total_bytes,
                1000,
            )?;
        }
        pending_bytes = pending_bytes.saturating_sub(open_bytes);
    }
    if let Some(budget) = memory_budget {
        check_limit(
            "near the memory limit, pending_bytes",
            pending_bytes,
            budget.partition_bytes,
            100,
        )?;
    }
    check_limit(
        "pending_bytes",
        pending_bytes,
        config.max_pending_bytes,
        200,
    )?;
    let limit = (config.max_pending_bytes)
        .min(memory_budget.map_or(u64::MAX, |budget| budget.partition_bytes));
    let (byte_count, free_bytes) = (request.count_charged_bytes(), limit - pending_bytes);
    if pending_bytes >= free_bytes
        && (load.shares).exceeds_share(load.now, load.source, byte_count, free_bytes)
    {
        return Err(LogError::Overloaded {
            reason: format!(
                "pending_bytes {pending_bytes} is near the limit of {limit}, and this producer has sent {} of them",
                load.shares.get_bytes(load.source)
            ),
            retry_after: Duration::from_millis(200),
        });
    }
    if let Some(pending_time) = load.pending_time
        && config.has_seal_timer
        && request.kind == BatchKind::Events
        && byte_count > 0
        && pending_time.is_overloaded()
        && !(load.shares).is_below_share(load.source, byte_count)
    {
        pending_time.record_refusal();
        return Err(LogError::Overloaded {
            reason: format!(
                "input arrives faster than it can complete within max_pending_time {:?}; the oldest has waited for {} ms",
                config.max_pending_time,
                pending_time.get_age().as_millis()
            ),
            retry_after: Duration::from_millis(200),
        });
    }
    let uncommitted_bytes = load.uncommitted_bytes as u64;
    check_limit(
        "uncommitted_bytes",
        uncommitted_bytes,
        MAX_UNCOMMITTED_BYTES as u64,
        50,
    )
}
