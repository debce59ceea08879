//! Personalized PageRank in exact integer arithmetic, maintained incrementally.
//!
//! Each account has one mass per iteration. When its mass or its out-degree changes, its share may
//! change, and the difference goes to its out-neighbors at the next iteration. Most differences
//! vanish in the rounding of the next share, so a change reaches few accounts.
//!
//! ```text
//! base group:   graph ─► delta ─┐                    ┌─► sum ─► summary, queries
//! rank region:                  └─► edit ─► propagate ┘
//! ```

#[cfg(target_arch = "x86_64")]
mod avx512;
mod change_sums;
mod changes;
mod chunk;
mod chunk_passes;
mod column;
mod delta;
mod differences;
mod early_changes;
mod edit;
mod first_messages;
mod history;
mod mass_block;
mod masses;
mod message_writer;
mod messages;
mod narrow_array;
mod part_writer;
mod placement;
mod plan;
pub(crate) mod processor;
mod propagate;
mod provisional;
mod rank_snapshot;
mod replica;
mod results;
mod seed_activity;
mod seed_hint;
mod shadow_ranks;
mod share;
mod sources;
mod spare_columns;
mod step;
mod sum;
mod top;
mod units;
mod unlimited_units;

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::{Dataflow, Route, Stream};
use gyre_model::RankSettings;

pub use provisional::{Estimate, Estimates};
pub use results::{RankResults, RankSummary};
pub use seed_hint::SeedHint;
pub use top::RankedAccount;
pub use units::ResumedScale;

use self::placement::Placement;
use self::seed_activity::SeedActivity;
use crate::graph::GraphOutput;

/// The region of the loop. Its groups must not be wider than the base group.
pub const REGION_NAME: &str = "rank";

/// The ranks of one worker, and the streams that the summary needs.
pub struct RankOutput {
    /// The ranks of this worker's accounts.
    pub results: Rc<RefCell<RankResults>>,
    /// The new `units_per_seed`, on every worker, in each epoch that runs the loop.
    pub units_per_seed: Stream<u64>,
    /// The summary of all ranks, on worker 0, in each epoch that runs the loop.
    pub summary: Stream<RankSummary>,
    /// The summary of this worker's ranks, once `results` has applied an epoch that changes them.
    pub local_summary: Stream<RankSummary>,
}

/// Estimates the work of each iteration in a stream.
///
/// An edit changes every iteration in proportion to its mass, and the change decays like the mass. Iteration
/// `i` therefore has `i * damping^i` messages. Its rounds and its visits of edited accounts are constant.
fn estimate_costs(settings: RankSettings) -> Vec<u64> {
    let masses = std::iter::successors(Some(1_u64 << 32), |mass| {
        Some(mass * u64::from(settings.damping_percent) / 100)
    });
    let message_counts = Vec::from_iter(
        (0..=settings.iterations.into())
            .zip(masses)
            .map(|(iteration, mass): (u64, u64)| iteration * mass),
    );
    let constant_cost = message_counts.iter().sum::<u64>() / message_counts.len() as u64 / 3;
    Vec::from_iter(message_counts.iter().map(|count| count + constant_cost))
}

/// Builds the rank loop over `graph`. The summary lists the `top_k` highest ranks.
pub fn build(
    dataflow: &Dataflow,
    graph: &GraphOutput,
    settings: RankSettings,
    resumed_scale: Option<ResumedScale>,
    top_k: usize,
) -> RankOutput {
    let resumed_epoch = resumed_scale.map(|resumed| resumed.last_epoch);
    let local_activity = seed_activity::build(dataflow, graph, settings, resumed_epoch);
    let activity = local_activity.all_reduce(SeedActivity::merge);
    let results = Rc::new(RefCell::new(RankResults::new(top_k, settings.iterations)));
    let plans = units::build(
        &graph.totals,
        &activity,
        settings,
        resumed_scale,
        results.clone(),
    );
    let trigger = graph.changes.map(drop).concat(&local_activity.map(drop));
    let region = dataflow.new_region(REGION_NAME);
    let placement = Placement::new(dataflow, &region);
    let rank_loop = region.new_pipelined_loop("rank", &estimate_costs(settings), &trigger);
    let rank_worker = placement.get_rank_worker(dataflow.worker_index());
    let deltas = delta::build(&graph.graph, &plans, placement, !region.is_on_base_group())
        .link_to(&region, Route::nested(move |_| rank_worker));
    let edited = edit::build(&graph.graph, &deltas);
    let spare_columns = spare_columns::build(&deltas, &edited.0, rank_loop.iterations().count());
    let first_messages = (region.is_on_base_group() && settings.iterations > 0).then(|| {
        first_messages::build(graph, &plans, &activity, settings)
            .link_to(&region, Route::nested(move |_| rank_worker))
    });
    let reports = propagate::build(
        &region,
        &rank_loop,
        edited,
        first_messages,
        spare_columns,
        placement,
        settings,
    );
    let summaries = sum::build(dataflow, &graph.graph, &plans, &reports, &results);
    RankOutput {
        results,
        units_per_seed: plans.map(|plan| plan.units.current),
        summary: summaries.gather(RankSummary::merge),
        local_summary: summaries,
    }
}
