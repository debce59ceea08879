//! Failures of the job's own code, which another machine would repeat.
//!
//! They stop the worker instead of the node, because a failover would stop the next node too. The
//! status names the operator, and input is still saved until the backlog limit refuses it.

use gyre_dataflow::{Epoch, EpochProgress, JobPhase, WorkerError};
use gyre_protocol::control::{
    BlockReason, ClusterView, MAX_SUMMARY_BYTES, WaitCause, WorkerWait, count_epochs,
};
use gyre_protocol::{Instant, ServiceContext};

/// The longest summary on a node with enough memory. It holds the 1,000 lists of 1,000 topics that a
/// cluster of release 0.1.0 may be configured for, and fits in a record of the transport.
const MAX_LARGE_SUMMARY_BYTES: usize = 272 << 20;

/// The peak memory per byte of a large summary, for its copies in queues, logs and caches.
const MEMORY_BYTES_PER_SUMMARY_BYTE: u64 = 24;

/// Why an instance cannot finish an epoch.
#[derive(Clone, Debug)]
pub struct JobFailure {
    reason: BlockReason,
    operator: Option<String>,
    channel: Option<usize>,
    epoch: Epoch,
    /// Whether it is the checkpoint of `epoch` that has failed, and not the epoch's computation.
    is_in_checkpoint: bool,
    pub message: String,
}

impl From<WorkerError> for JobFailure {
    fn from(error: WorkerError) -> Self {
        let message = error.to_string();
        let channel = match error {
            WorkerError::Nondeterministic { channel, .. } => channel,
            _ => None,
        };
        let is_in_checkpoint = matches!(error, WorkerError::CheckpointFailed { .. });
        let (reason, operator, epoch) = match error {
            WorkerError::Panicked {
                operator, epoch, ..
            }
            | WorkerError::CheckpointFailed {
                operator, epoch, ..
            } => (BlockReason::OperatorFailed, Some(operator), epoch),
            WorkerError::RestoreFailed {
                operator, epoch, ..
            } => (BlockReason::OperatorFailed, Some(operator), epoch + 1),
            // Frames are checksummed, so the likely cause is a record type that the codec cannot read.
            WorkerError::InvalidBatch { epoch, .. } => (BlockReason::OperatorFailed, None, epoch),
            WorkerError::Nondeterministic {
                operator, epoch, ..
            } => (BlockReason::Nondeterministic, Some(operator), epoch),
        };
        Self {
            reason,
            operator,
            channel,
            is_in_checkpoint,
            ..Self::new(epoch, message)
        }
    }
}

impl JobFailure {
    /// Describes a failure in `epoch` that belongs to no particular operator.
    pub fn new(epoch: Epoch, message: String) -> Self {
        Self {
            reason: BlockReason::OperatorFailed,
            operator: None,
            channel: None,
            epoch,
            is_in_checkpoint: false,
            message,
        }
    }

    /// Describes an output of `epoch` that differs from the committed summary.
    pub fn from_differing_summary(epoch: Epoch) -> Self {
        let message = format!(
            "the job is nondeterministic: two runs produced different summaries for epoch {epoch}; \
             TestJob::check_determinism names the operator"
        );
        Self::from_divergence(epoch, message)
    }

    /// Describes a job that does not reproduce the stored results of `epoch`.
    pub fn from_divergence(epoch: Epoch, message: String) -> Self {
        Self {
            reason: BlockReason::Nondeterministic,
            ..Self::new(epoch, message)
        }
    }

    /// Returns a failure if the output of `epoch`, which has `byte_count` bytes, cannot be committed.
    /// `measure_limit` returns the node's memory limit, and is called only for a long output.
    pub fn check_summary_length(
        epoch: Epoch,
        byte_count: usize,
        measure_limit: impl FnOnce() -> Option<u64>,
    ) -> Option<Self> {
        if byte_count <= MAX_SUMMARY_BYTES {
            return None;
        }
        let max_bytes = (measure_limit().unwrap_or(0) / MEMORY_BYTES_PER_SUMMARY_BYTE) as usize;
        let max_bytes = max_bytes.clamp(MAX_SUMMARY_BYTES, MAX_LARGE_SUMMARY_BYTES);
        (byte_count > max_bytes).then(|| {
            let message = format!(
                "the summary of epoch {epoch} has {byte_count} bytes, which exceeds the limit of \
                 {max_bytes}; the job must list fewer rows in it, or up to \
                 {MAX_LARGE_SUMMARY_BYTES} bytes, the nodes need {MEMORY_BYTES_PER_SUMMARY_BYTE} \
                 times its length in memory"
            );
            Self::new(epoch, message)
        })
    }

    /// Returns a failure if the epoch of `progress` has passed `max_round_count`.
    pub fn check_convergence(progress: &EpochProgress, max_round_count: u32) -> Option<Self> {
        let element = progress
            .find_loop()
            .filter(|_| progress.round > max_round_count)?;
        Some(Self {
            reason: BlockReason::NotConverged,
            operator: Some(element.operator.clone()),
            channel: None,
            epoch: progress.epoch,
            is_in_checkpoint: false,
            message: format!(
                "loop {} does not converge: epoch {} is at iteration {:?} and has exceeded \
                 max_rounds_per_epoch {max_round_count}",
                element.loop_name, progress.epoch, element.iteration,
            ),
        })
    }
}

/// What a Worker service may still do after the failures of its instances.
#[derive(Default)]
pub enum FailureState {
    /// No instance has failed.
    #[default]
    Healthy,
    /// An operator failed in this epoch. One restore rules out a fault of the hardware.
    /// The second field is the last epoch that the failed instance had retired.
    Retrying(Epoch, Option<Epoch>),
    /// The worker has stopped, until the node restarts.
    Stopped {
        failure: JobFailure,
        since: Instant,
        /// The limits within which an instance still runs for queries. Without them none is restored.
        limits: Option<InstanceLimits>,
    },
}

/// The first epoch and the first checkpoint that an instance may not start.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct InstanceLimits {
    pub end_epoch: Epoch,
    pub checkpoint_end_epoch: Epoch,
}

impl InstanceLimits {
    const UNLIMITED: Self = Self {
        end_epoch: Epoch::MAX,
        checkpoint_end_epoch: Epoch::MAX,
    };
}

impl FailureState {
    /// Returns the state in which a worker of `view` repeats none of the node's crashes.
    ///
    /// A crash stops all of the node's workers of its generation, which would else each cause a restart.
    pub fn from_crashes(now: Instant, context: &ServiceContext, view: &ClusterView) -> Self {
        let (mut state, settings) = (Self::Healthy, &context.settings);
        let next_epoch = count_epochs(view.checkpoint_epoch());
        for crash in &settings.job_crashes {
            let epoch = match crash.phase {
                JobPhase::Epoch(epoch) | JobPhase::Checkpoint(epoch) => epoch,
                JobPhase::Query
                | JobPhase::Validation(_)
                | JobPhase::Configuration(_)
                | JobPhase::Other => next_epoch,
            };
            if crash.worker.map(|it| it.generation) != Some(view.generation) || epoch < next_epoch {
                continue;
            }
            let failure = JobFailure {
                is_in_checkpoint: matches!(crash.phase, JobPhase::Checkpoint(_)),
                ..JobFailure::new(epoch, format!("on node {}, {crash}", context.node_id))
            };
            if crash.phase == JobPhase::Other {
                state.stop_without_instance(now, failure);
                break;
            }
            if matches!(state, Self::Healthy) {
                state = Self::Retrying(epoch, None);
            }
            state.record_failure(now, failure, None, settings.max_epochs_in_flight);
        }
        state
    }

    /// Records the `failure` of an instance that had retired `retired_epoch`.
    pub fn record_failure(
        &mut self,
        now: Instant,
        failure: JobFailure,
        retired_epoch: Option<Epoch>,
        max_epochs_in_flight: usize,
    ) {
        let is_first = match *self {
            Self::Healthy => true,
            Self::Retrying(epoch, _) => retired_epoch >= Some(epoch) && failure.epoch != epoch,
            Self::Stopped { limits: None, .. } => return,
            Self::Stopped { .. } => false,
        };
        if is_first && failure.reason == BlockReason::OperatorFailed {
            *self = Self::Retrying(failure.epoch, retired_epoch);
            return;
        }
        let previous_limits = self.get_limits();
        let mut limits = previous_limits;
        if failure.is_in_checkpoint {
            // A checkpoint is written after its epoch, so the epochs in flight by then may be complete.
            let retired_epoch = match *self {
                // The first instance may have run further before its failure was reported.
                Self::Retrying(_, earlier_epoch) => retired_epoch.max(earlier_epoch),
                _ => retired_epoch,
            };
            let last_epoch = retired_epoch.unwrap_or(0).max(failure.epoch);
            let end_epoch = last_epoch + 1 + max_epochs_in_flight as Epoch;
            limits.end_epoch = limits.end_epoch.min(end_epoch);
            limits.checkpoint_end_epoch = limits.checkpoint_end_epoch.min(failure.epoch);
        } else {
            limits.end_epoch = limits.end_epoch.min(failure.epoch);
        }
        // With the same limits, the next instance would fail in the same way.
        let can_restore =
            limits != previous_limits && failure.reason != BlockReason::Nondeterministic;
        *self = Self::Stopped {
            failure,
            since: now,
            limits: can_restore.then_some(limits),
        };
    }

    /// Stops the worker without an instance, because of a `failure` that precedes any restore.
    pub fn stop_without_instance(&mut self, now: Instant, failure: JobFailure) {
        *self = Self::Stopped {
            failure,
            since: now,
            limits: None,
        };
    }

    /// Returns the failure if no instance can be restored after it, or its state would be untrustworthy.
    pub fn get_unrecoverable_failure(&self) -> Option<&JobFailure> {
        match self {
            Self::Stopped {
                failure,
                limits: None,
                ..
            } => Some(failure),
            _ => None,
        }
    }

    /// Returns how far an instance may run. It answers queries of the epochs that it has run.
    pub fn get_limits(&self) -> InstanceLimits {
        match *self {
            Self::Stopped {
                limits: Some(limits),
                ..
            } => limits,
            _ => InstanceLimits::UNLIMITED,
        }
    }

    /// Describes the failure for the status, if the worker has stopped.
    pub fn describe_wait(&self, now: Instant) -> Option<WorkerWait> {
        let Self::Stopped { failure, since, .. } = self else {
            return None;
        };
        Some(WorkerWait {
            epoch: failure.epoch,
            iteration: None,
            operator: failure.operator.clone(),
            explanation: Some(failure.message.clone()),
            has_unsaved_checkpoints: false,
            cause: WaitCause::Failure {
                reason: failure.reason,
                channel: failure.channel,
            },
            duration: now - *since,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use gyre_fs::SimulatedFileSystem;
    use gyre_protocol::control::build_initial_view;
    use gyre_protocol::job_crash::JobCrash;
    use gyre_protocol::testing::{build_cluster, create_context};
    use gyre_protocol::{NodeId, Settings, WorkerId};

    use super::*;

    const MAX_EPOCHS_IN_FLIGHT: usize = 4;

    /// Returns the first epoch and the first checkpoint that an instance in `state` may not start.
    fn get_end_epochs(state: &FailureState) -> [Epoch; 2] {
        let limits = state.get_limits();
        [limits.end_epoch, limits.checkpoint_end_epoch]
    }

    #[test]
    fn instance_after_two_failed_checkpoints_may_run_as_far_as_either_predecessor() {
        for retired_epochs in [[30, 12], [12, 30]] {
            let mut state = FailureState::Healthy;
            for retired_epoch in retired_epochs.map(Some) {
                assert_eq!(get_end_epochs(&state), [Epoch::MAX; 2]);
                let failure = JobFailure {
                    is_in_checkpoint: true,
                    ..JobFailure::new(10, String::new())
                };
                state.record_failure(Instant::ZERO, failure, retired_epoch, MAX_EPOCHS_IN_FLIGHT);
            }
            assert_eq!(get_end_epochs(&state), [35, 10], "{retired_epochs:?}");
        }
    }

    #[test]
    fn worker_that_starts_after_a_crash_does_not_retry_it() {
        let cluster = Arc::new(build_cluster(1, 0, 1));
        let view = build_initial_view(&cluster);
        for (generation, phase, expected_end_epochs) in [
            (0, JobPhase::Epoch(10), [10, Epoch::MAX]),
            (0, JobPhase::Checkpoint(10), [15, 10]),
            (1, JobPhase::Epoch(10), [Epoch::MAX; 2]),
        ] {
            let worker = WorkerId {
                generation,
                index: 0,
            };
            let settings = Arc::new(Settings {
                job_crashes: vec![JobCrash {
                    worker: Some(worker),
                    phase,
                }],
                max_epochs_in_flight: MAX_EPOCHS_IN_FLIGHT,
                ..Settings::default()
            });
            let disk = SimulatedFileSystem::new(0);
            let context = create_context(NodeId(0), &cluster, &settings, &disk);
            let state = FailureState::from_crashes(Instant::ZERO, &context, &view);
            assert_eq!(get_end_epochs(&state), expected_end_epochs, "{phase:?}");
            assert!(state.get_unrecoverable_failure().is_none(), "{phase:?}");
        }
    }

    #[test]
    fn summary_limit_follows_the_memory_limit() {
        let cases = [
            (60, 256),
            (61, 256),
            (72, 2000),
            (272, 7000),
            (273, 100_000),
        ];
        let outcomes = cases.map(|(summary_mebibytes, limit_mebibytes): (usize, u64)| {
            let measure_limit = || Some(limit_mebibytes << 20);
            JobFailure::check_summary_length(1, summary_mebibytes << 20, measure_limit).is_none()
        });
        assert_eq!(outcomes, [true, false, true, true, false]);
    }
}
