//! What the routes of a job's results share.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gyre_model::api::ErrorCode;
use gyre_node::NodeHandle;
use gyre_protocol::control::EncodedSummary;
use gyre_protocol::control::KeySketch;
use gyre_protocol::job_threads::run_for_client;
use jiff::Timestamp;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::calls::CallRouter;
use crate::job_catalog::JobCatalog;
use crate::{ApiError, EpochTracker, HistoryAccess, ReplyBudget, TokenScope};

/// The pause between two provisional samples, as a multiple of the time that the first took.
const SAMPLE_PAUSE_FACTOR: u32 = 3;
const MAX_SAMPLE_PAUSE: Duration = Duration::from_millis(250);

/// The least pause per worker of the cluster. A sample costs each worker that it reads two packets,
/// and every worker waits for the slowest, so a large cluster is sampled less often.
const MIN_PAUSE_PER_WORKER: Duration = Duration::from_millis(1);

/// What a [`JobApi`](crate::JobApi) is built from.
#[derive(Clone)]
pub struct JobContext {
    /// The local node.
    pub node: NodeHandle,
    /// The complete epochs.
    pub epochs: EpochTracker,
    /// What answers the queries of each complete epoch.
    pub history: Arc<HistoryAccess>,
    pub(crate) jobs: Arc<JobCatalog>,
    pub(crate) calls: CallRouter,
    /// Bounds the concurrent exports and downloads of events.
    pub(crate) download_limit: Arc<Semaphore>,
}

/// A batch that is ready for the input log.
pub struct EncodedBatch {
    /// The events, as the job's dataflow decodes them.
    pub payload: Bytes,
    /// The number of events in `payload`.
    pub event_count: u32,
    /// The scope that a token needs in order to send these events.
    pub required_scope: TokenScope,
    /// Whether every event removes data, so that the batch is accepted while memory is short.
    pub is_removal: bool,
    /// The keys for which the job keeps state, if it has [`LoadLimits`](gyre_dataflow::LoadLimits).
    pub keys: KeySketch,
}

impl EncodedBatch {
    /// Describes `event_count` valid events of a job with its own event type.
    pub(crate) fn from_json_lines(body: Bytes, event_count: u32) -> Self {
        Self {
            // Admission does not count a batch without events, so its blank lines must not be saved.
            payload: if event_count > 0 { body } else { Bytes::new() },
            event_count,
            required_scope: TokenScope::Write,
            is_removal: false,
            keys: KeySketch::default(),
        }
    }
}

/// Returns the reply to a batch with an invalid event.
pub(crate) fn reject_event(error: impl std::error::Error) -> ApiError {
    ApiError::new(
        ErrorCode::InvalidEvent,
        format!("{error}; nothing was saved"),
    )
}

/// Returns the number of `events` in `body`. A line that has crashed `node` is refused, so that the
/// retries of its producer cause no further restart.
pub(crate) fn count_job_events(
    node: &NodeHandle,
    events: gyre_model::JsonEvents,
    body: &[u8],
) -> Result<u32, ApiError> {
    let crashes = &node.settings().job_crashes;
    let count_line = |count, (line, line_number)| {
        let phase = gyre_dataflow::JobPhase::Validation(xxhash_rust::xxh3::xxh3_64(line));
        let result = match crashes.iter().find(|crash| crash.phase == phase) {
            Some(crash) => Err(gyre_model::LineError {
                line_number,
                reason: format!("on this event, {crash}"),
            }),
            None => phase.run(|| events.check_line(line, line_number)),
        };
        result.map(|()| count + 1).map_err(reject_event)
    };
    run_for_client(|| gyre_model::split_typed_lines(body).try_fold(0, count_line))
}

/// Returns the memory that decoding `summary` and formatting it as JSON is assumed to take.
pub(crate) fn estimate_render_bytes(summary: &EncodedSummary) -> usize {
    1024 + 16 * summary.payload.len()
}

/// Runs `lookup`, which reads `row_count` provisional rows, under a reservation. Returns `None` if
/// `budget` is exhausted, because an estimate may be skipped.
///
/// It has its own task, since a subscriber's stream is not polled while the client does not read.
pub(crate) async fn sample_rows<T: Send + 'static>(
    budget: ReplyBudget,
    row_count: usize,
    lookup: impl Future<Output = T> + Send + 'static,
) -> Option<T> {
    let task = tokio::spawn(async move {
        let _permit = budget.reserve_rows(row_count).await.ok()?;
        Some(lookup.await)
    });
    task.await.ok()?
}

/// Returns the time at which the epoch of `summary` was sealed.
pub(crate) fn convert_seal_time(summary: &EncodedSummary) -> Timestamp {
    Timestamp::from_millisecond(summary.sealed_at as i64).unwrap_or(Timestamp::MAX)
}

/// Sleeps between two provisional samples, the first of which began at `started_at`.
pub(crate) async fn pause_after_sample(started_at: Instant, node: &NodeHandle) {
    let worker_count = node.get_view().map_or(1, |view| view.count_base_workers());
    let pause = started_at.elapsed() * SAMPLE_PAUSE_FACTOR;
    let min_pause = MIN_PAUSE_PER_WORKER * worker_count as u32;
    sleep(pause.max(min_pause).min(MAX_SAMPLE_PAUSE)).await;
}
