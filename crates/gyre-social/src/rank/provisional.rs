//! Estimates of the ranks of the epochs in flight, computed only when a query asks.
//!
//! The estimate after an iteration takes the masses up to that iteration from the epoch in flight,
//! and the later ones from the newest epoch that has computed them.

use gyre_dataflow::Epoch;
use serde::{Deserialize, Serialize};

use super::accumulator::RankChange;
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
        let finished = index.map_or(0, |index| self.get_newest_rank(index));
        let mut value = finished;
        let pending = self.pending_epochs.iter().map(|(&epoch, pending)| {
            for change in pending
                .changes
                .iter()
                .filter(|change| Some(change.index) == index)
            {
                value = value.wrapping_add(change.difference);
            }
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
    /// have changed since. The digests are 0.
    pub fn estimate_summary(&mut self, graph: &Graph) -> Estimates<RankSummary> {
        let candidates: Vec<_> = (self.top_candidates.indexes())
            .map(|index| RankChange {
                index,
                difference: 0,
            })
            .collect();
        let finished = self.summarize_changes(&candidates, graph);
        let mut changes = Vec::new();
        let mut estimates = Vec::new();
        for (&epoch, pending) in &self.pending_epochs {
            changes.extend_from_slice(&pending.changes);
            self.accumulator.consolidate(&mut changes);
            let unchanged_candidates = candidates.iter().filter(|candidate| {
                changes
                    .binary_search_by_key(&candidate.index, |change| change.index)
                    .is_err()
            });
            let value = self.summarize_changes(unchanged_candidates.chain(&changes), graph);
            estimates.push(Estimate {
                epoch,
                iteration: pending.iteration,
                value,
            });
        }
        Estimates {
            finished,
            pending: estimates,
        }
    }

    fn summarize_changes<'a>(
        &self,
        changes: impl IntoIterator<Item = &'a RankChange>,
        graph: &Graph,
    ) -> RankSummary {
        let mut summary = RankSummary {
            total_rank_units: self.total_rank_units,
            top_k: self.top_k,
            ..Default::default()
        };
        for &RankChange { index, difference } in changes {
            summary.total_rank_units = summary.total_rank_units.wrapping_add(difference);
            let rank_units = self.get_newest_rank(index).wrapping_add(difference);
            if rank_units > 0 {
                summary.top_ranks.push(RankedAccount {
                    rank_units,
                    account: graph.account_id(index),
                });
            }
        }
        RankedAccount::keep_top(&mut summary.top_ranks, self.top_k);
        summary
    }
}
