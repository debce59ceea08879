//! What a worker reports about itself.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::{Phase, Worker};
use crate::graph::Schedule;
use crate::progress::{Location, Pointstamp};
use crate::{Batch, Epoch, Iteration, Timestamp};

/// Totals since the worker was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerStatistics {
    /// Rounds that ended with an exchange.
    pub round_count: u64,
    /// Batches sent.
    pub batch_count: u64,
    /// Payload bytes sent that carry pointstamps.
    pub progress_bytes: u64,
    /// Payload bytes sent that carry records, relayed ones included.
    pub data_bytes: u64,
}

impl WorkerStatistics {
    pub(super) fn count_batch(&mut self, payload_length: usize, header_length: usize) {
        self.batch_count += 1;
        self.progress_bytes += header_length as u64;
        self.data_bytes += (payload_length - header_length) as u64;
    }
}

/// The earliest outstanding work of all workers in one part of the dataflow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontierElement {
    /// The name of the innermost enclosing loop; empty outside loops.
    pub loop_name: String,
    /// The name of the job's next stateful operator to run, or of its last if none follows.
    pub operator: String,
    /// The iteration that it runs at.
    pub iteration: Iteration,
}

/// Why an epoch is not advancing on a worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Waiting {
    /// The epoch has work for [`Worker::step`], or is finished.
    Nothing,
    /// Other workers have not yet sent their batches.
    Batches {
        /// The hop being exchanged, or [`Batch::LINK_HOP`].
        hop: usize,
        /// The workers whose batches are missing.
        senders: Vec<usize>,
    },
    /// The next operator must first run for this earlier epoch.
    EarlierEpoch(Epoch),
}

impl Waiting {
    /// Returns the workers whose batches are missing.
    pub fn senders(&self) -> &[usize] {
        match self {
            Self::Batches { senders, .. } => senders,
            Self::Nothing | Self::EarlierEpoch(_) => &[],
        }
    }

    fn for_batches(hop: usize, senders: Vec<usize>) -> Self {
        if senders.is_empty() {
            Self::Nothing
        } else {
            Self::Batches { hop, senders }
        }
    }
}

/// The state of one epoch in flight on one worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochProgress {
    /// The epoch.
    pub epoch: Epoch,
    /// Its current round.
    pub round: u32,
    /// Its frontier at the start of the round.
    pub frontier: Vec<FrontierElement>,
    /// What it waits for.
    pub waiting: Waiting,
    /// What an operator passed to [`Context::explain_delay`](crate::Context::explain_delay).
    pub explanation: Option<String>,
}

impl EpochProgress {
    /// Returns an element of the frontier that is inside a loop.
    pub fn find_loop(&self) -> Option<&FrontierElement> {
        (self.frontier.iter()).find(|element| !element.iteration.counters().is_empty())
    }
}

impl Worker {
    /// Returns the worker's counters.
    pub fn statistics(&self) -> WorkerStatistics {
        self.statistics
    }

    /// Returns why an operator [refuses input](crate::Context::refuse_input), if one does.
    pub fn refusal_reason(&self) -> Option<&str> {
        self.refusal_reasons.values().next().map(String::as_str)
    }

    /// Describes the epochs in flight, oldest first.
    pub fn progress(&self) -> Vec<EpochProgress> {
        let describe = |(index, state): (usize, &super::EpochState)| EpochProgress {
            epoch: state.epoch,
            round: state.round,
            frontier: (state.list_earliest_work().iter())
                .map(|&pointstamp| self.describe_pointstamp(pointstamp))
                .collect(),
            waiting: self.describe_waiting(index),
            explanation: state.explanation.clone(),
        };
        self.epochs.iter().enumerate().map(describe).collect()
    }

    /// Returns what the oldest epoch in flight waits for. It is cheaper than [`Self::progress`].
    pub fn oldest_epoch_waiting(&self) -> Waiting {
        if !self.epochs.is_empty() {
            return self.describe_waiting(0);
        }
        // Outside the base group, the first link starts the next epoch.
        let first_link =
            (self.links.iter()).find(|link| !self.group.is_base() && !link.senders.is_empty());
        first_link.map_or(Waiting::Nothing, |link| {
            Waiting::for_batches(Batch::LINK_HOP, link.senders.clone())
        })
    }

    /// Returns a lower bound on the senders that must deliver a batch before a waiting epoch can advance.
    pub fn count_awaited_senders(&self) -> usize {
        let count_senders = |(index, state): (usize, &super::EpochState)| match state.phase {
            Phase::Exchanging { hop } => {
                let sender_count = self.group.grid.dimensions()[hop] - 1;
                Some(self.inbox.count_missing_batches(state.epoch, sender_count))
            }
            _ => Some(self.describe_waiting(index).senders().len()).filter(|&count| count > 0),
        };
        match self.group.is_base() {
            true => (self.epochs.iter().enumerate().filter_map(count_senders))
                .fold(usize::MAX, usize::min),
            // Any batch may start an epoch.
            false => 1,
        }
    }

    fn describe_waiting(&self, index: usize) -> Waiting {
        let state = &self.epochs[index];
        match state.phase {
            Phase::Selecting | Phase::Finished => Waiting::Nothing,
            Phase::Selected(task) => match self.vertices[task.pointstamp.location].schedule {
                Schedule::LinkReceiver(link) => {
                    let (epoch, iteration) = (state.epoch, task.pointstamp.iteration);
                    let senders = self.list_missing_senders(link, Timestamp { epoch, iteration });
                    Waiting::for_batches(Batch::LINK_HOP, senders.collect())
                }
                _ => (self.find_blocking_epoch(index, &task.pointstamp))
                    .map_or(Waiting::Nothing, Waiting::EarlierEpoch),
            },
            Phase::Exchanging { hop } => {
                let line = self.group.line(self.config.index, hop);
                let senders =
                    (self.inbox).list_missing_senders((state.epoch, state.round, hop), line);
                Waiting::for_batches(hop, senders)
            }
        }
    }

    /// Names the job's operator that `pointstamp` leads to, or else the one that it comes from.
    fn describe_pointstamp(&self, pointstamp: Pointstamp) -> FrontierElement {
        let consumer = self.find_consumer(pointstamp);
        let location = (consumer.map(|consumer| consumer.location))
            .or_else(|| self.list_producers(pointstamp.location).first().copied())
            .unwrap_or(pointstamp.location);
        // A loop may have no stateful operator, and must still be reported.
        let get_depth = |it: &Pointstamp| self.vertices[it.location].scope.depth;
        let reported = consumer
            .filter(|consumer| get_depth(consumer) >= get_depth(&pointstamp))
            .unwrap_or(pointstamp);
        FrontierElement {
            loop_name: self.vertices[reported.location].scope.name.clone(),
            operator: self.vertices[location].name.clone(),
            iteration: reported.iteration,
        }
    }

    /// Returns the nearest of the job's stateful operators at or after `start` in the same group.
    fn find_consumer(&self, start: Pointstamp) -> Option<Pointstamp> {
        let mut visited = BTreeSet::from([start.location]);
        let mut worklist = VecDeque::from([start]);
        while let Some(source) = worklist.pop_front() {
            if self.vertices[source.location].is_reportable() {
                return Some(source);
            }
            let edges = (self.edges.iter())
                .filter(|edge| edge.source == source.location && visited.insert(edge.target));
            worklist.extend(edges.map(|edge| Pointstamp {
                iteration: edge.summary.apply(&source.iteration),
                location: edge.target,
            }));
        }
        None
    }

    /// Returns the nearest of the job's stateful operators upstream of `location`, or the input.
    fn list_producers(&self, location: Location) -> Vec<Location> {
        let edges = self.edges.iter().map(|edge| (edge.source, edge.target));
        let links = (self.links.iter()).map(|link| (link.sender_location, link.receiver_location));
        let mut visited = BTreeSet::from([location]);
        let mut worklist = VecDeque::from([location]);
        let mut producers = Vec::new();
        while let Some(location) = worklist.pop_front() {
            for (source, target) in edges.clone().chain(links.clone()) {
                if target != location || !visited.insert(source) {
                    continue;
                }
                if self.vertices[source].is_reportable() || source == self.input.0 {
                    producers.push(source);
                } else {
                    worklist.push_back(source);
                }
            }
        }
        producers
    }

    /// Names the result of [`Self::list_producers`].
    pub(super) fn name_producers(&self, location: Location) -> String {
        let producers = self.list_producers(location).into_iter();
        Vec::from_iter(producers.map(|it| self.vertices[it].name.as_str())).join(" or ")
    }
}
