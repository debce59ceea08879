//! The first loop, which finds most accounts of the largest communities with a few counters each.
//!
//! A *core* is a set of accounts of one community that grows from a root of high degree, by one step
//! per iteration (a *stage*). A member has an edge to a member of an earlier stage, and counts such
//! edges as its *support*. An edge change between two members therefore changes two counters, and
//! nothing else unless a counter crosses a threshold.
//!
//! | Stage of a core | Does |
//! |---|---|
//! | 0 | Elects the root, or passes the remaining accounts to the contraction and ends the loop |
//! | 1 | Makes the root a member |
//! | 2 to `core_depth + 1` | Admits the accounts with enough support |
//!
//! Another core follows while the remaining accounts hold a significant part of all edges or
//! include a hub. If the previous core was still growing, the next one has no root and starts from
//! its neighbors. If it stayed small, the next root is drawn at random, so that isolated hubs cannot
//! take all cores. Cores need not be whole communities: the result store joins them with each other and
//! with the rest.

mod election;
mod members;
mod output;
mod rule;
mod slots;
mod stage;
mod support;
mod totals;
mod update;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Epoch, Input, Iteration, Operator, Output, Partitioner,
    StateWriter, Stream,
};

use self::output::StageEnvironment;
pub(super) use self::output::{ContactChange, ResidualChange, ResidualChanges};
use self::rule::Rule;
use self::stage::Stage;
use self::support::{SupportChanges, read_support};
use self::totals::{Coverage, StageTotals};
pub(super) use self::update::get_degree;
use self::update::{AccountUpdate, list_updates};
use super::aggregate::Aggregate;
use super::contraction::LabelChange;
use super::parameters::Parameters;
use super::{CommunityIndex, DEFAULT_GROUP};
use crate::graph::packet::Packet;
use crate::graph::{Graph, GraphChanges, GraphOutput, SharedGraph, Vertex};
use crate::state::Bitmap;

/// The streams that leave the core loop. Their records stay on their worker.
pub(super) struct CoreStreams {
    /// Adds the accounts that joined a core, and removes those that left one or ceased to be residual.
    /// The group of a removal has no meaning.
    pub labels: Stream<LabelChange>,
    /// The members of each core, on every worker, in each epoch that changed the graph.
    pub members: Stream<(u8, Aggregate)>,
    pub contacts: Stream<ContactChange>,
    /// At most one record per epoch.
    pub residual: Stream<Rc<ResidualChanges>>,
    /// The residual accounts while they are not gathered. A restore fills this set, and the reader of
    /// `residual` maintains it.
    pub distributed_indexes: Rc<RefCell<Bitmap>>,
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
    let (support_feedback, support) = scope.feedback();

    let mut builder = scope.new_operator("core stage");
    let inputs = Inputs {
        graph_changes: builder.new_input(&graph.changes.enter(&scope)),
        totals: builder.new_input(&totals_stream),
        coverage: builder.new_input(&coverages),
        updates: builder.new_input(&updates),
        support: builder.new_input(&support),
    };
    let (totals, totals_stream) = builder.new_output();
    let (coverage, coverages) = builder.new_output();
    let (updates, update_stream) = builder.new_output();
    let (support, support_stream) = builder.new_output();
    let (labels, label_stream) = builder.new_output();
    let (members, member_stream) = builder.new_output();
    let (contacts, contact_stream) = builder.new_output();
    let (residual, residual_stream) = builder.new_output();
    let (space, distributed_indexes) = (graph.graph.borrow().space(), Rc::default());
    builder.run_eagerly();
    builder.build(CoreOperator {
        inputs,
        outputs: Outputs {
            totals,
            coverage,
            updates,
            support,
            labels,
            members,
            contacts,
            residual,
        },
        graph: graph.graph.clone(),
        index: index.clone(),
        distributed_indexes: Rc::clone(&distributed_indexes),
        worker: dataflow.worker_index(),
        partitioner: dataflow.partitioner(),
        parameters,
        max_support_count: scope.part_bytes().div_ceil(size_of::<Vertex>())
            * space.get_round_scale(),
        stages: Vec::new(),
        unsent_support: BTreeMap::new(),
        residual_changes: BTreeMap::new(),
    });

    let first_coverages = graph.totals.map(|totals| Coverage::new(totals.edge_count));
    totals_feedback.connect(&totals_stream.all_reduce(StageTotals::merge));
    coverage_feedback.connect(&coverages.concat(&first_coverages.enter(&scope)));
    update_feedback.connect(&update_stream);
    support_feedback.connect(&Packet::exchange(&support_stream));
    CoreStreams {
        labels: label_stream.leave(),
        members: member_stream.leave(),
        contacts: contact_stream.leave(),
        residual: residual_stream.leave(),
        distributed_indexes,
    }
}

struct Inputs {
    graph_changes: Input<Rc<GraphChanges>>,
    totals: Input<StageTotals>,
    coverage: Input<Coverage>,
    updates: Input<AccountUpdate>,
    support: Input<Packet>,
}

struct Outputs {
    totals: Output<StageTotals>,
    coverage: Output<Coverage>,
    updates: Output<AccountUpdate>,
    support: Output<Packet>,
    labels: Output<LabelChange>,
    members: Output<(u8, Aggregate)>,
    contacts: Output<ContactChange>,
    residual: Output<Rc<ResidualChanges>>,
}

struct CoreOperator {
    inputs: Inputs,
    outputs: Outputs,
    graph: SharedGraph,
    index: CommunityIndex,
    distributed_indexes: Rc<RefCell<Bitmap>>,
    worker: usize,
    partitioner: Partitioner,
    parameters: Parameters,
    /// The number of support messages after which a stage continues in the next round.
    max_support_count: usize,
    /// The state of each iteration.
    stages: Vec<Stage>,
    /// The stages that continue in the next round.
    unsent_support: BTreeMap<Iteration, SupportChanges>,
    /// The changes of the epochs that are in the loop.
    residual_changes: BTreeMap<Epoch, ResidualChanges>,
}

impl CoreOperator {
    fn get_stage(&mut self, iteration: Iteration) -> &mut Stage {
        let stages_per_core = self.parameters.core_depth + 2;
        for counter in self.stages.len() as u32..=iteration.counter() as u32 {
            let core = (counter / stages_per_core) as u8;
            self.stages
                .push(Stage::new(core, Rule::new(counter % stages_per_core)));
        }
        &mut self.stages[iteration.counter() as usize]
    }

    fn receive_input(&mut self, context: &Context, graph: &Graph) {
        self.get_stage(context.iteration());
        let (inputs, stage) = (
            &self.inputs,
            &mut self.stages[context.iteration().counter() as usize],
        );
        let updates = match inputs.graph_changes.take(context).pop() {
            Some(changes) => list_updates(&changes, graph, context.epoch()),
            None => inputs.updates.take(context),
        };
        if !updates.is_empty() {
            stage.input.updates = updates;
        }
        if let Some(coverage) = inputs.coverage.take(context).pop() {
            stage.input.coverage = coverage;
        }
        if let Some(totals) = inputs.totals.take(context).pop() {
            stage.input.totals = totals;
        }
        let [losses, gains] = read_support(&inputs.support.take(context));
        stage.receive_support(&gains, 1);
        stage.receive_support(&losses, -1);
    }

    /// Runs the stage of `context`, and sends all of its output but the support.
    fn run_stage(&mut self, context: &Context, graph: &Graph) -> SupportChanges {
        let (epoch, iteration) = (context.epoch(), context.iteration());
        let environment = StageEnvironment {
            graph,
            changes: graph.changes(epoch).map(Rc::as_ref),
            epoch,
            worker: self.worker,
            partitioner: self.partitioner,
            parameters: self.parameters,
        };
        let stage = &mut self.stages[iteration.counter() as usize];
        let mut progress = self.index.progress.borrow_mut();
        if iteration.counter() > 0 {
            progress.record_core_stage(
                epoch,
                stage.get_previous_core(),
                stage.input.totals.members,
            );
        }
        let (output, outputs) = (stage.run(&environment), &self.outputs);
        let mut residual = self.residual_changes.remove(&epoch).unwrap_or_default();
        residual.merge(output.residual);
        if output.totals.is_some() {
            self.residual_changes.insert(epoch, residual);
        } else {
            progress.record_last_stage(epoch);
            for change in residual
                .accounts
                .iter()
                .filter(|change| change.contacts[1].is_none())
            {
                let vertex = graph.vertex(change.index);
                outputs
                    .labels
                    .send(LabelChange::new(vertex, DEFAULT_GROUP, false, false));
            }
            if !residual.accounts.is_empty() {
                outputs.residual.send(Rc::new(residual));
            }
        }
        outputs.totals.buffer().extend(output.totals);
        outputs.coverage.buffer().extend(output.coverage);
        outputs.updates.send_all(output.updates);
        outputs.labels.send_all(output.labels);
        outputs.members.buffer().extend(output.finished_core);
        outputs.contacts.send_all(output.contacts);
        output.support
    }
}

impl Operator for CoreOperator {
    fn run(&mut self, context: &mut Context) {
        let (graph, iteration) = (self.graph.clone(), context.iteration());
        let graph = &*graph.borrow();
        self.receive_input(context, graph);
        if !context.is_complete() {
            return;
        }
        let mut support = (self.unsent_support.remove(&iteration))
            .unwrap_or_else(|| self.run_stage(context, graph));
        let packets = support.take_packets(graph, context.epoch(), self.max_support_count);
        self.outputs.support.send_all(packets);
        if !support.is_empty() {
            self.unsent_support.insert(iteration, support);
            context.resume_next_round();
        }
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
        self.get_stage(iteration).restore(table, key, value)
    }

    fn finish_restore(&mut self, epoch: Epoch) {
        let mut distributed_indexes = self.distributed_indexes.borrow_mut();
        for stage in &mut self.stages {
            stage.finish_restore(&self.graph.borrow(), epoch, &self.parameters);
            for index in stage.iterate_distributed_indexes() {
                distributed_indexes.insert(index);
            }
        }
    }
}
