//! A trace of when each worker of the process runs, sends and receives each round.
//!
//! Each line has its start in microseconds of Unix time, its duration, a kind, and that kind's fields.
//! `benchmarks/analyze_trace.py` reads the lines of all nodes. Without a reader, an event costs one load.

use std::fmt::Arguments;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

const WRITE_INTERVAL: Duration = Duration::from_millis(20);

/// Events are dropped while a slow reader leaves this much unwritten.
const MAX_BUFFERED_BYTES: usize = 16 << 20;

static IS_ENABLED: AtomicBool = AtomicBool::new(false);
static LINES: Mutex<Vec<u8>> = Mutex::new(Vec::new());

/// An event that has started.
#[derive(Clone, Copy)]
#[must_use]
pub struct Span(Option<u64>);

impl Span {
    /// Starts an event now.
    #[inline]
    pub fn start() -> Self {
        Self(is_enabled().then(get_microseconds))
    }

    /// Records the event, with its kind and its space-separated fields in `description`.
    #[inline]
    pub fn finish(self, description: Arguments) {
        if let Some(start_time) = self.0 {
            let duration = get_microseconds().saturating_sub(start_time);
            let mut lines = lock_lines();
            if lines.len() < MAX_BUFFERED_BYTES {
                _ = writeln!(lines, "{start_time} {duration} {description}");
            }
        }
    }
}

/// Returns whether events are recorded now.
#[inline]
pub fn is_enabled() -> bool {
    IS_ENABLED.load(Ordering::Relaxed)
}

/// Records an event without a duration. See [`Span::finish`].
#[inline]
pub fn record_event(description: Arguments) {
    Span::start().finish(description);
}

/// Starts a thread that writes the trace to the named pipe at `path` whenever that has a reader.
pub fn serve_pipe(path: PathBuf) -> io::Result<()> {
    if !path.metadata()?.file_type().is_fifo() {
        return Err(io::Error::other("it is not a named pipe"));
    }
    let serve_readers = move || {
        while write_trace(&path).is_err_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
            IS_ENABLED.store(false, Ordering::Relaxed);
        }
        IS_ENABLED.store(false, Ordering::Relaxed);
    };
    let builder = std::thread::Builder::new().name("trace".to_owned());
    builder.spawn(serve_readers).map(drop)
}

/// Waits for a reader of the pipe at `path`, and writes events until that fails.
fn write_trace(path: &Path) -> io::Result<()> {
    let mut pipe = File::options().write(true).open(path)?;
    let mut lines = Vec::new();
    lock_lines().clear();
    IS_ENABLED.store(true, Ordering::Relaxed);
    loop {
        std::thread::sleep(WRITE_INTERVAL);
        std::mem::swap(&mut lines, &mut lock_lines());
        pipe.write_all(&lines)?;
        lines.clear();
    }
}

fn lock_lines() -> MutexGuard<'static, Vec<u8>> {
    LINES.lock().unwrap_or_else(PoisonError::into_inner)
}

fn get_microseconds() -> u64 {
    (SystemTime::UNIX_EPOCH.elapsed()).map_or(0, |time| time.as_micros() as u64)
}
