//! Runs the simulator over a range of seeds.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::process::ExitCode;
use std::sync::mpsc;
use std::thread::available_parallelism;

use clap::{Parser, ValueEnum};
use gyre_simulator::{
    FailedRole, Outage, Profile, Report, Scenario, run_failovers, run_scale_test, run_simulations,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
    /// Replaces the layout and the job's settings throughout each run.
    #[arg(long)]
    deploy: bool,
    /// Prunes throughout each run, and fills the nodes' memory at times.
    #[arg(long)]
    limits: bool,
    /// Defines, deletes and reads views throughout each run.
    #[arg(long)]
    views: bool,
    /// Also deletes accounts, and queries ranks from any seeds and paths.
    #[arg(long)]
    investigate: bool,
    /// Puts the machines in three or more zones, and fails whole zones too.
    #[arg(long)]
    zones: bool,
    /// The number of seeds to run at once. By default, one per core.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Prints the gaps in completions for each kind of single fault.
    #[arg(long)]
    gaps: bool,
    /// Simulates one cluster of this many nodes instead, and prints its traffic.
    #[arg(long, value_name = "NODES", requires = "workers", value_parser = clap::value_parser!(u16).range(5..))]
    scale_test: Option<u16>,
    /// The nodes of the scale test that run a worker.
    #[arg(long, requires = "scale_test")]
    workers: Option<NonZero<usize>>,
    /// Simulates every kind of outage of the node with this role instead, and prints the gaps.
    #[arg(long, value_name = "ROLE", requires = "scale_test")]
    fail: Option<FailedRole>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    gyre_simulator::install_logger();
    if let (Some(node_count), Some(worker_count)) = (arguments.scale_test, arguments.workers) {
        return test_large_cluster(
            arguments.seed,
            node_count.into(),
            worker_count.get(),
            arguments.fail,
        );
    }
    let seeds = arguments.seed..arguments.seed.saturating_add(arguments.count);
    let generate = match arguments.zones {
        true => Scenario::generate_with_zones,
        false => Scenario::generate,
    };
    let scenarios = seeds.map(|seed| Scenario {
        has_deployments: arguments.deploy,
        has_resource_limits: arguments.limits,
        has_views: arguments.views,
        has_investigations: arguments.investigate,
        ..generate(seed, arguments.profile)
    });
    let thread_count = arguments
        .threads
        .or(available_parallelism().ok())
        .map_or(1, NonZero::get);
    let (sender, receiver) = mpsc::channel();
    run_simulations(scenarios, thread_count, |scenario, report| {
        if report.violation.is_some() || arguments.count == 1 {
            let Scenario {
                seed,
                profile,
                node_count,
                copy_count,
                ..
            } = scenario;
            let widths = Vec::from_iter(scenario.layout.groups().map(|it| it.workers().len()));
            println!(
                "seed {seed}: {profile:?}, {node_count} nodes, groups {widths:?}, {copy_count} copies, {report}"
            );
        }
        sender
            .send((scenario, report))
            .expect("the receiver is alive");
    });
    let (scenarios, reports): (Vec<_>, Vec<_>) = receiver.try_iter().unzip();

    if arguments.gaps {
        print_gaps(&scenarios, &reports);
    }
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

fn test_large_cluster(
    seed: u64,
    node_count: usize,
    worker_count: usize,
    failed_role: Option<FailedRole>,
) -> ExitCode {
    if worker_count > node_count {
        eprintln!("--workers must be at most the {node_count} nodes, got {worker_count}");
        return ExitCode::FAILURE;
    }
    let scenario = Scenario::for_scale_test(seed, node_count, worker_count);
    let report = match failed_role {
        Some(role) => print_failovers(&scenario, role),
        None => print_scale_test(&scenario),
    };
    println!("{report}");
    match report.violation {
        None => ExitCode::SUCCESS,
        Some(_) => ExitCode::FAILURE,
    }
}

fn print_scale_test(scenario: &Scenario) -> Report {
    let (report, phases) = run_scale_test(scenario);
    for phase in phases {
        print!("{phase}");
    }
    for fault in &report.faults {
        println!(
            "gap after the loss of node {}: {:.1?}",
            fault.machine, fault.longest_gap
        );
    }
    report
}

fn print_failovers(scenario: &Scenario, role: FailedRole) -> Report {
    let outages = Outage::value_variants();
    let failures = outages.iter().map(|&outage| (role, outage)).collect();
    let (report, gaps) = run_failovers(scenario, failures);
    for (outage, gap) in outages.iter().zip(gaps) {
        println!("{role:?}, {outage:?}: {:.2} s", gap.as_secs_f64());
    }
    report
}

/// Prints the gaps of the runs in which a timer seals epochs and one failure is tolerated.
fn print_gaps(scenarios: &[Scenario], reports: &[Report]) {
    let mut gaps_by_fault: BTreeMap<&str, Vec<_>> = BTreeMap::new();
    for (scenario, report) in scenarios.iter().zip(reports) {
        let has_timer = !scenario.settings.epoch_interval.is_zero();
        if scenario.profile == Profile::Sequential && scenario.node_count >= 3 && has_timer {
            for fault in &report.faults {
                gaps_by_fault
                    .entry(&fault.name)
                    .or_default()
                    .push((fault.longest_gap, scenario.seed));
            }
        }
    }
    println!(
        "{:44} {:>6} {:>7} {:>7} {:>7}  seed",
        "fault", "count", "p50", "p90", "max"
    );
    for (name, mut gaps) in gaps_by_fault {
        gaps.sort_unstable();
        let [median, p90, max] =
            [50, 90, 100].map(|percent| gaps[(gaps.len() - 1) * percent / 100]);
        println!(
            "{name:44} {:6} {:>7.1?} {:>7.1?} {:>7.1?}  {}",
            gaps.len(),
            median.0,
            p90.0,
            max.0,
            max.1
        );
    }
}
