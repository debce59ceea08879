//! Which records of a checkpoint's runs are known to be dead without reading them.

use std::collections::BTreeMap;

use gyre_dataflow::{Epoch, TableId};
use serde::{Deserialize, Serialize};

/// For each table that [expires](gyre_dataflow::TableDelta::expire_before), the epoch before which
/// no run has a live record of it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Expiry(BTreeMap<TableId, Epoch>);

impl Expiry {
    /// Raises the epoch of `table` to `first_live_epoch`.
    pub fn raise_epoch(&mut self, table: &TableId, first_live_epoch: Epoch) {
        match self.0.get_mut(table) {
            Some(epoch) => *epoch = first_live_epoch.max(*epoch),
            None => _ = self.0.insert(table.clone(), first_live_epoch),
        }
    }

    /// Returns the epoch of `table`, or `None` if the table does not expire.
    pub fn get_epoch(&self, table: &TableId) -> Option<Epoch> {
        self.0.get(table).copied()
    }

    /// Returns whether the records of `table` are dead in a run that ends at `epoch`.
    pub fn is_expired(&self, table: &TableId, epoch: Epoch) -> bool {
        Some(epoch) < self.get_epoch(table)
    }

    /// Returns whether everything that is expired in `other` is expired here.
    pub fn includes(&self, other: &Self) -> bool {
        (other.0.iter()).all(|(table, &epoch)| self.get_epoch(table) >= Some(epoch))
    }
}

impl<'a> FromIterator<&'a Self> for Expiry {
    fn from_iter<I: IntoIterator<Item = &'a Self>>(expiries: I) -> Self {
        let mut union = Self::default();
        for (table, &epoch) in expiries.into_iter().flat_map(|expiry| &expiry.0) {
            union.raise_epoch(table, epoch);
        }
        union
    }
}
