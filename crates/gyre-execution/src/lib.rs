//! The Worker service, which hosts one instance of a logical worker.
//!
//! An instance restores the committed checkpoint, then subscribes to its log partition and to the
//! batches of its grid neighbors from the next epoch on. Every instance retains the batches that
//! it has produced since the committed checkpoint, and serves any subscriber. Crash recovery,
//! restarting the whole cluster, moving a worker and a second copy are therefore one mechanism, and
//! none of them rolls back a healthy worker.

mod activity;
mod batch_log;
mod coalescer;
mod comparison_gate;
mod copy_check;
mod failure;
mod feed;
mod flush;
mod input_rewriter;
mod instance;
mod metrics;
mod progress;
mod publisher;
mod queries;
mod rebuild;
mod recomputation;
mod replay;
mod replay_check;
mod resume_point;
mod retention;
mod segments;
mod service;
mod sources;
mod spill;
mod spill_queue;
mod subscriber;

pub use queries::QUERY_TIMEOUT;
pub use rebuild::RebuildService;
pub use service::WorkerService;
pub use spill::{list_spill_directories, remove_spill_files};
pub use spill_queue::SpillQueue;
