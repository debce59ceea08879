//! Lets each worker compute the messages that it would receive from iteration 0, which saves a round.
//!
//! Iteration 0 needs `units_per_seed`, and therefore the exchange of the graph's totals. Its only senders
//! are the seeds, so that exchange also carries their edges to the targets' workers. An epoch
//! sends its messages as usual if it changes a seed, has a shadow, or lacks the edges of any seed.
//! See `journal/first-iteration.md`.
//!
//! ```text
//! packet = seed_count:varint (id:varint previous_degree:varint degree:varint removed added kept)*
//! ```
//!
//! The three lists have local indexes of the receiver. A seed without any is omitted.

use gyre_dataflow::{Context, DecodeError, Epoch, Stream};
use gyre_model::RankSettings;
use itertools::EitherOrBoth;

use super::changes::{Change, ChangeEncoder};
use super::messages::MessageBatch;
use super::plan::RankPlan;
use super::seed_activity::SeedActivity;
use super::share::Damping;
use super::units::Units;
use crate::graph::packet::Packet;
use crate::graph::{Direction, Graph, GraphOutput};
use crate::state::{Decoder, append_list, sort_by_radix, write_list, write_varint};

/// A worker sends at most one edge per this many [`part_bytes`](gyre_dataflow::Scope::part_bytes).
const PART_BYTES_PER_EDGE: usize = 64;

/// A seed counts as this many edges.
const EDGES_PER_SEED: usize = 16;

/// Returns one record on every worker in each epoch in which iteration 0 need not send its messages.
/// The loop must run on the base group.
pub(super) fn build(
    graph: &GraphOutput,
    plans: &Stream<RankPlan>,
    activity: &Stream<SeedActivity>,
    settings: RankSettings,
) -> Stream<MessageBatch> {
    let (scope, packets) = (plans.scope(), send_seed_edges(graph));
    let mut builder = scope.new_operator("rank.first_messages");
    let (packets, plans) = (builder.new_input(&packets), builder.new_input(plans));
    let (totals, activity) = (
        builder.new_input(&graph.totals),
        builder.new_input(activity),
    );
    let (output, batches) = builder.new_output();
    let (worker, damping) = (scope.worker_index(), Damping::new(settings.damping_percent));
    builder.build(move |context: &mut Context| {
        let has_seed_changes = (activity.take(context).iter()).any(|it| !it.changes.is_empty());
        let (packets, totals) = (packets.take(context), totals.take(context).pop());
        let (Some(plan), Some(totals)) = (plans.take(context).pop(), totals) else {
            return;
        };
        if has_seed_changes || plan.has_shadow() {
            return;
        }
        let mut messages = Vec::new();
        let read_packet = |packet: &Packet| {
            read_messages(&packet.bytes, plan.units, damping, &mut messages)
                .expect("encode_seed_edges writes valid packets")
        };
        if packets.iter().map(read_packet).sum::<u64>() == totals.seed_count {
            sort_by_radix(&mut messages, |message| message.index);
            let mut encoder = ChangeEncoder::default();
            encoder.extend(messages);
            output.send(MessageBatch {
                worker,
                slot: plan.live.slot,
                list: encoder.take_list(),
            });
        }
    });
    batches
}

/// Returns a packet on every worker from each one whose graph has changed and whose seeds have few edges.
fn send_seed_edges(graph: &GraphOutput) -> Stream<Packet> {
    let scope = graph.changes.scope();
    let mut builder = scope.new_operator("rank.seed_edges");
    let changes = builder.new_input(&graph.changes);
    let (output, packets) = builder.new_output();
    let (worker, worker_count) = (scope.worker_index(), scope.partitioner().worker_count());
    let (graph, max_edge_count) = (
        graph.graph.clone(),
        scope.part_bytes() / PART_BYTES_PER_EDGE,
    );
    builder.build(move |context: &mut Context| {
        changes.take(context);
        let (graph, epoch) = (&*graph.borrow(), context.epoch());
        if let Some(seeds) = list_seeds_within_limit(graph, epoch, max_edge_count) {
            let mut contents = vec![Vec::new(); worker_count];
            encode_seed_edges(graph, epoch, &seeds, &mut contents);
            output.send_all(Packet::encode_all(worker, &mut contents, std::mem::swap));
        }
    });
    Packet::exchange(&packets)
}

/// Returns the local seeds, if there are any and they have at most `max_edge_count` before and after `epoch`.
fn list_seeds_within_limit(graph: &Graph, epoch: Epoch, max_edge_count: usize) -> Option<Vec<u32>> {
    let (previous_epoch, seed_count) = (epoch.checked_sub(1)?, graph.count_seeds(epoch));
    let remaining_count = max_edge_count.checked_sub(EDGES_PER_SEED * seed_count)?;
    let seeds = Vec::from_iter(graph.seeds(epoch));
    let count_edges = |&index: &u32| {
        let get_degree = |epoch| graph.degree(Direction::Out, index, epoch) as usize;
        get_degree(previous_epoch).max(get_degree(epoch))
    };
    let edge_count: usize = seeds.iter().map(count_edges).sum();
    (seed_count > 0 && edge_count <= remaining_count).then_some(seeds)
}

/// Appends the packet for each worker to its element of `contents`.
fn encode_seed_edges(graph: &Graph, epoch: Epoch, seeds: &[u32], contents: &mut [Vec<u8>]) {
    (contents.iter_mut()).for_each(|bytes| write_varint(bytes, seeds.len() as u64));
    let mut target_lists = vec![<[Vec<u32>; 3]>::default(); contents.len()];
    for &index in seeds {
        let [previous, current] =
            [epoch - 1, epoch].map(|epoch| graph.neighbors(Direction::Out, index, epoch));
        for target in itertools::merge_join_by(&previous, &current, Ord::cmp) {
            let (kind, vertex) = match target {
                EitherOrBoth::Left(&removed) => (0, removed),
                EitherOrBoth::Right(&added) => (1, added),
                EitherOrBoth::Both(&kept, _) => (2, kept),
            };
            target_lists[graph.space().worker(vertex)][kind].push(graph.space().index(vertex));
        }
        for (bytes, lists) in contents.iter_mut().zip(&mut target_lists) {
            if lists.iter().all(Vec::is_empty) {
                continue;
            }
            for value in [
                graph.account_id(index),
                previous.len() as u64,
                current.len() as u64,
            ] {
                write_varint(bytes, value);
            }
            for list in lists {
                write_list(list, bytes);
                list.clear();
            }
        }
    }
}

/// Appends the messages of the seeds in `packet` to `messages`, and returns its sender's number of seeds.
fn read_messages(
    packet: &[u8],
    units: Units,
    damping: Damping,
    messages: &mut Vec<Change>,
) -> Result<u64, DecodeError> {
    let (mut decoder, mut indexes) = (Decoder::new(packet), Vec::<u32>::new());
    let seed_count = decoder.read_varint()?;
    while !decoder.is_empty() {
        let function = damping.create_function(decoder.read_varint()?, 0);
        let (previous_share, _) = function.evaluate(units.previous, decoder.read_u32()?);
        let (share, _) = function.evaluate(units.current, decoder.read_u32()?);
        for difference in [
            previous_share.wrapping_neg(),
            share,
            share.wrapping_sub(previous_share),
        ] {
            append_list(&mut decoder, &mut indexes)?;
            let difference = difference as i64;
            messages.extend(indexes.drain(..).map(|index| Change { index, difference }));
        }
    }
    Ok(seed_count)
}
