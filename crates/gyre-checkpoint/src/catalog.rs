//! Which runs of a worker a node holds, and what they add up to.

use std::collections::{BTreeMap, BTreeSet};

use gyre_dataflow::Epoch;
use gyre_protocol::checkpoint::{CheckpointId, RunId, RunInfo, RunKind};
use gyre_protocol::control::StoredCheckpoints;

use super::merge_policy::get_run_limit;

/// The number of runs beyond the limit from which merges are not paced.
const BACKLOG_RUN_COUNT: usize = 64;

/// A directed acyclic graph with checkpoints as vertices and runs as edges.
///
/// A checkpoint can be restored if a path leads to it from the empty state, and the runs lack none
/// of its records. Saving a delta adds a
/// vertex, a compaction adds a shortcut, and garbage collection removes the edges that no needed
/// path uses. Each step creates or removes one file, so no manifest has to be kept consistent.
#[derive(Debug, Default)]
pub struct Catalog {
    /// The length of each run.
    runs: BTreeMap<RunId, u64>,
    /// The end of the shortest path to each checkpoint that has a path.
    path_ends: BTreeMap<CheckpointId, PathEnd>,
    byte_count: u64,
    version: u64,
}

#[derive(Clone, Copy, Debug)]
struct PathEnd {
    run_count: usize,
    byte_count: u64,
    last_run: RunInfo,
    /// The epoch of the newest checkpoint for which a run of the path was trimmed.
    trim_epoch: Epoch,
}

impl PathEnd {
    /// Returns whether any delta may follow.
    fn is_extensible(&self) -> bool {
        self.trim_epoch <= self.last_run.id.checkpoint.epoch
    }

    fn is_restorable(&self) -> bool {
        self.is_extensible() && self.last_run.id.kind == RunKind::Complete
    }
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

    /// Returns a number that changes with the runs.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Returns the number of runs that end at or before `epoch`.
    pub fn count_runs_through(&self, epoch: Epoch) -> usize {
        let later_runs = (self.runs.keys().rev()).take_while(|run| run.checkpoint.epoch > epoch);
        self.runs.len() - later_runs.count()
    }

    /// Returns whether so many runs precede `committed_epoch` that a merge is overdue.
    pub fn has_merge_backlog(&self, committed_epoch: Epoch) -> bool {
        self.count_runs_through(committed_epoch)
            >= get_run_limit(self.byte_count) + BACKLOG_RUN_COUNT
    }

    /// Returns all runs, oldest first.
    pub fn iterate_runs(&self) -> impl Iterator<Item = RunInfo> {
        self.runs
            .iter()
            .map(|(&id, &byte_count)| RunInfo { id, byte_count })
    }

    /// Returns the restorable checkpoints from `first_epoch` on, oldest first.
    pub fn iterate_checkpoints(&self, first_epoch: Epoch) -> impl Iterator<Item = CheckpointId> {
        let start = CheckpointId {
            epoch: first_epoch,
            digest: 0,
        };
        (self.path_ends.range(start..)).filter_map(|(&id, end)| end.is_restorable().then_some(id))
    }

    /// Returns the newest checkpoint that has a path, restorable or not.
    pub fn get_newest_checkpoint(&self) -> Option<CheckpointId> {
        self.path_ends.keys().next_back().copied()
    }

    /// Returns the length of all runs.
    pub fn count_bytes(&self) -> u64 {
        self.byte_count
    }

    /// Describes the checkpoints from `first_epoch` on as those of `worker` in `generation`, or
    /// returns `None` if there are none.
    pub fn build_report(
        &self,
        worker: usize,
        generation: u64,
        first_epoch: Option<Epoch>,
    ) -> Option<StoredCheckpoints> {
        let checkpoints = self.iterate_checkpoints(first_epoch.unwrap_or(0));
        let mut epochs = Vec::from_iter(checkpoints.map(|id| id.epoch));
        epochs.dedup();
        let newest_run = self
            .path_ends
            .values()
            .next_back()
            .map(|end| end.last_run.id);
        (!epochs.is_empty()).then(|| StoredCheckpoints {
            worker,
            generation,
            epochs,
            byte_count: self.count_bytes(),
            incomplete_epoch: (newest_run.filter(|run| run.kind == RunKind::Incomplete))
                .map(|run| run.checkpoint.epoch),
        })
    }

    /// Returns whether a delta may follow `checkpoint`. One may always follow the empty state, `None`.
    pub fn is_extensible(&self, checkpoint: Option<CheckpointId>) -> bool {
        checkpoint.is_none_or(|id| self.path_ends.get(&id).is_some_and(PathEnd::is_extensible))
    }

    /// Returns a restorable checkpoint of `epoch`.
    pub fn find_checkpoint(&self, epoch: Epoch) -> Option<CheckpointId> {
        (self.iterate_checkpoints(epoch).next()).filter(|checkpoint| checkpoint.epoch == epoch)
    }

    /// Returns whether runs may be trimmed for `checkpoint`, because every other run and each of
    /// `pinned` descends from it.
    pub fn is_common_ancestor(&self, checkpoint: CheckpointId, pinned: &[CheckpointId]) -> bool {
        let mut descendants = BTreeSet::from([checkpoint]);
        let mut later_runs =
            (self.runs.keys()).filter(|run| run.checkpoint.epoch > checkpoint.epoch);
        self.find_path(checkpoint).len() == self.count_runs_through(checkpoint.epoch).max(1)
            && later_runs.all(|run| {
                descendants.insert(run.checkpoint);
                run.parent
                    .is_some_and(|parent| descendants.contains(&parent))
            })
            && pinned.iter().all(|id| descendants.contains(id))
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

    /// Returns the end of the path `runs` that the catalog cannot replace by its own runs.
    pub fn find_missing_runs<'a>(&self, runs: &'a [RunInfo]) -> &'a [RunInfo] {
        let is_stored = |run: &RunInfo| self.is_extensible(Some(run.id.checkpoint));
        let runs = &runs[(runs.iter().rposition(is_stored)).map_or(0, |index| index + 1)..];
        // An interrupted transfer can end between a trimmed run and the checkpoint that it is for.
        // The source may since have trimmed that run for a later one.
        let checkpoints = BTreeSet::from_iter(runs.iter().map(|run| run.id.checkpoint));
        let has_substitute = |run: &&RunInfo| {
            let first_id = RunId {
                kind: RunKind::Complete,
                origin_epoch: 0,
                ..run.id
            };
            let mut ids = (self.runs.range(first_id..).map(|(&id, _)| id))
                .take_while(|id| (id.checkpoint, id.parent) == (run.id.checkpoint, run.id.parent));
            ids.any(|id| {
                id == run.id
                    || (id.kind.get_trim_checkpoint()).is_some_and(|it| checkpoints.contains(&it))
            })
        };
        &runs[runs.iter().take_while(has_substitute).count()..]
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
        let current = (self.iterate_checkpoints(committed_epoch))
            .take_while(|id| id.epoch == committed_epoch);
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

    fn update_paths(&mut self) {
        self.version += 1;
        self.byte_count = self.runs.values().sum();
        self.path_ends.clear();
        for (&id, &byte_count) in &self.runs {
            let mut end = PathEnd {
                run_count: 1,
                byte_count,
                last_run: RunInfo { id, byte_count },
                trim_epoch: (id.kind.get_trim_checkpoint())
                    .map_or(0, |checkpoint| checkpoint.epoch),
            };
            if let Some(parent) = id.parent {
                let Some(parent) = self.path_ends.get(&parent) else {
                    continue;
                };
                end.run_count += parent.run_count;
                end.byte_count += parent.byte_count;
                end.trim_epoch = end.trim_epoch.max(parent.trim_epoch);
            }
            let best = self.path_ends.entry(id.checkpoint).or_insert(end);
            if (end.run_count, end.byte_count) < (best.run_count, best.byte_count) {
                *best = end;
            }
        }
    }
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
            kind: RunKind::Complete,
            origin_epoch: 0,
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
    fn repair_reconnects_later_deltas() {
        let runs = [
            create_run(None, 0, 9),
            create_run(Some(0), 1, 9),
            create_run(Some(1), 2, 9),
        ];
        let mut catalog = create_catalog(&runs);
        catalog.remove(runs[0].id);
        assert_eq!(catalog.iterate_checkpoints(0).count(), 0);
        assert_eq!(catalog.find_garbage(1, []), [runs[1].id]);

        catalog.insert(create_run(None, 1, 12));
        assert!(catalog.is_extensible(Some(create_id(2))));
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

    #[test]
    fn incomplete_and_trimmed_runs_hide_the_checkpoints_that_lack_records() {
        let mut runs =
            Vec::from_iter((0..5).map(|epoch: Epoch| create_run(epoch.checked_sub(1), epoch, 9)));
        runs[1].id.kind = RunKind::Trimmed(create_id(3));
        runs[4].id.kind = RunKind::Incomplete;
        let catalog = create_catalog(&runs);
        assert!(catalog.iterate_checkpoints(0).eq([0, 3].map(create_id)));
        let are_extensible = [1, 2, 4].map(|epoch| catalog.is_extensible(Some(create_id(epoch))));
        assert_eq!(are_extensible, [false, false, true]);

        let partial_copy = create_catalog(&runs[..3]);
        assert_eq!(partial_copy.find_missing_runs(&runs), &runs[3..]);
        runs[1].id.kind = RunKind::Complete;
        assert_eq!(partial_copy.find_missing_runs(&runs), &runs[3..]);
        // The trimmed run is of no use to an earlier checkpoint, or to another one of the same epoch.
        assert_eq!(partial_copy.find_missing_runs(&runs[..3]), &runs[1..3]);
        runs[3].id.checkpoint.digest = 1;
        runs[4].id.parent = Some(runs[3].id.checkpoint);
        assert_eq!(partial_copy.find_missing_runs(&runs), &runs[1..]);
    }

    #[test]
    fn branch_or_earlier_pin_prevents_trimming() {
        let runs = (0..4).map(|epoch: Epoch| create_run(epoch.checked_sub(1), epoch, 9));
        let mut catalog = Catalog::from_iter(runs);
        assert!(catalog.is_common_ancestor(create_id(2), &[create_id(3)]));
        assert!(!catalog.is_common_ancestor(create_id(2), &[create_id(1)]));
        catalog.insert(create_run(Some(1), 5, 9));
        assert!(!catalog.is_common_ancestor(create_id(2), &[]));
        assert!(catalog.is_common_ancestor(create_id(1), &[]));
    }
}
