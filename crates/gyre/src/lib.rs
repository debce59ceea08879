//! A distributed stream processor that keeps iterative results exact while their input changes.
//!
//! Define an [`Application`] and pass it to [`run`]. The binary then has Gyre's command line: it
//! starts clusters, accepts events, and serves every result at every epoch, with provisional values
//! and recovery from failed nodes.
//!
//! ```no_run
//! use gyre::{Application, JobBuilder, Stream, upsert};
//!
//! #[derive(Clone, serde::Deserialize)]
//! struct Reading {
//!     sensor: u32,
//!     celsius: i32,
//! }
//!
//! fn build(readings: Stream<Reading>, job: &mut JobBuilder) {
//!     let latest = upsert(&readings.map(|reading| (reading.sensor, Some(reading.celsius))));
//!     job.publish("temperature", latest);
//! }
//!
//! fn main() -> std::process::ExitCode {
//!     gyre::run(Application::new("sensors", build))
//! }
//! ```
//!
//! ```text
//! $ sensors up &
//! $ echo '{"sensor": 7, "celsius": 21}' | sensors send - --wait
//! $ curl localhost:7400/v1/epochs/latest/results/temperature/7
//! ```
//!
//! An application can also add results to the built-in social job, and run inside a test:
//!
//! ```
//! use gyre::testing::TestJob;
//! use gyre::{Application, Collection};
//! use serde_json::json;
//!
//! let mut job = TestJob::new(Application::extend_social("social-plus", |social, job| {
//!     let topics = social.messages().flat_map(|(_, topics)| topics).map(|topic| (topic, 1));
//!     job.publish("topic_counts", &Collection::from(topics).window(600).count());
//! }));
//! let epoch = job.push_epoch([json!({"type": "message", "source": 1, "topics": ["rust"]})]);
//! job.fail_worker(0);
//! assert_eq!(job.get_rows("topic_counts", epoch), [("rust".to_owned(), 1)]);
//! ```
//!
//! [`collections`] has the incremental operators, and [`dataflow`] the low-level ones. The default
//! feature `global-allocator` makes mimalloc the binary's allocator.

// These macros panic on a closed pipe. Use `print_outcome` and `print_diagnostic`.
#![cfg_attr(not(test), warn(clippy::print_stdout, clippy::print_stderr))]

mod address;
mod allocator;
mod application;
mod backup;
mod bundle;
mod certificate;
mod command_line;
mod deploy;
mod extension_replay;
mod files;
mod group_options;
mod hosts;
mod init;
mod job_build;
mod job_file;
mod layout_plan;
mod logging;
mod membership;
mod node;
mod options;
mod partition_options;
mod process;
mod prune;
mod settings;
mod shared_libraries;
mod social;
mod tuning;
mod up;

pub use application::Application;
pub use command_line::run;
pub use gyre_collections::{self as collections, Arrangement, Collection, Data, Keyed, Time};
pub use gyre_dataflow::{self as dataflow, Epoch, Stream};
pub use gyre_job::{EventEffect, JobBuilder, SnapshotKey, testing, upsert};
pub use gyre_model::text_format::AccountId;
pub use gyre_social::Account;
pub use social::Social;

#[cfg(feature = "global-allocator")]
#[global_allocator]
static ALLOCATOR: gyre_protocol::GuardedAllocator<allocator::thread_cache::CachingAllocator> =
    gyre_protocol::GuardedAllocator(allocator::thread_cache::CachingAllocator);
