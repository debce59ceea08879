//! The checkpoint encoding of neighbor lists and of their recent changes.

use gyre_dataflow::{DecodeError, Epoch, TableDelta};

use super::adjacency::{Adjacency, Assignment};
use super::{EdgeChanges, GraphChanges, ListChange, Vertex};
use crate::state::{Decoder, RollingSnapshot, SnapshotRecord, write_ascending, write_varint};

/// The number of neighbor lists in one block.
const BLOCK_LENGTH: usize = 256;

/// Replaying a change costs far more than loading a neighbor, so the log is kept short.
const REWRITE_RATIO: u32 = 8;

/// The checkpoint of the neighbor lists of one direction.
pub(super) struct ListSnapshot {
    snapshot: RollingSnapshot,
    /// The logs restored so far. They are applied together, so that a long list moves only once.
    restored_assignments: Vec<Assignment>,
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
            for index in (block * BLOCK_LENGTH..adjacency.list_count()).take(BLOCK_LENGTH) {
                encode_vertices(&adjacency.neighbors(index as u32), buffer);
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
                let (mut index, mut neighbors) = ((block * BLOCK_LENGTH) as u32, Vec::new());
                while !decoder.is_empty() {
                    decode_vertices(&mut decoder, &mut neighbors)?;
                    adjacency.reserve_neighbors(2 * neighbors.len());
                    adjacency.edit_list(index, &neighbors, &[]);
                    index += 1;
                }
            }
            SnapshotRecord::Log => {
                while !decoder.is_empty() {
                    decode_edge_changes(
                        &mut decoder,
                        |ListChange {
                             index,
                             added,
                             removed,
                             ..
                         }| {
                            for (neighbors, is_present) in [(added, true), (removed, false)] {
                                let assign = |&neighbor| Assignment {
                                    index,
                                    neighbor,
                                    is_present,
                                };
                                self.restored_assignments
                                    .extend(neighbors.iter().map(assign));
                            }
                        },
                    )?;
                }
            }
        }
        Ok(())
    }

    pub fn finish_restore(&mut self, adjacency: &mut Adjacency) {
        let mut assignments = std::mem::take(&mut self.restored_assignments);
        assignments.sort_by_key(|assignment| (assignment.index, assignment.neighbor));
        Assignment::keep_last(&mut assignments);
        adjacency.apply_assignments(&assignments, |_, _| {});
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
