//! Membership, placement and announcements.

/// A message to the control service.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub enum ControlMessage {}

/// An answer from the control service.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub enum ControlReply {}

/// Membership and placement.
#[derive(Debug)]
pub struct ClusterView {}
