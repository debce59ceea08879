//! The rank changes of the recent epochs, which queries undo.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use bytes::Bytes;
use gyre_dataflow::{DecodeError, Epoch, HISTORY_EPOCHS, TableDelta, codec};

use super::changes::{Change, ChangeDecoder, Changes, VALID_LIST};
use super::chunk::Chunk;

/// The changes of each recent epoch that has any.
#[derive(Debug, Default)]
pub(super) struct RankHistory {
    epochs: BTreeMap<Epoch, PackedChanges>,
    /// The epochs that the checkpoint holds, in ascending order.
    saved_epochs: VecDeque<Epoch>,
}

impl RankHistory {
    pub fn get(&self, epoch: Epoch) -> Option<&PackedChanges> {
        self.epochs.get(&epoch)
    }

    pub fn iterate_after(&self, epoch: Epoch) -> impl Iterator<Item = &PackedChanges> {
        (self
            .epochs
            .range((Bound::Excluded(epoch), Bound::Unbounded)))
        .map(|(_, changes)| changes)
    }

    pub fn insert(&mut self, epoch: Epoch, list: Bytes) -> Result<(), DecodeError> {
        if !list.is_empty() {
            self.epochs.insert(epoch, PackedChanges::new(list)?);
        }
        Ok(())
    }

    /// Removes the changes that no query reads or lists once `epoch` has started.
    pub fn remove_expired(&mut self, epoch: Epoch) {
        self.epochs = self.epochs.split_off(&epoch.saturating_sub(HISTORY_EPOCHS));
    }

    /// Writes the difference from the previous call, without copying any list.
    pub fn write(&mut self, table: &mut TableDelta) {
        let first_epoch = self.epochs.keys().next().copied().unwrap_or(Epoch::MAX);
        while let Some(epoch) = self.saved_epochs.pop_front_if(|epoch| *epoch < first_epoch) {
            table.delete(&epoch.to_be_bytes());
        }
        if table.start_rewrite() {
            self.saved_epochs.clear();
        }
        let first_unsaved_epoch = self.saved_epochs.back().map_or(0, |epoch| epoch + 1);
        for (&epoch, changes) in self.epochs.range(first_unsaved_epoch..) {
            let list = changes.list.clone();
            table.defer(move |table| table.put(&epoch.to_be_bytes(), &list));
            self.saved_epochs.push_back(epoch);
        }
        table.expire_before(first_epoch);
    }

    pub fn restore(&mut self, mut key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        let epoch = Epoch::from_be_bytes(codec::take_array(&mut key)?);
        self.saved_epochs.push_back(epoch);
        self.insert(epoch, Bytes::copy_from_slice(value))
    }
}

/// Changes in ascending order of index, at about one byte each.
#[derive(Debug)]
pub(super) struct PackedChanges {
    list: Bytes,
    segments: Box<[Segment]>,
}

/// The position of a chunk in the list.
#[derive(Debug)]
struct Segment {
    first_index: u32,
    offset: u32,
}

impl PackedChanges {
    fn new(list: Bytes) -> Result<Self, DecodeError> {
        let (mut segments, mut remainder) = (Vec::new(), &list[..]);
        while !remainder.is_empty() {
            let offset = u32::try_from(list.len() - remainder.len()).map_err(DecodeError::new)?;
            let first_index = Chunk::split_off(&mut remainder)?.base_index;
            segments.push(Segment {
                first_index,
                offset,
            });
        }
        let segments = segments.into();
        Ok(Self { list, segments })
    }

    pub fn count_segments(&self) -> usize {
        self.segments.len()
    }

    /// Returns the segments from the one that would hold `index`.
    fn find_segments(&self, index: u32) -> &[Segment] {
        let position = (self.segments).partition_point(|segment| segment.first_index <= index);
        &self.segments[position.saturating_sub(1)..]
    }

    fn decode_segment<'a>(&self, segment: &Segment, decoder: &'a mut ChangeDecoder) -> Changes<'a> {
        let chunk = Chunk::split_off(&mut &self.list[segment.offset as usize..]);
        decoder.decode_chunk(&chunk.expect(VALID_LIST))
    }

    /// Iterates over the changes from `start_index` on.
    pub fn iterate_from(&self, start_index: u32) -> impl Iterator<Item = Change> {
        let mut decoder = ChangeDecoder::default();
        (self.find_segments(start_index).iter())
            .flat_map(move |segment| {
                Vec::from_iter(self.decode_segment(segment, &mut decoder).iter())
            })
            .skip_while(move |change| change.index < start_index)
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
        let mut decoder = ChangeDecoder::default();
        while let Some(&(start_index, _)) = ranks.first()
            && let [segment, later_segments @ ..] = self.find_segments(start_index)
        {
            let rank_count = later_segments.first().map_or(ranks.len(), |next| {
                ranks.partition_point(|rank| rank.0 < next.first_index)
            });
            let segment_ranks;
            (segment_ranks, ranks) = ranks.split_at_mut(rank_count);
            let changes = self.decode_segment(segment, &mut decoder);
            for (index, rank) in segment_ranks {
                *rank = rank.wrapping_sub(changes.find_difference(*index) as u64);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rank::changes::tests::encode_changes;

    #[test]
    fn undo_finds_every_index_across_segment_boundaries() {
        let get_difference = |index: u32| match index % 3 {
            1 => [-1, 1, 2, i64::MIN, 500][index as usize % 5],
            _ => 0,
        };
        let changes = Vec::from_iter((0..1_000).map(|index| Change {
            index,
            difference: get_difference(index),
        }));
        let packed = PackedChanges::new(encode_changes(&changes)).unwrap();
        for start_index in 0..998 {
            let mut indexed_ranks =
                [start_index, start_index + 1].map(|index| (index, get_difference(index) as u64));
            let mut ranks = indexed_ranks.map(|(_, rank)| rank);
            packed.add_multiple(-1, start_index, &mut ranks);
            assert_eq!(ranks, [0, 0], "start_index {start_index}");
            packed.undo_changes(&mut indexed_ranks);
            assert_eq!(indexed_ranks, [(start_index, 0), (start_index + 1, 0)]);
        }
    }
}
