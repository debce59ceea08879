//! The residual accounts with their neighbors, and the traversal of their trees.

use gyre_dataflow::StateMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::communities::labels::{ClusterId, Group};
use crate::communities::residual::Node;
use crate::graph::Vertex;

pub(super) type Accounts = StateMap<Vertex, Account>;

/// One residual account or contracted node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Account {
    pub node: Node,
    /// `None` for the root of a tree.
    pub parent: Option<Vertex>,
    /// `None` only during an update, while the account is in no tree.
    pub group: Option<Group>,
    /// In ascending order, once per edge.
    pub neighbors: SmallVec<[Vertex; 4]>,
}

impl Account {
    /// Returns what the account adds to the volume of its tree.
    pub fn get_volume(&self) -> u64 {
        self.neighbors.len() as u64 + self.node.get_size() - 1
    }

    /// Returns the cluster that the account's tree forms, if it forms one.
    pub fn get_tree_cluster(&self) -> Option<ClusterId> {
        match self.group? {
            Group::Large(cluster) if !cluster.is_core() => Some(cluster),
            _ => None,
        }
    }

    /// Adds the `added` neighbors, and then removes one occurrence of each of the ascending
    /// `removed` ones.
    pub fn edit_neighbors(
        &mut self,
        added: impl Iterator<Item = Vertex>,
        removed: impl Iterator<Item = Vertex>,
    ) {
        self.neighbors.extend(added);
        // The stable sort merges two ascending runs in linear time.
        self.neighbors.sort();
        let mut removed = removed.peekable();
        self.neighbors
            .retain(|neighbor| removed.next_if_eq(neighbor).is_none());
        if self.neighbors.len() < self.neighbors.capacity() / 4 {
            self.neighbors.shrink_to_fit();
        }
    }

    /// Returns the number of edges to `neighbor`.
    pub fn count_edges(&self, neighbor: Vertex) -> usize {
        self.neighbors.partition_point(|&it| it <= neighbor)
            - self.neighbors.partition_point(|&it| it < neighbor)
    }
}

/// A depth-first traversal of one tree that advances by one edge at a time.
pub(super) struct TreeTraversal<'a> {
    accounts: &'a Accounts,
    stack: Vec<Frame<'a>>,
    /// The accounts reached so far.
    pub vertices: Vec<Vertex>,
}

struct Frame<'a> {
    vertex: Vertex,
    parent: Option<Vertex>,
    /// The account from which the traversal reached `vertex`.
    predecessor: Option<Vertex>,
    unvisited_neighbors: &'a [Vertex],
}

impl<'a> TreeTraversal<'a> {
    pub fn new(accounts: &'a Accounts, start: Vertex) -> Self {
        let mut traversal = Self {
            accounts,
            stack: Vec::new(),
            vertices: Vec::new(),
        };
        let account = accounts.get(&start).expect("start is a residual account");
        traversal.push_frame(start, account, None);
        traversal
    }

    /// Returns all accounts of the tree.
    pub fn finish(mut self) -> Vec<Vertex> {
        while self.visit_next_edge() {}
        self.vertices
    }

    /// Returns `false` once the whole tree has been reached.
    pub fn visit_next_edge(&mut self) -> bool {
        let Some(frame) = self.stack.last_mut() else {
            return false;
        };
        let Some(&neighbor) = frame.unvisited_neighbors.split_off_first() else {
            self.stack.pop();
            return true;
        };
        let vertex = frame.vertex;
        if frame.unvisited_neighbors.first() != Some(&neighbor)
            && frame.predecessor != Some(neighbor)
            && let Some(account) = self.accounts.get(&neighbor)
            && (account.parent == Some(vertex) || frame.parent == Some(neighbor))
        {
            self.push_frame(neighbor, account, Some(vertex));
        }
        true
    }

    fn push_frame(&mut self, vertex: Vertex, account: &'a Account, predecessor: Option<Vertex>) {
        self.vertices.push(vertex);
        self.stack.push(Frame {
            vertex,
            parent: account.parent,
            predecessor,
            unvisited_neighbors: &account.neighbors,
        });
    }
}
