//! The index of a [`RowMap`](super::RowMap)'s blocks.

use std::cell::Cell;

/// A longer page is split.
const MAX_PAGE_LENGTH: usize = if cfg!(test) { 4 } else { 256 };

/// A page, and an entry in it. An insertion or a removal invalidates it.
#[derive(Clone, Copy, Default)]
pub(super) struct Cursor {
    page: usize,
    entry: usize,
}

struct Page<const K: usize, T> {
    keys: Vec<[u64; K]>,
    values: Vec<T>,
}

/// A sorted map of two levels that always has the least possible key.
///
/// Unlike a `BTreeMap`, it has cursors, and finds the entry of the previous search again at once.
pub(super) struct Directory<const K: usize, T> {
    /// The first key of each page.
    page_keys: Vec<[u64; K]>,
    /// None is empty.
    pages: Vec<Page<K, T>>,
    last_cursor: Cell<Cursor>,
}

/// Returns whether `left <= right`, without a branch.
#[inline(always)]
pub(super) fn is_at_most<const K: usize>(left: &[u64; K], right: &[u64; K]) -> bool {
    (left.iter().zip(right)).rfold(true, |is_rest_at_most, (left, right)| {
        (left < right) | (left == right) & is_rest_at_most
    })
}

impl<const K: usize, T> Directory<K, T> {
    pub fn new(first_value: T) -> Self {
        let (keys, values) = (vec![[0; K]], vec![first_value]);
        Self {
            page_keys: keys.clone(),
            pages: vec![Page { keys, values }],
            last_cursor: Cell::default(),
        }
    }

    /// Returns the last entry whose key is at most `key`.
    #[inline]
    pub fn find_entry(&self, key: &[u64; K]) -> Cursor {
        let search = |keys: &[[u64; K]]| keys.partition_point(|other| is_at_most(other, key)) - 1;
        let cursor = self.last_cursor.get();
        if let Some([start, end]) = self.pages[cursor.page].keys[cursor.entry..].first_chunk()
            && is_at_most(start, key) & !is_at_most(end, key)
        {
            return cursor;
        }
        let page = search(&self.page_keys);
        let entry = search(&self.pages[page].keys);
        self.last_cursor.set(Cursor { page, entry });
        Cursor { page, entry }
    }

    #[inline]
    pub fn get_next(&self, Cursor { page, entry }: Cursor) -> Option<Cursor> {
        let (page, entry) = match entry + 1 < self.pages[page].keys.len() {
            true => (page, entry + 1),
            false => (page + 1, 0),
        };
        (page < self.pages.len()).then_some(Cursor { page, entry })
    }

    #[inline]
    pub fn get_key(&self, cursor: Cursor) -> &[u64; K] {
        &self.pages[cursor.page].keys[cursor.entry]
    }

    #[inline]
    pub fn get_value(&self, cursor: Cursor) -> &T {
        &self.pages[cursor.page].values[cursor.entry]
    }

    #[inline]
    pub fn get_value_mut(&mut self, cursor: Cursor) -> &mut T {
        &mut self.pages[cursor.page].values[cursor.entry]
    }

    /// Adds `key`, which must be absent.
    pub fn insert(&mut self, key: [u64; K], value: T) {
        let Cursor { page, entry } = self.find_entry(&key);
        let Page { keys, values } = &mut self.pages[page];
        if keys.len() == keys.capacity() {
            values.reserve_exact(keys.len() / 4 + 1);
            keys.reserve_exact(keys.len() / 4 + 1);
        }
        keys.insert(entry + 1, key);
        values.insert(entry + 1, value);
        if keys.len() > MAX_PAGE_LENGTH {
            let upper_page = Page {
                keys: keys.split_off(MAX_PAGE_LENGTH / 2),
                values: values.split_off(MAX_PAGE_LENGTH / 2),
            };
            keys.shrink_to_fit();
            values.shrink_to_fit();
            self.page_keys.insert(page + 1, upper_page.keys[0]);
            self.pages.insert(page + 1, upper_page);
        }
        self.last_cursor.take();
    }

    /// Removes the entry at `cursor`, which must not be the first.
    pub fn remove(&mut self, Cursor { page, entry }: Cursor) -> T {
        let Page { keys, values } = &mut self.pages[page];
        keys.remove(entry);
        let value = values.remove(entry);
        keys.shrink_to(2 * keys.len());
        values.shrink_to(2 * keys.len());
        if let Some(&first_key) = keys.first() {
            self.page_keys[page] = first_key;
        } else {
            self.page_keys.remove(page);
            self.pages.remove(page);
        }
        self.last_cursor.take();
        value
    }
}
