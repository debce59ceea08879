//! Lets the metadata group elect a leader without a member whose removal waits for that leader.
//!
//! The node that has the request declares the member lost to the replicas. Only the leader decides
//! whether the removal is valid, so the declaration expires with the request.

use gyre_protocol::control::{
    AdminCommand, ControlError, ControlPeerMessage, NodeState, send_to_peer,
};
use gyre_protocol::{Instant, NodeId, Outbox};

use super::ControlService;
use crate::controller::{can_continue_alone, create_data_loss_error};

impl ControlService {
    pub(super) fn get_settings_version(&self) -> Option<u64> {
        Some(self.feed.view().settings.as_ref()?.version)
    }

    /// Returns the oldest settings against which `peer` may have checked the token of a removal. A node
    /// with an empty disk has none itself, and holds other nodes to those of the witnesses.
    pub(super) fn get_required_settings_version(&self, peer: NodeId) -> Option<u64> {
        match peer == self.context.node_id {
            true => self.get_settings_version(),
            false => Some(self.get_witnessed_view().settings.as_ref()?.version),
        }
    }

    /// Declares lost the member that `command` removes, if any, until `deadline` at the latest.
    ///
    /// # Errors
    ///
    /// Fails shortly before `deadline` if a replica has refused the last declarations.
    pub(super) fn declare_loss(
        &self,
        now: Instant,
        command: &AdminCommand,
        settings_version: Option<u64>,
        deadline: Instant,
        outbox: &mut Outbox,
    ) -> Result<(), ControlError> {
        let Some(node) = self.find_removed_node(command) else {
            return Ok(());
        };
        let lifetime = self.context.settings.failure_timeout;
        if now + lifetime < deadline {
            let message = ControlPeerMessage::DeclareLost {
                node,
                accepts_data_loss: matches!(command, AdminCommand::ForceRemove(_)),
                is_replaced: matches!(command, AdminCommand::Join { .. }),
                settings_version,
            };
            // A node that the view no longer lists as a replica votes until the group has replaced it.
            for &member in self.feed.view().nodes.keys() {
                send_to_peer(outbox, member, message.clone());
            }
        } else if let Some((refused_node, refused_at)) = self.last_loss_refusal
            && refused_node == node
            && now - refused_at < lifetime
        {
            return Err(match self.find_blocking_partition(node) {
                Some(partition) => create_data_loss_error(node, format!("partition {partition}")),
                None => create_data_loss_error(node, "the metadata group"),
            });
        }
        Ok(())
    }

    pub(super) fn handle_loss_declaration(
        &mut self,
        now: Instant,
        peer: NodeId,
        node: NodeId,
        accepts_data_loss: bool,
        is_replaced: bool,
        outbox: &mut Outbox,
    ) {
        let replicas = &self.feed.view().metadata_replicas;
        if !self.replica.is_present() && !replicas.contains(&self.context.node_id) {
            return;
        }
        // The view has no address at which to probe a node that joined later.
        let is_unreachable = match node.0 < self.feed.view().next_node_id {
            true => self.monitor.is_unreachable(now, node),
            false => !self.monitor.is_connected(node),
        };
        if !is_unreachable {
            self.monitor.suspect_node(now, node);
        } else if !accepts_data_loss && self.find_blocking_partition(node).is_some() {
            send_to_peer(outbox, peer, ControlPeerMessage::RefuseLoss(node));
        } else if accepts_data_loss || !self.replica.may_lack_entries() {
            let expires_at = now + self.context.settings.failure_timeout;
            self.replica.declare_lost(node, expires_at);
        } else if is_replaced && !self.replica.list_awaited_members().contains(&node) {
            self.witness_read.record_replacement(node);
        } else {
            send_to_peer(outbox, peer, ControlPeerMessage::RefuseLoss(node));
        }
    }

    /// Returns a partition because of which this node, once it has expelled its only peer `node` from
    /// the metadata group, would refuse to remove it. The expulsion would outlast that refusal.
    fn find_blocking_partition(&self, node: NodeId) -> Option<usize> {
        let (view, host) = (self.feed.view(), self.context.node_id);
        let members = (view.nodes.iter()).filter(|(_, info)| info.state != NodeState::Removed);
        let is_only_peer = (members.map(|(&id, _)| id)).eq([host.min(node), host.max(node)]);
        if !is_only_peer || self.replica.may_lack_entries() {
            return None;
        }
        let report = self.reporter.get_log_report();
        (0..view.partitions.len()).find(|&partition| {
            !(report.led_partitions.iter()).any(|it| it.partition == partition)
                && !(report.leaderless_replicas.iter())
                    .any(|it| it.partition == partition && can_continue_alone(it, host, node))
        })
    }

    /// Returns the member that `command` removes, or whose address it gives to a new node.
    pub(super) fn find_removed_node(&self, command: &AdminCommand) -> Option<NodeId> {
        match command {
            AdminCommand::Remove(node) | AdminCommand::ForceRemove(node) => Some(*node),
            AdminCommand::Join {
                peer_address,
                join_token,
                ..
            } => {
                let mut members = self.feed.view().nodes.iter();
                let (&node, _) = members.rfind(|(_, info)| {
                    info.peer_address == *peer_address && info.join_token != Some(*join_token)
                })?;
                Some(node)
            }
            _ => None,
        }
    }
}
