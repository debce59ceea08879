//! The deletion of accounts.
//!
//! A deletion removes the stored edges of its account, and cancels the account's earlier events in
//! the same epoch:
//!
//! - The worker that reads it from the log drops [its own earlier events](LocalDeletions). The
//!   deletion then precedes all remaining events of its [`Position`].
//! - Every worker learns that position, and ignores the account's events of smaller ones.
//! - The account's worker sends a removal of each stored edge to both of its workers. Any event of
//!   that edge supersedes the removal.
//!
//! In an epoch without deletions, nothing here runs or costs a round.

use std::collections::VecDeque;

use gyre_dataflow::{Context, SharedState, Stream};
use gyre_model::{AccountId, EventBatch, GraphEvent};
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

use super::column::{read_column, write_column};
use super::decode::Position;
use super::packet::Packet;
use super::{Direction, Graph, SharedGraph, Vertex};
use crate::state::Decoder;

/// The bytes that a removed edge counts as toward the [limit of a round](gyre_dataflow::Scope::part_bytes).
const BYTES_PER_EDGE: usize = 8;

/// The deletions that one worker reads from the log in one epoch.
#[derive(Default)]
pub(super) struct LocalDeletions {
    /// The section and the number of each account's last deletion.
    last_deletions: HashMap<AccountId, (u16, u64)>,
    found_count: u64,
    passed_count: u64,
}

impl LocalDeletions {
    /// Finds the deletions of `batch`. All batches of the epoch are scanned before any is decoded.
    pub fn scan_batch(&mut self, batch: &EventBatch, section: u16) {
        if !batch.may_have_deletions() {
            return;
        }
        for event in batch.graph_events() {
            if let GraphEvent::DeleteAccount { source } = event {
                self.found_count += 1;
                let last_deletion = self.last_deletions.entry(source).or_default();
                *last_deletion = (section, self.found_count).max(*last_deletion);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.found_count == 0
    }

    /// Returns whether a later deletion cancels `event`. It must get each event, in the order of the scan.
    pub fn cancel_event(&mut self, event: GraphEvent, section: u16) -> bool {
        let accounts = match event {
            GraphEvent::Follow { source, target } | GraphEvent::Unfollow { source, target } => {
                [source, target]
            }
            GraphEvent::AddSeed { source } | GraphEvent::RemoveSeed { source } => [source; 2],
            GraphEvent::DeleteAccount { source } => {
                self.passed_count += 1;
                [source; 2]
            }
        };
        (accounts.iter())
            .any(|account| self.last_deletions.get(account) > Some(&(section, self.passed_count)))
    }
}

/// A deletion of the account that has `vertex`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Deletion {
    pub vertex: Vertex,
    pub position: Position,
}

/// What each worker needs to apply the deletions of an epoch.
pub(super) struct DeletionStreams {
    /// The deletions of all workers.
    pub deletions: Stream<Deletion>,
    /// The stored edges of deleted accounts, for [`read_removals`].
    pub removals: Stream<Packet>,
    /// The operator that edits the lists must declare that it reads this. The stored edges are then
    /// read only after it has finished all earlier epochs.
    pub schedule: SharedState,
}

/// The edges to remove from the lists of one direction of one worker.
#[derive(Clone, Default)]
struct RemovalColumns {
    indexes: Vec<u32>,
    neighbors: Vec<u32>,
}

/// A list that has unsent edges from `start` on.
struct PendingList {
    vertex: Vertex,
    direction: Direction,
    start: Vertex,
}

/// Builds the operator that lists the stored edges of `deletions`, which are on their accounts' workers.
pub(super) fn build(graph: &SharedGraph, deletions: &Stream<Deletion>) -> DeletionStreams {
    let (graph, scope) = (graph.clone(), deletions.scope());
    let edge_limit =
        scope.part_bytes().div_ceil(BYTES_PER_EDGE) * graph.borrow().space().get_round_scale();
    let (worker, worker_count) = (scope.worker_index(), scope.partitioner().worker_count());
    let mut builder = scope.new_operator("graph.delete");
    let input = builder.new_input(deletions);
    let (output, packets) = builder.new_output();
    let schedule = builder.run_serially();
    let mut pending_lists = VecDeque::new();
    builder.build(move |context: &mut Context| {
        let mut vertices =
            Vec::from_iter(input.take(context).iter().map(|deletion| deletion.vertex));
        vertices.sort_unstable();
        vertices.dedup();
        pending_lists.extend(vertices.into_iter().flat_map(|vertex| {
            let start = Vertex(0);
            Direction::BOTH.map(|direction| PendingList {
                vertex,
                direction,
                start,
            })
        }));
        let mut contents = vec![<[RemovalColumns; 2]>::default(); worker_count];
        let (graph, mut remaining_count) = (graph.borrow(), edge_limit);
        while remaining_count > 0
            && let Some(mut list) = pending_lists.pop_front()
        {
            let index = graph.space().index(list.vertex);
            let neighbors = graph.list_neighbors(
                list.direction,
                index,
                context.epoch(),
                list.start,
                remaining_count,
            );
            write_removals(&graph, &list, &neighbors, &mut contents);
            remaining_count -= neighbors.len();
            if let Some(last_neighbor) = neighbors.last().filter(|_| remaining_count == 0) {
                list.start = Vertex(last_neighbor.0 + 1);
                pending_lists.push_front(list);
            }
        }
        output.send_all(Packet::encode_all(worker, &mut contents, encode_packet));
        if pending_lists.is_empty() {
            pending_lists.shrink_to_fit();
        } else {
            context.resume_next_round();
        }
    });
    DeletionStreams {
        deletions: deletions.broadcast(),
        removals: Packet::exchange(&packets),
        schedule,
    }
}

/// Adds the removal of both ends of each edge between `list` and `neighbors` to `contents`.
fn write_removals(
    graph: &Graph,
    list: &PendingList,
    neighbors: &[Vertex],
    contents: &mut [[RemovalColumns; 2]],
) {
    let space = graph.space();
    let mut write_removal = |owner, direction: Direction, neighbor: Vertex| {
        let columns = &mut contents[space.worker(owner)][direction as usize];
        columns.indexes.push(space.index(owner));
        columns.neighbors.push(neighbor.0);
    };
    for &neighbor in neighbors {
        write_removal(list.vertex, list.direction, neighbor);
        write_removal(neighbor, list.direction.reverse(), list.vertex);
    }
}

fn encode_packet(content: &mut [RemovalColumns; 2], bytes: &mut Vec<u8>) {
    if content.iter().any(|columns| !columns.indexes.is_empty()) {
        for columns in content {
            write_column(&columns.indexes, bytes);
            write_column(&columns.neighbors, bytes);
        }
    }
}

/// Passes the direction, the local index and the neighbor of each removal in `packet` to `visit`.
pub(super) fn read_removals(packet: &Packet, mut visit: impl FnMut(Direction, u32, Vertex)) {
    let mut decoder = Decoder::new(&packet.bytes);
    for direction in Direction::BOTH {
        let [indexes, neighbors] =
            [(); 2].map(|()| read_column(&mut decoder).expect("graph.delete writes valid packets"));
        for (index, neighbor) in indexes.zip(neighbors) {
            visit(direction, index as u32, Vertex(neighbor as u32));
        }
    }
}

/// The position of the last deletion of each account that an epoch deletes.
#[derive(Default)]
pub(super) struct DeletionPositions(HashMap<Vertex, Position>);

impl DeletionPositions {
    pub fn insert(&mut self, Deletion { vertex, position }: Deletion) {
        let last_position = self.0.entry(vertex).or_default();
        *last_position = position.max(*last_position);
    }

    /// Returns the least position of the events that count for the edge between `vertices`.
    #[inline]
    pub fn get_first_valid_position(&self, vertices: [Vertex; 2]) -> Position {
        if self.0.is_empty() {
            return Position::FIRST;
        }
        let positions = vertices.iter().filter_map(|vertex| self.0.get(vertex));
        positions.copied().fold(Position::FIRST, Position::max)
    }
}
