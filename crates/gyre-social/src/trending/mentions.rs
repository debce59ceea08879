//! Decodes messages from the input, requests the ids of their topics, and tells all workers when
//! mentions leave the window. A mention is one topic of one message.

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Epoch, Input, InputBatch, Iteration, Operator, Output,
    Partitioner, StateMap, StateWriter, Stream,
};
use gyre_model::{AccountId, EventBatch};
use hashbrown::HashTable;

use super::frequent::{FrequentAuthorFilter, Subscription};
use super::totals::write_request_entry;
use crate::graph::packet::Packet;

/// The number of distinct topics after which the search for repeated ones starts again. Its table
/// then stays in the second-level cache, and a larger epoch requests some topics more than once.
const MAX_SEARCHED_TOPIC_COUNT: usize = 7 << 10;

/// The mentions that one worker read in one epoch.
#[derive(Clone, Default)]
pub(super) struct UnresolvedMentions {
    /// The author of each mention.
    pub authors: Vec<AccountId>,
    /// The topic of each mention, as an index of `topic_owners`.
    pub topic_numbers: Vec<u32>,
    /// The owner of each requested topic. Each request lists its topics in this order.
    pub topic_owners: Vec<usize>,
    /// The [frequent](super::frequent) authors, in ascending order.
    pub frequent_authors: Vec<AccountId>,
}

/// The outputs of [`build`].
pub(super) struct MentionStreams {
    pub mentions: Stream<UnresolvedMentions>,
    /// The distinct topics of `mentions` with their counts, addressed to their owners.
    pub requests: Stream<Packet>,
    /// On all workers, the epoch that leaves the window, if it has mentions. Without this stream,
    /// every idle epoch would need further rounds.
    pub expirations: Stream<Epoch>,
    /// The changes to the frequent authors of the window.
    pub subscriptions: Stream<Subscription>,
}

pub(super) fn build(dataflow: &Dataflow, window_epochs: u64) -> MentionStreams {
    let mut builder = dataflow.root().new_operator("trending.mentions");
    let batches = builder.new_input(&dataflow.input());
    let (mentions, mention_stream) = builder.new_output();
    let (requests, request_stream) = builder.new_output();
    let (expirations, expiration_stream) = builder.new_output();
    let (subscriptions, subscription_stream) = builder.new_output();
    builder.run_every_epoch();
    builder.build(Decode {
        batches,
        mentions,
        requests,
        expirations,
        subscriptions,
        window_epochs,
        worker_index: dataflow.worker_index(),
        partitioner: dataflow.partitioner(),
        filter: FrequentAuthorFilter::new(&dataflow.root()),
        active_epochs: StateMap::default(),
    });
    MentionStreams {
        mentions: mention_stream,
        requests: request_stream,
        expirations: expiration_stream.all_reduce(|_, _| {}),
        subscriptions: subscription_stream,
    }
}

struct Decode {
    batches: Input<InputBatch>,
    mentions: Output<UnresolvedMentions>,
    requests: Output<Packet>,
    expirations: Output<Epoch>,
    subscriptions: Output<Subscription>,
    window_epochs: u64,
    worker_index: usize,
    partitioner: Partitioner,
    filter: FrequentAuthorFilter,
    /// The frequent authors of each epoch of the window in which this worker read a mention.
    active_epochs: StateMap<Epoch, Vec<AccountId>>,
}

struct DistinctTopic<'a> {
    bytes: &'a [u8],
    /// See [`super::topic::Topic::compute_exchange_key`].
    exchange_key: u64,
    count: u64,
}

impl Decode {
    /// Returns the mentions of `batches`, and sends the requests for their topics.
    fn decode_batches(&mut self, batches: &[InputBatch]) -> UnresolvedMentions {
        let messages = batches.iter().map(|batch| {
            let batch = EventBatch::new(&batch.payload).expect("the log holds only valid batches");
            batch.messages()
        });
        let message_count: usize = messages.clone().map(|messages| messages.len()).sum();
        let mut mentions = UnresolvedMentions::default();
        if message_count == 0 {
            return mentions;
        }
        mentions.authors.reserve(message_count * 3 / 2);
        mentions.topic_numbers.reserve(message_count * 3 / 2);
        let mut topics = Vec::<DistinctTopic>::with_capacity(message_count);
        let mut numbers =
            HashTable::<u32>::with_capacity(message_count.min(MAX_SEARCHED_TOPIC_COUNT));
        for message in messages.flatten() {
            for bytes in message.topics {
                if numbers.len() == MAX_SEARCHED_TOPIC_COUNT {
                    numbers.clear();
                }
                let exchange_key = self.partitioner.hash_bytes(bytes);
                let entry = numbers.entry(
                    exchange_key,
                    |&number| topics[number as usize].bytes == bytes,
                    |&number| topics[number as usize].exchange_key,
                );
                let entry = entry.or_insert_with(|| {
                    topics.push(DistinctTopic {
                        bytes,
                        exchange_key,
                        count: 0,
                    });
                    topics.len() as u32 - 1
                });
                topics[*entry.get() as usize].count += 1;
                mentions.authors.push(message.source);
                mentions.topic_numbers.push(*entry.get());
            }
        }
        mentions.topic_owners = self.send_requests(&topics);
        mentions.frequent_authors = self.filter.list_authors(&mentions.authors);
        mentions
    }

    /// Sends each of `topics` to its owner, and returns the owners.
    fn send_requests(&mut self, topics: &[DistinctTopic]) -> Vec<usize> {
        let worker_count = self.partitioner.worker_count();
        let create_request = |_| Vec::with_capacity(16 * (topics.len() / worker_count));
        let mut requests = Vec::from_iter((0..worker_count).map(create_request));
        let write_topic = |topic: &DistinctTopic| {
            let owner = self.partitioner.worker_for(topic.exchange_key);
            write_request_entry(&mut requests[owner], topic.bytes, topic.count);
            owner
        };
        let owners = topics.iter().map(write_topic).collect();
        (self.requests).send_all(Packet::encode_all(
            self.worker_index,
            &mut requests,
            std::mem::swap,
        ));
        owners
    }
}

impl Operator for Decode {
    fn run(&mut self, context: &mut Context) {
        let mentions = self.decode_batches(&self.batches.take(context));
        if !mentions.authors.is_empty() {
            let authors = mentions.frequent_authors.clone();
            (self.subscriptions.buffer()).extend(authors.iter().map(|&author| (author, 1)));
            self.active_epochs.insert(context.epoch(), authors);
            self.mentions.send(mentions);
        }
        if let Some(expired_epoch) = context.epoch().checked_sub(self.window_epochs)
            && let Some(authors) = self.active_epochs.remove(&expired_epoch)
        {
            self.expirations.send(expired_epoch);
            (self.subscriptions.buffer()).extend(authors.into_iter().map(|author| (author, -1)));
        }
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        self.active_epochs.checkpoint(writer.table(0));
    }

    fn restore(
        &mut self,
        _: Iteration,
        _: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        self.active_epochs.restore(key, value)
    }
}
