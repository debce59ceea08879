//! The graph over densely numbered accounts, and its snapshots.

use std::sync::Arc;

use foldhash::HashMap;
use gyre_model::AccountId;
use rayon::prelude::*;

use crate::accounts::Accounts;
use crate::adjacency::{AdjacencyBlock, Edge};
use crate::edge_set::EdgeSet;

/// The number of changes that are applied together, unless their epoch ends first.
const MAX_PENDING_CHANGES: usize = 1 << 24;

/// The source and target of an edge, and whether the edge is present afterwards.
pub(crate) type EdgeChange = ([AccountId; 2], bool);

/// The graph of the open epoch.
pub(crate) struct GraphBuilder {
    /// An insertion copies the accounts only while a snapshot exists.
    accounts: Arc<Accounts>,
    edges: EdgeSet,
    pending_chunks: Vec<Vec<EdgeChange>>,
    pending_change_count: usize,
    /// For each deleted account, the number of pending changes before its last deletion.
    pending_deletions: HashMap<AccountId, usize>,
}

impl GraphBuilder {
    pub fn new() -> Self {
        Self {
            accounts: Arc::new(Accounts::new()),
            edges: EdgeSet::default(),
            pending_chunks: Vec::new(),
            pending_change_count: 0,
            pending_deletions: HashMap::default(),
        }
    }

    /// Each of `deletions` is the number of `changes` that precede it, and the account.
    pub fn push_changes(&mut self, changes: Vec<EdgeChange>, deletions: &[(usize, AccountId)]) {
        for &(change_count, account) in deletions {
            (self.pending_deletions).insert(account, self.pending_change_count + change_count);
        }
        self.pending_change_count += changes.len();
        self.pending_chunks.push(changes);
        if self.pending_change_count >= MAX_PENDING_CHANGES {
            self.apply_pending_changes();
        }
    }

    pub fn count_edges(&mut self) -> u64 {
        self.apply_pending_changes();
        self.edges.count_edges()
    }

    /// Returns the current graph, in which each of `seeds` has a vertex.
    pub fn take_snapshot(&mut self, seeds: &[AccountId]) -> Graph {
        let is_new = |id: &AccountId| self.accounts.find_vertex(*id).is_none();
        self.insert_ids(seeds.iter().copied().filter(is_new).collect());
        self.apply_pending_changes();
        Graph {
            accounts: Arc::clone(&self.accounts),
            blocks: self.edges.collect_blocks(),
        }
    }

    /// Calls `compute` with the current graph, in which no vertex can be found by its id. That frees
    /// the memory of the index.
    pub fn compute_without_index<T>(&mut self, compute: impl FnOnce(Graph) -> T) -> T {
        Arc::make_mut(&mut self.accounts).free_index();
        let output = compute(self.take_snapshot(&[]));
        Arc::make_mut(&mut self.accounts).rebuild_index();
        output
    }

    fn insert_ids(&mut self, new_ids: Vec<AccountId>) {
        if !new_ids.is_empty() {
            Arc::make_mut(&mut self.accounts).insert_ids(new_ids);
        }
    }

    /// Removes the applied edges of the deleted accounts, and their changes before the deletions.
    fn apply_pending_deletions(&mut self) {
        let deletions = std::mem::take(&mut self.pending_deletions);
        if deletions.is_empty() {
            return;
        }
        let mut change_count = 0;
        for chunk in &mut self.pending_chunks {
            chunk.retain(|(ids, _)| {
                change_count += 1;
                (ids.iter()).all(|id| deletions.get(id) < Some(&change_count))
            });
        }
        let vertices = (deletions.keys()).filter_map(|&id| self.accounts.find_vertex(id));
        self.edges
            .remove_vertices(&vertices.map(|vertex| vertex as usize).collect());
    }

    fn apply_pending_changes(&mut self) {
        self.apply_pending_deletions();
        let chunks = std::mem::take(&mut self.pending_chunks);
        self.pending_change_count = 0;
        let find_known_vertices = |changes: &Vec<EdgeChange>| {
            let ids: Vec<_> = changes.iter().flat_map(|(ids, _)| *ids).collect();
            let vertices = self.accounts.find_vertices(&ids);
            let new_ids: Vec<_> = std::iter::zip(ids, &vertices)
                .filter_map(|(id, vertex)| vertex.is_none().then_some(id))
                .collect();
            (vertices, new_ids)
        };
        let (known_vertices, new_ids): (Vec<_>, Vec<_>) = chunks
            .par_iter()
            .with_max_len(1)
            .map(find_known_vertices)
            .unzip();
        self.insert_ids(new_ids.concat());

        let chunks = (chunks, known_vertices, new_ids)
            .into_par_iter()
            .map(|(changes, known_vertices, new_ids)| {
                let mut new_vertices = self.accounts.find_vertices(&new_ids).into_iter().flatten();
                let mut get_vertex = |index: usize| {
                    (known_vertices[index].or_else(|| new_vertices.next()))
                        .expect("every new id was inserted")
                };
                let number_change = |(index, (_, is_present)): (usize, &EdgeChange)| {
                    let edge = Edge::new(get_vertex(2 * index), get_vertex(2 * index + 1));
                    (edge, *is_present)
                };
                changes.iter().enumerate().map(number_change).collect()
            })
            .collect();
        self.edges.apply_changes(chunks, self.accounts.ids().len());
    }
}

/// The graph of one epoch. An account keeps its vertex when it loses its last edge.
pub(crate) struct Graph {
    accounts: Arc<Accounts>,
    /// The edges, in blocks of consecutive sources that cover all vertices.
    pub blocks: Vec<Arc<AdjacencyBlock>>,
}

impl Graph {
    /// Returns the id of each vertex.
    pub fn ids(&self) -> &[AccountId] {
        self.accounts.ids()
    }

    pub fn find_vertex(&self, id: AccountId) -> Option<usize> {
        self.accounts.find_vertex(id).map(|vertex| vertex as usize)
    }

    pub fn find_vertices(&self, ids: &[AccountId]) -> Vec<Option<u32>> {
        self.accounts.find_vertices(ids)
    }

    /// Calls `visit_edge` for each edge, on all cores.
    pub fn visit_edges(&self, visit_edge: impl Fn(Edge) + Sync) {
        (self.blocks.par_iter().with_max_len(1)).for_each(|block| block.visit_edges(&visit_edge));
    }

    /// Returns all vertices, in tasks that are worth their overhead.
    pub fn par_vertices(&self) -> impl IndexedParallelIterator<Item = usize> + use<> {
        (0..self.ids().len()).into_par_iter().with_min_len(1 << 12)
    }
}
