//! The first loop, which finds most accounts of the largest communities with a few counters each.
//!
//! A *core* is a set of accounts of one community that grows from a root of high degree, by one step
//! per iteration (a *stage*). A member has an edge to a member of an earlier stage, and counts such
//! edges as its *support*. An edge change between two members therefore changes two counters, and
//! nothing else unless a counter crosses a threshold.
//!
//! | Stage of a core | Does |
//! |---|---|
//! | 0 | Elects the root, or passes the remaining accounts to the forest and ends the loop |
//! | 1 | Makes the root a member |
//! | 2 to `core_depth + 1` | Admits the accounts with enough support |
//!
//! Another core follows while the remaining accounts hold a significant part of all edges or
//! include a hub. If the previous core was still growing, the next one has no root and starts from
//! its neighbors. If it stayed small, the next root is drawn at random, so that isolated hubs cannot
//! take all cores. Cores need not be whole communities: the forest joins them with each other and
//! with the rest.

mod election;
mod members;
mod output;
mod rule;
mod slots;
mod stage;
mod totals;
mod update;

use std::rc::Rc;

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Epoch, Input, Iteration, Operator, Output, Partitioner,
    StateWriter, Stream,
};

use self::output::{StageEnvironment, StageOutput};
use self::rule::Rule;
use self::stage::{Stage, StageInput};
use self::totals::{Coverage, StageTotals};
use self::update::{AccountUpdate, list_updates};
use super::aggregate::Aggregate;
use super::change::Change;
use super::parameters::Parameters;
use super::residual::ResidualUpdate;
use super::{ClusterId, CommunityIndex, Group};
use crate::graph::{Graph, GraphChanges, GraphOutput, GraphTotals, SharedGraph, Vertex};

/// The streams that leave the core loop.
pub(super) struct CoreStreams {
    /// Changes to the members of the cores, by account id, on the account's worker.
    pub groups: Stream<Change<Group>>,
    /// The members of each core, on every worker, in each epoch that changed the graph.
    pub cores: Stream<(ClusterId, Aggregate)>,
    /// Changes to the graph of the remaining accounts and the cores.
    pub residual: Stream<ResidualUpdate>,
    /// Carries the remaining accounts instead while they are too many for the forest.
    pub large_residual: Stream<ResidualUpdate>,
}

/// Builds the core loop over the accounts of `graph`.
pub(super) fn build(
    dataflow: &Dataflow,
    graph: &GraphOutput,
    index: &CommunityIndex,
    parameters: Parameters,
) -> CoreStreams {
    let scope = dataflow.root().new_loop("community cores");
    let (totals_feedback, totals_stream) = scope.feedback();
    let (coverage_feedback, coverages) = scope.feedback();
    let (update_feedback, updates) = scope.feedback();
    let (gain_feedback, gains) = scope.feedback();
    let (loss_feedback, losses) = scope.feedback();

    let mut builder = scope.new_operator("core stage");
    let inputs = Inputs {
        graph_changes: builder.new_input(&graph.changes.enter(&scope)),
        graph_totals: builder.new_input(&graph.totals.enter(&scope)),
        totals: builder.new_input(&totals_stream),
        coverage: builder.new_input(&coverages),
        updates: builder.new_input(&updates),
        gained_support: builder.new_input(&gains),
        lost_support: builder.new_input(&losses),
    };
    let (totals, totals_stream) = builder.new_output();
    let (coverage, coverages) = builder.new_output();
    let (updates, update_stream) = builder.new_output();
    let (gained_support, gains) = builder.new_output();
    let (lost_support, losses) = builder.new_output();
    let (groups, group_stream) = builder.new_output();
    let (cores, core_stream) = builder.new_output();
    let (residual, residual_stream) = builder.new_output();
    let (large_residual, large_residual_stream) = builder.new_output();
    builder.build(CoreOperator {
        inputs,
        outputs: Outputs {
            totals,
            coverage,
            updates,
            gained_support,
            lost_support,
            groups,
            cores,
            residual,
            large_residual,
        },
        graph: graph.graph.clone(),
        index: index.clone(),
        worker: dataflow.worker_index(),
        partitioner: dataflow.partitioner(),
        parameters,
        stages: Vec::new(),
    });

    let space = graph.graph.borrow().space();
    totals_feedback.connect(&totals_stream.all_reduce(StageTotals::merge));
    coverage_feedback.connect(&coverages);
    update_feedback.connect(&update_stream);
    gain_feedback.connect(&gains.send_to(move |&vertex| space.worker(vertex)));
    loss_feedback.connect(&losses.send_to(move |&vertex| space.worker(vertex)));
    CoreStreams {
        groups: group_stream.leave(),
        cores: core_stream.leave(),
        residual: residual_stream.leave(),
        large_residual: large_residual_stream.leave(),
    }
}

struct Inputs {
    graph_changes: Input<Rc<GraphChanges>>,
    /// Starts the loop on every worker if any worker has changes.
    graph_totals: Input<GraphTotals>,
    totals: Input<StageTotals>,
    coverage: Input<Coverage>,
    updates: Input<AccountUpdate>,
    gained_support: Input<Vertex>,
    lost_support: Input<Vertex>,
}

struct Outputs {
    totals: Output<StageTotals>,
    coverage: Output<Coverage>,
    updates: Output<AccountUpdate>,
    gained_support: Output<Vertex>,
    lost_support: Output<Vertex>,
    groups: Output<Change<Group>>,
    cores: Output<(ClusterId, Aggregate)>,
    residual: Output<ResidualUpdate>,
    large_residual: Output<ResidualUpdate>,
}

struct CoreOperator {
    inputs: Inputs,
    outputs: Outputs,
    graph: SharedGraph,
    index: CommunityIndex,
    worker: usize,
    partitioner: Partitioner,
    parameters: Parameters,
    /// The state of each iteration.
    stages: Vec<Stage>,
}

impl CoreOperator {
    fn get_stage(&mut self, iteration: Iteration) -> &mut Stage {
        let stages_per_core = self.parameters.core_depth + 2;
        for counter in self.stages.len() as u32..=iteration.counter() {
            let core = (counter / stages_per_core) as u8;
            self.stages
                .push(Stage::new(core, Rule::new(counter % stages_per_core)));
        }
        &mut self.stages[iteration.counter() as usize]
    }

    fn take_input(&self, context: &Context, graph: &Graph) -> StageInput {
        let inputs = &self.inputs;
        let mut updates = inputs.updates.take(context);
        let mut coverage = inputs.coverage.take(context).pop().unwrap_or_default();
        for totals in inputs.graph_totals.take(context) {
            coverage.total_volume = 2 * totals.edge_count;
        }
        if let Some(changes) = inputs.graph_changes.take(context).pop() {
            updates = list_updates(&changes, graph, context.epoch());
        }
        // Only the first stage has no totals.
        StageInput {
            totals: inputs.totals.take(context).pop().unwrap_or_default(),
            coverage,
            updates,
            gained_support: inputs.gained_support.take(context),
            lost_support: inputs.lost_support.take(context),
        }
    }

    fn send_output(&self, output: StageOutput) {
        let outputs = &self.outputs;
        if let Some((totals, coverage)) = output.totals {
            outputs.totals.send(totals);
            outputs.coverage.send(coverage);
        }
        outputs.updates.send_all(output.updates);
        outputs.gained_support.send_all(output.gained_support);
        outputs.lost_support.send_all(output.lost_support);
        outputs.groups.send_all(output.groups);
        outputs.cores.buffer().extend(output.finished_core);
        if !output.residual.is_empty() {
            outputs.residual.send(output.residual);
        }
        if !output.large_residual.is_empty() {
            outputs.large_residual.send(output.large_residual);
        }
    }
}

impl Operator for CoreOperator {
    fn run(&mut self, context: &mut Context) {
        let (epoch, iteration) = (context.epoch(), context.iteration());
        let graph = self.graph.clone();
        let graph = graph.borrow();
        let environment = StageEnvironment {
            graph: &graph,
            changes: graph.changes(epoch).map(Rc::as_ref),
            epoch,
            worker: self.worker,

            partitioner: self.partitioner,
            parameters: self.parameters,
        };
        let input = self.take_input(context, environment.graph);
        if iteration.counter() > 0 {
            let core = ClusterId::for_core(self.get_stage(iteration).get_previous_core());
            let mut progress = self.index.progress.borrow_mut();
            progress.record_core_stage(epoch, core, input.totals.members);
        }
        let output = self.get_stage(iteration).run(input, &environment);
        if output.totals.is_none() {
            self.index.progress.borrow_mut().record_last_stage(epoch);
        }
        self.send_output(output);
    }

    fn checkpoint(&mut self, iteration: Iteration, writer: &mut StateWriter<'_>) {
        self.get_stage(iteration).checkpoint(writer);
    }

    fn restore(
        &mut self,
        iteration: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        let index_count = self.graph.borrow().index_count();
        self.get_stage(iteration)
            .restore(table, key, value, index_count)
    }

    fn finish_restore(&mut self, epoch: Epoch) {
        for stage in &mut self.stages {
            stage.finish_restore(&self.graph.borrow(), epoch, &self.parameters);
        }
    }
}
