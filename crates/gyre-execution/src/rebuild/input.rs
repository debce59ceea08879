//! Turns the epochs of the log into those of a rebuild's dataflow.
//!
//! The epochs before the job's window are only compacted, so the dataflow takes them in **steps** of
//! many at a time. The steps have the epoch numbers just before the window.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

use gyre_dataflow::{Epoch, EpochInput, InputBatch};
use gyre_service::control::InputSnapshot;
use gyre_service::input::InputDelivery;
use gyre_service::{Outbox, ServiceContext};

use crate::feed::InputFeed;

/// The number of epochs of the log in one step.
const STEP_EPOCH_COUNT: Epoch = 64;

/// The steps that are read ahead of the one being compacted.
const PREFETCHED_STEP_COUNT: Epoch = 2;

/// A rebuild takes and discards a checkpoint this often, because operators remember their changes
/// until the next one.
const CHECKPOINT_INTERVAL_EPOCHS: Epoch = 1024;

/// The arguments of a rebuild's [`CompactedJob`](gyre_dataflow::CompactedJob).
#[derive(Clone, Copy, Default)]
pub(super) struct RebuildSchedule {
    pub window_start: Epoch,
    /// `None` if nothing is compacted.
    pub compacted_epoch: Option<Epoch>,
}

impl RebuildSchedule {
    /// Returns the dataflow's epoch that includes `log_epoch`.
    pub fn get_dataflow_epoch(self, log_epoch: Epoch) -> Epoch {
        match self.window_start.checked_sub(log_epoch + 1) {
            Some(distance) => self.window_start - 1 - distance / STEP_EPOCH_COUNT,
            None => log_epoch,
        }
    }

    /// Returns the last epoch of the log that the dataflow's `epoch` includes, if there is one.
    pub fn get_last_log_epoch(self, epoch: Epoch) -> Option<Epoch> {
        match self.window_start.checked_sub(epoch + 1) {
            Some(step_count) => (self.window_start - 1).checked_sub(step_count * STEP_EPOCH_COUNT),
            None => Some(epoch),
        }
    }
}

/// One worker's input.
pub(super) struct RebuildInput {
    schedule: RebuildSchedule,
    /// `None` if the worker has no partition. Its neighbors set its pace then.
    feed: Option<InputFeed>,
    /// The dataflow's epochs that have been read completely, and the batches of the next.
    inputs: VecDeque<Vec<InputBatch>>,
    batches: Vec<InputBatch>,
    /// The dataflow's next epoch.
    pub next_epoch: Epoch,
    pub byte_count: u64,
}

impl RebuildInput {
    /// Subscribes to `log_epochs` of `partitions`. The first of them is replaced by `base`.
    pub fn subscribe(
        context: &ServiceContext,
        schedule: RebuildSchedule,
        partitions: Range<usize>,
        log_epochs: RangeInclusive<Epoch>,
        base: Option<InputSnapshot>,
        outbox: &mut Outbox,
    ) -> Self {
        Self {
            schedule,
            next_epoch: schedule.get_dataflow_epoch(*log_epochs.start()),
            feed: (!partitions.is_empty()).then(|| {
                InputFeed::subscribe(
                    context,
                    partitions,
                    context.random_seed,
                    log_epochs,
                    base,
                    outbox,
                )
            }),
            inputs: VecDeque::new(),
            batches: Vec::new(),
            byte_count: 0,
        }
    }

    pub fn handle_delivery(&mut self, delivery: InputDelivery) {
        let byte_counts = delivery.batches.iter().map(|it| it.payload.len() as u64);
        self.byte_count += byte_counts.sum::<u64>();
        let Some(input) = (self.feed.as_mut()).and_then(|feed| feed.accept_delivery(delivery))
        else {
            return;
        };
        for mut batch in input.batches {
            if Some(input.epoch) <= self.schedule.compacted_epoch {
                batch.offset = input.epoch;
            }
            self.batches.push(batch);
        }
        let get_epoch = |log_epoch| self.schedule.get_dataflow_epoch(log_epoch);
        if get_epoch(input.epoch) != get_epoch(input.epoch + 1) {
            self.inputs.push_back(std::mem::take(&mut self.batches));
        }
    }

    /// Returns the input of `next_epoch` if it has been read. `may_checkpoint` is false for the last.
    pub fn pop_input(&mut self, may_checkpoint: bool) -> Option<EpochInput> {
        let batches = match self.feed {
            Some(_) => self.inputs.pop_front()?,
            None => Vec::new(),
        };
        self.next_epoch += 1;
        Some(EpochInput {
            epoch: self.next_epoch - 1,
            batches,
            checkpoint: may_checkpoint
                && self.next_epoch.is_multiple_of(CHECKPOINT_INTERVAL_EPOCHS),
        })
    }

    /// Reads somewhat beyond the dataflow's `oldest_epoch`, but not beyond `last_epoch`.
    pub fn grant_credit(&mut self, oldest_epoch: Epoch, last_epoch: Epoch, outbox: &mut Outbox) {
        if let Some(feed) = &mut self.feed {
            feed.last_epoch = last_epoch;
            let log_epoch = self
                .schedule
                .get_last_log_epoch(oldest_epoch + PREFETCHED_STEP_COUNT);
            feed.grant_credit(log_epoch.unwrap_or(0), outbox);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_are_consecutive_and_end_just_before_the_window() {
        for window_start in [0, 1, 63, 64, 65, 200] {
            let schedule = RebuildSchedule {
                window_start,
                compacted_epoch: None,
            };
            assert_eq!(schedule.get_dataflow_epoch(window_start), window_start);
            for log_epoch in 0..300 {
                let [epoch, next_epoch] =
                    [log_epoch, log_epoch + 1].map(|it| schedule.get_dataflow_epoch(it));
                let is_last = schedule.get_last_log_epoch(epoch) == Some(log_epoch);
                assert_eq!(
                    next_epoch,
                    epoch + Epoch::from(is_last),
                    "log_epoch {log_epoch}"
                );
            }
        }
    }
}
