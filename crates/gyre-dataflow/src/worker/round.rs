//! The exchange that ends a round: one sealed batch to each neighbor, along each hop in turn.

use std::collections::BTreeSet;

use super::inbox::Arrival;
use super::{Phase, Worker, WorkerError, WorkerEvent};
use crate::batch::{Payload, PayloadWriter};
use crate::graph::Schedule;
use crate::progress::{Location, Pointstamp};
use crate::{Batch, BatchDigest, DecodeError, Epoch, Timestamp};

impl Worker {
    /// Validates `batch` and stores it until its hop is due.
    pub(super) fn accept_batch(&mut self, batch: Batch) -> Result<(), WorkerError> {
        let Batch {
            sender,
            receiver,
            epoch,
            round,
            hop,
            ..
        } = batch;
        let reject = |cause| WorkerError::InvalidBatch {
            sender,
            epoch,
            round,
            cause,
        };
        let (grid, index) = (&self.config.grid, self.config.index);
        let is_neighbor =
            hop < grid.hop_count() && grid.line(index, hop).any(|worker| worker == sender);
        if receiver != index || sender == index || !is_neighbor {
            return Err(reject(DecodeError::new(format!(
                "receiver {receiver} and hop {hop} do not lead to worker {index}"
            ))));
        }
        match self
            .inbox
            .insert(batch, grid.dimensions()[hop])
            .map_err(reject)?
        {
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
        let operator = match channel.and_then(|channel| self.channels.get(channel)) {
            Some(channel) => self.name_producers(channel.receiver()),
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
        let mut pointstamps: Vec<Pointstamp> = state.pending_pointstamps().collect();
        for channel in &self.channels {
            channel.list_pointstamps(state.epoch, &mut pointstamps);
        }
        for pointstamp in pointstamps {
            self.reachability
                .insert_into(&mut state.next_frontier, pointstamp);
        }
        self.statistics.round_count += 1;
        self.send_hop(index, 0);
    }

    fn send_hop(&mut self, index: usize, hop: usize) {
        let state = &mut self.epochs[index];
        let (sender, epoch, round) = (self.config.index, state.epoch, state.round);
        state.phase = Phase::Exchanging { hop };
        let header = PayloadWriter::encode_header(state.is_checkpoint, &state.next_frontier);
        let writers = &mut self.writers[..self.config.grid.dimensions()[hop]];
        writers
            .iter_mut()
            .for_each(|writer| writer.begin_payload(&header));
        for channel in &self.channels {
            channel.send(epoch, hop, writers);
        }
        let payloads = PayloadWriter::finish_payloads(writers);
        for (receiver, payload) in self.config.grid.line(sender, hop).zip(payloads) {
            if receiver == sender {
                state.own_payload = payload;
            } else {
                self.statistics.batch_count += 1;
                self.statistics.progress_bytes += header.len() as u64;
                self.statistics.data_bytes += (payload.len() - header.len()) as u64;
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

    /// Consumes the batches of `hop` if all have arrived, and returns whether they had.
    pub(super) fn receive_hop(&mut self, index: usize, hop: usize) -> Result<bool, WorkerError> {
        let (epoch, round) = (self.epochs[index].epoch, self.epochs[index].round);
        let sender_count = self.config.grid.dimensions()[hop] - 1;
        let Some(mut payloads) = self.inbox.take_hop((epoch, round, hop), sender_count) else {
            return Ok(false);
        };
        let own_index = self.config.index;
        let own_payload = std::mem::take(&mut self.epochs[index].own_payload);
        payloads.insert(
            self.config.grid.coordinate(own_index, hop),
            (own_index, own_payload),
        );
        let mut previous_progress = None;
        for &(sender, ref payload) in &payloads {
            (self.receive_payload(index, payload, &mut previous_progress)).map_err(|cause| {
                WorkerError::InvalidBatch {
                    sender,
                    epoch,
                    round,
                    cause,
                }
            })?;
        }
        if hop + 1 < self.config.grid.hop_count() {
            self.send_hop(index, hop + 1);
        } else {
            self.deliver_round(index);
        }
        Ok(true)
    }

    /// Takes the records of `payload`, and its progress unless that equals `previous_progress`.
    fn receive_payload<'a>(
        &mut self,
        index: usize,
        payload: &'a [u8],
        previous_progress: &mut Option<&'a [u8]>,
    ) -> Result<(), DecodeError> {
        let mut payload = Payload::parse(payload)?;
        let state = &mut self.epochs[index];
        let validate = |pointstamp: Pointstamp| match self.vertices.get(pointstamp.location) {
            Some(vertex) if vertex.scope.depth == pointstamp.iteration.depth => Ok(pointstamp),
            _ => Err(DecodeError::new(format!(
                "{pointstamp:?} is not in this dataflow"
            ))),
        };
        if previous_progress.replace(payload.progress) != Some(payload.progress) {
            let (checkpoint, frontier) = payload.decode_progress()?;
            state.is_checkpoint |= checkpoint;
            for pointstamp in frontier {
                self.reachability
                    .insert_into(&mut state.next_frontier, validate(pointstamp)?);
            }
        }
        while let Some(section) = payload.take_section()? {
            let channel = self.channels.get(section.channel).ok_or_else(|| {
                DecodeError::new(format!(
                    "channel {} is not in this dataflow",
                    section.channel
                ))
            })?;
            let iteration = section.iteration;
            validate(Pointstamp {
                iteration,
                location: channel.receiver(),
            })?;
            channel.receive(
                Timestamp {
                    epoch: state.epoch,
                    iteration,
                },
                section.records,
            )?;
        }
        Ok(())
    }

    /// Hands the records of the last hop to their consumers, and starts the next round.
    fn deliver_round(&mut self, index: usize) {
        let epoch = self.epochs[index].epoch;
        let mut arrivals = Vec::new();
        for channel_index in 0..self.channels.len() {
            self.channels[channel_index].list_pointstamps(epoch, &mut arrivals);
            for pointstamp in arrivals.drain(..) {
                let timestamp = Timestamp {
                    epoch,
                    iteration: pointstamp.iteration,
                };
                self.channels[channel_index].deliver(timestamp);
                self.flush_outputs(index, pointstamp);
            }
        }
        let state = &mut self.epochs[index];
        if state.round == 0 && state.is_checkpoint {
            self.stages.open_checkpoint(epoch);
        }
        state.start_next_round(&self.reachability);
    }

    /// Names the nearest stateful operators upstream of `location`, or the input.
    fn name_producers(&self, location: Location) -> String {
        let mut visited = BTreeSet::from([location]);
        let mut worklist = vec![location];
        let mut names = Vec::new();
        while let Some(target) = worklist.pop() {
            for edge in self.edges.iter().filter(|edge| edge.target == target) {
                let vertex = &self.vertices[edge.source];
                if !visited.insert(edge.source) {
                    continue;
                }
                if vertex.schedule == Schedule::Stateless && edge.source != self.input.0 {
                    worklist.push(edge.source);
                } else {
                    names.push(vertex.name.as_str());
                }
            }
        }
        names.join(" or ")
    }
}
