//! The operator that applies the deltas to a rank worker's copy of the graph.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use gyre_dataflow::{
    Context, DecodeError, Epoch, Input, Iteration, Operator, Output, StateWriter, Stream,
};

use super::delta::{GraphDelta, SeedMass};
use super::edges::EdgeIndex;
use super::placement::Placement;
use super::plan::RankPlan;
use super::sources::Sources;
use crate::graph::SharedGraph;

const EDGES_TABLE: u8 = 0;
const SOURCES_TABLE: u8 = 1;
const HAS_RUN_TABLE: u8 = 2;

/// The part of the graph that one rank worker needs.
pub(super) struct RankGraph {
    pub edges: EdgeIndex,
    pub sources: Sources,
    /// Those of the epochs in flight.
    pub plans: BTreeMap<Epoch, RankPlan>,
}

pub(super) type SharedRankGraph = Rc<RefCell<RankGraph>>;

/// Returns the graph that `deltas` maintain, and their seed masses. An operator that has those as an
/// input runs only once the graph reflects the epoch.
pub(super) fn build(
    base_graph: &SharedGraph,
    deltas: &Stream<GraphDelta>,
    placement: Placement,
) -> (SharedRankGraph, Stream<SeedMass>) {
    let base_graph = (deltas.scope().is_on_base_group()).then(|| base_graph.clone());
    let graph = Rc::new(RefCell::new(RankGraph {
        edges: EdgeIndex::new(base_graph.is_none()),
        sources: Sources::default(),
        plans: BTreeMap::new(),
    }));
    let mut builder = deltas.scope().new_operator("rank.edit");
    let deltas = builder.new_input(deltas);
    let (seed_masses, seed_mass_stream) = builder.new_output();
    builder.run_eagerly();
    builder.build(Edit {
        deltas,
        seed_masses,
        graph: graph.clone(),
        base_graph,
        placement,
        source_changes: Vec::new(),
        has_run: false,
    });
    (graph, seed_mass_stream)
}

struct Edit {
    deltas: Input<GraphDelta>,
    seed_masses: Output<SeedMass>,
    graph: SharedRankGraph,
    /// Present on the base group, where it holds the same edges and a restore derives them from it.
    base_graph: Option<SharedGraph>,
    placement: Placement,
    /// Those of the current epoch so far.
    source_changes: Vec<u8>,
    /// Whether an earlier epoch has changed the graph, so that accounts may have masses.
    has_run: bool,
}

impl Operator for Edit {
    fn run(&mut self, context: &mut Context) {
        let (graph, epoch) = (&mut *self.graph.borrow_mut(), context.epoch());
        for delta in self.deltas.take(context) {
            graph.edges.buffer_toggles(&delta.toggled_edges);
            if self.has_run {
                self.source_changes.extend_from_slice(&delta.source_changes);
            } else {
                // Nothing undoes the first epoch, so its parts need no buffer.
                graph
                    .sources
                    .apply_changes(epoch, &delta.source_changes, None);
            }
            self.seed_masses.send_all(delta.seed_masses);
            graph.plans.extend(delta.plan.map(|plan| (epoch, plan)));
        }
        if context.is_complete() {
            graph.edges.apply_buffered_toggles(epoch);
            let placement = std::mem::replace(&mut self.has_run, true).then_some(self.placement);
            let source_changes = std::mem::take(&mut self.source_changes);
            graph
                .sources
                .apply_changes(epoch, &source_changes, placement);
        }
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        let graph = &mut *self.graph.borrow_mut();
        graph.edges.write(writer.table(EDGES_TABLE));
        graph.sources.write(writer.table(SOURCES_TABLE));
        writer.table(HAS_RUN_TABLE).put(&[], &[]);
    }

    fn restore(
        &mut self,
        _: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        self.has_run = true;
        match table {
            EDGES_TABLE => self.graph.borrow_mut().edges.restore(key, value),
            SOURCES_TABLE => self.graph.borrow_mut().sources.restore(key, value),
            HAS_RUN_TABLE => Ok(()),
            _ => Err(DecodeError::new(format!("rank.edit has no table {table}"))),
        }
    }

    fn finish_restore(&mut self, epoch: Epoch) {
        if let Some(base_graph) = &self.base_graph {
            (self.graph.borrow_mut().edges).load_graph(&base_graph.borrow(), epoch);
        }
    }

    fn retire_epoch(&mut self, epoch: Epoch) {
        let graph = &mut *self.graph.borrow_mut();
        graph.edges.retire_epoch(epoch);
        graph.sources.retire_epoch(epoch);
        graph
            .plans
            .retain(|&planned_epoch, _| planned_epoch > epoch);
    }
}
