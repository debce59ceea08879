//! The checkpoint store.

/// A message to the checkpoint store.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub enum StoreMessage {}
