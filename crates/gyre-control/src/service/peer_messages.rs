//! Passes each message of another Control service to the component that it is for.

use gyre_protocol::control::{ControlPeerMessage, ControlRequest, send_to_peer};
use gyre_protocol::{Fatal, Instant, NodeId, Outbox};

use super::ControlService;
use super::requests::{Origin, ReadRequester};

impl ControlService {
    pub(super) fn handle_peer_message(
        &mut self,
        now: Instant,
        peer: NodeId,
        mut message: ControlPeerMessage,
        outbox: &mut Outbox,
    ) -> Result<(), Fatal> {
        if !self.monitor.is_connected(peer) {
            self.monitor.record_connect(now, peer);
        }
        if !self.check_peer_history(now, peer, &mut message)? {
            return Ok(());
        }
        match message {
            ControlPeerMessage::Ping {
                stale_view_version,
                history_id: peer_history_id,
            } => {
                let (root, history_id) = (self.get_root(now), self.context.history.get_id());
                // The peer discards the views of a history that it does not have or join.
                let accepts_views = peer_history_id.is_some() || root.is_some();
                let (view, view_deltas) = (stale_view_version.filter(|_| accepts_views))
                    .map(|version| {
                        self.view_gossip
                            .select_changes(now, &self.feed, peer, version)
                    })
                    .unwrap_or_default();
                let pong = ControlPeerMessage::Pong {
                    root,
                    view,
                    view_deltas,
                    history_id,
                };
                send_to_peer(outbox, peer, pong);
            }
            ControlPeerMessage::Pong {
                root,
                view,
                view_deltas,
                ..
            } => {
                self.monitor.record_pong(now, peer);
                self.settings_adoption.has_reached_peer = true;
                self.uplink.record_root(now, peer, root);
                self.feed.record_view_changes(view, view_deltas);
            }
            ControlPeerMessage::NewLeader(root) => self.uplink.record_root(now, peer, Some(root)),
            ControlPeerMessage::Heartbeat { position, reports } => {
                self.children.record_heartbeat(now, peer, position);
                for report in reports {
                    self.relay_report(now, report);
                }
            }
            ControlPeerMessage::Update(update) => {
                if self.uplink.parent() == Some(peer) {
                    self.uplink.record_root(now, peer, update.root);
                }
                self.feed.record_update(update);
            }
            ControlPeerMessage::Offer(summaries) => {
                for summary in summaries {
                    self.offers.add_summary(now, &self.feed, summary, outbox);
                }
            }
            ControlPeerMessage::Read {
                read_id,
                voter_term: Some(term),
            } if self.replica.is_read_confirmed_by(peer, term) => {
                let position = self.feed.position();
                send_to_peer(
                    outbox,
                    peer,
                    ControlPeerMessage::ReadReply { read_id, position },
                );
            }
            ControlPeerMessage::Read { read_id, .. } => self.reads.add_reader(
                now,
                ReadRequester::Child {
                    node: peer,
                    read_id,
                },
            ),
            ControlPeerMessage::ReadReply { read_id, position } => {
                self.reads.record_reply(read_id, position);
                (self.read_relay).record_reply(now, peer, self.reads.has_unanswered_read());
            }
            ControlPeerMessage::Request {
                forward_id,
                request,
                next_epoch,
            } => {
                // The request must not overtake the first report of a node that has restarted.
                if matches!(request, ControlRequest::GetStatus) && !self.pending_reports.is_empty()
                {
                    self.next_heartbeat_at = now;
                }
                self.queue_request(
                    now,
                    Origin::Child {
                        node: peer,
                        forward_id,
                    },
                    request,
                    next_epoch,
                );
            }
            ControlPeerMessage::Response { forward_id, result } => {
                self.requests.complete_request(forward_id, result, outbox)
            }
            ControlPeerMessage::ProposeSettings(node, proposal) => {
                self.relay_proposal(now, node, proposal, outbox)
            }
            ControlPeerMessage::DeclareLost {
                node,
                accepts_data_loss,
                is_replaced,
                settings_version,
            } => {
                // Newer settings may have revoked the token. The client's retry is checked against them.
                if settings_version >= self.get_required_settings_version(peer) {
                    self.handle_loss_declaration(
                        now,
                        peer,
                        node,
                        accepts_data_loss,
                        is_replaced,
                        outbox,
                    );
                }
            }
            ControlPeerMessage::RefuseLoss(node) => self.last_loss_refusal = Some((node, now)),
            ControlPeerMessage::ReadClock(request) => {
                let reply = (self.cluster_clock).answer_request(now, &self.context, request);
                send_to_peer(outbox, peer, reply);
            }
            ControlPeerMessage::ClockReading {
                request,
                unix_time_micros,
            } => (self.cluster_clock).record_reading(
                now,
                &self.context,
                peer,
                request,
                unix_time_micros,
            ),
            ControlPeerMessage::AskWitness {
                round_id,
                view_version,
            } => self.answer_as_witness(peer, round_id, view_version, outbox)?,
            ControlPeerMessage::WitnessReply(reply) => {
                self.handle_witness_reply(now, peer, reply, outbox)
            }
            ControlPeerMessage::Raft(message) => self.handle_group_message(peer, message, outbox),
            ControlPeerMessage::SlowCommits(latency) => {
                self.commit_latency.record_peer_handover(now, latency)
            }
        }
        Ok(())
    }
}
