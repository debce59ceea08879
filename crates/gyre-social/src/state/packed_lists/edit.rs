//! Batched edits of packed lists.

use super::{Form, MAX_CHUNK_LENGTH, PackedLists, find_chunk};
use crate::graph::Vertex;
use crate::state::{insert_sorted, prefetch};

/// An edit that leaves a chunk shorter joins it with the next one.
const MIN_CHUNK_LENGTH: usize = MAX_CHUNK_LENGTH / 4;

/// The number of lists that are prefetched together.
const BATCH_LENGTH: usize = 48;

/// The nanoseconds of compaction that may follow each assignment.
const ASSIGNMENT_BUDGET: isize = 50;

/// The statement that the list at `index` does or does not contain `element`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Assignment {
    pub index: u32,
    pub element: Vertex,
    pub is_present: bool,
}

/// The effect of the `assignments` of one list. `added` and `removed` are ascending, and may both be empty.
#[derive(Clone, Copy, Debug)]
pub struct ListEdit<'a> {
    pub index: u32,
    pub assignments: &'a [Assignment],
    pub added: &'a [Vertex],
    pub removed: &'a [Vertex],
}

/// The working memory for the edit of one list.
#[derive(Default)]
struct Merger {
    old_elements: Vec<Vertex>,
    elements: Vec<Vertex>,
    added: Vec<Vertex>,
    removed: Vec<Vertex>,
}

impl Merger {
    /// Moves `old_elements` to the end of `elements`, and applies `assignments` to them.
    #[inline]
    fn merge_assignments(&mut self, assignments: &[Assignment]) {
        let mut remainder = &self.old_elements[..];
        for &Assignment {
            element,
            is_present,
            ..
        } in assignments
        {
            let mut was_present = false;
            if !remainder.is_empty() {
                let position = remainder.partition_point(|&old| old < element);
                self.elements.extend_from_slice(&remainder[..position]);
                was_present = remainder.get(position) == Some(&element);
                remainder = &remainder[position + usize::from(was_present)..];
            }
            if is_present {
                self.elements.push(element);
            }
            if was_present != is_present {
                if is_present {
                    &mut self.added
                } else {
                    &mut self.removed
                }
                .push(element);
            }
        }
        self.elements.extend_from_slice(remainder);
        self.old_elements.clear();
    }
}

impl PackedLists {
    /// Applies `assignments`, which must be distinct and ordered by index and element, and calls
    /// `visit` after each of their lists.
    pub fn apply_assignments(
        &mut self,
        assignments: &[Assignment],
        mut visit: impl FnMut(&mut Self, ListEdit),
    ) {
        let lists = Vec::from_iter(assignments.chunk_by(|left, right| left.index == right.index));
        let mut later_lists = lists.iter();
        let mut header_count = 2 * BATCH_LENGTH;
        let mut merger = Merger::default();
        for batch in lists.chunks(BATCH_LENGTH) {
            for later in later_lists
                .by_ref()
                .take(std::mem::replace(&mut header_count, BATCH_LENGTH))
            {
                self.prefetch_header(later[0].index);
            }
            self.prefetch_edited_chunks(batch);
            for &assignments in batch {
                let index = assignments[0].index;
                self.edit_list(index, assignments, &mut merger);
                visit(
                    self,
                    ListEdit {
                        index,
                        assignments,
                        added: &merger.added,
                        removed: &merger.removed,
                    },
                );
            }
        }
        self.run_compaction(ASSIGNMENT_BUDGET * assignments.len() as isize);
    }

    /// Prefetches each level of indirection for all lists of `batch`, so that their misses overlap.
    fn prefetch_edited_chunks(&self, batch: &[&[Assignment]]) {
        let (mut long_lists, mut long_count) = ([(0, &[][..]); BATCH_LENGTH], 0);
        for &assignments in batch {
            match self.get_header(assignments[0].index).get_form() {
                Form::Empty | Form::Inline(_) => {}
                Form::Short(chunk) => self.arena.prefetch_chunk(chunk),
                Form::Long(position) => {
                    prefetch(&self.long_lists, position);
                    long_lists[long_count] = (position, assignments);
                    long_count += 1;
                }
            }
        }
        for &(position, _) in &long_lists[..long_count] {
            let chunks = &self.long_lists[position].chunks;
            (0..=4).for_each(|quarter| prefetch(chunks, (chunks.len() - 1) * quarter / 4));
        }
        for &(position, assignments) in &long_lists[..long_count] {
            let chunks = &self.long_lists[position].chunks;
            for assignment in assignments.iter().take(chunks.len().min(1024)) {
                self.arena
                    .prefetch_chunk(chunks[find_chunk(chunks, assignment.element)]);
            }
        }
    }

    fn edit_list(&mut self, index: u32, assignments: &[Assignment], merger: &mut Merger) {
        merger.added.clear();
        merger.removed.clear();
        if let Form::Long(position) = self.get_header(index).get_form() {
            return self.edit_long_list(index, position, assignments, merger);
        }
        self.append_to(index, &mut merger.old_elements);
        merger.merge_assignments(assignments);
        if !merger.added.is_empty() || !merger.removed.is_empty() {
            self.set_list(index, &merger.elements);
        }
        merger.elements.clear();
    }

    fn edit_long_list(
        &mut self,
        index: u32,
        list_position: usize,
        mut assignments: &[Assignment],
        merger: &mut Merger,
    ) {
        let (list, arena) = (&mut self.long_lists[list_position], &mut self.arena);
        let chunks = &mut list.chunks;
        // The directory is shifted only once, at the end. Until then a deleted chunk has the length 0.
        let (mut inserted_chunks, mut deleted_count) = (Vec::new(), 0);
        let mut position = 0;
        while let Some(first) = assignments.first() {
            position += find_chunk(&chunks[position..], first.element);
            let start_position = position;
            while position < chunks.len() && merger.elements.len() < MIN_CHUNK_LENGTH {
                let chunk = std::mem::take(&mut chunks[position]);
                arena.get_gaps(chunk).append_to(&mut merger.old_elements);
                arena.free_chunk(chunk);
                position += 1;
                deleted_count += 1;
                let is_in_chunk = |assignment: &&Assignment| {
                    chunks
                        .get(position)
                        .is_none_or(|next| assignment.element < next.base)
                };
                let count = assignments.iter().take_while(is_in_chunk).count();
                merger.merge_assignments(&assignments[..count]);
                assignments = &assignments[count..];
            }
            for (number, chunk) in arena.store_chunks(index, &merger.elements).enumerate() {
                match number {
                    0 => (chunks[start_position], deleted_count) = (chunk, deleted_count - 1),
                    _ => inserted_chunks.push(chunk),
                }
            }
            merger.elements.clear();
        }
        if deleted_count > 0 {
            chunks.retain(|chunk| chunk.length > 0);
            chunks.shrink_to(2 * chunks.len());
        }
        if !inserted_chunks.is_empty() {
            if chunks.len() + inserted_chunks.len() > chunks.capacity() {
                chunks.reserve_exact(inserted_chunks.len() + chunks.len() / 8);
            }
            chunks.extend_from_slice(&inserted_chunks);
            insert_sorted(chunks, &inserted_chunks);
        }

        let length = list.length + merger.added.len() - merger.removed.len();
        if length > MAX_CHUNK_LENGTH {
            self.element_count -= std::mem::replace(&mut list.length, length);
            self.set_header(index, list_position as u32, length);
        } else {
            self.append_to(index, &mut merger.elements);
            self.set_list(index, &merger.elements);
            merger.elements.clear();
        }
    }
}
