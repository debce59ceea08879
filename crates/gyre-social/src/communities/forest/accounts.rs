//! The residual accounts with their neighbors.
//!
//! An update can visit most accounts several times, so they are stored in an array, and each edge
//! caches the index of its neighbor. Indexes differ after a restore, and must not affect an output.

use std::ops::Index;

use gyre_dataflow::{DecodeError, TableDelta, codec};
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::communities::labels::{ClusterId, Group};
use crate::communities::residual::Node;
use crate::graph::Vertex;

/// The array grows by this many accounts at a time, so that no epoch copies it.
const CHUNK_LENGTH: usize = 1024;

pub(super) type AccountIndex = u32;

/// One edge of an account.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Neighbor {
    pub vertex: Vertex,
    /// The index of `vertex`, unless that is outside the forest or has moved.
    #[serde(skip)]
    cached_index: AccountIndex,
}

/// Every account is in a tree between updates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Status {
    #[default]
    InTree,
    /// It is in no tree, and does not count in its group.
    Dissolved,
    /// It is in a new tree that has no group yet.
    Reached,
    /// The index has no account.
    Vacant,
}

/// One residual account or contracted node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Account {
    /// The key of the checkpoint record.
    #[serde(skip)]
    pub vertex: Vertex,
    pub node: Node,
    /// `None` for the root of a tree.
    pub parent: Option<Vertex>,
    /// The group that was last reported, if any.
    pub group: Option<Group>,
    /// The number of the update that reported `group`, or 0.
    #[serde(skip)]
    pub last_report: u64,
    /// In ascending order, once per edge.
    pub neighbors: SmallVec<[Neighbor; 4]>,
    #[serde(skip)]
    pub status: Status,
    /// Whether the index is in `dirty_indexes`.
    #[serde(skip)]
    is_dirty: bool,
}

impl Account {
    /// Returns what the account adds to the volume of its tree.
    pub fn get_volume(&self) -> u64 {
        self.neighbors.len() as u64 + self.node.get_size() - 1
    }

    /// Returns the cluster that the account's tree forms, if it is in one that does.
    pub fn get_tree_cluster(&self) -> Option<ClusterId> {
        match (self.status, self.group) {
            (Status::InTree, Some(Group::Large(cluster))) if !cluster.is_core() => Some(cluster),
            _ => None,
        }
    }

    /// Returns the number of edges to `neighbor`.
    pub fn count_edges(&self, neighbor: Vertex) -> usize {
        self.neighbors.partition_point(|it| it.vertex <= neighbor)
            - self.neighbors.partition_point(|it| it.vertex < neighbor)
    }
}

/// The accounts by index and by vertex. A checkpoint writes those that changed.
#[derive(Default)]
pub(super) struct Accounts {
    chunks: Vec<Vec<Account>>,
    indexes: HashMap<Vertex, AccountIndex>,
    vacant_indexes: Vec<AccountIndex>,
    /// The indexes that became vacant in the current update, which may still refer to them.
    released_indexes: Vec<AccountIndex>,
    dirty_indexes: Vec<AccountIndex>,
    /// The vertices removed since the last checkpoint.
    removed_vertices: Vec<Vertex>,
}

impl Index<AccountIndex> for Accounts {
    type Output = Account;

    #[inline]
    fn index(&self, index: AccountIndex) -> &Account {
        &self.chunks[index as usize / CHUNK_LENGTH][index as usize % CHUNK_LENGTH]
    }
}

impl Accounts {
    #[inline]
    pub fn find_index(&self, vertex: Vertex) -> Option<AccountIndex> {
        self.indexes.get(&vertex).copied()
    }

    /// Returns the index of `neighbor`, or `None` if it is outside the forest.
    #[inline]
    pub fn find_neighbor(&self, neighbor: Neighbor) -> Option<AccountIndex> {
        let cached = &self[neighbor.cached_index];
        if cached.vertex == neighbor.vertex && cached.status != Status::Vacant {
            Some(neighbor.cached_index)
        } else {
            self.find_index(neighbor.vertex)
        }
    }

    /// Iterates over the neighbors in the forest of the account at `index`, once per edge.
    pub fn iterate_neighbors(&self, index: AccountIndex) -> impl Iterator<Item = AccountIndex> {
        (self[index].neighbors.iter()).filter_map(|&neighbor| self.find_neighbor(neighbor))
    }

    /// Iterates over the indexes of all accounts, in an arbitrary order.
    pub fn iterate_indexes(&self) -> impl Iterator<Item = AccountIndex> {
        let accounts = (0..).zip(self.chunks.iter().flatten());
        accounts.filter_map(|(index, account)| (account.status != Status::Vacant).then_some(index))
    }

    /// Returns the account at `index` for modification, and marks it as changed.
    #[inline]
    pub fn get_mut(&mut self, index: AccountIndex) -> &mut Account {
        let account = get_slot(&mut self.chunks, index);
        if !std::mem::replace(&mut account.is_dirty, true) {
            self.dirty_indexes.push(index);
        }
        account
    }

    /// Adds a dissolved account without edges at `vertex`, which must have none.
    pub fn insert(&mut self, vertex: Vertex, node: Node) -> AccountIndex {
        let index = (self.vacant_indexes.pop()).unwrap_or_else(|| self.push(Account::default()));
        self.indexes.insert(vertex, index);
        let account = self.get_mut(index);
        (account.vertex, account.node, account.status) = (vertex, node, Status::Dissolved);
        index
    }

    pub fn remove(&mut self, index: AccountIndex) {
        let account = get_slot(&mut self.chunks, index);
        self.indexes.remove(&account.vertex);
        self.removed_vertices.push(account.vertex);
        self.released_indexes.push(index);
        *account = Account {
            status: Status::Vacant,
            is_dirty: account.is_dirty,
            ..Account::default()
        };
    }

    /// Lets later insertions use the indexes of the accounts removed so far.
    pub fn finish_update(&mut self) {
        self.vacant_indexes.append(&mut self.released_indexes);
    }

    /// Adds the `added` neighbors to the account at `index`, and then removes one occurrence of each
    /// of the ascending `removed` ones.
    pub fn edit_neighbors(
        &mut self,
        index: AccountIndex,
        added: impl Iterator<Item = Vertex>,
        removed: impl Iterator<Item = Vertex>,
    ) {
        let mut neighbors = std::mem::take(&mut self.get_mut(index).neighbors);
        neighbors.extend(added.map(|vertex| Neighbor {
            vertex,
            cached_index: self.find_index(vertex).unwrap_or(index),
        }));
        // The stable sort merges two ascending runs in linear time.
        neighbors.sort_by_key(|neighbor| neighbor.vertex);
        let mut removed = removed.peekable();
        neighbors.retain(|neighbor| removed.next_if_eq(&neighbor.vertex).is_none());
        if neighbors.len() < neighbors.capacity() / 4 {
            neighbors.shrink_to_fit();
        }
        self.get_mut(index).neighbors = neighbors;
    }

    fn count_slots(&self) -> usize {
        (self.chunks.last()).map_or(0, |it| (self.chunks.len() - 1) * CHUNK_LENGTH + it.len())
    }

    fn push(&mut self, account: Account) -> AccountIndex {
        let index = self.count_slots();
        if index.is_multiple_of(CHUNK_LENGTH) {
            self.chunks.push(Vec::with_capacity(CHUNK_LENGTH));
        }
        self.chunks[index / CHUNK_LENGTH].push(account);
        index as AccountIndex
    }

    /// Writes the accounts that changed since the last call, and releases unused memory.
    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        for vertex in std::mem::take(&mut self.removed_vertices) {
            table.set_encoded::<_, Account>(&vertex, None);
        }
        self.dirty_indexes.sort_unstable();
        for index in std::mem::take(&mut self.dirty_indexes) {
            let account = get_slot(&mut self.chunks, index);
            account.is_dirty = false;
            if account.status != Status::Vacant {
                table.set_encoded(&account.vertex, Some(&*account));
            }
        }
        if self.count_slots() / 4 > self.indexes.len() {
            let accounts = std::mem::take(self).chunks.into_iter().flatten();
            for account in accounts.filter(|account| account.status != Status::Vacant) {
                self.load_account(account);
            }
            self.cache_indexes();
        }
    }

    /// Loads one record. [`Self::cache_indexes`] should follow the last one.
    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.load_account(Account {
            vertex: codec::decode(key)?,
            ..codec::decode(value)?
        });
        Ok(())
    }

    fn load_account(&mut self, account: Account) {
        let (vertex, index) = (account.vertex, self.push(account));
        self.indexes.insert(vertex, index);
    }

    /// Sets the cached index of every edge.
    pub fn cache_indexes(&mut self) {
        for (index, account) in (0..).zip(self.chunks.iter_mut().flatten()) {
            for neighbor in &mut account.neighbors {
                neighbor.cached_index = *self.indexes.get(&neighbor.vertex).unwrap_or(&index);
            }
        }
    }
}

#[inline]
fn get_slot(chunks: &mut [Vec<Account>], index: AccountIndex) -> &mut Account {
    &mut chunks[index as usize / CHUNK_LENGTH][index as usize % CHUNK_LENGTH]
}
