//! The operator that applies an epoch's events to the neighbor lists and the seed set.

use std::collections::VecDeque;
use std::rc::Rc;

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Epoch, Input, Iteration, Operator, Output, StateWriter, Stream,
    codec,
};

use super::checkpoint::{decode_changes, encode_changes};
use super::decode::{Position, RETAINED_CAPACITY};
use super::deletion::{Deletion, DeletionPositions, DeletionStreams, read_removals};
use super::digests::IneffectiveEvents;
use super::event_sorter::EventSorter;
use super::neighbors::NeighborReader;
use super::packet::Packet;
use super::resolve::{ResolvedEndpoint, ResolvedStreams};
use super::{
    Direction, EdgeChanges, Graph, GraphChanges, ListSnapshot, SharedGraph, Vertex, VertexSpace,
};
use crate::state::{Assignment, LargeArray, ListEdit, Lookahead, PackedLists};

/// The bytes of a [part](gyre_dataflow::Scope::part_bytes) per event of a sorted run.
const BYTES_PER_RUN_EVENT: usize = 8;
const MIN_RUN_LENGTH: usize = 256;

const OUT_LISTS_TABLE: u8 = Direction::Out as u8;
const IN_LISTS_TABLE: u8 = Direction::In as u8;
const SEEDS_TABLE: u8 = 2;
const IDLE_TABLE: u8 = 3;
const HISTORY_TABLE: u8 = 4;

/// Applies the `resolved` events to `graph`, and returns the changes and the ineffective events of
/// each epoch that has any.
pub(super) fn build(
    dataflow: &Dataflow,
    graph: &SharedGraph,
    resolved: &ResolvedStreams,
    deletion_streams: &DeletionStreams,
) -> (Stream<Rc<GraphChanges>>, Stream<IneffectiveEvents>) {
    let mut builder = dataflow.root().new_operator("graph.edit");
    let endpoints = builder.new_input(&resolved.endpoints);
    let neighbors = builder.new_input(&resolved.neighbors);
    let deletions = builder.new_input(&deletion_streams.deletions);
    let removals = builder.new_input(&deletion_streams.removals);
    builder.read_state(&deletion_streams.schedule);
    let (output, changes) = builder.new_output();
    let (ineffective_output, ineffective_events) = builder.new_output();
    let run_length = (dataflow.root().part_bytes() / BYTES_PER_RUN_EVENT).max(MIN_RUN_LENGTH);
    builder.run_eagerly();
    builder.build(Edit {
        endpoints,
        neighbors,
        deletions,
        removals,
        output,
        ineffective_output,
        graph: graph.clone(),
        pending_endpoints: Vec::new(),
        pending_neighbors: Vec::new().into_iter(),
        unpaired_endpoints: vec![VecDeque::new(); dataflow.worker_count()],
        edge_events: Direction::BOTH.map(|_| EventSorter::new(run_length)),
        seed_events: EventSorter::new(run_length),
        deletion_positions: DeletionPositions::default(),
        snapshots: Default::default(),
        restored_history: Vec::new(),
    });
    (changes, ineffective_events)
}

/// The only operator that modifies the neighbor lists and the seed set.
struct Edit {
    endpoints: Input<ResolvedEndpoint>,
    neighbors: Input<Packet>,
    deletions: Input<Deletion>,
    removals: Input<Packet>,
    output: Output<Rc<GraphChanges>>,
    ineffective_output: Output<IneffectiveEvents>,
    graph: SharedGraph,
    /// The input of the last run, which a large epoch processes while the worker is idle.
    pending_endpoints: Vec<ResolvedEndpoint>,
    pending_neighbors: std::vec::IntoIter<Packet>,
    /// The endpoints whose neighbors have not arrived, by peer.
    unpaired_endpoints: Vec<VecDeque<ResolvedEndpoint>>,
    /// The events of the current epoch so far, by direction.
    edge_events: [EventSorter; 2],
    seed_events: EventSorter,
    deletion_positions: DeletionPositions,
    snapshots: [ListSnapshot; 2],
    /// Oldest first. These changes lack their degrees until the lists are restored.
    restored_history: Vec<(Epoch, GraphChanges)>,
}

/// What the edits of one epoch yield besides its changes.
#[derive(Default)]
struct EditEffects {
    ineffective_events: IneffectiveEvents,
    /// The accounts with an event that may have been idle before the epoch, or may be after it.
    idle_candidates: LargeArray<u32>,
}

impl EditEffects {
    /// Applies `events` to the `lists` of `direction`.
    fn apply_edge_events(
        &mut self,
        direction: Direction,
        events: &mut EventSorter,
        get_first_valid_position: impl Fn(u32, Vertex) -> Position,
        lists: &mut PackedLists,
        changes: &mut EdgeChanges,
    ) {
        changes.is_load = lists.list_count() == 0;
        events.drain(get_first_valid_position, |assignments, superseded| {
            if direction == Direction::Out {
                self.ineffective_events.extend_from_slice(superseded);
            }
            lists.apply_assignments(assignments, |lists, edit| {
                let change_count = edit.added.len() + edit.removed.len();
                if change_count > 0 {
                    changes.push(lists, edit.index, edit.added, edit.removed);
                }
                if change_count < edit.assignments.len() && direction == Direction::Out {
                    self.record_ineffective_assignments(edit);
                }
                if lists.get_length(edit.index) as usize == edit.added.len() {
                    self.idle_candidates.push(edit.index);
                }
            });
        });
        changes.is_load &= !changes.is_empty();
        changes.finish();
    }

    fn record_ineffective_assignments(&mut self, edit: ListEdit) {
        let is_ineffective = |assignment: &&Assignment| {
            let changed = if assignment.is_present {
                edit.added
            } else {
                edit.removed
            };
            changed.binary_search(&assignment.element).is_err()
        };
        self.ineffective_events
            .extend(edit.assignments.iter().filter(is_ineffective).copied());
    }
}

impl Edit {
    /// Queues the pending endpoints, and pairs those of one pending packet with their neighbors.
    /// Returns whether there was a packet.
    fn pair_events(&mut self, space: VertexSpace) -> bool {
        for resolved in std::mem::take(&mut self.pending_endpoints) {
            match resolved.endpoint.direction {
                Some(_) => {
                    self.unpaired_endpoints[usize::from(resolved.endpoint.peer)].push_back(resolved)
                }
                None => self.seed_events.push(resolved, Vertex(0)),
            }
        }
        let Some(Packet { sender, bytes, .. }) = self.pending_neighbors.next() else {
            return false;
        };
        let mut reader = NeighborReader::new(&bytes).expect("graph.resolve writes valid packets");
        for resolved in self.unpaired_endpoints[sender].drain(..reader.len()) {
            let direction = resolved.endpoint.direction.unwrap_or(Direction::Out);
            let index = reader
                .read_index(direction)
                .expect("a packet has an index per flag");
            self.edge_events[direction as usize].push(resolved, space.vertex(sender, index));
        }
        true
    }

    fn receive_deletions(&mut self, deletions: Vec<Deletion>, removals: &[Packet]) {
        for deletion in deletions {
            self.deletion_positions.insert(deletion);
        }
        for packet in removals {
            read_removals(packet, |direction, index, neighbor| {
                self.edge_events[direction as usize].push_removal(index, neighbor);
            });
        }
    }

    fn apply_epoch(&mut self, graph: &mut Graph, epoch: Epoch) -> GraphChanges {
        for (peer, endpoints) in self.unpaired_endpoints.iter_mut().enumerate() {
            assert!(
                endpoints.is_empty(),
                "peer {peer} sent too few neighbors in epoch {epoch}"
            );
            endpoints.shrink_to(RETAINED_CAPACITY);
        }
        let (mut changes, mut effects) = (GraphChanges::new(epoch), EditEffects::default());
        let deletions = std::mem::take(&mut self.deletion_positions);
        let (space, worker) = (graph.space(), graph.space().worker(graph.vertex(0)));
        let get_first_valid_position = |index, neighbor| {
            deletions.get_first_valid_position([space.vertex(worker, index), neighbor])
        };
        for (side, direction) in Direction::BOTH.into_iter().enumerate() {
            let (lists, edges) = (&mut graph.lists[side], &mut changes.edges[side]);
            effects.apply_edge_events(
                direction,
                &mut self.edge_events[side],
                get_first_valid_position,
                lists,
                edges,
            );
            self.snapshots[side].record_changes(
                lists,
                edges.neighbor_count(),
                edges.iterate_assignments(),
            );
        }
        if !effects.ineffective_events.is_empty() {
            self.ineffective_output.send(effects.ineffective_events);
        }
        self.seed_events.drain(
            |_, _| Position::FIRST,
            |assignments, _| {
                for &Assignment {
                    index, is_present, ..
                } in assignments
                {
                    if is_present && graph.seeds.insert(index, ()).is_none() {
                        changes.added_seeds.push(index);
                    } else if !is_present && graph.seeds.remove(&index).is_some() {
                        changes.removed_seeds.push(index);
                    }
                    effects.idle_candidates.push(index);
                }
            },
        );

        graph.set_newest_epoch(epoch);
        let mut lookahead = Lookahead::new(effects.idle_candidates.iter());
        for &index in effects.idle_candidates.iter() {
            lookahead.advance(|&later| {
                graph
                    .lists
                    .iter()
                    .for_each(|lists| lists.prefetch_header(later))
            });
            let is_idle = !graph.has_edges(index, epoch) && graph.seeds.get(&index).is_none();
            graph.idle_accounts.set_idle(index, epoch, is_idle);
        }
        changes
    }
}

impl Operator for Edit {
    fn run(&mut self, context: &mut Context) {
        let shared_graph = self.graph.clone();
        let graph = &mut *shared_graph.borrow_mut();
        while self.pair_events(graph.space()) {}
        self.pending_endpoints = self.endpoints.take(context);
        self.pending_neighbors = self.neighbors.take(context).into_iter();
        let (deletions, removals) = (self.deletions.take(context), self.removals.take(context));
        if !context.is_complete() && deletions.is_empty() && removals.is_empty() {
            return context.request_idle_work();
        }
        while self.pair_events(graph.space()) {}
        self.receive_deletions(deletions, &removals);
        if !context.is_complete() {
            return;
        }
        let changes = Rc::new(self.apply_epoch(graph, context.epoch()));
        if !changes.is_empty() {
            graph.record_load_epoch(context.epoch(), &changes);
            graph.history.insert(context.epoch(), changes.clone());
            self.output.send(changes);
        }
    }

    fn do_idle_work(&mut self) -> bool {
        let space = self.graph.borrow().space();
        self.pair_events(space)
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        let graph = &mut *self.graph.borrow_mut();
        for table in [OUT_LISTS_TABLE, IN_LISTS_TABLE] {
            let side = usize::from(table);
            self.snapshots[side].write(writer.table(table), &graph.lists[side]);
        }
        graph.seeds.checkpoint(writer.table(SEEDS_TABLE));
        graph.idle_accounts.checkpoint(writer.table(IDLE_TABLE));
        graph.history.expire_history(writer.epoch());
        (graph.history).checkpoint_with(writer.table(HISTORY_TABLE), |changes, buffer| {
            encode_changes(changes, buffer)
        });
        graph.history.declare_expiry(writer.table(HISTORY_TABLE));
    }

    fn restore(
        &mut self,
        _: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        let graph = &mut *self.graph.borrow_mut();
        match table {
            OUT_LISTS_TABLE | IN_LISTS_TABLE => {
                let side = usize::from(table);
                self.snapshots[side].restore(&mut graph.lists[side], key, value)
            }
            SEEDS_TABLE => graph.seeds.restore(key, value),
            IDLE_TABLE => graph.idle_accounts.restore(key, value),
            HISTORY_TABLE => {
                let epoch = Epoch::from_be_bytes(codec::decode(key)?);
                self.restored_history
                    .push((epoch, decode_changes(value, epoch, &mut graph.lists)?));
                Ok(())
            }
            _ => Err(DecodeError::new(format!("the graph has no table {table}"))),
        }
    }

    fn finish_restore(&mut self, epoch: Epoch) {
        let graph = &mut *self.graph.borrow_mut();
        for (side, lists) in graph.lists.iter_mut().enumerate() {
            self.snapshots[side].finish_restore(lists);
            let mut degrees = LargeArray::from_iter(
                (0..lists.list_count() as u32).map(|index| lists.get_length(index)),
            );
            for (_, changes) in self.restored_history.iter_mut().rev() {
                changes.edges[side].derive_degrees(&mut degrees);
            }
        }
        for (epoch, changes) in std::mem::take(&mut self.restored_history) {
            graph.record_load_epoch(epoch, &changes);
            (graph
                .history
                .restore_with(&epoch.to_be_bytes(), |_| Ok(Rc::new(changes))))
            .expect("the key is an epoch");
        }
        graph.idle_accounts.finish_restore();
        graph.set_newest_epoch(epoch);
    }

    fn retire_epoch(&mut self, epoch: Epoch) {
        let mut graph = self.graph.borrow_mut();
        graph.history.expire_history(epoch);
        graph
            .lists
            .iter_mut()
            .for_each(PackedLists::advance_compaction);
        graph.export_copies.expire_copies(epoch);
    }
}
