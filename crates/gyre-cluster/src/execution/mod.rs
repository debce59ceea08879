//! The execution of workers.

/// A message to a worker service.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub enum WorkerMessage {}

/// An answer from a worker service.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub enum WorkerReply {}
