//! Ordered messages of any size between the shards of one rebuild.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use gyre_cluster::NodeHandle;
use tokio::sync::{Semaphore, mpsc};

use crate::ApiError;
use crate::calls::call_node;
use crate::history::protocol::{RebuildPlan, Request, ShardDelivery, ShardFragment, ShardId};

/// A call carries about this much, and each receiver gets one call at a time.
const FRAGMENT_BYTES: usize = 256 << 10;

/// Bounds the bursts that a shard adds to its node's traffic.
const MAX_CONCURRENT_CALLS: usize = 8;

/// Takes deliveries to a shard, and the errors of its own calls.
pub(super) type InboxSender = mpsc::UnboundedSender<Result<ShardDelivery, ApiError>>;

/// One shard's connections to all shards, itself included.
pub(super) struct Exchange {
    node: NodeHandle,
    plan: Arc<RebuildPlan>,
    index: usize,
    /// The queue of the sending task for each receiver so far.
    links: BTreeMap<usize, mpsc::UnboundedSender<ShardFragment>>,
    call_limit: Arc<Semaphore>,
    inbox_sender: InboxSender,
    inbox: mpsc::UnboundedReceiver<Result<ShardDelivery, ApiError>>,
    /// The start of each sender's next message.
    partial_messages: Vec<Vec<u8>>,
    /// The complete messages of each sender.
    messages: Vec<VecDeque<Bytes>>,
}

impl Exchange {
    pub fn new(node: NodeHandle, plan: Arc<RebuildPlan>, index: usize) -> (Self, InboxSender) {
        let (inbox_sender, inbox) = mpsc::unbounded_channel();
        let exchange = Self {
            node,
            index,
            links: BTreeMap::new(),
            call_limit: Arc::new(Semaphore::new(MAX_CONCURRENT_CALLS)),
            inbox_sender: inbox_sender.clone(),
            inbox,
            partial_messages: vec![Vec::new(); plan.hosts.len()],
            messages: vec![VecDeque::new(); plan.hosts.len()],
            plan,
        };
        (exchange, inbox_sender)
    }

    /// Queues `message` for the shard `receiver`. A failure is reported by a later receive.
    pub fn send_message(&mut self, receiver: usize, message: Vec<u8>) {
        let mut message = Bytes::from(message);
        if receiver == self.index {
            return self.messages[receiver].push_back(message);
        }
        if !self.links.contains_key(&receiver) {
            self.links.insert(receiver, self.spawn_link(receiver));
        }
        loop {
            let data = message.split_to(message.len().min(FRAGMENT_BYTES));
            let is_last = message.is_empty();
            _ = self.links[&receiver].send(ShardFragment { data, is_last });
            if is_last {
                return;
            }
        }
    }

    /// Waits for the next message from the shard `sender`.
    pub async fn receive_message(&mut self, sender: usize) -> Result<Bytes, ApiError> {
        loop {
            if let Some(message) = self.messages[sender].pop_front() {
                return Ok(message);
            }
            self.wait_for_delivery().await?;
        }
    }

    /// Removes and returns the messages that have arrived from any shard.
    pub fn take_messages(&mut self) -> Result<impl Iterator<Item = Bytes>, ApiError> {
        while let Ok(delivery) = self.inbox.try_recv() {
            self.assemble_messages(delivery?);
        }
        Ok(self.messages.iter_mut().flat_map(|queue| queue.drain(..)))
    }

    /// Waits until more fragments have arrived.
    pub async fn wait_for_delivery(&mut self) -> Result<(), ApiError> {
        let delivery = self.inbox.recv().await.expect("self holds a sender")?;
        self.assemble_messages(delivery);
        Ok(())
    }

    fn assemble_messages(&mut self, ShardDelivery { sender, fragments }: ShardDelivery) {
        let message = &mut self.partial_messages[sender];
        for fragment in fragments {
            message.extend_from_slice(&fragment.data);
            if fragment.is_last {
                self.messages[sender].push_back(std::mem::take(message).into());
            }
        }
    }

    /// Spawns the task that delivers the fragments for `receiver`, even after this shard has ended.
    fn spawn_link(&self, receiver: usize) -> mpsc::UnboundedSender<ShardFragment> {
        let (link, mut queue) = mpsc::unbounded_channel::<ShardFragment>();
        let (node, host, sender) = (self.node.clone(), self.plan.hosts[receiver], self.index);
        let (call_limit, inbox) = (Arc::clone(&self.call_limit), self.inbox_sender.clone());
        let shard = ShardId {
            rebuild: self.plan.id,
            index: receiver,
        };
        tokio::spawn(async move {
            while let Some(first) = queue.recv().await {
                let _permit = call_limit.acquire().await;
                let mut byte_count = first.data.len();
                let mut fragments = vec![first];
                while byte_count < FRAGMENT_BYTES
                    && let Ok(fragment) = queue.try_recv()
                {
                    byte_count += fragment.data.len();
                    fragments.push(fragment);
                }
                let request = Request::Deliver(shard, ShardDelivery { sender, fragments });
                if let Err(error) = call_node::<_, ()>(&node, host, &request).await {
                    _ = inbox.send(Err(error));
                    return;
                }
            }
        });
        link
    }
}
