//! The first half of an iteration: from the received messages to the changed shares.
//!
//! The work is split into passes over short lists, so that each pass can prefetch what it reads.

use super::changes::{Change, Changes, ListDecoder, VALID_LIST};
use super::masses::MassColumn;
use super::message_writer::MessageWriter;
use super::narrow_array::READ_LENGTH;
use super::share::{Damping, ShareBatch};
use super::sources::{EpochEdits, Sources};
use crate::state::sort_with_buffer;

const RETAINED_MESSAGE_COUNT: usize = 1 << 13;

/// The working memory that all steps of a worker share.
#[derive(Default)]
pub(super) struct StepBuffers {
    batch: ShareBatch,
    decoder: ListDecoder,
    /// The messages that exceed the slack, and the buffer for their sort.
    exceeding: [Vec<Change>; 2],
}

impl StepBuffers {
    /// Frees the memory that only large iterations need.
    pub fn release_memory(&mut self) {
        for buffer in &mut self.exceeding {
            buffer.clear();
            buffer.shrink_to(RETAINED_MESSAGE_COUNT);
        }
    }
}

/// The state that one iteration of one epoch reads and writes.
///
/// What it passes to `writer` does not depend on the slack, which a restore forgets.
pub(super) struct Step<'a, S> {
    pub sources: &'a S,
    pub iteration: u32,
    /// 0 at the last iteration, which passes nothing on.
    pub damping: Damping,
    pub masses: &'a mut MassColumn,
    pub buffers: &'a mut StepBuffers,
    pub writer: &'a mut MessageWriter,
}

impl<S: Sources> Step<'_, S> {
    /// Applies the epoch's `edits` at the previous masses. It must precede the other methods.
    ///
    /// An added edge gets the previous share, and a removed edge loses it. After that, every edge of
    /// the account's current list needs the same difference.
    #[inline(never)]
    pub fn apply_edits(&mut self, edits: &EpochEdits) {
        let batch = &mut self.buffers.batch;
        for (group, later_edits) in split_groups(&edits.sources) {
            (later_edits.iter()).for_each(|edit| self.masses.values.prefetch(edit.index));
            for (position, edit) in (0..READ_LENGTH).zip(group) {
                batch.ids[position] = edit.id;
                batch.degrees[0][position] = edit.previous_degree;
                batch.degrees[1][position] = edit.degree;
            }
            (self.masses.values)
                .read_values(group.iter().map(|edit| edit.index), &mut batch.masses[0]);
            batch.masses[1] = batch.masses[0];
            batch.evaluate(group.len(), self.damping, self.iteration);
            for (position, edit) in (0..READ_LENGTH).zip(group) {
                self.masses.set_slack(edit.index, batch.get_slack(position));
                let (targets, added_count) = edits.get_all_targets(edit);
                (self.writer).push_corrections(
                    targets,
                    added_count,
                    batch.shares[0][position] as i64,
                );
                if edit.degree > 0 {
                    (self.writer).push_share(edit.index, batch.get_difference(position));
                }
            }
        }
    }

    /// Adds the messages of `list` to the masses, at a cost proportional to their number.
    pub fn receive_list(&mut self, list: &[u8]) {
        let mut exceeding = std::mem::take(&mut self.buffers.exceeding[0]);
        exceeding.clear();
        let add_messages =
            |messages: Changes| self.masses.add_within_slack(messages, &mut exceeding);
        (self.buffers.decoder)
            .decode_lists(&[list], add_messages)
            .expect(VALID_LIST);
        sort_with_buffer(&mut exceeding, &mut self.buffers.exceeding[1], |message| {
            message.index
        });
        exceeding.dedup_by(|message, sum| {
            let is_repeated = message.index == sum.index;
            if is_repeated {
                sum.difference = sum.difference.wrapping_add(message.difference);
            }
            is_repeated
        });
        self.apply_sums(&exceeding);
        self.buffers.exceeding[0] = exceeding;
    }

    /// Adds `sums`, each of which must be the last change of its mass in this step.
    #[inline(never)]
    pub fn apply_sums(&mut self, sums: &[Change]) {
        for (group, later_sums) in split_groups(sums) {
            for sum in later_sums {
                self.sources.prefetch_source(sum.index);
                self.masses.values.prefetch(sum.index);
            }
            self.evaluate_changes(group.iter().copied());
            for (position, &sum) in (0..READ_LENGTH).zip(group) {
                self.masses.values.add(sum);
                self.masses
                    .set_slack(sum.index, self.buffers.batch.get_slack(position));
                (self.writer).push_share(sum.index, self.buffers.batch.get_difference(position));
            }
        }
    }

    /// Fills the batch with the effects of up to [`READ_LENGTH`] `changes`, which it does not apply.
    #[inline(always)]
    fn evaluate_changes(&mut self, changes: impl ExactSizeIterator<Item = Change> + Clone) {
        let (batch, length) = (&mut self.buffers.batch, changes.len());
        (self.masses.values).read_values(
            changes.clone().map(|change| change.index),
            &mut batch.masses[0],
        );
        for (position, change) in (0..READ_LENGTH).zip(changes) {
            let (id, degree) = self.sources.get_source(change.index);
            batch.ids[position] = id;
            (batch.degrees[0][position], batch.degrees[1][position]) = (degree, degree);
            batch.masses[1][position] =
                batch.masses[0][position].wrapping_add_signed(change.difference);
        }
        batch.evaluate(length, self.damping, self.iteration);
    }

    /// Computes the slack of the next `max_count` accounts that are new or restored.
    ///
    /// In the order of indexes, that is several times cheaper than at each account's first message.
    #[inline(never)]
    pub fn prepare_slack(&mut self, max_count: usize) {
        let start = self.masses.prepared_count;
        let end = (self.masses.values.cells.len()).min(start.saturating_add(max_count));
        for start in (start..end).step_by(READ_LENGTH) {
            let indexes = start as u32..end.min(start + READ_LENGTH) as u32;
            self.evaluate_changes(indexes.clone().map(|index| Change {
                index,
                difference: 0,
            }));
            for (position, index) in (0..READ_LENGTH).zip(indexes) {
                self.masses
                    .set_slack(index, self.buffers.batch.get_slack(position));
            }
        }
        self.masses.prepared_count = end;
    }
}

/// Returns groups of [`READ_LENGTH`] `elements`, each with the next one to prefetch. The first is empty.
fn split_groups<T>(elements: &[T]) -> impl Iterator<Item = (&[T], &[T])> {
    let (groups, empty) = (elements.chunks(READ_LENGTH), std::iter::once(&[][..]));
    (empty.clone().chain(groups.clone())).zip(groups.chain(empty))
}
