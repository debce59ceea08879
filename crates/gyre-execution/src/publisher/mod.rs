//! Sends retained batches to subscribers, within their credit.

mod subscription;

use std::io;
use std::ops::Range;

use bytes::Bytes;
use gyre_dataflow::Epoch;
use gyre_protocol::execution::{
    ExchangeMessage, Fragment, Fragments, RoundPosition, WorkerMessage,
};
use gyre_protocol::{Address, NodeId, Outbox, Settings};

use self::subscription::{MIN_WINDOW_BYTES_PER_EPOCH, Subscription};
use super::flush::FlushPolicy;
use super::retention::BatchRetention;

/// The length of a message to another node. More than that travels in the bulk lane, where it
/// cannot delay heartbeats and log replication.
const MESSAGE_LENGTH: usize = 256 << 10;

/// An instance of a worker: the worker's index and the instance's node.
pub type InstanceId = (usize, NodeId);

/// The sending side of an instance's exchange with its grid neighbors.
pub struct BatchPublisher {
    worker: usize,
    node: NodeId,
    generation: u64,
    /// The workers that share their rounds with this one. The others are behind links.
    own_group: Range<usize>,
    retention: BatchRetention,
    window_bytes: u64,
    /// Indexed by receiving worker.
    subscriptions: Vec<Vec<Subscription>>,
    /// The workers that have ever subscribed, in the order in which their packets leave.
    receivers: Vec<usize>,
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
            window_bytes: (settings.batch_window_bytes).max(
                MIN_WINDOW_BYTES_PER_EPOCH.saturating_mul(settings.max_epochs_in_flight as u64),
            ),
            subscriptions: Vec::new(),
            receivers: Vec::new(),
        }
    }

    /// Returns the retained batches.
    pub fn retention_mut(&mut self) -> &mut BatchRetention {
        &mut self.retention
    }

    /// Retains a batch and queues it for the subscribed instances of `receiver`.
    pub fn publish(&mut self, receiver: usize, position: RoundPosition, hop: u8, payload: Bytes) {
        self.retention.log.insert(receiver, position, hop, payload);
        for subscription in self.subscriptions.get_mut(receiver).into_iter().flatten() {
            subscription.queue_batch(position);
        }
    }

    fn find_subscription(&mut self, (worker, node): InstanceId) -> Option<&mut Subscription> {
        let mut subscriptions = self.subscriptions.get_mut(worker)?.iter_mut();
        subscriptions.find(|subscription| subscription.node == node)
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
        let is_transient = self.retention.is_transient();
        if let Some(subscription) = self.find_subscription(subscriber)
            && subscription.session == session
            // A late batch of the subscriber's predecessor may have acknowledged `position`.
            && (is_transient || !subscription.is_round_consumed(position))
        {
            subscription.advance_position(position);
            subscription.has_requested_credit = false;
            return true;
        }
        if self.retention.has_discarded(subscriber.0, position) {
            return false;
        }
        let (worker, node) = subscriber;
        let mut subscription = Subscription::new(node, session, position, self.window_bytes);
        for position in self.retention.log.list_positions(worker, position) {
            subscription.queue_batch(position);
        }
        // Each sender starts at another receiver, so that no receiver gets all of its packets last.
        let get_order = |&receiver: &usize| receiver ^ self.worker;
        if let Err(index) = self
            .receivers
            .binary_search_by_key(&get_order(&worker), get_order)
        {
            self.receivers.insert(index, worker);
            let length = self.subscriptions.len().max(worker + 1);
            self.subscriptions.resize_with(length, Vec::new);
        }
        self.subscriptions[worker].retain(|other| other.node != node);
        self.subscriptions[worker].push(subscription);
        true
    }

    /// Records that `subscriber` has sent a batch at `position`, so it has consumed that epoch's
    /// earlier rounds. Instances that keep pace therefore need no messages for credit, and one that
    /// lags behind the other sends nothing.
    pub fn acknowledge_round(&mut self, subscriber: InstanceId, position: RoundPosition) {
        if self.own_group.contains(&subscriber.0)
            && let Some(subscription) = self.find_subscription(subscriber)
        {
            subscription.acknowledge_rounds(position);
        }
    }

    /// Forgets the subscribers for which `is_valid` returns `false`.
    pub fn retain_subscribers(&mut self, is_valid: impl Fn(InstanceId) -> bool) {
        for (worker, subscriptions) in self.subscriptions.iter_mut().enumerate() {
            subscriptions.retain(|subscription| is_valid((worker, subscription.node)));
        }
    }

    /// Discards the batches up to and including `epoch`, which is a committed checkpoint.
    pub fn release_through(&mut self, epoch: Epoch) -> io::Result<()> {
        for subscription in self.subscriptions.iter_mut().flatten() {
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
        let get_first_needed = |receiver: usize| {
            let subscriptions = self.subscriptions.get(receiver).into_iter().flatten();
            if subscriptions.clone().next().is_none() {
                RoundPosition::start_of(0)
            } else if self.own_group.contains(&receiver) {
                (subscriptions.filter_map(Subscription::get_first_unsent))
                    .fold(previous_round, RoundPosition::min)
            } else {
                // The sender's own progress says nothing about a receiver behind a link.
                (subscriptions.map(Subscription::position).min())
                    .unwrap_or(RoundPosition::start_of(0))
            }
        };
        self.retention.discard_consumed_batches(get_first_needed)
    }

    /// Sends queued batches, oldest first, and returns the payload bytes that left the node.
    pub fn send_batches(
        &mut self,
        flush_policy: FlushPolicy,
        outbox: &mut Outbox,
    ) -> io::Result<u64> {
        let mut remote_byte_count = 0;
        for &worker in &self.receivers {
            for subscription in &mut self.subscriptions[worker] {
                let (node, Some(first)) = (subscription.node, subscription.get_first_unsent())
                else {
                    continue;
                };
                let is_remote = node != self.node;
                // Holding back a link batch would serialize the groups of a loop.
                if is_remote
                    && self.own_group.contains(&worker)
                    && !flush_policy.is_due(first.epoch)
                {
                    continue;
                }
                let mut fragments = Fragments::new();
                while let Some(position) = subscription.take_next_batch() {
                    let (hop, data) = self.retention.log.read_batch(worker, position)?;
                    subscription.charge_credit(position, data.len());
                    remote_byte_count += if is_remote { data.len() as u64 } else { 0 };
                    fragments.push(Fragment {
                        position,
                        hop,
                        offset: 0,
                        is_last: true,
                        data,
                    });
                }
                let needs_credit = subscription.take_credit_request();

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
        }
        Ok(remote_byte_count)
    }
}

/// Groups whole `batches` into messages of [`MESSAGE_LENGTH`] payload bytes, splitting as needed.
fn split_into_messages(batches: Fragments) -> Vec<Fragments> {
    let mut messages = Vec::new();
    let mut message = Fragments::new();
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
