//! Finds the metadata group's placement for a replica that starts without a leader.
//!
//! See [`gyre_log::Witnesses`] for the rule, and [`super::witness_write`] for its other half.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use gyre_log::{GroupMessage, WitnessAnswer, Witnesses};
use gyre_protocol::control::{
    ClusterView, ControlPeerMessage, NodeState, WitnessReply, send_to_peer,
};
use gyre_protocol::{Instant, NodeId, Notice, Outbox};

use super::ControlService;

/// What the witnesses have told this process.
#[derive(Default)]
pub(super) struct WitnessRead {
    /// The history of each node that has answered, or `None` for an empty disk.
    history_ids: BTreeMap<NodeId, Option<u64>>,
    /// The newest reported view of each history. A node with an empty disk joins only a history that has
    /// a leader, so its feed cannot take these.
    views: BTreeMap<u64, Arc<ClusterView>>,
    /// The history and the version of the view that `witnesses` are from.
    source: Option<(Option<u64>, u64)>,
    witnesses: Witnesses,
    /// The witnesses without an answer, while the others are no read quorum.
    awaited_nodes: Vec<NodeId>,
    next_request_at: Instant,
}

impl WitnessRead {
    /// Records that a node with an empty disk has taken the address of `node`.
    pub fn record_replacement(&mut self, node: NodeId) {
        self.history_ids.entry(node).or_insert(None);
    }
}

impl ControlService {
    /// Tells `peer`, whose view has `view_version`, what this node knows and has stored.
    pub(super) fn answer_as_witness(
        &mut self,
        peer: NodeId,
        round_id: u64,
        view_version: u64,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let view = self.feed.view();
        let reply = WitnessReply {
            round_id,
            history_id: self.context.history.get_id(),
            stored_view_version: self.publisher.store_witness_record(&self.context, view)?,
            view: (view.version > view_version).then(|| Arc::clone(view)),
        };
        send_to_peer(outbox, peer, ControlPeerMessage::WitnessReply(reply));
        Ok(())
    }

    pub(super) fn handle_witness_reply(
        &mut self,
        now: Instant,
        peer: NodeId,
        reply: WitnessReply,
        outbox: &mut Outbox,
    ) {
        if let Some(leadership) = &mut self.leadership {
            leadership.witness_write.record_reply(peer, &reply);
        }
        if reply.round_id != self.context.incarnation || self.publisher.is_confirmed() {
            return;
        }
        let read = &mut self.witness_read;
        read.history_ids.insert(peer, reply.history_id);
        if let Some((history_id, view)) = reply.history_id.zip(reply.view)
            && (read.views.get(&history_id)).is_none_or(|known| known.version < view.version)
        {
            read.views.insert(history_id, view);
        }
        // The next message can admit the replica.
        self.read_witnesses(now, outbox);
    }

    /// Passes `message` to the replica. While that starts without a leader, `peer` must report its view
    /// before its answer counts, because this disk's witnesses can be from before `peer` joined.
    pub(super) fn handle_group_message(
        &mut self,
        peer: NodeId,
        message: GroupMessage,
        outbox: &mut Outbox,
    ) {
        if !self.publisher.is_confirmed()
            && !self.witness_read.history_ids.contains_key(&peer)
            && self.replica.may_lack_entries()
        {
            self.ask_witness(peer, outbox);
            if message.is_probe_reply() {
                return;
            }
        }
        self.replica.handle_message(peer, message);
    }

    fn ask_witness(&self, node: NodeId, outbox: &mut Outbox) {
        let request = ControlPeerMessage::AskWitness {
            round_id: self.context.incarnation,
            view_version: self.feed.view().version,
        };
        send_to_peer(outbox, node, request);
    }

    /// Returns this node's history, or if it has none, the one that most witnesses have reported.
    fn find_witnessed_history(&self) -> Option<u64> {
        let reported_ids = || self.witness_read.history_ids.values().flatten().copied();
        let count_reports = |&id: &u64| reported_ids().filter(|&other| other == id).count();
        (self.context.history.get_id()).or_else(|| reported_ids().max_by_key(count_reports))
    }

    /// Returns the newest view that the feed or a witness has.
    pub(super) fn get_witnessed_view(&self) -> &Arc<ClusterView> {
        (self.find_witnessed_history())
            .and_then(|history_id| self.witness_read.views.get(&history_id))
            .filter(|view| view.version > self.feed.view().version)
            .unwrap_or(self.feed.view())
    }

    /// Returns the nodes for which the local replica waits after its start.
    pub(super) fn list_awaited_nodes(&self) -> Vec<NodeId> {
        let mut nodes = self.replica.list_awaited_members();
        if self.replica.may_lack_entries() {
            nodes.extend(&self.witness_read.awaited_nodes);
        }
        nodes.retain(|&node| node != self.context.node_id);
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    /// Asks the witnesses until a leader has confirmed the feed, and passes their result to the replica.
    pub(super) fn read_witnesses(&mut self, now: Instant, outbox: &mut Outbox) {
        let view = Arc::clone(self.get_witnessed_view());
        self.replica.adopt_removed_nodes(&view);
        if self.publisher.is_confirmed() || !self.replica.is_present() {
            self.witness_read = WitnessRead::default();
            return;
        }
        if self.context.history.get_id().is_some() {
            self.feed.record_view(&view);
        }
        let history_id = self.find_witnessed_history();
        let (read, source) = (&mut self.witness_read, (history_id, view.version));
        if read.source.replace(source) != Some(source) {
            (read.witnesses, read.next_request_at) = (view.get_witness_record().witnesses, now);
            outbox.publish(Notice::Members(Arc::clone(&view)));
        }

        let get_answer = |node| self.get_witness_answer(&view, history_id, NodeId(node));
        let witnesses = &self.witness_read.witnesses;
        let list_nodes = |answer| {
            let nodes = witnesses.nodes.iter().copied();
            Vec::from_iter(nodes.filter(|&node| get_answer(node) == answer).map(NodeId))
        };
        // Earlier releases waited for no witness before a move, and so for all nodes beside an empty disk.
        let needs_all =
            view.witness_record.is_none() && !list_nodes(WitnessAnswer::Blank).is_empty();
        let awaited_nodes = match witnesses.is_read_quorum(get_answer) && !needs_all {
            true => Vec::new(),
            false => list_nodes(WitnessAnswer::Missing),
        };
        let replicas = (awaited_nodes.is_empty()).then_some(&view.metadata_replicas[..]);
        self.replica.set_witnessed_replicas(replicas);

        let read = &mut self.witness_read;
        read.awaited_nodes = awaited_nodes;
        if now >= read.next_request_at {
            read.next_request_at = now + self.context.settings.heartbeat_interval;
            for &node in &self.witness_read.awaited_nodes {
                self.ask_witness(node, outbox);
            }
        }
    }

    fn get_witness_answer(
        &self,
        view: &ClusterView,
        history_id: Option<u64>,
        node: NodeId,
    ) -> WitnessAnswer {
        let is_removed =
            (view.nodes.get(&node)).is_none_or(|info| info.state == NodeState::Removed);
        match self.witness_read.history_ids.get(&node) {
            _ if is_removed => WitnessAnswer::Removed,
            Some(&id) if id.is_some() && id == history_id => WitnessAnswer::Current,
            Some(_) => WitnessAnswer::Blank,
            // The operator accepts the loss of whatever only this node knows.
            None if self.replica.is_declared_lost(node) => WitnessAnswer::Current,
            None => WitnessAnswer::Missing,
        }
    }
}
