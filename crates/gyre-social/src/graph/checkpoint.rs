//! The checkpoint encoding of neighbor lists and of their recent changes.

use gyre_dataflow::growth::assert_array_length;
use gyre_dataflow::{DecodeError, Epoch, TableDelta};

use super::column::{read_column, write_column};
use super::{GraphChanges, Vertex};
use crate::state::{
    Assignment, Decoder, PackedLists, RollingSnapshot, SnapshotRecord, append_list,
    sort_with_buffer, write_ascending, write_list, write_varint,
};

/// The number of neighbor lists in one block.
const BLOCK_LENGTH: usize = 512;

const REWRITE_RATIO: u32 = 2;

/// A restore buffers one logged change per this many elements of the lists, and at least the minimum.
/// A decoded change is several times as large as an element.
const ELEMENTS_PER_BUFFERED_CHANGE: usize = 16;
const MIN_BUFFERED_CHANGE_COUNT: usize = 1 << 14;

/// The checkpoint of one [`PackedLists`], in one table.
pub(crate) struct ListSnapshot {
    snapshot: RollingSnapshot,
    /// The logs restored so far, by block. They are applied together, so that a list is encoded less often.
    restored_assignments: Vec<Vec<Assignment>>,
    restored_count: usize,
}

impl Default for ListSnapshot {
    fn default() -> Self {
        Self {
            snapshot: RollingSnapshot::new(REWRITE_RATIO),
            restored_assignments: Vec::new(),
            restored_count: 0,
        }
    }
}

impl ListSnapshot {
    /// Records `change_count` `changes`, which `lists` already reflects, in ascending order of index.
    /// The first changes of empty lists are never read.
    pub fn record_changes(
        &mut self,
        lists: &PackedLists,
        change_count: usize,
        changes: impl Iterator<Item = Assignment>,
    ) {
        self.snapshot
            .record_changes(change_count, lists.element_count(), |log| {
                encode_assignments(changes, log)
            });
    }

    pub fn write(&mut self, table: &mut TableDelta, lists: &PackedLists) {
        let block_count = lists.list_count().div_ceil(BLOCK_LENGTH);
        self.snapshot.write(table, block_count, |block, buffer| {
            let indexes = (block * BLOCK_LENGTH..lists.list_count()).take(BLOCK_LENGTH);
            indexes
                .clone()
                .for_each(|index| lists.prefetch_list(index as u32));
            indexes.for_each(|index| lists.encode_list(index as u32, buffer));
        });
    }

    pub fn restore(
        &mut self,
        lists: &mut PackedLists,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        let mut decoder = Decoder::new(value);
        match self.snapshot.restore(key, value)? {
            SnapshotRecord::Progress => {}
            SnapshotRecord::Block(block) => {
                let mut index = (block * BLOCK_LENGTH) as u32;
                while !decoder.is_empty() {
                    lists.decode_list(index, &mut decoder)?;
                    index += 1;
                }
            }
            SnapshotRecord::Log(scope) => {
                while !decoder.is_empty() {
                    for assignment in decode_assignments(&mut decoder)? {
                        let (blocks, block) = (
                            &mut self.restored_assignments,
                            assignment.index as usize / BLOCK_LENGTH,
                        );
                        if block >= blocks.len() {
                            assert_array_length::<u64>(assignment.index as usize);
                            blocks.resize(block + 1, Vec::new());
                        }
                        if scope.contains(block) {
                            blocks[block].push(assignment);
                            self.restored_count += 1;
                        }
                    }
                    let max_count = lists.element_count() / ELEMENTS_PER_BUFFERED_CHANGE;
                    if self.restored_count > max_count.max(MIN_BUFFERED_CHANGE_COUNT) {
                        self.finish_restore(lists);
                    }
                }
            }
        }
        Ok(())
    }

    /// Applies the changes that [`Self::restore`] has buffered.
    pub fn finish_restore(&mut self, lists: &mut PackedLists) {
        self.restored_count = 0;
        let mut sort_buffer = Vec::new();
        for mut assignments in std::mem::take(&mut self.restored_assignments) {
            // The sorts are stable, and `dedup` keeps the first of equal elements.
            assignments.reverse();
            sort_with_buffer(&mut assignments, &mut sort_buffer, |assignment| {
                assignment.element.0
            });
            sort_with_buffer(&mut assignments, &mut sort_buffer, |assignment| {
                assignment.index % BLOCK_LENGTH as u32
            });
            assignments.dedup_by_key(|assignment| (assignment.index, assignment.element));
            // Setting a tag also counts a list whose changes have cancelled out.
            lists.apply_assignments(&assignments, |lists, edit| {
                _ = lists.replace_tag(edit.index, lists.get_tag(edit.index))
            });
        }
    }
}

/// Encodes `changes` without what [`derive_degrees`](super::EdgeChanges::derive_degrees) restores.
pub(super) fn encode_changes(changes: &GraphChanges, buffer: &mut Vec<u8>) {
    for edges in &changes.edges {
        write_varint(buffer, edges.is_load.into());
        encode_assignments(edges.iterate_assignments(), buffer);
    }
    for seeds in [&changes.added_seeds, &changes.removed_seeds] {
        write_ascending(buffer, seeds.iter().copied());
    }
}

/// Decodes the changes of `epoch`, and makes them the newest link of each list's chain.
pub(super) fn decode_changes(
    bytes: &[u8],
    epoch: Epoch,
    lists: &mut [PackedLists; 2],
) -> Result<GraphChanges, DecodeError> {
    let mut decoder = Decoder::new(bytes);
    let (mut changes, mut neighbors) = (GraphChanges::new(epoch), Vec::new());
    for (edges, lists) in changes.edges.iter_mut().zip(lists) {
        edges.is_load = decoder.read_varint()? != 0;
        for list in
            decode_assignments(&mut decoder)?.chunk_by(|left, right| left.index == right.index)
        {
            neighbors.clear();
            neighbors.extend(list.iter().map(|assignment| assignment.element));
            let (added, removed) =
                neighbors.split_at(list.partition_point(|assignment| assignment.is_present));
            edges.push(lists, list[0].index, added, removed);
        }
    }
    for seeds in [&mut changes.added_seeds, &mut changes.removed_seeds] {
        decoder.read_ascending(|index| seeds.push(index))?;
    }
    Ok(changes)
}

fn encode_assignments(assignments: impl Iterator<Item = Assignment>, buffer: &mut Vec<u8>) {
    let (indexes, values): (Vec<_>, Vec<_>) = assignments
        .map(
            |Assignment {
                 index,
                 element,
                 is_present,
             }| (index, u64::from(element.0) << 1 | u64::from(is_present)),
        )
        .unzip();
    write_list(&indexes, buffer);
    write_column(&values, buffer);
}

fn decode_assignments(decoder: &mut Decoder) -> Result<Vec<Assignment>, DecodeError> {
    let mut indexes = Vec::new();
    append_list(decoder, &mut indexes)?;
    let create_assignment = |(index, value): (u32, u64)| Assignment {
        index,
        element: Vertex((value >> 1) as u32),
        is_present: value & 1 == 1,
    };
    Ok(indexes
        .into_iter()
        .zip(read_column(decoder)?)
        .map(create_assignment)
        .collect())
}
