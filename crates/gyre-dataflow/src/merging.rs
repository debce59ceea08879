//! Reduces a snapshot and later input to a new snapshot in bounded memory, without a dataflow.
//!
//! Each batch has a **position**. Of the events with one key, that with the greatest position counts,
//! and among equal positions the one that was pushed last.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::Bytes;

/// A job's merge of its input. Its methods panic if a saved event is invalid.
pub trait InputMerging: Send + Sync {
    /// Divides the lasting events of `payload` by key among `shard_count` shards, and returns the
    /// payload of each of `shards`. An event that concerns several keys may go to all.
    fn shard_payload(
        &self,
        payload: &[u8],
        shards: Range<usize>,
        shard_count: usize,
    ) -> Vec<Option<Bytes>>;

    /// Returns whether an event of `payload` deletes a key that the stored files must then lose.
    fn has_deletions(&self, payload: &[u8]) -> bool;

    /// Creates the merger of one shard, which sorts `buffer_bytes` at a time.
    fn create_merger(&self, buffer_bytes: usize) -> Box<dyn InputMerger>;

    /// Returns the share of a [`MergeStep::Payload`] in the digest, which is a wrapping sum.
    fn compute_digest(&self, payload: &[u8]) -> u64;

    /// Returns the digest of the merged input through the epoch of `output`, if `output` has one.
    fn find_expected_digest(&self, output: &[u8]) -> Option<u64>;
}

/// Reduces the events of one shard to those that still have an effect.
pub trait InputMerger {
    /// Adds the events of `payload`. The last step must have been [`MergeStep::NeedsInput`].
    fn push_payload(&mut self, payload: &[u8], position: u64);

    /// Does a bounded amount of work. No later payload has a position before `frontier`, which is
    /// `None` after the last. The resulting payloads depend only on the events that remain.
    ///
    /// # Errors
    ///
    /// Fails if `store` does.
    fn run_step(
        &mut self,
        frontier: Option<u64>,
        store: &mut dyn BlockStore,
    ) -> io::Result<MergeStep>;
}

/// The outcome of [`InputMerger::run_step`].
#[derive(Debug, PartialEq, Eq)]
pub enum MergeStep {
    /// Nothing remains to be done before the next payload is pushed.
    NeedsInput,
    /// Work remains.
    Busy,
    /// The next payload of the snapshot.
    Payload(Vec<u8>),
    /// The snapshot has no further payload.
    Finished,
}

/// Holds the sorted runs of an [`InputMerger`], in blocks that are read once.
pub trait BlockStore {
    /// Stores `block` under `block_id`, which exceeds all earlier ones.
    fn insert_block(&mut self, block_id: u64, block: Bytes);

    /// Removes and returns the block `block_id`.
    ///
    /// # Errors
    ///
    /// Fails if the block is missing, corrupt or unreadable.
    fn take_block(&mut self, block_id: u64) -> io::Result<Bytes>;
}

impl BlockStore for BTreeMap<u64, Bytes> {
    fn insert_block(&mut self, block_id: u64, block: Bytes) {
        self.insert(block_id, block);
    }

    fn take_block(&mut self, block_id: u64) -> io::Result<Bytes> {
        (self.remove(&block_id))
            .ok_or_else(|| io::Error::other(format!("block {block_id} is missing")))
    }
}
