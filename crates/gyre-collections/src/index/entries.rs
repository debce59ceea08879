//! The entries of one key, sorted by value and time.

use gyre_dataflow::prefetch::prefetch;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::time::{find_upper_bound, is_less_equal};
use crate::{Data, Diff, Time};

/// A longer list is split, so that the cost of an update or a checkpoint does not grow with it.
const MAX_CHUNK_LENGTH: usize = 256;

/// Up to this many changes are inserted one by one; more are merged in one pass.
const MAX_INSERTION_COUNT: usize = 4;

/// The sum of all epochs' updates of one value at one iteration. `diff` is never 0.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry<V, L> {
    value: V,
    time: L,
    diff: Diff,
}

/// Consecutive entries. Most keys of a reduction's output have one, which then needs no allocation.
pub(crate) type Run<V, L> = SmallVec<[Entry<V, L>; 1]>;

/// A part of a long list, checkpointed as one record.
pub(crate) struct Chunk<V, L> {
    id: u32,
    is_dirty: bool,
    entries: Run<V, L>,
}

pub(crate) struct Chunks<V, L> {
    /// In order; none is empty.
    chunks: Vec<Chunk<V, L>>,
    /// The chunks removed since the last checkpoint.
    removed_ids: Vec<u32>,
    next_id: u32,
}

/// The entries of one key. A short list is checkpointed as chunk 0.
pub(crate) enum EntryList<V, L> {
    Short(Run<V, L>),
    Long(Box<Chunks<V, L>>),
}

impl<V: Data, L: Time> EntryList<V, L> {
    pub(crate) fn new() -> Self {
        Self::Short(Run::new())
    }

    pub(crate) fn is_empty(&self) -> bool {
        match self {
            Self::Short(entries) => entries.is_empty(),
            Self::Long(list) => list.chunks.is_empty(),
        }
    }

    #[inline]
    pub(crate) fn cursor(&self) -> Cursor<'_, V, L> {
        let (entries, chunks): (&[_], &[_]) = match self {
            Self::Short(entries) => (entries, &[]),
            Self::Long(list) => (&[], &list.chunks),
        };
        Cursor { entries, chunks }
    }

    #[inline]
    pub(crate) fn prefetch(&self) {
        if let Self::Short(entries) = self {
            prefetch(entries, 0);
            prefetch(entries, entries.len().saturating_sub(1));
        }
    }

    /// Adds the consolidated `changes` at `time`.
    #[inline]
    pub(crate) fn apply_changes(&mut self, time: L, changes: &[(V, Diff)]) {
        match self {
            Self::Short(entries) => {
                update_run(entries, time, changes);
                if entries.len() > MAX_CHUNK_LENGTH {
                    self.convert_to_chunks().split_chunk(0);
                }
            }
            Self::Long(list) => list.apply_changes(time, changes),
        }
    }

    /// Makes the next [`Self::checkpoint`] pass every chunk.
    pub(crate) fn mark_all_dirty(&mut self) {
        if let Self::Long(list) = self {
            list.chunks
                .iter_mut()
                .for_each(|chunk| chunk.is_dirty = true);
        }
    }

    /// Passes each chunk that may have changed since the last call to `write`, with `None` as the
    /// entries of a removed one.
    pub(crate) fn checkpoint(&mut self, mut write: impl FnMut(u32, Option<&Run<V, L>>)) {
        match self {
            Self::Short(entries) => write(0, (!entries.is_empty()).then_some(entries)),
            Self::Long(list) => {
                list.removed_ids.drain(..).for_each(|id| write(id, None));
                for chunk in &mut list.chunks {
                    if std::mem::take(&mut chunk.is_dirty) {
                        write(chunk.id, Some(&chunk.entries));
                    }
                }
            }
        }
    }

    /// Loads one chunk. Chunk 0, if there is one, must come first.
    pub(crate) fn restore(&mut self, id: u32, entries: Run<V, L>) {
        if id == 0 {
            *self = Self::Short(entries);
            return;
        }
        let list = self.convert_to_chunks();
        list.next_id = list.next_id.max(id + 1);
        list.chunks.push(Chunk {
            id,
            is_dirty: false,
            entries,
        });
    }

    /// Orders the restored chunks.
    pub(crate) fn finish_restore(&mut self) {
        if let Self::Long(list) = self {
            (list.chunks).sort_unstable_by(|left, right| left.get_start().cmp(&right.get_start()));
        }
    }

    #[cold]
    fn convert_to_chunks(&mut self) -> &mut Chunks<V, L> {
        if let Self::Short(entries) = self {
            let mut list = Chunks {
                chunks: Vec::new(),
                removed_ids: Vec::new(),
                next_id: 0,
            };
            if !entries.is_empty() {
                let chunk = list.create_chunk(std::mem::take(entries));
                list.chunks.push(chunk);
            }
            *self = Self::Long(Box::new(list));
        }
        match self {
            Self::Long(list) => list,
            Self::Short(_) => unreachable!("the list was just converted"),
        }
    }
}

impl<V, L: Time> Chunk<V, L> {
    fn get_start(&self) -> (&V, L) {
        (&self.entries[0].value, self.entries[0].time)
    }
}

impl<V: Data, L: Time> Chunks<V, L> {
    fn apply_changes(&mut self, time: L, mut changes: &[(V, Diff)]) {
        while let Some((first_value, _)) = changes.first() {
            let index = (self.chunks.get(1..).unwrap_or_default())
                .partition_point(|chunk| chunk.get_start() <= (first_value, time));
            let change_count = self.chunks.get(index + 1).map_or(changes.len(), |next| {
                changes.partition_point(|(value, _)| (value, time) < next.get_start())
            });
            if self.chunks.is_empty() {
                let chunk = self.create_chunk(Run::new());
                self.chunks.push(chunk);
            }
            let chunk = &mut self.chunks[index];
            update_run(&mut chunk.entries, time, &changes[..change_count]);
            changes = &changes[change_count..];
            chunk.is_dirty = true;
            if chunk.entries.is_empty() {
                self.removed_ids.push(self.chunks.remove(index).id);
            } else if chunk.entries.len() > MAX_CHUNK_LENGTH {
                self.split_chunk(index);
            }
        }
    }

    /// Splits the chunk at `index` into equal parts of about half the greatest length.
    fn split_chunk(&mut self, index: usize) {
        let entries = std::mem::take(&mut self.chunks[index].entries);
        let part_length = entries.len().div_ceil(2 * entries.len() / MAX_CHUNK_LENGTH);
        let mut parts = entries.chunks(part_length).map(Run::from);
        self.chunks[index].entries = parts.next().unwrap_or_default();
        let chunks: Vec<_> = parts.map(|part| self.create_chunk(part)).collect();
        self.chunks.splice(index + 1..index + 1, chunks);
    }

    fn create_chunk(&mut self, entries: Run<V, L>) -> Chunk<V, L> {
        self.next_id += 1;
        Chunk {
            id: self.next_id - 1,
            is_dirty: true,
            entries,
        }
    }
}

/// Adds the consolidated `changes` at `time` to the sorted `entries`.
#[inline]
fn update_run<V: Data, L: Time>(entries: &mut Run<V, L>, time: L, changes: &[(V, Diff)]) {
    let create_entry = |(value, diff): &(V, Diff)| Entry {
        value: value.clone(),
        time,
        diff: *diff,
    };
    if entries.is_empty() {
        entries.reserve_exact(changes.len());
        entries.extend(changes.iter().map(create_entry));
    } else if changes.len() <= MAX_INSERTION_COUNT {
        for change in changes {
            match entries.binary_search_by(|it| (&it.value, it.time).cmp(&(&change.0, time))) {
                Ok(index) => {
                    entries[index].diff = entries[index].diff.wrapping_add(change.1);
                    if entries[index].diff == 0 {
                        entries.remove(index);
                    }
                }
                Err(index) => {
                    if entries.len() == entries.capacity() {
                        // Doubling would waste half of an index that was loaded in bulk.
                        entries.reserve_exact(entries.len() / 4 + 2);
                    }
                    entries.insert(index, create_entry(change));
                }
            }
        }
    } else {
        let mut merged = Vec::with_capacity(entries.len() + changes.len());
        let mut stored = std::mem::take(entries).into_iter().peekable();
        for change in changes {
            let position = (&change.0, time);
            while let Some(entry) = stored.next_if(|it| (&it.value, it.time) < position) {
                merged.push(entry);
            }
            let mut entry = create_entry(change);
            if let Some(equal) = stored.next_if(|it| (&it.value, it.time) == position) {
                entry.diff = entry.diff.wrapping_add(equal.diff);
            }
            if entry.diff != 0 {
                merged.push(entry);
            }
        }
        merged.extend(stored);
        *entries = Run::from_vec(merged);
    }
}

/// Reads an [`EntryList`] one value at a time. What it returns is independent of the chunks.
pub(crate) struct Cursor<'a, V, O> {
    entries: &'a [Entry<V, O>],
    chunks: &'a [Chunk<V, O>],
}

impl<'a, V: Data, O: Time> Cursor<'a, V, O> {
    /// Returns the next value with its multiplicity at `now`, which may be 0.
    ///
    /// Each of its entries that is not in effect at `now` goes to `visit_later`, with the first
    /// time after `now` at which it is.
    #[inline]
    pub(crate) fn read_value<L: Time>(
        &mut self,
        now: L,
        mut visit_later: impl FnMut(&'a V, L, Diff),
    ) -> Option<(&'a V, Diff)> {
        let mut entry = self.peek()?;
        let (value, mut count) = (&entry.value, 0 as Diff);
        loop {
            self.entries = &self.entries[1..];
            if is_less_equal(entry.time, now) {
                count = count.wrapping_add(entry.diff);
            } else {
                visit_later(value, find_upper_bound(now, entry.time), entry.diff);
            }
            // Outside all loops a value has one entry.
            if O::DEPTH == 0 {
                return Some((value, count));
            }
            match self.peek() {
                Some(next) if next.value == *value => entry = next,
                _ => return Some((value, count)),
            }
        }
    }

    #[inline]
    fn peek(&mut self) -> Option<&'a Entry<V, O>> {
        if self.entries.is_empty() {
            self.entries = &self.chunks.split_off_first()?.entries;
        }
        self.entries.first()
    }
}
