//! Turns the epochs of the log into those of a rebuild's dataflow.
//!
//! The epochs before the job's window are only compacted, so the dataflow takes them in **steps** of
//! many at a time. A step is a part of a segment, and has the number of its last epoch.

use std::ops::{Range, RangeInclusive};

use gyre_dataflow::{Epoch, EpochInput, Worker};
use gyre_service::control::InputSnapshot;
use gyre_service::input::InputDelivery;
use gyre_service::{Outbox, ServiceContext};

use crate::feed::InputFeed;
use crate::segments::{MAX_SEGMENT_EPOCHS, SegmentPart, Segmenter};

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

/// One worker's input.
pub(super) struct RebuildInput {
    schedule: RebuildSchedule,
    /// `None` if the worker has no partition. Its neighbors set its pace then.
    feed: Option<InputFeed>,
    /// The epochs that have been read completely.
    segmenter: Segmenter,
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
            next_epoch: *log_epochs.start(),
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
            segmenter: Segmenter::new(schedule.window_start),
            byte_count: 0,
        }
    }

    pub fn handle_delivery(&mut self, delivery: InputDelivery) {
        let byte_counts = delivery.batches.iter().map(|it| it.payload.len() as u64);
        self.byte_count += byte_counts.sum::<u64>();
        let Some(mut input) = (self.feed.as_mut()).and_then(|feed| feed.accept_delivery(delivery))
        else {
            return;
        };
        if Some(input.epoch) <= self.schedule.compacted_epoch {
            for batch in &mut input.batches {
                batch.offset = input.epoch;
            }
        }
        self.segmenter.push_input(input);
    }

    /// Passes the next step to `worker`, if it has been read and the previous one is retired.
    pub fn forward_step(&mut self, worker: &mut Worker) {
        if self.feed.is_none() {
            let end_epoch = self.next_epoch + MAX_SEGMENT_EPOCHS as Epoch;
            for epoch in self.segmenter.get_next_epoch(worker)..end_epoch {
                self.segmenter.push_input(EpochInput {
                    epoch,
                    batches: Vec::new(),
                    checkpoint: false,
                });
            }
        }
        while worker.is_idle()
            && let Some(part) = self.segmenter.pop_part(worker, MAX_SEGMENT_EPOCHS)
        {
            let inputs = match part {
                SegmentPart::Head(input) => vec![input],
                SegmentPart::Tail(inputs) => inputs,
            };
            if let Some(&EpochInput { epoch, .. }) = inputs.last() {
                worker.skip_dormant_epochs(epoch);
                worker.push_input(EpochInput {
                    epoch,
                    batches: inputs.into_iter().flat_map(|it| it.batches).collect(),
                    checkpoint: false,
                });
                self.next_epoch = epoch + 1;
            }
        }
    }

    /// Returns the input of `next_epoch` if it follows the steps and has been read. `may_checkpoint`
    /// is false for the last.
    pub fn pop_input(&mut self, may_checkpoint: bool) -> Option<EpochInput> {
        let input = self.segmenter.pop_later_input()?;
        self.next_epoch += 1;
        Some(EpochInput {
            checkpoint: may_checkpoint
                && self.next_epoch.is_multiple_of(CHECKPOINT_INTERVAL_EPOCHS),
            ..input
        })
    }

    /// Reads somewhat beyond what `worker` needs, but not beyond `last_epoch`.
    pub fn grant_credit(&mut self, worker: &Worker, last_epoch: Epoch, outbox: &mut Outbox) {
        if let Some(feed) = &mut self.feed {
            feed.last_epoch = last_epoch;
            feed.grant_credit(self.segmenter.get_required_epoch(worker), outbox);
        }
    }
}
