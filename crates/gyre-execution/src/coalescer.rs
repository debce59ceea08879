//! Moves the lasting events of the epochs whose results nobody needs into one of them.
//!
//! The other epochs keep only their expiring events, so each costs a fraction of the rounds. The
//! lasting events come first, because a message costs several times as much while its author has no
//! community. See `journal/catching-up-in-passes.md`.

use gyre_dataflow::{Epoch, EpochInput, EventFilters, InputBatch, SnapshotRule};

/// The most epochs in a **segment**, whose events are applied together. It bounds their memory.
const MAX_SEGMENT_EPOCHS: Epoch = 1 << 14;

/// Rewrites one worker's input through the first exact epoch. All workers must start at one epoch.
pub struct Coalescer {
    filters: EventFilters,
    /// The first epoch in the window of `last_epoch`.
    window_start: Epoch,
    last_epoch: Epoch,
    /// The epochs of the current segment that have been read.
    inputs: Vec<EpochInput>,
}

impl Coalescer {
    /// Creates a coalescer after which `last_epoch` is exact, if `rule` allows that.
    pub fn new(rule: &SnapshotRule, last_epoch: Epoch) -> Option<Self> {
        Some(Self {
            filters: rule.filters?,
            window_start: (last_epoch + 1).saturating_sub(rule.window_epochs),
            last_epoch,
            inputs: Vec::new(),
        })
    }

    /// Returns the last epoch that must be read before the job can receive `epoch`.
    pub fn get_segment_end(&self, epoch: Epoch) -> Epoch {
        epoch + self.last_epoch.saturating_sub(epoch) % MAX_SEGMENT_EPOCHS
    }

    /// Takes the `input` of the next epoch, and returns the epochs that the job can now receive.
    pub fn rewrite_input(&mut self, mut input: EpochInput) -> Vec<EpochInput> {
        let epoch = input.epoch;
        if epoch > self.last_epoch {
            return vec![input];
        }
        let (batches, section) = (std::mem::take(&mut input.batches), self.inputs.len() as u16);
        if epoch >= self.window_start {
            (input.batches).extend(batches.iter().map(self.filters.select_expiring_events));
        }
        self.inputs.push(input);
        let payloads = (batches.into_iter())
            .filter_map(|it| (self.filters.select_lasting_events)(&it.payload));
        (self.inputs[0].batches).extend(payloads.map(|it| InputBatch::new_deferred(section, it)));
        match epoch == self.get_segment_end(epoch) {
            true => std::mem::take(&mut self.inputs),
            false => Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_events_start_their_segment_and_expiring_ones_stay_in_the_window() {
        let last_epoch = MAX_SEGMENT_EPOCHS + 2;
        let mut coalescer = Coalescer {
            filters: EventFilters {
                select_expiring_events: |batch| InputBatch::new(0, batch.event_count, "expiring"),
                select_lasting_events: |payload| Some(payload.clone()),
            },
            window_start: last_epoch - 1,
            last_epoch,
            inputs: Vec::new(),
        };
        let create_batches = |epoch: Epoch| vec![InputBatch::new(epoch, 7, epoch.to_string())];
        let create_lasting = |epochs: std::ops::RangeInclusive<Epoch>| {
            ((0..).zip(epochs))
                .map(|(section, it)| InputBatch::new_deferred(section, it.to_string()))
                .collect()
        };
        let mut next_epoch = 1;
        for epoch in 1..=last_epoch + 1 {
            let input = EpochInput {
                epoch,
                batches: create_batches(epoch),
                checkpoint: epoch == last_epoch,
            };
            for input in coalescer.rewrite_input(input) {
                let expected_batches = match next_epoch {
                    1 => create_lasting(1..=2),
                    3 => create_lasting(3..=last_epoch),
                    _ if next_epoch > last_epoch => create_batches(next_epoch),
                    _ if next_epoch >= last_epoch - 1 => vec![InputBatch::new(0, 7, "expiring")],
                    _ => Vec::new(),
                };
                assert_eq!(coalescer.get_segment_end(next_epoch), epoch);
                assert_eq!(
                    (input.epoch, input.checkpoint, input.batches),
                    (next_epoch, next_epoch == last_epoch, expected_batches)
                );
                next_epoch += 1;
            }
        }
        assert_eq!(next_epoch, last_epoch + 2);
    }
}
