//! The standard graph, with a stream that keeps changing the lists of its most popular accounts.

use super::EdgeSequence;
use crate::graph::{Edge, Graph, IdScheme};
use crate::random::{Permutation, Random};

/// At the standard rate, both lists of each hot account gain an edge in every epoch of 100 ms.
const EDGES_PER_HOT_ACCOUNT: u64 = 200_000;

/// In each round of the sequence, every hot account gains one follower and follows one more account.
pub(crate) struct HotListGraph {
    graph: Graph,
    list_count: u64,
    random: Random,
}

impl HotListGraph {
    pub fn new(edge_count: u64, random: Random) -> Self {
        Self {
            graph: Graph::new(edge_count, IdScheme::STANDARD, random),
            list_count: 2 * (edge_count / EDGES_PER_HOT_ACCOUNT).max(1),
            random: random.derive("hot lists"),
        }
    }
}

impl EdgeSequence for HotListGraph {
    fn prefix_length(&self) -> u64 {
        0
    }

    /// A few of these edges are in the initial graph too, so that their follows change nothing.
    fn get_sequence_edge(&self, position: u64) -> Edge {
        let (round, list) = (position / self.list_count, position % self.list_count);
        let hot_count = self.list_count / 2;
        let order = Permutation::new(
            self.graph.core_count - hot_count,
            self.random.derive_indexed(list),
        );
        let hot_id = self.graph.get_core_id(list / 2);
        let other_id = match round.checked_sub(order.size()) {
            None => self.graph.get_core_id(hot_count + order.apply(round)),
            Some(index) => self.graph.get_scenario_id(index),
        };
        match list % 2 {
            0 => (hot_id, other_id),
            _ => (other_id, hot_id),
        }
    }

    fn get_initial_edge(&self, index: u64) -> Edge {
        self.graph.get_initial_edge(index)
    }

    fn list_seeds(&self, seed_count: u64) -> Vec<u64> {
        self.graph.list_seeds(seed_count)
    }

    fn sample_author(&self, _sequence_length: u64, random: Random) -> u64 {
        self.graph.sample_author(self.graph.prefix_length, random)
    }
}
