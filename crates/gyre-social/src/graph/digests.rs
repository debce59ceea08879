//! The changes of the [digests](gyre_model::StateDigest) of the edges and the seeds.
//!
//! No worker stores both ids of an edge. So the source's worker sends 32 bits of its id's hash to the
//! target's. A packet has [columns](super::column) of targets and of hashes for the added edges, and then
//! for the removed ones.

use std::rc::Rc;

use gyre_dataflow::{Context, Stream};
use gyre_model::mix;
use serde::{Deserialize, Serialize};

use super::column::{read_column, write_column};
use super::decode::RETAINED_CAPACITY;
use super::packet::Packet;
use super::{Direction, Graph, GraphChanges, GraphOutput};
use crate::state::Decoder;

/// The bytes that an edge counts as toward the [limit of a round](gyre_dataflow::Scope::part_bytes).
const BYTES_PER_EDGE: usize = 16;

/// The wrapping differences of the digests in one epoch.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DigestChange {
    pub edges: u64,
    pub seeds: u64,
}

/// The added or the removed edges of one round for one receiver.
#[derive(Clone, Default)]
struct EdgeColumns {
    target_indexes: Vec<u32>,
    source_hashes: Vec<u32>,
}

/// Returns one record on worker 0 in each epoch that changes the graph.
pub(crate) fn build(output: &GraphOutput) -> Stream<DigestChange> {
    let graph = output.graph.clone();
    let edge_changes = send_changed_edges(output).map(move |packet| {
        let (graph, mut decoder) = (graph.borrow(), Decoder::new(&packet.bytes));
        let [added, removed] = std::array::from_fn(|_| sum_edge_hashes(&graph, &mut decoder));
        DigestChange {
            edges: added.wrapping_sub(removed),
            seeds: 0,
        }
    });
    let graph = output.graph.clone();
    let seed_changes = output.changes.flat_map(move |changes| {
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
        .map(|(index, source_hash)| {
            mix(mix(graph.account_id(index as u32)).wrapping_add(source_hash))
        })
        .fold(0, u64::wrapping_add)
}

/// Returns the changed edges on the workers of their targets.
fn send_changed_edges(output: &GraphOutput) -> Stream<Packet> {
    let (graph, scope) = (output.graph.clone(), output.changes.scope());
    let edge_limit =
        scope.part_bytes().div_ceil(BYTES_PER_EDGE) * graph.borrow().space().get_round_scale();
    let mut contents = vec![<[EdgeColumns; 2]>::default(); scope.partitioner().worker_count()];
    let mut builder = scope.new_operator("graph.digest");
    let input = builder.new_input(&output.changes);
    let (output, packets) = builder.new_output();
    // The epoch's changes, and the number of their lists that earlier rounds have sent.
    let mut unsent: Option<(Rc<GraphChanges>, usize)> = None;
    builder.build(move |context: &mut Context| {
        let new_changes = input.take(context).pop().map(|changes| (changes, 0));
        let Some((changes, mut position)) = new_changes.or(unsent.take()) else {
            return;
        };
        let (graph, lists) = (graph.borrow(), changes.edges(Direction::Out));
        let (space, mut edge_count) = (graph.space(), 0);
        while edge_count < edge_limit
            && let Some(list) = lists.get(position)
        {
            let source_hash = (mix(graph.account_id(list.index)) >> 32) as u32;
            for (column_index, targets) in [list.added, list.removed].into_iter().enumerate() {
                edge_count += targets.len();
                for &target in targets {
                    let columns = &mut contents[space.worker(target)][column_index];
                    columns.target_indexes.push(space.index(target));
                    columns.source_hashes.push(source_hash);
                }
            }
            position += 1;
        }
        let worker = space.worker(graph.vertex(0));
        output.send_all(Packet::encode_all(worker, &mut contents, encode_packet));
        if position < lists.len() {
            unsent = Some((changes, position));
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
