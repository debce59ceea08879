//! A worker: one copy of the dataflow, driven by its caller.

mod background;
mod checkpoint;
mod epoch;
mod error;
mod inbox;
mod job_phase;
mod link;
mod round;
mod segment;
mod spawn_scope;
mod status;
mod task;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::rc::Rc;

use checkpoint::Stages;
use epoch::{EpochState, Phase, Task};
pub use error::{WorkerError, catch_panic};
use inbox::Inbox;
pub use job_phase::JobPhase;
use link::LinkInbox;
use segment::SegmentAgreement;
pub use spawn_scope::{SpawnOrigin, SpawnScope};
pub use status::{EpochProgress, FrontierElement, Waiting, WorkerStatistics};

use crate::batch::HopWriter;
use crate::graph::{Channel, Link, Schedule, UnsentIndex, Validator, Vertex};
use crate::profiling::observe_call;
use crate::progress::{Edge, Location, Pointstamp, Reachability};
use crate::trace::{self, Span};
use crate::{
    Batch, CheckpointReader, Dataflow, Epoch, EpochInput, GraphError, HISTORY_EPOCHS, InputBatch,
    Iteration, Job, Output, QueryClass, QueryError, QueryHandler, SortedMap, StateDelta,
    WorkerGroup, WorkerLayout,
};

/// The greatest value of [`WorkerConfig::max_epochs_in_flight`].
pub const MAX_EPOCHS_IN_FLIGHT: usize = 64;

/// The position of a worker in its cluster.
#[derive(Clone, Debug)]
pub struct WorkerConfig {
    /// The worker's index in `layout`.
    pub index: usize,
    /// The arrangement of all workers.
    pub layout: WorkerLayout,
    /// The cluster's secret seed of the [`Partitioner`](crate::Partitioner).
    pub seed: u64,
    /// How many epochs may overlap. It affects timing and memory, never a batch's content.
    pub max_epochs_in_flight: usize,
}

/// Something that the driver of a worker must act on.
#[derive(Clone, Debug)]
pub enum WorkerEvent {
    /// Deliver the batch to its receiver, and keep it until a later checkpoint is committed.
    Send(Batch),
    /// Worker 0's output for a complete epoch. Outputs are in epoch order, without gaps.
    Output {
        /// The complete epoch.
        epoch: Epoch,
        /// The record that the job passed to [`Dataflow::output`].
        payload: Vec<u8>,
    },
    /// The worker has finished this epoch and all earlier ones, and answers queries about it.
    Retired(Epoch),
    /// The changes of the worker's state up to a retired checkpoint epoch.
    Checkpoint(StateDelta),
}

/// One worker's operators and progress, as a state machine without I/O.
///
/// The driver passes in input and batches, calls [`Self::step`] until it returns `false`, and
/// acts on [`Self::poll_event`].
pub struct Worker {
    config: WorkerConfig,
    group: WorkerGroup,
    vertices: Vec<Vertex>,
    edges: Vec<Edge>,
    channels: Vec<Rc<dyn Channel>>,
    unsent_index: UnsentIndex,
    links: Vec<Link>,
    /// Each vertex that starts a bounded loop, with each pointstamp that it activates.
    triggers: Vec<(Location, Pointstamp)>,
    reachability: Reachability,
    input: (Location, Output<InputBatch>),
    outputs: Rc<std::cell::RefCell<BTreeMap<Epoch, Vec<u8>>>>,
    stored_outputs: crate::StoredOutputs,
    query_handler: Box<dyn QueryHandler>,
    /// The oldest epoch that is not retired.
    oldest_epoch: Epoch,
    /// The epochs in flight, from `oldest_epoch` on.
    epochs: VecDeque<EpochState>,
    /// The input of the epochs after those in flight.
    queued_inputs: VecDeque<EpochInput>,
    /// Outside the base group: whether each later epoch of which a batch has arrived is checkpointed.
    announced_epochs: SortedMap<Epoch, bool>,
    /// The first epoch that may not start.
    end_epoch: Epoch,
    /// See [`Self::stay_dormant_until`].
    first_active_epoch: Epoch,
    segment: Option<SegmentAgreement>,
    part_bytes: usize,
    inbox: Inbox,
    /// By epoch and sender.
    link_inboxes: SortedMap<(Epoch, usize), LinkInbox>,
    has_urgent_batches: bool,
    hop_writer: HopWriter,
    /// Working memory, which is empty between steps.
    pointstamp_buffer: Vec<Pointstamp>,
    stages: Stages,
    events: VecDeque<WorkerEvent>,
    statistics: WorkerStatistics,
    /// By operator, what its last run passed to [`Context::refuse_input`].
    refusal_reasons: BTreeMap<Location, String>,
    /// The operators that have [idle work](Context::request_idle_work), with the epochs of their requests.
    idle_operators: BTreeMap<Location, Epoch>,
}

impl Worker {
    /// Builds `job` with empty state; its first input is epoch 0.
    ///
    /// # Panics
    ///
    /// Panics if `config` is out of range, an operator or feedback edge was left unfinished, or
    /// [`Self::check_layout`] fails.
    pub fn new(config: WorkerConfig, job: &dyn Job) -> Self {
        Self::try_new(config, job).unwrap_or_else(|error| panic!("{error}"))
    }

    /// Checks that `job` can run on `layout`, by building the last worker of each group.
    ///
    /// # Errors
    ///
    /// Fails in every layout if a cycle advances no loop counter or a link depends on a later one.
    /// Fails if `layout` gives a region workers that would deadlock or change the results.
    pub fn check_layout(job: &dyn Job, layout: &WorkerLayout) -> Result<(), GraphError> {
        layout.groups().try_for_each(|group| {
            let config = WorkerConfig {
                index: group.workers().end - 1,
                layout: layout.clone(),
                seed: 0,
                max_epochs_in_flight: 1,
            };
            Self::try_new(config, job).map(drop)
        })
    }

    fn try_new(config: WorkerConfig, job: &dyn Job) -> Result<Self, GraphError> {
        let worker_count = config.layout.worker_count();
        assert!(
            config.index < worker_count
                && (1..=MAX_EPOCHS_IN_FLIGHT).contains(&config.max_epochs_in_flight),
            "index or max_epochs_in_flight is out of range in {config:?}",
        );
        let group = config.layout.find_group(config.index);
        let dataflow = Dataflow::new(config.index, config.layout.clone(), config.seed);
        let query_handler = job.build(&dataflow);
        let part_bytes = dataflow.root().part_bytes();
        let graph = dataflow.into_graph();
        let vertices: Vec<Vertex> = (graph.vertices.into_iter())
            .map(|vertex| {
                vertex.expect("every operator must be built and every feedback connected")
            })
            .collect();
        let depths: Vec<u8> = vertices.iter().map(|vertex| vertex.scope.depth).collect();
        let reachability =
            Reachability::new(&depths, &graph.edges, &graph.loop_limits).map_err(|location| {
                let name = &vertices[location].name;
                GraphError(format!(
                    "operator {name} is on a cycle that advances no counter"
                ))
            })?;
        let validator = Validator {
            vertices: &vertices,
            edges: &graph.edges,
            paths: &reachability,
        };
        validator.check_link_order(&graph.declared_links)?;
        validator.check_group(&config.layout, config.index, &graph.links)?;
        let find_trigger = |(location, vertex): (Location, &Vertex)| {
            let iteration = vertex.repetition?.get_first_iteration()?;
            Some((
                vertex.repetition?.trigger,
                Pointstamp {
                    iteration,
                    location,
                },
            ))
        };
        Ok(Self {
            inbox: Inbox::new(&group, config.index),
            group,
            links: graph.links,
            triggers: vertices
                .iter()
                .enumerate()
                .filter_map(find_trigger)
                .collect(),
            announced_epochs: SortedMap::default(),
            end_epoch: Epoch::MAX,
            first_active_epoch: 0,
            segment: None,
            part_bytes,
            link_inboxes: SortedMap::default(),
            has_urgent_batches: false,
            hop_writer: HopWriter::default(),
            pointstamp_buffer: Vec::new(),
            config,
            stages: Stages::new(vertices.len()),
            vertices,
            edges: graph.edges,
            channels: graph.channels,
            unsent_index: graph.unsent_index,
            reachability,
            input: graph.input.expect("Dataflow::new adds the input"),
            outputs: graph.output,
            stored_outputs: graph.stored_outputs,
            query_handler,
            oldest_epoch: 0,
            epochs: VecDeque::new(),
            queued_inputs: VecDeque::new(),
            events: VecDeque::new(),
            statistics: WorkerStatistics::default(),
            refusal_reasons: BTreeMap::new(),
            idle_operators: BTreeMap::new(),
        })
    }

    /// Loads the checkpoint of `epoch` into a new worker; its first input is then `epoch + 1`.
    ///
    /// After an error the worker must be discarded. The error is that of `reader`, or else wraps a
    /// [`WorkerError::RestoreFailed`].
    pub fn restore(&mut self, epoch: Epoch, reader: &mut dyn CheckpointReader) -> io::Result<()> {
        assert_eq!(
            self.next_input_epoch(),
            0,
            "only a new worker can be restored"
        );
        self.stages.restore(epoch, &mut self.vertices, reader)?;
        self.oldest_epoch = epoch + 1;
        Ok(())
    }

    /// Makes `epoch` the first input of a new worker, whose state stays empty.
    pub fn skip_to_epoch(&mut self, epoch: Epoch) {
        assert_eq!(self.next_input_epoch(), 0, "the worker must be new");
        self.oldest_epoch = epoch;
    }

    /// Returns the oldest epoch that is not retired. Batches of earlier epochs are not needed.
    pub fn oldest_unretired_epoch(&self) -> Epoch {
        self.oldest_epoch
    }

    /// Returns the epoch that the next call of [`Self::push_input`] must have.
    pub fn next_input_epoch(&self) -> Epoch {
        self.oldest_epoch + (self.epochs.len() + self.queued_inputs.len()) as Epoch
    }

    /// Returns the worker's group.
    pub fn group(&self) -> &WorkerGroup {
        &self.group
    }

    /// Returns the table that [`Dataflow::get_stored_outputs`] gives to the operators.
    pub fn get_stored_outputs(&self) -> crate::StoredOutputs {
        self.stored_outputs.clone()
    }

    /// Starts no epoch from `end_epoch` on, until the next call.
    pub fn limit_epochs(&mut self, end_epoch: Epoch) {
        self.end_epoch = end_epoch;
    }

    /// Starts no checkpoint of `end_epoch` or a later epoch. The batches stay the same.
    pub fn limit_checkpoints(&mut self, end_epoch: Epoch) {
        self.stages.end_epoch = end_epoch;
    }

    /// Applies `policy` to the checkpoints that have not started. The batches stay the same.
    pub fn set_checkpoint_policy(&mut self, policy: crate::CheckpointPolicy) {
        self.stages.set_policy(policy);
    }

    /// Makes the next checkpoint a *full* one, whose delta has no `previous_epoch`. The batches stay
    /// the same.
    ///
    /// That needs a writer that [can rewrite](crate::TableDelta::start_rewrite) each table with
    /// records. Otherwise the delta is an ordinary one; see [`Self::take_unrewritable_table`].
    pub fn request_full_checkpoint(&mut self) {
        self.stages.is_full_requested = true;
    }

    /// Returns a table that has prevented a full checkpoint since the last call.
    pub fn take_unrewritable_table(&mut self) -> Option<crate::TableId> {
        self.stages.unrewritable_table.take()
    }

    /// Returns the oldest epoch that takes part in the group's rounds now, and does not wait for a link.
    pub fn find_exchanging_epoch(&self) -> Option<Epoch> {
        let is_exchanging = |state: &&EpochState| match state.phase {
            Phase::Selecting | Phase::Exchanging { .. } => true,
            Phase::Selected(_) | Phase::Finished => false,
        };
        self.epochs.iter().find(is_exchanging).map(|it| it.epoch)
    }

    /// Queues the input of the next epoch, on a worker of the base group. Any other worker starts an
    /// epoch when its first batch arrives.
    pub fn push_input(&mut self, input: EpochInput) {
        assert!(self.group.is_base(), "only the base group takes input");
        assert_eq!(
            input.epoch,
            self.next_input_epoch(),
            "input epochs must be consecutive"
        );
        trace::record_event(format_args!("input {} {}", self.config.index, input.epoch));
        self.queued_inputs.push_back(input);
    }

    /// Accepts another worker's batch, in any order. A duplicate is dropped; unless its epoch precedes
    /// the last 32 retired ones, it is first compared with the original.
    pub fn handle_batch(&mut self, batch: Batch) -> Result<(), WorkerError> {
        if let Some(index) = batch.epoch.checked_sub(self.oldest_epoch)
            && let Some(state) = self.epochs.get_mut(index as usize)
        {
            state.is_stalled &= state.round != batch.round && batch.hop != Batch::LINK_HOP;
        }
        self.accept_batch(batch)
    }

    /// Does one unit of work, such as one operator run, and returns whether there was any.
    pub fn step(&mut self) -> Result<bool, WorkerError> {
        self.resume_epochs();
        Ok(self.advance_epochs()? || self.do_idle_work()?)
    }

    /// Does one unit of the work that no neighbor waits for, and returns whether there was any.
    ///
    /// A driver that minimizes latency calls this instead of [`Self::step`], and only after it has
    /// sent the batches of [`Self::advance_epochs`].
    pub fn do_idle_work(&mut self) -> Result<bool, WorkerError> {
        let span = Span::start();
        let has_worked = self.call_background_operator()?
            || self.run_idle_operator()?
            || self.advance_checkpoint(Epoch::MAX)?;
        self.stages.array_peak.record_growth();
        if has_worked {
            span.finish(format_args!("idle_work {}", self.config.index));
        }
        Ok(has_worked)
    }

    /// Returns whether [`Self::do_idle_work`] may have something to do.
    pub fn has_idle_work(&self) -> bool {
        self.iterate_waiting_runs().next().is_some()
            || !self.idle_operators.is_empty()
            || self.stages.oldest_open_checkpoint().is_some()
    }

    /// Does one unit of work for an epoch in flight, and returns whether there was any.
    ///
    /// An epoch pauses after each hop that it sends, until [`Self::resume_epochs`].
    pub fn advance_epochs(&mut self) -> Result<bool, WorkerError> {
        let result = self.advance_first_ready_epoch();
        self.stages.array_peak.record_growth();
        result
    }

    fn advance_first_ready_epoch(&mut self) -> Result<bool, WorkerError> {
        if self
            .epochs
            .front()
            .is_some_and(|state| state.phase == Phase::Finished)
        {
            let (span, epoch) = (Span::start(), self.oldest_epoch);
            self.retire_oldest_epoch()?;
            span.finish(format_args!("retire {} {epoch}", self.config.index));
            return Ok(true);
        }
        for index in 0..self.epochs.len() {
            if self.epochs[index].is_stalled {
                continue;
            }
            if self.advance_epoch(index)? {
                for later in self.epochs.range_mut(index + 1..) {
                    later.is_stalled &= !matches!(later.phase, Phase::Selected(_));
                }
                return Ok(true);
            }
            self.epochs[index].is_stalled = true;
        }
        Ok(self.start_epoch())
    }

    /// Returns whether [`Self::poll_event`] has an event.
    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// Returns the next event for the driver.
    pub fn poll_event(&mut self) -> Option<WorkerEvent> {
        self.events.pop_front()
    }

    /// Returns the class of the query with the arguments of [`Self::answer_query`].
    pub fn classify_query(&self, epoch: Option<Epoch>, request: &[u8]) -> QueryClass {
        match epoch {
            Some(epoch) => JobPhase::Query
                .catch_panic(|| self.query_handler.classify_request(epoch, request))
                .unwrap_or(QueryClass::Page),
            None => QueryClass::Provisional,
        }
    }

    /// Answers `request` as of a retired `epoch`, or provisionally if `epoch` is `None`.
    pub fn answer_query(
        &mut self,
        epoch: Option<Epoch>,
        request: &[u8],
    ) -> Result<Vec<u8>, QueryError> {
        let started_count = self.oldest_epoch + self.epochs.len() as Epoch;
        let oldest_epoch = started_count.saturating_sub(HISTORY_EPOCHS + 1);
        match epoch {
            Some(epoch) if epoch < oldest_epoch => {
                Err(QueryError::EpochNotRetained { oldest_epoch })
            }
            Some(epoch) if epoch >= self.oldest_epoch => Err(QueryError::Unavailable(format!(
                "worker {} has not finished epoch {epoch}",
                self.config.index,
            ))),
            _ => JobPhase::Query
                .catch_panic(|| self.query_handler.answer(epoch, request))
                .map_err(QueryError::Panicked)?,
        }
    }

    /// Starts the next queued epoch if the limit allows, and returns whether it did.
    fn start_epoch(&mut self) -> bool {
        let epoch = self.oldest_epoch + self.epochs.len() as Epoch;
        if self.epochs.len() >= self.config.max_epochs_in_flight || epoch >= self.end_epoch {
            return false;
        }
        let (mut state, batches) = if let Some(input) = self.queued_inputs.pop_front() {
            (
                EpochState::new(epoch, input.checkpoint, false),
                input.batches,
            )
        } else if let Some(is_checkpoint) = self.announced_epochs.remove(&epoch) {
            if is_checkpoint {
                self.stages.open_checkpoint(epoch);
            }
            (EpochState::new(epoch, is_checkpoint, true), Vec::new())
        } else {
            return false;
        };
        for (location, vertex) in self.vertices.iter().enumerate() {
            let is_active = epoch >= self.first_active_epoch || location == self.input.0;
            let is_due = vertex.runs_every_epoch
                || vertex.forced_epoch == Some(epoch)
                || (vertex.runs_periodically && (epoch + 1).is_multiple_of(crate::EXPIRY_INTERVAL));
            if is_active && is_due {
                let pointstamp = Pointstamp {
                    iteration: Iteration::zero(vertex.scope.depth),
                    location,
                };
                self.reachability
                    .insert_into(&mut state.frontier, pointstamp);
                state.add_pending(pointstamp, false);
            }
        }
        self.epochs.push_back(state);
        self.input.1.send_all(batches);
        let pointstamp = Pointstamp {
            iteration: Iteration::ROOT,
            location: self.input.0,
        };
        self.run_task(
            self.epochs.len() - 1,
            Task {
                pointstamp,
                is_complete: true,
            },
        )
        .expect("the input vertex runs no code of the job");
        true
    }

    /// Does one unit of work for `epochs[index]`, and returns whether there was any.
    fn advance_epoch(&mut self, index: usize) -> Result<bool, WorkerError> {
        let (span, state) = (Span::start(), &mut self.epochs[index]);
        if state.phase == Phase::Selecting
            && let Some(task) = state.select_task(&self.vertices, &self.links, &self.reachability)
        {
            state.phase = Phase::Selected(task);
        }
        let (epoch, round, phase) = (state.epoch, state.round, state.phase);
        let has_advanced = match phase {
            Phase::Selecting => {
                self.catch_routing_panic("exchange", epoch, |it| it.end_round(index))?;
                true
            }
            Phase::Selected(task) => self.run_selected_task(index, task)?,
            Phase::Exchanging { .. } if state.is_paused => false,
            Phase::Exchanging { hop } => {
                self.catch_routing_panic("exchange", epoch, |it| it.receive_hop(index, hop))??
            }
            Phase::Finished => false,
        };
        if has_advanced && trace::is_enabled() {
            let (kind, hop, name) = self.describe_phase(phase);
            let worker = self.config.index;
            span.finish(format_args!("{kind} {worker} {epoch} {round} {hop} {name}"));
        }
        Ok(has_advanced)
    }

    /// Runs `task` of `epochs[index]` unless it must wait, and returns whether it did.
    fn run_selected_task(&mut self, index: usize, task: Task) -> Result<bool, WorkerError> {
        if self.defer_task(index, task) {
            return Ok(true);
        }
        match self.vertices[task.pointstamp.location].schedule {
            Schedule::LinkSender(link) => {
                let epoch = self.epochs[index].epoch;
                self.catch_routing_panic("link", epoch, |it| {
                    it.send_link_batches(index, task, link)
                })?;
                Ok(true)
            }
            Schedule::LinkReceiver(link) => Ok(self.receive_link_batches(index, task, link)),
            _ if self.find_blocking_epoch(index, &task.pointstamp).is_some() => Ok(false),
            _ => self.run_task(index, task).map(|()| true),
        }
    }

    /// Returns the kind, the hop and the operator by which the trace names the work of `phase`.
    fn describe_phase(&self, phase: Phase) -> (&'static str, usize, &str) {
        match phase {
            Phase::Selected(task) => {
                let vertex = &self.vertices[task.pointstamp.location];
                match vertex.schedule {
                    Schedule::LinkSender(_) => ("encode", Batch::LINK_HOP, &vertex.name),
                    Schedule::LinkReceiver(_) => ("decode", Batch::LINK_HOP, &vertex.name),
                    _ => ("run", 0, &vertex.name),
                }
            }
            Phase::Exchanging { hop } => ("decode", hop, "decode"),
            Phase::Selecting | Phase::Finished => ("encode", 0, "encode"),
        }
    }

    fn retire_oldest_epoch(&mut self) -> Result<(), WorkerError> {
        let epoch = self.oldest_epoch;
        // A checkpoint is written while the worker is idle, or else one epoch later.
        while self.advance_checkpoint(epoch)? {}
        if epoch >= self.first_active_epoch {
            for vertex in &mut self.vertices {
                JobPhase::Epoch(epoch)
                    .catch_panic(|| {
                        observe_call(&vertex.name, || vertex.operator.retire_epoch(epoch))
                    })
                    .map_err(|message| WorkerError::Panicked {
                        operator: vertex.name.clone(),
                        epoch,
                        message,
                    })?;
            }
        }
        self.epochs.pop_front();
        self.epochs
            .iter_mut()
            .for_each(|state| state.is_stalled = false);
        self.oldest_epoch += 1;
        let link_batches = (self.link_inboxes.drain(..(epoch + 1, 0)))
            .map(|((_, sender), inbox)| (sender, inbox.batches));
        self.inbox.retire_epoch(epoch, link_batches);
        let payload = self.outputs.borrow_mut().remove(&epoch).unwrap_or_default();
        if self.config.index == 0 {
            self.events
                .push_back(WorkerEvent::Output { epoch, payload });
        }
        self.stored_outputs.remove_output(epoch);
        self.events.push_back(WorkerEvent::Retired(epoch));
        Ok(())
    }

    /// Writes part of the oldest checkpoint before `end_epoch`, and returns whether it could.
    ///
    /// A stage is ready as soon as a later epoch could run it. Writing it then, and not when that
    /// epoch arrives, keeps the work out of the rounds.
    fn advance_checkpoint(&mut self, end_epoch: Epoch) -> Result<bool, WorkerError> {
        let epoch = self.stages.oldest_open_checkpoint();
        let Some(epoch) = epoch.filter(|&epoch| epoch < end_epoch) else {
            return Ok(false);
        };
        let unretired_count = (epoch + 1).saturating_sub(self.oldest_epoch) as usize;
        let ready_stage = (self.stages.list_unwritten(epoch))
            .find(|stage| self.find_blocking_epoch(unretired_count, stage).is_none());
        match ready_stage {
            Some(stage) => self.stages.write_early(stage, &mut self.vertices)?,
            None if unretired_count > 0 => return Ok(false),
            None => {
                let delta = self.stages.close_checkpoint();
                self.events.push_back(WorkerEvent::Checkpoint(delta));
            }
        }
        Ok(true)
    }
}
