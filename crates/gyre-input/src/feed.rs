//! Feeds a partition's sealed epochs to a local worker.

use std::collections::VecDeque;

use gyre_log::Groups;
use gyre_log::partition::{PartitionState, RecordPage, RecordRange, SavedRecord};
use gyre_protocol::control::InputSnapshot;
use gyre_protocol::input::{
    BatchKind, InputDelivery, LogError, LogMessage, SavedBatch, SnapshotPartDecoder,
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
/// next seal commits. A read names its position, so any leader can continue it.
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
        Self {
            subscription_id,
            partition,
            next_epoch: from_epoch,
            through_epoch,
            required_epoch: from_epoch,
            byte_counts: VecDeque::new(),
            retry_time: Instant::ZERO,
            cursor: None,
            is_replica_behind: false,
            batches: Vec::new(),
            read_id: None,
            snapshot: snapshot.map(|it| (it, SnapshotPartDecoder::new(it.id))),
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

    /// Returns the range to read under `read_id`, unless a read is outstanding or credit is used up.
    /// `is_follower` says that this node has a replica of the partition, from which it can take the batches.
    pub fn start_read(&mut self, read_id: u64, is_follower: bool) -> Option<RecordRange> {
        if self.read_id.is_some() || !self.has_credit() {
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
            omits_batches: self.partition.is_none()
                || is_follower
                    && self.cursor.is_some()
                    && !std::mem::take(&mut self.is_replica_behind),
        })
    }

    /// Ends the outstanding read, and returns whether it is `read_id`.
    pub fn finish_read(&mut self, read_id: u64) -> bool {
        self.read_id.take_if(|id| *id == read_id).is_some()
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

    use super::*;

    /// Answers each read of `feed` with one epoch of `byte_count` bytes, and returns their number.
    fn count_reads(feed: &mut PartitionFeed, byte_count: usize) -> usize {
        let answer_read = || {
            let epoch = feed.start_read(0, false)?.from_epoch;
            let batch = SavedBatch {
                kind: Default::default(),
                epoch,
                offset: epoch,
                event_count: 1,
                payload: vec![0; byte_count].into(),
            };
            let seal = Seal {
                epoch,
                sealed_at: 0,
                checkpoint: false,
            };
            let page = RecordPage {
                records: vec![SavedRecord::Batch(batch), SavedRecord::Seal(seal)],
                ..RecordPage::default()
            };
            feed.finish_read(0);
            Some(feed.consume_page(page).unwrap())
        };
        std::iter::from_fn(answer_read).count()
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
