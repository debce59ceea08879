//! The communities of the *residual* accounts, which are those outside all cores.
//!
//! One worker keeps a spanning forest of them, so a residual graph of any diameter takes one round
//! in each direction. A tree is either a whole connected part of the residual graph, or a *cluster*
//! of a larger part. An edge between clusters or cores only changes a counter.
//!
//! A contracted node counts as one account here, whose other accounts add to its degree.

mod accounts;
mod cluster_graph;
mod min_multiset;
mod parts;
mod traversal;
mod trees;

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Epoch, Input, Iteration, Operator, Output, Route, Scope,
    StateWriter, Stream,
};

use self::parts::{send_in_parts, split_off_tail};
use self::trees::Forest;
use super::parameters::Parameters;
use super::reports::Reports;
use super::residual::ResidualUpdate;

/// The encoded size of a node or a report, which converts `part_bytes` to a number of them.
const BYTES_PER_RECORD: usize = 16;

/// Returns the changes to the result that follow from `updates`, on worker 0. The forest runs in
/// `region`.
pub(super) fn build(
    dataflow: &Dataflow,
    region: &Scope,
    updates: &Stream<ResidualUpdate>,
    parameters: Parameters,
) -> Stream<Reports> {
    let max_length = dataflow.root().part_bytes().div_ceil(BYTES_PER_RECORD);
    let max_node_count = max_length.div_ceil(dataflow.partitioner().worker_count());
    // Edges are small, and a hub has all of its own on one worker.
    let updates = send_in_parts(updates, move |update| {
        (update.nodes.len() > max_node_count).then(|| ResidualUpdate {
            nodes: split_off_tail(&mut update.nodes, max_node_count),
            ..ResidualUpdate::default()
        })
    });
    // Gathering along the grid spares the forest a packet from every base worker.
    let updates = updates.send_to(|_| 0).link_to(region, Route::first());
    let mut builder = region.new_operator("community forest");
    let updates = builder.new_input(&updates);
    let (reports, report_stream) = builder.new_output();
    builder.build(ForestOperator {
        updates,
        reports,
        forest: Forest::new(parameters.min_cluster_volume),
    });
    let reports = send_in_parts(&report_stream, move |reports| {
        (reports.groups.len().max(reports.node_groups.len()) > max_length).then(|| Reports {
            groups: split_off_tail(&mut reports.groups, max_length),
            node_groups: split_off_tail(&mut reports.node_groups, max_length),
            small_communities: split_off_tail(&mut reports.small_communities, max_length),
            cluster_facts: Vec::new(),
        })
    });
    reports.link_to(&dataflow.root(), Route::first())
}

struct ForestOperator {
    updates: Input<ResidualUpdate>,
    reports: Output<Reports>,
    forest: Forest,
}

impl Operator for ForestOperator {
    fn run(&mut self, context: &mut Context) {
        let mut update = ResidualUpdate::default();
        for part in self.updates.take(context) {
            update.append(part);
        }
        self.reports.send(self.forest.apply_update(update));
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        self.forest.checkpoint(writer);
    }

    fn restore(
        &mut self,
        _: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        self.forest.restore(table, key, value)
    }

    fn finish_restore(&mut self, _: Epoch) {
        self.forest.finish_restore();
    }
}
