//! Decides whether a node can be stopped or removed.
//!
//! Both need reports that the other nodes hold the node's logs. A missing report proves nothing.

use gyre_protocol::NodeId;
use gyre_protocol::control::{ControlError, NodeState, ReplicaReport};

use crate::controller::health::group_health::GroupHealth;
use crate::controller::{Controller, LeaderState};

impl Controller {
    /// Returns whether `node` is draining, has given up all that other nodes can take, and leaves
    /// each of `groups` a healthy quorum.
    pub(crate) fn is_drained(
        &self,
        state: &LeaderState<'_>,
        groups: &[GroupHealth<'_>],
        node: NodeId,
    ) -> bool {
        let view = state.view;
        let is_draining =
            |node| (view.nodes.get(&node)).is_some_and(|it| it.state == NodeState::Draining);
        let is_staying = |other| view.is_live(other) && !is_draining(other);
        let is_dispensable = |group: &GroupHealth<'_>| {
            let is_placed = |node| group.placed_replicas.contains(&node);
            let has_successor = !is_placed(node)
                || (view.nodes.keys()).any(|&other| is_staying(other) && !is_placed(other));
            !has_successor
                && group.leader_report.is_some_and(|report| {
                    let holders = self.iterate_log_holders(state, report);
                    holders.filter(|&it| is_staying(it)).count() >= report.quorum_size.max(2)
                })
        };
        // A change of leader among other nodes interrupts the reports, but adds no member.
        let has_left = |group: &GroupHealth<'_>| {
            let last_members =
                (group.partition).and_then(|it| self.observations.get_last_members(it));
            !group.may_include_node(node)
                || (!group.is_known_member(node)
                    && last_members.is_some_and(|members| !members.contains(&node)))
        };
        is_draining(node)
            && node != state.leader
            && (self.observations.get_last_report(node))
                .is_some_and(|report| report.led_partitions.is_empty())
            && !(view.iterate_placements()).any(|it| it.is_hosted_on(node) || it.is_stored_on(node))
            && !view.partitions.iter().any(|it| it.preferred_leader == node)
            && (groups.iter()).all(|group| has_left(group) || is_dispensable(group))
    }

    /// Fails if `node` is running, in use and not drained.
    pub(crate) fn check_node_is_idle(
        &self,
        state: &LeaderState<'_>,
        node: NodeId,
    ) -> Result<(), ControlError> {
        let groups = self.list_groups(state);
        let mut reports = groups.iter().filter_map(|group| group.leader_report);
        let is_in_use =
            state.view.has_placement_on(node) || reports.any(|it| it.members.contains(&node));
        let is_running = state.view.is_live(node) && !state.monitor.is_unreachable(state.now, node);
        if is_in_use && is_running && !self.is_drained(state, &groups, node) {
            return Err(ControlError::Invalid(format!(
                "node {node} is running and still holds workers, checkpoints or replicas; \
                 run `gyre drain {node}` and wait until it is drained, or stop it first"
            )));
        }
        Ok(())
    }

    /// Fails unless the other nodes are known to hold every entry that was committed with `node`.
    pub(crate) fn check_logs_are_replicated(
        &self,
        state: &LeaderState<'_>,
        node: NodeId,
    ) -> Result<(), ControlError> {
        let mut groups = self.list_groups(state);
        groups.retain(|group| {
            group.may_include_node(node) && !self.is_log_held_by_others(state, group, node)
        });
        if let Some(group) = groups
            .iter()
            .find(|it| self.is_stalled_without(state, it, node))
        {
            return Err(create_data_loss_error(node, group));
        }
        groups.first().map_or(Ok(()), |group| {
            Err(ControlError::Postponed(format!(
                "the other replicas of {group} have not reported yet that they hold the log of \
                 node {node}; retry, or start that node; {}",
                describe_forced_removal(node)
            )))
        })
    }

    /// Returns whether too few intact replicas of `group` remain without `node` to elect a leader.
    ///
    /// The view's placement is the last resort: a replica that it has replaced votes until its
    /// successor has caught up.
    fn is_stalled_without(
        &self,
        state: &LeaderState<'_>,
        group: &GroupHealth<'_>,
        node: NodeId,
    ) -> bool {
        let count_survivors = |replicas: &[NodeId]| {
            let survivors = replicas.iter().filter(|&&other| {
                other != node && state.view.is_live(other) && !group.has_unverified_replica(other)
            });
            survivors.count()
        };
        let lacks_voters = (group.leaderless_replicas.iter())
            .filter(|(_, it)| it.is_current && it.voters.contains(&node))
            .any(|(_, it)| count_survivors(&it.voters) <= it.voters.len() / 2);
        // These can include a learner.
        let members = (group
            .partition
            .and_then(|it| self.observations.get_last_members(it)))
        .unwrap_or(group.placed_replicas);
        // Restarted replicas wait only for each other, so this group rejoins without `node`.
        let is_other_live_node = |&member: &NodeId| member != node && state.view.is_live(member);
        if !group.is_known_member(node) && members.iter().all(is_other_live_node) {
            return false;
        }
        (group.leader_report.is_none() && lacks_voters)
            || count_survivors(members) < members.len().div_ceil(2)
    }

    /// Returns whether a quorum without `node` holds the committed log of `group`. Of two voters, the
    /// other one suffices, because every commit has needed it.
    fn is_log_held_by_others(
        &self,
        state: &LeaderState<'_>,
        group: &GroupHealth<'_>,
        node: NodeId,
    ) -> bool {
        match group.leader_report {
            Some(report) => {
                let holders = self.iterate_log_holders(state, report);
                let required_count = match report.members.len() {
                    2 => 1,
                    _ => report.quorum_size,
                };
                holders.filter(|&holder| holder != node).count() >= required_count
            }
            None => (group.leaderless_replicas.iter())
                .any(|&(host, replica)| can_continue_alone(replica, host, node)),
        }
    }
}

/// Returns whether `replica`, which is on `host`, is intact and has `node` as its only other voter.
pub(crate) fn can_continue_alone(replica: &ReplicaReport, host: NodeId, node: NodeId) -> bool {
    replica.is_current && !replica.is_damaged && replica.voters == [host.min(node), host.max(node)]
}

/// Returns the refusal to remove `node`, which may have the only copy of entries of `group`.
pub(crate) fn create_data_loss_error(node: NodeId, group: impl std::fmt::Display) -> ControlError {
    ControlError::ConfirmationRequired(format!(
        "node {node} may hold the only copy of entries of {group}, because the other replicas are \
         down, or have restarted on disks that may be old or empty; start the stopped nodes with \
         their data directories; {}",
        describe_forced_removal(node)
    ))
}

fn describe_forced_removal(node: NodeId) -> String {
    format!(
        "`gyre remove {node} --accept-data-loss` removes it regardless, which can lose \
         acknowledged input and change complete epochs"
    )
}
