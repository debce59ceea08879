//! Selects the changes of the view that a pong carries to a node without a path to the leader.
//!
//! That node pings many others several times a second, also while their pongs wait in its queue. A
//! whole view in each pong would keep an overloaded cluster overloaded. See `journal/idle-nodes.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::{ClusterView, ViewDelta};
use gyre_protocol::{Instant, NodeId, Settings};

use crate::feed::MetadataFeed;

/// A change that a peer still lacks after this many failure timeouts is sent again.
const RESEND_DELAY_IN_TIMEOUTS: u32 = 3;

pub(super) struct ViewGossip {
    resend_delay: Duration,
    /// The version that each peer reaches with the pongs so far, and when those count as lost.
    sent_versions: BTreeMap<NodeId, (u64, Instant)>,
}

impl ViewGossip {
    pub fn new(settings: &Settings) -> Self {
        Self {
            resend_delay: settings.failure_timeout * RESEND_DELAY_IN_TIMEOUTS,
            sent_versions: BTreeMap::new(),
        }
    }

    /// Forgets the pongs to `peer`, which may have been lost.
    pub fn record_disconnect(&mut self, peer: NodeId) {
        self.sent_versions.remove(&peer);
    }

    /// Returns the view or the deltas that `peer` lacks at `peer_version`, and has not just been sent.
    pub fn select_changes(
        &mut self,
        now: Instant,
        feed: &MetadataFeed,
        peer: NodeId,
        peer_version: u64,
    ) -> (Option<Arc<ClusterView>>, Vec<Arc<ViewDelta>>) {
        let unconfirmed = (self.sent_versions.get(&peer).copied())
            .filter(|&(version, resend_at)| version > peer_version && now < resend_at);
        let (base_version, resend_at) =
            unconfirmed.unwrap_or((peer_version, now + self.resend_delay));
        let changes = match feed.list_deltas_since(base_version) {
            Some(deltas) => (None, deltas),
            None if unconfirmed.is_some() => return Default::default(),
            None => (Some(Arc::clone(feed.view())), Vec::new()),
        };
        (self.sent_versions).insert(peer, (feed.view().version, resend_at));
        changes
    }
}
