//! Stack overflows, aborts and invalid memory accesses in a job's code.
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
    /// The worker that the code belongs to.
    pub worker: WorkerId,
    /// What that worker was doing.
    pub phase: JobPhase,
}

impl JobCrash {
    /// Describes a crash of the calling thread, if it is in a [`WorkerScope`]. A signal handler may call it.
    pub fn from_current_thread() -> Option<Self> {
        let phase = JobPhase::get_current();
        CURRENT_WORKER.get().map(|worker| Self { worker, phase })
    }
}

impl fmt::Display for JobCrash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let index = self.worker.index;
        write!(
            formatter,
            "worker {index} overflowed its stack, aborted or accessed invalid memory "
        )?;
        match self.phase {
            JobPhase::Epoch(epoch) => write!(formatter, "in epoch {epoch}"),
            JobPhase::Checkpoint(epoch) => write!(formatter, "in the checkpoint of epoch {epoch}"),
            JobPhase::Query => write!(formatter, "in a query"),
            JobPhase::Other => write!(
                formatter,
                "while it built, restored or dropped its operators"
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
