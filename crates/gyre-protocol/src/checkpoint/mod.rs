//! The messages of the Store service, and the identifiers of checkpoints and runs.

mod id;
mod message;

pub use id::{CheckpointId, RunId, RunInfo, RunKind, format_origin, parse_origin};
pub use message::{LocalRequest, StoreBody, StoreEvent, StoreMessage, StorePeerMessage};
