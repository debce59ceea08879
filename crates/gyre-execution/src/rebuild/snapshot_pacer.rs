//! Divides a node's `rebuild_bytes_per_second` among the reads, sections and parts of a snapshot.
//!
//! A node without workers of a deployment gives the snapshot its whole rate, and any other node the share
//! of the attempt's [`MergePace`]. A phase ends with its slowest node, so every transfer of the phase keeps
//! to the rate of that node. See `journal/snapshot-placement.md`.

use std::collections::{BTreeMap, BTreeSet};

use gyre_protocol::control::{ClusterView, MergePace};
use gyre_protocol::{Instant, NodeId, RateLimiter, ServiceContext};

/// How many times faster than a link the local disk is read.
const LOCAL_READ_FACTOR: f64 = 4.0;

/// The bytes that are charged per transferred byte.
#[derive(Debug, Default, PartialEq)]
struct TransferCosts {
    /// By partition.
    read_costs: Vec<f64>,
    section_cost: f64,
    /// By partition.
    part_costs: Vec<f64>,
}

impl TransferCosts {
    /// Computes the costs on `node`, for the snapshot whose workers are those of the `projection` of `view`.
    fn new(node: NodeId, view: &ClusterView, projection: &ClusterView) -> Self {
        let attempt = (view.find_rebuild_attempt(projection.generation)).map(|(_, it)| it);
        let busy_nodes =
            BTreeSet::from_iter(view.iterate_placements().flat_map(|it| it.instances()));
        let busy_fraction = match attempt.map(|it| it.pace).unwrap_or_default() {
            MergePace::Urgent => 1.0,
            MergePace::Normal => 0.5,
            MergePace::Reduced => 0.3,
        };
        let get_cost = |node: &NodeId, load: f64| match busy_nodes.contains(node) {
            true => load / busy_fraction,
            false => load,
        };
        let mut worker_counts = BTreeMap::from([(node, 0.0)]);
        for worker in &projection.workers {
            *worker_counts.entry(worker.primary).or_default() += 1.0;
        }
        let local_count = f64::max(worker_counts[&node], 1.0);
        let writers = (projection.workers.iter().map(|it| it.primary).enumerate())
            .filter(|(index, _)| attempt.is_none_or(|it| !it.finished_shares.contains_key(index)));
        let part_loads = compute_part_loads(projection, writers);
        let read_costs = view.partitions.iter().map(|placement| {
            let leader = &placement.preferred_leader;
            match placement.replicas.contains(&node) {
                true => get_cost(&node, local_count / LOCAL_READ_FACTOR),
                false => get_cost(&node, local_count).max(get_cost(leader, local_count)),
            }
        });
        let part_costs = view.partitions.iter().map(|placement| {
            let follower_count = placement.replicas.len() - 1;
            let min_cost = get_cost(&placement.preferred_leader, follower_count.max(1) as f64);
            (placement.replicas.iter().chain([&node]))
                .filter_map(|node| Some(get_cost(node, *part_loads.get(node)?)))
                .fold(min_cost, f64::max)
        });
        Self {
            read_costs: read_costs.collect(),
            section_cost: (worker_counts
                .iter()
                .map(|(host, &count)| get_cost(host, count)))
            .fold(1.0, f64::max),
            part_costs: part_costs.collect(),
        }
    }
}

/// Returns the mean of the bytes that each node sends and receives, per byte that each of `writers` appends.
/// Those are the indexes and the hosts of workers of `projection`.
fn compute_part_loads(
    projection: &ClusterView,
    writers: impl Iterator<Item = (usize, NodeId)>,
) -> BTreeMap<NodeId, f64> {
    let partitions = &projection.partitions;
    let mut loads = BTreeMap::new();
    let mut add_transfer = |sender: NodeId, receiver: NodeId, byte_count: f64| {
        for node in [sender, receiver]
            .into_iter()
            .filter(|_| sender != receiver)
        {
            *loads.entry(node).or_default() += byte_count / 2.0;
        }
    };
    let mut appended_bytes = vec![0.0; partitions.len()];
    for (index, host) in writers {
        // See `PartWriter::index_step`.
        let targets = match projection.workers.len() == partitions.len() {
            true => index..index + 1,
            false => 0..partitions.len(),
        };
        let byte_count = 1.0 / targets.len() as f64;
        for partition in targets {
            appended_bytes[partition] += byte_count;
            add_transfer(host, partitions[partition].preferred_leader, byte_count);
        }
    }
    for (placement, byte_count) in partitions.iter().zip(appended_bytes) {
        for &replica in &placement.replicas {
            add_transfer(placement.preferred_leader, replica, byte_count);
        }
    }
    loads
}

/// Spaces the transfers of one worker.
pub(super) struct SnapshotPacer {
    node: NodeId,
    costs: TransferCosts,
    read_limiter: RateLimiter,
    send_limiter: RateLimiter,
}

impl SnapshotPacer {
    /// Creates the pacer of a worker of the `projection` of `view`.
    pub fn new(context: &ServiceContext, view: &ClusterView, projection: &ClusterView) -> Self {
        let bytes_per_second = context.settings.rebuild_bytes_per_second;
        Self {
            node: context.node_id,
            costs: TransferCosts::new(context.node_id, view, projection),
            read_limiter: RateLimiter::new(bytes_per_second),
            send_limiter: RateLimiter::new(bytes_per_second),
        }
    }

    pub fn adopt_view(&mut self, view: &ClusterView, projection: &ClusterView) {
        self.costs = TransferCosts::new(self.node, view, projection);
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
        let charged_bytes = byte_count as f64 * self.costs.read_costs[partition];
        self.read_limiter.charge_bytes(now, charged_bytes as usize);
    }

    /// Records a section for another node.
    pub fn charge_section(&mut self, now: Instant, byte_count: usize) {
        let charged_bytes = byte_count as f64 * self.costs.section_cost;
        self.send_limiter.charge_bytes(now, charged_bytes as usize);
    }

    /// Records a part for `partition`, with its way to the leader and its replication.
    pub fn charge_part(&mut self, now: Instant, partition: usize, byte_count: usize) {
        let charged_bytes = byte_count as f64 * self.costs.part_costs[partition];
        self.send_limiter.charge_bytes(now, charged_bytes as usize);
    }
}

#[cfg(test)]
mod tests {
    use gyre_protocol::control::build_initial_view;
    use gyre_protocol::testing::build_cluster;

    use super::*;

    /// Returns the costs on the first of `hosts`. Nodes 0 and 1 run both copies of four workers and lead
    /// two partitions each, and node 2 holds the third replicas.
    fn compute_costs(hosts: [u32; 4]) -> TransferCosts {
        let mut view = build_initial_view(&build_cluster(3, 0, 4));
        for (index, placement) in view.partitions.iter_mut().enumerate() {
            placement.preferred_leader = NodeId(index as u32 % 2);
        }
        let mut projection = view.clone();
        for (index, host) in hosts.into_iter().enumerate() {
            let (worker, share) = (&mut view.workers[index], &mut projection.workers[index]);
            (worker.primary, worker.copy) = (NodeId(0), Some(NodeId(1)));
            (share.primary, share.copy) = (NodeId(host), None);
        }
        TransferCosts::new(NodeId(hosts[0]), &view, &projection)
    }

    #[test]
    fn only_nodes_with_workers_halve_the_rate() {
        let on_leaders = TransferCosts {
            read_costs: vec![1.0; 4],
            section_cost: 4.0,
            part_costs: vec![6.0; 4],
        };
        assert_eq!(compute_costs([0, 1, 0, 1]), on_leaders);
        // Twice the workers have twice the rate, but their parts take a further hop.
        let on_spare = TransferCosts {
            part_costs: vec![8.0; 4],
            ..on_leaders
        };
        assert_eq!(compute_costs([2; 4]), on_spare);
    }
}
