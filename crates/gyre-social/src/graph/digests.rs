//! The changes of the [digests](gyre_model::StateDigest) of the edges and the seeds.
//!
//! Only the worker that decodes an event has both ids of its edge, so it counts every event as
//! effective. The source's worker later cancels those that were not, by sending 32 bits of its id's
//! hash to the target's. A packet has [columns](super::column) of targets and of hashes for the
//! cancelled unfollows, and then for the cancelled follows.
//!
//! That would not notice a list with the wrong neighbors. So the decoder omits the events of one source in
//! 64, and the changes of its stored list take the path of the cancellations instead.

use std::rc::Rc;

use gyre_dataflow::{Context, Stream};
use gyre_model::{AccountId, mix};
use serde::{Deserialize, Serialize};

use super::column::{read_column, write_column};
use super::decode::RETAINED_CAPACITY;
use super::packet::Packet;
use super::{Direction, Graph, GraphChanges, SharedGraph};
use crate::state::{Assignment, Decoder, LargeArray, Lookahead};

/// The bytes that an edge counts as toward the [limit of a round](gyre_dataflow::Scope::part_bytes).
const BYTES_PER_EDGE: usize = 16;

/// One source in this many is [sampled](is_sampled).
const SAMPLING_INTERVAL: u32 = 64;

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

/// Returns whether the digest takes the edges of the source with `source_hash` from its stored list.
#[inline]
pub(super) fn is_sampled(source_hash: u32) -> bool {
    source_hash.is_multiple_of(SAMPLING_INTERVAL)
}

#[inline]
pub(super) fn hash_edge(source_hash: u32, target: AccountId) -> u64 {
    mix(mix(target).wrapping_add(source_hash.into()))
}

/// Returns one record on worker 0 in each epoch that changes a digest. `event_sums` are the wrapping
/// sums of the hashes of all follows, less those of all unfollows, without the sampled sources.
pub(super) fn build(
    shared_graph: &SharedGraph,
    event_sums: &Stream<u64>,
    ineffective_events: &Stream<IneffectiveEvents>,
    changes: &Stream<Rc<GraphChanges>>,
) -> Stream<DigestChange> {
    let graph = shared_graph.clone();
    let corrections =
        send_to_targets(shared_graph, ineffective_events, changes).map(move |packet| {
            let (graph, mut decoder) = (graph.borrow(), Decoder::new(&packet.bytes));
            let [unfollows, follows] =
                std::array::from_fn(|_| sum_edge_hashes(&graph, &mut decoder));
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

/// Returns the events whose cancellation has the effect of the `changes` of the sampled sources.
fn invert_sampled_changes(graph: &Graph, changes: &GraphChanges) -> IneffectiveEvents {
    let (edges, mut buffer) = (changes.edges(Direction::Out), Vec::new());
    let (mut events, mut lookahead) = (LargeArray::new(), Lookahead::new(edges.indexes()));
    for (position, index) in edges.indexes().enumerate() {
        lookahead.advance(|later| graph.prefetch_account_id(later));
        if !is_sampled(hash_source(graph.account_id(index))) {
            continue;
        }
        let change = edges.get(position).expect("each index has a change");
        let added = change.get_added(graph, &mut buffer);
        for (neighbors, is_present) in [(added, false), (change.removed, true)] {
            events.extend(neighbors.iter().map(|&element| Assignment {
                index,
                element,
                is_present,
            }));
        }
    }
    events
}

/// Returns `events` on the workers of their targets, and the inverse `changes` instead for sampled sources.
fn send_to_targets(
    graph: &SharedGraph,
    events: &Stream<IneffectiveEvents>,
    changes: &Stream<Rc<GraphChanges>>,
) -> Stream<Packet> {
    let (graph, scope) = (graph.clone(), events.scope());
    let edge_limit =
        scope.part_bytes().div_ceil(BYTES_PER_EDGE) * graph.borrow().space().get_round_scale();
    let mut contents = vec![<[EdgeColumns; 2]>::default(); scope.partitioner().worker_count()];
    let mut builder = scope.new_operator("graph.digest");
    let (input, changes) = (builder.new_input(events), builder.new_input(changes));
    let (output, packets) = builder.new_output();
    // The events from `first_sampled_index` on are the inverse changes.
    let (mut unsent_events, mut first_sampled_index) = (IneffectiveEvents::new(), 0);
    builder.build(move |context: &mut Context| {
        let graph = graph.borrow();
        if let Some(events) = input.take(context).pop() {
            (first_sampled_index, unsent_events) = (events.len(), events);
        }
        if let Some(changes) = changes.take(context).pop() {
            first_sampled_index = unsent_events.len();
            unsent_events.extend_from_slice(&invert_sampled_changes(&graph, &changes));
        }
        let start = unsent_events.len().saturating_sub(edge_limit);
        let (space, mut lookahead) = (graph.space(), Lookahead::new(&unsent_events[start..]));
        for (index, event) in unsent_events.iter().enumerate().skip(start) {
            lookahead.advance(|later| graph.prefetch_account_id(later.index));
            let source_hash = hash_source(graph.account_id(event.index));
            if index < first_sampled_index && is_sampled(source_hash) {
                continue;
            }
            let columns = &mut contents[space.worker(event.element)][usize::from(event.is_present)];
            columns.target_indexes.push(space.index(event.element));
            columns.source_hashes.push(source_hash);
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

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use gyre_dataflow::testing::{TestCluster, job_from_fn};
    use gyre_dataflow::{Grid, InputBatch};
    use gyre_model::{BatchWriter, GraphEvent};

    use super::super::{decode, deletion, edit, resolve};
    use super::*;

    /// Returns the digest of 1,000 edges, each of which is stored at its source's index minus `index_error`.
    fn compute_digest(index_error: u32) -> Vec<u8> {
        let job = job_from_fn(move |dataflow| {
            let graph = Rc::new(RefCell::new(Graph::new(0, 1)));
            let (packets, event_sums) = decode::build(dataflow, &dataflow.input());
            let mut resolved = resolve::build(dataflow, &graph, &packets);
            resolved.endpoints = resolved.endpoints.map(move |mut resolved| {
                if resolved.endpoint.direction == Some(Direction::Out) {
                    resolved.index = resolved.index.saturating_sub(index_error);
                }
                resolved
            });
            let deletions = deletion::build(&graph, &resolved.deletions);
            let (changes, events) = edit::build(dataflow, &graph, &resolved, &deletions);
            let digests = build(&graph, &event_sums, &events, &changes);
            dataflow.output(&digests.map(|change| change.edges.to_le_bytes().to_vec()));
        });
        let mut writer = BatchWriter::new();
        for source in 0..1000 {
            let target = source + 1000;
            writer.push_graph_event(GraphEvent::Follow { source, target });
        }
        let mut cluster = TestCluster::new(job, Grid::new(&[1]), 0);
        let batch = InputBatch::new(0, writer.event_count(), writer.finish());
        cluster.push_epoch(vec![vec![batch]]);
        cluster.run_until_complete();
        cluster.outputs()[0].clone()
    }

    #[test]
    fn digest_differs_if_the_lists_pair_the_wrong_accounts() {
        let hashes = (0..1000).map(|source| hash_edge(hash_source(source), source + 1000));
        let expected_digest = hashes.fold(0, u64::wrapping_add).to_le_bytes();
        assert_eq!(compute_digest(0), expected_digest);
        assert_ne!(compute_digest(1), expected_digest);
    }
}
