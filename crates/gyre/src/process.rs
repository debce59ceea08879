//! Process-wide setup: the async runtime, signals and resource limits.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

use tokio::signal::unix::{SignalKind, signal};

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
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Replaces this process by a new run of the same command. Returns only if that fails.
pub fn restart_process() -> io::Error {
    crate::logging::flush_records();
    let mut arguments = std::env::args_os();
    let name = arguments.next().unwrap_or_default();
    match std::env::current_exe() {
        Ok(path) => Command::new(path).arg0(name).args(arguments).exec(),
        Err(error) => error,
    }
}

/// Raises the soft limit on open files, often 1,024, to the hard limit, if the system allows it.
pub fn raise_open_file_limit() {
    _ = rlimit::increase_nofile_limit(u64::MAX);
}
