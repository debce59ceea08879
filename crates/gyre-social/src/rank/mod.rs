//! Personalized PageRank in exact integer arithmetic, maintained incrementally.
//!
//! Each account has one mass per iteration. When its mass or its out-degree changes, its share may
//! change, and the difference goes to its out-neighbors at the next iteration. Most differences
//! vanish in the rounding of the next share, so a change reaches few accounts.

mod changes;
mod history;
mod hubs;
mod mass_records;
mod masses;
mod propagate;
mod provisional;
mod results;
mod share;
mod step;
mod top;
mod units;

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::{Dataflow, Stream};
use gyre_model::RankSettings;

pub use provisional::{Estimate, Estimates};
pub use results::{RankResults, RankSummary};
pub use top::RankedAccount;
pub use units::ResumedUnits;

use crate::graph::GraphOutput;

/// The ranks of one worker, and the streams that the summary needs.
pub struct RankOutput {
    /// The ranks of this worker's accounts.
    pub results: Rc<RefCell<RankResults>>,
    /// The new `units_per_seed`, on every worker, in each epoch that changes the graph.
    pub units_per_seed: Stream<u64>,
    /// The summary of all ranks, on worker 0, in each epoch that changes the graph.
    pub summary: Stream<RankSummary>,
}

/// Builds the rank loop over `graph`. The summary lists the `top_k` highest ranks.
pub fn build(
    dataflow: &Dataflow,
    graph: &GraphOutput,
    settings: RankSettings,
    resumed_units: Option<ResumedUnits>,
    top_k: usize,
) -> RankOutput {
    let results = Rc::new(RefCell::new(RankResults::new(top_k)));
    let units = units::build(&graph.totals, settings, resumed_units);
    let summaries = propagate::build(dataflow, &graph.graph, &results, &units, settings);
    RankOutput {
        results,
        units_per_seed: units.map(|units| units.current),
        summary: summaries.gather(RankSummary::merge),
    }
}
