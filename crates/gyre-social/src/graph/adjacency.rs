//! Sorted neighbor lists of one direction, packed into one array.

use std::borrow::Cow;

use gyre_dataflow::growth::{is_array_length_allowed, reserve_array};
use hashbrown::HashMap;

use super::changes::ChangeLink;
use super::compaction::Compaction;
use super::{ListChange, Vertex};
use crate::state::{
    Lookahead, PREFETCH_DISTANCE, apply_toggles, grow_to, insert_sorted, prefetch, remove_sorted,
    seek_vertex,
};

/// Free slots below this many elements never cause a compaction.
const MIN_COMPACTION_LENGTH: usize = 1 << 14;

/// A slot with this many neighbors is not edited until its changes reach `1 / DEFERRAL_RATIO` of
/// them. Otherwise every epoch would move most followers of the most popular accounts.
const MIN_DEFERRED_LENGTH: usize = 1 << 13;
const DEFERRAL_RATIO: usize = 32;

/// The changes to a long list that its slot lacks.
#[derive(Debug)]
struct DeferredChanges {
    /// The number of neighbors in the slot.
    slot_length: usize,
    /// The vertices that are in either the slot or the list but not in both, in ascending order.
    toggled: Vec<Vertex>,
}

/// The location and version of one neighbor list.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ListHeader {
    pub offset: u32,
    pub degree: u32,
    pub newest_change: ChangeLink,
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
/// A list occupies a slot whose capacity is a function of its length, so a header stores no
/// capacity. A list that changes capacity moves, and its old slot serves the next list of that
/// capacity. No result or checkpoint depends on offsets, so compaction may happen at any time.
#[derive(Debug, Default)]
pub(super) struct Adjacency {
    headers: Vec<ListHeader>,
    slots: Vec<Vertex>,
    free_offsets_by_capacity: HashMap<usize, Vec<u32>>,
    free_length: usize,
    compaction: Option<Compaction>,
    deferred_changes: HashMap<u32, DeferredChanges>,
    neighbor_count: usize,
}

/// Rounds `length` up to one of eight capacities per power of two, which wastes 4% on average.
///
/// The few very long lists have two, because each move of one frees enough to cause a compaction.
fn get_capacity(length: usize) -> usize {
    let step_count = if length <= 1 << 16 { 16 } else { 4 };
    length.next_multiple_of((length.next_power_of_two() / step_count).max(2))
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

    /// Returns two ascending lists whose symmetric difference is the list at `index`. The second
    /// is much shorter, and usually empty.
    #[inline]
    pub fn neighbor_parts(&self, index: u32) -> (&[Vertex], &[Vertex]) {
        let header = self.header(index);
        let slot = &self.slots[header.offset as usize..];
        let is_long = header.degree as usize >= MIN_DEFERRED_LENGTH / 2;
        match is_long.then(|| self.deferred_changes.get(&index)).flatten() {
            Some(deferred) => (&slot[..deferred.slot_length], &deferred.toggled),
            None => (&slot[..header.degree as usize], &[]),
        }
    }

    #[inline]
    pub fn neighbors(&self, index: u32) -> Cow<'_, [Vertex]> {
        match self.neighbor_parts(index) {
            (slot, []) => Cow::Borrowed(slot),
            (slot, toggled) => Cow::Owned(apply_toggles(slot, toggled, usize::MAX)),
        }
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

    /// Sets the `newest_change` of the list at `index`, and returns the previous value.
    pub fn replace_newest_change(&mut self, index: u32, link: ChangeLink) -> ChangeLink {
        grow_to(&mut self.headers, index as usize + 1);
        std::mem::replace(&mut self.headers[index as usize].newest_change, link)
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
            let (mut slot, mut toggled) = self.neighbor_parts(index);
            let previous_degree = self.header(index).degree;
            added.clear();
            removed.clear();
            if previous_degree == 0 {
                added.extend(list.iter().filter(|it| it.is_present).map(|it| it.neighbor));
            } else {
                for &Assignment {
                    neighbor,
                    is_present,
                    ..
                } in list
                {
                    let was_present =
                        seek_vertex(&mut slot, neighbor) != seek_vertex(&mut toggled, neighbor);
                    if was_present != is_present {
                        if is_present { &mut added } else { &mut removed }.push(neighbor);
                    }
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
        self.advance_compaction(assignments.len());
    }

    /// Reserves capacity for about `list_count` lists with `neighbor_count` neighbors in all, for a restore.
    /// The usual growth by an eighth would copy the arrays nine times.
    pub fn reserve_totals(&mut self, list_count: usize, neighbor_count: usize) {
        fn reserve<T>(array: &mut Vec<T>, length: usize) {
            let capacity = length + length / 4;
            // An old block may have the totals of a much larger graph.
            if array.capacity() < length + length / 16 && is_array_length_allowed::<T>(capacity) {
                reserve_array(array, capacity);
            }
        }
        reserve(&mut self.headers, list_count);
        reserve(&mut self.slots, neighbor_count);
    }

    /// Gives the empty list at `index` a slot for `degree` neighbors, which the caller must fill.
    #[inline]
    pub fn allocate_list(&mut self, index: u32, degree: u32) -> &mut [Vertex] {
        let offset = self.allocate_slot(index, get_capacity(degree as usize));
        grow_to(&mut self.headers, index as usize + 1);
        let header = &mut self.headers[index as usize];
        (header.offset, header.degree) = (offset as u32, degree);
        self.neighbor_count += degree as usize;
        &mut self.slots[offset..][..degree as usize]
    }

    /// Grows the array once if `addition_count` neighbors would make it grow several times.
    pub fn prepare_additions(&mut self, addition_count: usize) {
        if addition_count > self.slots.capacity() / 8 {
            let capacity = self.slots.len() + addition_count + addition_count / 8;
            reserve_array(&mut self.slots, capacity);
        }
    }

    /// Edits the list at `index`. `added` must be absent from it and `removed` present, and both
    /// must be in ascending order.
    pub fn edit_list(&mut self, index: u32, added: &[Vertex], removed: &[Vertex]) {
        grow_to(&mut self.headers, index as usize + 1);
        let slot_length = self.neighbor_parts(index).0.len();
        self.headers[index as usize].degree += added.len() as u32;
        self.headers[index as usize].degree -= removed.len() as u32;
        self.neighbor_count = self.neighbor_count + added.len() - removed.len();
        if slot_length < MIN_DEFERRED_LENGTH {
            return self.edit_slot(index, slot_length, added, removed);
        }

        let toggled = self
            .deferred_changes
            .remove(&index)
            .map(|deferred| deferred.toggled);
        let changes = apply_toggles(added, removed, usize::MAX);
        let toggled = apply_toggles(&toggled.unwrap_or_default(), &changes, usize::MAX);
        if toggled.len() <= slot_length / DEFERRAL_RATIO {
            self.deferred_changes.insert(
                index,
                DeferredChanges {
                    slot_length,
                    toggled,
                },
            );
        } else {
            let mut slot = &self.slots[self.header(index).offset as usize..][..slot_length];
            let (removed, added): (Vec<_>, Vec<_>) = toggled
                .into_iter()
                .partition(|&neighbor| seek_vertex(&mut slot, neighbor));
            self.edit_slot(index, slot_length, &added, &removed);
        }
    }

    /// Edits the `old_length` neighbors in the slot of `index`. Each moves at most three times.
    fn edit_slot(&mut self, index: u32, old_length: usize, added: &[Vertex], removed: &[Vertex]) {
        let mut offset = self.header(index).offset as usize;
        remove_sorted(&mut self.slots[offset..][..old_length], removed);

        let retained_count = old_length - removed.len();
        let length = retained_count + added.len();
        if get_capacity(length) != get_capacity(old_length) {
            let new_offset = self.allocate_slot(index, get_capacity(length));
            self.slots
                .copy_within(offset..offset + retained_count, new_offset);
            self.free_slot(offset, get_capacity(old_length));
            offset = new_offset;
            self.headers[index as usize].offset = offset as u32;
        }
        insert_sorted(&mut self.slots[offset..][..length], added);
    }

    /// Does one step of a compaction, which starts once more than an eighth of the slots are free.
    /// The step's work is bounded by a constant plus a multiple of that of the preceding edits.
    ///
    /// The lists move within the array, because the first touch of a new one costs far more.
    fn advance_compaction(&mut self, assignment_count: usize) {
        let mut compaction = match self.compaction.take() {
            Some(compaction) => compaction,
            None if self.free_length < MIN_COMPACTION_LENGTH.max(self.slots.len() / 8) => return,
            None => {
                self.free_offsets_by_capacity = HashMap::new();
                self.free_length = 0;
                Compaction::default()
            }
        };
        compaction.add_step_budget(assignment_count);
        while let Some(entries) = compaction.take_next_bucket(&self.headers) {
            self.move_lists(&entries, &mut compaction.compacted_length);
        }
        if !compaction.is_finished(self.headers.len()) {
            self.compaction = Some(compaction);
            return;
        }
        let length = compaction.compacted_length;
        self.slots.truncate(length);
        // Shrinking may copy the array.
        if length < self.slots.capacity() / 2 {
            self.slots.shrink_to(length + length / 16);
        }
    }

    /// Moves each list of the sorted `(offset, index)` `entries` to `compacted_length`, and
    /// advances that. Skips stale and repeated entries.
    fn move_lists(&mut self, entries: &[(u32, u32)], compacted_length: &mut usize) {
        let mut lookahead = Lookahead::new(entries);
        for &(offset, index) in entries {
            lookahead.advance(|later| self.prefetch_header(later.1));
            if self.header(index).offset != offset || (offset as usize) < *compacted_length {
                continue;
            }
            let (offset, length) = (offset as usize, self.neighbor_parts(index).0.len());
            self.slots
                .copy_within(offset..offset + length, *compacted_length);
            self.headers[index as usize].offset = *compacted_length as u32;
            *compacted_length += get_capacity(length);
        }
    }

    fn allocate_slot(&mut self, index: u32, capacity: usize) -> usize {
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
        if let Some(compaction) = &mut self.compaction {
            compaction.record_appended_slot(index, offset as u32, capacity);
        }
        offset
    }

    fn free_slot(&mut self, offset: usize, capacity: usize) {
        let is_reusable = (self.compaction.as_ref()).is_none_or(|it| offset < it.compacted_length);
        if capacity > 0 && is_reusable {
            self.free_offsets_by_capacity
                .entry(capacity)
                .or_default()
                .push(offset as u32);
            self.free_length += capacity;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::ops::Range;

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
            adjacency.advance_compaction(0);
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
        adjacency.advance_compaction(0);
        assert!(adjacency.slots.capacity() < 11_000);
        assert_eq!(*adjacency.neighbors(999), neighbors[..10]);
    }

    #[test]
    fn lists_stay_exact_while_edits_interleave_with_compaction_steps() {
        let mut random = StdRng::seed_from_u64(1);
        let mut adjacency = Adjacency::default();
        let mut degrees = vec![0; 70_000];
        let list_neighbors = |index: u32, positions: Range<u32>| -> Vec<_> {
            positions
                .map(|position| Vertex(index + 7 * position))
                .collect()
        };
        let (mut step_count, mut compaction_count) = (0, 0);
        for step in 0..1_000 {
            for _ in 0..if step == 0 { 100_000 } else { 300 } {
                // The first lists are long enough to defer changes, and new indexes keep appearing.
                let index = if random.random_bool(0.01) {
                    random.random_range(0..20)
                } else {
                    random.random_range(0..50_000 + 20 * step)
                };
                let old_degree: u32 = degrees[index as usize];
                let degree = match index {
                    0..20 if random.random_bool(0.5) => old_degree + 10,
                    0..20 => random.random_range(0..20_000),
                    _ => random.random_range(0..30),
                };
                degrees[index as usize] = degree;
                let [added, removed] =
                    [old_degree..degree, degree..old_degree].map(|it| list_neighbors(index, it));
                adjacency.edit_list(index, &added, &removed);
            }
            let was_compacting = adjacency.compaction.is_some();
            adjacency.advance_compaction(0);
            let has_finished = was_compacting && adjacency.compaction.is_none();
            step_count += usize::from(was_compacting);
            compaction_count += usize::from(has_finished);
            if has_finished || step % 20 == 0 {
                for (index, &degree) in (0..).zip(&degrees) {
                    let expected = list_neighbors(index, 0..degree);
                    assert!(
                        *adjacency.neighbors(index) == expected,
                        "step {step}, index {index}"
                    );
                }
            }
        }
        assert!(
            compaction_count >= 3 && step_count >= 10 * compaction_count,
            "{compaction_count} compactions took {step_count} steps"
        );
    }

    #[test]
    fn compaction_ends_although_every_list_moves_in_every_step() {
        let mut adjacency = Adjacency::default();
        let neighbors: Vec<_> = (0..=4_096).map(Vertex).collect();
        let (first, others) = neighbors.split_at(1);
        (0..200).for_each(|index| adjacency.edit_list(index, others, &[]));
        for (added, removed) in [(first, &[][..]), (&[], first)].repeat(20) {
            (0..200).for_each(|index| adjacency.edit_list(index, added, removed));
            adjacency.advance_compaction(0);
            assert!(adjacency.slots.len() < 6 * adjacency.neighbor_count());
        }
    }

    #[test]
    fn long_list_defers_changes_while_it_grows_and_shrinks() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut adjacency, mut expected) = (Adjacency::default(), BTreeSet::new());
        let mut deferred_count = 0;
        for step in 0..1_000 {
            let assignments: BTreeSet<_> = (0..100)
                .map(|_| Vertex(random.random_range(0..20_000)))
                .collect();
            let mut assign = |neighbor| {
                let is_present = random.random_bool(if step < 500 { 0.9 } else { 0.1 });
                _ = if is_present {
                    expected.insert(neighbor)
                } else {
                    expected.remove(&neighbor)
                };
                Assignment {
                    index: 3,
                    neighbor,
                    is_present,
                }
            };
            let assignments: Vec<_> = assignments.into_iter().map(&mut assign).collect();
            adjacency.apply_assignments(&assignments, |_, _| {});
            assert!(adjacency.neighbors(3).iter().eq(&expected), "step {step}");
            assert_eq!(adjacency.header(3).degree as usize, expected.len());
            deferred_count += adjacency.deferred_changes.len();
        }
        assert!(deferred_count > 300 && adjacency.deferred_changes.is_empty());
    }
}
