//! Relates a crash in a thread that the job has spawned to the workers of the node.
//!
//! A thread inherits no thread-local cell, but it does inherit the signal mask. The runtime's threads
//! therefore block `MARKER_SIGNAL`, except while the job's code may spawn threads from them.

use std::cell::Cell;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use gyre_dataflow::JobPhase;

use crate::WorkerId;
use crate::job_crash::JobCrash;

/// It is ignored by default, so neither blocking nor receiving it has another effect.
const MARKER_SIGNAL: libc::c_int = libc::SIGWINCH;

/// The time that all workers have to report their phases.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

struct WorkerThread {
    worker: WorkerId,
    /// The `pthread_t`, which is a pointer on some systems.
    thread: usize,
    /// What a crash of this thread would have been when it was probed.
    probe_reply: OnceLock<Option<JobCrash>>,
}

static WORKER_THREADS: Mutex<Vec<Arc<WorkerThread>>> = Mutex::new(Vec::new());

thread_local! {
    /// Null, or the calling thread's entry of [`WORKER_THREADS`].
    static OWN_ENTRY: Cell<*const WorkerThread> = const { Cell::new(std::ptr::null()) };
}

/// Declares whether the threads that the calling thread spawns belong to the job, until it is dropped.
#[must_use]
pub struct SpawnScope {
    was_blocked: bool,
}

impl SpawnScope {
    /// Starts a scope whose new threads belong to the job, as do those of a new process.
    pub fn for_job() -> Self {
        let was_blocked = change_marker(Some(false));
        Self { was_blocked }
    }

    /// Starts a scope whose new threads belong to the runtime.
    pub fn for_runtime() -> Self {
        let was_blocked = change_marker(Some(true));
        Self { was_blocked }
    }
}

impl Drop for SpawnScope {
    fn drop(&mut self) {
        change_marker(Some(self.was_blocked));
    }
}

/// Applies `must_block`, if it is given, to the marker. Returns whether that was blocked before.
fn change_marker(must_block: Option<bool>) -> bool {
    let operation = match must_block {
        Some(true) => libc::SIG_BLOCK,
        _ => libc::SIG_UNBLOCK,
    };
    // SAFETY: Both sets are initialized before they are read, and outlive the calls.
    unsafe {
        let [mut signals, mut previous_signals]: [libc::sigset_t; 2] = std::mem::zeroed();
        libc::sigemptyset(&raw mut signals);
        if must_block.is_some() {
            libc::sigaddset(&raw mut signals, MARKER_SIGNAL);
        }
        libc::pthread_sigmask(operation, &raw const signals, &raw mut previous_signals);
        libc::sigismember(&raw const previous_signals, MARKER_SIGNAL) == 1
    }
}

/// Returns whether the job has spawned the calling thread. A signal handler may call it.
pub fn is_job_thread() -> bool {
    OWN_ENTRY.get().is_null() && !change_marker(None)
}

/// Calls `run` as the thread of `worker`, which [`list_suspects`] probes.
pub fn run_worker_thread<T>(worker: WorkerId, run: impl FnOnce() -> T) -> T {
    struct Registration(Arc<WorkerThread>);

    impl Drop for Registration {
        fn drop(&mut self) {
            OWN_ENTRY.set(std::ptr::null());
            lock_threads().retain(|entry| !Arc::ptr_eq(entry, &self.0));
        }
    }

    let registration = Registration(Arc::new(WorkerThread {
        worker,
        // SAFETY: `pthread_self` has no preconditions.
        thread: unsafe { libc::pthread_self() } as usize,
        probe_reply: OnceLock::new(),
    }));
    OWN_ENTRY.set(Arc::as_ptr(&registration.0));
    lock_threads().push(Arc::clone(&registration.0));
    let _scope = SpawnScope::for_job();
    run()
}

fn lock_threads() -> std::sync::MutexGuard<'static, Vec<Arc<WorkerThread>>> {
    (WORKER_THREADS.lock()).unwrap_or_else(PoisonError::into_inner)
}

extern "C" fn answer_probe(_: libc::c_int) {
    // SAFETY: The thread's `Registration` owns the entry for as long as the pointer is set.
    if let Some(entry) = unsafe { OWN_ENTRY.get().as_ref() } {
        _ = entry.probe_reply.set(JobCrash::from_current_thread());
    }
}

/// Returns the workers for which a crashed thread of the job most likely worked. Call it only once.
pub fn list_suspects() -> Vec<JobCrash> {
    let (entries, deadline) = (lock_threads(), Instant::now() + PROBE_TIMEOUT);
    // SAFETY: A zeroed action is valid, and the handler neither allocates nor waits. No listed thread
    // can end while `entries` is locked.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = answer_probe as *const () as libc::sighandler_t;
        action.sa_flags = libc::SA_RESTART;
        libc::sigaction(MARKER_SIGNAL, &raw const action, std::ptr::null_mut());
        for entry in &*entries {
            libc::pthread_kill(entry.thread as libc::pthread_t, MARKER_SIGNAL);
        }
    }
    while entries.iter().any(|it| it.probe_reply.get().is_none()) && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(1));
    }
    let read_reply = |entry: &Arc<WorkerThread>| {
        (
            entry.worker,
            entry
                .probe_reply
                .get()
                .copied()
                .flatten()
                .map(|it| it.phase),
        )
    };
    select_suspects(&Vec::from_iter(entries.iter().map(read_reply)))
}

/// Selects from `workers`, whose phase is `None` if they are idle.
fn select_suspects(workers: &[(WorkerId, Option<JobPhase>)]) -> Vec<JobCrash> {
    let get_rank = |phase: Option<JobPhase>| match phase {
        None => 0,
        Some(JobPhase::Other) => 1,
        Some(JobPhase::Epoch(_) | JobPhase::Checkpoint(_)) => 2,
        // A reader must not be able to stop the job.
        Some(JobPhase::Query | JobPhase::Validation(_) | JobPhase::Configuration(_)) => 3,
    };
    // Any message puts a worker in `Other`, so that phase does not rule out another generation.
    let is_outranked = |&(worker, phase): &(WorkerId, Option<JobPhase>)| {
        workers.iter().any(|&(other_worker, other_phase)| {
            get_rank(other_phase) > get_rank(phase)
                && (other_phase != Some(JobPhase::Other)
                    || other_worker.generation == worker.generation)
        })
    };
    (workers.iter().filter(|it| !is_outranked(it)))
        .map(|&(worker, phase)| JobCrash {
            worker: Some(worker),
            phase: phase.unwrap_or(JobPhase::Other),
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_descendants_of_a_worker_belong_to_the_job() {
        let test_child = || std::thread::spawn(is_job_thread).join().unwrap();
        let test_grandchild = || std::thread::spawn(test_child).join().unwrap();
        let test_threads = || [is_job_thread(), test_child(), test_grandchild()];
        let _scope = SpawnScope::for_runtime();
        let worker = WorkerId {
            generation: 0,
            index: 0,
        };
        assert_eq!(run_worker_thread(worker, test_threads), [false, true, true]);
        assert_eq!(test_threads(), [false; 3]);
    }

    #[test]
    fn suspects_are_the_workers_that_run_the_code_of_the_job() {
        use JobPhase::{Epoch, Other, Query};

        for (phases, expected) in [
            ([None, None], vec![(0, Other), (1, Other)]),
            ([None, Some(Other)], vec![(1, Other)]),
            ([Some(Epoch(4)), Some(Other)], vec![(0, Epoch(4))]),
            ([Some(Epoch(4)), Some(Query)], vec![(1, Query)]),
        ] {
            let generation = 0;
            let workers = [0, 1].map(|index| (WorkerId { generation, index }, phases[index]));
            let suspects = select_suspects(&workers).into_iter();
            let actual = Vec::from_iter(suspects.map(|it| (it.worker.unwrap().index, it.phase)));
            assert_eq!(actual, expected);
        }
    }

    #[test]
    fn idle_candidate_is_a_suspect_while_the_active_worker_handles_a_message() {
        let [active, candidate] = [0, 1].map(|generation| WorkerId {
            generation,
            index: 0,
        });
        let suspects = select_suspects(&[(active, Some(JobPhase::Other)), (candidate, None)]);
        let workers = Vec::from_iter(suspects.iter().filter_map(|it| it.worker));
        assert_eq!(workers, [active, candidate]);
    }
}
