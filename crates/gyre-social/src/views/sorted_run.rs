//! Sorted entries in compressed pages.

use std::marker::PhantomData;

use gyre_dataflow::{Record, codec};
use serde::{Deserialize, Serialize};

/// A page has fewer than twice this many entries. A lookup decodes one page.
pub(super) const PAGE_LENGTH: usize = 16;

/// Consecutive entries, encoded and compressed.
#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Page<K, V>(Box<[u8]>, PhantomData<(K, V)>);

impl<K: Record + Ord + Copy, V: Record> Page<K, V> {
    pub fn iterate_entries(&self) -> impl Iterator<Item = (K, V)> + use<K, V> {
        let bytes = lz4_flex::block::decompress_size_prepended(&self.0).expect("a page is valid");
        let mut offset = 0;
        std::iter::from_fn(move || {
            let mut rest = bytes.get(offset..).filter(|rest| !rest.is_empty())?;
            let entry = codec::decode_next(&mut rest).expect("a page is valid");
            offset = bytes.len() - rest.len();
            Some(entry)
        })
    }
}

/// Pages in ascending order, each with its first key.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SortedRun<K, V> {
    pub pages: Vec<(K, Page<K, V>)>,
}

impl<K: Record + Ord + Copy, V: Record> SortedRun<K, V> {
    /// Iterates over the entries from `start` on.
    pub fn iterate_from(&self, start: K) -> impl Iterator<Item = (K, V)> {
        let index = (self.pages.partition_point(|page| page.0 <= start)).saturating_sub(1);
        (self.pages[index..].iter())
            .flat_map(|(_, page)| page.iterate_entries())
            .skip_while(move |entry| entry.0 < start)
    }

    /// Iterates over the pages that can hold any of the ascending `keys`.
    pub fn iterate_key_pages<'a>(
        &'a self,
        mut keys: &'a [K],
    ) -> impl Iterator<Item = &'a Page<K, V>> {
        std::iter::from_fn(move || {
            loop {
                let key = *keys.first()?;
                let end_index = self.pages.partition_point(|page| page.0 <= key);
                let next_page = self.pages.get(end_index);
                keys = &keys[keys.partition_point(|&key| next_page.is_none_or(|it| key < it.0))..];
                if end_index > 0 {
                    return Some(&self.pages[end_index - 1].1);
                }
            }
        })
    }

    /// Iterates over the entries, and frees each page that it has read.
    pub fn into_entries(self) -> impl Iterator<Item = (K, V)> {
        (self.pages.into_iter()).flat_map(|(_, page)| page.iterate_entries())
    }
}

/// Builds a [`SortedRun`] from entries in ascending order.
pub(super) struct RunBuilder<K, V> {
    run: SortedRun<K, V>,
    entries: Vec<(K, V)>,
    buffer: Vec<u8>,
}

impl<K: Record + Ord + Copy, V: Record> RunBuilder<K, V> {
    pub fn new() -> Self {
        Self {
            run: SortedRun { pages: Vec::new() },
            entries: Vec::new(),
            buffer: Vec::new(),
        }
    }

    pub fn push(&mut self, key: K, value: V) {
        self.entries.push((key, value));
        if self.entries.len() == 2 * PAGE_LENGTH {
            self.write_page(PAGE_LENGTH);
        }
    }

    /// Returns whether the last page would be less than half full.
    pub fn has_short_page(&self) -> bool {
        (1..PAGE_LENGTH / 2).contains(&self.entries.len())
    }

    fn write_page(&mut self, length: usize) {
        let first_key = self.entries[0].0;
        self.buffer.clear();
        (self.entries.drain(..length))
            .for_each(|entry| codec::encode_into(&entry, &mut self.buffer));
        let bytes = lz4_flex::block::compress_prepend_size(&self.buffer);
        (self.run.pages).push((first_key, Page(bytes[..].into(), PhantomData)));
    }

    pub fn finish(mut self) -> SortedRun<K, V> {
        if !self.entries.is_empty() {
            self.write_page(self.entries.len());
        }
        self.run.pages.shrink_to_fit();
        self.run
    }
}
