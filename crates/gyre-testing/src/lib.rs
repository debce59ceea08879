//! Support for tests that run a Gyre binary as a cluster of real processes.
//!
//! Every function panics on a failure or after [`TIMEOUT`], as a test should. Clusters use free
//! loopback ports and a temporary directory, and stop when they are dropped.
//!
//! ```no_run
//! use gyre_testing::{Cluster, MANUAL_SEAL_JOB};
//! use serde_json::json;
//!
//! # let program = "";
//! // In an integration test, `program` is `env!("CARGO_BIN_EXE_sensors")`.
//! let cluster = Cluster::start_program(program, 4, MANUAL_SEAL_JOB);
//! let api = cluster.get_api(0);
//! let epoch = api.send_epoch([json!({"sensor": 7, "celsius": 21})]);
//! cluster.kill_node(2);
//! assert_eq!(api.get_rows("temperature", epoch), [(7, 21)]);
//! ```

mod cluster;
mod data;
mod files;
mod float_rank;
mod http;
mod ports;
mod process;
mod small_disk;
mod stored_cluster;

use std::time::{Duration, Instant};

pub use cluster::{Cluster, EXPIRY_EPOCH_COUNT, MANUAL_SEAL_JOB};
pub use data::{
    GRAPHALYTICS_COMPONENT_CASES, find_faketime_library, find_test_data, find_test_program,
    read_rows, report_skipped,
};
pub use files::{copy_directory, list_files, read_json, write_json};
pub use float_rank::compute_float_ranks;
pub use http::{Api, Reply, ServerEvent};
pub use ports::{PortRange, close_listener};
pub use process::{Process, create_command, pause_process, run_gyre, run_program, send_signal};
pub use small_disk::SmallDisk;
pub use stored_cluster::{
    StoredCluster, assert_recorded_replies, list_checkpoint_directories, record_replies,
    wait_until_restored,
};

/// The timeout of every wait in a test. It is not a performance assertion.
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
