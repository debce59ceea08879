//! Compares a restored instance's batches with those that its neighbors got from its predecessor.
//!
//! A neighbor subscribes from its own position, so it never receives the replayed batches. It sends
//! a digest of each epoch that it has received instead. The restored instance computes the same
//! digests from its retained batches. An instance that is never restored only hashes what it receives.
//!
//! A difference in one epoch changes the state of all later ones. So an epoch whose batches some
//! receiver may still use starts only after all earlier epochs have been checked.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use gyre_dataflow::{BatchDigest, DecodeError, Epoch, SortedMap, Worker, WorkerError};
use gyre_protocol::control::ClusterView;
use gyre_protocol::execution::{DigestPage, ExchangeMessage, RoundPosition, WorkerMessage};
use gyre_protocol::{Address, Fatal, Outbox};

use super::batch_log::BatchLog;
use super::publisher::InstanceId;

/// The digests of the batches that an instance has received since the released checkpoint.
#[derive(Default)]
pub struct ReceivedDigests {
    /// By epoch and sender, so that the digests of one hop are adjacent.
    digests: SortedMap<Epoch, SortedMap<usize, BatchDigest>>,
    /// Batches that overtook an earlier round's, as a small one can on a separate connection.
    early_batches: BTreeMap<(usize, RoundPosition), Bytes>,
}

impl ReceivedDigests {
    /// Adds a batch of `sender`, in any order. A duplicate changes nothing.
    pub fn add_batch(
        &mut self,
        sender: usize,
        position: RoundPosition,
        payload: &Bytes,
    ) -> Result<(), DecodeError> {
        let RoundPosition { epoch, round } = position;
        let digests = self.digests.get_or_insert_with(epoch, SortedMap::default);
        let digest = digests.get_or_insert_with(sender, BatchDigest::default);
        if round > digest.round_count() {
            self.early_batches
                .insert((sender, position), payload.clone());
        } else if round == digest.round_count() {
            digest.add_batch(payload)?;
            let get_next_key = |digest: &BatchDigest| {
                let round = digest.round_count();
                (sender, RoundPosition { epoch, round })
            };
            while let Some(payload) = self.early_batches.remove(&get_next_key(digest)) {
                digest.add_batch(&payload)?;
            }
        }
        Ok(())
    }

    /// Returns the digest of each epoch of `sender`.
    pub fn list_digests(&self, sender: usize) -> Vec<(Epoch, BatchDigest)> {
        (self.digests.range(..))
            .filter_map(|(epoch, digests)| Some((*epoch, digests.get(&sender)?.clone())))
            .filter(|(_, digest)| digest.round_count() > 0)
            .collect()
    }

    /// Forgets the epochs up to and including `epoch`, which no instance will replay.
    pub fn release_through(&mut self, epoch: Epoch) {
        self.digests.drain(..=epoch).for_each(drop);
        self.early_batches.retain(|key, _| key.1.epoch > epoch);
    }
}

/// The digests that neighbors have sent, until the instance has produced the batches they cover.
pub struct ExpectedDigests {
    /// The epoch after the instance's checkpoint.
    first_epoch: Epoch,
    /// The receivers of which no instance has sent its digests yet.
    missing_receivers: BTreeSet<usize>,
    /// The first epoch that no subscriber had finished when it sent its digests.
    first_unfinished_epoch: Epoch,
    /// By epoch and receiver.
    comparisons: BTreeMap<(Epoch, usize), Comparison>,
    /// The session of each subscriber whose digests have been added.
    sessions: BTreeMap<InstanceId, u64>,
    /// The pages so far of each subscriber's incomplete list.
    partial_lists: BTreeMap<InstanceId, Vec<(Epoch, BatchDigest)>>,
}

struct Comparison {
    expected: BatchDigest,
    /// The digest of the batches that the instance has produced so far.
    actual: BatchDigest,
}

impl ExpectedDigests {
    /// Creates the state of an instance that sends batches to `receivers` from `first_epoch` on.
    pub fn new(first_epoch: Epoch, receivers: Vec<usize>) -> Self {
        Self {
            first_epoch,
            missing_receivers: receivers.into_iter().collect(),
            first_unfinished_epoch: first_epoch,
            comparisons: BTreeMap::new(),
            sessions: BTreeMap::new(),
            partial_lists: BTreeMap::new(),
        }
    }

    /// Asks the receivers whose digests are missing to subscribe.
    pub fn announce_start(&self, view: &ClusterView, outbox: &mut Outbox) {
        for &receiver in &self.missing_receivers {
            let nodes = view.workers[receiver].instances();
            for node in nodes.filter(|&node| view.is_live(node)) {
                let message = WorkerMessage::Exchange(ExchangeMessage::Started);
                outbox.send(Address::worker(node, view.generation, receiver), message);
            }
        }
    }

    /// Returns the first epoch in which a difference may still be found, or else [`Epoch::MAX`].
    pub fn get_first_unchecked_epoch(&self) -> Epoch {
        match self.missing_receivers.is_empty() {
            true => (self.comparisons.keys().next()).map_or(Epoch::MAX, |&(epoch, _)| epoch),
            false => self.first_epoch,
        }
    }

    /// Returns the first epoch that may not start yet.
    pub fn get_end_epoch(&self) -> Epoch {
        (self.get_first_unchecked_epoch().saturating_add(1)).max(self.first_unfinished_epoch)
    }

    /// Appends `page` to the list of `subscriber`, and returns whether no earlier page is missing.
    pub fn add_page(&mut self, subscriber: InstanceId, page: DigestPage) -> bool {
        let list = self.partial_lists.entry(subscriber).or_default();
        if page.offset == 0 {
            list.clear();
        }
        let is_consecutive = list.len() == page.offset;
        if is_consecutive {
            list.extend(page.digests);
        }
        is_consecutive
    }

    /// Records what `subscriber` had received when it first subscribed in `session`, at
    /// `oldest_epoch`. It compares later batches itself, if it gets them from two instances.
    pub fn add_digests(
        &mut self,
        subscriber: InstanceId,
        session: u64,
        oldest_epoch: Epoch,
        last_page: DigestPage,
    ) {
        let is_complete = self.add_page(subscriber, last_page);
        let digests = self.partial_lists.remove(&subscriber).unwrap_or_default();
        if !is_complete || self.sessions.insert(subscriber, session) == Some(session) {
            return;
        }
        self.missing_receivers.remove(&subscriber.0);
        self.first_unfinished_epoch = self.first_unfinished_epoch.max(oldest_epoch);
        for (epoch, expected) in digests {
            let actual = BatchDigest::default();
            self.comparisons
                .insert((epoch, subscriber.0), Comparison { expected, actual });
        }
    }

    /// Compares the new batches of `worker` in `log`, and returns the first difference.
    ///
    /// A channel is checked as soon as possible, before its records spoil another restored worker.
    pub fn find_difference(
        &mut self,
        worker: &Worker,
        log: &mut BatchLog,
    ) -> Result<Option<WorkerError>, Fatal> {
        let is_retired = |epoch| epoch < worker.oldest_unretired_epoch();
        let started_epochs = ..(worker.next_input_epoch(), 0);
        for (&(epoch, receiver), Comparison { expected, actual }) in
            self.comparisons.range_mut(started_epochs)
        {
            let previous_round_count = actual.round_count();
            for round in previous_round_count..expected.round_count() {
                let position = RoundPosition { epoch, round };
                if !log.has_batch(receiver, position) {
                    break;
                }
                let (_, payload) = log.read_batch(receiver, position)?;
                actual.add_batch(&payload).map_err(Fatal::new)?;
            }
            // A retired epoch without batches precedes the checkpoint, or has been released.
            let is_due = actual.round_count() > previous_round_count
                || is_retired(epoch) && previous_round_count > 0;
            if is_due && let Err(error) = worker.compare_digests(epoch, expected, actual) {
                return Ok(Some(error));
            }
        }
        self.comparisons
            .retain(|&(epoch, _), Comparison { expected, actual }| {
                !is_retired(epoch) && actual.round_count() < expected.round_count()
            });
        Ok(None)
    }
}
