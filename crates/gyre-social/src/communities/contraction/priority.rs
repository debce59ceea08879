//! The random order in which the vertices of one level are preferred as parents.

use gyre_dataflow::Partitioner;

use crate::graph::Vertex;

const MULTIPLIER: u32 = 0x9E37_79B1;
const INVERSE_MULTIPLIER: u32 = MULTIPLIER.wrapping_pow((1 << 31) - 1);

/// A permutation of the vertices that is keyed with the cluster's secret seed. A table can therefore
/// store a vertex as its priority.
#[derive(Clone, Copy)]
pub(super) struct Priorities([u32; 3]);

impl Priorities {
    pub fn new(partitioner: Partitioner, level: u8) -> Self {
        Self([0, 1, 2].map(|round| partitioner.hash_bytes(&[level, round]) as u32))
    }

    /// Returns the priority of `vertex`. The least one wins.
    #[inline]
    pub fn get_priority(self, vertex: Vertex) -> u32 {
        self.0.iter().fold(vertex.0, |bits, key| {
            let product = (bits ^ key).wrapping_mul(MULTIPLIER);
            product ^ product >> 16
        })
    }

    #[inline]
    pub fn get_vertex(self, priority: u32) -> Vertex {
        let undo_round =
            |bits: u32, key| (bits ^ bits >> 16).wrapping_mul(INVERSE_MULTIPLIER) ^ key;
        Vertex(self.0.iter().rfold(priority, undo_round))
    }
}
