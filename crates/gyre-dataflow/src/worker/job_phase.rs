//! Records which part of a job each thread runs, for a fault that does not unwind.

use std::cell::Cell;

use serde::{Deserialize, Serialize};

use super::catch_panic;
use crate::Epoch;

thread_local! {
    static CURRENT_PHASE: Cell<JobPhase> = const { Cell::new(JobPhase::Other) };
}

/// The purpose for which a thread runs the job's code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobPhase {
    /// It computes this epoch.
    Epoch(Epoch),
    /// It writes the checkpoint of this epoch.
    Checkpoint(Epoch),
    /// It answers a query.
    Query,
    /// It builds, restores or drops the operators.
    Other,
}

impl JobPhase {
    /// Returns the phase of the calling thread. A signal handler may call it.
    pub fn get_current() -> Self {
        CURRENT_PHASE.get()
    }

    /// Like [`catch_panic`], and makes this the current phase while `function` runs.
    pub fn catch_panic<T>(self, function: impl FnOnce() -> T) -> Result<T, String> {
        let outer_phase = CURRENT_PHASE.replace(self);
        let result = catch_panic(function);
        CURRENT_PHASE.set(outer_phase);
        result
    }
}
