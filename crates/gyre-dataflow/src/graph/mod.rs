//! Construction of the dataflow graph.

mod builder;
mod channel;
mod exchange;
mod increments;
mod message;
mod packed_run;
mod port;
mod radix_sort;
mod scope;
mod stream;

use std::cell::{RefCell, RefMut};
use std::rc::Rc;

pub use builder::{OperatorBuilder, SharedState};
pub(crate) use channel::Channel;
pub use increments::Increment;
pub use message::{Message, Record};
pub use port::{Input, Output};
pub(crate) use port::{InputPort, OutputPort};
pub use scope::{Feedback, Scope};
pub use stream::Stream;

use crate::progress::{Edge, Location};
use crate::{Context, Grid, InputBatch, Iteration, Operator, Partitioner};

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
}

/// An operator with its ports.
pub(crate) struct Vertex {
    pub(crate) name: String,
    pub(crate) scope: Rc<scope::ScopePath>,
    pub(crate) schedule: Schedule,
    pub(crate) runs_every_epoch: bool,
    pub(crate) inputs: Vec<Rc<dyn InputPort>>,
    pub(crate) outputs: Vec<Box<dyn OutputPort>>,
    pub(crate) operator: Box<dyn Operator>,
    /// The other operators that read the state of a [`Schedule::Serial`] vertex.
    pub(crate) state_readers: SharedState,
}

impl Vertex {
    /// Returns the iteration whose checkpointed state a run at `iteration` modifies.
    pub(crate) fn select_stage(&self, iteration: Iteration) -> Iteration {
        match self.schedule {
            Schedule::Serial => Iteration::zero(self.scope.depth),
            _ => iteration,
        }
    }
}

/// The operator of a vertex whose outputs the worker fills: the input and exchange receivers.
struct Source;

impl Operator for Source {
    fn run(&mut self, _: &mut Context) {}
}

/// The graph under construction.
#[derive(Default)]
pub(crate) struct Graph {
    /// `None` from the creation of an operator's builder until it is built.
    pub(crate) vertices: Vec<Option<Vertex>>,
    pub(crate) edges: Vec<Edge>,
    pub(crate) channels: Vec<Rc<dyn Channel>>,
    pub(crate) input: Option<(Location, Output<InputBatch>)>,
    pub(crate) output: Rc<RefCell<std::collections::BTreeMap<crate::Epoch, Vec<u8>>>>,
}

/// What the handles of one worker's graph share during construction.
pub(crate) struct Shared {
    graph: RefCell<Graph>,
    worker_index: usize,
    grid: Grid,
    partitioner: Partitioner,
}

/// One worker's dataflow graph, which [`Job::build`](crate::Job::build) fills.
pub struct Dataflow {
    root: Scope,
    input: Stream<InputBatch>,
}

impl Dataflow {
    pub(crate) fn new(worker_index: usize, grid: Grid, partitioner: Partitioner) -> Self {
        let graph = RefCell::default();
        let root = Scope::new_root(Rc::new(Shared {
            graph,
            worker_index,
            grid,
            partitioner,
        }));
        let mut builder = root.new_operator("input");
        let (output, input) = builder.new_output();
        root.graph().input = Some((builder.location(), output));
        builder.run_every_epoch();
        builder.build_stateless(Source);
        Self { root, input }
    }

    /// Creates a graph for one worker that never runs, to inspect what a job builds.
    pub fn new_detached() -> Self {
        Self::new(0, Grid::for_worker_count(1), Partitioner::new(0, 1))
    }

    /// Returns a hash of the names, loop depths and edges of the operators built so far.
    pub fn hash_graph(&self) -> u64 {
        let graph = self.root.graph();
        let vertices = graph.vertices.iter().flatten();
        let vertices = Vec::from_iter(vertices.map(|vertex| (&vertex.name, vertex.scope.depth)));
        let edges = Vec::from_iter(graph.edges.iter().map(|edge| (edge.source, edge.target)));
        xxhash_rust::xxh3::xxh3_64(&crate::codec::encode(&(vertices, edges)))
    }

    /// Returns the scope outside all loops.
    pub fn root(&self) -> Scope {
        self.root.clone()
    }

    /// Returns this worker's partition of the input, in offset order.
    pub fn input(&self) -> Stream<InputBatch> {
        self.input.clone()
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

    /// Returns the index of the worker that is being built.
    pub fn worker_index(&self) -> usize {
        self.root.worker_index()
    }

    /// Returns the number of workers.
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
