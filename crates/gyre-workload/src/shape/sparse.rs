//! A sparse graph whose accounts turn over.
//!
//! The sequence interleaves many *lanes*. A lane is an unbounded chain, forest or mesh with its own
//! accounts, of which the graph holds a sliding window. So the distribution of community sizes is
//! the same at all times, and no community outgrows its lane's window.

use super::EdgeSequence;
use crate::graph::Edge;
use crate::random::{Permutation, Random};

#[derive(Clone, Copy)]
enum Structure {
    Pairs,
    Chain,
    Trees,
    Stars,
    /// A triangulated cylinder, with three edges per account.
    Mesh,
}

/// The structures of consecutive classes, in the ratio that gives 1.3 edges per account.
const STRUCTURES: [Structure; 16] = {
    use Structure::{Chain, Mesh, Pairs, Stars, Trees};
    [
        Pairs, Mesh, Chain, Mesh, Trees, Mesh, Stars, Mesh, Chain, Mesh, Trees, Mesh, Stars, Mesh,
        Mesh, Mesh,
    ]
};
/// Window lengths rise geometrically from `MIN_WINDOW_LENGTH`, and double this many times.
const DOUBLING_COUNT: u64 = 18;
const MIN_WINDOW_LENGTH: f64 = 4.0;
const CLASS_COUNT: u64 = DOUBLING_COUNT * STRUCTURES.len() as u64;
/// A lane's edges are shuffled within blocks, so fragments merge at the new end of its window and
/// split off at the old end.
const BLOCKS_PER_WINDOW: u64 = 8;

/// Lanes of one structure and window length. All classes have the same number of edges.
struct Class {
    structure: Structure,
    lane_count: u64,
    /// The number of edges that each lane has in the initial graph.
    window_length: u64,
}

pub(crate) struct SparseGraph {
    edge_count: u64,
    classes: Vec<Class>,
    lane_random: Random,
    id_random: Random,
}

impl SparseGraph {
    pub fn new(edge_count: u64, random: Random) -> Self {
        let edges_per_class = edge_count.div_ceil(CLASS_COUNT);
        let build_class = |(index, &structure): (u64, &Structure)| {
            let length = MIN_WINDOW_LENGTH * libm::exp2(index as f64 / STRUCTURES.len() as f64);
            let lane_count = edges_per_class.div_ceil(length as u64);
            Class {
                structure,
                lane_count,
                window_length: edges_per_class / lane_count,
            }
        };
        Self {
            edge_count,
            classes: (0..CLASS_COUNT)
                .zip(STRUCTURES.iter().cycle())
                .map(build_class)
                .collect(),
            lane_random: random.derive("lanes"),
            id_random: random.derive("hashed ids"),
        }
    }

    /// Returns the ids of the newer and the older account of the edge at `position`.
    fn get_accounts(&self, position: u64) -> [u64; 2] {
        let class = &self.classes[(position % CLASS_COUNT) as usize];
        // A lane has every `stride`-th position, and as many account ordinals.
        let stride = CLASS_COUNT * class.lane_count;
        let lane = position % stride;
        let link = class.get_link(position / stride, self.lane_random.derive_indexed(lane));
        // `Random::get` is a bijection, so ids do not collide.
        link.map(|account| self.id_random.get(account * stride + lane))
    }
}

impl Class {
    /// Returns the newer and the older account of a lane's edge `index`, numbered within the lane.
    fn get_link(&self, index: u64, random: Random) -> [u64; 2] {
        // The offset keeps the lanes from reaching the ends of their blocks together.
        let index = index + random.get_below(0, 3 * self.window_length);
        let block_length = self.window_length.div_ceil(BLOCKS_PER_WINDOW);
        let block = index / block_length;
        let random = random.derive_indexed(block + 1);
        let index = block * block_length
            + Permutation::new(block_length, random).apply(index % block_length);
        let width = (self.window_length / 3).isqrt().max(2);
        match self.structure {
            Structure::Pairs => [2 * index + 1, 2 * index],
            Structure::Chain => [index + 1, index],
            Structure::Trees => [index + width, index + random.get_below(index + 1, width)],
            Structure::Stars => [2 * index + 1, index / self.window_length * 2],
            Structure::Mesh => {
                let account = index / 3 + width + 1;
                [
                    account,
                    account - [1, width, width + 1][(index % 3) as usize],
                ]
            }
        }
    }
}

impl EdgeSequence for SparseGraph {
    fn prefix_length(&self) -> u64 {
        self.edge_count
    }

    fn get_sequence_edge(&self, position: u64) -> Edge {
        let [newer_id, older_id] = self.get_accounts(position);
        match (newer_id ^ older_id) & 1 {
            0 => (newer_id, older_id),
            _ => (older_id, newer_id),
        }
    }
}
