//! What a worker reports about itself.

use serde::{Deserialize, Serialize};

use super::{Phase, Worker};
use crate::graph::Schedule;
use crate::progress::Pointstamp;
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
    /// The name of the next stateful operator to run.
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
                let senders: Vec<usize> = (self.group.line(self.config.index, hop))
                    .filter(|&sender| sender != self.config.index)
                    .filter(|&sender| !self.inbox.contains((state.epoch, state.round, hop), sender))
                    .collect();
                Waiting::for_batches(hop, senders)
            }
        }
    }

    /// Follows `pointstamp` through stateless vertices to an operator that a user has named.
    fn describe_pointstamp(&self, pointstamp: Pointstamp) -> FrontierElement {
        let Pointstamp {
            mut iteration,
            mut location,
        } = pointstamp;
        for _ in 0..self.vertices.len() {
            let next_edge = self.edges.iter().find(|edge| edge.source == location);
            let (Schedule::Stateless | Schedule::LinkReceiver(_), Some(edge)) =
                (self.vertices[location].schedule, next_edge)
            else {
                break;
            };
            (iteration, location) = (edge.summary.apply(&iteration), edge.target);
        }
        let vertex = &self.vertices[location];
        FrontierElement {
            loop_name: vertex.scope.name.clone(),
            operator: vertex.name.clone(),
            iteration,
        }
    }
}
