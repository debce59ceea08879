//! Defers the lasting events of the epochs whose results nobody needs.
//!
//! Such an epoch keeps only its expiring events, so it costs a fraction of the rounds. The job then
//! applies the deferred events of many epochs in one.

use gyre_dataflow::{Epoch, EpochInput, EventFilters, InputBatch, SnapshotRule};

/// The most epochs whose events are applied together, which bounds their memory.
const MAX_COALESCED_EPOCHS: Epoch = 1 << 14;

/// Rewrites one worker's input through the first exact epoch. All workers must start at one epoch.
pub struct Coalescer {
    filters: EventFilters,
    /// The first epoch in the window of `last_epoch`.
    window_start: Epoch,
    last_epoch: Epoch,
    /// The number of epochs in `deferred_batches`, including those without a batch.
    section_count: u16,
    deferred_batches: Vec<InputBatch>,
}

impl Coalescer {
    /// Creates a coalescer after which `last_epoch` is exact, if `rule` allows that.
    pub fn new(rule: &SnapshotRule, last_epoch: Epoch) -> Option<Self> {
        Some(Self {
            filters: rule.filters?,
            window_start: (last_epoch + 1).saturating_sub(rule.window_epochs),
            last_epoch,
            section_count: 0,
            deferred_batches: Vec::new(),
        })
    }

    /// Returns what the job receives instead of `input`, which must be that of the next epoch.
    pub fn rewrite_input(&mut self, mut input: EpochInput) -> EpochInput {
        let Some(remaining_count) = self.last_epoch.checked_sub(input.epoch) else {
            return input;
        };
        for batch in std::mem::take(&mut input.batches) {
            if input.epoch >= self.window_start {
                (input.batches).push((self.filters.select_expiring_events)(&batch));
            }
            let payload = (self.filters.select_lasting_events)(&batch.payload);
            (self.deferred_batches)
                .extend(payload.map(|it| InputBatch::new_deferred(self.section_count, it)));
        }
        self.section_count += 1;
        if remaining_count.is_multiple_of(MAX_COALESCED_EPOCHS) {
            (input.batches).extend(std::mem::take(&mut self.deferred_batches));
            self.section_count = 0;
        }
        input
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_events_arrive_once_in_order_and_expiring_ones_only_in_the_window() {
        let last_epoch = MAX_COALESCED_EPOCHS + 2;
        let mut coalescer = Coalescer {
            filters: EventFilters {
                select_expiring_events: |batch| InputBatch::new(0, batch.event_count, "expiring"),
                select_lasting_events: |payload| Some(payload.clone()),
            },
            window_start: last_epoch - 1,
            last_epoch,
            section_count: 0,
            deferred_batches: Vec::new(),
        };
        let create_deferred = |epochs: std::ops::RangeInclusive<Epoch>| {
            ((0..).zip(epochs))
                .map(|(section, it)| InputBatch::new_deferred(section, it.to_string()))
        };
        for epoch in 1..=last_epoch + 1 {
            let batches = vec![InputBatch::new(epoch, 7, epoch.to_string())];
            let expiring_batch = InputBatch::new(0, 7, "expiring");
            let expected_batches = match last_epoch + 1 - epoch {
                0 => batches.clone(),
                1 => Vec::from_iter(
                    [expiring_batch]
                        .into_iter()
                        .chain(create_deferred(3..=epoch)),
                ),
                2 => vec![expiring_batch],
                _ if epoch == 2 => create_deferred(1..=2).collect(),
                _ => Vec::new(),
            };
            let input = EpochInput {
                epoch,
                batches,
                checkpoint: false,
            };
            let batches = coalescer.rewrite_input(input).batches;
            assert_eq!(batches, expected_batches, "epoch {epoch}");
        }
    }
}
