//! Consecutive mentions of one epoch, in about six bytes each.

use gyre_dataflow::Epoch;
use gyre_model::AccountId;

use super::topic::TopicId;
use crate::communities::{ClusterId, DEFAULT_GROUP, Group};
use crate::graph::column::{Column, ColumnHeader, write_column};
use crate::state::{Decoder, prefetch};

/// The number of a mention among all that a window has held, from 1. A restore renumbers them.
pub(super) type Position = u64;

/// The mentions per list of labels, which bounds the cost of an insertion.
const BLOCK_LENGTH: usize = 1 << u8::BITS;

#[derive(Clone, Copy)]
#[repr(C, packed)]
struct Unaligned<T>(T);

/// A [`Group`] in 9 bytes instead of 16.
#[derive(Clone, Copy)]
enum Label {
    Small(Unaligned<AccountId>),
    Large(Unaligned<ClusterId>),
}

pub(super) struct Segment {
    pub epoch: Epoch,
    /// The position of the first mention.
    pub start: Position,
    /// The column of the topics, and that of the distances to each author's previous mention.
    columns: Box<[u8]>,
    headers: [ColumnHeader; 2],
    /// For each block, the mentions outside [`DEFAULT_GROUP`], by their offset in the block.
    labels: Box<[Vec<(u8, Label)>]>,
}

impl Segment {
    /// Creates a segment. A distance of 0 means no previous mention. `groups` has the ascending
    /// offsets and the groups of the mentions outside [`DEFAULT_GROUP`].
    pub fn new(
        epoch: Epoch,
        start: Position,
        topics: &[u64],
        distances: &[u64],
        groups: &[(usize, Group)],
    ) -> Self {
        let mut columns = Vec::with_capacity(8 * topics.len() + 64);
        write_column(topics, &mut columns);
        write_column(distances, &mut columns);
        let mut decoder = Decoder::new(&columns);
        let read_header = |()| {
            Column::read(&mut decoder)
                .expect("the columns are valid")
                .get_header()
        };
        let headers = [(); 2].map(read_header);
        let mut labels = vec![Vec::new(); topics.len().div_ceil(BLOCK_LENGTH)];
        for block in groups.chunk_by(|left, right| left.0 / BLOCK_LENGTH == right.0 / BLOCK_LENGTH)
        {
            let to_entry = |&(offset, group): &(usize, Group)| (offset as u8, group.into());
            labels[block[0].0 / BLOCK_LENGTH] = block.iter().map(to_entry).collect();
        }
        Self {
            epoch,
            start,
            columns: columns[..].into(),
            headers,
            labels: labels.into(),
        }
    }

    #[inline]
    fn read_columns(&self) -> [Column<'_>; 2] {
        self.headers.map(|header| header.open(&self.columns))
    }

    /// Prefetches the mention at `position`, and what [`Self::prefetch_label`] reads.
    #[inline]
    pub fn prefetch_mention(&self, position: Position) {
        let offset = (position - self.start) as usize;
        self.read_columns()
            .iter()
            .for_each(|it| it.prefetch(offset));
        prefetch(&self.labels, offset / BLOCK_LENGTH);
    }

    #[inline]
    pub fn prefetch_label(&self, position: Position) {
        prefetch(
            &self.labels[(position - self.start) as usize / BLOCK_LENGTH],
            0,
        );
    }

    /// Moves the mention at `position` to `group`, and returns its topic and distance.
    pub fn move_mention(&mut self, position: Position, group: Group) -> (TopicId, u64) {
        let offset = (position - self.start) as usize;
        let labels = &mut self.labels[offset / BLOCK_LENGTH];
        match labels.binary_search_by_key(&(offset as u8), |entry| entry.0) {
            Ok(index) if group == DEFAULT_GROUP => _ = labels.remove(index),
            Ok(index) => labels[index].1 = group.into(),
            Err(_) if group == DEFAULT_GROUP => {}
            Err(index) => labels.insert(index, (offset as u8, group.into())),
        }
        if labels.capacity() / 4 >= labels.len() {
            labels.shrink_to_fit();
        }
        self.get_mention(position)
    }

    /// Returns the topic and the distance of the mention at `position`.
    pub fn get_mention(&self, position: Position) -> (TopicId, u64) {
        let ([topics, distances], offset) = (self.read_columns(), (position - self.start) as usize);
        (TopicId(topics.get(offset)), distances.get(offset))
    }

    /// Returns the topics and the distances of the first `count` mentions.
    pub fn list_mentions(&self, count: usize) -> Vec<(TopicId, u64)> {
        let [topics, distances] = self.read_columns();
        Vec::from_iter(
            (0..count).map(|offset| (TopicId(topics.get(offset)), distances.get(offset))),
        )
    }

    /// Frees the groups of the mentions, which must not move afterwards.
    pub fn drop_labels(&mut self) {
        self.labels = Box::default();
    }

    /// Passes the mentions outside [`DEFAULT_GROUP`] to `visit`.
    pub fn visit_labeled_mentions(&self, mut visit: impl FnMut(Group, TopicId)) {
        let [topics, _] = self.read_columns();
        for (block, labels) in self.labels.iter().enumerate() {
            for &(offset, label) in labels {
                visit(
                    label.into(),
                    TopicId(topics.get(block * BLOCK_LENGTH + usize::from(offset))),
                );
            }
        }
    }
}

impl From<Group> for Label {
    fn from(group: Group) -> Self {
        match group {
            Group::Small(name) => Self::Small(Unaligned(name)),
            Group::Large(cluster) => Self::Large(Unaligned(cluster)),
        }
    }
}

impl From<Label> for Group {
    fn from(label: Label) -> Self {
        match label {
            Label::Small(name) => Self::Small(name.0),
            Label::Large(cluster) => Self::Large(cluster.0),
        }
    }
}
