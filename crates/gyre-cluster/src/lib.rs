//! Runs a dataflow job on a cluster: transport, placement, checkpoints and recovery.
//!
//! A node is a set of sans-I/O [`Service`]s that only exchange [`Message`]s. The production
//! runtime gives each service a thread and connects nodes with TCP. The simulator runs the same
//! services on one thread, with virtual time.

mod address;
pub mod checkpoint;
mod config;
pub mod config_file;
pub mod control;
mod credentials;
mod descriptors;
mod directory;
mod disk_forecast;
pub mod execution;
mod factory;
pub mod input;
mod memory;
mod message;
pub mod metrics;
mod priority;
mod runtime;
mod service;
mod settings;
mod time;
mod transport;
mod zone;

pub use address::{Address, NodeId, ServiceId, WorkerId};
pub use config::{ClusterConfig, ClusterId, JobMismatch, NodeDescriptor};
pub use credentials::{
    CertificateAuthority, Credentials, CredentialsError, is_certificate_trusted,
};
pub use descriptors::DescriptorShares;
pub use directory::{DataDirectory, DirectoryError, NodeConfig};
pub use disk_forecast::DiskForecast;
pub use factory::{PERMANENT_SERVICES, create_service};
pub use memory::{GuardedAllocator, MemoryReading, set_release_hook};
pub use message::{Message, Notice, Reply, RequestId};
pub use priority::lower_thread_priority;
pub use runtime::{IncomingCall, JoinRequest, Node, NodeHandle, StartError, Workers};
pub use service::{Delivery, Envelope, Fatal, Lane, Outbox, Output, Service, ServiceContext};
pub use settings::Settings;
pub use time::{Clock, Instant, ThreadTimes};
pub use transport::{Packet, Priority, resolve_address};
pub use zone::{InvalidZone, Zone, interleave_zones};

/// The number of an input epoch.
pub type Epoch = u64;

/// Entry points that let a fuzzer reach the private decoders.
#[cfg(feature = "fuzzing")]
pub mod fuzzing {
    pub use crate::checkpoint::read_run;
    pub use crate::transport::fuzzing::{decode_frames, decode_packet};
}
