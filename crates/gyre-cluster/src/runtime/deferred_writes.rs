//! The socket writes that a node's workers share.
//!
//! The workers of a group send the same hops, and no receiver can finish a hop without the batches
//! of all of them. The last one therefore writes for all, once per peer. See `journal/machine-exchange.md`.

use std::time::Duration;

use gyre_service::execution::SentHop;
use gyre_service::{Instant, NodeId, WorkerId};
use parking_lot::Mutex;

/// The longest time for which a worker delays the batches of the others.
const MAX_DELAY: Duration = Duration::from_millis(10);

#[derive(Default)]
struct State {
    /// In the order in which they were first added.
    peers: Vec<NodeId>,
    deadline: Option<Instant>,
    /// The last hop of each worker.
    hops: Vec<(WorkerId, SentHop)>,
}

/// The peers whose links hold records that no thread has tried to write yet.
#[derive(Default)]
pub struct DeferredWrites(Mutex<State>);

impl DeferredWrites {
    /// Records that `worker` has queued `hop` for `peers`, and replaces those with the peers to which
    /// the caller must write. Returns when it must call [`Self::take_due_peers`].
    ///
    /// The writes wait only for workers that have kept pace so far.
    pub fn add_hop(
        &self,
        worker: WorkerId,
        hop: SentHop,
        peers: &mut Vec<NodeId>,
        now: Instant,
    ) -> Option<Instant> {
        let state = &mut *self.0.lock();
        let previous_hop = match state.hops.iter_mut().find(|entry| entry.0 == worker) {
            Some(entry) => std::mem::replace(&mut entry.1, hop),
            None => {
                state.hops.push((worker, hop));
                hop
            }
        };
        for peer in peers.drain(..) {
            if !state.peers.contains(&peer) {
                state.peers.push(peer);
            }
        }
        let is_awaited = |(other, other_hop): &(WorkerId, SentHop)| {
            other.generation == worker.generation && (previous_hop..hop).contains(other_hop)
        };
        if !state.peers.is_empty() && state.hops.iter().any(is_awaited) {
            return Some(*state.deadline.get_or_insert(now + MAX_DELAY));
        }
        state.deadline = None;
        peers.append(&mut state.peers);
        None
    }

    /// Appends the peers to which the caller must write to `peers`, if their deadline has passed.
    pub fn take_due_peers(&self, peers: &mut Vec<NodeId>, now: Instant) {
        let mut state = self.0.lock();
        if (state.deadline.take_if(|deadline| *deadline <= now)).is_some() {
            peers.append(&mut state.peers);
        }
    }

    /// Forgets `worker`, and returns the peers to which the caller must write.
    pub fn remove_worker(&self, worker: WorkerId) -> Vec<NodeId> {
        let mut state = self.0.lock();
        state.hops.retain(|entry| entry.0 != worker);
        state.deadline = None;
        std::mem::take(&mut state.peers)
    }
}

#[cfg(test)]
mod tests {
    use gyre_service::execution::RoundPosition;

    use super::*;

    /// Returns the peers to which the worker `index` writes after it has queued `round` for `peer`.
    fn add_round(writes: &DeferredWrites, index: usize, round: u32, peer: u32) -> Vec<u32> {
        let worker = WorkerId {
            generation: 0,
            index,
        };
        let hop = SentHop {
            group_start: 0,
            position: RoundPosition { epoch: 0, round },
            hop: 0,
        };
        let mut peers = vec![NodeId(peer)];
        let deadline = writes.add_hop(worker, hop, &mut peers, Instant::ZERO);
        assert_eq!(deadline.is_some(), peers.is_empty());
        peers.iter().map(|peer| peer.0).collect()
    }

    #[test]
    fn last_worker_of_a_hop_writes_and_a_stalled_one_delays_one_hop() {
        let writes = DeferredWrites::default();
        (0..3).for_each(|index| assert_eq!(add_round(&writes, index, 0, 7), [7]));
        assert!(add_round(&writes, 2, 1, 7).is_empty());
        assert!(add_round(&writes, 0, 1, 8).is_empty());
        assert_eq!(add_round(&writes, 1, 1, 7), [7, 8]);

        (0..2).for_each(|index| assert!(add_round(&writes, index, 2, 7).is_empty()));
        let mut peers = Vec::new();
        writes.take_due_peers(&mut peers, Instant::ZERO);
        assert_eq!(peers, []);
        writes.take_due_peers(&mut peers, Instant::ZERO + MAX_DELAY);
        assert_eq!(peers, [NodeId(7)]);

        assert!(add_round(&writes, 0, 3, 7).is_empty());
        assert_eq!(add_round(&writes, 1, 3, 7), [7]);
    }
}
