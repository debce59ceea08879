//! Measures the input log under open-loop load, with a job that only counts events.
//!
//! The nodes run in this process, with real sockets and real syncs. Each node receives anonymous
//! batches for the partition that it leads. The run checks that the job counted every
//! acknowledged event. CPU times come from Linux's `/proc`.
//!
//! ```text
//! cargo run --release -p gyre-node --example input_throughput -- --events-per-second 1000000
//! ```

mod support;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::Parser;
use gyre_dataflow::testing::job_from_fn;
use gyre_dataflow::{Context, Dataflow, Epoch, codec};
use gyre_node::{Node, NodeHandle};
use gyre_protocol::Settings;
use gyre_protocol::input::AppendRequest;
use rand::RngCore;
use support::{ClusterSize, start_nodes};
use tokio::task::JoinSet;
use tokio::time::Instant;

/// Measures the input log under open-loop load, with a job that only counts events.
#[derive(Parser)]
struct Arguments {
    /// The number of nodes. Each runs one worker and receives an equal share of the batches.
    #[arg(long, default_value_t = 8)]
    nodes: usize,
    /// The total rate.
    #[arg(long, default_value_t = 1_000_000)]
    events_per_second: u32,
    /// The events in each batch.
    #[arg(long, default_value_t = 1000)]
    batch_events: u32,
    /// The encoded size of an event.
    #[arg(long, default_value_t = 24)]
    event_bytes: usize,
    /// The duration of the load.
    #[arg(long, default_value_t = 15)]
    seconds: u32,
    /// Where to create the temporary data directories.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
}

/// The times from a batch's scheduled send to its receipt and to the completion of its epoch.
struct Sample {
    epoch: Epoch,
    acknowledgement: Duration,
    completion: Duration,
}

fn build_counting_job(dataflow: &Dataflow) {
    let mut builder = dataflow.root().new_operator("count");
    let batches = builder.new_input(&dataflow.input());
    let (output, counts) = builder.new_output();
    builder.run_every_epoch();
    builder.build(move |context: &mut Context| {
        let batches = batches.take(context).into_iter();
        output.send(batches.map(|batch| u64::from(batch.event_count)).sum());
    });
    let total = counts.gather(|sum: &mut u64, count| *sum += count);
    dataflow.output(&total.map(|count| codec::encode(&count)));
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let root = tempfile::tempdir_in(&arguments.directory)?;
    let size = ClusterSize {
        copy_count: 1,
        worker_count: arguments.nodes,
        active_node_count: arguments.nodes,
        spare_count: 0,
    };
    let nodes = start_nodes(
        root.path(),
        size,
        job_from_fn(build_counting_job),
        &Settings::default(),
    )?;
    let handles: Vec<_> = nodes.iter().map(Node::handle).collect();
    handles[0].seal(Some(0)).await?;
    handles[0]
        .watch_complete()
        .wait_for(|epoch| *epoch >= Some(5))
        .await?;

    let initial_cpu_times = read_cpu_times()?;
    let (samples, refused_count) = send_load(&arguments, &handles).await;
    let seconds = f64::from(arguments.seconds);
    let event_count = samples.len() as u64 * u64::from(arguments.batch_events);
    println!(
        "{:.0} events/s, {refused_count} batches refused",
        event_count as f64 / seconds
    );
    print_percentiles(
        "acknowledgement",
        samples.iter().map(|sample| sample.acknowledgement),
    );
    print_percentiles("completion", samples.iter().map(|sample| sample.completion));
    for (name, cpu_time) in read_cpu_times()? {
        let cpu_time = cpu_time - initial_cpu_times.get(&name).copied().unwrap_or_default();
        println!(
            "{name} threads: {:.3} cores",
            cpu_time.as_secs_f64() / seconds
        );
    }
    let sync_count = handles[0].metrics().sum_series("log_syncs");
    println!("node 0: {:.0} syncs/s", sync_count as f64 / seconds);

    let last_epoch = samples.iter().map(|sample| sample.epoch).max().unwrap_or(0);
    let counted = count_events(&handles[0], last_epoch).await?;
    ensure!(
        counted == event_count,
        "the job counted {counted} of {event_count} events"
    );
    Ok(())
}

/// Returns a sample per acknowledged batch, and the number of other batches.
async fn send_load(arguments: &Arguments, handles: &[NodeHandle]) -> (Vec<Sample>, usize) {
    let mut payload = vec![0; arguments.batch_events as usize * arguments.event_bytes];
    rand::rng().fill_bytes(&mut payload);
    let request = AppendRequest {
        event_count: arguments.batch_events,
        payload: Bytes::from(payload),
        ..AppendRequest::default()
    };
    let interval = Duration::from_secs(arguments.batch_events.into()) / arguments.events_per_second;
    let batch_count = f64::from(arguments.seconds) / interval.as_secs_f64();
    let started_at = Instant::now();
    let mut tasks = JoinSet::new();
    for (index, handle) in (0..batch_count as u32).zip(handles.iter().cycle()) {
        let scheduled_at = started_at + interval * index;
        tokio::time::sleep_until(scheduled_at).await;
        let (handle, request) = (handle.clone(), request.clone());
        tasks.spawn(async move {
            let epoch = handle.append(request).await.ok()?.epoch;
            let acknowledgement = scheduled_at.elapsed();
            let mut completions = handle.watch_complete();
            completions
                .wait_for(|complete| *complete >= Some(epoch))
                .await
                .ok()?;
            Some(Sample {
                epoch,
                acknowledgement,
                completion: scheduled_at.elapsed(),
            })
        });
    }
    let samples: Vec<_> = tasks.join_all().await.into_iter().flatten().collect();
    let refused_count = batch_count as usize - samples.len();
    (samples, refused_count)
}

async fn count_events(node: &NodeHandle, last_epoch: Epoch) -> Result<u64> {
    let (mut next_epoch, mut event_count) = (0, 0);
    while next_epoch <= last_epoch {
        for summary in node.get_summaries(next_epoch, last_epoch, 1).await? {
            event_count += codec::decode::<u64>(&summary.payload)?;
            next_epoch += 1;
        }
    }
    Ok(event_count)
}

fn print_percentiles(name: &str, durations: impl Iterator<Item = Duration>) {
    let mut durations: Vec<_> = durations.collect();
    durations.sort_unstable();
    if let Some(last_index) = durations.len().checked_sub(1) {
        let [median, p99, max] = [50, 99, 100].map(|percent| durations[last_index * percent / 100]);
        println!("{name}: p50 {median:.1?}, p99 {p99:.1?}, max {max:.1?}");
    }
}

/// Returns the CPU time of the log and network threads of all nodes.
fn read_cpu_times() -> Result<BTreeMap<String, Duration>> {
    let mut cpu_times = BTreeMap::new();
    for thread in std::fs::read_dir("/proc/self/task")? {
        let path = thread?.path();
        let name = std::fs::read_to_string(path.join("comm"))?
            .trim()
            .to_owned();
        if name == "log" || name == "network" {
            let statistics = std::fs::read_to_string(path.join("schedstat"))?;
            let nanoseconds = statistics.split(' ').next().unwrap_or_default().parse()?;
            *cpu_times.entry(name).or_default() += Duration::from_nanos(nanoseconds);
        }
    }
    Ok(cpu_times)
}
