//! The second loop, which contracts the graph outside the cores until each community is one vertex.
//!
//! In each iteration (a *level*) every vertex selects the greatest name among itself and its
//! neighbors, and the vertices with the same selection merge. Names are random, so a level removes
//! a constant fraction of the vertices of any graph, and the number of levels is logarithmic. Each
//! level is a function of the one before it, so a deleted edge is only a negative difference and
//! needs no search for a replacement. A level takes two rounds.

mod merging;
mod multimap;
mod names;
mod selection;

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Input, Iteration, Operator, Output, Scope, StateWriter, Stream,
};
use gyre_model::AccountId;

use self::merging::{MergeInput, Merging};
pub(super) use self::multimap::Bounded;
use self::names::Name;
pub(super) use self::names::Names;
use self::selection::{Announcement, Selection};
use super::change::{Change, exchange_changes};
use super::parameters::Parameters;
use super::results::Reports;
use super::{ClusterId, CommunityIndex};

/// Changes to the graph of one level, keyed by vertex.
#[derive(Clone, Debug, Default)]
pub(super) struct GraphUpdate {
    /// Each edge appears once per direction, though not always in the same update.
    pub edges: Vec<Change<Name>>,
    pub accounts: Vec<Change<AccountId>>,
    pub clusters: Vec<Change<ClusterId>>,
}

impl GraphUpdate {
    pub fn is_empty(&self) -> bool {
        self.edges.is_empty() && self.accounts.is_empty() && self.clusters.is_empty()
    }

    /// Adds `difference` copies of an undirected edge.
    pub fn add_edge(&mut self, first: Name, second: Name, difference: i64) {
        self.edges.push(Change::new(first, second, difference));
        self.edges.push(Change::new(second, first, difference));
    }
}

/// Builds the contraction of the graph that `residual` changes.
///
/// In an epoch with any record in `residual`, the loop runs through all levels that have edges,
/// however few of them change. An epoch that ended earlier would only wait for its predecessor.
pub(super) fn build(
    dataflow: &Dataflow,
    residual: &Stream<GraphUpdate>,
    index: &CommunityIndex,
    parameters: Parameters,
) -> Stream<Reports> {
    let scope = dataflow.root().new_loop("community contraction");
    let (feedback, next_level) = scope.feedback();
    let updates = LevelStreams::exchange(&scope, &residual.enter(&scope).concat(&next_level));

    let mut builder = scope.new_operator("select parents");
    let (edges, heartbeats) = (
        builder.new_input(&updates.edges),
        builder.new_input(&updates.heartbeats),
    );
    let (announcements, announcement_stream) = builder.new_output();
    let (next_heartbeat, heartbeat_stream) = builder.new_output();
    builder.build(SelectOperator {
        edges,
        heartbeats,
        announcements,
        next_heartbeat,
        levels: Vec::new(),
    });

    let (announcement_stream, heartbeat_stream) = (
        announcement_stream.exchange(|change| change.key),
        all_reduce_heartbeats(&heartbeat_stream),
    );
    let mut builder = scope.new_operator("merge vertices");
    let (next_level, next_level_stream) = builder.new_output();
    let (reports, report_stream) = builder.new_output();
    let operator = MergeOperator {
        announcements: builder.new_input(&announcement_stream),
        accounts: builder.new_input(&updates.accounts),
        clusters: builder.new_input(&updates.clusters),
        heartbeats: builder.new_input(&heartbeat_stream),
        next_level,
        reports,
        index: index.clone(),
        names: Names::new(&dataflow.partitioner()),
        min_cluster_size: parameters.min_cluster_size,
        levels: Vec::new(),
    };
    builder.build(operator);
    feedback.connect(&next_level_stream);
    report_stream.leave()
}

/// The input of a level, on the workers of its vertices.
struct LevelStreams {
    edges: Stream<Change<Name>>,
    accounts: Stream<Change<AccountId>>,
    clusters: Stream<Change<ClusterId>>,
    /// One record on every worker if any worker sent an update, even an empty one.
    heartbeats: Stream<bool>,
}

impl LevelStreams {
    fn exchange(scope: &Scope, updates: &Stream<GraphUpdate>) -> Self {
        let mut builder = scope.new_operator("split graph update");
        let input = builder.new_input(updates);
        let (edges, edge_stream) = builder.new_output();
        let (accounts, account_stream) = builder.new_output();
        let (clusters, cluster_stream) = builder.new_output();
        let (heartbeat, heartbeat_stream) = builder.new_output();
        builder.build_stateless(move |context: &mut Context| {
            for update in input.take(context) {
                edges.send_all(update.edges);
                accounts.send_all(update.accounts);
                clusters.send_all(update.clusters);
                heartbeat.send(true);
            }
        });
        Self {
            edges: exchange_changes(&edge_stream),
            accounts: exchange_changes(&account_stream),
            clusters: exchange_changes(&cluster_stream),
            heartbeats: all_reduce_heartbeats(&heartbeat_stream),
        }
    }
}

fn all_reduce_heartbeats(heartbeats: &Stream<bool>) -> Stream<bool> {
    heartbeats.all_reduce(|_, _| {})
}

/// Returns the state of `iteration`, after creating the missing levels with `create(level)`.
fn get_level<L>(levels: &mut Vec<L>, iteration: Iteration, create: impl FnMut(u32) -> L) -> &mut L {
    levels.extend((levels.len() as u32..=iteration.counter()).map(create));
    &mut levels[iteration.counter() as usize]
}

struct SelectOperator {
    edges: Input<Change<Name>>,
    heartbeats: Input<bool>,
    announcements: Output<Change<Announcement>>,
    next_heartbeat: Output<bool>,
    levels: Vec<Selection>,
}

impl Operator for SelectOperator {
    fn run(&mut self, context: &mut Context) {
        self.heartbeats.take(context);
        let level = get_level(&mut self.levels, context.iteration(), |_| {
            Selection::default()
        });
        level.apply_changes(self.edges.take(context), &mut self.announcements.buffer());
        if level.has_edges() {
            self.next_heartbeat.send(true);
        }
    }

    fn checkpoint(&mut self, iteration: Iteration, writer: &mut StateWriter<'_>) {
        get_level(&mut self.levels, iteration, |_| Selection::default()).checkpoint(writer);
    }

    fn restore(
        &mut self,
        iteration: Iteration,
        _table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        get_level(&mut self.levels, iteration, |_| Selection::default()).restore(key, value)
    }
}

struct MergeOperator {
    announcements: Input<Change<Announcement>>,
    accounts: Input<Change<AccountId>>,
    clusters: Input<Change<ClusterId>>,
    heartbeats: Input<bool>,
    next_level: Output<GraphUpdate>,
    reports: Output<Reports>,
    index: CommunityIndex,
    names: Names,
    min_cluster_size: u64,
    levels: Vec<Merging>,
}

impl MergeOperator {
    fn get_level(&mut self, iteration: Iteration) -> &mut Merging {
        let create = |level| Merging::new(level, self.names, self.min_cluster_size);
        get_level(&mut self.levels, iteration, create)
    }
}

impl Operator for MergeOperator {
    fn run(&mut self, context: &mut Context) {
        let has_next_level = !self.heartbeats.take(context).is_empty();
        let input = MergeInput {
            announcements: self.announcements.take(context),
            accounts: self.accounts.take(context),
            clusters: self.clusters.take(context),
        };
        let output = self.get_level(context.iteration()).apply_changes(input);
        self.index
            .progress
            .borrow_mut()
            .record_level(context.epoch(), context.iteration().counter());
        if has_next_level || !output.next_level.is_empty() {
            self.next_level.send(output.next_level);
        }
        self.reports.send(output.reports);
    }

    fn checkpoint(&mut self, iteration: Iteration, writer: &mut StateWriter<'_>) {
        self.get_level(iteration).checkpoint(writer);
    }

    fn restore(
        &mut self,
        iteration: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        self.get_level(iteration).restore(table, key, value)
    }
}
