//! Construction of the dataflow graph.

mod bounded_loop;
mod builder;
mod channel;
mod exchange;
mod link;
mod message;

mod port;

mod round_trip;
mod scope;
mod stream;
mod validation;

use std::cell::{Cell, RefCell, RefMut};
use std::num::NonZero;
use std::rc::Rc;

pub(crate) use bounded_loop::Repetition;
pub use bounded_loop::{BoundedFeedback, BoundedLoop};
pub use builder::{OperatorBuilder, SharedState};
pub(crate) use channel::{Channel, UnsentIndex};
pub(crate) use link::Link;
pub use link::Route;
pub use message::{Message, Record};
pub use port::{Input, Output};
pub(crate) use port::{InputPort, OutputPort};
pub use scope::{Feedback, Scope};
pub use stream::Stream;
use validation::DeclaredLink;
pub use validation::GraphError;
pub(crate) use validation::Validator;

use crate::progress::{Edge, Location, LoopLimit};
use crate::{
    Context, Grid, InputBatch, Iteration, Operator, Partitioner, WorkerGroup, WorkerLayout,
};

/// See [`Scope::part_bytes`].
const DEFAULT_PART_BYTES: usize = 2 << 20;

/// When the worker runs a vertex that has input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Schedule {
    /// At once, in any order of timestamps. The vertex has no state.
    Stateless,
    /// At the end of each round, and again when the frontier has passed.
    Eager,
    /// When the frontier has passed.
    Complete,
    /// When no lexicographically earlier timestamp can reach it or a reader of its state.
    Serial,
    /// Like `Eager`, but regardless of other epochs. The worker sends on the link with this index.
    LinkSender(usize),
    /// When the group has nothing else to do. The worker receives from the link with this index.
    LinkReceiver(usize),
}

/// An operator with its ports.
pub(crate) struct Vertex {
    pub(crate) name: String,
    /// Whether the runtime has added the vertex, so that its name means nothing to the job's author.
    is_built_in: bool,
    pub(crate) scope: Rc<scope::ScopePath>,
    pub(crate) schedule: Schedule,
    pub(crate) runs_every_epoch: bool,
    pub(crate) runs_periodically: bool,
    /// An epoch in which the vertex runs even without input.
    pub(crate) forced_epoch: Option<crate::Epoch>,
    /// See [`OperatorBuilder::run_in_background`].
    pub(crate) following_round_count: Option<u32>,
    pub(crate) repetition: Option<Repetition>,
    pub(crate) inputs: Vec<Rc<dyn InputPort>>,
    pub(crate) outputs: Vec<Box<dyn OutputPort>>,
    pub(crate) operator: Box<dyn Operator>,
    /// The other operators that read the state of a [`Schedule::Serial`] vertex.
    pub(crate) state_readers: SharedState,
}

impl Vertex {
    /// Returns whether the job has added this stateful operator. Only those are named to users.
    pub(crate) fn is_reportable(&self) -> bool {
        !self.is_built_in && self.schedule != Schedule::Stateless
    }

    /// Returns the iteration whose checkpointed state a run at `iteration` modifies.
    pub(crate) fn select_stage(&self, iteration: Iteration) -> Iteration {
        match self.schedule {
            Schedule::Serial => Iteration::zero(self.scope.depth),
            _ => iteration,
        }
    }
}

/// The operator of a vertex whose records the worker moves: the input, exchange receivers and links.
struct RecordSource;

impl Operator for RecordSource {
    fn run(&mut self, _: &mut Context) {}
}

/// The graph under construction.
#[derive(Default)]
pub(crate) struct Graph {
    /// `None` from the creation of an operator's builder until it is built.
    pub(crate) vertices: Vec<Option<Vertex>>,
    pub(crate) edges: Vec<Edge>,
    pub(crate) loop_limits: Vec<LoopLimit>,
    pub(crate) channels: Vec<Rc<dyn Channel>>,
    pub(crate) unsent_index: UnsentIndex,
    /// The links between different groups.
    pub(crate) links: Vec<Link>,
    pub(crate) declared_links: Vec<DeclaredLink>,
    region_names: Vec<String>,
    lossless_crates: Vec<&'static str>,
    checked_types: Vec<&'static str>,
    pub(crate) input: Option<(Location, Output<InputBatch>)>,
    pub(crate) stored_outputs: crate::StoredOutputs,
    pub(crate) output: Rc<RefCell<std::collections::BTreeMap<crate::Epoch, Vec<u8>>>>,
}

/// What the handles of one worker's graph share during construction.
pub(crate) struct SharedGraph {
    graph: RefCell<Graph>,
    /// The index among all workers of `layout`.
    worker_index: usize,
    group: WorkerGroup,
    layout: WorkerLayout,
    seed: u64,
    part_bytes: Cell<usize>,
}

/// One worker's dataflow graph, which [`Job::build`](crate::Job::build) fills.
pub struct Dataflow {
    root: Scope,
    input: Stream<InputBatch>,
}

impl Dataflow {
    pub(crate) fn new(worker_index: usize, layout: WorkerLayout, seed: u64) -> Self {
        let graph = RefCell::default();
        let root = Scope::new_root(
            Rc::new(SharedGraph {
                graph,
                worker_index,
                group: layout.find_group(worker_index),
                layout,
                seed,
                part_bytes: Cell::new(DEFAULT_PART_BYTES),
            }),
            WorkerLayout::BASE_NAME,
        );
        let mut builder = root.new_operator("input");
        let (output, input) = builder.new_output();
        root.graph().input = Some((builder.location(), output));
        builder.run_every_epoch();
        builder.build_stateless(RecordSource);
        Self { root, input }
    }

    /// Creates a graph for one worker that never runs, to inspect what a job builds.
    pub fn new_detached() -> Self {
        Self::new(0, Grid::for_worker_count(1).into(), 0)
    }

    /// Returns a hash of the names, loop depths and edges of the operators built so far.
    pub fn hash_graph(&self) -> u64 {
        let graph = self.root.graph();
        let vertices = graph.vertices.iter().flatten();
        let vertices = Vec::from_iter(vertices.map(|vertex| (&vertex.name, vertex.scope.depth)));
        let edges = Vec::from_iter(graph.edges.iter().map(|edge| (edge.source, edge.target)));
        xxhash_rust::xxh3::xxh3_64(&crate::codec::encode(&(vertices, edges)))
    }

    /// Returns the stored outputs of the epochs that this worker computes again.
    pub fn get_stored_outputs(&self) -> crate::StoredOutputs {
        self.root.graph().stored_outputs.clone()
    }

    /// Returns the names of the regions created so far.
    pub fn list_region_names(&self) -> Vec<String> {
        self.root.graph().region_names.clone()
    }

    /// Returns the scope of the base group, outside all loops.
    pub fn root(&self) -> Scope {
        self.root.clone()
    }

    /// Creates a scope outside all loops, which runs on the groups that the [`WorkerLayout`] gives
    /// to `name`, or else on the base group. Records enter and leave it by [`Stream::link_to`].
    ///
    /// Its operators must share no state with those outside it.
    ///
    /// # Panics
    ///
    /// Panics if `name` is `base` or that of another region.
    pub fn new_region(&self, name: &str) -> Scope {
        let names = &mut self.root.graph().region_names;
        assert!(
            name != WorkerLayout::BASE_NAME && !names.iter().any(|it| it == name),
            "region name {name:?} is already in use"
        );
        names.push(name.to_owned());
        Scope::new_root(self.root.shared.clone(), name)
    }

    /// Sets [`Scope::part_bytes`] for what is built afterwards, so that a test splits small epochs.
    /// It determines batches, so it must not change during a cluster's life.
    pub fn set_part_bytes(&self, part_bytes: NonZero<usize>) {
        self.root.shared.part_bytes.set(part_bytes.get());
    }

    /// Returns this worker's partition of the input, in offset order.
    pub fn input(&self) -> Stream<InputBatch> {
        self.input.clone()
    }

    /// Returns the same graph, for a job that reads `input` instead of the log.
    pub(crate) fn with_input(&self, input: Stream<InputBatch>) -> Self {
        let root = self.root();
        Self { root, input }
    }

    /// Makes worker 0's last record of `summaries` in each epoch that epoch's output.
    ///
    /// The output of an epoch without a record is empty.
    pub fn output(&self, summaries: &Stream<Vec<u8>>) {
        let mut builder = self.root.new_operator("output");
        let input = builder.new_input(summaries);
        let outputs = self.root.graph().output.clone();
        builder.build_stateless(move |context: &mut Context| {
            if let Some(payload) = input.take(context).pop() {
                outputs.borrow_mut().insert(context.epoch(), payload);
            }
        });
    }

    /// Returns [`Scope::worker_index`] of the base group.
    pub fn worker_index(&self) -> usize {
        self.root.worker_index()
    }

    /// Returns the number of workers in the base group.
    pub fn worker_count(&self) -> usize {
        self.partitioner().worker_count()
    }

    /// Returns the assignment of keys to workers that [`Stream::exchange`] uses.
    pub fn partitioner(&self) -> Partitioner {
        self.root.partitioner()
    }

    pub(crate) fn into_graph(self) -> Graph {
        self.root.shared.graph.take()
    }
}

impl Scope {
    fn graph(&self) -> RefMut<'_, Graph> {
        self.shared.graph.borrow_mut()
    }
}
