//! When this node heard of the seal of each incomplete epoch.

use std::collections::VecDeque;

use gyre_protocol::{Epoch, Instant};

/// Every metadata replica keeps these, so that a new leader has them too.
#[derive(Default)]
pub(super) struct SealTimes {
    /// The last epoch of each run of seals, in ascending order.
    seals: VecDeque<(Epoch, Instant)>,
}

impl SealTimes {
    /// Records that all epochs up to `epoch` were sealed by `instant`.
    pub fn record_seal(&mut self, epoch: Epoch, instant: Instant) {
        if self.seals.back().is_none_or(|&(last, _)| last < epoch) {
            self.seals.push_back((epoch, instant));
        }
    }

    /// Returns when `epoch` was sealed, unless its summary has overtaken the news.
    pub fn find_instant(&self, epoch: Epoch) -> Option<Instant> {
        let (_, instant) = self.seals.get(self.count_seals_before(epoch))?;
        Some(*instant)
    }

    /// Forgets the epochs before `next_epoch`.
    pub fn discard_announced(&mut self, next_epoch: Epoch) {
        self.seals.drain(..self.count_seals_before(next_epoch));
    }

    fn count_seals_before(&self, epoch: Epoch) -> usize {
        self.seals.partition_point(|&(last, _)| last < epoch)
    }
}
