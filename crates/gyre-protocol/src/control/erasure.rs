//! The pruned deletions of accounts that some file may still hold, and the progress of their erasure.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{ClusterView, MAX_DELTA_BASE_AGE, get_window_start};
use crate::Epoch;

/// The epochs of the first and the last of some deletions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeletionEpochs {
    /// No deletion precedes this epoch.
    pub first: Epoch,
    /// No deletion follows this epoch.
    pub last: Epoch,
}

impl DeletionEpochs {
    /// Describes a deletion in `epoch`.
    pub fn new(epoch: Epoch) -> Self {
        Self {
            first: epoch,
            last: epoch,
        }
    }

    /// Returns the epochs that include all of `ranges`, unless there are none.
    pub fn merge_ranges(ranges: impl IntoIterator<Item = Option<Self>>) -> Option<Self> {
        ranges.into_iter().flatten().reduce(|left, right| Self {
            first: left.first.min(right.first),
            last: left.last.max(right.last),
        })
    }
}

/// Exists while a deletion in the pruned input is not erased.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PendingErasure {
    /// The epochs of those deletions.
    pub deletion_epochs: DeletionEpochs,
    /// When the last attempt has started, or else when the first became due, in Unix milliseconds.
    pub timer_start: Option<u64>,
    /// The unfinished attempt.
    pub attempt: Option<ErasureAttempt>,
    /// Set if only an earlier snapshot in the log still holds the first of the accounts.
    pub retained_snapshot: Option<RetainedSnapshot>,
}

/// A snapshot and an erasure of the files, which the pruner has started. Release 0.4.0 has stored
/// further fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureAttempt {
    /// The first stored epoch at its start. Later prunes do not prolong it.
    pub first_stored_epoch: Epoch,
}

/// The earlier snapshots whose parts lie in retained epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RetainedSnapshot {
    /// Nothing else holds the accounts that were deleted before this epoch.
    pub before_epoch: Epoch,
    /// The epoch of their last part.
    pub last_part_epoch: Epoch,
}

/// A change of the [`PendingErasure`]. A repeated or delayed one is harmless.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErasureCommand {
    /// Reports a scan of pruned input that no snapshot has replaced yet.
    RecordDeletions {
        /// The deletions that it has found.
        epochs: Option<DeletionEpochs>,
        /// The next [`ClusterView::get_first_unscanned_epoch`].
        next_epoch: Epoch,
    },
    /// Sets `timer_start`, unless it is set.
    StartTimer(u64),
    /// Starts an attempt.
    StartAttempt {
        /// The `timer_start` that has expired. With another one, nothing changes.
        timer_start: u64,
        /// The next `timer_start`.
        time: u64,
    },
    /// Raises [`Deployments::full_checkpoint_epoch`](super::Deployments::full_checkpoint_epoch).
    RequestFullCheckpoints(Epoch),
    /// Deletes the summaries before this pruned epoch, which only speed up the check of a snapshot.
    PruneSummaries(Epoch),
    /// Reports that all members and the archive have erased their pruned entries.
    RecordErasure {
        /// The first epoch whose input they have kept.
        first_log_epoch: Epoch,
        /// The erasure covers the deletions before this epoch.
        before_epoch: Epoch,
        /// The last retained epoch with a part of an earlier snapshot.
        part_epoch: Option<Epoch>,
    },
}

/// Returns the epoch before which deletions can be erased once the epochs before `first_stored_epoch`
/// are pruned. Their messages must have left the window, and the summary that is the base of a delta.
pub fn compute_erasure_bound(first_stored_epoch: Epoch, window_epochs: Epoch) -> Epoch {
    get_window_start(first_stored_epoch, window_epochs).saturating_sub(MAX_DELTA_BASE_AGE)
}

impl ClusterView {
    /// Returns the epochs of the pruned deletions that are not erased.
    pub fn get_unerased_epochs(&self) -> Option<DeletionEpochs> {
        Some(self.deployments.erasure?.deletion_epochs)
    }

    /// Returns the first epoch whose deletions may be unrecorded. A snapshot records those that it replaces.
    pub fn get_first_unscanned_epoch(&self) -> Epoch {
        (self.deployments.first_unscanned_epoch).max(self.get_first_log_epoch())
    }

    /// Returns the epoch before which all deletions are erased, unless none before `oldest_epoch` can be left.
    pub fn get_first_unerased_epoch(&self, oldest_epoch: Epoch) -> Option<Epoch> {
        let unscanned_epoch =
            Some(self.get_first_unscanned_epoch()).filter(|&epoch| epoch < oldest_epoch);
        let recorded_epoch = self.get_unerased_epochs().map(|epochs| epochs.first);
        recorded_epoch.into_iter().chain(unscanned_epoch).min()
    }

    /// Returns whether the snapshot `id` is known to replace the input of all epochs before `epoch`.
    ///
    /// A part does not name the epochs of its snapshot, and one that is written later can replace fewer.
    pub fn is_covered_by_snapshot(&self, id: u64, epoch: Epoch) -> bool {
        let other = (self.get_other_computation()).and_then(|other| other.deployment.as_ref());
        let starts = (self.deployments.current.iter().chain(other)).filter_map(|it| it.start);
        (starts.map(|start| start.snapshot))
            .chain(self.input_snapshot)
            .any(|snapshot| snapshot.id == id && snapshot.next_epoch >= epoch)
    }

    /// Returns whether `max_age` will raise the first stored epoch to `epoch`.
    pub fn will_prune_before(&self, epoch: Epoch) -> bool {
        (self.settings.as_ref()).is_some_and(|settings| settings.get_max_age().is_some())
            && self.pins.first().is_none_or(|&pin| pin >= epoch)
    }

    /// Adds the deletions of `epochs` to the pending erasure.
    pub fn record_deletions(&mut self, epochs: Option<DeletionEpochs>) {
        let ranges = [self.get_unerased_epochs(), epochs];
        let erasure = DeletionEpochs::merge_ranges(ranges).map(|deletion_epochs| {
            let former = self.deployments.erasure;
            PendingErasure {
                deletion_epochs,
                ..former.unwrap_or(PendingErasure::new(deletion_epochs))
            }
        });
        self.set_erasure(erasure);
    }

    fn set_erasure(&mut self, erasure: Option<PendingErasure>) {
        if self.deployments.erasure != erasure {
            Arc::make_mut(&mut self.deployments).erasure = erasure;
        }
    }

    /// Applies `command`.
    pub fn apply_erasure_command(&mut self, command: &ErasureCommand) {
        if let ErasureCommand::RequestFullCheckpoints(epoch) = *command
            && epoch > self.deployments.full_checkpoint_epoch
        {
            Arc::make_mut(&mut self.deployments).full_checkpoint_epoch = epoch;
        }
        if let ErasureCommand::PruneSummaries(epoch) = *command
            && self.are_pruned_summaries_optional()
        {
            self.prune_summaries(epoch, self.deployments.job_versions.len());
        }
        if let ErasureCommand::RecordDeletions { epochs, next_epoch } = *command {
            // The earlier ones are recorded already, and may be erased by now.
            let first_epoch = self.get_first_unscanned_epoch();
            self.record_deletions(epochs.and_then(|epochs| {
                let first = epochs.first.max(first_epoch);
                (first <= epochs.last).then_some(DeletionEpochs { first, ..epochs })
            }));
            if next_epoch > first_epoch {
                Arc::make_mut(&mut self.deployments).first_unscanned_epoch = next_epoch;
            }
        }
        let Some(mut erasure) = self.deployments.erasure else {
            return;
        };
        match *command {
            ErasureCommand::RecordDeletions { .. }
            | ErasureCommand::RequestFullCheckpoints(_)
            | ErasureCommand::PruneSummaries(_) => {}
            ErasureCommand::StartTimer(time) => _ = erasure.timer_start.get_or_insert(time),
            ErasureCommand::StartAttempt { timer_start, time } => {
                if erasure.timer_start == Some(timer_start) {
                    erasure.timer_start = Some(time);
                    erasure.attempt = Some(ErasureAttempt {
                        first_stored_epoch: self.get_first_stored_epoch(),
                    });
                }
            }
            ErasureCommand::RecordErasure {
                first_log_epoch,
                before_epoch,
                part_epoch,
            } => {
                self.set_erasure(erasure.find_remainder(first_log_epoch, before_epoch, part_epoch));
                return;
            }
        }
        self.set_erasure(Some(erasure));
    }
}

impl PendingErasure {
    fn new(deletion_epochs: DeletionEpochs) -> Self {
        Self {
            deletion_epochs,
            timer_start: None,
            attempt: None,
            retained_snapshot: None,
        }
    }

    /// Returns what is pending after an [`ErasureCommand::RecordErasure`] with these fields.
    fn find_remainder(
        self,
        first_log_epoch: Epoch,
        before_epoch: Epoch,
        part_epoch: Option<Epoch>,
    ) -> Option<Self> {
        let (mut epochs, mut retained_snapshot) = (self.deletion_epochs, self.retained_snapshot);
        if let Some(snapshot) =
            retained_snapshot.take_if(|snapshot| snapshot.last_part_epoch < first_log_epoch)
        {
            epochs.first = epochs.first.max(snapshot.before_epoch);
        }
        match part_epoch {
            _ if before_epoch <= epochs.first => {}
            None => (epochs.first, retained_snapshot) = (before_epoch, None),
            // The recorded one stays. With `max_age`, a later snapshot is always retained.
            Some(last_part_epoch) => {
                retained_snapshot.get_or_insert(RetainedSnapshot {
                    before_epoch,
                    last_part_epoch,
                });
            }
        }
        if (epochs, retained_snapshot) == (self.deletion_epochs, self.retained_snapshot) {
            // The attempt has left only the recorded snapshot.
            let is_finished = retained_snapshot.is_some_and(|it| it.before_epoch < before_epoch);
            let attempt = self.attempt.filter(|_| !is_finished);
            return Some(Self { attempt, ..self });
        }
        (epochs.first <= epochs.last).then_some(Self {
            retained_snapshot,
            ..Self::new(epochs)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// A deployment with a longer window writes such a snapshot, and a cancellation leaves its parts.
    #[test]
    fn later_snapshot_of_fewer_epochs_does_not_cover_a_deletion() {
        let view = ClusterView {
            input_snapshot: Some(crate::control::InputSnapshot {
                id: 1,
                next_epoch: 100,
                last_part_epoch: 120,
                ..Default::default()
            }),
            ..ClusterView::default()
        };
        let results = [(1, 100), (1, 101), (2, 100)]
            .map(|(id, epoch)| view.is_covered_by_snapshot(id, epoch));
        assert_eq!(results, [true, false, false]);
    }

    #[test]
    fn attempt_of_release_0_4_0_is_read() {
        let fields = BTreeMap::from([
            ("number", 2),
            ("first_stored_epoch", 7),
            ("has_deployed", 1),
        ]);
        let attempt: ErasureAttempt =
            crate::tagged::decode(&crate::tagged::encode(&fields)).unwrap();
        assert_eq!(attempt.first_stored_epoch, 7);
    }
}
