//! Estimates of the ranks of the epochs in flight, computed only when a query asks.
//!
//! The estimate after an iteration takes the masses up to that iteration from the epoch in flight,
//! and the later ones from the newest epoch that has computed them.

use gyre_dataflow::Epoch;
use serde::{Deserialize, Serialize};

use super::changes::RankChange;
use super::top::TopCandidates;
use super::{RankResults, RankSummary, RankedAccount};
use crate::graph::Graph;

/// A value as of one worker's last finished iteration of an epoch in flight.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Estimate<T> {
    /// The epoch in flight.
    pub epoch: Epoch,
    /// The last finished iteration.
    pub iteration: u32,
    /// The estimate.
    pub value: T,
}

/// One worker's estimates of a value.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Estimates<T> {
    /// The value at the newest epoch that has left the worker's loop.
    pub finished: T,
    /// One estimate per epoch in the worker's loop, oldest first.
    pub pending: Vec<Estimate<T>>,
}

impl<T> Estimates<T> {
    /// Returns the worker's best value for `epoch`, which need not be in its loop.
    pub fn get_value(&self, epoch: Epoch) -> &T {
        let newest = self
            .pending
            .iter()
            .rfind(|estimate| estimate.epoch <= epoch);
        newest.map_or(&self.finished, |estimate| &estimate.value)
    }
}

impl RankResults {
    /// Estimates the `rank_units` of the account at `index`, or of an unknown account.
    pub fn estimate_account(&self, index: Option<u32>) -> Estimates<u64> {
        let finished = index.map_or(0, |index| self.finished.get(index));
        let mut value = finished;
        let pending = self.pending_epochs.iter().map(|(&epoch, pending)| {
            value = value
                .wrapping_add_signed(index.map_or(0, |index| pending.changes.sum_account(index)));
            Estimate {
                epoch,
                iteration: pending.iteration,
                value,
            }
        });
        Estimates {
            finished,
            pending: pending.collect(),
        }
    }

    /// Estimates this worker's total and top ranks, among the accounts that were near the top or
    /// have gained much in one epoch. The digests are 0.
    pub fn estimate_summary(&mut self, graph: &Graph) -> Estimates<RankSummary> {
        let Self {
            finished,
            pending_epochs,
            accumulator,
            ..
        } = self;
        let summarize = |total_rank_units, candidates: &TopCandidates| RankSummary {
            total_rank_units,
            digest: 0,
            top_k: candidates.top_k(),
            top_ranks: candidates.list_top_candidates(),
        };
        let (mut total, mut candidates) =
            (finished.total_rank_units, finished.top_candidates.clone());
        let pending = pending_epochs.iter().map(|(&epoch, pending)| {
            accumulator.consolidate(&pending.changes, |changes| {
                for &RankChange { index, difference } in changes {
                    total = total.wrapping_add_signed(difference);
                    candidates.estimate_change(index, difference, || RankedAccount {
                        rank_units: finished.get(index),
                        account: graph.account_id(index),
                    });
                }
            });
            Estimate {
                epoch,
                iteration: pending.iteration,
                value: summarize(total, &candidates),
            }
        });
        Estimates {
            pending: pending.collect(),
            finished: summarize(finished.total_rank_units, &finished.top_candidates),
        }
    }
}
