//! The `gyre` commands that use a cluster as a client or need no cluster.

// These macros panic on a closed pipe. Use `print_outcome` and `print_diagnostic`.
#![cfg_attr(not(test), warn(clippy::print_stdout, clippy::print_stderr))]

mod activation;
mod activation_permit;
mod backoff;
mod bench;
mod changes;
mod commands;
mod connection;
mod demo;
mod input;
mod job_versions;
#[cfg(feature = "kafka")]
mod kafka;
mod output;
mod parallel;
mod receipts;
mod replacement;
mod shard;
mod spool;
mod terminal;
mod upload;
mod workload_args;

pub use activation::{ActivateCommand, Activator, FoundingProof};
pub use activation_permit::issue_activation_permit;
pub use commands::load::load_initial;
pub use commands::{ExtensionFactory, ExtensionReplay, JobCommand, SocialCommand};
pub use connection::ConnectionArgs;
pub use demo::{is_demo_cluster, load_demo_graph, run_demo_load};
#[cfg(feature = "fuzzing")]
pub use input::fuzzing::read_edge_list;
pub use input::{EdgeListArgs, read_job_settings, read_text};
pub use output::{print_diagnostic, print_line, print_outcome};
pub use terminal::escape_controls;
pub use workload_args::parse_count;
