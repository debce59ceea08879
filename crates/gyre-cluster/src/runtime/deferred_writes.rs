//! The socket writes that a node's workers share.
//!
//! The workers of a node send to the same peers at nearly the same time, and no receiver can
//! finish the round without all of their batches. Waiting for the last worker therefore turns one
//! write per worker and peer into one per peer. See `journal/coordination.md`.

use std::time::Duration;

use gyre_service::{Instant, NodeId};
use parking_lot::Mutex;

/// The longest time for which a busy worker delays the batches of the others.
const MAX_DELAY: Duration = Duration::from_millis(3);

#[derive(Default)]
struct State {
    /// In the order in which they were first added.
    peers: Vec<NodeId>,
    deadline: Option<Instant>,
}

/// The peers whose links hold records that no thread has tried to write yet.
#[derive(Default)]
pub struct DeferredWrites(Mutex<State>);

impl DeferredWrites {
    /// Adds `peers`, and returns the time by which all must be written, if there are any.
    pub fn add_peers(&self, peers: Vec<NodeId>, now: Instant) -> Option<Instant> {
        let mut state = self.0.lock();
        for peer in peers {
            if !state.peers.contains(&peer) {
                state.peers.push(peer);
            }
            state.deadline.get_or_insert(now + MAX_DELAY);
        }
        state.deadline
    }

    /// Removes and returns all peers. The caller must write to them.
    pub fn take_peers(&self) -> Vec<NodeId> {
        std::mem::take(&mut *self.0.lock()).peers
    }
}
