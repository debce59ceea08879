//! The operators of the levels that are spread over the base workers.

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::codec::decode;
use gyre_dataflow::{
    Context, DecodeError, Epoch, Input, Iteration, Operator, Output, StateWriter, Stream,
};

use super::Environment;
use super::accounts::AccountStreams;
use super::level::{Level, TABLE_COUNT};
use super::output::{LevelOutput, contract_edges};
use super::records::{
    ChildChange, ClusterUpdate, EdgeChange, LabelChange, LevelUpdate, NeighborChange, RootChange,
};
use crate::communities::parameters::reaches_with_hysteresis;

/// This level is always gathered. That many halvings leave 2^16 of 2^32 accounts.
const MAX_LEVEL: u8 = 16;

const VOLUME_TABLE: u8 = TABLE_COUNT;

/// The levels from 1 through [`MAX_LEVEL`]. Iteration `i` of the loop modifies element `i`.
type SharedLevels = Rc<RefCell<Vec<Level>>>;

/// The streams that leave the distributed levels on the way up.
pub(super) struct LevelStreams {
    pub gathered: Stream<(u8, LevelUpdate)>,
    pub roots: Stream<RootChange>,
    /// The groups of the roots, by level.
    root_labels: Stream<(u8, Vec<LabelChange>)>,
    levels: SharedLevels,
}

/// Builds the loop over the levels above `accounts`. An iteration takes two rounds.
pub(super) fn build_contraction(
    accounts: &AccountStreams,
    environment: &Environment,
) -> LevelStreams {
    let scope = accounts.children.scope().new_loop("community contraction");
    let (child_feedback, children) = scope.feedback::<ChildChange>();
    let (edge_feedback, edges) = scope.feedback::<EdgeChange>();
    let space = environment.space;
    let children = (children.concat(&accounts.children.enter(&scope)))
        .send_to(move |change| space.worker(change.parent));
    let edges = edges.concat(&accounts.edges.enter(&scope));
    let volume_differences = edges
        .map_batch(|edges| vec![edges.iter().map(|change| change.difference).sum()])
        .all_reduce(|sum, part: i64| *sum += part);
    let edges = edges.send_to(move |change| space.worker(change.vertex));

    let create_level = |level| Level::new(level, environment);
    let levels = SharedLevels::new(RefCell::new((1..=MAX_LEVEL).map(create_level).collect()));
    let mut builder = scope.new_operator("contract nodes");
    let (next_children, child_stream) = builder.new_output();
    let (neighbors, neighbor_stream) = builder.new_output();
    let (gathered, gathered_stream) = builder.new_output();
    let (roots, root_stream) = builder.new_output();
    let (root_labels, root_label_stream) = builder.new_output();
    let operator = LevelOperator {
        children: builder.new_input(&children),
        edges: builder.new_input(&edges),
        volume_differences: builder.new_input(&volume_differences),
        next_children,
        neighbors,
        gathered,
        roots,
        root_labels,
        environment: *environment,
        levels: levels.clone(),
        volumes: Default::default(),
    };
    builder.run_eagerly();
    builder.build(operator);

    let neighbors = neighbor_stream.send_to(move |change| space.worker(change.vertex));
    let mut builder = scope.new_operator("contract edges");
    let (neighbors, shared_levels) = (builder.new_input(&neighbors), levels.clone());
    let (next_edges, edge_stream) = builder.new_output();
    // The senders have finished editing the level for this epoch, in a round in which this worker did.
    builder.build_stateless(move |context: &mut Context| {
        let level = &shared_levels.borrow()[context.iteration().counter() as usize];
        let get_parents = |vertex| level.get_parents(vertex, context.epoch());
        let neighbors = neighbors.take(context);
        level.prefetch_edges(neighbors.iter().map(|change| change.vertex));
        next_edges.send_all(contract_edges(neighbors, get_parents));
    });
    child_feedback.connect(&child_stream);
    edge_feedback.connect(&edge_stream);
    LevelStreams {
        gathered: gathered_stream.leave(),
        roots: root_stream.leave(),
        root_labels: root_label_stream.leave(),
        levels,
    }
}

/// The size of one level. All workers have the same.
#[derive(Clone, Copy, Default)]
struct LevelVolume {
    /// An upper bound on the sum of degrees.
    volume: u64,
    /// Whether the next level was distributed at the end of the last finished epoch.
    is_large: bool,
}

struct LevelOperator {
    children: Input<ChildChange>,
    edges: Input<EdgeChange>,
    volume_differences: Input<i64>,
    next_children: Output<ChildChange>,
    neighbors: Output<NeighborChange>,
    gathered: Output<(u8, LevelUpdate)>,
    roots: Output<RootChange>,
    root_labels: Output<(u8, Vec<LabelChange>)>,
    environment: Environment,
    levels: SharedLevels,
    volumes: [LevelVolume; MAX_LEVEL as usize],
}

impl Operator for LevelOperator {
    fn run(&mut self, context: &mut Context) {
        let (epoch, position) = (context.epoch(), context.iteration().counter() as usize);
        let level = &mut self.levels.borrow_mut()[position];
        let LevelVolume {
            volume,
            is_large: was_large,
        } = &mut self.volumes[position];
        level.receive_changes(epoch, self.children.take(context), self.edges.take(context));
        *volume = volume.strict_add_signed(self.volume_differences.take(context).iter().sum());
        if !context.is_complete() {
            return;
        }

        let max_volume = self.environment.parameters.max_gathered_volume;
        let is_large =
            level.level < MAX_LEVEL && reaches_with_hysteresis(*volume, max_volume, *was_large);
        let (max_count, mut output) = (self.environment.max_record_count, LevelOutput::default());
        if level.finish_epoch(epoch, [!*was_large, !is_large], max_count, &mut output) {
            *was_large = is_large;
        } else {
            context.resume_next_round();
        }
        let [update, gathered_update] = output.updates;
        self.next_children.send_all(update.children);
        self.neighbors.send_all(update.neighbors);
        self.roots.send_all(output.roots);
        if gathered_update != LevelUpdate::default() {
            self.gathered.send((level.level, gathered_update));
        }
        if !output.labels.is_empty() {
            self.root_labels.send((level.level, output.labels));
        }
    }

    fn checkpoint(&mut self, iteration: Iteration, writer: &mut StateWriter<'_>) {
        let position = iteration.counter() as usize;
        self.levels.borrow_mut()[position].checkpoint(0, writer);
        let LevelVolume { volume, is_large } = self.volumes[position];
        (writer.table(VOLUME_TABLE)).set_sole_record(&(volume, is_large));
    }

    fn restore(
        &mut self,
        iteration: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        let position = iteration.counter() as usize;
        if table != VOLUME_TABLE {
            return self.levels.borrow_mut()[position].restore(table, key, value);
        }
        let (volume, is_large) = decode(value)?;
        self.volumes[position] = LevelVolume { volume, is_large };
        Ok(())
    }

    fn retire_epoch(&mut self, epoch: Epoch) {
        (self.levels.borrow_mut().iter_mut()).for_each(|level| level.retire_epoch(epoch));
    }
}

/// Passes `gathered_labels` and the groups of the roots in `streams` down, at one round per level.
/// Returns the labels of the accounts, on their workers, and appends to `clusters`.
pub(super) fn build_expansion(
    streams: &LevelStreams,
    gathered_labels: &Stream<(u8, Vec<LabelChange>)>,
    clusters: &mut Stream<ClusterUpdate>,
    environment: &Environment,
) -> Stream<LabelChange> {
    let (space, max_record_count) = (environment.space, environment.max_record_count);
    let get_worker = move |label: &LabelChange| space.worker(label.vertex);
    let [gathered_labels, root_labels] =
        [gathered_labels, &streams.root_labels].map(split_by_level);
    let mut labels = gathered_labels[usize::from(MAX_LEVEL)].send_to(get_worker);
    // A loop would spend a round on each unused level, and an operator without input spends none.
    for level in (1..=usize::from(MAX_LEVEL)).rev() {
        let mut builder = labels.scope().new_operator("expand nodes");
        let input = builder.new_input(&labels.concat(&root_labels[level]));
        let (child_labels, child_label_stream) = builder.new_output();
        let (cluster_updates, cluster_stream) = builder.new_output();
        let (levels, mut backlog) = (streams.levels.clone(), Vec::new());
        builder.build(move |context: &mut Context| {
            if backlog.is_empty() {
                backlog = input.take(context);
                backlog.sort_unstable_by_key(|label| label.vertex);
            }
            let level = &levels.borrow()[level - 1];
            let output = level.expand_labels(context.epoch(), &mut backlog, max_record_count);
            let [labels, _] = output.labels;
            child_labels.send_all(labels);
            cluster_updates.send_all(output.clusters);
            if backlog.is_empty() {
                backlog = Vec::new();
            } else {
                context.resume_next_round();
            }
        });
        *clusters = clusters.concat(&cluster_stream);
        labels = (child_label_stream.concat(&gathered_labels[level - 1])).send_to(get_worker);
    }
    labels
}

/// Returns a stream for each level from 0 through [`MAX_LEVEL`].
fn split_by_level(labels: &Stream<(u8, Vec<LabelChange>)>) -> Vec<Stream<LabelChange>> {
    let mut builder = labels.scope().new_operator("split by level");
    let input = builder.new_input(labels);
    let (outputs, streams): (Vec<_>, _) = (0..=MAX_LEVEL).map(|_| builder.new_output()).unzip();
    builder.build_stateless(move |context: &mut Context| {
        for (level, labels) in input.take(context) {
            outputs[usize::from(level)].send_all(labels);
        }
    });
    streams
}
