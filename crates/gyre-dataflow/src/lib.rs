//! A deterministic timely dataflow runtime that advances in sealed rounds.
//!
//! A [`Job`] builds the same graph of [`Operator`]s on every [`Worker`]. Records carry a
//! [`Timestamp`]: an epoch and one counter per enclosing loop. Each epoch advances in rounds. In
//! a round a worker runs the operators whose frontier has passed, then sends one sealed [`Batch`]
//! to each neighbor along each dimension of the [`Grid`].
//!
//! A job can declare [regions](Dataflow::new_region). A [`WorkerLayout`] may give each its own groups
//! of workers, with rounds of their own, and [links](Stream::link_to) carry records between them.
//!
//! Every batch is a deterministic function of the input, so a worker can be restored from its
//! checkpoint and replayed while the others keep their state. This crate uses no socket, disk or
//! clock: a driver moves batches and stores checkpoints. [`testing`] has two in-process drivers.
//!
//! ```
//! use gyre_dataflow::testing::{TestCluster, job_from_fn};
//! use gyre_dataflow::{Grid, InputBatch, codec};
//!
//! // Counts the Collatz steps of every input byte, with one exchange per step.
//! let job = job_from_fn(|dataflow| {
//!     let collatz = dataflow.root().new_loop("collatz");
//!     let (feedback, successors) = collatz.feedback::<u64>();
//!     let inputs = dataflow.input().flat_map(|batch| batch.payload.into_iter().map(u64::from));
//!     let active = inputs.enter(&collatz).concat(&successors).filter(|&number| number > 1);
//!     let next = active.map(|n| if n % 2 == 0 { n / 2 } else { 3 * n + 1 });
//!     feedback.connect(&next.exchange(|&number| number));
//!     let step_count = active.leave().map(|_| 1_u64).gather(|sum, count| *sum += count);
//!     dataflow.output(&step_count.map(|sum| codec::encode(&sum)));
//! });
//!
//! let mut cluster = TestCluster::new(job, Grid::new(&[2, 2]), 7);
//! cluster.push_epoch(vec![vec![InputBatch::new(0, 2, vec![6, 27])]]);
//! cluster.run_until_complete();
//! assert_eq!(codec::decode::<u64>(&cluster.outputs()[0]), Ok(8 + 111));
//! ```

mod batch;
mod buffer;
pub mod codec;
mod compaction;
mod consolidation;
mod digest;
mod graph;
mod grid;
pub mod growth;
mod job;
mod large_array;
mod layout;
mod merging;
mod operator;
mod partition;
pub mod prefetch;
pub mod profiling;
mod progress;
mod snapshot_check;
mod sorted_map;
mod state;
mod stored_outputs;
pub mod testing;
mod timestamp;
pub mod trace;
mod worker;

pub use batch::Batch;
pub use buffer::clear_buffer;
pub use codec::DecodeError;
pub use compaction::{
    COMPACTED_BATCH_BYTES, CompactedJob, EventFilters, InputCompactor, InputFolding, SnapshotRule,
};
pub use consolidation::consolidate_by;
pub use digest::BatchDigest;
pub use graph::{
    BoundedFeedback, BoundedLoop, Dataflow, Feedback, GraphError, Input, Message, OperatorBuilder,
    Output, Record, Route, Scope, SharedState, Stream,
};
pub use grid::Grid;
pub use job::{
    DEFAULT_BYTES_PER_EVENT, EpochInput, InputBatch, InputKind, Job, LoadLimits, QueryClass,
    QueryError, QueryHandler, QueryTransport,
};
pub use large_array::{LargeArray, MappingEvent, set_mapping_hook};
pub use layout::{LayoutRequest, RegionLayout, WorkerGroup, WorkerLayout};
pub use merging::{BlockStore, InputMerger, InputMerging, MergeStep};
pub use operator::{Context, Operator};
pub use partition::Partitioner;
pub use progress::insert_minimal;
pub use snapshot_check::{KeyReader, SnapshotCheckedJob};
pub use sorted_map::SortedMap;
pub use state::{
    CheckpointMode, CheckpointPolicy, CheckpointReader, EXPIRY_INTERVAL, EpochMap, HISTORY_EPOCHS,
    History, RecordVisitor, StateDelta, StateMap, StateWriter, TableDelta, TableId,
};
pub use stored_outputs::StoredOutputs;
pub use timestamp::{Epoch, Iteration, MAX_LOOP_DEPTH, Timestamp};
pub use worker::{
    EpochProgress, FrontierElement, JobPhase, MAX_EPOCHS_IN_FLIGHT, SpawnOrigin, SpawnScope,
    Waiting, Worker, WorkerConfig, WorkerError, WorkerEvent, WorkerStatistics, catch_panic,
};
