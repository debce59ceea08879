//! One value per recent epoch, for queries about the past.

use std::collections::VecDeque;

use gyre_dataflow::{DecodeError, Epoch, HISTORY_EPOCHS, StateWriter};

/// The changes of each recent epoch that had any, checkpointed as one record per epoch.
///
/// A query as of epoch `e` starts from the newest state and undoes the entries after `e`.
#[derive(Debug)]
pub struct EpochLog<T> {
    entries: VecDeque<(Epoch, T)>,
    /// The epochs that have a record in the checkpoint, oldest first.
    stored_epochs: VecDeque<Epoch>,
}

impl<T> Default for EpochLog<T> {
    fn default() -> Self {
        Self {
            entries: VecDeque::new(),
            stored_epochs: VecDeque::new(),
        }
    }
}

/// Returns the oldest epoch that a query reads once `epoch` is retired: the one before the oldest
/// whose changes it can list. No query undoes the changes of that epoch itself.
fn get_oldest_readable_epoch(epoch: Epoch) -> Epoch {
    epoch.saturating_sub(HISTORY_EPOCHS + 1)
}

impl<T> EpochLog<T> {
    /// Appends the `changes` of `epoch`, which must exceed every earlier epoch.
    pub fn push(&mut self, epoch: Epoch, changes: T) {
        self.entries.push_back((epoch, changes));
    }

    /// Returns the changes of `epoch`, if it had any and they are retained.
    pub fn get(&self, epoch: Epoch) -> Option<&T> {
        let position = self
            .entries
            .binary_search_by_key(&epoch, |entry| entry.0)
            .ok()?;
        Some(&self.entries[position].1)
    }

    /// Iterates over the changes of the epochs after `epoch`, newest first.
    pub fn iterate_after(&self, epoch: Epoch) -> impl Iterator<Item = &T> {
        self.entries
            .iter()
            .rev()
            .take_while(move |entry| entry.0 > epoch)
            .map(|entry| &entry.1)
    }

    /// Drops the entries that no query needs once `epoch` is retired.
    pub fn retire_epoch(&mut self, epoch: Epoch) {
        let oldest_epoch = get_oldest_readable_epoch(epoch);
        while self
            .entries
            .pop_front_if(|entry| entry.0 <= oldest_epoch)
            .is_some()
        {}
    }

    /// Writes the new entries to `table`, and deletes the expired ones. `encode` appends one entry.
    pub fn write(
        &mut self,
        writer: &mut StateWriter,
        table: u8,
        mut encode: impl FnMut(&T, &mut Vec<u8>),
    ) {
        let oldest_epoch = get_oldest_readable_epoch(writer.epoch());
        let table = writer.table(table);
        while let Some(expired) = self.stored_epochs.pop_front_if(|it| *it <= oldest_epoch) {
            table.delete(&expired.to_be_bytes());
        }
        let stored_through = self.stored_epochs.back().copied().unwrap_or(oldest_epoch);
        let mut buffer = Vec::new();
        for (epoch, changes) in self.entries.iter().filter(|entry| entry.0 > stored_through) {
            buffer.clear();
            encode(changes, &mut buffer);
            table.put(&epoch.to_be_bytes(), &buffer);
            self.stored_epochs.push_back(*epoch);
        }
    }

    /// Restores the record with `key`, whose entry `decode` returns given its epoch.
    ///
    /// # Errors
    ///
    /// Returns [`DecodeError`] if `key` is not an epoch or `decode` fails.
    pub fn restore(
        &mut self,
        key: &[u8],
        decode: impl FnOnce(Epoch) -> Result<T, DecodeError>,
    ) -> Result<(), DecodeError> {
        let bytes = key.try_into();
        let bytes = bytes.map_err(|_| DecodeError::new(format!("key {key:?} is not an epoch")))?;
        let epoch = Epoch::from_be_bytes(bytes);
        self.entries.push_back((epoch, decode(epoch)?));
        self.stored_epochs.push_back(epoch);
        Ok(())
    }
}
