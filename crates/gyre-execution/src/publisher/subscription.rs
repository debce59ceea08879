//! What one subscriber needs, and its credit.

use gyre_dataflow::{Epoch, SortedMap};
use gyre_protocol::NodeId;
use gyre_protocol::execution::RoundPosition;

/// The bytes that a batch counts as in addition to its payload.
const BATCH_OVERHEAD: usize = 64;

/// The credit of the subscriber's oldest epoch, however small or full the window is. With two rounds per
/// round trip, a subscriber that trails would compute small epochs no faster than they are sealed.
const OLDEST_EPOCH_CREDIT_BYTES: u64 = 4 << 10;

/// The least size of the window, per epoch in flight. It holds two rounds of small batches. With less,
/// the epochs of a backlog could not overlap, and each would cost the latency of all its rounds.
pub(super) const MIN_WINDOW_BYTES_PER_EPOCH: u64 = 4 * BATCH_OVERHEAD as u64;

/// The least number of sent batches between two passes over the outstanding ones, while credit is ample.
const MIN_RELEASE_INTERVAL: usize = 32;

/// How far a subscriber has come, with the batches of any instance.
struct SubscriberProgress {
    /// That of its oldest epoch.
    position: RoundPosition,
    /// By epoch, the first round that it may still need.
    rounds: SortedMap<Epoch, u32>,
}

impl SubscriberProgress {
    fn is_round_consumed(&self, position: RoundPosition) -> bool {
        Some(&position.round) < self.rounds.get(&position.epoch)
    }

    fn is_needed(&self, position: RoundPosition) -> bool {
        position >= self.position && !self.is_round_consumed(position)
    }
}

pub(super) struct Subscription {
    pub node: NodeId,
    pub session: u64,
    pub has_requested_credit: bool,
    progress: SubscriberProgress,
    /// Whether `progress` has changed since [`Self::release_credit`] last examined it.
    has_advanced: bool,
    unsent: SortedMap<RoundPosition, ()>,
    /// The size of each sent batch that was not known to be consumed at that time.
    outstanding: Vec<(RoundPosition, u64)>,
    outstanding_byte_count: u64,
    /// The length of `outstanding` at which it is examined again.
    release_length: usize,
    window_bytes: u64,
}

impl Subscription {
    pub fn new(node: NodeId, session: u64, position: RoundPosition, window_bytes: u64) -> Self {
        Self {
            node,
            session,
            has_requested_credit: false,
            progress: SubscriberProgress {
                position,
                rounds: SortedMap::default(),
            },
            has_advanced: false,
            unsent: SortedMap::default(),
            outstanding: Vec::new(),
            outstanding_byte_count: 0,
            release_length: MIN_RELEASE_INTERVAL,
            window_bytes,
        }
    }

    /// Returns the position before which the subscriber needs no batch.
    pub fn position(&self) -> RoundPosition {
        self.progress.position
    }

    pub fn is_round_consumed(&self, position: RoundPosition) -> bool {
        self.progress.is_round_consumed(position)
    }

    pub fn get_first_unsent(&self) -> Option<RoundPosition> {
        self.unsent.keys().next().copied()
    }

    pub fn queue_batch(&mut self, position: RoundPosition) {
        self.unsent.insert(position, ());
    }

    pub fn advance_position(&mut self, position: RoundPosition) {
        let position = self.progress.position.max(position);
        self.unsent.drain(..position).for_each(drop);
        self.progress.rounds.drain(..position.epoch).for_each(drop);
        (self.progress.position, self.has_advanced) = (position, true);
    }

    /// Records that the subscriber has consumed the rounds of `position.epoch` before `position`.
    pub fn acknowledge_rounds(&mut self, position: RoundPosition) {
        let round = (self.progress.rounds).get_or_insert_with(position.epoch, || 0);
        (*round, self.has_advanced) = (position.round.max(*round), true);
    }

    /// Removes and returns the oldest needed batch, if the subscriber has credit for it.
    ///
    /// The next two rounds of the subscriber's oldest epoch always have credit. That epoch waits
    /// for no other, so a window that is full of later epochs cannot cause a deadlock.
    pub fn take_next_batch(&mut self) -> Option<RoundPosition> {
        self.release_credit();
        let reserved = RoundPosition {
            round: self.progress.position.round.saturating_add(1),
            ..self.progress.position
        };
        loop {
            let position = self.get_first_unsent()?;
            let is_needed = self.progress.is_needed(position);
            if is_needed && position > reserved && !self.has_credit(position.epoch) {
                return None;
            }
            self.unsent.pop_first();
            if is_needed {
                return Some(position);
            }
        }
    }

    fn has_credit(&self, epoch: Epoch) -> bool {
        let count_epoch_bytes = || -> u64 {
            let batches = self
                .outstanding
                .iter()
                .filter(|batch| batch.0.epoch == epoch);
            batches.map(|&(_, size)| size).sum()
        };
        self.outstanding_byte_count < self.window_bytes
            || epoch == self.progress.position.epoch
                && count_epoch_bytes() < OLDEST_EPOCH_CREDIT_BYTES
    }

    /// Records that the batch at `position`, with a payload of `length`, is sent.
    pub fn charge_credit(&mut self, position: RoundPosition, length: usize) {
        let size = (length + BATCH_OVERHEAD) as u64;
        self.outstanding.push((position, size));
        self.outstanding_byte_count += size;
    }

    /// Returns whether the next message must ask for the subscriber's position.
    pub fn take_credit_request(&mut self) -> bool {
        self.is_credit_low() && !std::mem::replace(&mut self.has_requested_credit, true)
    }

    fn is_credit_low(&self) -> bool {
        self.outstanding_byte_count >= self.window_bytes / 2
    }

    /// Releases the credit of the consumed batches, if it is needed or many have accumulated.
    fn release_credit(&mut self) {
        if (self.is_credit_low() || self.outstanding.len() >= self.release_length)
            && std::mem::take(&mut self.has_advanced)
        {
            (self.outstanding).retain(|&(position, _)| self.progress.is_needed(position));
            self.outstanding_byte_count = self.outstanding.iter().map(|&(_, size)| size).sum();
            self.release_length = 2 * self.outstanding.len() + MIN_RELEASE_INTERVAL;
        }
    }
}
