//! The records that leave an iteration.

use std::sync::Arc;

use gyre_dataflow::{DecodeError, Message, codec};
use serde::{Deserialize, Serialize};

use super::changes::{ChangeList, decode_changes, encode_lists};

/// One worker's changed shares for all workers of the next iteration, as encoded changes whose index
/// is the account's vertex.
pub(super) type ShareChanges = bytes::Bytes;

/// The previous share of an account, for a target that it began (positive) or ceased to follow.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct EdgeCorrection {
    pub worker: u32,
    #[serde(with = "postcard::fixint::le")]
    pub index: u32,
    pub difference: i64,
}

/// The changes that some iterations made to the masses of one base worker's accounts.
#[derive(Clone, Debug)]
pub(super) struct MassReport {
    pub base_worker: usize,
    /// The last of those iterations.
    pub iteration: u32,
    /// By local index. Only their sums are deterministic, because a restore forgets the slack.
    pub changes: Arc<ChangeList>,
}

impl Message for MassReport {
    fn encode(&self, bytes: &mut Vec<u8>) {
        let mut changes = Vec::new();
        encode_lists(&[&self.changes], &mut changes);
        let changes = bytes::Bytes::from(changes);
        codec::encode_into(&(self.base_worker, self.iteration, changes), bytes);
    }

    fn decode(bytes: &mut &[u8]) -> Result<Self, DecodeError> {
        let (base_worker, iteration, encoded_changes): (_, _, &[u8]) = codec::decode_next(bytes)?;
        let mut changes = ChangeList::default();
        decode_changes(encoded_changes, |index, difference| {
            changes.push(index, difference)
        })?;
        Ok(Self {
            base_worker,
            iteration,
            changes: Arc::new(changes),
        })
    }
}
