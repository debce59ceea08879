//! The support that one stage sends to the next.
//!
//! A packet has two ascending lists of the receiver's local indexes, with one element per edge: the
//! accounts that lost an edge to a member, and those that gained one. In a load, sorting shortens an
//! element from four bytes to about one.

use gyre_dataflow::Epoch;

use crate::graph::packet::Packet;
use crate::graph::{Direction, Graph, Vertex};
use crate::state::{Decoder, append_list, sort_by_radix, write_list};

/// The support that a stage has yet to send.
#[derive(Default)]
pub(super) struct SupportChanges {
    /// The accounts that lost and that gained an edge to a member, once per edge.
    pub vertices: [Vec<Vertex>; 2],
    /// The members that left and that joined, whose neighbors `vertices` lacks.
    pub member_indexes: [Vec<u32>; 2],
}

impl SupportChanges {
    pub fn is_empty(&self) -> bool {
        self.vertices.iter().all(Vec::is_empty) && self.member_indexes.iter().all(Vec::is_empty)
    }

    /// Removes about `max_count` each of the losses and the gains, and returns their packets.
    pub fn take_packets(&mut self, graph: &Graph, epoch: Epoch, max_count: usize) -> Vec<Packet> {
        let space = graph.space();
        let sorted_vertices = [0, 1].map(|time| {
            let mut vertices = std::mem::take(&mut self.vertices[time]);
            while vertices.len() < max_count
                && let Some(index) = self.member_indexes[time].pop()
            {
                let list_epoch = epoch + time as u64 - 1;
                for direction in Direction::BOTH {
                    graph.append_neighbors(direction, index, list_epoch, &mut vertices);
                }
            }
            sort_by_radix(&mut vertices, |&vertex| space.index(vertex));
            sort_by_radix(&mut vertices, |&vertex| space.worker(vertex) as u32);
            vertices
        });
        let mut remainders = sorted_vertices.each_ref().map(Vec::as_slice);
        let (mut packets, mut indexes) = (Vec::new(), Vec::new());
        while let Some(receiver) = (remainders.iter())
            .filter_map(|vertices| Some(space.worker(*vertices.first()?)))
            .min()
        {
            let mut bytes = Vec::new();
            for remainder in &mut remainders {
                let count = remainder.partition_point(|&vertex| space.worker(vertex) == receiver);
                indexes.clear();
                indexes.extend(remainder[..count].iter().map(|&vertex| space.index(vertex)));
                write_list(&indexes, &mut bytes);
                *remainder = &remainder[count..];
            }
            packets.push(Packet {
                sender: space.worker(graph.vertex(0)),
                receiver,
                bytes: bytes.into(),
            });
        }
        packets
    }
}

/// Returns the local indexes that lost and that gained support in `packets`.
pub(super) fn read_support(packets: &[Packet]) -> [Vec<u32>; 2] {
    let mut lists = [Vec::new(), Vec::new()];
    for packet in packets {
        let mut decoder = Decoder::new(&packet.bytes);
        for list in &mut lists {
            append_list(&mut decoder, list).expect("take_packets writes valid lists");
        }
    }
    lists
}
