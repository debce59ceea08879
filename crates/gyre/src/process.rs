//! Process-wide setup: the async runtime, signals, resource limits and logging.

use std::io::{self, IsTerminal};

use tokio::signal::unix::{SignalKind, signal};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

/// The environment variable that holds the log filter.
pub const LOG_FILTER_VARIABLE: &str = "GYRE_LOG";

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

/// Raises the soft limit on open files, often 1,024, to the hard limit, if the system allows it.
pub fn raise_open_file_limit() {
    _ = rlimit::increase_nofile_limit(u64::MAX);
}

/// The format of log records.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    /// One line of text per record
    Text,
    /// One JSON object per record
    Json,
}

/// Sends log records to standard error, filtered by [`LOG_FILTER_VARIABLE`].
pub fn start_logging(format: LogFormat) {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var(LOG_FILTER_VARIABLE)
        .from_env_lossy();
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr)
        // Reporting a failed write to a closed standard error would panic.
        .log_internal_errors(false);
    match format {
        LogFormat::Text => builder
            .with_ansi(io::stderr().is_terminal())
            .with_target(false)
            .init(),
        LogFormat::Json => builder
            .json()
            .flatten_event(true)
            .with_thread_names(true)
            .init(),
    }
}
