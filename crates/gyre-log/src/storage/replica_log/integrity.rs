//! Finds damaged segments while other copies exist, and tracks a log from the first find until it is intact.

use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::ReplicaLog;
use crate::storage::Entry;

/// The bytes that one step of a routine scrub verifies.
const SCRUB_BYTES: u64 = 512 << 10;
/// The bytes that one step verifies in a damaged log, whose group lacks a healthy replica meanwhile.
const DAMAGED_SCRUB_BYTES: u64 = 2 << 20;
/// The ticks in which a node verifies at least [`SCRUB_BYTES`].
const SCRUB_TICKS: u64 = 20;
/// The ticks that a pass should take at most: an hour with the default tick.
const MAX_PASS_TICKS: u64 = 72_000;

/// The progress of the scrub. It is part of each checkpoint, so that a restart resumes it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ScrubState {
    /// The entries that the current pass has yet to verify. It ends where the segments ended at its start.
    remaining: Range<u64>,
    /// Whether damage has been found, and no pass has verified all segments since.
    is_damaged: bool,
    /// The bytes that are due to be verified.
    #[serde(skip)]
    due_bytes: u64,
}

impl ReplicaLog {
    /// Returns whether a read has failed, unless all segments have been verified or repaired since.
    pub fn is_damaged(&self) -> bool {
        self.scrub.is_damaged || self.read_error.borrow().is_some()
    }

    pub fn take_read_error(&self) -> Option<(u64, io::Error)> {
        self.read_error.take()
    }

    /// Starts to repair the segment that holds `index`, unless that entry has been pruned.
    pub fn start_repair(&mut self, index: u64) -> io::Result<()> {
        if index < self.first_index() {
            return Ok(());
        }
        self.has_stale_references |= !self.scrub.is_damaged;
        self.record_damage(index);
        self.discard_pending_blocks();
        self.store.start_repair(index, self.first_index())?;
        // The repair omits the pruned entries, which the last checkpoint may still expect.
        self.has_stale_references = true;
        Ok(())
    }

    /// Includes `index` in the current pass. The cause of a first find may have damaged any other segment.
    fn record_damage(&mut self, index: u64) {
        let first_index = match std::mem::replace(&mut self.scrub.is_damaged, true) {
            true => self.scrub.remaining.start.min(index),
            false => self.first_index(),
        };
        self.scrub.remaining = first_index..self.first_tail_index();
    }

    pub fn is_repairing(&self) -> bool {
        self.store.get_repair_index().is_some()
    }

    /// Returns the index of the entry that the current repair needs from another member.
    pub fn get_needed_index(&self) -> Option<u64> {
        self.store.get_needed_index()
    }

    /// Continues the repair with `entries`, which start at [`Self::get_needed_index`], and then with the
    /// readable entries of the damaged segment. It ignores `entries` while a checkpoint is due.
    pub fn continue_repair(&mut self, mut entries: Vec<Entry>) -> io::Result<()> {
        let Some(first_index) = self.store.get_repair_index() else {
            return Ok(());
        };
        if self.has_stale_references {
            return Ok(());
        }
        entries.truncate((self.first_tail_index() - first_index) as usize);
        if let Err(mismatch) = self.terms.verify_entries(first_index, &entries) {
            tracing::error!(directory = self.directory_name, %mismatch, "the log of another member differs");
            return Ok(());
        }
        let former_extent = self.store.applied_extent().clone();
        let result = self.store.continue_repair(entries, &self.terms);
        // A restart cuts the last segment to the recorded length, which must not include later blocks.
        self.has_stale_references = *self.store.applied_extent() != former_extent;
        #[cfg(feature = "injected-bugs")]
        {
            use crate::injected_bugs::{InjectedBug, is_injected};
            self.has_stale_references &= !is_injected(InjectedBug::ForgetRepairedLength);
        }
        // A read that has failed meanwhile may succeed now, so the scrub repeats it.
        if let Some((index, _)) = self.read_error.take() {
            self.record_damage(index);
        }
        result
    }

    /// Stops a repair that needs a pruned entry. The other members prune too, so it has to start over.
    pub(super) fn cancel_pruned_repair(&mut self) {
        if (self.store.get_repair_index()).is_some_and(|index| index < self.first_index()) {
            // A file that stays is removed by the next repair, erasure or restart.
            _ = self.store.discard_copy();
        }
    }

    /// Adds the bytes that become due in one tick of a node with `replica_count` replicas, and returns the
    /// priority of [`Self::scrub_blocks`] if it is due.
    ///
    /// The scrub reads as much as is written, in addition to a share of the log. A pass therefore ends
    /// before the log has doubled, and before entries of a limited age are pruned.
    pub fn advance_scrub_timer(&mut self, replica_count: usize) -> Option<(bool, u64)> {
        self.scrub.due_bytes += SCRUB_BYTES.div_ceil(SCRUB_TICKS * replica_count as u64)
            + self.store.estimate_length() / MAX_PASS_TICKS
            + self.store.take_unscrubbed_bytes();
        let priority = (self.scrub.is_damaged, self.scrub.due_bytes);
        (!self.is_repairing() && (self.scrub.is_damaged || self.scrub.due_bytes >= SCRUB_BYTES))
            .then_some(priority)
    }

    /// Verifies the next blocks. A failure goes to [`Self::take_read_error`].
    pub fn scrub_blocks(&mut self) {
        let retained = self.first_index()..self.first_tail_index();
        let scrub = &mut self.scrub;
        scrub.due_bytes = scrub.due_bytes.saturating_sub(SCRUB_BYTES);
        scrub.remaining.start = scrub.remaining.start.max(retained.start);
        if scrub.remaining.is_empty() && !scrub.is_damaged {
            scrub.remaining = retained;
        }
        if !scrub.remaining.is_empty() {
            let max_bytes = match scrub.is_damaged {
                true => DAMAGED_SCRUB_BYTES,
                false => SCRUB_BYTES,
            };
            match (self.store).verify_blocks(scrub.remaining.clone(), max_bytes, &self.terms) {
                Ok(next_index) => scrub.remaining.start = next_index,
                Err(failure) => {
                    scrub.remaining.start = failure.0;
                    self.read_error.replace(Some(failure));
                }
            }
        }
        if scrub.remaining.is_empty() {
            scrub.due_bytes = 0;
            if std::mem::take(&mut scrub.is_damaged) {
                let directory = &self.directory_name;
                tracing::info!(directory, "verified all segments of a repaired replica");
            }
        }
    }
}
