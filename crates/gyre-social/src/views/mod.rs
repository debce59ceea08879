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
mod memory_bound;
mod query;
mod sorted_run;
mod store;
mod summary;
mod versioned_map;

use gyre_dataflow::{Dataflow, Stream};
use gyre_model::{ViewCatalog, ViewSummary, fnv1a_64};

pub use self::memory_bound::estimate_max_growth_bytes;
pub(crate) use self::query::ViewHandler;
pub use self::query::ViewReader;
use crate::graph::GraphOutput;
use crate::rank::RankOutput;
use crate::trending::MentionHorizon;

/// Identifies a view, and selects its owner.
type ViewId = u64;

/// Returns the id of the view `name`. The views of a catalog must have distinct ids.
pub fn get_view_id(name: &str) -> u64 {
    fnv1a_64(name.as_bytes())
}

/// The outputs of the views on one worker.
pub(crate) struct Views {
    /// On worker 0, one record in each epoch that may have changed it.
    pub summary: Stream<Vec<ViewSummary>>,
    pub handler: ViewHandler,
}

/// Adds the operators of the views that the input defines to `dataflow`.
pub(crate) fn build(
    dataflow: &Dataflow,
    graph: &GraphOutput,
    rank: &RankOutput,
    horizon: &MentionHorizon,
) -> Views {
    let catalogs = (dataflow.input())
        .flat_map(|batch| ViewCatalog::from_payload(&batch.payload))
        .broadcast();
    let matches = matches::build(&catalogs, graph, rank, horizon);
    let members = members::build(&matches, &graph.graph);
    let (assignments, totals) = groups::build(&members.updates, &matches.redefinitions);
    Views {
        summary: summary::build(&matches.redefinitions, &members.overflows, &totals),
        handler: ViewHandler(store::build(&assignments, &rank.summary.map(drop))),
    }
}
