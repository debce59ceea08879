//! One worker's nodes at one level above level 0, and their update on the way up.

use std::collections::BTreeMap;

use gyre_dataflow::{DecodeError, Epoch, StateWriter};
use itertools::Itertools;

use super::Environment;
use super::children::Children;
use super::output::{LevelOutput, Parent, consolidate_edges};
use super::priority::Priorities;
use super::records::{ChildChange, EdgeChange, LabelChange, Node, RootChange};
use crate::communities::tables::{PREFETCH_COUNT, StoredMap};
use crate::graph::Vertex;

/// The number of checkpoint tables of one level.
pub(super) const TABLE_COUNT: u8 = 2;

/// What an epoch in flight changed. The later steps of an epoch read the level as of that epoch, by
/// undoing these.
#[derive(Default)]
pub(super) struct EpochDelta {
    /// Whether the level was empty before the epoch. The lists below then stay empty, so that a load
    /// keeps no copy of its records.
    pub is_initial: bool,
    /// Ordered by parent once they are applied.
    pub children: Vec<ChildChange>,
    /// The old parent of each node whose parent changed, in order of vertex.
    old_parents: Vec<(Vertex, Option<Vertex>)>,
}

impl EpochDelta {
    pub fn get_child_changes(&self, parent: Vertex) -> &[ChildChange] {
        let start = self
            .children
            .partition_point(|change| change.parent < parent);
        split_off_prefix(&mut &self.children[start..], |change| {
            change.parent == parent
        })
    }

    /// Returns the parent of `vertex` before the epoch, or `None` if the epoch did not change it.
    fn find_old_parent(&self, vertex: Vertex) -> Option<Option<Vertex>> {
        match self
            .old_parents
            .binary_search_by_key(&vertex, |entry| entry.0)
        {
            Ok(position) => Some(self.old_parents[position].1),
            Err(_) => self.is_initial.then_some(None),
        }
    }
}

/// Removes and returns the first `items` that satisfy `predicate`.
fn split_off_prefix<'a, T>(items: &mut &'a [T], predicate: impl Fn(&T) -> bool) -> &'a [T] {
    let length = items.iter().take_while(|item| predicate(item)).count();
    items.split_off(..length).unwrap_or_default()
}

fn sort_children(changes: &mut [ChildChange]) {
    changes.sort_unstable_by_key(|change| {
        (change.parent, change.node.smallest_account, change.is_added)
    });
}

pub(super) struct Level {
    pub(super) level: u8,
    pub(super) children: Children,
    /// A node, the priority of a neighbor, and their number of edges on the previous level.
    edges: StoredMap<3, 2>,
    priorities: Priorities,
    pub(super) deltas: BTreeMap<Epoch, EpochDelta>,
    // The remaining fields are empty between epochs.
    pending_children: Vec<ChildChange>,
    pending_edges: Vec<EdgeChange>,
    /// The last node that an initial epoch has reported.
    last_reported_vertex: Option<Vertex>,
}

impl Level {
    pub fn new(level: u8, environment: &Environment) -> Self {
        let range_bits = environment.get_range_bits(level);
        Self {
            level,
            children: Children::new(range_bits, environment.parameters.min_cluster_size),
            edges: StoredMap::new(range_bits),
            priorities: Priorities::new(environment.partitioner, level),
            deltas: BTreeMap::new(),
            pending_children: Vec::new(),
            pending_edges: Vec::new(),
            last_reported_vertex: None,
        }
    }

    /// Receives a part of the input of `epoch`.
    pub fn receive_changes(
        &mut self,
        epoch: Epoch,
        mut children: Vec<ChildChange>,
        mut edges: Vec<EdgeChange>,
    ) {
        let delta = self.deltas.entry(epoch).or_insert_with(|| EpochDelta {
            is_initial: self.children.is_empty(),
            ..EpochDelta::default()
        });
        if delta.is_initial {
            sort_children(&mut children);
            for changes in children.chunk_by(|left, right| left.parent == right.parent) {
                self.children.apply_changes(changes);
            }
            consolidate_edges(&mut edges);
            for change in &edges {
                self.apply_edge_change(change);
            }
        } else {
            self.pending_children.extend(children);
            self.pending_edges.extend(edges);
        }
    }

    /// Reports the changes of `epoch`, all of whose input has been received. `is_gathered` is the
    /// [`Parent::is_gathered`] of all nodes before and after the epoch.
    ///
    /// Returns `false` if it stopped at about `max_record_count` records, and must be called again.
    pub fn finish_epoch(
        &mut self,
        epoch: Epoch,
        is_gathered: [bool; 2],
        max_record_count: usize,
        output: &mut LevelOutput,
    ) -> bool {
        if !self.deltas[&epoch].is_initial {
            let delta = self.apply_pending_changes(is_gathered, output);
            self.deltas.insert(epoch, delta);
            return true;
        }
        while output.count_records() < max_record_count {
            self.last_reported_vertex = self.children.find_next_parent(self.last_reported_vertex);
            let Some(vertex) = self.last_reported_vertex else {
                return true;
            };
            let parents = [None, self.select_parent(vertex, is_gathered[1])];
            let nodes = [None, self.children.compute_node(vertex)];
            self.report_node(vertex, nodes, parents, output);
            self.report_edges(vertex, parents, &[], output);
        }
        false
    }

    fn apply_pending_changes(
        &mut self,
        is_gathered: [bool; 2],
        output: &mut LevelOutput,
    ) -> EpochDelta {
        let mut children = std::mem::take(&mut self.pending_children);
        let mut edges = std::mem::take(&mut self.pending_edges);
        sort_children(&mut children);
        consolidate_edges(&mut edges);
        let mut redirected_vertices = Vec::new();
        if is_gathered[0] != is_gathered[1] {
            let rows = self.edges.iterate_from([0, 0]);
            redirected_vertices.extend(rows.map(|row| Vertex(row[0] as u32)).dedup());
        }

        let vertices = (children.iter().map(|change| change.parent))
            .merge(edges.iter().map(|change| change.vertex))
            .merge(redirected_vertices);
        let vertices = Vec::from_iter(vertices.dedup());
        let (mut remaining_children, mut remaining_edges) = (&children[..], &edges[..]);
        let (mut old_parents, mut edited_neighbors) = (Vec::new(), Vec::new());
        for (position, &vertex) in vertices.iter().enumerate() {
            if position % PREFETCH_COUNT == 0 {
                self.prefetch_edges(vertices[position..].iter().copied());
                (self.children).prefetch_children(vertices[position..].iter().copied());
            }
            let old_parent = self.select_parent(vertex, is_gathered[0]);
            edited_neighbors.clear();
            for change in split_off_prefix(&mut remaining_edges, |change| change.vertex == vertex) {
                if self.apply_edge_change(change) {
                    edited_neighbors.push((change.neighbor, change.difference > 0));
                }
            }
            let mut parents = [old_parent; 2];
            if !edited_neighbors.is_empty() || is_gathered[0] != is_gathered[1] {
                parents[1] = self.select_parent(vertex, is_gathered[1]);
            }
            self.report_edges(vertex, parents, &edited_neighbors, output);
            if parents[0] != parents[1] {
                old_parents.push((vertex, old_parent.map(|parent| parent.vertex)));
            }

            let changes =
                split_off_prefix(&mut remaining_children, |change| change.parent == vertex);
            if parents[0] != parents[1] || !changes.is_empty() {
                let old_node = self.children.compute_node(vertex);
                self.children.apply_changes(changes);
                let nodes = [old_node, self.children.compute_node(vertex)];
                self.report_node(vertex, nodes, parents, output);
            }
        }
        EpochDelta {
            is_initial: false,
            children,
            old_parents,
        }
    }

    /// Returns whether the edge appeared or disappeared.
    fn apply_edge_change(&mut self, change: &EdgeChange) -> bool {
        let priority = self.priorities.get_priority(change.neighbor);
        (self.edges).add_count(
            [change.vertex.0, priority].map(u64::from),
            change.difference,
        )
    }

    /// Prefetches the edges of the first `vertices`.
    pub fn prefetch_edges(&self, vertices: impl Iterator<Item = Vertex>) {
        (self.edges).prefetch_rows(vertices.map(|vertex| [vertex.0.into(), 0]));
    }

    /// Returns `None` if `vertex` has no neighbor.
    fn select_parent(&self, vertex: Vertex, is_gathered: bool) -> Option<Parent> {
        let [_, least_priority, _] = self.edges.iterate_prefix(vertex.0.into()).next()?;
        let priority = self
            .priorities
            .get_priority(vertex)
            .min(least_priority as u32);
        Some(Parent {
            vertex: self.priorities.get_vertex(priority),
            is_gathered,
        })
    }

    /// Returns the parent of `vertex` before and after `epoch`, which must be finished and in flight.
    pub fn get_parents(&self, vertex: Vertex, epoch: Epoch) -> [Option<Vertex>; 2] {
        let parent = (self.deltas.range(epoch + 1..))
            .find_map(|(_, delta)| delta.find_old_parent(vertex))
            .unwrap_or_else(|| Some(self.select_parent(vertex, false)?.vertex));
        let old_parent = (self.deltas.get(&epoch)).and_then(|delta| delta.find_old_parent(vertex));
        [old_parent.unwrap_or(parent), parent]
    }

    fn report_node(
        &self,
        vertex: Vertex,
        nodes: [Option<Node>; 2],
        parents: [Option<Parent>; 2],
        output: &mut LevelOutput,
    ) {
        for ((node, parent), is_added) in nodes.into_iter().zip(parents).zip([false, true]) {
            let Some(node) = node else { continue };
            if let Some(parent) = parent {
                output.push_child(vertex, node, parent, is_added);
                continue;
            }
            let (group, is_large) = (node.get_root_group(), self.children.is_large(node));
            (output.labels).push(LabelChange::new(vertex, group, is_large, is_added));
            if nodes[0] != nodes[1] || parents[0] != parents[1] {
                output.roots.push(RootChange { node, is_added });
            }
        }
    }

    /// `edited_neighbors` ascends, and tells whether each neighbor was added or removed.
    fn report_edges(
        &self,
        vertex: Vertex,
        parents @ [old_parent, new_parent]: [Option<Parent>; 2],
        edited_neighbors: &[(Vertex, bool)],
        output: &mut LevelOutput,
    ) {
        for &(neighbor, is_added) in edited_neighbors {
            let parents = if is_added {
                [None, new_parent]
            } else {
                [old_parent, None]
            };
            output.push_edge(neighbor, parents, true);
        }
        if old_parent != new_parent {
            for [_, priority, _] in self.edges.iterate_prefix(vertex.0.into()) {
                let neighbor = self.priorities.get_vertex(priority as u32);
                if edited_neighbors.binary_search(&(neighbor, true)).is_err() {
                    // An initial epoch lists no edits, but a node without a parent had no edge.
                    output.push_edge(neighbor, parents, old_parent.is_none());
                }
            }
        }
    }

    pub fn retire_epoch(&mut self, epoch: Epoch) {
        self.deltas.retain(|&delta_epoch, _| delta_epoch > epoch);
    }

    /// Writes [`TABLE_COUNT`] tables from `first_table`, which must be a multiple of that count.
    pub fn checkpoint(&mut self, first_table: u8, writer: &mut StateWriter<'_>) {
        self.children.checkpoint(writer.table(first_table));
        self.edges.checkpoint(writer.table(first_table + 1));
    }

    pub fn restore(&mut self, table: u8, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        match table % TABLE_COUNT {
            0 => self.children.restore(key, value),
            _ => self.edges.restore(key, value),
        }
    }
}
