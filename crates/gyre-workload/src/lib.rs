//! The synthetic load: a graph of one of several shapes, its event stream and named scenarios.
//!
//! Every edge and event is a pure function of the [`WorkloadConfig`] and an index, and is the
//! same on every platform. Any part can be generated anywhere, in parallel and in constant memory.
//! The resulting graph does not depend on how the streams of different producers interleave.
//!
//! ```
//! use gyre_workload::{Workload, WorkloadConfig};
//!
//! let workload = Workload::new(WorkloadConfig::standard(5_000_000))?;
//! let (source, target) = workload.get_initial_edge(4_999_999);
//! assert_ne!(source, target);
//! assert_eq!(workload.generate_epoch(1).len(), 375);
//! # Ok::<(), gyre_workload::ConfigError>(())
//! ```

mod config;
mod event;
mod graph;
mod hostile;
mod random;
mod scenario;
mod shape;
mod standard;
mod stream;
mod topics;
mod workload;

pub use config::{ConfigError, Mix, WorkloadConfig};
pub use event::GeneratedEvent;
pub use graph::Edge;
pub use hostile::HostileEpisode;
pub use scenario::Scenario;
pub use shape::Shape;
pub use stream::ProducerStream;
pub use topics::{TOPIC_COUNT, Topic, Topics};
pub use workload::Workload;
