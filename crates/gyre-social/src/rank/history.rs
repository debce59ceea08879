//! The rank changes of one epoch, compressed for the query history.
//!
//! A change is a varint that holds its distance from the previous index and, in the low two bits,
//! its difference plus one. The value [`ESCAPE`] there means that a signed varint follows.

use bytes::Bytes;
use gyre_dataflow::DecodeError;
use serde::{Deserialize, Serialize};

use super::changes::Change;
use crate::state::{Decoder, write_signed, write_varint};

/// The number of changes that a look-up decodes at most before it reaches its index.
const SEGMENT_LENGTH: usize = 128;
const ESCAPE: u64 = 3;

/// Changes in ascending order of index, at one to two bytes each.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct PackedChanges {
    bytes: Bytes,
    segments: Box<[Segment]>,
}

/// A position in `bytes` at which decoding can start.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Segment {
    /// The index of the change before the segment, or 0.
    previous_index: u32,
    offset: u32,
}

/// Builds [`PackedChanges`].
#[derive(Debug, Default)]
pub(super) struct ChangePacker {
    bytes: Vec<u8>,
    segments: Vec<Segment>,
    previous_index: u32,
}

impl ChangePacker {
    /// Appends `changes`, whose indexes must be ascending and above those appended before.
    pub fn extend(&mut self, changes: &[Change]) {
        self.bytes.reserve(3 * changes.len());
        for segment in changes.chunks(SEGMENT_LENGTH) {
            let offset =
                u32::try_from(self.bytes.len()).expect("one epoch's rank changes exceed 4 GiB");
            self.segments.push(Segment {
                previous_index: self.previous_index,
                offset,
            });
            for &Change { index, difference } in segment {
                let code = (difference.wrapping_add(1) as u64).min(ESCAPE);
                write_varint(
                    &mut self.bytes,
                    u64::from(index - self.previous_index) << 2 | code,
                );
                if code == ESCAPE {
                    write_signed(&mut self.bytes, difference);
                }
                self.previous_index = index;
            }
        }
    }

    /// Returns the changes, unless there are none.
    pub fn finish(self) -> Option<PackedChanges> {
        let (bytes, segments) = (
            Bytes::copy_from_slice(&self.bytes),
            self.segments[..].into(),
        );
        (!bytes.is_empty()).then_some(PackedChanges { bytes, segments })
    }
}

fn read_change(decoder: &mut Decoder, previous_index: u32) -> Result<Change, DecodeError> {
    let head = decoder.read_varint()?;
    let difference = match head & 3 {
        ESCAPE => decoder.read_signed()?,
        code => code as i64 - 1,
    };
    Ok(Change {
        index: previous_index + (head >> 2) as u32,
        difference,
    })
}

impl PackedChanges {
    pub fn count_segments(&self) -> usize {
        self.segments.len()
    }

    /// Iterates over the changes from `start_index` on.
    pub fn iterate_from(&self, start_index: u32) -> impl Iterator<Item = Change> {
        let position = self
            .segments
            .partition_point(|it| it.previous_index < start_index);
        let segment = &self.segments[position.saturating_sub(1)];
        let mut decoder = Decoder::new(&self.bytes[segment.offset as usize..]);
        let mut index = segment.previous_index;
        let changes = std::iter::from_fn(move || {
            let change = (!decoder.is_empty()).then(|| read_change(&mut decoder, index))?;
            let change = change.expect("ChangePacker wrote these bytes");
            index = change.index;
            Some(change)
        });
        changes.skip_while(move |change| change.index < start_index)
    }

    /// Adds `factor` times the changes to `ranks`, which belong to consecutive indexes from
    /// `start_index`.
    pub fn add_multiple(&self, factor: i64, start_index: u32, ranks: &mut [u64]) {
        for change in self.iterate_from(start_index) {
            let Some(rank) = ranks.get_mut((change.index - start_index) as usize) else {
                return;
            };
            *rank = rank.wrapping_add_signed(change.difference.wrapping_mul(factor));
        }
    }

    /// Subtracts the changes from `ranks`, which holds ascending indexes with their ranks. It decodes
    /// only the segments that have one of those indexes.
    pub fn undo_changes(&self, mut ranks: &mut [(u32, u64)]) {
        while let Some(&(start_index, _)) = ranks.first() {
            let position = (self.segments).partition_point(|it| it.previous_index < start_index);
            let last_index = (self.segments.get(position)).map_or(u32::MAX, |it| it.previous_index);
            let segment_ranks;
            (segment_ranks, ranks) =
                ranks.split_at_mut(ranks.partition_point(|rank| rank.0 <= last_index));
            let mut changes = self.iterate_from(start_index).peekable();
            for (index, rank) in segment_ranks {
                while let Some(change) = changes.next_if(|change| change.index <= *index) {
                    if change.index == *index {
                        *rank = rank.wrapping_sub(change.difference as u64);
                    }
                }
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
            0 => [-1, 1, 2, i64::MIN, 500][index as usize % 5],
            _ => 0,
        };
        let changes: Vec<_> = (0..1_000)
            .step_by(3)
            .map(|index| Change {
                index,
                difference: get_difference(index),
            })
            .collect();
        let mut packer = ChangePacker::default();
        changes.chunks(200).for_each(|chunk| packer.extend(chunk));
        let packed = packer.finish().unwrap();
        for start_index in 0..998 {
            let mut ranks =
                [start_index, start_index + 1].map(|index| get_difference(index) as u64);
            packed.add_multiple(-1, start_index, &mut ranks);
            assert_eq!(ranks, [0, 0], "start_index {start_index}");
        }
    }
}
