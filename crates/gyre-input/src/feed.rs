//! Feeds a partition's sealed epochs to a local worker.

use std::collections::VecDeque;

use gyre_log::Groups;
use gyre_log::partition::{
    PartitionRequest, PartitionState, Partitions, RecordPage, RecordRange, SavedRecord,
};
use gyre_protocol::control::InputSnapshot;
use gyre_protocol::input::{
    BatchKind, InputDelivery, LogError, LogMessage, OffsetVerifier, SavedBatch, SnapshotPartDecoder,
};
use gyre_protocol::{Epoch, Instant};

pub(super) fn count_payload_bytes(page: &RecordPage) -> usize {
    let get_length = |record: &SavedRecord| match record {
        SavedRecord::Batch(batch) => batch.payload.len(),
        SavedRecord::Seal(_) => 0,
    };
    page.records.iter().map(get_length).sum()
}

/// One worker's subscription to one partition.
///
/// It keeps one blocking read outstanding at the partition's leader, which answers as soon as the
/// next seal commits. A read names its position, so any leader can continue it. A node with a follower
/// usually has the epoch earlier, and then abandons that read.
pub(super) struct PartitionFeed {
    subscription_id: u64,
    /// `None` if the worker needs only the seals.
    partition: Option<usize>,
    next_epoch: Epoch,
    through_epoch: Epoch,
    /// The last epoch that is read whatever `byte_counts` add up to.
    required_epoch: Epoch,
    /// The payload bytes of each delivered epoch from `required_epoch` on.
    byte_counts: VecDeque<(Epoch, usize)>,
    /// No read starts before this time.
    pub retry_time: Instant,
    cursor: Option<u64>,
    offsets: OffsetVerifier,
    /// Whether the local replica lacked the batches that the last page omitted.
    is_replica_behind: bool,
    /// The batches of `next_epoch` that have been read so far.
    batches: Vec<SavedBatch>,
    /// Identifies the outstanding read.
    read_id: Option<u64>,
    /// The snapshot that is being read as the input of `next_epoch`.
    snapshot: Option<(InputSnapshot, SnapshotPartDecoder)>,
}

impl PartitionFeed {
    pub fn new(
        subscription_id: u64,
        partition: Option<usize>,
        from_epoch: Epoch,
        through_epoch: Epoch,
        snapshot: Option<InputSnapshot>,
    ) -> Self {
        let first_read_epoch = snapshot.map_or(from_epoch, |it| *it.get_part_epochs().start());
        let create_decoder = |snapshot| {
            let mut decoder = SnapshotPartDecoder::new(&snapshot);
            if partition.is_none() {
                decoder.set_expected_count(0);
            }
            (snapshot, decoder)
        };
        Self {
            subscription_id,
            partition,
            next_epoch: from_epoch,
            through_epoch,
            required_epoch: from_epoch,
            byte_counts: VecDeque::new(),
            retry_time: Instant::ZERO,
            cursor: None,
            offsets: OffsetVerifier::new(first_read_epoch),
            is_replica_behind: false,
            batches: Vec::new(),
            read_id: None,
            snapshot: snapshot.map(create_decoder),
        }
    }

    pub fn extend_credit(&mut self, required_epoch: Epoch, through_epoch: Epoch) {
        self.through_epoch = self.through_epoch.max(through_epoch);
        self.required_epoch = self.required_epoch.max(required_epoch);
        self.byte_counts.retain(|it| it.0 >= required_epoch);
    }

    fn has_credit(&self) -> bool {
        let byte_counts = self.byte_counts.iter().map(|it| it.1);
        self.next_epoch <= self.through_epoch
            && byte_counts.sum::<usize>() < LogMessage::READ_AHEAD_BYTES
    }

    /// Returns the request to send under `read_id`, unless a read is outstanding or credit is used up.
    /// `is_follower` says that this node has a replica of the partition, from which it can take the batches.
    pub fn start_read(&mut self, read_id: u64, is_follower: bool) -> Option<PartitionRequest> {
        if self.read_id.is_some() || !self.has_credit() {
            return None;
        }
        self.read_id = Some(read_id);
        let (from_epoch, to_epoch) = match &self.snapshot {
            Some((_, decoder)) if let Some(selection) = decoder.get_uncounted_parts() => {
                return Some(PartitionRequest::CountParts(selection));
            }
            Some((snapshot, _)) => snapshot.get_part_epochs().into_inner(),
            None => (self.next_epoch, self.through_epoch),
        };
        Some(PartitionRequest::Read(RecordRange {
            from_epoch,
            to_epoch,
            cursor: self.cursor,
            is_blocking: true,
            is_raw: false,
            omits_batches: self.partition.is_none()
                || is_follower
                    && self.cursor.is_some()
                    && !std::mem::take(&mut self.is_replica_behind),
        }))
    }

    /// Returns the next page if the local replica has it, and then abandons the outstanding read.
    ///
    /// Only a leader can tell that a log has lost input, so the first page comes from the leader.
    pub fn read_local_page<Ticket>(
        &mut self,
        partitions: &Partitions<Ticket>,
    ) -> Option<RecordPage> {
        if self.cursor.is_none() || self.snapshot.is_some() || !self.has_credit() {
            return None;
        }
        let range = RecordRange {
            from_epoch: self.next_epoch,
            to_epoch: self.through_epoch,
            cursor: self.cursor,
            is_blocking: false,
            is_raw: false,
            omits_batches: false,
        };
        let page = partitions.read_sealed_page(self.partition?, range)?;
        (self.read_id, self.is_replica_behind) = (None, false);
        Some(page)
    }

    /// Ends the outstanding read, and returns whether it is `read_id`.
    pub fn finish_read(&mut self, read_id: u64) -> bool {
        self.read_id.take_if(|id| *id == read_id).is_some()
    }

    /// Records that the partition has committed `part_count` parts of the snapshot.
    pub fn record_part_count(&mut self, part_count: usize) {
        if let Some((_, decoder)) = &mut self.snapshot {
            decoder.set_expected_count(part_count);
        }
    }

    /// Adds the needed batches that `page` omits, and returns whether that was possible. Otherwise the next
    /// read repeats the page with its batches.
    pub fn restore_batches(
        &mut self,
        page: &mut RecordPage,
        groups: &Groups<PartitionState>,
    ) -> bool {
        self.is_replica_behind = (self.partition.zip(self.cursor))
            .is_some_and(|(partition, cursor)| !page.restore_batches(groups, partition, cursor));
        !self.is_replica_behind
    }

    /// Returns the epochs that `page` completes.
    ///
    /// # Errors
    ///
    /// Returns [`LogError::Invalid`] if a batch or a part of the snapshot is missing, or a part cannot be
    /// decoded.
    pub fn consume_page(&mut self, page: RecordPage) -> Result<Vec<InputDelivery>, LogError> {
        self.cursor = page.cursor;
        let mut deliveries = Vec::new();
        for record in page.records {
            if let (SavedRecord::Batch(batch), Some(_)) = (&record, self.partition) {
                (self.offsets.verify_batch(batch)).map_err(LogError::Invalid)?;
            }
            match (record, &mut self.snapshot) {
                (SavedRecord::Batch(_), _) if self.partition.is_none() => {}
                (SavedRecord::Batch(batch), Some((_, decoder))) => {
                    if let Some(payload) = decoder.decode_part(&batch).map_err(LogError::Invalid)? {
                        self.batches.push(SavedBatch { payload, ..batch });
                    }
                }
                (SavedRecord::Seal(seal), Some((snapshot, decoder))) => {
                    if seal.epoch == *snapshot.get_part_epochs().end() {
                        decoder.verify_completeness().map_err(LogError::Invalid)?;
                        (self.snapshot, self.cursor) = (None, None);
                        self.offsets = OffsetVerifier::new(self.next_epoch + 1);
                        return Ok(vec![self.finish_epoch(false)]);
                    }
                }
                (SavedRecord::Batch(batch), None) if batch.kind == BatchKind::SnapshotPart => {}
                (SavedRecord::Batch(batch), None) => self.batches.push(batch),
                (SavedRecord::Seal(seal), None) => {
                    assert_eq!(
                        seal.epoch, self.next_epoch,
                        "a seal's epoch must be the next_epoch"
                    );
                    deliveries.push(self.finish_epoch(seal.checkpoint));
                }
            }
        }
        Ok(deliveries)
    }

    fn finish_epoch(&mut self, checkpoint: bool) -> InputDelivery {
        let epoch = self.next_epoch;
        self.next_epoch += 1;
        let delivery = InputDelivery {
            subscription_id: self.subscription_id,
            partition: self.partition,
            epoch,
            checkpoint,
            batches: std::mem::take(&mut self.batches),
        };
        if epoch >= self.required_epoch {
            (self.byte_counts).push_back((epoch, delivery.count_payload_bytes()));
        }
        delivery
    }
}

#[cfg(test)]
mod tests {
    use gyre_log::partition::Seal;
    use gyre_protocol::input::encode_snapshot_part;

    use super::*;

    fn create_batch(epoch: Epoch, offset: u64, byte_count: usize) -> SavedBatch {
        SavedBatch {
            kind: BatchKind::Events,
            epoch,
            offset,
            event_count: 1,
            payload: vec![0; byte_count].into(),
        }
    }

    /// Returns a page with `batches` and the seal of `epoch`.
    fn create_page(epoch: Epoch, batches: impl IntoIterator<Item = SavedBatch>) -> RecordPage {
        let seal = SavedRecord::Seal(Seal {
            epoch,
            sealed_at: 0,
            checkpoint: false,
        });
        RecordPage {
            records: Vec::from_iter(batches.into_iter().map(SavedRecord::Batch).chain([seal])),
            ..RecordPage::default()
        }
    }

    /// Answers each read of `feed` with one epoch of `byte_count` bytes, and returns their number.
    fn count_reads(feed: &mut PartitionFeed, byte_count: usize) -> usize {
        let answer_read = || {
            let PartitionRequest::Read(range) = feed.start_read(0, false)? else {
                panic!("expected a read");
            };
            let epoch = range.from_epoch;
            feed.finish_read(0);
            let page = create_page(epoch, [create_batch(epoch, epoch, byte_count)]);
            Some(feed.consume_page(page).unwrap())
        };
        std::iter::from_fn(answer_read).count()
    }

    #[test]
    fn epoch_after_a_missing_batch_is_not_delivered() {
        let mut feed = PartitionFeed::new(0, Some(0), 4, 31, None);
        let mut consume_epoch = |epoch, offsets: [u64; 2]| {
            let batches = offsets.map(|offset| create_batch(epoch, offset, 1));
            feed.consume_page(create_page(epoch, batches))
        };
        assert_eq!(consume_epoch(4, [7, 8]).unwrap().len(), 1);
        let message = consume_epoch(5, [10, 11]).unwrap_err().to_string();
        assert!(message.ends_with("offset 10 instead of 9"), "{message}");
    }

    #[test]
    fn snapshot_is_delivered_only_with_all_committed_parts() {
        let snapshot = InputSnapshot {
            next_epoch: 5,
            first_part_epoch: 8,
            last_part_epoch: 8,
            part_count: 2,
            ..InputSnapshot::default()
        };
        for (indexes, is_complete) in [([0, 1], true), ([0, 0], false)] {
            let mut feed = PartitionFeed::new(0, Some(0), 4, 31, Some(snapshot));
            let request = feed.start_read(0, false);
            assert!(matches!(request, Some(PartitionRequest::CountParts(_))));
            feed.record_part_count(2);
            let parts = indexes.map(|index| SavedBatch {
                kind: BatchKind::SnapshotPart,
                event_count: 0,
                payload: encode_snapshot_part(snapshot.id, 0, index, b"edges"),
                ..create_batch(8, 3, 0)
            });
            let result = feed.consume_page(create_page(8, parts));
            assert_eq!(result.is_ok(), is_complete, "{result:?}");
        }
    }

    #[test]
    fn large_epochs_are_read_only_as_the_worker_requires_them() {
        let max_bytes = LogMessage::READ_AHEAD_BYTES;
        let mut feed = PartitionFeed::new(0, Some(0), 0, 31, None);
        assert_eq!(count_reads(&mut feed, 2 * max_bytes), 1);
        feed.extend_credit(1, 31);
        assert_eq!(count_reads(&mut feed, max_bytes / 4), 4);
        feed.extend_credit(3, 31);
        assert_eq!(count_reads(&mut feed, max_bytes / 4), 2);
        feed.extend_credit(7, 31);
        assert_eq!(count_reads(&mut feed, 100), 25);
    }
}
