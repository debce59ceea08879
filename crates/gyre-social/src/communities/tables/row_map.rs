//! A sorted map whose leaves are packed blocks.

use gyre_dataflow::consolidate_by;
use itertools::Itertools;

use super::block::Block;
use super::directory::{Cursor, Directory};
use crate::state::LargeArray;

/// A longer block is split.
const MAX_BLOCK_LENGTH: usize = if cfg!(test) { 16 } else { 192 };
/// A block that shrinks below this length is merged with its successor.
const MIN_BLOCK_LENGTH: usize = MAX_BLOCK_LENGTH / 3;

/// The rows near this many keys fit in the second-level cache.
pub(in crate::communities) const PREFETCH_COUNT: usize = 1024;
/// A smaller map has few cache misses.
const MIN_PREFETCHED_ROW_COUNT: usize = 32 * MAX_BLOCK_LENGTH;

/// Rows of `N` columns in ascending order. The first `K` columns are a row's unique key.
pub(in crate::communities) struct RowMap<const N: usize, const K: usize> {
    /// A block's keys are at least its own key.
    blocks: Directory<K, Block<N>>,
    row_count: usize,
}

impl<const N: usize, const K: usize> Default for RowMap<N, K> {
    fn default() -> Self {
        Self {
            blocks: Directory::new(Block::from_rows(&[])),
            row_count: 0,
        }
    }
}

/// Returns the key of `row`.
pub(super) fn get_key<const N: usize, const K: usize>(row: &[u64; N]) -> [u64; K] {
    std::array::from_fn(|column| row[column])
}

/// Returns the row of `key` after adding `difference` to the count in the last column of `old_row`,
/// or `None` if that count is 0.
pub(super) fn add_to_count<const N: usize, const K: usize>(
    key: [u64; K],
    old_row: Option<[u64; N]>,
    difference: i64,
) -> Option<[u64; N]> {
    const { assert!(N == K + 1) };
    let count = old_row
        .map_or(0, |row| row[K])
        .strict_add_signed(difference);
    (count > 0).then(|| std::array::from_fn(|column| *key.get(column).unwrap_or(&count)))
}

impl<const N: usize, const K: usize> RowMap<N, K> {
    /// Returns the map whose last column counts the occurrences of a key in `keys`.
    pub fn from_counted_keys(keys: impl Iterator<Item = [u64; K]>) -> Self {
        let (mut keys, mut map) = (LargeArray::from_iter(keys), Self::default());
        keys.sort_unstable();
        let count_keys = |keys: &[[u64; K]]| add_to_count(keys[0], None, keys.len() as i64);
        map.append_rows(keys.chunk_by(PartialEq::eq).filter_map(count_keys));
        map
    }

    pub fn len(&self) -> usize {
        self.row_count
    }

    /// Returns the block of `key`, and the position that it would have if the first column were uniform.
    #[inline]
    fn estimate_position(&self, key: &[u64; K]) -> (Cursor, usize) {
        let cursor = self.blocks.find_entry(key);
        let (start, length) = (
            self.blocks.get_key(cursor)[0],
            self.blocks.get_value(cursor).len(),
        );
        let end = (self.blocks.get_next(cursor)).map_or(start, |next| self.blocks.get_key(next)[0]);
        let fraction = (key[0] - start) as f32 / (end - start) as f32;
        let position = if end > start {
            (fraction * length as f32) as usize
        } else {
            length / 2
        };
        (cursor, position)
    }

    /// Returns the block of `key`, and the result of [`Block::search_key`].
    #[inline]
    fn search_key(&self, key: &[u64; K]) -> (Cursor, Result<usize, usize>) {
        let (cursor, position) = self.estimate_position(key);
        (
            cursor,
            self.blocks.get_value(cursor).search_near(key, position),
        )
    }

    /// Prefetches the rows near the first [`PREFETCH_COUNT`] of `keys`. Their cache misses overlap,
    /// unlike those of searches.
    pub fn prefetch_rows(&self, keys: impl Iterator<Item = [u64; K]>) {
        if self.row_count < MIN_PREFETCHED_ROW_COUNT {
            return;
        }
        for key in keys.take(PREFETCH_COUNT) {
            let (cursor, position) = self.estimate_position(&key);
            self.blocks.get_value(cursor).prefetch_rows(position);
        }
    }

    #[inline]
    pub fn get(&self, key: [u64; K]) -> Option<[u64; N]> {
        let (cursor, search_result) = self.search_key(&key);
        Some(self.blocks.get_value(cursor).get_row(search_result.ok()?))
    }

    /// Iterates over the rows whose key is at least `key`.
    #[inline]
    pub fn iterate_from(&self, key: [u64; K]) -> impl Iterator<Item = [u64; N]> + Clone {
        let (mut cursor, Ok(mut position) | Err(mut position)) = self.search_key(&key);
        let mut block = self.blocks.get_value(cursor);
        std::iter::from_fn(move || {
            while position == block.len() {
                cursor = self.blocks.get_next(cursor)?;
                (block, position) = (self.blocks.get_value(cursor), 0);
            }
            position += 1;
            Some(block.get_row(position - 1))
        })
    }

    /// Iterates over the rows whose first column is `prefix`.
    #[inline]
    pub fn iterate_prefix(&self, prefix: u64) -> impl Iterator<Item = [u64; N]> + Clone {
        let mut key = [0; K];
        key[0] = prefix;
        self.iterate_from(key)
            .take_while(move |row| row[0] == prefix)
    }

    /// Adds each of `differences` to the count of its key, which is the last column. A count of 0 has no row.
    pub fn add_counts(&mut self, mut differences: Vec<([u64; K], i64)>) {
        let length = consolidate_by(
            &mut differences,
            |left, right| left.0.cmp(&right.0),
            |entry| &mut entry.1,
        );
        for chunk in differences[..length].chunks(PREFETCH_COUNT) {
            self.prefetch_rows(chunk.iter().map(|entry| entry.0));
            for &(key, difference) in chunk {
                self.update_row(key, |row| add_to_count(key, row, difference));
            }
        }
    }

    /// Inserts `rows` if `is_present`, and otherwise removes their keys.
    pub fn assign_rows(&mut self, rows: impl Iterator<Item = [u64; N]>, is_present: bool) {
        for chunk in Vec::from_iter(rows).chunks(PREFETCH_COUNT) {
            self.prefetch_rows(chunk.iter().map(get_key));
            for row in chunk {
                self.update_row(get_key(row), |_| is_present.then_some(*row));
            }
        }
    }

    /// Replaces the row of `key` by `update` of that row. Returns the old and the new row.
    #[inline]
    pub fn update_row(
        &mut self,
        key: [u64; K],
        update: impl FnOnce(Option<[u64; N]>) -> Option<[u64; N]>,
    ) -> [Option<[u64; N]>; 2] {
        let (cursor, search_result @ (Ok(position) | Err(position))) = self.search_key(&key);
        let block = self.blocks.get_value_mut(cursor);
        let old_row = search_result.is_ok().then(|| block.get_row(position));
        let new_row = update(old_row);
        self.row_count += usize::from(new_row.is_some());
        self.row_count -= usize::from(old_row.is_some());
        match (old_row, new_row) {
            (None, None) => {}
            (Some(_), None) => {
                block.remove_row(position);
                if block.len() < MIN_BLOCK_LENGTH {
                    self.merge_with_successor(cursor);
                }
            }
            (Some(_), Some(row)) if block.can_hold(&row) => block.set_row(position, &row),
            (None, Some(row)) if block.can_hold(&row) && block.len() < MAX_BLOCK_LENGTH => {
                block.insert_row(position, &row);
            }
            (_, Some(row)) => {
                let mut rows = Vec::with_capacity(block.len() + 1);
                rows.extend(block.iterate_from(0));
                rows.splice(position..position + usize::from(old_row.is_some()), [row]);
                self.replace_block(cursor, &rows);
            }
        }
        [old_row, new_row]
    }

    /// Appends the ascending `rows`, whose keys must exceed all others.
    pub fn append_rows(&mut self, rows: impl Iterator<Item = [u64; N]>) {
        let cursor = self.blocks.find_entry(&[u64::MAX; K]);
        let last_rows = Vec::from_iter(self.blocks.get_value(cursor).iterate_from(0));
        let rows = rows.inspect(|_| self.row_count += 1);
        let chunks = last_rows
            .into_iter()
            .chain(rows)
            .chunks(MAX_BLOCK_LENGTH * 7 / 8);
        for (number, chunk) in chunks.into_iter().enumerate() {
            let rows = Vec::from_iter(chunk);
            match number {
                0 => *self.blocks.get_value_mut(cursor) = Block::from_rows(&rows),
                _ => (self.blocks).insert(get_key(&rows[0]), Block::from_rows(&rows)),
            }
        }
    }

    fn merge_with_successor(&mut self, cursor: Cursor) {
        if let Some(next_cursor) = self.blocks.get_next(cursor) {
            let mut rows = Vec::from_iter(self.blocks.get_value(cursor).iterate_from(0));
            rows.extend(self.blocks.remove(next_cursor).iterate_from(0));
            self.replace_block(cursor, &rows);
        }
    }

    fn replace_block(&mut self, cursor: Cursor, rows: &[[u64; N]]) {
        let divisor = if rows.len() > MAX_BLOCK_LENGTH { 2 } else { 1 };
        let (lower_rows, upper_rows) = rows.split_at(rows.len() / divisor);
        *self.blocks.get_value_mut(cursor) = Block::from_rows(lower_rows);
        if let Some(row) = upper_rows.first() {
            (self.blocks).insert(get_key(row), Block::from_rows(upper_rows));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn rows_match_a_sorted_map_while_blocks_widen_split_and_merge() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut map, mut expected) = (RowMap::<3, 2>::default(), BTreeMap::new());
        for insertion_percent in [90, 50, 2, 100, 0, 60] {
            for _ in 0..3000 {
                let key = [0, 1].map(|_| random.random_range(-15..15_i64).pow(5) as u64);
                let value = random.random::<u64>() >> random.random_range(0..64);
                let row = (random.random_ratio(insertion_percent, 100))
                    .then_some([key[0], key[1], value]);
                let old_row = match row {
                    Some(row) => expected.insert(key, row),
                    None => expected.remove(&key),
                };
                assert_eq!(map.update_row(key, |_| row), [old_row, row]);
                assert_eq!((map.get(key), map.len()), (row, expected.len()));
                let expected_rows = expected.range(key..).map(|(_, &row)| row);
                assert!(map.iterate_from(key).take(40).eq(expected_rows.take(40)));
            }
            let rows = Vec::from_iter(std::mem::take(&mut map).iterate_from([0, 0]));
            (rows.chunks(50)).for_each(|chunk| map.append_rows(chunk.iter().copied()));
        }
    }
}
