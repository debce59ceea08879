//! Checkpoint records that are written once and expire in the order of their epochs.

use std::collections::VecDeque;

use bytes::Bytes;
use gyre_dataflow::{DecodeError, Epoch, TableDelta, codec};

/// An epoch, and the number of a record among those of the epoch.
type Key = (Epoch, u32);

fn encode_key((epoch, number): Key) -> Vec<u8> {
    [&epoch.to_be_bytes()[..], &number.to_be_bytes()].concat()
}

/// The changes to one table since its last checkpoint.
#[derive(Default)]
pub(super) struct ExpiringRecords {
    saved_keys: VecDeque<Key>,
    unsaved_records: VecDeque<(Key, Bytes)>,
    /// The first epoch that has not expired.
    start_epoch: Epoch,
}

impl ExpiringRecords {
    /// Adds a record of `epoch`, which must follow the last checkpoint.
    pub fn append(&mut self, epoch: Epoch, value: Bytes) {
        let number = match self.unsaved_records.back() {
            Some(&((last_epoch, number), _)) if last_epoch == epoch => number + 1,
            _ => 0,
        };
        self.unsaved_records.push_back(((epoch, number), value));
    }

    /// Deletes the records up to `epoch`.
    pub fn expire_through(&mut self, epoch: Epoch) {
        self.start_epoch = epoch + 1;
        let expired_count = (self.unsaved_records).partition_point(|(key, _)| key.0 <= epoch);
        self.unsaved_records.drain(..expired_count);
    }

    /// Writes the changes. A full checkpoint calls `list_records` for all unexpired records, in the
    /// order in which they were appended.
    pub fn checkpoint(
        &mut self,
        table: &mut TableDelta,
        list_records: impl FnOnce() -> Vec<(Epoch, Bytes)>,
    ) {
        table.expire_before(self.start_epoch);
        while let Some(key) = (self.saved_keys).pop_front_if(|key| key.0 < self.start_epoch) {
            table.delete(&encode_key(key));
        }
        if table.start_rewrite() {
            self.saved_keys.clear();
            self.unsaved_records.clear();
            for (epoch, value) in list_records() {
                self.append(epoch, value);
            }
        }
        for (key, value) in self.unsaved_records.drain(..) {
            self.saved_keys.push_back(key);
            table.defer(move |table| table.put(&encode_key(key), &value));
        }
    }

    /// Registers the `key` of a restored record, and returns its epoch.
    pub fn restore_key(&mut self, mut key: &[u8]) -> Result<Epoch, DecodeError> {
        let epoch = Epoch::from_be_bytes(codec::take_array(&mut key)?);
        let number = u32::from_be_bytes(codec::take_array(&mut key)?);
        self.saved_keys.push_back((epoch, number));
        Ok(epoch)
    }
}
