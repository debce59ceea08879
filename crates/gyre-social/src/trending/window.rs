//! One worker's mentions of the recent epochs, readable by epoch and by author.

use std::collections::VecDeque;
use std::num::NonZeroU64;

use bytes::Bytes;
use gyre_dataflow::growth::assert_array_length;
use gyre_dataflow::{DecodeError, Epoch, TableDelta, codec};
use gyre_model::AccountId;

use super::author_table::{Author, AuthorTable};
use super::mentions::Mention;
use super::topic::Topic;
use crate::state::{Decoder, Lookahead, write_varint};

/// A byte offset into the concatenation of all segments ever appended, counted from 1.
pub(super) type WindowOffset = NonZeroU64;

/// A lower bound of the length of an encoded mention.
const MIN_ENTRY_LENGTH: u64 = size_of::<AccountId>() as u64;

/// Some mentions of one epoch, each encoded as `(distance, author, topic)`. The distance leads back
/// to the author's previous mention, and is 0 for the first.
#[derive(Clone)]
struct Segment {
    epoch: Epoch,
    start: WindowOffset,
    bytes: Bytes,
}

struct Entry {
    position: WindowOffset,
    distance: u64,
    author: AccountId,
    topic: Topic,
}

impl Segment {
    /// Returns the entry at `offset`, and advances `offset` past it.
    #[inline]
    fn decode_entry(&self, offset: &mut usize) -> Result<Entry, DecodeError> {
        let position = self.start.saturating_add(*offset as u64);
        let mut decoder = Decoder::new(&self.bytes[*offset..]);
        let distance = decoder.read_varint()?;
        let mut bytes = decoder.remainder();
        let author = AccountId::from_le_bytes(codec::take_array(&mut bytes)?);
        let topic = Topic::read_from(&mut bytes)?;
        *offset = self.bytes.len() - bytes.len();
        Ok(Entry {
            position,
            distance,
            author,
            topic,
        })
    }

    /// Returns the result of `convert` for each entry.
    #[inline]
    fn decode_entries<T>(&self, convert: impl Fn(Entry) -> T) -> Result<Vec<T>, DecodeError> {
        let (mut entries, mut offset) = (Vec::with_capacity(self.bytes.len() / 16), 0);
        while offset < self.bytes.len() {
            entries.push(convert(self.decode_entry(&mut offset)?));
        }
        Ok(entries)
    }

    fn encode_key(&self) -> [u8; 16] {
        (u128::from(self.epoch) << 64 | u128::from(self.start.get())).to_be_bytes()
    }
}

/// A log of mentions in which each author's form a linked list.
///
/// A checkpoint holds the segments as they are, and a restore derives the authors from them.
pub(super) struct Window<L> {
    segments: VecDeque<Segment>,
    end: WindowOffset,
    authors: AuthorTable<L>,
    /// The segments appended since the last checkpoint.
    unsaved_segments: Vec<Segment>,
    /// The keys of the segments that expired since the last checkpoint.
    expired_keys: Vec<[u8; 16]>,
}

impl<L: Copy> Window<L> {
    pub fn new() -> Self {
        Self {
            segments: VecDeque::new(),
            end: WindowOffset::MIN,
            authors: AuthorTable::with_capacity(0),
            unsaved_segments: Vec::new(),
            expired_keys: Vec::new(),
        }
    }

    /// Appends `mentions` of `epoch` as a segment, and passes each to `visit` with its author's label.
    /// `list_labels` supplies the labels of the authors who are not yet in the window.
    pub fn append_segment(
        &mut self,
        epoch: Epoch,
        mentions: &[Mention],
        list_labels: impl FnOnce(&[AccountId]) -> Vec<L>,
        mut visit: impl FnMut(L, Topic),
    ) {
        // A separate pass lets `list_labels` overlap its cache misses.
        let (mut new_accounts, mut is_new) = (Vec::new(), Vec::with_capacity(mentions.len()));
        let mut lookahead = Lookahead::new(mentions);
        for mention in mentions {
            lookahead.advance(|later| self.authors.prefetch(later.author));
            let is_absent = self.authors.get_mut(mention.author).is_none();
            new_accounts.extend(is_absent.then_some(mention.author));
            is_new.push(is_absent);
        }
        let mut new_labels = list_labels(&new_accounts).into_iter();
        let mut bytes = Vec::with_capacity(32 * mentions.len());
        let mut lookahead = Lookahead::new(mentions);
        for (&Mention { author, ref topic }, is_new) in mentions.iter().zip(is_new) {
            lookahead.advance(|later| self.authors.prefetch(later.author));
            let new_label = if is_new { new_labels.next() } else { None };
            let position = self.end.saturating_add(bytes.len() as u64);
            let get_label = || new_label.expect("each new account has a label");
            let (label, distance) = self.link_mention(author, position, get_label);
            write_varint(&mut bytes, distance);
            bytes.extend_from_slice(&author.to_le_bytes());
            topic.write_to(&mut bytes);
            visit(label, topic.clone());
        }
        let segment = Segment {
            epoch,
            start: self.end,
            bytes: Bytes::copy_from_slice(&bytes),
        };
        self.unsaved_segments.push(segment.clone());
        self.push_segment(segment);
    }

    /// Removes the oldest segment if it belongs to `epoch`, and passes its mentions to `visit`.
    /// Returns whether it did.
    pub fn expire_segment(&mut self, epoch: Epoch, mut visit: impl FnMut(L, Topic)) -> bool {
        let Some(segment) = self.segments.pop_front_if(|segment| segment.epoch == epoch) else {
            return false;
        };
        self.expired_keys.push(segment.encode_key());
        let entries = segment.decode_entries(|entry| entry);
        let entries = entries.expect("append_segment wrote this segment");
        let mut lookahead = Lookahead::new(&entries);
        for entry in &entries {
            lookahead.advance(|later| self.authors.prefetch(later.author));
            let author = self.authors.get_mut(entry.author);
            let author = author.expect("every author in the window is indexed");
            visit(author.label, entry.topic.clone());
            if author.newest_mention == entry.position {
                self.authors.remove(entry.author);
            }
        }
        true
    }

    /// Sets the label of `account`, and returns the position of its newest mention, if it has any.
    pub fn relabel_author(&mut self, account: AccountId, label: L) -> Option<WindowOffset> {
        let author = self.authors.get_mut(account)?;
        author.label = label;
        Some(author.newest_mention)
    }

    /// Returns the topic at `cursor`, and moves `cursor` to the same author's previous mention.
    /// Returns `None` after the oldest one in the window.
    pub fn read_mention(&self, cursor: &mut Option<WindowOffset>) -> Option<Topic> {
        let position = cursor.take()?;
        let started_count = (self.segments).partition_point(|segment| segment.start <= position);
        let segment = &self.segments[started_count.checked_sub(1)?];
        let entry = segment.decode_entry(&mut ((position.get() - segment.start.get()) as usize));
        let entry = entry.expect("append_segment wrote this entry");
        *cursor = WindowOffset::new(position.get() - entry.distance).filter(|_| entry.distance > 0);
        Some(entry.topic)
    }

    /// Writes the new segments to `table`, and deletes the expired ones.
    pub fn checkpoint(&mut self, table: &mut TableDelta) {
        for segment in self.unsaved_segments.drain(..) {
            table.defer(move |table| table.put(&segment.encode_key(), &segment.bytes));
        }
        for key in self.expired_keys.drain(..) {
            table.defer(move |table| table.delete(&key));
        }
    }

    /// Loads one segment. [`Self::finish_restore`] must follow the last one.
    pub fn restore(&mut self, mut key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        let epoch = Epoch::from_be_bytes(codec::take_array(&mut key)?);
        let start = u64::from_be_bytes(codec::take_array(&mut key)?);
        let start = WindowOffset::try_from(start).map_err(DecodeError::new)?;
        let segment = Segment {
            epoch,
            start,
            bytes: Bytes::copy_from_slice(value),
        };
        self.push_segment(segment);
        Ok(())
    }

    /// Derives the authors from the restored segments. `list_labels` supplies the labels of several
    /// accounts at once, so that their cache misses overlap.
    pub fn finish_restore(&mut self, list_labels: impl Fn(&[AccountId]) -> Vec<L>) {
        let newest_mentions = self.list_newest_mentions();
        self.authors = AuthorTable::with_capacity(newest_mentions.len());
        for chunk in newest_mentions.chunks(64) {
            let accounts: Vec<_> = chunk.iter().map(|&(account, _)| account).collect();
            for &account in &accounts {
                self.authors.prefetch(account);
            }
            for (&(account, newest_mention), label) in chunk.iter().zip(list_labels(&accounts)) {
                self.authors.insert(Author {
                    account,
                    label,
                    newest_mention,
                });
            }
        }
    }

    /// Returns each author's newest mention, which is the one that no other links to. That takes no
    /// look-up of an author.
    fn list_newest_mentions(&self) -> Vec<(AccountId, WindowOffset)> {
        let start = (self.segments.front())
            .map_or(self.end, |segment| segment.start)
            .get();
        let get_index = |position: u64| ((position - start) / MIN_ENTRY_LENGTH) as usize;
        assert_array_length::<bool>(get_index(self.end.get()));
        let mut has_successor = vec![false; get_index(self.end.get())];
        let mut newest_mentions = Vec::new();
        for segment in self.segments.iter().rev() {
            let entries = segment.decode_entries(|it| (it.author, it.position, it.distance));
            let entries = entries.expect("append_segment wrote this segment");
            for (author, position, distance) in entries.into_iter().rev() {
                if !has_successor[get_index(position.get())] {
                    newest_mentions.push((author, position));
                }
                if position.get() - distance >= start {
                    has_successor[get_index(position.get() - distance)] = true;
                }
            }
        }
        newest_mentions
    }

    fn push_segment(&mut self, segment: Segment) {
        self.end = segment.start.saturating_add(segment.bytes.len() as u64);
        self.segments.push_back(segment);
    }

    /// Makes `position` the newest mention of `account`. Returns the author's label, which for a
    /// new author comes from `get_label`, and the distance to the previous mention or 0.
    #[inline]
    fn link_mention(
        &mut self,
        account: AccountId,
        position: WindowOffset,
        get_label: impl FnOnce() -> L,
    ) -> (L, u64) {
        if let Some(author) = self.authors.get_mut(account) {
            let previous = std::mem::replace(&mut author.newest_mention, position);
            return (author.label, position.get() - previous.get());
        }
        let label = get_label();
        self.authors.insert(Author {
            account,
            label,
            newest_mention: position,
        });
        (label, 0)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const ACCOUNT_COUNT: AccountId = 40;

    fn list_topics(window: &mut Window<AccountId>, account: AccountId) -> Vec<Topic> {
        let mut cursor = window.relabel_author(account, account);
        std::iter::from_fn(|| window.read_mention(&mut cursor)).collect()
    }

    #[test]
    fn restore_derives_the_same_authors_while_segments_expire() {
        let mut random = StdRng::seed_from_u64(1);
        let mut window = Window::new();
        for epoch in 0..100_u64 {
            if let Some(expired_epoch) = epoch.checked_sub(5) {
                while window.expire_segment(expired_epoch, |_, _| {}) {}
            }
            let mentions = (0..random.random_range(1..20)).map(|_| Mention {
                author: random.random_range(0..ACCOUNT_COUNT),
                topic: Topic::new(&vec![b'a'; random.random_range(1..30)]),
            });
            for segment in Vec::from_iter(mentions).chunks(8) {
                window.append_segment(epoch, segment, <[_]>::to_vec, |_, _| {});
            }

            let mut restored = Window::new();
            for segment in &window.segments {
                restored
                    .restore(&segment.encode_key(), &segment.bytes)
                    .unwrap();
            }
            restored.finish_restore(<[_]>::to_vec);
            for account in 0..ACCOUNT_COUNT {
                let [actual, expected] = [&mut restored, &mut window].map(|window| {
                    let label = window.authors.get_mut(account).map(|author| author.label);
                    (label, list_topics(window, account))
                });
                assert_eq!(actual, expected, "account {account} in epoch {epoch}");
            }
        }
    }
}
