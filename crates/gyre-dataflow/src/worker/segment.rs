//! Lets the workers of the base group agree on the end of a **segment**: consecutive epochs whose
//! input their drivers rewrite together.
//!
//! Each worker knows only the size of its own input, but all must use the same boundaries. So each
//! proposes a length in the segment's first epoch. The proposals travel with the checkpoint flag in
//! round 0, and the shortest one applies.

use super::Worker;
use crate::Epoch;

/// The agreement on the newest segment.
#[derive(Clone, Copy)]
pub(super) struct SegmentAgreement {
    first_epoch: Epoch,
    /// The least number of later epochs that the workers heard from so far have proposed.
    later_epoch_count: u16,
    is_final: bool,
}

impl Worker {
    /// Returns the job's [`Scope::part_bytes`](crate::Scope::part_bytes).
    pub fn get_part_bytes(&self) -> usize {
        self.part_bytes
    }

    /// Proposes a segment of the next input epoch and up to `later_epoch_count` more.
    ///
    /// Every worker of the base group must propose one for that epoch. `later_epoch_count` becomes
    /// part of the worker's batches, so it must be a function of the input.
    pub fn propose_segment(&mut self, later_epoch_count: u16) {
        assert!(
            self.segment.is_none_or(|it| it.is_final),
            "the previous segment has no end yet"
        );
        self.segment = Some(SegmentAgreement {
            first_epoch: self.next_input_epoch(),
            later_epoch_count,
            is_final: false,
        });
    }

    /// Returns the last epoch of the proposed segment, once all proposals have arrived.
    pub fn get_segment_end(&self) -> Option<Epoch> {
        let segment = self.segment.filter(|it| it.is_final)?;
        Some(segment.first_epoch + Epoch::from(segment.later_epoch_count))
    }

    /// Before `epoch`, runs only the operators that have input, and tells none of retired epochs.
    /// The others therefore do not notice [`Self::skip_dormant_epochs`].
    pub fn stay_dormant_until(&mut self, epoch: Epoch) {
        self.first_active_epoch = epoch;
    }

    /// Makes `epoch` the next input. All workers must skip the same epochs.
    ///
    /// # Panics
    ///
    /// Panics if an epoch is unretired, or a skipped one is not [dormant](Self::stay_dormant_until).
    pub fn skip_dormant_epochs(&mut self, epoch: Epoch) {
        assert!(
            self.is_idle() && (self.oldest_epoch..=self.first_active_epoch).contains(&epoch),
            "cannot skip from epoch {} to epoch {epoch}",
            self.oldest_epoch
        );
        self.oldest_epoch = epoch;
    }

    /// Returns whether the worker has retired every epoch of its input.
    pub fn is_idle(&self) -> bool {
        self.next_input_epoch() == self.oldest_epoch
    }

    /// Returns the proposal that the batches of `epoch` carry now, which is 0 if there is none.
    pub(super) fn get_segment_proposal(&self, epoch: Epoch) -> u16 {
        (self
            .segment
            .filter(|it| it.first_epoch == epoch && !it.is_final))
        .map_or(0, |it| it.later_epoch_count)
    }
}

impl SegmentAgreement {
    /// Takes the `later_epoch_count` in another worker's batch of `epoch` into account.
    pub(super) fn merge_proposal(&mut self, epoch: Epoch, later_epoch_count: u16) {
        if epoch == self.first_epoch && !self.is_final {
            self.later_epoch_count = self.later_epoch_count.min(later_epoch_count);
        }
    }

    /// Records the end of a round of `epoch`, in which the worker has heard from all others.
    pub(super) fn finish_round(&mut self, epoch: Epoch) {
        self.is_final |= epoch == self.first_epoch;
    }
}
