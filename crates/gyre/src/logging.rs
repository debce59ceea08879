//! Logging that never blocks.
//!
//! Standard error can be a pipe whose reader has stalled. Only one thread writes to it, and records
//! are dropped while its queue is full.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use gyre_tools::escape_controls;
use tracing::Level;
use tracing_subscriber::EnvFilter;

/// The environment variable that holds the log filter.
pub const LOG_FILTER_VARIABLE: &str = "GYRE_LOG";

const MAX_QUEUED_RECORD_COUNT: usize = 8192;

/// How long an exiting process waits for its queued records.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

static QUEUE: OnceLock<SyncSender<Vec<u8>>> = OnceLock::new();
static UNWRITTEN_RECORD_COUNT: AtomicUsize = AtomicUsize::new(0);
static DROPPED_RECORD_COUNT: AtomicUsize = AtomicUsize::new(0);

/// The format of log records.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    /// One line of text per record
    Text,
    /// One JSON object per record
    Json,
}

/// Sends log records and panic messages to standard error. [`LOG_FILTER_VARIABLE`] overrides
/// `default_level`.
pub fn start_logging(format: LogFormat, default_level: Level) -> io::Result<()> {
    let (sender, receiver) = sync_channel(MAX_QUEUED_RECORD_COUNT);
    (std::thread::Builder::new().name("stderr".to_owned())).spawn(|| write_records(receiver))?;
    _ = QUEUE.set(sender);
    std::panic::set_hook(Box::new(|panic| {
        let thread = std::thread::current();
        print_line(format!(
            "thread '{}' {panic}",
            thread.name().unwrap_or_default()
        ));
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            print_line(backtrace.to_string());
        }
    }));

    let directives = std::env::var(LOG_FILTER_VARIABLE).unwrap_or_default();
    let filter = EnvFilter::builder()
        .with_default_directive(default_level.into())
        .parse_lossy(translate_module_paths(directives));
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| RecordWriter);
    match format {
        // Colors would be escaped with the control characters of users' text.
        LogFormat::Text => builder.with_ansi(false).with_target(false).init(),
        LogFormat::Json => builder
            .json()
            .flatten_event(true)
            .with_thread_names(true)
            .init(),
    }
    Ok(())
}

/// Replaces the module paths of release 0.1.0 in `directives` by the crates that hold that code.
fn translate_module_paths(directives: String) -> String {
    let modules = ["checkpoint", "control", "execution", "input", "transport"];
    modules.iter().fold(directives, |directives, module| {
        directives.replace(&format!("gyre_node::{module}"), &format!("gyre_{module}"))
    })
}

/// Prints `line` to standard error. After [`start_logging`] it does not block.
pub fn print_line(line: String) {
    submit_record(&(line + "\n"));
}

/// Waits until the queued records are written, for at most [`FLUSH_TIMEOUT`].
pub fn flush_records() {
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    while UNWRITTEN_RECORD_COUNT.load(Ordering::SeqCst) > 0 && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn submit_record(text: &str) {
    let record = escape_controls(text).into_owned().into_bytes();
    let Some(queue) = QUEUE.get() else {
        _ = io::stderr().write_all(&record);
        return;
    };
    UNWRITTEN_RECORD_COUNT.fetch_add(1, Ordering::SeqCst);
    if queue.try_send(record).is_err() {
        UNWRITTEN_RECORD_COUNT.fetch_sub(1, Ordering::SeqCst);
        DROPPED_RECORD_COUNT.fetch_add(1, Ordering::SeqCst);
    }
}

fn write_records(queue: Receiver<Vec<u8>>) {
    while let Ok(first_record) = queue.recv() {
        for record in std::iter::once(first_record).chain(queue.try_iter()) {
            _ = io::stderr().write_all(&record);
            UNWRITTEN_RECORD_COUNT.fetch_sub(1, Ordering::SeqCst);
        }
        let record_count = DROPPED_RECORD_COUNT.swap(0, Ordering::SeqCst);
        if record_count > 0 {
            tracing::warn!(
                record_count,
                "dropped log records, because standard error was not read"
            );
        }
    }
}

/// Takes each write as one record, which is how the subscriber calls it.
struct RecordWriter;

impl Write for RecordWriter {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        submit_record(&String::from_utf8_lossy(record));
        Ok(record.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn filter_accepts_the_module_paths_of_release_0_1() {
        let directives = "info,gyre_node::control::tree=debug,gyre_node::runtime=warn";
        assert_eq!(
            super::translate_module_paths(directives.to_owned()),
            "info,gyre_control::tree=debug,gyre_node::runtime=warn"
        );
    }
}
