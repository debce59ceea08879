//! Weakly connected components, by concurrent union-find.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use foldhash::HashMap;
use gyre_model::AccountId;
use rayon::prelude::*;

use crate::graph::Graph;

pub(crate) struct Communities {
    /// The member with the smallest id in each vertex's community.
    roots: Vec<u32>,
    /// The size of each community with an edge, by its root.
    sizes: HashMap<u32, u32>,
}

impl Communities {
    pub fn compute(graph: &Graph) -> Self {
        // A parent always has a smaller id than its child, so any stale parent is still an
        // ancestor and relaxed ordering suffices.
        let parents: Vec<_> = graph
            .par_vertices()
            .map(|vertex| AtomicU32::new(vertex as u32))
            .collect();
        graph.visit_edges(|edge| {
            merge_sets(
                &parents,
                graph.ids(),
                edge.source() as u32,
                edge.target() as u32,
            )
        });
        let roots: Vec<_> = graph
            .par_vertices()
            .map(|vertex| find_root(&parents, vertex as u32))
            .collect();
        let mut sizes = HashMap::default();
        for (vertex, &root) in roots.iter().enumerate() {
            if vertex != root as usize {
                *sizes.entry(root).or_insert(1) += 1;
            }
        }
        Self { roots, sizes }
    }

    /// Returns the name and the size of the community of `vertex`.
    pub fn get_community(&self, graph: &Graph, vertex: usize) -> (AccountId, u64) {
        let root = self.roots[vertex];
        (
            graph.ids()[root as usize],
            self.sizes.get(&root).map_or(1, |&size| size.into()),
        )
    }

    /// Returns the name of the community of each of `accounts`, which need not be in `graph`.
    pub fn list_names(&self, graph: &Graph, accounts: &[AccountId]) -> Vec<AccountId> {
        let get_name = |vertex: u32| graph.ids()[self.roots[vertex as usize] as usize];
        std::iter::zip(graph.find_vertices(accounts), accounts)
            .map(|(vertex, &account)| vertex.map_or(account, get_name))
            .collect()
    }
}

fn find_root(parents: &[AtomicU32], mut vertex: u32) -> u32 {
    loop {
        let parent = parents[vertex as usize].load(Relaxed);
        let grandparent = parents[parent as usize].load(Relaxed);
        if grandparent == parent {
            return parent;
        }
        parents[vertex as usize].store(grandparent, Relaxed);
        vertex = grandparent;
    }
}

fn merge_sets(parents: &[AtomicU32], ids: &[AccountId], first: u32, second: u32) {
    loop {
        let (mut root, mut child) = (find_root(parents, first), find_root(parents, second));
        if root == child {
            return;
        }
        if ids[root as usize] > ids[child as usize] {
            (root, child) = (child, root);
        }
        if parents[child as usize]
            .compare_exchange(child, root, Relaxed, Relaxed)
            .is_ok()
        {
            return;
        }
    }
}
