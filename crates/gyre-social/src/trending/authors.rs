//! Attributes each mention in the window to its author's current group.
//!
//! One follow can move every mention of many authors, and an expiry needs no input at all. So the
//! changes leave in parts of a bounded size, one per round.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use gyre_dataflow::{
    Context, DecodeError, Epoch, Input, Iteration, Operator, Output, StateWriter, Stream,
    TableDelta,
};
use gyre_model::AccountId;

use super::count_change::CountChange;
use super::expiring_records::ExpiringRecords;
use super::frequent::{PublishedGroups, publish_groups};
use super::horizon::MentionHorizon;
use super::mentions::MentionStreams;
use super::resolve::{MAX_PACKET_LENGTH, MentionPackets, read_mentions};
use super::window::{Move, Window};
use crate::communities::{Communities, CommunityIndex, DEFAULT_GROUP, Group, GroupChange};
use crate::graph::packet::Packet;

/// The number of changes after which a worker continues in the next round. They take 4 MiB.
const MAX_ROUND_CHANGE_COUNT: usize = (4 << 20) / size_of::<CountChange>();

/// About this many authors move together.
const MOVE_BATCH_LENGTH: usize = 32;

const WINDOW_TABLE: u8 = 0;
const GROUP_TABLE: u8 = 1;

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

/// The effects of new, expired and moved mentions.
pub(super) struct AuthorStreams {
    /// The changes to the counts outside [`DEFAULT_GROUP`].
    pub changes: Stream<CountChange>,
    /// The large groups whose counts may have changed.
    pub changed_large_groups: Stream<BTreeSet<Group>>,
    pub windows: Vec<Rc<RefCell<Window>>>,
}

pub(super) fn build(
    mentions: &MentionStreams,
    packets: &MentionPackets,
    communities: &Communities,
    horizon: &MentionHorizon,
) -> AuthorStreams {
    let exchanged = build_window(
        "trending.authors",
        &packets.exchanged,
        &mentions.expirations,
        &communities.group_changes,
        horizon,
        |changes| OwnGroups {
            changes,
            index: communities.index.clone(),
        },
    );
    let local = build_window(
        "trending.frequent_authors",
        &packets.local,
        &mentions.expirations,
        &publish_groups(&mentions.subscriptions, communities),
        horizon,
        PublishedGroups::new,
    );
    AuthorStreams {
        changes: exchanged.changes.concat(&local.changes),
        changed_large_groups: (exchanged.changed_large_groups).concat(&local.changed_large_groups),
        windows: [exchanged.windows, local.windows].concat(),
    }
}

/// Builds the operator `name`, whose groups come from `create_source` given `group_updates`.
fn build_window<T: Clone + 'static, S: GroupSource>(
    name: &'static str,
    packets: &Stream<Packet>,
    expirations: &Stream<Epoch>,
    group_updates: &Stream<T>,
    horizon: &MentionHorizon,
    create_source: impl FnOnce(Input<T>) -> S,
) -> AuthorStreams {
    let mut builder = packets.scope().new_operator(name);
    let (changes, change_stream) = builder.new_output();
    let (changed_large_groups, group_stream) = builder.new_output();
    let window = Rc::new(RefCell::new(Window::new()));
    let operator = Authors {
        packets: builder.new_input(packets),
        expirations: builder.new_input(expirations),
        groups: create_source(builder.new_input(group_updates)),
        changes,
        changed_large_groups,
        window: window.clone(),
        horizon: horizon.clone(),
        records: ExpiringRecords::default(),
        restored_records: Vec::new(),
        backlog: None,
    };
    builder.run_in_background(5);
    builder.build(operator);
    AuthorStreams {
        changes: change_stream,
        changed_large_groups: group_stream,
        windows: vec![window],
    }
}

struct Authors<S> {
    packets: Input<Packet>,
    expirations: Input<Epoch>,
    groups: S,
    changes: Output<CountChange>,
    changed_large_groups: Output<BTreeSet<Group>>,
    window: Rc<RefCell<Window>>,
    horizon: MentionHorizon,
    /// The packets of each segment. A restore appends them to the window again.
    records: ExpiringRecords,
    restored_records: Vec<(Epoch, Box<[u8]>)>,
    /// `None` between epochs.
    backlog: Option<Backlog>,
}

/// The input that the current epoch has yet to process.
struct Backlog {
    expired_epoch: Option<Epoch>,
    group_changes: std::vec::IntoIter<GroupChange>,
    /// The changes that are being applied.
    moves: Vec<Move>,
    packets: std::vec::IntoIter<Packet>,
}

impl<S: GroupSource> Authors<S> {
    /// Processes one round's part of `backlog`, and keeps the rest. Returns whether any mention was
    /// added, expired or moved.
    fn process_backlog(
        &mut self,
        mut backlog: Backlog,
        epoch: Epoch,
        changes: &mut Vec<CountChange>,
    ) -> bool {
        let (window, mut is_changed) = (&mut *self.window.borrow_mut(), false);
        while changes.len() < MAX_ROUND_CHANGE_COUNT {
            let mut emit = |group, topic, difference| {
                if group != DEFAULT_GROUP {
                    changes.push(CountChange {
                        group,
                        topic,
                        difference,
                    });
                }
            };
            if let Some(segment) =
                (backlog.expired_epoch).and_then(|it| window.expire_segment(it, epoch))
            {
                segment.visit_labeled_mentions(|group, topic| emit(group, topic, -1));
                segment.drop_labels();
                window.drop_expired_segments(self.horizon.get_epoch());
            } else if backlog.moves.len() < MOVE_BATCH_LENGTH && backlog.group_changes.len() > 0 {
                let changes =
                    Vec::from_iter(backlog.group_changes.by_ref().take(MOVE_BATCH_LENGTH));
                window.start_moves(&changes, &mut backlog.moves);
                continue;
            } else if !backlog.moves.is_empty() {
                window.advance_moves(&mut backlog.moves, |change, topic| {
                    emit(change.old, topic, -1);
                    emit(change.new, topic, 1);
                });
            } else if backlog.packets.len() > 0 {
                let (mut mentions, mut record) = (Vec::new(), Vec::new());
                while mentions.len() < MAX_PACKET_LENGTH
                    && let Some(packet) = backlog.packets.next()
                {
                    read_mentions(&packet.bytes, &mut mentions).expect("a worker wrote the packet");
                    record.extend_from_slice(&packet.bytes);
                }
                self.records.append(epoch, Bytes::copy_from_slice(&record));
                let list_groups = |accounts: &[_]| self.groups.list_groups(accounts, epoch);
                let segment = window.append_segment(epoch, &mentions, list_groups);
                segment.visit_labeled_mentions(|group, topic| emit(group, topic, 1));
            } else {
                return is_changed;
            }
            is_changed = true;
        }
        self.backlog = Some(backlog);
        is_changed
    }
}

impl<S: GroupSource> Operator for Authors<S> {
    fn run(&mut self, context: &mut Context) {
        let backlog = self.backlog.take().unwrap_or_else(|| Backlog {
            expired_epoch: self.expirations.take(context).pop(),
            group_changes: self.groups.take_changes(context).into_iter(),
            moves: Vec::new(),
            packets: self.packets.take(context).into_iter(),
        });
        if let Some(expired_epoch) = backlog.expired_epoch {
            self.records.expire_through(expired_epoch);
        }
        let mut changes = Vec::new();
        if self.process_backlog(backlog, context.epoch(), &mut changes) {
            let groups = changes.iter().map(|change| change.group);
            let mut large_groups = BTreeSet::from([DEFAULT_GROUP]);
            large_groups.extend(groups.filter(|group| matches!(group, Group::Large(_))));
            self.changed_large_groups.send(large_groups);
            self.changes.send_all(changes);
        }
        if self.backlog.is_some() {
            context
                .explain_delay("trending is adding, expiring or moving many mentions".to_owned());
            context.resume_next_round();
        }
    }

    fn retire_epoch(&mut self, _: Epoch) {
        (self.window.borrow_mut()).drop_expired_segments(self.horizon.get_epoch());
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        let list_records = || self.window.borrow().encode_segments();
        self.records
            .checkpoint(writer.table(WINDOW_TABLE), list_records);
        self.groups.checkpoint(writer.table(GROUP_TABLE));
    }

    fn restore(
        &mut self,
        _: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        if table != WINDOW_TABLE {
            return self.groups.restore(key, value);
        }
        (self.restored_records).push((self.records.restore_key(key)?, value.into()));
        Ok(())
    }

    fn finish_restore(&mut self, epoch: Epoch) {
        let mut mentions = Vec::new();
        for (record_epoch, record) in std::mem::take(&mut self.restored_records) {
            mentions.clear();
            read_mentions(&record, &mut mentions).expect("a record consists of packets");
            let list_groups = |accounts: &[_]| self.groups.list_groups(accounts, epoch);
            (self.window.borrow_mut()).append_segment(record_epoch, &mentions, list_groups);
        }
    }
}
