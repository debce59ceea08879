//! Rebuilding one epoch from the snapshot and the input log.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use gyre_cluster::control::{InputSnapshot, Summary};
use gyre_dataflow::InputBatch;
use gyre_model::Epoch;
use gyre_model::api::{ErrorCode, RebuildPhase, RebuildProgress};
use tokio::runtime::Handle;

use super::History;
use super::memory::Reservation;
use super::replica::ReplicaWorker;
use super::snapshot::SnapshotReader;
use crate::ApiError;
use crate::log_scan::LogScan;

/// Gives a background thread a tenth of a core that a worker also wants, so that it cannot starve.
const BACKGROUND_NICENESS: i32 = 10;

/// Runs the future from `create_future` on a new thread, below the priority of the live job.
pub(super) fn spawn_background_thread<F: Future<Output = ()>>(
    create_future: impl FnOnce() -> F + Send + 'static,
) {
    let runtime = Handle::current();
    let run = move || {
        // Elsewhere, the call would lower the priority of the whole process.
        if cfg!(target_os = "linux") {
            // It fails only if the priority is lower already.
            _ = rustix::process::setpriority_process(None, BACKGROUND_NICENESS);
        }
        runtime.block_on(create_future());
    };
    std::thread::Builder::new()
        .name("history".to_owned())
        .spawn(run)
        .expect("the system must allow another thread");
}

impl History {
    /// Rebuilds the epoch of `summary`, records the outcome in the cache, and serves its queries.
    pub(super) fn spawn_rebuild(self: &Arc<Self>, summary: Summary) {
        let history = Arc::clone(self);
        spawn_background_thread(move || async move {
            let epoch = summary.epoch;
            let guard = history.rebuild_lock.lock().await;
            let started_at = Instant::now();
            let snapshot = history.node.get_view().and_then(|view| view.input_snapshot);
            let report_progress = |progress| history.cache.lock().record_progress(progress);
            let rebuild = history.rebuild_epoch(&summary, snapshot, report_progress);
            let outcome = AssertUnwindSafe(rebuild).catch_unwind().await;
            let panic_error = || ApiError::new(ErrorCode::Internal, "the rebuild panicked");
            match outcome.unwrap_or_else(|_| Err(panic_error())) {
                Ok(worker) => {
                    let (replica, answer_queries) = worker.serve_queries(epoch);
                    let (duration, reserved_bytes) = (started_at.elapsed(), replica.reserved_bytes);
                    tracing::info!(epoch, ?duration, reserved_bytes, "rebuilt an epoch");
                    history.cache.lock().record_outcome(epoch, Ok(replica));
                    drop(guard);
                    answer_queries.await;
                }
                Err(mut error) => {
                    tracing::warn!(epoch, %error, "cannot rebuild an epoch");
                    // A newer snapshot has replaced input that the rebuild was about to read.
                    if error.code() == ErrorCode::EpochPruned {
                        error = ApiError::new(ErrorCode::Unavailable, error);
                    }
                    history.cache.lock().record_outcome(epoch, Err(error));
                }
            }
        });
    }

    /// Computes the epoch of `summary` from `snapshot` and the log, and checks it against `summary`.
    pub(super) async fn rebuild_epoch(
        &self,
        summary: &Summary,
        snapshot: Option<InputSnapshot>,
        report_progress: impl Fn(RebuildProgress),
    ) -> Result<ReplicaWorker, ApiError> {
        let epoch = summary.epoch;
        let mut reservation = self.reserve_minimum(summary).await?;
        let mut progress = RebuildProgress::new(epoch);
        let mut record_read = |replayed_epoch, byte_count| {
            progress.phase = RebuildPhase::Reading;
            progress.replayed_epoch = replayed_epoch;
            progress.replayed_bytes += byte_count as u64;
            report_progress(progress);
        };
        record_read(None, 0);
        let input = self
            .compact_input(epoch, snapshot, epoch, &mut reservation, record_read)
            .await?;
        report_progress(RebuildProgress {
            phase: RebuildPhase::Computing,
            replayed_epoch: Some(epoch),
            ..progress
        });

        let job_bytes = self.folding.estimate_job_bytes(summary, &input)?;
        self.reserve_memory(&mut reservation, job_bytes).await?;
        let job = self.folding.create_job(summary)?;
        let seed = self.node.cluster().seed;
        let (worker, output) = ReplicaWorker::run_job(&*job, seed, input, reservation);
        if !self.folding.is_output_expected(summary, &output) {
            let message = format!("the rebuild of epoch {epoch} differs from its stored summary");
            return Err(ApiError::new(ErrorCode::Internal, message));
        }
        Ok(worker)
    }

    /// Reserves the least memory that a rebuild of `summary` needs, so that it can fail early.
    pub(super) async fn reserve_minimum(&self, summary: &Summary) -> Result<Reservation, ApiError> {
        let mut reservation = self.create_reservation();
        let byte_count = self.folding.estimate_job_bytes(summary, &[])?;
        self.reserve_memory(&mut reservation, byte_count).await?;
        Ok(reservation)
    }

    /// Compacts `snapshot` and the log through `last_epoch`, for the results of `result_epoch`.
    ///
    /// `record_read` gets each batch's epoch, which is `None` in the snapshot, and its size.
    pub(super) async fn compact_input(
        &self,
        result_epoch: Epoch,
        snapshot: Option<InputSnapshot>,
        last_epoch: Epoch,
        reservation: &mut Reservation,
        mut record_read: impl FnMut(Option<Epoch>, usize),
    ) -> Result<Vec<InputBatch>, ApiError> {
        let mut compactor = self.folding.create_compactor(result_epoch);
        let mut push_batch = async |epoch: Option<Epoch>, payload: &[u8]| {
            compactor.push_batch(epoch.unwrap_or(0), payload)?;
            record_read(epoch, payload.len());
            self.reserve_memory(reservation, compactor.estimate_bytes())
                .await
        };
        if let Some(snapshot) = snapshot {
            let mut reader = SnapshotReader::open(self.node.clone(), snapshot).await?;
            while let Some(payload) = reader.read_part().await? {
                push_batch(None, &payload).await?;
            }
        }
        let first_epoch = snapshot.map_or(0, |snapshot| snapshot.next_epoch);
        let mut scan = LogScan::open(self.node.clone(), first_epoch..=last_epoch).await?;
        while let Some((_, batch)) = scan.read_batch().await? {
            push_batch(Some(batch.epoch), &batch.payload).await?;
        }
        Ok(compactor.finish())
    }
}
