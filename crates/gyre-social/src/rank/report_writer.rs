//! The encoding of one rank worker's mass changes for each of its base workers.

use super::changes::{CHUNK_LENGTH, Change, encode_chunk};
use super::messages::{MassReport, ReportedChanges};
use super::placement::Placement;
use super::plan::Slot;

/// The report for one base worker.
struct Part {
    base_worker: usize,
    /// The changes that are not in `bytes` yet, by local index.
    changes: Vec<Change>,
    bytes: Vec<u8>,
}

/// Splits ascending changes by base worker, and encodes them as they arrive.
pub(super) struct ReportWriter {
    placement: Placement,
    parts: Vec<Part>,
}

impl ReportWriter {
    /// Creates a writer with capacity for about `change_count` changes.
    pub fn new(placement: Placement, rank_worker: usize, change_count: usize) -> Self {
        let base_workers = placement.list_base_workers(rank_worker);
        let part_length = change_count / base_workers.len();
        let create_part = |base_worker| Part {
            base_worker,
            changes: Vec::with_capacity(CHUNK_LENGTH.min(2 * part_length)),
            bytes: Vec::with_capacity(2 * part_length),
        };
        let parts = base_workers.map(create_part).collect();
        Self { placement, parts }
    }

    /// Appends nonzero `changes`, whose rank indexes must ascend and exceed those appended before.
    #[inline(never)]
    pub fn extend(&mut self, changes: &[Change]) {
        for &Change { index, difference } in changes {
            let (position, index) = self.placement.split_index(index);
            let part = &mut self.parts[position];
            part.changes.push(Change { index, difference });
            if part.changes.len() == CHUNK_LENGTH {
                encode_chunk(&part.changes, &mut part.bytes);
                part.changes.clear();
            }
        }
    }

    /// Returns one report for each base worker.
    pub fn finish(self, shadow_slot: Option<Slot>, iteration: u32) -> Vec<MassReport> {
        let finish_part = |mut part: Part| {
            encode_chunk(&part.changes, &mut part.bytes);
            MassReport {
                base_worker: part.base_worker,
                shadow_slot,
                iteration,
                changes: ReportedChanges::Encoded(part.bytes.into()),
            }
        };
        self.parts.into_iter().map(finish_part).collect()
    }
}
