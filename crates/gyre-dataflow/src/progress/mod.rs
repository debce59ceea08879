//! Progress tracking: which outstanding work could still produce input for which operator.

mod reachability;
mod summary;

pub use reachability::insert_minimal;
pub(crate) use reachability::{Edge, LoopLimit, Reachability};
use serde::{Deserialize, Serialize};
pub(crate) use summary::PathSummary;

use crate::Iteration;

/// The index of a vertex of the dataflow graph.
pub(crate) type Location = usize;

/// Outstanding work within one epoch: undelivered records for, or a capability held by, the
/// vertex at `location`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Pointstamp {
    pub(crate) iteration: Iteration,
    pub(crate) location: Location,
}
