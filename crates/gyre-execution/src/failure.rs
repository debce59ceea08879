//! Failures of the job's own code, which another machine would repeat.
//!
//! They stop the worker instead of the node, because a failover would stop the next node too. The
//! status names the operator, and input is still saved until the backlog limit refuses it.

use gyre_dataflow::{Epoch, EpochProgress, WorkerError};
use gyre_service::Instant;
use gyre_service::control::{BlockReason, MAX_SUMMARY_BYTES, WaitCause, WorkerWait};

/// Why an instance cannot finish an epoch.
#[derive(Clone, Debug)]
pub struct JobFailure {
    reason: BlockReason,
    operator: Option<String>,
    channel: Option<usize>,
    epoch: Epoch,
    pub message: String,
}

impl From<WorkerError> for JobFailure {
    fn from(error: WorkerError) -> Self {
        let message = error.to_string();
        let channel = match error {
            WorkerError::Nondeterministic { channel, .. } => channel,
            _ => None,
        };
        let (reason, operator, epoch) = match error {
            WorkerError::Panicked {
                operator, epoch, ..
            } => (BlockReason::OperatorFailed, Some(operator), epoch),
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
            epoch,
            message,
        }
    }
}

impl JobFailure {
    /// Describes a job that does not reproduce the stored results of `epoch`.
    pub fn from_divergence(epoch: Epoch, message: String) -> Self {
        Self {
            reason: BlockReason::Nondeterministic,
            operator: None,
            channel: None,
            epoch,
            message,
        }
    }

    /// Returns a failure if the output of `epoch`, which has `byte_count` bytes, cannot be committed.
    pub fn check_summary_length(epoch: Epoch, byte_count: usize) -> Option<Self> {
        (byte_count > MAX_SUMMARY_BYTES).then(|| Self {
            reason: BlockReason::OperatorFailed,
            operator: None,
            channel: None,
            epoch,
            message: format!(
                "the summary of epoch {epoch} has {byte_count} bytes, which exceeds the limit of \
                 {MAX_SUMMARY_BYTES}; the job must list fewer rows in it"
            ),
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
    Retrying(Epoch),
    /// The worker stays before the failure's epoch, from this time until the node restarts.
    Stopped(JobFailure, Instant),
}

impl FailureState {
    /// Records the `failure` of an instance that had retired `retired_epoch`.
    pub fn record_failure(
        &mut self,
        now: Instant,
        failure: JobFailure,
        retired_epoch: Option<Epoch>,
    ) {
        let is_first = match *self {
            Self::Healthy => true,
            Self::Retrying(epoch) => retired_epoch >= Some(epoch) && failure.epoch != epoch,
            Self::Stopped(..) => false,
        };
        *self = if is_first && failure.reason == BlockReason::OperatorFailed {
            Self::Retrying(failure.epoch)
        } else {
            Self::Stopped(failure, now)
        };
    }

    /// Returns the failure if it leaves no trustworthy state to restore.
    pub fn get_divergence(&self) -> Option<&JobFailure> {
        match self {
            Self::Stopped(failure, _) if failure.reason == BlockReason::Nondeterministic => {
                Some(failure)
            }
            _ => None,
        }
    }

    /// Returns the first epoch that an instance may not run. It still answers queries of earlier ones.
    pub fn get_end_epoch(&self) -> Epoch {
        match self {
            Self::Stopped(failure, _) => failure.epoch,
            _ => Epoch::MAX,
        }
    }

    /// Describes the failure for the status, if the worker has stopped.
    pub fn describe_wait(&self, now: Instant) -> Option<WorkerWait> {
        let Self::Stopped(failure, since) = self else {
            return None;
        };
        Some(WorkerWait {
            epoch: failure.epoch,
            iteration: None,
            operator: failure.operator.clone(),
            explanation: Some(failure.message.clone()),
            cause: WaitCause::Failure {
                reason: failure.reason,
                channel: failure.channel,
            },
            duration: now - *since,
        })
    }
}
