//! The mutable set of edges.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use crate::adjacency::{AdjacencyBlock, BLOCK_SIZE, Edge};

/// A block merges its changes when they exceed this number plus a fraction of its edges.
const MIN_MERGED_CHANGES: usize = 1 << 12;
/// The fractions limit unmerged changes to about half a byte per edge.
const EDGES_PER_ADDITION: usize = 16;
const EDGES_PER_OVERRIDE: usize = 64;

/// Edges, in blocks of consecutive sources.
#[derive(Default)]
pub(crate) struct EdgeSet {
    blocks: Vec<Block>,
    /// Whether [`Self::count_edges`] has been called. Until then, edges are added in bulk.
    is_counted: bool,
}

/// Adjacency lists and their later changes. At most one of `additions` and `overrides` has any.
#[derive(Default)]
struct Block {
    lists: Arc<AdjacencyBlock>,
    /// Edges that may repeat, and that `edge_count` omits.
    additions: Vec<Edge>,
    /// Whether each changed edge is present.
    overrides: HashMap<Edge, bool>,
    edge_count: usize,
}

impl EdgeSet {
    /// Applies `chunks` in order. A change is an edge, whose vertices are below `vertex_count`, and
    /// whether it is present afterwards.
    pub fn apply_changes(&mut self, chunks: Vec<Vec<(Edge, bool)>>, vertex_count: usize) {
        let block_count = vertex_count.div_ceil(BLOCK_SIZE);
        self.blocks.resize_with(block_count, Block::default);
        let chunks_per_task = chunks.len().div_ceil(rayon::current_num_threads()).max(1);
        let create_buckets = || vec![Vec::new(); block_count];
        let buckets_by_task: Vec<_> = chunks
            .into_par_iter()
            .fold_chunks(chunks_per_task, create_buckets, |mut buckets, chunk| {
                for change @ (edge, _) in chunk {
                    buckets[edge.source() / BLOCK_SIZE].push(change);
                }
                buckets
            })
            .collect();
        let blocks = self.blocks.par_iter_mut().with_max_len(1);
        blocks.enumerate().for_each(|(index, block)| {
            for &(edge, is_present) in buckets_by_task.iter().flat_map(|buckets| &buckets[index]) {
                if is_present && !self.is_counted && block.overrides.is_empty() {
                    block.push_addition(edge);
                } else {
                    block.set_presence(edge, is_present);
                }
            }
        });
    }

    /// Removes every edge to or from one of `vertices`. It reads all edges.
    pub fn remove_vertices(&mut self, vertices: &HashSet<usize>) {
        if vertices.is_empty() {
            return;
        }
        self.collect_blocks();
        self.blocks
            .par_iter_mut()
            .with_max_len(1)
            .for_each(|block| {
                let mut removed_edges = Vec::new();
                block.lists.visit_edges(|edge| {
                    if vertices.contains(&edge.source()) || vertices.contains(&edge.target()) {
                        removed_edges.push(edge);
                    }
                });
                block.merge_changes(removed_edges, |_| false);
            });
    }

    pub fn count_edges(&mut self) -> u64 {
        if !std::mem::replace(&mut self.is_counted, true) {
            self.collect_blocks();
        }
        (self.blocks.iter().map(|block| block.edge_count as u64)).sum()
    }

    /// Returns the current lists of all blocks. Later changes do not affect them.
    pub fn collect_blocks(&mut self) -> Vec<Arc<AdjacencyBlock>> {
        let collect_block = |block: &mut Block| {
            block.merge_additions();
            block.merge_overrides();
            Arc::clone(&block.lists)
        };
        let blocks = self.blocks.par_iter_mut().with_max_len(1);
        blocks.map(collect_block).collect()
    }
}

impl Block {
    fn push_addition(&mut self, edge: Edge) {
        if self.additions.len() == self.additions.capacity() {
            // Doubling would waste too much, because all blocks grow at the same time.
            self.additions.reserve_exact(self.additions.len() / 4 + 64);
        }
        self.additions.push(edge);
        if self.additions.len() > MIN_MERGED_CHANGES + self.edge_count / EDGES_PER_ADDITION {
            self.merge_additions();
        }
    }

    fn set_presence(&mut self, edge: Edge, is_present: bool) {
        self.merge_additions();
        let was_present =
            (self.overrides.insert(edge, is_present)).unwrap_or_else(|| self.lists.contains(edge));
        self.edge_count = self.edge_count + usize::from(is_present) - usize::from(was_present);
        if self.overrides.len() > MIN_MERGED_CHANGES + self.edge_count / EDGES_PER_OVERRIDE {
            self.merge_overrides();
        }
    }

    fn merge_additions(&mut self) {
        let edges = std::mem::take(&mut self.additions);
        self.merge_changes(edges, |_| true);
    }

    fn merge_overrides(&mut self) {
        let overrides = std::mem::take(&mut self.overrides);
        self.merge_changes(overrides.keys().copied().collect(), |edge| overrides[&edge]);
    }

    fn merge_changes(&mut self, mut edges: Vec<Edge>, is_present: impl Fn(Edge) -> bool) {
        if !edges.is_empty() {
            edges.sort_unstable();
            edges.dedup();
            self.lists = Arc::new(self.lists.merge_changes(&edges, is_present));
            self.edge_count = self.lists.edge_count();
        }
    }
}
