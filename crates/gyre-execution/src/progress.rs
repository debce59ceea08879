//! How far an instance's oldest epoch has come, and what it waits for.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_dataflow::{Batch, Epoch, EpochProgress, Waiting, Worker};
use gyre_service::Instant;
use gyre_service::control::{WaitCause, WorkerWait};
use gyre_service::execution::RoundPosition;

/// The time in one round after which the oldest epoch counts as stalled.
const STALL_TIME: Duration = Duration::from_millis(200);

/// The longest wait for a sender's preferred instance before the other one sends large batches too.
const MAX_SUBSTITUTION_DELAY: Duration = Duration::from_secs(30);

/// The time after which the status names the loop of an epoch that is still advancing.
const MIN_REPORTED_LOOP_TIME: Duration = Duration::from_secs(2);

/// Follows the position of the oldest epoch in flight.
pub struct ProgressMonitor {
    /// The last round in which each epoch in flight has sent a batch.
    rounds: BTreeMap<Epoch, u32>,
    position: RoundPosition,
    position_reached_at: Instant,
    /// Whether the oldest epoch has sent one since the last update, which is progress without a round.
    has_sent_link_batch: bool,
    /// When the position last changed, or the oldest epoch last sent a link batch or received a large one.
    last_transfer_at: Instant,
    /// When the oldest epoch in flight became the oldest.
    epoch_started_at: Instant,
}

impl ProgressMonitor {
    /// Creates the monitor of an instance that starts with `first_epoch`.
    pub fn new(first_epoch: Epoch, now: Instant) -> Self {
        Self {
            rounds: BTreeMap::new(),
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

    /// Records that the worker has sent a batch at `position`.
    pub fn record_batch(&mut self, position: RoundPosition, hop: usize) {
        if hop == Batch::LINK_HOP {
            self.has_sent_link_batch |= position.epoch == self.position.epoch;
        } else {
            self.rounds.insert(position.epoch, position.round);
        }
    }

    /// Records that a large batch of `epoch` has arrived at `now`.
    pub fn record_large_batch(&mut self, epoch: Epoch, now: Instant) {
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
        if epoch != self.position.epoch || worker.next_input_epoch() == epoch {
            self.epoch_started_at = now;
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

    /// Returns whether the awaited senders' other instances should send large batches too.
    ///
    /// That doubles the bytes, and the ordinary waits of a bulk epoch exceed [`STALL_TIME`]. The
    /// wait must therefore also exceed the time for which the epoch ran before it.
    pub fn needs_substitutes(&self, now: Instant) -> bool {
        let running_time = self.last_transfer_at.max(self.epoch_started_at) - self.epoch_started_at;
        now - self.last_transfer_at >= running_time.clamp(STALL_TIME, MAX_SUBSTITUTION_DELAY)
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
            (7, 50, 250),
            (7, 4_000, 8_000),
            (7, 100_000, 130_000),
            (8, 150, 200),
        ] {
            let mut monitor = ProgressMonitor::new(7, get_time(0));
            monitor.record_large_batch(epoch, get_time(arrival_ms));
            let outcomes =
                [expected_ms - 1, expected_ms].map(|it| monitor.needs_substitutes(get_time(it)));
            assert_eq!(outcomes, [false, true], "arrival_ms {arrival_ms}");
        }
    }
}
