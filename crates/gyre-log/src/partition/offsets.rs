//! Detects missing and foreign batches among those that a reader receives.

use super::SavedBatch;
use crate::Epoch;

/// Verifies that each batch of one partition starts at the offset at which the previous one ends.
#[derive(Clone, Copy, Debug)]
pub struct OffsetVerifier {
    next_offset: Option<u64>,
}

impl OffsetVerifier {
    /// Creates a verifier for all batches from the start of `first_epoch` on.
    pub fn new(first_epoch: Epoch) -> Self {
        Self {
            next_offset: (first_epoch == 0).then_some(0),
        }
    }

    /// Accepts the next `batch`.
    ///
    /// # Errors
    ///
    /// Returns a message if `batch` does not directly follow the previous one.
    pub fn verify_batch(&mut self, batch: &SavedBatch) -> Result<(), String> {
        let SavedBatch { epoch, offset, .. } = *batch;
        if let Some(expected_offset) = self.next_offset.filter(|&expected| expected != offset) {
            return Err(format!(
                "the input log is inconsistent: a batch of epoch {epoch} has offset {offset} instead \
                 of {expected_offset}"
            ));
        }
        self.next_offset = Some(offset.saturating_add(batch.event_count.into()));
        Ok(())
    }
}
