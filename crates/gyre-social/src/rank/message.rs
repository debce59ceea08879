//! The records of the rank loop.

use serde::{Deserialize, Serialize};

use crate::graph::Vertex;

/// A change of the share that one or more edges carry to `target`. Sums of `difference` wrap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MassMessage {
    pub target: Vertex,
    pub difference: i64,
}
