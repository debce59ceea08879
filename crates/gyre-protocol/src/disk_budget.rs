//! The order in which a node's writers get its disk space.
//!
//! Each [`WriteClass`] stops while the classes before it still have space for their peak. So a disk that
//! fills up first stops what is optional, then input, and still completes epochs and the snapshot
//! that frees it. Seals and acknowledged input precede all classes, and may use the last byte.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Instant, Settings};

/// The checkpoints' peak covers between one and two of these periods.
const PEAK_PERIOD: Duration = Duration::from_secs(300);

/// What is written to a disk, in descending priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WriteClass {
    /// A checkpoint, without which epochs stop.
    Checkpoint,
    /// A merge of checkpoint runs, which frees more than it writes.
    CheckpointMerge,
    /// A part of a snapshot, without which pruning frees no input.
    SnapshotPart,
    /// Memory or batches that a worker must move to the disk in order to continue. They may take
    /// the snapshot's space, because no snapshot is committed while a worker is paused.
    Overflow,
    /// The copy of a log replica whose partition has another one without the reserve of [`Self::Copy`].
    /// An equal disk could not take it otherwise.
    UrgentCopy,
    /// The temporary files from which a snapshot is merged.
    SortRun,
    /// Events.
    Input,
    /// Any other copy of a log replica.
    Copy,
    /// Retained batches that could also stay in memory.
    SpilledBatch,
}

impl WriteClass {
    /// Returns the free bytes that the class leaves on a disk without checkpoints or a snapshot.
    pub fn get_min_reserve(self, settings: &Settings) -> u64 {
        self.scale_reserve(settings.min_free_disk_bytes)
    }

    fn scale_reserve(self, min_free_disk_bytes: u64) -> u64 {
        let quarter_count = match self {
            Self::Checkpoint => 1,
            Self::CheckpointMerge | Self::SnapshotPart => 2,
            Self::UrgentCopy => 3,
            Self::Overflow | Self::SortRun | Self::Input => 4,
            Self::Copy => 5,
            Self::SpilledBatch => 8,
        };
        (u128::from(min_free_disk_bytes) * quarter_count / 4).min(u64::MAX.into()) as u64
    }
}

/// The sizes that the services of a node have recorded, and the reserves that follow from them.
#[derive(Debug)]
pub struct DiskBudget {
    min_free_disk_bytes: u64,
    sizes: Mutex<RecordedSizes>,
}

#[derive(Debug, Default)]
struct RecordedSizes {
    snapshot_bytes: u64,
    checkpoint_bytes: u64,
    rewritten_bytes: u64,
    stored_worker_count: usize,
    /// The peaks of the current and of the previous period.
    peaks: [CheckpointPeak; 2],
    period_end: Instant,
}

#[derive(Clone, Copy, Debug, Default)]
struct CheckpointPeak {
    total_bytes: u64,
    /// The most that one worker has stored. One merge runs at a time, and writes at most this.
    worker_bytes: u64,
}

impl DiskBudget {
    /// Creates the budget of a node with `settings`.
    pub fn new(settings: &Settings) -> Self {
        Self {
            min_free_disk_bytes: settings.min_free_disk_bytes,
            sizes: Mutex::default(),
        }
    }

    /// Records the `worker_bytes` of checkpoints that the node stores for each worker.
    pub fn record_checkpoints(&self, worker_bytes: impl Iterator<Item = u64>) {
        let worker_bytes = Vec::from_iter(worker_bytes.filter(|&byte_count| byte_count > 0));
        let sizes = &mut *self.sizes.lock().unwrap();
        // The checkpoints of a worker that has left do not grow again.
        if worker_bytes.len() < sizes.stored_worker_count {
            sizes.peaks = Default::default();
        }
        sizes.stored_worker_count = worker_bytes.len();
        sizes.checkpoint_bytes = worker_bytes.iter().sum();
        let peak = &mut sizes.peaks[0];
        peak.total_bytes = peak.total_bytes.max(sizes.checkpoint_bytes);
        peak.worker_bytes = (worker_bytes.into_iter()).fold(peak.worker_bytes, u64::max);
    }

    /// Records the further `byte_count` of checkpoints that an erasure is rewriting. They do not raise the
    /// peak, because they do not recur, and the next erasure checks its own space.
    pub fn record_rewritten_checkpoints(&self, byte_count: u64) {
        self.sizes.lock().unwrap().rewritten_bytes = byte_count;
    }

    /// Records the node's share of the next snapshot, and expires the peaks that are old at `now`.
    pub fn record_snapshot(&self, now: Instant, snapshot_bytes: u64) {
        let sizes = &mut *self.sizes.lock().unwrap();
        sizes.snapshot_bytes = snapshot_bytes;
        if now >= sizes.period_end {
            sizes.period_end = now + PEAK_PERIOD;
            sizes.peaks = [CheckpointPeak::default(), sizes.peaks[0]];
        }
    }

    /// Returns [`WriteClass::get_min_reserve`] for the node's settings.
    pub fn get_min_reserve(&self, class: WriteClass) -> u64 {
        class.scale_reserve(self.min_free_disk_bytes)
    }

    /// Returns the free bytes that a write of `class` must leave.
    pub fn get_reserve(&self, class: WriteClass) -> u64 {
        let sizes = self.sizes.lock().unwrap();
        let [current, previous] = sizes.peaks;
        let peak_bytes = current.total_bytes.max(previous.total_bytes);
        let growth_bytes =
            peak_bytes.saturating_sub(sizes.checkpoint_bytes + sizes.rewritten_bytes);
        let merge_bytes = current.worker_bytes.max(previous.worker_bytes);
        [
            (WriteClass::SnapshotPart, growth_bytes),
            (WriteClass::UrgentCopy, sizes.snapshot_bytes),
            // A merge can wait, so it does not stop the classes that free space or protect data.
            (WriteClass::Input, merge_bytes),
        ]
        .into_iter()
        .filter(|&(first_class, _)| class >= first_class)
        .fold(self.get_min_reserve(class), |sum, (_, byte_count)| {
            sum.saturating_add(byte_count)
        })
    }
}

/// What the controller needs to know about a disk in order to place log replicas.
///
/// All sizes are rounded toward less space, so that they change rarely.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUsage {
    /// The free bytes.
    pub available_bytes: u64,
    /// The [reserve](DiskBudget::get_reserve) of [`WriteClass::Input`].
    pub input_reserve_bytes: u64,
    /// That of [`WriteClass::UrgentCopy`].
    pub urgent_copy_reserve_bytes: u64,
    /// The bytes by which each further replica raises both.
    pub snapshot_bytes_per_replica: u64,
    /// The size of each local replica, by partition.
    pub replica_bytes: BTreeMap<usize, u64>,
}

impl DiskUsage {
    /// Describes a disk with `available_bytes` and `budget`.
    pub fn new(
        available_bytes: u64,
        budget: &DiskBudget,
        snapshot_bytes_per_replica: u64,
        replica_bytes: impl Iterator<Item = (usize, u64)>,
    ) -> Self {
        let get_step = |byte_count: u64| 1 << byte_count.max(1).ilog2().saturating_sub(6).max(16);
        let round_up = |byte_count: u64| {
            (byte_count.checked_next_multiple_of(get_step(byte_count))).unwrap_or(u64::MAX)
        };
        Self {
            available_bytes: available_bytes - available_bytes % get_step(available_bytes),
            input_reserve_bytes: round_up(budget.get_reserve(WriteClass::Input)),
            urgent_copy_reserve_bytes: round_up(budget.get_reserve(WriteClass::UrgentCopy)),
            snapshot_bytes_per_replica: round_up(snapshot_bytes_per_replica),
            replica_bytes: replica_bytes
                .map(|(partition, byte_count)| (partition, round_up(byte_count)))
                .collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::WriteClass::*;
    use super::*;

    fn create_budget() -> DiskBudget {
        DiskBudget::new(&Settings {
            min_free_disk_bytes: 4,
            ..Settings::default()
        })
    }

    #[test]
    fn each_class_leaves_the_peak_of_those_before_it() {
        let budget = create_budget();
        budget.record_snapshot(Instant::ZERO, 10_000);
        budget.record_checkpoints([1000, 600].into_iter());
        budget.record_checkpoints([900, 600].into_iter());
        for (class, expected_bytes) in [
            (Checkpoint, 1),
            (CheckpointMerge, 2),
            (SnapshotPart, 102),
            (Overflow, 104),
            (UrgentCopy, 10_103),
            (SortRun, 10_104),
            (Input, 11_104),
            (Copy, 11_105),
            (SpilledBatch, 11_108),
        ] {
            assert_eq!(budget.get_reserve(class), expected_bytes, "{class:?}");
        }
    }

    #[test]
    fn peak_expires_with_time_and_when_a_worker_leaves() {
        let budget = create_budget();
        budget.record_checkpoints([1000, 1000].into_iter());
        for (period_count, expected_bytes) in [(0, 1802), (1, 2)] {
            budget.record_snapshot(Instant::ZERO + PEAK_PERIOD * period_count, 0);
            budget.record_checkpoints([100, 100].into_iter());
            assert_eq!(budget.get_reserve(SnapshotPart), expected_bytes);
        }
        budget.record_checkpoints([0, 50].into_iter());
        assert_eq!(budget.get_reserve(Input), 54);
    }
}
