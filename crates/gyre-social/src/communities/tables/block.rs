//! A list of rows in which each column takes only the bytes that the range of its values needs.

use gyre_dataflow::DecodeError;

use super::directory::is_at_most;
use crate::state::{Decoder, prefetch, write_varint};

/// A cell is read as a whole word, so this many bytes follow the last row.
const WORD_BYTES: usize = size_of::<u64>();

/// The bytes by which the capacity grows. Up to twice as many stay unused after removals.
const CAPACITY_STEP: usize = 64;

/// The distance within which a search expects a row from its estimated position.
const SEARCH_RADIUS: usize = 8;
const CACHE_LINE_BYTES: usize = 64;

/// Rows of `N` columns. A cell holds the wrapping difference between its value and its column's base.
pub(in crate::communities) struct Block<const N: usize> {
    bases: [u64; N],
    widths: [u8; N],
    /// The offset of each column in a row.
    offsets: [u8; N],
    row_bytes: u8,
    row_count: u32,
    bytes: Vec<u8>,
}

#[inline]
fn get_max_value(width: u8) -> u64 {
    u64::MAX.unbounded_shr(u64::BITS - 8 * u32::from(width))
}

impl<const N: usize> Block<N> {
    fn with_columns(bases: [u64; N], widths: [u8; N], row_count: u32) -> Self {
        let mut row_bytes = 0;
        let offsets = widths.map(|width| {
            row_bytes += width;
            row_bytes - width
        });
        Self {
            bases,
            widths,
            offsets,
            row_bytes,
            row_count,
            bytes: Vec::new(),
        }
    }

    pub fn from_rows(rows: &[[u64; N]]) -> Self {
        let (mut bases, mut widths) = ([0; N], [0; N]);
        for column in 0..N {
            let values = rows.iter().map(|row| row[column]);
            let [min, max] = [values.clone().min(), values.max()].map(Option::unwrap_or_default);
            widths[column] = (u64::BITS - (max - min).leading_zeros()).div_ceil(8) as u8;
            // The unused range is split between both ends, so that most later insertions fit.
            bases[column] = min.saturating_sub((get_max_value(widths[column]) - (max - min)) / 2);
        }
        let row_count = u32::try_from(rows.len()).expect("a block has fewer than 2^32 rows");
        let mut block = Self::with_columns(bases, widths, row_count);
        block.bytes = vec![0; block.get_offset(rows.len()) + WORD_BYTES];
        for (position, row) in rows.iter().enumerate() {
            block.set_row(position, row);
        }
        block
    }

    pub fn len(&self) -> usize {
        self.row_count as usize
    }

    #[inline]
    fn get_offset(&self, position: usize) -> usize {
        position * usize::from(self.row_bytes)
    }

    #[inline(always)]
    fn get_cell(&self, position: usize, column: usize) -> u64 {
        let offset = self.get_offset(position) + usize::from(self.offsets[column]);
        let word = self.bytes[offset..].first_chunk().expect("bytes is padded");
        (u64::from_le_bytes(*word) & get_max_value(self.widths[column]))
            .wrapping_add(self.bases[column])
    }

    #[inline(always)]
    pub fn get_row(&self, position: usize) -> [u64; N] {
        self.get_columns(position)
    }

    /// Returns the first `K` columns of the row at `position`.
    #[inline(always)]
    fn get_columns<const K: usize>(&self, position: usize) -> [u64; K] {
        let mut columns = [0; K];
        for (column, value) in columns.iter_mut().enumerate() {
            *value = self.get_cell(position, column);
        }
        columns
    }

    pub fn iterate_from(&self, position: usize) -> impl Iterator<Item = [u64; N]> {
        (position..self.len()).map(|position| self.get_row(position))
    }

    /// Like [`slice::binary_search`] for the row that starts with `key`. The rows must ascend.
    #[inline]
    pub fn search_key<const K: usize>(&self, key: &[u64; K]) -> Result<usize, usize> {
        self.search_near(key, self.len() / 2)
    }

    /// Like [`Self::search_key`], but faster if the result is near `estimated_position`.
    pub fn search_near<const K: usize>(
        &self,
        key: &[u64; K],
        estimated_position: usize,
    ) -> Result<usize, usize> {
        self.prefetch_rows(estimated_position);
        let is_before = |position| !is_at_most(key, &self.get_columns(position));
        let mut start = estimated_position
            .min(self.len())
            .saturating_sub(SEARCH_RADIUS);
        let mut end = self.len().min(start + 2 * SEARCH_RADIUS - 1);
        if start > 0 && !is_before(start - 1) {
            (start, end) = (0, start - 1);
        } else if end < self.len() && is_before(end) {
            (start, end) = (end + 1, self.len());
        }
        while start < end {
            let middle = start.midpoint(end);
            (start, end) = std::hint::select_unpredictable(
                is_before(middle),
                (middle + 1, end),
                (start, middle),
            );
        }
        match start < self.len() && self.get_columns(start) == *key {
            true => Ok(start),
            false => Err(start),
        }
    }

    /// Prefetches the rows that [`Self::search_near`] reads first.
    #[inline]
    pub fn prefetch_rows(&self, estimated_position: usize) {
        let start = self.get_offset(estimated_position.saturating_sub(SEARCH_RADIUS + 1));
        let length = self.get_offset(2 * SEARCH_RADIUS + 1);
        for line in 0..5 {
            prefetch(&self.bytes, start + length.min(line * CACHE_LINE_BYTES));
        }
    }

    /// Returns whether the columns are wide enough for `row`.
    #[inline]
    pub fn can_hold(&self, row: &[u64; N]) -> bool {
        (0..N).all(|column| {
            row[column].wrapping_sub(self.bases[column]) <= get_max_value(self.widths[column])
        })
    }

    /// Replaces the row at `position`. `row` must pass [`Self::can_hold`].
    #[inline]
    pub fn set_row(&mut self, position: usize, row: &[u64; N]) {
        for (column, value) in row.iter().enumerate() {
            let offset = self.get_offset(position) + usize::from(self.offsets[column]);
            let word = (self.bytes[offset..].first_chunk_mut()).expect("bytes is padded");
            let later_cells = u64::from_le_bytes(*word) & !get_max_value(self.widths[column]);
            *word = (later_cells | value.wrapping_sub(self.bases[column])).to_le_bytes();
        }
    }

    /// Inserts `row`, which must pass [`Self::can_hold`], at `position`.
    pub fn insert_row(&mut self, position: usize, row: &[u64; N]) {
        let (offset, length) = (self.get_offset(position), self.bytes.len());
        let row_bytes = usize::from(self.row_bytes);
        if self.bytes.capacity() < length + row_bytes {
            self.bytes.reserve_exact(CAPACITY_STEP);
        }
        self.bytes.resize(length + row_bytes, 0);
        self.bytes.copy_within(offset..length, offset + row_bytes);
        self.row_count += 1;
        self.set_row(position, row);
    }

    pub fn remove_row(&mut self, position: usize) {
        (self.bytes).drain(self.get_offset(position)..self.get_offset(position + 1));
        self.row_count -= 1;
        if self.bytes.capacity() > self.bytes.len() + 2 * CAPACITY_STEP {
            // `shrink_to_fit` lets the allocator keep up to twice the length.
            self.bytes = self.bytes.to_vec();
        }
    }

    pub fn encode(&self, buffer: &mut Vec<u8>) {
        write_varint(buffer, self.row_count.into());
        buffer.extend(self.widths);
        (self.bases.iter()).for_each(|&base| write_varint(buffer, base));
        buffer.extend(&self.bytes[..self.get_offset(self.len())]);
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut decoder = Decoder::new(bytes);
        let (row_count, mut bases, mut widths) = (decoder.read_u32()?, [0; N], [0; N]);
        widths.copy_from_slice(decoder.read_bytes(N)?);
        // Rows are distinct, so only a single one can take no bytes.
        let max_width = widths.into_iter().max().unwrap_or_default();
        if usize::from(max_width) > WORD_BYTES || max_width == 0 && row_count > 1 {
            let message = format!("widths {widths:?} are invalid for row_count {row_count}");
            return Err(DecodeError::new(message));
        }
        for base in &mut bases {
            *base = decoder.read_varint()?;
        }
        let mut block = Self::with_columns(bases, widths, row_count);
        let rows = decoder.read_bytes(block.get_offset(block.len()))?;
        block.bytes = [rows, &[0; WORD_BYTES]].concat();
        Ok(block)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_round_trips_and_truncation_is_detected() {
        let rows = [[0, 7, u64::MAX], [u64::MAX, 7, u64::MAX - 256]];
        let mut bytes = Vec::new();
        Block::from_rows(&rows).encode(&mut bytes);
        assert!(Block::decode(&bytes).unwrap().iterate_from(0).eq(rows));
        assert!((0..bytes.len()).all(|length| Block::<3>::decode(&bytes[..length]).is_err()));
    }
}
