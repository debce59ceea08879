//! Keeps the edges between a view's members, and searches the components that an epoch has touched.

use std::collections::BTreeMap;

use gyre_dataflow::{
    Context, DecodeError, Input, Iteration, Operator, Output, Partitioner, StateMap, StateWriter,
    Stream,
};
use gyre_model::api::GroupRow;
use gyre_model::{AccountId, ViewTotals, mix};
use hashbrown::HashSet;
use serde::{Deserialize, Serialize};

use super::ViewId;
use super::matches::Redefinition;
use super::members::{MemberChange, MemberChanges, MemberUpdate, NeighborLists};
use super::store::{AssignmentRun, Assignments, Key, Value};
use crate::graph::{Direction, Vertex};
use crate::state::apply_toggles;

const VIEW_TABLE: u8 = 0;
const MEMBER_TABLE: u8 = 1;
const GROUP_TABLE: u8 = 2;

/// Identifies a group by its member with the least secret hash. Unlike the name, no choice of ids makes
/// it change often, so the history of the members' labels grows only with the changes of the members.
pub(super) type Label = AccountId;

#[derive(Clone, Serialize, Deserialize)]
struct Member {
    account: AccountId,
    /// By [`Direction`].
    degrees: [u32; 2],
    /// The adjacent members by [`Direction`], in ascending order.
    neighbors: NeighborLists,
    /// `None` in a component below `min_size`.
    label: Option<Label>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct ViewState {
    min_size: u64,
    totals: ViewTotals,
}

/// The state of the views that one worker owns.
#[derive(Default)]
struct Tables {
    views: StateMap<ViewId, ViewState>,
    members: StateMap<(ViewId, Vertex), Member>,
    /// Each group's row and its hash.
    groups: StateMap<(ViewId, Label), (GroupRow, u64)>,
}

/// Applies one epoch's changes to one view.
struct ViewEditor<'a> {
    view: ViewId,
    state: ViewState,
    tables: &'a mut Tables,
    partitioner: Partitioner,
    assignments: &'a mut Assignments,
}

impl ViewEditor<'_> {
    fn get_member(&self, vertex: Vertex) -> Option<&Member> {
        self.tables.members.get(&(self.view, vertex))
    }

    fn get_member_mut(&mut self, vertex: Vertex) -> Option<&mut Member> {
        self.tables.members.get_mut(&(self.view, vertex))
    }

    fn assign_label(&mut self, account: AccountId, old: Option<Label>, new: Option<Label>) {
        let get_key = |label| Key::Member(label, account);
        let assignments = [
            old.map(|label| (get_key(label), None)),
            new.map(|label| (get_key(label), Some(Value::Present))),
            old.or(new)
                .map(|_| (Key::Label(account), new.map(Value::Account))),
        ];
        for (key, value) in assignments.into_iter().flatten() {
            self.assignments.push((self.view, key), value);
        }
    }

    /// Adds the group with `row` and `hash` to the totals and the store, or else removes it.
    fn assign_group(&mut self, label: Label, (row, hash): (GroupRow, u64), is_present: bool) {
        let totals = &mut self.state.totals;
        for (total, amount) in [
            (&mut totals.group_count, 1),
            (&mut totals.account_count, row.size),
            (&mut totals.digest, hash),
        ] {
            *total = total.wrapping_add(if is_present {
                amount
            } else {
                amount.wrapping_neg()
            });
        }
        for (key, value) in [
            (Key::Group(row.group), Value::Row(row)),
            (Key::get_order(&row), Value::Row(row)),
            (Key::Name(label), Value::Account(row.group)),
        ] {
            (self.assignments).push((self.view, key), is_present.then_some(value));
        }
    }

    fn remove_group(&mut self, label: Option<Label>) {
        if let Some(label) = label
            && let Some(group) = self.tables.groups.remove(&(self.view, label))
        {
            self.assign_group(label, group, false);
        }
    }

    /// Removes the member `vertex`, and returns its neighbors.
    fn remove_member(&mut self, vertex: Vertex) -> NeighborLists {
        let member = self.tables.members.remove(&(self.view, vertex));
        let member = member.expect("a member is inserted before it is removed");
        self.remove_group(member.label);
        self.assign_label(member.account, member.label, None);
        member.neighbors
    }

    fn remove_all_members(&mut self) {
        let keys = self.tables.members.iter().map(|(&key, _)| key);
        for (_, vertex) in Vec::from_iter(keys.filter(|key| key.0 == self.view)) {
            self.remove_member(vertex);
        }
    }

    /// Applies `changes` to the members, and returns the internal edges that appear or disappear.
    fn apply_changes(&mut self, changes: &[MemberChanges]) -> Vec<[Vertex; 2]> {
        let mut edges = Vec::new();
        for &(vertex, ref change) in changes.iter().flatten() {
            match change {
                MemberChange::Insert(account, neighbors) => {
                    let member = Member {
                        account: *account,
                        degrees: neighbors.each_ref().map(|list| list.len() as u32),
                        neighbors: Default::default(),
                        label: None,
                    };
                    self.tables.members.insert((self.view, vertex), member);
                }
                MemberChange::Remove => {
                    edges.extend(list_edges(vertex, &self.remove_member(vertex)))
                }
                MemberChange::Edit {
                    direction,
                    degree,
                    removed,
                    ..
                } => {
                    let member = self
                        .get_member_mut(vertex)
                        .expect("only members are edited");
                    member.degrees[*direction as usize] = *degree;
                    let targets = &member.neighbors[Direction::Out as usize];
                    let removed =
                        (removed.iter()).filter(|target| targets.binary_search(target).is_ok());
                    edges.extend(removed.map(|&target| [vertex, target]));
                }
            }
        }
        // Only now are all members known.
        for &(vertex, ref change) in changes.iter().flatten() {
            let is_member = |&end: &Vertex| end == vertex || self.get_member(end).is_some();
            let is_internal = |edge: &[Vertex; 2]| edge.iter().all(is_member);
            match change {
                MemberChange::Insert(_, neighbors) => {
                    edges.extend(list_edges(vertex, neighbors).filter(is_internal));
                }
                MemberChange::Edit { added, .. } => {
                    edges.extend(
                        added
                            .iter()
                            .map(|&target| [vertex, target])
                            .filter(is_internal),
                    );
                }
                MemberChange::Remove => {}
            }
        }
        edges
    }

    /// Toggles each distinct one of `edges` in the lists of both its ends.
    fn toggle_edges(&mut self, edges: &mut Vec<[Vertex; 2]>) {
        for direction in Direction::BOTH {
            edges.sort_unstable();
            edges.dedup();
            for list in edges.chunk_by(|left, right| left[0] == right[0]) {
                if let Some(member) = self.get_member_mut(list[0][0]) {
                    let toggled = Vec::from_iter(list.iter().map(|edge| edge[1]));
                    let neighbors = &mut member.neighbors[direction as usize];
                    *neighbors = apply_toggles(neighbors, &toggled, usize::MAX)
                        .into_iter()
                        .collect();
                }
            }
            edges.iter_mut().for_each(|edge| edge.reverse());
        }
    }

    /// Searches the component of the member `start`, and relabels its members. Returns its group
    /// unless it is below `min_size`, and removes the groups that its members were in.
    fn search_component(
        &mut self,
        start: Vertex,
        visited: &mut HashSet<Vertex>,
    ) -> Option<(Label, (GroupRow, u64))> {
        let (mut stack, mut members) = (vec![start], Vec::new());
        let (mut row, mut member_hash) = (GroupRow::default(), 0u64);
        while let Some(vertex) = stack.pop() {
            let member = self.get_member(vertex).expect("a neighbor is a member");
            let neighbors = member.neighbors.iter().flatten();
            stack.extend(neighbors.filter(|&&neighbor| visited.insert(neighbor)));
            let count_external = |side: Direction| {
                u64::from(member.degrees[side as usize])
                    - member.neighbors[side as usize].len() as u64
            };
            row.internal_edges += member.neighbors[Direction::Out as usize].len() as u64;
            row.inbound_edges += count_external(Direction::In);
            row.outbound_edges += count_external(Direction::Out);
            member_hash = member_hash.wrapping_add(mix(member.account));
            members.push((vertex, member.account, member.label));
        }
        let accounts = members.iter().map(|&(_, account, _)| account);
        (row.group, row.size) = (accounts.clone().min()?, members.len() as u64);
        let label = accounts.min_by_key(|&account| (self.partitioner.hash(account), account));
        let label = label.filter(|_| row.size >= self.state.min_size);
        let mut removed_label = None;
        for (vertex, account, old_label) in members {
            if std::mem::replace(&mut removed_label, old_label) != old_label {
                self.remove_group(old_label);
            }
            if old_label != label {
                self.get_member_mut(vertex)?.label = label;
                self.assign_label(account, old_label, label);
            }
        }
        Some((label?, (row, row.compute_hash(member_hash))))
    }

    fn update_groups(&mut self, changes: Vec<MemberChanges>) {
        let mut edges = self.apply_changes(&changes);
        let vertices = Vec::from_iter(changes.into_iter().flatten().map(|change| change.0));
        self.toggle_edges(&mut edges);
        let (mut visited, mut groups) = (HashSet::new(), Vec::new());
        for vertex in vertices.into_iter().chain(edges.into_flattened()) {
            if visited.insert(vertex) && self.get_member(vertex).is_some() {
                groups.extend(self.search_component(vertex, &mut visited));
            }
        }
        // A new group can have the label or the name of one that a later search removes.
        for (label, group) in groups {
            self.tables.groups.insert((self.view, label), group);
            self.assign_group(label, group, true);
        }
    }
}

/// Returns the edges between `vertex` and its `neighbors` as source and target.
fn list_edges(vertex: Vertex, neighbors: &NeighborLists) -> impl Iterator<Item = [Vertex; 2]> {
    let [targets, sources] = Direction::BOTH.map(|side| neighbors[side as usize].iter());
    (targets.map(move |&target| [vertex, target]))
        .chain(sources.map(move |&source| [source, vertex]))
}

/// Returns the assignments for the owner's store, and on worker 0 the totals that have changed.
pub(super) fn build(
    updates: &Stream<MemberUpdate>,
    redefinitions: &Stream<Redefinition>,
) -> (Stream<AssignmentRun>, Stream<(ViewId, ViewTotals)>) {
    let scope = updates.scope();
    let (worker, partitioner) = (scope.worker_index(), scope.partitioner());
    let redefinitions =
        redefinitions.filter(move |&(view, _)| partitioner.worker_for(view) == worker);
    let mut builder = scope.new_operator("views.groups");
    let (assignments, assignment_stream) = builder.new_output();
    let (totals, total_stream) = builder.new_output();
    let operator = Groups {
        updates: builder.new_input(updates),
        redefinitions: builder.new_input(&redefinitions),
        assignments,
        totals,
        partitioner,
        tables: Tables::default(),
    };
    builder.build(operator);
    (assignment_stream, total_stream.send_to(|_| 0))
}

struct Groups {
    updates: Input<MemberUpdate>,
    redefinitions: Input<Redefinition>,
    /// Only the order of each key's assignments is deterministic.
    assignments: Output<AssignmentRun>,
    totals: Output<(ViewId, ViewTotals)>,
    partitioner: Partitioner,
    tables: Tables,
}

impl Groups {
    /// Calls `edit` for the defined `view`, and returns its totals if they change.
    fn edit_view(
        &mut self,
        view: ViewId,
        assignments: &mut Assignments,
        edit: impl FnOnce(&mut ViewEditor),
    ) -> Option<ViewTotals> {
        let old_state = *self.tables.views.get(&view).expect("the view is defined");
        let mut editor = ViewEditor {
            view,
            state: old_state,
            tables: &mut self.tables,
            partitioner: self.partitioner,
            assignments,
        };
        edit(&mut editor);
        let state = editor.state;
        self.tables.views.insert(view, state);
        Some(state.totals).filter(|&totals| totals != old_state.totals)
    }
}

impl Operator for Groups {
    fn run(&mut self, context: &mut Context) {
        let mut assignments = Assignments::new();
        for (view, definition) in self.redefinitions.take(context) {
            if let Some(definition) = &definition {
                let (min_size, totals) = (definition.rule.min_size, ViewTotals::default());
                self.tables
                    .views
                    .insert(view, ViewState { min_size, totals });
            } else {
                self.edit_view(view, &mut assignments, |editor| editor.remove_all_members());
                self.tables.views.remove(&view);
            }
            let value = definition.map(|definition| Value::Definition(Box::new(definition)));
            assignments.push((view, Key::Definition), value);
        }
        let mut changes = BTreeMap::<ViewId, Vec<_>>::new();
        for (view, worker_changes) in self.updates.take(context) {
            changes.entry(view).or_default().push(worker_changes);
        }
        for (view, changes) in changes {
            if let Some(totals) = self.edit_view(view, &mut assignments, |editor| {
                editor.update_groups(changes)
            }) {
                self.totals.send((view, totals));
            }
        }
        self.assignments.buffer().extend(assignments.finish());
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        self.tables.views.checkpoint(writer.table(VIEW_TABLE));
        self.tables.members.checkpoint(writer.table(MEMBER_TABLE));
        self.tables.groups.checkpoint(writer.table(GROUP_TABLE));
    }

    fn restore(
        &mut self,
        _: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        match table {
            VIEW_TABLE => self.tables.views.restore(key, value),
            MEMBER_TABLE => self.tables.members.restore(key, value),
            _ => self.tables.groups.restore(key, value),
        }
    }
}
