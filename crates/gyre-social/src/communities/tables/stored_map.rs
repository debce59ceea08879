//! A checkpointed [`RowMap`].

use std::ops::Deref;

use gyre_dataflow::{DecodeError, TableDelta};

use super::block::Block;
use super::row_map::{RowMap, add_to_count, get_key};
use crate::state::{Decoder, RollingSnapshot, SnapshotRecord, write_varint};

/// A [`RowMap`] that is checkpointed in one table, as ranges of its first column and a change log.
pub(in crate::communities) struct StoredMap<const N: usize, const K: usize> {
    rows: RowMap<N, K>,
    range_bits: u32,
    range_count: usize,
    snapshot: RollingSnapshot,
}

impl<const N: usize, const K: usize> Deref for StoredMap<N, K> {
    type Target = RowMap<N, K>;

    fn deref(&self) -> &Self::Target {
        &self.rows
    }
}

impl<const N: usize, const K: usize> StoredMap<N, K> {
    /// Creates a map that takes one record per `2^range_bits` values, up to its greatest first column.
    pub fn new(range_bits: u32) -> Self {
        Self {
            rows: RowMap::default(),
            range_bits,
            range_count: 0,
            snapshot: RollingSnapshot::new(1),
        }
    }

    /// Sets or removes the `row` of `key`, and returns the old row.
    pub fn set_row(&mut self, key: [u64; K], row: Option<[u64; N]>) -> Option<[u64; N]> {
        self.update_row(key, |_| row)[0]
    }

    /// Like [`RowMap::add_counts`] for one key. Returns whether the row appeared or disappeared.
    pub fn add_count(&mut self, key: [u64; K], difference: i64) -> bool {
        (self.update_row(key, |row| add_to_count(key, row, difference))).contains(&None)
    }

    #[inline]
    fn update_row(
        &mut self,
        key: [u64; K],
        update: impl FnOnce(Option<[u64; N]>) -> Option<[u64; N]>,
    ) -> [Option<[u64; N]>; 2] {
        let [old_row, new_row] = self.rows.update_row(key, update);
        if old_row != new_row {
            self.range_count = (self.range_count).max((key[0] >> self.range_bits) as usize + 1);
            self.snapshot.record_changes(1, self.rows.len(), |log| {
                let values = new_row.as_ref().map_or(&key[..], |row| row);
                write_varint(log, key[0] << 1 | u64::from(new_row.is_some()));
                (values[1..].iter()).for_each(|&value| write_varint(log, value));
            });
        }
        [old_row, new_row]
    }

    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        self.snapshot
            .write(table, self.range_count, |range, buffer| {
                let mut key = [0; K];
                key[0] = (range as u64) << self.range_bits;
                let rows = (self.rows.iterate_from(key))
                    .take_while(|row| row[0] >> self.range_bits == range as u64);
                Block::from_rows(&Vec::from_iter(rows)).encode(buffer);
            });
    }

    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        match self.snapshot.restore(key, value)? {
            SnapshotRecord::Progress => {}
            SnapshotRecord::Block(range) => {
                self.range_count = range + 1;
                self.rows.append_rows(Block::decode(value)?.iterate_from(0));
            }
            SnapshotRecord::Log(scope) => {
                let mut decoder = Decoder::new(value);
                while !decoder.is_empty() {
                    let head = decoder.read_varint()?;
                    let (mut row, is_present) = ([head >> 1; N], head & 1 == 1);
                    for value in &mut row[1..if is_present { N } else { K }] {
                        *value = decoder.read_varint()?;
                    }
                    let range = (row[0] >> self.range_bits) as usize;
                    self.range_count = self.range_count.max(range + 1);
                    if scope.contains(range) {
                        (self.rows).update_row(get_key(&row), |_| is_present.then_some(row));
                    }
                }
            }
        }
        Ok(())
    }
}
