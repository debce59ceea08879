//! Restarts the process after a [`JobCrash`], and passes the crashes so far to the new one.
//!
//! They travel in the environment, so a restart by the operator forgets them.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use gyre_dataflow::{JobPhase, SpawnOrigin};
use gyre_protocol::job_crash::JobCrash;
use gyre_protocol::job_threads::{get_thread_origin, list_suspects};

use crate::process::restart_process;

const CRASHES_VARIABLE: &str = "GYRE_JOB_CRASHES";

/// Holds the description of the last crash, for the status.
pub(super) const LAST_CRASH_VARIABLE: &str = "GYRE_LAST_JOB_CRASH";

const CRASH_SIGNALS: [libc::c_int; 4] = [libc::SIGSEGV, libc::SIGABRT, libc::SIGILL, libc::SIGFPE];

/// The time after which the signal ends the process. The crashed thread may hold a lock that the restart needs.
const RESTART_TIMEOUT: Duration = Duration::from_secs(30);

/// The occurrences of one crash after which its workers stop, or its event is refused.
const MAX_CRASH_COUNT: usize = 2;

/// The uptime after which a crash in [`JobPhase::Other`] is not a repetition of an earlier one.
const CRASH_EXPIRY: Duration = Duration::from_secs(3600);

/// Bounds the length of the environment. Beyond it, the oldest crash on an event or a job file is
/// forgotten.
const MAX_VALIDATION_CRASH_COUNT: usize = 512;

/// What a crashed thread knows of itself.
#[derive(Clone, Copy)]
enum CrashReport {
    /// It belongs to the runtime, and was running the job's code.
    Exact(JobCrash),
    /// The job's code has spawned it, so its purpose must be inferred.
    Spawned(SpawnOrigin),
}

/// The first crash in this process.
static CRASH: OnceLock<CrashReport> = OnceLock::new();

/// The replaced action of each of [`CRASH_SIGNALS`], such as Rust's report of a stack overflow.
static PREVIOUS_ACTIONS: OnceLock<[libc::sigaction; CRASH_SIGNALS.len()]> = OnceLock::new();

/// Handles crashes from now on, and returns those that have recurred in the processes that this one
/// has replaced. As with a panic, one retry rules out a fault of the hardware. A job file whose
/// check has crashed gets none, because its refusal stops nothing.
pub(super) fn install_crash_handler() -> Result<Vec<JobCrash>> {
    let crashes: Vec<JobCrash> = match std::env::var(CRASHES_VARIABLE) {
        Ok(text) => serde_json::from_str(&text)
            .with_context(|| format!("{CRASHES_VARIABLE} is invalid; unset it"))?,
        Err(_) => Vec::new(),
    };
    let known_crashes = crashes.clone();
    let builder = std::thread::Builder::new().name("crash-handler".to_owned());
    builder.spawn(|| restart_after_crash(known_crashes))?;
    PREVIOUS_ACTIONS.get_or_init(|| CRASH_SIGNALS.map(replace_action));
    // SAFETY: `report_crash` does not unwind.
    let result = unsafe { libc::atexit(report_crash) };
    anyhow::ensure!(result == 0, "cannot register an exit handler");
    // Each is returned once, because a worker that fails again within its limits is not restored.
    let is_last_attempt = |&index: &usize| {
        let crash = &crashes[index];
        matches!(crash.phase, JobPhase::Configuration(_))
            || count_occurrences(crash, &crashes[..=index]) == MAX_CRASH_COUNT
    };
    let indexes = (0..crashes.len()).filter(is_last_attempt);
    Ok(indexes.map(|index| crashes[index]).collect())
}

/// Counts the `crashes` of any worker in the same phase of the same job as `crash`.
fn count_occurrences(crash: &JobCrash, crashes: &[JobCrash]) -> usize {
    // Each attempt at a rebuild has another generation.
    let get_key = |it: &JobCrash| {
        (!it.is_in_rebuild()).then_some((it.worker.map(|worker| worker.generation), it.phase))
    };
    crashes
        .iter()
        .filter(|it| get_key(it) == get_key(crash))
        .count()
}

fn is_validation(crash: &JobCrash) -> bool {
    matches!(
        crash.phase,
        JobPhase::Validation(_) | JobPhase::Configuration(_)
    )
}

fn replace_action(number: libc::c_int) -> libc::sigaction {
    // SAFETY: Zeroed actions are valid. The handler reads thread-local cells, sets a `OnceLock` and
    // makes system calls, none of which allocates or takes a lock that the crashed code can hold.
    unsafe {
        let [mut action, mut previous_action]: [libc::sigaction; 2] = std::mem::zeroed();
        action.sa_sigaction = handle_signal as *const () as libc::sighandler_t;
        // Rust gives each thread an alternate stack.
        action.sa_flags = libc::SA_ONSTACK;
        libc::sigaction(number, &raw const action, &raw mut previous_action);
        previous_action
    }
}

/// Waits for the restart if the calling thread runs the job's code.
extern "C" fn report_crash() {
    let report = match (JobCrash::from_current_thread(), get_thread_origin()) {
        (Some(crash), _) => CrashReport::Exact(crash),
        (None, SpawnOrigin::Runtime) => return,
        (None, origin) => CrashReport::Spawned(origin),
    };
    _ = CRASH.set(report);
    std::thread::sleep(RESTART_TIMEOUT);
}

extern "C" fn handle_signal(number: libc::c_int) {
    report_crash();
    let index = CRASH_SIGNALS.iter().position(|&it| it == number);
    let previous_action = &PREVIOUS_ACTIONS.wait()[index.unwrap_or(0)];
    // SAFETY: `sigaction` has returned `previous_action` for this signal.
    unsafe {
        libc::sigaction(number, previous_action, std::ptr::null_mut());
        // Rust's report of a stack overflow needs the faulting instruction to repeat its signal.
        if number != libc::SIGSEGV {
            libc::raise(number);
        }
    }
}

/// Runs on its own thread, because the new process would inherit a worker's priority and signal mask.
fn restart_after_crash(mut crashes: Vec<JobCrash>) -> ! {
    let start_time = Instant::now();
    let report = *CRASH.wait();
    let mut suspects = match report {
        CrashReport::Exact(crash) => vec![crash],
        CrashReport::Spawned(origin) => list_suspects(origin),
    };
    if suspects.is_empty() {
        let (worker, phase) = (None, JobPhase::Other);
        suspects.push(JobCrash { worker, phase });
    }
    remove_expired_crashes(&mut crashes, start_time.elapsed());
    retain_newest_generation(&mut suspects, &crashes);
    let crash = suspects[0];
    if record_crash(&mut crashes, report, &suspects) {
        tracing::error!("restarting the process: {crash}");
        let text = serde_json::to_string(&crashes).expect("a crash is serializable");
        let error = restart_process(&[
            (CRASHES_VARIABLE, &text),
            (LAST_CRASH_VARIABLE, &crash.to_string()),
        ]);
        tracing::error!("cannot restart: {error}");
    } else {
        tracing::error!("stopping the node, because a restart has not prevented this: {crash}");
    }
    crate::logging::flush_records();
    // SAFETY: `_exit` has no preconditions. Unlike `exit`, it does not wait for a job's call of that.
    unsafe { libc::_exit(1) }
}

/// Forgets the `crashes` without an epoch that have not recurred, if `uptime` exceeds [`CRASH_EXPIRY`].
fn remove_expired_crashes(crashes: &mut Vec<JobCrash>, uptime: Duration) {
    if uptime > CRASH_EXPIRY {
        let all_crashes = crashes.clone();
        crashes.retain(|it| {
            it.phase != JobPhase::Other || count_occurrences(it, &all_crashes) >= MAX_CRASH_COUNT
        });
    }
}

/// Reduces `suspects` to the newest generation that `crashes` has not stopped.
///
/// A candidate thus fails before the active job does. If the latter is the cause, it crashes again.
/// Such a crash has no epoch, because a candidate that catches up is in another one each time.
fn retain_newest_generation(suspects: &mut Vec<JobCrash>, crashes: &[JobCrash]) {
    let get_generation = |crash: &JobCrash| crash.worker.map(|worker| worker.generation);
    let is_running = |&&crash: &&JobCrash| {
        [crash.phase, JobPhase::Other]
            .into_iter()
            .all(|phase| count_occurrences(&JobCrash { phase, ..crash }, crashes) < MAX_CRASH_COUNT)
    };
    if let Some(generation) = suspects.iter().filter(is_running).map(get_generation).max() {
        let has_older_generation =
            (suspects.iter().filter(is_running)).any(|it| get_generation(it) < generation);
        suspects.retain(|it| get_generation(it) == generation);
        if has_older_generation {
            let counted_crashes = suspects.iter_mut().filter(|it| it.phase != JobPhase::Query);
            counted_crashes.for_each(|crash| crash.phase = JobPhase::Other);
        }
    }
}

/// Adds the `suspects` of `report` to `crashes`. Returns whether the node restarts, or else ends.
fn record_crash(crashes: &mut Vec<JobCrash>, report: CrashReport, suspects: &[JobCrash]) -> bool {
    let is_new = add_suspects(crashes, suspects);
    match report {
        // Only an inferred event needs a retry, because a valid one may have been converted meanwhile.
        CrashReport::Exact(crash) if matches!(crash.phase, JobPhase::Validation(_)) => {
            add_suspects(crashes, suspects);
            is_new
        }
        // Only a further request repeats the crash, and a client must not be able to end the node.
        CrashReport::Spawned(SpawnOrigin::Client) => true,
        _ => is_new,
    }
}

/// Adds the `suspects` of one crash to `crashes`. Returns `false` if all were already being prevented.
fn add_suspects(crashes: &mut Vec<JobCrash>, suspects: &[JobCrash]) -> bool {
    let previous_count = crashes.len();
    // A reader must not be able to stop the job.
    let is_query = |crash: &JobCrash| crash.phase == JobPhase::Query;
    for crash in suspects.iter().filter(|crash| !is_query(crash)) {
        if count_occurrences(crash, crashes) < MAX_CRASH_COUNT
            && count_occurrences(crash, &crashes[previous_count..]) == 0
        {
            crashes.push(*crash);
        }
    }
    let must_restart = crashes.len() > previous_count || suspects.iter().any(is_query);
    while crashes.iter().filter(|it| is_validation(it)).count() > MAX_VALIDATION_CRASH_COUNT {
        crashes.extract_if(.., |it| is_validation(it)).next();
    }
    must_restart
}

#[cfg(test)]
mod tests {
    use gyre_protocol::WorkerId;

    use super::*;

    #[test]
    fn crash_with_several_suspects_counts_once() {
        let suspects = [0, 1, 2].map(|index| JobCrash {
            worker: Some(WorkerId {
                generation: 0,
                index,
            }),
            phase: JobPhase::Epoch(7),
        });
        let mut crashes = Vec::new();
        let restarts = [(); 3].map(|()| add_suspects(&mut crashes, &suspects));
        assert_eq!((restarts, crashes.len()), ([true, true, false], 2));
    }

    fn create_crash(generation: u64, phase: JobPhase) -> JobCrash {
        let worker = Some(WorkerId {
            generation,
            index: 0,
        });
        JobCrash { worker, phase }
    }

    #[test]
    fn crashes_without_an_epoch_stop_the_candidate_before_the_active_job() {
        let [active, candidate] = [0, 1].map(|it| create_crash(it, JobPhase::Other));
        let mut crashes = Vec::new();
        let restarts = [(); 5].map(|()| {
            let mut suspects = vec![active, candidate];
            retain_newest_generation(&mut suspects, &crashes);
            add_suspects(&mut crashes, &suspects)
        });
        assert_eq!(restarts, [true, true, true, true, false]);
        assert_eq!(crashes, [candidate, candidate, active, active]);
    }

    #[test]
    fn crashes_in_different_epochs_stop_the_candidate_beside_a_busy_job() {
        let mut crashes = Vec::new();
        for epoch in [3, 4] {
            let mut suspects = [0, 1]
                .map(|it| create_crash(it, JobPhase::Epoch(epoch)))
                .to_vec();
            retain_newest_generation(&mut suspects, &crashes);
            add_suspects(&mut crashes, &suspects);
        }
        assert_eq!(crashes, [create_crash(1, JobPhase::Other); 2]);
    }

    #[test]
    fn crash_of_the_active_job_keeps_its_epoch_beside_a_stopped_candidate() {
        let active = create_crash(0, JobPhase::Epoch(4));
        let candidate = create_crash(1, JobPhase::Other);
        let mut suspects = vec![active, candidate];
        retain_newest_generation(&mut suspects, &[candidate; MAX_CRASH_COUNT]);
        assert_eq!(suspects, [active]);
    }

    #[test]
    fn inferred_event_needs_two_crashes_and_an_exact_one_needs_one() {
        let (worker, phase) = (None, JobPhase::Validation(7));
        let crash = JobCrash { worker, phase };
        for (report, expected_count) in [
            (CrashReport::Spawned(SpawnOrigin::Client), 1),
            (CrashReport::Exact(crash), MAX_CRASH_COUNT),
        ] {
            let mut crashes = Vec::new();
            assert!(record_crash(&mut crashes, report, &[crash]));
            assert_eq!(count_occurrences(&crash, &crashes), expected_count);
        }
    }

    #[test]
    fn only_a_single_crash_without_an_epoch_expires() {
        let [single, repeated] = [0, 1].map(|it| create_crash(it, JobPhase::Other));
        let in_epoch = create_crash(0, JobPhase::Epoch(7));
        let mut crashes = vec![single, repeated, repeated, in_epoch];
        remove_expired_crashes(&mut crashes, CRASH_EXPIRY / 2);
        assert_eq!(crashes.len(), 4);
        remove_expired_crashes(&mut crashes, CRASH_EXPIRY * 2);
        assert_eq!(crashes, [repeated, repeated, in_epoch]);
    }

    #[test]
    fn clients_neither_end_the_node_nor_fill_its_environment() {
        let mut crashes = Vec::new();
        for phase in (0..1000).flat_map(|hash| [JobPhase::Query, JobPhase::Validation(hash)]) {
            assert!(add_suspects(
                &mut crashes,
                &[JobCrash {
                    worker: None,
                    phase
                }]
            ));
        }
        assert_eq!(crashes.len(), MAX_VALIDATION_CRASH_COUNT);
        assert_eq!(crashes.last().unwrap().phase, JobPhase::Validation(999));
    }
}
