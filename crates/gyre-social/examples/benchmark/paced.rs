//! A driver that runs the stream in virtual time, and measures the latency of its epochs.
//!
//! A worker's clock advances by the processor time of each step, and a batch takes a fixed time. That
//! shows how long operator runs delay the other epochs in flight, even on a busy machine. The workers
//! synchronize once per hop latency, because no batch arrives sooner.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use futures::executor::block_on;
use gyre_dataflow::{
    Batch, Epoch, EpochInput, InputBatch, Job, MAX_EPOCHS_IN_FLIGHT, Partitioner, QueryError,
    QueryTransport, Worker, WorkerConfig, WorkerEvent,
};
use gyre_social::Reader;
use gyre_workload::Workload;

use crate::usage::ThreadUsage;
use crate::{Arguments, input, operators};

/// About what a node's budget for provisional queries leaves between two steps.
const QUERY_RETRY_DELAY: Duration = Duration::from_millis(6);

enum Arrival {
    Input(EpochInput),
    Batch(Batch),
    ProvisionalQuery,
}

/// Lets a [`Reader`] query one worker as if it were the only one.
struct LocalTransport<'a>(RefCell<&'a mut Worker>);

impl QueryTransport for LocalTransport<'_> {
    fn partitioner(&self) -> Partitioner {
        Partitioner::new(1, 1)
    }

    fn query(
        &self,
        _: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> impl Future<Output = Result<Vec<u8>, QueryError>> + Send {
        std::future::ready(self.0.borrow_mut().answer_query(epoch, &request))
    }
}

/// Returns whether the query has finished.
fn query_provisional(worker: &mut Worker) -> bool {
    let (reader, mut error) = (Reader::new(LocalTransport(worker.into())), None);
    operators::measure_call("provisional query", &mut || {
        error = block_on(reader.get_provisional()).err();
    });
    assert!(
        matches!(error, None | Some(QueryError::Unfinished)),
        "{error:?}"
    );
    error.is_none()
}

/// The virtual time up to which a worker runs, and its new arrivals with their times.
type Window = (Duration, Vec<(Duration, Arrival)>);

/// The events of a worker in one window, with their times.
type TimedEvents = Vec<(Duration, WorkerEvent)>;

fn run_worker(mut worker: Worker, windows: Receiver<Window>, outputs: Sender<TimedEvents>) {
    let (usage, mut now) = (ThreadUsage::current(), Duration::ZERO);
    let mut arrivals = BTreeMap::<Duration, Vec<Arrival>>::new();
    for (end_time, new_arrivals) in windows {
        for (time, arrival) in new_arrivals {
            arrivals.entry(time).or_default().push(arrival);
        }
        let mut events = Vec::new();
        while now < end_time {
            let (start_time, mut is_query_unfinished) = (usage.get_cpu_time(), false);
            for arrival in arrivals.extract_if(..=now, |_, _| true).flat_map(|it| it.1) {
                match arrival {
                    Arrival::Input(input) => worker.push_input(input),
                    Arrival::Batch(batch) => worker.handle_batch(batch).expect("invalid batch"),
                    Arrival::ProvisionalQuery => {
                        is_query_unfinished = !query_provisional(&mut worker)
                    }
                }
            }
            if is_query_unfinished {
                (arrivals.entry(now + QUERY_RETRY_DELAY).or_default())
                    .push(Arrival::ProvisionalQuery);
            }
            let has_run = worker.step().expect("the job must not fail");
            now += usage.get_cpu_time() - start_time;
            events.extend(std::iter::from_fn(|| Some((now, worker.poll_event()?))));
            if !has_run {
                let next_time = arrivals.keys().next().map_or(end_time, |&time| time);
                now = now.max(next_time.min(end_time));
            }
        }
        outputs.send(events).expect("the main thread has panicked");
    }
}

struct PacedCluster {
    /// By worker.
    threads: Vec<(Sender<Window>, Receiver<TimedEvents>)>,
    /// By worker.
    arrivals: Vec<Vec<(Duration, Arrival)>>,
    now: Duration,
    hop_latency: Duration,
    /// The time at which each complete epoch had its summary.
    completion_times: Vec<Duration>,
    last_summary: Vec<u8>,
}

impl PacedCluster {
    fn push_epoch(
        &mut self,
        time: Duration,
        epoch: u64,
        partitions: Vec<Vec<InputBatch>>,
        checkpoint: bool,
    ) {
        for (arrivals, batches) in self.arrivals.iter_mut().zip(partitions) {
            let input = EpochInput {
                epoch,
                batches,
                checkpoint,
            };
            arrivals.push((time, Arrival::Input(input)));
        }
    }

    fn run_window(&mut self) {
        self.now += self.hop_latency;
        for (arrivals, (sender, _)) in self.arrivals.iter_mut().zip(&self.threads) {
            (sender.send((self.now, std::mem::take(arrivals)))).expect("a worker has panicked");
        }
        for (_, receiver) in &self.threads {
            for (time, event) in receiver.recv().expect("a worker has panicked") {
                match event {
                    WorkerEvent::Send(batch) => (self.arrivals[batch.receiver])
                        .push((time + self.hop_latency, Arrival::Batch(batch))),
                    WorkerEvent::Output { payload, .. } => {
                        self.completion_times.push(time);
                        self.last_summary = payload;
                    }
                    WorkerEvent::Retired(_) | WorkerEvent::Checkpoint(_) => {}
                }
            }
        }
    }

    fn run_until_complete(&mut self, epoch: u64) {
        while self.completion_times.len() as u64 <= epoch {
            self.run_window();
        }
    }
}

/// Runs the stream with `hop_latency`, prints one row per report interval, and returns the last summary.
pub fn measure_latency(
    job: &dyn Job,
    workload: &Workload,
    arguments: &Arguments,
    hop_latency: Duration,
) -> Vec<u8> {
    let layout = arguments.create_layout();
    let epoch_interval = Duration::from_micros(arguments.epoch_interval_us);
    std::thread::scope(|scope| {
        let start_thread = |index| {
            let ((window_sender, windows), (outputs, output_receiver)) = (channel(), channel());
            let config = WorkerConfig {
                index,
                layout: layout.clone(),
                seed: 1,
                max_epochs_in_flight: MAX_EPOCHS_IN_FLIGHT,
            };
            scope.spawn(move || run_worker(Worker::new(config, job), windows, outputs));
            (window_sender, output_receiver)
        };
        let mut cluster = PacedCluster {
            threads: (0..layout.worker_count()).map(start_thread).collect(),
            arrivals: (0..layout.worker_count()).map(|_| Vec::new()).collect(),
            now: Duration::ZERO,
            hop_latency,
            completion_times: Vec::new(),
            last_summary: Vec::new(),
        };
        let worker_count = layout.base_worker_count();
        let partitions = input::encode_initial_epoch(workload, worker_count);
        cluster.push_epoch(Duration::ZERO, 0, partitions, true);
        cluster.run_until_complete(0);

        println!("     epochs  p50 ms  p90 ms  p99 ms  max ms");
        for epochs in arguments.list_report_epochs() {
            let (mut start_times, mut event_count) = (Vec::new(), 0);
            let inputs = input::encode_epochs(workload, epochs.clone(), worker_count);
            let mut time = cluster.now;
            for (epoch, partitions) in epochs.clone().zip(inputs) {
                time += epoch_interval;
                while cluster.now + hop_latency < time {
                    cluster.run_window();
                }
                let batches = partitions.iter().flatten();
                event_count += batches.map(|it| u64::from(it.event_count)).sum::<u64>();
                let checkpoint = epoch % arguments.checkpoint_interval == 0;
                cluster.push_epoch(time, epoch, partitions, checkpoint);
                start_times.push(time);
                if arguments.provisional {
                    for arrivals in &mut cluster.arrivals[..worker_count] {
                        arrivals.push((time + epoch_interval / 2, Arrival::ProvisionalQuery));
                    }
                }
            }
            cluster.run_until_complete(epochs.end - 1);
            let end_times = &cluster.completion_times[epochs.start as usize..];
            let mut latencies = Vec::from_iter(
                (end_times.iter().zip(start_times)).map(|(&end, start)| end - start),
            );
            latencies.sort_unstable();
            let [p50, p90, p99, max] = [50, 90, 99, 100].map(|percent| {
                latencies[(latencies.len() - 1) * percent / 100].as_secs_f64() * 1e3
            });
            let label = format!("{}-{}", epochs.start, epochs.end - 1);
            println!("{label:>11} {p50:7.1} {p90:7.1} {p99:7.1} {max:7.1}");
            if arguments.operators {
                operators::print_operator_usage(event_count, arguments.edges);
            }
        }
        cluster.last_summary
    })
}
