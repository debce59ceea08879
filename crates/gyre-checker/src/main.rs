//! The command line of the history checker.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use gyre_checker::cluster::{Cluster, ConnectionArgs};
use gyre_checker::history::History;
use gyre_checker::{check, record, saved_log};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Checks a cluster's promises from the outside.
#[derive(Parser)]
enum Command {
    /// Runs clients against all nodes and writes DIRECTORY/history.jsonl.
    Record {
        directory: PathBuf,
        #[command(flatten)]
        options: record::RecordOptions,
        #[command(flatten)]
        connection: ConnectionArgs,
    },
    /// Saves the input log, up to the last epoch of the history, in DIRECTORY/log.
    Download {
        directory: PathBuf,
        #[command(flatten)]
        connection: ConnectionArgs,
    },
    /// Checks the files in DIRECTORY, and exits with status 1 on a violation.
    Check {
        directory: PathBuf,
        /// The number of evenly spaced epochs whose whole results the reference computes.
        #[arg(long, default_value_t = 5)]
        samples: u64,
        /// Skips the rules that need the log or a finished run.
        #[arg(long)]
        history_only: bool,
    },
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    match Command::parse() {
        Command::Record {
            directory,
            options,
            connection,
        } => {
            record::record_history(Cluster::new(&connection)?, &directory, options).await?;
        }
        Command::Download {
            directory,
            connection,
        } => {
            let last_epoch = History::load(&directory)?.find_last_epoch();
            saved_log::download_log(&Cluster::new(&connection)?, &directory, last_epoch).await?;
        }
        Command::Check {
            directory,
            samples,
            history_only,
        } => {
            let history = History::load(&directory)?;
            let mut report = check::check_history(&history);
            if !history_only {
                let batches = saved_log::read_log(&directory)?;
                check::check_against_log(&history, batches, samples, &mut report)?;
            }
            println!("{}\n{report}", check::Timings::measure(&history));
            if !report.violations.is_empty() {
                return Ok(ExitCode::FAILURE);
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}
