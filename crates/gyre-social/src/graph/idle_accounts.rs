//! The accounts that have no edge and are no seed, until they lose their indexes.

use std::collections::VecDeque;

use gyre_dataflow::{
    DecodeError, Epoch, HISTORY_EPOCHS, MAX_EPOCHS_IN_FLIGHT, StateMap, TableDelta, codec,
};

use crate::state::LargeArray;

/// The number of epochs without an edge or an event after which an account loses its index.
///
/// By then no query can see the account's edges, and every operator has long finished the epoch
/// that removed them, so the decision does not depend on timing.
const IDLE_EPOCHS: Epoch = 2 * HISTORY_EPOCHS;
const _: () = assert!(IDLE_EPOCHS > HISTORY_EPOCHS + 2 * MAX_EPOCHS_IN_FLIGHT as Epoch);

/// An account expires only if no event follows the one that left it idle. A later event has either
/// been applied, which updates `epochs`, or is so recent that it has cleared the account's bit.
#[derive(Debug, Default)]
pub(super) struct IdleAccounts {
    /// The epoch of each account's last applied event.
    epochs: StateMap<u32, Epoch>,
    /// The entries of `epochs`, and some superseded ones, oldest epoch first.
    queue: VecDeque<(Epoch, u32)>,
    /// One bit per index, which is cleared when an event is resolved.
    unreferenced_bits: LargeArray<u64>,
}

impl IdleAccounts {
    /// Records that an event of the account at `index` has been resolved.
    #[inline]
    pub fn record_reference(&mut self, index: u32) {
        if let Some(word) = self.unreferenced_bits.get_mut(index as usize / 64) {
            *word &= !(1 << (index % 64));
        }
    }

    /// Records whether the events of `epoch` have left the account at `index` idle.
    pub fn set_idle(&mut self, index: u32, epoch: Epoch, is_idle: bool) {
        if !is_idle {
            self.epochs.remove(&index);
        } else if self.epochs.insert(index, epoch) != Some(epoch) {
            self.enqueue_account(epoch, index);
        }
        if self.queue.len() > 2 * self.epochs.len() {
            self.queue
                .retain(|(epoch, index)| self.epochs.get(index) == Some(epoch));
        }
    }

    fn enqueue_account(&mut self, epoch: Epoch, index: u32) {
        // Doubling the capacity could exceed the memory limit.
        if self.queue.len() == self.queue.capacity() {
            self.queue.reserve_exact(self.queue.len() / 8 + 16);
        }
        self.queue.push_back((epoch, index));
        self.unreferenced_bits.grow_to(index as usize / 64 + 1);
        self.unreferenced_bits[index as usize / 64] |= 1 << (index % 64);
    }

    /// Returns the next index that has expired by `epoch`. After a restore, it may be released already.
    pub fn pop_expired(&mut self, epoch: Epoch) -> Option<u32> {
        loop {
            let (idle_epoch, index) = self
                .queue
                .pop_front_if(|entry| entry.0 + IDLE_EPOCHS <= epoch)?;
            let is_unreferenced =
                self.unreferenced_bits[index as usize / 64] >> (index % 64) & 1 == 1;
            if self.queue.len() < self.queue.capacity() / 4 {
                self.queue.shrink_to(2 * self.queue.len());
            }
            if is_unreferenced && self.epochs.get(&index) == Some(&idle_epoch) {
                return Some(index);
            }
        }
    }

    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        self.epochs.checkpoint(table);
    }

    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.enqueue_account(codec::decode(value)?, codec::decode(key)?);
        self.epochs.restore(key, value)
    }

    pub fn finish_restore(&mut self) {
        self.queue.make_contiguous().sort_unstable();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn account_expires_only_without_a_later_resolved_or_applied_event() {
        let mut accounts = IdleAccounts::default();
        // The event of epoch 6 for index 1 is resolved before epoch 5 is applied.
        accounts.record_reference(1);
        (0..4).for_each(|index| accounts.set_idle(index, 5, true));
        accounts.set_idle(1, 6, false);
        accounts.set_idle(2, 7, true);
        accounts.record_reference(3);
        let expired = [4, 5, 6, 7, 8].map(|epoch| accounts.pop_expired(epoch + IDLE_EPOCHS));
        assert_eq!(expired, [None, Some(0), None, Some(2), None]);
    }
}
