//! A driver that advances all workers hop by hop, and measures the slowest worker of each hop.
//!
//! On separate machines every hop waits for its slowest worker. Processor time shows that wait even
//! when hundreds of workers share a few cores, and each then starts its hop with cold caches.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::Scope;
use std::time::Duration;

use gyre_dataflow::{
    Batch, EpochInput, Grid, InputBatch, Job, MAX_EPOCHS_IN_FLIGHT, Worker, WorkerConfig,
    WorkerEvent, WorkerLayout,
};
use gyre_workload::Workload;

use crate::balance::compute_mean;
use crate::usage::ThreadUsage;
use crate::{Arguments, input};

/// The rounds of an epoch that changes the graph, with the default settings.
const ROUNDS_PER_EPOCH: usize = 34;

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
    idle_cpu_time: Duration,
    batches: Vec<Batch>,
    summaries: Vec<Vec<u8>>,
}

/// Runs the worker at `index` for one hop per element of `inputs`.
fn run_worker(
    job: &dyn Job,
    layout: WorkerLayout,
    index: usize,
    inputs: Receiver<HopInput>,
    outputs: Sender<HopOutput>,
) {
    let config = WorkerConfig {
        index,
        layout,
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
    while worker.do_idle_work().expect("the job must not fail") {}
    output.idle_cpu_time = usage.get_cpu_time() - start_time - output.cpu_time;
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

/// What one worker spent in a hop.
pub struct HopCost {
    /// Excludes `idle_milliseconds`, which are spent on checkpoints after the batches are ready.
    pub milliseconds: f64,
    pub idle_milliseconds: f64,
    pub sent_bytes: f64,
}

pub struct LockstepCluster {
    /// By worker.
    threads: Vec<(Sender<HopInput>, Receiver<HopOutput>)>,
    /// By worker.
    inputs: Vec<HopInput>,
    hop_count: usize,
    pub summaries: Vec<Vec<u8>>,
}

impl LockstepCluster {
    /// Starts the workers of `layout` in `scope`, and completes epoch 0 of `workload`.
    pub fn load<'scope>(
        scope: &'scope Scope<'scope, '_>,
        job: &'scope dyn Job,
        layout: &WorkerLayout,
        workload: &Workload,
        hop_count: usize,
    ) -> Self {
        let start_thread = |index| {
            let ((input_sender, inputs), (outputs, output_receiver)) = (channel(), channel());
            let layout = layout.clone();
            scope.spawn(move || run_worker(job, layout, index, inputs, outputs));
            (input_sender, output_receiver)
        };
        let workers = 0..layout.worker_count();
        let mut cluster = Self {
            threads: workers.clone().map(start_thread).collect(),
            inputs: workers.map(|_| HopInput::default()).collect(),
            hop_count,
            summaries: Vec::new(),
        };
        let partitions = input::encode_initial_epoch(workload, layout.base_worker_count());
        cluster.push_epoch(0, partitions, true);
        cluster.run_until_complete(0);
        cluster
    }

    pub fn push_epoch(&mut self, epoch: u64, partitions: Vec<Vec<InputBatch>>, checkpoint: bool) {
        for (input, batches) in self.inputs.iter_mut().zip(partitions) {
            input.epochs.push(EpochInput {
                epoch,
                batches,
                checkpoint,
            });
        }
    }

    /// Runs one hop, and returns the cost of each worker.
    pub fn run_hop(&mut self) -> Vec<HopCost> {
        for (input, (sender, _)) in self.inputs.iter_mut().zip(&self.threads) {
            (sender.send(std::mem::take(input))).expect("a worker has panicked");
        }
        let mut costs = Vec::new();
        for (_, receiver) in &self.threads {
            let output = receiver.recv().expect("a worker has panicked");
            let bytes = (output.batches.iter()).map(|batch| batch.payload.len() as f64);
            costs.push(HopCost {
                milliseconds: output.cpu_time.as_secs_f64() * 1e3,
                idle_milliseconds: output.idle_cpu_time.as_secs_f64() * 1e3,
                sent_bytes: bytes.sum(),
            });
            self.summaries.extend(output.summaries);
            for batch in output.batches {
                self.inputs[batch.receiver].batches.push(batch);
            }
        }
        costs
    }

    /// Runs one hop per dimension, and returns the sums of their measurements.
    fn run_round(&mut self) -> Sample {
        let mut sample = Sample::default();
        for _ in 0..self.hop_count {
            let costs = self.run_hop();
            let times = Vec::from_iter(costs.iter().map(|cost| cost.milliseconds));
            let bytes = Vec::from_iter(costs.iter().map(|cost| cost.sent_bytes));
            sample.mean_time += compute_mean(&times);
            sample.mean_bytes += compute_mean(&bytes);
            sample.max_time += times.into_iter().fold(0.0, f64::max);
            sample.max_bytes += bytes.into_iter().fold(0.0, f64::max);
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
    let grid = Grid::new(&arguments.grid);
    let (worker_count, hop_count) = (grid.worker_count(), grid.hop_count());
    std::thread::scope(|scope| {
        let mut cluster = LockstepCluster::load(scope, job, &grid.into(), workload, hop_count);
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
