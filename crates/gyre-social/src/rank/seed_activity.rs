//! The operator that tells the planner which seeds an epoch announces or changes.

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Epoch, Input, InputKind, Iteration, Operator, Output,
    StateWriter, Stream, codec,
};
use gyre_model::RankSettings;
use serde::{Deserialize, Serialize};

use super::seed_hint::{MAX_CHANGE_COUNT, SeedChange, SeedHint};
use super::unlimited_units::UnlimitedUnitsDetector;
use crate::graph::{Direction, Graph, GraphChanges, GraphOutput};

/// What one epoch does to the seeds of some workers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SeedActivity {
    /// The hints whose changes would move any mass, in ascending order.
    pub hints: Vec<SeedHint>,
    /// The first [`MAX_CHANGE_COUNT`] effective changes.
    pub changes: Vec<SeedChange>,
    /// Whether the epoch's stored summary has the pinned `units_per_seed`, although that exceeds the limit.
    pub is_unlimited: bool,
}

impl SeedActivity {
    pub fn merge(&mut self, other: Self) {
        self.hints.extend(other.hints);
        self.hints.sort_unstable();
        self.hints.dedup();
        self.changes.extend(other.changes);
        self.changes.truncate(MAX_CHANGE_COUNT);
        self.is_unlimited |= other.is_unlimited;
    }
}

/// Returns one record on each worker whose accounts have any activity in an epoch. An epoch without
/// activity has a record if it may change `units_per_seed` although the graph stays the same.
pub(super) fn build(
    dataflow: &Dataflow,
    graph: &GraphOutput,
    settings: RankSettings,
    resumed_epoch: Option<Epoch>,
) -> Stream<SeedActivity> {
    let hints = (dataflow.input())
        .flat_map(|batch| {
            (batch.kind == InputKind::Hint).then(|| SeedHint::decode(&batch.payload))?
        })
        .broadcast();
    let mut builder = dataflow.root().new_operator("rank.seed_activity");
    let (hints, graph_changes) = (builder.new_input(&hints), builder.new_input(&graph.changes));
    let (output, activities) = builder.new_output();
    let detector = UnlimitedUnitsDetector::new(dataflow, &mut builder, &graph.totals, settings);
    if let Some(epoch) = resumed_epoch {
        builder.run_in_epoch(epoch);
    }
    builder.build(FindActivity {
        hints,
        graph_changes,
        output,
        graph: graph.graph.clone(),
        resumed_epoch,
        detector,
    });
    activities
}

struct FindActivity {
    hints: Input<SeedHint>,
    graph_changes: Input<Rc<GraphChanges>>,
    output: Output<SeedActivity>,
    graph: Rc<RefCell<Graph>>,
    /// The epoch whose stored seed scale the job adopts.
    resumed_epoch: Option<Epoch>,
    detector: Option<UnlimitedUnitsDetector>,
}

impl Operator for FindActivity {
    fn run(&mut self, context: &mut Context) {
        let (graph, epoch) = (&*self.graph.borrow(), context.epoch());
        let mut hints = self.hints.take(context);
        hints.retain(|hint| moves_mass(hint, graph, epoch));
        let mut changes = Vec::new();
        for it in self.graph_changes.take(context) {
            for (indexes, is_seed) in [(&it.added_seeds, true), (&it.removed_seeds, false)] {
                let indexes = indexes.iter().take(MAX_CHANGE_COUNT);
                changes.extend(indexes.map(|&index| (graph.account_id(index), is_seed)));
            }
        }
        let needs_plan = (self.detector.as_mut()).is_some_and(|it| it.update_state(context))
            || self.resumed_epoch == Some(epoch);
        if needs_plan || !hints.is_empty() || !changes.is_empty() {
            let mut activity = SeedActivity::default();
            activity.merge(SeedActivity {
                hints,
                changes,
                is_unlimited: (self.detector.as_ref()).is_some_and(|it| it.state.is_unlimited),
            });
            self.output.send(activity);
        }
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        if let Some(detector) = &self.detector {
            writer.table(0).set_sole_record(&detector.state);
        }
    }

    fn restore(&mut self, _: Iteration, _: u8, _: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        if let Some(detector) = &mut self.detector {
            detector.state = codec::decode(value)?;
        }
        Ok(())
    }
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
