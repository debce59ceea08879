//! Interns each topic on its owner, and counts its mentions there regardless of their authors.
//!
//! The owner logs how often each epoch mentioned each topic, so expiry needs no exchange.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use bytes::Bytes;
use gyre_dataflow::{
    Context, DecodeError, Epoch, Input, Iteration, Operator, Output, StateWriter, Stream,
};

use super::dictionary::Dictionary;
use super::expiring_records::ExpiringRecords;
use super::horizon::MentionHorizon;
use super::topic::{Topic, TopicIndex};
use crate::graph::GraphTotals;
use crate::graph::column::write_column;
use crate::graph::packet::Packet;
use crate::state::{Decoder, Lookahead, sort_by_radix, write_varint};

const DICTIONARY_TABLE: u8 = 0;
const LOG_TABLE: u8 = 1;

/// A topic and a change of its number of mentions.
pub(super) type TopicDifference = (TopicIndex, i64);

/// Sorts `differences` by topic, and sums those of each topic.
pub(super) fn consolidate_differences(differences: &mut Vec<TopicDifference>) {
    sort_by_radix(differences, |&(index, _)| index);
    differences.dedup_by(|next, first| {
        first.1 += if next.0 == first.0 { next.1 } else { 0 };
        next.0 == first.0
    });
}

/// The mentions that one epoch adds to and removes from one worker's topics.
#[derive(Clone, Default)]
pub(super) struct TotalChanges {
    pub differences: Vec<TopicDifference>,
    /// The wrapping sum of [`Topic::compute_checksum`] over `differences`.
    pub checksum: u64,
}

/// The topics that one worker owns.
#[derive(Default)]
pub(super) struct TopicStore {
    pub dictionary: Dictionary,
    /// The result of [`encode_counts`] for each epoch of the window that has mentions.
    log: VecDeque<(Epoch, Bytes)>,
}

impl TopicStore {
    /// Passes the count of each topic in each epoch of the window to `visit`.
    pub fn visit_counts(&self, mut visit: impl FnMut(TopicIndex, i64)) {
        for (_, bytes) in &self.log {
            decode_counts(bytes, &mut visit).expect("the log holds only valid entries");
        }
    }
}

/// Encodes consolidated, positive `counts`: each index's gap above a bit that is set if a count
/// other than 1 follows.
fn encode_counts(counts: &[TopicDifference]) -> Bytes {
    let (mut bytes, mut previous_index) = (Vec::with_capacity(4 * counts.len()), 0);
    for &(index, count) in counts {
        let gap = index - std::mem::replace(&mut previous_index, index);
        write_varint(&mut bytes, u64::from(gap) << 1 | u64::from(count > 1));
        if count > 1 {
            write_varint(&mut bytes, count as u64);
        }
    }
    Bytes::copy_from_slice(&bytes)
}

fn decode_counts(bytes: &[u8], mut visit: impl FnMut(TopicIndex, i64)) -> Result<(), DecodeError> {
    let (mut decoder, mut index) = (Decoder::new(bytes), TopicIndex::MIN);
    while !decoder.is_empty() {
        let head = decoder.read_varint()?;
        index = index.wrapping_add((head >> 1) as TopicIndex);
        let count = if head & 1 == 1 {
            decoder.read_varint()?
        } else {
            1
        };
        visit(index, count as i64);
    }
    Ok(())
}

/// Appends a topic and its number of mentions to the `request` for its owner.
#[inline]
pub(super) fn write_request_entry(request: &mut Vec<u8>, topic: &[u8], count: u64) {
    write_varint(request, topic.len() as u64);
    request.extend_from_slice(topic);
    write_varint(request, count);
}

/// The outputs of [`build`].
pub(super) struct Totals {
    /// For each request, on its sender: the column of the indexes of its topics.
    pub replies: Stream<Packet>,
    pub changes: Stream<TotalChanges>,
    pub store: Rc<RefCell<TopicStore>>,
}

/// Builds the operator that answers `requests`, which are still on their senders.
///
/// It waits for `graph_totals`. Rank's loop has then started, so the operator can run in the background,
/// and its replies still arrive before the communities.
pub(super) fn build(
    requests: &Stream<Packet>,
    expirations: &Stream<Epoch>,
    graph_totals: &Stream<GraphTotals>,
    horizon: &MentionHorizon,
) -> Totals {
    let requests = Packet::exchange(requests);
    let store = Rc::<RefCell<TopicStore>>::default();
    let mut builder = requests.scope().new_operator("trending.totals");
    let (replies, reply_stream) = builder.new_output();
    let (changes, change_stream) = builder.new_output();
    let operator = TotalsOperator {
        requests: builder.new_input(&requests),
        expirations: builder.new_input(expirations),
        graph_totals: builder.new_input(graph_totals),
        replies,
        changes,
        store: store.clone(),
        records: ExpiringRecords::default(),
        horizon: horizon.clone(),
    };
    builder.run_in_background(16);
    builder.build(operator);
    Totals {
        replies: Packet::exchange(&reply_stream),
        changes: change_stream,
        store,
    }
}

struct TotalsOperator {
    requests: Input<Packet>,
    expirations: Input<Epoch>,
    graph_totals: Input<GraphTotals>,
    replies: Output<Packet>,
    changes: Output<TotalChanges>,
    store: Rc<RefCell<TopicStore>>,
    records: ExpiringRecords,
    horizon: MentionHorizon,
}

impl TotalsOperator {
    /// Interns and logs the topics of `requests`, and replies to each request.
    fn add_mentions(
        &mut self,
        requests: Vec<Packet>,
        epoch: Epoch,
    ) -> Result<TotalChanges, DecodeError> {
        let (mut store, mut changes) = (self.store.borrow_mut(), TotalChanges::default());
        let capacity = requests.iter().map(|request| request.bytes.len() / 8).sum();
        let (mut topics, mut counts) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        let mut ranges = Vec::with_capacity(requests.len());
        for request in &requests {
            let (mut bytes, start) = (&request.bytes[..], topics.len());
            while !bytes.is_empty() {
                topics.push(Topic::read_from(&mut bytes)?);
                let mut decoder = Decoder::new(bytes);
                counts.push(decoder.read_varint()? as i64);
                bytes = decoder.remainder();
            }
            ranges.push(start..topics.len());
        }
        let indexes = store.dictionary.intern_topics(&topics, epoch);
        for (request, range) in requests.iter().zip(ranges) {
            let mut reply = Vec::with_capacity(4 * range.len() + 32);
            write_column(&indexes[range], &mut reply);
            self.replies.send(Packet {
                sender: request.receiver,
                receiver: request.sender,
                bytes: reply.into(),
            });
        }
        changes.differences.extend(indexes.into_iter().zip(counts));
        if !changes.differences.is_empty() {
            consolidate_differences(&mut changes.differences);
            for &(index, count) in &changes.differences {
                let checksum = store.dictionary.compute_checksum(index, count);
                changes.checksum = changes.checksum.wrapping_add(checksum);
            }
            let bytes = encode_counts(&changes.differences);
            self.records.append(epoch, bytes.clone());
            store.log.push_back((epoch, bytes));
        }
        Ok(changes)
    }

    /// Subtracts the mentions up to `expired_epoch` from `changes`, and frees the unused indexes.
    fn expire_mentions(&mut self, expired_epoch: Epoch, epoch: Epoch, changes: &mut TotalChanges) {
        let TopicStore { dictionary, log } = &mut *self.store.borrow_mut();
        self.records.expire_through(expired_epoch);
        while let Some((logged_epoch, bytes)) = log.pop_front_if(|entry| entry.0 <= expired_epoch) {
            let start = changes.differences.len();
            decode_counts(&bytes, |index, count| {
                changes.differences.push((index, -count))
            })
            .expect("the log holds only valid entries");
            let mut lookahead = Lookahead::new(&changes.differences[start..]);
            for &(index, difference) in &changes.differences[start..] {
                lookahead.advance(|later| dictionary.prefetch_topic(later.0));
                let checksum = dictionary.compute_checksum(index, difference);
                changes.checksum = changes.checksum.wrapping_add(checksum);
                dictionary.free_if_expired(index, logged_epoch, epoch);
            }
        }
    }
}

impl Operator for TotalsOperator {
    fn run(&mut self, context: &mut Context) {
        self.graph_totals.take(context);
        let mut changes = (self.add_mentions(self.requests.take(context), context.epoch()))
            .expect("write_request_entry wrote the requests");
        for expired_epoch in self.expirations.take(context) {
            self.expire_mentions(expired_epoch, context.epoch(), &mut changes);
        }
        if !changes.differences.is_empty() {
            self.changes.send(changes);
        }
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        (self.store.borrow_mut().dictionary).checkpoint(writer.table(DICTIONARY_TABLE));
        let list_records = || self.store.borrow().log.iter().cloned().collect();
        self.records
            .checkpoint(writer.table(LOG_TABLE), list_records);
    }

    fn restore(
        &mut self,
        _: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        let TopicStore { dictionary, log } = &mut *self.store.borrow_mut();
        if table == DICTIONARY_TABLE {
            return dictionary.restore(key, value);
        }
        let epoch = self.records.restore_key(key)?;
        log.push_back((epoch, Bytes::copy_from_slice(value)));
        decode_counts(value, |index, _| dictionary.record_mention(index, epoch))
    }

    fn retire_epoch(&mut self, epoch: Epoch) {
        (self.store.borrow_mut().dictionary).drop_freed_topics(epoch.min(self.horizon.get_epoch()));
    }
}
