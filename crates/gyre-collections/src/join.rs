//! The join of two arrangements.
//!
//! When A changes by δA and B by δB, the join changes by δA ⋈ B + (A − δA) ⋈ δB, where A and B
//! include the changes. A pair of updates takes effect at the upper bound of their iterations, so
//! an update that meets an entry of a later iteration produces output for that iteration.

use gyre_dataflow::Context;
use hashbrown::HashMap;

use crate::collection::Partitioning;
use crate::index::Index;
use crate::time::{DelayQueue, get_time};
use crate::{Arrangement, Collection, Data, Diff, Time};

/// The updates of an [`Arrangement`] at one timestamp, or those of one of its keys.
type UpdateBatch<K, V> = [((K, V), Diff)];

/// Builds the operator that emits `combine` of each match. Its output has `partitioning`.
pub(crate) fn build_join<K: Data, V: Data, W: Data, L: Time, I>(
    left: &Arrangement<K, V, L, impl Time>,
    right: &Arrangement<K, W, L, impl Time>,
    partitioning: Partitioning,
    combine: impl Fn(&K, &V, &W) -> I + 'static,
) -> Collection<I::Item, L>
where
    I: IntoIterator<Item: Data>,
{
    let mut builder = left.updates.scope().new_operator("join");
    let left_input = builder.new_input(&left.updates);
    let right_input = builder.new_input(&right.updates);
    let left_index = left.share_index(&mut builder);
    let right_index = right.share_index(&mut builder);
    let (output, updates) = builder.new_output();
    let mut delayed = DelayQueue::new();
    builder.run_serially();
    builder.build(move |context: &mut Context| {
        let now: L = get_time(context);
        let (left_batch, right_batch) = (left_input.take(context), right_input.take(context));
        let (left_index, right_index) = (left_index.borrow(), right_index.borrow());
        let mut matches = Matches {
            now,
            current: delayed.take(now),
            delayed: &mut delayed,
        };
        let combine_swapped = |key: &K, right: &W, left: &V| combine(key, left, right);
        // The batch that is subtracted needs a hash table, so it should be the smaller one.
        let (left_excluded, right_excluded) = if left_batch.len() <= right_batch.len() {
            (&left_batch[..], &[][..])
        } else {
            (&[][..], &right_batch[..])
        };
        matches.probe_index(&left_batch, &right_index, right_excluded, &combine);
        matches.probe_index(&right_batch, &left_index, left_excluded, combine_swapped);
        output.send_all(matches.current);
        delayed.request_notifications(context);
    });
    Collection::from_parts(updates, partitioning, 0)
}

/// The output of one run.
struct Matches<'a, T, L> {
    now: L,
    current: Vec<(T, Diff)>,
    delayed: &'a mut DelayQueue<L, (T, Diff)>,
}

impl<T: Data, L: Time> Matches<'_, T, L> {
    /// Joins `batch` with `index` minus `excluded`, a batch that `index` received at this time.
    fn probe_index<K: Data, V: Data, W: Data, I: IntoIterator<Item = T>>(
        &mut self,
        batch: &UpdateBatch<K, V>,
        index: &Index<K, W, impl Time>,
        excluded: &UpdateBatch<K, W>,
        combine: impl Fn(&K, &V, &W) -> I,
    ) {
        if batch.is_empty() {
            return;
        }
        let excluded: HashMap<&K, &UpdateBatch<K, W>> = split_by_key(excluded).collect();
        let (mut groups, mut slots) = (Vec::new(), Vec::new());
        index.find_slots(split_by_key(batch), |group, slot| {
            groups.push(group);
            slots.push(slot);
        });
        for (position, (group, &slot)) in groups.into_iter().zip(&slots).enumerate() {
            index.prefetch_ahead(&slots, position);
            let key = &group[0].0.0;
            let emit = |output: &mut Vec<(T, Diff)>, other: &W, count: Diff| {
                for ((_, value), diff) in group {
                    for record in combine(key, value, other) {
                        output.push((record, diff.wrapping_mul(count)));
                    }
                }
            };
            let mut excluded = excluded.get(key).copied().unwrap_or_default();
            let mut cursor = index.get_cursor(slot);
            while let Some((other, mut count)) = cursor.read_value(self.now, |other, time, diff| {
                emit(self.delayed.get_mut(time), other, diff);
            }) {
                // An excluded value has no entry if its update cancelled the last one.
                while let [((_, value), diff), remainder @ ..] = excluded
                    && value <= other
                {
                    if value == other {
                        count = count.wrapping_sub(*diff);
                    } else {
                        emit(&mut self.current, value, diff.wrapping_neg());
                    }
                    excluded = remainder;
                }
                if count != 0 {
                    emit(&mut self.current, other, count);
                }
            }
            for ((_, value), diff) in excluded {
                emit(&mut self.current, value, diff.wrapping_neg());
            }
        }
    }
}

fn split_by_key<K: Eq, V>(
    batch: &UpdateBatch<K, V>,
) -> impl Iterator<Item = (&K, &UpdateBatch<K, V>)> {
    (batch.chunk_by(|left, right| left.0.0 == right.0.0)).map(|group| (&group[0].0.0, group))
}
