//! Estimates of the ranks of the epochs in flight, computed only when a query asks.
//!
//! The estimate after an iteration takes the masses up to that iteration from the epoch in flight,
//! and the later ones from the newest epoch that has computed them.

use std::collections::BTreeMap;

use bytes::Bytes;
use gyre_dataflow::Epoch;
use hashbrown::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::changes::{Change, decode_lists, sum_changes_at};
use super::results::PendingEpoch;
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

/// An account is sampled once one change gains it this fraction of the threshold of the candidates.
const GAIN_DIVISOR: u64 = 512;

/// The accounts that may be at the top in some epoch in flight.
///
/// Only the choice of accounts is a sample. Each gets all changes of all epochs, since a gain
/// without the loss that follows it would put an account at the top that has no such rank.
#[derive(Debug, Default)]
pub(super) struct SampledAccounts {
    indexes: HashSet<u32>,
    /// Empty, or of [`FILTER_LENGTH`].
    may_contain: Vec<bool>,
}

impl SampledAccounts {
    fn new(indexes: HashSet<u32>) -> Self {
        let mut may_contain = vec![false; FILTER_LENGTH];
        for &index in &indexes {
            may_contain[index as usize % FILTER_LENGTH] = true;
        }
        Self {
            indexes,
            may_contain,
        }
    }

    #[inline]
    fn contains(&self, index: u32) -> bool {
        self.may_contain.get(index as usize % FILTER_LENGTH) == Some(&true)
            && self.indexes.contains(&index)
    }
}

/// What queries need of one epoch's changes. While the sample stays the same, each list is read once.
#[derive(Debug, Default)]
pub(super) struct ChangeSample {
    read_list_count: usize,
    total_difference: i64,
    /// Those of the sampled accounts, by local index.
    differences: HashMap<u32, i64>,
    /// The local indexes of the accounts with a large gain.
    gaining_indexes: HashSet<u32>,
}

impl ChangeSample {
    fn read_new_lists(&mut self, lists: &[Bytes], accounts: &SampledAccounts, min_gain: i64) {
        let new_lists = &lists[std::mem::replace(&mut self.read_list_count, lists.len())..];
        decode_lists(new_lists, |changes| {
            let mut total_difference = self.total_difference;
            for Change { index, difference } in changes.iter() {
                if difference > min_gain {
                    self.gaining_indexes.insert(index);
                }
                if accounts.contains(index) {
                    let sum = self.differences.entry(index).or_default();
                    *sum = sum.wrapping_add(difference);
                }
                total_difference = total_difference.wrapping_add(difference);
            }
            self.total_difference = total_difference;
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
    fn new(results: &RankResults, graph: &Graph) -> Self {
        let mut rank_units = vec![0; graph.index_count()];
        results.read_finished_ranks(0, &mut rank_units);
        Self {
            rank_units: rank_units.into_iter().map(|units| units as i64).collect(),
            next_epoch: 0,
        }
    }

    /// Applies the changes of `pending_epochs` through `epoch`, which must rise from call to call.
    fn advance_to(&mut self, epoch: Epoch, pending_epochs: &BTreeMap<Epoch, PendingEpoch>) {
        let first_epoch = std::mem::replace(&mut self.next_epoch, epoch + 1);
        for (_, pending) in pending_epochs.range(first_epoch..=epoch) {
            decode_lists(&pending.lists, |changes| {
                for change in changes.iter() {
                    if let Some(sum) = self.rank_units.get_mut(change.index as usize) {
                        *sum = sum.wrapping_add(change.difference);
                    }
                }
            });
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
    /// Returns the first epoch in flight whose changes do not apply to the ranks known so far, because
    /// an earlier epoch has not reported one of its iterations.
    ///
    /// The report of a large iteration overtakes those of small ones, and an epoch that promotes a
    /// shadow reports none.
    fn find_overtaking_epoch(&self) -> Epoch {
        let mut previous: Option<&PendingEpoch> = None;
        for (&epoch, pending) in &self.pending_epochs {
            if !pending.is_planned || previous.is_some_and(|it| !it.covers_iterations_of(pending)) {
                return epoch;
            }
            previous = Some(pending);
        }
        Epoch::MAX
    }

    /// Estimates the `rank_units` of the account at `index`, or of an unknown account.
    pub fn estimate_account(&self, index: Option<u32>) -> Estimates<u64> {
        let finished = index.map_or(0, |index| self.get_finished_rank(index));
        let mut value = finished;
        let pending = self
            .pending_epochs
            .range(..self.find_overtaking_epoch())
            .filter_map(|(&epoch, pending)| {
                let difference = index.map_or(0, |index| sum_changes_at(&pending.lists, index));
                value = value.wrapping_add_signed(difference);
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

    /// Reads the new changes before `end_epoch`, and all of them again if the sample must grow.
    fn update_samples(&mut self, end_epoch: Epoch) {
        let candidates = &self.finished.top_candidates;
        let min_gain = (candidates.threshold_units() / GAIN_DIVISOR) as i64;
        loop {
            let mut indexes = HashSet::from_iter(candidates.iterate_indexes());
            for (_, pending) in self.pending_epochs.range_mut(..end_epoch) {
                (pending.sample).read_new_lists(&pending.lists, &self.sampled_accounts, min_gain);
                indexes.extend(&pending.sample.gaining_indexes);
            }
            if indexes.is_subset(&self.sampled_accounts.indexes) {
                // Accounts that gained in finished epochs leave the sample.
                if 2 * indexes.len() < self.sampled_accounts.indexes.len() {
                    self.sampled_accounts = SampledAccounts::new(indexes);
                }
                return;
            }
            self.sampled_accounts = SampledAccounts::new(indexes);
            for pending in self.pending_epochs.values_mut() {
                pending.sample = ChangeSample {
                    gaining_indexes: std::mem::take(&mut pending.sample.gaining_indexes),
                    ..ChangeSample::default()
                };
            }
        }
    }

    /// Estimates this worker's total and top ranks, among the accounts that were near the top or
    /// have gained much, or among all if too few of those remain there. The digests are 0.
    pub fn estimate_summary(&mut self, graph: &Graph) -> Estimates<RankSummary> {
        let end_epoch = self.find_overtaking_epoch();
        self.update_samples(end_epoch);
        let (finished, pending_epochs) = (&self.finished, &self.pending_epochs);
        let (candidates, mut total) = (&finished.top_candidates, finished.totals.rank_units);
        let mut ranks: HashMap<u32, i64> = (self.sampled_accounts.indexes.iter())
            // A report can precede its epoch on a worker that is catching up.
            .filter(|&&index| (index as usize) < graph.index_count())
            .map(|&index| (index, self.get_finished_rank(index) as i64))
            .collect();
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
                for (index, &difference) in &pending.sample.differences {
                    if let Some(sum) = ranks.get_mut(index) {
                        *sum = sum.wrapping_add(difference);
                    }
                }
                let iteration = pending.get_reported_iteration()?;
                // Below the threshold, an account outside the sample could precede those in it.
                let sample = ranks.iter().map(|(&index, &sum)| (index, sum));
                let mut top_ranks =
                    list_top_accounts(sample, candidates.threshold_units(), top_k, graph);
                if top_ranks.len() < top_k && !candidates.is_exhaustive() {
                    let all_ranks = all_ranks.get_or_insert_with(|| AllRanks::new(self, graph));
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
            finished: summarize(finished.totals.rank_units, candidates.list_top_candidates()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rank::changes::ChangeEncoder;
    use crate::rank::messages::MassReport;

    #[test]
    fn epoch_has_no_estimate_until_the_previous_one_has_reported_its_iterations() {
        let mut results = RankResults::new(1, 30);
        [1, 3]
            .into_iter()
            .for_each(|epoch| results.record_plan(epoch, true));
        for (epoch, iterations, difference, expected_estimates) in [
            (3, 0..2, -5, &[][..]),
            (1, 0..4, 5, &[(1, 5), (3, 0)]),
            (3, 8..9, -2, &[(1, 5)]),
            (1, 8..12, 2, &[(1, 7), (3, 0)]),
            // This worker has not planned the epochs after 3.
            (5, 0..1, -1, &[(1, 7), (3, 0)]),
        ] {
            let mut encoder = ChangeEncoder::default();
            encoder.extend([Change {
                index: 0,
                difference,
            }]);
            let report = MassReport {
                base_worker: 0,
                shadow_slot: None,
                iterations,
                lists: vec![encoder.take_list()],
            };
            results.add_report(epoch, &report);
            let estimates = results.estimate_account(Some(0)).pending.into_iter();
            assert_eq!(
                Vec::from_iter(estimates.map(|it| (it.epoch, it.value))),
                expected_estimates
            );
        }
    }
}
