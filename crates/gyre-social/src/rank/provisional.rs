//! Estimates of the ranks of the epochs in flight, computed only when a query asks.
//!
//! The estimate after an iteration takes the masses up to that iteration from the epoch in flight,
//! and the later ones from the newest epoch that has computed them.

use std::collections::BTreeMap;
use std::sync::Arc;

use gyre_dataflow::Epoch;
use hashbrown::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::changes::{Change, ChangeList};
use super::results::{FinishedRanks, PendingEpoch};
use super::top::TopCandidates;
use super::{RankResults, RankSummary, RankedAccount};
use crate::graph::Graph;

/// The number of slots in the filter that spares most changes a lookup among the sampled accounts.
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

/// The total of one epoch's changes, and the accounts that they may take to the top.
#[derive(Debug, Default)]
pub(super) struct ChangeSample {
    read_list_count: usize,
    total_difference: i64,
    /// The local indexes of the accounts with a large gain in some iteration.
    gaining_indexes: HashSet<u32>,
}

impl ChangeSample {
    fn read_new_changes(&mut self, lists: &[Arc<ChangeList>], candidates: &TopCandidates) {
        let min_gain = (candidates.threshold_units() / 64) as i64;
        let new_lists = &lists[std::mem::replace(&mut self.read_list_count, lists.len())..];
        for Change { index, difference } in new_lists.iter().flat_map(|list| list.iter()) {
            if difference > min_gain {
                self.gaining_indexes.insert(index);
            }
            self.total_difference = self.total_difference.wrapping_add(difference);
        }
    }
}

/// The ranks of the accounts that may be at the top in some epoch in flight.
///
/// Only the choice of accounts is a sample. Each gets all changes of all epochs, since a gain
/// without the loss that follows it would put an account at the top that has no such rank.
struct SampledRanks {
    /// By local index. A sum is negative while a loss has been reported before its gain.
    rank_units: HashMap<u32, i64>,
    may_contain: [bool; FILTER_LENGTH],
}

impl SampledRanks {
    fn new(indexes: impl Iterator<Item = u32>, finished: &FinishedRanks) -> Self {
        let rank_units =
            HashMap::from_iter(indexes.map(|index| (index, finished.get(index) as i64)));
        let mut may_contain = [false; FILTER_LENGTH];
        for &index in rank_units.keys() {
            may_contain[index as usize % FILTER_LENGTH] = true;
        }
        Self {
            rank_units,
            may_contain,
        }
    }

    fn apply_changes(&mut self, lists: &[Arc<ChangeList>]) {
        let changes = lists.iter().flat_map(|list| list.iter());
        changes.for_each(|Change { index, difference }| {
            if self.may_contain[index as usize % FILTER_LENGTH]
                && let Some(sum) = self.rank_units.get_mut(&index)
            {
                *sum = sum.wrapping_add(difference);
            }
        });
    }
}

/// The ranks of all of a worker's accounts, for when the sample has too few at the threshold.
struct AllRanks {
    /// By local index, with the changes of the epochs before `next_epoch`.
    rank_units: Vec<i64>,
    next_epoch: Epoch,
}

impl AllRanks {
    fn new(finished: &FinishedRanks, graph: &Graph) -> Self {
        let indexes = 0..graph.index_count() as u32;
        Self {
            rank_units: indexes.map(|index| finished.get(index) as i64).collect(),
            next_epoch: 0,
        }
    }

    /// Applies the changes of `pending_epochs` through `epoch`, which must rise from call to call.
    fn advance_to(&mut self, epoch: Epoch, pending_epochs: &BTreeMap<Epoch, PendingEpoch>) {
        let first_epoch = std::mem::replace(&mut self.next_epoch, epoch + 1);
        let lists = (pending_epochs.range(first_epoch..=epoch)).flat_map(|(_, it)| &it.changes);
        for Change { index, difference } in lists.flat_map(|list| list.iter()) {
            if let Some(sum) = self.rank_units.get_mut(index as usize) {
                *sum = sum.wrapping_add(difference);
            }
        }
    }
}

/// Returns the `top_k` first of `ranks`, each with its local index, that have at least `min_units`.
fn list_top_accounts(
    ranks: impl Iterator<Item = (u32, i64)>,
    min_units: u64,
    top_k: usize,
    graph: &Graph,
) -> Vec<RankedAccount> {
    let mut top = TopCandidates::new(top_k);
    for (index, rank_units) in ranks {
        if rank_units >= min_units.max(top.threshold_units()) as i64 {
            let ranked = RankedAccount {
                rank_units: rank_units as u64,
                account: graph.account_id(index),
            };
            top.update(index, 0, ranked);
        }
    }
    top.list_top_candidates()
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
            .filter_map(|(&epoch, pending)| {
                value = (pending.changes.iter().flat_map(|list| list.iter()))
                    .filter(|change| Some(change.index) == index)
                    .fold(value, |sum, change| {
                        sum.wrapping_add_signed(change.difference)
                    });
                Some(Estimate {
                    epoch,
                    iteration: pending.get_reported_iteration()?,
                    value,
                })
            });
        Estimates {
            finished,
            pending: pending.collect(),
        }
    }

    /// Estimates this worker's total and top ranks, among the accounts that were near the top or
    /// have gained much, or among all if too few of those remain there. The digests are 0.
    pub fn estimate_summary(&mut self, graph: &Graph) -> Estimates<RankSummary> {
        let end_epoch = self.find_promoting_epoch();
        let Self {
            finished,
            pending_epochs,
            ..
        } = self;
        let candidates = &finished.top_candidates;
        for (_, pending) in pending_epochs.range_mut(..end_epoch) {
            (pending.sample).read_new_changes(&pending.changes, candidates);
        }
        let indexes = (pending_epochs.range(..end_epoch))
            .flat_map(|(_, pending)| pending.sample.gaining_indexes.iter().copied())
            .chain(candidates.iterate_indexes())
            // A report can precede its epoch on a worker that is catching up.
            .filter(|&index| (index as usize) < graph.index_count());
        let (mut ranks, mut total) = (
            SampledRanks::new(indexes, finished),
            finished.total_rank_units,
        );
        let summarize = |total_rank_units, top_ranks| RankSummary {
            total_rank_units,
            digest: 0,
            top_k: candidates.top_k(),
            top_ranks,
        };
        let (top_k, mut all_ranks) = (candidates.top_k(), None);
        let pending = pending_epochs
            .range(..end_epoch)
            .filter_map(|(&epoch, pending)| {
                total = total.wrapping_add_signed(pending.sample.total_difference);
                ranks.apply_changes(&pending.changes);
                let iteration = pending.get_reported_iteration()?;
                // Below the threshold, an account outside the sample could precede those in it.
                let sample = ranks.rank_units.iter().map(|(&index, &sum)| (index, sum));
                let mut top_ranks =
                    list_top_accounts(sample, candidates.threshold_units(), top_k, graph);
                if top_ranks.len() < top_k && !candidates.is_exhaustive() {
                    let all_ranks = all_ranks.get_or_insert_with(|| AllRanks::new(finished, graph));
                    all_ranks.advance_to(epoch, pending_epochs);
                    let sums = (0..).zip(all_ranks.rank_units.iter().copied());
                    top_ranks = list_top_accounts(sums, 0, top_k, graph);
                }
                Some(Estimate {
                    epoch,
                    iteration,
                    value: summarize(total, top_ranks),
                })
            });
        Estimates {
            pending: pending.collect(),
            finished: summarize(finished.total_rank_units, candidates.list_top_candidates()),
        }
    }
}
