//! Which runs of a worker a node holds, and what they add up to.

use std::collections::{BTreeMap, BTreeSet};

use gyre_dataflow::Epoch;
use gyre_service::checkpoint::{CheckpointId, RunId, RunInfo};
use gyre_service::control::StoredCheckpoints;

use super::directory::MAX_OPEN_RUNS;

/// Runs count as at least this long when a compaction is chosen, which limits their number.
const MIN_EFFECTIVE_RUN_BYTES: u64 = 64 << 10;

/// A delta is merged with the newer ones once they are this many times as long in total.
const DELTA_MERGE_RATIO: u64 = 23;

/// The deltas are merged once they reach this percentage of the oldest run's length. That bounds
/// the disk space and the restore time, and costs a constant amount per changed byte.
const MAX_DELTA_PERCENT: u64 = 50;

/// That merge includes the oldest run only if the first delta has this percentage of its length.
/// Until then, merging the deltas alone may free enough, because most of their records are short-lived.
const BASE_MERGE_PERCENT: u64 = 30;

/// The fewest runs that a compaction merges.
const MIN_MERGED_RUN_COUNT: usize = 4;

/// The number of runs from which merges are not paced. Merges that keep up leave fewer.
const BACKLOG_RUN_COUNT: usize = 96;

/// A directed acyclic graph with checkpoints as vertices and runs as edges.
///
/// A checkpoint can be restored if a path leads to it from the empty state. Saving a delta adds a
/// vertex, a compaction adds a shortcut, and garbage collection removes the edges that no needed
/// path uses. Each step creates or removes one file, so no manifest has to be kept consistent.
#[derive(Debug, Default)]
pub struct Catalog {
    /// The length of each run.
    runs: BTreeMap<RunId, u64>,
    /// The end of the shortest path to each restorable checkpoint.
    path_ends: BTreeMap<CheckpointId, PathEnd>,
}

#[derive(Clone, Copy, Debug)]
struct PathEnd {
    run_count: usize,
    last_run: RunInfo,
}

impl FromIterator<RunInfo> for Catalog {
    fn from_iter<I: IntoIterator<Item = RunInfo>>(runs: I) -> Self {
        let mut catalog = Self::default();
        (catalog.runs).extend(runs.into_iter().map(|run| (run.id, run.byte_count)));
        catalog.update_paths();
        catalog
    }
}

impl Catalog {
    /// Adds `run`.
    pub fn insert(&mut self, run: RunInfo) {
        self.runs.insert(run.id, run.byte_count);
        self.update_paths();
    }

    /// Removes the runs `ids`.
    pub fn remove_runs(&mut self, ids: &[RunId]) {
        for id in ids {
            self.runs.remove(id);
        }
        self.update_paths();
    }

    /// Removes the run `id`, and returns whether it was present.
    pub fn remove(&mut self, id: RunId) -> bool {
        let was_present = self.runs.remove(&id).is_some();
        self.update_paths();
        was_present
    }

    /// Returns whether the run `id` is present.
    pub fn contains(&self, id: RunId) -> bool {
        self.runs.contains_key(&id)
    }

    /// Returns whether some checkpoint has so many runs that a merge is overdue.
    pub fn has_merge_backlog(&self) -> bool {
        (self.path_ends.values()).any(|end| end.run_count >= BACKLOG_RUN_COUNT)
    }

    /// Returns all runs, oldest first.
    pub fn iterate_runs(&self) -> impl Iterator<Item = RunInfo> {
        self.runs
            .iter()
            .map(|(&id, &byte_count)| RunInfo { id, byte_count })
    }

    /// Returns the restorable checkpoints, oldest first.
    pub fn iterate_checkpoints(&self) -> impl DoubleEndedIterator<Item = CheckpointId> {
        self.path_ends.keys().copied()
    }

    /// Returns the length of all runs.
    pub fn count_bytes(&self) -> u64 {
        self.runs.values().sum()
    }

    /// Describes the checkpoints from `first_epoch` on as those of `worker` in `generation`, or
    /// returns `None` if there are none.
    pub fn build_report(
        &self,
        worker: usize,
        generation: u64,
        first_epoch: Option<Epoch>,
    ) -> Option<StoredCheckpoints> {
        let epochs = self.iterate_checkpoints().map(|id| id.epoch);
        let mut epochs = Vec::from_iter(epochs.filter(|&epoch| Some(epoch) >= first_epoch));
        epochs.dedup();
        (!epochs.is_empty()).then(|| StoredCheckpoints {
            worker,
            generation,
            epochs,
            byte_count: self.count_bytes(),
        })
    }

    /// Returns whether `checkpoint` can be restored. The empty state, `None`, always can.
    pub fn is_restorable(&self, checkpoint: Option<CheckpointId>) -> bool {
        checkpoint.is_none_or(|checkpoint| self.path_ends.contains_key(&checkpoint))
    }

    /// Returns a restorable checkpoint of `epoch`.
    pub fn find_checkpoint(&self, epoch: Epoch) -> Option<CheckpointId> {
        self.iterate_checkpoints()
            .find(|checkpoint| checkpoint.epoch == epoch)
    }

    /// Returns the runs from which `checkpoint` is restored, oldest first. The result is empty if
    /// it cannot be restored.
    pub fn find_path(&self, checkpoint: CheckpointId) -> Vec<RunInfo> {
        let get_last_run = |checkpoint| Some(self.path_ends.get(&checkpoint)?.last_run);
        let mut path: Vec<_> =
            std::iter::successors(get_last_run(checkpoint), |run| get_last_run(run.id.parent?))
                .collect();
        path.reverse();
        path
    }

    /// Returns the end of the path `runs` from the last checkpoint that can be restored.
    pub fn find_missing_runs<'a>(&self, runs: &'a [RunInfo]) -> &'a [RunInfo] {
        let is_stored = |run: &RunInfo| self.is_restorable(Some(run.id.checkpoint));
        &runs[runs
            .iter()
            .rposition(is_stored)
            .map_or(0, |index| index + 1)..]
    }

    /// Returns the runs that are needed neither for `pinned` nor from `committed_epoch` on.
    ///
    /// Runs after `committed_epoch` are kept even if no path leads to them, because the repair of
    /// a corrupt run can reconnect them.
    pub fn find_garbage(
        &self,
        committed_epoch: Epoch,
        pinned: impl IntoIterator<Item = CheckpointId>,
    ) -> Vec<RunId> {
        let current = self
            .iterate_checkpoints()
            .filter(|id| id.epoch == committed_epoch);
        let mut targets: BTreeSet<_> = current.chain(pinned).collect();
        let mut needed = BTreeSet::new();
        for &run in self
            .runs
            .keys()
            .filter(|run| run.checkpoint.epoch > committed_epoch)
        {
            // A run copied from a node with a newer view can start before `committed_epoch`.
            targets.extend(run.parent);
            needed.insert(run);
        }
        // A parent precedes its checkpoint, so the common part of several paths is visited once.
        while let Some(target) = targets.pop_last() {
            if let Some(end) = self.path_ends.get(&target) {
                needed.insert(end.last_run.id);
                targets.extend(end.last_run.id.parent);
            }
        }
        self.runs
            .keys()
            .copied()
            .filter(|run| !needed.contains(run))
            .collect()
    }

    /// Returns consecutive runs that should be merged, oldest first.
    ///
    /// They end at `last_epoch`. Later deltas stay separate, because any of their checkpoints
    /// can be the next to be committed, and other nodes may still have to copy them.
    pub fn choose_compaction(&self, last_epoch: Epoch) -> Option<Vec<RunInfo>> {
        let current = self
            .iterate_checkpoints()
            .filter(|id| id.epoch == last_epoch);
        current
            .map(|checkpoint| self.find_path(checkpoint))
            .find_map(|mut path| {
                let first_index = find_compaction_start(&path)?;
                Some(path.split_off(first_index.max(path.len().saturating_sub(MAX_OPEN_RUNS))))
            })
    }

    fn update_paths(&mut self) {
        self.path_ends.clear();
        for (&id, &byte_count) in &self.runs {
            let run_count = match id.parent.map(|parent| self.path_ends.get(&parent)) {
                None => 1,
                Some(Some(parent)) => parent.run_count + 1,
                Some(None) => continue,
            };
            let end = PathEnd {
                run_count,
                last_run: RunInfo { id, byte_count },
            };
            let best = self.path_ends.entry(id.checkpoint).or_insert(end);
            if run_count < best.run_count {
                *best = end;
            }
        }
    }
}

/// Returns the index of the oldest run of `path` that should be merged with all newer ones.
fn find_compaction_start(path: &[RunInfo]) -> Option<usize> {
    let get_length = |run: &RunInfo| run.byte_count.max(MIN_EFFECTIVE_RUN_BYTES);
    let mut newer_length: u64 = path.iter().map(get_length).sum();
    let candidate_count = (path.len() + 1).saturating_sub(MIN_MERGED_RUN_COUNT);
    for (index, run) in path[..candidate_count].iter().enumerate() {
        let length = get_length(run);
        newer_length -= length;
        if index == 0 && 100 * newer_length >= MAX_DELTA_PERCENT * length {
            let includes_base = 100 * get_length(&path[1]) >= BASE_MERGE_PERCENT * length;
            return Some(usize::from(!includes_base));
        }
        if index > 0 && newer_length >= DELTA_MERGE_RATIO * length {
            return Some(index);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_id(epoch: Epoch) -> CheckpointId {
        CheckpointId { epoch, digest: 0 }
    }

    fn create_run(parent: Option<Epoch>, epoch: Epoch, byte_count: u64) -> RunInfo {
        let id = RunId {
            checkpoint: create_id(epoch),
            parent: parent.map(create_id),
        };
        RunInfo { id, byte_count }
    }

    fn create_catalog(runs: &[RunInfo]) -> Catalog {
        runs.iter().copied().collect()
    }

    #[test]
    fn shortcut_makes_merged_runs_garbage() {
        let runs = [
            create_run(None, 0, 9),
            create_run(Some(0), 1, 9),
            create_run(Some(1), 2, 9),
        ];
        let mut catalog = create_catalog(&runs);
        assert_eq!(catalog.find_garbage(1, []), []);

        let merged = create_run(None, 1, 12);
        catalog.insert(merged);
        assert_eq!(catalog.find_path(create_id(2)), [merged, runs[2]]);
        assert_eq!(catalog.find_garbage(1, []), [runs[0].id, runs[1].id]);
        assert_eq!(catalog.find_garbage(1, [create_id(0)]), [runs[1].id]);
    }

    #[test]
    fn long_path_is_merged_in_bounded_steps() {
        let runs = (0..1000).map(|epoch: Epoch| create_run(epoch.checked_sub(1), epoch, 9));
        let mut catalog = Catalog::from_iter(runs);
        while let Some(runs) = catalog.choose_compaction(999) {
            assert!(runs.len() <= MAX_OPEN_RUNS, "{} runs", runs.len());
            catalog.insert(create_run(runs[0].id.parent.map(|it| it.epoch), 999, 9));
        }
        assert_eq!(catalog.find_path(create_id(999)).len(), 1);
    }

    #[test]
    fn repair_reconnects_later_deltas() {
        let runs = [
            create_run(None, 0, 9),
            create_run(Some(0), 1, 9),
            create_run(Some(1), 2, 9),
        ];
        let mut catalog = create_catalog(&runs);
        catalog.remove(runs[0].id);
        assert_eq!(catalog.iterate_checkpoints().count(), 0);
        assert_eq!(catalog.find_garbage(1, []), [runs[1].id]);

        catalog.insert(create_run(None, 1, 12));
        assert!(catalog.is_restorable(Some(create_id(2))));
    }

    #[test]
    fn delta_does_not_apply_to_another_checkpoint_of_its_parent_epoch() {
        let mut foreign = create_run(Some(0), 1, 9);
        foreign.id.parent = Some(CheckpointId {
            epoch: 0,
            digest: 1,
        });
        let catalog = create_catalog(&[create_run(None, 0, 9), foreign]);
        assert_eq!(catalog.find_checkpoint(1), None);
    }

    /// Returns the bytes that merges write per byte of deltas. The deltas overwrite keys that take
    /// `changing_bytes`, so a merged delta is at most that long.
    fn simulate_compactions(state_bytes: u64, changing_bytes: u64, delta_bytes: u64) -> f64 {
        let mut catalog = create_catalog(&[create_run(None, 0, state_bytes)]);
        let mut rewritten_bytes = 0;
        let delta_count = 3000;
        for epoch in 1..=delta_count {
            catalog.insert(create_run(Some(epoch - 1), epoch, delta_bytes));
            while let Some(runs) = catalog.choose_compaction(epoch) {
                let parent = runs[0].id.parent.map(|parent| parent.epoch);
                let max_length = parent.map_or(state_bytes, |_| changing_bytes);
                let length = runs
                    .iter()
                    .map(|run| run.byte_count)
                    .sum::<u64>()
                    .min(max_length);
                rewritten_bytes += length;
                catalog.insert(create_run(parent, epoch, length));
            }
            for run in catalog.find_garbage(epoch, []) {
                catalog.remove(run);
            }
            assert!(!catalog.has_merge_backlog());
            let stored_bytes: u64 = catalog.iterate_runs().map(|run| run.byte_count).sum();
            assert!(stored_bytes <= state_bytes * 15 / 10 + 3 * delta_bytes);
        }
        rewritten_bytes as f64 / (delta_count * delta_bytes) as f64
    }

    #[test]
    fn compaction_bounds_run_count_space_and_rewritten_bytes() {
        for (state_bytes, delta_bytes) in [(150 << 20, 6 << 20), (7500 << 20, 6 << 20), (99, 99)] {
            let amplification = simulate_compactions(state_bytes, state_bytes, delta_bytes);
            assert!(amplification <= 5.0, "{state_bytes} bytes: {amplification}");
        }
    }

    #[test]
    fn short_lived_records_do_not_cause_rewrites_of_the_whole_state() {
        let amplification = simulate_compactions(1000 << 20, 150 << 20, 9 << 20);
        assert!(amplification <= 1.0, "{amplification}");
    }
}
