//! The changes of the [digests](gyre_model::StateDigest) of the edges and the seeds.
//!
//! Only the worker that decodes an event has both ids of its edge, so it counts every event as
//! effective. The source's worker later cancels those that were not, by sending 32 bits of its id's
//! hash to the target's. A packet has [columns](super::column) of targets and of hashes for the
//! cancelled unfollows, and then for the cancelled follows.

use std::rc::Rc;

use gyre_dataflow::{Context, Stream};
use gyre_model::{AccountId, mix};
use serde::{Deserialize, Serialize};

use super::column::{read_column, write_column};
use super::decode::RETAINED_CAPACITY;
use super::packet::Packet;
use super::{Graph, GraphChanges, SharedGraph};
use crate::state::{Assignment, Decoder, LargeArray, Lookahead};

/// The bytes that an edge counts as toward the [limit of a round](gyre_dataflow::Scope::part_bytes).
const BYTES_PER_EDGE: usize = 16;

/// The edge events of one epoch that had no effect on the out-lists of one worker.
pub(super) type IneffectiveEvents = LargeArray<Assignment>;

/// The wrapping differences of the digests in one epoch.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DigestChange {
    pub edges: u64,
    pub seeds: u64,
}

/// The cancelled unfollows or follows of one round for one receiver.
#[derive(Clone, Default)]
struct EdgeColumns {
    target_indexes: Vec<u32>,
    source_hashes: Vec<u32>,
}

#[inline]
pub(super) fn hash_source(source: AccountId) -> u32 {
    (mix(source) >> 32) as u32
}

#[inline]
pub(super) fn hash_edge(source_hash: u32, target: AccountId) -> u64 {
    mix(mix(target).wrapping_add(source_hash.into()))
}

/// Returns one record on worker 0 in each epoch that changes a digest. `event_sums` are the wrapping
/// sums of the hashes of all follows, less those of all unfollows.
pub(super) fn build(
    shared_graph: &SharedGraph,
    event_sums: &Stream<u64>,
    ineffective_events: &Stream<IneffectiveEvents>,
    changes: &Stream<Rc<GraphChanges>>,
) -> Stream<DigestChange> {
    let graph = shared_graph.clone();
    let corrections = send_to_targets(shared_graph, ineffective_events).map(move |packet| {
        let (graph, mut decoder) = (graph.borrow(), Decoder::new(&packet.bytes));
        let [unfollows, follows] = std::array::from_fn(|_| sum_edge_hashes(&graph, &mut decoder));
        unfollows.wrapping_sub(follows)
    });
    let edge_changes = event_sums
        .concat(&corrections)
        .map(|edges| DigestChange { edges, seeds: 0 });
    let graph = shared_graph.clone();
    let seed_changes = changes.flat_map(move |changes| {
        let graph = graph.borrow();
        let [added, removed] = [&changes.added_seeds, &changes.removed_seeds].map(|indexes| {
            let hashes = indexes.iter().map(|&index| mix(graph.account_id(index)));
            hashes.fold(0, u64::wrapping_add)
        });
        (added != removed).then_some(DigestChange {
            edges: 0,
            seeds: added.wrapping_sub(removed),
        })
    });
    edge_changes.concat(&seed_changes).gather(|sum, change| {
        sum.edges = sum.edges.wrapping_add(change.edges);
        sum.seeds = sum.seeds.wrapping_add(change.seeds);
    })
}

/// Reads one [`EdgeColumns`] from `decoder`, and returns the digest of its edges.
fn sum_edge_hashes(graph: &Graph, decoder: &mut Decoder) -> u64 {
    let [target_indexes, source_hashes] =
        std::array::from_fn(|_| read_column(decoder).expect("graph.digest writes valid packets"));
    (target_indexes.zip(source_hashes))
        .map(|(index, source_hash)| hash_edge(source_hash as u32, graph.account_id(index as u32)))
        .fold(0, u64::wrapping_add)
}

/// Returns `events` on the workers of their targets.
fn send_to_targets(graph: &SharedGraph, events: &Stream<IneffectiveEvents>) -> Stream<Packet> {
    let (graph, scope) = (graph.clone(), events.scope());
    let edge_limit =
        scope.part_bytes().div_ceil(BYTES_PER_EDGE) * graph.borrow().space().get_round_scale();
    let mut contents = vec![<[EdgeColumns; 2]>::default(); scope.partitioner().worker_count()];
    let mut builder = scope.new_operator("graph.digest");
    let input = builder.new_input(events);
    let (output, packets) = builder.new_output();
    let mut unsent_events = IneffectiveEvents::new();
    builder.build(move |context: &mut Context| {
        if let Some(events) = input.take(context).pop() {
            unsent_events = events;
        }
        let (graph, start) = (
            graph.borrow(),
            unsent_events.len().saturating_sub(edge_limit),
        );
        let (space, mut lookahead) = (graph.space(), Lookahead::new(&unsent_events[start..]));
        for event in &unsent_events[start..] {
            lookahead.advance(|later| graph.prefetch_account_id(later.index));
            let columns = &mut contents[space.worker(event.element)][usize::from(event.is_present)];
            columns.target_indexes.push(space.index(event.element));
            columns
                .source_hashes
                .push(hash_source(graph.account_id(event.index)));
        }
        let worker = space.worker(graph.vertex(0));
        output.send_all(Packet::encode_all(worker, &mut contents, encode_packet));
        unsent_events.truncate(start);
        if start > 0 {
            context.resume_next_round();
        }
    });
    Packet::exchange(&packets)
}

/// Moves `content` to `bytes`, unless it has no edge.
fn encode_packet(content: &mut [EdgeColumns; 2], bytes: &mut Vec<u8>) {
    if content.iter().all(|edges| edges.target_indexes.is_empty()) {
        return;
    }
    for edges in content {
        for column in [&mut edges.target_indexes, &mut edges.source_hashes] {
            write_column(column, bytes);
            column.clear();
            column.shrink_to(RETAINED_CAPACITY);
        }
    }
}
