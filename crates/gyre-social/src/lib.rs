//! Incremental communities, rank and trending topics, as a job for [`gyre_dataflow`].
//!
//! ```text
//!         ┌─► graph ─┬─► rank ─► views ──────────────┬─► summary
//! input ──┤          └─► communities ─┬─► trending ──┘
//!         └── messages ───────────────┘
//! ```
//!
//! [`SocialJob`] builds these operators on each worker, and [`Reader`] queries them. The crate uses
//! only the public API of the runtime, and performs no I/O.

mod accounts;
mod changes;
pub mod communities;
mod export_copy;
mod folding;
pub mod graph;
mod job;
mod layouts;
pub mod rank;
mod reader;
mod remote;
mod result_streams;
mod state;
mod summary;
mod traversal;
pub mod trending;
pub mod views;

pub use accounts::Page;
pub use changes::{MoveCache, stream_changes, stream_initial_changes};
pub use export_copy::{COPY_LIFETIME_EPOCHS, CopyContent, ExportCopy};
pub use graph::Direction;
pub use job::{SocialJob, SocialOperators};
pub use reader::Reader;
pub use result_streams::{Account, ResultStreams};
pub use traversal::{TraversalError, TraversalLimits};
