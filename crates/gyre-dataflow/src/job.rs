//! What a job provides to a cluster, and what it receives.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Dataflow, DecodeError, Epoch, LayoutRequest, Partitioner, SnapshotRule, WorkerLayout};

/// The default of [`Job::estimate_base_bytes_per_event`], which suits a typical graph.
pub const DEFAULT_BYTES_PER_EVENT: u64 = 100;

/// What an initial load may contain, given its events and its distinct keys, such as accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct LoadLimits {
    /// The peak memory of the base group per key. It replaces half of the memory of
    /// [`Job::estimate_base_bytes_per_event`] if it is more, since that assumes typical keys.
    pub bytes_per_key: u64,
    /// The number of keys from which the load is refused.
    pub max_key_count: u64,
    /// The number of events from which the load is refused.
    pub max_event_count: u64,
}

/// A program that every worker of a cluster runs.
pub trait Job: Send + Sync + 'static {
    /// Returns the job's name and every setting that determines results, as key-value pairs.
    ///
    /// A cluster stores them when it is created and refuses nodes whose pairs differ. A key that
    /// ends in `_format_version` describes checkpoints and batches instead of results: if its value
    /// changes, the cluster recomputes the workers' state from the input.
    fn identity(&self) -> Vec<(String, String)>;

    /// Builds one worker's operators, on that worker's thread, and returns its query handler.
    ///
    /// Every worker must build the same graph in the same order.
    fn build(&self, dataflow: &Dataflow) -> Box<dyn QueryHandler>;

    /// Returns layouts that can carry the load of `request`, best first. A new cluster takes the first
    /// that fits its machines. If there are some, `gyre init` refuses a load that none of them fits.
    fn list_layouts(&self, request: &LayoutRequest) -> Vec<WorkerLayout> {
        _ = request;
        Vec::new()
    }

    /// Returns the peak memory that the base group of `layout` needs per event of a bulk load. The
    /// cluster refuses input that would not fit by this estimate.
    fn estimate_base_bytes_per_event(&self, layout: &WorkerLayout) -> u64 {
        _ = layout;
        DEFAULT_BYTES_PER_EVENT
    }

    /// Returns the disk space that the base group needs per event of a bulk load, for the retained
    /// batches and the first checkpoint together. By default, each is as large as the state.
    fn estimate_disk_bytes_per_event(&self, layout: &WorkerLayout) -> u64 {
        2 * self.estimate_base_bytes_per_event(layout)
    }

    /// Returns a lower bound of the memory that all workers need to compute the epoch with `output`
    /// again. A rebuild whose hosts have less fails before it reads any input.
    fn estimate_min_rebuild_bytes(&self, output: &[u8]) -> u64 {
        _ = output;
        0
    }

    /// Returns the limits of an initial load on `layout`, for a job whose batches report their keys.
    fn get_load_limits(&self, layout: &WorkerLayout) -> Option<LoadLimits> {
        _ = layout;
        None
    }

    /// Returns how a snapshot can replace old input, unless the job needs it from epoch 0.
    fn get_snapshot_rule(&self) -> Option<SnapshotRule> {
        None
    }

    /// Returns the filters with which a replay from epoch 0 may drop the events that have expired by
    /// its first exact epoch. No snapshot has verified them, so they must not rest on a declaration.
    fn get_replay_filters(&self) -> Option<crate::EventFilters> {
        self.get_snapshot_rule()?.filters
    }

    /// Returns the variant of this job that continues from a snapshot of the input.
    ///
    /// The last epoch that the snapshot covers has its batches as input, with `event_count` 0, and
    /// any earlier epoch has none. The later epochs have their original input. `epoch`, whose
    /// output was `stored_output`, precedes the window of `first_exact_epoch`, or else is the first
    /// whose output is stored. From `first_exact_epoch` on, the variant's outputs and checkpoints
    /// must be valid for this job. An operator panics if that would need an earlier output.
    /// `stored_identity` belongs to the version of the job that computed `stored_output`.
    ///
    /// With [`SnapshotRule::filters`], `epoch` is the first exact epoch. Lasting events may arrive in
    /// any epoch up to it, and the variant may also start from an earlier checkpoint of this job. With
    /// or without them, it may be restored from its own checkpoints.
    ///
    /// # Errors
    ///
    /// Fails if `stored_output` is malformed, and by default. Only a job whose input is replaced by
    /// snapshots needs this method.
    fn resume_from_snapshot(
        &self,
        epoch: Epoch,
        stored_output: &[u8],
        stored_identity: &[(String, String)],
        first_exact_epoch: Epoch,
    ) -> Result<Arc<dyn Job>, DecodeError> {
        _ = (epoch, stored_output, stored_identity, first_exact_epoch);
        Err(DecodeError::new("this job needs its input from epoch 0"))
    }

    /// Returns whether a recomputed `output` has the results of `stored_output`, which an earlier
    /// release may have encoded.
    fn is_output_expected(&self, stored_output: &[u8], output: &[u8]) -> bool {
        stored_output == output
    }

    /// Returns the version of this job that has `identity` and the settings in `job_file`.
    ///
    /// # Errors
    ///
    /// Returns a message if `job_file` is invalid, and by default.
    fn reconfigure(
        &self,
        identity: &[(String, String)],
        job_file: &str,
    ) -> Result<Arc<dyn Job>, String> {
        _ = (identity, job_file);
        Err("this job has no settings".to_owned())
    }

    /// Returns the job that this one extends, which every executable contains. It has the settings in
    /// `job_file`, or else those of this job.
    ///
    /// # Errors
    ///
    /// Returns a message if `job_file` is invalid, and by default.
    fn configure_base(&self, job_file: Option<&str>) -> Result<Arc<dyn Job>, String> {
        _ = job_file;
        Err("this job extends no other".to_owned())
    }

    /// Returns whether `output` agrees with `stored_output` in all that no setting affects, and in
    /// all that a [resumed](Self::resume_from_snapshot) job has adopted.
    fn is_from_same_input(&self, stored_output: &[u8], output: &[u8]) -> bool {
        _ = (stored_output, output);
        true
    }
}

/// Answers queries from one worker's operator state.
pub trait QueryHandler {
    /// Answers `request` as of `epoch`, or provisionally if `epoch` is `None`.
    ///
    /// The worker has retired `epoch`, and no operator has run more than
    /// [`HISTORY_EPOCHS`](crate::HISTORY_EPOCHS) epochs beyond it. The answer must not change
    /// anything that affects the operators' outputs. A panic fails only this query, so it must leave
    /// the handler usable.
    fn answer(&mut self, epoch: Option<Epoch>, request: &[u8]) -> Result<Vec<u8>, QueryError>;

    /// Returns the class of `request` for the retired `epoch`. It must be much cheaper than
    /// [`Self::answer`].
    fn classify_request(&self, epoch: Epoch, request: &[u8]) -> QueryClass {
        _ = (epoch, request);
        QueryClass::Page
    }
}

/// Selects the share of a worker's time that a query uses.
///
/// A worker cannot interrupt an answer, so a reader splits its work into requests of at most about
/// a millisecond each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QueryClass {
    /// A lookup of a few keys, which is answered on arrival.
    Point,
    /// A query without an epoch.
    Provisional,
    /// A part of a list or of a large lookup, which yields to the dataflow.
    Page,
    /// Like `Page`, but part of an admitted download, so it is not refused under load.
    Export,
    /// Like `Export`, but part of the change feed, which must keep up with the epochs.
    Changes,
    /// Like `Page`, but one of many consecutive steps of a query, so it yields for a shorter time.
    Traversal,
}

impl QueryClass {
    /// All classes, in the order of their discriminants.
    pub const ALL: [Self; 6] = [
        Self::Point,
        Self::Provisional,
        Self::Page,
        Self::Export,
        Self::Changes,
        Self::Traversal,
    ];
}

/// The handler of a job that answers no queries.
impl QueryHandler for () {
    fn answer(&mut self, _: Option<Epoch>, _: &[u8]) -> Result<Vec<u8>, QueryError> {
        Err(QueryError::Invalid(
            "this job answers no queries".to_owned(),
        ))
    }
}

/// Carries requests to the [`QueryHandler`]s of a running job.
pub trait QueryTransport {
    /// Returns the assignment of keys to workers.
    fn partitioner(&self) -> Partitioner;

    /// Sends `request` to `worker`, which answers once it has retired `epoch`.
    fn query(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> impl Future<Output = Result<Vec<u8>, QueryError>> + Send;

    /// Like [`Self::query`] for a `request` that every instance of `worker` must receive. It fails
    /// unless all of them answer.
    fn query_all_instances(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> impl Future<Output = Result<Vec<u8>, QueryError>> + Send {
        self.query(worker, epoch, request)
    }
}

impl<T: QueryTransport> QueryTransport for &T {
    fn partitioner(&self) -> Partitioner {
        T::partitioner(self)
    }

    fn query(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> impl Future<Output = Result<Vec<u8>, QueryError>> + Send {
        T::query(self, worker, epoch, request)
    }

    fn query_all_instances(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        request: Vec<u8>,
    ) -> impl Future<Output = Result<Vec<u8>, QueryError>> + Send {
        T::query_all_instances(self, worker, epoch, request)
    }
}

/// Why a query has no answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum QueryError {
    /// The epoch is older than the versions that the worker keeps.
    #[error("the epoch is not retained by the workers: oldest_epoch is {oldest_epoch}")]
    EpochNotRetained {
        /// The oldest epoch that the worker can answer.
        oldest_epoch: Epoch,
    },
    /// The worker cannot answer now; a retry may succeed.
    #[error("{0}")]
    Unavailable(String),
    /// The queries of this [`QueryClass`] exceed their share of the worker's time.
    #[error("queries of this kind exceed their share of a worker's time; retry later")]
    Overloaded,
    /// The request is malformed.
    #[error("{0}")]
    Invalid(String),
    /// The handler has done a part of the work, and continues when it gets the request again. A
    /// cluster's worker repeats the request itself, within the share of its [`QueryClass`].
    #[error("the query is unfinished")]
    Unfinished,
    /// The job's code panicked while it answered. The worker continues.
    #[error("the job panicked while it answered the query: {0}")]
    Panicked(String),
    /// The answer does not fit in the memory of the node that assembles it.
    #[error("{0}")]
    InsufficientMemory(String),
}

impl From<crate::DecodeError> for QueryError {
    fn from(error: crate::DecodeError) -> Self {
        Self::Invalid(error.to_string())
    }
}

/// How a job treats an [`InputBatch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputKind {
    /// Events of the batch's epoch.
    Events,
    /// [Lasting events](crate::EventFilters) that are moved out of their own epoch, and are not counted.
    Deferred {
        /// The events follow those of every lower section on all workers.
        section: u16,
    },
    /// Advice from the server, which must affect no result. As events, its payload is empty.
    Hint,
}

/// One batch of encoded events from a partition of the input log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputBatch {
    /// What `payload` holds.
    pub kind: InputKind,
    /// The number of events before this batch in its partition.
    pub offset: u64,
    /// The number of events in `payload`.
    pub event_count: u32,
    /// The events, in the job's encoding.
    pub payload: Bytes,
}

impl InputBatch {
    /// Creates a batch of [`InputKind::Deferred`].
    pub fn new_deferred(section: u16, payload: impl Into<Bytes>) -> Self {
        Self {
            kind: InputKind::Deferred { section },
            ..Self::new(0, 0, payload)
        }
    }

    /// Creates a batch of [`InputKind::Hint`].
    pub fn new_hint(payload: impl Into<Bytes>) -> Self {
        Self {
            kind: InputKind::Hint,
            ..Self::new(0, 0, payload)
        }
    }

    /// Returns the section of a [deferred](Self::new_deferred) batch, and 0 for any other.
    pub fn get_section(&self) -> u16 {
        match self.kind {
            InputKind::Deferred { section } => section,
            InputKind::Events | InputKind::Hint => 0,
        }
    }

    /// Creates a batch of `event_count` events that starts at `offset`.
    pub fn new(offset: u64, event_count: u32, payload: impl Into<Bytes>) -> Self {
        Self {
            kind: InputKind::Events,
            offset,
            event_count,
            payload: payload.into(),
        }
    }
}

/// All of one worker's input in one sealed epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EpochInput {
    /// The sealed epoch.
    pub epoch: Epoch,
    /// The epoch's batches, in the order (partition, offset). A later worker has later partitions,
    /// and a worker may have none.
    pub batches: Vec<InputBatch>,
    /// Whether all workers must checkpoint this epoch. A replay must pass the same value.
    pub checkpoint: bool,
}
