//! Composes the services of a node, and runs them on threads and sockets.
//!
//! The production runtime gives each [`gyre_protocol::Service`] a thread and connects nodes with TCP.
//! The simulator runs the same services on one thread, with virtual time.

pub mod config_file;
mod directory;
mod factory;
mod outdated_data;
mod owner_migration;
mod priority;
mod runtime;
mod worker_files;

pub use directory::{DataDirectory, DirectoryError, NodeConfig};
pub use factory::{PERMANENT_SERVICES, create_service};
pub use gyre_execution::SpillQueue;
pub use owner_migration::add_file_owners;
pub use runtime::{
    IncomingCall, JoinPermission, JoinRequest, Node, NodeHandle, StartError, Workers,
};
pub use worker_files::find_worker_file_before;
