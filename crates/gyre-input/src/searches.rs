//! Remembers who is looking for a partition's leader, so that a new leader can tell them at once.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_log::partition::Partitions;
use gyre_protocol::input::{PeerBody, PeerQueue};
use gyre_protocol::{Instant, NodeId};

/// A router that still needs the leader asks again well within this time.
const SEARCH_LIFETIME: Duration = Duration::from_secs(1);

/// When each unanswered search expires, by partition and origin.
#[derive(Default)]
pub(super) struct PendingSearches(BTreeMap<(usize, NodeId), Instant>);

impl PendingSearches {
    pub fn record_search(&mut self, now: Instant, partition: usize, origin: NodeId) {
        self.0.insert((partition, origin), now + SEARCH_LIFETIME);
    }

    /// Answers the searches for the partitions that this node leads.
    pub fn answer_searches<Ticket>(
        &mut self,
        now: Instant,
        partitions: &Partitions<Ticket>,
        peers: &mut PeerQueue,
    ) {
        self.0.retain(|&(partition, origin), expires_at| {
            let term = partitions.get_leader_term(partition);
            peers.extend(term.map(|term| (origin, PeerBody::Leader { partition, term })));
            term.is_none() && now < *expires_at
        });
    }
}
