//! Decoding of edge and seed events, and their delivery to the accounts that they concern.
//!
//! An event has one [`Endpoint`] per account. In a packet, an endpoint is a varint of its peer and
//! its flags, and then its account's id in 8 bytes unless that repeats the previous endpoint's. A
//! varint with the flags [`SECTION_MARKER`] instead sets the section of the endpoints after it.

use std::collections::VecDeque;

use gyre_dataflow::{Context, Dataflow, DecodeError, InputBatch, Partitioner, Stream, codec};
use gyre_model::{AccountId, EventBatch, GraphEvent};

use super::packet::Packet;
use super::{Direction, VertexSpace};
use crate::state::write_varint;

/// The bytes that an event counts as. A round takes no further batch once it has
/// [`VertexSpace::get_round_scale`] times [`gyre_dataflow::Scope::part_bytes`], which bounds a load's memory.
const BYTES_PER_EVENT: usize = 32;

const ADDITION: u32 = 1;
const INCOMING: u32 = 2;
const SEED: u32 = 4;
const REPEATED_ACCOUNT: u32 = 8;
/// No endpoint has both flags.
const SECTION_MARKER: u32 = SEED | INCOMING;
const PEER_SHIFT: u32 = 4;

/// What an event does to one of its accounts.
#[derive(Clone, Copy, Debug)]
pub(super) struct Endpoint {
    /// The worker of the event's other account, or of the only account of a seed event.
    pub peer: u16,
    /// The worker that read the event from the log.
    ///
    /// The last event for an edge wins. Workers read ascending ranges of partitions, so the order of
    /// the log is that by reader and then by arrival, even if a large epoch takes several rounds.
    pub reader: u16,
    /// The [section](InputBatch::get_section) of the event's batch, which takes precedence over `reader`.
    pub section: u16,
    /// The neighbor list that the event edits, or `None` for a seed event.
    pub direction: Option<Direction>,
    pub is_addition: bool,
}

/// Returns each edge event of `input` on the workers of both its accounts, and each seed event on
/// the worker of its account. [`read_endpoints`] decodes the packets.
pub(super) fn build(dataflow: &Dataflow, input: &Stream<InputBatch>) -> Stream<Packet> {
    let mut builder = dataflow.root().new_operator("graph.decode");
    let input = builder.new_input(input);
    let (output, packets) = builder.new_output();
    let (worker, partitioner) = (dataflow.worker_index(), dataflow.partitioner());
    let event_limit = dataflow.root().part_bytes().div_ceil(BYTES_PER_EVENT)
        * VertexSpace::new(partitioner.worker_count()).get_round_scale();
    let mut pending_batches = VecDeque::new();
    let mut writer = EndpointWriter::new(partitioner.worker_count());
    builder.build(move |context: &mut Context| {
        pending_batches.extend(input.take(context));
        let mut event_count = 0;
        while event_count < event_limit
            && let Some(batch) = pending_batches.pop_front()
        {
            event_count += write_batch(&batch, &partitioner, &mut writer);
        }
        output.send_all(writer.take_packets(worker));
        if !pending_batches.is_empty() {
            context.resume_next_round();
        }
    });
    Packet::exchange(&packets)
}

/// Writes the endpoints of `batch` to `writer`, and returns its event count.
fn write_batch(
    batch: &InputBatch,
    partitioner: &Partitioner,
    writer: &mut EndpointWriter,
) -> usize {
    let events = EventBatch::new(&batch.payload)
        .unwrap_or_else(|error| panic!("the batch at offset {} is invalid: {error}", batch.offset))
        .graph_events();
    let event_count = events.len();
    writer.section = batch.get_section();
    for event in events {
        let (source, target, flags) = match event {
            GraphEvent::Follow { source, target } | GraphEvent::Unfollow { source, target }
                if source == target =>
            {
                continue;
            }
            GraphEvent::Follow { source, target } => (source, target, ADDITION),
            GraphEvent::Unfollow { source, target } => (source, target, 0),
            GraphEvent::AddSeed { source } => (source, source, SEED | ADDITION),
            GraphEvent::RemoveSeed { source } => (source, source, SEED),
        };
        let [source_worker, target_worker] = [source, target].map(|it| partitioner.worker_for(it));
        writer.write_endpoint(source_worker, source, target_worker, flags);
        if source != target {
            writer.write_endpoint(target_worker, target, source_worker, flags | INCOMING);
        }
    }
    event_count
}

/// The packets of one round. The vectors are indexed by receiver.
struct EndpointWriter {
    buffers: Vec<Vec<u8>>,
    previous_accounts: Vec<AccountId>,
    previous_sections: Vec<u16>,
    /// The section of the current batch.
    section: u16,
}

impl EndpointWriter {
    fn new(worker_count: usize) -> Self {
        Self {
            buffers: vec![Vec::new(); worker_count],
            previous_accounts: vec![AccountId::default(); worker_count],
            previous_sections: vec![0; worker_count],
            section: 0,
        }
    }

    #[inline]
    fn write_endpoint(&mut self, receiver: usize, account: AccountId, peer: usize, flags: u32) {
        let (bytes, header) = (
            &mut self.buffers[receiver],
            (peer as u32) << PEER_SHIFT | flags,
        );
        if std::mem::replace(&mut self.previous_sections[receiver], self.section) != self.section {
            let marker = u32::from(self.section) << PEER_SHIFT | SECTION_MARKER;
            write_varint(bytes, marker.into());
        }
        if std::mem::replace(&mut self.previous_accounts[receiver], account) == account {
            write_varint(bytes, (header | REPEATED_ACCOUNT).into());
        } else {
            write_varint(bytes, header.into());
            bytes.extend_from_slice(&account.to_le_bytes());
        }
    }

    fn take_packets(&mut self, sender: usize) -> Vec<Packet> {
        self.previous_accounts.fill(AccountId::default());
        self.previous_sections.fill(0);
        Packet::from_buffers(sender, &mut self.buffers)
    }
}

/// Passes each endpoint of `packet` to `visit` with its account, in the order of the log.
#[inline]
pub(super) fn read_endpoints(
    packet: &Packet,
    mut visit: impl FnMut(AccountId, Endpoint),
) -> Result<(), DecodeError> {
    let (mut bytes, mut account) = (&packet.bytes[..], AccountId::default());
    let mut section = 0;
    while !bytes.is_empty() {
        let header: u32 = codec::decode_next(&mut bytes)?;
        if header & SECTION_MARKER == SECTION_MARKER {
            section = (header >> PEER_SHIFT) as u16;
            continue;
        }
        if header & REPEATED_ACCOUNT == 0 {
            account = AccountId::from_le_bytes(codec::take_array(&mut bytes)?);
        }
        let direction = Direction::BOTH[usize::from(header & INCOMING != 0)];
        let endpoint = Endpoint {
            peer: (header >> PEER_SHIFT) as u16,
            reader: packet.sender as u16,
            section,
            direction: (header & SEED == 0).then_some(direction),
            is_addition: header & ADDITION != 0,
        };
        visit(account, endpoint);
    }
    Ok(())
}
