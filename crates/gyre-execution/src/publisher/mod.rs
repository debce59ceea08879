//! Sends retained batches to subscribers, within their credit.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Range, RangeBounds, RangeInclusive};

use bytes::Bytes;
use gyre_dataflow::{Epoch, SortedMap};
use gyre_service::execution::{ExchangeMessage, Fragment, RoundPosition, WorkerMessage};
use gyre_service::{Address, NodeId, Outbox, Settings};

use super::flush::FlushPolicy;
use super::retention::BatchRetention;

/// The bytes that a batch counts as in addition to its payload.
const BATCH_OVERHEAD: usize = 64;

/// The length of a message to another node. More than that travels in the bulk lane, where it
/// cannot delay heartbeats and log replication.
const MESSAGE_LENGTH: usize = 256 << 10;

/// An instance of a worker: the worker's index and the instance's node.
pub type InstanceId = (usize, NodeId);

/// Returns the ids of all possible instances of `worker`.
pub fn list_instances(worker: usize) -> RangeInclusive<InstanceId> {
    (worker, NodeId(0))..=(worker, NodeId(u32::MAX))
}

struct Subscription {
    session: u64,
    /// The subscriber needs no batch before this position.
    position: RoundPosition,
    unsent: SortedMap<RoundPosition, ()>,
    /// By epoch, the round before which the subscriber has all batches, from any instance.
    consumed_rounds: SortedMap<Epoch, u32>,
    /// The size of each batch that was sent and is not known to be consumed.
    outstanding: SortedMap<RoundPosition, u64>,
    outstanding_byte_count: u64,
    has_requested_credit: bool,
}

impl Subscription {
    fn get_first_unsent(&self) -> Option<RoundPosition> {
        self.unsent.keys().next().copied()
    }

    fn is_needed(&self, position: RoundPosition) -> bool {
        position >= self.position
            && Some(&position.round) >= self.consumed_rounds.get(&position.epoch)
    }

    fn get_first_unacknowledged(&self) -> RoundPosition {
        (self.outstanding.keys().take(1).copied())
            .chain(self.get_first_unsent())
            .fold(RoundPosition::start_of(Epoch::MAX), RoundPosition::min)
    }

    fn acknowledge_range(&mut self, range: impl RangeBounds<RoundPosition>) {
        let consumed = self.outstanding.drain(range);
        self.outstanding_byte_count -= consumed.map(|(_, size)| size).sum::<u64>();
    }

    fn advance_position(&mut self, position: RoundPosition) {
        self.position = self.position.max(position);
        self.unsent.drain(..self.position).for_each(drop);
        self.acknowledge_range(..self.position);
        (self.consumed_rounds.drain(..self.position.epoch)).for_each(drop);
    }

    /// Records that the subscriber has consumed the rounds of `position.epoch` before `position`.
    fn acknowledge_rounds(&mut self, position: RoundPosition) {
        let consumed = RoundPosition::start_of(position.epoch)..position;
        if !self.unsent.is_empty() {
            self.unsent.drain(consumed.clone()).for_each(drop);
        }
        self.acknowledge_range(consumed);
        let round = self
            .consumed_rounds
            .get_or_insert_with(position.epoch, || 0);
        *round = position.round.max(*round);
    }

    /// The next two rounds of the subscriber's oldest epoch always have credit. That epoch waits
    /// for no other, so a window that is full of later epochs cannot cause a deadlock.
    fn has_credit(&self, position: RoundPosition, window_bytes: u64) -> bool {
        let reserved = RoundPosition {
            round: self.position.round.saturating_add(1),
            ..self.position
        };
        position <= reserved || self.outstanding_byte_count < window_bytes
    }
}

/// The sending side of an instance's exchange with its grid neighbors.
pub struct BatchPublisher {
    worker: usize,
    node: NodeId,
    generation: u64,
    /// The workers that share their rounds with this one. The others are behind links.
    own_group: Range<usize>,
    retention: BatchRetention,
    window_bytes: u64,
    subscriptions: BTreeMap<InstanceId, Subscription>,
}

impl BatchPublisher {
    /// Creates the publisher of the instance of `worker` on `node`, in `generation`.
    pub fn new(
        (worker, node): InstanceId,
        generation: u64,
        own_group: Range<usize>,
        retention: BatchRetention,
        settings: &Settings,
    ) -> Self {
        Self {
            worker,
            node,
            generation,
            own_group,
            retention,
            window_bytes: settings.batch_window_bytes,
            subscriptions: BTreeMap::new(),
        }
    }

    /// Returns the retained batches.
    pub fn retention_mut(&mut self) -> &mut BatchRetention {
        &mut self.retention
    }

    /// Retains a batch and queues it for the subscribed instances of `receiver`.
    pub fn publish(&mut self, receiver: usize, position: RoundPosition, hop: u8, payload: Bytes) {
        self.retention.log.insert(receiver, position, hop, payload);
        for (_, subscription) in self.subscriptions.range_mut(list_instances(receiver)) {
            if subscription.is_needed(position) {
                subscription.unsent.insert(position, ());
            }
        }
    }

    /// Starts a subscription from `position`, or grants credit to an existing one.
    ///
    /// Released batches are skipped. A subscriber that needs them is behind the committed
    /// checkpoint, and restores it as soon as its view says so.
    ///
    /// Returns `false` if the subscriber needs batches that a rebuild has discarded.
    pub fn subscribe(
        &mut self,
        subscriber: InstanceId,
        session: u64,
        position: RoundPosition,
    ) -> bool {
        if let Some(subscription) = self.subscriptions.get_mut(&subscriber)
            && subscription.session == session
            // A late batch of the subscriber's predecessor may have acknowledged more.
            && (self.retention.is_transient() || Some(&position.round) >= subscription.consumed_rounds.get(&position.epoch))
        {
            subscription.advance_position(position);
            subscription.has_requested_credit = false;
            return true;
        }
        if self.retention.has_discarded(subscriber.0, position) {
            return false;
        }
        let mut unsent = SortedMap::default();
        for position in self.retention.log.list_positions(subscriber.0, position) {
            unsent.insert(position, ());
        }
        let subscription = Subscription {
            session,
            position,
            unsent,
            consumed_rounds: SortedMap::default(),
            outstanding: SortedMap::default(),
            outstanding_byte_count: 0,
            has_requested_credit: false,
        };
        self.subscriptions.insert(subscriber, subscription);
        true
    }

    /// Records that `subscriber` has sent a batch at `position`, so it has consumed that epoch's
    /// earlier rounds. Instances that keep pace therefore need no messages for credit, and one that
    /// lags behind the other sends nothing.
    pub fn acknowledge_round(&mut self, subscriber: InstanceId, position: RoundPosition) {
        if self.own_group.contains(&subscriber.0)
            && let Some(subscription) = self.subscriptions.get_mut(&subscriber)
        {
            subscription.acknowledge_rounds(position);
        }
    }

    /// Forgets the subscribers for which `is_valid` returns `false`.
    pub fn retain_subscribers(&mut self, is_valid: impl Fn(InstanceId) -> bool) {
        self.subscriptions
            .retain(|&subscriber, _| is_valid(subscriber));
    }

    /// Discards the batches up to and including `epoch`, which is a committed checkpoint.
    pub fn release_through(&mut self, epoch: Epoch) -> io::Result<()> {
        for subscription in self.subscriptions.values_mut() {
            subscription.advance_position(RoundPosition::start_of(epoch + 1));
        }
        self.retention.release_through(epoch)
    }

    /// Bounds the memory of a rebuild. See [`BatchRetention::discard_consumed_batches`].
    ///
    /// `position` is that of the instance's oldest epoch. Unsent batches are kept, and so are those that
    /// a receiver may request again after reconnecting.
    pub fn reclaim_space(&mut self, position: RoundPosition) -> io::Result<()> {
        let previous_round = RoundPosition {
            round: position.round.saturating_sub(1),
            ..position
        };
        let get_first_needed = |receiver| {
            let subscriptions = self.subscriptions.range(list_instances(receiver));
            let subscriptions = subscriptions.map(|(_, subscription)| subscription);
            if subscriptions.clone().next().is_none() {
                RoundPosition::start_of(0)
            } else if self.own_group.contains(&receiver) {
                (subscriptions.filter_map(Subscription::get_first_unsent))
                    .fold(previous_round, RoundPosition::min)
            } else {
                // The sender's own progress says nothing about a receiver behind a link.
                (subscriptions
                    .map(Subscription::get_first_unacknowledged)
                    .min())
                .unwrap_or(RoundPosition::start_of(0))
            }
        };
        self.retention.discard_consumed_batches(get_first_needed)
    }

    /// Sends queued batches, oldest first, and returns the payload bytes that left the node.
    ///
    /// Packets leave one after the other. Each sender therefore starts at another receiver, so that no
    /// receiver gets all of its packets last.
    pub fn send_batches(
        &mut self,
        flush_policy: FlushPolicy,
        outbox: &mut Outbox,
    ) -> io::Result<u64> {
        let mut remote_byte_count = 0;
        let mut pending = Vec::from_iter(
            (self.subscriptions.iter_mut())
                .filter_map(|(&id, it)| Some((id, it.get_first_unsent()?, it))),
        );
        pending.sort_by_key(|((worker, _), ..)| worker ^ self.worker);
        for ((worker, node), first, subscription) in pending {
            let is_remote = node != self.node;
            // Holding back a link batch would serialize the groups of a loop.
            if is_remote && self.own_group.contains(&worker) && !flush_policy.is_due(first.epoch) {
                continue;
            }
            let mut fragments = Vec::new();
            while let Some(position) = subscription.get_first_unsent()
                && subscription.has_credit(position, self.window_bytes)
            {
                subscription.unsent.remove(&position);
                let (hop, data) = self.retention.log.read_batch(worker, position)?;
                let size = (data.len() + BATCH_OVERHEAD) as u64;
                subscription.outstanding.insert(position, size);
                subscription.outstanding_byte_count += size;
                remote_byte_count += if is_remote { data.len() as u64 } else { 0 };
                fragments.push(Fragment {
                    position,
                    hop,
                    offset: 0,
                    is_last: true,
                    data,
                });
            }
            let needs_credit = !subscription.has_requested_credit
                && subscription.outstanding_byte_count >= self.window_bytes / 2;
            subscription.has_requested_credit |= needs_credit;

            let to = Address::worker(node, self.generation, worker);
            let create_message = |fragments| {
                WorkerMessage::Exchange(ExchangeMessage::Batches {
                    fragments,
                    needs_credit,
                    arrival_time: None,
                })
            };
            let length: usize = fragments.iter().map(|fragment| fragment.data.len()).sum();
            if is_remote && length > MESSAGE_LENGTH {
                for fragments in split_into_messages(fragments) {
                    outbox.send_bulk(to, create_message(fragments));
                }
            } else if needs_credit || !fragments.is_empty() {
                outbox.send(to, create_message(fragments));
            }
        }

        Ok(remote_byte_count)
    }
}

/// Groups whole `batches` into messages of [`MESSAGE_LENGTH`] payload bytes, splitting as needed.
fn split_into_messages(batches: Vec<Fragment>) -> Vec<Vec<Fragment>> {
    let mut messages = Vec::new();
    let mut message = Vec::new();
    let mut free_length = MESSAGE_LENGTH;
    for mut rest in batches {
        while rest.data.len() > free_length {
            let data = rest.data.split_to(free_length);
            message.push(Fragment {
                is_last: false,
                data,
                ..rest
            });
            messages.push(std::mem::take(&mut message));
            rest.offset += free_length as u64;
            free_length = MESSAGE_LENGTH;
        }
        free_length -= rest.data.len();
        message.push(rest);
    }
    messages.push(message);
    messages
}

#[cfg(test)]
mod tests;
