//! Runs the simulator over a range of seeds.

use std::process::ExitCode;

use clap::Parser;
use gyre_simulator::{Profile, Report, Scenario, run_simulation};
use rayon::prelude::*;
use tracing_subscriber::EnvFilter;

/// Runs whole Gyre clusters deterministically under injected faults.
///
/// RUST_LOG=info shows faults and the services' logs, debug adds views, and messages=trace adds
/// every message.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// How faults are combined. By default the seed decides.
    #[arg(long)]
    profile: Option<Profile>,
    /// The number of seeds to run at once. By default, one per core.
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    threads: usize,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("off"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .without_time()
        .with_ansi(false)
        .init();
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(arguments.threads)
        .build();
    let seeds = arguments.seed..arguments.seed.saturating_add(arguments.count);
    let run_seed = |seed| {
        let scenario = Scenario::generate(seed, arguments.profile);
        tracing::info!("{scenario:?}");
        let report = run_simulation(&scenario);
        if report.violation.is_some() || arguments.count == 1 {
            let Scenario {
                profile,
                node_count,
                worker_count,
                ..
            } = scenario;
            println!(
                "seed {seed}: {profile:?}, {node_count} nodes, {worker_count} workers, {report}"
            );
        }
        report
    };
    let reports: Vec<Report> = (pool.expect("cannot start the threads"))
        .install(|| seeds.par_bridge().map(run_seed).collect());

    let failure_count = reports
        .iter()
        .filter(|report| report.violation.is_some())
        .count();
    let fault_count: usize = reports.iter().map(|report| report.faults.len()).sum();
    let epoch_count: u64 = reports
        .iter()
        .filter_map(|report| report.complete_epoch)
        .map(|epoch| epoch + 1)
        .sum();
    let seconds: f64 = reports
        .iter()
        .map(|report| report.duration.as_secs_f64())
        .sum();
    println!(
        "{failure_count} of {} seeds failed; {fault_count} faults, {epoch_count} epochs, {seconds:.0} s of virtual time",
        reports.len()
    );
    if failure_count == 0 {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
