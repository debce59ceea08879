//! Decodes messages from the input, and tells all workers when some leave the window.

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Epoch, Input, InputBatch, Iteration, Message, Operator, Output,
    StateMap, StateWriter, Stream, codec,
};
use gyre_model::{AccountId, EventBatch};

use super::topic::Topic;

/// One topic of one message.
#[derive(Clone, Debug)]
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

/// Returns the mentions at their author's worker, and a record on every worker in each epoch in
/// which mentions expire. Without the latter, every idle epoch would need a second round.
pub(super) fn build(dataflow: &Dataflow, window_epochs: u64) -> (Stream<Mention>, Stream<bool>) {
    let mut builder = dataflow.root().new_operator("trending.mentions");
    let batches = builder.new_input(&dataflow.input());
    let (mentions, mention_stream) = builder.new_output();
    let (expirations, expiration_stream) = builder.new_output();
    builder.run_every_epoch();
    let active_epochs = StateMap::default();
    builder.build(Decode {
        batches,
        mentions,
        expirations,
        window_epochs,
        active_epochs,
    });
    (
        mention_stream.exchange(|mention: &Mention| mention.author),
        expiration_stream.all_reduce(|_, _| {}),
    )
}

struct Decode {
    batches: Input<InputBatch>,
    mentions: Output<Mention>,
    expirations: Output<bool>,
    window_epochs: u64,
    /// The epochs of the window in which this partition had a mention.
    active_epochs: StateMap<Epoch, bool>,
}

impl Operator for Decode {
    fn run(&mut self, context: &mut Context) {
        let mut mentions = self.mentions.buffer();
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
        if !mentions.is_empty() {
            self.active_epochs.insert(context.epoch(), true);
        }
        if let Some(expired_epoch) = context.epoch().checked_sub(self.window_epochs)
            && self.active_epochs.remove(&expired_epoch).is_some()
        {
            self.expirations.send(true);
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
