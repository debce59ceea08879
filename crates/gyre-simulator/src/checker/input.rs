//! Compares what clients sent and were told with what the input log delivered.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use gyre_dataflow::Epoch;
use gyre_protocol::input::{Receipt, SavedBatch};

use crate::Violation;

/// Identifies a batch that a client has created.
pub type BatchId = usize;

struct SentBatch {
    /// The batch that must apply before this one.
    predecessor: Option<BatchId>,
    /// The last epoch that a seal request had returned before the batch was first sent.
    sealed_epoch: Option<Epoch>,
    receipt: Option<Receipt>,
    is_refused: bool,
    /// Where the log has delivered the batch.
    position: Option<Receipt>,
}

/// The history of the input log.
#[derive(Default)]
pub struct InputHistory {
    batches: Vec<SentBatch>,
    ids_by_payload: HashMap<Bytes, BatchId>,
    /// The delivered epochs of each partition, from epoch 0.
    partitions: Vec<Vec<Vec<SavedBatch>>>,
    /// Acknowledged batches whose epoch has not been delivered, by partition and epoch.
    undelivered: BTreeMap<(usize, Epoch), Vec<BatchId>>,
    last_receipt_epoch: Option<Epoch>,
    last_sealed_epoch: Option<Epoch>,
}

impl InputHistory {
    pub fn new(partition_count: usize) -> Self {
        Self {
            partitions: vec![Vec::new(); partition_count],
            ..Self::default()
        }
    }

    /// Records a batch with a unique `payload` that must apply after `predecessor`.
    pub fn add_batch(&mut self, payload: Bytes, predecessor: Option<BatchId>) -> BatchId {
        let id = self.batches.len();
        assert!(
            self.ids_by_payload.insert(payload, id).is_none(),
            "payloads must be unique"
        );
        let sealed_epoch = self.last_sealed_epoch;
        self.batches.push(SentBatch {
            predecessor,
            sealed_epoch,
            receipt: None,
            is_refused: false,
            position: None,
        });
        id
    }

    /// Records that the batch was acknowledged, possibly not for the first time.
    pub fn record_receipt(&mut self, id: BatchId, receipt: Receipt) -> Result<(), Violation> {
        let batch = &mut self.batches[id];
        if let Some(previous) = batch
            .receipt
            .replace(receipt)
            .filter(|other| *other != receipt)
        {
            return Err(Violation::LostInput(format!(
                "batch {id} got {previous:?}, then {receipt:?}"
            )));
        }
        if Some(receipt.epoch) <= batch.sealed_epoch {
            return Err(Violation::WrongInput(format!(
                "batch {id} got {receipt:?} after that epoch's seal"
            )));
        }
        self.last_receipt_epoch = self.last_receipt_epoch.max(Some(receipt.epoch));
        if self.get_epoch(receipt.partition, receipt.epoch).is_some() {
            return self.check_receipt(id);
        }
        self.undelivered
            .entry((receipt.partition, receipt.epoch))
            .or_default()
            .push(id);
        Ok(())
    }

    /// Records that the only attempt to save the batch was answered with "nothing was saved".
    pub fn record_refusal(&mut self, id: BatchId) -> Result<(), Violation> {
        self.batches[id].is_refused = true;
        self.check_refusal(id)
    }

    /// Records a seal that was requested when [`Self::last_receipt_epoch`] was `receipt_epoch`.
    pub fn record_seal(
        &mut self,
        receipt_epoch: Option<Epoch>,
        epoch: Epoch,
    ) -> Result<(), Violation> {
        if Some(epoch) < receipt_epoch {
            return Err(Violation::WrongInput(format!(
                "a seal returned epoch {epoch} after a receipt of epoch {receipt_epoch:?}"
            )));
        }
        self.last_sealed_epoch = self.last_sealed_epoch.max(Some(epoch));
        Ok(())
    }

    /// Records that the log delivered `batches` as `epoch` of `partition` to some worker instance.
    pub fn record_delivery(
        &mut self,
        partition: usize,
        epoch: Epoch,
        batches: &[SavedBatch],
    ) -> Result<(), Violation> {
        match self.get_epoch(partition, epoch) {
            Some(expected) if expected == batches => return Ok(()),
            Some(_) => {
                return Err(Violation::LostInput(format!(
                    "epoch {epoch} of partition {partition} changed"
                )));
            }
            None if epoch > self.partitions[partition].len() as Epoch => {
                return Err(Violation::LostInput(format!(
                    "partition {partition} skipped to epoch {epoch}"
                )));
            }
            None => {}
        }
        let last_batch = self.list_batches(partition).next_back();
        let mut offset = last_batch.map_or(0, |batch| batch.offset + u64::from(batch.event_count));
        for batch in batches {
            let position = Receipt {
                epoch,
                partition,
                offset,
                event_count: batch.event_count,
            };
            self.record_position(batch, position)?;
            offset += u64::from(batch.event_count);
        }
        self.partitions[partition].push(batches.to_vec());
        let acknowledged = self
            .undelivered
            .remove(&(partition, epoch))
            .unwrap_or_default();
        acknowledged
            .into_iter()
            .try_for_each(|id| self.check_receipt(id))
    }

    /// Checks that every delivered batch applies after its predecessor.
    pub fn check_order(&self) -> Result<(), Violation> {
        let get_key = |position: Receipt| (position.epoch, position.partition, position.offset);
        for (id, batch) in self.batches.iter().enumerate() {
            let (Some(position), Some(predecessor)) = (batch.position, batch.predecessor) else {
                continue;
            };
            let earlier = self.batches[predecessor].receipt;
            if earlier.is_none_or(|earlier| get_key(earlier) >= get_key(position)) {
                return Err(Violation::WrongInput(format!(
                    "batch {id} at {position:?} must follow batch {predecessor} at {earlier:?}"
                )));
            }
        }
        Ok(())
    }

    /// Returns the highest epoch of any receipt.
    pub fn last_receipt_epoch(&self) -> Option<Epoch> {
        self.last_receipt_epoch
    }

    /// Returns the number of acknowledged batches.
    pub fn count_receipts(&self) -> usize {
        self.batches
            .iter()
            .filter(|batch| batch.receipt.is_some())
            .count()
    }

    /// Returns the batches of `epoch` in `partition`, if the log has delivered it.
    pub fn get_epoch(&self, partition: usize, epoch: Epoch) -> Option<&[SavedBatch]> {
        self.partitions[partition]
            .get(epoch as usize)
            .map(Vec::as_slice)
    }

    /// Returns the delivered batches of `partition`, in order.
    pub fn list_batches(&self, partition: usize) -> impl DoubleEndedIterator<Item = &SavedBatch> {
        self.partitions[partition].iter().flatten()
    }

    fn record_position(&mut self, batch: &SavedBatch, position: Receipt) -> Result<(), Violation> {
        let Some(&id) = self.ids_by_payload.get(&batch.payload) else {
            return Err(Violation::WrongInput(format!(
                "no client sent the batch at {position:?}"
            )));
        };
        if (batch.epoch, batch.offset) != (position.epoch, position.offset) {
            return Err(Violation::WrongInput(format!(
                "{batch:?} was delivered at {position:?}"
            )));
        }
        if let Some(previous) = self.batches[id].position.replace(position) {
            return Err(Violation::WrongInput(format!(
                "batch {id} is at {previous:?} and {position:?}"
            )));
        }
        self.check_refusal(id)
    }

    fn check_refusal(&self, id: BatchId) -> Result<(), Violation> {
        match self.batches[id] {
            SentBatch {
                is_refused: true,
                position: Some(position),
                ..
            } => Err(Violation::WrongInput(format!(
                "batch {id} was refused but is at {position:?}"
            ))),
            _ => Ok(()),
        }
    }

    fn check_receipt(&self, id: BatchId) -> Result<(), Violation> {
        let SentBatch {
            receipt, position, ..
        } = &self.batches[id];
        if receipt == position {
            return Ok(());
        }
        Err(Violation::LostInput(format!(
            "batch {id} got {receipt:?}, but is at {position:?}"
        )))
    }
}
