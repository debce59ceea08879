//! Restarts the process after a [`JobCrash`], and passes the crashes so far to the new one.
//!
//! They travel in the environment, so a restart by the operator forgets them.

use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result};
use gyre_dataflow::JobPhase;
use gyre_service::job_crash::JobCrash;

use crate::process::restart_process;

const CRASHES_VARIABLE: &str = "GYRE_JOB_CRASHES";

const CRASH_SIGNALS: [libc::c_int; 2] = [libc::SIGSEGV, libc::SIGABRT];

/// The time after which the signal ends the process. The crashed thread may hold a lock that the restart needs.
const RESTART_TIMEOUT: Duration = Duration::from_secs(30);

/// The first crash in this process.
static CRASH: OnceLock<JobCrash> = OnceLock::new();

/// The replaced action of each of [`CRASH_SIGNALS`], such as Rust's report of a stack overflow.
static PREVIOUS_ACTIONS: OnceLock<[libc::sigaction; 2]> = OnceLock::new();

/// Handles crashes from now on, and returns those of the processes that this one has replaced.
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
    Ok(crashes)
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
    if crashes.contains(&crash) {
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
