//! Construction of one operator.

use std::cell::RefCell;
use std::rc::Rc;

use super::port::{Consumer, RecordQueue};
use super::{Input, InputPort, Output, OutputPort, Repetition, Schedule, Scope, Stream, Vertex};
use crate::Operator;
use crate::progress::{Edge, Location};

/// Identifies the state of an operator that [runs serially](OperatorBuilder::run_serially), for
/// [`OperatorBuilder::read_state`].
#[derive(Clone, Default)]
pub struct SharedState(pub(crate) Rc<RefCell<Vec<Location>>>);

/// Declares an operator's ports and schedule; [`Self::build`] adds it to the graph.
#[must_use = "an operator must be built"]
pub struct OperatorBuilder {
    scope: Scope,
    name: String,
    is_built_in: bool,
    location: Location,
    schedule: Schedule,
    runs_every_epoch: bool,
    runs_periodically: bool,
    forced_epoch: Option<crate::Epoch>,
    following_round_count: Option<u32>,
    repetition: Option<Repetition>,
    inputs: Vec<Rc<dyn InputPort>>,
    outputs: Vec<Box<dyn OutputPort>>,
    state_readers: SharedState,
}

impl OperatorBuilder {
    pub(super) fn new(scope: Scope, name: &str) -> Self {
        let location = scope.graph().vertices.len();
        scope.graph().vertices.push(None);
        Self {
            scope,
            name: name.to_owned(),
            is_built_in: false,
            location,
            schedule: Schedule::Complete,
            runs_every_epoch: false,
            runs_periodically: false,
            forced_epoch: None,
            following_round_count: None,
            repetition: None,
            inputs: Vec::new(),
            outputs: Vec::new(),
            state_readers: SharedState::default(),
        }
    }

    /// Adds an input that receives this worker's records of `stream`.
    ///
    /// # Panics
    ///
    /// Panics if `stream` belongs to another scope.
    pub fn new_input<T: Clone + 'static>(&mut self, stream: &Stream<T>) -> Input<T> {
        self.scope.assert_same(&stream.scope);
        let queue = Rc::new(RecordQueue::default());
        for (producer, summary) in &stream.sources {
            let (location, summary) = (self.location, *summary);
            let consumer = Consumer {
                location,
                summary,
                queue: queue.clone(),
            };
            producer.consumers.borrow_mut().push(consumer);
            let edge = Edge {
                source: producer.location,
                target: location,
                summary,
                is_remote: false,
            };
            self.scope.graph().edges.push(edge);
        }
        self.inputs.push(queue.clone());
        Input(queue)
    }

    /// Adds an output, and returns it with the stream of its records.
    pub fn new_output<T: Clone + 'static>(&mut self) -> (Output<T>, Stream<T>) {
        let output = Output::new(self.location);
        self.outputs.push(Box::new(Output(output.0.clone())));
        let stream = Stream::new(self.scope.clone(), output.0.clone());
        (output, stream)
    }

    /// Runs the operator on every worker at the first iteration of every epoch, with or without
    /// input.
    pub fn run_every_epoch(&mut self) {
        self.runs_every_epoch = true;
    }

    /// Like [`Self::run_every_epoch`], for every [`EXPIRY_INTERVAL`](crate::EXPIRY_INTERVAL) epochs. An
    /// operator whose state expires needs it to free that state while the cluster refuses input. It must be
    /// in the root scope, and send nothing in a run without input.
    pub fn run_periodically(&mut self) {
        self.runs_periodically = true;
    }

    /// Like [`Self::run_every_epoch`], for only `epoch`. The operator must be in the root scope.
    pub fn run_in_epoch(&mut self, epoch: crate::Epoch) {
        self.forced_epoch = Some(epoch);
    }

    /// Also runs the operator in each round in which it has input while its frontier has not
    /// passed, so that input does not accumulate. A complete run always follows.
    ///
    /// An early run still follows all runs of earlier epochs at iterations up to its own, but may
    /// precede runs of its own epoch at earlier iterations.
    pub fn run_eagerly(&mut self) {
        self.schedule = Schedule::Eager;
    }

    /// Lets the operator's complete run overlap with the exchange that ends its round, and delivers its
    /// output one round later. That applies only while a [`BoundedLoop`](crate::BoundedLoop) on the same
    /// worker has more iterations left than the `following_round_count` rounds that the output usually causes.
    ///
    /// # Panics
    ///
    /// Panics inside a loop.
    pub fn run_in_background(&mut self, following_round_count: u32) {
        assert_eq!(
            self.scope.path.depth, 0,
            "run_in_background needs the root scope, but operator {} is in a loop",
            self.name
        );
        self.following_round_count = Some(following_round_count);
    }

    /// Runs the operator in the lexicographic order of timestamps: it finishes all iterations of
    /// an epoch before it starts the next epoch.
    ///
    /// Epochs no longer overlap in this operator. In exchange, a run may read and modify the state
    /// of every iteration. That state is checkpointed as a whole, as that of the first iteration.
    pub fn run_serially(&mut self) -> SharedState {
        self.schedule = Schedule::Serial;
        self.state_readers.clone()
    }

    /// Declares that this operator reads `state`, whose owner then never runs ahead of it.
    ///
    /// An input of this operator must be downstream of the owner, in the owner's scope or a loop
    /// inside it. A run then sees `state` exactly as of its own timestamp.
    pub fn read_state(&mut self, state: &SharedState) {
        state.0.borrow_mut().push(self.location);
    }

    /// Adds `operator` to the graph.
    pub fn build(self, operator: impl Operator) {
        let mut graph = self.scope.graph();
        let is_unused = |name: &String| {
            graph
                .vertices
                .iter()
                .flatten()
                .all(|vertex| vertex.name != *name)
        };
        let name = std::iter::once(self.name.clone())
            .chain((2..).map(|number| format!("{}#{number}", self.name)))
            .find(is_unused)
            .expect("the candidate names are unbounded");
        graph.vertices[self.location] = Some(Vertex {
            name,
            is_built_in: self.is_built_in,
            scope: self.scope.path.clone(),
            schedule: self.schedule,
            runs_every_epoch: self.runs_every_epoch && self.scope.is_local(),
            runs_periodically: self.runs_periodically && self.scope.is_local(),
            forced_epoch: self.forced_epoch.filter(|_| self.scope.is_local()),
            following_round_count: self.following_round_count,
            repetition: self.repetition,
            inputs: self.inputs,
            outputs: self.outputs,
            operator: Box::new(operator),
            state_readers: self.state_readers,
        });
    }

    /// Adds an `operator` that keeps no state between runs. It runs as soon as it has input,
    /// without waiting for its frontier or for earlier epochs.
    pub fn build_stateless(mut self, operator: impl Operator) {
        self.schedule = Schedule::Stateless;
        self.build(operator);
    }

    /// Adds an `operator` of the runtime itself.
    pub(super) fn build_built_in(mut self, schedule: Schedule, operator: impl Operator) {
        (self.schedule, self.is_built_in) = (schedule, true);
        self.build(operator);
    }

    pub(super) fn repeat(&mut self, repetition: Repetition) {
        self.repetition = Some(repetition);
    }

    pub(super) fn location(&self) -> Location {
        self.location
    }
}
