//! The second half of an iteration: from the changed shares to a message for each of their edges.
//!
//! Messages to the same account are summed, and each worker's are encoded in the order of its indexes.

use super::change_sums::ChangeSums;
use super::changes::{Change, ChangeEncoder};
use super::messages::MessageBatch;
use super::placement::Placement;
use super::plan::Slot;
use super::sources::Sources;
use crate::graph::Vertex;
use crate::state::{Lookahead, PREFETCH_DISTANCE, sort_with_buffer};

/// The number of messages that can be sorted within the second-level cache.
const CACHED_MESSAGE_COUNT: usize = 1 << 15;

/// Messages are summed in an array over all handles if there is one for this many handles. The array is
/// then no larger than the messages, so it grows only with the worker's own edges.
const MAX_HANDLES_PER_MESSAGE: usize = 4;

/// Limits that array to 512 MiB, since a separate rank worker has little other memory per edge.
const MAX_DENSE_HANDLE_COUNT: usize = 1 << 28;

/// The batches that one round sends.
pub(super) type Part = Vec<MessageBatch>;

#[derive(Clone, Copy, Debug)]
struct Message {
    target: Vertex,
    /// The position in [`MessageWriter::differences`].
    position: u32,
}

/// Collects the output of an iteration, in buffers that it reuses.
#[derive(Debug)]
pub(super) struct MessageWriter {
    /// By the rank index of their source.
    changed_shares: Vec<Change>,
    messages: Vec<Message>,
    differences: Vec<i64>,
    sort_buffer: Vec<Message>,
    /// By handle.
    sums: ChangeSums<true>,
    parts: PartWriter,
}

impl MessageWriter {
    /// Creates a writer whose parts have about `max_part_length` messages.
    pub fn new(placement: Placement, max_part_length: usize) -> Self {
        Self {
            changed_shares: Vec::new(),
            messages: Vec::new(),
            differences: Vec::new(),
            sort_buffer: Vec::new(),
            sums: ChangeSums::default(),
            parts: PartWriter {
                placement,
                max_length: max_part_length,
                slot: 0,
                encoders: vec![ChangeEncoder::default(); placement.width()],
                length: 0,
                parts: Vec::new(),
            },
        }
    }

    /// Frees the memory that only large iterations need.
    pub fn release_memory(&mut self) {
        self.sums = ChangeSums::default();
        self.changed_shares.shrink_to(CACHED_MESSAGE_COUNT);
        self.differences.shrink_to(CACHED_MESSAGE_COUNT);
        self.messages.shrink_to(8 * CACHED_MESSAGE_COUNT);
        self.sort_buffer.truncate(8 * CACHED_MESSAGE_COUNT);
        self.sort_buffer.shrink_to(8 * CACHED_MESSAGE_COUNT);
    }

    /// Adds `share` to the masses of `added`, and subtracts it from those of `removed`.
    #[inline]
    pub fn push_corrections(&mut self, added: &[Vertex], removed: &[Vertex], share: i64) {
        for (targets, difference) in [(added, share), (removed, share.wrapping_neg())] {
            let position = self.differences.len() as u32;
            self.differences.push(difference);
            for &target in targets {
                self.messages.push(Message { target, position });
            }
        }
    }

    /// Passes the difference of the shares, if any, along each edge of the account at `index`.
    #[inline]
    pub fn push_share(&mut self, index: u32, previous_share: u64, share: u64) {
        if share != previous_share {
            let difference = share.wrapping_sub(previous_share) as i64;
            self.changed_shares.push(Change { index, difference });
        }
    }

    /// Removes the output, and returns it as messages to the masses of `slot`.
    #[inline(never)]
    pub fn take_parts(&mut self, sources: &impl Sources, slot: Slot) -> Vec<Part> {
        let mut changed_shares = std::mem::take(&mut self.changed_shares);
        let (mut shares, max_length) = (&changed_shares[..], self.parts.max_length);
        self.parts.slot = slot;
        self.expand_shares(sources, &mut shares, CACHED_MESSAGE_COUNT.min(max_length));
        if !shares.is_empty() && self.is_dense(sources, shares) {
            while !self.messages.is_empty() {
                self.sums
                    .add_changes(self.messages.iter().map(|message| Change {
                        index: message.target.0,
                        difference: self.differences[message.position as usize],
                    }));
                self.clear_messages();
                self.expand_shares(sources, &mut shares, CACHED_MESSAGE_COUNT / 8);
            }
            self.sums.drain(&mut |sums| {
                (self.parts).extend(sums.iter().map(|sum| (Vertex(sum.index), sum.difference)));
            });
        } else {
            while !self.messages.is_empty() || !shares.is_empty() {
                self.expand_shares(sources, &mut shares, max_length);
                self.sort_messages();
                self.parts.extend(
                    (self.messages.iter()).map(|message| {
                        (message.target, self.differences[message.position as usize])
                    }),
                );
                self.clear_messages();
            }
        }
        self.parts.finish_part();
        changed_shares.clear();
        self.changed_shares = changed_shares;
        std::mem::take(&mut self.parts.parts)
    }

    fn clear_messages(&mut self) {
        self.messages.clear();
        self.differences.clear();
    }

    /// Turns the first of `shares` into messages, until there are at least `message_count`.
    #[inline(never)]
    fn expand_shares(
        &mut self,
        sources: &impl Sources,
        shares: &mut &[Change],
        message_count: usize,
    ) {
        let mut source_lookahead = Lookahead::with_distance(*shares, 2 * PREFETCH_DISTANCE);
        let mut target_lookahead = Lookahead::with_distance(*shares, PREFETCH_DISTANCE / 2);
        while self.messages.len() < message_count
            && let Some(share) = shares.split_off_first()
        {
            source_lookahead.advance(|later| sources.prefetch_source(later.index));
            target_lookahead.advance(|later| sources.prefetch_targets(later.index));
            let position = self.differences.len() as u32;
            self.differences.push(share.difference);
            sources.for_each_target(share.index, |target| {
                self.messages.push(Message { target, position });
            });
        }
    }

    /// Returns whether an array should sum the messages so far and those of `remaining_shares`.
    fn is_dense(&self, sources: &impl Sources, remaining_shares: &[Change]) -> bool {
        // The number of handles depends on later epochs, whereas this estimate is deterministic.
        let max_handle = self.messages.iter().map(|message| message.target.0).max();
        let degrees =
            (remaining_shares.iter()).map(|share| sources.get_source(share.index).1 as usize);
        let message_count = self.messages.len() + degrees.sum::<usize>();
        let max_count = MAX_DENSE_HANDLE_COUNT.min(MAX_HANDLES_PER_MESSAGE * message_count);
        max_handle.is_some_and(|handle| (handle as usize) < max_count)
    }

    /// Orders the messages to each worker by rank index.
    #[inline(never)]
    fn sort_messages(&mut self) {
        let shift = self.parts.placement.count_unordered_bits();
        sort_with_buffer(&mut self.messages, &mut self.sort_buffer, |message| {
            message.target.0 >> shift
        });
    }
}

/// Encodes messages for their targets' workers.
#[derive(Debug)]
struct PartWriter {
    placement: Placement,
    max_length: usize,
    slot: Slot,
    /// By worker.
    encoders: Vec<ChangeEncoder>,
    /// The number of messages in `encoders`.
    length: usize,
    parts: Vec<Part>,
}

impl PartWriter {
    /// Adds `messages`, and then ends the part if it is full. Within a part, no worker's rank indexes
    /// may descend.
    #[inline(never)]
    fn extend(&mut self, messages: impl ExactSizeIterator<Item = (Vertex, i64)>) {
        self.length += messages.len();
        let (placement, encoders) = (self.placement, &mut self.encoders[..]);
        for (target, difference) in messages {
            let (worker, index) = placement.locate_vertex(target);
            encoders[worker as usize].push(Change { index, difference });
        }
        if self.length >= self.max_length {
            self.finish_part();
        }
    }

    fn finish_part(&mut self) {
        if std::mem::take(&mut self.length) > 0 {
            let (lists, slot) = (ChangeEncoder::take_lists(&mut self.encoders), self.slot);
            let batches = (lists.enumerate().filter(|(_, list)| !list.is_empty()))
                .map(|(worker, list)| MessageBatch { worker, slot, list });
            self.parts.push(batches.collect());
        }
    }
}
