//! Decides which views overflow, and tells each view's owner about its accounts and their edges.
//!
//! While a view overflows, its owner only loses the accounts that change. It thus never exceeds
//! `max_degree_sum`, and the end of a short overflow sends only the accounts that have changed.

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::{
    Context, DecodeError, Epoch, Input, Iteration, Operator, Output, StateMap, StateWriter, Stream,
};
use gyre_model::{AccountId, MAX_VIEW_COUNT};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::matches::{
    AccountCell, MatchChanges, MatchStreams, Matches, SlotMask, SumChanges, iterate_slots,
};
use super::{ViewId, get_view_id};
use crate::graph::{Direction, Graph, SharedGraph, Vertex};

const SUM_TABLE: u8 = MAX_VIEW_COUNT as u8;

/// The neighbors by [`Direction`], in ascending order.
pub(super) type NeighborLists = [SmallVec<[Vertex; 4]>; 2];

/// A change of one *member*: an account that the view's owner has.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum MemberChange {
    /// Adds the member, with all its neighbors.
    Insert(AccountId, NeighborLists),
    Remove,
    /// Changes one list. Only [`Direction::Out`] names the neighbors, which covers each internal edge once.
    Edit {
        direction: Direction,
        degree: u32,
        added: Vec<Vertex>,
        removed: Vec<Vertex>,
    },
}

/// One worker's changes to the members of a view.
pub(super) type MemberChanges = Vec<(Vertex, MemberChange)>;

pub(super) type MemberUpdate = (ViewId, MemberChanges);

/// The outputs of [`build`].
pub(super) struct MemberStreams {
    /// On the owner of the view.
    pub updates: Stream<MemberUpdate>,
    /// On all workers, whether a view overflows, if that or its definition has changed.
    pub overflows: Stream<(ViewId, bool)>,
}

pub(super) fn build(streams: &MatchStreams, graph: &SharedGraph) -> MemberStreams {
    let scope = streams.changes.scope();
    let mut builder = scope.new_operator("views.members");
    builder.read_state(&streams.state);
    let (updates, update_stream) = builder.new_output();
    let (overflows, overflow_stream) = builder.new_output();
    let operator = Members {
        changes: builder.new_input(&streams.changes),
        sum_changes: builder.new_input(&streams.sum_changes),
        updates,
        overflows,
        graph: graph.clone(),
        matches: streams.matches.clone(),
        degree_sums: StateMap::default(),
        members: Default::default(),
    };
    builder.build(operator);
    MemberStreams {
        updates: update_stream.exchange(|&(view, _)| view),
        overflows: overflow_stream,
    }
}

struct Members {
    changes: Input<MatchChanges>,
    sum_changes: Input<SumChanges>,
    updates: Output<MemberUpdate>,
    overflows: Output<(ViewId, bool)>,
    graph: SharedGraph,
    matches: Rc<RefCell<Matches>>,
    /// By slot, the sum of the degrees of all workers' matching accounts.
    degree_sums: StateMap<usize, u64>,
    /// By slot, the local indexes of the members.
    members: [StateMap<u32, ()>; MAX_VIEW_COUNT],
}

/// Collects the changes of the members in one epoch.
struct ChangeWriter<'a> {
    graph: &'a Graph,
    epoch: Epoch,
    cells: &'a [AccountCell],
    members: &'a mut [StateMap<u32, ()>; MAX_VIEW_COUNT],
    overflowing_slots: SlotMask,
    changes: [MemberChanges; MAX_VIEW_COUNT],
}

impl ChangeWriter<'_> {
    fn insert_member(&mut self, slot: usize, index: u32) {
        if self.members[slot].get(&index).is_none() {
            self.members[slot].insert(index, ());
            let graph = self.graph;
            let neighbors = Direction::BOTH.map(|side| {
                graph
                    .neighbors(side, index, self.epoch)
                    .into_iter()
                    .collect()
            });
            let change = MemberChange::Insert(graph.account_id(index), neighbors);
            self.changes[slot].push((graph.vertex(index), change));
        }
    }

    fn remove_member(&mut self, slot: usize, index: u32) {
        if !self.members[slot].is_empty() && self.members[slot].remove(&index).is_some() {
            self.changes[slot].push((self.graph.vertex(index), MemberChange::Remove));
        }
    }

    /// Passes on the epoch's changes to the lists of the members that still match.
    fn edit_members(&mut self) {
        let slots = (self.members.iter().rev()).fold(0, |mask, members| {
            mask << 1 | SlotMask::from(!members.is_empty())
        });
        let Some(graph_changes) = self.graph.changes(self.epoch).filter(|_| slots != 0) else {
            return;
        };
        for direction in Direction::BOTH {
            for list in graph_changes.edges(direction).iter() {
                for slot in iterate_slots(self.cells[list.index as usize].mask & slots) {
                    if self.overflowing_slots >> slot & 1 == 1 {
                        self.remove_member(slot, list.index);
                    } else if self.members[slot].get(&list.index).is_some() {
                        let (mut added, mut removed) = (Vec::new(), Vec::new());
                        if direction == Direction::Out {
                            added.extend(list.get_added(self.graph, &mut Vec::new()));
                            removed.extend(list.removed);
                        }
                        let change = MemberChange::Edit {
                            direction,
                            degree: list.degree(),
                            added,
                            removed,
                        };
                        self.changes[slot].push((self.graph.vertex(list.index), change));
                    }
                }
            }
        }
    }

    fn toggle_members(&mut self, toggled_accounts: &[(u32, SlotMask)]) {
        for &(index, toggled_slots) in toggled_accounts {
            let mask = self.cells[index as usize].mask;
            iterate_slots(toggled_slots & !mask).for_each(|slot| self.remove_member(slot, index));
            iterate_slots(toggled_slots & mask & !self.overflowing_slots)
                .for_each(|slot| self.insert_member(slot, index));
        }
    }

    /// Makes every account that matches one of `slots` a member.
    fn complete_members(&mut self, slots: SlotMask) {
        let cells = if slots == 0 { &[] } else { self.cells };
        for (index, cell) in (0..).zip(cells) {
            iterate_slots(cell.mask & slots).for_each(|slot| self.insert_member(slot, index));
        }
    }
}

impl Operator for Members {
    fn run(&mut self, context: &mut Context) {
        let changes = self.changes.take(context).pop().unwrap_or_default();
        let sum_changes = self.sum_changes.take(context).pop().unwrap_or_default();
        let matches = self.matches.borrow();
        let (mut overflowing_slots, mut incomplete_slots) = (0, changes.reset_slots);
        for (slot, view) in matches.views.iter().enumerate() {
            let is_reset = changes.reset_slots >> slot & 1 == 1;
            if is_reset {
                let indexes = Vec::from_iter(self.members[slot].iter().map(|(&index, ())| index));
                for index in &indexes {
                    self.members[slot].remove(index);
                }
            }
            let previous_sum = self.degree_sums.get(&slot).copied().unwrap_or(0);
            let sum = previous_sum.wrapping_add(sum_changes.get(slot).copied().unwrap_or(0));
            if sum != previous_sum {
                self.degree_sums.insert(slot, sum);
            }
            let Some(view) = view else { continue };
            let [did_overflow, overflows] =
                [previous_sum, sum].map(|sum| sum > view.definition.rule.max_degree_sum);
            overflowing_slots |= SlotMask::from(overflows) << slot;
            incomplete_slots |= SlotMask::from(did_overflow) << slot;
            if is_reset || overflows != did_overflow {
                (self.overflows).send((get_view_id(&view.definition.name), overflows));
            }
        }
        let mut writer = ChangeWriter {
            graph: &self.graph.borrow(),
            epoch: context.epoch(),
            cells: &matches.cells,
            members: &mut self.members,
            overflowing_slots,
            changes: Default::default(),
        };
        writer.edit_members();
        writer.toggle_members(&changes.toggled_accounts);
        writer.complete_members(incomplete_slots & !overflowing_slots);
        for (view, changes) in matches.views.iter().zip(writer.changes) {
            if let Some(view) = view.as_ref().filter(|_| !changes.is_empty()) {
                (self.updates).send((get_view_id(&view.definition.name), changes));
            }
        }
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        for (table, members) in (0..).zip(&mut self.members) {
            members.checkpoint(writer.table(table));
        }
        self.degree_sums.checkpoint(writer.table(SUM_TABLE));
    }

    fn restore(
        &mut self,
        _: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        match self.members.get_mut(usize::from(table)) {
            Some(members) => members.restore(key, value),
            None => self.degree_sums.restore(key, value),
        }
    }
}
