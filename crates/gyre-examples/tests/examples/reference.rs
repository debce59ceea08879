//! The four algorithms from scratch, on one thread.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde_json::{Value, json};

#[derive(Clone, Default)]
pub struct Graph {
    edges: BTreeSet<(u64, u64)>,
    seeds: BTreeSet<u64>,
}

impl Graph {
    /// Inserts or deletes an edge, or a seed if `source` equals `target`, and returns the event.
    pub fn toggle(&mut self, source: u64, target: u64) -> Value {
        if source == target {
            let is_added = self.seeds.insert(source) || !self.seeds.remove(&source);
            json!({"type": if is_added { "add_seed" } else { "remove_seed" }, "source": source})
        } else {
            let edge = (source, target);
            let is_added = self.edges.insert(edge) || !self.edges.remove(&edge);
            let kind = if is_added { "follow" } else { "unfollow" };
            json!({"type": kind, "source": source, "target": target})
        }
    }

    pub fn compute_distances(&self) -> BTreeMap<u64, u64> {
        self.search(self.seeds.iter().copied())
    }

    pub fn compute_components(&self) -> BTreeMap<u64, u64> {
        let reached: BTreeMap<u64, _> = (self.list_accounts().into_iter())
            .map(|account| (account, self.search(self.iterate_targets(account))))
            .collect();
        let find_component = |&account: &u64| {
            let mut others = reached[&account].keys();
            let least = others.find(|other| reached[other].contains_key(&account))?;
            Some((account, *least))
        };
        reached.keys().filter_map(find_component).collect()
    }

    pub fn compute_core(&self, k: u64) -> BTreeMap<u64, u64> {
        let both_directions = self.edges.iter().flat_map(|&(a, b)| [(a, b), (b, a)]);
        let mut edges: BTreeSet<_> = both_directions.collect();
        loop {
            let mut degrees = BTreeMap::new();
            (edges.iter()).for_each(|edge| *degrees.entry(edge.0).or_insert(0) += 1);
            if degrees.values().all(|&degree| degree >= k) {
                return degrees;
            }
            edges.retain(|(a, b)| degrees[a] >= k && degrees[b] >= k);
        }
    }

    /// Computes in floating point, and returns units of 10^-15.
    pub fn compute_ranks(&self, iteration_count: u32) -> BTreeMap<u64, u64> {
        let accounts = self.list_accounts();
        let count = accounts.len() as f64;
        let mut ranks: BTreeMap<_, _> = accounts.iter().map(|&it| (it, 1.0 / count)).collect();
        for _ in 0..iteration_count {
            let mut next: BTreeMap<_, _> = accounts.iter().map(|&it| (it, 0.15 / count)).collect();
            for (&account, rank) in &ranks {
                let mut targets: Vec<u64> = self.iterate_targets(account).collect();
                if targets.is_empty() {
                    targets.extend(&accounts);
                }
                for &target in &targets {
                    *next.entry(target).or_default() += 0.85 * rank / targets.len() as f64;
                }
            }
            ranks = next;
        }
        (ranks
            .into_iter()
            .map(|(account, rank)| (account, (rank * 1e15) as u64)))
        .collect()
    }

    fn list_accounts(&self) -> BTreeSet<u64> {
        self.edges.iter().flat_map(|&(a, b)| [a, b]).collect()
    }

    fn iterate_targets(&self, source: u64) -> impl Iterator<Item = u64> {
        (self.edges.range((source, 0)..=(source, u64::MAX))).map(|edge| edge.1)
    }

    /// Returns the distance of each account that `sources` reach.
    fn search(&self, sources: impl Iterator<Item = u64>) -> BTreeMap<u64, u64> {
        let mut distances = BTreeMap::new();
        let mut queue: VecDeque<_> = sources.map(|source| (source, 0)).collect();
        while let Some((account, distance)) = queue.pop_front() {
            if let std::collections::btree_map::Entry::Vacant(entry) = distances.entry(account) {
                entry.insert(distance);
                queue.extend(self.iterate_targets(account).map(|it| (it, distance + 1)));
            }
        }
        distances
    }
}
