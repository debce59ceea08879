//! Names the replicas for which a partition without a leader waits.
//!
//! No worker needs to be waiting for such a partition: if it runs the seal timer, nothing is sealed.

use std::time::Duration;

use gyre_protocol::control::{BlockReason, BlockedOn, DiskFault};

use super::group_health::GroupHealth;
use crate::controller::blocked_on::describe_block;
use crate::controller::{Controller, LeaderState};

pub(crate) const PLACEMENT_WAIT_EXPLANATION: &str =
    "waits for its placement, which that node has yet to receive from a metadata quorum";

impl Controller {
    /// Returns an entry for each missing voter of those `groups` that cannot elect a leader.
    pub(crate) fn list_missing_replicas(
        &self,
        state: &LeaderState<'_>,
        groups: &[GroupHealth<'_>],
    ) -> Vec<BlockedOn> {
        let mut entries = Vec::new();
        for group in groups.iter().filter(|it| it.leader_report.is_none()) {
            let mut reports = group.leaderless_replicas.iter().map(|(_, report)| report);
            let voters = (reports.find(|report| report.is_current))
                .map_or(group.placed_replicas, |report| &report.voters);
            let describe_replica = |&node| {
                let (problem, duration) = if !state.view.is_live(node) {
                    ("is down", self.observations.get_silence(state.now, node))
                } else if let Some(report) = self.observations.get_report(state.now, node)
                    && report.disk_fault == Some(DiskFault::LogStuck)
                {
                    ("is stuck, because its disk hangs", Duration::ZERO)
                } else if (group.leaderless_replicas.iter())
                    .any(|&(host, replica)| host == node && replica.is_awaiting_placement)
                {
                    (PLACEMENT_WAIT_EXPLANATION, Duration::ZERO)
                } else if group.has_unverified_replica(node) {
                    (
                        "has started on a disk that may be old or empty",
                        Duration::ZERO,
                    )
                } else {
                    return None;
                };
                let reason = BlockReason::WaitingForInput;
                Some(BlockedOn {
                    explanation: Some(format!(
                        "{group} has no leader; its replica on node {node} {problem}"
                    )),
                    ..describe_block(node, reason, state.complete_epoch, duration)
                })
            };
            let missing_replicas = Vec::from_iter(voters.iter().filter_map(describe_replica));
            if missing_replicas.len() * 2 >= voters.len() {
                entries.extend(missing_replicas);
            }
        }
        entries
    }
}
