//! The operator that tells the planner which seeds an epoch announces or changes.

use gyre_dataflow::{Context, Dataflow, Epoch, Stream};
use serde::{Deserialize, Serialize};

use super::seed_hint::{MAX_CHANGE_COUNT, SeedChange, SeedHint};
use crate::graph::{Direction, Graph, GraphOutput};

/// What one epoch does to the seeds of some workers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct SeedActivity {
    /// The hints whose changes would move any mass, in ascending order.
    pub hints: Vec<SeedHint>,
    /// The first [`MAX_CHANGE_COUNT`] effective changes.
    pub changes: Vec<SeedChange>,
}

impl SeedActivity {
    pub fn merge(&mut self, other: Self) {
        self.hints.extend(other.hints);
        self.hints.sort_unstable();
        self.hints.dedup();
        self.changes.extend(other.changes);
        self.changes.truncate(MAX_CHANGE_COUNT);
    }
}

/// Returns one record on each worker whose accounts have any activity in an epoch.
pub(super) fn build(dataflow: &Dataflow, graph: &GraphOutput) -> Stream<SeedActivity> {
    let hints = (dataflow.input())
        .flat_map(|batch| SeedHint::decode(&batch.payload))
        .broadcast();
    let mut builder = dataflow.root().new_operator("rank.seed_activity");
    let (hints, graph_changes) = (builder.new_input(&hints), builder.new_input(&graph.changes));
    let (output, activities) = builder.new_output();
    let graph = graph.graph.clone();
    builder.build(move |context: &mut Context| {
        let (graph, epoch) = (&*graph.borrow(), context.epoch());
        let mut hints = hints.take(context);
        hints.retain(|hint| moves_mass(hint, graph, epoch));
        let mut changes = Vec::new();
        for it in graph_changes.take(context) {
            for (indexes, is_seed) in [(&it.added_seeds, true), (&it.removed_seeds, false)] {
                let indexes = indexes.iter().take(MAX_CHANGE_COUNT);
                changes.extend(indexes.map(|&index| (graph.account_id(index), is_seed)));
            }
        }
        if !hints.is_empty() || !changes.is_empty() {
            let mut activity = SeedActivity::default();
            activity.merge(SeedActivity { hints, changes });
            output.send(activity);
        }
    });
    activities
}

/// Returns whether `hint` changes a local account that has out-edges at the end of `epoch`.
fn moves_mass(hint: &SeedHint, graph: &Graph, epoch: Epoch) -> bool {
    let seeds = graph.seeds(epoch);
    hint.changes.iter().any(|&(account, is_seed)| {
        graph.find_index(account).is_some_and(|index| {
            graph.degree(Direction::Out, index, epoch) > 0 && seeds.contains(&index) != is_seed
        })
    })
}
