//! Process-wide setup: the async runtime, signals and resource limits.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::signal::unix::{SignalKind, signal};

const STOP_SIGNALS: [libc::c_int; 2] = [libc::SIGINT, libc::SIGTERM];

static IS_STOP_REQUESTED: AtomicBool = AtomicBool::new(false);
static IS_RESTARTING: AtomicBool = AtomicBool::new(false);

/// Returns the file name under which this process was started, for commands that it suggests.
pub fn get_program_name() -> String {
    let path = std::path::PathBuf::from(std::env::args_os().next().unwrap_or_default());
    (path.file_name()).map_or("gyre".to_owned(), |name| {
        name.to_string_lossy().into_owned()
    })
}

/// Returns the number of cores that this process may use.
pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Runs `future` with one thread per core, up to `max_thread_count`.
pub fn run_async(
    max_thread_count: Option<usize>,
    future: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(count_cores().min(max_thread_count.unwrap_or(usize::MAX)))
        .enable_all()
        .build()?;
    let result = runtime.block_on(future);
    // A blocked read of standard input must not delay the exit.
    runtime.shutdown_background();
    result
}

/// Intercepts SIGINT and SIGTERM from now on, and returns a future that waits for either.
pub fn listen_for_stop_signal() -> io::Result<impl Future<Output = ()>> {
    // Tokio's handler calls the one that it replaces.
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        for number in STOP_SIGNALS {
            // SAFETY: The handler uses only atomics and `_exit`, which are async-signal-safe.
            unsafe {
                libc::signal(
                    number,
                    record_stop_signal as *const () as libc::sighandler_t,
                )
            };
        }
    });
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    change_stop_signal_mask(libc::SIG_UNBLOCK);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

extern "C" fn record_stop_signal(_: libc::c_int) {
    IS_STOP_REQUESTED.store(true, Ordering::SeqCst);
    exit_if_restart_is_canceled();
}

/// A restart would discard the stop signal that this process has received.
fn exit_if_restart_is_canceled() {
    if IS_STOP_REQUESTED.load(Ordering::SeqCst) && IS_RESTARTING.load(Ordering::SeqCst) {
        // SAFETY: `_exit` has no preconditions.
        unsafe { libc::_exit(0) }
    }
}

/// Applies `operation`, `SIG_BLOCK` or `SIG_UNBLOCK`, to the stop signals in the calling thread.
fn change_stop_signal_mask(operation: libc::c_int) {
    // SAFETY: `signals` is initialized by `sigemptyset`, and outlives the calls.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigemptyset(&raw mut signals);
        for number in STOP_SIGNALS {
            libc::sigaddset(&raw mut signals, number);
        }
        libc::pthread_sigmask(operation, &raw const signals, std::ptr::null_mut());
    }
}

/// Replaces this process by a new run of the same command, or exits if a stop signal has arrived.
/// `variables` are added to its environment. Returns only if the replacement fails.
pub fn restart_process(variables: &[(&str, &str)]) -> io::Error {
    crate::logging::flush_records();
    // A signal during the replacement stays pending until the new run listens for it.
    change_stop_signal_mask(libc::SIG_BLOCK);
    IS_RESTARTING.store(true, Ordering::SeqCst);
    exit_if_restart_is_canceled();
    let mut arguments = std::env::args_os();
    let name = arguments.next().unwrap_or_default();
    match std::env::current_exe() {
        Ok(path) => Command::new(path)
            .arg0(name)
            .args(arguments)
            .envs(variables.iter().copied())
            .exec(),
        Err(error) => error,
    }
}

/// Raises the soft limit on open files, often 1,024, to the hard limit, if the system allows it.
pub fn raise_open_file_limit() {
    _ = rlimit::increase_nofile_limit(u64::MAX);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The path of a file that the first run of the child process creates.
    const MARKER_VARIABLE: &str = "GYRE_TEST_RESTART_MARKER";
    const RESTARTED_EXIT_CODE: i32 = 42;

    fn raise_stop_signal() {
        // SAFETY: `raise` takes no pointers.
        assert_eq!(unsafe { libc::raise(libc::SIGTERM) }, 0);
    }

    /// Runs the test `name` in a child process that calls `before_restart` and restarts itself.
    /// After that, it exits with [`RESTARTED_EXIT_CODE`] once it has received a new signal.
    fn run_restarting_process(name: &str, before_restart: fn()) -> Option<i32> {
        if let Some(path) = std::env::var_os(MARKER_VARIABLE) {
            let run_child = async {
                let stop_signal = listen_for_stop_signal()?;
                if std::fs::File::create_new(path).is_ok() {
                    before_restart();
                    return Err(restart_process(&[]).into());
                }
                raise_stop_signal();
                tokio::time::timeout(std::time::Duration::from_secs(60), stop_signal).await?;
                std::process::exit(RESTARTED_EXIT_CODE)
            };
            run_async(Some(1), run_child).unwrap();
        }
        let directory = tempfile::tempdir().unwrap();
        let output = Command::new(std::env::current_exe().unwrap())
            .arg(name)
            .env(MARKER_VARIABLE, directory.path().join("marker"))
            .output();
        output.unwrap().status.code()
    }

    #[test]
    fn stop_signal_prevents_a_restart() {
        let exit_code = run_restarting_process("stop_signal_prevents_a_restart", raise_stop_signal);
        assert_eq!(exit_code, Some(0));
    }

    #[test]
    fn restarted_process_receives_stop_signals() {
        let exit_code = run_restarting_process("restarted_process_receives_stop_signals", || ());
        assert_eq!(exit_code, Some(RESTARTED_EXIT_CODE));
    }
}
