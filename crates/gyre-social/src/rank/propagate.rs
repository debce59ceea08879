//! The operator inside the rank loop.

use std::collections::BTreeMap;
use std::sync::Arc;

use gyre_dataflow::{
    BoundedLoop, Context, DecodeError, Epoch, Input, Iteration, Operator, Output, Route, Scope,
    StateWriter, Stream,
};
use gyre_model::RankSettings;

use super::changes::{ChangeList, consolidate_lists};
use super::edit::SharedRankGraph;
use super::masses::MassColumn;
use super::messages::{MassReport, ShareBatch};
use super::placement::Placement;
use super::share_writer::ShareWriter;
use super::sources::EpochEdits;
use super::step::{Step, StepBuffers};

/// A group of its own reports its mass changes once in this many of its iterations, because each
/// report costs a packet per base worker.
const REPORT_INTERVAL: usize = 4;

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
        share_output,
        report_output,
        stages: rank_loop
            .iterations()
            .zip(next_iterations)
            .enumerate()
            .map(create_stage)
            .collect(),
        min_reported_share_bytes: region.part_bytes() / 4,
        unreported_lists: BTreeMap::new(),
        buffers: StepBuffers::default(),
        share_writer: ShareWriter::new(region.partitioner().worker_count()),
    };
    builder.build(operator);

    share_feedback.connect(&shares, Route::to(|batch: &ShareBatch| batch.worker));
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
        let capacity = lists.iter().map(|list| list.len()).sum::<usize>() / base_workers.len();
        let create_part = |_| ChangeList::with_capacity(capacity);
        let mut parts = Vec::from_iter((0..base_workers.len()).map(create_part));
        // The parts are then sorted, which their encoding detects.
        consolidate_lists(&Vec::from_iter(lists.iter().map(Arc::as_ref)), |changes| {
            for change in changes {
                let (position, index) = placement.split_index(change.index);
                parts[position].push(index, change.difference);
            }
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
    shares: Input<ShareBatch>,
    share_output: Output<ShareBatch>,
    report_output: Output<UnsplitReport>,
    /// The iterations of this worker's group.
    stages: BTreeMap<u32, Stage>,
    /// An iteration that receives this many bytes of shares is reported at once, to bound the memory.
    min_reported_share_bytes: usize,
    unreported_lists: BTreeMap<Epoch, Vec<Arc<ChangeList>>>,
    buffers: StepBuffers,
    share_writer: ShareWriter,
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
            share_writer: &mut self.share_writer,
        };
        step.touch_edited_accounts();
        for (index, mass) in self.seed_masses.take(context) {
            step.assign_mass(index, mass);
        }
        let shares = self.shares.take(context);
        step.receive_batches(&shares);
        step.compare_shares();
        self.share_output.send_all(self.share_writer.take_batches());

        let mass_changes = &mut self.buffers.mass_changes;
        let changes = Arc::new(mass_changes.clone());
        mass_changes.clear();
        stage.masses.log_changes(&changes);
        let mut lists = self.unreported_lists.remove(&epoch).unwrap_or_default();
        lists.push(changes);
        let share_byte_count: usize = shares.iter().map(|batch| batch.bytes.len()).sum();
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
