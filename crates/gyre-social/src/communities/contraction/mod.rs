//! Shrinks a residual graph that is too large for the forest's worker, on all base workers.
//!
//! At each *level*, a node picks the vertex with the least keyed hash among itself and its neighbors
//! as its *parent*. The nodes with one parent are in one community, and form one node of the next
//! level, which has about half as many or fewer. One edge changes a node's parent with a probability of
//! `1 / degree`, so a node with too many accounts for its degree is its own parent.
//!
//! A small node without neighbors is a finished community or, if it touches cores, picks a reserved
//! vertex that stands for those cores on its worker. The first level that is small enough goes to the
//! forest, and `expansion` passes the groups back down. A level costs three rounds in all.

mod expansion;
mod join;
mod level;
mod multimap;

use gyre_dataflow::{
    Context, DecodeError, Input, Iteration, Operator, Output, StateWriter, Stream,
};

pub(super) use self::expansion::expand_groups;
use self::join::join_by_vertex;
use self::level::Level;
use super::change::{Change, send_changes_to_vertex};
use super::parameters::Parameters;
use super::reports::Reports;
use super::residual::{Node, ResidualUpdate};
use crate::graph::{Vertex, VertexSpace};

/// This level always goes to the forest. That many halvings leave 2^18 of 2^32 accounts.
const MAX_LEVEL: u8 = 14;

/// A node with its vertex, as a part of a node of the next level.
type Child = (Vertex, Node);

/// The streams that leave the contraction.
pub(super) struct ContractionStreams {
    /// Changes to the graph of the last level.
    pub residual: Stream<ResidualUpdate>,
    /// Changes to the finished communities.
    pub reports: Stream<Reports>,
    /// The input of [`expand_groups`].
    pub child_keys: Stream<Change<(u8, u64)>>,
}

/// Builds the loop that contracts the graph of `updates`, which are on the workers of their nodes.
pub(super) fn build(
    updates: &Stream<ResidualUpdate>,
    space: VertexSpace,
    parameters: Parameters,
) -> ContractionStreams {
    let scope = updates.scope().new_loop("community contraction");
    let (child_feedback, children) = scope.feedback();
    let (edge_feedback, edges) = scope.feedback();
    let (volume_feedback, volume_differences) = scope.feedback();
    let (accounts, account_edges) = split_updates(updates);
    let account_edges = send_changes_to_vertex(&account_edges, space);

    let mut builder = scope.new_operator("contraction level");
    let (children_output, next_children) = builder.new_output();
    let (parents, parent_stream) = builder.new_output();
    let (neighbor_parents, neighbor_parent_stream) = builder.new_output();
    let (child_keys, child_key_stream) = builder.new_output();
    let (forest_updates, forest_update_stream) = builder.new_output();
    let (reports, report_stream) = builder.new_output();
    let create_level = |level| Level::new(level, space, scope.partitioner(), parameters);
    let operator = LevelOperator {
        children: builder.new_input(&children.concat(&accounts.enter(&scope))),
        edges: builder.new_input(&edges.concat(&account_edges.enter(&scope))),
        volume_differences: builder.new_input(&volume_differences),
        next_children: children_output,
        parents,
        neighbor_parents,
        child_keys,
        forest_updates,
        reports,
        levels: (0..=MAX_LEVEL).map(create_level).collect(),
    };
    builder.build(operator);

    let create_edge = |parent, other, difference| {
        (parent != other).then(|| Change::for_vertex(parent, other, difference))
    };
    let next_edges = join_by_vertex(
        "contract edges",
        &parent_stream,
        &send_changes_to_vertex(&neighbor_parent_stream, space),
        create_edge,
    );
    let volume_differences =
        next_edges.map_batch(|edges| vec![edges.iter().map(|it| it.difference).sum()]);
    child_feedback.connect(&send_changes_to_vertex(&next_children, space));
    edge_feedback.connect(&send_changes_to_vertex(&next_edges, space));
    volume_feedback.connect(&volume_differences.all_reduce(|sum, part: i64| *sum += part));
    ContractionStreams {
        residual: forest_update_stream.leave(),
        reports: report_stream.leave(),
        child_keys: child_key_stream.leave(),
    }
}

/// Returns the nodes of `updates`, and their edges keyed by the neighbor. A node thus gets only its
/// residual neighbors, which its own worker cannot tell from the members of cores.
fn split_updates(
    updates: &Stream<ResidualUpdate>,
) -> (Stream<Change<Child>>, Stream<Change<Vertex>>) {
    let mut builder = updates.scope().new_operator("split residual updates");
    let input = builder.new_input(updates);
    let (nodes, node_stream) = builder.new_output();
    let (edges, edge_stream) = builder.new_output();
    builder.build_stateless(move |context: &mut Context| {
        for update in input.take(context) {
            let create_child =
                |it: Change<Node>| Change::new(it.key, (it.get_vertex(), it.value), it.difference);
            (nodes.buffer()).extend(update.nodes.into_iter().map(create_child));
            for (list, difference) in [(update.added_edges, 1), (update.removed_edges, -1)] {
                let reverse = |(vertex, neighbor)| Change::for_vertex(neighbor, vertex, difference);
                edges.buffer().extend(list.into_iter().map(reverse));
            }
        }
    });
    (node_stream, edge_stream)
}

struct LevelOperator {
    children: Input<Change<Child>>,
    edges: Input<Change<Vertex>>,
    volume_differences: Input<i64>,
    next_children: Output<Change<Child>>,
    parents: Output<Change<Vertex>>,
    neighbor_parents: Output<Change<Vertex>>,
    child_keys: Output<Change<(u8, u64)>>,
    forest_updates: Output<ResidualUpdate>,
    reports: Output<Reports>,
    /// The state of each iteration.
    levels: Vec<Level>,
}

impl Operator for LevelOperator {
    fn run(&mut self, context: &mut Context) {
        let output = self.levels[context.iteration().counter() as usize].apply_changes(
            self.children.take(context),
            self.edges.take(context),
            self.volume_differences.take(context).into_iter().sum(),
        );
        self.next_children.send_all(output.children);
        self.parents.send_all(output.parents);
        self.neighbor_parents.send_all(output.neighbor_parents);
        self.child_keys.send_all(output.child_keys);
        if !output.forest_update.is_empty() {
            self.forest_updates.send(output.forest_update);
        }
        self.reports.send(output.reports);
    }

    fn checkpoint(&mut self, iteration: Iteration, writer: &mut StateWriter<'_>) {
        self.levels[iteration.counter() as usize].checkpoint(writer);
    }

    fn restore(
        &mut self,
        iteration: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        self.levels[iteration.counter() as usize].restore(table, key, value)
    }
}
