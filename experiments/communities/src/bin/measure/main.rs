//! Measures the product's communities without rank and trending, one epoch at a time.
//!
//! Subtract a run with `--variant graph-only` to get the cost of the communities alone.

mod heap;

use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use communities_experiments::{EdgeSource, InputArguments};
use cpu_time::ProcessTime;
use gyre_dataflow::testing::{TestCluster, ThreadedCluster, job_from_fn};
use gyre_dataflow::{Context, Grid, InputBatch, Job, codec};
use gyre_model::{BatchWriter, Event};
use gyre_social::communities::{self, Parameters};
use gyre_social::graph;
use rayon::prelude::*;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Variant {
    /// Cores, then forest.
    Product,
    /// No account is a candidate for root, so the forest gets every edge.
    ForestOnly,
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
    #[arg(long, default_value_t = 300)]
    epochs: u64,
    /// The number of epochs per printed row.
    #[arg(long, default_value_t = 100)]
    row_length: u64,
    #[arg(long, value_enum, default_value = "product")]
    variant: Variant,
    #[arg(long, default_value_t = Parameters::default().core_depth)]
    core_depth: u32,
    #[arg(long, default_value_t = Parameters::default().min_cluster_volume)]
    min_cluster_volume: u64,
    /// The seed of the partitioner.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Measures the restore of one worker after the initial load, and nothing else.
    #[arg(long)]
    restore: bool,
}

/// Returns a job whose output is the number of accounts that changed their group.
fn create_job(arguments: &Arguments) -> Arc<dyn Job> {
    let Arguments {
        variant,
        core_depth,
        min_cluster_volume,
        ..
    } = *arguments;
    let mut parameters = Parameters {
        core_depth,
        min_cluster_volume,
        ..Parameters::default()
    };
    if variant == Variant::ForestOnly {
        (parameters.unsampled_score_class, parameters.core_depth) = (u32::MAX, 0);
        (parameters.min_core_volume, parameters.hub_degree) = (u64::MAX, u64::MAX);
    }
    job_from_fn(move |dataflow| {
        let graph = graph::build(dataflow, &dataflow.input());
        let mut counts = graph.changes.map(|_| 0);
        if variant != Variant::GraphOnly {
            let communities = communities::build_with_parameters(dataflow, &graph, 10, parameters);
            counts = communities
                .group_changes
                .map_batch(|changes| vec![changes.len()]);
        }
        let mut builder = dataflow.root().new_operator("output");
        builder.run_every_epoch();
        let sums = builder.new_input(&counts.gather(|sum, count| *sum += count));
        let (output, payloads) = builder.new_output();
        let is_first_worker = dataflow.worker_index() == 0;
        builder.build(move |context: &mut Context| {
            if is_first_worker {
                output.send(codec::encode(&sums.take(context).pop().unwrap_or(0)));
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
    change_count: u64,
    cpu_time: Duration,
    wall_time: Duration,
    round_count: u64,
    relabeled_count: u64,
    checkpoint_bytes: u64,
    sent_bytes_by_worker: Vec<u64>,
}

fn run_epoch(
    cluster: &mut ThreadedCluster,
    batches: Vec<Vec<InputBatch>>,
    epoch: u64,
) -> EpochCost {
    let change_count = batches
        .iter()
        .flatten()
        .map(|batch| u64::from(batch.event_count))
        .sum();
    let before = cluster.collect_reports();
    let (start, cpu_start) = (Instant::now(), ProcessTime::now());
    cluster.push_epoch(batches, epoch.is_multiple_of(30));
    let relabeled_count = codec::decode(&cluster.wait_for_output()).expect("the output is a count");
    let wall_time = start.elapsed();
    if epoch.is_multiple_of(30) {
        // Workers write their checkpoints while they are idle.
        std::thread::sleep(Duration::from_millis(if epoch == 0 { 2000 } else { 100 }));
    }
    let after = cluster.collect_reports();
    let pairs = || after.iter().zip(&before);
    EpochCost {
        change_count,
        cpu_time: cpu_start.elapsed(),
        wall_time,
        round_count: after[0].statistics.round_count - before[0].statistics.round_count,
        relabeled_count,
        checkpoint_bytes: pairs()
            .map(|(new, old)| (new.checkpoint_bytes - old.checkpoint_bytes) as u64)
            .sum(),
        sent_bytes_by_worker: pairs()
            .map(|(new, old)| new.statistics.data_bytes - old.statistics.data_bytes)
            .collect(),
    }
}

const HEADER: &str = " epochs  changes | per change: cpu ns  wire B  ckpt B | rounds  | worst epoch: cpu ms  wall ms  \
    wire kB  relabeled | relabeled/epoch  wire skew | heap B/edge  peak";

fn print_row(first_epoch: u64, costs: &[EpochCost], edge_count: u64) {
    let sum = |get: fn(&EpochCost) -> u64| costs.iter().map(get).sum::<u64>() as f64;
    let max = |get: fn(&EpochCost) -> u64| costs.iter().map(get).max().unwrap_or(0);
    let get_sent_bytes = |cost: &EpochCost| cost.sent_bytes_by_worker.iter().sum();
    let worker_count = costs[0].sent_bytes_by_worker.len();
    let sum_worker = |worker: usize| {
        costs
            .iter()
            .map(|cost| cost.sent_bytes_by_worker[worker])
            .sum::<u64>()
    };
    let busiest_bytes = (0..worker_count).map(sum_worker).max().unwrap_or(0);
    let change_count = sum(|cost| cost.change_count);
    let (live_bytes, peak_bytes) = heap::take_usage();
    println!(
        "{first_epoch:7} {change_count:8} | {:18.0} {:7.1} {:7.1} | {:3}-{:3} | {:19} {:8} {:8} {:10} | {:15.1} {:10.2} | {:11.2} {:5.1}",
        sum(|cost| cost.cpu_time.as_nanos() as u64) / change_count,
        sum(get_sent_bytes) / change_count,
        sum(|cost| cost.checkpoint_bytes) / change_count,
        costs.iter().map(|cost| cost.round_count).min().unwrap_or(0),
        max(|cost| cost.round_count),
        max(|cost| cost.cpu_time.as_millis() as u64),
        max(|cost| cost.wall_time.as_millis() as u64),
        max(get_sent_bytes) / 1000,
        max(|cost| cost.relabeled_count),
        sum(|cost| cost.relabeled_count) / costs.len() as f64,
        (busiest_bytes * worker_count as u64) as f64 / sum(get_sent_bytes),
        live_bytes as f64 / edge_count as f64,
        peak_bytes as f64 / edge_count as f64,
    );
}

fn measure_restore(mut cluster: TestCluster, batches: Vec<Vec<InputBatch>>) {
    cluster.push_epoch(batches);
    cluster.run_until_complete();
    for _ in 0..3 {
        let start = ProcessTime::now();
        cluster.fail_worker(0);
        println!(
            "restoring one worker from memory took {:?} of CPU",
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

    let mut cluster = ThreadedCluster::new(create_job(&arguments), grid, arguments.seed);
    println!("{HEADER}");
    print_row(0, &[run_epoch(&mut cluster, batches, 0)], edge_count);
    for first_epoch in (1..=arguments.epochs).step_by(arguments.row_length as usize) {
        let measure_epoch = |epoch| {
            let events = workload.generate_epoch(epoch);
            let batches = encode_epoch(events.len() as u64, worker_count, |index| {
                events[index as usize].clone()
            });
            run_epoch(&mut cluster, batches, epoch)
        };
        let epochs = (first_epoch..=arguments.epochs).take(arguments.row_length as usize);
        print_row(
            first_epoch,
            &epochs.map(measure_epoch).collect::<Vec<_>>(),
            edge_count,
        );
    }
    Ok(())
}
