//! The sending and receiving of link batches.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::epoch::{Phase, Task};
use super::inbox::{Arrival, BatchSequence};
use super::{Worker, WorkerEvent};
use crate::batch::Payload;
use crate::graph::Link;
use crate::{Batch, DecodeError, Iteration, Timestamp, codec};

/// The progress part of a link batch's payload.
#[derive(Serialize, Deserialize)]
struct LinkHeader {
    is_checkpoint: bool,
    link: usize,
    /// The iteration at the sender.
    iteration: Iteration,
    is_last: bool,
}

/// The link batches of one epoch from one sender. They are decoded in order, as they arrive.
#[derive(Default)]
pub(super) struct LinkInbox {
    pub(super) batches: BatchSequence,
    delivered_count: u32,
}

impl Worker {
    /// Sends the records that wait for `links[link_index]` at the pointstamp of `task`.
    pub(super) fn send_link_batches(&mut self, index: usize, task: Task, link_index: usize) {
        let (state, link) = (&mut self.epochs[index], &self.links[link_index]);
        let (epoch, iteration) = (state.epoch, task.pointstamp.iteration);
        let header = LinkHeader {
            is_checkpoint: state.is_checkpoint,
            link: link_index,
            iteration,
            is_last: task.is_complete,
        };
        let writer = &mut self.hop_writer;
        writer.begin_payloads(link.payload_count, &header);
        let channel = self.channels.len() + link_index;
        (link.records).encode_records(Timestamp { epoch, iteration }, channel, writer);
        let header_length = writer.header_length();
        let payloads: Vec<Bytes> = writer.finish_payloads().collect();
        for (&receiver, payload) in link.receivers.iter().zip(payloads.iter().cycle()) {
            if task.is_complete || payload.len() > header_length {
                let sent_count = state.sent_counts.get_or_insert_with(receiver, || 0);
                self.statistics.count_batch(payload.len(), header_length);
                self.events.push_back(WorkerEvent::Send(Batch {
                    sender: self.config.index,
                    receiver,
                    epoch,
                    round: std::mem::replace(sent_count, *sent_count + 1),
                    hop: Batch::LINK_HOP,
                    payload: payload.clone(),
                }));
            }
        }
        let is_last_of_order =
            (self.links.get(link_index + 1)).is_none_or(|it| it.order != link.order);
        self.has_urgent_batches |= link.is_feedback && is_last_of_order;
        state.finish_task(task, false, &self.vertices);
    }

    /// Stores a link batch, and decodes each batch of its sender that no longer lacks a predecessor.
    pub(super) fn accept_link_batch(&mut self, batch: Batch) -> Result<Arrival, DecodeError> {
        let (epoch, sender) = (batch.epoch, batch.sender);
        let inbox = (self.link_inboxes).get_or_insert_with((epoch, sender), LinkInbox::default);
        let arrival = inbox.batches.insert(batch.round as usize, batch.payload)?;
        while let Some(bytes) = inbox.batches.take_next(1).and_then(|mut it| it.next()) {
            let payload = Payload::parse(&bytes)?;
            let header: LinkHeader = codec::decode(payload.progress)?;
            let mut records = &[][..];
            (inbox.batches).read_sections(payload, |section| records = section.records)?;
            let (link, position) = (self.links.get(header.link))
                .filter(|link| header.iteration.depth == u8::from(link.is_feedback))
                .and_then(|link| Some((link, link.senders.binary_search(&sender).ok()?)))
                .ok_or_else(|| {
                    DecodeError::new(format!("the sender has no link {}", header.link))
                })?;
            let iteration = if link.is_feedback {
                header.iteration.next()
            } else {
                header.iteration
            };
            let timestamp = Timestamp { epoch, iteration };
            (link.records).push_batch(timestamp, position, records, header.is_last)?;
        }
        Ok(arrival)
    }

    /// Iterates over the senders whose batches `links[link_index]` lacks at `timestamp`.
    pub(super) fn list_missing_senders(
        &self,
        link_index: usize,
        timestamp: Timestamp,
    ) -> impl Iterator<Item = usize> {
        let link = &self.links[link_index];
        (link.senders.iter().enumerate())
            .filter(move |&(position, _)| link.records.is_batch_missing(timestamp, position))
            .map(|(_, &sender)| sender)
    }

    /// Delivers one batch of each sender if all have arrived, and returns whether they had.
    pub(super) fn receive_link_batches(
        &mut self,
        index: usize,
        task: Task,
        link_index: usize,
    ) -> bool {
        let (epoch, iteration) = (self.epochs[index].epoch, task.pointstamp.iteration);
        let timestamp = Timestamp { epoch, iteration };
        if self
            .list_missing_senders(link_index, timestamp)
            .next()
            .is_some()
        {
            return false;
        }
        let (state, link) = (&mut self.epochs[index], &self.links[link_index]);
        let is_closed = link
            .records
            .deliver_batches(timestamp, &mut |position, byte_count| {
                let inbox = self.link_inboxes.get_mut(&(epoch, link.senders[position]));
                inbox.expect("the batch has arrived").delivered_count += 1;
                state.link_byte_count += byte_count;
            });
        if is_closed || state.link_byte_count >= link.max_bytes_per_round {
            state.finish_task(task, !is_closed, &self.vertices);
        } else {
            state.phase = Phase::Selecting;
        }
        self.flush_outputs(index, task.pointstamp);
        true
    }

    /// Returns the `round` of the link batch of `sender` up to which the oldest epoch has advanced.
    ///
    /// All earlier ones have arrived. Flow control must never withhold this one.
    pub fn get_link_position(&self, sender: usize) -> u32 {
        let Some(inbox) = self.link_inboxes.get(&(self.oldest_epoch, sender)) else {
            return 0;
        };
        // The batches of a later link may precede the one that is needed.
        if self.oldest_epoch_waiting().senders().contains(&sender) {
            inbox.batches.read_count() as u32
        } else {
            inbox.delivered_count
        }
    }

    /// Returns whether the worker stores anything about a link batch that it has received.
    pub(crate) fn has_link_batches(&self) -> bool {
        !self.link_inboxes.is_empty() || !self.announced_epochs.is_empty()
    }

    /// Returns whether an iteration has passed its records to another group since the last call.
    /// The driver should then send the batches before the worker does anything else.
    pub fn take_urgent_flag(&mut self) -> bool {
        std::mem::take(&mut self.has_urgent_batches)
    }

    /// Returns the workers that send batches to this one, in ascending order.
    pub fn list_senders(&self) -> Vec<usize> {
        self.list_peers(|link| &link.senders)
    }

    /// Returns the workers that this one sends batches to, in ascending order.
    pub fn list_receivers(&self) -> Vec<usize> {
        self.list_peers(|link| &link.receivers)
    }

    fn list_peers(&self, get_peers: fn(&Link) -> &Vec<usize>) -> Vec<usize> {
        let mut peers = self.group.list_neighbors(self.config.index);
        peers.extend(self.links.iter().flat_map(get_peers));
        peers.sort_unstable();
        peers.dedup();
        peers
    }
}
