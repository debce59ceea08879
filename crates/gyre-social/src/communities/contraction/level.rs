//! One worker's nodes at one level of the contraction.

use gyre_dataflow::codec::decode;
use gyre_dataflow::{DecodeError, Partitioner, StateMap, StateWriter};
use gyre_model::AccountId;
use itertools::Itertools;

use super::multimap::Multimap;
use super::{Child, MAX_LEVEL};
use crate::communities::change::{Change, consolidate};
use crate::communities::labels::{CoreSet, Group};
use crate::communities::parameters::{Parameters, reaches_with_hysteresis};
use crate::communities::reject_table;
use crate::communities::reports::{Reports, get_group_key};
use crate::communities::residual::{Node, ResidualUpdate};
use crate::graph::{Vertex, VertexSpace};

const NODE_TABLE: u8 = 0;
const CHILD_TABLE: u8 = 1;
const NEIGHBOR_TABLE: u8 = 2;
const CONTACT_TABLE: u8 = 3;
const DECISION_TABLE: u8 = 4;

/// What becomes of a node.
#[derive(Clone, Copy, PartialEq)]
enum NodeRole {
    /// It is a whole small community.
    Finished,
    /// It goes to the forest.
    Forwarded,
    /// It is a child of the node with this vertex at the next level.
    Child(Vertex),
}

/// The records that leave one worker's level in one epoch.
#[derive(Default)]
pub(super) struct LevelOutput {
    /// The children of the next level's nodes, by parent.
    pub children: Vec<Change<Child>>,
    /// The parent of each local node.
    pub parents: Vec<Change<Vertex>>,
    /// The parent of each local node, keyed by each of the node's neighbors.
    pub neighbor_parents: Vec<Change<Vertex>>,
    /// The level of each local node and the group key of each of its children.
    pub child_keys: Vec<Change<(u8, u64)>>,
    pub forest_update: ResidualUpdate,
    pub reports: Reports,
}

impl LevelOutput {
    fn add_node(&mut self, vertex: Vertex, (node, role): (Node, NodeRole), difference: i64) {
        match role {
            NodeRole::Finished => {
                let name = node.smallest_account;
                (self.reports).push_group(vertex, node, Group::Small(name), difference);
                let change = Change::new(name, node.get_accounts(), difference);
                self.reports.small_communities.push(change);
            }
            NodeRole::Forwarded => {
                (self.forest_update.nodes).push(Change::for_vertex(vertex, node, difference));
            }
            NodeRole::Child(parent) => {
                (self.children).push(Change::for_vertex(parent, (vertex, node), difference));
                (self.parents).push(Change::for_vertex(vertex, parent, difference));
            }
        }
    }

    fn add_edge(&mut self, edge: (Vertex, Vertex), role: Option<NodeRole>, difference: i64) {
        match role {
            None | Some(NodeRole::Finished) => {}
            Some(NodeRole::Forwarded) => self.forest_update.select_edges(difference).push(edge),
            Some(NodeRole::Child(parent)) => {
                (self.neighbor_parents).push(Change::for_vertex(edge.1, parent, difference));
            }
        }
    }
}

pub(super) struct Level {
    level: u8,
    space: VertexSpace,
    partitioner: Partitioner,
    parameters: Parameters,
    nodes: StateMap<Vertex, Node>,
    /// The smallest account of each child of each node. Level 0 has none.
    child_accounts: Multimap<AccountId>,
    /// Likewise each core that a child is connected to.
    child_contacts: Multimap<u8>,
    /// In order of priority. At level 0, the members of cores have residual neighbors here too.
    neighbors: Multimap<(u32, Vertex)>,
    /// An upper bound on the sum of degrees at this level, on all workers.
    volume: u64,
    /// Whether the nodes go to the next level instead of the forest.
    is_contracted: bool,
}

/// Removes and returns the first `changes`, if their key is `vertex`.
fn split_off_changes<'a, T>(changes: &mut &'a [Change<T>], vertex: Vertex) -> &'a [Change<T>] {
    let length = (changes.iter().take_while(|it| it.get_vertex() == vertex)).count();
    changes.split_off(..length).unwrap_or_default()
}

impl Level {
    pub fn new(
        level: u8,
        space: VertexSpace,
        partitioner: Partitioner,
        parameters: Parameters,
    ) -> Self {
        Self {
            level,
            space,
            partitioner,
            parameters,
            nodes: StateMap::default(),
            child_accounts: Multimap::default(),
            child_contacts: Multimap::default(),
            neighbors: Multimap::default(),
            volume: 0,
            is_contracted: level == 0,
        }
    }

    /// Applies the changes to the `children` and the `edges` of local nodes. At level 0 each node is
    /// its own child.
    pub fn apply_changes(
        &mut self,
        mut children: Vec<Change<Child>>,
        mut edges: Vec<Change<Vertex>>,
        volume_difference: i64,
    ) -> LevelOutput {
        consolidate(&mut children);
        consolidate(&mut edges);
        let was_contracted = self.is_contracted;
        self.volume = self.volume.strict_add_signed(volume_difference);
        if (1..MAX_LEVEL).contains(&self.level) {
            let max_volume = self.parameters.max_forest_volume;
            self.is_contracted = reaches_with_hysteresis(self.volume, max_volume, was_contracted);
        }
        let mut redirected_vertices = Vec::new();
        if self.is_contracted != was_contracted {
            redirected_vertices.extend(self.nodes.iter().map(|(&vertex, _)| vertex));
            redirected_vertices.sort_unstable();
        }

        let mut output = LevelOutput::default();
        let (mut children, mut edges) = (&children[..], &edges[..]);
        let vertices = (children.iter().map(Change::get_vertex))
            .merge(edges.iter().map(Change::get_vertex))
            .merge(redirected_vertices);
        let mut changed_neighbors = Vec::new();
        for vertex in vertices.dedup() {
            let old = self.describe_node(vertex, was_contracted);
            let child_changes = split_off_changes(&mut children, vertex);
            self.edit_children(vertex, child_changes, &mut output);
            changed_neighbors.clear();
            for change in split_off_changes(&mut edges, vertex) {
                let item = self.prioritize_vertex(change.value);
                let difference = self.neighbors.add_item(vertex, item, change.difference);
                changed_neighbors.extend(difference.map(|it| (change.value, it)));
            }
            let new = self.describe_node(vertex, self.is_contracted);
            if old != new {
                old.inspect(|&it| output.add_node(vertex, it, -1));
                new.inspect(|&it| output.add_node(vertex, it, 1));
            }
            let roles = [old, new].map(|it| it.map(|(_, role)| role));
            self.report_edges(vertex, roles, &changed_neighbors, &mut output);
        }
        output
    }

    /// Returns `vertex` after its priority as a parent, where lower is better.
    fn prioritize_vertex(&self, vertex: Vertex) -> (u32, Vertex) {
        let key = u64::from(self.level) << u32::BITS | u64::from(vertex.0);
        (self.partitioner.hash(key) as u32, vertex)
    }

    fn describe_node(&self, vertex: Vertex, is_contracted: bool) -> Option<(Node, NodeRole)> {
        let node = *self.nodes.get(&vertex)?;
        let neighbor = self.neighbors.find_first_item(vertex);
        let size_factor = (node.get_size() / self.parameters.min_cluster_volume) as usize;
        let is_small_and_isolated = size_factor == 0 && neighbor.is_none();
        let has_few_edges = || {
            self.neighbors
                .iterate_items(vertex)
                .nth(size_factor)
                .is_none()
        };
        let role = if is_small_and_isolated && node.contacts.is_empty() {
            NodeRole::Finished
        } else if !is_contracted {
            NodeRole::Forwarded
        } else if is_small_and_isolated {
            let worker = self.space.worker(vertex);
            NodeRole::Child(self.space.get_reserved_vertex(worker, node.contacts.0))
        } else if size_factor > 0 && has_few_edges() {
            NodeRole::Child(vertex)
        } else {
            let own = self.prioritize_vertex(vertex);
            NodeRole::Child(neighbor.map_or(own, |it| it.min(own)).1)
        };
        Some((node, role))
    }

    fn edit_children(
        &mut self,
        vertex: Vertex,
        changes: &[Change<Child>],
        output: &mut LevelOutput,
    ) {
        if changes.is_empty() {
            return;
        }
        let node = if self.level == 0 {
            (changes.iter().find(|it| it.difference > 0)).map(|it| it.value.1)
        } else {
            let node = self.nodes.get(&vertex);
            let mut accounts = node.map(|it| it.get_accounts()).unwrap_or_default();
            for change in changes {
                let ((child_vertex, child), difference) = (change.value, change.difference);
                accounts.count_accounts(child.get_accounts(), difference);
                (self.child_accounts).add_item(vertex, child.smallest_account, difference);
                for core in child.contacts.iter() {
                    self.child_contacts.add_item(vertex, core, difference);
                }
                let key = (self.level, get_group_key(child_vertex, child));
                (output.child_keys).push(Change::for_vertex(vertex, key, difference));
            }
            accounts.smallest_account = self.child_accounts.find_first_item(vertex);
            let mut contacts = CoreSet::default();
            for (core, _) in self.child_contacts.iterate_items(vertex) {
                contacts.set(core, true);
            }
            Node::from_accounts(accounts, self.level, contacts)
        };
        match node {
            Some(node) => self.nodes.insert(vertex, node),
            None => self.nodes.remove(&vertex),
        };
    }

    /// Reports the edges of `vertex`, given the neighbors that appeared (1) or disappeared (-1) in
    /// ascending order.
    fn report_edges(
        &self,
        vertex: Vertex,
        [old_role, role]: [Option<NodeRole>; 2],
        changed_neighbors: &[(Vertex, i64)],
        output: &mut LevelOutput,
    ) {
        for &(neighbor, difference) in changed_neighbors {
            let role = if difference > 0 { role } else { old_role };
            output.add_edge((vertex, neighbor), role, difference);
        }
        if old_role != role {
            for ((_, neighbor), _) in self.neighbors.iterate_items(vertex) {
                if changed_neighbors.binary_search(&(neighbor, 1)).is_err() {
                    output.add_edge((vertex, neighbor), old_role, -1);
                    output.add_edge((vertex, neighbor), role, 1);
                }
            }
        }
    }

    pub fn checkpoint(&mut self, writer: &mut StateWriter<'_>) {
        self.nodes.checkpoint(writer.table(NODE_TABLE));
        self.child_accounts.checkpoint(writer.table(CHILD_TABLE));
        self.child_contacts.checkpoint(writer.table(CONTACT_TABLE));
        self.neighbors.checkpoint(writer.table(NEIGHBOR_TABLE));
        let decision = (self.volume, self.is_contracted);
        (writer.table(DECISION_TABLE)).set_encoded(&(), Some(&decision));
    }

    pub fn restore(&mut self, table: u8, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        match table {
            NODE_TABLE => self.nodes.restore(key, value),
            CHILD_TABLE => self.child_accounts.restore(key, value),
            CONTACT_TABLE => self.child_contacts.restore(key, value),
            NEIGHBOR_TABLE => self.neighbors.restore(key, value),
            DECISION_TABLE => decode(value).map(|it| (self.volume, self.is_contracted) = it),
            _ => reject_table(table),
        }
    }
}
