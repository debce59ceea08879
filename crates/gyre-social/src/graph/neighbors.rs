//! The packets in which a worker tells a peer the local indexes for their common edge events.
//!
//! A packet has a [column](super::column) with one bit per index, and a column of the indexes whose
//! bit is set. Any other index equals the previous one of its side, as most sources do in a load.

use gyre_dataflow::DecodeError;

use super::Direction;
use super::column::{ColumnValues, read_column, write_column};
use super::decode::RETAINED_CAPACITY;
use crate::state::Decoder;

/// The content of one packet.
#[derive(Clone, Default)]
pub(super) struct NeighborWriter {
    change_flags: Vec<bool>,
    indexes: Vec<u32>,
    /// By the direction of the peer's endpoint.
    last_indexes: [u32; 2],
}

impl NeighborWriter {
    /// Appends the neighbor `index` of the peer's next endpoint, which has `direction`.
    #[inline]
    pub fn push(&mut self, direction: Direction, index: u32) {
        let is_changed =
            std::mem::replace(&mut self.last_indexes[direction as usize], index) != index;
        self.change_flags.push(is_changed);
        // A branch on `is_changed` would be unpredictable.
        self.indexes.push(index);
        (self.indexes).truncate(self.indexes.len() - usize::from(!is_changed));
    }

    /// Moves the content, if there is any, to `bytes`.
    pub fn take_bytes(&mut self, bytes: &mut Vec<u8>) {
        if !self.change_flags.is_empty() {
            write_column(&self.change_flags, bytes);
            write_column(&self.indexes, bytes);
            self.change_flags.clear();
            self.indexes.clear();
            self.last_indexes = [0; 2];
        }
    }

    pub fn shrink_buffers(&mut self) {
        self.change_flags.shrink_to(RETAINED_CAPACITY);
        self.indexes.shrink_to(RETAINED_CAPACITY);
    }
}

/// Reads what a [`NeighborWriter`] has written.
pub(super) struct NeighborReader<'a> {
    change_flags: ColumnValues<'a>,
    indexes: ColumnValues<'a>,
    last_indexes: [u32; 2],
}

impl<'a> NeighborReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut decoder = Decoder::new(bytes);
        Ok(Self {
            change_flags: read_column(&mut decoder)?,
            indexes: read_column(&mut decoder)?,
            last_indexes: [0; 2],
        })
    }

    /// Returns the number of unread indexes.
    pub fn len(&self) -> usize {
        self.change_flags.len()
    }

    /// Returns the neighbor of the next endpoint, which has `direction`.
    #[inline]
    pub fn read_index(&mut self, direction: Direction) -> Option<u32> {
        let index = &mut self.last_indexes[direction as usize];
        if self.change_flags.next()? != 0 {
            *index = self.indexes.next()? as u32;
        }
        Some(*index)
    }
}
