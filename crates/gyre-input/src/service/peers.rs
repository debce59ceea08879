//! The messages between the Log services of different nodes.

use gyre_log::partition::{Outcome, PartitionRequest};
use gyre_protocol::input::{LogError, LogMessage, LogPeerMessage, PeerBody};
use gyre_protocol::{Address, Instant, NodeId, Outbox};

use super::LogService;
use crate::clients::Action;

impl LogService {
    pub(super) fn handle_peer_body(
        &mut self,
        now: Instant,
        from: NodeId,
        body: PeerBody,
        outbox: &mut Outbox,
    ) {
        match body {
            PeerBody::Group(message) => {
                self.partitions.groups_mut().handle_message(from.0, message)
            }
            PeerBody::Reservation(message) => {
                let environment = self.partitions.environment_mut();
                let decision =
                    (self.reservations).handle_message(from, message, environment, &mut self.peers);
                if let Some((key, result)) = decision {
                    let action = match result {
                        Ok(request) => self.clients.start_request(now, key, request),
                        Err(error) => Action::Reply(Err(error)),
                    };
                    self.perform_client_action(now, key, action, outbox);
                }
            }
            PeerBody::Announce { forward_to } => {
                let create_body = || PeerBody::Announce {
                    forward_to: Vec::new(),
                };
                self.peers
                    .extend(forward_to.into_iter().map(|node| (node, create_body())));
            }
            PeerBody::Locate { partition, origin } => {
                self.searches.record_search(now, partition, origin);
                if let Some(leader) = self.partitions.groups().get_leader(partition).map(NodeId)
                    && from == origin
                    && leader != self.context.node_id
                {
                    self.peers.push((leader, body));
                }
            }
            PeerBody::Leader { partition, term } => {
                self.router
                    .handle_leader(now, partition, from, term, &mut self.peers);
            }
            PeerBody::Request {
                attempt,
                request: PartitionRequest::GetArchiveChain { generation },
                ..
            } if generation > self.get_archive_generation() => {
                let message = "the leader has not adopted the change of archive_url yet";
                let outcome = Outcome::Answered(Err(LogError::Refused(message.to_owned())));
                self.peers
                    .push((from, PeerBody::Outcome { attempt, outcome }));
            }
            PeerBody::Request {
                attempt,
                term,
                origin,
                request,
            } => {
                if matches!(request, PartitionRequest::Append(_)) {
                    self.sealer
                        .record_batch(attempt.partition, &self.view, &mut self.peers);
                }
                let ticket = (from, attempt);
                self.partitions
                    .handle_request(ticket, attempt.partition, term, origin, request);
            }
            PeerBody::FindObject { partition, object } => {
                self.archive_writer.start_lookup(from, partition, object)
            }
            PeerBody::ObjectFound { partition, object } => {
                self.archive_writer.record_witness(from, partition, object)
            }
            PeerBody::Outcome { attempt, outcome } => {
                if let Some((owner, result)) = self.router.handle_outcome(now, attempt, outcome) {
                    self.handle_result(now, owner, result, outbox);
                }
            }
        }
    }

    /// Sends the queued peer messages, and handles those to this node. Messages that result from
    /// the latter stay queued.
    pub(super) fn flush_peers(&mut self, now: Instant, outbox: &mut Outbox) {
        let outcomes = self.partitions.drain_outcomes().into_iter();
        let outcomes = outcomes
            .map(|((node, attempt), outcome)| (node, PeerBody::Outcome { attempt, outcome }));
        self.peers.extend(outcomes);
        let messages = self.partitions.groups_mut().drain_messages();
        self.peers
            .extend(messages.map(|(node, message)| (NodeId(node), PeerBody::Group(message))));

        for (node, body) in std::mem::take(&mut self.peers) {
            if node == self.context.node_id {
                self.handle_peer_body(now, node, body, outbox);
                continue;
            }
            let is_bulk = matches!(&body, PeerBody::Group(message) if message.is_bulk());
            let message = LogMessage::Peer(LogPeerMessage {
                sealed_epoch: self.sealer.sealed_epoch(),
                active_epoch: self.sealer.active_epoch(),
                interval_version: self.sealer.interval_version(),
                disk_shortage: self.disk_shortage,
                body,
            });
            if is_bulk {
                outbox.send_bulk(Address::log(node), message);
            } else {
                outbox.send(Address::log(node), message);
            }
        }
    }
}
