//! Requests one shard's payloads of each partition, and yields each of them once and in order.
//!
//! Only the receiver knows how far a stream has got. Any worker can therefore continue it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gyre_protocol::control::ClusterView;
use gyre_protocol::execution::{
    MergeMessage, MergePayload, MergeRequest, MergeSection, PartitionTotals, WorkerMessage,
};
use gyre_protocol::{Address, Instant, NodeId, Outbox};

/// A request is repeated, because its sender may not have started. The delay doubles up to the maximum.
const FIRST_REQUEST_INTERVAL: Duration = Duration::from_millis(50);
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(1);

/// The unfinished stream of one partition.
struct Stream {
    sender: Address,
    request: MergeRequest,
    request_time: Instant,
    request_interval: Duration,
    contact_time: Instant,
    /// No unmerged payload has an earlier position.
    frontier: u64,
}

pub(super) struct ShardReceiver {
    streams: BTreeMap<usize, Stream>,
    /// The sections that are not merged yet.
    sections: VecDeque<MergeSection>,
    /// Those of the partitions whose streams have ended.
    pub totals: BTreeMap<usize, PartitionTotals>,
}

/// Returns the worker of `view` that reads `partition` at the least cost, which is one on a replica.
fn choose_sender(view: &ClusterView, partition: usize) -> Address {
    let (placement, workers) = (&view.partitions[partition], &view.workers);
    let own_host = (workers.get(partition).map(|worker| &worker.primary))
        .filter(|host| placement.replicas.contains(host));
    let index = (own_host
        .into_iter()
        .chain([&placement.preferred_leader])
        .chain(&placement.replicas))
    .filter(|&&node| view.is_live(node))
    .find_map(|&node| {
        view.hosted_workers(node)
            .min_by_key(|&index| index != partition)
    })
    .unwrap_or(partition % workers.len());
    Address::worker(workers[index].primary, view.generation, index)
}

impl ShardReceiver {
    /// Creates the receiver of `shard` in `partitions`, from the workers of `view`.
    pub fn new(
        view: &ClusterView,
        partitions: impl Iterator<Item = usize>,
        shard: Option<usize>,
        now: Instant,
    ) -> Self {
        let create_stream = |partition| Stream {
            sender: choose_sender(view, partition),
            request: MergeRequest {
                partition,
                shard,
                received_count: 0,
                merged_count: 0,
            },
            request_time: now,
            request_interval: FIRST_REQUEST_INTERVAL,
            contact_time: now,
            frontier: 0,
        };
        Self {
            streams: (partitions.map(|partition| (partition, create_stream(partition)))).collect(),
            sections: VecDeque::new(),
            totals: BTreeMap::new(),
        }
    }

    /// Moves the streams whose senders are not among `workers`, which are those of `view`.
    pub fn replace_senders(&mut self, view: &ClusterView, workers: &[Address], now: Instant) {
        for (&partition, stream) in &mut self.streams {
            if !workers.contains(&stream.sender) {
                stream.sender = choose_sender(view, partition);
                stream.request_interval = FIRST_REQUEST_INTERVAL;
                (stream.request_time, stream.contact_time) = (now, now);
            }
        }
    }

    /// Returns the earliest position that [`Self::take_payload`] may still return.
    pub fn get_frontier(&self) -> Option<u64> {
        self.streams.values().map(|stream| stream.frontier).min()
    }

    /// Returns the hosts that have not answered a request for `timeout`.
    pub fn list_overdue_hosts(&self, now: Instant, timeout: Duration) -> Vec<NodeId> {
        (self.streams.values())
            .filter(|stream| now - stream.contact_time >= timeout)
            .map(|stream| stream.sender.node)
            .collect()
    }

    pub fn record_contact(&mut self, now: Instant, partition: usize) {
        if let Some(stream) = self.streams.get_mut(&partition) {
            stream.contact_time = now;
        }
    }

    /// Queues the new payloads of `section`, unless an earlier one is missing.
    pub fn handle_section(&mut self, now: Instant, mut section: MergeSection) {
        self.record_contact(now, section.partition);
        if let Some(Stream { request, .. }) = self.streams.get_mut(&section.partition)
            && section.shard == request.shard
            && section.indexes.contains(&request.received_count)
        {
            (section.payloads).retain(|payload| payload.index >= request.received_count);
            request.received_count = section.indexes.end;
            self.sections.push_back(section);
        }
    }

    /// Returns the next received payload, and acknowledges the sections before it.
    pub fn take_payload(&mut self, now: Instant, outbox: &mut Outbox) -> Option<MergePayload> {
        loop {
            if let Some(payload) = self.sections.front_mut()?.payloads.pop_front() {
                return Some(payload);
            }
            let section = self.sections.pop_front()?;
            let partition = section.partition;
            let stream = (self.streams.get_mut(&partition)).expect("no section follows the totals");
            stream.request.merged_count = section.indexes.end;
            stream.frontier = section.frontier;
            stream.request_time = now;
            if let Some(totals) = section.totals {
                let message = MergeMessage::Close { partition };
                outbox.send(stream.sender, WorkerMessage::Merge(message));
                self.streams.remove(&partition);
                self.totals.insert(partition, totals);
            }
        }
    }

    /// Sends the requests that are due, and returns when the next is.
    pub fn send_requests(&mut self, now: Instant, outbox: &mut Outbox) -> Option<Instant> {
        for stream in (self.streams.values_mut()).filter(|stream| now >= stream.request_time) {
            let message = MergeMessage::Request(stream.request);
            outbox.send(stream.sender, WorkerMessage::Merge(message));
            stream.request_time = now + stream.request_interval;
            stream.request_interval = MAX_REQUEST_INTERVAL.min(2 * stream.request_interval);
        }
        (self.streams.values().map(|stream| stream.request_time)).min()
    }
}
