//! Ascending lists of handles by dense index, [gap coded](super::packed_list) in one arena.
//!
//! A list's length determines its form. One element is stored in the header, up to
//! [`MAX_CHUNK_LENGTH`] are one chunk, and a longer list has a directory of chunks. An edit encodes
//! only its own chunk again, so its cost does not depend on the list's length, and nothing is left
//! to merge later. No read or encoding depends on offsets or on the boundaries of chunks.

mod arena;
mod compaction;
mod edit;
#[cfg(test)]
mod tests;

use gyre_dataflow::DecodeError;

use self::arena::{Arena, Chunk};
pub use self::edit::{Assignment, ListEdit};
use super::packed_list::Gaps;
use super::{Decoder, LargeArray, prefetch, write_list, write_varint};
use crate::graph::Vertex;

const MAX_CHUNK_LENGTH: usize = 128;

/// The greatest length of the chunks into which a list is cut, which leaves room for additions.
const INITIAL_CHUNK_LENGTH: usize = 112;

/// How many chunks ahead a read of a long list prefetches.
const CHUNK_PREFETCH_DISTANCE: usize = 6;

const TAG_BITS: u32 = 12;
const SATURATED_LENGTH: usize = (u32::MAX >> TAG_BITS) as usize;

#[derive(Clone, Copy, Debug, Default)]
struct Header {
    /// The only element, the offset of the only chunk, or a position in [`PackedLists::long_lists`].
    location: u32,
    /// The length, up to [`SATURATED_LENGTH`], above the tag.
    length_and_tag: u32,
}

enum Form {
    Empty,
    Inline(Vertex),
    Short(Chunk),
    Long(usize),
}

impl Header {
    #[inline]
    fn get_length(self) -> usize {
        (self.length_and_tag >> TAG_BITS) as usize
    }

    #[inline]
    fn get_tag(self) -> u16 {
        self.length_and_tag as u16 & PackedLists::MAX_TAG
    }

    #[inline]
    fn set_length_and_tag(&mut self, length: usize, tag: u16) {
        self.length_and_tag = (length.min(SATURATED_LENGTH) as u32) << TAG_BITS | u32::from(tag);
    }

    #[inline]
    fn get_form(self) -> Form {
        match self.get_length() {
            0 => Form::Empty,
            1 => Form::Inline(Vertex(self.location)),
            length @ 2..=MAX_CHUNK_LENGTH => Form::Short(Chunk {
                base: Vertex(0),
                offset: self.location,
                length: length as u16,
            }),
            _ => Form::Long(self.location as usize),
        }
    }
}

#[derive(Debug, Default)]
struct LongList {
    /// In ascending order. The base of each is its first element.
    chunks: Vec<Chunk>,
    length: usize,
}

/// Returns the position of the element of `chunks` to which `element` belongs.
#[inline]
fn find_chunk(chunks: &[Chunk], element: Vertex) -> usize {
    chunks[1..].partition_point(|chunk| chunk.base <= element)
}

/// A set of handles for each index, in 8 bytes per index and about 3 per element.
///
/// Every index has a list, which is empty at first, and a tag for the owner's use, which is 0 at first.
#[derive(Debug, Default)]
pub struct PackedLists {
    headers: LargeArray<Header>,
    arena: Arena,
    long_lists: Vec<LongList>,
    /// The unused positions of `long_lists`.
    free_positions: Vec<usize>,
    element_count: usize,
}

impl PackedLists {
    pub const MAX_TAG: u16 = (1 << TAG_BITS) - 1;

    /// Returns one more than the highest index whose list or tag was ever set.
    pub fn list_count(&self) -> usize {
        self.headers.len()
    }

    /// Returns the sum of all lengths.
    pub fn element_count(&self) -> usize {
        self.element_count
    }

    #[inline]
    fn get_header(&self, index: u32) -> Header {
        self.headers
            .get(index as usize)
            .copied()
            .unwrap_or_default()
    }

    #[inline]
    fn get_header_mut(&mut self, index: u32) -> &mut Header {
        self.headers.grow_to(index as usize + 1);
        &mut self.headers[index as usize]
    }

    #[inline]
    pub fn get_length(&self, index: u32) -> u32 {
        let header = self.get_header(index);
        match header.get_length() {
            SATURATED_LENGTH => self.long_lists[header.location as usize].length as u32,
            length => length as u32,
        }
    }

    #[inline]
    pub fn get_tag(&self, index: u32) -> u16 {
        self.get_header(index).get_tag()
    }

    /// Sets the tag of `index` to `tag`, at most [`Self::MAX_TAG`], and returns the previous one.
    #[inline]
    pub fn replace_tag(&mut self, index: u32, tag: u16) -> u16 {
        let header = self.get_header_mut(index);
        let previous_tag = header.get_tag();
        header.set_length_and_tag(header.get_length(), tag);
        previous_tag
    }

    /// Prefetches the length and the tag of `index`.
    #[inline]
    pub fn prefetch_header(&self, index: u32) {
        prefetch(&self.headers, index as usize);
    }

    /// Prefetches a short list, or the directory of a long one. It reads the header.
    #[inline]
    pub fn prefetch_list(&self, index: u32) {
        let header = self.get_header(index);
        let length = header.get_length();
        if length > MAX_CHUNK_LENGTH {
            return prefetch(&self.long_lists[header.location as usize].chunks, 0);
        }
        // A mispredicted branch on the other forms would keep the page walks of a burst from overlapping.
        self.arena.prefetch_chunk(Chunk {
            base: Vertex(0),
            offset: std::hint::select_unpredictable(length > 1, header.location, 0),
            length: length as u16,
        });
    }

    /// Passes the elements of the list at `index` to `visit`, in ascending order.
    #[inline]
    pub fn for_each(&self, index: u32, mut visit: impl FnMut(Vertex)) {
        match self.get_header(index).get_form() {
            Form::Inline(element) => visit(element),
            form => self.read_chunks(&form, |gaps| gaps.for_each(|bits| visit(Vertex(bits)))),
        }
    }

    /// Appends the list at `index` to `elements`.
    #[inline]
    pub fn append_to(&self, index: u32, elements: &mut Vec<Vertex>) {
        match self.get_header(index).get_form() {
            Form::Inline(element) => elements.push(element),
            form => self.read_chunks(&form, |gaps| gaps.append_to(elements)),
        }
    }

    #[inline]
    fn get_chunks<'a>(&'a self, form: &'a Form) -> &'a [Chunk] {
        match form {
            Form::Empty | Form::Inline(_) => &[],
            Form::Short(chunk) => std::slice::from_ref(chunk),
            Form::Long(position) => &self.long_lists[*position].chunks,
        }
    }

    #[inline]
    fn read_chunks(&self, form: &Form, mut visit: impl FnMut(Gaps)) {
        let chunks = self.get_chunks(form);
        let mut later_chunks = chunks.iter().skip(1);
        let mut prefetch_count = CHUNK_PREFETCH_DISTANCE;
        for &chunk in chunks {
            for &later in later_chunks
                .by_ref()
                .take(std::mem::replace(&mut prefetch_count, 1))
            {
                self.arena.prefetch_chunk(later);
            }
            visit(self.arena.get_gaps(chunk));
        }
    }

    /// Returns the first `limit` elements of the list at `index` that are at least `start`.
    pub fn read_page(&self, index: u32, start: Vertex, limit: usize) -> Vec<Vertex> {
        let mut elements = Vec::new();
        if let Form::Long(position) = self.get_header(index).get_form() {
            let chunks = &self.long_lists[position].chunks;
            for &chunk in &chunks[find_chunk(chunks, start)..] {
                if elements.len() >= limit.saturating_add(MAX_CHUNK_LENGTH) {
                    break;
                }
                self.arena.get_gaps(chunk).append_to(&mut elements);
            }
        } else {
            self.append_to(index, &mut elements);
        }
        elements.drain(..elements.partition_point(|&element| element < start));
        elements.truncate(limit);
        elements
    }

    /// Replaces the list at `index` by `elements`, which must be distinct and ascending.
    pub fn set_list(&mut self, index: u32, elements: &[Vertex]) {
        self.release_list(index);
        let location = match elements.len() {
            0 => 0,
            1 => elements[0].0,
            2..=MAX_CHUNK_LENGTH => self.arena.store_chunk(index, Vertex(0), elements).offset,
            length => {
                let chunks = self.arena.store_chunks(index, elements).collect();
                let position = self.free_positions.pop().unwrap_or_else(|| {
                    self.long_lists.push(LongList::default());
                    self.long_lists.len() - 1
                });
                self.long_lists[position] = LongList { chunks, length };
                position as u32
            }
        };
        self.set_header(index, location, elements.len());
    }

    /// Frees the list at `index`, whose header the caller must then set.
    #[inline]
    fn release_list(&mut self, index: u32) {
        self.element_count -= self.get_length(index) as usize;
        match self.get_header(index).get_form() {
            Form::Empty | Form::Inline(_) => {}
            Form::Short(chunk) => self.arena.free_chunk(chunk),
            Form::Long(position) => {
                for chunk in std::mem::take(&mut self.long_lists[position]).chunks {
                    self.arena.free_chunk(chunk);
                }
                self.free_positions.push(position);
            }
        }
    }

    /// Sets the header of a list whose elements are not counted yet.
    #[inline]
    fn set_header(&mut self, index: u32, location: u32, length: usize) {
        self.element_count += length;
        let header = self.get_header_mut(index);
        header.location = location;
        header.set_length_and_tag(length, header.get_tag());
    }

    /// Appends the list at `index` to `buffer`, as [`write_list`] does. A short list is only copied.
    pub fn encode_list(&self, index: u32, buffer: &mut Vec<u8>) {
        match self.get_header(index).get_form() {
            Form::Empty => write_varint(buffer, 0),
            Form::Inline(element) => write_list(&[element], buffer),
            Form::Short(chunk) => {
                write_varint(buffer, chunk.length.into());
                buffer.extend_from_slice(self.arena.get_bytes(chunk));
            }
            Form::Long(position) => {
                let mut elements =
                    Vec::with_capacity(self.long_lists[position].length + MAX_CHUNK_LENGTH);
                self.append_to(index, &mut elements);
                write_list(&elements, buffer);
            }
        }
    }

    /// Replaces the list at `index` by one that [`write_list`] has written.
    pub fn decode_list(&mut self, index: u32, decoder: &mut Decoder) -> Result<(), DecodeError> {
        let length = decoder.read_u32()? as usize;
        let gaps = Gaps {
            bytes: decoder.remainder(),
            length,
            base: 0,
        };
        let bytes = decoder.read_bytes(gaps.count_bytes()?)?;
        match length {
            1 => gaps.for_each(|bits| self.set_list(index, &[Vertex(bits)])),
            2..=MAX_CHUNK_LENGTH => {
                self.release_list(index);
                let offset = self.arena.store_bytes(index, Vertex(0), bytes);
                self.set_header(index, offset, length);
            }
            _ => {
                let mut elements = Vec::new();
                gaps.append_to(&mut elements);
                if !elements.is_sorted() {
                    return Err(DecodeError::new(format!(
                        "the list at index {index} is not ascending"
                    )));
                }
                self.set_list(index, &elements);
            }
        }
        Ok(())
    }
}
