use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::prelude::*;

use super::*;

fn assign_elements(lists: &mut PackedLists, index: u32, elements: &[Vertex], is_present: bool) {
    let assignments = elements.iter().map(|&element| Assignment {
        index,
        element,
        is_present,
    });
    lists.apply_assignments(&Vec::from_iter(assignments), |_, _| {});
}

fn read_list(lists: &PackedLists, index: u32) -> Vec<Vertex> {
    let mut elements = Vec::new();
    lists.append_to(index, &mut elements);
    elements
}

fn list_elements(index: u32, positions: Range<u32>) -> Vec<Vertex> {
    positions
        .map(|position| Vertex(index + 777 * position))
        .collect()
}

#[test]
fn every_read_matches_an_ordered_set_while_lists_grow_and_shrink_through_all_forms() {
    let mut random = StdRng::seed_from_u64(1);
    let (mut lists, mut copy) = (PackedLists::default(), PackedLists::default());
    let element_ranges = [1, 2, 4, 30, 200, 260, 300, 5_000];
    let mut expected_lists = element_ranges.map(|_| BTreeSet::new());
    for step in 0..12_000 {
        let index = random.random_range(0..element_ranges.len() as u32);
        let (range, expected) = (
            element_ranges[index as usize],
            &mut expected_lists[index as usize],
        );
        let probability = [0.9, 0.5, 0.0][step / 2_000 % 3];
        let count = *[1, 1, 3, 40, 400].choose(&mut random).unwrap();
        let outcomes = BTreeMap::from_iter((0..count).map(|_| {
            let element = Vertex(u32::MAX - random.random_range(0..range) * (u32::MAX / range));
            (element, random.random_bool(probability))
        }));
        let (mut assignments, mut changes) = (Vec::new(), [Vec::new(), Vec::new()]);
        for (element, is_present) in outcomes {
            assignments.push(Assignment {
                index,
                element,
                is_present,
            });
            let is_effective = if is_present {
                expected.insert(element)
            } else {
                expected.remove(&element)
            };
            changes[usize::from(is_present)].extend(is_effective.then_some(element));
        }
        let tag = step as u16 & PackedLists::MAX_TAG;
        lists.replace_tag(index, tag);
        let mut reported_changes = Vec::new();
        lists.apply_assignments(&assignments, |_, edit| {
            reported_changes.extend([edit.removed.to_vec(), edit.added.to_vec()])
        });
        assert_eq!(reported_changes, changes);

        let (elements, mut visited) = (read_list(&lists, index), Vec::new());
        lists.for_each(index, |element| visited.push(element));
        assert!(
            elements.iter().eq(&*expected) && visited == elements,
            "step {step}"
        );
        assert_eq!(
            (lists.get_length(index) as usize, lists.get_tag(index)),
            (expected.len(), tag)
        );
        let (start, limit) = (assignments[0].element, random.random_range(0..300));
        assert!(
            lists
                .read_page(index, start, limit)
                .iter()
                .eq(expected.range(start..).take(limit))
        );

        let (mut bytes, mut expected_bytes) = (Vec::new(), Vec::new());
        lists.encode_list(index, &mut bytes);
        write_list(&elements, &mut expected_bytes);
        assert_eq!(bytes, expected_bytes);
        assert!(
            copy.decode_list(index, &mut Decoder::new(&bytes[..bytes.len() - 1]))
                .is_err()
        );
        copy.decode_list(index, &mut Decoder::new(&bytes)).unwrap();
        assert_eq!(read_list(&copy, index), elements);
        let element_count: usize = expected_lists.iter().map(BTreeSet::len).sum();
        assert_eq!(
            [lists.element_count(), copy.element_count()],
            [element_count; 2]
        );
    }
}

#[test]
fn edit_of_a_list_with_a_saturated_length_rewrites_one_chunk() {
    let mut lists = PackedLists::default();
    let length = SATURATED_LENGTH as u32 - 1;
    lists.set_list(2, &list_elements(0, 0..length));
    let word_count = lists.arena.words.len();
    for count in 1..=3 {
        assign_elements(&mut lists, 2, &[Vertex(count * 100_000)], true);
        assert_eq!(lists.get_length(2), length + count);
    }
    assert!(lists.arena.words.len() <= word_count + 3 * MAX_CHUNK_LENGTH);
    assign_elements(&mut lists, 2, &list_elements(0, 0..length), false);
    assert_eq!(
        read_list(&lists, 2),
        [100_000, 200_000, 300_000].map(Vertex)
    );
    assert_eq!(lists.element_count(), 3);
}

#[test]
fn memory_returns_after_deletions_without_further_edits() {
    let mut lists = PackedLists::default();
    let elements = list_elements(0, 0..300);
    (0..10_000).for_each(|index| lists.set_list(index, &elements));
    let capacity = lists.arena.words.capacity();
    (0..10_000).for_each(|index| lists.set_list(index, &elements[..30]));
    (0..10).for_each(|_| lists.advance_compaction());
    assert!(lists.arena.words.capacity() < capacity / 8);
    assert_eq!(read_list(&lists, 9_999), elements[..30]);
}

#[test]
fn lists_stay_exact_while_edits_interleave_with_compaction_steps() {
    let mut random = StdRng::seed_from_u64(1);
    let (mut lists, mut lengths) = (PackedLists::default(), vec![0; 70_000]);
    let (mut interleaved_edit_count, mut compaction_count) = (0, 0);
    for step in 0..300_000 {
        // The first lists are long, and new indexes keep appearing.
        let index_count = if random.random_bool(0.001) {
            20
        } else {
            40_000 + step / 10
        };
        let index = random.random_range(0..index_count);
        let length = random.random_range(0..if index < 20 { 20_000 } else { 30 });
        let old_length = std::mem::replace(&mut lengths[index as usize], length);
        let was_compacting = lists.arena.compaction.is_some();
        assign_elements(
            &mut lists,
            index,
            &list_elements(index, old_length..length),
            true,
        );
        assign_elements(
            &mut lists,
            index,
            &list_elements(index, length..old_length),
            false,
        );
        let has_finished = was_compacting && lists.arena.compaction.is_none();
        interleaved_edit_count += usize::from(was_compacting);
        compaction_count += usize::from(has_finished);
        if has_finished || step % 10_000 == 0 {
            for (index, &length) in (0..).zip(&lengths) {
                assert!(
                    read_list(&lists, index) == list_elements(index, 0..length),
                    "step {step}, index {index}"
                );
            }
        }
    }
    assert!(
        compaction_count >= 3 && interleaved_edit_count >= 1_000 * compaction_count,
        "{compaction_count} compactions overlapped {interleaved_edit_count} edits"
    );
}

#[test]
fn compaction_ends_although_every_list_moves_in_every_step() {
    let mut lists = PackedLists::default();
    for length in (2..=128).chain((2..128).rev()) {
        (0..5_000).for_each(|index| lists.set_list(index, &list_elements(0, 0..length)));
        lists.advance_compaction();
        assert!(
            lists.arena.words.len() < lists.element_count() + 40_000,
            "length {length}"
        );
    }
}
