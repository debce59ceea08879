//! Decides which sent batches an instance keeps.
//!
//! Normally that is every batch after the committed checkpoint. A bulk load can send more than the
//! disk holds, and cannot be checkpointed before it ends. The instance then gives up confined
//! recovery instead of the load: it discards the batches that its neighbors have consumed, and if a
//! subscriber asks for one after all, it regenerates them by restarting from the checkpoint. Its
//! own subscriptions spread that restart to the other instances that have discarded batches.

use std::collections::BTreeMap;
use std::io;

use gyre_dataflow::Epoch;
use gyre_service::execution::RoundPosition;

use super::batch_log::BatchLog;

/// The `last_epoch` of a discard that never ends.
const TRANSIENT_LAST_EPOCH: Epoch = Epoch::MAX - 1;

/// The part of the batches after the committed checkpoint that is not retained.
#[derive(Default)]
struct Discard {
    /// The last batch that is gone, by receiver. Each link numbers its own batches, so the positions of
    /// different receivers are not comparable.
    last_positions: BTreeMap<usize, RoundPosition>,
    /// The rest of this epoch is discarded too, because it is useless without its start. Later
    /// epochs are retained, so that committing a checkpoint restores confined recovery.
    last_epoch: Epoch,
}

/// The retained batches of one instance.
pub struct Retention {
    pub log: BatchLog,
    /// Fewer bytes stay in memory when the disk is short.
    min_discarded_bytes: u64,
    /// The batches before this position are covered by the committed checkpoint.
    released_end: RoundPosition,
    discard: Option<Discard>,
}

impl Retention {
    /// Retains batches in `log`, and never discards fewer than `min_discarded_bytes`.
    pub fn new(log: BatchLog, min_discarded_bytes: u64) -> Self {
        Self {
            log,
            min_discarded_bytes,
            released_end: RoundPosition::start_of(0),
            discard: None,
        }
    }

    /// Keeps batches in `log` only until they are consumed, for workers that are never restored.
    pub fn new_transient(log: BatchLog) -> Self {
        let discard = Discard {
            last_epoch: TRANSIENT_LAST_EPOCH,
            ..Discard::default()
        };
        Self {
            discard: Some(discard),
            ..Self::new(log, u64::MAX)
        }
    }

    /// Returns whether no restart can regenerate a discarded batch.
    pub fn is_transient(&self) -> bool {
        (self.discard.as_ref()).is_some_and(|it| it.last_epoch == TRANSIENT_LAST_EPOCH)
    }

    /// Returns whether every batch after the committed checkpoint is retained.
    pub fn is_complete(&self) -> bool {
        self.discard.is_none()
    }

    /// Returns whether the batch for `receiver` at `position` is after the committed checkpoint, but
    /// was discarded.
    pub fn has_discarded(&self, receiver: usize, position: RoundPosition) -> bool {
        (self.discard.as_ref())
            .and_then(|discard| discard.last_positions.get(&receiver))
            .is_some_and(|&last| (self.released_end..=last).contains(&position))
    }

    /// Removes the batches up to and including `epoch`, which is a committed checkpoint.
    pub fn release_through(&mut self, epoch: Epoch) -> io::Result<()> {
        self.released_end = RoundPosition::start_of(epoch + 1);
        self.discard.take_if(|discard| discard.last_epoch <= epoch);
        self.log.remove_before(|_| self.released_end).map(drop)
    }

    /// Spills batches, or discards them if the disk is short or `is_disk_needed` for a checkpoint.
    ///
    /// `epoch` is the instance's oldest. Each receiver's batches from `get_first_needed` on are kept.
    pub fn reclaim_space(
        &mut self,
        epoch: Epoch,
        get_first_needed: impl Fn(usize) -> RoundPosition,
        is_disk_needed: bool,
    ) -> io::Result<()> {
        let is_disk_short = !self.log.spill_excess()? || is_disk_needed;
        if is_disk_short
            && self.log.resident_byte_count() + self.log.count_spilled_bytes()
                >= self.min_discarded_bytes
        {
            if self.is_complete() {
                tracing::warn!(
                    "discarding retained batches for lack of disk space; a failure before epoch \
                     {epoch} is checkpointed will restart this worker too",
                );
            }
            self.discard.get_or_insert_default().last_epoch = epoch;
        }
        if let Some(discard) = &mut self.discard {
            let limit = RoundPosition::start_of(discard.last_epoch + 1);
            let get_end = |receiver| get_first_needed(receiver).min(limit);
            (discard.last_positions).extend(self.log.remove_before(get_end)?);
        }
        Ok(())
    }
}
