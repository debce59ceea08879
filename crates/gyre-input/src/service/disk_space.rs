//! Applies the node's [`DiskBudget`](gyre_protocol::DiskBudget) to input, snapshots and copies.

use std::io;

use gyre_log::partition::DiskShortage;
use gyre_protocol::control::{RebuildGoal, RebuildStage};
use gyre_protocol::{DiskUsage, Instant, NodeId, WriteClass};

use super::LogService;
use super::snapshot_reserve::PendingSnapshot;

impl LogService {
    pub(super) fn record_disk_state(&mut self, node: NodeId, shortage: Option<DiskShortage>) {
        let full_nodes = &mut self.partitions.environment_mut().full_nodes;
        full_nodes.retain(|&(full_node, _)| full_node != node.0);
        full_nodes.extend(shortage.map(|shortage| (node.0, shortage)));
    }

    /// Measures the disk, and updates the budget, the limits that follow from it and the report.
    pub(super) fn update_disk_space(&mut self, now: Instant) -> io::Result<()> {
        let space = self.context.file_system.get_disk_space()?;
        // An archive frees space without a snapshot.
        let bytes_per_replica = match self.context.archive {
            Some(_) => 0,
            None => self.snapshot_bytes / self.view.partitions.len() as u64,
        };
        let replica_count = self.partitions.groups().iterate_groups().count() as u64;
        let share_bytes = bytes_per_replica * replica_count;
        // This also forgets the sizes of deleted segments.
        let replica_bytes = Vec::from_iter(self.partitions.groups_mut().measure_replicas());
        let pending = self.measure_pending_snapshot();
        let mut reserve_bytes = (self.snapshot_reserve).update_reserve(now, share_bytes, pending);
        if pending.is_none() && share_bytes > 0 {
            let undeleted_bytes = self.count_undeleted_bytes();
            reserve_bytes = reserve_bytes.min(share_bytes.saturating_sub(undeleted_bytes));
        }
        // Only input leaves space for two snapshots.
        let (budget, snapshot_bytes) = (&self.context.disk_budget, reserve_bytes.min(share_bytes));
        budget.record_snapshot(now, snapshot_bytes);

        let (health, available_bytes) = (&mut self.health, space.available_bytes);
        let usable_bytes = available_bytes.saturating_sub(budget.get_reserve(WriteClass::Input));
        health.disk.snapshot_reserve_bytes.set(snapshot_bytes);
        health.record_free_space(available_bytes);
        (health.disk).record_space(now, usable_bytes, space.total_bytes);
        let replica_bytes = replica_bytes.into_iter();
        let usage = DiskUsage::new(available_bytes, budget, bytes_per_replica, replica_bytes);
        health.disk_usage = Some(usage);

        self.disk_shortage =
            self.find_disk_shortage(available_bytes, share_bytes, reserve_bytes - snapshot_bytes);
        self.record_disk_state(self.context.node_id, self.disk_shortage);
        self.limit_learners();
        Ok(())
    }

    /// Returns the bytes of the local segments that a committed snapshot has replaced. Their deletion is paced.
    fn count_undeleted_bytes(&mut self) -> u64 {
        match self.view.get_first_required_input_epoch() {
            0 => 0,
            epoch => self.partitions.measure_snapshot(None, epoch).replaced_bytes,
        }
    }

    /// Returns the local space of the snapshot that the pruner has yet to commit, if there is one.
    fn measure_pending_snapshot(&mut self) -> Option<PendingSnapshot> {
        let snapshot = (self.view).find_uncommitted_snapshot(self.context.cluster.cluster_id)?;
        let last_part_epoch = self.view.input_snapshot.map(|it| it.last_part_epoch);
        Some(PendingSnapshot {
            space: (self.partitions).measure_snapshot(snapshot.id, snapshot.next_epoch),
            is_written: snapshot.is_written,
            deletes_predecessor: Some(snapshot.next_epoch) > last_part_epoch,
        })
    }

    /// Classifies the disk of a node whose share of a snapshot has `share_bytes`. Input leaves
    /// `extra_bytes` besides its reserve in the budget.
    fn find_disk_shortage(
        &self,
        available_bytes: u64,
        share_bytes: u64,
        extra_bytes: u64,
    ) -> Option<DiskShortage> {
        let budget = &self.context.disk_budget;
        if available_bytes < budget.get_reserve(WriteClass::SnapshotPart) {
            return Some(DiskShortage::AllBatches);
        }
        let input_reserve_bytes = budget.get_reserve(WriteClass::Input);
        let writes_rollout_snapshot = self.view.rebuilds.values().any(|rebuild| {
            rebuild.stage == RebuildStage::Running
                && matches!(
                    rebuild.goal,
                    RebuildGoal::WriteSnapshot {
                        is_for_rollout: true,
                        ..
                    }
                )
        });
        // That frees no input. If its parts are refused, the candidate replays the log instead.
        if writes_rollout_snapshot && share_bytes > 0 && available_bytes < input_reserve_bytes {
            return Some(DiskShortage::AllBatches);
        }
        if available_bytes < input_reserve_bytes.saturating_add(extra_bytes) {
            return Some(DiskShortage::Events);
        }
        (available_bytes < budget.get_reserve(WriteClass::Copy)).then_some(DiskShortage::Copies)
    }

    /// Sets the free space that the copy of each partition to this node must leave.
    fn limit_learners(&mut self) {
        let full_nodes = self.partitions.environment_mut().full_nodes.clone();
        let is_full = |node: &NodeId| full_nodes.iter().any(|&(full_node, _)| full_node == node.0);
        let partitions = self.view.hosted_partitions(self.context.node_id);
        let reserves = partitions.map(|partition| {
            let replicas = &self.view.partitions[partition].replicas;
            let mut others = replicas.iter().filter(|&&it| it != self.context.node_id);
            let class = match others.any(is_full) {
                true => WriteClass::UrgentCopy,
                false => WriteClass::Copy,
            };
            (partition, self.context.disk_budget.get_reserve(class))
        });
        (self.partitions.groups_mut()).set_learner_reserves(reserves.collect());
    }
}
