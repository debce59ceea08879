//! Sorted neighbor lists of one direction, packed into one array.

use hashbrown::HashMap;

use super::{ListChange, Vertex};
use crate::state::{Lookahead, PREFETCH_DISTANCE, grow_to, prefetch};

/// Free slots below this many elements never cause a compaction.
const MIN_COMPACTION_LENGTH: usize = 1 << 14;

/// The location and version of one neighbor list.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ListHeader {
    offset: u32,
    pub degree: u32,
    /// Low 32 bits of the epoch of the newest change.
    pub changed_epoch: u32,
}

/// The statement that the list at `index` does or does not contain `neighbor`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Assignment {
    pub index: u32,
    pub neighbor: Vertex,
    pub is_present: bool,
}

impl Assignment {
    /// Keeps the last of each run of `assignments` with the same index and neighbor.
    pub fn keep_last(assignments: &mut Vec<Self>) {
        assignments.dedup_by(|later, earlier| {
            let is_repeated = (later.index, later.neighbor) == (earlier.index, earlier.neighbor);
            if is_repeated {
                earlier.is_present = later.is_present;
            }
            is_repeated
        });
    }
}

/// The newest version of every neighbor list of one direction.
///
/// A list occupies a slot whose capacity is a function of its degree, so a header stores no
/// capacity. A list that changes capacity moves, and its old slot serves the next list of that
/// capacity. Offsets never leave this type, so compaction may happen at any time.
#[derive(Debug, Default)]
pub(super) struct Adjacency {
    headers: Vec<ListHeader>,
    slots: Vec<Vertex>,
    free_offsets_by_capacity: HashMap<usize, Vec<u32>>,
    free_length: usize,
    neighbor_count: usize,
}

/// Rounds `degree` up to one of eight capacities per power of two, which wastes 4% on average.
fn get_capacity(degree: usize) -> usize {
    degree.next_multiple_of((degree.next_power_of_two() / 16).max(2))
}

impl Adjacency {
    /// Returns one more than the highest index that ever had a list.
    pub fn list_count(&self) -> usize {
        self.headers.len()
    }

    /// Returns the sum of all degrees.
    pub fn neighbor_count(&self) -> usize {
        self.neighbor_count
    }

    #[inline]
    pub fn header(&self, index: u32) -> ListHeader {
        self.headers
            .get(index as usize)
            .copied()
            .unwrap_or_default()
    }

    #[inline]
    pub fn neighbors(&self, index: u32) -> &[Vertex] {
        let header = self.header(index);
        &self.slots[header.offset as usize..][..header.degree as usize]
    }

    #[inline]
    pub fn prefetch_header(&self, index: u32) {
        prefetch(&self.headers, index as usize);
    }

    #[inline]
    pub fn prefetch_neighbors(&self, index: u32) {
        let ListHeader { offset, degree, .. } = self.header(index);
        // The first three cache lines hold most lists. The last one is where a new account goes.
        for position in [0, 16, 32, degree] {
            prefetch(
                &self.slots,
                offset as usize + position.min(degree.saturating_sub(1)) as usize,
            );
        }
    }

    /// Sets the `changed_epoch` of the list at `index`, and returns the previous value.
    pub fn replace_changed_epoch(&mut self, index: u32, changed_epoch: u32) -> u32 {
        grow_to(&mut self.headers, index as usize + 1);
        std::mem::replace(
            &mut self.headers[index as usize].changed_epoch,
            changed_epoch,
        )
    }

    /// Applies `assignments`, which must be distinct and ordered by index and neighbor, and calls
    /// `visit` after each list that they change.
    pub fn apply_assignments(
        &mut self,
        assignments: &[Assignment],
        mut visit: impl FnMut(&mut Self, ListChange),
    ) {
        let split_lists = || assignments.chunk_by(|left, right| left.index == right.index);
        // Prefetching a list reads its header, so the headers are loaded first.
        split_lists()
            .take(PREFETCH_DISTANCE)
            .for_each(|list| self.prefetch_header(list[0].index));
        let mut header_lookahead = Lookahead::new(split_lists().skip(PREFETCH_DISTANCE));
        let mut slot_lookahead = Lookahead::new(split_lists());
        let (mut added, mut removed) = (Vec::new(), Vec::new());
        for list in split_lists() {
            header_lookahead.advance(|later| self.prefetch_header(later[0].index));
            slot_lookahead.advance(|later| self.prefetch_neighbors(later[0].index));

            let index = list[0].index;
            let neighbors = self.neighbors(index);
            let previous_degree = neighbors.len() as u32;
            added.clear();
            removed.clear();
            for &Assignment {
                neighbor,
                is_present,
                ..
            } in list
            {
                if neighbors.binary_search(&neighbor).is_ok() != is_present {
                    if is_present { &mut added } else { &mut removed }.push(neighbor);
                }
            }
            if !added.is_empty() || !removed.is_empty() {
                self.edit_list(index, &added, &removed);
                visit(
                    self,
                    ListChange {
                        index,
                        previous_degree,
                        added: &added,
                        removed: &removed,
                    },
                );
            }
        }
        self.compact_if_fragmented();
    }

    /// Edits the list at `index`. `added` must be absent from it and `removed` present, and both
    /// must be in ascending order. Each retained neighbor moves at most three times.
    pub fn edit_list(&mut self, index: u32, added: &[Vertex], removed: &[Vertex]) {
        grow_to(&mut self.headers, index as usize + 1);
        let header = self.headers[index as usize];
        let (mut offset, old_degree) = (header.offset as usize, header.degree as usize);
        remove_sorted(&mut self.slots[offset..][..old_degree], removed);

        let retained_count = old_degree - removed.len();
        let degree = retained_count + added.len();
        if get_capacity(degree) != get_capacity(old_degree) {
            let new_offset = self.allocate_slot(get_capacity(degree));
            self.slots
                .copy_within(offset..offset + retained_count, new_offset);
            self.free_slot(offset, get_capacity(old_degree));
            offset = new_offset;
        }
        insert_sorted(&mut self.slots[offset..][..degree], added);

        self.headers[index as usize] = ListHeader {
            offset: offset as u32,
            degree: degree as u32,
            ..header
        };
        self.neighbor_count = self.neighbor_count + degree - old_degree;
    }

    /// Returns memory to the allocator if more than an eighth of the slots are free.
    fn compact_if_fragmented(&mut self) {
        if self.free_length < MIN_COMPACTION_LENGTH.max(self.slots.len() / 8) {
            return;
        }
        let used_length = self.slots.len() - self.free_length;
        let mut slots = Vec::with_capacity(used_length + used_length / 16);
        for header in self.headers.iter_mut().filter(|header| header.degree > 0) {
            let slot =
                &self.slots[header.offset as usize..][..get_capacity(header.degree as usize)];
            header.offset = slots.len() as u32;
            slots.extend_from_slice(slot);
        }
        self.slots = slots;
        self.free_offsets_by_capacity = HashMap::new();
        self.free_length = 0;
    }

    fn allocate_slot(&mut self, capacity: usize) -> usize {
        if capacity == 0 {
            return 0;
        }
        if let Some(offset) = self
            .free_offsets_by_capacity
            .get_mut(&capacity)
            .and_then(Vec::pop)
        {
            self.free_length -= capacity;
            return offset as usize;
        }
        let offset = self.slots.len();
        assert!(
            offset + capacity <= u32::MAX as usize,
            "slot end {} exceeds 2^32 neighbors per worker; create the cluster with more workers",
            offset + capacity,
        );
        grow_to(&mut self.slots, offset + capacity);
        offset
    }

    fn free_slot(&mut self, offset: usize, capacity: usize) {
        if capacity > 0 {
            self.free_offsets_by_capacity
                .entry(capacity)
                .or_default()
                .push(offset as u32);
            self.free_length += capacity;
        }
    }
}

/// Moves the elements of `list` that are not in `removed` to its front.
fn remove_sorted(list: &mut [Vertex], removed: &[Vertex]) {
    let Some(first) = removed.first() else { return };
    let mut read_position = list.partition_point(|neighbor| neighbor < first) + 1;
    for removed_count in 1..=removed.len() {
        let run_end = match removed.get(removed_count) {
            Some(next) => read_position + list[read_position..].partition_point(|it| it < next),
            None => list.len(),
        };
        list.copy_within(read_position..run_end, read_position - removed_count);
        read_position = run_end + 1;
    }
}

/// Merges `added` into `list`, whose last `added.len()` elements are unused.
fn insert_sorted(list: &mut [Vertex], added: &[Vertex]) {
    let mut unmoved_count = list.len() - added.len();
    for (position, &neighbor) in added.iter().enumerate().rev() {
        if unmoved_count == 0 {
            list[..=position].copy_from_slice(&added[..=position]);
            return;
        }
        let run_start = list[..unmoved_count].partition_point(|&other| other < neighbor);
        list.copy_within(run_start..unmoved_count, run_start + position + 1);
        list[run_start + position] = neighbor;
        unmoved_count = run_start;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn random_edits_match_ordered_sets() {
        let mut random = StdRng::seed_from_u64(1);
        let mut adjacency = Adjacency::default();
        let mut expected_lists = vec![BTreeSet::new(); 40];
        for _ in 0..5_000 {
            let index = random.random_range(0..expected_lists.len());
            let toggled: BTreeSet<_> = (0..random.random_range(0..30))
                .map(|_| Vertex(random.random_range(0..1 + 100 * index as u32)))
                .collect();
            let expected = &mut expected_lists[index];
            let (removed, added): (Vec<_>, Vec<_>) = toggled
                .iter()
                .partition(|neighbor| expected.contains(*neighbor));
            adjacency.edit_list(index as u32, &added, &removed);
            adjacency.compact_if_fragmented();
            *expected = &*expected ^ &toggled;
            assert!(adjacency.neighbors(index as u32).iter().eq(&*expected));
        }
        for (index, expected) in expected_lists.iter().enumerate() {
            assert!(adjacency.neighbors(index as u32).iter().eq(expected));
        }
    }

    #[test]
    fn compaction_frees_the_slots_of_removed_neighbors() {
        let mut adjacency = Adjacency::default();
        let neighbors: Vec<_> = (0..100).map(Vertex).collect();
        (0..1_000).for_each(|index| adjacency.edit_list(index, &neighbors, &[]));
        (0..1_000).for_each(|index| adjacency.edit_list(index, &[], &neighbors[10..]));
        adjacency.compact_if_fragmented();
        assert!(adjacency.slots.capacity() < 11_000);
        assert_eq!(adjacency.neighbors(999), &neighbors[..10]);
    }
}
