//! The exchange that ends a round: one sealed batch to each neighbor, along each hop in turn.

use smallvec::SmallVec;

use super::inbox::Arrival;
use super::{Phase, Worker, WorkerError, WorkerEvent};
use crate::batch::{Payload, RoundHeader, Section};
use crate::graph::Vertex;
use crate::progress::Pointstamp;
use crate::{Batch, BatchDigest, DecodeError, Epoch, Iteration};

/// The lists of a hop need no allocation up to this length.
const INLINE_COUNT: usize = 32;

/// The sections of one hop, each with its sender.
type Sections<'a> = SmallVec<[(usize, Section<'a>); 2 * INLINE_COUNT]>;

fn validate_pointstamp(vertices: &[Vertex], pointstamp: Pointstamp) -> Result<(), DecodeError> {
    match vertices.get(pointstamp.location) {
        Some(vertex) if vertex.scope.depth == pointstamp.iteration.depth => Ok(()),
        _ => Err(DecodeError::new(format!(
            "{pointstamp:?} is not in this dataflow"
        ))),
    }
}

impl Worker {
    /// Validates `batch` and stores it until its hop is due.
    pub(super) fn accept_batch(&mut self, batch: Batch) -> Result<(), WorkerError> {
        let Batch {
            sender,
            receiver,
            epoch,
            round,
            ..
        } = batch;
        let reject = |cause| WorkerError::InvalidBatch {
            sender,
            epoch,
            round,
            cause,
        };
        if receiver != self.config.index {
            return Err(reject(DecodeError::new(format!(
                "receiver {receiver} is not worker {}",
                self.config.index
            ))));
        }
        if !self.group.is_base() && epoch >= self.next_input_epoch() {
            let flag = Payload::parse(&batch.payload).and_then(|it| it.read_checkpoint_flag());
            self.announced_epochs.insert(epoch, flag.map_err(reject)?);
        }
        let arrival = match batch.hop {
            _ if epoch < self.oldest_epoch => self.inbox.compare_retired_batch(batch),
            Batch::LINK_HOP => {
                self.catch_routing_panic("link", epoch, |it| it.accept_link_batch(batch))?
            }
            _ => self.inbox.insert(batch),
        };
        match arrival.map_err(reject)? {
            Arrival::Consistent => Ok(()),
            Arrival::Different { channel } => Err(self.describe_difference(sender, epoch, channel)),
        }
    }

    /// Checks that the digest of this worker's batches in `epoch` agrees with that of an earlier run.
    /// Until the epoch is retired, `actual` may cover fewer rounds.
    pub fn compare_digests(
        &self,
        epoch: Epoch,
        expected: &BatchDigest,
        actual: &BatchDigest,
    ) -> Result<(), WorkerError> {
        let channel = expected.find_different_channel(actual);
        let is_final = actual.round_count() == expected.round_count() || epoch < self.oldest_epoch;
        if channel.is_none() && (!is_final || expected == actual) {
            return Ok(());
        }
        Err(self.describe_difference(self.config.index, epoch, channel))
    }

    /// Returns the error for two runs of `sender` that differ in `channel`, or else in progress.
    fn describe_difference(
        &self,
        sender: usize,
        epoch: Epoch,
        channel: Option<usize>,
    ) -> WorkerError {
        let mut locations = (self.channels.iter().map(|channel| channel.receiver()))
            .chain(self.links.iter().map(|link| link.sender_location));
        let operator = match channel.and_then(|channel| locations.nth(channel)) {
            Some(location) => self.name_producers(location),
            None => "(unknown: the capabilities differ)".to_owned(),
        };
        WorkerError::Nondeterministic {
            operator,
            channel,
            sender,
            epoch,
        }
    }

    /// Ends the current round of `epochs[index]`, which has no task left.
    pub(super) fn end_round(&mut self, index: usize) {
        let state = &mut self.epochs[index];
        if !state.needs_exchange(&self.reachability) {
            state.start_next_round(&self.reachability);
            return;
        }
        let pointstamps = &mut self.pointstamp_buffer;
        pointstamps.extend(state.pending_pointstamps());
        let mut sending_channels = SmallVec::<[usize; INLINE_COUNT]>::new();
        let get_first_key = |epoch| (epoch, 0, Iteration::ROOT);
        let keys = get_first_key(state.epoch)..get_first_key(state.epoch + 1);
        for ((_, channel_index, iteration), ()) in self.unsent_index.borrow_mut().drain(keys) {
            pointstamps.push(Pointstamp {
                iteration,
                location: self.channels[channel_index].receiver(),
            });
            sending_channels.push(channel_index);
        }
        sending_channels.dedup();
        for pointstamp in pointstamps.drain(..) {
            self.reachability
                .insert_into(&mut state.next_frontier, pointstamp);
        }
        self.statistics.round_count += 1;
        self.begin_hop(index, 0);
        for channel_index in sending_channels {
            self.channels[channel_index].send(self.epochs[index].epoch, &mut self.hop_writer);
        }
        self.send_hop(index, 0);
    }

    fn begin_hop(&mut self, index: usize, hop: usize) {
        let state = &self.epochs[index];
        let line_length = self.group.grid.dimensions()[hop];
        let header = RoundHeader {
            is_checkpoint: state.is_checkpoint,
            segment_proposal: self.get_segment_proposal(state.epoch),
        };
        self.hop_writer
            .begin_payloads(line_length, &(header, &state.next_frontier));
    }

    /// Sends the payloads that [`Self::begin_hop`] started.
    fn send_hop(&mut self, index: usize, hop: usize) {
        let state = &mut self.epochs[index];
        let (sender, epoch, round) = (self.config.index, state.epoch, state.round);
        state.phase = Phase::Exchanging { hop };
        state.is_paused = true;
        let header_length = self.hop_writer.header_length();
        let payloads = self.hop_writer.finish_payloads();
        for (receiver, payload) in self.group.line(sender, hop).zip(payloads) {
            if receiver == sender {
                state.own_payload = payload;
            } else {
                self.statistics.count_batch(payload.len(), header_length);
                let batch = Batch {
                    sender,
                    receiver,
                    epoch,
                    round,
                    hop,
                    payload,
                };
                self.events.push_back(WorkerEvent::Send(batch));
            }
        }
    }

    /// Lets the epochs continue that paused after sending a hop, and returns whether one of them
    /// already has its neighbors' batches.
    ///
    /// That is the case on the last worker of a hop. The pause lets its batches leave before it
    /// computes the next ones.
    pub fn resume_epochs(&mut self) -> bool {
        let mut can_advance = false;
        for state in &mut self.epochs {
            if std::mem::take(&mut state.is_paused)
                && let Phase::Exchanging { hop } = state.phase
                && (self.inbox).has_hop(state.epoch, self.group.grid.dimensions()[hop] - 1)
            {
                state.is_stalled = false;
                can_advance = true;
            }
        }
        can_advance
    }

    /// Consumes the batches of `hop` if all have arrived, and returns whether they had.
    pub(super) fn receive_hop(&mut self, index: usize, hop: usize) -> Result<bool, WorkerError> {
        let (grid, state) = (&self.group.grid, &mut self.epochs[index]);
        let (epoch, round) = (state.epoch, state.round);
        let Some(arrivals) = self
            .inbox
            .get_batches(epoch)
            .take_next(grid.dimensions()[hop] - 1)
        else {
            return Ok(false);
        };
        // Collecting would copy the whole inline array.
        let mut payloads = SmallVec::<[_; INLINE_COUNT]>::new();
        payloads.extend(arrivals);
        let own_payload = std::mem::take(&mut state.own_payload);
        let own_coordinate = grid.coordinate(self.config.index - self.group.first_worker, hop);
        payloads.insert(own_coordinate, own_payload);
        let own_payload = Payload::parse(&payloads[own_coordinate]);
        let mut previous_progress = own_payload.expect("send_hop wrote this payload").progress;
        let reject = |(sender, cause)| WorkerError::InvalidBatch {
            sender,
            epoch,
            round,
            cause,
        };
        let mut sections = Sections::new();
        for (sender, payload) in self.group.line(self.config.index, hop).zip(&payloads) {
            self.read_payload(
                index,
                sender,
                payload,
                &mut previous_progress,
                &mut sections,
            )
            .map_err(|cause| reject((sender, cause)))?;
        }
        sections.sort_by_key(|(_, section)| (section.channel, section.iteration));
        self.forward_sections(index, hop + 1, &sections)
            .map_err(reject)?;
        Ok(true)
    }

    /// Appends the sections of `payload` to `sections`, and merges its progress unless that equals
    /// `previous_progress`.
    fn read_payload<'a>(
        &mut self,
        index: usize,
        sender: usize,
        payload: &'a [u8],
        previous_progress: &mut &'a [u8],
        sections: &mut Sections<'a>,
    ) -> Result<(), DecodeError> {
        let mut payload = Payload::parse(payload)?;
        let state = &mut self.epochs[index];
        let mut push_section = |section| sections.push((sender, section));
        if sender == self.config.index {
            while let Some(section) = payload.take_section()? {
                push_section(section);
            }
            return Ok(());
        }
        if std::mem::replace(previous_progress, payload.progress) != payload.progress {
            let header = payload.read_progress(|pointstamp| {
                validate_pointstamp(&self.vertices, pointstamp)?;
                self.reachability
                    .insert_into(&mut state.next_frontier, pointstamp);
                Ok(())
            })?;
            state.is_checkpoint |= header.is_checkpoint;
            if let Some(segment) = &mut self.segment {
                segment.merge_proposal(state.epoch, header.segment_proposal);
            }
        }
        self.inbox
            .get_batches(state.epoch)
            .read_sections(payload, push_section)
    }

    /// Relays the records of `sections` along `next_hop`. After the last hop, it hands them to
    /// their consumers and starts the next round. An error names the sender of the invalid section.
    fn forward_sections(
        &mut self,
        index: usize,
        next_hop: usize,
        sections: &Sections,
    ) -> Result<(), (usize, DecodeError)> {
        let is_relay = next_hop < self.group.grid.hop_count();
        if is_relay {
            self.begin_hop(index, next_hop);
        }
        let get_key = |(_, section): &(usize, Section)| (section.channel, section.iteration);
        for group in sections.chunk_by(|left, right| get_key(left) == get_key(right)) {
            let ((channel_index, iteration), first_sender) = (get_key(&group[0]), group[0].0);
            let channel = self.channels.get(channel_index).ok_or_else(|| {
                let message = format!("channel {channel_index} is not in this dataflow");
                (first_sender, DecodeError::new(message))
            })?;
            let pointstamp = Pointstamp {
                iteration,
                location: channel.receiver(),
            };
            validate_pointstamp(&self.vertices, pointstamp)
                .map_err(|cause| (first_sender, cause))?;
            for &(sender, ref section) in group {
                channel
                    .receive(section.records)
                    .map_err(|cause| (sender, cause))?;
            }
            if is_relay {
                channel.relay(iteration, next_hop, &mut self.hop_writer);
            } else {
                channel.deliver();
                self.flush_outputs(index, pointstamp);
            }
        }
        if is_relay {
            self.send_hop(index, next_hop);
            return Ok(());
        }
        let state = &mut self.epochs[index];
        if !std::mem::replace(&mut state.is_checkpoint_known, true) && state.is_checkpoint {
            self.stages.open_checkpoint(state.epoch);
        }
        if let Some(segment) = &mut self.segment {
            segment.finish_round(state.epoch);
        }
        state.start_next_round(&self.reachability);
        Ok(())
    }
}
