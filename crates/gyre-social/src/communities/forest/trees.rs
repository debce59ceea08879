//! The update of the spanning forest. A volume is a sum of degrees.
//!
//! An update *dissolves* every small tree that it touches, and the smaller side of a cluster that
//! loses a tree edge. It then builds new trees from the dissolved accounts. Clusters never merge,
//! so a change costs at most `min_cluster_volume` steps, plus an amortized logarithmic number for
//! splits.

use std::collections::BTreeMap;

use gyre_dataflow::{DecodeError, StateMap, StateWriter, codec};
use hashbrown::HashSet;

use super::accounts::{Account, Accounts, TreeTraversal};
use super::cluster_graph::ClusterGraph;
use crate::communities::aggregate::Aggregate;
use crate::communities::change::{Change, consolidate, iterate_replacements};
use crate::communities::labels::{ClusterId, Group};
use crate::communities::parameters::reaches_with_hysteresis;
use crate::communities::reject_table;
use crate::communities::reports::Reports;
use crate::communities::residual::ResidualUpdate;
use crate::graph::Vertex;

const ACCOUNT_TABLE: u8 = 0;
const CORE_CONTACT_TABLE: u8 = 1;
const CLUSTER_COUNT_TABLE: u8 = 2;

/// A new tree stops growing at this multiple of `min_cluster_volume`, which bounds its first split.
const MAX_VOLUME_FACTOR: u64 = 8;

/// The tree of one cluster.
#[derive(Default)]
struct ClusterTree {
    root: Vertex,
    volume: u64,
}

pub(super) struct Forest {
    min_cluster_volume: u64,
    accounts: Accounts,
    /// The sums of [`ResidualUpdate::core_contacts`].
    core_contacts: StateMap<(u8, u8), i64>,
    created_cluster_count: u64,
    cluster_trees: BTreeMap<ClusterId, ClusterTree>,
    cluster_graph: ClusterGraph,
    // The remaining fields are empty between updates.
    dissolved_vertices: Vec<Vertex>,
    shrunk_clusters: Vec<ClusterId>,
    reports: Reports,
}

/// Iterates over the neighbors of `vertex` in the sorted `edges`.
fn find_neighbors(
    edges: &[(Vertex, Vertex)],
    vertex: Vertex,
) -> impl Iterator<Item = Vertex> + Clone {
    (edges[edges.partition_point(|edge| edge.0 < vertex)..].iter())
        .map_while(move |&(source, neighbor)| (source == vertex).then_some(neighbor))
}

impl Forest {
    pub fn new(min_cluster_volume: u64) -> Self {
        Self {
            min_cluster_volume,
            accounts: Accounts::default(),
            core_contacts: StateMap::default(),
            created_cluster_count: 0,
            cluster_trees: BTreeMap::new(),
            cluster_graph: ClusterGraph::default(),
            dissolved_vertices: Vec::new(),
            shrunk_clusters: Vec::new(),
            reports: Reports::default(),
        }
    }

    /// Applies the whole `update` of one epoch, and returns the changes to the result.
    pub fn apply_update(&mut self, mut update: ResidualUpdate) -> Reports {
        consolidate(&mut update.nodes);
        consolidate(&mut update.core_contacts);
        update.added_edges.sort_unstable();
        update.removed_edges.sort_unstable();

        self.dissolve_affected_trees(&update);
        self.edit_accounts(&update);
        self.edit_edges(&update);
        for contact in std::mem::take(&mut update).core_contacts {
            let cores = (contact.key as u8, contact.value);
            *self.core_contacts.get_or_default(cores) += contact.difference;
            count_core_edges(&mut self.cluster_graph, cores, contact.difference);
        }
        self.dissolve_small_clusters();
        for vertex in std::mem::take(&mut self.dissolved_vertices) {
            if self.is_dissolved(vertex) {
                self.build_tree(vertex);
            }
        }
        self.shrunk_clusters.clear();

        let mut reports = std::mem::take(&mut self.reports);
        self.cluster_graph.report_changes(&mut reports);
        reports.consolidate();
        reports
    }

    fn get_account(&self, vertex: Vertex) -> &Account {
        (self.accounts.get(&vertex)).expect("vertex is a residual account")
    }

    fn get_account_mut(&mut self, vertex: Vertex) -> &mut Account {
        (self.accounts.get_mut(&vertex)).expect("vertex is a residual account")
    }

    fn find_tree_cluster(&self, vertex: Vertex) -> Option<ClusterId> {
        self.accounts.get(&vertex)?.get_tree_cluster()
    }

    fn is_dissolved(&self, vertex: Vertex) -> bool {
        (self.accounts.get(&vertex)).is_some_and(|account| account.group.is_none())
    }

    /// Dissolves what `update` invalidates, while the neighbors are still those before it.
    fn dissolve_affected_trees(&mut self, update: &ResidualUpdate) {
        let edges = update.added_edges.iter().chain(&update.removed_edges);
        let endpoints = edges.flat_map(|&(vertex, neighbor)| [vertex, neighbor]);
        for vertex in endpoints.chain(update.nodes.iter().map(Change::get_vertex)) {
            if let Some(account) = self.accounts.get(&vertex)
                && account.group.is_some()
                && account.get_tree_cluster().is_none()
            {
                self.dissolve_accounts(TreeTraversal::new(&self.accounts, vertex).finish());
            }
        }
        for edges in update.removed_edges.chunk_by(PartialEq::eq) {
            let (vertex, neighbor) = edges[0];
            if self.get_account(vertex).count_edges(neighbor) <= edges.len() {
                self.cut_tree_edge(vertex, neighbor);
                self.cut_tree_edge(neighbor, vertex);
            }
        }
    }

    /// If `parent` is the parent of `child`, dissolves the smaller side of their edge.
    fn cut_tree_edge(&mut self, child: Vertex, parent: Vertex) {
        let Some(account) = self.accounts.get(&child) else {
            return;
        };
        let cluster = account.get_tree_cluster();
        let Some(cluster) = cluster.filter(|_| account.parent == Some(parent)) else {
            return;
        };
        self.get_account_mut(child).parent = None;
        let [mut child_side, mut parent_side] =
            [child, parent].map(|start| TreeTraversal::new(&self.accounts, start));
        let vertices = loop {
            if !child_side.visit_next_edge() {
                break child_side.vertices;
            } else if !parent_side.visit_next_edge() {
                self.cluster_trees.entry(cluster).or_default().root = child;
                break parent_side.vertices;
            }
        };
        self.dissolve_accounts(vertices);
    }

    fn dissolve_accounts(&mut self, vertices: Vec<Vertex>) {
        for &vertex in &vertices {
            self.count_account(vertex, -1);
        }
        if let Some(Group::Small(name)) = self.get_account(vertices[0]).group {
            let change = Change::new(name, self.aggregate_accounts(&vertices), -1);
            self.reports.small_communities.push(change);
        }
        for &vertex in &vertices {
            let account = self.get_account_mut(vertex);
            (account.group, account.parent) = (None, None);
        }
        self.dissolved_vertices.extend(vertices);
    }

    fn dissolve_small_clusters(&mut self) {
        for cluster in std::mem::take(&mut self.shrunk_clusters) {
            if let Some(&ClusterTree { root, volume }) = self.cluster_trees.get(&cluster)
                && !reaches_with_hysteresis(volume, self.min_cluster_volume, true)
            {
                if self.find_tree_cluster(root) == Some(cluster) {
                    self.dissolve_accounts(TreeTraversal::new(&self.accounts, root).finish());
                }
                self.cluster_trees.remove(&cluster);
            }
        }
    }

    fn edit_accounts(&mut self, update: &ResidualUpdate) {
        for (key, _, new) in iterate_replacements(&update.nodes) {
            let vertex = Vertex(key as u32);
            let is_in_cluster = self.find_tree_cluster(vertex).is_some();
            let Some(node) = new else {
                if is_in_cluster {
                    self.count_account(vertex, -1);
                }
                self.accounts.remove(&vertex);
                continue;
            };
            if is_in_cluster {
                self.count_node(vertex, -1);
            }
            self.accounts.get_or_default(vertex).node = node;
            if is_in_cluster {
                self.count_node(vertex, 1);
            } else {
                self.dissolved_vertices.push(vertex);
            }
        }
    }

    fn edit_edges(&mut self, update: &ResidualUpdate) {
        let edges = update.added_edges.iter().chain(&update.removed_edges);
        let mut vertices: Vec<Vertex> = edges.map(|edge| edge.0).collect();
        vertices.sort();
        vertices.dedup();
        for vertex in vertices {
            let Some(account) = self.accounts.get_mut(&vertex) else {
                continue;
            };
            let added = find_neighbors(&update.added_edges, vertex);
            let removed = find_neighbors(&update.removed_edges, vertex);
            account.edit_neighbors(added.clone(), removed.clone());
            if let Some(cluster) = account.get_tree_cluster() {
                let changes = added.map(|it| (it, 1)).chain(removed.map(|it| (it, -1)));
                for (neighbor, difference) in changes {
                    self.add_volume(cluster, difference);
                    // The neighbor has the same change.
                    let other = self.find_tree_cluster(neighbor);
                    if let Some(other) = other.filter(|&other| other > cluster) {
                        self.cluster_graph.count_edges(cluster, other, difference);
                    }
                }
            }
        }
    }

    /// Builds a tree of the dissolved accounts around `root`, and gives them a group.
    fn build_tree(&mut self, root: Vertex) {
        let (vertices, volume) = self.grow_tree(root);
        let group = if volume >= self.min_cluster_volume {
            let cluster = ClusterId::for_tree(self.created_cluster_count);
            self.created_cluster_count += 1;
            self.cluster_trees
                .insert(cluster, ClusterTree { root, volume: 0 });
            Group::Large(cluster)
        } else if let Some(cluster) = self.attach_to_cluster(&vertices) {
            Group::Large(cluster)
        } else if let Some(core) = self.find_first_contact(&vertices) {
            Group::Large(ClusterId::for_core(core))
        } else {
            let members = self.aggregate_accounts(&vertices);
            let name = members.smallest_account.expect("a tree has an account");
            (self.reports.small_communities).push(Change::new(name, members, 1));
            Group::Small(name)
        };
        for vertex in vertices {
            self.get_account_mut(vertex).group = Some(group);
            self.count_account(vertex, 1);
        }
    }

    /// Sets the parents of a breadth-first tree, and returns its accounts and its volume.
    fn grow_tree(&mut self, root: Vertex) -> (Vec<Vertex>, u64) {
        let max_volume = self.min_cluster_volume.saturating_mul(MAX_VOLUME_FACTOR);
        let mut volume = self.get_account(root).get_volume();
        let (mut members, mut visited) = (vec![(root, None)], HashSet::<_>::from_iter([root]));
        let mut expanded_count = 0;
        while let Some(&(vertex, _)) = members.get(expanded_count) {
            expanded_count += 1;
            for &neighbor in &self.get_account(vertex).neighbors {
                if volume < max_volume && self.is_dissolved(neighbor) && visited.insert(neighbor) {
                    volume += self.get_account(neighbor).get_volume();
                    members.push((neighbor, Some(vertex)));
                }
            }
        }
        let set_parent = |(vertex, parent)| {
            self.get_account_mut(vertex).parent = parent;
            vertex
        };
        (members.into_iter().map(set_parent).collect(), volume)
    }

    /// Makes the tree of `vertices` a subtree of an adjacent cluster, if there is one.
    fn attach_to_cluster(&mut self, vertices: &[Vertex]) -> Option<ClusterId> {
        let (vertex, neighbor, cluster) = vertices.iter().find_map(|&vertex| {
            (self.get_account(vertex).neighbors.iter())
                .find_map(|&neighbor| Some((vertex, neighbor, self.find_tree_cluster(neighbor)?)))
        })?;
        // Reversing the path to the root makes `vertex` the root of the subtree.
        let (mut next, mut parent) = (Some(vertex), neighbor);
        while let Some(vertex) = next {
            next = self.get_account_mut(vertex).parent.replace(parent);
            parent = vertex;
        }
        Some(cluster)
    }

    fn find_first_contact(&self, vertices: &[Vertex]) -> Option<u8> {
        let accounts = vertices.iter().map(|&vertex| self.get_account(vertex));
        accounts
            .flat_map(|account| account.node.contacts.iter())
            .min()
    }

    fn aggregate_accounts(&self, vertices: &[Vertex]) -> Aggregate {
        let parts = vertices
            .iter()
            .map(|&it| self.get_account(it).node.get_accounts());
        parts.fold(Aggregate::default(), Aggregate::merge)
    }

    /// Adds the account at `vertex` to its group (`difference` 1) or removes it (-1).
    fn count_account(&mut self, vertex: Vertex, difference: i64) {
        self.count_node(vertex, difference);
        let account = self.accounts.get(&vertex).expect("vertex is in a tree");
        let graph = &mut self.cluster_graph;
        count_tree_edges(graph, &self.accounts, account, difference, ClusterId::ne);
    }

    /// Like [`Self::count_account`], without the edges to other trees.
    fn count_node(&mut self, vertex: Vertex, difference: i64) {
        let account = self.accounts.get(&vertex).expect("vertex is in a tree");
        let group = account.group.expect("vertex is in a tree");
        (self.reports).push_group(vertex, account.node, group, difference);
        count_cluster_member(&mut self.cluster_graph, vertex, account, difference);
        if let Some(cluster) = account.get_tree_cluster() {
            self.add_volume(cluster, difference * account.get_volume() as i64);
        }
    }

    fn add_volume(&mut self, cluster: ClusterId, difference: i64) {
        let tree = self.cluster_trees.entry(cluster).or_default();
        tree.volume = tree.volume.strict_add_signed(difference);
        if difference < 0 && self.shrunk_clusters.last() != Some(&cluster) {
            self.shrunk_clusters.push(cluster);
        }
    }

    pub fn checkpoint(&mut self, writer: &mut StateWriter<'_>) {
        self.accounts.checkpoint(writer.table(ACCOUNT_TABLE));
        (self.core_contacts).checkpoint(writer.table(CORE_CONTACT_TABLE));
        (writer.table(CLUSTER_COUNT_TABLE)).set_encoded(&(), Some(&self.created_cluster_count));
    }

    pub fn restore(&mut self, table: u8, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        match table {
            ACCOUNT_TABLE => self.accounts.restore(key, value),
            CORE_CONTACT_TABLE => self.core_contacts.restore(key, value),
            CLUSTER_COUNT_TABLE => codec::decode(value).map(|it| self.created_cluster_count = it),
            _ => reject_table(table),
        }
    }

    /// Derives the state that is not checkpointed.
    pub fn finish_restore(&mut self) {
        let graph = &mut self.cluster_graph;
        for (&vertex, account) in self.accounts.iter() {
            count_cluster_member(graph, vertex, account, 1);
            count_tree_edges(graph, &self.accounts, account, 1, ClusterId::gt);
            if let Some(cluster) = account.get_tree_cluster() {
                let tree = self.cluster_trees.entry(cluster).or_default();
                tree.volume += account.get_volume();
                if account.parent.is_none() {
                    tree.root = vertex;
                }
            }
        }
        for (&cores, &count) in self.core_contacts.iter().filter(|it| *it.1 != 0) {
            count_core_edges(graph, cores, count);
        }
        graph.report_changes(&mut Reports::default());
    }
}

fn count_core_edges(graph: &mut ClusterGraph, cores: (u8, u8), difference: i64) {
    let [first, second] = [cores.0, cores.1].map(ClusterId::for_core);
    graph.count_edges(first, second, difference);
}

/// If the group of `account` is a cluster, counts it and its contacts `difference` times in `graph`.
fn count_cluster_member(
    graph: &mut ClusterGraph,
    vertex: Vertex,
    account: &Account,
    difference: i64,
) {
    if let Some(Group::Large(cluster)) = account.group {
        graph.count_member(cluster, vertex, account.node, difference);
        for core in account.node.contacts.iter() {
            graph.count_edges(cluster, ClusterId::for_core(core), difference);
        }
    }
}

/// Likewise counts its edges to each `other` cluster for which `is_counted(other, cluster)` holds.
fn count_tree_edges(
    graph: &mut ClusterGraph,
    accounts: &Accounts,
    account: &Account,
    difference: i64,
    is_counted: fn(&ClusterId, &ClusterId) -> bool,
) {
    let Some(Group::Large(cluster)) = account.group else {
        return;
    };
    let trees = (account.neighbors.iter())
        .filter_map(|neighbor| accounts.get(neighbor)?.get_tree_cluster())
        .filter(|other| is_counted(other, &cluster));
    for other in trees {
        graph.count_edges(cluster, other, difference);
    }
}
