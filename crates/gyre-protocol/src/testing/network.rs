//! The messages in transit between services.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use gyre_dataflow::codec;

use crate::{Address, Envelope, Instant, Lane, Message, NodeId, ServiceId};

/// The sender, the receiving node and the lane, within which messages keep their order.
pub type QueueId = (Address, NodeId, Lane);

/// What a blocked link does with messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BlockingMode {
    /// They arrive once the link is unblocked, as on a connection that stays open.
    #[default]
    Delay,
    /// Those that are sent meanwhile are lost, without a notice.
    Discard,
}

struct QueuedMessage {
    arrival_time: Instant,
    service: ServiceId,
    message: Message,
}

/// FIFO queues between services. A test delivers them by time, or in an order of its own.
#[derive(Default)]
pub struct Network {
    /// The links that carry nothing from the first node to the second.
    pub blocked_links: BTreeSet<(NodeId, NodeId)>,
    blocking_mode: BlockingMode,
    /// The queues that are not empty.
    queues: BTreeMap<QueueId, VecDeque<QueuedMessage>>,
    /// The links that have been used since they were last closed.
    open_links: BTreeSet<(NodeId, NodeId)>,
}

impl Network {
    /// Creates a network whose blocked links follow `blocking_mode`.
    pub fn new(blocking_mode: BlockingMode) -> Self {
        Self {
            blocking_mode,
            ..Self::default()
        }
    }

    /// Queues `envelope`, and returns `false` if it is lost instead. A message to another node passes
    /// through its encoding.
    pub fn send_message(
        &mut self,
        from: Address,
        envelope: Envelope,
        arrival_time: Instant,
    ) -> bool {
        let Envelope {
            to,
            lane,
            mut message,
        } = envelope;
        let link = (from.node, to.node);
        if self.blocking_mode == BlockingMode::Discard && self.blocked_links.contains(&link) {
            return false;
        }
        if from.node != to.node {
            message =
                codec::decode(&codec::encode(&message)).expect("the message was just encoded");
        }
        self.open_links.insert(link);
        let queue = self.queues.entry((from, to.node, lane)).or_default();
        queue.push_back(QueuedMessage {
            arrival_time,
            service: to.service,
            message,
        });
        true
    }

    /// Iterates over the queues that hold messages.
    pub fn list_queues(&self) -> impl Iterator<Item = QueueId> {
        self.queues.keys().copied()
    }

    /// Returns the number of messages of `queue_id` that can be delivered at `now`.
    pub fn count_arrived_messages(&self, queue_id: QueueId, now: Instant) -> usize {
        let (from, to, _) = queue_id;
        if self.blocking_mode == BlockingMode::Delay
            && self.blocked_links.contains(&(from.node, to))
        {
            return 0;
        }
        let messages = self.queues[&queue_id].iter();
        messages.take_while(|it| it.arrival_time <= now).count()
    }

    /// Removes the first `count` messages of `queue_id`, and returns each with its sender and receiver.
    pub fn take_messages(
        &mut self,
        queue_id: QueueId,
        count: usize,
    ) -> Vec<(Address, Address, Message)> {
        let (from, to, _) = queue_id;
        let queue = self.queues.get_mut(&queue_id).expect("queue_id is listed");
        let messages = (queue.drain(..count))
            .map(|it| (from, Address::new(to, it.service), it.message))
            .collect();
        if queue.is_empty() {
            self.queues.remove(&queue_id);
        }
        messages
    }

    /// Like [`Self::take_messages`], for all messages that can be delivered at `now`.
    pub fn take_arrived_messages(&mut self, now: Instant) -> Vec<(Address, Address, Message)> {
        (Vec::from_iter(self.list_queues()).into_iter())
            .flat_map(|id| self.take_messages(id, self.count_arrived_messages(id, now)))
            .collect()
    }

    /// Blocks both directions between `node` and each of `peers`.
    pub fn isolate_node(&mut self, node: NodeId, peers: impl IntoIterator<Item = NodeId>) {
        let links = peers.into_iter().flat_map(|it| [(node, it), (it, node)]);
        self.blocked_links.extend(links);
    }

    /// Discards the messages in transit from `from` to `to`, and returns whether that link was open.
    pub fn close_link(&mut self, from: NodeId, to: NodeId) -> bool {
        (self.queues).retain(|(sender, receiver, _), _| (sender.node, *receiver) != (from, to));
        self.open_links.remove(&(from, to))
    }
}
