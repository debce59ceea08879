//! Feeds a partition's sealed epochs to a local worker.

use gyre_log::partition::{RecordPage, RecordRange, SavedRecord};

use super::{InputDelivery, SavedBatch};
use crate::Epoch;

/// One worker's subscription.
///
/// It keeps one blocking read outstanding at the partition's leader, which answers as soon as the
/// next seal commits. A read names its position, so any leader can continue it.
pub(super) struct Feed {
    subscription_id: u64,
    next_epoch: Epoch,
    through_epoch: Epoch,
    cursor: Option<u64>,
    /// The batches of `next_epoch` that have been read so far.
    batches: Vec<SavedBatch>,
    /// Identifies the outstanding read.
    read_id: Option<u64>,
}

impl Feed {
    pub fn new(subscription_id: u64, from_epoch: Epoch, through_epoch: Epoch) -> Self {
        Self {
            subscription_id,
            next_epoch: from_epoch,
            through_epoch,
            cursor: None,
            batches: Vec::new(),
            read_id: None,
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
        Some(RecordRange {
            from_epoch: self.next_epoch,
            to_epoch: self.through_epoch,
            cursor: self.cursor,
            is_blocking: true,
        })
    }

    /// Ends the outstanding read, and returns whether it is `read_id`.
    pub fn finish_read(&mut self, read_id: u64) -> bool {
        self.read_id.take_if(|id| *id == read_id).is_some()
    }

    /// Returns the epochs that `page` completes.
    pub fn consume_page(&mut self, page: RecordPage) -> Vec<InputDelivery> {
        self.cursor = page.cursor;
        let mut deliveries = Vec::new();
        for record in page.records {
            match record {
                SavedRecord::Batch(batch) if batch.is_snapshot_part() => {}
                SavedRecord::Batch(batch) => self.batches.push(batch),
                SavedRecord::Seal(seal) => {
                    assert_eq!(
                        seal.epoch, self.next_epoch,
                        "a seal's epoch must be the next_epoch"
                    );
                    self.next_epoch += 1;
                    deliveries.push(InputDelivery {
                        subscription_id: self.subscription_id,
                        epoch: seal.epoch,
                        checkpoint: seal.checkpoint,
                        batches: std::mem::take(&mut self.batches),
                    });
                }
            }
        }
        deliveries
    }
}
