//! Closes the idle connections of a node that has many, such as a metadata replica after a mass restart.
//!
//! That node offers the release with an empty record. The peer closes the connection unless it needs it.

use std::io;
use std::time::{Duration, Instant};

use gyre_protocol::NodeId;

use super::{Reactor, Timer};
use crate::PacketHandler;

/// A connection is idle after one to two times this long without a packet. It exceeds the timeout of a request.
const RELEASE_INTERVAL: Duration = Duration::from_millis(if cfg!(test) { 100 } else { 20_000 });

/// A node with at most this many connections keeps all of them.
const MAX_KEPT_CONNECTIONS: usize = if cfg!(test) { 0 } else { 256 };

impl Reactor {
    /// Offers to release the connections that have been idle since the last call, and schedules the next.
    pub(super) fn offer_releases(&mut self) {
        (self.timers).insert((Instant::now() + RELEASE_INTERVAL, Timer::Release));
        let has_too_many = self.connections.len() > MAX_KEPT_CONNECTIONS;
        for (&token, connection) in &mut self.connections {
            let mut link = connection.link.lock();
            if link.end_idle_interval()
                && has_too_many
                && !self.transport.is_needed(connection.peer)
            {
                link.offer_release();
                self.ready_sockets.push((token, false));
            }
        }
    }

    /// Closes the connection to `peer`, which has offered that, if this node agrees.
    pub(super) fn answer_release_offer(&mut self, peer: NodeId, handler: &mut impl PacketHandler) {
        if !self.transport.is_needed(peer) && self.transport.get_link(peer).lock().accept_release()
        {
            self.close_peer(peer, &io::Error::other("the connection is idle"), handler);
        }
    }
}
