//! The update of the spanning forest. A volume is a sum of degrees.
//!
//! An update *dissolves* every small tree that it touches, and the smaller side of a cluster that
//! loses a tree edge. It then builds new trees from the dissolved accounts, and divides the clusters
//! that have grown. Clusters never merge, so a change costs at most `min_cluster_volume` steps, plus
//! the volume of each cluster that it cuts, plus an amortized constant for divisions.

use gyre_dataflow::{DecodeError, StateMap, StateWriter, codec};
use serde::{Deserialize, Serialize};

use super::accounts::{AccountIndex, Accounts, Status};
use super::cluster_graph::ClusterGraph;
use super::traversal::{Subtree, Tree, TreeTraversal};
use crate::communities::aggregate::Aggregate;
use crate::communities::change::{Change, consolidate, iterate_replacements};
use crate::communities::labels::{ClusterId, Group};
use crate::communities::parameters::reaches_with_hysteresis;
use crate::communities::reject_table;
use crate::communities::reports::{Reports, get_group_key};
use crate::communities::residual::{Node, ResidualUpdate};
use crate::graph::Vertex;

const ACCOUNT_TABLE: u8 = 0;
const CORE_CONTACT_TABLE: u8 = 1;
const CLUSTER_COUNT_TABLE: u8 = 2;
const CLUSTER_TREE_TABLE: u8 = 3;

/// A tree is divided into clusters of at most this multiple of `min_cluster_volume`, as far as its
/// shape allows. That bounds the number of accounts that one cut relabels.
const MAX_VOLUME_FACTOR: u64 = 8;

/// A cluster above twice that volume is divided again whenever it has grown by this fraction.
const GROWTH_DIVISOR: u64 = 4;

/// The tree of one cluster.
#[derive(Clone, Default, Serialize, Deserialize)]
struct ClusterTree {
    root: Vertex,
    volume: u64,
    /// The volume when the tree was last divided.
    divided_volume: u64,
}

pub(super) struct Forest {
    min_cluster_volume: u64,
    max_cluster_volume: u64,
    accounts: Accounts,
    /// The sums of [`ResidualUpdate::core_contacts`].
    core_contacts: StateMap<(u8, u8), i64>,
    created_cluster_count: u64,
    cluster_trees: StateMap<ClusterId, ClusterTree>,
    cluster_graph: ClusterGraph,
    /// Counts the updates since the start or the restore.
    update_number: u64,
    // The remaining fields are empty between updates.
    dissolved_indexes: Vec<AccountIndex>,
    resized_clusters: Vec<ClusterId>,
    reports: Reports,
}

/// Removes the edges of `vertex` from the start of the sorted `edges`, and returns its neighbors.
fn split_off_neighbors<'a>(
    edges: &mut &'a [(Vertex, Vertex)],
    vertex: Vertex,
) -> impl Iterator<Item = Vertex> + Clone + use<'a> {
    let own_edges;
    (own_edges, *edges) = edges.split_at(edges.iter().take_while(|it| it.0 == vertex).count());
    own_edges.iter().map(|edge| edge.1)
}

impl Forest {
    pub fn new(min_cluster_volume: u64) -> Self {
        Self {
            min_cluster_volume,
            max_cluster_volume: min_cluster_volume.saturating_mul(MAX_VOLUME_FACTOR),
            accounts: Accounts::default(),
            core_contacts: StateMap::default(),
            created_cluster_count: 0,
            cluster_trees: StateMap::default(),
            cluster_graph: ClusterGraph::default(),
            update_number: 0,
            dissolved_indexes: Vec::new(),
            resized_clusters: Vec::new(),
            reports: Reports::default(),
        }
    }

    /// Applies the whole `update` of one epoch, and returns the changes to the result.
    pub fn apply_update(&mut self, mut update: ResidualUpdate) -> Reports {
        self.update_number += 1;
        consolidate(&mut update.nodes);
        consolidate(&mut update.core_contacts);
        for edges in [&mut update.added_edges, &mut update.removed_edges] {
            edges.sort_unstable_by_key(|edge| u64::from(edge.0.0) << 32 | u64::from(edge.1.0));
        }

        self.dissolve_affected_trees(&update);
        self.edit_accounts(&update);
        self.edit_edges(&update);
        for contact in std::mem::take(&mut update).core_contacts {
            let cores = (contact.key as u8, contact.value);
            *self.core_contacts.get_or_default(cores) += contact.difference;
            count_core_edges(&mut self.cluster_graph, cores, contact.difference);
        }
        for position in 0..self.resized_clusters.len() {
            self.dissolve_cluster_if_small(self.resized_clusters[position]);
        }
        for index in std::mem::take(&mut self.dissolved_indexes) {
            if self.accounts[index].status == Status::Dissolved {
                let tree = self.grow_tree(index);
                self.divide_tree(tree)
                    .into_iter()
                    .for_each(|it| self.assign_group(it));
            }
        }
        for cluster in std::mem::take(&mut self.resized_clusters) {
            self.divide_cluster_if_grown(cluster);
        }
        self.resized_clusters.clear();
        self.accounts.finish_update();

        let mut reports = std::mem::take(&mut self.reports);
        self.cluster_graph.report_changes(&mut reports);
        reports.consolidate();
        reports
    }

    fn get_index(&self, vertex: Vertex) -> AccountIndex {
        (self.accounts.find_index(vertex)).expect("vertex is a residual account")
    }

    fn find_tree_cluster(&self, vertex: Vertex) -> Option<ClusterId> {
        self.accounts[self.accounts.find_index(vertex)?].get_tree_cluster()
    }

    /// Dissolves what `update` invalidates, while the neighbors are still those before it.
    fn dissolve_affected_trees(&mut self, update: &ResidualUpdate) {
        let edges = update.added_edges.iter().chain(&update.removed_edges);
        let endpoints = edges.flat_map(|&(vertex, neighbor)| [vertex, neighbor]);
        for vertex in endpoints.chain(update.nodes.iter().map(Change::get_vertex)) {
            if let Some(index) = self.accounts.find_index(vertex)
                && self.accounts[index].status == Status::InTree
                && self.accounts[index].get_tree_cluster().is_none()
            {
                self.dissolve_tree(TreeTraversal::new(&self.accounts, index).finish());
            }
        }
        for edges in update.removed_edges.chunk_by(PartialEq::eq) {
            let (index, neighbor) = (self.get_index(edges[0].0), edges[0].1);
            if self.accounts[index].get_tree_cluster().is_some()
                && self.accounts[index].count_edges(neighbor) <= edges.len()
                && let Some(neighbor) = self.accounts.find_index(neighbor)
            {
                self.cut_tree_edge(index, neighbor);
                self.cut_tree_edge(neighbor, index);
            }
        }
    }

    /// If `parent` is the parent of `child` in a cluster, dissolves the smaller side of their edge.
    fn cut_tree_edge(&mut self, child: AccountIndex, parent: AccountIndex) {
        let account = &self.accounts[child];
        let is_tree_edge = account.parent == Some(self.accounts[parent].vertex);
        let Some(cluster) = account.get_tree_cluster().filter(|_| is_tree_edge) else {
            return;
        };
        self.accounts.get_mut(child).parent = None;
        let [mut child_side, mut parent_side] =
            [child, parent].map(|start| TreeTraversal::new(&self.accounts, start));
        let tree = loop {
            if !child_side.visit_next_edge() {
                break child_side.tree;
            } else if !parent_side.visit_next_edge() {
                self.cluster_trees.get_or_default(cluster).root = self.accounts[child].vertex;
                break parent_side.tree;
            }
        };
        self.dissolve_tree(tree);
    }

    fn dissolve_tree(&mut self, tree: Tree) {
        self.leave_group(&tree.indexes);
        for &index in &tree.indexes {
            self.accounts.get_mut(index).parent = None;
        }
        self.dissolved_indexes.extend(tree.indexes);
    }

    /// Removes the accounts at `indexes`, which must have one group, from that group.
    fn leave_group(&mut self, indexes: &[AccountIndex]) {
        self.count_accounts(indexes, -1);
        for &index in indexes {
            self.accounts.get_mut(index).status = Status::Dissolved;
        }
    }

    fn dissolve_cluster_if_small(&mut self, cluster: ClusterId) {
        if let Some(&ClusterTree { root, volume, .. }) = self.cluster_trees.get(&cluster)
            && !reaches_with_hysteresis(volume, self.min_cluster_volume, true)
        {
            if self.find_tree_cluster(root) == Some(cluster) {
                let root = self.get_index(root);
                self.dissolve_tree(TreeTraversal::new(&self.accounts, root).finish());
            }
            self.cluster_trees.remove(&cluster);
        }
    }

    fn divide_cluster_if_grown(&mut self, cluster: ClusterId) {
        let Some(tree) = self.cluster_trees.get(&cluster) else {
            return;
        };
        if tree.volume / 2 <= self.max_cluster_volume
            || tree.volume <= tree.divided_volume + tree.divided_volume / GROWTH_DIVISOR
        {
            return;
        }
        let tree = TreeTraversal::new(&self.accounts, self.get_index(tree.root)).finish();
        let mut subtrees = self.divide_tree(tree);
        let largest = (0..subtrees.len()).max_by_key(|&it| subtrees[it].volume);
        let largest = subtrees.remove(largest.expect("a tree has an account"));
        for subtree in &subtrees {
            self.leave_group(&subtree.indexes);
        }
        let tree = self.cluster_trees.get_or_default(cluster);
        (tree.root, tree.divided_volume) =
            (self.accounts[largest.indexes[0]].vertex, largest.volume);
        subtrees.into_iter().for_each(|it| self.assign_group(it));
    }

    fn edit_accounts(&mut self, update: &ResidualUpdate) {
        for (key, _, new) in iterate_replacements(&update.nodes) {
            let vertex = Vertex(key as u32);
            match (self.accounts.find_index(vertex), new) {
                (Some(index), Some(node)) => self.replace_node(index, node),
                (Some(index), None) => {
                    if self.accounts[index].status == Status::InTree {
                        self.leave_group(&[index]);
                    }
                    self.retract_group(index);
                    self.accounts.remove(index);
                }
                (None, node) => {
                    let node = node.expect("a removed node is in the forest");
                    let index = self.accounts.insert(vertex, node);
                    self.dissolved_indexes.push(index);
                }
            }
        }
    }

    /// Sets the node of the account at `index`, which is dissolved or stays in its cluster.
    fn replace_node(&mut self, index: AccountIndex, node: Node) {
        let account = &self.accounts[index];
        let get_key = |node: Node| (node.level, get_group_key(account.vertex, node));
        let (cluster, has_new_key) = (
            account.get_tree_cluster(),
            get_key(account.node) != get_key(node),
        );
        if let Some(cluster) = cluster {
            self.count_nodes(cluster, &[index], -1);
        }
        if has_new_key {
            self.retract_group(index);
        }
        self.accounts.get_mut(index).node = node;
        if let Some(cluster) = cluster {
            self.set_group(index, Group::Large(cluster));
            self.count_nodes(cluster, &[index], 1);
        }
    }

    fn edit_edges(&mut self, update: &ResidualUpdate) {
        let mut lists = [&update.added_edges[..], &update.removed_edges[..]];
        while let Some(vertex) = lists.iter().filter_map(|it| Some(it.first()?.0)).min() {
            let [added, removed] = lists.each_mut().map(|it| split_off_neighbors(it, vertex));
            let Some(index) = self.accounts.find_index(vertex) else {
                continue;
            };
            (self.accounts).edit_neighbors(index, added.clone(), removed.clone());
            if let Some(cluster) = self.accounts[index].get_tree_cluster() {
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

    /// Sets the parents of a tree of all dissolved accounts that are connected to `root`.
    fn grow_tree(&mut self, root: AccountIndex) -> Tree {
        let (mut tree, mut position) = (Tree::new(root), 0);
        self.accounts.get_mut(root).status = Status::Reached;
        while let Some(&index) = tree.indexes.get(position) {
            let parent = Some(self.accounts[index].vertex);
            for edge in 0..self.accounts[index].neighbors.len() {
                let child = (self.accounts).find_neighbor(self.accounts[index].neighbors[edge]);
                if let Some(child) = child
                    && self.accounts[child].status == Status::Dissolved
                {
                    let account = self.accounts.get_mut(child);
                    (account.status, account.parent) = (Status::Reached, parent);
                    tree.push(child, position);
                }
            }
            position += 1;
        }
        tree
    }

    /// Cuts `tree`, which must start at its root, into the subtrees of [`Tree::divide`].
    fn divide_tree(&mut self, tree: Tree) -> Vec<Subtree> {
        let (min_volume, max_volume) = (self.min_cluster_volume, self.max_cluster_volume);
        let subtrees = tree.divide(&self.accounts, min_volume, max_volume);
        for subtree in &subtrees {
            self.accounts.get_mut(subtree.indexes[0]).parent = None;
        }
        subtrees
    }

    /// Gives a group to `subtree`, whose accounts count in none.
    fn assign_group(&mut self, Subtree { indexes, volume }: Subtree) {
        let group = if volume >= self.min_cluster_volume {
            let cluster = ClusterId::for_tree(self.created_cluster_count);
            self.created_cluster_count += 1;
            let tree = self.cluster_trees.get_or_default(cluster);
            (tree.root, tree.divided_volume) = (self.accounts[indexes[0]].vertex, volume);
            Group::Large(cluster)
        } else if let Some(cluster) = self.attach_to_cluster(&indexes) {
            Group::Large(cluster)
        } else if let Some(core) = self
            .iterate_nodes(&indexes)
            .flat_map(|it| it.contacts.iter())
            .min()
        {
            Group::Large(ClusterId::for_core(core))
        } else {
            let name = self
                .iterate_nodes(&indexes)
                .map(|it| it.smallest_account)
                .min();
            Group::Small(name.expect("a tree has an account"))
        };
        for &index in &indexes {
            self.set_group(index, group);
        }
        self.count_accounts(&indexes, 1);
    }

    /// Makes the tree at `indexes` a subtree of an adjacent cluster, if there is one.
    fn attach_to_cluster(&mut self, indexes: &[AccountIndex]) -> Option<ClusterId> {
        let accounts = &self.accounts;
        let (index, mut parent, cluster) = indexes.iter().find_map(|&index| {
            let mut neighbors = accounts.iterate_neighbors(index).map(|it| &accounts[it]);
            neighbors.find_map(|it| Some((index, it.vertex, it.get_tree_cluster()?)))
        })?;
        // Reversing the path to the root makes `index` the root of the subtree.
        let mut next = Some(index);
        while let Some(index) = next {
            let account = self.accounts.get_mut(index);
            let old_parent = account.parent.replace(parent);
            parent = account.vertex;
            next = old_parent.map(|vertex| self.get_index(vertex));
        }
        Some(cluster)
    }

    fn iterate_nodes(&self, indexes: &[AccountIndex]) -> impl Iterator<Item = Node> {
        indexes.iter().map(|&index| self.accounts[index].node)
    }

    /// Puts the account at `index` in `group`, and reports that if it is a change.
    #[inline]
    fn set_group(&mut self, index: AccountIndex, group: Group) {
        let account = self.accounts.get_mut(index);
        account.status = Status::InTree;
        let old_group = account.group.replace(group);
        if old_group == Some(group) {
            return;
        }
        let last_report = std::mem::replace(&mut account.last_report, self.update_number);
        // The store replaces an account's group of an earlier epoch without being told the old one.
        let needs_removal = account.node.level > 0 || last_report == self.update_number;
        if let Some(old_group) = old_group.filter(|_| needs_removal) {
            (self.reports).push_group(account.vertex, account.node, old_group, -1);
        }
        (self.reports).push_group(account.vertex, account.node, group, 1);
    }

    fn retract_group(&mut self, index: AccountIndex) {
        let account = self.accounts.get_mut(index);
        if let Some(group) = account.group.take() {
            (self.reports).push_group(account.vertex, account.node, group, -1);
        }
    }

    /// Adds the accounts at `indexes` to their one group (`difference` 1) or removes them (-1).
    fn count_accounts(&mut self, indexes: &[AccountIndex], difference: i64) {
        match (self.accounts[indexes[0]].group).expect("an account in a tree has a group") {
            Group::Small(name) => {
                let parts = self.iterate_nodes(indexes).map(Node::get_accounts);
                let members = parts.fold(Aggregate::default(), Aggregate::merge);
                (self.reports.small_communities).push(Change::new(name, members, difference));
            }
            Group::Large(cluster) => {
                self.count_nodes(cluster, indexes, difference);
                for &index in indexes {
                    for other in iterate_adjacent_clusters(&self.accounts, index) {
                        if other != cluster {
                            self.cluster_graph.count_edges(cluster, other, difference);
                        }
                    }
                }
            }
        }
    }

    /// Like [`Self::count_accounts`] for `cluster`, without the edges to other trees.
    fn count_nodes(&mut self, cluster: ClusterId, indexes: &[AccountIndex], difference: i64) {
        let accounts = indexes.iter().map(|&index| &self.accounts[index]);
        let nodes = accounts.clone().map(|account| account.node);
        self.cluster_graph.count_members(cluster, nodes, difference);
        if !cluster.is_core() {
            let volume: u64 = accounts.map(|account| account.get_volume()).sum();
            self.add_volume(cluster, difference * volume as i64);
        }
    }

    fn add_volume(&mut self, cluster: ClusterId, difference: i64) {
        let tree = self.cluster_trees.get_or_default(cluster);
        tree.volume = tree.volume.strict_add_signed(difference);
        if self.resized_clusters.last() != Some(&cluster) {
            self.resized_clusters.push(cluster);
        }
    }

    pub fn checkpoint(&mut self, writer: &mut StateWriter<'_>) {
        self.accounts.checkpoint(writer.table(ACCOUNT_TABLE));
        (self.core_contacts).checkpoint(writer.table(CORE_CONTACT_TABLE));
        (self.cluster_trees).checkpoint(writer.table(CLUSTER_TREE_TABLE));
        (writer.table(CLUSTER_COUNT_TABLE)).set_encoded(&(), Some(&self.created_cluster_count));
    }

    pub fn restore(&mut self, table: u8, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        match table {
            ACCOUNT_TABLE => self.accounts.restore(key, value),
            CORE_CONTACT_TABLE => self.core_contacts.restore(key, value),
            CLUSTER_COUNT_TABLE => codec::decode(value).map(|it| self.created_cluster_count = it),
            CLUSTER_TREE_TABLE => self.cluster_trees.restore(key, value),
            _ => reject_table(table),
        }
    }

    /// Derives the state that is not checkpointed.
    pub fn finish_restore(&mut self) {
        self.accounts.cache_indexes();
        let (accounts, graph) = (&self.accounts, &mut self.cluster_graph);
        for index in accounts.iterate_indexes() {
            if let Some(Group::Large(cluster)) = accounts[index].group {
                graph.count_members(cluster, std::iter::once(accounts[index].node), 1);
                for other in iterate_adjacent_clusters(accounts, index).filter(|&it| it > cluster) {
                    graph.count_edges(cluster, other, 1);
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

/// Iterates over the tree clusters of the neighbors of the account at `index`, once per edge.
fn iterate_adjacent_clusters(
    accounts: &Accounts,
    index: AccountIndex,
) -> impl Iterator<Item = ClusterId> {
    (accounts.iterate_neighbors(index)).filter_map(|neighbor| accounts[neighbor].get_tree_cluster())
}
