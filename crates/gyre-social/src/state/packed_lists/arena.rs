//! The array that holds all chunks, and its free lists.

use super::compaction::{Compaction, SlotOwner};
use super::{INITIAL_CHUNK_LENGTH, MAX_CHUNK_LENGTH};
use crate::graph::Vertex;
use crate::state::packed_list::{Gaps, VECTOR_BYTES, write_gaps};
use crate::state::{LargeArray, prefetch};

/// The unit of offsets and of slot sizes.
type Word = [u8; WORD_BYTES];
const WORD_BYTES: usize = size_of::<u32>();
const CACHE_LINE_WORDS: usize = 64 / WORD_BYTES;

/// The end of a free list.
const NO_OFFSET: u32 = u32::MAX;

/// Consecutive elements of one list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Chunk {
    /// The value from which the first gap counts.
    pub base: Vertex,
    pub offset: u32,
    pub length: u16,
}

/// Gives each chunk a slot of exactly its size. A freed slot serves the next chunk of that size.
#[derive(Debug, Default)]
pub(super) struct Arena {
    pub words: LargeArray<Word>,
    /// The first free slot of each size. A free slot starts with the offset of the next.
    free_offsets: Vec<u32>,
    /// The size of the slots in the free lists.
    pub free_word_count: usize,
    pub compaction: Option<Compaction>,
    encoding_buffer: Vec<u8>,
}

impl Arena {
    #[inline]
    pub fn get_gaps(&self, chunk: Chunk) -> Gaps<'_> {
        Gaps {
            bytes: self.words[chunk.offset as usize..].as_flattened(),
            length: chunk.length.into(),
            base: chunk.base.0,
        }
    }

    #[inline]
    pub fn get_bytes(&self, chunk: Chunk) -> &[u8] {
        let gaps = self.get_gaps(chunk);
        &gaps.bytes[..gaps.count_bytes().expect("a stored chunk is valid")]
    }

    #[inline]
    pub fn count_words(&self, chunk: Chunk) -> usize {
        self.get_bytes(chunk).len().div_ceil(WORD_BYTES)
    }

    /// Prefetches three bytes per element of `chunk` and what its decoding reads beyond them,
    /// without a branch on its length.
    #[inline]
    pub fn prefetch_chunk(&self, chunk: Chunk) {
        let word_count = (usize::from(chunk.length) * 3 + VECTOR_BYTES) / WORD_BYTES;
        for line in 0..7 {
            prefetch(
                &self.words,
                chunk.offset as usize + word_count.min(line * CACHE_LINE_WORDS),
            );
        }
    }

    /// Stores `elements` as chunks of about equal length of the long list at `index`.
    pub fn store_chunks(&mut self, index: u32, elements: &[Vertex]) -> impl Iterator<Item = Chunk> {
        let chunk_length = match elements.len() {
            ..=MAX_CHUNK_LENGTH => MAX_CHUNK_LENGTH,
            length => length.div_ceil(length.div_ceil(INITIAL_CHUNK_LENGTH)),
        };
        (elements.chunks(chunk_length)).map(move |part| self.store_chunk(index, part[0], part))
    }

    /// Stores `elements`, which must not be empty, as a chunk of the list at `index`.
    #[inline]
    pub fn store_chunk(&mut self, index: u32, base: Vertex, elements: &[Vertex]) -> Chunk {
        let mut bytes = std::mem::take(&mut self.encoding_buffer);
        bytes.clear();
        write_gaps(elements, base.0, &mut bytes);
        let offset = self.store_bytes(index, base, &bytes);
        self.encoding_buffer = bytes;
        Chunk {
            base,
            offset,
            length: elements.len() as u16,
        }
    }

    /// Stores the `bytes` of the chunk with `base` of the list at `index`, and returns their offset.
    #[inline]
    pub fn store_bytes(&mut self, index: u32, base: Vertex, bytes: &[u8]) -> u32 {
        let word_count = bytes.len().div_ceil(WORD_BYTES);
        let offset = match self.free_offsets.get_mut(word_count) {
            Some(head) if *head != NO_OFFSET => {
                self.free_word_count -= word_count;
                let next_offset = u32::from_ne_bytes(self.words[*head as usize]);
                prefetch(&self.words, next_offset as usize);
                std::mem::replace(head, next_offset)
            }
            _ => {
                let (offset, end) = (self.words.len() as u32, self.words.len() + word_count);
                assert!(
                    end < NO_OFFSET as usize,
                    "the lists of one worker exceed 16 GiB; create the cluster with more workers",
                );
                self.words.grow_to(end);
                if let Some(compaction) = &mut self.compaction {
                    compaction.record_appended_slot(
                        SlotOwner {
                            offset,
                            index,
                            base,
                        },
                        word_count,
                    );
                }
                offset
            }
        };
        self.words[offset as usize..].as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
        offset
    }

    #[inline]
    pub fn free_chunk(&mut self, chunk: Chunk) {
        if (self.compaction.as_ref()).is_some_and(|compaction| !compaction.has_passed(chunk.offset))
        {
            return;
        }
        let word_count = self.count_words(chunk);
        if word_count >= self.free_offsets.len() {
            self.free_offsets.resize(word_count + 1, NO_OFFSET);
        }
        let next_offset = std::mem::replace(&mut self.free_offsets[word_count], chunk.offset);
        self.words[chunk.offset as usize] = next_offset.to_ne_bytes();
        self.free_word_count += word_count;
    }

    /// Empties the free lists, whose slots a compaction is about to overwrite.
    pub fn discard_free_slots(&mut self) {
        self.free_offsets.clear();
        self.free_word_count = 0;
    }
}
