//! The join of two arrangements.
//!
//! A pair of updates takes effect at the upper bound of their iterations, so an update that meets
//! an entry of a later iteration changes the join at that iteration.
//!
//! All changes to a pair of values at one timestamp are summed before a closure gets the pair. The
//! sum is 0 for a pair that never exists, such as an old left value with a new right one.

use std::ops::Range;

use gyre_dataflow::Context;
use hashbrown::HashMap;

use crate::collection::Partitioning;
use crate::index::Index;
use crate::shared_value::{SharedValue, ValueCache};
use crate::time::{DelayQueue, get_time};
use crate::{Arrangement, Collection, Data, Diff, Time, consolidate};

/// The updates of an [`Arrangement`] at one timestamp.
type UpdateBatch<K, V> = [((K, V), Diff)];

/// A change to a match at a later iteration. One value can be part of any number of them.
type DelayedMatch<K, V, W> = ((SharedValue<K>, SharedValue<V>, SharedValue<W>), Diff);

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
    build_operator(left, right, partitioning, combine, |_, _| {})
}

/// Builds the operators that keep the `pairs` whose key is not in `keys`, and emit no other pair.
pub(crate) fn build_antijoin<K: Data, V: Data, L: Time>(
    pairs: &Arrangement<K, V, L, impl Time>,
    keys: &Arrangement<K, (), L>,
) -> Collection<(K, V), L> {
    let select_pair = |key: &K, value: &V, _: &()| [(key.clone(), value.clone())];
    let subtract_pairs = |matches: &mut Vec<_>, batch: Vec<((K, V), Diff)>| {
        let has_matches = !matches.is_empty();
        matches.extend((batch.into_iter()).map(|(pair, diff)| (pair, diff.wrapping_neg())));
        if has_matches {
            consolidate(matches);
        }
    };
    let negated = build_operator(
        pairs,
        keys,
        Partitioning::ByKey,
        select_pair,
        subtract_pairs,
    );
    // Clusters store a hash of the graph, which must remain that of `pairs - semijoin`.
    let empty = pairs.with_updates(pairs.updates.without_records(), Partitioning::ByKey);
    empty.concat(&negated.negate())
}

/// Like [`build_join`]. `finish_output` gets the output and the left input of each run.
fn build_operator<K: Data, V: Data, W: Data, L: Time, I>(
    left: &Arrangement<K, V, L, impl Time>,
    right: &Arrangement<K, W, L, impl Time>,
    partitioning: Partitioning,
    combine: impl Fn(&K, &V, &W) -> I + 'static,
    finish_output: impl Fn(&mut Vec<(I::Item, Diff)>, Vec<((K, V), Diff)>) + 'static,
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
    let mut delayed = DelayQueue::<L, DelayedMatch<K, V, W>>::new();
    builder.run_serially();
    builder.build(move |context: &mut Context| {
        let now: L = get_time(context);
        let (left_batch, right_batch) = (left_input.take(context), right_input.take(context));
        let mut records = Vec::new();
        visit_net_changes(
            (&left_batch, &left_index.borrow()),
            (&right_batch, &right_index.borrow()),
            now,
            &mut delayed,
            |(key, left, right), diff| {
                records.extend((combine(key, left, right).into_iter()).map(|it| (it, diff)));
            },
        );
        finish_output(&mut records, left_batch);
        output.send_all(records);
        delayed.request_notifications(context);
    });
    Collection::from_parts(updates, partitioning, 0)
}

/// Calls `visit` once for each match whose multiplicity changes at `now`, and adds the changes at
/// later iterations to `delayed`. Each index includes its batch.
fn visit_net_changes<K: Data, V: Data, W: Data, L: Time>(
    (left_batch, left_index): (&UpdateBatch<K, V>, &Index<K, V, impl Time>),
    (right_batch, right_index): (&UpdateBatch<K, W>, &Index<K, W, impl Time>),
    now: L,
    delayed: &mut DelayQueue<L, DelayedMatch<K, V, W>>,
    mut visit: impl FnMut((&K, &V, &W), Diff),
) {
    let due_updates = delayed.take(now);
    let mut due_diffs = HashMap::<(&K, &V, &W), Diff>::with_capacity(due_updates.len());
    for ((key, left, right), diff) in &due_updates {
        let sum = due_diffs.entry((key, left, right)).or_default();
        *sum = sum.wrapping_add(*diff);
    }
    let (mut keys, mut left_values, mut right_values) =
        (ValueCache::new(), ValueCache::new(), ValueCache::new());
    let mut add_change = |time: L, key, left, right, mut diff: Diff| {
        if time != now {
            let owned = (
                keys.share_value(key),
                left_values.share_value(left),
                right_values.share_value(right),
            );
            return delayed.get_mut(time).push((owned, diff));
        }
        if !due_diffs.is_empty() {
            diff = diff.wrapping_add(due_diffs.remove(&(key, left, right)).unwrap_or(0));
        }
        if diff != 0 {
            visit((key, left, right), diff);
        }
    };

    // A match has a change to its left value, to its right value, to both, or only a delayed one.
    let (mut left, mut right) = (JoinInput::new(left_batch), JoinInput::new(right_batch));
    let common_keys = if left_batch.len() <= right_batch.len() {
        left.index_common_keys(&mut right)
    } else {
        right.index_common_keys(&mut left)
    };
    right.match_unchanged_values(right_index, left_batch, now, &mut add_change);
    left.match_unchanged_values(
        left_index,
        right_batch,
        now,
        |time, key, right, left, diff| {
            add_change(time, key, left, right, diff);
        },
    );
    for key in common_keys {
        let right_changes = &*right.get_changes(key);
        for left in left.get_changes(key) {
            for right in right_changes {
                let diff = (left.new_count.wrapping_mul(right.new_count))
                    .wrapping_sub(left.get_old_count().wrapping_mul(right.get_old_count()));
                add_change(now, key, left.value, right.value, diff);
            }
        }
    }
    for ((key, left, right), _) in &due_updates {
        add_change(now, key, left, right, 0);
    }
}

/// An update with the multiplicity that its value has after it.
struct ValueChange<'a, V> {
    value: &'a V,
    diff: Diff,
    new_count: Diff,
}

impl<V> ValueChange<'_, V> {
    fn get_old_count(&self) -> Diff {
        self.new_count.wrapping_sub(self.diff)
    }
}

/// One input of one run.
struct JoinInput<'a, K, V> {
    batch: &'a UpdateBatch<K, V>,
    /// The updates of the keys that both inputs have.
    changes: Vec<ValueChange<'a, V>>,
    /// The range of each such key in `changes`.
    ranges: HashMap<&'a K, Range<usize>>,
}

impl<'a, K: Data, V: Data> JoinInput<'a, K, V> {
    fn new(batch: &'a UpdateBatch<K, V>) -> Self {
        Self {
            batch,
            changes: Vec::new(),
            ranges: HashMap::new(),
        }
    }

    /// Fills `changes` of both inputs, and returns their keys. `other` should be the larger input.
    fn index_common_keys<W: Data>(&mut self, other: &mut JoinInput<'a, K, W>) -> Vec<&'a K> {
        let mut keys = Vec::new();
        if self.batch.is_empty() {
            return keys;
        }
        let groups: HashMap<_, _> = split_by_key(self.batch).collect();
        for (key, other_group) in split_by_key(other.batch) {
            if let Some(&group) = groups.get(key) {
                self.add_changes(key, group);
                other.add_changes(key, other_group);
                keys.push(key);
            }
        }
        keys
    }

    fn add_changes(&mut self, key: &'a K, group: &'a UpdateBatch<K, V>) {
        let start = self.changes.len();
        // `new_count` stays 0 if the update has cancelled the value's last entry.
        (self.changes).extend(group.iter().map(|((_, value), diff)| ValueChange {
            value,
            diff: *diff,
            new_count: 0,
        }));
        self.ranges.insert(key, start..self.changes.len());
    }

    fn get_changes(&mut self, key: &K) -> &mut [ValueChange<'a, V>] {
        &mut self.changes[self.ranges.get(key).cloned().unwrap_or_default()]
    }

    /// Joins `other_batch` with this input's `index`, and passes each match with its time to `visit`.
    /// A value in `changes` has no match at `now`; its `new_count` is set instead.
    fn match_unchanged_values<W: Data, L: Time>(
        &mut self,
        index: &'a Index<K, V, impl Time>,
        other_batch: &'a UpdateBatch<K, W>,
        now: L,
        mut visit: impl FnMut(L, &'a K, &'a W, &'a V, Diff),
    ) {
        let (mut groups, mut slots) = (Vec::new(), Vec::new());
        index.find_slots(split_by_key(other_batch), |group, slot| {
            groups.push(group);
            slots.push(slot);
        });
        for (position, (group, &slot)) in groups.into_iter().zip(&slots).enumerate() {
            index.prefetch_ahead(&slots, position);
            let key = &group[0].0.0;
            let mut visit_entry = |value: &'a V, time: L, count: Diff| {
                for ((_, other), diff) in group {
                    visit(time, key, other, value, diff.wrapping_mul(count));
                }
            };
            let mut changes = self.get_changes(key).iter_mut().peekable();
            let mut cursor = index.get_cursor(slot);
            while let Some((value, count)) = cursor.read_value(now, &mut visit_entry) {
                while changes.next_if(|change| change.value < value).is_some() {}
                match changes.next_if(|change| change.value == value) {
                    Some(change) => change.new_count = count,
                    None if count != 0 => visit_entry(value, now, count),
                    None => {}
                }
            }
        }
    }
}

fn split_by_key<K: Eq, V>(
    batch: &UpdateBatch<K, V>,
) -> impl Iterator<Item = (&K, &UpdateBatch<K, V>)> {
    (batch.chunk_by(|left, right| left.0.0 == right.0.0)).map(|group| (&group[0].0.0, group))
}
