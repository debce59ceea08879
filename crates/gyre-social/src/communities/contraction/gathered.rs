//! The levels above the first small one. One worker runs all of them, so they take no round.

use gyre_dataflow::{
    Context, DecodeError, Epoch, Input, Iteration, Operator, Output, Route, Scope, StateWriter,
    Stream,
};
use serde::{Deserialize, Serialize};

use super::Environment;
use super::level::{Level, TABLE_COUNT};
use super::output::{LevelOutput, contract_edges};
use super::records::{
    ChildChange, ClusterUpdate, EdgeChange, LabelChange, LevelUpdate, RootChange,
};
use crate::communities::tables::StoredMap;
use crate::graph::Vertex;
use crate::state::sort_by_radix;

/// The tables of level 0 are otherwise unused.
const PARENT_TABLE: u8 = 0;

/// The changes that the gathered levels return to the base group.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Reports {
    roots: Vec<RootChange>,
    clusters: Vec<ClusterUpdate>,
    labels: Vec<(u8, Vec<LabelChange>)>,
}

/// The fields of [`Reports`], on base worker 0.
pub(super) struct ReportStreams {
    pub roots: Stream<RootChange>,
    pub clusters: Stream<ClusterUpdate>,
    /// The groups of the gathered nodes, by level.
    pub labels: Stream<(u8, Vec<LabelChange>)>,
}

/// Builds the operator in `region` that contracts the `updates` of the given levels.
pub(super) fn build(
    updates: &Stream<(u8, LevelUpdate)>,
    region: &Scope,
    environment: &Environment,
) -> ReportStreams {
    let base = updates.scope();
    // Gathering along the grid spares the region a packet from every base worker.
    let updates = updates.send_to(|_| 0).link_to(region, Route::first());
    let mut builder = region.new_operator("gathered contraction");
    let (reports, report_stream) = builder.new_output();
    let operator = GatheredLevels {
        updates: builder.new_input(&updates),
        reports,
        environment: *environment,
        parents: StoredMap::new(environment.get_range_bits(3)),
        levels: Vec::new(),
    };
    builder.run_in_background(14);
    builder.build(operator);

    let reports = report_stream.link_to(&base, Route::first());
    let mut builder = base.new_operator("split community reports");
    let input = builder.new_input(&reports);
    let (root_output, roots) = builder.new_output();
    let (cluster_output, clusters) = builder.new_output();
    let (label_output, labels) = builder.new_output();
    builder.build_stateless(move |context: &mut Context| {
        for reports in input.take(context) {
            root_output.send_all(reports.roots);
            cluster_output.send_all(reports.clusters);
            label_output.send_all(reports.labels);
        }
    });
    ReportStreams {
        roots,
        clusters,
        labels,
    }
}

struct GatheredLevels {
    updates: Input<(u8, LevelUpdate)>,
    reports: Output<Reports>,
    environment: Environment,
    /// The vertex, the level and the parent of each gathered node.
    parents: StoredMap<3, 2>,
    /// The levels from 1 on.
    levels: Vec<Level>,
}

impl GatheredLevels {
    fn get_level(&mut self, level: u8) -> &mut Level {
        let new_levels = self.levels.len() as u8 + 1..=level;
        (self.levels).extend(new_levels.map(|level| Level::new(level, &self.environment)));
        &mut self.levels[usize::from(level) - 1]
    }

    /// Applies the `update` of the gathered nodes of `level`, and returns the next level's input.
    fn apply_update(
        &mut self,
        level: u8,
        update: LevelUpdate,
    ) -> (Vec<ChildChange>, Vec<EdgeChange>) {
        let get_key = |vertex: Vertex| [vertex.0.into(), level.into()];
        let mut children = update.children;
        children.sort_unstable_by_key(|change| (change.vertex, change.is_added));
        (self.parents).prefetch_rows(children.iter().map(|change| get_key(change.vertex)));
        for change in &children {
            let key = get_key(change.vertex);
            let row = [key[0], key[1], change.parent.0.into()];
            self.parents.set_row(key, change.is_added.then_some(row));
        }
        let edges = contract_edges(update.neighbors, |vertex| {
            let parent = self
                .parents
                .get(get_key(vertex))
                .map(|row| Vertex(row[2] as u32));
            let position = children.partition_point(|change| change.vertex < vertex);
            match children
                .get(position)
                .filter(|change| change.vertex == vertex)
            {
                Some(change) => [(!change.is_added).then_some(change.parent), parent],
                None => [parent; 2],
            }
        });
        (children, edges)
    }

    /// Updates the levels from the bottom. Returns the labels of the roots of each level from 1 on.
    fn contract_levels(
        &mut self,
        epoch: Epoch,
        mut updates: Vec<(u8, LevelUpdate)>,
        roots: &mut Vec<RootChange>,
    ) -> Vec<Vec<LabelChange>> {
        let (mut children, mut edges, mut labels) = (Vec::new(), Vec::new(), Vec::new());
        while !(updates.is_empty() && children.is_empty() && edges.is_empty()) {
            let lower_level = labels.len() as u8;
            let mut update = LevelUpdate::default();
            for (_, part) in updates.extract_if(.., |(level, _)| *level == lower_level) {
                update.children.extend(part.children);
                update.neighbors.extend(part.neighbors);
            }
            let (gathered_children, gathered_edges) = self.apply_update(lower_level, update);

            let (level, mut output) = (self.get_level(lower_level + 1), LevelOutput::default());
            level.receive_changes(epoch, gathered_children, gathered_edges);
            level.receive_changes(epoch, children, edges);
            level.finish_epoch(epoch, [false; 2], usize::MAX, &mut output);
            let [update, _] = output.updates;
            children = update.children;
            edges = contract_edges(update.neighbors, |vertex| level.get_parents(vertex, epoch));
            roots.extend(output.roots);
            labels.push(output.labels);
        }
        labels
    }
}

impl Operator for GatheredLevels {
    fn run(&mut self, context: &mut Context) {
        let (epoch, mut reports) = (context.epoch(), Reports::default());
        let root_labels =
            self.contract_levels(epoch, self.updates.take(context), &mut reports.roots);
        let mut labels = Vec::new();
        for (level, root_labels) in self.levels.iter_mut().zip(root_labels).rev() {
            labels.extend(root_labels);
            sort_by_radix(&mut labels, |label| label.vertex.0);
            let output = level.expand_labels(epoch, &mut labels, usize::MAX);
            level.retire_epoch(epoch);
            let gathered_labels;
            [labels, gathered_labels] = output.labels;
            if !gathered_labels.is_empty() {
                reports.labels.push((level.level - 1, gathered_labels));
            }
            reports.clusters.extend(output.clusters);
        }
        self.reports.send(reports);
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        self.parents.checkpoint(writer.table(PARENT_TABLE));
        for level in &mut self.levels {
            level.checkpoint(level.level.strict_mul(TABLE_COUNT), writer);
        }
    }

    fn restore(
        &mut self,
        _: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        match table / TABLE_COUNT {
            0 => self.parents.restore(key, value),
            level => self.get_level(level).restore(table, key, value),
        }
    }
}
