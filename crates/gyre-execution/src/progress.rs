//! How far an instance's oldest epoch has come, and what it waits for.

use std::time::Duration;

use gyre_dataflow::{Batch, Epoch, EpochProgress, SortedMap, Waiting, Worker};
use gyre_protocol::Instant;
use gyre_protocol::control::{WaitCause, WorkerWait};
use gyre_protocol::execution::RoundPosition;

/// The time in one round after which the oldest epoch counts as stalled.
const STALL_TIME: Duration = Duration::from_millis(200);

/// The bounds of the wait for a sender's preferred instance before the other one sends too.
const MIN_SUBSTITUTION_DELAY: Duration = Duration::from_millis(60);
const MAX_SUBSTITUTION_DELAY: Duration = Duration::from_secs(30);

/// The least wait for senders on the same node. They are rarely gone while it runs, and their
/// substitutes would put batches on the network that no layout has planned for.
const LOCAL_SUBSTITUTION_DELAY: Duration = Duration::from_millis(500);

/// The number of recent rounds that the mean duration of a round represents.
const SMOOTHED_ROUND_COUNT: u32 = 16;

/// The substitution delay is at least this many mean rounds, so that an overload does not double the bytes.
const SUBSTITUTION_ROUND_COUNT: u32 = 4;

/// The time after which the status names the loop of an epoch that is still advancing.
const MIN_REPORTED_LOOP_TIME: Duration = Duration::from_secs(2);

/// Follows the position of the oldest epoch in flight.
pub struct ProgressMonitor {
    /// The last round in which each epoch in flight has sent a batch.
    rounds: SortedMap<Epoch, u32>,
    position: RoundPosition,
    position_reached_at: Instant,
    /// Whether the oldest epoch has sent one since the last update, which is progress without a round.
    has_sent_link_batch: bool,
    /// Whether the oldest epoch has sent a hop since the last update.
    has_sent_hop: bool,
    /// When the position last changed, or the oldest epoch last sent a batch or received part of a large one.
    last_transfer_at: Instant,
    mean_round_time: Duration,
    /// When the oldest epoch in flight became the oldest.
    epoch_started_at: Instant,
}

impl ProgressMonitor {
    /// Creates the monitor of an instance that starts with `first_epoch`.
    pub fn new(first_epoch: Epoch, now: Instant) -> Self {
        Self {
            rounds: SortedMap::default(),
            has_sent_hop: false,
            mean_round_time: Duration::ZERO,
            position: RoundPosition::start_of(first_epoch),
            position_reached_at: now,
            has_sent_link_batch: false,
            last_transfer_at: now,
            epoch_started_at: now,
        }
    }

    /// Returns the position before which `worker` needs no batch of `sender`.
    pub fn get_position_for(&self, sender: usize, worker: &Worker) -> RoundPosition {
        match worker.group().workers().contains(&sender) {
            true => self.position,
            false => RoundPosition {
                epoch: worker.oldest_unretired_epoch(),
                round: worker.get_link_position(sender),
            },
        }
    }

    /// Returns the rounds of `worker` in the epochs after the oldest, if it shares them with `sender`.
    pub fn list_later_positions(&self, sender: usize, worker: &Worker) -> Vec<RoundPosition> {
        (self.rounds.range(self.position.epoch + 1..))
            .filter(|_| worker.group().workers().contains(&sender))
            .map(|&(epoch, round)| RoundPosition { epoch, round })
            .collect()
    }

    /// Returns whether `worker` has yet to pass the batch of `sender` at `position`.
    pub fn is_timely(&self, sender: usize, position: RoundPosition, worker: &Worker) -> bool {
        let is_passed =
            |&round: &u32| position.round < round && worker.group().workers().contains(&sender);
        position >= self.get_position_for(sender, worker)
            && !self.rounds.get(&position.epoch).is_some_and(is_passed)
    }

    /// Returns the position of the oldest epoch at the last update.
    pub fn position(&self) -> RoundPosition {
        self.position
    }

    /// Records that the worker has sent a batch at `position`.
    pub fn record_batch(&mut self, position: RoundPosition, hop: usize) {
        if hop == Batch::LINK_HOP {
            self.has_sent_link_batch |= position.epoch == self.position.epoch;
        } else {
            self.has_sent_hop |= position.epoch == self.position.epoch;
            self.rounds.insert(position.epoch, position.round);
        }
    }

    /// Records that part of a large transfer of `epoch` has arrived at `now`.
    pub fn record_transfer(&mut self, epoch: Epoch, now: Instant) {
        if epoch == self.position.epoch {
            self.last_transfer_at = now;
        }
    }

    /// Forgets `epoch`.
    pub fn retire_epoch(&mut self, epoch: Epoch) {
        self.rounds.remove(&epoch);
    }

    /// Records and returns the position of `worker` at `now`.
    pub fn update_position(&mut self, worker: &Worker, now: Instant) -> RoundPosition {
        let epoch = worker.oldest_unretired_epoch();
        let position = RoundPosition {
            epoch,
            round: self.rounds.get(&epoch).copied().unwrap_or(0),
        };
        let has_sent_hop = std::mem::take(&mut self.has_sent_hop);
        if epoch != self.position.epoch
            || worker.next_input_epoch() == epoch
            || has_sent_hop && position.round == 0
        {
            self.epoch_started_at = now;
        } else if has_sent_hop {
            let total_time =
                self.mean_round_time * (SMOOTHED_ROUND_COUNT - 1) + (now - self.last_transfer_at);
            self.mean_round_time = total_time / SMOOTHED_ROUND_COUNT;
        }
        if has_sent_hop {
            self.last_transfer_at = now;
        }
        if std::mem::take(&mut self.has_sent_link_batch) || position != self.position {
            (self.position, self.position_reached_at) = (position, now);
            self.last_transfer_at = now;
        }
        position
    }

    /// Returns whether the position has not changed for [`STALL_TIME`].
    pub fn is_stalled(&self, now: Instant) -> bool {
        now - self.position_reached_at >= STALL_TIME
    }

    /// Returns when the other instances should send too, if the oldest epoch keeps waiting at `hop`.
    ///
    /// That doubles the bytes, and a bulk epoch has long ordinary waits. The delay therefore grows
    /// with the time for which the epoch ran before it.
    pub fn get_substitution_time(&self, hop: usize, are_senders_local: bool) -> Instant {
        let running_time = self.last_transfer_at - self.epoch_started_at;
        let min_delay = match hop {
            _ if are_senders_local => LOCAL_SUBSTITUTION_DELAY,
            Batch::LINK_HOP => STALL_TIME,
            _ => MIN_SUBSTITUTION_DELAY,
        };
        let delay = (running_time.saturating_sub(STALL_TIME))
            .max(self.mean_round_time * SUBSTITUTION_ROUND_COUNT);
        self.last_transfer_at + delay.clamp(min_delay, MAX_SUBSTITUTION_DELAY)
    }

    /// Describes what `worker`, which has `worker_index`, waits for.
    pub fn describe_wait(&self, worker: &Worker, worker_index: usize, now: Instant) -> WorkerWait {
        let progress = worker.progress().into_iter().next();
        let cause = match progress.as_ref().map(|progress| &progress.waiting) {
            None if worker.group().is_base() => WaitCause::Input,
            // The base group knows whether an epoch is due.
            None => WaitCause::Neighbors(Vec::new()),
            Some(Waiting::Batches { senders, .. }) => WaitCause::Neighbors(senders.clone()),
            Some(Waiting::Nothing | Waiting::EarlierEpoch(_)) => WaitCause::Computation,
        };
        let explanation = progress
            .as_ref()
            .and_then(|progress| progress.explanation.clone());
        // All workers are in the same loop, so one of them reports it.
        let loop_time = now - self.epoch_started_at;
        if worker_index == 0
            && loop_time >= MIN_REPORTED_LOOP_TIME
            && !self.is_stalled(now)
            && let Some(element) = progress.as_ref().and_then(EpochProgress::find_loop)
        {
            // `explanation` belongs to the epoch, so it may concern another loop.
            let suffix =
                explanation.map_or(String::new(), |it| format!(" (also in this epoch: {it})"));
            let explanation = format!("loop {} has not converged yet{suffix}", element.loop_name);
            return WorkerWait {
                epoch: self.position.epoch,
                iteration: Some(element.iteration.counter()),
                operator: Some(element.operator.clone()),
                explanation: Some(explanation),
                has_unsaved_checkpoints: false,
                cause: WaitCause::Loop,
                duration: loop_time,
            };
        }
        let element = progress.and_then(|progress| progress.frontier.into_iter().next());
        WorkerWait {
            epoch: self.position.epoch,
            iteration: element
                .as_ref()
                .and_then(|e| e.iteration.counters().last().copied()),
            operator: element.map(|element| element.operator),
            explanation,
            has_unsaved_checkpoints: false,
            cause,
            duration: now - self.position_reached_at,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn substitution_delay_grows_with_the_running_time_of_the_oldest_epoch() {
        let get_time = |milliseconds| Instant::ZERO + Duration::from_millis(milliseconds);
        for (epoch, arrival_ms, expected_ms) in [
            (7, 250, 310),
            (7, 4_000, 7_800),
            (7, 100_000, 130_000),
            (8, 50, 60),
        ] {
            let mut monitor = ProgressMonitor::new(7, get_time(0));
            monitor.record_transfer(epoch, get_time(arrival_ms));
            assert_eq!(
                monitor.get_substitution_time(0, false),
                get_time(expected_ms)
            );
        }
    }
}
