//! The assignment of accounts to the workers of a rank group.

use gyre_dataflow::{Dataflow, Scope};

use crate::graph::{Vertex, VertexSpace};

/// Gives the accounts of base worker b to worker b mod `width` of each rank group, so that each base
/// worker has one peer per group. A *rank index* interleaves the local indexes of those base workers.
#[derive(Clone, Copy, Debug)]
pub(super) struct Placement {
    space: VertexSpace,
    /// The number of workers in a rank group.
    width: u32,
    /// Replaces a division by `width`, exactly for dividends below 2^16.
    width_reciprocal: u64,
    /// The greatest number of base workers per rank worker.
    ratio: u32,
    base_width: usize,
}

impl Placement {
    pub fn new(dataflow: &Dataflow, region: &Scope) -> Self {
        Self::from_widths(dataflow.worker_count(), region.partitioner().worker_count())
    }

    pub fn from_widths(base_width: usize, width: usize) -> Self {
        assert!(
            width <= base_width,
            "a rank group of width {width} exceeds base_width {base_width}"
        );
        Self {
            space: VertexSpace::new(base_width),
            width: width as u32,
            width_reciprocal: (1_u64 << u32::BITS).div_ceil(width as u64),
            ratio: base_width.div_ceil(width) as u32,
            base_width,
        }
    }

    pub fn width(self) -> usize {
        self.width as usize
    }

    /// Returns a lower and an upper bound of the rank indexes of `vertices`, which must not be empty.
    #[inline(always)]
    pub fn find_index_bounds(self, vertices: &[Vertex]) -> (u32, u32) {
        let (mut min, mut max) = (u32::MAX, 0);
        for vertex in vertices {
            (min, max) = (vertex.0.min(min), vertex.0.max(max));
        }
        let [min, max] = [min, max].map(|bits| self.space.index(Vertex(bits)) * self.ratio);
        (min, max + (self.ratio - 1))
    }

    pub fn get_rank_worker(self, base_worker: usize) -> usize {
        base_worker % self.width as usize
    }

    /// Returns the rank worker and the rank index of `vertex`.
    #[inline]
    pub fn locate_vertex(self, vertex: Vertex) -> (u32, u32) {
        let base_worker = self.space.worker(vertex) as u32;
        if self.ratio == 1 {
            return (base_worker, self.space.index(vertex));
        }
        let position = ((u64::from(base_worker) * self.width_reciprocal) >> u32::BITS) as u32;
        let index = self.space.index(vertex) * self.ratio + position;
        (base_worker - position * self.width, index)
    }

    /// Returns the base workers of `rank_worker`.
    pub fn list_base_workers(self, rank_worker: usize) -> impl ExactSizeIterator<Item = usize> {
        (rank_worker..self.base_width).step_by(self.width as usize)
    }

    /// Returns a position in [`Self::list_base_workers`], and the local index on that worker.
    #[inline]
    pub fn split_index(self, rank_index: u32) -> (usize, u32) {
        ((rank_index % self.ratio) as usize, rank_index / self.ratio)
    }
}
