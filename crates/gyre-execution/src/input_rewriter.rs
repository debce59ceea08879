//! Rewrites the input of a deployment's epochs before the first exact one.

use std::ops::RangeInclusive;

use gyre_dataflow::{Epoch, EpochInput, EventFilters, InputBatch, Job, Worker};
use gyre_protocol::control::ReplayPlan;

use super::coalescer::Coalescer;
use super::resume_point::ResumePoint;

/// Passes the sealed epochs of one instance to its dataflow.
#[derive(Default)]
pub enum InputRewriter {
    /// The job has no filters.
    #[default]
    Unchanged,
    /// Drops the expiring events before `window_start`. Deployed workers without a checkpoint or a
    /// snapshot replay the log from epoch 0. Their version of the job has never run the early epochs,
    /// whose events may not fit in its window.
    Filtering {
        filters: EventFilters,
        window_start: Epoch,
    },
    /// Also moves the lasting events, which only a resumed job accepts.
    Coalescing(Coalescer),
}

impl InputRewriter {
    /// Creates the rewriter for `job`, which resumes at `point` if there is one.
    pub fn new(job: &dyn Job, plan: &ReplayPlan, point: Option<&ResumePoint>) -> Self {
        let rewriter = job.get_snapshot_rule().and_then(|rule| match point {
            Some(point) => Coalescer::new(&rule, point.first_exact_epoch).map(Self::Coalescing),
            None => job.get_replay_filters().map(|filters| Self::Filtering {
                filters,
                window_start: plan.window_start,
            }),
        });
        rewriter.unwrap_or_default()
    }

    /// Passes `input` to `worker`, or keeps it for [`Self::forward_inputs`].
    pub fn push_input(&mut self, mut input: EpochInput, worker: &mut Worker) {
        match self {
            Self::Coalescing(coalescer) => return coalescer.segmenter.push_input(input),
            Self::Filtering {
                filters,
                window_start,
            } if input.epoch < *window_start => {
                let batches = input.batches.iter().filter_map(|batch| {
                    let payload = (filters.select_lasting_events)(&batch.payload)?;
                    Some(InputBatch::new(batch.offset, batch.event_count, payload))
                });
                input.batches = batches.collect();
            }
            Self::Unchanged | Self::Filtering { .. } => {}
        }
        worker.push_input(input);
    }

    /// Passes the kept epochs that are ready to `worker`.
    pub fn forward_inputs(&mut self, worker: &mut Worker) {
        if let Self::Coalescing(coalescer) = self {
            coalescer.forward_inputs(worker);
        }
    }

    /// Returns the epochs that must be read before `worker` gets further input, if epochs are kept.
    pub fn get_awaited_epochs(&self, worker: &Worker) -> Option<RangeInclusive<Epoch>> {
        match self {
            Self::Coalescing(coalescer) => Some(coalescer.segmenter.get_awaited_epochs(worker)),
            Self::Unchanged | Self::Filtering { .. } => None,
        }
    }
}
