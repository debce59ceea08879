//! Finds the sources that cause a partition's overload.
//!
//! The second half of the limit on pending bytes is reserved for the sources with less pending input
//! than the others. Only the leader counts their bytes, so a new one starts from zero.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use super::{AppendRequest, RequestOrigin};
use crate::Epoch;

/// How long the reserve is kept for a source after its last pending batch has completed.
const SOURCE_LIFETIME: Duration = Duration::from_secs(10);

/// A named producer, or all anonymous batches of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SourceId(pub u64);

impl SourceId {
    pub fn new(origin: RequestOrigin, request: &AppendRequest) -> Self {
        Self(match &request.producer {
            Some(producer) => xxh3_64(producer.name.as_bytes()),
            None => u64::from(origin.node),
        })
    }
}

/// The bytes that each source has in the incomplete epochs of one partition.
#[derive(Default)]
pub(super) struct FairShares {
    /// The bytes of each source per epoch, oldest first.
    epochs: VecDeque<(Epoch, BTreeMap<SourceId, u64>)>,
    source_bytes: BTreeMap<SourceId, u64>,
    /// The number of sources with each value in `source_bytes`.
    source_counts: BTreeMap<u64, usize>,
    total_bytes: u64,
    sum_of_squares: u128,
    /// The two sources whose bytes have most recently fallen to zero, with the times, newest first.
    idle_sources: [Option<(SourceId, Duration)>; 2],
}

impl FairShares {
    pub fn record_batch(&mut self, source: SourceId, epoch: Epoch, byte_count: u64) {
        if self.epochs.back().is_none_or(|last| last.0 != epoch) {
            self.epochs.push_back((epoch, BTreeMap::new()));
        }
        let last_index = self.epochs.len() - 1;
        *self.epochs[last_index].1.entry(source).or_default() += byte_count;
        self.set_bytes(source, self.get_bytes(source) + byte_count);
    }

    pub fn remove_complete_epochs(&mut self, now: Duration, first_incomplete_epoch: Epoch) {
        while let Some((_, sources)) = self
            .epochs
            .pop_front_if(|(epoch, _)| *epoch < first_incomplete_epoch)
        {
            for (source, byte_count) in sources {
                let remaining_bytes = self.get_bytes(source) - byte_count;
                self.set_bytes(source, remaining_bytes);
                if remaining_bytes == 0 {
                    self.idle_sources = [Some((source, now)), self.find_other_idle_source(source)];
                }
            }
        }
    }

    /// Returns the pending bytes of `source`.
    pub fn get_bytes(&self, source: SourceId) -> u64 {
        self.source_bytes.get(&source).copied().unwrap_or(0)
    }

    /// Returns whether a batch of `source` with `byte_count` bytes must leave the partition's `free_bytes`
    /// to smaller sources.
    pub fn exceeds_share(
        &self,
        now: Duration,
        source: SourceId,
        byte_count: u64,
        free_bytes: u64,
    ) -> bool {
        let own_bytes = self.get_bytes(source);
        let min_bytes = match self.find_other_idle_source(source) {
            Some((_, idle_since)) if now < idle_since + SOURCE_LIFETIME => 0,
            _ => self.source_counts.keys().next().copied().unwrap_or(0),
        };
        min_bytes < own_bytes / 4 * 3
            && own_bytes + byte_count > self.get_weighted_mean().min(2 * free_bytes)
    }

    /// Returns whether `source` has clearly less pending input than the largest ones, even with a further
    /// `byte_count` bytes.
    pub fn is_below_share(&self, source: SourceId, byte_count: u64) -> bool {
        self.get_bytes(source) + byte_count < self.get_weighted_mean() / 4 * 3
    }

    /// Unlike the plain mean, this one does not fall with the number of tiny sources.
    fn get_weighted_mean(&self) -> u64 {
        (self.sum_of_squares / u128::from(self.total_bytes.max(1))) as u64
    }

    fn find_other_idle_source(&self, source: SourceId) -> Option<(SourceId, Duration)> {
        self.idle_sources
            .into_iter()
            .flatten()
            .find(|&(other, _)| other != source)
    }

    fn set_bytes(&mut self, source: SourceId, byte_count: u64) {
        if let Some(old_bytes) = self.source_bytes.remove(&source) {
            self.total_bytes -= old_bytes;
            self.sum_of_squares -= u128::from(old_bytes).pow(2);
            if let Some(count @ 2..) = self.source_counts.remove(&old_bytes) {
                self.source_counts.insert(old_bytes, count - 1);
            }
        }
        if byte_count > 0 {
            self.source_bytes.insert(source, byte_count);
            self.total_bytes += byte_count;
            self.sum_of_squares += u128::from(byte_count).pow(2);
            *self.source_counts.entry(byte_count).or_default() += 1;
        }
    }
}
