//! The operator inside the rank loop.

use std::collections::BTreeMap;
use std::sync::Arc;

use gyre_dataflow::{
    BoundedLoop, Context, DecodeError, Epoch, Input, Iteration, Operator, Output, Route, Scope,
    StateWriter, Stream,
};
use gyre_model::RankSettings;

use super::changes::{ChangeList, consolidate_lists};
use super::delta::SeedMass;
use super::edit::{RankGraph, SharedRankGraph};
use super::masses::MassColumns;
use super::message_sums::MessageSums;
use super::messages::{MassReport, ReportedChanges, ShareBatch};
use super::placement::Placement;
use super::plan::{MassSet, RankPlan, Slot};
use super::report_writer::ReportWriter;
use super::share_writer::ShareWriter;
use super::sources::EpochEdits;
use super::spare_columns::SpareColumns;
use super::step::{DenseIteration, Step, StepBuffers};

/// A group of its own reports its mass changes once in this many of its iterations, because each
/// report costs a packet per base worker.
const REPORT_INTERVAL: usize = 4;

/// A large iteration is dense if it receives a byte of shares for this many accounts, or more.
const MAX_DENSE_ACCOUNTS_PER_BYTE: usize = 16;

/// The mass changes of one worker that it has not reported before.
#[derive(Clone)]
enum Report {
    /// Those up to `iteration`, which are split outside the loop.
    Unsplit {
        shadow_slot: Option<Slot>,
        iteration: u32,
        lists: Vec<Arc<ChangeList>>,
    },
    Split(Vec<MassReport>),
}

/// Builds the body of `rank_loop` in `region`, and returns the changes of all masses.
pub(super) fn build(
    region: &Scope,
    rank_loop: &BoundedLoop,
    (graph, seed_masses): (SharedRankGraph, Stream<SeedMass>),
    spare_columns: SpareColumns,
    placement: Placement,
    settings: RankSettings,
) -> Stream<MassReport> {
    let (share_feedback, received_shares) = rank_loop.feedback();
    let mut builder = rank_loop.new_operator("rank.propagate");
    let (share_output, shares) = builder.new_output();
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
        (
            iteration,
            Stage {
                is_reported,
                ..Stage::default()
            },
        )
    };
    let worker = region.worker_index();
    let has_other_groups = rank_loop.iterations().count() <= settings.iterations as usize;
    if has_other_groups {
        builder.run_eagerly();
    }
    let operator = Propagate {
        settings,
        graph,
        placement,
        worker,
        seed_masses: builder.new_input(&rank_loop.enter(&seed_masses)),
        shares: builder.new_input(&received_shares),
        share_output,
        report_output,
        stages: rank_loop
            .iterations()
            .zip(next_iterations)
            .enumerate()
            .map(create_stage)
            .collect(),
        min_large_share_bytes: region.part_bytes().div_ceil(4),
        min_split_share_bytes: has_other_groups.then(|| region.part_bytes()),
        unreported_lists: BTreeMap::new(),
        buffers: StepBuffers::default(),
        spare_columns,
        message_sums: None,
        newest_dense_epoch: 0,
        share_writer: ShareWriter::new(worker, region.partitioner().worker_count()),
    };
    builder.build(operator);

    share_feedback.connect(&shares, Route::to(|batch: &ShareBatch| batch.worker));
    reports.leave().flat_map(move |report| match report {
        Report::Unsplit {
            shadow_slot,
            iteration,
            lists,
        } => split_report(shadow_slot, iteration, &lists, placement, worker),
        Report::Split(reports) => reports,
    })
}

/// Returns one report of the sums of `lists` for each base worker of `rank_worker`.
pub(super) fn split_report(
    shadow_slot: Option<Slot>,
    iteration: u32,
    lists: &[Arc<ChangeList>],
    placement: Placement,
    rank_worker: usize,
) -> Vec<MassReport> {
    if let [list] = lists
        && placement.has_equal_widths()
    {
        return vec![MassReport {
            base_worker: rank_worker,
            shadow_slot,
            iteration,
            changes: ReportedChanges::List(list.clone()),
        }];
    }
    let change_count = lists.iter().map(|list| list.len()).sum();
    let mut writer = ReportWriter::new(placement, rank_worker, change_count);
    let lists = Vec::from_iter(lists.iter().map(Arc::as_ref));
    consolidate_lists(&lists, |changes| writer.extend(changes));
    writer.finish(shadow_slot, iteration)
}

/// The state of one iteration.
#[derive(Default)]
struct Stage {
    masses: MassColumns,
    /// Whether a report follows the iteration in every epoch.
    is_reported: bool,
    /// The input of the current epoch that early runs have not processed.
    seed_masses: Vec<SeedMass>,
    shares: Vec<ShareBatch>,
    /// Present between the runs of a split iteration.
    dense: Option<DenseIteration>,
}

fn count_share_bytes(shares: &[ShareBatch]) -> usize {
    shares.iter().map(|batch| batch.bytes.len()).sum()
}

struct Propagate {
    settings: RankSettings,
    graph: SharedRankGraph,
    placement: Placement,
    worker: usize,
    seed_masses: Input<SeedMass>,
    shares: Input<ShareBatch>,
    share_output: Output<ShareBatch>,
    report_output: Output<Report>,
    /// The iterations of this worker's group.
    stages: BTreeMap<u32, Stage>,
    /// An iteration that receives this many bytes of shares is *large*. It is reported at once, to bound
    /// the memory, and by itself, so that the reports do not depend on whether it is dense.
    min_large_share_bytes: usize,
    /// An iteration that receives this many bytes of shares is *split*: it is dense, sums its input as it
    /// arrives, and sends its output in parts of half that size. Consecutive groups then work at the same time.
    min_split_share_bytes: Option<usize>,
    unreported_lists: BTreeMap<(Epoch, Slot), Vec<Arc<ChangeList>>>,
    buffers: StepBuffers,
    spare_columns: SpareColumns,
    /// The working memory of dense iterations, which is kept through `newest_dense_epoch`.
    message_sums: Option<MessageSums>,
    newest_dense_epoch: Epoch,
    share_writer: ShareWriter,
}

impl Propagate {
    /// Returns the size of the parts of `iteration`, if the input so far makes it split.
    fn get_part_bytes(&self, plan: &RankPlan, iteration: u32) -> Option<usize> {
        let (stage, min_bytes) = (&self.stages[&iteration], self.min_split_share_bytes?);
        let is_split = stage.dense.is_some()
            || count_share_bytes(&stage.shares) >= min_bytes && plan.shadow.is_none();
        is_split.then(|| min_bytes.div_ceil(2))
    }

    /// Runs the iteration of `context` for `set`, or only a part of it if it has `part_bytes`.
    fn run_set(
        &mut self,
        context: &mut Context,
        part_bytes: Option<usize>,
        graph: &RankGraph,
        set: &MassSet,
        seed_masses: &[(u32, u64)],
        shares: &[ShareBatch],
    ) {
        let (epoch, iteration) = (context.epoch(), context.iteration().counter());
        let shadow_slot = set.get_shadow_slot();
        let is_last_iteration = iteration == self.settings.iterations;
        let no_edits = EpochEdits::default();
        let edits = (graph.sources.get_edits(epoch)).filter(|_| !is_last_iteration);
        let stage = (self.stages.get_mut(&iteration)).expect("the group runs this iteration");
        let mut step = Step {
            graph,
            edits: edits.unwrap_or(&no_edits),
            placement: self.placement,
            worker: self.worker,
            epoch,
            iteration,
            damping_percent: if is_last_iteration {
                0
            } else {
                self.settings.damping_percent
            },
            shadow_slot,
            masses: stage.masses.get_or_create(set.slot),
            buffers: &mut self.buffers,
            share_writer: &mut self.share_writer,
        };
        let send_report = |lists: Vec<_>| {
            if !lists.is_empty() {
                self.report_output.send(Report::Unsplit {
                    shadow_slot,
                    iteration,
                    lists,
                });
            }
        };
        let share_byte_count = count_share_bytes(shares);
        let is_large = part_bytes.is_some() || share_byte_count >= self.min_large_share_bytes;
        let mut lists = self
            .unreported_lists
            .remove(&(epoch, set.slot))
            .unwrap_or_default();
        if is_large {
            send_report(std::mem::take(&mut lists));
        }
        let index_count = graph.sources.index_count();
        if part_bytes.is_some()
            || is_large && share_byte_count >= index_count / MAX_DENSE_ACCOUNTS_PER_BYTE
        {
            // Only iteration 0 has seed masses, and it has no shares.
            self.newest_dense_epoch = self.newest_dense_epoch.max(epoch);
            let mut dense = stage.dense.take().unwrap_or_else(|| {
                let sums = self.message_sums.take();
                DenseIteration::new(sums.unwrap_or_else(|| MessageSums::new(index_count)))
            });
            step.receive_dense(shares, &mut dense);
            if !context.is_complete() {
                stage.dense = Some(dense);
            } else if let Some(reports) =
                step.advance_dense(&mut dense, part_bytes.unwrap_or(usize::MAX))
            {
                self.report_output.send(Report::Split(reports));
                self.message_sums = Some(dense.sums);
            } else {
                stage.dense = Some(dense);
                context.resume_next_round();
            }
        } else {
            lists.push(step.run_sparse(seed_masses, shares));
        }
        if stage.is_reported || is_large {
            send_report(lists);
        } else {
            self.unreported_lists.insert((epoch, set.slot), lists);
        }
        self.share_output
            .send_all(self.share_writer.take_batches(set.slot));
    }
}

impl Operator for Propagate {
    fn run(&mut self, context: &mut Context) {
        let (epoch, iteration) = (context.epoch(), context.iteration().counter());
        let stage = (self.stages.get_mut(&iteration)).expect("the group runs this iteration");
        stage.seed_masses.extend(self.seed_masses.take(context));
        stage.shares.extend(self.shares.take(context));
        let part_bytes = (self.graph.borrow().plans.get(&epoch))
            .and_then(|plan| self.get_part_bytes(plan, iteration));
        if part_bytes.is_none() && !context.is_complete() {
            return;
        }
        if self.message_sums.is_some()
            && epoch > self.newest_dense_epoch
            && self.stages.keys().next_back() == Some(&iteration)
        {
            self.message_sums = None;
        }
        let shared_graph = self.graph.clone();
        let graph = &*shared_graph.borrow();
        let plan = &graph.plans[&epoch];
        let stage = (self.stages.get_mut(&iteration)).expect("the group runs this iteration");
        let slots = plan.iterate_sets().map(|set| set.slot);
        (stage.masses).retain_slots(slots.filter(|&slot| Some(slot) != plan.copy_slot));
        if let Some(slot) = plan.copy_slot {
            let spare = self.spare_columns.borrow_mut().pop().unwrap_or_default();
            stage.masses.copy_column(plan.live.slot, slot, spare);
        }
        let seed_masses = std::mem::take(&mut stage.seed_masses);
        let mut shares = std::mem::take(&mut stage.shares);
        for set in plan.iterate_sets() {
            let seed_masses = seed_masses.iter().filter(|it| it.0 == set.slot);
            let seed_masses = Vec::from_iter(seed_masses.map(|it| it.1));
            let shares = Vec::from_iter(shares.extract_if(.., |batch| batch.slot == set.slot));
            self.run_set(context, part_bytes, graph, set, &seed_masses, &shares);
        }
    }

    fn checkpoint(&mut self, iteration: Iteration, writer: &mut StateWriter) {
        if let Some(stage) = self.stages.get_mut(&iteration.counter()) {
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
        let stage = (self.stages.get_mut(&iteration.counter())).ok_or_else(|| {
            DecodeError::new(format!("this group has no iteration {iteration:?}"))
        })?;
        stage.masses.get_or_create(slot).restore(
            key,
            value,
            self.graph.borrow().sources.index_count(),
        )
    }
}
