//! A sorted map whose leaves are packed blocks.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use super::block::Block;
use crate::state::LargeArray;

/// A longer block is split.
const MAX_BLOCK_LENGTH: usize = if cfg!(test) { 16 } else { 192 };
/// A block that shrinks below this length is merged with its successor.
const MIN_BLOCK_LENGTH: usize = MAX_BLOCK_LENGTH / 3;

/// Rows of `N` columns in ascending order. The first `K` columns are a row's unique key.
pub(in crate::communities) struct RowMap<const N: usize, const K: usize> {
    /// A block's keys are at least its own key. The first block has the least possible key.
    blocks: BTreeMap<[u64; K], Block<N>>,
    row_count: usize,
}

impl<const N: usize, const K: usize> Default for RowMap<N, K> {
    fn default() -> Self {
        Self {
            blocks: BTreeMap::from([([0; K], Block::from_rows(&[]))]),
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

    #[inline]
    fn find_block(&self, key: [u64; K]) -> (&[u64; K], &Block<N>) {
        (self.blocks.range(..=key).next_back()).expect("the first block has the least key")
    }

    #[inline]
    pub fn get(&self, key: [u64; K]) -> Option<[u64; N]> {
        let (_, block) = self.find_block(key);
        Some(block.get_row(block.search_key(&key).ok()?))
    }

    /// Iterates over the rows whose key is at least `key`.
    #[inline]
    pub fn iterate_from(&self, key: [u64; K]) -> impl Iterator<Item = [u64; N]> + Clone {
        let (mut block_key, mut block) = self.find_block(key);
        let (Ok(mut position) | Err(mut position)) = block.search_key(&key);
        std::iter::from_fn(move || {
            while position == block.len() {
                (block_key, block) = self
                    .blocks
                    .range((Excluded(*block_key), Unbounded))
                    .next()?;
                position = 0;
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

    pub fn insert(&mut self, row: [u64; N]) {
        self.update_row(get_key(&row), |_| Some(row));
    }

    pub fn remove(&mut self, key: [u64; K]) {
        self.update_row(key, |_| None);
    }

    /// Adds `difference` to the count of `key`, which is the last column. A count of 0 has no row.
    pub fn add_count(&mut self, key: [u64; K], difference: i64) {
        self.update_row(key, |row| add_to_count(key, row, difference));
    }

    /// Replaces the row of `key` by `update` of that row. Returns the old and the new row.
    #[inline]
    pub fn update_row(
        &mut self,
        key: [u64; K],
        update: impl FnOnce(Option<[u64; N]>) -> Option<[u64; N]>,
    ) -> [Option<[u64; N]>; 2] {
        let (&block_key, block) =
            (self.blocks.range_mut(..=key).next_back()).expect("the first block has the least key");
        let search_result @ (Ok(position) | Err(position)) = block.search_key(&key);
        let old_row = search_result.is_ok().then(|| block.get_row(position));
        let new_row = update(old_row);
        self.row_count += usize::from(new_row.is_some());
        self.row_count -= usize::from(old_row.is_some());
        match (old_row, new_row) {
            (None, None) => {}
            (Some(_), None) => {
                block.remove_row(position);
                if block.len() < MIN_BLOCK_LENGTH {
                    self.merge_with_successor(block_key);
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
                self.replace_block(block_key, &rows);
            }
        }
        [old_row, new_row]
    }

    /// Appends the ascending `rows`, whose keys must exceed all others.
    pub fn append_rows(&mut self, rows: impl Iterator<Item = [u64; N]>) {
        let (mut block_key, last_block) = self.blocks.pop_last().expect("a map has a block");
        let mut rows = last_block.iterate_from(0).chain(rows).peekable();
        self.row_count -= last_block.len();
        loop {
            let block_rows = Vec::from_iter(rows.by_ref().take(MAX_BLOCK_LENGTH * 7 / 8));
            self.row_count += block_rows.len();
            self.replace_block(block_key, &block_rows);
            let Some(row) = rows.peek() else { return };
            block_key = get_key(row);
        }
    }

    fn merge_with_successor(&mut self, block_key: [u64; K]) {
        let mut blocks = self.blocks.range(block_key..);
        if let (Some((_, block)), Some((&next_key, next_block))) = (blocks.next(), blocks.next()) {
            let rows = Vec::from_iter(block.iterate_from(0).chain(next_block.iterate_from(0)));
            self.blocks.remove(&next_key);
            self.replace_block(block_key, &rows);
        }
    }

    fn replace_block(&mut self, block_key: [u64; K], mut rows: &[[u64; N]]) {
        if rows.len() > MAX_BLOCK_LENGTH {
            let upper_rows;
            (rows, upper_rows) = rows.split_at(rows.len() / 2);
            (self.blocks).insert(get_key(&upper_rows[0]), Block::from_rows(upper_rows));
        }
        self.blocks.insert(block_key, Block::from_rows(rows));
    }
}

#[cfg(test)]
mod tests {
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
