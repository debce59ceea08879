//! The socket writes that a node's workers share.
//!
//! The workers of a group send the same hops, and no receiver can finish a hop without the batches
//! of all of them. The last one therefore writes for all, once per peer. See `journal/machine-exchange.md`.

use std::time::Duration;

use gyre_dataflow::{Epoch, MAX_EPOCHS_IN_FLIGHT, SortedMap};
use gyre_protocol::execution::SentHop;
use gyre_protocol::{Instant, NodeId, WorkerId};
use parking_lot::Mutex;

/// The longest time for which a worker delays the batches of the others.
const MAX_DELAY: Duration = Duration::from_millis(10);

#[derive(Default)]
struct State {
    /// In the order in which they were first added.
    peers: Vec<NodeId>,
    deadline: Option<Instant>,
    /// The last hop of each worker in each recent epoch.
    hops: SortedMap<WorkerId, SortedMap<Epoch, SentHop>>,
}

impl State {
    /// Records `hop` of `worker`, and returns whether a worker that has kept pace so far has yet to send it.
    fn record_hop(&mut self, worker: WorkerId, hop: SentHop) -> bool {
        let epoch = hop.position.epoch;
        let own_hops = self.hops.get_or_insert_with(worker, SortedMap::default);
        let previous_hop = own_hops.insert(epoch, hop);
        if own_hops.len() > MAX_EPOCHS_IN_FLIGHT {
            own_hops.pop_first();
        }
        let is_awaited = |hops: &SortedMap<Epoch, SentHop>| match (previous_hop, hops.get(&epoch)) {
            (Some(previous_hop), Some(other_hop)) => (previous_hop..hop).contains(other_hop),
            (None, None) => (hops.get(&epoch.wrapping_sub(1)))
                .is_some_and(|other_hop| other_hop.group_start == hop.group_start),
            _ => false,
        };
        (self.hops.range(..))
            .any(|(other, hops)| other.generation == worker.generation && is_awaited(hops))
    }
}

/// The peers whose links hold records that no thread has tried to write yet.
#[derive(Default)]
pub struct DeferredWrites(Mutex<State>);

impl DeferredWrites {
    /// Records that `worker` has queued `hops` for `peers`, and replaces those with the peers to which
    /// the caller must write. Returns when it must call [`Self::take_due_peers`].
    pub fn add_hops(
        &self,
        worker: WorkerId,
        hops: &[SentHop],
        peers: &mut Vec<NodeId>,
        now: Instant,
    ) -> Option<Instant> {
        let state = &mut *self.0.lock();
        let mut can_wait = true;
        for &hop in hops {
            can_wait &= state.record_hop(worker, hop);
        }
        for peer in peers.drain(..) {
            if !state.peers.contains(&peer) {
                state.peers.push(peer);
            }
        }
        if can_wait && !state.peers.is_empty() {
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
        state.hops.remove(&worker);
        state.deadline = None;
        std::mem::take(&mut state.peers)
    }
}

#[cfg(test)]
mod tests {
    use gyre_protocol::execution::RoundPosition;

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
        let deadline = writes.add_hops(worker, &[hop], &mut peers, Instant::ZERO);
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
