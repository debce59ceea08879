//! Reads the partitions that other workers request, and sends each of them the events of its shard.
//!
//! A **sweep** reads a partition from its start, for the streams that have joined it. Normally one
//! serves all workers. A worker that starts again gets another, which sends only its shard.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::DeletionEpochs;
use gyre_protocol::execution::{MergeMessage, MergeRequest, PartitionTotals, WorkerMessage};
use gyre_protocol::input::{LogMessage, LogReply};
use gyre_protocol::{Address, Instant, NodeId, Outbox, RequestId, ServiceContext};

use super::MergePlan;
use super::reader::PartitionReader;
use super::stream::OutgoingStream;
use crate::rebuild::Failure;
use crate::rebuild::snapshot_pacer::SnapshotPacer;

/// The usual size of a page of the log.
const PAGE_BYTES: usize = 1 << 20;
const MAX_OUTSTANDING_READ_COUNT: usize = 4;

/// How long a stream waits for those of the other workers, so that they share a sweep.
const JOIN_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_SWEEPS_PER_PARTITION: usize = 2;

/// A stream without a request for this long is dropped, because its sections stop the reads.
const STREAM_TIMEOUT: Duration = Duration::from_secs(5);

struct Sweep {
    partition: usize,
    reader: PartitionReader,
    request_id: Option<RequestId>,
    /// The number of payloads so far, and the position of the last one.
    payload_count: u64,
    position: u64,
    totals: PartitionTotals,
}

pub(in crate::rebuild) struct ShardSender {
    plan: Arc<MergePlan>,
    node: NodeId,
    /// The bytes of the queued sections at which no page is read. A receiver holds about as many.
    window_bytes: usize,
    /// By partition and receiver.
    streams: BTreeMap<(usize, Address), OutgoingStream>,
    sweeps: BTreeMap<u64, Sweep>,
    /// The last id of a sweep or a read.
    last_id: u64,
    pub read_byte_count: u64,
}

impl ShardSender {
    pub fn new(context: &ServiceContext, plan: Arc<MergePlan>, window_bytes: usize) -> Self {
        Self {
            plan,
            node: context.node_id,
            window_bytes,
            streams: BTreeMap::new(),
            sweeps: BTreeMap::new(),
            // The ids of the `PartWriter` count up from the seed.
            last_id: context.random_seed ^ 1 << 63,
            read_byte_count: 0,
        }
    }

    pub fn handle_request(
        &mut self,
        now: Instant,
        receiver: Address,
        request: MergeRequest,
        outbox: &mut Outbox,
    ) {
        let partition = request.partition;
        let stream = (self.streams.entry((partition, receiver)))
            .or_insert_with(|| OutgoingStream::new(now, request));
        if stream.request == request {
            let message = MergeMessage::Heartbeat { partition };
            outbox.send(receiver, WorkerMessage::Merge(message));
        }
        stream.handle_request(now, request);
    }

    pub fn close_stream(&mut self, partition: usize, receiver: Address) {
        self.streams.remove(&(partition, receiver));
    }

    /// Drops the streams whose receivers are not among `workers`.
    pub fn retain_receivers(&mut self, workers: &[Address]) {
        (self.streams).retain(|(_, receiver), _| workers.contains(receiver));
    }

    /// Queues the page in `reply` for the streams of its sweep, unless that has been dropped.
    pub fn handle_reply(
        &mut self,
        now: Instant,
        request_id: RequestId,
        reply: LogReply,
        pacer: &mut SnapshotPacer,
    ) -> Result<(), Failure> {
        let Some((&sweep_id, sweep)) =
            (self.sweeps.iter_mut()).find(|(_, sweep)| sweep.request_id == Some(request_id))
        else {
            return Ok(());
        };
        sweep.request_id = None;
        let page = sweep.reader.handle_reply(reply)?;
        pacer.charge_read(now, sweep.partition, page.byte_count);
        self.read_byte_count += page.byte_count as u64;
        let (plan, totals) = (&*self.plan, &mut sweep.totals);
        let mut streams = Vec::from_iter(
            (self.streams.values_mut()).filter(|stream| stream.sweep_id == Some(sweep_id)),
        );
        for (epoch, payload) in page.payloads {
            match epoch {
                Some(epoch) if plan.merging.has_deletions(&payload) => {
                    let ranges = [totals.deletion_epochs, Some(DeletionEpochs::new(epoch))];
                    totals.deletion_epochs = DeletionEpochs::merge_ranges(ranges);
                }
                Some(_) => {}
                None => totals.part_count += 1,
            }
            if plan.is_unsorted() {
                let digest = plan.merging.compute_digest(&payload);
                totals.digest = totals.digest.wrapping_add(digest);
                continue;
            }
            sweep.position = plan.get_position(epoch, sweep.partition);
            let is_missing =
                |stream: &&mut &mut OutgoingStream| stream.next_index == sweep.payload_count;
            let streams = Vec::from_iter(streams.iter_mut().filter(is_missing));
            let shards = streams.iter().filter_map(|stream| stream.request.shard);
            if let Some((first_shard, last_shard)) = shards.clone().min().zip(shards.max()) {
                let (shards, shard_count) = (first_shard..last_shard + 1, plan.count_shards());
                let shares = plan.merging.shard_payload(&payload, shards, shard_count);
                for stream in streams {
                    let shard = stream.request.shard;
                    let share = shard.and_then(|shard| shares[shard - first_shard].clone());
                    stream.push_payload(sweep.position, share);
                }
            }
            sweep.payload_count += 1;
        }
        if sweep.reader.get_request().is_none() {
            streams.retain(|stream| stream.next_index == sweep.payload_count);
            (streams.into_iter()).for_each(|stream| stream.push_totals(*totals));
            self.sweeps.remove(&sweep_id);
        }
        Ok(())
    }

    /// Starts the sweeps, reads and transmissions that are due, and returns when the next one is.
    pub fn poll(
        &mut self,
        now: Instant,
        pacer: &mut SnapshotPacer,
        outbox: &mut Outbox,
    ) -> Option<Instant> {
        (self.streams).retain(|_, stream| now - stream.request_time < STREAM_TIMEOUT);
        let deadlines = [
            self.assign_sweeps(now),
            self.start_reads(now, pacer, outbox),
            self.send_sections(now, pacer, outbox),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Adds each waiting stream to a sweep that has not passed it, or starts one.
    fn assign_sweeps(&mut self, now: Instant) -> Option<Instant> {
        let mut waiting_streams = BTreeMap::<_, Vec<_>>::new();
        for (&(partition, _), stream) in &mut self.streams {
            let can_join = |sweep: &Sweep| {
                sweep.partition == partition && sweep.payload_count <= stream.next_index
            };
            stream.sweep_id = (stream.sweep_id)
                .or_else(|| Some(*self.sweeps.iter().find(|(_, sweep)| can_join(sweep))?.0));
            if stream.sweep_id.is_none() {
                waiting_streams.entry(partition).or_default().push(stream);
            }
        }
        let mut deadlines = Vec::new();
        for (partition, streams) in waiting_streams {
            let start_time = streams.iter().map(|stream| stream.start_time).min()?;
            let is_complete = self.plan.is_unsorted() || streams.len() >= self.plan.worker_count;
            let sweeps = (self.sweeps.values()).filter(|sweep| sweep.partition == partition);
            if !is_complete && now < start_time + JOIN_TIMEOUT {
                deadlines.push(start_time + JOIN_TIMEOUT);
            } else if sweeps.count() < MAX_SWEEPS_PER_PARTITION {
                self.last_id = self.last_id.wrapping_add(1);
                let epochs = self.plan.get_event_epochs();
                let sweep = Sweep {
                    partition,
                    reader: PartitionReader::new(partition, self.plan.snapshot, epochs),
                    request_id: None,
                    payload_count: 0,
                    position: 0,
                    totals: PartitionTotals::default(),
                };
                self.sweeps.insert(self.last_id, sweep);
                (streams.into_iter()).for_each(|stream| stream.sweep_id = Some(self.last_id));
            }
        }
        deadlines.into_iter().min()
    }

    /// Requests pages while they fit in the window. Sweeps with more streams go first, so that a worker
    /// that keeps restarting delays no other, and then those with earlier positions.
    fn start_reads(
        &mut self,
        now: Instant,
        pacer: &SnapshotPacer,
        outbox: &mut Outbox,
    ) -> Option<Instant> {
        let (mut stream_counts, mut queued_bytes) = (BTreeMap::<_, usize>::new(), 0);
        for stream in self.streams.values() {
            *stream_counts.entry(stream.sweep_id).or_default() += 1;
            queued_bytes += stream.count_queued_bytes();
        }
        (self.sweeps).retain(|&id, _| stream_counts.contains_key(&Some(id)));
        loop {
            let read_count = self
                .sweeps
                .values()
                .flat_map(|sweep| sweep.request_id)
                .count();
            let (_, sweep) = (self.sweeps.iter_mut())
                .filter(|(_, sweep)| sweep.request_id.is_none())
                .min_by_key(|&(&id, ref sweep)| {
                    (std::cmp::Reverse(stream_counts[&Some(id)]), sweep.position)
                })
                .filter(|_| {
                    read_count < MAX_OUTSTANDING_READ_COUNT
                        && queued_bytes + read_count * PAGE_BYTES <= self.window_bytes
                })?;
            if let Some(deadline) = pacer.get_read_deadline(now) {
                return Some(deadline);
            }
            self.last_id = self.last_id.wrapping_add(1);
            let request_id = *sweep.request_id.insert(RequestId(self.last_id));
            let request = (sweep.reader.get_request()).expect("a finished sweep is removed");
            let message = LogMessage::Request {
                request_id,
                request,
            };
            outbox.send(Address::log(self.node), message);
        }
    }

    /// Sends one section at a time, always of the stream that has waited longest.
    fn send_sections(
        &mut self,
        now: Instant,
        pacer: &mut SnapshotPacer,
        outbox: &mut Outbox,
    ) -> Option<Instant> {
        let window_bytes = self.window_bytes / self.plan.partition_count;
        loop {
            let (receiver, index, stream) = (self.streams.iter_mut())
                .filter_map(|(&(_, receiver), stream)| {
                    Some((receiver, stream.find_due_section(window_bytes)?, stream))
                })
                .min_by_key(|(.., stream)| stream.last_sent_time)?;
            if let Some(deadline) = pacer.get_send_deadline(now) {
                return Some(deadline);
            }
            let (section, byte_count) = stream.send_section(now, index);
            if receiver.node != self.node {
                pacer.charge_section(now, byte_count);
            }
            let message = MergeMessage::Section(section);
            outbox.send(receiver, WorkerMessage::Merge(message));
        }
    }
}
