//! Encoding of batches.

use super::{
    ADD_SEED, DELETE_ACCOUNT, DELETION_FLAG, FOLLOW, FORMAT_VERSION, HEADER_BYTES, REMOVE_SEED,
    SOURCE_WIDTHS, Topics, UNFOLLOW, count_order_bytes,
};
use crate::{AccountId, Event, GraphEvent, MAX_TOPIC_BYTES, MAX_TOPICS_PER_MESSAGE, TopicError};

/// Builds the payload of one batch.
#[derive(Clone, Debug, Default)]
pub struct BatchWriter {
    order: Vec<u8>,
    graph: Vec<u8>,
    messages: Vec<u8>,
    graph_event_count: u32,
    message_count: u32,
    previous_source: AccountId,
    has_seed_events: bool,
    /// [`DELETION_FLAG`] or 0.
    version_flags: u8,
}

impl BatchWriter {
    /// Creates an empty batch.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns the number of events written.
    pub fn event_count(&self) -> u32 {
        self.graph_event_count + self.message_count
    }

    /// Returns the length of the payload that [`finish`](Self::finish) would return.
    pub fn byte_count(&self) -> usize {
        HEADER_BYTES + self.order_section().len() + self.graph.len() + self.messages.len()
    }

    /// Returns whether any event can change the seed set.
    pub fn has_seed_events(&self) -> bool {
        self.has_seed_events
    }

    /// Appends `event`.
    ///
    /// # Errors
    ///
    /// Fails as [`push_message`](Self::push_message) does.
    pub fn push_event(&mut self, event: &Event) -> Result<(), TopicError> {
        let graph_event = match *event {
            Event::Message { source, ref topics } => return self.push_message(source, topics),
            Event::Follow { source, target } => GraphEvent::Follow { source, target },
            Event::Unfollow { source, target } => GraphEvent::Unfollow { source, target },
            Event::AddSeed { source } => GraphEvent::AddSeed { source },
            Event::RemoveSeed { source } => GraphEvent::RemoveSeed { source },
            Event::DeleteAccount { source } => GraphEvent::DeleteAccount { source },
        };
        self.push_graph_event(graph_event);
        Ok(())
    }

    /// Appends an edge event, a seed event or a deletion.
    #[inline]
    pub fn push_graph_event(&mut self, event: GraphEvent) {
        let (kind, source, target) = match event {
            GraphEvent::Follow { source, target } => (FOLLOW, source, Some(target)),
            GraphEvent::Unfollow { source, target } => (UNFOLLOW, source, Some(target)),
            GraphEvent::AddSeed { source } => (ADD_SEED, source, None),
            GraphEvent::RemoveSeed { source } => (REMOVE_SEED, source, None),
            GraphEvent::DeleteAccount { source } => {
                self.version_flags = DELETION_FLAG;
                (DELETE_ACCOUNT, source, None)
            }
        };
        let source_code = if source == self.previous_source {
            0
        } else {
            count_significant_bytes(source).min(7)
        };
        let target_width = target.map_or(1, count_significant_bytes);
        self.graph
            .push(kind | (source_code as u8) << 2 | (target_width as u8 - 1) << 5);
        self.write_id(source, SOURCE_WIDTHS[source_code]);
        match target {
            Some(target) => self.write_id(target, target_width),
            None => self.has_seed_events = true,
        }
        self.previous_source = source;
        self.record_order(false);
        self.graph_event_count += 1;
    }

    /// Appends a message by `source`, keeping the first occurrence of each of `topics`.
    ///
    /// # Errors
    ///
    /// Returns [`TopicError`] and leaves the batch unchanged if `topics` exceeds a limit.
    pub fn push_message<Topic: AsRef<str>>(
        &mut self,
        source: AccountId,
        topics: impl IntoIterator<Item = Topic>,
    ) -> Result<(), TopicError> {
        let message_start = self.messages.len();
        self.messages.extend_from_slice(&source.to_le_bytes());
        self.messages.extend_from_slice(&[0; 2]);
        let topics_start = self.messages.len();
        if let Err(error) = self.write_topics(topics) {
            self.messages.truncate(message_start);
            return Err(error);
        }
        // At most 64 topics of 257 bytes each, which fits.
        let topic_byte_count = (self.messages.len() - topics_start) as u16;
        self.messages[topics_start - 2..topics_start]
            .copy_from_slice(&topic_byte_count.to_le_bytes());
        self.record_order(true);
        self.message_count += 1;
        Ok(())
    }

    /// Returns the payload.
    ///
    /// # Panics
    ///
    /// Panics if the graph events take 4 GiB or more.
    pub fn finish(self) -> Vec<u8> {
        let graph_byte_count =
            u32::try_from(self.graph.len()).expect("graph section must be smaller than 4 GiB");
        let mut payload = Vec::with_capacity(self.byte_count());
        payload.push(FORMAT_VERSION | self.version_flags);
        for field in [self.graph_event_count, self.message_count, graph_byte_count] {
            payload.extend_from_slice(&field.to_le_bytes());
        }
        payload.extend_from_slice(self.order_section());
        payload.extend_from_slice(&self.graph);
        payload.extend_from_slice(&self.messages);
        payload
    }

    fn order_section(&self) -> &[u8] {
        &self.order
            [..count_order_bytes(self.graph_event_count as usize, self.message_count as usize)]
    }

    #[inline]
    fn record_order(&mut self, is_message: bool) {
        let index = self.event_count() as usize;
        if index.is_multiple_of(8) {
            self.order.push(0);
        }
        self.order[index / 8] |= u8::from(is_message) << (index % 8);
    }

    #[inline]
    fn write_id(&mut self, id: AccountId, width: usize) {
        // A fixed-size copy and a truncation avoid a variable-length `memcpy` call.
        let end = self.graph.len() + width;
        self.graph.extend_from_slice(&id.to_le_bytes());
        self.graph.truncate(end);
    }

    fn write_topics<Topic: AsRef<str>>(
        &mut self,
        topics: impl IntoIterator<Item = Topic>,
    ) -> Result<(), TopicError> {
        let topics_start = self.messages.len();
        for (index, topic) in topics.into_iter().enumerate() {
            let topic = topic.as_ref().as_bytes();
            let byte_count = topic.len();
            if index == MAX_TOPICS_PER_MESSAGE {
                return Err(TopicError::TooMany);
            }
            if !(1..=MAX_TOPIC_BYTES).contains(&byte_count) {
                return Err(TopicError::InvalidLength { index, byte_count });
            }
            if !Topics(&self.messages[topics_start..]).any(|written| written == topic) {
                self.messages.push((byte_count - 1) as u8);
                self.messages.extend_from_slice(topic);
            }
        }
        Ok(())
    }
}

#[inline]
fn count_significant_bytes(id: AccountId) -> usize {
    8 - (id | 1).leading_zeros() as usize / 8
}
