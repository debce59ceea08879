//! What the nodes report about the actual members of each Raft group.
//!
//! The view names only the desired members. A replica that it places on a node may still be empty,
//! and one that it has moved off a node may still be the only copy.

use std::fmt;

use gyre_protocol::NodeId;
use gyre_protocol::control::{PartitionReport, ReplicaReport};

use crate::controller::{Controller, LeaderState};

/// The desired and the reported state of one Raft group.
pub(crate) struct GroupHealth<'a> {
    /// `None` for the metadata group.
    pub partition: Option<usize>,
    /// The nodes on which the view places the group.
    pub placed_replicas: &'a [NodeId],
    pub leader_report: Option<&'a PartitionReport>,
    /// The replicas on running nodes that know of no leader.
    pub leaderless_replicas: Vec<(NodeId, &'a ReplicaReport)>,
}

impl fmt::Display for GroupHealth<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.partition {
            Some(partition) => write!(formatter, "partition {partition}"),
            None => formatter.write_str("the metadata group"),
        }
    }
}

impl GroupHealth<'_> {
    /// Returns `true` unless both the view and a report show that `node` is not a member.
    pub fn may_include_node(&self, node: NodeId) -> bool {
        let has_current_replica = (self.leaderless_replicas.iter())
            .any(|(host, replica)| replica.is_current && self.placed_replicas.contains(host));
        self.is_known_member(node) || (self.leader_report.is_none() && !has_current_replica)
    }

    /// Returns whether the view or a current report names `node` as a member.
    pub fn is_known_member(&self, node: NodeId) -> bool {
        self.placed_replicas.contains(&node)
            || match self.leader_report {
                Some(report) => report.members.contains(&node),
                None => (self.leaderless_replicas.iter()).any(|(_, it)| it.voters.contains(&node)),
            }
    }

    /// Returns whether `node` reports a restarted replica whose disk may be old or empty.
    pub fn has_unverified_replica(&self, node: NodeId) -> bool {
        (self.leaderless_replicas.iter())
            .any(|&(host, replica)| host == node && !replica.is_current)
    }
}

impl Controller {
    /// Returns the partitions by index, and then the metadata group.
    pub(crate) fn list_groups<'a>(&'a self, state: &'a LeaderState<'_>) -> Vec<GroupHealth<'a>> {
        let leader_reports = self.observations.list_partitions(state.now, state.view);
        let mut groups: Vec<_> = (leader_reports.into_iter().enumerate())
            .map(|(partition, leader_report)| GroupHealth {
                partition: Some(partition),
                placed_replicas: &state.view.partitions[partition].replicas,
                leader_report,
                leaderless_replicas: Vec::new(),
            })
            .collect();
        let reports = (self.observations.list_reports(state.now))
            .filter(|report| self.get_live_incarnation(state, report.node).is_some());
        for report in reports {
            for replica in &report.leaderless_replicas {
                if let Some(group) = groups.get_mut(replica.partition) {
                    group.leaderless_replicas.push((report.node, replica));
                }
            }
        }
        groups.push(GroupHealth {
            partition: None,
            placed_replicas: &state.view.metadata_replicas,
            leader_report: Some(&state.metadata_health),
            leaderless_replicas: Vec::new(),
        });
        groups
    }

    /// Returns the incarnation of `node` if it is live and its report is current.
    pub(crate) fn get_live_incarnation(
        &self,
        state: &LeaderState<'_>,
        node: NodeId,
    ) -> Option<u64> {
        let incarnation = self.observations.get_running_incarnation(state.now, node);
        incarnation.filter(|_| state.view.is_live(node))
    }

    /// Iterates over the voters in `report` whose running process holds the committed log.
    pub(crate) fn iterate_log_holders(
        &self,
        state: &LeaderState<'_>,
        report: &PartitionReport,
    ) -> impl Iterator<Item = NodeId> {
        (report.healthy_voters.iter())
            .filter(|&(&node, &it)| self.get_live_incarnation(state, node) == Some(it))
            .map(|(&node, _)| node)
    }
}
