//! Moves the lasting events of the epochs whose results nobody needs into a few of them.
//!
//! The other epochs keep only their expiring events, so each costs a fraction of the rounds. The
//! lasting events come first, because a message costs several times as much while its author has no
//! community. See `journal/catching-up-in-passes.md`.

use gyre_dataflow::{Epoch, EpochInput, EventFilters, InputBatch, SnapshotRule, Worker};
use gyre_protocol::control::get_window_start;

use super::segments::{MAX_SEGMENT_EPOCHS, SegmentPart, Segmenter};

/// Rewrites one worker's input through the first exact epoch. All workers must start at one epoch.
pub struct Coalescer {
    filters: EventFilters,
    /// The first epoch in the window of the first exact epoch.
    window_start: Epoch,
    last_epoch: Epoch,
    pub segmenter: Segmenter,
    /// Whether an epoch has requested a checkpoint that waits for the end of a segment. Within a
    /// segment, the state includes the events of later epochs.
    is_checkpoint_due: bool,
}

impl Coalescer {
    /// Creates a coalescer after which `last_epoch` is exact, if `rule` allows that.
    pub fn new(rule: &SnapshotRule, last_epoch: Epoch) -> Option<Self> {
        Some(Self {
            filters: rule.filters?,
            window_start: get_window_start(last_epoch, rule.window_epochs),
            last_epoch,
            segmenter: Segmenter::new(last_epoch + 1),
            is_checkpoint_due: false,
        })
    }

    /// Passes the epochs of `segmenter` that are ready to `worker`.
    pub fn forward_inputs(&mut self, worker: &mut Worker) {
        loop {
            // Other workers may shorten every segment to its head, so a checkpoint gets its own.
            let max_epoch_count = if self.is_checkpoint_due {
                1
            } else {
                MAX_SEGMENT_EPOCHS
            };
            let (mut inputs, ends_segment) = match self.segmenter.pop_part(worker, max_epoch_count)
            {
                Some(SegmentPart::Head(input)) => {
                    let ends_segment = self.is_checkpoint_due || input.epoch == self.last_epoch;
                    (vec![input], ends_segment)
                }
                Some(SegmentPart::Tail(inputs)) => (inputs, true),
                None => break,
            };
            move_lasting_events(&mut inputs, self.filters, self.window_start);
            for input in &mut inputs {
                self.is_checkpoint_due |= std::mem::take(&mut input.checkpoint);
            }
            if let Some(last_input) = inputs.last_mut().filter(|_| ends_segment) {
                last_input.checkpoint = std::mem::take(&mut self.is_checkpoint_due);
            }
            inputs.into_iter().for_each(|it| worker.push_input(it));
        }
        while let Some(input) = self.segmenter.pop_later_input() {
            worker.push_input(input);
        }
    }
}

/// Moves the lasting events of `inputs` to the first, and drops the expiring ones before `window_start`.
pub fn move_lasting_events(inputs: &mut [EpochInput], filters: EventFilters, window_start: Epoch) {
    for section in 0..inputs.len() {
        let input = &mut inputs[section];
        let batches = std::mem::take(&mut input.batches);
        if input.epoch >= window_start {
            (input.batches).extend(batches.iter().map(filters.select_expiring_events));
        }
        let payloads =
            (batches.into_iter()).filter_map(|it| (filters.select_lasting_events)(&it.payload));
        (inputs[0].batches).extend(payloads.map(|it| InputBatch::new_deferred(section as u16, it)));
    }
}

#[cfg(test)]
mod tests;
