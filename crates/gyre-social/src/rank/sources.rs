//! What the shares of one rank worker's accounts depend on: their ids and fan-outs.

use std::collections::VecDeque;

use gyre_dataflow::{DecodeError, Epoch, TableDelta, codec};
use gyre_model::AccountId;

use super::delta::{FanOut, SourceChange, read_source_changes};
use super::placement::{Placement, WorkerSet};
use crate::state::{
    Decoder, Lookahead, RollingSnapshot, SnapshotRecord, grow_to, prefetch, write_varint,
};

const BLOCK_LENGTH: usize = 4096;

#[derive(Clone, Copy, Debug, Default)]
struct Source {
    /// Valid in every epoch in which the degree is not 0.
    id: AccountId,
    fan_out: FanOut,
    /// The low bits of the newest epoch that changed the out-edges.
    edit_epoch: u16,
}

/// An account whose out-edges an epoch changed.
#[derive(Clone, Copy, Debug)]
pub(super) struct SourceEdit {
    pub id: AccountId,
    pub index: u32,
    pub previous_fan_out: FanOut,
    pub fan_out: FanOut,
    /// Where its added targets start in [`EpochEdits::targets`], where its removed ones do, and
    /// where they end.
    pub target_offsets: [u32; 3],
}

/// The changes of one epoch to the out-edges.
#[derive(Debug, Default)]
pub(super) struct EpochEdits {
    /// In ascending order of index.
    pub sources: Vec<SourceEdit>,
    /// Rank workers and rank indexes.
    pub targets: Vec<(u32, u32)>,
}

/// The accounts by rank index, readable as of any epoch in flight.
pub(super) struct Sources {
    sources: Vec<Source>,
    /// Oldest first.
    recent_edits: VecDeque<(Epoch, EpochEdits)>,
    newest_epoch: Epoch,
    snapshot: RollingSnapshot,
}

impl Default for Sources {
    fn default() -> Self {
        Self {
            sources: Vec::new(),
            recent_edits: VecDeque::new(),
            newest_epoch: 0,
            snapshot: RollingSnapshot::new(2),
        }
    }
}

impl Sources {
    pub fn index_count(&self) -> usize {
        self.sources.len()
    }

    #[inline]
    pub fn prefetch(&self, index: u32) {
        prefetch(&self.sources, index as usize);
    }

    /// Returns the id and the fan-out of the account at `index` at the end of `epoch`.
    #[inline]
    pub fn get(&self, index: u32, epoch: Epoch) -> (AccountId, FanOut) {
        let source = self
            .sources
            .get(index as usize)
            .copied()
            .unwrap_or_default();
        let age = (self.newest_epoch as u16).wrapping_sub(source.edit_epoch);
        let earlier_fan_out = (epoch + Epoch::from(age) < self.newest_epoch)
            .then(|| self.find_fan_out_before_later_edits(index, epoch));
        (
            source.id,
            earlier_fan_out.flatten().unwrap_or(source.fan_out),
        )
    }

    #[inline(never)]
    fn find_fan_out_before_later_edits(&self, index: u32, epoch: Epoch) -> Option<FanOut> {
        let mut later_edits = self.recent_edits.iter().filter(|entry| entry.0 > epoch);
        later_edits.find_map(|(_, EpochEdits { sources, .. })| {
            let position = sources.binary_search_by_key(&index, |edit| edit.index);
            Some(sources[position.ok()?].previous_fan_out)
        })
    }

    pub fn get_edits(&self, epoch: Epoch) -> Option<&EpochEdits> {
        let entry = self.recent_edits.iter().find(|entry| entry.0 == epoch);
        entry.map(|entry| &entry.1)
    }

    /// Applies all `source_changes` of the deltas of `epoch`. They are kept until the epoch is
    /// retired if `placement` is given, which is needless before any account has a mass. Without it,
    /// the changes may be split over several calls.
    pub fn apply_changes(
        &mut self,
        epoch: Epoch,
        source_changes: &[u8],
        placement: Option<Placement>,
    ) {
        let (mut edits, mut change_count) = (EpochEdits::default(), 0);
        let apply_change = |change: SourceChange| {
            change_count += 1;
            let Some(placement) = placement else {
                return self.assign_source(&change);
            };
            let target_offsets = [&[], change.added, change.removed].map(|targets| {
                (edits.targets).extend(targets.iter().map(|&it| placement.locate_vertex(it)));
                edits.targets.len() as u32
            });
            edits.sources.push(SourceEdit {
                id: change.id.unwrap_or_default(),
                index: change.index,
                previous_fan_out: FanOut::default(),
                fan_out: change.fan_out,
                target_offsets,
            });
        };
        read_source_changes(source_changes, apply_change).expect("rank.delta writes valid deltas");
        edits.sources.sort_by_key(|edit| edit.index);
        self.apply_edits(epoch, &mut edits.sources);
        (self.snapshot).record_changes(change_count, self.sources.len(), |log| {
            log.extend_from_slice(source_changes)
        });
        self.recent_edits.push_back((epoch, edits));
        self.newest_epoch = epoch;
    }

    /// Stores the new fan-outs of the sorted `edits`, and fills in their ids and previous fan-outs.
    fn apply_edits(&mut self, epoch: Epoch, edits: &mut [SourceEdit]) {
        let indexes = Vec::from_iter(edits.iter().map(|edit| edit.index));
        grow_to(
            &mut self.sources,
            indexes.last().map_or(0, |&it| it as usize + 1),
        );
        let mut lookahead = Lookahead::new(indexes);
        for edit in edits {
            lookahead.advance(|later| self.prefetch(later));
            let source = &mut self.sources[edit.index as usize];
            edit.previous_fan_out = source.fan_out;
            if source.fan_out.degree > 0 {
                edit.id = source.id;
            }
            *source = Source {
                id: edit.id,
                fan_out: edit.fan_out,
                edit_epoch: epoch as u16,
            };
        }
    }

    /// Applies a `change` that no epoch in flight must undo.
    fn assign_source(&mut self, change: &SourceChange) {
        grow_to(&mut self.sources, change.index as usize + 1);
        let source = &mut self.sources[change.index as usize];
        source.id = change.id.unwrap_or(source.id);
        source.fan_out = change.fan_out;
    }

    pub fn retire_epoch(&mut self, epoch: Epoch) {
        while self
            .recent_edits
            .pop_front_if(|entry| entry.0 <= epoch)
            .is_some()
        {}
    }

    pub fn write(&mut self, table: &mut TableDelta) {
        let block_count = self.sources.len().div_ceil(BLOCK_LENGTH);
        self.snapshot.write(table, block_count, |number, bytes| {
            for source in self.sources[number * BLOCK_LENGTH..]
                .iter()
                .take(BLOCK_LENGTH)
            {
                write_varint(bytes, source.fan_out.degree.into());
                if source.fan_out.degree > 0 {
                    bytes.extend_from_slice(&source.fan_out.workers.0.to_le_bytes());
                    bytes.extend_from_slice(&source.id.to_le_bytes());
                }
            }
        });
    }

    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        match self.snapshot.restore(key, value)? {
            SnapshotRecord::Progress => {}
            SnapshotRecord::Block(number) => {
                let (mut decoder, mut index) = (Decoder::new(value), number * BLOCK_LENGTH);
                while !decoder.is_empty() {
                    grow_to(&mut self.sources, index + 1);
                    let source = &mut self.sources[index];
                    source.fan_out.degree = decoder.read_u32()?;
                    if source.fan_out.degree > 0 {
                        let bytes = &mut decoder
                            .read_bytes(size_of::<WorkerSet>() + size_of::<AccountId>())?;
                        source.fan_out.workers.0 = u16::from_le_bytes(codec::take_array(bytes)?);
                        source.id = AccountId::from_le_bytes(codec::take_array(bytes)?);
                    }
                    index += 1;
                }
            }
            SnapshotRecord::Log(scope) => read_source_changes(value, |change| {
                if scope.contains(change.index as usize / BLOCK_LENGTH) {
                    self.assign_source(&change);
                }
            })?,
        }
        Ok(())
    }
}
