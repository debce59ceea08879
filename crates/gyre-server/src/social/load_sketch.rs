//! Estimates the memory for the accounts of an initial load, which the charge per event omits.

use std::collections::{BTreeMap, BTreeSet};

use gyre_model::{AccountId, mix};
use serde::{Deserialize, Serialize};

/// The number of least hashes that a sample keeps. Its count has a standard error of 1.6%.
const SAMPLE_SIZE: usize = 4096;

/// The least peak memory of an account during a load.
const BYTES_PER_ACCOUNT: f64 = 300.0;

/// The further memory for an edge that the contraction of the communities handles.
const BYTES_PER_CONTRACTED_EDGE: f64 = 2400.0;

/// The most neighbors of an account in a pair or a chain.
const MAX_CHAIN_DEGREE: usize = 2;

/// Bottom-k samples of an undirected graph. Repeated edges, as in a retried batch, do not change them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LoadSketch {
    /// Each account has its least neighbors, at most one more than [`MAX_CHAIN_DEGREE`].
    accounts: BTreeMap<u64, BTreeSet<u64>>,
    edges: BTreeMap<u64, ()>,
}

/// Returns the entry of `hash`, if it is among the [`SAMPLE_SIZE`] least.
fn insert_hash<V: Default>(sample: &mut BTreeMap<u64, V>, hash: u64) -> Option<&mut V> {
    if sample.len() >= SAMPLE_SIZE {
        if hash > *sample.last_key_value()?.0 {
            return None;
        } else if !sample.contains_key(&hash) {
            sample.pop_last();
        }
    }
    Some(sample.entry(hash).or_default())
}

/// Returns the number of distinct hashes that each entry of `sample` represents.
fn get_sample_weight<V>(sample: &BTreeMap<u64, V>) -> f64 {
    match sample.last_key_value() {
        Some((&max_hash, _)) if sample.len() >= SAMPLE_SIZE => u64::MAX as f64 / max_hash as f64,
        _ => 1.0,
    }
}

impl LoadSketch {
    pub fn add_edge(&mut self, source: AccountId, target: AccountId) {
        let [source, target] = [source, target].map(mix);
        if source != target {
            insert_hash(&mut self.edges, mix(source.wrapping_add(target)));
            self.add_neighbor(source, target);
            self.add_neighbor(target, source);
        }
    }

    fn add_neighbor(&mut self, account_hash: u64, neighbor_hash: u64) {
        if let Some(neighbors) = insert_hash(&mut self.accounts, account_hash) {
            neighbors.insert(neighbor_hash);
            if neighbors.len() > MAX_CHAIN_DEGREE + 1 {
                neighbors.pop_last();
            }
        }
    }

    pub fn merge_sketch(&mut self, other: &Self) {
        for &hash in other.edges.keys() {
            insert_hash(&mut self.edges, hash);
        }
        for (&hash, neighbors) in &other.accounts {
            neighbors.iter().for_each(|&it| self.add_neighbor(hash, it));
        }
    }

    /// Returns the peak memory of the base group, counting only what the samples prove to lie
    /// outside a dense part. A mesh or small cliques need more.
    pub fn estimate_peak_bytes(&self) -> u64 {
        let account_weight = get_sample_weight(&self.accounts);
        let account_count = self.accounts.len() as f64 * account_weight;
        let edge_count = self.edges.len() as f64 * get_sample_weight(&self.edges);
        let degrees = self.accounts.values().map(BTreeSet::len);
        let chain_degree_sum: usize = degrees.filter(|&it| it <= MAX_CHAIN_DEGREE).sum();
        // Lower bounds of the edges with both ends in a chain, and of the number of communities.
        let chain_edge_count = chain_degree_sum as f64 * account_weight - edge_count;
        let community_count = account_count - edge_count;
        let contracted_edge_count = chain_edge_count.max(community_count).max(0.0);
        (account_count * BYTES_PER_ACCOUNT + contracted_edge_count * BYTES_PER_CONTRACTED_EDGE)
            as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EDGE_COUNT: u64 = 100_000;

    fn build_sketch(edges: impl Iterator<Item = (u64, u64)>) -> LoadSketch {
        let mut sketch = LoadSketch::default();
        edges.for_each(|(source, target)| sketch.add_edge(source, target));
        sketch
    }

    #[test]
    fn only_graphs_without_a_dense_part_are_charged_for_the_contraction() {
        let assert_bytes_per_edge = |create_edge: fn(u64) -> (u64, u64), expected_bytes: u64| {
            let sketch = build_sketch((0..EDGE_COUNT).map(create_edge));
            let bytes = sketch.estimate_peak_bytes() / EDGE_COUNT;
            assert!(
                bytes.abs_diff(expected_bytes) <= 150,
                "{bytes} instead of {expected_bytes}"
            );
        };
        assert_bytes_per_edge(|index| (2 * index, 2 * index + 1), 3000);
        assert_bytes_per_edge(|index| (index, index ^ 1), 1500);
        assert_bytes_per_edge(|index| (index, index + 1), 2700);
        assert_bytes_per_edge(|index| (index + 1, 0), 300);
        assert_bytes_per_edge(|index| (index % 5000, mix(index) % 5000), 15);
    }

    #[test]
    fn overlapping_batches_merge_into_the_sketch_of_the_whole_graph() {
        let sketch_chain = |start, end| build_sketch((start..end).map(|index| (index, index + 1)));
        let mut sketch = sketch_chain(40_000, EDGE_COUNT);
        sketch.merge_sketch(&sketch_chain(0, 60_000));
        sketch.merge_sketch(&sketch_chain(10, 20_000));
        assert_eq!(sketch, sketch_chain(0, EDGE_COUNT));
    }
}
