//! Keeps the nodes that have chosen this one as their parent up to date.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::control::{ControlPeerMessage, FeedPosition, LeaderPath, Update, send_to_peer};
use gyre_protocol::{Instant, NodeId, Outbox, Settings};

use super::{Tree, get_max_silence};
use crate::feed::MetadataFeed;
use crate::peer_monitor::PeerMonitor;

struct Child {
    heard_at: Instant,
    /// The position that the child reaches once it has received everything sent.
    sent_position: FeedPosition,
    sent_root: Option<LeaderPath>,
    sent_at: Instant,
    /// The position that the child last reported, and since when it has been both there and behind.
    stuck_at: (FeedPosition, Instant),
    needs_update: bool,
}

pub(crate) struct Children {
    heartbeat_interval: Duration,
    max_silence: Duration,
    failure_timeout: Duration,
    children: BTreeMap<NodeId, Child>,
    /// The highest term of any root so far.
    root_term: Option<u64>,
}

impl Children {
    pub fn new(settings: &Settings) -> Self {
        Self {
            heartbeat_interval: settings.heartbeat_interval,
            max_silence: get_max_silence(settings),
            failure_timeout: settings.failure_timeout,
            children: BTreeMap::new(),
            root_term: None,
        }
    }

    /// Starts or renews the subscription of `node`, which has received everything up to `position`.
    pub fn record_heartbeat(&mut self, now: Instant, node: NodeId, position: FeedPosition) {
        let child = self.children.entry(node).or_insert(Child {
            heard_at: now,
            sent_position: position,
            sent_root: None,
            sent_at: now,
            stuck_at: (position, now),
            needs_update: true,
        });
        child.heard_at = now;
        // Announcements double as heartbeats, so a busy cluster needs no reply.
        child.needs_update |= now - child.sent_at >= self.heartbeat_interval * 5 / 8;
        let (previous, since) = child.stuck_at;
        let sent = child.sent_position;
        let is_stuck = (position.view_version < sent.view_version
            && position.view_version <= previous.view_version)
            || (position.next_epoch < sent.next_epoch
                && position.next_epoch <= previous.next_epoch);
        let is_update_lost = is_stuck && now - since >= self.failure_timeout;
        if is_update_lost || position.covers(sent) {
            child.sent_position = position;
        }
        if is_update_lost || !is_stuck {
            child.stuck_at = (position, now);
        }
    }

    /// Ends the subscription of `node`, since updates to it may have been lost.
    pub fn record_disconnect(&mut self, node: NodeId) {
        self.children.remove(&node);
    }

    /// Returns when the first child counts as silent.
    pub fn get_silence_deadline(&self) -> Option<Instant> {
        self.children
            .values()
            .map(|child| child.heard_at + self.max_silence)
            .min()
    }

    /// Probes the children that have fallen silent, and later drops them.
    pub fn probe_silent_children(&mut self, now: Instant, monitor: &mut PeerMonitor) {
        self.children.retain(|&node, child| {
            let silence = now - child.heard_at;
            if silence >= self.max_silence {
                monitor.suspect_node(now, node);
            }
            silence < self.failure_timeout * 2
        });
    }

    /// Passes the `root` of a new term on to the nodes below `own_node` that have bypassed it. They
    /// are attached to the former leader, and its successor does not know them.
    pub fn relay_new_leader(
        &mut self,
        own_node: NodeId,
        feed: &MetadataFeed,
        root: LeaderPath,
        outbox: &mut Outbox,
    ) {
        if Some(root.term) > self.root_term && self.root_term.replace(root.term).is_some() {
            let tree = Tree::new(feed.view());
            for node in (tree.list_children(own_node)).filter(|it| !self.children.contains_key(it))
            {
                send_to_peer(outbox, node, ControlPeerMessage::NewLeader(root));
            }
        }
    }

    /// Sends each child what it lacks of `feed` and `root`.
    pub fn send_updates(
        &mut self,
        now: Instant,
        feed: &MetadataFeed,
        root: Option<LeaderPath>,
        outbox: &mut Outbox,
    ) {
        let position = feed.position();
        for (&node, child) in &mut self.children {
            let sent = child.sent_position;
            if !child.needs_update && child.sent_root == root && sent.covers(position) {
                continue;
            }
            let update = Update {
                root,
                ..feed.build_update(sent)
            };
            send_to_peer(outbox, node, ControlPeerMessage::Update(update));
            child.sent_position = FeedPosition {
                view_version: sent.view_version.max(position.view_version),
                next_epoch: sent.next_epoch.max(position.next_epoch),
            };
            (child.sent_root, child.sent_at, child.needs_update) = (root, now, false);
        }
    }
}
