//! Feeds a partition's sealed epochs to a local worker.

use gyre_log::partition::{RecordPage, RecordRange, SavedRecord};
use gyre_service::Epoch;
use gyre_service::control::InputSnapshot;
use gyre_service::input::{InputDelivery, LogError, SavedBatch, SnapshotPartDecoder};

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
/// next seal commits. A read names its position, so any leader can continue it.
pub(super) struct PartitionFeed {
    subscription_id: u64,
    /// `None` if the worker needs only the seals.
    partition: Option<usize>,
    next_epoch: Epoch,
    through_epoch: Epoch,
    cursor: Option<u64>,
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
        Self {
            subscription_id,
            partition,
            next_epoch: from_epoch,
            through_epoch,
            cursor: None,
            batches: Vec::new(),
            read_id: None,
            snapshot: snapshot.map(|it| (it, SnapshotPartDecoder::new(it.id))),
        }
    }

    pub fn extend_credit(&mut self, through_epoch: Epoch) {
        self.through_epoch = self.through_epoch.max(through_epoch);
    }

    /// Returns the range to read under `read_id`, unless a read is outstanding or credit is used up.
    pub fn start_read(&mut self, read_id: u64) -> Option<RecordRange> {
        if self.read_id.is_some() || self.next_epoch > self.through_epoch {
            return None;
        }
        self.read_id = Some(read_id);
        let (from_epoch, to_epoch) = match &self.snapshot {
            Some((snapshot, _)) => snapshot.get_part_epochs().into_inner(),
            None => (self.next_epoch, self.through_epoch),
        };
        Some(RecordRange {
            from_epoch,
            to_epoch,
            cursor: self.cursor,
            is_blocking: true,
            is_raw: false,
        })
    }

    /// Ends the outstanding read, and returns whether it is `read_id`.
    pub fn finish_read(&mut self, read_id: u64) -> bool {
        self.read_id.take_if(|id| *id == read_id).is_some()
    }

    /// Returns the epochs that `page` completes.
    ///
    /// # Errors
    ///
    /// Returns [`LogError::Invalid`] if a part of the snapshot cannot be decoded.
    pub fn consume_page(&mut self, page: RecordPage) -> Result<Vec<InputDelivery>, LogError> {
        self.cursor = page.cursor;
        let mut deliveries = Vec::new();
        for record in page.records {
            match (record, &mut self.snapshot) {
                (SavedRecord::Batch(_), _) if self.partition.is_none() => {}
                (SavedRecord::Batch(batch), Some((_, decoder))) => {
                    if let Some(payload) = decoder.decode_part(&batch).map_err(LogError::Invalid)? {
                        self.batches.push(SavedBatch { payload, ..batch });
                    }
                }
                (SavedRecord::Seal(seal), Some((snapshot, _))) => {
                    if seal.epoch == *snapshot.get_part_epochs().end() {
                        (self.snapshot, self.cursor) = (None, None);
                        return Ok(vec![self.finish_epoch(false)]);
                    }
                }
                (SavedRecord::Batch(batch), None) if batch.is_snapshot_part() => {}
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
        InputDelivery {
            subscription_id: self.subscription_id,
            partition: self.partition,
            epoch,
            checkpoint,
            batches: std::mem::take(&mut self.batches),
        }
    }
}
