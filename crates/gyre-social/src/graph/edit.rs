//! The operator that applies an epoch's events to the neighbor lists and the seed set.

use std::collections::VecDeque;
use std::rc::Rc;

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Epoch, Input, Iteration, Operator, Output, StateMap,
    StateWriter, Stream, codec,
};

use super::adjacency::{Adjacency, Assignment};
use super::checkpoint::{ListSnapshot, decode_changes, encode_changes};
use super::column::read_column;
use super::decode::RETAINED_CAPACITY;
use super::event_sorter::EventSorter;
use super::packet::Packet;
use super::resolve::{ResolvedEndpoint, ResolvedStreams};
use super::{Direction, EdgeChanges, Graph, GraphChanges, SharedGraph, Vertex};
use crate::state::{Decoder, Lookahead};

const OUT_LISTS_TABLE: u8 = Direction::Out as u8;
const IN_LISTS_TABLE: u8 = Direction::In as u8;
const SEEDS_TABLE: u8 = 2;
const IDLE_TABLE: u8 = 3;
const HISTORY_TABLE: u8 = 4;

/// Applies the `resolved` events to `graph`, and returns the changes of each epoch that has any.
pub(super) fn build(
    dataflow: &Dataflow,
    graph: &SharedGraph,
    resolved: &ResolvedStreams,
) -> Stream<Rc<GraphChanges>> {
    let mut builder = dataflow.root().new_operator("graph.edit");
    let endpoints = builder.new_input(&resolved.endpoints);
    let neighbors = builder.new_input(&resolved.neighbors);
    let (output, changes) = builder.new_output();
    builder.run_eagerly();
    builder.build(Edit {
        endpoints,
        neighbors,
        output,
        graph: graph.clone(),
        unpaired_endpoints: vec![VecDeque::new(); dataflow.worker_count()],
        edge_events: Default::default(),
        seed_events: EventSorter::default(),
        idle_epochs: StateMap::default(),
        snapshots: Default::default(),
    });
    changes
}

/// The only operator that modifies the neighbor lists and the seed set.
struct Edit {
    endpoints: Input<ResolvedEndpoint>,
    neighbors: Input<Packet>,
    output: Output<Rc<GraphChanges>>,
    graph: SharedGraph,
    /// The endpoints whose neighbors have not arrived, by peer.
    unpaired_endpoints: Vec<VecDeque<ResolvedEndpoint>>,
    /// The events of the current epoch so far, by direction.
    edge_events: [EventSorter; 2],
    seed_events: EventSorter,
    /// The epoch of the last event of each account that has no edge and is no seed.
    idle_epochs: StateMap<u32, Epoch>,
    snapshots: [ListSnapshot; 2],
}

/// Applies `events` to `adjacency`, and appends the indexes of their lists to `referenced_indexes`.
fn apply_edge_events(
    adjacency: &mut Adjacency,
    events: &mut EventSorter,
    epoch: Epoch,
    referenced_indexes: &mut Vec<u32>,
) -> EdgeChanges {
    let mut changes = EdgeChanges::with_capacity(events.event_count());
    adjacency.prepare_additions(events.addition_count());
    events.drain(|assignments| {
        adjacency.apply_assignments(assignments, |adjacency, change| {
            changes.push(change, epoch, adjacency);
        });
        let lists = assignments.chunk_by(|left, right| left.index == right.index);
        referenced_indexes.extend(lists.map(|list| list[0].index));
    });
    changes.shrink_to_fit();
    changes
}

/// Appends to the queue of idle accounts. Doubling its capacity could exceed the memory limit.
fn push_idle_account(graph: &mut Graph, epoch: Epoch, index: u32) {
    let queue = &mut graph.idle_accounts;
    if queue.len() == queue.capacity() {
        queue.reserve_exact(queue.len() / 8 + 16);
    }
    queue.push_back((epoch, index));
}

impl Edit {
    /// Pairs the endpoints with the neighbors that have arrived.
    fn receive_events(&mut self, context: &Context, graph: &Graph) {
        for resolved in self.endpoints.take(context) {
            match resolved.endpoint.direction {
                Some(_) => {
                    self.unpaired_endpoints[usize::from(resolved.endpoint.peer)].push_back(resolved)
                }
                None => self.seed_events.push(resolved, Vertex(0)),
            }
        }
        for Packet { sender, bytes, .. } in self.neighbors.take(context) {
            let indexes = read_column(&mut Decoder::new(&bytes));
            let endpoints = &mut self.unpaired_endpoints[sender];
            for index in indexes.expect("graph.resolve writes valid packets") {
                let resolved = endpoints
                    .pop_front()
                    .expect("an endpoint precedes its neighbor");
                let side = usize::from(resolved.endpoint.direction == Some(Direction::In));
                self.edge_events[side].push(resolved, graph.space().vertex(sender, index as u32));
            }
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
        let mut changes = GraphChanges::default();
        let mut referenced_indexes = Vec::new();
        for side in Direction::BOTH.map(|direction| direction as usize) {
            let (adjacency, events) = (&mut graph.adjacency[side], &mut self.edge_events[side]);
            changes.edges[side] =
                apply_edge_events(adjacency, events, epoch, &mut referenced_indexes);
            self.snapshots[side].record_changes(adjacency, &changes.edges[side]);
        }
        self.seed_events.drain(|assignments| {
            for &Assignment {
                index, is_present, ..
            } in assignments
            {
                if is_present && graph.seeds.insert(index, ()).is_none() {
                    changes.added_seeds.push(index);
                } else if !is_present && graph.seeds.remove(&index).is_some() {
                    changes.removed_seeds.push(index);
                }
                referenced_indexes.push(index);
            }
        });

        graph.newest_epoch = epoch;
        let mut lookahead = Lookahead::new(&referenced_indexes);
        for &index in &referenced_indexes {
            lookahead.advance(|&later| graph.prefetch_degree(Direction::Out, later));
            if graph.has_edges(index, epoch) || graph.seeds.get(&index).is_some() {
                self.idle_epochs.remove(&index);
            } else if self.idle_epochs.insert(index, epoch) != Some(epoch) {
                push_idle_account(graph, epoch, index);
            }
        }
        // An entry that precedes a later event of its account releases nothing.
        if graph.idle_accounts.len() > 2 * self.idle_epochs.len() {
            (graph.idle_accounts)
                .retain(|(epoch, index)| self.idle_epochs.get(index) == Some(epoch));
        }
        changes
    }
}

impl Operator for Edit {
    fn run(&mut self, context: &mut Context) {
        let shared_graph = self.graph.clone();
        let graph = &mut *shared_graph.borrow_mut();
        self.receive_events(context, graph);
        if !context.is_complete() {
            return;
        }
        let changes = Rc::new(self.apply_epoch(graph, context.epoch()));
        if !changes.is_empty() {
            graph.history.insert(context.epoch(), changes.clone());
            self.output.send(changes);
        }
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        let graph = &mut *self.graph.borrow_mut();
        for table in [OUT_LISTS_TABLE, IN_LISTS_TABLE] {
            let side = usize::from(table);
            self.snapshots[side].write(writer.table(table), &graph.adjacency[side]);
        }
        graph.seeds.checkpoint(writer.table(SEEDS_TABLE));
        self.idle_epochs.checkpoint(writer.table(IDLE_TABLE));
        graph.history.expire_history(writer.epoch());
        (graph.history).checkpoint_with(writer.table(HISTORY_TABLE), |changes, buffer| {
            encode_changes(changes, buffer)
        });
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
                self.snapshots[side].restore(&mut graph.adjacency[side], key, value)
            }
            SEEDS_TABLE => graph.seeds.restore(key, value),
            IDLE_TABLE => {
                push_idle_account(graph, codec::decode(value)?, codec::decode(key)?);
                self.idle_epochs.restore(key, value)
            }
            HISTORY_TABLE => graph.history.restore_with(key, |epoch| {
                decode_changes(value, epoch, &mut graph.adjacency).map(Rc::new)
            }),
            _ => Err(DecodeError::new(format!("the graph has no table {table}"))),
        }
    }

    fn finish_restore(&mut self, epoch: Epoch) {
        let graph = &mut *self.graph.borrow_mut();
        for (snapshot, adjacency) in self.snapshots.iter_mut().zip(&mut graph.adjacency) {
            snapshot.finish_restore(adjacency);
        }
        graph.idle_accounts.make_contiguous().sort_unstable();
        graph.newest_epoch = epoch;
    }

    fn retire_epoch(&mut self, epoch: Epoch) {
        let mut graph = self.graph.borrow_mut();
        graph.history.expire_history(epoch);
        graph.export_copies.expire_copies(epoch);
    }
}
