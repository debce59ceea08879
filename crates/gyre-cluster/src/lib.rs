//! Runs a dataflow job on a cluster: transport, placement, checkpoints and recovery.
//!
//! A node is a set of sans-I/O [`Service`]s that only exchange [`Message`]s. The production
//! runtime gives each service a thread and connects nodes with TCP. The simulator runs the same
//! services on one thread, with virtual time.

mod address;
pub mod checkpoint;
mod config;
pub mod control;
pub mod execution;
pub mod input;
mod message;
pub mod metrics;
mod service;
mod time;

pub use address::{Address, NodeId, ServiceId};
pub use config::{ClusterConfig, ClusterId, NodeDescriptor, Settings};
pub use message::{Message, Notice, Reply, RequestId};
pub use service::{Envelope, Fatal, Lane, Outbox, Output, Service, ServiceContext};
pub use time::{Clock, Instant};

/// The number of an input epoch.
pub type Epoch = u64;
