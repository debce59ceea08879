//! One worker's mentions of the recent epochs, readable by epoch and by author.

use std::collections::VecDeque;

use bytes::Bytes;
use gyre_dataflow::Epoch;
use gyre_model::AccountId;
use smallvec::SmallVec;

use super::author_table::{Author, AuthorTable};
use super::resolve::{Mention, encode_mentions};
use super::segment::{Position, Segment};
use super::topic::TopicId;
use crate::communities::{DEFAULT_GROUP, Group, GroupChange};
use crate::state::Lookahead;

/// Identifies a mention. Unlike its position, it survives a restore.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct MentionCursor {
    pub epoch: Epoch,
    /// The number of mentions in `epoch` from this one on.
    distance_from_end: u64,
}

/// A change of an author's group, and the newest mention that does not reflect it yet.
pub(super) struct Move {
    change: GroupChange,
    position: Position,
}

/// A log of mentions in which each author's form a linked list. A mention does not store its author.
pub(super) struct Window {
    segments: VecDeque<Segment>,
    /// For each leading segment that has expired, the epoch in which it did.
    expiry_epochs: VecDeque<Epoch>,
    /// The `start` of each segment, in few cache lines.
    starts: VecDeque<Position>,
    /// The position of the next mention.
    end: Position,
    authors: AuthorTable,
}

impl Window {
    pub fn new() -> Self {
        Self {
            segments: VecDeque::new(),
            expiry_epochs: VecDeque::new(),
            starts: VecDeque::new(),
            end: 1,
            authors: AuthorTable::default(),
        }
    }

    /// Returns the first position that has not expired.
    fn get_start(&self) -> Position {
        *(self.starts.get(self.expiry_epochs.len())).unwrap_or(&self.end)
    }

    /// Returns the first position that has not been dropped.
    fn get_readable_start(&self) -> Position {
        *self.starts.front().unwrap_or(&self.end)
    }

    /// Appends `mentions` of `epoch` as a segment, and returns it. `list_groups` supplies the groups
    /// of the authors who are not known to be in [`DEFAULT_GROUP`].
    pub fn append_segment(
        &mut self,
        epoch: Epoch,
        mentions: &[Mention],
        list_groups: impl FnOnce(&[AccountId]) -> Vec<Group>,
    ) -> &Segment {
        let (readable_start, start) = (self.get_readable_start(), self.get_start());
        let (mut offsets, mut accounts) = (Vec::new(), Vec::new());
        let mut distances = vec![0; mentions.len()];
        let mut lookahead = Lookahead::new(mentions);
        for (offset, mention) in mentions.iter().enumerate() {
            lookahead.advance(|later| self.authors.prefetch(later.author));
            let position = self.end + offset as u64;
            let previous = self.authors.replace_position(mention.author, position);
            let previous_position = previous.as_ref().map_or(0, Author::get_newest_position);
            if previous_position >= readable_start {
                distances[offset] = position - previous_position;
            }
            if previous_position < start {
                // The flag of an expired author may be outdated.
                self.authors.set_default_flag(mention.author, false);
            } else if previous.is_some_and(|it| it.is_in_default_group()) {
                continue;
            }
            offsets.push(offset);
            accounts.push(mention.author);
        }
        let mut groups = Vec::new();
        for (offset, group) in offsets.into_iter().zip(list_groups(&accounts)) {
            if group == DEFAULT_GROUP {
                self.authors.set_default_flag(mentions[offset].author, true);
            } else {
                groups.push((offset, group));
            }
        }
        let topics = Vec::from_iter(mentions.iter().map(|mention| mention.topic.0));
        let segment = Segment::new(epoch, self.end, &topics, &distances, &groups);
        self.starts.push_back(self.end);
        self.end += mentions.len() as u64;
        self.segments.push_back(segment);
        &self.segments[self.segments.len() - 1]
    }

    /// Expires the oldest live segment in `epoch` and returns it, unless it is later than `expired_epoch`.
    /// Only [`Self::iterate_mentions`] reads it afterwards.
    pub fn expire_segment(&mut self, expired_epoch: Epoch, epoch: Epoch) -> Option<&mut Segment> {
        let segment = self.segments.get_mut(self.expiry_epochs.len());
        let segment = segment.filter(|segment| segment.epoch <= expired_epoch)?;
        self.expiry_epochs.push_back(epoch);
        Some(segment)
    }

    /// Frees the segments that have expired in `epoch` or earlier.
    pub fn drop_expired_segments(&mut self, epoch: Epoch) {
        while self.expiry_epochs.pop_front_if(|it| *it <= epoch).is_some() {
            let previous_start = self.get_readable_start();
            self.segments.pop_front();
            self.starts.pop_front();
            let start = self.get_readable_start();
            (self.authors).sweep_expired(start - previous_start, start..self.end);
        }
    }

    /// Iterates over the mentions of `account`, newest first, from `cursor` on if there is one.
    pub fn iterate_mentions(
        &self,
        account: AccountId,
        cursor: Option<MentionCursor>,
    ) -> impl Iterator<Item = (MentionCursor, TopicId)> {
        let find_end = |epoch| {
            let count = (self.segments).partition_point(|segment| segment.epoch <= epoch);
            (self.segments.get(count)).map_or(self.end, |segment| segment.start)
        };
        let mut next_position = match cursor {
            Some(cursor) => find_end(cursor.epoch).checked_sub(cursor.distance_from_end),
            None => self.authors.find_newest_position(account),
        };
        std::iter::from_fn(move || {
            let position = next_position?;
            let count = (self.starts).partition_point(|&start| start <= position);
            let segment = &self.segments[count.checked_sub(1)?];
            let (topic, distance) = segment.get_mention(position);
            next_position = (distance > 0).then(|| position - distance);
            let (epoch, distance_from_end) = (segment.epoch, find_end(segment.epoch) - position);
            Some((
                MentionCursor {
                    epoch,
                    distance_from_end,
                },
                topic,
            ))
        })
    }

    /// Returns the epoch and the [encoded mentions](encode_mentions) of each live segment, oldest first.
    pub fn encode_segments(&self) -> Vec<(Epoch, Bytes)> {
        let start = self.get_start();
        // Each author is passed down its list, from the newest mention.
        let mut authors = vec![0; (self.end - start) as usize];
        for (account, position) in self.authors.iterate_newest_positions() {
            if let Some(offset) = position.checked_sub(start) {
                authors[offset as usize] = account;
            }
        }
        let mut records = Vec::with_capacity(self.segments.len());
        for segment in self.segments.range(self.expiry_epochs.len()..).rev() {
            let first_offset = (segment.start - start) as usize;
            let entries = segment.list_mentions(authors.len() - first_offset);
            for (offset, &(_, distance)) in (first_offset..authors.len()).zip(&entries).rev() {
                if let Some(previous_offset) = offset.checked_sub(distance as usize) {
                    authors[previous_offset] = authors[offset];
                }
            }
            let mentions = (authors.drain(first_offset..).zip(entries))
                .map(|(author, (topic, _))| Mention { author, topic });
            records.push((segment.epoch, encode_mentions(mentions)));
        }
        records.reverse();
        records
    }

    /// Records the new groups of `changes`, and appends a move to `moves` for each author with a mention.
    pub fn start_moves(&mut self, changes: &[GroupChange], moves: &mut Vec<Move>) {
        let start = self.get_start();
        (changes.iter()).for_each(|change| self.authors.prefetch(change.account));
        for &change in changes {
            let position =
                (self.authors).set_default_flag(change.account, change.new == DEFAULT_GROUP);
            moves.extend(
                (position.filter(|&it| it >= start)).map(|position| Move { change, position }),
            );
        }
    }

    /// Moves one mention of each of `moves`, passes its topic to `visit`, and removes the finished moves.
    ///
    /// An author's mentions are a linked list, so only the cache misses of different authors can overlap.
    pub fn advance_moves(
        &mut self,
        moves: &mut Vec<Move>,
        mut visit: impl FnMut(GroupChange, TopicId),
    ) {
        let find_segment =
            |it: &Move| self.starts.partition_point(|&start| start <= it.position) - 1;
        let numbers = SmallVec::<[usize; 64]>::from_iter(moves.iter().map(find_segment));
        for prefetch in [Segment::prefetch_mention, Segment::prefetch_label] {
            for (&number, it) in numbers.iter().zip(&*moves) {
                prefetch(&self.segments[number], it.position);
            }
        }
        let (start, mut numbers) = (self.get_start(), numbers.into_iter());
        moves.retain_mut(|Move { change, position }| {
            let segment = &mut self.segments[numbers.next().expect("each move has a segment")];
            let (topic, distance) = segment.move_mention(*position, change.new);
            visit(*change, topic);
            *position -= distance;
            distance > 0 && *position >= start
        });
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const ACCOUNT_COUNT: AccountId = 500;

    fn assert_labels(segment: &Segment, mentions: &[Mention], groups: &[Group]) {
        let mut actual = Vec::new();
        segment.visit_labeled_mentions(|group, topic| actual.push((group, topic)));
        let expected = (mentions.iter())
            .map(|mention| (groups[mention.author as usize], mention.topic))
            .filter(|&(group, _)| group != DEFAULT_GROUP);
        assert_eq!(actual, Vec::from_iter(expected), "epoch {}", segment.epoch);
    }

    #[test]
    fn window_matches_a_list_while_authors_move_and_segments_expire() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut window, mut expected) = (Window::new(), VecDeque::<Vec<Mention>>::new());
        let mut groups = [DEFAULT_GROUP; ACCOUNT_COUNT as usize];
        for epoch in 0..200_u64 {
            if let Some(expired_epoch) = epoch.checked_sub(4) {
                let segment = window.expire_segment(expired_epoch, epoch).unwrap();
                assert_labels(segment, &expected.pop_front().unwrap(), &groups);
                segment.drop_labels();
                assert!(window.expire_segment(expired_epoch, epoch).is_none());
                window.drop_expired_segments(epoch - 3 * (epoch / 20 % 2));
            }
            for _ in 0..100 {
                let account = random.random_range(0..ACCOUNT_COUNT);
                let group =
                    [DEFAULT_GROUP, Group::Small(random.random())][random.random_range(0..2)];
                groups[account as usize] = group;
                let expected_topics: Vec<_> = (expected.iter().flatten().rev())
                    .filter_map(|mention| (mention.author == account).then_some(mention.topic))
                    .collect();
                // The moves of a frequent author are not published while it has no mention.
                if !expected_topics.is_empty() || random.random() {
                    let (old, mut moves, mut topics) = (DEFAULT_GROUP, Vec::new(), Vec::new());
                    window.start_moves(
                        &[GroupChange {
                            account,
                            old,
                            new: group,
                        }],
                        &mut moves,
                    );
                    while !moves.is_empty() {
                        window.advance_moves(&mut moves, |_, topic| topics.push(topic));
                    }
                    assert_eq!(topics, expected_topics, "epoch {epoch}");
                }
            }
            let mention_count = [1, 20, 600][random.random_range(0..3)];
            let mentions = Vec::from_iter((0..mention_count).map(|_| Mention {
                author: random.random_range(0..ACCOUNT_COUNT),
                topic: TopicId(random.random_range(0..1 << 40)),
            }));
            let segment = window.append_segment(epoch, &mentions, |accounts| {
                accounts
                    .iter()
                    .map(|&account| groups[account as usize])
                    .collect()
            });
            assert_labels(segment, &mentions, &groups);
            expected.push_back(mentions);
            let records = window.encode_segments().into_iter().map(|record| record.1);
            let encode = |mentions: &Vec<Mention>| encode_mentions(mentions.iter().copied());
            assert!(records.eq(expected.iter().map(encode)), "epoch {epoch}");
        }
    }
}
