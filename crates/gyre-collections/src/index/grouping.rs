//! A counting sort that groups a batch of updates by key without comparing keys.

use super::{Index, SlotId};
use crate::{Data, Diff, Time};

/// A batch of updates with those of each key adjacent.
pub(crate) struct Groups<V> {
    /// The keys, in the order of their first update. That order is deterministic.
    pub(crate) slots: Vec<SlotId>,
    /// The end of each key's part of `changes`.
    pub(crate) ends: Vec<usize>,
    pub(crate) changes: Vec<(V, Diff)>,
}

#[derive(Default)]
pub(crate) struct Grouper {
    /// One per slot; all 0 between batches.
    counters: Vec<u32>,
}

impl Grouper {
    /// Groups `updates` by their slot in `index`, and creates the missing slots.
    pub(crate) fn group_updates<K: Data, V: Data, L: Time>(
        &mut self,
        index: &mut Index<K, V, L>,
        updates: Vec<((K, V), Diff)>,
    ) -> Groups<V> {
        let update_count = updates.len();
        assert!(
            u32::try_from(update_count).is_ok(),
            "update_count {update_count} of one timestamp and worker exceeds 2^32 - 1",
        );
        // Each pass does one thing, so that the processor overlaps its cache misses.
        let update_slots = index.ensure_slots(&updates, |((key, _), _)| key);
        self.counters.resize(index.slot_count(), 0);
        let counters = &mut self.counters[..];

        let mut slots = vec![0; update_count.min(counters.len() + 1)];
        let mut slot_count = 0;
        for &slot in &update_slots {
            slots[slot_count] = slot;
            slot_count += usize::from(counters[slot as usize] == 0);
            counters[slot as usize] += 1;
        }
        slots.truncate(slot_count);

        let mut start = 0;
        for &slot in &slots {
            start += std::mem::replace(&mut counters[slot as usize], start);
        }

        let mut changes = Vec::with_capacity(update_count);
        let destinations = changes.spare_capacity_mut();
        for (((_, value), diff), &slot) in updates.into_iter().zip(&update_slots) {
            destinations[counters[slot as usize] as usize].write((value, diff));
            counters[slot as usize] += 1;
        }
        // SAFETY: The groups' ranges partition `0..update_count`, and each was filled by as many
        // updates as were counted for it.
        unsafe { changes.set_len(update_count) };

        let ends = (slots.iter())
            .map(|&slot| std::mem::take(&mut counters[slot as usize]) as usize)
            .collect();
        Groups {
            slots,
            ends,
            changes,
        }
    }
}
