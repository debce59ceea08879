//! Decoding of edge and seed events, and their delivery to the accounts that they concern.
//!
//! An event has one [`Endpoint`] per account. A packet has a [column](super::column) of headers,
//! one of ids, and for each change of the section the varints of its position and its value. A header
//! has the direction in its lowest bit, then the peer, and then the flags, so that those that no
//! endpoint of the packet has take no space.

use std::collections::VecDeque;

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Input, InputBatch, Operator, Output, Partitioner, Stream,
};
use gyre_model::{AccountId, EventBatch, GraphEvent};
use serde::{Deserialize, Serialize};

use super::column::{read_column, write_column};
use super::deletion::LocalDeletions;
use super::digests::{hash_edge, hash_source, is_sampled};
use super::packet::Packet;
use super::resolve::ResolvedEndpoint;
use super::{Direction, VertexSpace};
use crate::state::{Decoder, write_varint};

/// The bytes that an event counts as. A round takes no further batch once it has
/// [`VertexSpace::get_round_scale`] times [`gyre_dataflow::Scope::part_bytes`], which bounds a load's memory.
const BYTES_PER_EVENT: usize = 32;

/// The id is that of the previous endpoint of the same direction, and is omitted.
const REPEATED_ACCOUNT: u32 = 1;
const REMOVAL: u32 = 2;
const SEED: u32 = 4;
/// The removal of a seed is part of the account's deletion.
const DELETION: u32 = 8;

/// The capacity that the buffers of each receiver keep between epochs.
pub(super) const RETAINED_CAPACITY: usize = 256;

/// Returns the position of the flags in a header.
fn get_flag_shift(worker_count: usize) -> u32 {
    worker_count.next_power_of_two().trailing_zeros() + 1
}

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
    /// Whether this removal of a seed is part of the account's [deletion](super::deletion).
    pub is_deletion: bool,
}

/// The section of an event, above 15 bits of its reader plus one. The default precedes all events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Position(pub u32);

impl Position {
    /// The least position of an event.
    pub const FIRST: Self = Self(1);
}

impl Endpoint {
    #[inline]
    pub fn get_position(self) -> Position {
        Position(u32::from(self.section) << 15 | (u32::from(self.reader) + 1))
    }
}

/// Returns each edge event of `input` on the workers of both its accounts, and each seed event on
/// the worker of its account. [`read_endpoints`] decodes the packets. The second stream has the
/// changes of the [edge digest](super::digests) if all events are effective.
pub(super) fn build(
    dataflow: &Dataflow,
    input: &Stream<InputBatch>,
) -> (Stream<Packet>, Stream<u64>) {
    let mut builder = dataflow.root().new_operator("graph.decode");
    let input = builder.new_input(input);
    let (output, packets) = builder.new_output();
    let (sum_output, event_sums) = builder.new_output();
    let (worker, partitioner) = (dataflow.worker_index(), dataflow.partitioner());
    let event_limit = dataflow.root().part_bytes().div_ceil(BYTES_PER_EVENT)
        * VertexSpace::new(partitioner.worker_count()).get_round_scale();
    builder.build(Decode {
        input,
        output,
        sum_output,
        worker,
        partitioner,
        event_limit,
        pending_batches: VecDeque::new(),
        deletions: LocalDeletions::default(),
        writer: EndpointWriter::new(partitioner.worker_count()),
        event_count: 0,
        next_packets: None,
    });
    (Packet::exchange(&packets), event_sums)
}

struct Decode {
    input: Input<InputBatch>,
    output: Output<Packet>,
    sum_output: Output<u64>,
    worker: usize,
    partitioner: Partitioner,
    event_limit: usize,
    // The remaining fields are empty between epochs.
    pending_batches: VecDeque<InputBatch>,
    deletions: LocalDeletions,
    writer: EndpointWriter,
    /// The number of events that `writer` has received for the next round.
    event_count: usize,
    next_packets: Option<Vec<Packet>>,
}

impl Decode {
    /// Decodes one batch of the next round, or else encodes that round's packets.
    fn prepare_packets(&mut self) {
        if self.event_count < self.event_limit
            && let Some(batch) = self.pending_batches.pop_front()
        {
            self.event_count += write_batch(
                &batch,
                &self.partitioner,
                &mut self.deletions,
                &mut self.writer,
            );
        } else {
            self.next_packets = Some(self.writer.take_packets(self.worker));
            self.event_count = 0;
        }
    }
}

impl Operator for Decode {
    fn run(&mut self, context: &mut Context) {
        for batch in self.input.take(context) {
            (self.deletions).scan_batch(&open_batch(&batch), batch.get_section());
            self.pending_batches.push_back(batch);
        }
        while self.next_packets.is_none() {
            self.prepare_packets();
        }
        (self.output).send_all(self.next_packets.take().unwrap_or_default());
        if self.pending_batches.is_empty() {
            self.writer.shrink_buffers();
            self.deletions = LocalDeletions::default();
            if self.writer.event_sum != 0 {
                (self.sum_output).send(std::mem::take(&mut self.writer.event_sum));
            }
        } else {
            context.resume_next_round();
            context.request_idle_work();
        }
    }

    fn do_idle_work(&mut self) -> bool {
        let has_events = self.event_count > 0 || !self.pending_batches.is_empty();
        if has_events && self.next_packets.is_none() {
            self.prepare_packets();
        }
        has_events && self.next_packets.is_none()
    }
}

fn open_batch(batch: &InputBatch) -> EventBatch<'_> {
    EventBatch::new(&batch.payload)
        .unwrap_or_else(|error| panic!("the batch at offset {} is invalid: {error}", batch.offset))
}

/// Writes the endpoints of `batch` to `writer`, and returns its event count.
fn write_batch(
    batch: &InputBatch,
    partitioner: &Partitioner,
    deletions: &mut LocalDeletions,
    writer: &mut EndpointWriter,
) -> usize {
    let events = open_batch(batch).graph_events();
    let event_count = events.len();
    writer.section = batch.get_section();
    let describe_source = |source| (source, partitioner.worker_for(source), hash_source(source));
    let mut last_source = describe_source(0);
    for event in events {
        if !deletions.is_empty() && deletions.cancel_event(event, writer.section) {
            continue;
        }
        let (source, target, flags) = match event {
            GraphEvent::Follow { source, target } | GraphEvent::Unfollow { source, target }
                if source == target =>
            {
                continue;
            }
            GraphEvent::Follow { source, target } => (source, target, 0),
            GraphEvent::Unfollow { source, target } => (source, target, REMOVAL),
            GraphEvent::AddSeed { source } => (source, source, SEED),
            GraphEvent::RemoveSeed { source } => (source, source, SEED | REMOVAL),
            GraphEvent::DeleteAccount { source } => (source, source, SEED | REMOVAL | DELETION),
        };
        if source != last_source.0 {
            last_source = describe_source(source);
        }
        let ((_, source_worker, source_hash), target_worker) =
            (last_source, partitioner.worker_for(target));
        writer.write_endpoint(source_worker, source, target_worker, Direction::Out, flags);
        if source != target {
            writer.write_endpoint(target_worker, target, source_worker, Direction::In, flags);
        }
        if source != target && !is_sampled(source_hash) {
            let hash = hash_edge(source_hash, target);
            let difference = if flags == REMOVAL {
                hash.wrapping_neg()
            } else {
                hash
            };
            writer.event_sum = writer.event_sum.wrapping_add(difference);
        }
    }
    event_count
}

/// The endpoints of one round for one receiver.
#[derive(Clone, Default)]
struct PacketContent {
    headers: Vec<u32>,
    accounts: Vec<AccountId>,
    /// By direction.
    last_accounts: [AccountId; 2],
    /// Each section that differs from its predecessor or from 0, after its position in `headers`.
    sections: Vec<(usize, u16)>,
}

/// The packets of one round.
struct EndpointWriter {
    /// By receiver.
    contents: Vec<PacketContent>,
    flag_shift: u32,
    /// The section of the current batch.
    section: u16,
    /// The wrapping sum of the hashes of the epoch's follows, less those of its unfollows.
    event_sum: u64,
}

impl EndpointWriter {
    fn new(worker_count: usize) -> Self {
        Self {
            contents: vec![PacketContent::default(); worker_count],
            flag_shift: get_flag_shift(worker_count),
            section: 0,
            event_sum: 0,
        }
    }

    #[inline(always)]
    fn write_endpoint(
        &mut self,
        receiver: usize,
        account: AccountId,
        peer: usize,
        direction: Direction,
        mut flags: u32,
    ) {
        let content = &mut self.contents[receiver];
        if content.sections.last().map_or(0, |it| it.1) != self.section {
            (content.sections).push((content.headers.len(), self.section));
        }
        if std::mem::replace(&mut content.last_accounts[direction as usize], account) == account {
            flags |= REPEATED_ACCOUNT;
        } else {
            content.accounts.push(account);
        }
        (content.headers).push(flags << self.flag_shift | (peer as u32) << 1 | direction as u32);
    }

    fn take_packets(&mut self, sender: usize) -> Vec<Packet> {
        Packet::encode_all(sender, &mut self.contents, |content, bytes| {
            if content.headers.is_empty() {
                return;
            }
            write_column(&content.headers, bytes);
            write_column(&content.accounts, bytes);
            for (position, section) in content.sections.drain(..) {
                write_varint(bytes, position as u64);
                write_varint(bytes, section.into());
            }
            content.headers.clear();
            content.accounts.clear();
            content.last_accounts = [0; 2];
        })
    }

    fn shrink_buffers(&mut self) {
        for content in &mut self.contents {
            content.headers.shrink_to(RETAINED_CAPACITY);
            content.accounts.shrink_to(RETAINED_CAPACITY);
        }
    }
}

/// Appends each endpoint of `packet` to `endpoints` with the index 0, and its account to `accounts`, in
/// the order of the log.
pub(super) fn read_endpoints(
    packet: &Packet,
    worker_count: usize,
    accounts: &mut Vec<AccountId>,
    endpoints: &mut Vec<ResolvedEndpoint>,
) -> Result<(), DecodeError> {
    let (mut decoder, flag_shift) = (Decoder::new(&packet.bytes), get_flag_shift(worker_count));
    let (headers, mut ids) = (read_column(&mut decoder)?, read_column(&mut decoder)?);
    let (start, mut last_accounts) = (endpoints.len(), [0; 2]);
    accounts.reserve(headers.len());
    endpoints.reserve(headers.len());
    for header in headers {
        let flags = (header >> flag_shift) as u32;
        let account = &mut last_accounts[header as usize & 1];
        if flags & REPEATED_ACCOUNT == 0 {
            *account = (ids.next()).ok_or_else(|| DecodeError::new("an endpoint has no id"))?;
        }
        let endpoint = Endpoint {
            peer: ((header & !(u64::MAX << flag_shift)) >> 1) as u16,
            reader: packet.sender as u16,
            section: 0,
            direction: (flags & SEED == 0).then_some(Direction::BOTH[header as usize & 1]),
            is_addition: flags & REMOVAL == 0,
            is_deletion: flags & DELETION != 0,
        };
        accounts.push(*account);
        endpoints.push(ResolvedEndpoint { index: 0, endpoint });
    }
    let mut sections = Vec::new();
    while !decoder.is_empty() {
        sections.push((decoder.read_u32()? as usize, decoder.read_u32()? as u16));
    }
    let mut remainder = &mut endpoints[start..];
    for (position, section) in sections.into_iter().rev() {
        let run = (remainder.split_off_mut(position..)).ok_or_else(|| {
            DecodeError::new(format!("section position {position} exceeds the endpoints"))
        })?;
        run.iter_mut().for_each(|it| it.endpoint.section = section);
    }
    Ok(())
}
