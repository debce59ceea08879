//! The rank changes of one epoch, compressed for the query history.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::accumulator::RankChange;
use crate::state::{Decoder, write_signed, write_varint};

/// The number of changes that a look-up decodes at most before it reaches its index.
const SEGMENT_LENGTH: usize = 64;

/// Changes in ascending order of index, at about two bytes each.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct PackedChanges {
    /// Per change: the distance from the previous index, and the signed difference.
    bytes: Bytes,
    segments: Vec<Segment>,
}

/// A position in `bytes` at which decoding can start.
#[derive(Debug, Serialize, Deserialize)]
struct Segment {
    /// The index of the change before the segment, or 0.
    previous_index: u32,
    offset: u32,
}

impl PackedChanges {
    /// Packs `changes`, whose indexes must be distinct and ascending.
    pub fn new(changes: &[RankChange]) -> Self {
        let mut bytes = Vec::with_capacity(3 * changes.len());
        let mut previous_index = 0;
        let pack_segment = |changes: &[RankChange]| {
            let offset = u32::try_from(bytes.len()).expect("one epoch's rank changes exceed 4 GiB");
            let segment = Segment {
                previous_index,
                offset,
            };
            for change in changes {
                write_varint(&mut bytes, (change.index - previous_index).into());
                write_signed(&mut bytes, change.difference as i64);
                previous_index = change.index;
            }
            segment
        };
        let segments = changes.chunks(SEGMENT_LENGTH).map(pack_segment).collect();
        Self {
            bytes: Bytes::copy_from_slice(&bytes),
            segments,
        }
    }

    /// Undoes the changes to `ranks`, which belong to consecutive indexes from `start_index`.
    pub fn undo(&self, start_index: u32, ranks: &mut [u64]) {
        let position = self
            .segments
            .partition_point(|it| it.previous_index < start_index);
        let Some(segment) = self.segments.get(position.saturating_sub(1)) else {
            return;
        };
        let mut decoder = Decoder::new(&self.bytes[segment.offset as usize..]);
        let mut index = segment.previous_index;
        while let (Ok(next_index), Ok(difference)) =
            (decoder.read_gap(index), decoder.read_signed())
        {
            index = next_index;
            if let Some(distance) = index.checked_sub(start_index) {
                let Some(rank) = ranks.get_mut(distance as usize) else {
                    return;
                };
                *rank = rank.wrapping_sub(difference as u64);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn undo_finds_every_index_across_segment_boundaries() {
        let get_difference = |index: u32| match index % 3 {
            0 => (i64::from(index) - 500) as u64,
            _ => 0,
        };
        let changes: Vec<_> = (0..1_000)
            .step_by(3)
            .map(|index| RankChange {
                index,
                difference: get_difference(index),
            })
            .collect();
        let packed = PackedChanges::new(&changes);
        for start_index in 0..998 {
            let mut ranks = [start_index, start_index + 1].map(get_difference);
            packed.undo(start_index, &mut ranks);
            assert_eq!(ranks, [0, 0], "start_index {start_index}");
        }
    }
}
