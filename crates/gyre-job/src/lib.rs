//! The definition of a job: its events, its dataflow and its named results.
//!
//! An [`Application`] turns a stream of events into results with [`JobBuilder::publish`]. This crate
//! adds what every job needs: decoding, storage of the results with their recent versions, digests
//! and queries. It performs no I/O; the `gyre` crate runs an application on a cluster.

mod application;
mod builder;
mod configured;
mod events;
mod results;
mod snapshots;
mod social;
pub mod testing;
mod upsert;

pub use application::Application;
pub use builder::JobBuilder;
pub use configured::{ConfigurationError, ConfiguredJob};
pub use gyre_social::Account;
pub use results::{PageRequest, ResultChange, ResultReader};
pub use snapshots::{EventEffect, SnapshotRule};
pub use social::Social;
pub use upsert::upsert;
