//! The rank changes of the recent epochs, which queries undo.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use bytes::Bytes;
use gyre_dataflow::{DecodeError, Epoch, HISTORY_EPOCHS, TableDelta, codec};

use super::changes::{Change, ChangeDecoder, ChangeEncoder, Changes, VALID_LIST};
use super::chunk::Chunk;

/// The number of changes that one step packs, in about 0.1 ms.
const PACKING_STEP_LENGTH: usize = if cfg!(test) { 4 } else { 1 << 14 };

/// The changes of each recent epoch that has any.
#[derive(Debug, Default)]
pub(super) struct RankHistory {
    epochs: BTreeMap<Epoch, PackedChanges>,
    /// It follows all of `epochs`.
    newest: Option<UnpackedEpoch>,
    /// The first part of the last packed epoch, for reuse. A new one would cause page faults.
    pub spare_changes: Vec<Change>,
    /// The epochs that the checkpoint holds, in ascending order.
    saved_epochs: VecDeque<Epoch>,
}

impl RankHistory {
    pub fn get(&self, epoch: Epoch) -> Option<&PackedChanges> {
        match &self.newest {
            Some(newest) if newest.epoch == epoch => Some(newest.get_packed()),
            _ => self.epochs.get(&epoch),
        }
    }

    pub fn count_epochs_after(&self, epoch: Epoch) -> usize {
        let has_newest = self.newest.as_ref().is_some_and(|it| it.epoch > epoch);
        self.epochs.range(epoch + 1..).count() + usize::from(has_newest)
    }

    pub fn iterate_after(&self, epoch: Epoch) -> impl Iterator<Item = &PackedChanges> {
        let newest = self.newest.iter().filter(move |it| it.epoch > epoch);
        (self
            .epochs
            .range((Bound::Excluded(epoch), Bound::Unbounded)))
        .map(|(_, changes)| changes)
        .chain(newest.map(UnpackedEpoch::get_packed))
    }

    /// Adds the newest `epoch`, whose changes are those of `encoder` followed by the sum of the two
    /// ascending `parts`. They are packed by [`Self::advance_packing`], or else by the first read.
    pub fn insert_sum(&mut self, epoch: Epoch, encoder: ChangeEncoder, parts: [Vec<Change>; 2]) {
        self.finish_packing();
        let is_packed = parts.iter().all(Vec::is_empty);
        self.newest = Some(UnpackedEpoch {
            epoch,
            packer: RefCell::new(Box::new(Packer {
                encoder,
                parts,
                counts: [0; 2],
            })),
            packed: OnceCell::new(),
        });
        if is_packed {
            self.finish_packing();
        }
    }

    /// Packs some changes of the newest epoch, and returns whether it was unpacked.
    pub fn advance_packing(&mut self) -> bool {
        let Some(newest) = &mut self.newest else {
            return false;
        };
        if !newest.packer.get_mut().pack_changes() {
            self.finish_packing();
        }
        true
    }

    fn finish_packing(&mut self) {
        if let Some(newest) = self.newest.take() {
            newest.get_packed();
            [self.spare_changes, _] = newest.packer.into_inner().parts;
            let changes = newest.packed.into_inner().filter(|it| !it.list.is_empty());
            self.epochs.extend(changes.map(|it| (newest.epoch, it)));
        }
    }

    /// Removes the changes that no query reads or lists once `epoch` has started.
    pub fn remove_expired(&mut self, epoch: Epoch) {
        let first_epoch = epoch.saturating_sub(HISTORY_EPOCHS);
        self.newest.take_if(|newest| newest.epoch < first_epoch);
        self.epochs = self.epochs.split_off(&first_epoch);
    }

    /// Writes the difference from the previous call, without copying any list.
    pub fn write(&mut self, table: &mut TableDelta) {
        self.finish_packing();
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
        (self.epochs).insert(epoch, PackedChanges::new(Bytes::copy_from_slice(value))?);
        Ok(())
    }
}

/// An epoch whose changes are not packed yet, because its summary need not wait for that.
#[derive(Debug)]
struct UnpackedEpoch {
    epoch: Epoch,
    packer: RefCell<Box<Packer>>,
    packed: OnceCell<PackedChanges>,
}

impl UnpackedEpoch {
    fn get_packed(&self) -> &PackedChanges {
        self.packed.get_or_init(|| {
            let mut packer = self.packer.borrow_mut();
            while packer.pack_changes() {}
            PackedChanges::new(packer.encoder.take_list()).expect("an epoch's changes fit in 4 GiB")
        })
    }
}

/// Merges two ascending lists into an encoder, which sums the changes of equal indexes.
#[derive(Debug)]
struct Packer {
    encoder: ChangeEncoder,
    parts: [Vec<Change>; 2],
    /// The number of packed changes of each part.
    counts: [usize; 2],
}

impl Packer {
    /// Packs up to [`PACKING_STEP_LENGTH`] changes, and returns whether there were any.
    fn pack_changes(&mut self) -> bool {
        let [mut first, mut second] = [0, 1].map(|it| &self.parts[it][self.counts[it]..]);
        let length = PACKING_STEP_LENGTH.min(first.len() + second.len());
        // The second list is much shorter, so the branch is predictable.
        let take_least = |_| match (first, second) {
            ([left, ..], [right, ..]) if right.index < left.index => second.split_off_first(),
            _ => first.split_off_first().or_else(|| second.split_off_first()),
        };
        (self.encoder).extend((0..length).map_while(take_least).copied());
        self.counts = [
            self.parts[0].len() - first.len(),
            self.parts[1].len() - second.len(),
        ];
        length > 0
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
            let first_index = Chunk::split_off(&mut remainder)?.layout.base_index;
            segments.push(Segment {
                first_index,
                offset,
            });
        }
        let segments = segments.into();
        Ok(Self { list, segments })
    }

    /// Returns the number of segments that can hold the indexes from `first_index` through `last_index`.
    pub fn count_segments(&self, first_index: u32, last_index: u32) -> usize {
        (self.find_segments(first_index)).partition_point(|it| it.first_index <= last_index)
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
