//! Keeps summaries from filling the disks of the metadata group, which could then commit no prune.

use gyre_protocol::control::{BlockReason, BlockedOn, ClusterView};
use gyre_protocol::{Instant, NodeId};

use crate::controller::blocked_on::describe_block;
use crate::controller::draft::Draft;
use crate::controller::{Controller, LeaderState};

/// The space that summaries leave for views.
const VIEW_RESERVE_BYTES: u64 = 1 << 20;

/// The reserve, as a multiple of the summary's length, for the checkpoints of the write-ahead log
/// and for the summaries that were committed after a node's last report.
const RESERVED_SUMMARY_COUNT: u64 = 16;

/// The free space that is assumed for a replica that has not reported to this leader yet.
const PRESUMED_FREE_BYTES: u64 = 16 << 20;

impl Controller {
    /// Deletes the summaries of all pruned epochs if a metadata replica has a full disk. The check of the
    /// next snapshot may then need a merge.
    pub(in crate::controller) fn release_summaries(&self, draft: &mut Draft) {
        let (view, first_epoch) = (&draft.view, draft.view.get_first_stored_epoch());
        let is_disk_full =
            |&node: &NodeId| draft.get_report(node).is_some_and(|it| it.is_disk_full);
        if view.get_first_summary_epoch() < first_epoch
            && (self.metadata_space_wait.is_some()
                || view.metadata_replicas.iter().any(is_disk_full))
            && view.are_pruned_summaries_optional()
        {
            draft.view.set_first_summary_epoch(first_epoch);
        }
    }

    /// Returns whether a quorum has space for a summary of `summary_bytes` after `uncommitted_count`
    /// others, and records the result for the status.
    pub fn admit_summary(
        &mut self,
        now: Instant,
        view: &ClusterView,
        summary_bytes: usize,
        uncommitted_count: u64,
    ) -> bool {
        // An entry is written to the write-ahead log and to a segment.
        let required_bytes = VIEW_RESERVE_BYTES
            + summary_bytes as u64 * (RESERVED_SUMMARY_COUNT + 2 * uncommitted_count);
        let has_space = |node: NodeId| {
            let report = self.observations.get_last_report(node);
            let free_bytes = report.and_then(|it| it.free_disk_bytes);
            free_bytes.unwrap_or(PRESUMED_FREE_BYTES) >= required_bytes
        };
        let replicas = &view.metadata_replicas;
        let mut live_replicas = replicas.iter().copied().filter(|&node| view.is_live(node));
        let has_quorum =
            live_replicas.clone().filter(|&it| has_space(it)).count() > replicas.len() / 2;
        let full_node = live_replicas.find(|&node| !has_quorum && !has_space(node));
        let since = self.metadata_space_wait.map_or(now, |(_, since)| since);
        self.metadata_space_wait = full_node.map(|node| (node, since));
        full_node.is_none()
    }

    /// Returns the entry of `blocked_on` for a summary that [`Self::admit_summary`] keeps refusing.
    pub(crate) fn describe_metadata_space_wait(
        &self,
        state: &LeaderState<'_>,
    ) -> Option<BlockedOn> {
        let (node, since) = self.metadata_space_wait?;
        self.observations.get_last_report(node)?.free_disk_bytes?;
        let (reason, duration) = (BlockReason::SlowMachine, state.now - since);
        Some(BlockedOn {
            explanation: Some(format!(
                "the disk of node {node} has no space for further summaries; free space on it, \
                 prune old epochs, or drain the node"
            )),
            ..describe_block(node, reason, state.complete_epoch, duration)
        })
    }
}
