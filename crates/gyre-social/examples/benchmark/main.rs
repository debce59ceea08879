//! Runs the job on the standard load with one thread per worker, without a log or a network.
//!
//! ```text
//! cargo run --release -p gyre-social --example benchmark -- --edges 40000000 --grid 8
//! ```

mod balance;
mod input;
mod lockstep;
mod operators;
mod paced;
mod peaks;
mod restore;
mod usage;

use std::collections::VecDeque;
use std::num::NonZero;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use gyre_dataflow::testing::{ThreadedCluster, ThreadedReport, job_from_fn};
use gyre_dataflow::{Grid, InputBatch, Job, WorkerLayout};
use gyre_model::{JobSettings, SummaryContent, SummaryPayload};
use gyre_reference::Reference;
use gyre_social::{SocialJob, communities, graph, rank};
use gyre_workload::{Mix, Scenario, Shape, Workload, WorkloadConfig};

use self::balance::{ObservedJob, compute_imbalance, compute_mean, subtract_values};

#[derive(Parser)]
struct Arguments {
    /// The number of edges in the initial graph.
    #[arg(long, default_value_t = 40_000_000)]
    edges: u64,
    /// The kind of graph, as in `gyre generate --shape`.
    #[arg(long, default_value_t)]
    shape: Shape,
    /// The number of workers along each hop.
    #[arg(long, value_delimiter = ',', default_value = "8")]
    grid: Vec<usize>,
    /// The number of separate rank groups and their width, such as 2,4.
    #[arg(long, value_delimiter = ',')]
    rank_groups: Vec<usize>,
    /// Gives the communities' forest a worker of its own.
    #[arg(long)]
    forest_worker: bool,
    /// The number of stream epochs.
    #[arg(long, default_value_t = 600)]
    epochs: u64,
    /// The number of events in each epoch; by default, that of the shape.
    #[arg(long)]
    events_per_epoch: Option<u64>,
    /// The percentages of follows, unfollows and messages; by default, those of the shape.
    #[arg(long)]
    mix: Option<Mix>,
    /// Traffic on top of the standard load, from epoch 101.
    #[arg(long)]
    scenario: Option<Scenario>,
    /// Adds a seed in epoch 100, removes it in epoch 200, and so on, each in this many steps.
    #[arg(long, value_parser = 1..=100, conflicts_with_all = ["lockstep", "restore"])]
    seed_steps: Option<i64>,
    /// The condition of a view that epoch 1 defines. It can be repeated.
    #[arg(long = "view", conflicts_with_all = ["lockstep", "peaks", "restore"])]
    views: Vec<String>,
    /// Loads one more account with this many followers, and deletes it in the last epoch.
    #[arg(long, conflicts_with_all = ["lockstep", "peaks", "restore", "verify"])]
    deleted_followers: Option<usize>,
    /// The number of epochs in flight.
    #[arg(long, default_value_t = 8)]
    in_flight: usize,
    /// The number of epochs from one checkpoint to the next.
    #[arg(long, default_value_t = 30)]
    checkpoint_interval: u64,
    /// The number of epochs per printed row; by default, all.
    #[arg(long)]
    report_interval: Option<u64>,
    /// The length of the trending window.
    #[arg(long, default_value_t = JobSettings::default().trending.window_epochs)]
    window_epochs: u64,
    /// The size at which a round's work is split; by default, the product's. Scale it down with the graph.
    #[arg(long)]
    part_bytes: Option<NonZero<usize>>,
    /// Advances all workers hop by hop, and measures the slowest of each hop.
    #[arg(long)]
    lockstep: bool,
    /// Like `--lockstep` with one epoch in flight, and prints each region's worst epochs.
    #[arg(long)]
    peaks: bool,
    /// Runs in virtual time, in which a batch takes this many microseconds, and measures the latency.
    #[arg(long, conflicts_with_all = ["lockstep", "peaks", "restore", "seed_steps", "views", "deleted_followers"], value_parser = clap::value_parser!(u64).range(1..))]
    hop_latency_us: Option<u64>,
    /// The virtual time from one epoch to the next, with `--hop-latency-us`.
    #[arg(long, default_value_t = 100_000, requires = "hop_latency_us")]
    epoch_interval_us: u64,
    /// Queries the provisional results once per epoch, with `--hop-latency-us`.
    #[arg(long, requires = "hop_latency_us")]
    provisional: bool,
    /// Prints the processor time and the memory of each operator after each row.
    #[arg(long)]
    operators: bool,
    /// Builds only the graph store.
    #[arg(long, conflicts_with_all = ["only_rank", "verify"])]
    only_graph: bool,
    /// Builds only the graph store and rank.
    #[arg(long)]
    only_rank: bool,
    /// Measures the restore of one worker that holds the whole graph, instead of the stream.
    #[arg(long)]
    restore: bool,
    /// Compares the last summary with the reference.
    #[arg(long)]
    verify: bool,
}

impl Arguments {
    fn create_layout(&self) -> WorkerLayout {
        let mut layout = WorkerLayout::from(Grid::new(&self.grid));
        if let [group_count, width] = self.rank_groups[..] {
            layout = layout.with_region(rank::REGION_NAME, group_count, width);
        }
        if self.forest_worker {
            layout = layout.with_region(communities::REGION_NAME, 1, 1);
        }
        layout
    }

    /// Returns the stream epochs of each printed row.
    fn list_report_epochs(&self) -> Vec<Range<u64>> {
        let row_length = self.report_interval.unwrap_or(self.epochs).max(1);
        ((1..=self.epochs).step_by(row_length as usize))
            .map(|first_epoch| first_epoch..(first_epoch + row_length).min(self.epochs + 1))
            .collect()
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    gyre_dataflow::set_mapping_hook(usage::count_mapping);
    if arguments.operators {
        gyre_dataflow::profiling::set_operator_hook(operators::measure_call);
    }
    let defaults = WorkloadConfig::new(arguments.shape, arguments.edges);
    let workload = Workload::new(WorkloadConfig {
        events_per_second: arguments
            .events_per_epoch
            .map_or(defaults.events_per_second, |it| it * 10),
        mix: arguments.mix.unwrap_or(defaults.mix),
        scenario: arguments.scenario,
        ..defaults
    })?;
    let mut settings = JobSettings::default();
    settings.trending.window_epochs = arguments.window_epochs;
    let job = if arguments.only_graph {
        job_from_fn(|dataflow| {
            let totals = graph::build(dataflow, &dataflow.input()).totals;
            dataflow.output(&totals.map(|_| SummaryContent::default().encode()));
        })
    } else if arguments.only_rank {
        create_rank_job(arguments.part_bytes)
    } else {
        Arc::new(SocialJob::new(settings.clone()).with_part_bytes(arguments.part_bytes))
    };
    if arguments.restore {
        restore::measure_restore(
            job,
            &workload,
            arguments.epochs,
            arguments.checkpoint_interval,
        );
        return Ok(());
    }
    let summary = if arguments.lockstep {
        SummaryContent::decode(&lockstep::measure_rounds(&*job, &workload, &arguments))?
    } else if let Some(latency) = arguments.hop_latency_us.map(Duration::from_micros) {
        SummaryContent::decode(&paced::measure_latency(
            &*job, &workload, &arguments, latency,
        ))?
    } else if arguments.peaks {
        SummaryContent::decode(&peaks::measure_peaks(&*job, &workload, &arguments))?
    } else {
        measure_stream(job, &workload, &arguments)?
    };
    if arguments.verify {
        let mut reference = Reference::new(&settings);
        reference.apply_epoch(workload.initial_events());
        for epoch in 1..=arguments.epochs {
            let seed_event =
                (arguments.seed_steps).and(input::generate_seed_event(&workload, epoch));
            reference.apply_epoch(workload.generate_epoch(epoch).into_iter().chain(seed_event));
        }
        let expected = reference.compute_summary().content;
        assert_eq!(summary.digests.rank, expected.digests.rank);
        assert!(
            arguments.only_rank || summary == expected,
            "{summary:?} differs from {expected:?}"
        );
        println!("the last summary equals the reference");
    }
    Ok(())
}

/// Runs the load and the stream with one thread per worker, and returns the last summary.
fn measure_stream(
    job: Arc<dyn Job>,
    workload: &Workload,
    arguments: &Arguments,
) -> Result<SummaryContent, Box<dyn std::error::Error>> {
    let layout = arguments.create_layout();
    let worker_count = layout.base_worker_count();
    let job = Arc::new(ObservedJob::new(job));
    let mut cluster = ThreadedCluster::new(job.clone(), layout, 1);

    println!("{ROW_HEADER}");
    let mut initial_epoch = input::encode_initial_epoch(workload, worker_count);
    if let Some(follower_count) = arguments.deleted_followers {
        initial_epoch[0].extend(input::encode_followers(workload, follower_count));
    }
    let mut summary = run_epochs(&mut cluster, &job, vec![initial_epoch], 0, arguments)?;
    for epochs in arguments.list_report_epochs() {
        let first_epoch = epochs.start;
        let mut epochs = input::encode_epochs(workload, epochs, worker_count);
        if first_epoch == 1 && !arguments.views.is_empty() {
            epochs[0][0].push(input::encode_views(&arguments.views));
        }
        if let Some(step_count) = arguments.seed_steps {
            for (epoch, batches) in (first_epoch..).zip(&mut epochs) {
                batches[0].extend(input::encode_seed_step(workload, epoch, step_count as u64));
            }
        }
        if arguments.deleted_followers.is_some()
            && let Some(batches) = epochs.get_mut((arguments.epochs - first_epoch) as usize)
        {
            batches[0].push(input::encode_deletion());
        }
        summary = run_epochs(&mut cluster, &job, epochs, first_epoch, arguments)?;
    }
    let held_bytes = job.measure_held_bytes(cluster);
    println!(
        "a worker holds {:.1} MB; max/mean {:.2}",
        compute_mean(&held_bytes) / 1e6,
        compute_imbalance(&held_bytes),
    );
    Ok(summary)
}

/// Returns a job whose summaries hold only the rank digest.
fn create_rank_job(part_bytes: Option<NonZero<usize>>) -> Arc<dyn Job> {
    job_from_fn(move |dataflow| {
        if let Some(part_bytes) = part_bytes {
            dataflow.set_part_bytes(part_bytes);
        }
        let settings = JobSettings::default();
        let graph = graph::build(dataflow, &dataflow.input());
        let rank = rank::build(
            dataflow,
            &graph,
            settings.rank,
            None,
            settings.trending.top_k,
        );
        dataflow.output(&rank.summary.map(|rank| {
            let mut content = SummaryContent::default();
            content.digests.rank = rank.digest;
            content.encode()
        }));
    })
}

const ROW_HEADER: &str = "     epochs  seconds  events/s/core  cpu ms/epoch  p50 ms  p99 ms  max ms  rounds  \
    wire kB  checkpoint kB  bytes/edge  cpu max/mean  wire max/mean";

/// Runs `epochs` in a closed loop, prints one row, and returns the last summary.
///
/// `cpu`, `rounds`, `wire` and `checkpoint` are means per worker and epoch. `bytes/edge` is the
/// heap in use afterwards divided by the initial edge count. `max/mean` compares the workers.
fn run_epochs(
    cluster: &mut ThreadedCluster,
    job: &ObservedJob,
    epochs: Vec<Vec<Vec<InputBatch>>>,
    first_epoch: u64,
    arguments: &Arguments,
) -> Result<SummaryContent, Box<dyn std::error::Error>> {
    let epoch_count = epochs.len();
    let event_count: u64 = epochs
        .iter()
        .flatten()
        .flatten()
        .map(|it| u64::from(it.event_count))
        .sum();
    let reports_before = cluster.collect_reports();
    let (start, cpu_seconds_before) = (Instant::now(), job.list_cpu_seconds());

    let mut inputs = (first_epoch..).zip(epochs);
    let (mut push_times, mut latencies, mut payload) = (VecDeque::new(), Vec::new(), Vec::new());
    loop {
        while push_times.len() < arguments.in_flight
            && let Some((epoch, batches)) = inputs.next()
        {
            cluster.push_epoch(batches, epoch % arguments.checkpoint_interval == 0);
            push_times.push_back(Instant::now());
        }
        let Some(push_time) = push_times.pop_front() else {
            break;
        };
        payload = cluster.wait_for_output();
        latencies.push(push_time.elapsed());
    }
    let seconds = start.elapsed().as_secs_f64();
    let cpu_seconds = subtract_values(&job.list_cpu_seconds(), &cpu_seconds_before);

    // Lets the workers finish their checkpoints.
    std::thread::sleep(Duration::from_millis(500));
    let reports = cluster.collect_reports();
    let list_increases = |get: fn(&ThreadedReport) -> u64| -> Vec<f64> {
        let pairs = reports.iter().zip(&reports_before);
        pairs
            .map(|(after, before)| (get(after) - get(before)) as f64)
            .collect()
    };
    let average = |values: &[f64]| compute_mean(values) / epoch_count as f64;
    let wire_bytes = list_increases(|report| report.statistics.data_bytes);
    latencies.sort_unstable();
    let get_latency =
        |percent: usize| latencies[(epoch_count - 1) * percent / 100].as_secs_f64() * 1e3;
    println!(
        "{:>11} {seconds:8.2} {:14.0} {:13.3} {:7.1} {:7.1} {:7.1} {:7.1} {:8.1} {:14.1} {:11.1} {:13.2} {:14.2}",
        format!("{first_epoch}-{}", first_epoch + epoch_count as u64 - 1),
        event_count as f64 / seconds / reports.len() as f64,
        average(&cpu_seconds) * 1e3,
        get_latency(50),
        get_latency(99),
        get_latency(100),
        average(&list_increases(|report| report.statistics.round_count)),
        average(&wire_bytes) / 1e3,
        average(&list_increases(|report| report.checkpoint_bytes as u64)) / 1e3,
        usage::count_heap_bytes() as f64 / arguments.edges as f64,
        compute_imbalance(&cpu_seconds),
        compute_imbalance(&wire_bytes),
    );
    if arguments.operators {
        operators::print_operator_usage(event_count, arguments.edges);
    }
    let summary = SummaryPayload::decode(&payload)?;
    for view in summary.views.iter().filter(|_| arguments.operators) {
        println!(
            "view {}: overflow {}, {:?}",
            view.name, view.overflow, view.totals
        );
    }
    Ok(summary.content)
}
