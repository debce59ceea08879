//! Reads one partition a page at a time, so that no epoch has to fit in memory.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytes::Bytes;
use gyre_protocol::Epoch;
use gyre_protocol::control::InputSnapshot;
use gyre_protocol::input::{
    BatchKind, LogError, LogReply, LogRequest, LogResponse, OffsetVerifier, ReadRequest,
    SnapshotPartDecoder,
};

use crate::rebuild::Failure;

/// The consecutive failed reads that end the attempt. A leader change causes fewer.
const MAX_FAILED_READS: u32 = 3;

/// The unread pages of a range of epochs.
struct Scan {
    request: ReadRequest,
    offsets: OffsetVerifier,
    /// Set if the range holds the parts of a snapshot.
    part_decoder: Option<SnapshotPartDecoder>,
}

/// Yields the parts of a snapshot and then the later events. Every reader of a partition yields the same
/// sequence.
pub(super) struct PartitionReader {
    scans: VecDeque<Scan>,
    failed_read_count: u32,
}

/// The result of one read.
#[derive(Default)]
pub(super) struct Page {
    /// Each payload with its epoch, which is `None` for a part of the snapshot.
    pub payloads: Vec<(Option<Epoch>, Bytes)>,
    /// The bytes that were read, including those of skipped batches.
    pub byte_count: usize,
}

impl PartitionReader {
    /// Creates a reader of `snapshot` and of the events in `event_epochs`, as far as they are in `partition`.
    pub fn new(
        partition: usize,
        snapshot: Option<InputSnapshot>,
        event_epochs: RangeInclusive<Epoch>,
    ) -> Self {
        let part_range = snapshot.map(|snapshot| (snapshot.get_part_epochs(), Some(snapshot)));
        let event_range = (!event_epochs.is_empty()).then_some((event_epochs, None));
        let scans = (part_range.into_iter().chain(event_range)).map(|(epochs, snapshot)| Scan {
            request: ReadRequest {
                partition,
                from_epoch: *epochs.start(),
                to_epoch: *epochs.end(),
                cursor: None,
            },
            offsets: OffsetVerifier::new(*epochs.start()),
            part_decoder: snapshot.as_ref().map(SnapshotPartDecoder::new),
        });
        Self {
            scans: scans.collect(),
            failed_read_count: 0,
        }
    }

    /// Returns the next request to the log, or `None` after the last page.
    pub fn get_request(&self) -> Option<LogRequest> {
        let scan = self.scans.front()?;
        let decoder = scan.part_decoder.as_ref();
        Some(
            match decoder.and_then(SnapshotPartDecoder::get_uncounted_parts) {
                Some(selection) => LogRequest::CountParts {
                    partition: scan.request.partition,
                    selection,
                },
                None => LogRequest::Read(scan.request),
            },
        )
    }

    /// Consumes the `reply` to [`Self::get_request`].
    pub fn handle_reply(&mut self, reply: LogReply) -> Result<Page, Failure> {
        let scan = self.scans.front_mut().expect("a read is outstanding");
        self.failed_read_count = match reply {
            Ok(_) => 0,
            Err(_) => self.failed_read_count + 1,
        };
        let mut result = Page::default();
        let page = match reply {
            Ok(LogResponse::Page(page)) => page,
            Ok(LogResponse::PartCount(part_count))
                if let Some(decoder) = &mut scan.part_decoder =>
            {
                decoder.set_expected_count(part_count);
                return Ok(result);
            }
            Ok(response) => unreachable!("a read was answered with {response:?}"),
            Err(error @ (LogError::Lost(_) | LogError::Invalid(_))) => {
                return Err(Failure::permanent(error));
            }
            Err(_) if self.failed_read_count < MAX_FAILED_READS => return Ok(result),
            Err(error) => return Err(Failure::interrupted(error)),
        };
        for batch in page.batches {
            (scan.offsets.verify_batch(&batch)).map_err(Failure::permanent)?;
            result.byte_count += batch.payload.len();
            result.payloads.extend(match &mut scan.part_decoder {
                Some(decoder) => (decoder.decode_part(&batch).map_err(Failure::permanent)?)
                    .map(|payload| (None, payload)),
                None => (batch.kind != BatchKind::SnapshotPart)
                    .then_some((Some(batch.epoch), batch.payload)),
            });
        }
        scan.request.cursor = page.next_cursor;
        if let Some(scan) = self.scans.pop_front_if(|_| page.next_cursor.is_none())
            && let Some(decoder) = scan.part_decoder
        {
            decoder.verify_completeness().map_err(Failure::permanent)?;
        }
        Ok(result)
    }
}

#[cfg(test)]
mod tests {
    use gyre_protocol::input::{ReadPage, SavedBatch, encode_snapshot_part};

    use super::*;

    /// Returns whether a reader of `snapshot` and the later input accepts `responses`.
    fn is_accepted(snapshot: Option<InputSnapshot>, responses: Vec<LogResponse>) -> bool {
        let mut reader = PartitionReader::new(0, snapshot, 0..=9);
        (responses.into_iter()).all(|response| reader.handle_reply(Ok(response)).is_ok())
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
