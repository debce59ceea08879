//! Queries that traverse the graph of one epoch: rank from any seeds, and shortest paths.
//!
//! The reader runs the algorithm on [handles](Vertex), and asks the workers for degrees and lists in
//! short requests. Workers keep no state for it, so either copy can answer any request.

mod client;
mod handler;
mod path;
mod rank;

use gyre_dataflow::QueryError;
use gyre_model::AccountId;
use gyre_model::api::TraversalDirection;
use serde::{Deserialize, Serialize};

pub(crate) use client::Traversal;
pub(crate) use handler::TraversalHandler;
pub(crate) use path::find_path;
pub(crate) use rank::compute_rank;

use crate::graph::Vertex;

/// The resources that one traversal may use.
#[derive(Clone, Copy)]
pub struct TraversalLimits<'a> {
    /// The most edges that it visits. An edge counts again in each iteration.
    pub max_edge_count: usize,
    /// The most accounts that get a rank.
    pub max_ranked_count: usize,
    /// Is called with the bytes of each allocation. If it returns `false`, the traversal fails with
    /// [`QueryError::Overloaded`].
    pub reserve_bytes: &'a (dyn Fn(usize) -> bool + Sync),
}

impl Default for TraversalLimits<'_> {
    /// Returns the documented limits, without one on memory.
    fn default() -> Self {
        Self {
            max_edge_count: 1 << 23,
            max_ranked_count: 1 << 21,
            reserve_bytes: &|_| true,
        }
    }
}

/// Why a traversal has no answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TraversalError {
    /// The request is invalid, or a worker cannot answer.
    Query(QueryError),
    /// It would exceed a count of [`TraversalLimits`]. The message has the limit and the remedy.
    WorkLimitExceeded(String),
}

impl From<QueryError> for TraversalError {
    fn from(error: QueryError) -> Self {
        Self::Query(error)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Degrees {
    in_degree: u32,
    out_degree: u32,
}

impl Degrees {
    fn get_sum(self) -> u64 {
        u64::from(self.in_degree) + u64::from(self.out_degree)
    }

    /// Returns the least and the greatest number of neighbors in `direction`. They differ by the
    /// number of follows that may be mutual.
    fn get_bounds(self, direction: TraversalDirection) -> (u32, u32) {
        match direction {
            TraversalDirection::Forward => (self.out_degree, self.out_degree),
            TraversalDirection::Reverse => (self.in_degree, self.in_degree),
            TraversalDirection::Both => (
                self.in_degree.max(self.out_degree),
                self.in_degree.saturating_add(self.out_degree),
            ),
        }
    }
}

/// What a worker reads from the lists of an account.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum ListRead {
    Neighbors(TraversalDirection),
    /// Only the number of accounts that are in both lists.
    MutualCount,
}

/// An account, and the degree above which a request for neighbors returns none.
type ListSelection = (Vertex, u32);

#[derive(Serialize, Deserialize)]
enum Request {
    /// Replies with the vertex of each of the first local accounts, if it has an edge.
    FindVertices(Vec<AccountId>),
    /// Replies with the id of each of the first local vertices.
    GetIds(Vec<Vertex>),
    /// Replies with a [`ListPage`] of the first `selections`. The first list is read from `start`.
    ReadLists {
        read: ListRead,
        selections: Vec<ListSelection>,
        start: Vertex,
    },
}

/// The lists of some accounts of one worker.
#[derive(Default, Serialize, Deserialize)]
struct ListPage {
    /// For each account, its degrees and the number of its elements in this page.
    rows: Vec<(Degrees, u32)>,
    neighbors: Vec<Vertex>,
    /// Set if the last list continues.
    next_start: Option<Vertex>,
}
