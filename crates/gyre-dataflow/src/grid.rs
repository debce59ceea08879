//! The arrangement of workers that bounds how many peers each one sends to.

use serde::{Deserialize, Serialize};

/// The cost of one more hop, in units of one more neighbor. A hop waits for the slowest neighbor
/// and carries every record again; a neighbor adds one socket write.
const HOP_COST: usize = 8;

/// The most workers along a dimension that spans nodes of several workers. Each costs a batch per round.
const MAX_LINE_LENGTH: usize = 128;

/// A k-dimensional grid of workers. A record reaches any worker in one hop per dimension.
///
/// Hop 0 runs along the least significant digit of the worker index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid {
    dimensions: Vec<usize>,
}

impl Grid {
    /// Creates a grid with `dimensions[hop]` workers along each hop.
    ///
    /// # Panics
    ///
    /// Panics if `dimensions` is empty or contains 0.
    pub fn new(dimensions: &[usize]) -> Self {
        assert!(
            !dimensions.is_empty() && !dimensions.contains(&0),
            "dimensions {dimensions:?} must be one or more positive lengths",
        );
        Self {
            dimensions: dimensions.to_vec(),
        }
    }

    /// Returns the grid of exactly `worker_count` workers with the lowest [`Self::round_cost`].
    pub fn for_worker_count(worker_count: usize) -> Self {
        Self::with_hop_cost(worker_count, HOP_COST)
    }

    /// Returns the cheapest grid of `worker_count` workers if a hop costs `hop_cost` neighbors.
    pub fn with_hop_cost(worker_count: usize, hop_cost: usize) -> Self {
        (2..worker_count)
            .take_while(|length| length * length <= worker_count)
            .filter(|length| worker_count.is_multiple_of(*length))
            .map(|length| {
                let mut grid = Self::with_hop_cost(worker_count / length, hop_cost);
                grid.dimensions.push(length);
                grid.dimensions
                    .sort_unstable_by(|left, right| right.cmp(left));
                grid
            })
            .chain([Self::new(&[worker_count])])
            .min_by_key(|grid| (grid.compute_cost(hop_cost), grid.hop_count()))
            .expect("the direct grid is always a candidate")
    }

    /// Returns a grid for `node_count` nodes that each host `workers_per_node` consecutive workers.
    ///
    /// Two nodes exchange one write per hop, whatever their worker counts. The workers of a node
    /// therefore lie along the first dimension, and get a hop of their own only if that is too long.
    pub fn for_nodes(node_count: usize, workers_per_node: usize) -> Self {
        // Several cores make a node's writes cheaper, but do not add to its bandwidth.
        let mut grid = Self::with_hop_cost(node_count, HOP_COST * workers_per_node.min(2));
        match grid.dimensions[0] * workers_per_node {
            length if length <= MAX_LINE_LENGTH || node_count == 1 || workers_per_node == 1 => {
                grid.dimensions[0] = length;
            }
            _ => grid.dimensions.insert(0, workers_per_node),
        }
        grid
    }

    /// Like [`Self::for_nodes`] for `worker_count` workers, which need not fill their nodes.
    pub fn for_workers(worker_count: usize, workers_per_node: usize) -> Self {
        let length = (1..=workers_per_node).rfind(|&length| worker_count.is_multiple_of(length));
        let length = length.unwrap_or(1);
        Self::for_nodes(worker_count / length, length)
    }

    /// Returns the modeled cost of one round to one worker, in socket writes.
    pub fn round_cost(&self) -> usize {
        self.compute_cost(HOP_COST)
    }

    /// Like [`Self::round_cost`], if a hop costs as much as `hop_cost` writes.
    pub fn compute_cost(&self, hop_cost: usize) -> usize {
        self.dimensions
            .iter()
            .map(|length| length - 1 + hop_cost)
            .sum()
    }

    /// Returns the number of workers along each hop.
    pub fn dimensions(&self) -> &[usize] {
        &self.dimensions
    }

    /// Returns the number of workers.
    pub fn worker_count(&self) -> usize {
        self.dimensions.iter().product()
    }

    /// Returns the number of hops in a round.
    pub fn hop_count(&self) -> usize {
        self.dimensions.len()
    }

    /// Returns the position of `worker` along `hop`.
    pub fn coordinate(&self, worker: usize, hop: usize) -> usize {
        worker / self.stride(hop) % self.dimensions[hop]
    }

    /// Returns the workers that exchange batches at `hop`, `worker` included, by coordinate.
    pub fn line(&self, worker: usize, hop: usize) -> impl Iterator<Item = usize> + use<> {
        let stride = self.stride(hop);
        let first = worker - self.coordinate(worker, hop) * stride;
        (0..self.dimensions[hop]).map(move |coordinate| first + coordinate * stride)
    }

    /// Returns every other worker that `worker` exchanges batches with, hop by hop.
    pub fn neighbors(&self, worker: usize) -> Vec<usize> {
        (0..self.hop_count())
            .flat_map(|hop| self.line(worker, hop))
            .filter(|&neighbor| neighbor != worker)
            .collect()
    }

    fn stride(&self, hop: usize) -> usize {
        self.dimensions[..hop].iter().product()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hop_count_grows_with_worker_count() {
        assert_eq!(Grid::for_worker_count(1).dimensions(), [1]);
        assert_eq!(Grid::for_worker_count(8).dimensions(), [8]);
        assert_eq!(Grid::for_worker_count(30).dimensions(), [6, 5]);
        assert_eq!(Grid::for_worker_count(100).dimensions(), [10, 10]);
        assert_eq!(Grid::for_worker_count(392).dimensions(), [8, 7, 7]);
    }

    #[test]
    fn workers_of_a_node_add_a_hop_only_to_a_long_line() {
        assert_eq!(Grid::for_nodes(1, 16).dimensions(), [16]);
        assert_eq!(Grid::for_nodes(16, 4).dimensions(), [64]);
        assert_eq!(Grid::for_nodes(49, 4).dimensions(), [28, 7]);
        assert_eq!(Grid::for_nodes(13, 16).dimensions(), [16, 13]);
    }

    #[test]
    fn one_hop_per_dimension_reaches_every_worker() {
        let grid = Grid::new(&[4, 3, 2]);
        for source in 0..24 {
            for destination in 0..24 {
                let reached = (0..3).fold(source, |worker, hop| {
                    grid.line(worker, hop)
                        .nth(grid.coordinate(destination, hop))
                        .unwrap()
                });
                assert_eq!(reached, destination);
            }
        }
    }
}
