//! One worker's rows of one result, with their recent versions and the changes in flight.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound;

use gyre_collections::{Data, consolidate};
use gyre_dataflow::{DecodeError, Epoch, History, QueryError, StateWriter, codec};
use itertools::{EitherOrBoth, Itertools};

use super::page::take_page;
use super::summary::Totals;

const ROW_TABLE: u8 = 0;
const HISTORY_TABLE: u8 = 1;

/// Pending changes are not consolidated below this count.
const MIN_CONSOLIDATED_COUNT: usize = 1 << 12;

/// The most entries of the undo log that one page of changes visits.
const CHANGE_PAGE_LENGTH: usize = 4096;

/// The most encoded bytes of a page of changes with more than one row.
const CHANGE_PAGE_BYTES: usize = 256 << 10;

/// Rows with whether each was added, and the start of the next page.
pub(super) type ChangePage<Row> = (Vec<(Row, bool)>, Option<usize>);

/// A row, or with `None` the position before all rows of a key.
type RowPosition<K, V> = (K, Option<V>);

/// The rows of a result whose keys one worker owns.
pub(super) struct Table<K, V> {
    /// The nonzero multiplicities. A row is part of the result while its multiplicity is positive.
    multiplicities: BTreeMap<RowPosition<K, V>, i64>,
    /// Whether each row that an epoch added or removed was present before it.
    history: History<(K, V), bool>,
    /// The multiplicities that were assigned since the last checkpoint, in order.
    unsaved_rows: Vec<((K, V), i64)>,
    /// The changes of the epoch in flight.
    pending: Vec<((K, V), i64)>,
    /// The length of `pending` after it was last consolidated.
    consolidated_count: usize,
}

impl<K: Data, V: Data> Table<K, V> {
    pub fn new() -> Self {
        Self {
            multiplicities: BTreeMap::new(),
            history: History::default(),
            unsaved_rows: Vec::new(),
            pending: Vec::new(),
            consolidated_count: 0,
        }
    }

    /// Adds changes of the epoch in flight. Those that cancel are dropped in amortized O(log n).
    pub fn add_pending(&mut self, mut updates: Vec<((K, V), i64)>) {
        if self.pending.len() > 2 * self.consolidated_count.max(MIN_CONSOLIDATED_COUNT) {
            consolidate(&mut self.pending);
            self.consolidated_count = self.pending.len();
        }
        self.pending.append(&mut updates);
    }

    /// Applies the pending changes as `epoch`, and returns the change of the result's totals.
    pub fn commit_epoch(&mut self, epoch: Epoch) -> Totals {
        let mut updates = std::mem::take(&mut self.pending);
        self.consolidated_count = 0;
        consolidate(&mut updates);
        let (mut totals, mut previous_rows) = (Totals::default(), Vec::new());
        let mut encoded_row = Vec::new();
        for (row, count) in &mut updates {
            let previous_count = self.add_multiplicity(row.clone(), *count);
            *count = count.wrapping_add(previous_count);
            let was_present = previous_count > 0;
            if was_present != (*count > 0) {
                encoded_row.clear();
                codec::encode_into(row, &mut encoded_row);
                totals.record_change(&encoded_row, !was_present);
                previous_rows.push((row.clone(), was_present));
            }
        }
        self.history.record(epoch, previous_rows);
        self.unsaved_rows.append(&mut updates);
        totals
    }

    /// Adds `count` to the multiplicity of a row, and returns the previous one.
    fn add_multiplicity(&mut self, (key, value): (K, V), count: i64) -> i64 {
        match self.multiplicities.entry((key, Some(value))) {
            Entry::Vacant(entry) => {
                entry.insert(count);
                0
            }
            Entry::Occupied(mut entry) => match entry.get().wrapping_add(count) {
                0 => entry.remove(),
                sum => entry.insert(sum),
            },
        }
    }

    /// Iterates over the rows of `epoch` that follow `after` and, if given, have `key`.
    pub fn iterate_rows<'a>(
        &'a self,
        epoch: Epoch,
        key: Option<&'a K>,
        after: Option<(K, V)>,
    ) -> impl Iterator<Item = (&'a K, &'a V)> {
        let after = after.map(|(key, value)| (key, Some(value)));
        let start = after.max(key.map(|key| (key.clone(), None)));
        let has_key = move |row_key: &K| key.is_none_or(|key| key == row_key);

        let lower_bound = start.as_ref().map_or(Bound::Unbounded, Bound::Excluded);
        let current_rows = (self.multiplicities.range((lower_bound, Bound::Unbounded)))
            .take_while(move |((row_key, _), _)| has_key(row_key))
            .filter(|&(_, &count)| count > 0)
            .filter_map(|((key, value), _)| Some((key, value.as_ref()?)));
        // A row's oldest later change tells whether it was present at `epoch`.
        let changed_rows = (self.history.iterate_after(epoch).enumerate())
            .map(move |(epoch_index, changes)| {
                let first_index = start.as_ref().map_or(0, |(start_key, start_value)| {
                    let start = (start_key, start_value.as_ref());
                    changes.partition_point(|((key, value), _)| (key, Some(value)) <= start)
                });
                (changes[first_index..].iter())
                    .take_while(move |(row, _)| has_key(&row.0))
                    .map(move |((key, value), was_present)| {
                        ((key, value), epoch_index, *was_present)
                    })
            })
            .kmerge()
            .dedup_by(|first, later| first.0 == later.0);
        current_rows
            .merge_join_by(changed_rows, |row, change| row.cmp(&change.0))
            .filter_map(|entry| match entry {
                EitherOrBoth::Left(row) => Some(row),
                EitherOrBoth::Right((row, _, was_present))
                | EitherOrBoth::Both(_, (row, _, was_present)) => was_present.then_some(row),
            })
    }

    /// Returns a page of the rows that `epoch`, which must be above 0, removed and then of those that
    /// it added.
    pub fn list_changes(
        &self,
        epoch: Epoch,
        start: usize,
    ) -> Result<ChangePage<&(K, V)>, QueryError> {
        let changes = self.history.get_changes(epoch);
        let end = (start + CHANGE_PAGE_LENGTH).min(2 * changes.len());
        let select_row = |position: usize| {
            let (row, was_present) = &changes[position % changes.len()];
            (*was_present == (position < changes.len())).then_some((row, !was_present))
        };
        let rows = (start..end).filter_map(select_row);
        let (rows, _) = take_page(rows, CHANGE_PAGE_LENGTH, CHANGE_PAGE_BYTES)?;
        let mut positions = (start..end).filter(|&position| select_row(position).is_some());
        let next_start = positions.nth(rows.len()).unwrap_or(end);
        Ok((rows, (next_start < 2 * changes.len()).then_some(next_start)))
    }

    /// Iterates over the values that `key` would have if the epoch in flight ended now.
    pub fn estimate_values(&self, key: &K) -> impl Iterator<Item = &V> {
        // Each value's committed multiplicity and pending change.
        let mut counts: BTreeMap<&V, (i64, i64)> = (self.multiplicities)
            .range((key.clone(), None)..)
            .take_while(|((row_key, _), _)| row_key == key)
            .filter_map(|((_, value), &count)| Some((value.as_ref()?, (count, 0))))
            .collect();
        for ((_, value), change) in self.pending.iter().filter(|(row, _)| row.0 == *key) {
            counts.entry(value).or_default().1 += change;
        }
        // An iteration that retracts an earlier epoch's intermediate value leaves a negative sum.
        // The committed values descend from that value, so only the new ones are estimates.
        let is_superseded = counts.values().any(|(count, change)| count + change < 0);
        (counts.into_iter())
            .filter(move |(_, (count, change))| {
                count + change > 0 && (*change > 0 || !is_superseded)
            })
            .map(|(value, _)| value)
    }

    pub fn checkpoint(&mut self, writer: &mut StateWriter) {
        let rows = writer.table(ROW_TABLE);
        for (row, count) in std::mem::take(&mut self.unsaved_rows) {
            rows.set_encoded(&row, (count != 0).then_some(&count));
        }
        if rows.start_rewrite() {
            for ((key, value), count) in &self.multiplicities {
                let value = value.as_ref().expect("a stored position is a row");
                rows.set_encoded(&(key, value), Some(count));
            }
        }
        self.history.checkpoint(writer.table(HISTORY_TABLE));
    }

    pub fn restore(&mut self, table: u8, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        if table == HISTORY_TABLE {
            return self.history.restore(key, value);
        }
        self.add_multiplicity(codec::decode(key)?, codec::decode(value)?);
        Ok(())
    }
}
