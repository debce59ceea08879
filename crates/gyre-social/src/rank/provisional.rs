//! Estimates of the ranks of the epochs in flight, computed only when a query asks.
//!
//! The estimate after an iteration takes the masses up to that iteration from the epoch in flight,
//! and the later ones from the newest epoch that has computed them.

use std::sync::Arc;

use gyre_dataflow::Epoch;
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

use super::changes::{Change, ChangeList};
use super::top::TopCandidates;
use super::{RankResults, RankSummary, RankedAccount};
use crate::graph::Graph;

/// The number of slots in the filter that spares most changes a lookup among the candidates.
const FILTER_LENGTH: usize = 1 << 14;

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

/// The changes of one epoch that matter for its top ranks.
///
/// Each change is read once, however often a subscriber asks. Otherwise the queries would cost most
/// exactly when epochs are large and many are in flight.
#[derive(Debug, Default)]
pub(super) struct ChangeSample {
    read_list_count: usize,
    total_difference: i64,
    /// By local index, for the candidates and for accounts with a large gain in some iteration.
    differences: HashMap<u32, i64>,
}

impl ChangeSample {
    fn read_new_changes(&mut self, lists: &[Arc<ChangeList>], candidates: &TopCandidates) {
        let min_gain = (candidates.threshold_units() / 64) as i64;
        let new_lists = &lists[std::mem::replace(&mut self.read_list_count, lists.len())..];
        if new_lists.is_empty() {
            return;
        }
        let mut may_be_candidate = [false; FILTER_LENGTH];
        for index in candidates.iterate_indexes() {
            may_be_candidate[index as usize % FILTER_LENGTH] = true;
        }
        let read_change = |total: i64, Change { index, difference }| {
            if difference > min_gain
                || may_be_candidate[index as usize % FILTER_LENGTH]
                    && candidates.get(index).is_some()
            {
                let sum = self.differences.entry(index).or_default();
                *sum = sum.wrapping_add(difference);
            }
            total.wrapping_add(difference)
        };
        let changes = new_lists.iter().flat_map(|list| list.iter());
        self.total_difference = changes.fold(self.total_difference, read_change);
    }
}

impl RankResults {
    /// Returns the first epoch in flight that has reported only shadows. It may promote one, and the
    /// changes of later epochs then do not apply to the finished ranks.
    fn find_promoting_epoch(&self) -> Epoch {
        let mut epochs = self.shadows.pending_epochs.keys().map(|key| key.0);
        (epochs.find(|epoch| !self.pending_epochs.contains_key(epoch))).unwrap_or(Epoch::MAX)
    }

    /// Estimates the `rank_units` of the account at `index`, or of an unknown account.
    pub fn estimate_account(&self, index: Option<u32>) -> Estimates<u64> {
        let finished = index.map_or(0, |index| self.finished.get(index));
        let mut value = finished;
        let pending = self
            .pending_epochs
            .range(..self.find_promoting_epoch())
            .map(|(&epoch, pending)| {
                value = (pending.changes.iter().flat_map(|list| list.iter()))
                    .filter(|change| Some(change.index) == index)
                    .fold(value, |sum, change| {
                        sum.wrapping_add_signed(change.difference)
                    });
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
    /// have gained much. The digests are 0.
    pub fn estimate_summary(&mut self, graph: &Graph) -> Estimates<RankSummary> {
        let end_epoch = self.find_promoting_epoch();
        let Self {
            finished,
            pending_epochs,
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
        let pending = pending_epochs
            .range_mut(..end_epoch)
            .map(|(&epoch, pending)| {
                pending
                    .sample
                    .read_new_changes(&pending.changes, &finished.top_candidates);
                total = total.wrapping_add_signed(pending.sample.total_difference);
                // A report can precede its epoch on a worker that is catching up.
                let is_known = |entry: &(&u32, &i64)| (*entry.0 as usize) < graph.index_count();
                for (&index, &difference) in pending.sample.differences.iter().filter(is_known) {
                    let previous_units = candidates
                        .get(index)
                        .map_or_else(|| finished.get(index), |it| it.rank_units);
                    let rank_units = previous_units.saturating_add_signed(difference);
                    let ranked = RankedAccount {
                        rank_units,
                        account: graph.account_id(index),
                    };
                    candidates.update(index, previous_units, ranked);
                }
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
