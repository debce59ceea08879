//! Received batches, with the fingerprints that their duplicates are compared against.

use std::collections::BTreeMap;

use bytes::Bytes;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::batch::Payload;
use crate::{Batch, DecodeError, Epoch};

/// The epoch, round and hop of an exchange.
pub(super) type HopId = (Epoch, u32, usize);

/// A hash of each part of a payload: the channel of a section, or `None` for the progress header.
type Fingerprint = SmallVec<[(Option<usize>, u64); 3]>;

fn compute_fingerprint(payload: &[u8]) -> Result<Fingerprint, DecodeError> {
    let mut payload = Payload::parse(payload)?;
    let mut fingerprint = Fingerprint::new();
    while let Some(section) = payload.take_section()? {
        fingerprint.push((Some(section.channel), xxh3_64(section.records)));
    }
    fingerprint.push((None, xxh3_64(payload.progress)));
    Ok(fingerprint)
}

/// How a batch relates to those received before.
pub(super) enum Arrival {
    /// It is new, or equal to its original.
    Consistent,
    /// It differs from its original, first in this channel, or else in its progress header.
    Different { channel: Option<usize> },
}

struct ReceivedHop {
    /// By sender, in order of arrival.
    fingerprints: Vec<(usize, Fingerprint)>,
    /// By sender; emptied when the hop is consumed.
    payloads: Vec<(usize, Bytes)>,
}

impl ReceivedHop {
    fn find_fingerprint(&self, sender: usize) -> Option<&Fingerprint> {
        self.fingerprints
            .iter()
            .find(|(other, _)| *other == sender)
            .map(|(_, fingerprint)| fingerprint)
    }
}

/// The batches of the epochs that are not retired.
#[derive(Default)]
pub(super) struct Inbox {
    hops: BTreeMap<HopId, ReceivedHop>,
}

impl Inbox {
    /// Stores `batch`, whose hop is exchanged among `line_length` workers.
    pub(super) fn insert(
        &mut self,
        batch: Batch,
        line_length: usize,
    ) -> Result<Arrival, DecodeError> {
        let fingerprint = compute_fingerprint(&batch.payload)?;
        let hop = self
            .hops
            .entry((batch.epoch, batch.round, batch.hop))
            .or_insert_with(|| ReceivedHop {
                fingerprints: Vec::with_capacity(line_length),
                payloads: Vec::with_capacity(line_length),
            });
        let Some(original) = hop.find_fingerprint(batch.sender) else {
            hop.fingerprints.push((batch.sender, fingerprint));
            hop.payloads.push((batch.sender, batch.payload));
            return Ok(Arrival::Consistent);
        };
        Ok(
            match original
                .iter()
                .zip(&fingerprint)
                .find(|(left, right)| left != right)
            {
                None => Arrival::Consistent,
                Some((left, right)) => Arrival::Different {
                    channel: left.0.into_iter().chain(right.0).min(),
                },
            },
        )
    }

    pub(super) fn contains(&self, id: HopId, sender: usize) -> bool {
        self.hops
            .get(&id)
            .is_some_and(|hop| hop.find_fingerprint(sender).is_some())
    }

    /// Removes the payloads of a hop, ordered by sender, once all `sender_count` have arrived.
    pub(super) fn take_hop(
        &mut self,
        id: HopId,
        sender_count: usize,
    ) -> Option<Vec<(usize, Bytes)>> {
        if sender_count == 0 {
            return Some(Vec::new());
        }
        let hop = self
            .hops
            .get_mut(&id)
            .filter(|hop| hop.payloads.len() == sender_count)?;
        hop.payloads.sort_unstable_by_key(|(sender, _)| *sender);
        Some(std::mem::take(&mut hop.payloads))
    }

    pub(super) fn remove_through(&mut self, epoch: Epoch) {
        self.hops = self.hops.split_off(&(epoch + 1, 0, 0));
    }
}
