//! Divides a node's `rebuild_bytes_per_second` among the reads, sections and parts of a snapshot.

use std::collections::BTreeSet;
use std::sync::Arc;

use gyre_protocol::control::ClusterView;
use gyre_protocol::{CopyBudget, Instant, NodeId, RateLimiter, ServiceContext};

/// The share of the rate that a snapshot sends beside live input. A node receives about as much.
const MAX_RATE_FRACTION: f64 = 0.5;

/// The share that remains at any backlog of the live workers, so that the disks are freed in time.
const MIN_RATE_FRACTION: f64 = 0.3;

/// The incomplete epochs beyond which a snapshot slows down. It yields sooner than a repair.
const MAX_HARMLESS_BACKLOG: u64 = 7;

/// How many times faster than a link the local disk is read.
const LOCAL_READ_FACTOR: f64 = 4.0;

pub(super) struct SnapshotPacer {
    node: NodeId,
    /// The latest projection for the snapshot's workers.
    view: Arc<ClusterView>,
    /// The workers on this node, each of which has its own pacer.
    local_worker_count: usize,
    /// The mean of the bytes that a node of the log sends and receives, per byte that each worker appends.
    replication_factor: f64,
    is_urgent: bool,
    copy_budget: Arc<CopyBudget>,
    read_limiter: RateLimiter,
    send_limiter: RateLimiter,
}

impl SnapshotPacer {
    pub fn new(context: &ServiceContext, view: Arc<ClusterView>) -> Self {
        let bytes_per_second = context.settings.rebuild_bytes_per_second;
        let mut pacer = Self {
            node: context.node_id,
            view: Arc::clone(&view),
            local_worker_count: 1,
            replication_factor: 0.0,
            is_urgent: false,
            copy_budget: Arc::clone(&context.copy_budget),
            read_limiter: RateLimiter::new(bytes_per_second),
            send_limiter: RateLimiter::new(bytes_per_second),
        };
        pacer.adopt_view(view);
        pacer
    }

    pub fn adopt_view(&mut self, view: Arc<ClusterView>) {
        let replicas = Vec::from_iter(view.partitions.iter().flat_map(|it| &it.replicas));
        let follower_count = replicas.len() as f64 / view.partitions.len() as f64 - 1.0;
        let node_count = BTreeSet::from_iter(replicas).len();
        let led_count = (view.partitions.iter())
            .filter(|it| it.preferred_leader == self.node)
            .count();
        let mean_count = view.partitions.len() as f64 / node_count as f64;
        let attempt = view
            .find_rebuild_attempt(view.generation)
            .map(|(_, attempt)| attempt);
        let writer_count = view.workers.len() - attempt.map_or(0, |it| it.finished_shares.len());
        let writers_per_partition = writer_count as f64 / view.partitions.len() as f64;
        self.replication_factor = follower_count
            * writers_per_partition
            * mean_count.midpoint(led_count as f64).max(mean_count);
        self.local_worker_count = view.hosted_workers(self.node).count().max(1);
        self.is_urgent = attempt.is_some_and(|it| it.is_urgent);
        self.view = view;
    }

    /// Returns when the next read may start, or `None` if it may at `now`.
    pub fn get_read_deadline(&self, now: Instant) -> Option<Instant> {
        self.read_limiter.get_deadline(now)
    }

    /// Returns when the next section or part may be sent, or `None` if it may at `now`.
    pub fn get_send_deadline(&self, now: Instant) -> Option<Instant> {
        self.send_limiter.get_deadline(now)
    }

    /// Records a page of `partition`.
    pub fn charge_read(&mut self, now: Instant, partition: usize, byte_count: usize) {
        let node_bytes = (byte_count * self.local_worker_count) as f64;
        let charged_bytes = match self.is_leader(partition) {
            true => self.scale_link_bytes(now, node_bytes / LOCAL_READ_FACTOR),
            false => self.scale_link_bytes(now, node_bytes),
        };
        self.read_limiter.charge_bytes(now, charged_bytes);
    }

    /// Records a section for another node.
    pub fn charge_section(&mut self, now: Instant, byte_count: usize) {
        let node_bytes = (byte_count * self.local_worker_count) as f64;
        (self.send_limiter).charge_bytes(now, self.scale_link_bytes(now, node_bytes));
    }

    /// Records a part for `partition`, with its way to the leader and its replication.
    pub fn charge_part(&mut self, now: Instant, partition: usize, byte_count: usize) {
        let forwarding_count = self.local_worker_count * usize::from(!self.is_leader(partition));
        let follower_count = self.view.partitions[partition].replicas.len() - 1;
        let factor =
            (self.replication_factor + forwarding_count as f64).max(follower_count.max(1) as f64);
        let charged_bytes = self.scale_link_bytes(now, byte_count as f64 * factor);
        self.send_limiter.charge_bytes(now, charged_bytes);
    }

    fn is_leader(&self, partition: usize) -> bool {
        self.view.partitions[partition].preferred_leader == self.node
    }

    /// Returns the bytes that take as long at the whole rate as `byte_count` do at the current share.
    fn scale_link_bytes(&self, now: Instant, byte_count: f64) -> usize {
        let fraction = MAX_RATE_FRACTION
            * self
                .copy_budget
                .get_rate_fraction(now.since_origin(), MAX_HARMLESS_BACKLOG);
        match self.is_urgent {
            true => byte_count as usize,
            false => (byte_count / fraction.max(MIN_RATE_FRACTION)) as usize,
        }
    }
}
