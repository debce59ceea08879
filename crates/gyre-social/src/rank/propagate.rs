//! The operator inside the rank loop.

use std::collections::BTreeMap;
use std::sync::Arc;

use gyre_dataflow::{
    BoundedLoop, Context, DecodeError, Epoch, Input, Iteration, Operator, Output, Route, Scope,
    StateWriter, Stream,
};
use gyre_model::RankSettings;

use super::changes::{ChangeList, encode_lists};
use super::edit::SharedRankGraph;
use super::masses::MassColumn;
use super::messages::{EdgeCorrection, MassReport, ShareChanges};
use super::placement::Placement;
use super::sources::EpochEdits;
use super::step::{Step, StepBuffers};

/// A group of its own reports its mass changes once in this many iterations, because each report
/// costs a packet per base worker. The last report is then small.
const REPORT_INTERVAL: u32 = 11;

/// The mass changes of one worker up to `iteration` that it has not reported before.
#[derive(Clone)]
struct UnsplitReport {
    iteration: u32,
    lists: Vec<Arc<ChangeList>>,
}

/// Builds the body of `rank_loop` in `region`, and returns the changes of all masses.
pub(super) fn build(
    region: &Scope,
    rank_loop: &BoundedLoop,
    (graph, seed_masses): (SharedRankGraph, Stream<(u32, u64)>),
    placement: Placement,
    settings: RankSettings,
) -> Stream<MassReport> {
    let (share_feedback, received_shares) = rank_loop.feedback();
    let (correction_feedback, received_corrections) = rank_loop.feedback();
    let mut builder = rank_loop.new_operator("rank.propagate");
    let (share_output, shares) = builder.new_output();
    let (correction_output, corrections) = builder.new_output();
    let (report_output, reports) = builder.new_output();

    let report_interval = if region.is_on_base_group() {
        1
    } else {
        REPORT_INTERVAL
    };
    let next_iterations = rank_loop.iterations().skip(1).chain([u32::MAX]);
    let create_stage = |(iteration, next_iteration): (u32, u32)| {
        let is_reported = iteration / report_interval < next_iteration / report_interval;
        (
            iteration,
            Stage {
                masses: MassColumn::default(),
                is_reported,
            },
        )
    };
    let worker = region.worker_index();
    let operator = Propagate {
        settings,
        graph,
        placement,
        worker,
        seed_masses: builder.new_input(&rank_loop.enter(&seed_masses)),
        shares: builder.new_input(&received_shares),
        corrections: builder.new_input(&received_corrections),
        share_output,
        correction_output,
        report_output,
        stages: rank_loop
            .iterations()
            .zip(next_iterations)
            .map(create_stage)
            .collect(),
        min_reported_share_bytes: region.part_bytes() / 2,
        unreported_lists: BTreeMap::new(),
        buffers: StepBuffers::default(),
    };
    builder.build(operator);

    share_feedback.connect(&shares, Route::broadcast());
    correction_feedback.connect(
        &corrections,
        Route::to(|it: &EdgeCorrection| it.worker as usize),
    );
    (reports.leave()).flat_map(move |report| split_report(report, placement, worker))
}

/// Returns one report for each base worker of `rank_worker`.
fn split_report(
    report: UnsplitReport,
    placement: Placement,
    rank_worker: usize,
) -> Vec<MassReport> {
    let UnsplitReport {
        iteration,
        mut lists,
    } = report;
    let base_workers = placement.list_base_workers(rank_worker);
    if lists.len() > 1 || !placement.has_equal_widths() {
        let mut parts = vec![ChangeList::default(); base_workers.len()];
        lists
            .iter()
            .flat_map(|list| list.iter())
            .for_each(|change| {
                let (position, index) = placement.split_index(change.index);
                parts[position].push(index, change.difference);
            });
        lists = parts.into_iter().map(Arc::new).collect();
    }
    (base_workers.zip(lists))
        .map(|(base_worker, changes)| MassReport {
            base_worker,
            iteration,
            changes,
        })
        .collect()
}

/// The state of one iteration.
struct Stage {
    masses: MassColumn,
    /// Whether a report follows the iteration in every epoch.
    is_reported: bool,
}

struct Propagate {
    settings: RankSettings,
    graph: SharedRankGraph,
    placement: Placement,
    worker: usize,
    seed_masses: Input<(u32, u64)>,
    shares: Input<ShareChanges>,
    corrections: Input<EdgeCorrection>,
    share_output: Output<ShareChanges>,
    correction_output: Output<EdgeCorrection>,
    report_output: Output<UnsplitReport>,
    /// The iterations of this worker's group.
    stages: BTreeMap<u32, Stage>,
    /// An iteration that receives this many bytes of shares is reported at once, to bound the memory.
    min_reported_share_bytes: usize,
    unreported_lists: BTreeMap<Epoch, Vec<Arc<ChangeList>>>,
    buffers: StepBuffers,
}

impl Operator for Propagate {
    fn run(&mut self, context: &mut Context) {
        let (epoch, iteration) = (context.epoch(), context.iteration().counter());
        let is_last_iteration = iteration == self.settings.iterations;
        let (graph, no_edits) = (&*self.graph.borrow(), EpochEdits::default());
        let edits = graph
            .sources
            .get_edits(epoch)
            .filter(|_| !is_last_iteration);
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
            masses: &mut stage.masses,
            buffers: &mut self.buffers,
        };
        step.touch_edited_accounts();
        for (index, mass) in self.seed_masses.take(context) {
            step.assign_mass(index, mass);
        }
        let shares = self.shares.take(context);
        step.receive_corrections(&self.corrections.take(context));
        step.receive_shares(shares.iter().map(|bytes| &bytes[..]));
        step.compare_shares(&mut self.correction_output.buffer());

        let StepBuffers {
            mass_changes,
            share_changes,
            ..
        } = &mut self.buffers;
        if share_changes.len() > 0 {
            let mut bytes = Vec::new();
            encode_lists(&[share_changes], &mut bytes);
            self.share_output.send(bytes.into());
            share_changes.clear();
        }
        let changes = Arc::new(mass_changes.clone());
        mass_changes.clear();
        stage.masses.log_changes(&changes);
        let mut lists = self.unreported_lists.remove(&epoch).unwrap_or_default();
        lists.push(changes);
        let share_byte_count: usize = shares.iter().map(ShareChanges::len).sum();
        if stage.is_reported || share_byte_count >= self.min_reported_share_bytes {
            self.report_output.send(UnsplitReport { iteration, lists });
        } else {
            self.unreported_lists.insert(epoch, lists);
        }
    }

    fn checkpoint(&mut self, iteration: Iteration, writer: &mut StateWriter) {
        if let Some(stage) = self.stages.get_mut(&iteration.counter()) {
            stage.masses.write(writer.table(0));
        }
    }

    fn restore(
        &mut self,
        iteration: Iteration,
        _: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        let stage = (self.stages.get_mut(&iteration.counter())).ok_or_else(|| {
            DecodeError::new(format!("this group has no iteration {iteration:?}"))
        })?;
        stage
            .masses
            .restore(key, value, self.graph.borrow().sources.index_count())
    }
}
