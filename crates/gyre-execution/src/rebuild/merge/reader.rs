//! Reads one worker's partitions a page at a time, so that no epoch has to fit in memory.

use std::ops::Range;

use bytes::Bytes;
use gyre_protocol::control::InputSnapshot;
use gyre_protocol::input::{
    BatchKind, LogError, LogMessage, LogReply, LogRequest, LogResponse, OffsetVerifier,
    ReadRequest, SnapshotPartDecoder,
};
use gyre_protocol::{Address, Epoch, Instant, Outbox, RateLimiter, RequestId, ServiceContext};

use crate::rebuild::Failure;

/// The consecutive failed reads that end the attempt. A leader change causes fewer.
const MAX_FAILED_READS: u32 = 3;

/// The unread pages of a range of one partition.
struct Scan {
    request: ReadRequest,
    offsets: OffsetVerifier,
    /// Set if the range holds the parts of a snapshot, whose position is 0.
    part_decoder: Option<SnapshotPartDecoder>,
    /// No unread batch has an earlier position.
    position: u64,
}

/// Keeps one read outstanding, for the scan with the earliest position.
pub(super) struct LogReader {
    log: Address,
    partition_count: usize,
    /// The start of each scan, and the snapshot whose parts it selects.
    first_requests: Vec<(ReadRequest, Option<InputSnapshot>)>,
    scans: Vec<Scan>,
    request_id: RequestId,
    /// The index of the scan with the outstanding read.
    active_index: Option<usize>,
    failed_read_count: u32,
    limiter: RateLimiter,
    pub byte_count: u64,
    pub last_epoch: Option<Epoch>,
}

impl LogReader {
    /// Creates a reader of `snapshot` and the later events through `last_epoch`, as far as they are in `partitions`.
    pub fn new(
        context: &ServiceContext,
        partitions: Range<usize>,
        snapshot: Option<InputSnapshot>,
        last_epoch: Epoch,
    ) -> Self {
        let event_epochs = snapshot.map_or(0, |snapshot| snapshot.next_epoch)..=last_epoch;
        let part_range = snapshot.map(|snapshot| (snapshot.get_part_epochs(), Some(snapshot)));
        let ranges = part_range.into_iter().chain([(event_epochs, None)]);
        let requests = ranges.flat_map(|(epochs, snapshot)| {
            partitions.clone().map(move |partition| {
                let request = ReadRequest {
                    partition,
                    from_epoch: *epochs.start(),
                    to_epoch: *epochs.end(),
                    cursor: None,
                };
                (request, snapshot)
            })
        });
        let mut reader = Self {
            log: Address::log(context.node_id),
            partition_count: context.cluster.partition_count(),
            first_requests: requests.collect(),
            scans: Vec::new(),
            // The ids of the `PartWriter` count up from the seed.
            request_id: RequestId(context.random_seed ^ 1 << 63),
            active_index: None,
            failed_read_count: 0,
            limiter: RateLimiter::new(context.settings.rebuild_bytes_per_second),
            byte_count: 0,
            last_epoch: None,
        };
        reader.rewind();
        reader
    }

    /// Starts a pass. The previous one must have ended.
    pub fn rewind(&mut self) {
        let create_scan = |(request, snapshot): &(ReadRequest, Option<InputSnapshot>)| Scan {
            request: *request,
            offsets: OffsetVerifier::new(request.from_epoch),
            part_decoder: snapshot.as_ref().map(SnapshotPartDecoder::new),
            position: 0,
        };
        self.scans = self.first_requests.iter().map(create_scan).collect();
    }

    /// Returns the earliest position of an unread batch, or `None` after the last page.
    pub fn get_frontier(&self) -> Option<u64> {
        self.scans.iter().map(|scan| scan.position).min()
    }

    /// Returns the epoch of the batch at `position`, unless that is a part of the snapshot.
    pub fn get_epoch(&self, position: u64) -> Option<Epoch> {
        Some(position.checked_sub(1)? / self.partition_count as u64)
    }

    pub fn is_awaiting(&self, request_id: RequestId) -> bool {
        self.active_index.is_some() && request_id == self.request_id
    }

    /// Requests the next page, or returns when the rate limit allows that.
    pub fn start_read(&mut self, now: Instant, outbox: &mut Outbox) -> Option<Instant> {
        let (index, scan) = (self.scans.iter().enumerate())
            .min_by_key(|(_, scan)| scan.position)
            .filter(|_| self.active_index.is_none())?;
        if let Some(deadline) = self.limiter.get_deadline(now) {
            return Some(deadline);
        }
        self.active_index = Some(index);
        self.request_id.0 = self.request_id.0.wrapping_add(1);
        let uncounted_parts = (scan.part_decoder.as_ref()).and_then(|it| it.get_uncounted_parts());
        let message = LogMessage::Request {
            request_id: self.request_id,
            request: match uncounted_parts {
                Some(selection) => LogRequest::CountParts {
                    partition: scan.request.partition,
                    selection,
                },
                None => LogRequest::Read(scan.request),
            },
        };
        outbox.send(self.log, message);
        None
    }

    /// Returns the position and the payload of each batch in the `reply` to the outstanding read.
    pub fn handle_reply(
        &mut self,
        now: Instant,
        reply: LogReply,
    ) -> Result<Vec<(u64, Bytes)>, Failure> {
        let index = self.active_index.take().expect("a read is outstanding");
        self.failed_read_count = if reply.is_ok() {
            0
        } else {
            self.failed_read_count + 1
        };
        let page = match reply {
            Ok(LogResponse::Page(page)) => page,
            Ok(LogResponse::PartCount(part_count))
                if let Some(decoder) = &mut self.scans[index].part_decoder =>
            {
                decoder.set_expected_count(part_count);
                return Ok(Vec::new());
            }
            Ok(response) => unreachable!("a read was answered with {response:?}"),
            Err(error @ (LogError::Lost(_) | LogError::Invalid(_))) => {
                return Err(Failure::permanent(error));
            }
            Err(_) if self.failed_read_count < MAX_FAILED_READS => return Ok(Vec::new()),
            Err(error) => return Err(Failure::interrupted(error)),
        };
        let (scan, mut payloads) = (&mut self.scans[index], Vec::new());
        for batch in page.batches {
            (scan.offsets.verify_batch(&batch)).map_err(Failure::permanent)?;
            self.limiter.charge_bytes(now, batch.payload.len());
            self.byte_count += batch.payload.len() as u64;
            let payload = match &mut scan.part_decoder {
                Some(decoder) => decoder.decode_part(&batch).map_err(Failure::permanent)?,
                None => {
                    let partition = scan.request.partition as u64;
                    scan.position = 1 + batch.epoch * self.partition_count as u64 + partition;
                    self.last_epoch = self.last_epoch.max(Some(batch.epoch));
                    (batch.kind != BatchKind::SnapshotPart).then_some(batch.payload)
                }
            };
            payloads.extend(payload.map(|payload| (scan.position, payload)));
        }
        scan.request.cursor = page.next_cursor;
        if page.next_cursor.is_none()
            && let Some(decoder) = self.scans.remove(index).part_decoder
        {
            decoder.verify_completeness().map_err(Failure::permanent)?;
        }
        Ok(payloads)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use gyre_fs::SimulatedFileSystem;
    use gyre_protocol::NodeId;
    use gyre_protocol::input::{ReadPage, SavedBatch, encode_snapshot_part};
    use gyre_protocol::testing::{build_cluster, create_context};

    use super::*;

    /// Returns whether a reader of `snapshot` and the later input accepts `responses`.
    fn is_accepted(snapshot: Option<InputSnapshot>, responses: Vec<LogResponse>) -> bool {
        let (cluster, disk) = (
            Arc::new(build_cluster(1, 0, 1)),
            SimulatedFileSystem::new(0),
        );
        let context = create_context(NodeId(0), &cluster, &Arc::default(), &disk);
        let mut reader = LogReader::new(&context, 0..1, snapshot, 9);
        responses.into_iter().all(|response| {
            reader.start_read(Instant::ZERO, &mut Outbox::default());
            reader.handle_reply(Instant::ZERO, Ok(response)).is_ok()
        })
    }

    fn create_last_page(kind: BatchKind, offset: u64) -> LogResponse {
        let batch = SavedBatch {
            epoch: 0,
            offset,
            kind,
            event_count: 0,
            payload: encode_snapshot_part(0, 0, 0, b"edges"),
        };
        LogResponse::Page(ReadPage {
            batches: vec![batch],
            next_cursor: None,
        })
    }

    #[test]
    fn missing_batch_or_part_fails_the_merge() {
        for is_complete in [true, false] {
            let missing_count = u64::from(!is_complete);
            let events = vec![create_last_page(BatchKind::Events, missing_count)];
            assert_eq!(is_accepted(None, events), is_complete);
            let parts = vec![
                LogResponse::PartCount(1 + missing_count as usize),
                create_last_page(BatchKind::SnapshotPart, 0),
            ];
            assert_eq!(
                is_accepted(Some(InputSnapshot::default()), parts),
                is_complete
            );
        }
    }
}
