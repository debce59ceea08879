//! The ranks of one worker's accounts: in flight, finished and historical.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use gyre_dataflow::{DecodeError, Epoch, StateWriter};
use gyre_model::mix;
use serde::{Deserialize, Serialize};

use super::change_sums::ChangeSums;
use super::changes::{Change, ChangeEncoder, SLICE_LENGTH};
use super::column::count_bytes;
use super::history::RankHistory;
use super::messages::MassReport;
use super::narrow_array::NarrowArray;
use super::plan::RankPlan;
use super::provisional::{ChangeSample, SampledAccounts};
use super::rank_snapshot::RankSnapshot;
use super::shadow_ranks::{ShadowRanks, visit_differences};
use super::top::{RankedAccount, TopCandidates};
use crate::graph::Graph;
use crate::state::Lookahead;

const BLOCKS_TABLE: u8 = 0;
const HISTORY_TABLE: u8 = 1;
const FIRST_SHADOW_TABLE: u8 = 2;

/// An epoch sums its lists early if their size exceeds this and four times that of their previous sums.
const MIN_SUMMED_BYTES: usize = 1 << 24;

/// What the summary of an epoch says about the ranks of some workers' accounts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankSummary {
    /// The wrapping sum of `rank_units`.
    pub total_rank_units: u64,
    /// The wrapping sum of `mix(account) * rank_units`.
    pub digest: u64,
    /// The greatest length of `top_ranks`.
    pub top_k: usize,
    /// The first accounts with a nonzero rank, in sorted order.
    pub top_ranks: Vec<RankedAccount>,
}

impl RankSummary {
    /// Adds the accounts of `other`.
    pub fn merge(&mut self, other: Self) {
        self.top_k = other.top_k;
        self.total_rank_units = self.total_rank_units.wrapping_add(other.total_rank_units);
        self.digest = self.digest.wrapping_add(other.digest);
        self.top_ranks.extend(other.top_ranks);
        RankedAccount::keep_top(&mut self.top_ranks, self.top_k);
    }
}

/// An epoch that has entered the loop and not left it.
#[derive(Debug, Default)]
pub(super) struct PendingEpoch {
    /// Whether this worker has planned the epoch, and therefore knows all earlier ones in flight.
    pub is_planned: bool,
    /// The number of leading iterations that have been reported.
    reported_count: u32,
    /// The start and the end of each reported range of iterations that follows an unreported one.
    early_reports: BTreeMap<u32, u32>,
    /// The changes to the masses so far.
    pub lists: Vec<Bytes>,
    byte_count: usize,
    /// What provisional queries have read of `lists`.
    pub sample: ChangeSample,
}

impl PendingEpoch {
    /// Returns the last iteration through which `lists` lacks none, since groups report independently.
    pub fn get_reported_iteration(&self) -> Option<u32> {
        self.reported_count.checked_sub(1)
    }

    /// Returns whether every iteration in the `lists` of `other` is in those of `self`.
    pub fn covers_iterations_of(&self, other: &Self) -> bool {
        let is_reported = |iteration: u32| {
            let early_report = self.early_reports.range(..=iteration).next_back();
            iteration < early_report.map_or(self.reported_count, |(_, &end)| end)
        };
        let early_iterations = other
            .early_reports
            .iter()
            .flat_map(|(&start, &end)| start..end);
        (0..other.reported_count)
            .chain(early_iterations)
            .all(is_reported)
    }

    fn add_report(&mut self, report: &MassReport, sums: &mut ChangeSums) {
        let Range { start, end } = report.iterations;
        match start == self.reported_count {
            true => self.reported_count = end,
            false => _ = self.early_reports.insert(start, end),
        }
        while let Some(end) = self.early_reports.remove(&self.reported_count) {
            self.reported_count = end;
        }
        self.byte_count += count_bytes(&report.lists);
        self.lists.extend_from_slice(&report.lists);
        if self.byte_count > MIN_SUMMED_BYTES && self.byte_count > 4 * self.lists[0].len() {
            self.lists = vec![sums.consolidate_lists(&self.lists)];
            (self.byte_count, self.sample) = (self.lists[0].len(), ChangeSample::default());
        }
    }
}

/// The sum of each account's masses, as of the newest epoch that has left the loop.
#[derive(Debug)]
pub(super) struct FinishedRanks {
    /// By local index.
    pub ranks: NarrowArray<u32>,
    pub total_rank_units: u64,
    digest: u64,
    pub top_candidates: TopCandidates,
}

impl FinishedRanks {
    /// Applies `changes`, whose indexes must be distinct.
    #[inline(never)]
    pub fn apply_changes(&mut self, changes: &[Change], graph: &Graph) {
        let (mut total, mut digest) = (self.total_rank_units, self.digest);
        let mut lookahead = Lookahead::new(changes);
        for &change in changes {
            lookahead.advance(|later| {
                self.ranks.prefetch(later.index);
                graph.prefetch_account_id(later.index);
            });
            let previous_units = self.ranks.add(change);
            let ranked = RankedAccount {
                rank_units: previous_units.wrapping_add_signed(change.difference),
                account: graph.account_id(change.index),
            };
            total = total.wrapping_add_signed(change.difference);
            digest =
                digest.wrapping_add(mix(ranked.account).wrapping_mul(change.difference as u64));
            (self.top_candidates).update(change.index, previous_units, ranked);
        }
        (self.total_rank_units, self.digest) = (total, digest);
    }

    fn summarize(&mut self, graph: &Graph) -> RankSummary {
        let all_accounts = (0..self.ranks.len() as u32).filter_map(|index| {
            let rank_units = Some(self.ranks.get(index)).filter(|&units| units > 0)?;
            let account = graph.account_id(index);
            Some((
                index,
                RankedAccount {
                    rank_units,
                    account,
                },
            ))
        });
        RankSummary {
            total_rank_units: self.total_rank_units,
            digest: self.digest,
            top_k: self.top_candidates.top_k(),
            top_ranks: self.top_candidates.list_top(all_accounts),
        }
    }
}

/// The ranks of one worker's accounts at every recent epoch.
#[derive(Debug)]
pub struct RankResults {
    pub(super) finished: FinishedRanks,
    pub(super) pending_epochs: BTreeMap<Epoch, PendingEpoch>,
    pub(super) history: RankHistory,
    pub(super) shadows: ShadowRanks,
    pub(super) sampled_accounts: SampledAccounts,
    /// Working memory.
    sums: ChangeSums,
    snapshot: RankSnapshot,
}

impl RankResults {
    pub(super) fn new(top_k: usize) -> Self {
        Self {
            finished: FinishedRanks {
                ranks: NarrowArray::default(),
                total_rank_units: 0,
                digest: 0,
                top_candidates: TopCandidates::new(top_k),
            },
            pending_epochs: BTreeMap::new(),
            history: RankHistory::default(),
            shadows: ShadowRanks::default(),
            sampled_accounts: SampledAccounts::default(),
            sums: ChangeSums::default(),
            snapshot: RankSnapshot::default(),
        }
    }

    /// Returns the number of epochs whose changes [`Self::read_ranks`] undoes for `epoch`.
    pub fn count_epochs_after(&self, epoch: Epoch) -> usize {
        self.history.iterate_after(epoch).count()
    }

    /// Returns the most segments that [`Self::look_up_ranks`] decodes for `index_count` indexes.
    pub fn count_decoded_segments(&self, epoch: Epoch, index_count: usize) -> usize {
        let later_changes = self.history.iterate_after(epoch);
        (later_changes.map(|changes| changes.count_segments().min(index_count))).sum()
    }

    /// Returns each of the local `indexes`, which must not descend, with its `rank_units` at the
    /// retired `epoch`.
    pub fn look_up_ranks(
        &self,
        epoch: Epoch,
        indexes: impl Iterator<Item = u32>,
    ) -> Vec<(u32, u64)> {
        let mut ranks =
            Vec::from_iter(indexes.map(|index| (index, self.finished.ranks.get(index))));
        for later_changes in self.history.iterate_after(epoch) {
            later_changes.undo_changes(&mut ranks);
        }
        ranks
    }

    /// Fills `ranks` with the `rank_units` at the retired `epoch` of consecutive local indexes
    /// from `start_index`.
    pub fn read_ranks(&self, epoch: Epoch, start_index: u32, ranks: &mut [u64]) {
        for (index, rank) in (start_index..).zip(ranks.iter_mut()) {
            *rank = self.finished.ranks.get(index);
        }
        for changes in self.history.iterate_after(epoch) {
            changes.add_multiple(-1, start_index, ranks);
        }
    }

    /// Records that `epoch` will have reports. The calls must be in order of `epoch`.
    pub(super) fn record_plan(&mut self, epoch: Epoch) {
        self.pending_epochs.entry(epoch).or_default().is_planned = true;
    }

    /// Adds `report` to the changes of `epoch`, which is in flight.
    pub(super) fn add_report(&mut self, epoch: Epoch, report: &MassReport) {
        let pending = match report.shadow_slot {
            Some(slot) => self
                .shadows
                .pending_epochs
                .entry((epoch, slot))
                .or_default(),
            None => self.pending_epochs.entry(epoch).or_default(),
        };
        pending.add_report(report, &mut self.sums);
    }

    /// Applies the changes of `epoch`, whose last iteration has finished.
    pub(super) fn finish_epoch(
        &mut self,
        epoch: Epoch,
        plan: &RankPlan,
        graph: &Graph,
    ) -> RankSummary {
        let pending = self.pending_epochs.remove(&epoch).unwrap_or_default();
        self.sums.grow_to(graph.index_count());
        self.finished.ranks.grow_to(graph.index_count());
        let (mut encoder, finished) = (ChangeEncoder::default(), &mut self.finished);
        let mut apply_changes = |finished: &mut FinishedRanks, changes: &[Change]| {
            finished.apply_changes(changes, graph);
            encoder.extend(changes.iter().copied());
        };
        match (self.shadows).finish_epoch(epoch, plan, &finished.ranks, &mut self.sums) {
            Some(promoted) => visit_differences(finished, promoted, apply_changes),
            None => {
                self.sums.add_lists(&pending.lists);
                self.sums
                    .drain(&mut |changes| apply_changes(finished, changes));
            }
        }
        (self.history.insert(epoch, encoder.take_list())).expect("an epoch's changes fit in 4 GiB");
        finished.summarize(graph)
    }

    pub(super) fn checkpoint(&mut self, writer: &mut StateWriter) {
        self.shadows.write(writer, FIRST_SHADOW_TABLE);
        let (epoch, table) = (writer.epoch(), writer.table(BLOCKS_TABLE));
        self.snapshot.write(table, epoch, &self.finished.ranks);
        self.history.remove_expired(epoch);
        self.history.write(writer.table(HISTORY_TABLE));
    }

    pub(super) fn restore(
        &mut self,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        match table {
            BLOCKS_TABLE => self.snapshot.restore(key, value),
            HISTORY_TABLE => self.history.restore(key, value),
            _ => self.shadows.restore(table - FIRST_SHADOW_TABLE, key, value),
        }
    }

    /// Derives the totals and the top list from the restored ranks.
    pub(super) fn finish_restore(&mut self, graph: &Graph) {
        self.finished.ranks.grow_to(graph.index_count());
        let ranks = self.snapshot.finish_restore(&self.history);
        for (start, ranks) in (0..).step_by(SLICE_LENGTH).zip(ranks.chunks(SLICE_LENGTH)) {
            let changes =
                ((start..).zip(ranks).filter(|&(_, &rank)| rank != 0)).map(|(index, &rank)| {
                    Change {
                        index,
                        difference: rank as i64,
                    }
                });
            self.finished.apply_changes(&Vec::from_iter(changes), graph);
        }
    }
}
