//! A graph whose edges mostly stay within clusters of consecutive ids.

use super::EdgeSequence;
use crate::graph::{EDGES_PER_ACCOUNT, Edge};
use crate::random::{Permutation, Random};

const CLUSTER_SIZE: u64 = 128;
/// One in this many edges leads to a random cluster.
const EDGES_PER_REMOTE_EDGE: u64 = 10;

/// In each round of the sequence, every account follows one more. After `CLUSTER_SIZE - 1` rounds, the
/// sequence continues with new accounts.
pub(crate) struct ClusteredGraph {
    edge_count: u64,
    account_count: u64,
    order_random: Random,
    target_random: Random,
}

impl ClusteredGraph {
    pub fn new(edge_count: u64, random: Random) -> Self {
        Self {
            edge_count,
            account_count: (edge_count / EDGES_PER_ACCOUNT).next_multiple_of(CLUSTER_SIZE),
            order_random: random.derive("order"),
            target_random: random.derive("targets"),
        }
    }
}

impl EdgeSequence for ClusteredGraph {
    fn prefix_length(&self) -> u64 {
        self.edge_count
    }

    fn get_sequence_edge(&self, position: u64) -> Edge {
        let round = position / self.account_count;
        let order = Permutation::new(self.account_count, self.order_random.derive_indexed(round));
        let source = order.apply(position % self.account_count);
        let random = self.target_random.derive_indexed(source);
        // An account's targets have distinct offsets within their clusters, so its edges are distinct.
        let distance =
            1 + Permutation::new(CLUSTER_SIZE - 1, random).apply(round % (CLUSTER_SIZE - 1));
        let cluster = match random.get_below(2 * round + 1, EDGES_PER_REMOTE_EDGE) {
            0 => random.get_below(2 * round + 2, self.account_count / CLUSTER_SIZE),
            _ => source / CLUSTER_SIZE,
        };
        let target = cluster * CLUSTER_SIZE + (source + distance) % CLUSTER_SIZE;
        let first_id = 1 + round / (CLUSTER_SIZE - 1) * self.account_count;
        (first_id + source, first_id + target)
    }
}
