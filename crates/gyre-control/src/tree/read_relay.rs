//! Sends the reads of the leader's children through a follower of the metadata group.
//!
//! The follower merges them into at most one read per [`MIN_READ_INTERVAL`]. It and the leader are a
//! quorum, so that read needs no round of heartbeats. The leader therefore handles two packets per
//! interval at any rate of queries, and the other follower stays free to acknowledge commits.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::control::ClusterView;
use gyre_protocol::{Instant, NodeId};

use super::FAN_OUT;

/// The shortest time between two reads of a metadata replica in a cluster that relays reads.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(5);

/// A relay that does not answer within this time is bypassed.
const RELAY_TIMEOUT: Duration = Duration::from_millis(40);

/// A relay is bypassed until it answers, or for this long.
const BYPASS_DURATION: Duration = Duration::from_secs(2);

/// Returns whether the tree has several levels. In a smaller cluster, the leader serves so large a
/// share of the clients that relaying would only add latency.
fn are_reads_relayed(view: &ClusterView) -> bool {
    view.nodes.len() > FAN_OUT + view.metadata_replicas.len()
}

/// Returns the shortest time between two reads of `node`.
pub(crate) fn get_min_read_interval(view: &ClusterView, node: NodeId) -> Duration {
    match are_reads_relayed(view) && view.metadata_replicas.contains(&node) {
        true => MIN_READ_INTERVAL,
        false => Duration::ZERO,
    }
}

/// Chooses the relay of one child of the leader.
#[derive(Default)]
pub(crate) struct ReadRelay {
    /// The relay with an unanswered read, and when it counts as overdue.
    awaited_relay: Option<(NodeId, Instant)>,
    bypassed_until: BTreeMap<NodeId, Instant>,
    leader: Option<NodeId>,
}

impl ReadRelay {
    /// Returns where `node`, whose parent is `leader`, sends the read that it is starting.
    pub fn route_read(
        &mut self,
        now: Instant,
        view: &ClusterView,
        node: NodeId,
        leader: NodeId,
    ) -> NodeId {
        if !are_reads_relayed(view) || view.metadata_replicas.contains(&node) {
            return leader;
        }
        // The followers were probably late because the previous leader had failed.
        if let Some(previous_leader) = self.leader.replace(leader).filter(|&node| node != leader) {
            self.bypassed_until.clear();
            self.bypass_node(now, previous_leader);
        }
        self.bypassed_until.retain(|_, until| now < *until);
        let Some(&relay) = view.metadata_replicas.iter().find(|&replica| {
            *replica != leader && view.is_up(*replica) && !self.bypassed_until.contains_key(replica)
        }) else {
            return leader;
        };
        self.awaited_relay.take_if(|(awaited, _)| *awaited != relay);
        self.awaited_relay
            .get_or_insert((relay, now + RELAY_TIMEOUT));
        relay
    }

    /// Records that `sender` has answered a read, however late.
    pub fn record_reply(&mut self, now: Instant, sender: NodeId, has_unanswered_read: bool) {
        self.bypassed_until.remove(&sender);
        if !has_unanswered_read {
            self.awaited_relay = None;
        } else if let Some((_, overdue_at)) = &mut self.awaited_relay {
            *overdue_at = now + RELAY_TIMEOUT;
        }
    }

    fn bypass_node(&mut self, now: Instant, node: NodeId) {
        self.bypassed_until.insert(node, now + BYPASS_DURATION);
    }

    /// Bypasses the relay if it is overdue, and returns whether its reads must be repeated.
    pub fn bypass_overdue_relay(&mut self, now: Instant) -> bool {
        let overdue = self.awaited_relay.take_if(|(_, at)| now >= *at);
        overdue
            .inspect(|&(relay, _)| self.bypass_node(now, relay))
            .is_some()
    }

    /// Returns when to call [`Self::bypass_overdue_relay`].
    pub fn get_deadline(&self) -> Option<Instant> {
        self.awaited_relay.map(|(_, overdue_at)| overdue_at)
    }
}
