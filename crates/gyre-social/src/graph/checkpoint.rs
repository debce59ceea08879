//! The checkpoint encoding of neighbor lists and of their recent changes.

use gyre_dataflow::{DecodeError, Epoch, TableDelta};

use super::adjacency::{Adjacency, Assignment};
use super::{EdgeChanges, GraphChanges, ListChange, Vertex};
use crate::state::{
    Decoder, LogScope, RollingSnapshot, SnapshotRecord, grow_to, read_gaps, write_ascending,
    write_list, write_varint,
};

/// The number of neighbor lists in one block.
const BLOCK_LENGTH: usize = 256;

/// Replaying a change costs far more than loading a neighbor, so the log is kept short.
const REWRITE_RATIO: u32 = 4;

/// The checkpoint of the neighbor lists of one direction.
pub(super) struct ListSnapshot {
    snapshot: RollingSnapshot,
    /// The logs restored so far, by block. They are applied together, so that a list moves once.
    restored_assignments: Vec<Vec<Assignment>>,
}

impl Default for ListSnapshot {
    fn default() -> Self {
        Self {
            snapshot: RollingSnapshot::new(REWRITE_RATIO),
            restored_assignments: Vec::new(),
        }
    }
}

impl ListSnapshot {
    /// Records `changes`, which `adjacency` already reflects.
    pub fn record_changes(&mut self, adjacency: &Adjacency, changes: &EdgeChanges) {
        self.snapshot.record_changes(
            changes.neighbor_count(),
            adjacency.neighbor_count(),
            |log| {
                encode_edge_changes(changes, log);
            },
        );
    }

    pub fn write(&mut self, table: &mut TableDelta, adjacency: &Adjacency) {
        let block_count = adjacency.list_count().div_ceil(BLOCK_LENGTH);
        self.snapshot.write(table, block_count, |block, buffer| {
            write_varint(buffer, adjacency.list_count() as u64);
            write_varint(buffer, adjacency.neighbor_count() as u64);
            for index in (block * BLOCK_LENGTH..adjacency.list_count()).take(BLOCK_LENGTH) {
                write_list(&adjacency.neighbors(index as u32), buffer);
            }
        });
    }

    pub fn restore(
        &mut self,
        adjacency: &mut Adjacency,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        let mut decoder = Decoder::new(value);
        match self.snapshot.restore(key, value)? {
            SnapshotRecord::Progress => {}
            SnapshotRecord::Block(block) => {
                let (list_count, neighbor_count) = (decoder.read_u32()?, decoder.read_u32()?);
                adjacency.reserve_totals(list_count as usize, neighbor_count as usize);
                let mut index = (block * BLOCK_LENGTH) as u32;
                while !decoder.is_empty() {
                    let degree = decoder.read_u32()?;
                    read_gaps(&mut decoder, adjacency.allocate_list(index, degree))?;
                    index += 1;
                }
            }
            SnapshotRecord::Log(scope) => {
                while !decoder.is_empty() {
                    decode_edge_changes(&mut decoder, |change| self.restore_change(scope, change))?;
                }
            }
        }
        Ok(())
    }

    pub fn finish_restore(&mut self, adjacency: &mut Adjacency) {
        for mut assignments in std::mem::take(&mut self.restored_assignments) {
            assignments.sort_by_key(|it| u64::from(it.index) << 32 | u64::from(it.neighbor.0));
            Assignment::keep_last(&mut assignments);
            adjacency.apply_assignments(&assignments, |_, _| {});
        }
    }

    #[inline]
    fn restore_change(&mut self, scope: LogScope, change: ListChange) {
        let (index, block) = (change.index, change.index as usize / BLOCK_LENGTH);
        if !scope.contains(block) {
            return;
        }
        grow_to(&mut self.restored_assignments, block + 1);
        for (neighbors, is_present) in [(change.added, true), (change.removed, false)] {
            let assign = |&neighbor| Assignment {
                index,
                neighbor,
                is_present,
            };
            self.restored_assignments[block].extend(neighbors.iter().map(assign));
        }
    }
}

pub(super) fn encode_changes(changes: &GraphChanges, buffer: &mut Vec<u8>) {
    for edges in &changes.edges {
        encode_edge_changes(edges, buffer);
    }
    for seeds in [&changes.added_seeds, &changes.removed_seeds] {
        write_ascending(buffer, seeds.iter().copied());
    }
}

/// Decodes the changes of `epoch`, and makes them the newest link of each list's chain.
pub(super) fn decode_changes(
    bytes: &[u8],
    epoch: Epoch,
    adjacency: &mut [Adjacency; 2],
) -> Result<GraphChanges, DecodeError> {
    let mut decoder = Decoder::new(bytes);
    let mut changes = GraphChanges::default();
    for (edges, adjacency) in changes.edges.iter_mut().zip(adjacency) {
        decode_edge_changes(&mut decoder, |change| {
            edges.push(change, epoch, adjacency);
        })?;
        edges.shrink_to_fit();
    }
    for seeds in [&mut changes.added_seeds, &mut changes.removed_seeds] {
        decoder.read_ascending(|index| seeds.push(index))?;
    }
    Ok(changes)
}

fn encode_edge_changes(changes: &EdgeChanges, buffer: &mut Vec<u8>) {
    write_varint(buffer, changes.len() as u64);
    let mut previous_index = 0;
    for change in changes.iter() {
        write_varint(buffer, (change.index - previous_index).into());
        write_varint(buffer, change.previous_degree.into());
        encode_vertices(change.added, buffer);
        encode_vertices(change.removed, buffer);
        previous_index = change.index;
    }
}

fn decode_edge_changes(
    decoder: &mut Decoder,
    mut visit: impl FnMut(ListChange),
) -> Result<(), DecodeError> {
    let (mut index, mut added, mut removed) = (0, Vec::new(), Vec::new());
    for _ in 0..decoder.read_varint()? {
        index = decoder.read_gap(index)?;
        let previous_degree = decoder.read_u32()?;
        decode_vertices(decoder, &mut added)?;
        decode_vertices(decoder, &mut removed)?;
        visit(ListChange {
            index,
            previous_degree,
            added: &added,
            removed: &removed,
        });
    }
    Ok(())
}

fn encode_vertices(vertices: &[Vertex], buffer: &mut Vec<u8>) {
    write_ascending(buffer, vertices.iter().map(|vertex| vertex.0));
}

fn decode_vertices(decoder: &mut Decoder, vertices: &mut Vec<Vertex>) -> Result<(), DecodeError> {
    vertices.clear();
    decoder.read_ascending(|value| vertices.push(Vertex(value)))
}
