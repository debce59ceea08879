//! Attributes each mention in the window to its author's current group.
//!
//! One follow can move every mention of many authors, and an expiry needs no input at all. So the
//! changes leave in parts of a bounded size, one per round.

use std::cell::Cell;
use std::hash::BuildHasher;

use gyre_dataflow::{
    Context, DecodeError, Epoch, Input, Iteration, Message, Operator, Output, StateWriter, Stream,
    TableDelta, codec,
};
use gyre_model::AccountId;
use hashbrown::hash_table::Entry;
use hashbrown::{DefaultHashBuilder, HashTable};

use super::frequent::{PublishedGroups, publish_groups};
use super::mentions::{Mention, MentionStreams, WindowInput};
use super::topic::Topic;
use super::window::{Window, WindowOffset};
use crate::communities::{Communities, CommunityIndex, DEFAULT_GROUP, Group, GroupChange};

/// The memory of the changes after which a worker continues in the next round. The standard load
/// reaches it at about 40,000 events per worker and epoch.
const MAX_ROUND_BYTES: usize = 4 << 20;

/// The mentions per segment of the window. A segment is one checkpoint record, and expires at once.
const MAX_SEGMENT_LENGTH: usize = 4096;

const WINDOW_TABLE: u8 = 0;
const GROUP_TABLE: u8 = 1;

/// A change of the number of mentions of `topic` in `group`.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct CountChange {
    pub group: Group,
    pub topic: Topic,
    pub difference: i64,
}

/// The encoding is the topic, a signed varint that holds the difference and in its low bit whether
/// the group is other than [`DEFAULT_GROUP`], and then such a group.
impl Message for CountChange {
    #[inline]
    fn encode(&self, bytes: &mut Vec<u8>) {
        self.topic.write_to(bytes);
        let has_group = self.group != DEFAULT_GROUP;
        codec::encode_into(&(self.difference << 1 | i64::from(has_group)), bytes);
        if has_group {
            codec::encode_into(&self.group, bytes);
        }
    }

    #[inline]
    fn decode(bytes: &mut &[u8]) -> Result<Self, DecodeError> {
        let topic = Topic::read_from(bytes)?;
        let head: i64 = codec::decode_next(bytes)?;
        let group = match head & 1 {
            0 => DEFAULT_GROUP,
            _ => codec::decode_next(bytes)?,
        };
        Ok(Self {
            group,
            topic,
            difference: head >> 1,
        })
    }
}

/// Sums the differences of equal groups and topics, in order of first occurrence.
pub(super) fn combine_changes(changes: &mut Vec<CountChange>) {
    let hasher = DefaultHashBuilder::default();
    let hash_change = |change: &CountChange| hasher.hash_one((change.group, &change.topic));
    let mut indexes = HashTable::<usize>::with_capacity(changes.len());
    for index in 0..changes.len() {
        let change = &changes[index];
        let is_match = |&first: &usize| {
            changes[first].topic == change.topic && changes[first].group == change.group
        };
        match indexes.entry(hash_change(change), is_match, |&other| {
            hash_change(&changes[other])
        }) {
            Entry::Occupied(first) => {
                changes[*first.get()].difference += std::mem::take(&mut changes[index].difference);
            }
            Entry::Vacant(entry) => drop(entry.insert(index)),
        }
    }
    changes.retain(|change| change.difference != 0);
}

/// Supplies the groups of the authors of one window.
pub(super) trait GroupSource: 'static {
    /// Returns the changes of the epoch of `context`.
    fn take_changes(&mut self, context: &Context) -> Vec<GroupChange>;

    /// Returns the groups of `accounts` at `epoch`, which is that of the last changes.
    fn list_groups(&self, accounts: &[AccountId], epoch: Epoch) -> Vec<Group>;

    fn checkpoint(&mut self, _table: &mut TableDelta) {}

    fn restore(&mut self, _key: &[u8], _value: &[u8]) -> Result<(), DecodeError> {
        Err(DecodeError::new("the group source has no state"))
    }
}

/// The groups of this worker's own accounts.
struct OwnGroups {
    changes: Input<GroupChange>,
    index: CommunityIndex,
}

impl GroupSource for OwnGroups {
    fn take_changes(&mut self, context: &Context) -> Vec<GroupChange> {
        self.changes.take(context)
    }

    fn list_groups(&self, accounts: &[AccountId], epoch: Epoch) -> Vec<Group> {
        self.index.list_groups(accounts, epoch)
    }
}

/// Returns the changes that new, expired and moved mentions make to the counts.
pub(super) fn build(
    mentions: &MentionStreams,
    communities: &Communities,
    window_epochs: u64,
) -> Stream<CountChange> {
    let changes = build_window(
        "trending.authors",
        &mentions.exchanged,
        &communities.group_changes,
        |changes| OwnGroups {
            changes,
            index: communities.index.clone(),
        },
        window_epochs,
    );
    changes.concat(&build_window(
        "trending.frequent_authors",
        &mentions.local,
        &publish_groups(&mentions.subscriptions, communities),
        PublishedGroups::new,
        window_epochs,
    ))
}

/// Builds the operator `name`, whose groups come from `create_source` given `group_updates`.
fn build_window<T: Clone + 'static, S: GroupSource>(
    name: &'static str,
    input: &WindowInput,
    group_updates: &Stream<T>,
    create_source: impl FnOnce(Input<T>) -> S,
    window_epochs: u64,
) -> Stream<CountChange> {
    let mut builder = input.mentions.scope().new_operator(name);
    let (changes, change_stream) = builder.new_output();
    let operator = Authors {
        mentions: builder.new_input(&input.mentions),
        expirations: builder.new_input(&input.expirations),
        groups: create_source(builder.new_input(group_updates)),
        changes,
        window_epochs,
        window: Window::new(),
        backlog: Backlog::default(),
    };
    builder.build(operator);
    change_stream
}

struct Authors<S> {
    mentions: Input<Mention>,
    expirations: Input<bool>,
    groups: S,
    changes: Output<CountChange>,
    window_epochs: u64,
    window: Window<Group>,
    backlog: Backlog,
}

/// The input that the current epoch has yet to process. It is empty between epochs.
#[derive(Default)]
struct Backlog {
    group_changes: std::vec::IntoIter<GroupChange>,
    /// The change that is being applied, and its author's next mention.
    current_move: Option<(GroupChange, Option<WindowOffset>)>,
    mentions: Vec<Mention>,
    appended_count: usize,
    is_started: bool,
}

impl<S: GroupSource> Operator for Authors<S> {
    fn run(&mut self, context: &mut Context) {
        let (epoch, backlog, window) = (context.epoch(), &mut self.backlog, &mut self.window);
        if !std::mem::replace(&mut backlog.is_started, true) {
            self.expirations.take(context);
            backlog.group_changes = self.groups.take_changes(context).into_iter();
            backlog.mentions = self.mentions.take(context);
        }
        let mut changes = self.changes.buffer();
        changes
            .reserve((2 * backlog.mentions.len()).min(MAX_ROUND_BYTES / size_of::<CountChange>()));
        let byte_count = Cell::new(0);
        let mut emit = |group, topic: Topic, difference| {
            byte_count.update(|sum| sum + size_of::<CountChange>() + topic.count_heap_bytes());
            changes.push(CountChange {
                group,
                topic,
                difference,
            })
        };

        let expired_epoch = epoch.checked_sub(self.window_epochs);
        while byte_count.get() < MAX_ROUND_BYTES {
            if let Some(expired_epoch) = expired_epoch
                && window.expire_segment(expired_epoch, |group, topic| emit(group, topic, -1))
            {
                continue;
            }
            if let Some((change, cursor)) = &mut backlog.current_move
                && let Some(topic) = window.read_mention(cursor)
            {
                emit(change.old, topic.clone(), -1);
                emit(change.new, topic, 1);
            } else if let Some(change) = backlog.group_changes.next() {
                let cursor = window.relabel_author(change.account, change.new);
                backlog.current_move = Some((change, cursor));
            } else if let Some(mentions) = (backlog.mentions[backlog.appended_count..])
                .chunks(MAX_SEGMENT_LENGTH)
                .next()
            {
                backlog.appended_count += mentions.len();
                let list_groups = |accounts: &[_]| self.groups.list_groups(accounts, epoch);
                window.append_segment(epoch, mentions, list_groups, |group, topic| {
                    emit(group, topic, 1)
                });
            } else {
                *backlog = Backlog::default();
                return;
            }
        }
        context.explain_delay("trending is adding, expiring or moving many mentions".to_owned());
        context.resume_next_round();
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        self.window.checkpoint(writer.table(WINDOW_TABLE));
        self.groups.checkpoint(writer.table(GROUP_TABLE));
    }

    fn restore(
        &mut self,
        _: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        match table {
            WINDOW_TABLE => self.window.restore(key, value),
            _ => self.groups.restore(key, value),
        }
    }

    fn finish_restore(&mut self, epoch: Epoch) {
        self.window
            .finish_restore(|accounts| self.groups.list_groups(accounts, epoch));
    }
}
