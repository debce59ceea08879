//! A checkpoint held in memory.

use std::collections::BTreeMap;
use std::io;

use crate::{CheckpointReader, Epoch, RecordVisitor, StateDelta, TableId};

/// One worker's state, built by applying its deltas in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryCheckpoint {
    epoch: Option<Epoch>,
    tables: BTreeMap<TableId, BTreeMap<Vec<u8>, Vec<u8>>>,
    put_epochs: PutEpochs,
}

/// The checkpoint that has put each record. It is not part of the state, so all values are equal.
#[derive(Clone, Debug, Default, Eq)]
struct PutEpochs(BTreeMap<TableId, BTreeMap<Vec<u8>, Epoch>>);

impl PartialEq for PutEpochs {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl MemoryCheckpoint {
    /// Returns the epoch of the last delta applied.
    pub fn epoch(&self) -> Option<Epoch> {
        self.epoch
    }

    /// Returns the total size of the operators' keys and values.
    pub fn byte_count(&self) -> usize {
        let peak_table = crate::growth::ArrayPeak::get_table_id();
        (self.tables.iter().filter(|(id, _)| **id != peak_table))
            .flat_map(|(_, records)| records)
            .map(|(key, value)| key.len() + value.len())
            .sum()
    }

    /// Returns the number of records of the operator `name`.
    pub fn count_records(&self, name: &str) -> usize {
        let tables = self.tables.iter().filter(|(id, _)| id.operator == name);
        tables.map(|(_, table)| table.len()).sum()
    }

    /// Applies the `delta` that follows this checkpoint.
    ///
    /// # Panics
    ///
    /// Panics if `delta` [expires](crate::TableDelta::expire_before) a live record.
    pub fn apply(&mut self, delta: &StateDelta) {
        if delta.previous_epoch.is_none() {
            *self = Self::default();
        }
        assert_eq!(
            delta.previous_epoch, self.epoch,
            "delta {} is out of order",
            delta.epoch
        );
        self.epoch = Some(delta.epoch);
        for mut table in delta.tables.iter().cloned() {
            table.write_all_deferred();
            let records = self.tables.entry(table.id.clone()).or_default();
            let put_epochs = self.put_epochs.0.entry(table.id.clone()).or_default();
            for (key, value) in table.entries() {
                if let Some(value) = value {
                    records.insert(key.to_vec(), value.to_vec());
                    put_epochs.insert(key.to_vec(), delta.epoch);
                } else {
                    records.remove(key);
                    put_epochs.remove(key);
                }
            }
            if let Some(first_live_epoch) = table.first_live_epoch()
                && let Some(&put_epoch) = put_epochs.values().min()
            {
                assert!(
                    put_epoch >= first_live_epoch,
                    "{:?} expires the epochs before {first_live_epoch}, but has a record of {put_epoch}",
                    table.id
                );
            }
        }
    }
}

impl CheckpointReader for MemoryCheckpoint {
    fn list_tables(&self) -> Vec<TableId> {
        self.tables.keys().cloned().collect()
    }

    fn read_table(&mut self, table: &TableId, visitor: &mut RecordVisitor<'_>) -> io::Result<()> {
        self.tables
            .get(table)
            .into_iter()
            .flatten()
            .try_for_each(|(key, value)| visitor(key, value))
    }
}
