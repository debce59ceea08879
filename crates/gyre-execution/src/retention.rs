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

/// Which of the batches after the committed checkpoint are discarded once they are consumed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum DiscardPolicy {
    Never,
    /// Those up to the end of this epoch, whose rest is useless without its start. Later epochs are
    /// retained, so that committing a checkpoint restores confined recovery.
    Through(Epoch),
    /// The worker is never restored.
    Always,
}

/// The retained batches of one instance.
pub struct BatchRetention {
    pub log: BatchLog,
    /// Fewer bytes stay in memory when the disk is short.
    min_discarded_bytes: u64,
    /// The batches before this position are covered by the committed checkpoint.
    released_end: RoundPosition,
    discard_policy: DiscardPolicy,
    /// The last batch that was discarded, by receiver. Each link numbers its own batches, so the
    /// positions of different receivers are not comparable.
    last_discarded_positions: BTreeMap<usize, RoundPosition>,
}

impl BatchRetention {
    /// Retains batches in `log`, and never discards fewer than `min_discarded_bytes`.
    pub fn new(log: BatchLog, min_discarded_bytes: u64) -> Self {
        Self {
            log,
            min_discarded_bytes,
            released_end: RoundPosition::start_of(0),
            discard_policy: DiscardPolicy::Never,
            last_discarded_positions: BTreeMap::new(),
        }
    }

    /// Keeps batches in `log` only until they are consumed, for workers that are never restored.
    pub fn new_transient(log: BatchLog) -> Self {
        Self {
            discard_policy: DiscardPolicy::Always,
            ..Self::new(log, u64::MAX)
        }
    }

    /// Returns whether no restart can regenerate a discarded batch.
    pub fn is_transient(&self) -> bool {
        self.discard_policy == DiscardPolicy::Always
    }

    /// Returns whether every batch after the committed checkpoint is retained.
    pub fn is_complete(&self) -> bool {
        self.discard_policy == DiscardPolicy::Never
    }

    /// Returns whether the batch for `receiver` at `position` is after the committed checkpoint, but
    /// was discarded.
    pub fn has_discarded(&self, receiver: usize, position: RoundPosition) -> bool {
        (self.last_discarded_positions.get(&receiver))
            .is_some_and(|&last| (self.released_end..=last).contains(&position))
    }

    /// Removes the batches up to and including `epoch`, which is a committed checkpoint.
    pub fn release_through(&mut self, epoch: Epoch) -> io::Result<()> {
        self.released_end = RoundPosition::start_of(epoch + 1);
        if matches!(self.discard_policy, DiscardPolicy::Through(last_epoch) if last_epoch <= epoch)
        {
            self.discard_policy = DiscardPolicy::Never;
            self.last_discarded_positions.clear();
        }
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
            && !self.is_transient()
            && self.log.resident_byte_count() + self.log.count_spilled_bytes()
                >= self.min_discarded_bytes
        {
            if self.is_complete() {
                tracing::warn!(
                    "discarding retained batches for lack of disk space; a failure before epoch \
                     {epoch} is checkpointed will restart this worker too",
                );
            }
            self.discard_policy = DiscardPolicy::Through(epoch);
        }
        let limit = RoundPosition::start_of(match self.discard_policy {
            DiscardPolicy::Never => return Ok(()),
            DiscardPolicy::Through(last_epoch) => last_epoch + 1,
            DiscardPolicy::Always => Epoch::MAX,
        });
        let get_end = |receiver| get_first_needed(receiver).min(limit);
        (self.last_discarded_positions).extend(self.log.remove_before(get_end)?);
        Ok(())
    }
}
