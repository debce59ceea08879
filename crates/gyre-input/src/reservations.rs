//! Admits the batches that exceed one partition's share of the memory budget.
//!
//! A partition takes such a batch, but cannot see that the others are doing the same. So the node
//! that receives it first reserves its bytes with one arbiter. A batch above the whole budget is
//! granted while no other is, and workers overflow to the disk if it does not fit.
//! Reservations are not durable: a new arbiter can grant the budget once more.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_log::partition::PartitionEnvironment;
use gyre_protocol::control::ClusterView;
use gyre_protocol::input::{
    ClientKey, LogError, LogReply, LogRequest, LogResponse, PeerBody, PeerQueue, REQUEST_TIMEOUT,
    ReservationMessage, ReservationStep,
};
use gyre_protocol::{Epoch, Instant, NodeId};

/// The time after which a batch is rejected if the arbiter has not answered.
const DECISION_TIMEOUT: Duration = Duration::from_secs(1);

/// When a granted reservation ends.
enum Expiry {
    Timeout(Instant),
    Completion(Epoch),
}

/// Both sides of the protocol.
#[derive(Default)]
pub(super) struct Reservations {
    /// This node's requests that wait for a decision, each with its deadline.
    undecided: BTreeMap<ClientKey, (LogRequest, Instant)>,
    /// The arbiter of each of this node's requests that has no reply yet.
    arbiters: BTreeMap<ClientKey, NodeId>,
    /// The bytes that this node has granted as the arbiter.
    grants: BTreeMap<ClientKey, (u64, Expiry)>,
}

/// Returns the reply to a batch that got no reservation.
pub(super) fn create_rejection() -> LogError {
    LogError::Overloaded {
        reason: "near the memory limit, other large batches must complete first".to_owned(),
        retry_after: Duration::from_millis(200),
    }
}

fn send_step(peers: &mut PeerQueue, node: NodeId, key: ClientKey, step: ReservationStep) {
    peers.push((
        node,
        PeerBody::Reservation(ReservationMessage { key, step }),
    ));
}

impl Reservations {
    /// Returns `request` if it needs no reservation. Otherwise asks for one, and holds it meanwhile.
    pub fn admit_request(
        &mut self,
        key: ClientKey,
        request: LogRequest,
        environment: &PartitionEnvironment,
        view: &ClusterView,
        peers: &mut PeerQueue,
    ) -> Option<LogRequest> {
        // A batch for a later `seal_epoch` would hold the bytes that the earlier epochs need.
        if let LogRequest::Append(batch) = &request
            && !batch.is_initial
            && batch.seal_epoch.is_none()
            && let Some(budget) = environment.memory_budget
            && let byte_count = batch.count_charged_bytes()
            && byte_count >= budget.partition_bytes
            && budget.total_bytes > 0
            && let Some(&arbiter) =
                (view.partitions[0].replicas.iter()).find(|&&node| view.is_live(node))
        {
            send_step(peers, arbiter, key, ReservationStep::Request { byte_count });
            let deadline = Instant::from_origin(environment.now) + DECISION_TIMEOUT;
            self.undecided.insert(key, (request, deadline));
            self.arbiters.insert(key, arbiter);
            return None;
        }
        Some(request)
    }

    /// Handles `message` from the node `from`, and returns the request that it decides, if any.
    pub fn handle_message(
        &mut self,
        from: NodeId,
        ReservationMessage { key, step }: ReservationMessage,
        environment: &PartitionEnvironment,
        peers: &mut PeerQueue,
    ) -> Option<(ClientKey, Result<LogRequest, LogError>)> {
        match step {
            ReservationStep::Request { byte_count } => {
                let is_granted = self.try_grant(key, byte_count, environment);
                send_step(peers, from, key, ReservationStep::Decision { is_granted });
            }
            ReservationStep::Decision { is_granted } => {
                let (request, _) = self.undecided.remove(&key)?;
                return Some((
                    key,
                    is_granted.then_some(request).ok_or_else(create_rejection),
                ));
            }
            ReservationStep::Settlement { epoch } => {
                if let Some(((byte_count, _), epoch)) = self.grants.remove(&key).zip(epoch) {
                    self.grants
                        .insert(key, (byte_count, Expiry::Completion(epoch)));
                }
            }
        }
        None
    }

    fn try_grant(
        &mut self,
        key: ClientKey,
        byte_count: u64,
        environment: &PartitionEnvironment,
    ) -> bool {
        let now = Instant::from_origin(environment.now);
        self.grants.retain(|_, (_, expiry)| match *expiry {
            Expiry::Timeout(deadline) => now < deadline,
            Expiry::Completion(epoch) => epoch >= environment.first_incomplete_epoch,
        });
        let granted_bytes: u64 = self.grants.values().map(|grant| grant.0).sum();
        let is_granted = self.grants.is_empty()
            || (environment.memory_budget)
                .is_none_or(|budget| granted_bytes + byte_count <= budget.total_bytes);
        if is_granted {
            self.grants
                .insert(key, (byte_count, Expiry::Timeout(now + REQUEST_TIMEOUT)));
        }
        is_granted
    }

    /// Removes and returns the requests whose arbiter has not answered in time.
    pub fn expire_requests(&mut self, now: Instant) -> Vec<ClientKey> {
        let expired = self
            .undecided
            .extract_if(.., |_, (_, deadline)| now >= *deadline);
        expired.map(|(key, _)| key).collect()
    }

    /// Tells the arbiter of the request `key`, if it has one, about its `reply`.
    pub fn settle_request(&mut self, key: ClientKey, reply: &LogReply, peers: &mut PeerQueue) {
        let Some(arbiter) = self.arbiters.remove(&key) else {
            return;
        };
        let epoch = match reply {
            Ok(LogResponse::Appended(receipt)) => Some(receipt.epoch),
            Err(LogError::OutcomeUnknown(_)) => return,
            _ => None,
        };
        send_step(peers, arbiter, key, ReservationStep::Settlement { epoch });
    }
}
