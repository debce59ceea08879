//! The follow graph and the seed set, partitioned by account and shared by all results.
//!
//! Each edge is stored on the workers of both of its accounts, as the other account's [`Vertex`].
//! An edge event takes two rounds. In the first, each account's worker receives the event and
//! assigns the account a handle. In the second, each receives the other's handle and edits its own
//! neighbor list. Both see the same events in the same order, so they agree without a reply.
//! An epoch with a deletion of an account takes more rounds.

mod account_order;
mod accounts;
mod capacity;
mod changes;
mod checkpoint;
pub(crate) mod column;
mod decode;
mod deletion;
pub(crate) mod digests;
mod edit;
mod event_sorter;
mod idle_accounts;
mod neighbors;
pub(crate) mod packet;
mod resolve;
mod store;
mod totals;
mod vertex;

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::{Dataflow, InputBatch, Stream};

pub(crate) use capacity::get_load_limits;
pub use changes::{EdgeChanges, GraphChanges, ListChange};
pub(crate) use checkpoint::ListSnapshot;
pub use store::Graph;
pub use totals::GraphTotals;
pub use vertex::{Vertex, VertexSpace};

/// The side of an account's edges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Direction {
    /// Edges whose source is the account; the neighbors are the accounts that it follows.
    Out,
    /// Edges whose target is the account; the neighbors are its followers.
    In,
}

impl Direction {
    /// Both directions.
    pub const BOTH: [Self; 2] = [Self::Out, Self::In];

    /// Returns the side on which a neighbor sees the same edge.
    pub fn reverse(self) -> Self {
        match self {
            Self::Out => Self::In,
            Self::In => Self::Out,
        }
    }
}

/// A worker's graph store, which only the operators of this module modify.
pub type SharedGraph = Rc<RefCell<Graph>>;

/// The graph store of one worker and the streams that announce its changes.
pub struct GraphOutput {
    /// The store. It is restored before any operator that is created later.
    pub graph: SharedGraph,
    /// One record on each worker whose accounts changed, after the store has applied the epoch.
    pub changes: Stream<Rc<GraphChanges>>,
    /// One record on every worker if any worker's accounts changed, one round after `changes`.
    pub totals: Stream<GraphTotals>,
    pub(crate) digest_changes: Stream<digests::DigestChange>,
}

/// Builds the operators that apply the edge and seed events of `input`.
pub fn build(dataflow: &Dataflow, input: &Stream<InputBatch>) -> GraphOutput {
    // Every part of the job is built on the graph, so this precedes all of its exchanges.
    dataflow.declare_lossless_crate(env!("CARGO_CRATE_NAME"));
    dataflow.declare_lossless_crate("gyre_model");
    let graph = Rc::new(RefCell::new(Graph::new(
        dataflow.worker_index(),
        dataflow.worker_count(),
    )));
    let (packets, event_sums) = decode::build(dataflow, input);
    let resolved = resolve::build(dataflow, &graph, &packets);
    let deletions = deletion::build(&graph, &resolved.deletions);
    let (changes, ineffective_events) = edit::build(dataflow, &graph, &resolved, &deletions);
    let totals = totals::build(&changes);
    GraphOutput {
        digest_changes: digests::build(&graph, &event_sums, &ineffective_events, &changes),
        graph,
        changes,
        totals,
    }
}
