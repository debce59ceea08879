//! The operator that applies an epoch's events to the neighbor lists and the seed set.

use std::rc::Rc;

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Epoch, Input, Iteration, Operator, Output, StateMap,
    StateWriter, Stream, codec,
};

use super::adjacency::{Adjacency, Assignment};
use super::checkpoint::{ListSnapshot, decode_changes, encode_changes};
use super::decode::{AccountEvent, Action, ResolvedEvent};
use super::{Direction, EdgeChanges, Graph, GraphChanges, SharedGraph, Vertex};

const OUT_LISTS_TABLE: u8 = Direction::Out as u8;
const IN_LISTS_TABLE: u8 = Direction::In as u8;
const SEEDS_TABLE: u8 = 2;
const IDLE_TABLE: u8 = 3;
const HISTORY_TABLE: u8 = 4;

/// Applies `events` to `graph`, and returns the changes of each epoch that has any.
pub(super) fn build(
    dataflow: &Dataflow,
    graph: &SharedGraph,
    events: &Stream<ResolvedEvent>,
) -> Stream<Rc<GraphChanges>> {
    let mut builder = dataflow.root().new_operator("graph.edit");
    let input = builder.new_input(events);
    let (output, changes) = builder.new_output();
    builder.run_eagerly();
    builder.build(Edit {
        input,
        output,
        graph: graph.clone(),
        edge_events: Default::default(),
        seed_events: Vec::new(),
        idle_epochs: StateMap::default(),
        snapshots: Default::default(),
    });
    changes
}

/// An event whose account is a local index.
#[derive(Clone, Copy)]
struct LocalEvent {
    index: u32,
    neighbor: Vertex,
    action: Action,
}

/// The only operator that modifies the neighbor lists and the seed set.
struct Edit {
    input: Input<ResolvedEvent>,
    output: Output<Rc<GraphChanges>>,
    graph: SharedGraph,
    /// The events of the current epoch so far, by direction.
    edge_events: [Vec<LocalEvent>; 2],
    seed_events: Vec<LocalEvent>,
    /// The epoch of the last event of each account that has no edge and is no seed.
    idle_epochs: StateMap<u32, Epoch>,
    snapshots: [ListSnapshot; 2],
}

/// Returns the last of `events` for each account and neighbor, in that order.
fn select_last_events(mut events: Vec<LocalEvent>) -> Vec<Assignment> {
    // The sort is stable, so one partition's events stay in offset order.
    events.sort_by_key(|event| (event.index, event.neighbor, event.action.partition()));
    let assignments = events.into_iter().map(
        |LocalEvent {
             index,
             neighbor,
             action,
         }| Assignment {
            index,
            neighbor,
            is_present: action.is_addition(),
        },
    );
    let mut assignments = assignments.collect();
    Assignment::keep_last(&mut assignments);
    assignments
}

fn apply_edge_events(
    adjacency: &mut Adjacency,
    assignments: &[Assignment],
    epoch: Epoch,
) -> EdgeChanges {
    let mut changes = EdgeChanges::default();
    adjacency.apply_assignments(assignments, |adjacency, change| {
        changes.push(change, epoch, adjacency);
    });
    changes.shrink_to_fit();
    changes
}

impl Edit {
    fn apply_epoch(&mut self, graph: &mut Graph, epoch: Epoch) -> GraphChanges {
        let mut changes = GraphChanges::default();
        let mut referenced_indexes = Vec::new();
        for side in Direction::BOTH.map(|direction| direction as usize) {
            let assignments = select_last_events(std::mem::take(&mut self.edge_events[side]));
            let adjacency = &mut graph.adjacency[side];
            changes.edges[side] = apply_edge_events(adjacency, &assignments, epoch);
            self.snapshots[side].record_changes(adjacency, &changes.edges[side]);
            let lists = assignments.chunk_by(|left, right| left.index == right.index);
            referenced_indexes.extend(lists.map(|list| list[0].index));
        }
        for Assignment {
            index, is_present, ..
        } in select_last_events(std::mem::take(&mut self.seed_events))
        {
            if is_present && graph.seeds.insert(index, ()).is_none() {
                changes.added_seeds.push(index);
            } else if !is_present && graph.seeds.remove(&index).is_some() {
                changes.removed_seeds.push(index);
            }
            referenced_indexes.push(index);
        }

        graph.newest_epoch = epoch;
        for index in referenced_indexes {
            if graph.has_edges(index, epoch) || graph.seeds.get(&index).is_some() {
                self.idle_epochs.remove(&index);
            } else if self.idle_epochs.insert(index, epoch) != Some(epoch) {
                graph.idle_accounts.push_back((epoch, index));
            }
        }
        changes
    }
}

impl Operator for Edit {
    fn run(&mut self, context: &mut Context) {
        let shared_graph = self.graph.clone();
        let graph = &mut *shared_graph.borrow_mut();
        for AccountEvent {
            account,
            neighbor,
            action,
        } in self.input.take(context)
        {
            let index = graph.find_index(account);
            let index = index.unwrap_or_else(|| panic!("account {account} was not resolved"));
            let events = match action.direction() {
                Some(direction) => &mut self.edge_events[direction as usize],
                None => &mut self.seed_events,
            };
            let neighbor = Vertex(u32::from_le_bytes(neighbor));
            events.push(LocalEvent {
                index,
                neighbor,
                action,
            });
        }
        if !context.is_complete() {
            return;
        }
        let changes = Rc::new(self.apply_epoch(graph, context.epoch()));
        if !changes.is_empty() {
            graph.history.push(context.epoch(), changes.clone());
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
        graph
            .history
            .write(writer, HISTORY_TABLE, |changes, buffer| {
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
                graph
                    .idle_accounts
                    .push_back((codec::decode(value)?, codec::decode(key)?));
                self.idle_epochs.restore(key, value)
            }
            HISTORY_TABLE => graph.history.restore(key, |epoch| {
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
        self.graph.borrow_mut().history.retire_epoch(epoch);
    }
}
