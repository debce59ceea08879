//! The Log service, which runs a node's share of the replicated input log.
//!
//! [`gyre_log`] replicates each partition and decides what it holds. This crate connects the
//! partitions to the cluster: it routes requests to their leaders, seals epochs on all partitions
//! together, and feeds the sealed epochs to the workers.

mod archive;
mod backlog;
mod clients;
mod feed;
mod health;
mod reservations;
mod router;
mod sealer;
mod searches;
mod service;
mod sync_monitor;

pub use service::LogService;
