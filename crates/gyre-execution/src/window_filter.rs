//! Drops the expiring events that no exact epoch of a deployment depends on.
//!
//! Workers without a checkpoint or a snapshot replay the log from epoch 0. Their version of the job
//! has never run the early epochs, whose events may not fit in its window.

use gyre_dataflow::{Epoch, EpochInput, EventFilters, InputBatch, Job};
use gyre_service::control::ClusterView;

/// Rewrites the input of an instance without a [`Coalescer`](crate::coalescer::Coalescer).
pub struct WindowFilter {
    filters: EventFilters,
    /// The first epoch in the window of the deployment's first exact epoch. Pruning does not move
    /// it, so all instances drop the same events.
    window_start: Epoch,
}

impl WindowFilter {
    /// Creates the filter for the workers of `view`, if they were deployed or restored and `job` allows it.
    pub fn new(job: &dyn Job, view: &ClusterView) -> Option<Self> {
        let (rule, deployment) = (job.get_snapshot_rule()?, view.deployments.current.as_ref()?);
        Some(Self {
            filters: rule.filters?,
            window_start: (deployment.first_exact_epoch + 1).saturating_sub(rule.window_epochs),
        })
    }

    /// Keeps only the lasting events of `input`, if it precedes the window.
    pub fn drop_expired_events(&self, input: &mut EpochInput) {
        if input.epoch < self.window_start {
            let batches = input.batches.iter().filter_map(|batch| {
                let payload = (self.filters.select_lasting_events)(&batch.payload)?;
                Some(InputBatch::new(batch.offset, batch.event_count, payload))
            });
            input.batches = batches.collect();
        }
    }
}
