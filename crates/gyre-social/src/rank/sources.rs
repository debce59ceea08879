//! What the shares of one rank worker's accounts depend on: their ids and out-degrees.

use std::collections::VecDeque;

use gyre_dataflow::{DecodeError, Epoch, MAX_EPOCHS_IN_FLIGHT, TableDelta};
use gyre_model::AccountId;

use super::delta::{SourceChange, read_source_changes};
use super::placement::Placement;
use crate::state::{Decoder, RollingSnapshot, SnapshotRecord, grow_to, prefetch, write_varint};

const BLOCK_LENGTH: usize = 4096;

#[derive(Clone, Copy, Debug, Default)]
struct Source {
    /// Valid in every epoch in which the degree is not 0.
    id: AccountId,
    degree: u32,
    /// The low bits of the newest epoch that changed the degree.
    edit_epoch: u32,
}

/// An account whose out-edges an epoch changed.
#[derive(Clone, Copy, Debug)]
pub(super) struct SourceEdit {
    pub id: AccountId,
    pub index: u32,
    pub previous_degree: u32,
    pub degree: u32,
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
    snapshot: RollingSnapshot,
}

impl Default for Sources {
    fn default() -> Self {
        Self {
            sources: Vec::new(),
            recent_edits: VecDeque::new(),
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

    /// Returns the id and the out-degree of the account at `index` at the end of `epoch`.
    #[inline]
    pub fn get(&self, index: u32, epoch: Epoch) -> (AccountId, u32) {
        let source = self
            .sources
            .get(index as usize)
            .copied()
            .unwrap_or_default();
        let distance = source.edit_epoch.wrapping_sub((epoch + 1) as u32);
        let earlier_degree = (distance < MAX_EPOCHS_IN_FLIGHT as u32)
            .then(|| self.find_degree_before_later_edits(index, epoch));
        (source.id, earlier_degree.flatten().unwrap_or(source.degree))
    }

    #[inline(never)]
    fn find_degree_before_later_edits(&self, index: u32, epoch: Epoch) -> Option<u32> {
        let mut later_edits = self.recent_edits.iter().filter(|entry| entry.0 > epoch);
        later_edits.find_map(|(_, EpochEdits { sources, .. })| {
            let position = sources.binary_search_by_key(&index, |edit| edit.index);
            Some(sources[position.ok()?].previous_degree)
        })
    }

    pub fn get_edits(&self, epoch: Epoch) -> Option<&EpochEdits> {
        let entry = self.recent_edits.iter().find(|entry| entry.0 == epoch);
        entry.map(|entry| &entry.1)
    }

    /// Applies all `source_changes` of the deltas of `epoch`. They are kept until the epoch is
    /// retired if `placement` is given, which is needless before any account has a mass.
    pub fn apply_changes(
        &mut self,
        epoch: Epoch,
        source_changes: &[u8],
        placement: Option<Placement>,
    ) {
        let (mut edits, mut change_count) = (EpochEdits::default(), 0);
        let apply_change = |change: SourceChange| {
            change_count += 1;
            let (previous_degree, source) = self.update_source(&change);
            source.edit_epoch = epoch as u32;
            let Some(placement) = placement else {
                return;
            };
            let target_offsets = [&[], change.added, change.removed].map(|targets| {
                (edits.targets).extend(targets.iter().map(|&it| placement.locate_vertex(it)));
                edits.targets.len() as u32
            });
            edits.sources.push(SourceEdit {
                id: source.id,
                index: change.index,
                previous_degree,
                degree: change.degree,
                target_offsets,
            });
        };
        read_source_changes(source_changes, apply_change).expect("rank.delta writes valid deltas");
        (self.snapshot).record_changes(change_count, self.sources.len(), |log| {
            log.extend_from_slice(source_changes)
        });
        edits.sources.sort_by_key(|edit| edit.index);
        self.recent_edits.push_back((epoch, edits));
    }

    /// Returns the previous degree and the updated account.
    fn update_source(&mut self, change: &SourceChange) -> (u32, &mut Source) {
        grow_to(&mut self.sources, change.index as usize + 1);
        let source = &mut self.sources[change.index as usize];
        source.id = change.id.unwrap_or(source.id);
        (std::mem::replace(&mut source.degree, change.degree), source)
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
                write_varint(bytes, source.degree.into());
                if source.degree > 0 {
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
                    source.degree = decoder.read_u32()?;
                    if source.degree > 0 {
                        let bytes = decoder.read_bytes(size_of::<AccountId>())?;
                        source.id =
                            AccountId::from_le_bytes(bytes.try_into().map_err(DecodeError::new)?);
                    }
                    index += 1;
                }
            }
            SnapshotRecord::Log(scope) => read_source_changes(value, |change| {
                if scope.contains(change.index as usize / BLOCK_LENGTH) {
                    self.update_source(&change);
                }
            })?,
        }
        Ok(())
    }
}
