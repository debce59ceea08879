//! Limits the rate at which a node copies logs to new members, and at which it receives them.
//!
//! Raft reads the next entries only when earlier ones are acknowledged. Delaying the appends therefore
//! also limits the reads, and leaves the thread and the link to the voters. A leader keeps to its
//! share of the node's [`CopyBudget`] over all of its learners, and to the rate that each learner states.
//!
//! New entries come on top of the rate. Otherwise a log that grows faster would never be copied.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use raft::eraftpb;

use super::replica::Replica;
use super::{GroupMessage, Groups, StateMachine};
use crate::{CopyBudget, CopyDirection, CopyStream, GroupId, NodeId};

/// The rate for a learner that has stated none yet.
const INITIAL_BYTES_PER_SECOND: u64 = 20 << 20;

/// The rate is divided by this after a tick in which a group that the node leads was late to commit.
const LATE_COMMIT_DIVISOR: u64 = 4;

/// A late poll is made up for by at most this time's worth of bytes.
const MAX_BURST_DURATION: Duration = Duration::from_millis(50);

/// The entries of one paced append, unless it has a single one. A round's packet that follows it on a link of
/// 100 MB/s waits for 1.3 ms, and each append costs the learner a sync.
const MAX_PACED_BYTES: usize = 128 << 10;

/// The most credit for new entries that stays unspent. It covers several of the largest commands.
const MAX_CREDIT_BYTES: u64 = 64 << 20;

/// The bytes that cost about as much processor time as one more entry.
const ENTRY_OVERHEAD_BYTES: u64 = 64;

/// Returns the cost in bytes of the entry with `data`.
fn get_cost(data: &[u8]) -> u64 {
    data.len() as u64 + ENTRY_OVERHEAD_BYTES
}

/// Divides `append` into appends of about [`MAX_PACED_BYTES`], which are paced separately.
pub(super) fn split_append(mut append: eraftpb::Message) -> Vec<eraftpb::Message> {
    let entries = append.take_entries();
    let (mut parts, mut byte_count) = (Vec::new(), 0);
    let mut part = append.clone();
    for entry in entries {
        if byte_count > 0 && byte_count + entry.data.len() > MAX_PACED_BYTES {
            parts.push(std::mem::replace(&mut part, append.clone()));
            byte_count = 0;
        }
        byte_count += entry.data.len();
        (append.index, append.log_term) = (entry.index, entry.term);
        part.entries.push(entry);
    }
    parts.push(part);
    parts
}

/// The position and the cost of an append.
#[derive(Clone, Copy)]
pub(super) struct AppendExtent {
    previous_index: u64,
    cost_bytes: u64,
}

impl AppendExtent {
    pub fn new(append: &eraftpb::Message) -> Self {
        Self {
            previous_index: append.index,
            cost_bytes: append.entries.iter().map(|it| get_cost(&it.data)).sum(),
        }
    }
}

/// The schedule of appends at one rate.
#[derive(Default)]
pub(super) struct CopyRate {
    /// The rate, or 0 if it is not known yet.
    pub bytes_per_second: u64,
    next_send_at: Duration,
    /// The part of the time since `next_send_at` that new entries have earned. It does not expire.
    credit: Duration,
}

impl CopyRate {
    fn get_duration(&self, cost_bytes: u64) -> Duration {
        let rate =
            NonZero::new(self.bytes_per_second).map_or(INITIAL_BYTES_PER_SECOND, NonZero::get);
        Duration::from_secs_f64(cost_bytes as f64 / rate as f64)
    }

    fn credit_bytes(&mut self, cost_bytes: u64) {
        let duration = self.get_duration(cost_bytes);
        self.next_send_at = self.next_send_at.saturating_sub(duration);
        self.credit = (self.credit + duration).min(self.get_duration(MAX_CREDIT_BYTES));
    }

    fn charge_bytes(&mut self, now: Duration, cost_bytes: u64) {
        let earliest_time = now.saturating_sub(MAX_BURST_DURATION + self.credit);
        self.next_send_at = self.next_send_at.max(earliest_time) + self.get_duration(cost_bytes);
        self.credit = self.credit.min(now.saturating_sub(self.next_send_at));
    }
}

/// The appends to one learner that wait for their turn.
#[derive(Default)]
pub(super) struct PacedAppends {
    appends: VecDeque<(GroupMessage, AppendExtent)>,
    pub rate: CopyRate,
}

impl PacedAppends {
    /// Queues `append` instead of those that it supersedes. Raft takes a waiting append for a lost
    /// one and repeats it, so duplicates could otherwise use up the rate.
    pub fn push_append(&mut self, append: GroupMessage, extent: AppendExtent) {
        (self.appends).retain(|(_, queued)| queued.previous_index < extent.previous_index);
        self.appends.push_back((append, extent));
    }

    pub fn is_empty(&self) -> bool {
        self.appends.is_empty()
    }

    pub fn into_appends(self) -> impl Iterator<Item = GroupMessage> {
        self.appends.into_iter().map(|(append, _)| append)
    }
}

impl<S: StateMachine> Groups<S> {
    /// Makes the copies of these groups the `stream` of `budget`, instead of a budget of their own.
    pub fn share_copy_budget(&mut self, budget: Arc<CopyBudget>, stream: CopyStream) {
        self.copy_budget = (budget, stream);
    }

    /// Sets the rate of this node as a sender, and the rate that it asks of each leader.
    pub(super) fn update_copy_rates(&mut self, now: Duration) {
        let replicas = self.replicas.values();
        let divisor = match replicas.clone().any(|replica| replica.is_commit_late()) {
            true => LATE_COMMIT_DIVISOR,
            false => 1,
        };
        let node = self.shared.node;
        let (budget, stream) = &self.copy_budget;
        let claim_rate = |direction| budget.claim_rate(now, direction, *stream).div_ceil(divisor);
        let mut queues = replicas.clone().flat_map(Replica::iterate_paced_appends);
        if queues.any(|(_, queue)| !queue.is_empty()) {
            self.copy_rate.bytes_per_second = claim_rate(CopyDirection::Send);
        }
        let learners = replicas.filter(|replica| !replica.membership().voters.contains(&node));
        self.shared.copy_bytes_per_second = match learners.count() as u64 {
            0 => 0,
            learner_count => claim_rate(CopyDirection::Receive).div_ceil(learner_count),
        };
    }

    /// Raises the rates by `command`, which `group` is about to append, for each of its learners.
    pub(super) fn credit_proposal(&mut self, group: GroupId, command: &[u8]) {
        let replica = self.replicas.get_mut(&group).into_iter();
        for queue in replica.flat_map(|replica| replica.iterate_paced_appends_mut()) {
            queue.rate.credit_bytes(get_cost(command));
            self.copy_rate.credit_bytes(get_cost(command));
        }
    }

    /// Returns when the next paced append may leave, and its group and learner.
    pub(super) fn find_next_paced_append(&self) -> Option<(Duration, GroupId, NodeId)> {
        let queues = self.replicas.iter().flat_map(|(&group, replica)| {
            (replica.iterate_paced_appends())
                .filter(|(_, queue)| !queue.appends.is_empty())
                .map(move |(&node, queue)| (queue.rate.next_send_at, group, node))
        });
        let (send_at, group, node) = queues.min()?;
        Some((send_at.max(self.copy_rate.next_send_at), group, node))
    }

    /// Sends the appends to learners that are due.
    pub(super) fn send_paced_appends(&mut self, now: Duration) {
        while let Some((send_at, group, node)) = self.find_next_paced_append()
            && send_at <= now
            && let Some(replica) = self.replicas.get_mut(&group)
            && let Some(queue) = replica.get_paced_appends(node)
            && let Some((append, AppendExtent { cost_bytes, .. })) = queue.appends.pop_front()
        {
            queue.rate.charge_bytes(now, cost_bytes);
            self.copy_rate.charge_bytes(now, cost_bytes);
            self.shared.messages.push((node, append));
        }
    }
}
