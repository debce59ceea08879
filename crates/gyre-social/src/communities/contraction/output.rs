//! The records that follow from the change of one node, at any level.

use gyre_dataflow::consolidate_by;

use super::records::{
    ChildChange, EdgeChange, LabelChange, LevelUpdate, NeighborChange, Node, RootChange,
};
use crate::graph::Vertex;
use crate::state::sort_by_radix;

/// The parent of a node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Parent {
    pub vertex: Vertex,
    /// See [`ChildChange::is_gathered`].
    pub is_gathered: bool,
}

/// The records that leave one worker's level on the way up.
#[derive(Default)]
pub(super) struct LevelOutput {
    /// By [`Parent::is_gathered`].
    pub updates: [LevelUpdate; 2],
    pub roots: Vec<RootChange>,
    /// The groups of those roots, and of the unchanged roots whose children changed.
    pub labels: Vec<LabelChange>,
}

impl LevelOutput {
    pub fn count_records(&self) -> usize {
        let count = |update: &LevelUpdate| update.children.len() + update.neighbors.len();
        self.updates.iter().map(count).sum::<usize>() + self.labels.len()
    }

    pub fn push_child(&mut self, vertex: Vertex, node: Node, parent: Parent, is_added: bool) {
        let update = &mut self.updates[usize::from(parent.is_gathered)];
        update.children.push(ChildChange {
            parent: parent.vertex,
            vertex,
            node,
            is_added,
            is_gathered: parent.is_gathered,
        });
    }

    /// Reports an edge to `neighbor` of a node with the old and new `parents`. The old parent is
    /// `None` for an edge that the epoch added, and the new parent for one that it removed.
    #[inline]
    pub fn push_edge(&mut self, neighbor: Vertex, parents: [Option<Parent>; 2], is_edited: bool) {
        // All nodes of a level start or stop being gathered together.
        let is_redirected =
            matches!(parents, [Some(old), Some(new)] if old.is_gathered != new.is_gathered);
        for (parent, is_added) in parents.into_iter().zip([false, true]) {
            if let Some(parent) = parent {
                let update = &mut self.updates[usize::from(parent.is_gathered)];
                update.neighbors.push(NeighborChange {
                    vertex: neighbor,
                    neighbor_parent: parent.vertex,
                    is_added,
                    is_mutual: is_edited || is_redirected,
                });
            }
        }
    }
}

/// Returns the changes to the next level's edges. `get_parents` returns the old and the new parent
/// of a vertex, each `None` if the vertex is no node.
pub(super) fn contract_edges(
    mut changes: Vec<NeighborChange>,
    mut get_parents: impl FnMut(Vertex) -> [Option<Vertex>; 2],
) -> Vec<EdgeChange> {
    sort_by_radix(&mut changes, |change| change.vertex.0);
    let mut edges = Vec::new();
    for changes in changes.chunk_by(|left, right| left.vertex == right.vertex) {
        let parents = get_parents(changes[0].vertex);
        for change in changes {
            let parent = parents[usize::from(change.is_added)];
            let Some(parent) = parent.filter(|&parent| parent != change.neighbor_parent) else {
                continue;
            };
            let create_change = |vertex, neighbor| EdgeChange {
                vertex,
                neighbor,
                difference: if change.is_added { 1 } else { -1 },
            };
            edges.push(create_change(parent, change.neighbor_parent));
            // No node stores the parents of its neighbors, so one report changes both directions.
            if !change.is_mutual && parents[0] == parents[1] {
                edges.push(create_change(change.neighbor_parent, parent));
            }
        }
    }
    consolidate_edges(&mut edges);
    edges
}

/// Sorts `edges`, sums the differences of equal edges and drops zero sums.
pub(super) fn consolidate_edges(edges: &mut Vec<EdgeChange>) {
    let get_key = |edge: &EdgeChange| u64::from(edge.vertex.0) << 32 | u64::from(edge.neighbor.0);
    let compare = |left: &_, right: &_| get_key(left).cmp(&get_key(right));
    let length = consolidate_by(edges, compare, |edge| &mut edge.difference);
    edges.truncate(length);
}
