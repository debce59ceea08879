//! The replicated input log.

/// A message to the log service.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub enum LogMessage {}

/// An answer from the log service.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub enum LogReply {}
