//! Views: the connected groups among the accounts that match a condition.
//!
//! A view's accounts have a bounded sum of degrees, so one worker, its *owner*, holds the edges between them.
//!
//! | Step | Partitioned by | State |
//! |---|---|---|
//! | `matches` | account | the views that each account matches |
//! | `members` | account | each view's sum of degrees, and the accounts that its owner has |
//! | `groups` | view | the edges between those accounts, and their components |
//! | `store` | view | the groups and their members, with history |
//! | `summary` | worker 0 | each view's totals |
//!
//! Without a view, no step sends a record. See `journal/views.md`.

mod evaluation;
mod groups;
mod matches;
mod members;
mod query;
mod store;
mod summary;
mod versioned_map;

use gyre_dataflow::{Dataflow, Stream};
use gyre_model::{SummaryContent, ViewCatalog, ViewRule, ViewSummary, fnv1a_64};

pub(crate) use self::query::ViewHandler;
pub use self::query::ViewReader;
use crate::graph::GraphOutput;
use crate::rank::RankOutput;

/// The peak memory of an epoch in which all members arrive, with its checkpoint.
const BYTES_PER_MEMBER: u64 = 1000;
const BYTES_PER_GROUP: u64 = 1400;
const BYTES_PER_EDGE_END: u64 = 40;

/// Identifies a view, and selects its owner.
type ViewId = u64;

/// Returns the id of the view `name`. The views of a catalog must have distinct ids.
pub fn get_view_id(name: &str) -> u64 {
    fnv1a_64(name.as_bytes())
}

/// Returns the most memory that the owner of a view with `rule` needs for one epoch of `graph`.
pub fn estimate_peak_bytes(rule: &ViewRule, graph: &SummaryContent) -> u64 {
    let member_count = rule.max_degree_sum.min(graph.account_count);
    let degree_sum = rule.max_degree_sum.min(2 * graph.edge_count);
    member_count * BYTES_PER_MEMBER
        + member_count / rule.min_size * BYTES_PER_GROUP
        + degree_sum * BYTES_PER_EDGE_END
}

/// The outputs of the views on one worker.
pub(crate) struct Views {
    /// On worker 0, one record in each epoch that may have changed it.
    pub summary: Stream<Vec<ViewSummary>>,
    pub handler: ViewHandler,
}

/// Adds the operators of the views that the input defines to `dataflow`.
pub(crate) fn build(dataflow: &Dataflow, graph: &GraphOutput, rank: &RankOutput) -> Views {
    let catalogs = (dataflow.input())
        .flat_map(|batch| ViewCatalog::from_payload(&batch.payload))
        .broadcast();
    let matches = matches::build(&catalogs, graph, rank);
    let members = members::build(&matches, &graph.graph);
    let (assignments, totals) = groups::build(&members.updates, &matches.redefinitions);
    Views {
        summary: summary::build(&matches.redefinitions, &members.overflows, &totals),
        handler: ViewHandler(store::build(&assignments, &rank.summary.map(drop))),
    }
}
