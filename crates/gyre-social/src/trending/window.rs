//! One worker's mentions of the recent epochs, readable by epoch and by author.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use gyre_dataflow::Epoch;
use gyre_dataflow::codec::{decode_next, encode_into};
use gyre_model::AccountId;
use hashbrown::{DefaultHashBuilder, HashTable};

use super::mentions::Mention;
use super::topic::Topic;
use crate::state::{PREFETCH_DISTANCE, prefetch};

/// A byte offset into the concatenation of all segments ever appended.
type Position = u64;

/// An account with a mention in the window, and the label `L` that its mentions count under.
struct Author<L> {
    account: AccountId,
    label: L,
    newest_mention: Option<Position>,
}

/// The mentions of one epoch, each encoded as `(distance, author index, topic)`. The distance
/// leads back to the author's previous mention, and is 0 for the first.
struct Segment {
    epoch: Epoch,
    start: Position,
    bytes: Box<[u8]>,
}

#[inline]
fn decode_entry(bytes: &mut &[u8]) -> (Position, u32, Topic) {
    decode_next(bytes)
        .and_then(|(distance, index)| Ok((distance, index, Topic::read_from(bytes)?)))
        .expect("append_epoch wrote this entry")
}

/// A log of mentions in which each author's form a linked list.
///
/// Author indexes never leave this type, so they may differ after a restore.
pub(super) struct Window<L> {
    segments: VecDeque<Segment>,
    end: Position,
    authors: Vec<Author<L>>,
    free_indexes: Vec<u32>,
    author_indexes: HashTable<u32>,
    hasher: DefaultHashBuilder,
}

impl<L: Copy> Window<L> {
    pub fn new() -> Self {
        Self {
            segments: VecDeque::new(),
            end: 0,
            authors: Vec::new(),
            free_indexes: Vec::new(),
            author_indexes: HashTable::new(),
            hasher: DefaultHashBuilder::default(),
        }
    }

    /// Appends the `mentions` of `epoch` and passes each to `visit` with its author's label.
    /// `list_labels` supplies the labels of the authors who are not yet in the window.
    pub fn append_epoch(
        &mut self,
        epoch: Epoch,
        mentions: Vec<Mention>,
        list_labels: impl FnOnce(&[AccountId]) -> Vec<L>,
        mut visit: impl FnMut(L, Topic),
    ) {
        // Separate passes let the processor overlap the cache misses of the lookups.
        let indexes: Vec<_> = mentions.iter().map(|it| self.find(it.author)).collect();
        let new_accounts: Vec<_> = (mentions.iter().zip(&indexes))
            .filter_map(|(mention, index)| index.is_none().then_some(mention.author))
            .collect();
        let mut new_labels = list_labels(&new_accounts).into_iter();
        let mut bytes = Vec::new();
        for (Mention { author, topic }, index) in mentions.into_iter().zip(indexes) {
            let index = index.unwrap_or_else(|| {
                self.find_or_add(author, new_labels.next().expect("each account has a label"))
            });
            let author = &mut self.authors[index as usize];
            let position = self.end + bytes.len() as Position;
            let distance = author
                .newest_mention
                .replace(position)
                .map_or(0, |previous| position - previous);
            encode_into(&(distance, index), &mut bytes);
            topic.write_to(&mut bytes);
            visit(author.label, topic);
        }
        let start = self.end;
        self.end += bytes.len() as Position;
        self.segments.push_back(Segment {
            epoch,
            start,
            bytes: bytes.into(),
        });
    }

    /// Removes the mentions of `epoch` if it is the oldest, passes each to `visit`, and returns
    /// whether there were any.
    pub fn expire_epoch(&mut self, epoch: Epoch, mut visit: impl FnMut(L, Topic)) -> bool {
        let Some(segment) = self.segments.pop_front_if(|segment| segment.epoch == epoch) else {
            return false;
        };
        let mut entries = Vec::new();
        let mut bytes = &segment.bytes[..];
        while !bytes.is_empty() {
            let position = segment.start + (segment.bytes.len() - bytes.len()) as Position;
            let (_, index, topic) = decode_entry(&mut bytes);
            entries.push((position, index, topic));
        }
        let mut entries = entries.into_iter();
        while let Some((position, index, topic)) = entries.next() {
            if let Some(&(_, later_index, _)) = entries.as_slice().get(PREFETCH_DISTANCE) {
                prefetch(&self.authors, later_index as usize);
            }
            let author = &self.authors[index as usize];
            visit(author.label, topic);
            if author.newest_mention == Some(position) {
                let hash = self.hasher.hash_one(author.account);
                let entry = self
                    .author_indexes
                    .find_entry(hash, |&other| other == index);
                entry
                    .expect("every author in the window is indexed")
                    .remove();
                self.free_indexes.push(index);
            }
        }
        true
    }

    /// Sets the label of `account`, and passes the topics of its mentions to `visit`, newest first.
    pub fn relabel_author(&mut self, account: AccountId, label: L, mut visit: impl FnMut(Topic)) {
        let Some(index) = self.find(account) else {
            return;
        };
        let author = &mut self.authors[index as usize];
        author.label = label;
        let mut next_position = author.newest_mention;
        while let Some(position) = next_position {
            let later_count = self
                .segments
                .partition_point(|segment| segment.start <= position);
            let Some(segment) = later_count
                .checked_sub(1)
                .map(|index| &self.segments[index])
            else {
                return;
            };
            let (distance, _, topic) =
                decode_entry(&mut &segment.bytes[(position - segment.start) as usize..]);
            visit(topic);
            next_position = (distance > 0).then(|| position - distance);
        }
    }

    /// Sets the label of every author. `list_labels` supplies those of several accounts at once,
    /// so that their cache misses overlap.
    pub fn relabel_all(&mut self, list_labels: impl Fn(&[AccountId]) -> Vec<L>) {
        for authors in self.authors.chunks_mut(256) {
            let accounts: Vec<_> = authors.iter().map(|author| author.account).collect();
            for (author, label) in authors.iter_mut().zip(list_labels(&accounts)) {
                author.label = label;
            }
        }
    }

    #[inline]
    fn find(&self, account: AccountId) -> Option<u32> {
        let is_match = |&index: &u32| self.authors[index as usize].account == account;
        self.author_indexes
            .find(self.hasher.hash_one(account), is_match)
            .copied()
    }

    #[inline]
    fn find_or_add(&mut self, account: AccountId, label: L) -> u32 {
        if let Some(index) = self.find(account) {
            return index;
        }
        let author = Author {
            account,
            label,
            newest_mention: None,
        };
        let index = match self.free_indexes.pop() {
            Some(index) => {
                self.authors[index as usize] = author;
                index
            }
            None => {
                self.authors.push(author);
                u32::try_from(self.authors.len() - 1).expect("a worker has under 2^32 authors")
            }
        };
        let hash_index = |&index: &u32| self.hasher.hash_one(self.authors[index as usize].account);
        self.author_indexes
            .insert_unique(hash_index(&index), index, hash_index);
        index
    }
}
