//! The operator that prepares a rank worker's view of the graph for each epoch.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use gyre_dataflow::{
    Context, DecodeError, Epoch, Input, Iteration, Operator, Output, StateWriter, Stream,
};

use super::delta::{GraphDelta, SeedMass};
use super::plan::RankPlan;
use super::replica::Replica;
use super::sources::EpochEdits;
use crate::graph::SharedGraph;

const REPLICA_TABLE: u8 = 0;
const HAS_RUN_TABLE: u8 = 1;

/// Where a rank worker finds the out-edges of its accounts.
pub(super) enum EdgeStore {
    /// The loop runs on the base group.
    Graph(SharedGraph),
    Replica(Box<Replica>),
}

/// The part of the graph that one rank worker needs.
pub(super) struct RankGraph {
    pub store: EdgeStore,
    /// Those of the epochs in flight. The first epoch of a job has none, since no account has a mass.
    pub edits: BTreeMap<Epoch, EpochEdits>,
    pub plans: BTreeMap<Epoch, RankPlan>,
}

impl RankGraph {
    pub fn new(store: EdgeStore) -> Self {
        Self {
            store,
            edits: BTreeMap::new(),
            plans: BTreeMap::new(),
        }
    }

    pub fn index_count(&self) -> usize {
        match &self.store {
            EdgeStore::Graph(graph) => graph.borrow().index_count(),
            EdgeStore::Replica(replica) => replica.index_count(),
        }
    }
}

pub(super) type SharedRankGraph = Rc<RefCell<RankGraph>>;

/// Returns the graph that `deltas` maintain, and their seed masses. An operator that has those as an
/// input runs only once the graph reflects the epoch.
pub(super) fn build(
    base_graph: &SharedGraph,
    deltas: &Stream<GraphDelta>,
) -> (SharedRankGraph, Stream<SeedMass>) {
    let store = match deltas.scope().is_on_base_group() {
        true => EdgeStore::Graph(base_graph.clone()),
        false => EdgeStore::Replica(Box::default()),
    };
    let graph = Rc::new(RefCell::new(RankGraph::new(store)));
    let mut builder = deltas.scope().new_operator("rank.edit");
    let deltas = builder.new_input(deltas);
    let (seed_masses, seed_mass_stream) = builder.new_output();
    builder.run_eagerly();
    builder.build(Edit {
        deltas,
        seed_masses,
        graph: graph.clone(),
        source_changes: Vec::new(),
        has_run: false,
    });
    (graph, seed_mass_stream)
}

struct Edit {
    deltas: Input<GraphDelta>,
    seed_masses: Output<SeedMass>,
    graph: SharedRankGraph,
    /// Those of the current epoch so far.
    source_changes: Vec<u8>,
    /// Whether an earlier epoch has changed the graph, so that accounts may have masses.
    has_run: bool,
}

impl Operator for Edit {
    fn run(&mut self, context: &mut Context) {
        let (graph, epoch) = (&mut *self.graph.borrow_mut(), context.epoch());
        for delta in self.deltas.take(context) {
            match &mut graph.store {
                // Nothing undoes the first epoch, so its parts need no buffer.
                EdgeStore::Replica(replica) if !self.has_run => {
                    replica.apply_changes(epoch, &delta.source_changes);
                }
                _ => self.source_changes.extend_from_slice(&delta.source_changes),
            }
            self.seed_masses.send_all(delta.seed_masses);
            graph.plans.extend(delta.plan.map(|plan| (epoch, plan)));
        }
        if context.is_complete() && std::mem::replace(&mut self.has_run, true) {
            let edits = match &mut graph.store {
                EdgeStore::Graph(graph) => EpochEdits::from_graph(&graph.borrow(), epoch),
                EdgeStore::Replica(replica) => {
                    replica.apply_changes(epoch, &std::mem::take(&mut self.source_changes))
                }
            };
            graph.edits.insert(epoch, edits);
        }
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        if let EdgeStore::Replica(replica) = &mut self.graph.borrow_mut().store {
            replica.write(writer.table(REPLICA_TABLE));
        }
        writer.table(HAS_RUN_TABLE).set_sole_record(&());
    }

    fn restore(
        &mut self,
        _: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        self.has_run = true;
        match (table, &mut self.graph.borrow_mut().store) {
            (REPLICA_TABLE, EdgeStore::Replica(replica)) => replica.restore(key, value),
            (HAS_RUN_TABLE, _) => Ok(()),
            _ => Err(DecodeError::new(format!("rank.edit has no table {table}"))),
        }
    }

    fn retire_epoch(&mut self, epoch: Epoch) {
        let graph = &mut *self.graph.borrow_mut();
        graph.edits.retain(|&edit_epoch, _| edit_epoch > epoch);
        graph.plans.retain(|&plan_epoch, _| plan_epoch > epoch);
    }
}
