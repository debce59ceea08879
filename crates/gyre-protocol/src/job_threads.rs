//! Relates a crash in a thread that the job has spawned to the workers of the node, or to its
//! clients' requests. The thread's [`SpawnOrigin`] selects between the two.

use std::cell::Cell;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use gyre_dataflow::{JobPhase, SpawnOrigin, SpawnScope};

use crate::WorkerId;
use crate::job_crash::JobCrash;

/// The time that all threads have to report their phases.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// A thread of the runtime that runs the job's code.
struct ThreadEntry {
    /// `None` if it does so for a client.
    worker: Option<WorkerId>,
    /// The `pthread_t`, which is a pointer on some systems.
    thread: usize,
    /// What a crash of this thread would have been when it was probed.
    probe_reply: OnceLock<Option<JobCrash>>,
}

static THREAD_ENTRIES: Mutex<Vec<Arc<ThreadEntry>>> = Mutex::new(Vec::new());

thread_local! {
    /// Null, or the calling thread's entry of [`THREAD_ENTRIES`].
    static OWN_ENTRY: Cell<*const ThreadEntry> = const { Cell::new(std::ptr::null()) };
}

/// Returns the code that has spawned the calling thread. A signal handler may call it.
pub fn get_thread_origin() -> SpawnOrigin {
    match OWN_ENTRY.get().is_null() {
        true => SpawnOrigin::get_current(),
        false => SpawnOrigin::Runtime,
    }
}

/// Calls `run` as the thread of `worker`, which [`list_suspects`] probes.
pub fn run_worker_thread<T>(worker: WorkerId, run: impl FnOnce() -> T) -> T {
    run_registered(Some(worker), SpawnOrigin::Job, run)
}

/// Calls `run`, which runs the job's code for a client. [`list_suspects`] probes the thread meanwhile.
pub fn run_for_client<T>(run: impl FnOnce() -> T) -> T {
    match OWN_ENTRY.get().is_null() {
        true => run_registered(None, SpawnOrigin::Client, run),
        false => run(),
    }
}

fn run_registered<T>(worker: Option<WorkerId>, origin: SpawnOrigin, run: impl FnOnce() -> T) -> T {
    struct Registration(Arc<ThreadEntry>);

    impl Drop for Registration {
        fn drop(&mut self) {
            OWN_ENTRY.set(std::ptr::null());
            lock_threads().retain(|entry| !Arc::ptr_eq(entry, &self.0));
        }
    }

    let registration = Registration(Arc::new(ThreadEntry {
        worker,
        // SAFETY: `pthread_self` has no preconditions.
        thread: unsafe { libc::pthread_self() } as usize,
        probe_reply: OnceLock::new(),
    }));
    OWN_ENTRY.set(Arc::as_ptr(&registration.0));
    lock_threads().push(Arc::clone(&registration.0));
    let _scope = SpawnScope::enter(origin);
    run()
}

fn lock_threads() -> std::sync::MutexGuard<'static, Vec<Arc<ThreadEntry>>> {
    (THREAD_ENTRIES.lock()).unwrap_or_else(PoisonError::into_inner)
}

extern "C" fn answer_probe(_: libc::c_int) {
    // SAFETY: The thread's `Registration` owns the entry for as long as the pointer is set.
    if let Some(entry) = unsafe { OWN_ENTRY.get().as_ref() } {
        _ = entry.probe_reply.set(JobCrash::from_current_thread());
    }
}

/// Returns the workers or the requests for which a crashed thread with `origin` most likely worked.
/// Call it only once.
pub fn list_suspects(origin: SpawnOrigin) -> Vec<JobCrash> {
    let (all_entries, deadline) = (lock_threads(), Instant::now() + PROBE_TIMEOUT);
    let is_for_client = origin == SpawnOrigin::Client;
    let entries =
        Vec::from_iter((all_entries.iter()).filter(|it| it.worker.is_none() == is_for_client));
    // SAFETY: A zeroed action is valid, and the handler neither allocates nor waits. No listed thread
    // can end while `all_entries` is locked.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = answer_probe as *const () as libc::sighandler_t;
        action.sa_flags = libc::SA_RESTART;
        let signal = SpawnOrigin::JOB_SIGNAL;
        libc::sigaction(signal, &raw const action, std::ptr::null_mut());
        for entry in &entries {
            libc::pthread_kill(entry.thread as libc::pthread_t, signal);
        }
    }
    while entries.iter().any(|it| it.probe_reply.get().is_none()) && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(1));
    }
    let replies = (entries.iter()).map(|it| (it.worker, it.probe_reply.get().copied().flatten()));
    if is_for_client {
        return replies.filter_map(|(_, crash)| crash).collect();
    }
    let workers = replies.filter_map(|(worker, crash)| Some((worker?, crash.map(|it| it.phase))));
    select_suspects(&Vec::from_iter(workers))
}

/// Selects from `workers`, whose phase is `None` if they are idle.
fn select_suspects(workers: &[(WorkerId, Option<JobPhase>)]) -> Vec<JobCrash> {
    let get_rank = |phase: Option<JobPhase>| match phase {
        None => 0,
        Some(JobPhase::Other) => 1,
        Some(JobPhase::Epoch(_) | JobPhase::Checkpoint(_)) => 2,
        Some(JobPhase::Query | JobPhase::Validation(_) | JobPhase::Configuration(_)) => 3,
    };
    // A busy worker does not rule out the detached thread of another generation. A query does,
    // because a reader must not be able to stop the job. A rebuild only repeats what has succeeded.
    let is_outranked = |&(worker, phase): &(WorkerId, Option<JobPhase>)| {
        workers.iter().any(|&(other_worker, other_phase)| {
            get_rank(other_phase) > get_rank(phase)
                && (other_phase == Some(JobPhase::Query)
                    || worker.is_rebuild() && other_phase != Some(JobPhase::Other)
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
    fn only_descendants_of_a_worker_or_a_request_belong_to_the_job() {
        use SpawnOrigin::{Client, Job, Runtime};

        let test_child = || std::thread::spawn(get_thread_origin).join().unwrap();
        let test_grandchild = || std::thread::spawn(test_child).join().unwrap();
        let test_threads = || [get_thread_origin(), test_child(), test_grandchild()];
        let _scope = SpawnScope::enter(Runtime);
        let worker = WorkerId {
            generation: 0,
            index: 0,
        };
        assert_eq!(run_worker_thread(worker, test_threads), [Runtime, Job, Job]);
        assert_eq!(run_for_client(test_threads), [Runtime, Client, Client]);
        assert_eq!(test_threads(), [Runtime; 3]);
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
    fn idle_rebuild_is_no_suspect_while_the_active_worker_computes() {
        let generations = [0, crate::control::REBUILD_GENERATION_FLAG];
        let [active, rebuild] = generations.map(|generation| WorkerId {
            generation,
            index: 0,
        });
        let suspects = select_suspects(&[(active, Some(JobPhase::Epoch(4))), (rebuild, None)]);
        assert_eq!(
            Vec::from_iter(suspects.iter().map(|it| it.worker)),
            [Some(active)]
        );
    }

    #[test]
    fn idle_candidate_is_a_suspect_while_the_active_worker_is_busy() {
        let [active, candidate] = [0, 1].map(|generation| WorkerId {
            generation,
            index: 0,
        });
        for phase in [JobPhase::Other, JobPhase::Epoch(4)] {
            let suspects = select_suspects(&[(active, Some(phase)), (candidate, None)]);
            let workers = Vec::from_iter(suspects.iter().filter_map(|it| it.worker));
            assert_eq!(workers, [active, candidate]);
        }
    }
}
