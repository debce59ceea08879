//! Prints the progress traffic of sealed rounds and of a naive broadcast, per worker and epoch.

mod broadcast;

use std::error::Error;

use clap::Parser;
use gyre_dataflow::{
    Epoch, EpochInput, Grid, InputBatch, Worker, WorkerConfig, WorkerEvent, WorkerStatistics,
};
use gyre_model::{BatchWriter, Event, JobSettings};
use gyre_social::SocialJob;
use gyre_workload::{Workload, WorkloadConfig};

use crate::broadcast::Broadcast;

#[derive(Parser)]
struct Arguments {
    /// The worker counts to compare.
    #[arg(long, value_delimiter = ',', default_value = "8,30,132,400,1000", value_parser = clap::value_parser!(u16).range(2..))]
    workers: Vec<u16>,
    /// The number of edges in the initial graph.
    #[arg(long, default_value_t = 5_000_000)]
    edges: u64,
    /// The events per epoch and worker. The full load on 400 workers has 375.
    #[arg(long, default_value_t = 375)]
    events: u64,
    /// The number of measured epochs.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    epochs: u64,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    println!(
        "workers  rounds  batches  data bytes  header bytes  broadcast packets  broadcast bytes  grid"
    );
    for &worker_count in &arguments.workers {
        measure_traffic(worker_count.into(), &arguments)?;
    }
    Ok(())
}

fn measure_traffic(worker_count: usize, arguments: &Arguments) -> Result<(), Box<dyn Error>> {
    let workload = Workload::new(WorkloadConfig {
        events_per_second: 10 * arguments.events * worker_count as u64,
        ..WorkloadConfig::standard(arguments.edges)
    })?;
    let (job, grid) = (
        SocialJob::new(JobSettings::default()),
        Grid::for_worker_count(worker_count),
    );
    let create_worker = |index| {
        let config = WorkerConfig {
            index,
            layout: grid.clone().into(),
            seed: 1,
            max_epochs_in_flight: 1,
        };
        Worker::new(config, &job)
    };
    let mut workers: Vec<_> = (0..worker_count).map(create_worker).collect();
    run_epoch(
        &mut workers,
        0,
        &workload.initial_events().collect::<Vec<_>>(),
        None,
    )?;

    let initial: Vec<_> = workers.iter().map(Worker::statistics).collect();
    let mut broadcast = Broadcast::new(worker_count);
    for epoch in 1..=arguments.epochs {
        run_epoch(
            &mut workers,
            epoch,
            &workload.generate_epoch(epoch),
            Some(&mut broadcast),
        )?;
    }
    let divisor = worker_count as u64 * arguments.epochs;
    let average = |get_total: fn(WorkerStatistics) -> u64| {
        let pairs = workers.iter().zip(&initial);
        pairs
            .map(|(worker, &initial)| get_total(worker.statistics()) - get_total(initial))
            .sum::<u64>()
            / divisor
    };
    println!(
        "{worker_count:7} {:7} {:8} {:11} {:13} {:18} {:16}  {:?}",
        average(|totals| totals.round_count),
        average(|totals| totals.batch_count),
        average(|totals| totals.data_bytes),
        average(|totals| totals.progress_bytes),
        broadcast.message_count / divisor,
        broadcast.byte_count / divisor,
        grid.dimensions(),
    );
    Ok(())
}

/// Runs `epoch` to its end with all workers in lockstep, one hop at a time.
fn run_epoch(
    workers: &mut [Worker],
    epoch: Epoch,
    events: &[Event],
    mut broadcast: Option<&mut Broadcast>,
) -> Result<(), Box<dyn Error>> {
    let mut parts = events.chunks(events.len().div_ceil(workers.len()).max(1));
    for worker in workers.iter_mut() {
        let mut writer = BatchWriter::new();
        for event in parts.next().unwrap_or_default() {
            writer.push_event(event)?;
        }
        let batches = vec![InputBatch::new(0, writer.event_count(), writer.finish())];
        worker.push_input(EpochInput {
            epoch,
            batches,
            checkpoint: false,
        });
    }
    while workers
        .iter()
        .any(|worker| worker.oldest_unretired_epoch() == epoch)
    {
        let mut batches = Vec::new();
        for worker in workers.iter_mut() {
            while worker.step()? {}
            while let Some(event) = worker.poll_event() {
                if let WorkerEvent::Send(batch) = event {
                    batches.push(batch);
                }
            }
        }
        for batch in batches {
            if let Some(broadcast) = &mut broadcast {
                broadcast.observe_batch(&batch)?;
            }
            workers[batch.receiver].handle_batch(batch)?;
        }
    }
    Ok(())
}
