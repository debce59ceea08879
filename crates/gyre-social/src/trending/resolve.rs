//! Replaces the topics of mentions by their ids, and sends the mentions to their authors' workers.

use bytes::Bytes;
use gyre_dataflow::{Context, DecodeError, Stream};
use gyre_model::AccountId;

use super::mentions::UnresolvedMentions;
use super::topic::TopicId;
use crate::graph::column::{read_column, write_column};
use crate::graph::packet::Packet;
use crate::state::Decoder;

/// The most mentions in one packet.
pub(super) const MAX_PACKET_LENGTH: usize = 4096;

/// One topic of one message.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Mention {
    pub author: AccountId,
    pub topic: TopicId,
}

/// The two columns of a packet of mentions.
#[derive(Clone, Default)]
struct PacketContent {
    /// The author of each run of mentions.
    authors: Vec<AccountId>,
    /// The topic of each mention, above a bit that is set at the start of a run.
    headers: Vec<u64>,
}

impl PacketContent {
    #[inline]
    fn push(&mut self, Mention { author, topic }: Mention) {
        let is_run_start = self.authors.last() != Some(&author);
        // A branch on `is_run_start` would be unpredictable.
        self.authors.push(author);
        (self.authors).truncate(self.authors.len() - usize::from(!is_run_start));
        self.headers.push(topic.0 << 1 | u64::from(is_run_start));
    }

    fn take_bytes(&mut self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(12 * self.headers.len() + 32);
        write_column(&self.authors, &mut bytes);
        write_column(&self.headers, &mut bytes);
        self.authors.clear();
        self.headers.clear();
        bytes
    }

    fn take_packet(&mut self, sender: usize, receiver: usize) -> Packet {
        Packet {
            sender,
            receiver,
            bytes: self.take_bytes().into(),
        }
    }
}

/// Returns the bytes from which [`read_mentions`] reads `mentions`.
pub(super) fn encode_mentions(mentions: impl Iterator<Item = Mention>) -> Bytes {
    let mut content = PacketContent::default();
    mentions.for_each(|mention| content.push(mention));
    Bytes::copy_from_slice(&content.take_bytes())
}

/// Appends the mentions of the concatenated packets in `bytes` to `mentions`.
pub(super) fn read_mentions(bytes: &[u8], mentions: &mut Vec<Mention>) -> Result<(), DecodeError> {
    let (mut decoder, mut authors) = (Decoder::new(bytes), Vec::new());
    while !decoder.is_empty() {
        authors.clear();
        authors.extend(read_column(&mut decoder)?);
        let (headers, mut run_index) = (read_column(&mut decoder)?, usize::MAX);
        mentions.reserve(headers.len());
        for header in headers {
            run_index = run_index.wrapping_add(header as usize & 1);
            let author = authors.get(run_index);
            mentions.push(Mention {
                author: *author.ok_or_else(|| DecodeError::new("a mention has no author"))?,
                topic: TopicId(header >> 1),
            });
        }
    }
    Ok(())
}

/// Packets for [`read_mentions`].
pub(super) struct MentionPackets {
    /// Most mentions, at their author's worker.
    pub exchanged: Stream<Packet>,
    /// Those of [frequent](super::frequent) authors, at the worker that read them.
    pub local: Stream<Packet>,
}

/// Returns the id of each topic that was requested from `owners`.
fn list_topic_ids(owners: &[usize], replies: &[Packet], worker_count: usize) -> Vec<TopicId> {
    let mut columns = Vec::from_iter((0..worker_count).map(|_| None));
    for reply in replies {
        columns[reply.sender] = read_column(&mut Decoder::new(&reply.bytes)).ok();
    }
    let read_id = |&owner: &usize| {
        let index = columns[owner].as_mut().and_then(Iterator::next);
        let index = index.expect("a reply has an index for each requested topic");
        TopicId::new(owner, index as u32, worker_count)
    };
    owners.iter().map(read_id).collect()
}

pub(super) fn build(
    mentions: &Stream<UnresolvedMentions>,
    replies: &Stream<Packet>,
) -> MentionPackets {
    let scope = mentions.scope();
    let (worker, partitioner) = (scope.worker_index(), scope.partitioner());
    let worker_count = partitioner.worker_count();
    let mut builder = scope.new_operator("trending.resolve");
    let (mentions, replies) = (builder.new_input(mentions), builder.new_input(replies));
    let (exchanged_output, exchanged) = builder.new_output();
    let (local_output, local) = builder.new_output();
    // One element per receiver, and a last one for the frequent authors.
    let mut contents = vec![PacketContent::default(); worker_count + 1];
    builder.build(move |context: &mut Context| {
        let replies = replies.take(context);
        let Some(mentions) = mentions.take(context).pop() else {
            return;
        };
        let topics = list_topic_ids(&mentions.topic_owners, &replies, worker_count);
        let send_packet = |index: usize, content: &mut PacketContent| match index < worker_count {
            true => exchanged_output.send(content.take_packet(worker, index)),
            false => local_output.send(content.take_packet(worker, worker)),
        };
        for (&author, &number) in mentions.authors.iter().zip(&mentions.topic_numbers) {
            let index = match mentions.frequent_authors.binary_search(&author) {
                Ok(_) => worker_count,
                Err(_) => partitioner.worker_for(author),
            };
            let (content, topic) = (&mut contents[index], topics[number as usize]);
            content.push(Mention { author, topic });
            if content.headers.len() == MAX_PACKET_LENGTH {
                send_packet(index, content);
            }
        }
        let retained_capacity = (4 * mentions.authors.len() / worker_count).max(16);
        for (index, content) in contents.iter_mut().enumerate() {
            if !content.headers.is_empty() {
                send_packet(index, content);
            }
            content.authors.shrink_to(retained_capacity);
            content.headers.shrink_to(retained_capacity);
        }
    });
    MentionPackets {
        exchanged: Packet::exchange(&exchanged),
        local,
    }
}
