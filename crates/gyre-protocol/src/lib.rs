//! What the services of a node share: the [`Service`] trait, every [`Message`], and the cluster view.
//!
//! A node is a set of sans-I/O services that only exchange messages. Each is implemented in a crate
//! of its own. This crate has a module of the same name with the types that the others may use.

mod activation;
mod address;
pub mod checkpoint;
mod config;
pub mod control;
mod delivery_queue;
mod disk_budget;
mod disk_forecast;
pub mod execution;
mod history;
pub mod input;
pub mod job_crash;
pub mod job_threads;
pub mod memory;
mod message;
pub mod metrics;
mod rate_limiter;
mod service;
mod settings;
pub mod tagged;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
mod time;
mod zone;

pub use activation::{Activation, FormationPhase};
pub use address::{Address, NodeId, RequestId, ServiceId, WorkerId};
pub use config::{
    ClusterConfig, ClusterId, JobMismatch, NodeDescriptor, check_same_job, is_format_key,
};
pub use delivery_queue::DeliveryQueue;
pub use disk_budget::{DiskBudget, DiskUsage, WriteClass};
pub use disk_forecast::{DiskForecast, DiskForecaster};
pub use gyre_dataflow::trace;
pub use gyre_log::{CopyBudget, CopyDirection, CopyStream};
pub use history::NodeHistory;
pub use memory::{GuardedAllocator, MemoryReading, guard_mapping, set_release_hook};
pub use message::{Message, Notice, Reply};
pub use rate_limiter::RateLimiter;
pub use service::{Delivery, Envelope, Fatal, Lane, Outbox, Output, Service, ServiceContext};
pub use settings::Settings;
pub use time::{Clock, Instant, ThreadTimes};
pub use zone::{InvalidZone, Zone, interleave_zones};

/// The number of an input epoch.
pub type Epoch = u64;
