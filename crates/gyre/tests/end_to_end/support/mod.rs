//! Starting processes, sending requests and checking results.

mod cluster;
mod http;
mod load;
mod process;

use std::time::{Duration, Instant};

pub use cluster::{Cluster, MANUAL_SEAL_JOB, PortRange};
pub use http::{Api, Reply};
pub use load::Load;
pub use process::{Process, pause_process, run_gyre, send_signal};

/// The time after which a test gives up on anything. It is not a performance assertion.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// Calls `check` until it returns a value.
#[track_caller]
pub fn wait_for<T>(description: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = check() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "timed out waiting for {description}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Calls `condition` until it holds.
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    wait_for(description, || condition().then_some(()));
}
