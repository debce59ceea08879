//! The first half of an iteration: from the received messages to the changed shares.
//!
//! The work is split into passes over short lists, so that each pass can prefetch what it reads.

use super::changes::{Change, Changes, ListDecoder, VALID_LIST};
use super::masses::MassColumn;
use super::message_writer::MessageWriter;
use super::narrow_array::READ_LENGTH;
use super::share::Damping;
use super::sources::{EpochEdits, Sources};
use crate::state::sort_by_radix;

/// The state that one iteration of one epoch reads and writes.
///
/// What it passes to `writer` does not depend on the slack, which a restore forgets.
pub(super) struct Step<'a, S> {
    pub sources: &'a S,
    pub iteration: u32,
    /// 0 at the last iteration, which passes nothing on.
    pub damping: Damping,
    pub masses: &'a mut MassColumn,
    pub writer: &'a mut MessageWriter,
}

impl<S: Sources> Step<'_, S> {
    /// Applies the epoch's `edits` at the previous masses. It must precede the other methods.
    ///
    /// An added edge gets the previous share, and a removed edge loses it. After that, every edge of
    /// the account's current list needs the same difference.
    #[inline(never)]
    pub fn apply_edits(&mut self, edits: &EpochEdits) {
        let mut masses = Vec::with_capacity(READ_LENGTH);
        for group in edits.sources.chunks(READ_LENGTH) {
            (self.masses.values).read_values(group.iter().map(|edit| edit.index), &mut masses);
            for (edit, &mass) in group.iter().zip(&masses) {
                let function = self.damping.create_function(edit.id, self.iteration);
                let (previous_share, _) = function.evaluate(mass, edit.previous_degree);
                let (share, slack) = function.evaluate(mass, edit.degree);
                self.masses.set_slack(edit.index, slack);
                let (targets, added_count) = edits.get_all_targets(edit);
                (self.writer).push_corrections(targets, added_count, previous_share as i64);
                if edit.degree > 0 {
                    let difference = share.wrapping_sub(previous_share) as i64;
                    self.writer.push_share(edit.index, difference);
                }
            }
        }
    }

    /// Adds the messages of `list` to the masses, at a cost proportional to their number.
    pub fn receive_list(&mut self, list: &[u8], decoder: &mut ListDecoder) {
        let mut exceeding = Vec::new();
        let add_messages =
            |messages: Changes| self.masses.add_within_slack(messages, &mut exceeding);
        decoder
            .decode_lists(&[list], add_messages)
            .expect(VALID_LIST);
        sort_by_radix(&mut exceeding, |message| message.index);
        exceeding.dedup_by(|message, sum| {
            let is_repeated = message.index == sum.index;
            if is_repeated {
                sum.difference = sum.difference.wrapping_add(message.difference);
            }
            is_repeated
        });
        self.apply_sums(&exceeding);
    }

    /// Adds `sums`, each of which must be the last change of its mass in this step.
    #[inline(never)]
    pub fn apply_sums(&mut self, sums: &[Change]) {
        let mut masses = Vec::with_capacity(READ_LENGTH);
        for group in sums.chunks(READ_LENGTH) {
            (group.iter()).for_each(|sum| self.sources.prefetch_source(sum.index));
            (self.masses.values).read_values(group.iter().map(|sum| sum.index), &mut masses);
            for (&sum, &previous_mass) in group.iter().zip(&masses) {
                let (id, degree) = self.sources.get_source(sum.index);
                let function = self.damping.create_function(id, self.iteration);
                self.masses.values.add(sum);
                let (previous_share, _) = function.evaluate(previous_mass, degree);
                let mass = previous_mass.wrapping_add_signed(sum.difference);
                let (share, slack) = function.evaluate(mass, degree);
                self.masses.set_slack(sum.index, slack);
                (self.writer).push_share(sum.index, share.wrapping_sub(previous_share) as i64);
            }
        }
    }

    /// Computes the slack of the next `max_count` accounts that are new or restored.
    ///
    /// In the order of indexes, that is several times cheaper than at each account's first message.
    #[inline(never)]
    pub fn prepare_slack(&mut self, max_count: usize) {
        let start = self.masses.prepared_count;
        let end = (self.masses.values.cells.len()).min(start.saturating_add(max_count));
        for index in start as u32..end as u32 {
            let (id, degree) = self.sources.get_source(index);
            let function = self.damping.create_function(id, self.iteration);
            let (_, slack) = function.evaluate(self.masses.values.get(index), degree);
            self.masses.set_slack(index, slack);
        }
        self.masses.prepared_count = end;
    }
}
