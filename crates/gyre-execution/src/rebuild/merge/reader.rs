//! Reads one worker's partitions a page at a time, so that no epoch has to fit in memory.

use std::ops::Range;

use bytes::Bytes;
use gyre_protocol::control::InputSnapshot;
use gyre_protocol::input::{
    BatchKind, LogError, LogMessage, LogReply, LogRequest, LogResponse, ReadRequest,
    SnapshotPartDecoder,
};
use gyre_protocol::{Address, Epoch, Instant, Outbox, RateLimiter, RequestId, ServiceContext};

use crate::rebuild::Failure;

/// The consecutive failed reads that end the attempt. A leader change causes fewer.
const MAX_FAILED_READS: u32 = 3;

/// The unread pages of a range of one partition.
struct Scan {
    request: ReadRequest,
    /// Set if the range holds the parts of a snapshot, whose position is 0.
    part_decoder: Option<SnapshotPartDecoder>,
    /// No unread batch has an earlier position.
    position: u64,
}

/// Keeps one read outstanding, for the scan with the earliest position.
pub(super) struct LogReader {
    log: Address,
    partition_count: usize,
    /// The start of each scan, and the id of the snapshot whose parts it selects.
    first_requests: Vec<(ReadRequest, Option<u64>)>,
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
        let part_range = snapshot.map(|snapshot| (snapshot.get_part_epochs(), Some(snapshot.id)));
        let ranges = part_range.into_iter().chain([(event_epochs, None)]);
        let requests = ranges.flat_map(|(epochs, snapshot_id)| {
            partitions.clone().map(move |partition| {
                let request = ReadRequest {
                    partition,
                    from_epoch: *epochs.start(),
                    to_epoch: *epochs.end(),
                    cursor: None,
                };
                (request, snapshot_id)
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
        let create_scan = |&(request, snapshot_id): &(_, Option<u64>)| Scan {
            request,
            part_decoder: snapshot_id.map(SnapshotPartDecoder::new),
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
        let message = LogMessage::Request {
            request_id: self.request_id,
            request: LogRequest::Read(scan.request),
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
            Ok(response) => unreachable!("a read was answered with {response:?}"),
            Err(error @ (LogError::Lost(_) | LogError::Invalid(_))) => {
                return Err(Failure::permanent(error));
            }
            Err(_) if self.failed_read_count < MAX_FAILED_READS => return Ok(Vec::new()),
            Err(error) => return Err(Failure::interrupted(error)),
        };
        let (scan, mut payloads) = (&mut self.scans[index], Vec::new());
        for batch in page.batches {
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
        if page.next_cursor.is_none() {
            self.scans.remove(index);
        }
        Ok(payloads)
    }
}
