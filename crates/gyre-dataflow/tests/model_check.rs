//! Model-checks progress tracking: runs real workers under every order of deliveries.
//!
//! An action gives a worker one input or one batch and steps it until it is idle. A worker cannot
//! be cloned, so a state keeps the actions that led to it and is rebuilt from them. States are
//! identified by what each worker has received, and every transition between them is checked.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use gyre_dataflow::testing::job_from_fn;
use gyre_dataflow::{
    Batch, Context, Dataflow, Epoch, EpochInput, Grid, Input, InputBatch, Job, Operator, Output,
    Route, Stream, Timestamp, Worker, WorkerConfig, WorkerEvent, WorkerLayout, codec,
};
use stateright::{Checker, Model, Property};

/// A record: the iterations that remain, and a value.
type Record = (u8, u64);

/// Adds to each record's value all that it has seen at earlier timestamps.
///
/// It panics if it runs behind its frontier, that is, at or before a timestamp that has run.
struct Accumulator {
    input: Input<Record>,
    output: Output<Record>,
    sums: Vec<(Timestamp, u64)>,
    /// Also adds what it has seen at incomparable timestamps, which depends on timing.
    is_timing_dependent: bool,
}

impl Operator for Accumulator {
    fn run(&mut self, context: &mut Context) {
        let now = context.timestamp();
        let passed = self.sums.iter().find(|(time, _)| now.less_equal(time));
        assert!(passed.is_none(), "{now:?} runs after {passed:?}");
        let visible = self
            .sums
            .iter()
            .filter(|(time, _)| self.is_timing_dependent || time.less_equal(&now));
        let mut sum = visible.fold(0_u64, |total, (_, sum)| total.wrapping_add(*sum));
        for (remaining, value) in self.input.take(context) {
            sum = sum.wrapping_mul(31).wrapping_add(value);
            self.output.send((remaining, sum));
        }
        self.sums.push((now, sum));
    }
}

fn add_accumulator(records: &Stream<Record>, is_timing_dependent: bool) -> Stream<Record> {
    let mut builder = records.scope().new_operator("accumulate");
    let input = builder.new_input(records);
    let (output, results) = builder.new_output();
    builder.build(Accumulator {
        input,
        output,
        sums: Vec::new(),
        is_timing_dependent,
    });
    results
}

fn read_records(dataflow: &Dataflow) -> Stream<Record> {
    (dataflow.input()).map(|batch| (batch.payload[0], batch.offset + 1))
}

fn output_total(dataflow: &Dataflow, records: &Stream<Record>) {
    let values = records.map(|(_, value)| value);
    let total = values.gather(|total, value| *total = total.wrapping_add(value));
    dataflow.output(&total.map(|total| codec::encode(&total)));
}

/// Creates a bounded loop in the region `ring`, which a record without remaining iterations does not
/// start. Each iteration accumulates, after an exchange if `has_exchange`.
fn create_ring_job(
    iteration_count: u32,
    has_exchange: bool,
    is_timing_dependent: bool,
) -> Arc<dyn Job> {
    job_from_fn(move |dataflow| {
        let records = read_records(dataflow).filter(|&(remaining, _)| remaining > 0);
        let region = dataflow.new_region("ring");
        let width = region.partitioner().worker_count();
        let create_route = || Route::to(move |&(_, value): &Record| value as usize % width);
        let ring = region.new_bounded_loop("ring", iteration_count, &records);
        let (feedback, previous) = ring.feedback();
        let mut records = (ring.enter(&records.link_to(&region, create_route()))).concat(&previous);
        if has_exchange {
            records = records.send_to(|_| 0);
        }
        let results = add_accumulator(&records, is_timing_dependent);
        feedback.connect(&results, create_route());
        output_total(
            dataflow,
            &results.leave().link_to(&dataflow.root(), Route::to(|_| 0)),
        );
    })
}

fn create_ring_layout(base_width: usize, group_count: usize, width: usize) -> WorkerLayout {
    WorkerLayout::from(Grid::new(&[base_width])).with_region("ring", group_count, width)
}

/// Creates `depth` nested loops, the innermost of which exchanges and accumulates.
fn create_job(depth: usize, is_timing_dependent: bool) -> Arc<dyn Job> {
    fn add_loop(
        stream: &Stream<Record>,
        depth: usize,
        is_timing_dependent: bool,
    ) -> Stream<Record> {
        let scope = stream.scope().new_loop(&format!("loop{depth}"));
        let (feedback, previous) = scope.feedback::<Record>();
        let records = stream.enter(&scope).concat(&previous);
        let results = if depth > 1 {
            add_loop(&records, depth - 1, is_timing_dependent)
        } else {
            let records = records.send_to(|&(remaining, _)| usize::from(remaining % 2));
            add_accumulator(&records, is_timing_dependent)
        };
        let unfinished = results.filter(|&(remaining, _)| remaining > 0);
        feedback.connect(&unfinished.map(|(remaining, value)| (remaining - 1, value)));
        results.leave()
    }

    job_from_fn(move |dataflow| {
        let records = add_loop(&read_records(dataflow), depth, is_timing_dependent);
        output_total(dataflow, &records);
    })
}

/// The receiver, sender, epoch and round of a batch.
type BatchId = (usize, usize, Epoch, u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    PushInput(usize),
    Deliver(BatchId),
    /// Replaces the worker with a new one, which needs every input and batch again.
    Replace(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Observation {
    input_counts: BTreeMap<usize, usize>,
    delivered: BTreeSet<BatchId>,
    sent: BTreeSet<BatchId>,
    /// The link batches that flow control may withhold indefinitely.
    withholdable: BTreeSet<BatchId>,
    has_replaced: bool,
    is_finished: bool,
    /// Whether a batch or an output differed from the first schedule's.
    has_diverged: bool,
}

#[derive(Clone, Debug, Default)]
struct State {
    history: Vec<Action>,
    observation: Observation,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.observation.hash(hasher);
    }
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        self.observation == other.observation
    }
}

/// Everything that the workers emitted in one run.
#[derive(Default)]
struct Trace {
    batches: BTreeMap<BatchId, Batch>,
    outputs: Vec<(Epoch, Vec<u8>)>,
}

struct ProgressModel {
    job: Arc<dyn Job>,
    layout: WorkerLayout,
    /// The iterations that each epoch's record takes. Worker `epoch % base_worker_count` gets it.
    iteration_counts: Vec<u8>,
    may_replace: bool,
    /// The run in which each epoch finishes before the next one starts.
    expected: Option<Trace>,
}

impl ProgressModel {
    fn new(
        job: Arc<dyn Job>,
        layout: impl Into<WorkerLayout>,
        iteration_counts: &[u8],
        may_replace: bool,
    ) -> Self {
        let (layout, iteration_counts) = (layout.into(), iteration_counts.to_vec());
        let mut model = Self {
            job,
            layout,
            iteration_counts,
            may_replace,
            expected: None,
        };
        let mut state = State::default();
        let get_order = |state: &State, action: &Action| match *action {
            Action::Deliver((_, _, epoch, _)) => epoch as usize,
            Action::PushInput(worker) => state
                .observation
                .input_counts
                .get(&worker)
                .map_or(0, |count| *count),
            Action::Replace(_) => usize::MAX,
        };
        while !state.observation.is_finished {
            let actions = model.list_actions(&state.observation).into_iter();
            let action = actions.min_by_key(|action| get_order(&state, action));
            state = model
                .next_state(&state, action.expect("no deadlock"))
                .unwrap();
        }
        model.expected = Some(model.replay_history(&state.history).1);
        model
    }

    fn list_actions(&self, observation: &Observation) -> Vec<Action> {
        let undelivered = observation.sent.difference(&observation.delivered);
        let get_count = |worker| {
            observation
                .input_counts
                .get(&worker)
                .map_or(0, |count| *count)
        };
        let workers = (0..self.layout.base_worker_count())
            .filter(|&worker| get_count(worker) < self.iteration_counts.len());
        undelivered
            .copied()
            .map(Action::Deliver)
            .chain(workers.map(Action::PushInput))
            .collect()
    }

    fn replay_history(&self, history: &[Action]) -> (Observation, Trace) {
        let create_worker = |index| {
            let config = WorkerConfig {
                index,
                layout: self.layout.clone(),
                seed: 0,
                max_epochs_in_flight: 3,
            };
            Worker::new(config, &*self.job)
        };
        let mut workers: Vec<_> = (0..self.layout.worker_count()).map(create_worker).collect();
        let (mut observation, mut trace) = (Observation::default(), Trace::default());
        for &action in history {
            let index = match action {
                Action::PushInput(index) => {
                    let epoch = workers[index].next_input_epoch();
                    let is_owner = epoch as usize % self.layout.base_worker_count() == index;
                    let batch =
                        InputBatch::new(epoch, 1, vec![self.iteration_counts[epoch as usize]]);
                    let batches = Vec::from_iter(is_owner.then_some(batch));
                    workers[index].push_input(EpochInput {
                        epoch,
                        batches,
                        checkpoint: false,
                    });
                    *observation.input_counts.entry(index).or_default() += 1;
                    index
                }
                Action::Deliver(id) => {
                    workers[id.0]
                        .handle_batch(trace.batches[&id].clone())
                        .unwrap();
                    observation.delivered.insert(id);
                    id.0
                }
                Action::Replace(index) => {
                    workers[index] = create_worker(index);
                    observation.input_counts.remove(&index);
                    observation.delivered.retain(|id| id.0 != index);
                    observation.has_replaced = true;
                    index
                }
            };
            while workers[index].step().unwrap() {}
            while let Some(event) = workers[index].poll_event() {
                observation.has_diverged |= !self.record_event(event, &mut trace);
            }
        }
        let epoch_count = self.iteration_counts.len() as Epoch;
        observation.is_finished = workers
            .iter()
            .all(|worker| worker.oldest_unretired_epoch() == epoch_count);
        observation.sent = trace.batches.keys().copied().collect();
        let is_withholdable = |&&id: &&BatchId| {
            let (receiver, sender, epoch, round) = id;
            let worker = &workers[receiver];
            trace.batches[&id].hop == Batch::LINK_HOP
                && (epoch, round)
                    > (
                        worker.oldest_unretired_epoch(),
                        worker.get_link_position(sender),
                    )
        };
        observation.withholdable = observation
            .sent
            .iter()
            .filter(is_withholdable)
            .copied()
            .collect();
        (observation, trace)
    }

    /// Adds `event` to `trace`, and returns whether it is as expected.
    fn record_event(&self, event: WorkerEvent, trace: &mut Trace) -> bool {
        let expected = self.expected.as_ref();
        match event {
            WorkerEvent::Send(batch) => {
                let id = (batch.receiver, batch.sender, batch.epoch, batch.round);
                let is_expected = expected.is_none_or(|expected| {
                    expected
                        .batches
                        .get(&id)
                        .is_some_and(|other| other.payload == batch.payload)
                });
                trace.batches.insert(id, batch);
                is_expected
            }
            WorkerEvent::Output { epoch, payload } => {
                trace.outputs.push((epoch, payload));
                expected.is_none_or(|expected| {
                    trace.outputs.last() == expected.outputs.get(epoch as usize)
                })
            }
            _ => true,
        }
    }
}

impl Model for ProgressModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if !state.observation.has_diverged {
            actions.extend(self.list_actions(&state.observation));
            if self.may_replace && !state.observation.has_replaced {
                actions.extend((0..self.layout.worker_count()).map(Action::Replace));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let history = [&state.history[..], &[action]].concat();
        Some(State {
            observation: self.replay_history(&history).0,
            history,
        })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("identical batches", |_, state: &State| {
                !state.observation.has_diverged
            }),
            // Actions only add to what was received, so without a deadlock every run finishes.
            Property::always("no deadlock", |model: &Self, state: &State| {
                let observation = &state.observation;
                let is_guaranteed = |action: &Action| match action {
                    Action::Deliver(id) => !observation.withholdable.contains(id),
                    _ => true,
                };
                observation.is_finished || model.list_actions(observation).iter().any(is_guaranteed)
            }),
        ]
    }
}

fn assert_holds(model: ProgressModel) {
    let checker = model.checker().spawn_bfs().join();
    println!(
        "{} states, {} transitions",
        checker.unique_state_count(),
        checker.state_count()
    );
    checker.assert_properties();
}

#[test]
fn three_overlapping_epochs_in_a_loop() {
    assert_holds(ProgressModel::new(
        create_job(1, false),
        Grid::new(&[2]),
        &[3, 0, 2],
        false,
    ));
}

#[test]
fn two_overlapping_epochs_in_nested_loops() {
    assert_holds(ProgressModel::new(
        create_job(2, false),
        Grid::new(&[2]),
        &[3, 2],
        false,
    ));
}

#[test]
fn relayed_batches_on_a_two_dimensional_grid() {
    assert_holds(ProgressModel::new(
        create_job(1, false),
        Grid::new(&[2, 2]),
        &[1],
        false,
    ));
}

#[test]
fn worker_replaced_at_any_moment() {
    assert_holds(ProgressModel::new(
        create_job(1, false),
        Grid::new(&[2]),
        &[1, 1],
        true,
    ));
}

#[test]
fn operator_that_depends_on_timing_is_found() {
    let model = ProgressModel::new(create_job(1, true), Grid::new(&[2]), &[2, 2], false);
    model
        .checker()
        .spawn_bfs()
        .join()
        .assert_any_discovery("identical batches");
}

#[test]
fn overlapping_and_idle_epochs_on_a_ring_of_two_groups() {
    let (job, layout) = (
        create_ring_job(3, false, false),
        create_ring_layout(1, 2, 1),
    );
    assert_holds(ProgressModel::new(
        job.clone(),
        layout.clone(),
        &[1, 1],
        false,
    ));
    assert_holds(ProgressModel::new(job, layout, &[1, 0], false));
}

#[test]
fn links_between_groups_that_exchange() {
    let (job, layout) = (create_ring_job(2, true, false), create_ring_layout(2, 1, 2));
    assert_holds(ProgressModel::new(job, layout, &[1], false));
}

#[test]
fn ring_worker_replaced_at_any_moment() {
    let (job, layout) = (
        create_ring_job(4, false, false),
        create_ring_layout(1, 2, 1),
    );
    assert_holds(ProgressModel::new(job, layout, &[1], true));
}

#[test]
fn ring_operator_that_depends_on_timing_is_found() {
    let (job, layout) = (create_ring_job(3, false, true), create_ring_layout(1, 2, 1));
    let checker = ProgressModel::new(job, layout, &[1, 1], false).checker();
    checker
        .spawn_bfs()
        .join()
        .assert_any_discovery("identical batches");
}
