//! A separate rank worker's copy of the ids and out-edges of its accounts.

use std::collections::BTreeMap;

use gyre_dataflow::{DecodeError, Epoch, TableDelta};
use gyre_model::AccountId;

use super::delta::{SourceChange, read_source_changes};
use super::sources::{EpochEdits, SourceEdit, Sources};
use crate::graph::Vertex;
use crate::state::{
    Assignment, Decoder, LargeArray, Lookahead, PackedLists, RollingSnapshot, SnapshotRecord,
    apply_toggles, prefetch, write_varint,
};

const BLOCK_LENGTH: usize = 2048;

#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed(2))]
struct Account {
    /// Valid in every epoch in which the account has out-edges.
    id: AccountId,
    /// The low bits of the newest epoch that changed the out-edges.
    edit_epoch: u16,
}

/// The newest version of the accounts, by rank index.
pub(super) struct Replica {
    accounts: LargeArray<Account>,
    lists: PackedLists,
    snapshot: RollingSnapshot,
}

impl Default for Replica {
    fn default() -> Self {
        Self {
            accounts: LargeArray::default(),
            lists: PackedLists::default(),
            snapshot: RollingSnapshot::new(2),
        }
    }
}

impl Replica {
    pub fn index_count(&self) -> usize {
        self.accounts.len()
    }

    /// Applies and logs `source_changes` of `epoch`, and returns them as edits.
    pub fn apply_changes(&mut self, epoch: Epoch, source_changes: &[u8]) -> EpochEdits {
        let edits = (self.edit_lists(epoch, source_changes, |_| true))
            .expect("rank.delta writes valid deltas");
        (self.snapshot).record_changes(edits.sources.len(), self.accounts.len(), |log| {
            write_varint(log, source_changes.len() as u64);
            log.extend_from_slice(source_changes);
        });
        edits
    }

    /// Applies those of `source_changes` whose block `is_selected`. No index may repeat.
    fn edit_lists(
        &mut self,
        epoch: Epoch,
        source_changes: &[u8],
        is_selected: impl Fn(usize) -> bool,
    ) -> Result<EpochEdits, DecodeError> {
        let mut edits = EpochEdits::default();
        read_source_changes(source_changes, |change| {
            let (index, mut edit) = (change.index, SourceEdit::default());
            if !is_selected(index as usize / BLOCK_LENGTH) {
                return;
            }
            self.accounts.grow_to(index as usize + 1);
            if let Some(id) = change.id {
                self.accounts[index as usize].id = id;
                self.lists.set_list(index, change.added);
                edit.degree = change.added.len() as u32;
            } else {
                edit.target_offsets = edits.push_targets(change.added, change.removed);
            }
            edits.sources.push(SourceEdit { index, ..edit });
        })?;
        edits.sources.sort_by_key(|edit| edit.index);

        let (mut assignments, sources) = (Vec::new(), std::mem::take(&mut edits.sources));
        let mut lookahead = Lookahead::new(&sources);
        for &(mut edit) in &sources {
            lookahead.advance(|later| self.prefetch_source(later.index));
            let ([added, removed], index) = (edits.get_targets(&edit), edit.index);
            let account = &mut self.accounts[index as usize];
            (edit.id, account.edit_epoch) = (account.id, epoch as u16);
            // A new list is complete already.
            if edit.degree == 0 {
                edit.previous_degree = self.lists.get_length(index);
                edit.degree = edit.previous_degree + added.len() as u32 - removed.len() as u32;
            }
            let start = assignments.len();
            for (targets, is_present) in [(added, true), (removed, false)] {
                assignments.extend(targets.iter().map(|&element| Assignment {
                    index,
                    element,
                    is_present,
                }));
            }
            assignments[start..].sort_unstable_by_key(|assignment| assignment.element);
            edits.sources.push(edit);
        }
        self.lists.apply_assignments(&assignments, |_, _| {});
        Ok(edits)
    }

    #[inline]
    fn prefetch_source(&self, index: u32) {
        prefetch(&self.accounts, index as usize);
        self.lists.prefetch_header(index);
    }

    /// Writes each block as the changes that create its lists.
    pub fn write(&mut self, table: &mut TableDelta) {
        let (block_count, mut targets) = (self.accounts.len().div_ceil(BLOCK_LENGTH), Vec::new());
        self.snapshot.write(table, block_count, |number, bytes| {
            let start = number * BLOCK_LENGTH;
            for (index, account) in (start as u32..)
                .zip(&self.accounts[start..])
                .take(BLOCK_LENGTH)
            {
                targets.clear();
                self.lists.append_to(index, &mut targets);
                if !targets.is_empty() {
                    let change = SourceChange {
                        index,
                        id: Some(account.id),
                        added: &targets,
                        removed: &[],
                    };
                    change.encode(bytes);
                }
            }
        });
    }

    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        match self.snapshot.restore(key, value)? {
            SnapshotRecord::Progress => {}
            SnapshotRecord::Block(number) => {
                self.accounts.grow_to(number * BLOCK_LENGTH + 1);
                self.edit_lists(0, value, |_| true)?;
            }
            SnapshotRecord::Log(scope) => {
                let mut decoder = Decoder::new(value);
                while !decoder.is_empty() {
                    let length = decoder.read_varint()? as usize;
                    self.edit_lists(0, decoder.read_bytes(length)?, |block| {
                        scope.contains(block)
                    })?;
                }
            }
        }
        Ok(())
    }
}

/// The [`Sources`] of a replica, which undo the edits of the later epochs in flight.
pub(super) struct ReplicaSources<'a> {
    replica: &'a Replica,
    edits: &'a BTreeMap<Epoch, EpochEdits>,
    epoch: Epoch,
    newest_epoch: Epoch,
}

impl<'a> ReplicaSources<'a> {
    pub fn new(replica: &'a Replica, edits: &'a BTreeMap<Epoch, EpochEdits>, epoch: Epoch) -> Self {
        let newest_epoch = edits.keys().next_back().copied().unwrap_or(epoch);
        Self {
            replica,
            edits,
            epoch,
            newest_epoch,
        }
    }

    #[inline]
    fn may_be_edited_later(&self, account: Account) -> bool {
        let age = (self.newest_epoch as u16).wrapping_sub(account.edit_epoch);
        self.epoch + Epoch::from(age) < self.newest_epoch
    }

    /// Iterates over the later edits at `index`, oldest first, each with its targets.
    fn iterate_later_edits(
        &self,
        index: u32,
    ) -> impl Iterator<Item = (&SourceEdit, [&[Vertex]; 2])> {
        (self.edits.range(self.epoch + 1..)).filter_map(move |(_, edits)| {
            let position = (edits.sources).binary_search_by_key(&index, |edit| edit.index);
            let edit = &edits.sources[position.ok()?];
            Some((edit, edits.get_targets(edit)))
        })
    }

    #[inline(never)]
    fn list_earlier_targets(&self, index: u32) -> Vec<Vertex> {
        let (mut toggled, mut was_emptied, mut targets) = (Vec::new(), false, Vec::new());
        for (edit, lists) in self.iterate_later_edits(index) {
            was_emptied = edit.previous_degree == 0;
            if was_emptied {
                break;
            }
            toggled.extend(lists.into_iter().flatten().copied());
        }
        if !was_emptied {
            self.replica.lists.append_to(index, &mut targets);
        }
        toggled.sort_unstable();
        apply_toggles(&targets, &toggled, usize::MAX)
    }
}

impl Sources for ReplicaSources<'_> {
    fn index_count(&self) -> usize {
        self.replica.index_count()
    }

    #[inline]
    fn get_source(&self, index: u32) -> (AccountId, u32) {
        let Some(&account) = self.replica.accounts.get(index as usize) else {
            return (0, 0);
        };
        if self.may_be_edited_later(account)
            && let Some((edit, _)) = self.iterate_later_edits(index).next()
        {
            return (account.id, edit.previous_degree);
        }
        (account.id, self.replica.lists.get_length(index))
    }

    #[inline]
    fn append_targets(&self, index: u32, targets: &mut Vec<Vertex>) {
        match self.may_be_edited_later(self.replica.accounts[index as usize]) {
            true => targets.extend(self.list_earlier_targets(index)),
            false => self.replica.lists.append_to(index, targets),
        }
    }

    #[inline]
    fn prefetch_source(&self, index: u32) {
        self.replica.prefetch_source(index);
    }

    #[inline]
    fn prefetch_targets(&self, index: u32) {
        self.replica.lists.prefetch_list(index);
    }
}
