//! Restarts the process after a [`JobCrash`], and passes the crashes so far to the new one.
//!
//! They travel in the environment, so a restart by the operator forgets them.

use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result};
use gyre_dataflow::JobPhase;
use gyre_protocol::job_crash::JobCrash;

use crate::process::restart_process;

const CRASHES_VARIABLE: &str = "GYRE_JOB_CRASHES";

const CRASH_SIGNALS: [libc::c_int; 2] = [libc::SIGSEGV, libc::SIGABRT];

/// The time after which the signal ends the process. The crashed thread may hold a lock that the restart needs.
const RESTART_TIMEOUT: Duration = Duration::from_secs(30);

/// The occurrences of one crash after which its workers stop.
const MAX_CRASH_COUNT: usize = 2;

/// The first crash in this process.
static CRASH: OnceLock<JobCrash> = OnceLock::new();

/// The replaced action of each of [`CRASH_SIGNALS`], such as Rust's report of a stack overflow.
static PREVIOUS_ACTIONS: OnceLock<[libc::sigaction; 2]> = OnceLock::new();

/// Handles crashes from now on, and returns those that have recurred in the processes that this one
/// has replaced. As with a panic, one retry rules out a fault of the hardware.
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
    // Each is returned once, because a worker that fails again within its limits is not restored.
    let is_last_attempt =
        |&index: &usize| count_occurrences(&crashes[index], &crashes[..=index]) == MAX_CRASH_COUNT;
    let indexes = (0..crashes.len()).filter(is_last_attempt);
    Ok(indexes.map(|index| crashes[index]).collect())
}

/// Counts the `crashes` of any worker in the same phase of the same job as `crash`.
fn count_occurrences(crash: &JobCrash, crashes: &[JobCrash]) -> usize {
    // Each attempt at a rebuild has another generation.
    let get_key =
        |it: &JobCrash| (!it.worker.is_rebuild()).then_some((it.worker.generation, it.phase));
    crashes
        .iter()
        .filter(|it| get_key(it) == get_key(crash))
        .count()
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

extern "C" fn handle_signal(number: libc::c_int) {
    if let Some(crash) = JobCrash::from_current_thread() {
        _ = CRASH.set(crash);
        std::thread::sleep(RESTART_TIMEOUT);
    }
    let previous_action = &PREVIOUS_ACTIONS.wait()[usize::from(number == CRASH_SIGNALS[1])];
    // SAFETY: `sigaction` has returned `previous_action` for this signal.
    unsafe {
        libc::sigaction(number, previous_action, std::ptr::null_mut());
        // A faulting instruction repeats its signal by itself.
        if number == libc::SIGABRT {
            libc::raise(number);
        }
    }
}

/// Runs on its own thread, because the new process would inherit a worker's priority and signal mask.
fn restart_after_crash(mut crashes: Vec<JobCrash>) -> ! {
    let crash = *CRASH.wait();
    if count_occurrences(&crash, &crashes) >= MAX_CRASH_COUNT {
        tracing::error!("stopping the node, because a restart has not prevented this: {crash}");
    } else {
        tracing::error!("restarting the process: {crash}");
        // A reader must not be able to stop the job.
        crashes.extend((crash.phase != JobPhase::Query).then_some(crash));
        let text = serde_json::to_string(&crashes).expect("a crash is serializable");
        let error = restart_process(&[(CRASHES_VARIABLE, &text)]);
        tracing::error!("cannot restart: {error}");
    }
    crate::logging::flush_records();
    std::process::exit(1)
}
