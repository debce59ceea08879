//! Divides the epochs whose results nobody needs into segments, which fit in memory on every worker.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use gyre_dataflow::{Epoch, EpochInput, Worker};

/// The most epochs in a segment. Their batches are retained until a checkpoint at its end.
pub const MAX_SEGMENT_EPOCHS: usize = 1024;

/// The bytes that a batch counts as in addition to its payload.
const BATCH_OVERHEAD: usize = 64;

fn count_bytes(input: &EpochInput) -> usize {
    (input
        .batches
        .iter()
        .map(|it| it.payload.len() + BATCH_OVERHEAD))
    .sum()
}

/// Consecutive epochs that the dataflow can receive.
pub enum SegmentPart {
    /// The first epoch of a segment, in which the workers [agree](Worker::propose_segment) on its end.
    Head(EpochInput),
    /// Its other epochs, which may be none.
    Tail(Vec<EpochInput>),
}

/// Holds one worker's input until the workers have agreed on its segment.
///
/// A worker proposes to end a segment with the epoch in which its input reaches
/// [`Worker::get_part_bytes`]. That depends only on the log and on the segment's start, so a worker
/// that is restored at the end of a segment repeats the later ones.
pub struct Segmenter {
    /// The first epoch that belongs to no segment.
    end_epoch: Epoch,
    inputs: VecDeque<EpochInput>,
    byte_count: usize,
    /// Whether the last part was a [`SegmentPart::Head`].
    is_tail_due: bool,
}

impl Segmenter {
    pub fn new(end_epoch: Epoch) -> Self {
        Self {
            end_epoch,
            inputs: VecDeque::new(),
            byte_count: 0,
            is_tail_due: false,
        }
    }

    /// Returns the epoch that [`Self::push_input`] takes next, if `worker` has received every part.
    pub fn get_next_epoch(&self, worker: &Worker) -> Epoch {
        worker.next_input_epoch() + self.inputs.len() as Epoch
    }

    /// Returns the epochs from the one without which `worker` cannot continue, through the last that
    /// the same segment may have.
    pub fn get_awaited_epochs(&self, worker: &Worker) -> RangeInclusive<Epoch> {
        let oldest_epoch = worker.oldest_unretired_epoch();
        if !worker.is_idle() || oldest_epoch >= self.end_epoch {
            return oldest_epoch..=oldest_epoch;
        }
        let next_epoch = self.get_next_epoch(worker);
        let end_epoch = self
            .end_epoch
            .min(oldest_epoch + MAX_SEGMENT_EPOCHS as Epoch);
        next_epoch..=next_epoch.max(end_epoch - 1)
    }

    /// Takes the `input` of the next epoch.
    pub fn push_input(&mut self, input: EpochInput) {
        self.byte_count += count_bytes(&input);
        self.inputs.push_back(input);
    }

    /// Returns the next epoch if it follows the last segment.
    pub fn pop_later_input(&mut self) -> Option<EpochInput> {
        let end_epoch = self.end_epoch;
        self.pop_input_if(|epoch| epoch >= end_epoch)
    }

    /// Returns the next epoch as a segment of its own, on which all workers must have agreed otherwise.
    pub fn pop_single_epoch(&mut self) -> Option<EpochInput> {
        let end_epoch = self.end_epoch;
        self.pop_input_if(|epoch| epoch < end_epoch)
    }

    /// Returns the next part if it is known, which `worker` must receive before the next call. A new
    /// segment gets at most `max_epoch_count` epochs.
    pub fn pop_part(&mut self, worker: &mut Worker, max_epoch_count: usize) -> Option<SegmentPart> {
        if self.is_tail_due {
            let last_epoch = worker.get_segment_end()?;
            self.is_tail_due = false;
            let inputs = std::iter::from_fn(|| self.pop_input_if(|epoch| epoch <= last_epoch));
            return Some(SegmentPart::Tail(inputs.collect()));
        }
        let epoch_count = self.count_proposed_epochs(worker.get_part_bytes(), max_epoch_count)?;
        worker.propose_segment((epoch_count - 1) as u16);
        self.is_tail_due = true;
        self.pop_input_if(|_| true).map(SegmentPart::Head)
    }

    /// Returns the length of the next segment, unless there is none or it has not been read.
    fn count_proposed_epochs(&self, max_bytes: usize, max_epoch_count: usize) -> Option<usize> {
        let remaining_count = self.end_epoch.saturating_sub(self.inputs.front()?.epoch);
        let epoch_count = remaining_count.min(max_epoch_count as Epoch) as usize;
        if epoch_count == 0 || self.inputs.len() < epoch_count && self.byte_count < max_bytes {
            return None;
        }
        let mut byte_count = 0;
        let last_index = self.inputs.iter().take(epoch_count).position(|input| {
            byte_count += count_bytes(input);
            byte_count >= max_bytes
        });
        Some(last_index.map_or(epoch_count, |index| index + 1))
    }

    fn pop_input_if(&mut self, predicate: impl Fn(Epoch) -> bool) -> Option<EpochInput> {
        let input = self.inputs.pop_front_if(|it| predicate(it.epoch))?;
        self.byte_count -= count_bytes(&input);
        Some(input)
    }
}
