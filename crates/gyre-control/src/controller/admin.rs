//! Turns an operator's command into the next view.

use gyre_protocol::control::{AdminCommand, ClusterView, ControlError, NodeInfo, NodeState};
use gyre_protocol::{ClusterId, NodeId, WriteClass};

use super::{Controller, LeaderState};

impl Controller {
    /// Fails if a disk has no space for a full checkpoint of its largest worker, and of all that run
    /// elsewhere. The former runs stay until those are committed, so a full disk would stop the epochs for good.
    fn check_full_checkpoint_space(&self, state: &LeaderState<'_>) -> Result<(), ControlError> {
        for report in self.observations.list_reports(state.now) {
            let (mut largest_bytes, mut stored_bytes) = (0, 0);
            for stored in report.checkpoints.iter().flatten() {
                match state.view.workers.get(stored.worker) {
                    Some(placement) if placement.is_hosted_on(report.node) => {
                        largest_bytes = stored.byte_count.max(largest_bytes)
                    }
                    _ => stored_bytes += stored.byte_count,
                }
            }
            stored_bytes += largest_bytes;
            let required_bytes =
                stored_bytes.saturating_add(WriteClass::Overflow.get_min_reserve(&self.settings));
            if let Some(usage) = &report.disk_usage
                && stored_bytes > 0
                && usage.available_bytes < required_bytes
            {
                return Err(ControlError::Postponed(format!(
                    "the disk of node {} has {} free bytes, and full checkpoints need {required_bytes}; prune, or free space on it",
                    report.node, usage.available_bytes
                )));
            }
        }
        Ok(())
    }

    /// Fails if a snapshot is uncommitted, and a disk could not hold another. A new version of the job
    /// discards that snapshot, whose parts stay in the log and have used the reserve.
    fn check_second_snapshot_space(&self, state: &LeaderState<'_>) -> Result<(), ControlError> {
        // Only the snapshot's id depends on that of the cluster.
        if state.view.find_uncommitted_snapshot(ClusterId(0)).is_none() {
            return Ok(());
        }
        for report in self.observations.list_reports(state.now) {
            if let Some(usage) = &report.disk_usage
                && let share_bytes =
                    usage.snapshot_bytes_per_replica * usage.replica_bytes.len() as u64
                && usage
                    .available_bytes
                    .saturating_sub(usage.input_reserve_bytes)
                    < share_bytes
            {
                return Err(ControlError::Postponed(format!(
                    "another version of the job would discard the snapshot that is being written, and the disk of node {} has no space for a second; retry once it is committed, or free space",
                    report.node
                )));
            }
        }
        Ok(())
    }

    /// Returns the view after `command`, and the node that it concerns.
    pub fn plan_command(
        &self,
        state: &LeaderState<'_>,
        command: &AdminCommand,
    ) -> Result<(ClusterView, Option<NodeId>), ControlError> {
        let mut view = state.view.clone();
        view.record_command(command);
        if matches!(
            command,
            AdminCommand::Join { .. } | AdminCommand::ForceRemove(_)
        ) {
            // The skipped ids count as removed, so a forgotten node stops instead of sharing its id.
            view.next_node_id = view.next_node_id.max(state.min_next_node_id);
        }
        let node = match *command {
            AdminCommand::Join {
                join_token,
                ref peer_address,
                ref http_address,
                is_spare,
                ref zone,
            } => {
                let info = NodeInfo {
                    join_token: Some(join_token),
                    address_version: view.version + 1,
                    ..NodeInfo::new(peer_address, http_address, is_spare, zone.clone())
                };
                let node = add_node(&mut view, state.leader, info)?;
                for (&member, info) in &state.view.nodes {
                    if view.nodes[&member].state != info.state {
                        self.check_logs_are_replicated(state, member)?;
                    }
                }
                Some(node)
            }
            AdminCommand::Drain(node) => {
                self.drain_node(&mut view, node)?;
                Some(node)
            }
            AdminCommand::Undrain(node) => {
                let info = get_member(&mut view, node)?;
                info.drained_incarnation = None;
                if matches!(info.state, NodeState::Draining | NodeState::Slow) {
                    info.state = NodeState::Up;
                }
                Some(node)
            }
            AdminCommand::Remove(node) | AdminCommand::ForceRemove(node) => {
                let accepts_data_loss = matches!(command, AdminCommand::ForceRemove(_));
                self.remove_node(state, &mut view, node, accepts_data_loss)?;
                Some(node)
            }
            AdminCommand::PruneBefore(epoch) => {
                let complete_epoch = state.complete_epoch.unwrap_or(0);
                if epoch > complete_epoch {
                    return Err(ControlError::Invalid(format!(
                        "before_epoch {epoch} exceeds complete_epoch {complete_epoch}; nothing was pruned"
                    )));
                }
                view.oldest_epoch = view.oldest_epoch.max(epoch);
                None
            }
            AdminCommand::PruneSummaries {
                before_epoch,
                last_job_version,
            } => {
                view.prune_summaries(before_epoch, last_job_version);
                None
            }
            AdminCommand::ChangeSetting {
                ref key,
                ref value,
                settings_version,
            } => {
                view.change_setting(key, value, settings_version)?;
                None
            }
            AdminCommand::Pin(epoch) => {
                view.add_pin(epoch)?;
                None
            }
            AdminCommand::Unpin(epoch) => {
                view.pins.remove(&epoch);
                None
            }
            AdminCommand::Unfenced(ref command) => {
                view.check_unfenced_command(command)?;
                return self.plan_command(state, command);
            }
            AdminCommand::CommitSnapshot(snapshot) => {
                view.commit_snapshot(snapshot)?;
                None
            }
            AdminCommand::Deploy(ref request, required_history) => {
                view.start_rollout(request, required_history, state.complete_epoch)?;
                if view.is_job_change_pending() && !state.view.is_job_change_pending() {
                    self.check_second_snapshot_space(state)?;
                }
                None
            }
            AdminCommand::Erasure(ref command) => {
                view.apply_erasure_command(command);
                if view.deployments.full_checkpoint_epoch
                    > state.view.deployments.full_checkpoint_epoch
                {
                    self.check_full_checkpoint_space(state)?;
                }
                None
            }
            AdminCommand::Rebuild { goal, after_number } => {
                view.request_rebuild(goal, after_number, state.complete_epoch)?;
                None
            }
            AdminCommand::CancelDeployment(number) => {
                view.cancel_rollout(number)?;
                None
            }
        };
        view.retain_window_summaries(state.view);
        state.view.check_snapshot_start(&view)?;
        state
            .view
            .check_resumable_start(&view, state.complete_epoch)?;
        Ok((view, node))
    }

    fn remove_node(
        &self,
        state: &LeaderState<'_>,
        view: &mut ClusterView,
        node: NodeId,
        accepts_data_loss: bool,
    ) -> Result<(), ControlError> {
        if view.removed_nodes().any(|removed| removed == node) {
            return Ok(());
        }
        get_member(view, node)?.state = NodeState::Removed;
        self.check_node_is_idle(state, node)?;
        match accepts_data_loss {
            true => Ok(()),
            false => self.check_logs_are_replicated(state, node),
        }
    }

    fn drain_node(&self, view: &mut ClusterView, node: NodeId) -> Result<(), ControlError> {
        let has_other_up_node = view
            .nodes
            .keys()
            .any(|&other| other != node && view.is_up(other));
        let info = get_member(view, node)?;
        if !info.state.is_live() {
            return Err(ControlError::Invalid(format!(
                "node {node} is down, so its work has already moved; run `gyre remove {node}` to forget it"
            )));
        }
        if !has_other_up_node {
            return Err(ControlError::Invalid(format!(
                "no other node is up to take the work of node {node}; add one with `gyre node --join`"
            )));
        }
        let report = self.observations.get_last_report(node).ok_or_else(|| {
            ControlError::Unavailable(format!(
                "node {node} has not reported to the new leader yet; retry"
            ))
        })?;
        info.state = NodeState::Draining;
        info.drained_incarnation = Some(report.incarnation);
        Ok(())
    }
}

fn get_member(view: &mut ClusterView, node: NodeId) -> Result<&mut NodeInfo, ControlError> {
    view.nodes.get_mut(&node).ok_or_else(|| {
        ControlError::Invalid(format!(
            "node {node} is not a member; `gyre status` lists the members"
        ))
    })
}

fn add_node(
    view: &mut ClusterView,
    leader: NodeId,
    info: NodeInfo,
) -> Result<NodeId, ControlError> {
    if let Some((&node, _)) = view
        .nodes
        .iter()
        .find(|(_, member)| member.join_token == info.join_token)
    {
        return Ok(node);
    }
    if view.nodes[&leader].peer_address == info.peer_address {
        return Err(ControlError::Invalid(format!(
            "peer_address {} belongs to node {leader}, which is running; choose another address",
            info.peer_address
        )));
    }
    // It would count as a further zone, although its machine is probably in one of the others.
    if info.zone.is_none() && view.nodes.values().all(|member| member.zone.is_some()) {
        return Err(ControlError::Invalid(
            "every member has a zone, but the joining node has none; name it with --zone"
                .to_owned(),
        ));
    }
    for member in view.nodes.values_mut() {
        if member.peer_address == info.peer_address {
            member.state = NodeState::Removed;
        }
    }
    let node = NodeId(view.next_node_id);
    view.next_node_id += 1;
    view.nodes.insert(node, info);
    Ok(node)
}
