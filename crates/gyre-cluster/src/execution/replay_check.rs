//! Compares a restored instance's batches with those that its neighbors got from its predecessor.
//!
//! A neighbor subscribes from its own position, so it never receives the replayed batches. It sends
//! a digest of each epoch that it has received instead. The restored instance computes the same
//! digests from its retained batches. An instance that is never restored only hashes what it receives.

use std::collections::BTreeMap;

use bytes::Bytes;
use gyre_dataflow::{BatchDigest, DecodeError, Epoch, Worker, WorkerError};

use super::Position;
use super::batch_log::BatchLog;
use super::publisher::InstanceId;
use crate::Fatal;

/// The digests of the batches that an instance has received since the released checkpoint.
#[derive(Default)]
pub struct ReceivedDigests {
    /// By sender and epoch.
    digests: BTreeMap<(usize, Epoch), BatchDigest>,
    /// Batches that overtook an earlier round's, as a small one can on a separate connection.
    early_batches: BTreeMap<(usize, Position), Bytes>,
}

impl ReceivedDigests {
    /// Adds a batch of `sender`, in any order. A duplicate changes nothing.
    pub fn add_batch(
        &mut self,
        sender: usize,
        position: Position,
        payload: &Bytes,
    ) -> Result<(), DecodeError> {
        let Position { epoch, round } = position;
        let digest = self.digests.entry((sender, epoch)).or_default();
        if round > digest.round_count() {
            self.early_batches
                .insert((sender, position), payload.clone());
        } else if round == digest.round_count() {
            digest.add_batch(payload)?;
            let get_next_key = |digest: &BatchDigest| {
                let round = digest.round_count();
                (sender, Position { epoch, round })
            };
            while let Some(payload) = self.early_batches.remove(&get_next_key(digest)) {
                digest.add_batch(&payload)?;
            }
        }
        Ok(())
    }

    /// Returns the digest of each epoch of `sender`.
    pub fn list_digests(&self, sender: usize) -> Vec<(Epoch, BatchDigest)> {
        (self.digests.range((sender, 0)..(sender + 1, 0)))
            .filter(|(_, digest)| digest.round_count() > 0)
            .map(|(&(_, epoch), digest)| (epoch, digest.clone()))
            .collect()
    }

    /// Forgets the epochs up to and including `epoch`, which no instance will replay.
    pub fn release_through(&mut self, epoch: Epoch) {
        self.digests.retain(|key, _| key.1 > epoch);
        self.early_batches.retain(|key, _| key.1.epoch > epoch);
    }
}

/// The digests that neighbors have sent, until the instance has produced the batches they cover.
#[derive(Default)]
pub struct ExpectedDigests {
    /// By epoch and receiver.
    digests: BTreeMap<(Epoch, usize), BatchDigest>,
    /// The session of each subscriber whose digests have been added.
    sessions: BTreeMap<InstanceId, u64>,
}

impl ExpectedDigests {
    /// Records what `subscriber` had received when it first subscribed in `session`. It compares
    /// later batches itself, if it gets them from two instances.
    pub fn add_digests(
        &mut self,
        subscriber: InstanceId,
        session: u64,
        digests: Vec<(Epoch, BatchDigest)>,
    ) {
        if self.sessions.insert(subscriber, session) == Some(session) {
            return;
        }
        let entries = digests
            .into_iter()
            .map(|(epoch, digest)| ((epoch, subscriber.0), digest));
        self.digests.extend(entries);
    }

    /// Checks and drops each digest for which `log` has all batches of `worker`, or never will.
    /// Returns the first difference.
    pub fn find_difference(
        &mut self,
        worker: &Worker,
        log: &mut BatchLog,
    ) -> Result<Option<WorkerError>, Fatal> {
        let contains = |log: &BatchLog, receiver, position| {
            log.list_positions(receiver, position).next() == Some(position)
        };
        let is_due = |&(epoch, receiver): &(Epoch, usize), digest: &mut BatchDigest| {
            let round = digest.round_count().saturating_sub(1);
            epoch < worker.oldest_unretired_epoch()
                || contains(log, receiver, Position { epoch, round })
        };
        for ((epoch, receiver), expected) in Vec::from_iter(self.digests.extract_if(.., is_due)) {
            // Otherwise the epoch precedes the instance's checkpoint, or has been released.
            if !contains(log, receiver, Position::start_of(epoch)) {
                continue;
            }
            let mut actual = BatchDigest::default();
            for round in 0..expected.round_count() {
                let position = Position { epoch, round };
                if !contains(log, receiver, position) {
                    break;
                }
                let (_, payload) = log.read_batch(receiver, position)?;
                actual.add_batch(&payload).map_err(Fatal::new)?;
            }
            if let Err(error) = worker.compare_digests(epoch, &expected, &actual) {
                return Ok(Some(error));
            }
        }
        Ok(None)
    }
}
