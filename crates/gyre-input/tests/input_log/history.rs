//! Checks what workers read against what clients were told.

use std::collections::BTreeMap;

use bytes::Bytes;
use gyre_protocol::Epoch;
use gyre_protocol::input::{InputDelivery, Receipt};

/// Every batch in a test has a different payload, which identifies it.
pub struct History {
    /// By partition and epoch.
    epochs: Vec<Vec<InputDelivery>>,
    next_offsets: Vec<u64>,
    saved_batches: BTreeMap<Bytes, Receipt>,
}

impl History {
    pub fn new(partition_count: usize) -> Self {
        Self {
            epochs: vec![Vec::new(); partition_count],
            next_offsets: vec![0; partition_count],
            saved_batches: BTreeMap::new(),
        }
    }

    pub fn record_delivery(&mut self, partition: usize, mut delivery: InputDelivery) {
        delivery.subscription_id = 0;
        let epochs = &mut self.epochs[partition];
        if let Some(earlier) = epochs.get(delivery.epoch as usize) {
            return assert!(
                *earlier == delivery,
                "violation: partition {partition} changed epoch {}",
                delivery.epoch
            );
        }
        for batch in &delivery.batches {
            let next_offset = &mut self.next_offsets[partition];
            assert_eq!(
                (batch.epoch, batch.offset),
                (delivery.epoch, *next_offset),
                "violation: misplaced batch"
            );
            *next_offset += u64::from(batch.event_count);
            let receipt = Receipt {
                epoch: batch.epoch,
                partition,
                offset: batch.offset,
                event_count: batch.event_count,
            };
            let duplicate = self.saved_batches.insert(batch.payload.clone(), receipt);
            assert_eq!(
                duplicate, None,
                "violation: a batch is saved again at {receipt:?}"
            );
        }
        epochs.push(delivery);
    }

    pub fn count_epochs(&self, partition: usize) -> u64 {
        self.epochs[partition].len() as u64
    }

    /// Returns the number of epochs that every partition has delivered.
    pub fn count_complete_epochs(&self) -> u64 {
        self.epochs.iter().map(Vec::len).min().unwrap_or(0) as u64
    }

    pub fn get_delivery(&self, partition: usize, epoch: Epoch) -> &InputDelivery {
        &self.epochs[partition][epoch as usize]
    }

    pub fn find_batch(&self, payload: &Bytes) -> Option<Receipt> {
        self.saved_batches.get(payload).copied()
    }
}
