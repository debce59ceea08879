//! The faults that stop a worker.

use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::{DecodeError, Epoch};

/// A fault after which a worker must be discarded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WorkerError {
    /// A batch does not follow the wire format or does not belong to this dataflow.
    #[error("invalid batch from worker {sender} in epoch {epoch}, round {round}: {cause}")]
    InvalidBatch {
        /// The worker that sent the batch.
        sender: usize,
        /// The batch's epoch.
        epoch: Epoch,
        /// The batch's round.
        round: u32,
        /// What is wrong with it.
        cause: DecodeError,
    },
    /// Two copies of a worker sent different content for the same batch.
    #[error(
        "operator {operator} is nondeterministic, or a map or filter after it is: two runs of \
         worker {sender} sent different batches in epoch {epoch}"
    )]
    Nondeterministic {
        /// The names of the stateful operators directly upstream of the difference.
        operator: String,
        /// The exchange whose records differ, in the order of construction.
        channel: Option<usize>,
        /// The worker that sent the batches.
        sender: usize,
        /// The batches' epoch.
        epoch: Epoch,
    },
    /// An operator panicked.
    #[error("operator {operator} panicked in epoch {epoch}: {message}")]
    Panicked {
        /// The operator's name.
        operator: String,
        /// The epoch of its run.
        epoch: Epoch,
        /// The panic's message.
        message: String,
    },
    /// An operator panicked while it wrote its state.
    #[error("operator {operator} panicked in the checkpoint of epoch {epoch}: {message}")]
    CheckpointFailed {
        /// The operator's name.
        operator: String,
        /// The checkpoint's epoch.
        epoch: Epoch,
        /// The panic's message.
        message: String,
    },
    /// The job rejects a record of an intact checkpoint, or panicked while it loaded one.
    #[error("operator {operator} cannot restore the checkpoint of epoch {epoch}: {message}")]
    RestoreFailed {
        /// The name of the operator that wrote the record.
        operator: String,
        /// The checkpoint's epoch.
        epoch: Epoch,
        /// The decoding error or the panic's message.
        message: String,
    },
}

/// Runs `function`, and returns the message of its panic. Its state must not be used afterwards.
pub fn catch_panic<T>(function: impl FnOnce() -> T) -> Result<T, String> {
    catch_unwind(AssertUnwindSafe(function)).map_err(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str);
        let message = message.or(payload.downcast_ref::<&str>().copied());
        message.unwrap_or("unknown").to_owned()
    })
}
