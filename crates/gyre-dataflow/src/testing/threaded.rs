//! A cluster with one thread per worker and no network, for benchmarks.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;

use crate::{
    Batch, Epoch, EpochInput, InputBatch, Job, MAX_EPOCHS_IN_FLIGHT, Partitioner, QueryError,
    QueryTransport, Worker, WorkerConfig, WorkerEvent, WorkerLayout, WorkerStatistics,
};

struct Query {
    epoch: Option<Epoch>,
    request: Vec<u8>,
    reply: Sender<Result<Vec<u8>, QueryError>>,
}

enum Command {
    Input(EpochInput),
    Batch(Batch),
    Query(Query),
    Report(Sender<ThreadedReport>),
    Spin,
    Stop,
}

/// What one worker of a [`ThreadedCluster`] did.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadedReport {
    /// The worker's counters.
    pub statistics: WorkerStatistics,
    /// The total size of its checkpoint deltas, which are then discarded.
    pub checkpoint_bytes: usize,
}

/// Runs each worker of a job on its own thread. Batches are encoded as on a real cluster.
pub struct ThreadedCluster {
    partitioner: Partitioner,
    mailboxes: Vec<Sender<Command>>,
    threads: Vec<JoinHandle<ThreadedReport>>,
    /// Worker 0's outputs; `None` when any worker has stopped.
    outputs: Receiver<Option<Vec<u8>>>,
    next_epoch: Epoch,
}

impl ThreadedCluster {
    /// Starts the workers of `layout`, with `seed` as the partitioner's seed.
    pub fn new(job: Arc<dyn Job>, layout: impl Into<WorkerLayout>, seed: u64) -> Self {
        let layout = layout.into();
        let worker_count = layout.worker_count();
        let (mailboxes, receivers): (Vec<_>, Vec<_>) = (0..worker_count).map(|_| channel()).unzip();
        let (output_sender, outputs) = channel();
        let start_worker = |(index, commands)| {
            let max_epochs_in_flight = MAX_EPOCHS_IN_FLIGHT;
            let config = WorkerConfig {
                index,
                layout: layout.clone(),
                seed,
                max_epochs_in_flight,
            };
            let outputs = output_sender.clone();
            let (driver, job) = (
                Driver {
                    commands,
                    peers: mailboxes.clone(),
                    outputs,
                },
                job.clone(),
            );
            std::thread::spawn(move || driver.run(Worker::new(config, &*job)))
        };
        let threads = receivers
            .into_iter()
            .enumerate()
            .map(start_worker)
            .collect();
        let partitioner = Partitioner::new(seed, layout.base_worker_count());
        Self {
            partitioner,
            mailboxes,
            threads,
            outputs,
            next_epoch: 0,
        }
    }

    /// Makes idle workers poll for batches instead of sleeping, for comparison with an engine that
    /// does. It saves a wake-up per round, but occupies one core per worker, so it is off by
    /// default. See `journal/collections-speed.md`.
    pub fn enable_spinning(&self) {
        for mailbox in &self.mailboxes {
            mailbox.send(Command::Spin).expect("a worker has panicked");
        }
    }

    /// Seals the next epoch with `batches[worker]` as each worker's input, and returns its number.
    /// Workers beyond the end of `batches` get none.
    pub fn push_epoch(&mut self, batches: Vec<Vec<InputBatch>>, checkpoint: bool) -> Epoch {
        assert!(
            batches.len() <= self.partitioner.worker_count(),
            "batches has more entries than workers"
        );
        let epoch = self.next_epoch;
        self.next_epoch += 1;
        let mut batches = batches.into_iter();
        for mailbox in &self.mailboxes[..self.partitioner.worker_count()] {
            let input = EpochInput {
                epoch,
                batches: batches.next().unwrap_or_default(),
                checkpoint,
            };
            mailbox
                .send(Command::Input(input))
                .expect("a worker has panicked");
        }
        epoch
    }

    /// Waits for the next epoch to complete, and returns its output.
    pub fn wait_for_output(&mut self) -> Vec<u8> {
        self.outputs
            .recv()
            .ok()
            .flatten()
            .expect("a worker has panicked")
    }

    /// Returns the workers' reports so far, by worker index.
    pub fn collect_reports(&self) -> Vec<ThreadedReport> {
        let request_report = |mailbox: &Sender<Command>| {
            let (reply, report) = channel();
            mailbox.send(Command::Report(reply)).ok()?;
            report.recv().ok()
        };
        let reports = self.mailboxes.iter().map(request_report);
        reports
            .collect::<Option<_>>()
            .expect("a worker has panicked")
    }

    /// Stops the workers, and returns their reports by worker index.
    pub fn finish(mut self) -> Vec<ThreadedReport> {
        let threads = std::mem::take(&mut self.threads);
        drop(self);
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a worker has panicked"))
            .collect()
    }
}

impl Drop for ThreadedCluster {
    fn drop(&mut self) {
        for mailbox in &self.mailboxes {
            // A worker that has panicked needs no command.
            let _ = mailbox.send(Command::Stop);
        }
    }
}

impl QueryTransport for ThreadedCluster {
    fn partitioner(&self) -> Partitioner {
        self.partitioner
    }

    /// Blocks the calling thread until `worker` has answered.
    fn query(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> impl Future<Output = Result<Vec<u8>, QueryError>> + Send {
        let (reply, answer) = channel();
        let query = Command::Query(Query {
            epoch,
            request,
            reply,
        });
        self.mailboxes[worker]
            .send(query)
            .expect("a worker has panicked");
        std::future::ready(answer.recv().expect("a worker has panicked"))
    }
}

/// One worker thread's connections. Sends fail only while the cluster stops, and are then ignored.
struct Driver {
    commands: Receiver<Command>,
    peers: Vec<Sender<Command>>,
    outputs: Sender<Option<Vec<u8>>>,
}

impl Driver {
    fn poll_command(&self) -> Command {
        loop {
            match self.commands.try_recv() {
                Ok(command) => return command,
                Err(_) => std::thread::yield_now(),
            }
        }
    }

    fn run(self, mut worker: Worker) -> ThreadedReport {
        let mut checkpoint_bytes = 0;
        let mut is_spinning = false;
        let mut queries: Vec<Query> = Vec::new();
        loop {
            let is_busy = worker.step().unwrap_or_else(|error| panic!("{error}"));
            while let Some(event) = worker.poll_event() {
                match event {
                    WorkerEvent::Send(batch) => {
                        drop(self.peers[batch.receiver].send(Command::Batch(batch)))
                    }
                    WorkerEvent::Output { payload, .. } => drop(self.outputs.send(Some(payload))),
                    WorkerEvent::Retired(_) => {}
                    WorkerEvent::Checkpoint(delta) => {
                        for mut table in delta.tables {
                            table.write_all_deferred();
                            checkpoint_bytes += table.byte_count();
                        }
                    }
                }
            }
            let unretired_epoch = Some(worker.oldest_unretired_epoch());
            for query in queries.extract_if(.., |query| query.epoch < unretired_epoch) {
                let _ = query
                    .reply
                    .send(worker.answer_query(query.epoch, &query.request));
            }
            let first_command = if is_busy {
                None
            } else if is_spinning {
                Some(self.poll_command())
            } else {
                self.commands.recv().ok()
            };
            let create_report = |worker: &Worker| ThreadedReport {
                statistics: worker.statistics(),
                checkpoint_bytes,
            };
            for command in first_command.into_iter().chain(self.commands.try_iter()) {
                match command {
                    Command::Input(input) => worker.push_input(input),
                    Command::Batch(batch) => {
                        worker
                            .handle_batch(batch)
                            .unwrap_or_else(|error| panic!("{error}"));
                    }
                    Command::Query(query) => queries.push(query),
                    Command::Report(reply) => _ = reply.send(create_report(&worker)),
                    Command::Spin => is_spinning = true,
                    Command::Stop => return create_report(&worker),
                }
            }
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let _ = self.outputs.send(None);
    }
}
