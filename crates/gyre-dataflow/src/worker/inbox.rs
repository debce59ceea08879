//! Received batches, with the fingerprints that their duplicates are compared against.

use bytes::Bytes;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::batch::Payload;
use crate::{Batch, DecodeError, Epoch, SortedMap};

/// The epoch, round and hop of an exchange.
pub(super) type HopId = (Epoch, u32, usize);

/// Stands for the progress header in a [`Fingerprint`].
const NO_CHANNEL: u32 = u32::MAX;

/// The channel and a hash of each section of a payload, and then of its progress header.
type Fingerprint = SmallVec<[(u32, u32); 4]>;

fn compute_fingerprint(payload: &[u8]) -> Result<Fingerprint, DecodeError> {
    let mut payload = Payload::parse(payload)?;
    let mut fingerprint = Fingerprint::new();
    while let Some(section) = payload.take_section()? {
        fingerprint.push((section.channel as u32, xxh3_64(section.records) as u32));
    }
    fingerprint.push((NO_CHANNEL, xxh3_64(payload.progress) as u32));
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
    /// By epoch, then by round and hop.
    epochs: SortedMap<Epoch, SortedMap<(u32, usize), ReceivedHop>>,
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
            .epochs
            .get_or_insert_with(batch.epoch, SortedMap::default)
            .get_or_insert_with((batch.round, batch.hop), || ReceivedHop {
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
                    channel: Some(left.0.min(right.0))
                        .filter(|&channel| channel != NO_CHANNEL)
                        .map(|channel| channel as usize),
                },
            },
        )
    }

    pub(super) fn contains(&self, (epoch, round, hop): HopId, sender: usize) -> bool {
        (self.epochs.get(&epoch))
            .and_then(|hops| hops.get(&(round, hop)))
            .is_some_and(|hop| hop.find_fingerprint(sender).is_some())
    }

    /// Removes the payloads of a hop, ordered by sender, once all `sender_count` have arrived.
    pub(super) fn take_hop(
        &mut self,
        (epoch, round, hop): HopId,
        sender_count: usize,
    ) -> Option<Vec<(usize, Bytes)>> {
        if sender_count == 0 {
            return Some(Vec::new());
        }
        let hop = self
            .epochs
            .get_mut(&epoch)?
            .get_mut(&(round, hop))
            .filter(|hop| hop.payloads.len() == sender_count)?;
        hop.payloads.sort_unstable_by_key(|(sender, _)| *sender);
        Some(std::mem::take(&mut hop.payloads))
    }

    pub(super) fn remove_through(&mut self, epoch: Epoch) {
        self.epochs.drain(..=epoch).for_each(drop);
    }
}
