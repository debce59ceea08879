//! Keeps a worker's committed checkpoint loaded on the idle node that would take it over.
//!
//! An operator cannot apply a delta to its live state, so every commit causes a whole restore. That
//! costs only the idle node's processor: a standby sends and receives no batches.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use gyre_dataflow::{Epoch, Worker};

use crate::Outbox;
use crate::checkpoint::{CheckpointId, RunInfo, StoreClient};

/// A checkpoint whose newest run is this many times shorter than all of them is not worth loading,
/// which keeps an idle cluster idle. The previous state stays, so a restore can reuse its pages.
const IDLE_RATIO: u64 = 10_000;

/// A generous estimate of a worker's memory per byte of its checkpoint.
const MEMORY_PER_STORED_BYTE: u64 = 5;

/// The state of a warm standby.
#[derive(Default)]
pub struct Standby {
    loaded: Option<(CheckpointId, Worker)>,
    /// The last checkpoint that was loaded or skipped.
    handled_epoch: Option<Epoch>,
    /// The flag of the last request, with which the store interrupts a restore that it has outdated.
    pub is_outdated: Arc<AtomicBool>,
}

impl Standby {
    /// Asks `store` for the checkpoint of `committed_epoch`, unless that has been handled.
    pub fn request_checkpoint(
        &mut self,
        committed_epoch: Option<Epoch>,
        store: &StoreClient,
        outbox: &mut Outbox,
    ) {
        if committed_epoch > self.handled_epoch {
            self.is_outdated = Arc::default();
            store.find_committed(Arc::clone(&self.is_outdated), outbox);
        }
    }

    /// Returns whether `runs` should be loaded, and if so frees the previous state. A state that
    /// might need more than `max_memory_bytes` is not loaded.
    pub fn prepare_load(&mut self, runs: &[RunInfo], max_memory_bytes: u64) -> bool {
        let Some(last_run) = runs.last() else {
            return false;
        };
        let epoch = Some(last_run.id.checkpoint.epoch);
        if epoch <= self.handled_epoch {
            return false;
        }
        let byte_count: u64 = runs.iter().map(|run| run.byte_count).sum();
        if self.loaded.is_some() && last_run.byte_count < byte_count / IDLE_RATIO {
            self.handled_epoch = epoch;
            return false;
        }
        self.loaded = None;
        let fits = byte_count.saturating_mul(MEMORY_PER_STORED_BYTE) <= max_memory_bytes;
        if !fits {
            self.handled_epoch = epoch;
        }
        fits
    }

    /// Keeps `worker`, which was restored from `runs`.
    pub fn keep_worker(&mut self, runs: &[RunInfo], worker: Worker) {
        let checkpoint = runs.last().map(|run| run.id.checkpoint);
        self.handled_epoch = checkpoint.map(|checkpoint| checkpoint.epoch);
        self.loaded = checkpoint.zip(Some(worker));
    }

    /// Ends the standby, and returns its worker if that is at the checkpoint of `runs`.
    pub fn take_worker(&mut self, runs: &[RunInfo]) -> Option<Worker> {
        let (checkpoint, worker) = std::mem::take(self).loaded?;
        (runs.last()?.id.checkpoint == checkpoint).then_some(worker)
    }
}
