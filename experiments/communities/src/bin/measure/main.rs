//! Measures the product's communities without rank and trending, one epoch at a time.
//!
//! Subtract a run with `--variant graph-only` to get the cost of the communities alone.

mod usage;

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use communities_experiments::{EdgeSource, InputArguments};
use gyre_dataflow::testing::{TestCluster, ThreadedCluster, job_from_fn};
use gyre_dataflow::{Context, Grid, InputBatch, Job, WorkerLayout, codec};
use gyre_model::{BatchWriter, Event};
use gyre_social::communities::{self, Parameters};
use gyre_social::graph;
use rayon::prelude::*;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Variant {
    /// Cores, then contraction.
    Product,
    /// No account is a candidate for root, so the contraction gets every edge.
    ContractionOnly,
    /// The graph store without communities.
    GraphOnly,
}

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    input: InputArguments,
    /// The number of workers along each hop.
    #[arg(long, value_delimiter = ',', default_value = "8")]
    grid: Vec<usize>,
    /// The width of the group of the region `communities`; by default it is on the base group.
    #[arg(long)]
    region_width: Option<usize>,
    #[arg(long, default_value_t = 300)]
    epochs: u64,
    /// The number of epochs per printed row.
    #[arg(long, default_value_t = 100)]
    row_length: u64,
    #[arg(long, value_enum, default_value = "product")]
    variant: Variant,
    #[arg(long, default_value_t = Parameters::default().core_depth)]
    core_depth: u32,
    #[arg(long, default_value_t = Parameters::default().min_cluster_size)]
    min_cluster_size: u32,
    /// A value above the sum of all degrees gathers all levels on one worker.
    #[arg(long, default_value_t = Parameters::default().max_gathered_volume)]
    max_gathered_volume: u64,
    /// The seed of the partitioner.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Measures the restore of one worker after the initial load, and nothing else.
    #[arg(long)]
    restore: bool,
}

/// Returns a job whose output is the number of accounts that changed their group, and the digest.
fn create_job(arguments: &Arguments) -> Arc<dyn Job> {
    let Arguments {
        variant,
        core_depth,
        min_cluster_size,
        max_gathered_volume,
        ..
    } = *arguments;
    let mut parameters = Parameters {
        core_depth,
        min_cluster_size,
        max_gathered_volume,
        ..Parameters::default()
    };
    if variant == Variant::ContractionOnly {
        (parameters.unsampled_score_class, parameters.core_depth) = (u32::MAX, 0);
        (parameters.min_core_volume, parameters.hub_degree) = (u64::MAX, u64::MAX);
    }
    job_from_fn(move |dataflow| {
        usage::register_worker();
        let graph = graph::build(dataflow, &dataflow.input());
        let mut counts = graph.changes.map(|_| 0);
        let mut digests = graph.changes.map(|_| 0);
        if variant != Variant::GraphOnly {
            let communities = communities::build_with_parameters(dataflow, &graph, 10, parameters);
            counts = communities
                .group_changes
                .map_batch(|changes| vec![changes.len()]);
            digests = communities.summary.map(|summary| summary.digest);
        }
        let mut builder = dataflow.root().new_operator("output");
        builder.run_every_epoch();
        let sums = builder.new_input(&counts.gather(|sum, count| *sum += count));
        let digests = builder.new_input(&digests);
        let (output, payloads) = builder.new_output();
        let is_first_worker = dataflow.worker_index() == 0;
        builder.build(move |context: &mut Context| {
            let digest = digests.take(context).pop().unwrap_or(0);
            if is_first_worker {
                let count = sums.take(context).pop().unwrap_or(0);
                output.send(codec::encode(&(count, digest)));
            }
        });
        dataflow.output(&payloads);
    })
}

/// Encodes the edge events `get_event(0..event_count)`, in consecutive parts by worker.
fn encode_epoch(
    event_count: u64,
    worker_count: usize,
    get_event: impl Fn(u64) -> Event + Sync,
) -> Vec<Vec<InputBatch>> {
    const BATCH_LENGTH: usize = 50_000;
    let encode_part = |worker: u64| {
        let [start, end] = [worker, worker + 1].map(|it| it * event_count / worker_count as u64);
        let encode_batch = |first| {
            let mut writer = BatchWriter::new();
            for event in (first..end).take(BATCH_LENGTH).map(&get_event) {
                writer
                    .push_event(&event)
                    .expect("an edge event has no topics");
            }
            InputBatch::new(0, writer.event_count(), writer.finish())
        };
        (start..end)
            .step_by(BATCH_LENGTH)
            .map(encode_batch)
            .collect()
    };
    (0..worker_count as u64)
        .into_par_iter()
        .map(encode_part)
        .collect()
}

#[derive(Default)]
struct EpochCost {
    cpu_nanos_by_worker: Vec<u64>,
    wall_time: Duration,
    /// Those of the first worker, which is in the base group, and of the last.
    round_counts: [u64; 2],
    batch_count: u64,
    digest: u64,
    relabeled_count: u64,
    checkpoint_bytes: u64,
    sent_bytes: u64,
}

fn run_epoch(
    cluster: &mut ThreadedCluster,
    batches: Vec<Vec<InputBatch>>,
    epoch: u64,
) -> EpochCost {
    // Every worker has registered once it has answered.
    let before = cluster.collect_reports();
    let (start, cpu_start) = (Instant::now(), usage::list_cpu_times());
    cluster.push_epoch(batches, epoch.is_multiple_of(30));
    let (relabeled_count, digest) =
        codec::decode(&cluster.wait_for_output()).expect("the output is a count and a digest");
    let (wall_time, cpu_end) = (start.elapsed(), usage::list_cpu_times());
    if epoch.is_multiple_of(30) {
        // Workers write their checkpoints while they are idle.
        std::thread::sleep(Duration::from_millis(if epoch == 0 { 2000 } else { 100 }));
    }
    let after = cluster.collect_reports();
    let pairs = || after.iter().zip(&before);
    EpochCost {
        cpu_nanos_by_worker: (cpu_end.into_iter().zip(cpu_start))
            .map(|(end, start)| (end - start).as_nanos() as u64)
            .collect(),
        wall_time,
        round_counts: [0, after.len() - 1]
            .map(|it| after[it].statistics.round_count - before[it].statistics.round_count),
        batch_count: pairs()
            .map(|(new, old)| new.statistics.batch_count - old.statistics.batch_count)
            .sum(),
        digest,
        relabeled_count,
        checkpoint_bytes: pairs()
            .map(|(new, old)| (new.checkpoint_bytes - old.checkpoint_bytes) as u64)
            .sum(),
        sent_bytes: pairs()
            .map(|(new, old)| new.statistics.data_bytes - old.statistics.data_bytes)
            .sum(),
    }
}

const HEADER: &str = "        | rounds         | mean epoch, all workers                     | busiest worker, cpu ms \
    | worst epoch                 | heap MB
 epochs | base     last  | cpu ms  batches  wire kB  ckpt kB  relabeled |     mean  worst epoch \
    | wall ms  wire kB  relabeled |    all  busiest  its peak  next peak | digest";

/// Prints the `costs` of consecutive epochs. CPU time ends with an epoch's output, and so excludes
/// most of its checkpoint.
fn print_row(first_epoch: u64, costs: &[EpochCost]) {
    let mean =
        |get: fn(&EpochCost) -> u64| costs.iter().map(get).sum::<u64>() as f64 / costs.len() as f64;
    let max = |get: fn(&EpochCost) -> u64| costs.iter().map(get).max().unwrap_or(0);
    let format_rounds = |position: usize| {
        let counts = costs.iter().map(|cost| cost.round_counts[position]);
        let [min, max] = [counts.clone().min(), counts.max()].map(Option::unwrap_or_default);
        format!("{min:3}-{max:<3}")
    };
    let get_busiest_nanos =
        |cost: &EpochCost| cost.cpu_nanos_by_worker.iter().copied().max().unwrap_or(0);
    let (mut live_bytes, mut peak_bytes) = usage::take_heap_usage();
    live_bytes.sort_unstable_by_key(|&bytes| Reverse(bytes));
    peak_bytes.sort_unstable_by_key(|&bytes| Reverse(bytes));
    println!(
        "{first_epoch:7} | {}{} | {:6.1} {:8.0} {:8.1} {:8.1} {:10.1} | {:8.2} {:12.1} | {:7} {:8} {:10} | {:6.0} {:8.1} {:9.1} {:10.1} | {:016x}",
        format_rounds(0),
        format_rounds(1),
        mean(|cost| cost.cpu_nanos_by_worker.iter().sum()) / 1e6,
        mean(|cost| cost.batch_count),
        mean(|cost| cost.sent_bytes) / 1e3,
        mean(|cost| cost.checkpoint_bytes) / 1e3,
        mean(|cost| cost.relabeled_count),
        mean(get_busiest_nanos) / 1e6,
        max(get_busiest_nanos) as f64 / 1e6,
        max(|cost| cost.wall_time.as_millis() as u64),
        max(|cost| cost.sent_bytes) / 1000,
        max(|cost| cost.relabeled_count),
        live_bytes.iter().sum::<i64>() as f64 / 1e6,
        live_bytes[0] as f64 / 1e6,
        peak_bytes[0] as f64 / 1e6,
        peak_bytes[1] as f64 / 1e6,
        costs.last().map_or(0, |cost| cost.digest),
    );
}

fn measure_restore(mut cluster: TestCluster, batches: Vec<Vec<InputBatch>>) {
    cluster.push_epoch(batches);
    cluster.run_until_complete();
    for _ in 0..3 {
        let start = Instant::now();
        cluster.fail_worker(0);
        println!(
            "restoring one worker from memory took {:?}",
            start.elapsed()
        );
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let workload = EdgeSource::new(&arguments.input)?;
    let grid = Grid::new(&arguments.grid);
    let (worker_count, edge_count) = (grid.worker_count(), workload.initial_edge_count());
    let batches = encode_epoch(edge_count, worker_count, |index| {
        let (source, target) = workload.get_edge(index);
        Event::Follow { source, target }
    });
    if arguments.restore {
        measure_restore(
            TestCluster::new(create_job(&arguments), grid, arguments.seed),
            batches,
        );
        return Ok(());
    }

    let mut layout = WorkerLayout::from(grid);
    if let Some(width) = arguments.region_width {
        layout = layout.with_region(communities::REGION_NAME, 1, width);
    }
    let mut cluster = ThreadedCluster::new(create_job(&arguments), layout, arguments.seed);
    println!("{HEADER}");
    print_row(0, &[run_epoch(&mut cluster, batches, 0)]);
    for first_epoch in (1..=arguments.epochs).step_by(arguments.row_length as usize) {
        let measure_epoch = |epoch| {
            let events = workload.generate_epoch(epoch);
            let batches = encode_epoch(events.len() as u64, worker_count, |index| {
                events[index as usize].clone()
            });
            run_epoch(&mut cluster, batches, epoch)
        };
        let epochs = (first_epoch..=arguments.epochs).take(arguments.row_length as usize);
        print_row(first_epoch, &epochs.map(measure_epoch).collect::<Vec<_>>());
    }
    Ok(())
}
