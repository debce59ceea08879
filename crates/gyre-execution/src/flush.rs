//! When a worker stops computing, and when its queued batches leave.

use std::time::Duration;

use gyre_dataflow::{Epoch, SortedMap};
use gyre_protocol::execution::SentHop;
use gyre_protocol::{Instant, ServiceContext};

/// The time after which a poll stops running operators, so that its replies leave.
const MAX_RUN_TIME: Duration = Duration::from_millis(3);

/// The longest computation for which the oldest epoch's batches wait for those of younger epochs.
///
/// A younger epoch that misses the write on any one worker loses a whole round on all of them.
const MAX_FLUSH_DELAY: Duration = Duration::from_millis(100);

/// The limit of a poll if all nodes share a machine. Packets cost little there, so it pays to let
/// neighbors start on one epoch while this worker computes the next.
const MAX_LOOPBACK_RUN_TIME: Duration = Duration::from_micros(200);

/// The limit of a poll if each epoch has its own writes. Epochs with less work than that share them.
const MAX_PIPELINED_RUN_TIME: Duration = Duration::from_micros(500);

/// When the queued batches for a worker on another node leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlushPolicy {
    /// At once.
    Always,
    /// As soon as one of them belongs to this epoch or an earlier one. With the oldest epoch in
    /// flight, all epochs share one write per neighbor and hop.
    WithEpoch(Epoch),
    /// Later, because the worker is still computing batches for the same write.
    Postponed,
}

impl FlushPolicy {
    /// Returns whether a queue that starts with a batch of `oldest_queued_epoch` leaves now.
    pub fn is_due(self, oldest_queued_epoch: Epoch) -> bool {
        match self {
            Self::Always => true,
            Self::WithEpoch(epoch) => oldest_queued_epoch <= epoch,
            Self::Postponed => false,
        }
    }
}

/// Chooses the [`FlushPolicy`] after each poll of one instance.
#[derive(Default)]
pub struct FlushScheduler {
    /// The time after which a poll is interrupted.
    max_run_time: Duration,
    /// Whether all workers of the group are on this node, so that a hop needs no packet.
    is_group_local: bool,
    /// The time of the polls since the last one that sent anything.
    unsent_run_time: Duration,
    max_delay: Duration,
    is_shared: bool,
    /// The start of the computation for which the flush is postponed.
    postponed_since: Option<Instant>,
    /// The last epoch whose batches start a write under the last policy.
    last_written_epoch: Epoch,
    /// The last hop of each epoch, until [`Self::take_sent_hops`] returns it.
    new_hops: SortedMap<Epoch, SentHop>,
}

impl FlushScheduler {
    /// Adapts to a node whose `worker_count` workers share their rounds with `peer_count` other nodes.
    pub fn set_peer_count(
        &mut self,
        context: &ServiceContext,
        peer_count: usize,
        worker_count: usize,
    ) {
        let is_on_one_machine = context.cluster.is_on_one_machine();
        // On one machine there is no transfer time for the computation to overlap with.
        self.is_group_local = peer_count == 0 && !is_on_one_machine;
        self.is_shared = context.settings.shared_tick
            && (is_on_one_machine
                || peer_count
                    > context
                        .settings
                        .max_pipelined_peers
                        .saturating_mul(worker_count));
        (self.max_run_time, self.max_delay) = match (is_on_one_machine, self.is_shared) {
            (true, _) => (MAX_LOOPBACK_RUN_TIME, Duration::ZERO),
            (false, true) => (MAX_RUN_TIME, MAX_FLUSH_DELAY),
            (false, false) => (MAX_PIPELINED_RUN_TIME, Duration::ZERO),
        };
    }

    /// Returns whether a poll ends after `run_time`, given whether it `has_output` to send.
    ///
    /// Unless epochs share their writes, the batches of one must not wait for an operator run of another.
    pub fn is_poll_finished(&self, run_time: Duration, has_output: bool) -> bool {
        let is_output_due =
            self.is_group_local || self.unsent_run_time + run_time >= self.max_run_time;
        run_time >= self.max_run_time || has_output && !self.is_shared && is_output_due
    }

    /// Records that a poll has taken `run_time`, and whether it `has_output`.
    pub fn record_poll(&mut self, run_time: Duration, has_output: bool) {
        self.unsent_run_time = (self.unsent_run_time + run_time) * u32::from(!has_output);
    }

    /// Records that the worker has queued a batch of `hop`.
    pub fn record_hop(&mut self, hop: SentHop) {
        self.new_hops.insert(hop.position.epoch, hop);
    }

    /// Forgets `epoch`.
    pub fn retire_epoch(&mut self, epoch: Epoch) {
        self.new_hops.remove(&epoch);
    }

    /// Appends the recorded hops that have started a write under the last policy to `hops`.
    pub fn take_sent_hops(&mut self, hops: &mut Vec<SentHop>) {
        if !self.is_postponed() {
            hops.extend(
                self.new_hops
                    .drain(..=self.last_written_epoch)
                    .map(|(_, hop)| hop),
            );
        }
    }

    /// Returns whether the last flush was postponed.
    pub fn is_postponed(&self) -> bool {
        self.postponed_since.is_some()
    }

    /// Returns the policy after a poll from `start_time` to `end_time`.
    pub fn choose_policy(
        &mut self,
        start_time: Instant,
        end_time: Instant,
        is_interrupted: bool,
        oldest_epoch: Epoch,
    ) -> FlushPolicy {
        self.last_written_epoch = if self.is_shared {
            oldest_epoch
        } else {
            Epoch::MAX
        };
        let busy_since = self.postponed_since.take().unwrap_or(start_time);
        if !self.is_shared {
            FlushPolicy::Always
        } else if is_interrupted && end_time - busy_since < self.max_delay {
            self.postponed_since = Some(busy_since);
            FlushPolicy::Postponed
        } else {
            FlushPolicy::WithEpoch(oldest_epoch)
        }
    }
}

#[cfg(test)]
mod tests {
    use gyre_protocol::execution::RoundPosition;

    use super::*;

    #[test]
    fn batches_of_a_long_run_leave_before_the_next_run() {
        let mut scheduler = FlushScheduler {
            max_run_time: MAX_PIPELINED_RUN_TIME,
            ..FlushScheduler::default()
        };
        assert!(!scheduler.is_poll_finished(Duration::ZERO, true));
        scheduler.record_poll(MAX_PIPELINED_RUN_TIME, false);
        assert!(!scheduler.is_poll_finished(Duration::ZERO, false));
        assert!(scheduler.is_poll_finished(Duration::ZERO, true));
        scheduler.record_poll(Duration::ZERO, true);
        assert!(!scheduler.is_poll_finished(Duration::ZERO, true));
        scheduler.is_group_local = true;
        assert!(scheduler.is_poll_finished(Duration::ZERO, true));
    }

    #[test]
    fn workers_of_a_node_share_the_write_of_each_epoch_that_starts_one() {
        for (is_shared, expected_epochs) in [(false, &[7, 8][..]), (true, &[7])] {
            let mut scheduler = FlushScheduler {
                is_shared,
                ..FlushScheduler::default()
            };
            for epoch in [7, 8] {
                scheduler.record_hop(SentHop {
                    group_start: 0,
                    position: RoundPosition { epoch, round: 3 },
                    hop: 0,
                });
            }
            scheduler.choose_policy(Instant::ZERO, Instant::ZERO, false, 7);
            let mut hops = Vec::new();
            scheduler.take_sent_hops(&mut hops);
            let epochs = Vec::from_iter(hops.iter().map(|hop| hop.position.epoch));
            assert_eq!(epochs, expected_epochs);
        }
    }

    #[test]
    fn interrupted_polls_postpone_the_flush_up_to_the_limit() {
        let mut scheduler = FlushScheduler {
            max_run_time: MAX_RUN_TIME,
            max_delay: MAX_FLUSH_DELAY,
            is_shared: true,
            ..FlushScheduler::default()
        };
        let mut choose_policy = |start_ms, end_ms, is_interrupted| {
            let [start_time, end_time] =
                [start_ms, end_ms].map(|time| Instant::ZERO + Duration::from_millis(time));
            scheduler.choose_policy(start_time, end_time, is_interrupted, 7)
        };
        assert_eq!(choose_policy(0, 60, true), FlushPolicy::Postponed);
        assert_eq!(choose_policy(60, 120, true), FlushPolicy::WithEpoch(7));
        assert_eq!(choose_policy(120, 130, true), FlushPolicy::Postponed);
        assert_eq!(choose_policy(130, 131, false), FlushPolicy::WithEpoch(7));
    }
}
