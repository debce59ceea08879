//! The traversal of a tree, and its division into subtrees of a bounded volume.

use super::accounts::{AccountIndex, Accounts, Neighbor};

/// Most trees are no larger than this.
const INITIAL_CAPACITY: usize = 64;

/// The accounts of a tree in breadth-first order from one of them.
pub(super) struct Tree {
    pub indexes: Vec<AccountIndex>,
    /// For each of `indexes`, the position of the account from which it was reached. 0 for the first.
    pub predecessors: Vec<u32>,
}

/// A connected part of a [`Tree`], whose first account is its root.
pub(super) struct Subtree {
    pub indexes: Vec<AccountIndex>,
    pub volume: u64,
}

impl Tree {
    pub fn new(start: AccountIndex) -> Self {
        let [indexes, predecessors] = [start, 0].map(|first| {
            let mut items = Vec::with_capacity(INITIAL_CAPACITY);
            items.push(first);
            items
        });
        Self {
            indexes,
            predecessors,
        }
    }

    pub fn push(&mut self, index: AccountIndex, predecessor: usize) {
        self.indexes.push(index);
        self.predecessors.push(predecessor as u32);
    }

    /// Divides the tree, from its leaves upward: an account whose subtree exceeds `max_volume` loses
    /// each child subtree of at least `min_volume`. Only the last subtree, which has the first
    /// account, can be smaller than that.
    pub fn divide(self, accounts: &Accounts, min_volume: u64, max_volume: u64) -> Vec<Subtree> {
        let iterate_volumes = || self.indexes.iter().map(|&it| accounts[it].get_volume());
        let volume = iterate_volumes().sum();
        if volume <= max_volume {
            let indexes = self.indexes;
            return vec![Subtree { indexes, volume }];
        }
        let mut volumes = Vec::from_iter(iterate_volumes());
        let mut is_root = vec![false; volumes.len()];
        is_root[0] = true;
        let mut end = volumes.len();
        for siblings in self.predecessors[1..].chunk_by(PartialEq::eq).rev() {
            let (parent, children) = (siblings[0] as usize, end - siblings.len()..end);
            end = children.start;
            volumes[parent] += volumes[children.clone()].iter().sum::<u64>();
            if volumes[parent] > max_volume {
                for child in children {
                    is_root[child] = volumes[child] >= min_volume;
                    volumes[parent] -= if is_root[child] { volumes[child] } else { 0 };
                }
            }
        }

        let (mut subtrees, mut subtree_numbers) = (Vec::new(), Vec::with_capacity(volumes.len()));
        for (position, &index) in self.indexes.iter().enumerate() {
            let number = if is_root[position] {
                let (indexes, volume) = (Vec::new(), volumes[position]);
                subtrees.push(Subtree { indexes, volume });
                subtrees.len() - 1
            } else {
                subtree_numbers[self.predecessors[position] as usize]
            };
            subtree_numbers.push(number);
            subtrees[number].indexes.push(index);
        }
        subtrees.reverse();
        subtrees
    }
}

/// A breadth-first traversal of an existing tree that advances by one edge at a time.
pub(super) struct TreeTraversal<'a> {
    accounts: &'a Accounts,
    /// The accounts reached so far.
    pub tree: Tree,
    /// The position in `tree` of the account whose edges are being visited.
    position: usize,
    unvisited_neighbors: &'a [Neighbor],
}

impl<'a> TreeTraversal<'a> {
    pub fn new(accounts: &'a Accounts, start: AccountIndex) -> Self {
        Self {
            accounts,
            tree: Tree::new(start),
            position: 0,
            unvisited_neighbors: &accounts[start].neighbors,
        }
    }

    /// Returns the whole tree.
    pub fn finish(mut self) -> Tree {
        while self.visit_next_edge() {}
        self.tree
    }

    /// Returns `false` once the whole tree has been reached.
    #[inline]
    pub fn visit_next_edge(&mut self) -> bool {
        let Some(&neighbor) = self.unvisited_neighbors.split_off_first() else {
            let Some(&next) = self.tree.indexes.get(self.position + 1) else {
                return false;
            };
            self.position += 1;
            self.unvisited_neighbors = &self.accounts[next].neighbors;
            return true;
        };
        let account = &self.accounts[self.tree.indexes[self.position]];
        let predecessor = self.tree.indexes[self.tree.predecessors[self.position] as usize];
        let next_vertex = self.unvisited_neighbors.first().map(|it| it.vertex);
        if next_vertex != Some(neighbor.vertex)
            && let Some(index) = self.accounts.find_neighbor(neighbor)
            && index != predecessor
            && (account.parent == Some(neighbor.vertex)
                || self.accounts[index].parent == Some(account.vertex))
        {
            self.tree.push(index, self.position);
        }
        true
    }
}
