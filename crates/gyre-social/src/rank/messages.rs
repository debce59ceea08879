//! The records that leave an iteration.

use std::sync::Arc;

use gyre_dataflow::{DecodeError, Message, codec};
use serde::{Deserialize, Serialize};

use super::changes::{ChangeList, decode_changes, encode_lists};
use super::plan::Slot;
use crate::graph::Vertex;
use crate::state::Decoder;

/// What one worker's iteration passes to one worker of the next iteration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ShareBatch {
    pub worker: usize,
    pub slot: Slot,
    /// Where the corrections end in `bytes`, and the changed shares start.
    pub share_offset: usize,
    pub source_suffix: SourceSuffix,
    pub bytes: bytes::Bytes,
}

/// The low bits that all handles of one rank worker have in common, which the encoded shares omit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SourceSuffix {
    bit_count: u32,
    bits: u32,
}

impl SourceSuffix {
    /// Returns the suffix of `worker` in a group of `width`.
    pub fn new(worker: usize, width: usize) -> Self {
        let bit_count = width.trailing_zeros();
        let bits = (worker % (1 << bit_count)) as u32;
        Self { bit_count, bits }
    }

    #[inline]
    pub fn remove_from(self, source: Vertex) -> u32 {
        debug_assert_eq!(self.append_to(source.0 >> self.bit_count), source);
        source.0 >> self.bit_count
    }

    #[inline]
    pub fn append_to(self, prefix: u32) -> Vertex {
        Vertex(prefix << self.bit_count | self.bits)
    }
}

impl ShareBatch {
    /// Passes each correction to `visit`: the rank index of an account, and the previous share of an
    /// account that began (positive) or ceased to follow it.
    #[inline]
    pub fn read_corrections(&self, mut visit: impl FnMut(u32, i64)) -> Result<(), DecodeError> {
        let mut bytes = &self.bytes[..self.share_offset];
        while !bytes.is_empty() {
            let index = u32::from_le_bytes(codec::take_array(&mut bytes)?);
            let mut decoder = Decoder::new(bytes);
            visit(index, decoder.read_signed()?);
            bytes = decoder.remainder();
        }
        Ok(())
    }

    /// Passes each account whose share changed, and the difference, to `visit`.
    #[inline]
    pub fn read_shares(&self, mut visit: impl FnMut(Vertex, i64)) -> Result<(), DecodeError> {
        decode_changes(&self.bytes[self.share_offset..], |source, difference| {
            visit(self.source_suffix.append_to(source), difference)
        })
    }
}

/// The changes that some iterations made to the masses of one base worker's accounts.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct MassReport {
    pub base_worker: usize,
    /// The slot of the masses, if they belong to a shadow.
    pub shadow_slot: Option<Slot>,
    /// The last of those iterations.
    pub iteration: u32,
    /// By local index. Only their sums are deterministic, because a restore forgets the slack.
    pub changes: ReportedChanges,
}

/// The changes of a [`MassReport`], in the form in which they were produced.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum ReportedChanges {
    List(Arc<ChangeList>),
    /// What [`encode_lists`] would write for the list.
    Encoded(bytes::Bytes),
}

impl ReportedChanges {
    pub fn to_list(&self) -> Arc<ChangeList> {
        match self {
            Self::List(list) => list.clone(),
            Self::Encoded(bytes) => {
                decode_list(bytes).expect("rank.propagate writes valid changes")
            }
        }
    }
}

fn decode_list(bytes: &[u8]) -> Result<Arc<ChangeList>, DecodeError> {
    let mut list = ChangeList::with_capacity(bytes.len());
    decode_changes(bytes, |index, difference| list.push(index, difference))?;
    Ok(Arc::new(list))
}

impl Message for MassReport {
    fn encode(&self, bytes: &mut Vec<u8>) {
        let changes = match &self.changes {
            ReportedChanges::List(list) => {
                let mut changes = Vec::new();
                encode_lists(&[list], &mut changes);
                changes.into()
            }
            ReportedChanges::Encoded(changes) => changes.clone(),
        };
        codec::encode_into(
            &(self.base_worker, self.shadow_slot, self.iteration, changes),
            bytes,
        );
    }

    fn decode(bytes: &mut &[u8]) -> Result<Self, DecodeError> {
        let (base_worker, shadow_slot, iteration, changes): (_, _, _, &[u8]) =
            codec::decode_next(bytes)?;
        Ok(Self {
            base_worker,
            shadow_slot,
            iteration,
            changes: ReportedChanges::List(decode_list(changes)?),
        })
    }
}
