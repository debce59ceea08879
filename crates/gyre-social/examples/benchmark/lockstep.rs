//! A driver that advances all workers hop by hop, and measures the slowest worker of each hop.
//!
//! On separate machines every hop waits for its slowest worker. Processor time shows that wait even
//! when hundreds of workers share a few cores, and each then starts its hop with cold caches.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use gyre_dataflow::{
    Batch, EpochInput, Grid, InputBatch, Job, MAX_EPOCHS_IN_FLIGHT, Worker, WorkerConfig,
    WorkerEvent,
};
use gyre_workload::Workload;

use crate::usage::ThreadUsage;
use crate::{Arguments, input};

/// The rounds of an epoch that changes the graph, with the default settings.
const ROUNDS_PER_EPOCH: usize = 35;

/// What one worker receives before a hop.
#[derive(Default)]
struct HopInput {
    epochs: Vec<EpochInput>,
    batches: Vec<Batch>,
}

/// What one worker did in a hop.
#[derive(Default)]
struct HopOutput {
    /// The processor time until its batches were ready, which excludes idle work.
    cpu_time: Duration,
    batches: Vec<Batch>,
    summaries: Vec<Vec<u8>>,
}

/// Runs the worker at `index` for one hop per element of `inputs`.
fn run_worker(
    job: &dyn Job,
    grid: &Grid,
    index: usize,
    inputs: Receiver<HopInput>,
    outputs: Sender<HopOutput>,
) {
    let config = WorkerConfig {
        index,
        layout: grid.clone().into(),
        seed: 1,
        max_epochs_in_flight: MAX_EPOCHS_IN_FLIGHT,
    };
    let (mut worker, usage) = (Worker::new(config, job), ThreadUsage::current());
    for mut input in inputs {
        // A payload that has just been read from a socket is in the cache.
        for batch in &mut input.batches {
            batch.payload = batch.payload.to_vec().into();
        }
        let output = run_hop(&mut worker, input, &usage);
        outputs.send(output).expect("the main thread has panicked");
    }
}

fn run_hop(worker: &mut Worker, input: HopInput, usage: &ThreadUsage) -> HopOutput {
    let start_time = usage.get_cpu_time();
    for epoch in input.epochs {
        worker.push_input(epoch);
    }
    for batch in input.batches {
        worker.handle_batch(batch).expect("a batch is invalid");
    }
    while worker.advance_epochs().expect("a worker has failed") || worker.resume_epochs() {}
    let mut output = HopOutput {
        cpu_time: usage.get_cpu_time() - start_time,
        ..HopOutput::default()
    };
    while worker.do_idle_work() {}
    while let Some(event) = worker.poll_event() {
        match event {
            WorkerEvent::Send(batch) => output.batches.push(batch),
            WorkerEvent::Output { payload, .. } => output.summaries.push(payload),
            WorkerEvent::Retired(_) | WorkerEvent::Checkpoint(_) => {}
        }
    }
    output
}

/// The measurements of one hop or round. Times are in milliseconds.
#[derive(Clone, Copy, Default)]
struct Sample {
    mean_time: f64,
    max_time: f64,
    mean_bytes: f64,
    max_bytes: f64,
}

struct LockstepCluster {
    /// By worker.
    threads: Vec<(Sender<HopInput>, Receiver<HopOutput>)>,
    /// By worker.
    inputs: Vec<HopInput>,
    hop_count: usize,
    summaries: Vec<Vec<u8>>,
}

impl LockstepCluster {
    fn push_epoch(&mut self, epoch: u64, partitions: Vec<Vec<InputBatch>>, checkpoint: bool) {
        for (input, batches) in self.inputs.iter_mut().zip(partitions) {
            input.epochs.push(EpochInput {
                epoch,
                batches,
                checkpoint,
            });
        }
    }

    /// Runs one hop per dimension, and returns the sums of their measurements.
    fn run_round(&mut self) -> Sample {
        let (mut sample, worker_count) = (Sample::default(), self.inputs.len());
        for _ in 0..self.hop_count {
            for (input, (sender, _)) in self.inputs.iter_mut().zip(&self.threads) {
                (sender.send(std::mem::take(input))).expect("a worker has panicked");
            }
            let (mut max_time, mut max_bytes) = (0.0_f64, 0.0_f64);
            for (_, receiver) in &self.threads {
                let output = receiver.recv().expect("a worker has panicked");
                let time = output.cpu_time.as_secs_f64() * 1e3;
                let bytes = (output.batches.iter()).map(|batch| batch.payload.len() as f64);
                let bytes: f64 = bytes.sum();
                sample.mean_time += time / worker_count as f64;
                sample.mean_bytes += bytes / worker_count as f64;
                (max_time, max_bytes) = (max_time.max(time), max_bytes.max(bytes));
                self.summaries.extend(output.summaries);
                for batch in output.batches {
                    self.inputs[batch.receiver].batches.push(batch);
                }
            }
            sample.max_time += max_time;
            sample.max_bytes += max_bytes;
        }
        sample
    }

    fn run_until_complete(&mut self, epoch: u64) {
        while self.summaries.len() as u64 <= epoch {
            self.run_round();
        }
    }
}

/// Runs the stream, prints the costs of a round during the second half of the epochs, and
/// returns the last summary.
pub fn measure_rounds(job: &dyn Job, workload: &Workload, arguments: &Arguments) -> Vec<u8> {
    let grid = &Grid::new(&arguments.grid);
    let worker_count = grid.worker_count();
    std::thread::scope(|scope| {
        let start_thread = |index| {
            let ((input_sender, inputs), (outputs, output_receiver)) = (channel(), channel());
            scope.spawn(move || run_worker(job, grid, index, inputs, outputs));
            (input_sender, output_receiver)
        };
        let mut cluster = LockstepCluster {
            threads: (0..worker_count).map(start_thread).collect(),
            inputs: (0..worker_count).map(|_| HopInput::default()).collect(),
            hop_count: grid.hop_count(),
            summaries: Vec::new(),
        };
        cluster.push_epoch(0, input::encode_initial_epoch(workload, worker_count), true);
        cluster.run_until_complete(0);

        let (mut samples, mut round_count) = (Vec::new(), 0);
        let epochs = input::encode_epochs(workload, 1..arguments.epochs + 1, worker_count);
        for (epoch, partitions) in (1..).zip(epochs) {
            if epoch == arguments.epochs / 2 {
                samples.clear();
            }
            let checkpoint = epoch % arguments.checkpoint_interval == 0;
            cluster.push_epoch(epoch, partitions, checkpoint);
            while round_count * arguments.in_flight < epoch as usize * ROUNDS_PER_EPOCH {
                samples.push(cluster.run_round());
                round_count += 1;
            }
        }
        print_samples(&mut samples);
        cluster.run_until_complete(arguments.epochs);
        cluster.summaries.pop().unwrap_or_default()
    })
}

fn print_samples(samples: &mut [Sample]) {
    samples.sort_by(|left, right| left.max_time.total_cmp(&right.max_time));
    let average =
        |get: fn(&Sample) -> f64| samples.iter().map(get).sum::<f64>() / samples.len() as f64;
    let get_percentile = |percent: usize| {
        let sample = samples.get(samples.len().saturating_sub(1) * percent / 100);
        sample.map_or(f64::NAN, |sample| sample.max_time)
    };
    println!(
        "per round: mean worker {:.3} ms, {:.1} kB; slowest worker of each hop {:.3} ms \
         (p50 {:.2}, p99 {:.2}, max {:.2}), {:.1} kB",
        average(|sample| sample.mean_time),
        average(|sample| sample.mean_bytes) / 1e3,
        average(|sample| sample.max_time),
        get_percentile(50),
        get_percentile(99),
        get_percentile(100),
        average(|sample| sample.max_bytes) / 1e3,
    );
}
