//! Received batches, with the fingerprints that their duplicates are compared against.

use bytes::Bytes;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::batch::{Payload, Section};
use crate::{Batch, DecodeError, Epoch, SortedMap, WorkerGroup};

/// The epoch, round and hop of an exchange.
pub(super) type HopId = (Epoch, u32, usize);

/// The retired epochs whose fingerprints are kept. It exceeds the lag at which a copy is evicted.
const COMPARED_EPOCH_COUNT: Epoch = 32;

/// Stands for the progress header in a [`Fingerprint`].
const NO_CHANNEL: u32 = u32::MAX;

/// The channel and a hash of each section of a payload, and then of its progress header.
type Fingerprint = SmallVec<[(u32, u32); 3]>;

/// Returns the fingerprint of `payload`, and passes each of its sections to `visit`.
#[inline]
fn compute_fingerprint<'a>(
    mut payload: Payload<'a>,
    mut visit: impl FnMut(Section<'a>),
) -> Result<Fingerprint, DecodeError> {
    let mut fingerprint = Fingerprint::new();
    while let Some(section) = payload.take_section()? {
        fingerprint.push((section.channel as u32, xxh3_64(section.records) as u32));
        visit(section);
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

/// Batches that are read in a fixed order. A batch's *position* counts those that are read before it.
#[derive(Default)]
pub(super) struct BatchSequence {
    /// The batches that have been read, by position.
    fingerprints: Vec<Fingerprint>,
    /// The position and the payload of each other batch, in ascending order.
    payloads: Vec<(usize, Bytes)>,
}

impl BatchSequence {
    /// Stores the `payload` of the batch at `position`, unless it is a duplicate.
    pub(super) fn insert(
        &mut self,
        position: usize,
        payload: Bytes,
    ) -> Result<Arrival, DecodeError> {
        let parse_fingerprint = |bytes| compute_fingerprint(Payload::parse(bytes)?, drop);
        let index = self
            .payloads
            .binary_search_by_key(&position, |entry| entry.0);
        let original = match (self.fingerprints.get(position), index) {
            (Some(fingerprint), _) => fingerprint.clone(),
            (None, Ok(index)) => parse_fingerprint(&self.payloads[index].1)?,
            (None, Err(index)) => {
                self.payloads.insert(index, (position, payload));
                return Ok(Arrival::Consistent);
            }
        };
        let mut pairs = original.into_iter().zip(parse_fingerprint(&payload)?);
        Ok(match pairs.find(|(left, right)| left != right) {
            None => Arrival::Consistent,
            Some((left, right)) => Arrival::Different {
                channel: Some(left.0.min(right.0))
                    .filter(|&channel| channel != NO_CHANNEL)
                    .map(|channel| channel as usize),
            },
        })
    }

    pub(super) fn read_count(&self) -> usize {
        self.fingerprints.len()
    }

    /// Returns whether the next `count` batches have arrived.
    fn has_next(&self, count: usize) -> bool {
        let end_position = self.fingerprints.len() + count;
        count == 0 || (self.payloads.get(count - 1)).is_some_and(|entry| entry.0 < end_position)
    }

    /// Removes the next `count` payloads once all of them have arrived. The caller must pass them to
    /// [`Self::read_sections`] in that order.
    pub(super) fn take_next(&mut self, count: usize) -> Option<impl Iterator<Item = Bytes>> {
        (self.has_next(count)).then(|| self.payloads.drain(..count).map(|entry| entry.1))
    }

    /// Passes each section of `payload` to `visit`, and keeps its fingerprint.
    pub(super) fn read_sections<'a>(
        &mut self,
        payload: Payload<'a>,
        visit: impl FnMut(Section<'a>),
    ) -> Result<(), DecodeError> {
        self.fingerprints.push(compute_fingerprint(payload, visit)?);
        Ok(())
    }
}

/// The batches of the grid neighbors, and the fingerprints of retired epochs.
pub(super) struct Inbox {
    /// For each neighbor from `first_worker` on: its hop, and its position among the batches of a round.
    senders: Vec<Option<(usize, usize)>>,
    first_worker: usize,
    sender_count: usize,
    epochs: SortedMap<Epoch, BatchSequence>,
    /// The fingerprints of recent epochs, by epoch and link sender; `None` is for the grid neighbors.
    retired_epochs: SortedMap<(Epoch, Option<usize>), BatchSequence>,
    /// The empty buffers of a retired epoch, for the next one.
    spare_sequence: BatchSequence,
}

impl Inbox {
    /// Creates the inbox of the worker `own_index` of `group`.
    pub(super) fn new(group: &WorkerGroup, own_index: usize) -> Self {
        let (mut senders, mut sender_count) = (vec![None; group.workers().len()], 0);
        for hop in 0..group.grid.hop_count() {
            for sender in group
                .line(own_index, hop)
                .filter(|&sender| sender != own_index)
            {
                senders[sender - group.first_worker] = Some((hop, sender_count));
                sender_count += 1;
            }
        }
        Self {
            senders,
            first_worker: group.first_worker,
            sender_count,
            epochs: SortedMap::default(),
            retired_epochs: SortedMap::default(),
            spare_sequence: BatchSequence::default(),
        }
    }

    fn find_position(&self, round: u32, hop: usize, sender: usize) -> Option<usize> {
        let (sender_hop, offset) = (*self.senders.get(sender.checked_sub(self.first_worker)?)?)?;
        (sender_hop == hop).then_some(round as usize * self.sender_count + offset)
    }

    /// Returns the batches of `epoch`, ordered by round, hop and sender.
    pub(super) fn get_batches(&mut self, epoch: Epoch) -> &mut BatchSequence {
        self.epochs
            .get_or_insert_with(epoch, || std::mem::take(&mut self.spare_sequence))
    }

    /// Stores `batch`, unless it is a duplicate.
    pub(super) fn insert(&mut self, batch: Batch) -> Result<Arrival, DecodeError> {
        let position =
            (self.find_position(batch.round, batch.hop, batch.sender)).ok_or_else(|| {
                DecodeError::new(format!("the sender is no neighbor at hop {}", batch.hop))
            })?;
        self.get_batches(batch.epoch)
            .insert(position, batch.payload)
    }

    /// Returns those of the ascending `senders` whose batches of an unread hop have not arrived.
    pub(super) fn list_missing_senders(
        &self,
        (epoch, round, hop): HopId,
        senders: impl Iterator<Item = usize>,
    ) -> Vec<usize> {
        let payloads = (self.epochs.get(&epoch)).map_or(&[][..], |batches| &batches.payloads);
        let mut positions = payloads.iter().map(|entry| entry.0).peekable();
        let mut is_missing = |position| {
            while positions.next_if(|&arrived| arrived < position).is_some() {}
            positions.peek() != Some(&position)
        };
        let mut senders = Vec::from_iter(senders);
        senders.retain(|&sender| {
            (self.find_position(round, hop, sender)).is_some_and(&mut is_missing)
        });
        senders
    }

    /// Returns whether all `sender_count` batches of the next hop of `epoch` have arrived.
    pub(super) fn has_hop(&self, epoch: Epoch, sender_count: usize) -> bool {
        (self.epochs.get(&epoch)).map_or(sender_count == 0, |it| it.has_next(sender_count))
    }

    /// Returns how many of the `sender_count` batches of the next hop of `epoch` have not arrived.
    pub(super) fn count_missing_batches(&self, epoch: Epoch, sender_count: usize) -> usize {
        let count_arrivals = |batches: &BatchSequence| {
            let end_position = batches.read_count() + sender_count;
            (batches.payloads).partition_point(|entry| entry.0 < end_position)
        };
        sender_count - self.epochs.get(&epoch).map_or(0, count_arrivals)
    }

    /// Keeps only the fingerprints of `epoch`, with those of each sender's `link_batches`.
    pub(super) fn retire_epoch(
        &mut self,
        epoch: Epoch,
        link_batches: impl Iterator<Item = (usize, BatchSequence)>,
    ) {
        for (epoch, sequence) in self.epochs.drain(..=epoch) {
            self.retired_epochs.insert((epoch, None), sequence);
        }
        for (sender, sequence) in link_batches {
            self.retired_epochs.insert((epoch, Some(sender)), sequence);
        }
        let first_epoch = (epoch + 1).saturating_sub(COMPARED_EPOCH_COUNT);
        for ((_, link_sender), mut sequence) in self.retired_epochs.drain(..(first_epoch, None)) {
            if link_sender.is_none() {
                sequence.fingerprints.clear();
                sequence.payloads.clear();
                self.spare_sequence = sequence;
            }
        }
    }

    /// Compares `batch`, whose epoch is retired, with its original if that is still known.
    pub(super) fn compare_retired_batch(&mut self, batch: Batch) -> Result<Arrival, DecodeError> {
        let (link_sender, position) = match batch.hop {
            Batch::LINK_HOP => (Some(batch.sender), Some(batch.round as usize)),
            hop => (None, self.find_position(batch.round, hop, batch.sender)),
        };
        match (self.retired_epochs.get_mut(&(batch.epoch, link_sender))).zip(position) {
            Some((sequence, position)) if position < sequence.read_count() => {
                sequence.insert(position, batch.payload)
            }
            _ => Ok(Arrival::Consistent),
        }
    }
}
