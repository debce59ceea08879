//! Level 0, whose nodes are the residual accounts. Its edges and parents follow from the graph store,
//! so its only state is one bit per account.
//!
//! A worker cannot tell which neighbors are in a core. Such a neighbor can be picked as a parent,
//! because its children are connected through it. It drops the edges that are reported to it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use gyre_dataflow::{Context, Epoch, Stream};

use super::Environment;
use super::output::{LevelOutput, Parent, contract_edges};
use super::priority::Priorities;
use super::records::{ChildChange, EdgeChange, LevelUpdate, NeighborChange, Node};
use crate::communities::cores::{CoreStreams, ResidualChange, ResidualChanges, get_degree};
use crate::graph::{Direction, Graph, SharedGraph, Vertex};
use crate::state::Bitmap;

/// An account with more edges is its own parent. That bounds the time to find a parent.
const MAX_SCANNED_DEGREE: u32 = if cfg!(test) { 8 } else { 128 };

/// The streams that leave level 0.
pub(super) struct AccountStreams {
    pub children: Stream<ChildChange>,
    pub edges: Stream<EdgeChange>,
    /// Replaces the other streams while level 0 is gathered.
    pub gathered: Stream<(u8, LevelUpdate)>,
}

/// Level 0 as of one epoch.
struct AccountLevel<'a> {
    graph: &'a Graph,
    priorities: Priorities,
    epoch: Epoch,
}

impl AccountLevel<'_> {
    fn visit_neighbors(&self, index: u32, epoch: Epoch, mut visit: impl FnMut(Vertex)) {
        for direction in Direction::BOTH {
            self.graph
                .for_each_neighbor(direction, index, epoch, &mut visit);
        }
    }

    /// Returns the parent of the account at `index` before and after the epoch, where `is_residual`.
    fn select_parents(&self, index: u32, is_residual: [bool; 2]) -> [Option<Vertex>; 2] {
        let select_parent = |epoch| {
            let mut priority = self.priorities.get_priority(self.graph.vertex(index));
            if get_degree(self.graph, index, epoch) <= MAX_SCANNED_DEGREE {
                self.visit_neighbors(index, epoch, |neighbor| {
                    priority = priority.min(self.priorities.get_priority(neighbor));
                });
            }
            self.priorities.get_vertex(priority)
        };
        [
            is_residual[0].then(|| select_parent(self.epoch - 1)),
            is_residual[1].then(|| select_parent(self.epoch)),
        ]
    }

    fn report_account(
        &self,
        ResidualChange {
            index,
            change_positions,
            contacts,
        }: ResidualChange,
        is_large: [bool; 2],
        buffer: &mut Vec<Vertex>,
        output: &mut LevelOutput,
    ) {
        let Self { graph, epoch, .. } = *self;
        let vertices = self.select_parents(index, contacts.map(|cores| cores.is_some()));
        let parents = [0, 1].map(|time| {
            Some(Parent {
                vertex: vertices[time]?,
                is_gathered: !is_large[time],
            })
        });
        for (time, is_added) in [(0, false), (1, true)] {
            if (parents[0] != parents[1] || contacts[0] != contacts[1])
                && let Some((parent, contacts)) = parents[time].zip(contacts[time])
            {
                let node = Node {
                    smallest_account: graph.account_id(index),
                    size: 1,
                    contacts,
                };
                output.push_child(graph.vertex(index), node, parent, is_added);
            }
        }

        let (removal, addition) = ([parents[0], None], [None, parents[1]]);
        let changes = graph.changes(epoch).map(Rc::as_ref);
        for direction in Direction::BOTH {
            let change = change_positions.find_change(changes, direction);
            let (added, removed) = change.map_or((&[][..], &[][..]), |change| {
                (change.get_added(graph, buffer), change.removed)
            });
            for (neighbors, parents) in [(removed, removal), (added, addition)] {
                (neighbors.iter()).for_each(|&neighbor| output.push_edge(neighbor, parents, true));
            }
            let has_other_edges =
                change.is_none_or(|change| change.previous_degree as usize > removed.len());
            if parents[0] != parents[1] && has_other_edges {
                let mut added = added.iter().peekable();
                graph.for_each_neighbor(direction, index, epoch, |neighbor| {
                    if added.next_if_eq(&&neighbor).is_none() {
                        output.push_edge(neighbor, parents, false);
                    }
                });
            }
        }
    }
}

pub(super) fn build(
    cores: &CoreStreams,
    graph: &SharedGraph,
    environment: &Environment,
) -> AccountStreams {
    let mut builder = cores.residual.scope().new_operator("contract accounts");
    let input = builder.new_input(&cores.residual);
    let (children, child_stream) = builder.new_output();
    let (neighbors, neighbor_stream) = builder.new_output();
    let (gathered, gathered_stream) = builder.new_output();
    let (shared_graph, max_record_count) = (graph.clone(), environment.max_record_count);
    let priorities = Priorities::new(environment.partitioner, 0);
    let mut backlogs = BTreeMap::new();
    // A stateful operator would wait a round for its frontier. No backlog outlives its epoch.
    builder.build_stateless(move |context: &mut Context| {
        let (graph, epoch) = (&*shared_graph.borrow(), context.epoch());
        let new_backlog = input.take(context).pop().map(|changes| (changes, 0));
        let (changes, mut position): (Rc<ResidualChanges>, _) =
            (new_backlog.or(backlogs.remove(&epoch))).expect("a run has input or a backlog");
        let level = AccountLevel {
            graph,
            priorities,
            epoch,
        };
        let (mut output, mut buffer) = (LevelOutput::default(), Vec::new());
        while let Some(&change) = changes.accounts.get(position) {
            if output.count_records() >= max_record_count {
                backlogs.insert(epoch, (changes, position));
                context.resume_next_round();
                break;
            }
            level.report_account(change, changes.is_large, &mut buffer, &mut output);
            position += 1;
        }
        let [update, gathered_update] = output.updates;
        children.send_all(update.children);
        neighbors.send_all(update.neighbors);
        if gathered_update != LevelUpdate::default() {
            gathered.send((0, gathered_update));
        }
    });

    let space = environment.space;
    let neighbors = neighbor_stream.send_to(move |change| space.worker(change.vertex));
    // Any input would cost that operator a round.
    let changes = cores
        .residual
        .filter(|changes| changes.is_large.contains(&true));
    let indexes = cores.distributed_indexes.clone();
    AccountStreams {
        children: child_stream,
        edges: build_edges(&changes, &neighbors, indexes, graph.clone(), priorities),
        gathered: gathered_stream,
    }
}

/// Returns the changes to the edges of level 1, and maintains `distributed_indexes`.
fn build_edges(
    changes: &Stream<Rc<ResidualChanges>>,
    neighbors: &Stream<NeighborChange>,
    distributed_indexes: Rc<RefCell<Bitmap>>,
    graph: SharedGraph,
    priorities: Priorities,
) -> Stream<EdgeChange> {
    let mut builder = changes.scope().new_operator("contract account edges");
    let (changes, neighbors) = (builder.new_input(changes), builder.new_input(neighbors));
    let (edges, edge_stream) = builder.new_output();
    // The accounts that the current epoch added to `distributed_indexes` or removed from that set.
    let mut toggled_indexes = Bitmap::default();
    let mut epoch_changes: Vec<Rc<ResidualChanges>> = Vec::new();
    builder.run_eagerly();
    builder.build(move |context: &mut Context| {
        let (graph, indexes) = (&*graph.borrow(), &mut *distributed_indexes.borrow_mut());
        for changes in changes.take(context) {
            for change in &changes.accounts {
                let is_distributed = change.contacts[1].is_some() && changes.is_large[1];
                let was_distributed = indexes.replace(change.index, is_distributed);
                toggled_indexes.replace(change.index, was_distributed != is_distributed);
            }
            epoch_changes.push(changes);
        }
        let level = AccountLevel {
            graph,
            priorities,
            epoch: context.epoch(),
        };
        edges.send_all(contract_edges(neighbors.take(context), |vertex| {
            let index = graph.space().index(vertex);
            let is_distributed = indexes.contains(index);
            let was_distributed = is_distributed != toggled_indexes.contains(index);
            level.select_parents(index, [was_distributed, is_distributed])
        }));
        if context.is_complete() {
            for changes in epoch_changes.drain(..) {
                for change in &changes.accounts {
                    toggled_indexes.replace(change.index, false);
                }
            }
        }
    });
    edge_stream
}
