//! The assignment of accounts to the workers of a rank group.

use gyre_dataflow::{Dataflow, Scope};

use crate::graph::{Vertex, VertexSpace};

/// A set of rank workers. It has one bit per *class* of workers, which are congruent modulo
/// [`Self::CLASS_COUNT`], so in a wider group it holds more workers than were added.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct WorkerSet(pub u16);

impl WorkerSet {
    pub const CLASS_COUNT: usize = u16::BITS as usize;

    pub fn from_worker(worker: usize) -> Self {
        Self(1 << (worker % Self::CLASS_COUNT))
    }

    #[inline]
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    #[inline]
    pub fn contains(self, worker: usize) -> bool {
        self.0 & Self::from_worker(worker).0 != 0
    }
}

/// Gives the accounts of base worker b to worker b mod `width` of each rank group, so that each base
/// worker has one peer per group. A *rank index* interleaves the local indexes of those base workers.
#[derive(Clone, Copy, Debug)]
pub(super) struct Placement {
    space: VertexSpace,
    /// The number of workers in a rank group.
    width: u32,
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
            ratio: base_width.div_ceil(width) as u32,
            base_width,
        }
    }

    /// Returns whether each rank worker has the accounts and the indexes of one base worker.
    pub fn has_equal_widths(self) -> bool {
        self.ratio == 1
    }

    pub fn get_rank_worker(self, base_worker: usize) -> usize {
        base_worker % self.width as usize
    }

    /// Returns the rank worker and the rank index of `vertex`.
    #[inline]
    pub fn locate_vertex(self, vertex: Vertex) -> (u32, u32) {
        let base_worker = self.space.worker(vertex) as u32;
        let index = self.space.index(vertex) * self.ratio + base_worker / self.width;
        (base_worker % self.width, index)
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

    #[inline]
    pub fn get_vertex(self, rank_worker: usize, rank_index: u32) -> Vertex {
        let (position, index) = self.split_index(rank_index);
        self.space
            .vertex(position * self.width as usize + rank_worker, index)
    }
}
