//! Weakly connected components, maintained exactly under edge insertions and deletions.
//!
//! ```text
//! graph changes ──► core loop ──► contraction ──► result store ──► trending, summary
//!                       └─────────────────────────────┘
//! ```
//!
//! The core loop (`cores`) handles the dense part of the largest communities with a few counters
//! per account and no state per edge. Each of its iterations needs only the same iteration of the
//! previous epoch, so epochs overlap. The `contraction` handles whatever remains, of any shape.
//!
//! An account is not labeled with its community's name but with a [`Group`]. A large community
//! consists of a few *clusters*, which a table on every worker maps to its name. Merging or
//! splitting large communities, or removing their smallest id, changes that table and relabels at
//! most a bounded number of accounts.

mod aggregate;
mod contraction;
mod cores;
mod labels;
mod pages;
mod parameters;
mod query;
mod results;
mod tables;
#[cfg(test)]
mod tests;

use gyre_dataflow::{Dataflow, DecodeError, Stream};

pub use self::labels::{ClusterChange, ClusterId, Group, GroupChange};
pub use self::parameters::Parameters;
pub use self::query::{
    LocalCommunity, add_sizes, get_communities, get_provisional, get_provisional_account,
    list_communities, list_members,
};
pub(crate) use self::results::{
    AccountMove, DEFAULT_GROUP, MAX_SEARCHED_TRANSITION_COUNT, Transition,
};
pub use self::results::{CommunityIndex, CommunitySummary};
use crate::graph::GraphOutput;

/// The region of the contraction's gathered levels. It uses one worker.
pub const REGION_NAME: &str = "communities";

/// The communities on one worker, as streams of the root scope and as an index.
pub struct Communities {
    /// The changes of this worker's accounts, in order of local index. Epoch 0 has none.
    pub group_changes: Stream<GroupChange>,
    /// The changes of all clusters, in order of cluster, one round after `group_changes`.
    pub cluster_changes: Stream<ClusterChange>,
    /// One record on every worker if the graph changed, together with `cluster_changes`.
    pub summary: Stream<CommunitySummary>,
    /// The result as of recent epochs, and the handler of this module's queries.
    pub index: CommunityIndex,
}

/// Builds the operators that maintain the communities of `graph`.
///
/// Summaries list the `top_k` largest communities.
pub fn build(dataflow: &Dataflow, graph: &GraphOutput, top_k: usize) -> Communities {
    let parameters = Parameters {
        // This is the default, unless a test lowers `part_bytes` to treat a small graph as large.
        max_gathered_volume: dataflow.root().part_bytes().div_ceil(32) as u64,
        // The table of all clusters then stays a small fraction of a worker's share of the graph.
        min_cluster_size: (Parameters::default().min_cluster_size)
            .max(32 * dataflow.worker_count() as u32),
        ..Parameters::default()
    };
    build_with_parameters(dataflow, graph, top_k, parameters)
}

/// Like [`build`], with other thresholds, for tests and experiments.
pub fn build_with_parameters(
    dataflow: &Dataflow,
    graph: &GraphOutput,
    top_k: usize,
    parameters: Parameters,
) -> Communities {
    let region = dataflow.new_region(REGION_NAME);
    let index = CommunityIndex::new(dataflow, graph.graph.clone(), top_k);
    let cores = cores::build(dataflow, graph, &index, parameters);
    let contraction = contraction::build(&cores, &graph.graph, &region, parameters);
    results::build(&cores, &contraction, index)
}

/// Returns the error for a checkpoint `table` that an operator of this module does not write.
fn reject_table(table: u8) -> Result<(), DecodeError> {
    Err(DecodeError::new(format!(
        "the operator has no state table {table}"
    )))
}
