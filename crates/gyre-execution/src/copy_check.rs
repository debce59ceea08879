//! Compares the batches of a worker's two instances.
//!
//! A receiver usually gets a batch from one instance only. So each instance sends the other a digest
//! of all that it has sent in an epoch.

use std::collections::BTreeMap;

use gyre_dataflow::{BatchDigest, Epoch, SortedMap, Worker, WorkerError};

/// The most digests of either instance that wait for the other's.
const MAX_UNMATCHED_DIGESTS: usize = 1024;

/// The digests that one instance has yet to compare.
#[derive(Default)]
pub struct CopyCheck {
    /// Those of the epochs in flight.
    open_digests: SortedMap<Epoch, BatchDigest>,
    own_digests: BTreeMap<Epoch, BatchDigest>,
    other_digests: BTreeMap<Epoch, BatchDigest>,
}

impl CopyCheck {
    /// Adds the next `payload` that this instance sends in `epoch`.
    pub fn add_batch(&mut self, epoch: Epoch, payload: &[u8]) {
        let digest = (self.open_digests).get_or_insert_with(epoch, BatchDigest::default);
        (digest.add_batch(payload)).expect("the worker has encoded the payload");
    }

    /// Returns the digest of `epoch`, which this instance has retired.
    pub fn finish_epoch(&mut self, epoch: Epoch) -> BatchDigest {
        let digest = self.open_digests.remove(&epoch).unwrap_or_default();
        insert_digest(&mut self.own_digests, epoch, digest.clone());
        digest
    }

    /// Stores the other instance's `digest` of `epoch`.
    pub fn add_other_digest(&mut self, epoch: Epoch, digest: BatchDigest) {
        insert_digest(&mut self.other_digests, epoch, digest);
    }

    /// Compares and forgets the other instance's digests of the epochs that this one has finished.
    pub fn compare_digests(&mut self, worker: &Worker) -> Result<(), WorkerError> {
        while let Some(entry) = self.other_digests.first_entry()
            && Some(entry.key()) <= self.own_digests.keys().next_back()
        {
            let (epoch, expected) = entry.remove_entry();
            if let Some(actual) = self.own_digests.get(&epoch) {
                worker.compare_digests(epoch, &expected, actual)?;
            }
        }
        Ok(())
    }
}

fn insert_digest(digests: &mut BTreeMap<Epoch, BatchDigest>, epoch: Epoch, digest: BatchDigest) {
    digests.insert(epoch, digest);
    if digests.len() > MAX_UNMATCHED_DIGESTS {
        digests.pop_first();
    }
}
