//! The encoding of what one iteration passes to each worker of the next.

use bytes::Bytes;

use super::changes::{CHUNK_LENGTH, Change, encode_chunk};
use super::messages::{ShareBatch, SourceSuffix};
use super::placement::WorkerSet;
use super::plan::Slot;
use crate::graph::Vertex;
use crate::state::write_signed;

/// Collects the output of an iteration, in buffers that it reuses.
#[derive(Debug)]
pub(super) struct ShareWriter {
    source_suffix: SourceSuffix,
    /// The changed shares that are not encoded yet, each with its receivers.
    shares: Vec<(Change, WorkerSet)>,
    /// Working memory for those of `shares` that one class of workers receives.
    selected_shares: Vec<Change>,
    /// By class of [`WorkerSet`].
    encoded_shares: Vec<Vec<u8>>,
    /// By worker.
    encoded_corrections: Vec<Vec<u8>>,
}

impl ShareWriter {
    /// Creates the writer of `worker` in a group of `worker_count`.
    pub fn new(worker: usize, worker_count: usize) -> Self {
        Self {
            source_suffix: SourceSuffix::new(worker, worker_count),
            shares: Vec::new(),
            selected_shares: vec![Change::default(); CHUNK_LENGTH],
            encoded_shares: vec![Vec::new(); worker_count.min(WorkerSet::CLASS_COUNT)],
            encoded_corrections: vec![Vec::new(); worker_count],
        }
    }

    /// Adds `difference` to the mass at the rank index `index` of `worker`.
    #[inline]
    pub fn push_correction(&mut self, worker: u32, index: u32, difference: i64) {
        let bytes = &mut self.encoded_corrections[worker as usize];
        bytes.extend_from_slice(&index.to_le_bytes());
        write_signed(bytes, difference);
    }

    /// Tells `workers` that the share of `source` changed by the nonzero `difference`. Sources must
    /// ascend between two calls of [`Self::encode_shares`].
    #[inline]
    pub fn push_share(&mut self, source: Vertex, difference: i64, workers: WorkerSet) {
        let index = self.source_suffix.remove_from(source);
        self.shares.push((Change { index, difference }, workers));
        if self.shares.len() == CHUNK_LENGTH {
            self.encode_shares();
        }
    }

    /// Ends an ascending run of shares.
    #[inline(never)]
    pub fn encode_shares(&mut self) {
        for (class, bytes) in self.encoded_shares.iter_mut().enumerate() {
            let (selected, mut count) = (&mut self.selected_shares[..], 0);
            for &(change, workers) in &self.shares {
                selected[count] = change;
                count += usize::from(workers.contains(class));
            }
            encode_chunk(&selected[..count], bytes);
        }
        self.shares.clear();
    }

    /// Returns the bytes of the shares that are encoded so far, each counted once per class.
    pub fn count_share_bytes(&self) -> usize {
        self.encoded_shares.iter().map(Vec::len).sum()
    }

    /// Removes the output, and returns a batch for each worker that has any. They share one allocation.
    pub fn take_batches(&mut self, slot: Slot) -> Vec<ShareBatch> {
        self.encode_shares();
        let parts = (self.encoded_corrections.iter()).zip(self.encoded_shares.iter().cycle());
        let byte_count = parts.clone().map(|it| it.0.len() + it.1.len()).sum();
        let mut bytes = Vec::with_capacity(byte_count);
        for (corrections, shares) in parts.clone() {
            bytes.extend_from_slice(corrections);
            bytes.extend_from_slice(shares);
        }
        let mut bytes = Bytes::from(bytes);
        let mut batches = Vec::with_capacity(self.encoded_corrections.len());
        for (worker, (corrections, shares)) in parts.enumerate() {
            let length = corrections.len() + shares.len();
            batches.extend((length > 0).then(|| ShareBatch {
                worker,
                slot,
                source_suffix: self.source_suffix,
                share_offset: corrections.len(),
                bytes: bytes.split_to(length),
            }));
        }
        (self.encoded_corrections.iter_mut())
            .chain(&mut self.encoded_shares)
            .for_each(gyre_dataflow::clear_buffer);
        batches
    }
}
