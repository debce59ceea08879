//! Decodes messages from the input, and tells all workers when some leave the window.

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Epoch, Input, InputBatch, Iteration, Message, Operator, Output,
    StateMap, StateWriter, Stream, codec,
};
use gyre_model::{AccountId, EventBatch};

use super::frequent::{FrequentAuthorFilter, Subscription};
use super::topic::Topic;

const ACTIVE_EPOCH_TABLE: u8 = 0;
const FREQUENT_AUTHOR_TABLE: u8 = 1;

/// One topic of one message.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Mention {
    pub author: AccountId,
    pub topic: Topic,
}

impl Message for Mention {
    #[inline]
    fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&self.author.to_le_bytes());
        self.topic.write_to(bytes);
    }

    #[inline]
    fn decode(bytes: &mut &[u8]) -> Result<Self, DecodeError> {
        Ok(Self {
            author: AccountId::from_le_bytes(codec::take_array(bytes)?),
            topic: Topic::read_from(bytes)?,
        })
    }
}

/// The input of one window.
pub(super) struct WindowInput {
    pub mentions: Stream<Mention>,
    /// A record in each epoch in which mentions may expire on this worker. Without it, every idle
    /// epoch would need a second round.
    pub expirations: Stream<bool>,
}

/// The mentions of the input.
pub(super) struct MentionStreams {
    /// Most mentions, at their author's worker.
    pub exchanged: WindowInput,
    /// Those of [frequent](super::frequent) authors, at the worker that read them.
    pub local: WindowInput,
    /// The changes to the authors of `local`.
    pub subscriptions: Stream<Subscription>,
}

pub(super) fn build(dataflow: &Dataflow, window_epochs: u64) -> MentionStreams {
    let mut builder = dataflow.root().new_operator("trending.mentions");
    let batches = builder.new_input(&dataflow.input());
    let (mentions, mention_stream) = builder.new_output();
    let (expirations, expiration_stream) = builder.new_output();
    let (local_mentions, local_mention_stream) = builder.new_output();
    let (local_expirations, local_expiration_stream) = builder.new_output();
    let (subscriptions, subscription_stream) = builder.new_output();
    builder.run_every_epoch();
    builder.build(Decode {
        batches,
        mentions,
        expirations,
        local_mentions,
        local_expirations,
        subscriptions,
        window_epochs,
        filter: FrequentAuthorFilter::new(&dataflow.root()),
        active_epochs: StateMap::default(),
        frequent_authors: StateMap::default(),
    });
    MentionStreams {
        exchanged: WindowInput {
            mentions: mention_stream.exchange(|mention: &Mention| mention.author),
            expirations: expiration_stream.all_reduce(|_, _| {}),
        },
        local: WindowInput {
            mentions: local_mention_stream,
            expirations: local_expiration_stream,
        },
        subscriptions: subscription_stream,
    }
}

struct Decode {
    batches: Input<InputBatch>,
    mentions: Output<Mention>,
    expirations: Output<bool>,
    local_mentions: Output<Mention>,
    local_expirations: Output<bool>,
    subscriptions: Output<Subscription>,
    window_epochs: u64,
    filter: FrequentAuthorFilter,
    /// The epochs of the window in which this partition had a mention for `mentions`.
    active_epochs: StateMap<Epoch, bool>,
    /// The authors of `local_mentions` in each epoch of the window that had any.
    frequent_authors: StateMap<Epoch, Vec<AccountId>>,
}

impl Decode {
    fn expire_epoch(&mut self, epoch: Epoch) {
        if self.active_epochs.remove(&epoch).is_some() {
            self.expirations.send(true);
        }
        if let Some(authors) = self.frequent_authors.remove(&epoch) {
            self.local_expirations.send(true);
            (self.subscriptions.buffer()).extend(authors.into_iter().map(|it| (it, -1)));
        }
    }
}

impl Operator for Decode {
    fn run(&mut self, context: &mut Context) {
        let mut mentions = Vec::new();
        for batch in self.batches.take(context) {
            let batch = EventBatch::new(&batch.payload).expect("the log holds only valid batches");
            mentions.reserve(batch.messages().len());
            for message in batch.messages() {
                let author = message.source;
                mentions.extend(message.topics.map(|bytes| Mention {
                    author,
                    topic: Topic::new(bytes),
                }));
            }
        }
        let authors = self.filter.list_authors(&mentions);
        if !authors.is_empty() {
            let is_frequent = |it: &mut Mention| authors.binary_search(&it.author).is_ok();
            (self.local_mentions.buffer()).extend(mentions.extract_if(.., is_frequent));
            (self.subscriptions.buffer()).extend(authors.iter().map(|&it| (it, 1)));
            self.frequent_authors.insert(context.epoch(), authors);
        }
        if !mentions.is_empty() {
            self.active_epochs.insert(context.epoch(), true);
        }
        self.mentions.send_all(mentions);
        if let Some(expired_epoch) = context.epoch().checked_sub(self.window_epochs) {
            self.expire_epoch(expired_epoch);
        }
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        (self.active_epochs).checkpoint(writer.table(ACTIVE_EPOCH_TABLE));
        (self.frequent_authors).checkpoint(writer.table(FREQUENT_AUTHOR_TABLE));
    }

    fn restore(
        &mut self,
        _: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        match table {
            ACTIVE_EPOCH_TABLE => self.active_epochs.restore(key, value),
            _ => self.frequent_authors.restore(key, value),
        }
    }
}
