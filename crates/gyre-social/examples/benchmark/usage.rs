//! The resource usage of this process, on Linux.

use std::io;
use std::time::Duration;

/// The resident memory of the process.
pub struct Memory {
    pub resident_bytes: u64,
    pub peak_bytes: u64,
}

pub fn read_memory() -> io::Result<Memory> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let read_field = |name: &str| {
        let line = status.lines().find_map(|line| line.strip_prefix(name));
        let kibibytes =
            line.and_then(|line| line.trim_end_matches("kB").trim().parse::<u64>().ok());
        kibibytes
            .map(|count| count << 10)
            .ok_or_else(|| io::Error::other(format!("no {name} in /proc/self/status")))
    };
    Ok(Memory {
        resident_bytes: read_field("VmRSS:")?,
        peak_bytes: read_field("VmHWM:")?,
    })
}

/// Returns the user and system time of all threads.
pub fn get_cpu_time() -> Duration {
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: `time` is a valid `timespec` for the duration of the call.
    let result = unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    assert_eq!(
        result,
        0,
        "clock_gettime failed: {}",
        io::Error::last_os_error()
    );
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
