//! Starts and finishes the merges of one worker's runs.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::sync::Arc;

use gyre_dataflow::Epoch;
use gyre_protocol::checkpoint::{CheckpointId, RunId, RunInfo};

use super::SLICE_LENGTH;
use super::catalog::Catalog;
use super::compaction::Compaction;
use super::directory::RunDirectory;
use super::merge_policy::{RunUsage, choose_merged_runs};
use super::run::{Directory, Expiry, RunError};

/// Merges the runs of the committed checkpoint, one merge at a time.
#[derive(Default)]
pub struct Compactor {
    compaction: Option<Compaction>,
    /// The directories of the runs that have been considered for a merge or a repair.
    directories: BTreeMap<RunId, Arc<Directory>>,
    /// The committed epoch and the number of its runs for which no merge was due.
    idle_inputs: Option<(Epoch, usize)>,
    /// The usable space that the next merge needs, if the last one ran out of it.
    min_merge_bytes: u64,
}

/// The result of [`Compactor::merge_slice`].
pub enum MergeProgress {
    Idle,
    Unfinished,
    Finished(RunInfo),
}

impl Compactor {
    /// Returns whether a merge has started and not finished.
    pub fn is_merging(&self) -> bool {
        self.compaction.is_some()
    }

    /// Removes the output of an unfinished merge.
    pub fn abort_merge(&mut self) {
        self.compaction = None;
    }

    /// Merges a slice if a merge is due. The `pinned` checkpoints keep all of their records.
    pub fn merge_slice(
        &mut self,
        catalog: &Catalog,
        directory: &RunDirectory,
        committed_epoch: Epoch,
        pinned: &[CheckpointId],
    ) -> Result<MergeProgress, RunError> {
        let compaction = match self.compaction.take() {
            Some(compaction) => Some(compaction),
            None => self.start_merge(catalog, directory, committed_epoch, pinned)?,
        };
        let Some(mut compaction) = compaction else {
            return Ok(MergeProgress::Idle);
        };
        match compaction.merge_slice(SLICE_LENGTH) {
            Ok(false) => self.compaction = Some(compaction),
            Ok(true) => {
                self.min_merge_bytes = 0;
                // A download may have added a branch meanwhile.
                if (compaction.output.kind.get_trim_checkpoint())
                    .is_none_or(|checkpoint| catalog.is_common_ancestor(checkpoint, pinned))
                {
                    return Ok(MergeProgress::Finished(compaction.commit()?));
                }
            }
            Err(RunError::Io(error)) if error.kind() == io::ErrorKind::StorageFull => {
                let input_bytes = compaction.input_bytes;
                drop(compaction);
                let usable_bytes = directory.with_merge_reserve().get_usable_bytes()?;
                // The free space does not show a quota.
                if usable_bytes >= input_bytes {
                    return Err(error.into());
                }
                let worker = directory.owner().worker;
                tracing::warn!("a merge of worker {worker} waits for space: {error}");
                let failed_bytes = usable_bytes.max(self.min_merge_bytes).min(input_bytes);
                self.min_merge_bytes = failed_bytes + failed_bytes / 4;
                return Ok(MergeProgress::Idle);
            }
            Err(error) => return Err(error),
        }
        Ok(MergeProgress::Unfinished)
    }

    /// Returns the directory of each run of `path`, which is in `catalog`.
    pub fn read_directories(
        &mut self,
        catalog: &Catalog,
        directory: &RunDirectory,
        path: &[RunInfo],
    ) -> Result<Vec<Arc<Directory>>, RunError> {
        self.directories.retain(|&run, _| catalog.contains(run));
        let read_directory = |run: &RunInfo| {
            Ok(Arc::clone(match self.directories.entry(run.id) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    entry.insert(directory.open_run(run.id)?.directory().clone())
                }
            }))
        };
        path.iter().map(read_directory).collect()
    }

    fn start_merge(
        &mut self,
        catalog: &Catalog,
        directory: &RunDirectory,
        committed_epoch: Epoch,
        pinned: &[CheckpointId],
    ) -> Result<Option<Compaction>, RunError> {
        let inputs = Some((committed_epoch, catalog.count_runs_through(committed_epoch)));
        if self.idle_inputs == inputs {
            return Ok(None);
        }
        let checkpoints = catalog.iterate_checkpoints(committed_epoch);
        for checkpoint in checkpoints.take_while(|id| id.epoch == committed_epoch) {
            let path = catalog.find_path(checkpoint);
            let directories = self.read_directories(catalog, directory, &path)?;
            let directories = directories.iter();
            let expiry = match catalog.is_common_ancestor(checkpoint, pinned) {
                true => Expiry::from_iter(directories.clone().map(|run| &run.declared_expiry)),
                false => Expiry::default(),
            };
            let usages = Vec::from_iter(directories.map(|run| RunUsage::new(run, &expiry)));
            let Some(range) = choose_merged_runs(&usages) else {
                continue;
            };
            // Later runs overwrite earlier ones, so the output is often near the longest input.
            let lengths = usages[range.clone()].iter().map(|usage| usage.live_bytes);
            let input_bytes = path[range.clone()].iter().map(|run| run.byte_count).sum();
            let expected_bytes = lengths.fold(self.min_merge_bytes, u64::max);
            let directory = directory.with_merge_reserve();
            if directory.get_usable_bytes()? <= expected_bytes.min(input_bytes) {
                return Ok(None);
            }
            return match Compaction::new(&directory, &path[range], checkpoint, expiry) {
                // Deltas need less space, so they are not delayed.
                Err(RunError::Io(error)) if error.kind() == io::ErrorKind::StorageFull => Ok(None),
                result => result.map(Some),
            };
        }
        self.idle_inputs = inputs;
        Ok(None)
    }
}
