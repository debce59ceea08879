//! Appends a worker's share of a snapshot to the input log, which replicates, repairs and moves it.

use std::time::Duration;

use bytes::Bytes;
use gyre_protocol::control::{DeletionEpochs, InputSnapshot, RebuildReport};
use gyre_protocol::input::{
    AppendRequest, BatchKind, LogError, LogMessage, LogReply, LogRequest, LogResponse,
    encode_snapshot_part,
};
use gyre_protocol::{Address, Epoch, Instant, NodeId, Outbox, RequestId, ServiceContext, WorkerId};

use super::Failure;

/// Limits a partition to about 5 MiB/s, which leaves the log and the network to the live job.
const PART_INTERVAL: Duration = Duration::from_millis(200);

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The failed attempts at one part after which the cause is reported. A failover takes fewer.
const STALLED_ATTEMPT_COUNT: usize = 5;

/// Keeps one append outstanding, and repeats it until it is saved. The log recognizes the parts
/// that an earlier attempt has saved, and returns their receipts.
pub(super) struct PartWriter {
    worker_index: usize,
    interval: Duration,
    saved_parts: InputSnapshot,
    /// The part that is not saved yet.
    part: Option<Bytes>,
    /// The errors of the attempts at that part.
    errors: Vec<LogError>,
    /// `None` while an append is outstanding, and after the last.
    next_append_time: Option<Instant>,
    request_id: RequestId,
}

impl PartWriter {
    /// Creates the writer of `worker`, which shares the rate of the log with the other writers.
    pub fn new(
        context: &ServiceContext,
        worker: WorkerId,
        next_epoch: Epoch,
        job_version: usize,
        writer_hash: u64,
        writers_per_partition: f64,
    ) -> Self {
        Self {
            worker_index: worker.index,
            interval: PART_INTERVAL.mul_f64(writers_per_partition),
            saved_parts: InputSnapshot {
                next_epoch,
                id: InputSnapshot::derive_id(
                    context.cluster.cluster_id,
                    writer_hash,
                    next_epoch,
                    job_version,
                ),
                ..InputSnapshot::default()
            },
            part: None,
            errors: Vec::new(),
            next_append_time: Some(Instant::ZERO),
            request_id: RequestId(context.random_seed),
        }
    }

    /// Appends a part if one is due, and returns when the next is. `take_payload` returns `None`
    /// while no payload is ready, and an empty one after the last.
    pub fn poll(
        &mut self,
        now: Instant,
        node: NodeId,
        take_payload: impl FnOnce() -> Result<Option<Vec<u8>>, Failure>,
        outbox: &mut Outbox,
    ) -> Result<Option<Instant>, Failure> {
        if self.next_append_time.take_if(|time| now >= *time).is_none() {
            return Ok(self.next_append_time);
        }
        if self.part.is_none() {
            let InputSnapshot { id, part_count, .. } = self.saved_parts;
            let Some(payload) = take_payload()? else {
                self.next_append_time = Some(now);
                return Ok(None);
            };
            self.part = (Some(payload).filter(|payload| !payload.is_empty()))
                .map(|it| encode_snapshot_part(id, self.worker_index as u32, part_count, &it));
        }
        if let Some(payload) = self.part.clone() {
            self.request_id.0 = self.request_id.0.wrapping_add(1);
            let message = LogMessage::Request {
                request_id: self.request_id,
                request: LogRequest::Append(AppendRequest {
                    kind: BatchKind::SnapshotPart,
                    payload,
                    ..AppendRequest::default()
                }),
            };
            outbox.send(Address::log(node), message);
        }
        Ok(None)
    }

    /// Records the outcome of the outstanding append.
    pub fn handle_reply(&mut self, now: Instant, reply: LogReply) -> Result<(), Failure> {
        match reply {
            Ok(LogResponse::Appended(receipt)) => {
                self.saved_parts = self.saved_parts.merge_parts(InputSnapshot {
                    first_part_epoch: receipt.epoch,
                    last_part_epoch: receipt.epoch,
                    part_count: 1,
                    byte_count: self.part.take().map_or(0, |part| part.len() as u64),
                    ..self.saved_parts
                });
                self.errors.clear();
                self.next_append_time = Some(now + self.interval);
            }
            Ok(response) => unreachable!("an append was answered with {response:?}"),
            Err(
                error @ (LogError::Refused(_)
                | LogError::OutcomeUnknown(_)
                | LogError::Overloaded { .. }),
            ) => {
                self.errors.truncate(STALLED_ATTEMPT_COUNT - 1);
                self.errors.push(error);
                self.next_append_time = Some(now + RETRY_DELAY);
            }
            Err(error) => return Err(Failure::permanent(error)),
        }
        Ok(())
    }

    pub fn count_saved_parts(&self) -> u64 {
        self.saved_parts.part_count.into()
    }

    /// Returns the report of a worker that has finished or is stalled, and has read `deletion_epochs`.
    pub fn describe_state(&self, deletion_epochs: Option<DeletionEpochs>) -> Option<RebuildReport> {
        match (&self.part, self.next_append_time) {
            (None, None) => Some(RebuildReport::Written(InputSnapshot {
                deletion_epochs,
                ..self.saved_parts
            })),
            _ => (self.errors.get(STALLED_ATTEMPT_COUNT - 1))
                .map(|error| RebuildReport::Stalled(error.to_string())),
        }
    }
}
