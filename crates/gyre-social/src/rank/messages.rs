//! The records that leave an iteration.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::plan::Slot;

/// What one worker's iteration passes to one worker of the next iteration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct MessageBatch {
    pub worker: usize,
    pub slot: Slot,
    /// The encoded changes of masses, by rank index.
    pub list: Bytes,
}

/// The changes that some iterations made to the masses of one base worker's accounts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct MassReport {
    pub base_worker: usize,
    /// The slot of the masses, if they belong to a shadow.
    pub shadow_slot: Option<Slot>,
    pub iterations: Range<u32>,
    /// The encoded changes, by local index.
    pub lists: Vec<Bytes>,
}
