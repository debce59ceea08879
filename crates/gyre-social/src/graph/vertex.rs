//! Dense cluster-wide handles of accounts.

use serde::{Deserialize, Serialize};

/// The handle of an account: its local index in the high bits and its worker in the low bits.
///
/// A handle is a deterministic function of the input log and is checkpointed, so operators may
/// send it, sort by it and store it. It is reassigned only after its account has had no edge for
/// longer than the query history.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[repr(transparent)]
pub struct Vertex(#[serde(with = "postcard::fixint::le")] pub u32);

// SAFETY: It is a transparent wrapper of an integer.
unsafe impl bytemuck::Zeroable for Vertex {}
// SAFETY: It is a transparent wrapper of an integer.
unsafe impl bytemuck::Pod for Vertex {}

impl From<u32> for Vertex {
    fn from(bits: u32) -> Self {
        Self(bits)
    }
}

impl From<Vertex> for u32 {
    fn from(vertex: Vertex) -> Self {
        vertex.0
    }
}

/// The number of each worker's last indexes that no account gets.
const RESERVED_INDEX_COUNT: u64 = 16;

/// The division of the 32 bits of a [`Vertex`] between the worker and the local index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VertexSpace {
    worker_bits: u32,
}

impl VertexSpace {
    /// Returns the space of a cluster with `worker_count` workers.
    pub fn new(worker_count: usize) -> Self {
        Self {
            worker_bits: worker_count.next_power_of_two().trailing_zeros(),
        }
    }

    /// Returns the number of local indexes of one worker.
    pub fn index_capacity(self) -> u64 {
        1 << (u32::BITS - self.worker_bits)
    }

    /// Returns the number of local indexes that one worker can assign to accounts.
    pub(crate) fn count_assignable_indexes(self) -> u64 {
        self.index_capacity() - RESERVED_INDEX_COUNT
    }

    /// Returns the factor by which this cluster raises the limits on one round's records: 1 up to
    /// 16 workers, and 4 from 33.
    ///
    /// Each hop waits for the slowest worker, so a round costs a large cluster more.
    pub fn get_round_scale(self) -> usize {
        1 << self.worker_bits.saturating_sub(4).min(2)
    }

    /// Returns the handle of the account at `index` on `worker`.
    #[inline]
    pub fn vertex(self, worker: usize, index: u32) -> Vertex {
        Vertex(index << self.worker_bits | worker as u32)
    }

    /// Returns the worker that holds `vertex`.
    #[inline]
    pub fn worker(self, vertex: Vertex) -> usize {
        (vertex.0 & ((1 << self.worker_bits) - 1)) as usize
    }

    /// Returns the local index of `vertex` on its worker.
    #[inline]
    pub fn index(self, vertex: Vertex) -> u32 {
        vertex.0 >> self.worker_bits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_scale_grows_with_the_worker_count_up_to_four() {
        let scales =
            [1, 16, 17, 32, 33, 1000].map(|count| VertexSpace::new(count).get_round_scale());
        assert_eq!(scales, [1, 1, 2, 2, 4, 4]);
    }

    #[test]
    fn vertex_round_trips_at_the_limits_of_each_worker_count() {
        for worker_count in [1, 2, 3, 8, 400, 1000] {
            let space = VertexSpace::new(worker_count);
            for worker in [0, worker_count - 1] {
                for index in [0, (space.index_capacity() - 1) as u32] {
                    let vertex = space.vertex(worker, index);
                    assert_eq!((space.worker(vertex), space.index(vertex)), (worker, index));
                }
            }
        }
    }
}
