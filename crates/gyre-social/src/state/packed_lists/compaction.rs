//! Moves the chunks to the start of the arena in small steps, and then releases its end.
//!
//! A slot does not name its list. So each pass scans all headers for the slots in one window of the
//! arena, distributes them over buckets by offset, and then sorts and moves one bucket at a time.
//! Lists may be edited between any two steps.

use std::collections::BTreeMap;

use super::{Form, PackedLists, find_chunk};
use crate::graph::Vertex;
use crate::state::Lookahead;

/// A compaction starts once one in this many words is free, and at least [`MIN_FREE_WORDS`] are.
const MAX_WORDS_PER_FREE_WORD: usize = 16;
const MIN_FREE_WORDS: usize = 1 << 14;

/// More passes need less memory for the owners of their slots.
const PASS_COUNT: usize = 8;

/// The number of low bits in which the offsets of one bucket differ.
const BUCKET_BITS: u32 = 15;

// Costs and budgets are in estimated nanoseconds.
const SCAN_COST: isize = 4;
const MOVE_COST: isize = 60;
const STEP_BUDGET: isize = 200_000;
/// Exceeds the cost of moving the appended slot, and limits the arena's growth to about an eighth.
const APPENDED_WORD_BUDGET: isize = 64;

/// A slot and the chunk that had it at some time.
#[derive(Clone, Copy, Debug)]
pub(super) struct SlotOwner {
    pub offset: u32,
    pub index: u32,
    pub base: Vertex,
}

/// A compaction in progress.
#[derive(Debug, Default)]
pub(super) struct Compaction {
    /// The offset to which the next chunk moves.
    compacted_length: usize,
    window_length: usize,
    /// The offset before which this pass ends; `usize::MAX` in the last one.
    window_end: usize,
    scanned_header_count: usize,
    /// An owner may be stale or repeated.
    buckets: BTreeMap<u32, Vec<SlotOwner>>,
    budget: isize,
}

impl Compaction {
    /// Returns whether the slot at `offset` is final. No other free slot may be reused.
    pub fn has_passed(&self, offset: u32) -> bool {
        (offset as usize) < self.compacted_length
    }

    /// Records a new slot of `word_count` at the end of the arena.
    pub fn record_appended_slot(&mut self, owner: SlotOwner, word_count: usize) {
        self.record_slot(owner);
        self.budget += MOVE_COST + APPENDED_WORD_BUDGET * word_count as isize;
    }

    #[inline]
    fn record_slot(&mut self, owner: SlotOwner) {
        if (self.compacted_length..self.window_end).contains(&(owner.offset as usize)) {
            self.buckets
                .entry(owner.offset >> BUCKET_BITS)
                .or_default()
                .push(owner);
        }
    }
}

impl PackedLists {
    /// Does a bounded step of the compaction, if one is due. Call it once per epoch, so that memory
    /// returns even if no further edit follows a deletion.
    pub fn advance_compaction(&mut self) {
        self.run_compaction(STEP_BUDGET);
    }

    /// Compacts for about `budget` nanoseconds, and for the time that appended slots have earned.
    pub(super) fn run_compaction(&mut self, budget: isize) {
        let word_count = self.arena.words.len();
        let mut compaction = match self.arena.compaction.take() {
            Some(compaction) => compaction,
            None if self.arena.free_word_count
                < MIN_FREE_WORDS.max(word_count / MAX_WORDS_PER_FREE_WORD) =>
            {
                return;
            }
            None => {
                self.arena.discard_free_slots();
                let window_length = word_count.div_ceil(PASS_COUNT);
                Compaction {
                    window_length,
                    window_end: window_length,
                    ..Compaction::default()
                }
            }
        };
        compaction.budget += budget;
        while compaction.budget > 0 {
            if let Some(header) = self.headers.get(compaction.scanned_header_count) {
                let (index, form) = (compaction.scanned_header_count as u32, header.get_form());
                let chunks = self.get_chunks(&form);
                for chunk in chunks {
                    compaction.record_slot(SlotOwner {
                        offset: chunk.offset,
                        index,
                        base: chunk.base,
                    });
                }
                compaction.scanned_header_count += 1;
                compaction.budget -= SCAN_COST * chunks.len().max(1) as isize;
            } else if let Some((_, mut owners)) = compaction.buckets.pop_first() {
                owners.sort_unstable_by_key(|owner| owner.offset);
                self.move_chunks(&owners, &mut compaction);
                compaction.budget -= MOVE_COST * owners.len() as isize;
            } else if compaction.window_end == usize::MAX {
                return self.arena.words.truncate(compaction.compacted_length);
            } else {
                compaction.scanned_header_count = 0;
                compaction.window_end += compaction.window_length;
                if compaction.window_end >= PASS_COUNT * compaction.window_length {
                    compaction.window_end = usize::MAX;
                }
            }
        }
        self.arena.compaction = Some(compaction);
    }

    /// Moves the chunks of `owners`, which are ordered by offset.
    fn move_chunks(&mut self, owners: &[SlotOwner], compaction: &mut Compaction) {
        let mut lookahead = Lookahead::new(owners);
        for owner in owners {
            lookahead.advance(|later| self.prefetch_header(later.index));
            let header = &mut self.headers[owner.index as usize];
            let (chunk, offset) = match header.get_form() {
                Form::Empty | Form::Inline(_) => continue,
                Form::Short(chunk) => (chunk, &mut header.location),
                Form::Long(position) => {
                    let chunks = &mut self.long_lists[position].chunks;
                    let position = find_chunk(chunks, owner.base);
                    (chunks[position], &mut chunks[position].offset)
                }
            };
            if chunk.offset == owner.offset && !compaction.has_passed(chunk.offset) {
                let (start, word_count) = (chunk.offset as usize, self.arena.count_words(chunk));
                (self.arena.words)
                    .copy_within(start..start + word_count, compaction.compacted_length);
                *offset = compaction.compacted_length as u32;
                compaction.compacted_length += word_count;
            }
        }
    }
}
