//! The names of vertices, which are also their priorities.

use gyre_dataflow::Partitioner;
use gyre_model::mix;

use crate::graph::Vertex;

/// The name of a vertex within one level. A vertex selects the greatest name next to it.
pub(in crate::communities) type Name = u64;

/// Derives names by a bijection that is keyed by the cluster's secret seed, so that names never
/// collide and the input cannot choose their order.
#[derive(Clone, Copy)]
pub(in crate::communities) struct Names {
    key: u64,
}

impl Names {
    pub fn new(partitioner: &Partitioner) -> Self {
        Self {
            key: partitioner.hash(u64::from_le_bytes(*b"contract")),
        }
    }

    /// Returns the level 0 vertex of an account.
    pub fn name_account(self, vertex: Vertex) -> Name {
        self.permute(vertex.0.into())
    }

    /// Returns the level 0 vertex that stands for all members of `core`.
    pub fn name_core(self, core: u8) -> Name {
        self.permute(1 << 40 | u64::from(core) << 32)
    }

    /// Returns the level 0 vertex through which the accounts of `worker` attach to `core`, so that
    /// no vertex is adjacent to all of a core's neighbors.
    pub fn name_core_proxy(self, core: u8, worker: usize) -> Name {
        self.permute(2 << 40 | u64::from(core) << 32 | worker as u64)
    }

    /// Returns the next level's vertex that holds the vertices which selected `parent`.
    pub(super) fn name_successor(self, parent: Name) -> Name {
        self.permute(parent)
    }

    fn permute(self, value: u64) -> Name {
        mix(value ^ self.key)
    }
}
