//! Weakly connected components, maintained exactly under edge insertions and deletions.
//!
//! ```text
//! graph changes ──► core loop ──► (contraction) ──► forest ──► result store ──► trending, summary
//!                       └──────────────────────────────────────────┘
//! ```
//!
//! The core loop (`cores`) handles the dense part of the largest communities with a few counters
//! per account and no state per edge. Each of its iterations needs only the same iteration of the
//! previous epoch, so epochs overlap. A spanning `forest` on one worker handles whatever remains,
//! of any shape. While that is too large for one worker, a `contraction` shrinks it first.
//!
//! An account is not labeled with its community's name but with a [`Group`]. A large community
//! consists of a few *clusters*, which a table on every worker maps to its name. Merging or
//! splitting large communities, or removing their smallest id, changes that table and relabels at
//! most a bounded number of accounts.

mod aggregate;
mod change;
mod contraction;
mod cores;
mod forest;
mod labels;
mod pages;
mod parameters;
mod query;
mod reports;
mod residual;
mod results;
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

/// The region of the forest. It uses one worker.
pub const REGION_NAME: &str = "communities";

/// The communities on one worker, as streams of the root scope and as an index.
pub struct Communities {
    /// The changes of this worker's accounts, in order of id. Epoch 0 has none.
    pub group_changes: Stream<GroupChange>,
    /// The changes of all clusters, in order of cluster.
    pub cluster_changes: Stream<ClusterChange>,
    /// One record on every worker if the graph changed, one round after the other streams.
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
        max_forest_volume: dataflow.root().part_bytes().div_ceil(8) as u64,
        ..Parameters::default()
    };
    build_with_parameters(dataflow, graph, top_k, parameters)
}

/// Like [`build`], with other thresholds, for tests and experiments.
pub fn build_with_parameters(
    dataflow: &Dataflow,
    graph: &GraphOutput,
    top_k: usize,
    mut parameters: Parameters,
) -> Communities {
    let region = dataflow.new_region(REGION_NAME);
    // The start of the contraction then takes memory for the forest, its relay and level 0 on one node.
    if region.is_on_base_group() {
        parameters.max_forest_volume = parameters.max_forest_volume.div_ceil(4);
    }
    let index = CommunityIndex::new(dataflow, graph.graph.clone(), top_k);
    let cores = cores::build(dataflow, graph, &index, parameters);
    let space = graph.graph.borrow().space();
    let contraction = contraction::build(&cores.large_residual, space, parameters);
    let residual = cores.residual.concat(&contraction.residual);
    let reports = forest::build(dataflow, &region, &residual, parameters);
    let mut reports = reports::split_reports(&reports.concat(&contraction.reports));
    let groups = contraction::expand_groups(&reports.node_groups, &contraction.child_keys, space);
    reports.groups = reports.groups.concat(&groups);
    results::build(dataflow, &cores.groups, &cores.cores, &reports, index)
}

/// Returns the error for a checkpoint `table` that an operator of this module does not write.
fn reject_table(table: u8) -> Result<(), DecodeError> {
    Err(DecodeError::new(format!(
        "the operator has no state table {table}"
    )))
}
