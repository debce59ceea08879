//! The second half of an iteration: from the changed shares to a message for each of their edges.

use super::change_sums::ChangeSums;
use super::changes::Change;
use super::part_writer::{Messages, Part, PartWriter};
use super::placement::Placement;
use super::plan::Slot;
use super::sources::Sources;
use crate::graph::Vertex;
use crate::state::{Lookahead, PREFETCH_DISTANCE};

/// The number of messages that can be sorted within the second-level cache.
const CACHED_MESSAGE_COUNT: usize = 1 << 15;

/// Messages are summed in an array over all handles if there is one for this many handles, so the
/// array grows only with the worker's own edges. Its sums take less than half the bytes of sorted parts.
const MAX_HANDLES_PER_MESSAGE: usize = 16;

/// Limits that array to 1 GiB, since a separate rank worker has little other memory per edge.
const MAX_DENSE_HANDLE_COUNT: usize = 1 << 29;

/// Collects the output of an iteration, in buffers that it reuses.
#[derive(Debug)]
pub(super) struct MessageWriter {
    /// By the rank index of their source.
    changed_shares: Vec<Change>,
    messages: Messages,
    /// By handle.
    sums: ChangeSums,
    /// Whether the current iteration uses `sums`.
    has_sums: bool,
    parts: PartWriter,
}

impl MessageWriter {
    /// Creates a writer whose parts have about `max_part_length` messages.
    pub fn new(placement: Placement, max_part_length: usize) -> Self {
        Self {
            changed_shares: Vec::new(),
            messages: Messages::default(),
            sums: ChangeSums::default(),
            has_sums: false,
            parts: PartWriter::new(placement, max_part_length),
        }
    }

    /// Frees the memory that only large iterations need.
    pub fn release_memory(&mut self) {
        self.sums = ChangeSums::default();
        self.changed_shares.shrink_to(CACHED_MESSAGE_COUNT);
        self.messages.targets.shrink_to(4 * CACHED_MESSAGE_COUNT);
        (self.messages.differences).shrink_to(4 * CACHED_MESSAGE_COUNT);
        self.parts.shrink_to(4 * CACHED_MESSAGE_COUNT);
    }

    /// Adds `share` to the masses of the first `added_count` of `targets`, and subtracts it from the others.
    #[inline(always)]
    pub fn push_corrections(&mut self, targets: &[Vertex], added_count: usize, share: i64) {
        let (length, messages) = (self.messages.len(), &mut self.messages);
        if let &[target] = targets {
            // The usual case has no branch on `share`, which is 0 about half of the time.
            messages.targets.push(target);
            (messages.differences).push(share.wrapping_mul(2 * added_count as i64 - 1));
            messages.truncate(length + usize::from(share != 0));
        } else if share != 0 {
            messages.targets.extend_from_slice(targets);
            messages.differences.resize(length + added_count, share);
            messages.fill_differences(share.wrapping_neg());
        }
    }

    /// Passes `difference`, unless it is 0, along each edge of the account at `index`.
    #[inline(always)]
    pub fn push_share(&mut self, index: u32, difference: i64) {
        let length = self.changed_shares.len() + usize::from(difference != 0);
        self.changed_shares.push(Change { index, difference });
        self.changed_shares.truncate(length);
    }

    /// Turns the changed shares so far into messages if they are many, which bounds their memory.
    pub fn limit_shares(&mut self, sources: &impl Sources) {
        if self.changed_shares.len() >= self.parts.max_length {
            self.write_shares(sources);
        }
    }

    /// Removes the output, and returns it as messages to the masses of `slot`.
    pub fn take_parts(&mut self, sources: &impl Sources, slot: Slot) -> impl Iterator<Item = Part> {
        self.write_shares(sources);
        if std::mem::take(&mut self.has_sums) {
            let cached_count = CACHED_MESSAGE_COUNT.min(self.parts.max_length);
            self.sums.drain(&mut |sums| {
                (self.messages.targets).extend(sums.iter().map(|sum| Vertex(sum.index)));
                (self.messages.differences).extend(sums.iter().map(|sum| sum.difference));
                if self.messages.len() >= cached_count {
                    self.parts.write_messages(&mut self.messages);
                }
            });
            self.parts.write_messages(&mut self.messages);
        }
        self.parts.take_parts(slot)
    }

    /// Moves the messages, and those of the changed shares, to the sums or to the parts.
    #[inline(never)]
    fn write_shares(&mut self, sources: &impl Sources) {
        let mut changed_shares = std::mem::take(&mut self.changed_shares);
        let (mut shares, max_length) = (&changed_shares[..], self.parts.max_length);
        self.expand_shares(sources, &mut shares, CACHED_MESSAGE_COUNT.min(max_length));
        self.has_sums = self.has_sums || !shares.is_empty() && self.is_dense(sources, shares);
        while !self.messages.targets.is_empty() || !shares.is_empty() {
            if self.has_sums {
                self.expand_shares(sources, &mut shares, CACHED_MESSAGE_COUNT / 8);
                (self.sums).add_changes(
                    bytemuck::cast_slice(&self.messages.targets),
                    &self.messages.differences,
                );
                self.messages.truncate(0);
            } else {
                self.expand_shares(sources, &mut shares, max_length);
                self.parts.write_messages(&mut self.messages);
            }
        }
        changed_shares.clear();
        self.changed_shares = changed_shares;
    }

    /// Turns the first of `shares` into messages, until there are at least `message_count`.
    #[inline(never)]
    fn expand_shares(
        &mut self,
        sources: &impl Sources,
        shares: &mut &[Change],
        message_count: usize,
    ) {
        let mut source_lookahead = Lookahead::with_distance(*shares, 3 * PREFETCH_DISTANCE);
        let mut target_lookahead = Lookahead::new(*shares);
        while self.messages.len() < message_count
            && let Some(share) = shares.split_off_first()
        {
            source_lookahead.advance(|later| sources.prefetch_degree(later.index));
            target_lookahead.advance(|later| sources.prefetch_targets(later.index));
            sources.append_targets(share.index, &mut self.messages.targets);
            self.messages.fill_differences(share.difference);
        }
    }

    /// Returns whether an array should sum the messages so far and those of `remaining_shares`.
    fn is_dense(&self, sources: &impl Sources, remaining_shares: &[Change]) -> bool {
        // The number of handles depends on later epochs, whereas this estimate is deterministic.
        let max_handle = self.messages.targets.iter().max();
        let degrees =
            (remaining_shares.iter()).map(|share| sources.get_source(share.index).1 as usize);
        let message_count = self.messages.len() + degrees.sum::<usize>();
        let max_count = MAX_DENSE_HANDLE_COUNT.min(MAX_HANDLES_PER_MESSAGE * message_count);
        max_handle.is_some_and(|handle| (handle.0 as usize) < max_count)
    }
}
