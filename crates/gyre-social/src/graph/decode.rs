//! Decoding of edge and seed events, and their delivery to the accounts that they concern.

use std::collections::VecDeque;

use gyre_dataflow::{Context, Dataflow, DecodeError, InputBatch, Message, Stream, codec};
use gyre_model::{AccountId, Batch, GraphEvent};

use super::{Direction, Vertex};
use crate::state::write_varint;

/// A round takes no further batch once it has this many records, which bounds a load's memory.
const MAX_RECORDS_PER_ROUND: usize = 1 << 17;

/// What an event does to one account, and the partition that it came from.
///
/// The last event for an edge wins, in the order (partition, offset). A large epoch is sent over
/// several rounds, which keeps each partition's order but interleaves the partitions.
#[derive(Clone, Copy, Debug)]
pub(super) struct Action(u32);

impl Action {
    const ADDITION: u32 = 1;
    const INCOMING: u32 = 2;
    const SEED: u32 = 4;
    const PARTITION_SHIFT: u32 = 3;

    pub fn partition(self) -> u32 {
        self.0 >> Self::PARTITION_SHIFT
    }

    pub fn is_addition(self) -> bool {
        self.0 & Self::ADDITION != 0
    }

    /// Returns the neighbor list that the event edits, or `None` for a seed event.
    pub fn direction(self) -> Option<Direction> {
        let direction = if self.0 & Self::INCOMING == 0 {
            Direction::Out
        } else {
            Direction::In
        };
        (self.0 & Self::SEED == 0).then_some(direction)
    }

    /// Returns the same event's action on its other account.
    pub fn reverse(self) -> Self {
        Self(self.0 ^ Self::INCOMING)
    }
}

/// An event as one of its accounts sees it. In a seed event, `neighbor` is the account itself.
///
/// `neighbor` holds the little-endian bytes of an id in the first round, and of a handle after it.
#[derive(Clone, Copy, Debug)]
pub(super) struct AccountEvent<const NEIGHBOR_BYTES: usize> {
    pub account: AccountId,
    pub neighbor: [u8; NEIGHBOR_BYTES],
    pub action: Action,
}

pub(super) type UnresolvedEvent = AccountEvent<{ size_of::<AccountId>() }>;
pub(super) type ResolvedEvent = AccountEvent<{ size_of::<Vertex>() }>;

impl<const NEIGHBOR_BYTES: usize> Message for AccountEvent<NEIGHBOR_BYTES> {
    #[inline]
    fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&self.account.to_le_bytes());
        bytes.extend_from_slice(&self.neighbor);
        write_varint(bytes, self.action.0.into());
    }

    #[inline]
    fn decode(bytes: &mut &[u8]) -> Result<Self, DecodeError> {
        Ok(Self {
            account: AccountId::from_le_bytes(codec::take_array(bytes)?),
            neighbor: codec::take_array(bytes)?,
            action: Action(codec::decode_next(bytes)?),
        })
    }
}

/// Returns each edge event of `input` on the workers of both its accounts, and each seed event on
/// the worker of its account.
pub(super) fn build(dataflow: &Dataflow, input: &Stream<InputBatch>) -> Stream<UnresolvedEvent> {
    let mut builder = dataflow.root().new_operator("graph.decode");
    let input = builder.new_input(input);
    let (output, events) = builder.new_output();
    let partition_bits = (dataflow.worker_index() as u32) << Action::PARTITION_SHIFT;
    let mut pending_batches = VecDeque::new();
    builder.build(move |context: &mut Context| {
        pending_batches.extend(input.take(context));
        let mut records = output.buffer();
        while records.len() < MAX_RECORDS_PER_ROUND
            && let Some(batch) = pending_batches.pop_front()
        {
            decode_batch(&batch, partition_bits, &mut records);
        }
        if !pending_batches.is_empty() {
            context.resume_next_round();
        }
    });
    events.exchange(|event| event.account)
}

fn decode_batch(batch: &InputBatch, partition_bits: u32, records: &mut Vec<UnresolvedEvent>) {
    let events = Batch::new(&batch.payload)
        .unwrap_or_else(|error| panic!("the batch at offset {} is invalid: {error}", batch.offset))
        .graph_events();
    records.reserve(2 * events.len());
    for event in events {
        let (source, target, flags) = match event {
            GraphEvent::Follow { source, target } | GraphEvent::Unfollow { source, target }
                if source == target =>
            {
                continue;
            }
            GraphEvent::Follow { source, target } => (source, target, Action::ADDITION),
            GraphEvent::Unfollow { source, target } => (source, target, 0),
            GraphEvent::AddSeed { source } => (source, source, Action::SEED | Action::ADDITION),
            GraphEvent::RemoveSeed { source } => (source, source, Action::SEED),
        };
        let action = Action(partition_bits | flags);
        records.push(AccountEvent {
            account: source,
            neighbor: target.to_le_bytes(),
            action,
        });
        if source != target {
            let action = action.reverse();
            records.push(AccountEvent {
                account: target,
                neighbor: source.to_le_bytes(),
                action,
            });
        }
    }
}
