//! The set of edges, in 16 bytes per edge.

use std::collections::BTreeMap;

use gyre_model::{AccountId, mix};
use rayon::prelude::*;

const SHARD_COUNT: usize = 256;

/// An edge. It sorts by target, so that an account's followers are adjacent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Edge {
    pub target: AccountId,
    pub source: AccountId,
}

/// Edges, sharded by target. Changes are buffered until [`EdgeSet::commit`].
pub(crate) struct EdgeSet {
    shards: Vec<Shard>,
}

#[derive(Default)]
struct Shard {
    /// Sorted and distinct once `is_sorted` is set. Until then it collects the initial graph.
    edges: Vec<Edge>,
    is_sorted: bool,
    /// Whether an edge is present, for the edges on which `edges` is out of date.
    overrides: BTreeMap<Edge, bool>,
    /// Uncommitted changes in event order, each with whether the edge is present after it.
    changes: Vec<(Edge, bool)>,
    edge_count: u64,
}

impl EdgeSet {
    pub fn new() -> Self {
        Self {
            shards: (0..SHARD_COUNT).map(|_| Shard::default()).collect(),
        }
    }

    /// Adds or removes `edge`. A self-follow changes nothing.
    pub fn set_presence(&mut self, edge: Edge, is_present: bool) {
        if edge.source == edge.target {
            return;
        }
        let shard = &mut self.shards[mix(edge.target) as usize % SHARD_COUNT];
        if is_present && !shard.is_sorted && shard.changes.is_empty() {
            shard.edges.push(edge);
        } else {
            shard.changes.push((edge, is_present));
        }
    }

    /// Applies the buffered changes and returns the number of edges.
    pub fn commit(&mut self) -> u64 {
        self.shards.par_iter_mut().map(Shard::commit).sum()
    }

    /// Returns the committed edges as sorted slices. All edges into an account are in one slice.
    pub fn collect_shards(&mut self) -> Vec<&[Edge]> {
        self.shards.par_iter_mut().for_each(Shard::merge_overrides);
        self.shards
            .iter()
            .map(|shard| shard.edges.as_slice())
            .collect()
    }
}

impl Shard {
    fn commit(&mut self) -> u64 {
        if !self.is_sorted {
            self.edges.sort_unstable();
            self.edges.dedup();
            self.edge_count = self.edges.len() as u64;
            self.is_sorted = true;
        }
        for (edge, is_present) in std::mem::take(&mut self.changes) {
            let was_present = match self.overrides.insert(edge, is_present) {
                Some(was_present) => was_present,
                None => self.edges.binary_search(&edge).is_ok(),
            };
            self.edge_count = self.edge_count + u64::from(is_present) - u64::from(was_present);
        }
        self.edge_count
    }

    fn merge_overrides(&mut self) {
        let mut merged = Vec::with_capacity(self.edge_count as usize);
        let mut edges = self.edges.iter().copied().peekable();
        for (changed_edge, is_present) in std::mem::take(&mut self.overrides) {
            merged.extend(std::iter::from_fn(|| {
                edges.next_if(|edge| *edge < changed_edge)
            }));
            edges.next_if_eq(&changed_edge);
            merged.extend(is_present.then_some(changed_edge));
        }
        merged.extend(edges);
        self.edges = merged;
    }
}
