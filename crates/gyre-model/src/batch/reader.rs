//! Zero-copy decoding and validation of batches.

use super::sorted::{self, SortedDecoder};
use super::{
    ADD_SEED, BatchError, DELETE_ACCOUNT, DELETION_FLAG, FOLLOW, FORMAT_VERSION, HEADER_BYTES,
    SOURCE_WIDTHS, UNFOLLOW, count_order_bytes, load_padded,
};
use crate::{AccountId, Event, GraphEvent, MAX_TOPICS_PER_MESSAGE};

const UNVALIDATED: &str = "payload must come from BatchWriter or pass Batch::validate";

/// A borrowed view of an encoded batch.
#[derive(Clone, Copy, Debug)]
pub struct EventBatch<'a> {
    graph_event_count: usize,
    message_count: usize,
    may_have_deletions: bool,
    order: &'a [u8],
    graph: &'a [u8],
    messages: &'a [u8],
    /// Set if `graph` is the bit stream of a sorted batch.
    sorted_decoder: Option<SortedDecoder>,
}

impl<'a> EventBatch<'a> {
    /// Reads the header of `payload`, in constant time.
    ///
    /// `payload` must come from a [`BatchWriter`](crate::BatchWriter) or have passed
    /// [`validate`](Self::validate), as every payload in the input log has. Otherwise the iterators
    /// may panic.
    ///
    /// # Errors
    ///
    /// Returns [`BatchError`] if the version is unknown or a section is truncated.
    pub fn new(payload: &'a [u8]) -> Result<Self, BatchError> {
        if let [sorted::FORMAT_VERSION, rest @ ..] = payload {
            let (decoder, graph_event_count, graph) = SortedDecoder::parse_header(rest)?;
            return Ok(Self {
                graph_event_count,
                message_count: 0,
                may_have_deletions: false,
                order: &[],
                graph,
                messages: &[],
                sorted_decoder: Some(decoder),
            });
        }
        let (header, body) = payload
            .split_first_chunk::<HEADER_BYTES>()
            .ok_or(BatchError::Malformed("the header is truncated"))?;
        if header[0] & !DELETION_FLAG != FORMAT_VERSION {
            return Err(BatchError::UnsupportedVersion(header[0]));
        }
        let (fields, _) = header[1..].as_chunks::<4>();
        let [graph_event_count, message_count, graph_byte_count] =
            std::array::from_fn(|index| u32::from_le_bytes(fields[index]) as usize);
        let (order, body) = body
            .split_at_checked(count_order_bytes(graph_event_count, message_count))
            .ok_or(BatchError::Malformed("the order section is truncated"))?;
        let (graph, messages) = body
            .split_at_checked(graph_byte_count)
            .ok_or(BatchError::Malformed("the graph section is truncated"))?;
        Ok(Self {
            graph_event_count,
            message_count,
            may_have_deletions: header[0] & DELETION_FLAG != 0,
            order,
            graph,
            messages,
            sorted_decoder: None,
        })
    }

    /// Checks every byte of an untrusted `payload`.
    ///
    /// # Errors
    ///
    /// Returns [`BatchError`] if the structure is inconsistent, or if a message has too many
    /// topics, a repeated topic or one that is not UTF-8.
    pub fn validate(payload: &'a [u8]) -> Result<Self, BatchError> {
        let batch = Self::new(payload)?;

        let mut graph_events = batch.graph_events();
        for _ in 0..batch.graph_event_count {
            graph_events
                .decode_next()
                .ok_or(BatchError::Malformed("a graph event is truncated"))?;
        }
        let mut messages = batch.messages();
        for _ in 0..batch.message_count {
            let message = messages
                .decode_next()
                .ok_or(BatchError::Malformed("a message is truncated"))?;
            validate_topics(message.topics)?;
        }
        if !graph_events.is_at_end() || !messages.bytes.is_empty() {
            return Err(BatchError::Malformed("a section has trailing bytes"));
        }
        let ordered_message_count = || {
            (0..batch.event_count())
                .filter(|&index| batch.is_message(index))
                .count()
        };
        if !batch.order.is_empty() && ordered_message_count() != batch.message_count {
            return Err(BatchError::Malformed(
                "the order section disagrees with message_count",
            ));
        }
        Ok(batch)
    }

    /// Returns the number of events of all kinds.
    pub fn event_count(&self) -> usize {
        self.graph_event_count + self.message_count
    }

    /// Returns `false` if the header shows that no event is a [`GraphEvent::DeleteAccount`].
    pub fn may_have_deletions(&self) -> bool {
        self.may_have_deletions
    }

    /// Returns whether an event is a [`GraphEvent::DeleteAccount`].
    pub fn has_deletions(&self) -> bool {
        self.may_have_deletions
            && (self.graph_events()).any(|event| matches!(event, GraphEvent::DeleteAccount { .. }))
    }

    /// Returns whether [`encode_sorted_batch`](crate::encode_sorted_batch) has written the batch.
    pub fn is_sorted(&self) -> bool {
        self.sorted_decoder.is_some()
    }

    /// Iterates over the events that are no messages, in order.
    pub fn graph_events(&self) -> GraphEvents<'a> {
        GraphEvents {
            bytes: self.graph,
            remaining_count: self.graph_event_count,
            previous_source: 0,
            may_have_deletions: self.may_have_deletions,
            sorted_decoder: self.sorted_decoder,
        }
    }

    /// Iterates over the messages, in order.
    pub fn messages(&self) -> Messages<'a> {
        Messages {
            bytes: self.messages,
            remaining_count: self.message_count,
        }
    }

    /// Iterates over all events in order, allocating the topics of each message.
    pub fn events(&self) -> impl ExactSizeIterator<Item = Event> + use<'a> {
        let batch = *self;
        let mut graph_events = self.graph_events();
        let mut messages = self.messages();
        (0..self.event_count()).map(move |index| {
            if batch.is_message(index) {
                messages.next().expect(UNVALIDATED).into()
            } else {
                graph_events.next().expect(UNVALIDATED).into()
            }
        })
    }

    fn is_message(&self, index: usize) -> bool {
        match self.order.get(index / 8) {
            Some(bits) => bits >> (index % 8) & 1 == 1,
            None => self.graph_event_count == 0,
        }
    }
}

fn validate_topics(all_topics: Topics<'_>) -> Result<(), BatchError> {
    let mut topics = all_topics.clone();
    for index in 0..MAX_TOPICS_PER_MESSAGE {
        if topics.0.is_empty() {
            break;
        }
        let topic = topics
            .decode_next()
            .ok_or(BatchError::Malformed("a topic is truncated"))?;
        if !topic.is_ascii() && str::from_utf8(topic).is_err() {
            return Err(BatchError::Malformed("a topic is not UTF-8"));
        }
        if all_topics.clone().take(index).any(|other| other == topic) {
            return Err(BatchError::Malformed("a message repeats a topic"));
        }
    }
    if topics.0.is_empty() {
        Ok(())
    } else {
        Err(BatchError::Malformed("a message has too many topics"))
    }
}

/// The iterator returned by [`EventBatch::graph_events`].
#[derive(Clone, Debug)]
pub struct GraphEvents<'a> {
    bytes: &'a [u8],
    remaining_count: usize,
    previous_source: AccountId,
    may_have_deletions: bool,
    sorted_decoder: Option<SortedDecoder>,
}

impl GraphEvents<'_> {
    /// Returns whether the decoded events end in the section's last byte.
    fn is_at_end(&self) -> bool {
        self.bytes.len() == (self.sorted_decoder).map_or(0, |decoder| decoder.count_decoded_bytes())
    }

    #[inline]
    fn decode_next(&mut self) -> Option<GraphEvent> {
        if let Some(decoder) = &mut self.sorted_decoder {
            return decoder.decode_event(self.bytes);
        }
        let tag = *self.bytes.split_off_first()?;
        let source_width = SOURCE_WIDTHS[usize::from(tag >> 2 & 7)];
        if source_width != 0 {
            self.previous_source = self.read_id(source_width)?;
        }
        let source = self.previous_source;
        let target_width = usize::from(tag >> 5) + 1;
        Some(match tag & 3 {
            FOLLOW => GraphEvent::Follow {
                source,
                target: self.read_id(target_width)?,
            },
            UNFOLLOW => GraphEvent::Unfollow {
                source,
                target: self.read_id(target_width)?,
            },
            ADD_SEED => GraphEvent::AddSeed { source },
            _ if self.may_have_deletions && tag & !(7 << 2) == DELETE_ACCOUNT => {
                GraphEvent::DeleteAccount { source }
            }
            _ => GraphEvent::RemoveSeed { source },
        })
    }

    #[inline]
    fn read_id(&mut self, width: usize) -> Option<AccountId> {
        let word = load_padded(self.bytes);
        self.bytes = self.bytes.get(width..)?;
        Some(u64::from_le_bytes(word) & u64::MAX >> (64 - 8 * width))
    }
}

impl Iterator for GraphEvents<'_> {
    type Item = GraphEvent;

    #[inline]
    fn next(&mut self) -> Option<GraphEvent> {
        self.remaining_count = self.remaining_count.checked_sub(1)?;
        Some(self.decode_next().expect(UNVALIDATED))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.remaining_count, Some(self.remaining_count))
    }
}

impl ExactSizeIterator for GraphEvents<'_> {}

/// A message that borrows its topics from a batch.
#[derive(Clone, Debug)]
pub struct Message<'a> {
    /// The author.
    pub source: AccountId,
    /// The distinct topics.
    pub topics: Topics<'a>,
}

impl From<Message<'_>> for Event {
    fn from(message: Message<'_>) -> Self {
        let copy_topic = |topic: &[u8]| str::from_utf8(topic).expect(UNVALIDATED).to_owned();
        Self::Message {
            source: message.source,
            topics: message.topics.map(copy_topic).collect(),
        }
    }
}

/// The iterator returned by [`EventBatch::messages`].
#[derive(Clone, Debug)]
pub struct Messages<'a> {
    bytes: &'a [u8],
    remaining_count: usize,
}

impl<'a> Messages<'a> {
    #[inline]
    fn decode_next(&mut self) -> Option<Message<'a>> {
        let (source, rest) = self.bytes.split_first_chunk()?;
        let (topic_byte_count, rest) = rest.split_first_chunk()?;
        let (topics, rest) = rest.split_at_checked(u16::from_le_bytes(*topic_byte_count).into())?;
        self.bytes = rest;
        Some(Message {
            source: u64::from_le_bytes(*source),
            topics: Topics(topics),
        })
    }
}

impl<'a> Iterator for Messages<'a> {
    type Item = Message<'a>;

    #[inline]
    fn next(&mut self) -> Option<Message<'a>> {
        self.remaining_count = self.remaining_count.checked_sub(1)?;
        Some(self.decode_next().expect(UNVALIDATED))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.remaining_count, Some(self.remaining_count))
    }
}

impl ExactSizeIterator for Messages<'_> {}

/// Iterates over the distinct topics of a message. Each is 1 to 256 bytes of UTF-8.
#[derive(Clone, Debug)]
pub struct Topics<'a>(pub(super) &'a [u8]);

impl<'a> Topics<'a> {
    #[inline]
    fn decode_next(&mut self) -> Option<&'a [u8]> {
        let byte_count = usize::from(*self.0.split_off_first()?) + 1;
        self.0.split_off(..byte_count)
    }
}

impl<'a> Iterator for Topics<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        (!self.0.is_empty()).then(|| self.decode_next().expect(UNVALIDATED))
    }
}
