//! Decides which sent batches an instance keeps, and where.
//!
//! A worker keeps every batch after the committed checkpoint, so that it never has to roll back for
//! a restored neighbor. What the disk has no space for stays in memory, and the controller refuses
//! input before both are full. Only the workers of a rebuild, which are never restored, discard batches.

use std::collections::BTreeMap;
use std::io;

use gyre_dataflow::Epoch;
use gyre_protocol::execution::RoundPosition;

use super::batch_log::BatchLog;

/// The retained batches of one instance.
pub struct BatchRetention {
    pub log: BatchLog,
    is_transient: bool,
    /// The last batch that was discarded, by receiver. Each link numbers its own batches, so the
    /// positions of different receivers are not comparable.
    last_discarded_positions: BTreeMap<usize, RoundPosition>,
}

impl BatchRetention {
    /// Retains batches in `log` until they are released.
    pub fn new(log: BatchLog) -> Self {
        Self {
            log,
            is_transient: false,
            last_discarded_positions: BTreeMap::new(),
        }
    }

    /// Keeps batches in `log` only until they are consumed, for workers that are never restored.
    pub fn new_transient(log: BatchLog) -> Self {
        Self {
            is_transient: true,
            ..Self::new(log)
        }
    }

    /// Returns whether consumed batches are discarded.
    pub fn is_transient(&self) -> bool {
        self.is_transient
    }

    /// Returns whether the batch for `receiver` at `position` was discarded.
    pub fn has_discarded(&self, receiver: usize, position: RoundPosition) -> bool {
        (self.last_discarded_positions.get(&receiver)).is_some_and(|&last| position <= last)
    }

    /// Removes the batches up to and including `epoch`, which is a committed checkpoint.
    pub fn release_through(&mut self, epoch: Epoch) -> io::Result<()> {
        let end = RoundPosition::start_of(epoch + 1);
        self.log.remove_before(|_| end).map(drop)
    }

    /// Discards each receiver's batches before `get_first_needed`, if the retention is transient.
    pub fn discard_consumed_batches(
        &mut self,
        get_first_needed: impl Fn(usize) -> RoundPosition,
    ) -> io::Result<()> {
        if self.is_transient {
            (self.last_discarded_positions).extend(self.log.remove_before(get_first_needed)?);
        }
        Ok(())
    }
}
