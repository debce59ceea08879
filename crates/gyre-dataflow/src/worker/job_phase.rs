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
    /// It answers a query, or converts its key or its reply.
    Query,
    /// It converts the client's event with this hash from JSON, before that is saved.
    Validation(u64),
    /// It builds the graph for the job file with this hash, before that is deployed.
    Configuration(u64),
    /// It builds, restores or drops the operators.
    Other,
}

impl JobPhase {
    /// Returns the phase of the calling thread. A signal handler may call it.
    pub fn get_current() -> Self {
        CURRENT_PHASE.get()
    }

    /// Makes this the current phase while `function` runs.
    pub fn run<T>(self, function: impl FnOnce() -> T) -> T {
        struct OuterPhase(JobPhase);

        impl Drop for OuterPhase {
            fn drop(&mut self) {
                CURRENT_PHASE.set(self.0);
            }
        }

        let _outer_phase = OuterPhase(CURRENT_PHASE.replace(self));
        function()
    }

    /// Like [`catch_panic`], and makes this the current phase while `function` runs.
    pub fn catch_panic<T>(self, function: impl FnOnce() -> T) -> Result<T, String> {
        self.run(|| catch_panic(function))
    }
}
