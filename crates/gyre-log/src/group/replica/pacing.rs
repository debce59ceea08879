//! Limits the rate at which a leader copies its log to a new member.
//!
//! Raft reads the next entries only when earlier ones are acknowledged. Delaying the appends therefore
//! also limits the reads, and leaves the thread and the link to the voters.

use std::collections::VecDeque;

use raft::eraftpb;

use crate::group::GroupMessage;

/// The rate for one learner. It is about a quarter of what one core can send.
pub(in crate::group) const COPY_BYTES_PER_SECOND: u64 = 20 << 20;

/// The bytes that cost about as much processor time as one more entry.
const ENTRY_OVERHEAD_BYTES: u64 = 64;

/// The appends to one learner that wait for their turn.
#[derive(Default)]
pub(super) struct PacedAppends {
    appends: VecDeque<(GroupMessage, u64)>,
    /// The bytes that have been sent and not yet been covered by a tick.
    sent_bytes: u64,
}

/// Returns the cost of `append` in bytes.
pub(super) fn estimate_cost(append: &eraftpb::Message) -> u64 {
    let entries = append.entries.iter();
    (entries.map(|entry| entry.data.len() as u64 + ENTRY_OVERHEAD_BYTES)).sum()
}

impl PacedAppends {
    pub fn push_append(&mut self, append: GroupMessage, cost_bytes: u64) {
        self.appends.push_back((append, cost_bytes));
    }

    pub fn advance_tick(&mut self, bytes_per_tick: u64) {
        self.sent_bytes = self.sent_bytes.saturating_sub(bytes_per_tick);
    }

    /// Removes the oldest append, unless `bytes_per_tick` are used up.
    pub fn pop_append(&mut self, bytes_per_tick: u64) -> Option<GroupMessage> {
        let has_budget = self.sent_bytes < bytes_per_tick;
        let (append, cost_bytes) = self.appends.pop_front_if(|_| has_budget)?;
        self.sent_bytes += cost_bytes;
        Some(append)
    }
}
