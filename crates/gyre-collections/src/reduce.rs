//! The reduction of each key's values.
//!
//! A key is evaluated when its input changes. Inside a loop, earlier epochs may have left it
//! entries at iterations that are not yet in effect. The output there was derived from the old
//! input, so the key is evaluated again at the earliest times at which one of them takes effect.
//! Each of those evaluations schedules the next.

use gyre_dataflow::insert_minimal;

use crate::index::{Cursor, SlotId};
use crate::time::{DelayQueue, get_time, is_less_equal};
use crate::{Arrangement, Data, Diff, Time, consolidate};

/// The values of one key in ascending order, each with its multiplicity, which is never 0.
///
/// Values are read on demand. A reduction that stops early costs only as much as it read, and is
/// not repeated for a later iteration's changes to the values that it skipped.
pub struct Values<'a, V, L, Origin = L> {
    first: Option<(&'a V, Diff)>,
    cursor: Cursor<'a, V, Origin>,
    now: L,
    /// The minimal times after `now` at which a value read so far changes.
    next_times: &'a mut Vec<L>,
}

impl<'a, V: Data, L: Time, Origin: Time> Values<'a, V, L, Origin> {
    #[inline]
    fn new(cursor: Cursor<'a, V, Origin>, now: L, next_times: &'a mut Vec<L>) -> Self {
        Self {
            first: None,
            cursor,
            now,
            next_times,
        }
    }
}

impl<'a, V: Data, L: Time, Origin: Time> Iterator for Values<'a, V, L, Origin> {
    type Item = (&'a V, Diff);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.first.is_some() {
            return self.first.take();
        }
        loop {
            let record_time = |_, time, _| {
                insert_minimal(self.next_times, time, |&left, &right| {
                    is_less_equal(left, right)
                });
            };
            let (value, count) = self.cursor.read_value(self.now, record_time)?;
            if count != 0 {
                return Some((value, count));
            }
        }
    }
}

/// Builds the operator `name`, whose output for each key with values is what `logic` appends.
pub(crate) fn build_reduce<K: Data, V: Data, W: Data, L: Time, Origin: Time>(
    input: &Arrangement<K, V, L, Origin>,
    name: &str,
    logic: impl Fn(&K, Values<'_, V, L, Origin>, &mut Vec<(W, Diff)>) + 'static,
) -> Arrangement<K, W, L> {
    let mut builder = input.updates.scope().new_operator(name);
    let changed_slots = builder.new_input(&input.changed_slots);
    let index = input.share_index(&mut builder);
    let mut delayed = DelayQueue::new();
    let mut slot_set = SlotSet::default();
    let (mut changes, mut next_times) = (Vec::new(), Vec::new());
    Arrangement::build(builder, move |context, writer| {
        let (now, index) = (get_time(context), index.borrow());
        let mut slots = changed_slots.take(context);
        let delayed_slots = delayed.take(now);
        if !delayed_slots.is_empty() {
            slots.extend(delayed_slots);
            slot_set.remove_duplicates(&mut slots, index.slot_count());
        }
        let output_slots = writer
            .index
            .ensure_slots(&slots, |&slot| index.get_key(slot));
        writer.reserve(slots.len(), slots.len());
        for (position, (&slot, &output_slot)) in slots.iter().zip(&output_slots).enumerate() {
            index.prefetch_ahead(&slots, position);
            writer.index.prefetch_ahead(&output_slots, position);

            let mut values = Values::new(index.get_cursor(slot), now, &mut next_times);
            values.first = values.next();
            if values.first.is_some() {
                logic(index.get_key(slot), values, &mut changes);
            }
            let previous = Values::new(writer.index.get_cursor(output_slot), now, &mut next_times);
            changes.extend(
                previous.map(|(value, count): (&W, Diff)| (value.clone(), count.wrapping_neg())),
            );
            consolidate(&mut changes);
            writer.write(output_slot, &changes);
            changes.clear();
            (next_times.drain(..)).for_each(|time| delayed.get_mut(time).push(slot));
        }
        delayed.request_notifications(context);
    })
}

/// One flag per slot; all clear between calls.
#[derive(Default)]
struct SlotSet(Vec<bool>);

impl SlotSet {
    /// Keeps the first occurrence of each of `slots`, which are below `slot_count`.
    fn remove_duplicates(&mut self, slots: &mut Vec<SlotId>, slot_count: usize) {
        self.0.resize(slot_count, false);
        slots.retain(|&slot| !std::mem::replace(&mut self.0[slot as usize], true));
        slots.iter().for_each(|&slot| self.0[slot as usize] = false);
    }
}
