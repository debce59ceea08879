//! Appends a worker's share of a snapshot to the input log, which replicates, repairs and moves it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use gyre_protocol::control::{ClusterView, DeletionEpochs, InputSnapshot, RebuildReport};
use gyre_protocol::input::{
    AppendRequest, BatchKind, LogError, LogMessage, LogReply, LogRequest, LogResponse,
    encode_snapshot_part,
};
use gyre_protocol::{Address, Instant, NodeId, Outbox, RequestId, ServiceContext, WorkerId};

use super::Failure;
use super::snapshot_pacer::SnapshotPacer;

/// No further part is taken while this many bytes are unsaved. They last over 300 ms at the default rate
/// of a node with four cores and two workers.
const MAX_UNSAVED_BYTES: usize = 2 << 20;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The failed attempts at one part after which the cause is reported. A failover takes fewer.
const STALLED_ATTEMPT_COUNT: usize = 5;

struct UnsavedPart {
    payload: Bytes,
    /// When it is appended next. It is `None` while an append is outstanding.
    append_time: Option<Instant>,
    failure_count: usize,
    last_error: Option<LogError>,
}

/// Keeps several appends outstanding, and repeats each until it is saved. The log recognizes the parts
/// that an earlier attempt has saved, and returns their receipts.
pub(super) struct PartWriter {
    node: NodeId,
    worker_index: usize,
    partition_count: usize,
    /// The distance between the indexes of consecutive parts, which selects their partitions.
    index_step: u32,
    pub saved_parts: InputSnapshot,
    /// By index. A request's id is the sum of that and `first_request_id`.
    unsaved_parts: BTreeMap<u32, UnsavedPart>,
    first_request_id: u64,
    has_taken_last_payload: bool,
}

impl PartWriter {
    /// Creates the writer of `worker`, which is among those of `view`. `snapshot` has no parts yet.
    pub fn new(
        context: &ServiceContext,
        view: &ClusterView,
        worker: WorkerId,
        snapshot: InputSnapshot,
    ) -> Self {
        let partition_count = view.partitions.len();
        Self {
            node: context.node_id,
            worker_index: worker.index,
            partition_count,
            // With a worker per partition, all parts of a worker go to the partition of which its host is a replica.
            index_step: match view.workers.len() == partition_count {
                true => partition_count as u32,
                false => 1,
            },
            saved_parts: snapshot,
            unsaved_parts: BTreeMap::new(),
            first_request_id: context.random_seed,
            has_taken_last_payload: false,
        }
    }

    /// Appends a part if one is due, and returns when to poll again. `take_payload` returns `None`
    /// while no payload is ready, and an empty one after the last.
    pub fn poll(
        &mut self,
        now: Instant,
        pacer: &mut SnapshotPacer,
        take_payload: impl FnOnce() -> Result<Option<Vec<u8>>, Failure>,
        outbox: &mut Outbox,
    ) -> Result<Option<Instant>, Failure> {
        let (parts, mut has_new_part) = (self.unsaved_parts.values(), false);
        if !self.has_taken_last_payload
            && parts.clone().all(|part| part.append_time.is_none())
            && parts.map(|part| part.payload.len()).sum::<usize>() < MAX_UNSAVED_BYTES
            && let Some(payload) = take_payload()?
        {
            self.has_taken_last_payload = payload.is_empty();
            if !payload.is_empty() {
                let part_count = self.saved_parts.part_count + self.unsaved_parts.len() as u32;
                let index = part_count * self.index_step;
                let (id, shard) = (self.saved_parts.id, self.worker_index as u32);
                let part = UnsavedPart {
                    payload: encode_snapshot_part(id, shard, index, &payload),
                    append_time: Some(now),
                    failure_count: 0,
                    last_error: None,
                };
                self.unsaved_parts.insert(index, part);
                has_new_part = true;
            }
        }
        let Some((append_time, index, part)) = (self.unsaved_parts.iter_mut())
            .filter_map(|(&index, part)| Some((part.append_time?, index, part)))
            .min_by_key(|&(append_time, ..)| append_time)
        else {
            return Ok(None);
        };
        let append_time = append_time.max(pacer.get_send_deadline(now).unwrap_or(now));
        if append_time <= now {
            part.append_time = None;
            let request = AppendRequest {
                kind: BatchKind::SnapshotPart,
                payload: part.payload.clone(),
                ..AppendRequest::default()
            };
            let partition = request.find_part_partition(self.partition_count);
            pacer.charge_part(
                now,
                partition.expect("the batch is a part"),
                part.payload.len(),
            );
            let message = LogMessage::Request {
                request_id: RequestId(self.first_request_id.wrapping_add(index.into())),
                request: LogRequest::Append(request),
            };
            outbox.send(Address::log(self.node), message);
        }
        // The next payload is computed while this one waits.
        Ok(Some(if has_new_part { now } else { append_time }))
    }

    /// Returns the index of the part whose append has `request_id`, if there is one.
    pub fn find_part(&self, request_id: RequestId) -> Option<u32> {
        let index = u32::try_from(request_id.0.wrapping_sub(self.first_request_id)).ok()?;
        self.unsaved_parts.contains_key(&index).then_some(index)
    }

    /// Records the outcome of the append of the part `index`.
    pub fn handle_reply(
        &mut self,
        now: Instant,
        index: u32,
        reply: LogReply,
    ) -> Result<(), Failure> {
        let mut part = (self.unsaved_parts.remove(&index)).expect("find_part has returned index");
        match reply {
            Ok(LogResponse::Appended(receipt)) => {
                self.saved_parts = self.saved_parts.merge_parts(InputSnapshot {
                    first_part_epoch: receipt.epoch,
                    last_part_epoch: receipt.epoch,
                    part_count: 1,
                    byte_count: part.payload.len() as u64,
                    ..self.saved_parts
                });
            }
            Ok(response) => unreachable!("an append was answered with {response:?}"),
            Err(
                error @ (LogError::Refused(_)
                | LogError::OutcomeUnknown(_)
                | LogError::Overloaded { .. }),
            ) => {
                part.failure_count += 1;
                (part.append_time, part.last_error) = (Some(now + RETRY_DELAY), Some(error));
                self.unsaved_parts.insert(index, part);
            }
            Err(error) => return Err(Failure::permanent(error)),
        }
        Ok(())
    }

    pub fn is_finished(&self) -> bool {
        self.has_taken_last_payload && self.unsaved_parts.is_empty()
    }

    /// Returns the report of a worker that has finished or is stalled, and has read `deletion_epochs`.
    pub fn describe_state(&self, deletion_epochs: Option<DeletionEpochs>) -> Option<RebuildReport> {
        if self.is_finished() {
            return Some(RebuildReport::Written(InputSnapshot {
                deletion_epochs,
                ..self.saved_parts
            }));
        }
        let mut parts = self.unsaved_parts.values();
        let part = parts.find(|part| part.failure_count >= STALLED_ATTEMPT_COUNT)?;
        Some(RebuildReport::Stalled(
            part.last_error.as_ref()?.to_string(),
        ))
    }
}
