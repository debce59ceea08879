//! The clocks of the operating system.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use gyre_protocol::{Clock, Instant, ThreadTimes};
use gyre_transport::NETWORK_THREAD_NAME;

/// The monotonic clock. It counts a suspension of the machine, which would otherwise look like a
/// step of the wall clock.
#[cfg(target_os = "linux")]
const MONOTONIC_CLOCK: libc::clockid_t = libc::CLOCK_BOOTTIME;
#[cfg(not(target_os = "linux"))]
const MONOTONIC_CLOCK: libc::clockid_t = libc::CLOCK_MONOTONIC;

pub struct SystemClock {
    origin: Duration,
    network_thread_directory: LazyLock<Option<PathBuf>>,
}

impl SystemClock {
    /// Returns a clock whose origin is now.
    pub fn start() -> Self {
        Self {
            origin: read_clock(MONOTONIC_CLOCK),
            network_thread_directory: LazyLock::new(find_network_thread),
        }
    }
}

impl Clock for SystemClock {
    fn now(&self) -> Instant {
        Instant::from_origin(read_clock(MONOTONIC_CLOCK).saturating_sub(self.origin))
    }

    fn unix_time_micros(&self) -> u64 {
        SystemTime::UNIX_EPOCH
            .elapsed()
            .map_or(0, |elapsed| elapsed.as_micros() as u64)
    }

    fn get_thread_cpu_time(&self) -> Duration {
        read_clock(libc::CLOCK_THREAD_CPUTIME_ID)
    }

    fn get_thread_times(&self) -> ThreadTimes {
        let mut times = ThreadTimes::default();
        let directories = [
            Some(Path::new("/proc/thread-self")),
            self.network_thread_directory.as_deref(),
        ];
        for directory in directories.into_iter().flatten() {
            let statistics = fs::read_to_string(directory.join("schedstat")).unwrap_or_default();
            let mut fields = (statistics.split(' ').flat_map(str::parse)).map(Duration::from_nanos);
            times.cpu_time += fields.next().unwrap_or_default();
            times.run_queue_time += fields.next().unwrap_or_default();
        }
        times
    }
}

fn read_clock(clock_id: libc::clockid_t) -> Duration {
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: `time` is a valid `timespec`, which the call only writes.
    unsafe { libc::clock_gettime(clock_id, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Returns the network thread's directory in `/proc`.
fn find_network_thread() -> Option<PathBuf> {
    let entries = fs::read_dir("/proc/self/task").ok()?.flatten();
    entries.map(|entry| entry.path()).find(|directory| {
        fs::read_to_string(directory.join("comm"))
            .is_ok_and(|name| name.trim_end() == NETWORK_THREAD_NAME)
    })
}
