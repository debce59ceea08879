//! The definition of a job: its events, its dataflow and its named results.
//!
//! An [`Application`] turns a stream of events into results with [`JobBuilder::publish`]. This crate
//! adds what every job needs: decoding, storage of the results with their recent versions, digests
//! and queries. It performs no I/O; the `gyre` crate runs an application on a cluster.

mod application;
mod base;
mod builder;
mod configured;
mod error;
mod events;
mod folding;
mod replay;
mod results;
mod snapshot_key;
mod snapshots;
pub mod testing;
mod upsert;

pub use application::Application;
pub use base::{BaseFactory, BaseJob, BaseOperators};
pub use builder::JobBuilder;
pub use configured::{ConfiguredJob, list_result_names};
pub use error::ConfigurationError;
pub use replay::LocalReplay;
pub use results::{Conversion, PageRequest, ResultChange, ResultReader, decode_totals};
pub use snapshot_key::SnapshotKey;
pub use snapshots::EventEffect;
pub use upsert::upsert;
