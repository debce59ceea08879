//! Projects each node's disk space from the reported sizes and the copies that the view has ordered.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use gyre_protocol::control::ClusterView;
use gyre_protocol::{DiskUsage, Instant, NodeId, Settings, WriteClass};

use crate::controller::observations::Observations;

/// A replica counts as larger by this fraction before it is placed, because it grows during its copy.
const GROWTH_DIVISOR: i128 = 16;

/// A replica moves for balance only if its new disk then lasts this many times as long as its old one.
const MIN_BALANCE_GAIN: f64 = 1.25;

/// A disk must be short of space or filling for this many failure timeouts before a replica leaves it.
const PRESSURE_DELAY_IN_TIMEOUTS: u32 = 5;

/// Since when each node's disk has been under pressure. Temporary files cause brief pressure.
#[derive(Default)]
pub(crate) struct PressureTracker {
    start_times: BTreeMap<NodeId, Instant>,
}

impl PressureTracker {
    /// Returns the nodes whose disks in `space` have been filling, or too full for a copy, for some time.
    pub fn confirm_nodes(
        &mut self,
        now: Instant,
        space: &DiskSpace,
        settings: &Settings,
    ) -> BTreeSet<NodeId> {
        let nodes = (space.disks.keys().copied())
            .filter(|&node| space.is_filling(node) || space.is_copy_stopped(node, &[]));
        let get_start_time = |node| (node, self.start_times.get(&node).copied().unwrap_or(now));
        self.start_times = nodes.map(get_start_time).collect();
        let delay = settings.failure_timeout * PRESSURE_DELAY_IN_TIMEOUTS;
        (self.start_times.iter())
            .filter_map(|(&node, &start_time)| (now - start_time >= delay).then_some(node))
            .collect()
    }
}

/// The disk of one live node.
struct NodeDisk<'a> {
    usage: &'a DiskUsage,
    /// The bytes of replicas and checkpoints that are placed on the node and have yet to arrive.
    incoming_bytes: i128,
    /// The bytes that the node frees once the replicas that are placed elsewhere have left.
    outgoing_bytes: i128,
    /// The placed replicas, and their total size.
    replica_count: usize,
    log_bytes: i128,
}

impl NodeDisk<'_> {
    /// Returns the bytes that are left for input now.
    fn count_usable_bytes(&self) -> i128 {
        i128::from(self.usage.available_bytes) - i128::from(self.usage.input_reserve_bytes)
    }

    /// Returns the bytes that will be left for input once all moves have ended.
    fn project_usable_bytes(&self) -> i128 {
        self.count_usable_bytes() - self.incoming_bytes + self.outgoing_bytes
    }

    /// Returns the usable bytes that deleting the local replica of `partition` would free.
    fn count_local_bytes(&self, partition: usize) -> i128 {
        (self.usage.replica_bytes.get(&partition)).map_or(0, |byte_count| {
            i128::from(byte_count + self.usage.snapshot_bytes_per_replica)
        })
    }
}

/// What another disk must take after the loss of a node.
#[derive(Clone, Copy)]
enum StoredItem {
    /// A replica of this partition.
    Replica(usize),
    /// The checkpoints of this worker.
    Checkpoints(usize),
}

impl StoredItem {
    fn list_holders(self, view: &ClusterView) -> &[NodeId] {
        match self {
            Self::Replica(partition) => &view.partitions[partition].replicas,
            Self::Checkpoints(worker) => &view.workers[worker].checkpoint_holders,
        }
    }
}

/// The disks of the live nodes that have reported theirs. Nothing fits on any other.
pub(crate) struct DiskSpace<'a> {
    disks: BTreeMap<NodeId, NodeDisk<'a>>,
    /// The size of each partition's largest replica.
    partition_bytes: Vec<u64>,
    /// The most checkpoint bytes that a holder stores of each worker.
    checkpoint_bytes: Vec<u64>,
    /// By how much the reserve of [`WriteClass::Copy`] exceeds that of [`WriteClass::Input`].
    copy_margin_bytes: i128,
}

impl<'a> DiskSpace<'a> {
    pub fn new(
        now: Instant,
        view: &ClusterView,
        observations: &'a Observations,
        settings: &Settings,
    ) -> Self {
        let get_reserve = |class: WriteClass| i128::from(class.get_min_reserve(settings));
        let mut space = Self {
            disks: BTreeMap::new(),
            partition_bytes: vec![0; view.partitions.len()],
            checkpoint_bytes: Vec::new(),
            copy_margin_bytes: get_reserve(WriteClass::Copy) - get_reserve(WriteClass::Input),
        };
        for report in (observations.list_reports(now)).filter(|it| view.is_live(it.node)) {
            let Some(usage) = &report.disk_usage else {
                continue;
            };
            let mut outgoing_bytes = 0;
            for (&partition, &byte_count) in &usage.replica_bytes {
                let largest_bytes = &mut space.partition_bytes[partition];
                *largest_bytes = byte_count.max(*largest_bytes);
                outgoing_bytes += i128::from(byte_count + usage.snapshot_bytes_per_replica);
            }
            let disk = NodeDisk {
                usage,
                incoming_bytes: 0,
                outgoing_bytes,
                replica_count: 0,
                log_bytes: 0,
            };
            space.disks.insert(report.node, disk);
        }
        for (partition, placement) in view.partitions.iter().enumerate() {
            space.move_replicas(partition, &[], &placement.replicas);
        }
        for (worker, placement) in view.workers.iter().enumerate() {
            let get_stored_bytes = |&node: &NodeId| {
                let stored = observations.get_checkpoints(view, node, worker);
                stored.map_or(0, |stored| stored.byte_count)
            };
            let holders = placement.checkpoint_holders.iter();
            let byte_count = holders.clone().map(get_stored_bytes).max().unwrap_or(0);
            space.checkpoint_bytes.push(byte_count);
            for holder in holders.filter(|holder| get_stored_bytes(holder) == 0) {
                (space.disks.entry(*holder))
                    .and_modify(|disk| disk.incoming_bytes += i128::from(byte_count));
            }
        }
        space
    }

    /// Records that `partition` is placed on `next_nodes` instead of `previous_nodes`.
    pub fn move_replicas(
        &mut self,
        partition: usize,
        previous_nodes: &[NodeId],
        next_nodes: &[NodeId],
    ) {
        for (nodes, sign) in [(previous_nodes, -1), (next_nodes, 1)] {
            for node in nodes {
                let Some(disk) = self.disks.get(node) else {
                    continue;
                };
                let missing_bytes = self.count_missing_bytes(disk, partition);
                let disk = self.disks.get_mut(node).expect("the node has a disk");
                disk.incoming_bytes += sign * missing_bytes;
                disk.outgoing_bytes -= sign * disk.count_local_bytes(partition);
                disk.log_bytes += sign * i128::from(self.partition_bytes[partition]);
                disk.replica_count = disk.replica_count.saturating_add_signed(sign as isize);
            }
        }
    }

    /// Returns the usable bytes that a whole replica of `partition` would take from `disk`.
    fn count_missing_bytes(&self, disk: &NodeDisk, partition: usize) -> i128 {
        let byte_count = i128::from(self.partition_bytes[partition]);
        match disk.usage.replica_bytes.get(&partition) {
            Some(&local_bytes) => byte_count - i128::from(local_bytes),
            None => byte_count + i128::from(disk.usage.snapshot_bytes_per_replica),
        }
    }

    /// Like [`Self::count_missing_bytes`], with the growth during the copy.
    fn count_required_bytes(&self, disk: &NodeDisk, partition: usize) -> i128 {
        let missing_bytes = self.count_missing_bytes(disk, partition);
        missing_bytes + missing_bytes / GROWTH_DIVISOR
    }

    /// Returns by how much placing `partition` on `disk` lowers its [projection](NodeDisk::project_usable_bytes),
    /// which counts a former replica of `partition` as deleted.
    fn project_replica_bytes(&self, disk: &NodeDisk, partition: usize) -> i128 {
        self.count_required_bytes(disk, partition) + disk.count_local_bytes(partition)
    }

    /// Returns whether `node` refuses input.
    pub fn is_short(&self, node: NodeId) -> bool {
        (self.disks.get(&node)).is_some_and(|disk| disk.count_usable_bytes() < 0)
    }

    /// Returns by how much the others of `replicas` can grow until their copy to `node` is a
    /// [`WriteClass::UrgentCopy`]. It is negative if the copy is one.
    fn count_bytes_until_urgent(&self, node: NodeId, replicas: &[NodeId]) -> i128 {
        let others = replicas.iter().filter(|&&other| other != node);
        (others.filter_map(|other| self.disks.get(other)))
            .map(|disk| disk.count_usable_bytes() - self.copy_margin_bytes)
            .fold(i128::MAX, i128::min)
    }

    /// Returns the bytes that `node` could write now for a copy from `replicas`, as its Log service decides.
    fn count_copyable_bytes(&self, node: NodeId, replicas: &[NodeId]) -> i128 {
        let disk = &self.disks[&node];
        if self.count_bytes_until_urgent(node, replicas) < 0 {
            i128::from(disk.usage.available_bytes)
                - i128::from(disk.usage.urgent_copy_reserve_bytes)
        } else {
            disk.count_usable_bytes() - self.copy_margin_bytes
        }
    }

    /// Returns whether `partition`, which stays on `replicas`, can be copied to `node` beside the
    /// copies that are under way.
    pub fn can_fit(&self, node: NodeId, partition: usize, replicas: &[NodeId]) -> bool {
        self.disks.get(&node).is_some_and(|disk| {
            // The other disks bound the growth during the copy. Half of that lets a nearly equal disk fit.
            let growth_bytes = self.count_bytes_until_urgent(node, replicas).max(0) / 2;
            let required_bytes = (self.count_required_bytes(disk, partition))
                .min(self.count_missing_bytes(disk, partition) + growth_bytes);
            self.count_copyable_bytes(node, replicas) >= disk.incoming_bytes + required_bytes
        })
    }

    /// Returns whether the learner on `node`, one of `replicas`, has stopped for lack of space.
    pub fn is_copy_stopped(&self, node: NodeId, replicas: &[NodeId]) -> bool {
        self.disks.contains_key(&node) && self.count_copyable_bytes(node, replicas) < 0
    }

    /// Returns whether `node` will refuse input even after the current moves.
    pub fn stays_short(&self, node: NodeId) -> bool {
        self.is_short(node) && self.disks[&node].project_usable_bytes() < 0
    }

    /// Returns whether the replicas of `node` will have taken over half of the space that they can get.
    pub fn is_filling(&self, node: NodeId) -> bool {
        (self.disks.get(&node)).is_some_and(|disk| disk.project_usable_bytes() < disk.log_bytes)
    }

    /// Returns whether `node` [would be filling](Self::is_filling) with a replica of `partition`.
    pub fn would_be_filling(&self, node: NodeId, partition: usize) -> bool {
        self.disks.get(&node).is_none_or(|disk| {
            disk.project_usable_bytes() - self.project_replica_bytes(disk, partition)
                < disk.log_bytes + i128::from(self.partition_bytes[partition])
        })
    }

    /// Returns the usable bytes per replica that `node` would have with one of `partition`.
    pub fn project_share_bytes(&self, node: NodeId, partition: usize) -> i128 {
        self.disks.get(&node).map_or(0, |disk| {
            (disk.project_usable_bytes() - self.project_replica_bytes(disk, partition))
                / (disk.replica_count + 1) as i128
        })
    }

    /// Returns whether a replica is leaving `node` or arriving on it.
    pub fn has_moving_replica(&self, node: NodeId) -> bool {
        (self.disks.get(&node)).is_some_and(|disk| {
            disk.outgoing_bytes > 0 || disk.replica_count != disk.usage.replica_bytes.len()
        })
    }

    /// Returns whether `target` would accept input for much longer with the replica of `partition` than
    /// `source` does, if all replicas grow alike.
    pub fn improves_balance(&self, partition: usize, source: NodeId, target: NodeId) -> bool {
        let Some(source) = self.disks.get(&source) else {
            return false;
        };
        let source_share = source.project_usable_bytes() as f64 / source.replica_count as f64;
        self.project_share_bytes(target, partition) as f64
            > source_share.max(0.0) * MIN_BALANCE_GAIN
    }

    /// Names the nodes that refuse input, and those whose loss no other disks could make up for.
    pub fn list_capacity_issues(&self, view: &ClusterView) -> Vec<String> {
        let replicas = (0..view.partitions.len()).map(StoredItem::Replica);
        let mut items = BTreeMap::<NodeId, Vec<StoredItem>>::new();
        for item in replicas.chain((0..view.workers.len()).map(StoredItem::Checkpoints)) {
            for &node in (item.list_holders(view).iter()).filter(|it| self.disks.contains_key(it)) {
                items.entry(node).or_default().push(item);
            }
        }
        let count_free_bytes =
            |disk: &NodeDisk| disk.project_usable_bytes() - self.copy_margin_bytes;
        let mut targets =
            Vec::from_iter((self.disks.iter()).map(|(&node, disk)| (count_free_bytes(disk), node)));
        targets.sort_unstable_by_key(|&target| Reverse(target));

        let mut issues = Vec::new();
        let mut irreparable_losses = Vec::new();
        for (node, items) in items {
            if self.is_short(node)
                && let partitions = Vec::from_iter(view.hosted_partitions(node))
                && !partitions.is_empty()
            {
                issues.push(format!(
                    "node {node} has too little free disk space, so partitions {partitions:?} refuse input; prune, free space, or add a node to its zone"
                ));
            }
            let item = self.find_irreparable_item(view, items, &targets);
            irreparable_losses.extend(item.map(|item| (node, item)));
        }
        if let Some(&(node, item)) = irreparable_losses.first() {
            let other_nodes = match irreparable_losses.len() - 1 {
                0 => String::new(),
                other_count => format!(", or of any of {other_count} other nodes,"),
            };
            let description = match item {
                StoredItem::Replica(partition) => format!("partition {partition}"),
                StoredItem::Checkpoints(worker) => format!("checkpoints of worker {worker}"),
            };
            issues.push(format!(
                "the loss of node {node}{other_nodes} could not be repaired: no other disk has space for the {} MiB of {description}; prune, or add a node",
                self.get_item_bytes(item).div_ceil(1 << 20)
            ));
        }
        issues
    }

    fn get_item_bytes(&self, item: StoredItem) -> u64 {
        match item {
            StoredItem::Replica(partition) => self.partition_bytes[partition],
            StoredItem::Checkpoints(worker) => self.checkpoint_bytes[worker],
        }
    }

    /// Places further copies of `items` on `targets`, which are nodes by descending free bytes.
    /// Returns an item that fits on none, although one lacks it.
    fn find_irreparable_item(
        &self,
        view: &ClusterView,
        mut items: Vec<StoredItem>,
        targets: &[(i128, NodeId)],
    ) -> Option<StoredItem> {
        let max_count = items.iter().map(|it| it.list_holders(view).len()).max()?;
        let mut targets = targets[..targets.len().min(items.len() + max_count)].to_vec();
        items.sort_by_key(|&item| Reverse(self.get_item_bytes(item)));
        items.into_iter().find(|&item| {
            let candidates = targets.iter_mut();
            (candidates.filter(|(_, node)| !item.list_holders(view).contains(node)))
                .max()
                .is_some_and(|(free_bytes, node)| {
                    *free_bytes -= match item {
                        StoredItem::Replica(partition) => {
                            self.project_replica_bytes(&self.disks[node], partition)
                        }
                        StoredItem::Checkpoints(_) => self.get_item_bytes(item).into(),
                    };
                    *free_bytes < 0
                })
        })
    }
}
