//! Estimates of the ranks of the epochs in flight, computed only while queries ask for them.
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

/// A change is a *large gain* from this fraction of the threshold of the candidates on.
const GAIN_DIVISOR: u64 = 512;

/// An account outside the sample is assumed to gain at most this multiple of its large gains, and
/// the reciprocal of its rank.
const GAIN_FACTOR: u64 = 8;

/// For this many epochs after a query, the worker reads new changes while it is idle.
const READ_AHEAD_EPOCH_COUNT: u64 = 16;

/// A query is unfinished once it has read this many bytes of changes, in about 0.3 ms.
const QUERY_STEP_BYTES: usize = 1 << 18;

/// After this many unfinished queries the next one reads all changes, so that a worker that is never idle answers.
const MAX_UNFINISHED_COUNT: usize = 16;

/// The accounts that may be at the top in some epoch in flight.
///
/// Only the choice of accounts is a sample. Each gets all changes of all epochs, since a gain
/// without the loss that follows it would put an account at the top that has no such rank.
#[derive(Debug)]
struct SampledAccounts {
    indexes: HashSet<u32>,
    filter: Box<[bool; FILTER_LENGTH]>,
}

impl Default for SampledAccounts {
    fn default() -> Self {
        Self::new(HashSet::new())
    }
}

impl SampledAccounts {
    fn new(indexes: HashSet<u32>) -> Self {
        let mut filter = Box::new([false; FILTER_LENGTH]);
        for &index in &indexes {
            filter[index as usize % FILTER_LENGTH] = true;
        }
        Self { indexes, filter }
    }

    #[inline]
    fn may_contain(&self, index: u32) -> bool {
        self.filter[index as usize % FILTER_LENGTH]
    }
}

/// What the queries of one worker share.
#[derive(Debug, Default)]
pub(super) struct SamplerState {
    accounts: SampledAccounts,
    /// The first epoch whose changes are not read before a query asks.
    read_ahead_end_epoch: Epoch,
    /// The number of unfinished queries since the last answer.
    unfinished_count: usize,
}

/// What queries need of one epoch's changes. While the sample stays the same, each list is read once.
#[derive(Debug, Default)]
pub(super) struct ChangeSample {
    read_list_count: usize,
    total_difference: i64,
    /// Those of the sampled accounts, by local index.
    differences: HashMap<u32, i64>,
    /// The sum of the large gains of any account, by local index.
    gains: HashMap<u32, u64>,
}

impl ChangeSample {
    /// Reads the first unread one of `lists`, if any, and returns its length.
    fn read_next_list(
        &mut self,
        lists: &[Bytes],
        accounts: &SampledAccounts,
        min_gain: i64,
    ) -> Option<usize> {
        let list = lists.get(self.read_list_count)?;
        self.read_list_count += 1;
        decode_lists(std::slice::from_ref(list), |changes| {
            let mut total_difference = self.total_difference;
            for change in changes.iter() {
                if (change.difference > min_gain) | accounts.may_contain(change.index) {
                    self.add_rare_change(change, accounts, min_gain);
                }
                total_difference = total_difference.wrapping_add(change.difference);
            }
            self.total_difference = total_difference;
        });
        Some(list.len())
    }

    #[cold]
    fn add_rare_change(
        &mut self,
        Change { index, difference }: Change,
        accounts: &SampledAccounts,
        min_gain: i64,
    ) {
        if difference > min_gain {
            let gain = self.gains.entry(index).or_default();
            *gain = gain.saturating_add(difference as u64);
        }
        if accounts.indexes.contains(&index) {
            let sum = self.differences.entry(index).or_default();
            *sum = sum.wrapping_add(difference);
        }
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

    /// Reads one new list of an epoch before `end_epoch`, if any, and returns its length.
    fn read_next_list(&mut self, end_epoch: Epoch) -> Option<usize> {
        let min_gain = (self.finished.top_candidates.threshold_units() / GAIN_DIVISOR) as i64;
        (self.pending_epochs.range_mut(..end_epoch)).find_map(|(_, pending)| {
            (pending.sample).read_next_list(&pending.lists, &self.sampler.accounts, min_gain)
        })
    }

    /// Does one step of the work of the next query if one is likely, and returns whether there was any.
    pub(super) fn read_ahead(&mut self) -> bool {
        self.read_next_list(self.sampler.read_ahead_end_epoch)
            .is_some()
    }

    /// Returns the candidates and the accounts with large gains before `end_epoch`, with those gains.
    fn list_contenders(&self, end_epoch: Epoch) -> HashMap<u32, u64> {
        let candidates = self.finished.top_candidates.iterate_indexes();
        let mut gains = HashMap::from_iter(candidates.map(|index| (index, 0_u64)));
        for (_, pending) in self.pending_epochs.range(..end_epoch) {
            for (&index, &gain) in &pending.sample.gains {
                let sum = gains.entry(index).or_default();
                *sum = sum.saturating_add(gain);
            }
        }
        gains
    }

    /// Estimates this worker's total and top ranks, among the accounts that were near the top or
    /// have gained much, or among all if too few of those remain there. The digests are 0.
    ///
    /// It returns `None` if it has done only a part of the work, which the next call continues.
    /// A new sample must read all changes again. So it is drawn only if an account outside the old
    /// one could enter a top list.
    pub fn estimate_summary(&mut self, graph: &Graph) -> Option<Estimates<RankSummary>> {
        let end_epoch = self.find_overtaking_epoch();
        if let Some((&epoch, _)) = self.pending_epochs.last_key_value() {
            self.sampler.read_ahead_end_epoch = epoch + READ_AHEAD_EPOCH_COUNT;
        }
        let mut byte_count = 0;
        loop {
            while let Some(length) = self.read_next_list(end_epoch) {
                byte_count += length;
                if byte_count > QUERY_STEP_BYTES
                    && self.sampler.unfinished_count < MAX_UNFINISHED_COUNT
                {
                    self.sampler.unfinished_count += 1;
                    return None;
                }
            }
            let (contenders, sample) = (self.list_contenders(end_epoch), &self.sampler.accounts);
            let is_sample_complete = contenders
                .keys()
                .all(|&index| sample.indexes.contains(&index));
            let (estimates, min_top_units) =
                self.estimate_from_sample(end_epoch, is_sample_complete, graph);
            let is_missing = |(&index, &gain): (&u32, &u64)| {
                let units = self.get_finished_rank(index);
                let max_gain = gain
                    .saturating_mul(GAIN_FACTOR)
                    .saturating_add(units / GAIN_FACTOR);
                !sample.indexes.contains(&index) && units.saturating_add(max_gain) >= min_top_units
            };
            if !contenders.iter().any(is_missing) {
                // Accounts that gained in finished epochs leave the sample.
                if 2 * contenders.len() < sample.indexes.len() {
                    let indexes = contenders
                        .into_keys()
                        .filter(|&index| sample.indexes.contains(&index));
                    self.sampler.accounts = SampledAccounts::new(indexes.collect());
                }
                self.sampler.unfinished_count = 0;
                return Some(estimates);
            }
            self.sampler.accounts = SampledAccounts::new(contenders.into_keys().collect());
            for pending in self.pending_epochs.values_mut() {
                pending.sample = ChangeSample::default();
            }
        }
    }

    /// Returns the estimates before `end_epoch`, and the least rank that would enter one of their top lists.
    /// It scans all ranks only if the sample has all contenders, as `is_sample_complete` states.
    fn estimate_from_sample(
        &self,
        end_epoch: Epoch,
        is_sample_complete: bool,
        graph: &Graph,
    ) -> (Estimates<RankSummary>, u64) {
        let (finished, pending_epochs) = (&self.finished, &self.pending_epochs);
        let (candidates, mut total) = (&finished.top_candidates, finished.totals.rank_units);
        let mut ranks: HashMap<u32, i64> = (self.sampler.accounts.indexes.iter())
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
        let (top_k, mut all_ranks, mut min_top_units) = (candidates.top_k(), None, u64::MAX);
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
                let last_top = top_ranks.get(top_k - 1);
                min_top_units = min_top_units.min(last_top.map_or(0, |last| last.rank_units));
                if top_ranks.len() < top_k && !candidates.is_exhaustive() && is_sample_complete {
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
        let estimates = Estimates {
            pending: pending.collect(),
            finished: summarize(finished.totals.rank_units, candidates.list_top_candidates()),
        };
        (estimates, min_top_units)
    }
}

#[cfg(test)]
mod tests {
    use gyre_dataflow::testing::{TestCluster, job_from_fn};
    use gyre_dataflow::{Grid, InputBatch};
    use gyre_model::{BatchWriter, GraphEvent};

    use super::*;
    use crate::rank::changes::ChangeEncoder;
    use crate::rank::changes::tests::encode_changes;
    use crate::rank::messages::MassReport;

    /// Runs `check` with the results and the graph of one worker that has `account_count` accounts.
    fn run_with_accounts(account_count: u64, check: fn(&mut RankResults, &Graph)) {
        let job = job_from_fn(move |dataflow| {
            let graph = crate::graph::build(dataflow, &dataflow.input());
            dataflow.output(&graph.totals.map(move |_| {
                check(&mut RankResults::new(1, 30), &graph.graph.borrow());
                vec![1]
            }));
        });
        let mut writer = BatchWriter::new();
        (0..account_count)
            .for_each(|source| writer.push_graph_event(GraphEvent::AddSeed { source }));
        let mut cluster = TestCluster::new(job, Grid::new(&[1]), 1);
        cluster.push_epoch(vec![vec![InputBatch::new(
            0,
            writer.event_count(),
            writer.finish(),
        )]]);
        cluster.run_until_complete();
        assert_eq!(cluster.outputs(), [[1]]);
    }

    fn add_report(results: &mut RankResults, iteration: u32, changes: &[Change]) {
        let report = MassReport {
            base_worker: 0,
            shadow_slot: None,
            iterations: iteration..iteration + 1,
            lists: vec![encode_changes(changes)],
        };
        results.add_report(1, &report);
    }

    #[test]
    fn query_reads_in_steps_and_again_only_for_an_account_that_may_reach_the_top() {
        run_with_accounts(1000, |results, graph| {
            let create_changes = |get_difference: fn(u32) -> i64| {
                Vec::from_iter((0..1000).map(|index| Change {
                    index,
                    difference: get_difference(index),
                }))
            };
            let ranks = create_changes(|index| (1 << 40) / (1 + i64::from(index)));
            results.finished.apply_changes(&ranks, graph);
            results.record_plan(1, true);
            for iteration in 0..400 {
                add_report(
                    results,
                    iteration,
                    &create_changes(|index| i64::from(index % 2) * 200_000 - 100_000),
                );
            }
            let run_query = |results: &mut RankResults| {
                let find_top = |call_count| {
                    let estimates = results.estimate_summary(graph)?;
                    Some((estimates.pending[0].value.top_ranks[0].account, call_count))
                };
                (1..).find_map(find_top).unwrap()
            };
            let (account, call_count) = run_query(results);
            assert!(account == 0 && call_count > 2, "call_count {call_count}");
            for (iteration, index, difference) in [(400, 900, 1 << 32), (401, 901, 1 << 41)] {
                add_report(results, iteration, &[Change { index, difference }]);
                let (account, call_count) = run_query(results);
                let expected = if index == 900 {
                    (0, false)
                } else {
                    (901, true)
                };
                assert_eq!((account, call_count > 1), expected);
            }
        });
    }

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
