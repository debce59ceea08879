//! The sizes of the whole graph.

use std::rc::Rc;

use gyre_dataflow::Stream;
use serde::{Deserialize, Serialize};

use super::{Direction, GraphChanges};
use crate::state::scan;

/// The sizes of the whole graph at the end of an epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GraphTotals {
    /// The number of directed edges.
    pub edge_count: u64,
    /// The number of seeds.
    pub seed_count: u64,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Differences {
    edge_count: i64,
    seed_count: i64,
}

/// Returns the totals on every worker, in each epoch in which any worker has `changes`.
pub(super) fn build(changes: &Stream<Rc<GraphChanges>>) -> Stream<GraphTotals> {
    let differences = changes.map(|changes| Differences {
        edge_count: (changes.edges(Direction::Out).iter())
            .map(|change| i64::from(change.degree()) - i64::from(change.previous_degree))
            .sum(),
        seed_count: changes.added_seeds.len() as i64 - changes.removed_seeds.len() as i64,
    });
    let differences = differences.all_reduce(|sum, other| {
        sum.edge_count += other.edge_count;
        sum.seed_count += other.seed_count;
    });
    scan(
        &differences,
        "graph.totals",
        |totals: &mut GraphTotals, differences| {
            totals.edge_count = totals.edge_count.strict_add_signed(differences.edge_count);
            totals.seed_count = totals.seed_count.strict_add_signed(differences.seed_count);
            *totals
        },
    )
}
