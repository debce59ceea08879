//! Stack overflows, aborts, exits and invalid memory accesses in a job's code.
//!
//! They do not unwind, so the node restarts its process. The new process gets the crashes in its
//! [`Settings`](crate::Settings), and treats each like a panic instead of repeating it.

use std::cell::Cell;
use std::fmt;

use gyre_dataflow::JobPhase;
use serde::{Deserialize, Serialize};

use crate::WorkerId;

thread_local! {
    static CURRENT_WORKER: Cell<Option<WorkerId>> = const { Cell::new(None) };
}

/// Where a job's code has crashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobCrash {
    /// The worker that the code belongs to, unless it ran for the HTTP server.
    pub worker: Option<WorkerId>,
    /// What the code was doing.
    pub phase: JobPhase,
}

impl JobCrash {
    /// Describes a crash of the calling thread, if it is in a [`WorkerScope`] or runs the job's
    /// code for a client. A signal handler may call it.
    pub fn from_current_thread() -> Option<Self> {
        let (worker, phase) = (CURRENT_WORKER.get(), JobPhase::get_current());
        let is_for_client = matches!(
            phase,
            JobPhase::Query | JobPhase::Validation(_) | JobPhase::Configuration(_)
        );
        (worker.is_some() || is_for_client).then_some(Self { worker, phase })
    }

    /// Returns whether the code belongs to a worker of a rebuild.
    pub fn is_in_rebuild(&self) -> bool {
        self.worker.is_some_and(|worker| worker.is_rebuild())
    }
}

impl fmt::Display for JobCrash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the job's code overflowed its stack, aborted, exited or accessed invalid memory "
        )?;
        if let Some(worker) = self.worker {
            write!(formatter, "on worker {} ", worker.index)?;
        }
        match self.phase {
            JobPhase::Epoch(epoch) => write!(formatter, "in epoch {epoch}"),
            JobPhase::Checkpoint(epoch) => write!(formatter, "in the checkpoint of epoch {epoch}"),
            JobPhase::Query => write!(formatter, "in a query"),
            JobPhase::Validation(_) => write!(formatter, "while it converted an event from JSON"),
            JobPhase::Configuration(_) => {
                write!(formatter, "while it built the graph for a job file")
            }
            JobPhase::Other => write!(
                formatter,
                "while it built, restored or dropped its operators, or in a thread of its own"
            ),
        }
    }
}

/// Attributes a crash of the calling thread to a worker, until it is dropped.
#[must_use]
pub struct WorkerScope(());

impl WorkerScope {
    /// Starts the scope of `worker`. Scopes do not nest.
    pub fn enter(worker: WorkerId) -> Self {
        CURRENT_WORKER.set(Some(worker));
        Self(())
    }

    /// Ends the calling thread's scope early, before a crash that another node need not repeat.
    pub(crate) fn exit_current() {
        CURRENT_WORKER.set(None);
    }
}

impl Drop for WorkerScope {
    fn drop(&mut self) {
        Self::exit_current();
    }
}
