//! One local worker that holds the results of one old epoch.

use gyre_dataflow::{
    EpochInput, Grid, InputBatch, Job, Partitioner, QueryError, Worker, WorkerConfig, WorkerEvent,
};
use gyre_model::Epoch;
use tokio::sync::{mpsc, oneshot};

use super::memory::Reservation;

type Query = (Vec<u8>, oneshot::Sender<Result<Vec<u8>, QueryError>>);

/// A handle to a rebuilt epoch. The worker stops when the last handle is dropped.
#[derive(Clone)]
pub struct Replica {
    epoch: Epoch,
    queries: mpsc::UnboundedSender<Query>,
    pub(super) partitioner: Partitioner,
    pub(super) reserved_bytes: u64,
}

impl Replica {
    pub(super) fn is_running(&self) -> bool {
        !self.queries.is_closed()
    }

    pub(super) async fn query(
        &self,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> Result<Vec<u8>, QueryError> {
        assert_eq!(epoch, Some(self.epoch), "a replica has only one epoch");
        let (sender, reply) = oneshot::channel();
        // A failed send drops `sender`, which the receiver reports.
        _ = self.queries.send((request, sender));
        reply.await.unwrap_or_else(|_| {
            let message = format!("the replica of epoch {} has stopped", self.epoch);
            Err(QueryError::Unavailable(message))
        })
    }
}

/// A worker that has finished its only epoch.
pub(super) struct ReplicaWorker {
    worker: Worker,
    seed: u64,
    /// Declared after `worker`, so that it is released after the memory is.
    reservation: Reservation,
}

impl ReplicaWorker {
    /// Runs `job` with `batches` as epoch 0, and returns the worker and the job's output.
    pub fn run_job(
        job: &dyn Job,
        seed: u64,
        batches: Vec<InputBatch>,
        reservation: Reservation,
    ) -> (Self, Vec<u8>) {
        let config = WorkerConfig {
            index: 0,
            grid: Grid::for_worker_count(1),
            seed,
            max_epochs_in_flight: 1,
        };
        let mut worker = Worker::new(config, job);
        worker.push_input(EpochInput {
            epoch: 0,
            batches,
            checkpoint: false,
        });
        while worker.step().expect("a single worker receives no batch") {}
        let output = std::iter::from_fn(|| worker.poll_event()).find_map(|event| match event {
            WorkerEvent::Output { payload, .. } => Some(payload),
            _ => None,
        });
        let worker = Self {
            worker,
            seed,
            reservation,
        };
        (worker, output.expect("a job has an output in every epoch"))
    }

    /// Returns a handle for `epoch`, and the future that answers its queries.
    pub fn serve_queries(self, epoch: Epoch) -> (Replica, impl Future<Output = ()>) {
        let (sender, mut queries) = mpsc::unbounded_channel::<Query>();
        let replica = Replica {
            epoch,
            queries: sender,
            partitioner: Partitioner::new(self.seed, 1),
            reserved_bytes: self.reservation.byte_count(),
        };
        let answer_queries = async move {
            // Moves the whole struct, and so the reservation, into the future.
            let mut this = self;
            while let Some((request, reply)) = queries.recv().await {
                _ = reply.send(this.worker.answer_query(Some(0), &request));
            }
        };
        (replica, answer_queries)
    }
}
