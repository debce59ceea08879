//! The command line of the history checker.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use gyre_checker::cluster::{Cluster, ConnectionArgs};
use gyre_checker::history::History;
use gyre_checker::{check, local_run, record, saved_log};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DEFAULT_SAMPLE_COUNT: u64 = 5;

/// Checks a cluster's promises from the outside.
#[derive(Parser)]
enum Command {
    /// Starts a cluster in the new DIRECTORY, records it under load while nodes and zones fail, and
    /// checks the record. It needs root, `ip` and `nft`.
    Run {
        directory: PathBuf,
        #[command(flatten)]
        options: local_run::RunOptions,
    },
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
        #[arg(long, default_value_t = DEFAULT_SAMPLE_COUNT)]
        samples: u64,
        /// Skips the rules that need the log or a finished run.
        #[arg(long)]
        history_only: bool,
    },
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    match Command::parse() {
        Command::Run { directory, options } => {
            local_run::record_local_cluster(&directory, &options)?;
            return check_directory(&directory, DEFAULT_SAMPLE_COUNT, false);
        }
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
        } => return check_directory(&directory, samples, history_only),
    }
    Ok(ExitCode::SUCCESS)
}

fn check_directory(directory: &Path, sample_count: u64, skips_log: bool) -> Result<ExitCode> {
    let history = History::load(directory)?;
    let mut report = check::check_history(&history);
    if !skips_log {
        let batches = saved_log::read_log(directory)?;
        check::check_against_log(&history, batches, sample_count, &mut report)?;
    }
    println!("{}\n{report}", check::Timings::measure(&history));
    Ok(match report.violations.is_empty() {
        true => ExitCode::SUCCESS,
        false => ExitCode::FAILURE,
    })
}
