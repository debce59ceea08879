//! Omits from a repair the tables that have expired in the committed checkpoint.
//!
//! Most bytes of a delta expire within a minute or two. A transfer that lags by that much would
//! otherwise gain on the deltas only slowly. See `journal/repair-transfers.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use gyre_protocol::checkpoint::{CheckpointId, RunId, RunInfo, RunKind};

use super::run::{Directory, Expiry, TrimmedRun};

/// The trimmed runs that this node offers, and that exist only on the nodes that copy them.
#[derive(Default)]
pub struct Trimmer {
    /// The checkpoint for which offers are trimmed.
    checkpoint: Option<CheckpointId>,
    /// The checkpoint for which the run that was read last is trimmed.
    read_checkpoint: Option<CheckpointId>,
    runs: BTreeMap<RunId, TrimmedRun>,
}

impl Trimmer {
    /// Returns the last argument of [`Self::trim_runs`].
    pub fn get_checkpoint(&self) -> Option<CheckpointId> {
        self.checkpoint
    }

    /// Trims further offers for `checkpoint`, whose runs have `directories`. The runs of the previous
    /// offers and of the current transfer stay readable.
    pub fn trim_runs(&mut self, checkpoint: CheckpointId, directories: &[Arc<Directory>]) {
        let retained = [self.checkpoint.replace(checkpoint), self.read_checkpoint];
        (self.runs).retain(|id, _| retained.contains(&id.kind.get_trim_checkpoint()));
        let expiry = Expiry::from_iter(directories.iter().map(|run| &run.declared_expiry));
        let runs = (directories.iter()).filter_map(|run| TrimmedRun::new(run, checkpoint, &expiry));
        self.runs.extend(runs.map(|run| (run.info.id, run)));
    }

    /// Replaces the runs of `path` that have expired tables, if it leads through the trim checkpoint.
    pub fn trim_path(&self, path: &mut [RunInfo]) {
        let is_on_path = |&id: &CheckpointId| path.iter().any(|run| run.id.checkpoint == id);
        let Some(kind) = self.checkpoint.filter(is_on_path).map(RunKind::Trimmed) else {
            return;
        };
        for run in path {
            let trimmed = self.runs.get(&RunId { kind, ..run.id });
            *run = (trimmed.filter(|it| it.source == run.id)).map_or(*run, |it| it.info);
        }
    }

    /// Returns the offered run `id`, which another node is reading.
    pub fn find_read_run(&mut self, id: RunId) -> Option<&TrimmedRun> {
        let run = self.runs.get(&id)?;
        self.read_checkpoint = id.kind.get_trim_checkpoint();
        Some(run)
    }
}
