//! An ordered map that is readable as of any recent epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::Peekable;

use gyre_dataflow::{DecodeError, Epoch, EpochMap, Record, StateWriter, codec};
use itertools::{Either, EitherOrBoth, Itertools};

use super::sorted_run::{Page, RunBuilder, SortedRun};
use crate::accounts::Chunk;

const PAGE_TABLE: u8 = 0;
const HISTORY_TABLE: u8 = 1;

/// The most assignments that an [`AssignmentBuffer`] holds uncompressed.
const MAX_PENDING_COUNT: usize = if cfg!(test) { 50 } else { 1 << 16 };

/// The number of current and replaced entries after which a listing ends its page.
const MAX_EXAMINED_COUNT: usize = if cfg!(test) { 60 } else { 1 << 13 };

/// The pages that one call of [`VersionedMap::find_values`] may decode, besides two per later epoch.
const MAX_DECODED_PAGE_COUNT: usize = if cfg!(test) { 4 } else { 1 << 10 };

/// The new or previous values of some keys. `None` stands for no entry.
pub(super) type ChangeRun<K, V> = SortedRun<K, Option<V>>;

/// Collects one epoch's assignments.
pub(super) struct AssignmentBuffer<K, V> {
    runs: Vec<ChangeRun<K, V>>,
    pending: Vec<(K, Option<V>)>,
}

impl<K: Record + Ord + Copy, V: Record> AssignmentBuffer<K, V> {
    pub fn new() -> Self {
        Self {
            runs: Vec::new(),
            pending: Vec::new(),
        }
    }

    /// Sets or deletes the entry of `key`. The last assignment of a key takes effect.
    pub fn push(&mut self, key: K, value: Option<V>) {
        self.pending.push((key, value));
        if self.pending.len() == MAX_PENDING_COUNT {
            self.write_run();
        }
    }

    fn write_run(&mut self) {
        self.pending.reverse();
        self.pending.sort_by_key(|assignment| assignment.0);
        self.pending.dedup_by_key(|assignment| assignment.0);
        let mut builder = RunBuilder::new();
        (self.pending.drain(..)).for_each(|(key, value)| builder.push(key, value));
        self.runs.push(builder.finish());
    }

    /// Returns the input of [`VersionedMap::apply_epoch`].
    pub fn finish(mut self) -> Vec<ChangeRun<K, V>> {
        if !self.pending.is_empty() {
            self.write_run();
        }
        self.runs
    }
}

pub(super) struct VersionedMap<K, V> {
    /// By first key.
    pages: BTreeMap<K, Page<K, V>>,
    /// The values that each recent epoch has replaced.
    history: EpochMap<ChangeRun<K, V>>,
    /// The first keys of the pages that were written or removed since the last checkpoint.
    unsaved_keys: BTreeSet<K>,
}

impl<K: Record + Ord + Copy, V: Record + PartialEq> VersionedMap<K, V> {
    pub fn new() -> Self {
        Self {
            pages: BTreeMap::new(),
            history: EpochMap::default(),
            unsaved_keys: BTreeSet::new(),
        }
    }

    /// Applies `runs` in order, as the only changes of `epoch`, and expires old epochs.
    pub fn apply_epoch(&mut self, epoch: Epoch, runs: Vec<ChangeRun<K, V>>) {
        let mut assignments = (runs.into_iter().rev().enumerate())
            .map(|(age, run)| {
                run.into_entries()
                    .map(move |(key, value)| (key, age, value))
            })
            .kmerge_by(|left, right| (left.0, left.1) < (right.0, right.1))
            .dedup_by(|left, right| left.0 == right.0)
            .map(|(key, _, value)| (key, value))
            .peekable();
        let mut previous_values = RunBuilder::new();
        while let Some(&(key, _)) = assignments.peek() {
            self.rewrite_pages(key, &mut assignments, &mut previous_values);
        }
        let previous_values = previous_values.finish();
        self.history.expire_history(epoch);
        // No query asks about the state before epoch 0.
        if !previous_values.pages.is_empty() && epoch > 0 {
            self.history.insert(epoch, previous_values);
        }
    }

    /// Returns the first key of the page that holds `key`, or would.
    fn find_page(&self, key: K) -> Option<K> {
        let page = self.pages.range(..=key).next_back();
        Some(*page.or(self.pages.first_key_value())?.0)
    }

    /// Applies the leading `assignments` to the page of `key`. If few entries remain, they join the next page.
    fn rewrite_pages(
        &mut self,
        key: K,
        assignments: &mut Peekable<impl Iterator<Item = (K, Option<V>)>>,
        previous_values: &mut RunBuilder<K, Option<V>>,
    ) {
        let (mut builder, mut page_key) = (RunBuilder::new(), self.find_page(key));
        loop {
            let page = page_key.and_then(|key| self.pages.remove(&key));
            self.unsaved_keys.extend(page_key);
            page_key = page_key.and_then(|key| Some(*self.pages.range(key..).next()?.0));
            let new_entries = assignments
                .peeking_take_while(|assignment| page_key.is_none_or(|end| assignment.0 < end));
            let old_entries = page.iter().flat_map(Page::iterate_entries);
            for entries in old_entries.merge_join_by(new_entries, |old, new| old.0.cmp(&new.0)) {
                let (key, old_value, new_value) = match entries {
                    EitherOrBoth::Left((key, value)) => {
                        builder.push(key, value);
                        continue;
                    }
                    EitherOrBoth::Right((key, new)) => (key, None, new),
                    EitherOrBoth::Both((key, old), (_, new)) => (key, Some(old), new),
                };
                if old_value != new_value {
                    previous_values.push(key, old_value);
                }
                (new_value.into_iter()).for_each(|value| builder.push(key, value));
            }
            if page_key.is_none() || !builder.has_short_page() {
                break;
            }
        }
        for (key, page) in builder.finish().pages {
            self.pages.insert(key, page);
            self.unsaved_keys.insert(key);
        }
    }

    /// Iterates over the entries of the newest epoch from `start` on.
    fn iterate_newest(&self, start: K) -> impl Iterator<Item = (K, Option<V>)> {
        (self.pages.range(self.find_page(start).unwrap_or(start)..))
            .flat_map(|(_, page)| page.iterate_entries())
            .skip_while(move |entry| entry.0 < start)
            .map(|(key, value)| (key, Some(value)))
    }

    pub fn get(&self, epoch: Epoch, key: K) -> Option<V> {
        self.find_values(epoch, &[key]).pop()?
    }

    /// Returns whether the history that [`Self::find_values`] decodes for `keys` is short enough for one
    /// request.
    pub fn is_lookup_short(&self, epoch: Epoch, keys: &[K]) -> bool {
        let page_counts = (self.history.iterate_after(epoch))
            .map(|changes| changes.iterate_key_pages(keys).skip(2).count());
        let mut totals = page_counts.scan(0, |total, page_count| {
            *total += page_count;
            Some(*total)
        });
        totals.all(|total| total <= MAX_DECODED_PAGE_COUNT)
    }

    /// Returns the value at `epoch` of each of the strictly ascending `keys`. It decodes each page once.
    pub fn find_values(&self, epoch: Epoch, keys: &[K]) -> Vec<Option<V>> {
        // An element is `None` until a source has supplied its key.
        let mut values = Vec::from_iter(keys.iter().map(|_| None));
        let mut missing_count = keys.len();
        let runs = self.history.iterate_after(epoch);
        for page in runs.flat_map(|changes| changes.iterate_key_pages(keys)) {
            for (key, value) in page.iterate_entries() {
                if let Ok(index) = keys.binary_search(&key)
                    && values[index].is_none()
                {
                    values[index] = Some(value);
                    missing_count -= 1;
                }
            }
            if missing_count == 0 {
                break;
            }
        }
        let missing_keys = (keys.iter().zip(&values)).filter(|(_, value)| value.is_none());
        let page_keys = missing_keys.filter_map(|(&key, _)| self.find_page(key));
        for page_key in Vec::from_iter(page_keys.dedup()) {
            for (key, value) in self.pages[&page_key].iterate_entries() {
                if let Ok(index) = keys.binary_search(&key) {
                    values[index].get_or_insert(Some(value));
                }
            }
        }
        values.into_iter().map(Option::flatten).collect()
    }

    /// Iterates over the keys from `start` on that `epoch` has changed.
    pub fn iterate_changed_keys(&self, epoch: Epoch, start: K) -> impl Iterator<Item = K> {
        (self.history.get(epoch).into_iter())
            .flat_map(move |changes| changes.iterate_from(start))
            .map(|change| change.0)
    }

    /// Returns at most `limit` entries at `epoch` from `start` through `last`, and the `start` of the
    /// next page. A page ends early, and can be empty, once [`MAX_EXAMINED_COUNT`] entries have been read.
    pub fn list_page(&self, epoch: Epoch, start: K, last: K, limit: usize) -> Chunk<(K, V), K> {
        let changes = (self.history.iterate_after(epoch))
            .map(|changes| Either::Left(changes.iterate_from(start)));
        let sources = changes.chain([Either::Right(self.iterate_newest(start))]);
        // The oldest source that has a key holds its value at `epoch`.
        let entries = (sources.enumerate())
            .map(|(index, source)| {
                (source.take_while(move |entry| entry.0 <= last))
                    .map(move |(key, value)| (key, index, value))
            })
            .kmerge_by(|left, right| (left.0, left.1) < (right.0, right.1));
        let (mut page, mut previous_key) = (Vec::new(), None);
        for (examined_count, (key, _, value)) in entries.enumerate() {
            if previous_key.replace(key) == Some(key) {
                continue;
            }
            if page.len() == limit || examined_count >= MAX_EXAMINED_COUNT {
                return (page, Some(key));
            }
            page.extend(value.map(|value| (key, value)));
        }
        (page, None)
    }

    pub fn checkpoint(&mut self, writer: &mut StateWriter) {
        if writer.table(PAGE_TABLE).start_rewrite() {
            self.unsaved_keys.extend(self.pages.keys());
        }
        for key in std::mem::take(&mut self.unsaved_keys) {
            (writer.table(PAGE_TABLE)).set_encoded(&key, self.pages.get(&key));
        }
        self.history.expire_history(writer.epoch());
        self.history.checkpoint(writer.table(HISTORY_TABLE));
        self.history.declare_expiry(writer.table(HISTORY_TABLE));
    }

    pub fn restore(&mut self, table: u8, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        if table == HISTORY_TABLE {
            return self.history.restore(key, value);
        }
        (self.pages).insert(codec::decode(key)?, codec::decode(value)?);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::super::sorted_run::PAGE_LENGTH;
    use super::*;

    #[test]
    fn every_epoch_equals_a_copy_of_the_map_and_pages_stay_half_full() {
        for seed in 0..8 {
            let mut random = StdRng::seed_from_u64(seed);
            let (mut map, mut copies) = (VersionedMap::<u64, u8>::new(), Vec::new());
            let mut expected = BTreeMap::new();
            for epoch in 0..30 {
                let (mut buffer, density) = (AssignmentBuffer::new(), random.random::<f64>());
                for _ in 0..[0, 3, 40, 2000][random.random_range(0..4)] {
                    let key = random.random_range(0..600);
                    let value =
                        (random.random_bool(density.powi(2))).then(|| random.random_range(0..3));
                    buffer.push(key, value);
                    _ = match value {
                        Some(value) => expected.insert(key, value),
                        None => expected.remove(&key),
                    };
                }
                map.apply_epoch(epoch, buffer.finish());
                copies.push(expected.clone());
                assert!(map.pages.len() <= expected.len() / (PAGE_LENGTH / 2) + 1);
            }
            for (epoch, expected) in (0..).zip(&copies) {
                assert!((0..600).all(|key| map.get(epoch, key) == expected.get(&key).copied()));
                let keys = Vec::from_iter((0..600).filter(|_| random.random_bool(0.2)));
                let expected_values = keys.iter().map(|key| expected.get(key).copied());
                assert_eq!(
                    map.find_values(epoch, &keys),
                    Vec::from_iter(expected_values)
                );
                assert!(map.is_lookup_short(epoch, &keys[..1]));
                let (mut entries, mut start) = (Vec::new(), Some(50));
                while let Some(key) = start {
                    let page;
                    (page, start) = map.list_page(epoch, key, 500, random.random_range(1..40));
                    entries.extend(page);
                }
                let expected_entries = expected.range(50..=500).map(|(&key, &value)| (key, value));
                assert_eq!(entries, Vec::from_iter(expected_entries));
                let previous = &copies[(epoch as usize).saturating_sub(1)];
                let changed_keys = (50..600).filter(|key| previous.get(key) != expected.get(key));
                assert!(map.iterate_changed_keys(epoch, 50).eq(changed_keys));
            }
        }
    }
}
