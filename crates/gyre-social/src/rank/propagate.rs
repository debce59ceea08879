//! The operator inside the rank loop.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use gyre_dataflow::{
    BoundedLoop, Context, DecodeError, Epoch, Input, Iteration, Operator, Output, Route, Scope,
    StateWriter, Stream,
};
use gyre_model::RankSettings;

use super::change_sums::ChangeSums;
use super::changes::{Change, ChangeEncoder};
use super::column::Columns;
use super::delta::SeedMass;
use super::edit::{EdgeStore, SharedRankGraph};
use super::masses::MassCell;
use super::message_writer::MessageWriter;
use super::messages::{MassReport, MessageBatch};
use super::part_writer::Part;
use super::placement::Placement;
use super::plan::{MassSet, Slot};
use super::replica::ReplicaSources;
use super::share::Damping;
use super::sources::{EpochEdits, GraphSources, Sources};
use super::spare_columns::SpareColumns;
use super::step::{Step, StepBuffers};

/// A group of its own reports its mass changes once in this many of its iterations, because each
/// report costs a packet per base worker.
const REPORT_INTERVAL: usize = 4;

/// An iteration [prepares the slack](Step::prepare_slack) of an account for this many bytes of input.
/// In the first epoch, it prepares all.
const BYTES_PER_PREPARED_ACCOUNT: usize = 2;

/// Builds the body of `rank_loop` in `region`, and returns the changes of all masses.
pub(super) fn build(
    region: &Scope,
    rank_loop: &BoundedLoop,
    (graph, seed_masses): (SharedRankGraph, Stream<SeedMass>),
    first_messages: Option<Stream<MessageBatch>>,
    spare_columns: SpareColumns,
    placement: Placement,
    settings: RankSettings,
) -> Stream<MassReport> {
    let (feedback, received_batches) = rank_loop.feedback();
    let mut builder = rank_loop.new_operator("rank.propagate");
    let (batch_output, batches) = builder.new_output();
    let (report_output, reports) = builder.new_output();

    let report_interval = if region.is_on_base_group() {
        1
    } else {
        REPORT_INTERVAL
    };
    let next_iterations = rank_loop.iterations().skip(1).chain([u32::MAX]);
    let create_stage = |(position, (iteration, next_iteration)): (usize, (u32, u32))| {
        // The epoch waits for the report of the last iteration, which therefore holds no other.
        let is_reported =
            (position + 1) % report_interval == 0 || next_iteration >= settings.iterations;
        let stage = Stage {
            is_reported,
            ..Stage::default()
        };
        (iteration, stage)
    };
    builder.run_eagerly();
    let operator = Propagate {
        settings,
        graph,
        worker: region.worker_index(),
        seed_masses: builder.new_input(&rank_loop.enter(&seed_masses)),
        batches: builder.new_input(&received_batches),
        first_messages: first_messages.map(|stream| builder.new_input(&rank_loop.enter(&stream))),
        local_batches: BTreeMap::new(),
        batch_output,
        report_output,
        stages: (rank_loop.iterations().zip(next_iterations).enumerate())
            .map(create_stage)
            .collect(),
        min_large_bytes: region.part_bytes().div_ceil(8),
        unsent_reports: BTreeMap::new(),
        spare_columns,
        spare_sums: Vec::new(),
        buffers: Box::default(),
        writer: MessageWriter::new(placement, region.part_bytes().div_ceil(2)),
    };
    builder.build(operator);

    feedback.connect(&batches, Route::to(|batch: &MessageBatch| batch.worker));
    let (sums, is_on_base_group) = (RefCell::default(), region.is_on_base_group());
    reports
        .leave()
        .flat_map(move |report| match is_on_base_group {
            true => vec![report],
            false => split_report(&report, placement, &mut sums.borrow_mut()),
        })
}

/// Turns a `report` by rank index, which names a rank worker, into one for each of its base workers.
fn split_report(
    report: &MassReport,
    placement: Placement,
    sums: &mut ChangeSums,
) -> Vec<MassReport> {
    let base_workers = placement.list_base_workers(report.base_worker);
    let mut encoders = vec![ChangeEncoder::default(); base_workers.len()];
    let mut slices = vec![Vec::new(); encoders.len()];
    sums.add_lists(&report.lists);
    sums.drain(&mut |changes| {
        for &Change { index, difference } in changes {
            let (position, index) = placement.split_index(index);
            slices[position].push(Change { index, difference });
        }
        for (encoder, slice) in encoders.iter_mut().zip(&mut slices) {
            encoder.extend_from_slice(slice);
            slice.clear();
        }
    });
    let create_report = |(base_worker, encoder): (usize, &mut ChangeEncoder)| MassReport {
        base_worker,
        lists: vec![encoder.take_list()],
        iterations: report.iterations.clone(),
        shadow_slot: report.shadow_slot,
    };
    base_workers.zip(&mut encoders).map(create_report).collect()
}

/// The state of one iteration.
#[derive(Default)]
struct Stage {
    masses: Columns<MassCell>,
    /// Whether a report follows the iteration in every epoch.
    is_reported: bool,
    /// By slot.
    inputs: [StageInput; 2],
    /// The output of the current epoch that later rounds send.
    unsent_parts: VecDeque<Part>,
}

/// What one set of masses has received in the current epoch.
#[derive(Default)]
struct StageInput {
    seed_masses: BTreeMap<u32, u64>,
    /// The concatenated lists, so that the log and the report share one allocation.
    list: Vec<u8>,
    /// Replaces `list` in a large iteration.
    sums: Option<ChangeSums>,
}

struct Propagate {
    settings: RankSettings,
    graph: SharedRankGraph,
    worker: usize,
    seed_masses: Input<SeedMass>,
    batches: Input<MessageBatch>,
    /// The input of iteration 1, if it is [computed locally](super::first_messages). It arrives at iteration 0.
    first_messages: Option<Input<MessageBatch>>,
    /// The records of `first_messages`, until iteration 1 takes them.
    local_batches: BTreeMap<Epoch, MessageBatch>,
    batch_output: Output<MessageBatch>,
    report_output: Output<MassReport>,
    /// The iterations of this worker's group.
    stages: BTreeMap<u32, Stage>,
    /// An iteration that receives this many bytes is *large*. To bound the memory, it sums its input as
    /// that arrives, and is reported at once.
    min_large_bytes: usize,
    unsent_reports: BTreeMap<(Epoch, Slot), MassReport>,
    spare_columns: SpareColumns,
    /// The working memory of finished large iterations, until an epoch retires.
    spare_sums: Vec<ChangeSums>,
    buffers: Box<StepBuffers>,
    writer: MessageWriter,
}

fn get_stage<'a>(stages: &'a mut BTreeMap<u32, Stage>, context: &Context) -> &'a mut Stage {
    (stages.get_mut(&(context.iteration().counter() as u32)))
        .expect("the group runs this iteration")
}

impl Propagate {
    fn take_input(&mut self, context: &mut Context) {
        let inputs = &mut get_stage(&mut self.stages, context).inputs;
        for (slot, (index, mass)) in self.seed_masses.take(context) {
            inputs[usize::from(slot)].seed_masses.insert(index, mass);
        }
        let mut batches = self.batches.take(context);
        if context.iteration().counter() > 0 {
            batches.extend(self.local_batches.remove(&context.epoch()));
        } else if let Some(batch) = self
            .first_messages
            .as_ref()
            .and_then(|it| it.take(context).pop())
        {
            self.local_batches.insert(context.epoch(), batch);
        }
        for (slot, input) in (0..).zip(&mut *inputs) {
            let batches = batches.iter().filter(|batch| batch.slot == slot);
            input
                .list
                .reserve_exact(batches.clone().map(|batch| batch.list.len()).sum());
            batches.for_each(|batch| input.list.extend_from_slice(&batch.list));
        }
        for input in inputs {
            if input.sums.is_some() || input.list.len() >= self.min_large_bytes {
                let create_sums = || self.spare_sums.pop().unwrap_or_default();
                let list = std::mem::take(&mut input.list);
                input
                    .sums
                    .get_or_insert_with(create_sums)
                    .add_lists(&[list.into()]);
            }
        }
    }

    /// Runs the iteration of `context`, which has all of its input.
    fn run_iteration(&mut self, context: &Context) {
        let (shared_graph, epoch) = (self.graph.clone(), context.epoch());
        let graph = &*shared_graph.borrow();
        let (plan, edits) = (&graph.plans[&epoch], graph.edits.get(&epoch));
        let masses = &mut get_stage(&mut self.stages, context).masses;
        let slots = plan.iterate_sets().map(|set| set.slot);
        masses.retain_slots(slots.filter(|&slot| Some(slot) != plan.copy_slot));
        if let Some(slot) = plan.copy_slot {
            let spare = self.spare_columns.borrow_mut().pop().unwrap_or_default();
            masses.copy_column(slot, plan.live.slot, spare);
        }
        for set in plan.iterate_sets() {
            match &graph.store {
                EdgeStore::Graph(graph) => {
                    let graph = &graph.borrow();
                    self.run_set(context, set, &GraphSources { graph, epoch }, edits);
                }
                EdgeStore::Replica(replica) => {
                    let sources = ReplicaSources::new(replica, &graph.edits, epoch);
                    self.run_set(context, set, &sources, edits);
                }
            }
        }
    }

    fn run_set(
        &mut self,
        context: &Context,
        set: &MassSet,
        sources: &impl Sources,
        edits: Option<&EpochEdits>,
    ) {
        let (epoch, iteration) = (context.epoch(), context.iteration().counter() as u32);
        let stage = get_stage(&mut self.stages, context);
        let mut input = std::mem::take(&mut stage.inputs[usize::from(set.slot)]);
        let mut step = Step {
            sources,
            iteration,
            damping: Damping::new(match iteration < self.settings.iterations {
                true => self.settings.damping_percent,
                false => 0,
            }),
            masses: stage.masses.get_or_create(set.slot),
            buffers: &mut self.buffers,
            writer: &mut self.writer,
        };
        // An array that grows in small steps would start with small pages.
        step.masses.values.grow_to(sources.index_count());
        if let Some(edits) = edits {
            step.apply_edits(edits);
        }
        // Only iteration 0 has seed masses, and it has no messages.
        if !input.seed_masses.is_empty() {
            let mut encoder = ChangeEncoder::default();
            for (index, mass) in input.seed_masses {
                let difference = mass.wrapping_sub(step.masses.values.get(index)) as i64;
                encoder.extend([Change { index, difference }]);
            }
            input.list.extend_from_slice(&encoder.take_list());
        }
        let is_large = input.sums.is_some();
        let mut list = Bytes::from(input.list);
        if let Some(mut sums) = input.sums {
            let mut encoder = ChangeEncoder::default();
            sums.drain(&mut |changes| {
                step.apply_sums(changes);
                step.writer.limit_shares(sources);
                encoder.extend_from_slice(changes);
            });
            list = encoder.take_list();
            self.spare_sums.push(sums);
        } else {
            step.receive_list(&list);
        }
        step.prepare_slack(match edits {
            Some(_) => list.len() / BYTES_PER_PREPARED_ACCOUNT,
            None => usize::MAX,
        });
        step.masses.log_changes(std::slice::from_ref(&list));
        (stage.unsent_parts).extend(self.writer.take_parts(sources, set.slot));

        let key = (epoch, set.slot);
        let mut report = self.unsent_reports.remove(&key).unwrap_or(MassReport {
            base_worker: self.worker,
            shadow_slot: set.get_shadow_slot(),
            iterations: iteration..iteration,
            lists: Vec::new(),
        });
        report.iterations.end += 1;
        report.lists.push(list);
        match stage.is_reported || is_large {
            true => self.report_output.send(report),
            false => _ = self.unsent_reports.insert(key, report),
        }
    }
}

impl Operator for Propagate {
    fn run(&mut self, context: &mut Context) {
        self.take_input(context);
        if context.is_complete() && get_stage(&mut self.stages, context).unsent_parts.is_empty() {
            self.run_iteration(context);
        }
        let parts = &mut get_stage(&mut self.stages, context).unsent_parts;
        if context.is_complete() && self.local_batches.contains_key(&context.epoch()) {
            parts.clear();
            context.skip_exchange();
        }
        self.batch_output
            .send_all(parts.pop_front().unwrap_or_default());
        if !parts.is_empty() {
            context.resume_next_round();
        }
    }

    fn checkpoint(&mut self, iteration: Iteration, writer: &mut StateWriter) {
        if let Some(stage) = self.stages.get_mut(&(iteration.counter() as u32)) {
            stage.masses.write(writer, 0);
        }
    }

    fn restore(
        &mut self,
        iteration: Iteration,
        slot: Slot,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        let stage = (self.stages.get_mut(&(iteration.counter() as u32))).ok_or_else(|| {
            DecodeError::new(format!("this group has no iteration {iteration:?}"))
        })?;
        let masses = stage.masses.get_or_create(slot);
        masses.values.grow_to(self.graph.borrow().index_count());
        masses.restore(key, value)
    }

    fn retire_epoch(&mut self, _: Epoch) {
        self.spare_sums.clear();
        self.buffers.release_memory();
        self.writer.release_memory();
    }
}
