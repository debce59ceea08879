//! The options and defaults that `up`, `init` and `node` share.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use gyre_job::Application;
use gyre_model::EventFormat;

use crate::process;
use crate::tuning::Override;

/// Every worker takes part in every round, so surplus workers cost processor time and freshness.
/// See `journal/command-line.md`.
const MAX_DEFAULT_WORKERS_PER_MACHINE: usize = 8;

/// Returns the default number of workers of each of `node_count` nodes on this machine.
pub fn choose_workers_per_node(node_count: usize) -> usize {
    (process::count_cores().min(MAX_DEFAULT_WORKERS_PER_MACHINE) / node_count).max(1)
}

/// Refuses a command that `loads_graph` into epoch 0 if `application` has its own events.
pub fn check_load_options(application: &Application, loads_graph: bool) -> Result<()> {
    ensure!(
        !loads_graph || matches!(application.event_format(), EventFormat::Social),
        "job {} has its own events, so it cannot load a follow graph; use the send command",
        application.name()
    );
    Ok(())
}

/// The options that `gyre up` passes on to its nodes. Those that are cluster settings take effect
/// once every node runs with them.
#[derive(clap::Args)]
pub struct RuntimeOptions {
    /// The job file. After the first start, only keys that do not determine results may differ
    #[arg(long, value_name = "FILE")]
    pub job: Option<PathBuf>,
    /// Let web pages of this origin, such as https://example.com, call the API
    #[arg(
        long,
        value_name = "ORIGIN",
        env = "GYRE_ALLOW_ORIGIN",
        value_delimiter = ','
    )]
    pub allow_origin: Vec<String>,
    /// Declare that this binary, whose build id a refusal has named, computes the same results as
    /// the cluster's build of your job
    #[arg(long, value_name = "ID", env = "GYRE_ACCEPT_BUILD")]
    pub accept_build: Option<String>,
    /// Run although this binary's job is not the cluster's yet, so that `deploy --upgrade` can make it so
    #[arg(long)]
    pub upgrade: bool,
    /// Override a timer or limit, such as failure_timeout=2s. An unknown key lists all keys
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub overrides: Vec<Override>,
}
