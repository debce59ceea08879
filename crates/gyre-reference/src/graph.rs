//! The graph of one epoch, with accounts numbered densely.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, Ordering};

use foldhash::HashMap;
use gyre_model::AccountId;
use rayon::prelude::*;

use crate::edge_set::Edge;

/// The accounts that have an edge or are seeds. A vertex is an index into `ids`.
pub(crate) struct Graph {
    pub ids: Vec<AccountId>,
    vertices: HashMap<AccountId, u32>,
    pub out_degrees: Vec<u32>,
    /// The followers of vertex `v` are `followers[follower_starts[v]..follower_starts[v + 1]]`.
    follower_starts: Vec<usize>,
    followers: Vec<u32>,
}

impl Graph {
    /// Builds the graph from the result of [`EdgeSet::collect_shards`](crate::edge_set::EdgeSet).
    pub fn new(shards: &[&[Edge]], seeds: &BTreeSet<AccountId>) -> Self {
        let mut graph = Self {
            ids: Vec::new(),
            vertices: HashMap::default(),
            out_degrees: Vec::new(),
            follower_starts: vec![0],
            followers: Vec::new(),
        };
        // Targets are numbered in edge order, so the sources in edge order are the follower lists.
        for edges in shards
            .iter()
            .flat_map(|edges| edges.chunk_by(|a, b| a.target == b.target))
        {
            graph.add_vertex(edges[0].target, edges.len());
        }
        let mut unfollowed_ids: Vec<_> = shards
            .par_iter()
            .flat_map_iter(|edges| edges.iter().map(|edge| edge.source))
            .chain(seeds.par_iter().copied())
            .filter(|id| !graph.vertices.contains_key(id))
            .collect();
        unfollowed_ids.par_sort_unstable();
        unfollowed_ids.dedup();
        unfollowed_ids
            .into_iter()
            .for_each(|id| graph.add_vertex(id, 0));

        for edges in shards {
            graph
                .followers
                .par_extend(edges.par_iter().map(|edge| graph.vertices[&edge.source]));
        }
        let out_degrees: Vec<_> = graph.ids.iter().map(|_| AtomicU32::new(0)).collect();
        graph.followers.par_iter().for_each(|&follower| {
            out_degrees[follower as usize].fetch_add(1, Ordering::Relaxed);
        });
        graph.out_degrees = out_degrees.into_iter().map(AtomicU32::into_inner).collect();
        graph
    }

    fn add_vertex(&mut self, id: AccountId, follower_count: usize) {
        let vertex = u32::try_from(self.ids.len()).expect("account_count must be below 2^32");
        self.follower_starts
            .push(self.follower_starts[self.ids.len()] + follower_count);
        self.ids.push(id);
        self.vertices.insert(id, vertex);
    }

    pub fn find_vertex(&self, id: AccountId) -> Option<usize> {
        self.vertices.get(&id).map(|&vertex| vertex as usize)
    }

    pub fn get_followers(&self, vertex: usize) -> &[u32] {
        &self.followers[self.follower_starts[vertex]..self.follower_starts[vertex + 1]]
    }

    pub fn has_edges(&self, vertex: usize) -> bool {
        self.out_degrees[vertex] > 0 || !self.get_followers(vertex).is_empty()
    }

    pub fn par_vertices(&self) -> rayon::range::Iter<usize> {
        (0..self.ids.len()).into_par_iter()
    }
}
