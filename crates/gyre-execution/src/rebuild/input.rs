//! Turns the epochs of the log into those of a rebuild's dataflow.
//!
//! The epochs before the job's window are only compacted, so the dataflow takes them in **steps** of
//! many at a time. A step is a part of a segment, and has the number of its last epoch.
//!
//! The compacted input precedes the window, because a message takes several times the memory while its
//! author has no community. The window is [coalesced](crate::coalescer) if the job allows that.

use std::ops::Range;

use gyre_dataflow::{Epoch, EpochInput, EventFilters, Worker};
use gyre_protocol::control::ReplayPlan;
use gyre_protocol::input::InputDelivery;
use gyre_protocol::{Outbox, ServiceContext};

use crate::coalescer::move_lasting_events;
use crate::feed::InputFeed;
use crate::segments::{MAX_SEGMENT_EPOCHS, SegmentPart, Segmenter};

/// A rebuild takes and discards a checkpoint this often, because operators remember their changes
/// until the next one.
const CHECKPOINT_INTERVAL_EPOCHS: Epoch = 1024;

/// The epochs after a segment of one that are steps of their own. They need no agreement, so they overlap.
const SINGLE_STEP_COUNT: usize = 7;

/// Returns whether the busy `worker` may take the next step, which requires that it skips no epoch.
/// The feed's credit bounds the bytes of the steps in flight.
fn can_overlap_step(worker: &Worker) -> bool {
    (worker.get_segment_end()).is_some_and(|epoch| epoch <= worker.next_input_epoch())
}

fn is_checkpoint_due(epoch: Epoch) -> bool {
    (epoch + 1).is_multiple_of(CHECKPOINT_INTERVAL_EPOCHS)
}

/// One worker's input.
pub(super) struct RebuildInput {
    /// The [`CompactedJob`](gyre_dataflow::CompactedJob) compacts the earlier epochs.
    window_start: Epoch,
    /// Set if the segments continue until the first exact epoch.
    filters: Option<EventFilters>,
    /// `None` if the worker has no partition. Its neighbors set its pace then.
    feed: Option<InputFeed>,
    /// The epochs that have been read completely.
    segmenter: Segmenter,
    /// What is left of [`SINGLE_STEP_COUNT`].
    single_step_count: usize,
    /// The dataflow's next epoch.
    pub next_epoch: Epoch,
    pub byte_count: u64,
}

impl RebuildInput {
    /// Subscribes to `partitions`, from the start of `plan` through `last_epoch`. With `filters`, the
    /// window before the first exact epoch is coalesced.
    pub fn subscribe(
        context: &ServiceContext,
        plan: &ReplayPlan,
        filters: Option<EventFilters>,
        partitions: Range<usize>,
        last_epoch: Epoch,
        outbox: &mut Outbox,
    ) -> Self {
        let next_epoch = plan.get_snapshot_epoch().unwrap_or(0);
        Self {
            window_start: plan.window_start,
            filters,
            next_epoch,
            feed: (!partitions.is_empty()).then(|| {
                InputFeed::subscribe(
                    context,
                    partitions,
                    context.random_seed,
                    next_epoch..=last_epoch,
                    plan.snapshot,
                    outbox,
                )
            }),
            segmenter: Segmenter::new(
                filters.map_or(plan.window_start, |_| plan.first_exact_epoch),
            ),
            single_step_count: 0,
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
        if input.epoch < self.window_start {
            for batch in &mut input.batches {
                batch.offset = input.epoch;
            }
        }
        self.segmenter.push_input(input);
    }

    /// Passes the next step to `worker`, if it has been read. A step that skips epochs waits until the
    /// previous ones are retired.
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
        while (worker.is_idle() || can_overlap_step(worker))
            && let Some(mut inputs) = self.pop_step(worker)
        {
            let Some(&EpochInput { epoch, .. }) = inputs.last() else {
                continue;
            };
            self.next_epoch = epoch + 1;
            if let Some(filters) = self.filters.filter(|_| epoch >= self.window_start) {
                move_lasting_events(&mut inputs, filters, self.window_start);
                for input in inputs {
                    worker.push_input(EpochInput {
                        checkpoint: is_checkpoint_due(input.epoch),
                        ..input
                    });
                }
                continue;
            }
            if epoch != worker.next_input_epoch() {
                worker.skip_dormant_epochs(epoch);
            }
            worker.push_input(EpochInput {
                epoch,
                batches: inputs.into_iter().flat_map(|it| it.batches).collect(),
                checkpoint: false,
            });
        }
    }

    /// Returns the epochs of the next step, which may be none.
    fn pop_step(&mut self, worker: &mut Worker) -> Option<Vec<EpochInput>> {
        if self.single_step_count > 0 {
            let input = self.segmenter.pop_single_epoch()?;
            self.single_step_count -= 1;
            return Some(vec![input]);
        }
        // No segment has both compacted epochs and epochs of the window.
        let max_epoch_count = match self.window_start.saturating_sub(self.next_epoch) {
            0 => MAX_SEGMENT_EPOCHS,
            compacted_count => compacted_count.min(MAX_SEGMENT_EPOCHS as Epoch) as usize,
        };
        Some(match self.segmenter.pop_part(worker, max_epoch_count)? {
            SegmentPart::Head(input) => vec![input],
            SegmentPart::Tail(inputs) => {
                self.single_step_count = SINGLE_STEP_COUNT * usize::from(inputs.is_empty());
                inputs
            }
        })
    }

    /// Returns the input of `next_epoch` if it follows the steps and has been read. `may_checkpoint`
    /// is false for the last.
    pub fn pop_input(&mut self, may_checkpoint: bool) -> Option<EpochInput> {
        let input = self.segmenter.pop_later_input()?;
        self.next_epoch += 1;
        Some(EpochInput {
            checkpoint: may_checkpoint && is_checkpoint_due(input.epoch),
            ..input
        })
    }

    /// Reads somewhat beyond what `worker` needs, but not beyond `last_epoch`.
    pub fn grant_credit(&mut self, worker: &Worker, last_epoch: Epoch, outbox: &mut Outbox) {
        if let Some(feed) = &mut self.feed {
            feed.last_epoch = last_epoch;
            feed.grant_credit(self.segmenter.get_awaited_epochs(worker), outbox);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Mutex};

    use gyre_dataflow::{Context, Dataflow, Grid, Job, QueryError, QueryHandler, WorkerConfig};
    use gyre_fs::SimulatedFileSystem;
    use gyre_protocol::input::{LogMessage, SavedBatch};
    use gyre_protocol::testing::{build_cluster, create_context};
    use gyre_protocol::{Message, NodeId, Output};

    use super::*;

    /// Records the `offset` of each batch, by epoch of the dataflow.
    #[derive(Clone, Default)]
    struct RecordingJob(Arc<Mutex<Vec<Vec<Epoch>>>>);

    impl QueryHandler for RecordingJob {
        fn answer(&mut self, _: Option<Epoch>, _: &[u8]) -> Result<Vec<u8>, QueryError> {
            Ok(Vec::new())
        }
    }

    impl Job for RecordingJob {
        fn identity(&self) -> Vec<(String, String)> {
            Vec::new()
        }

        fn build(&self, dataflow: &Dataflow) -> Box<dyn QueryHandler> {
            let mut builder = dataflow.root().new_operator("record");
            let (input, steps) = (builder.new_input(&dataflow.input()), Arc::clone(&self.0));
            builder.build(move |context: &mut Context| {
                let offsets = input.take(context).into_iter().map(|batch| batch.offset);
                steps.lock().unwrap().push(offsets.collect());
            });
            Box::new(self.clone())
        }
    }

    #[test]
    fn steps_and_unretired_input_are_bounded_by_bytes() {
        let (window_start, epoch_bytes, read_ahead_count) = (200, 1 << 19, 8);
        assert_eq!(
            epoch_bytes * read_ahead_count as usize,
            LogMessage::READ_AHEAD_BYTES
        );
        let (cluster, disk) = (
            Arc::new(build_cluster(1, 0, 1)),
            SimulatedFileSystem::new(0),
        );
        let context = create_context(NodeId(0), &cluster, &Arc::default(), &disk);
        let (job, mut outbox, last_epoch) =
            (RecordingJob::default(), Outbox::default(), window_start - 1);
        let plan = ReplayPlan {
            window_start,
            ..ReplayPlan::default()
        };
        let mut input =
            RebuildInput::subscribe(&context, &plan, None, 0..1, last_epoch, &mut outbox);
        let config = WorkerConfig {
            index: 0,
            layout: Grid::new(&[1]).into(),
            seed: 0,
            max_epochs_in_flight: 16,
        };
        let mut worker = Worker::new(config, &job);
        worker.stay_dormant_until(last_epoch);

        let (mut next_epoch, mut end_epoch) = (0, read_ahead_count);
        for _ in 0..window_start {
            for epoch in std::mem::replace(&mut next_epoch, end_epoch)..end_epoch {
                input.handle_delivery(InputDelivery {
                    subscription_id: context.random_seed,
                    partition: Some(0),
                    epoch,
                    checkpoint: false,
                    batches: vec![SavedBatch {
                        kind: Default::default(),
                        epoch,
                        offset: 0,
                        event_count: 1,
                        payload: vec![0; epoch_bytes].into(),
                    }],
                });
            }
            assert!(next_epoch - worker.oldest_unretired_epoch() <= 2 * read_ahead_count);
            input.forward_step(&mut worker);
            input.grant_credit(&worker, last_epoch, &mut outbox);
            while worker.step().unwrap() {}
            for output in outbox.drain() {
                if let Output::Send(envelope) = output
                    && let Message::Log(LogMessage::Credit { required_epoch, .. }) =
                        envelope.message
                {
                    end_epoch = window_start.min(required_epoch + read_ahead_count);
                }
            }
        }
        let steps = job.0.lock().unwrap();
        assert_eq!(steps.concat(), Vec::from_iter(0..window_start));
        assert_eq!(steps.iter().map(Vec::len).max(), Some(3));
    }
}
