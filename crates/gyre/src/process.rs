//! Process-wide setup: the async runtime, signals and resource limits.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering};

use gyre_dataflow::{SpawnOrigin, SpawnScope};
use tokio::signal::unix::{SignalKind, signal};

const STOP_SIGNALS: [libc::c_int; 2] = [libc::SIGINT, libc::SIGTERM];

/// What supervisors and log rotation send to request a reload. By default they end a process.
const RELOAD_SIGNALS: [(libc::c_int, &str); 3] = [
    (libc::SIGHUP, "SIGHUP"),
    (libc::SIGUSR1, "SIGUSR1"),
    (libc::SIGUSR2, "SIGUSR2"),
];

static IS_STOP_REQUESTED: AtomicBool = AtomicBool::new(false);
static IS_RESTARTING: AtomicBool = AtomicBool::new(false);

/// Returns the file name under which this process was started, for commands that it suggests.
pub fn get_program_name() -> String {
    let path = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    (path.file_name()).map_or("gyre".to_owned(), |name| {
        name.to_string_lossy().into_owned()
    })
}

/// Returns a path that opens or starts the running executable. On Linux it does so even after an
/// upgrade has replaced or deleted the file.
pub fn get_executable_path() -> io::Result<PathBuf> {
    match cfg!(target_os = "linux") {
        true => Ok("/proc/self/exe".into()),
        false => std::env::current_exe(),
    }
}

/// Returns a command without arguments that starts the running executable under this process's name.
pub fn create_self_command() -> io::Result<Command> {
    let mut command = Command::new(get_executable_path()?);
    command.arg0(std::env::args_os().next().unwrap_or_default());
    Ok(command)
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
    change_signal_mask(libc::SIG_UNBLOCK, &STOP_SIGNALS);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Logs each of [`RELOAD_SIGNALS`] from now on, instead of ending the process.
pub fn ignore_reload_signals() -> io::Result<()> {
    for (number, name) in RELOAD_SIGNALS {
        let mut signals = signal(SignalKind::from_raw(number))?;
        change_signal_mask(libc::SIG_UNBLOCK, &[number]);
        tokio::spawn(async move {
            while signals.recv().await.is_some() {
                tracing::warn!("ignoring {name}; SIGTERM stops the node");
            }
        });
    }
    Ok(())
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

/// Applies `operation`, `SIG_BLOCK` or `SIG_UNBLOCK`, to the signal `numbers` in the calling thread.
fn change_signal_mask(operation: libc::c_int, numbers: &[libc::c_int]) {
    // SAFETY: `signals` is initialized by `sigemptyset`, and outlives the calls.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigemptyset(&raw mut signals);
        for &number in numbers {
            libc::sigaddset(&raw mut signals, number);
        }
        libc::pthread_sigmask(operation, &raw const signals, std::ptr::null_mut());
    }
}

/// Replaces this process by a new run of the same executable and arguments, or exits if a stop signal
/// has arrived. `variables` are added to its environment. Returns only if the replacement fails.
pub fn restart_process(variables: &[(&str, &str)]) -> io::Error {
    crate::logging::flush_records();
    // A signal during the replacement stays pending until the new run listens for it.
    change_signal_mask(libc::SIG_BLOCK, &STOP_SIGNALS);
    change_signal_mask(libc::SIG_BLOCK, &RELOAD_SIGNALS.map(|(number, _)| number));
    IS_RESTARTING.store(true, Ordering::SeqCst);
    exit_if_restart_is_canceled();
    let _scope = SpawnScope::enter(SpawnOrigin::Job);
    match create_self_command() {
        Ok(mut command) => command
            .args(std::env::args_os().skip(1))
            .envs(variables.iter().copied())
            .exec(),
        Err(error) => error,
    }
}

/// Sets the limits, the name and the signal actions that every command needs.
pub fn prepare_process() {
    // The soft limit on open files is often 1,024.
    _ = rlimit::increase_nofile_limit(u64::MAX);
    // Linux names a process of `create_self_command` after the link.
    if std::fs::read("/proc/self/comm").is_ok_and(|name| name == b"exe\n") {
        _ = std::fs::write("/proc/self/comm", get_program_name());
    }
    // The kernel discards a signal to a container's first process unless that has a handler.
    if std::process::id() == 1 {
        for number in STOP_SIGNALS {
            // SAFETY: The handler uses only `sigaction` and `_exit`, which are async-signal-safe.
            unsafe {
                libc::signal(
                    number,
                    exit_unless_handled as *const () as libc::sighandler_t,
                )
            };
        }
    }
}

/// Stands in for the default action. It does nothing when Tokio's handler, having replaced it, calls it.
extern "C" fn exit_unless_handled(number: libc::c_int) {
    // SAFETY: A zeroed action is valid, and `action` outlives the call that fills it.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(number, std::ptr::null(), &raw mut action);
        if action.sa_sigaction == exit_unless_handled as *const () as libc::sighandler_t {
            libc::_exit(128 + number);
        }
    }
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
