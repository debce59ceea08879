//! The ranks of one worker's accounts: in flight, finished and historical.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use gyre_dataflow::{DecodeError, Epoch, StateWriter};
use gyre_model::mix;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::change_sums::ChangeSums;
use super::changes::{Change, ChangeEncoder, SLICE_LENGTH};
use super::column::count_bytes;
use super::early_changes::{EarlyChanges, add_multiple};
use super::history::RankHistory;
use super::messages::MassReport;
use super::narrow_array::{BLOCK_LENGTH, NarrowArray};
use super::plan::RankPlan;
use super::provisional::{ChangeSample, SamplerState};
use super::rank_snapshot::RankSnapshot;
use super::shadow_ranks::{ShadowRanks, visit_differences};
use super::top::{RankedAccount, TopCandidates};
use crate::graph::Graph;
use crate::state::PREFETCH_DISTANCE;

/// The number of segments of the history that one request decodes at most.
const MAX_DECODED_SEGMENT_COUNT: usize = 1 << 14;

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
    /// Whether the epoch is planned, and has no shadow.
    pub is_live_only: bool,
    /// The number of leading iterations that have been reported.
    reported_count: u32,
    /// The start and the end of each reported range of iterations that follows an unreported one.
    early_reports: BTreeMap<u32, u32>,
    /// The changes to the masses so far.
    pub lists: Vec<Bytes>,
    pub byte_count: usize,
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

    /// Adds `report`, and returns whether [`Self::consolidate_lists`] is due.
    fn add_report(&mut self, report: &MassReport) -> bool {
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
        self.byte_count > MIN_SUMMED_BYTES && self.byte_count > 4 * self.lists[0].len()
    }

    fn consolidate_lists(&mut self, sums: &mut ChangeSums) {
        self.lists = vec![sums.consolidate_lists(&self.lists)];
        (self.byte_count, self.sample) = (self.lists[0].len(), ChangeSample::default());
    }
}

/// The wrapping sums of [`RankSummary`], or differences of them.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RankTotals {
    pub rank_units: u64,
    digest: u64,
}

impl RankTotals {
    pub fn add(&mut self, other: Self) {
        self.rank_units = self.rank_units.wrapping_add(other.rank_units);
        self.digest = self.digest.wrapping_add(other.digest);
    }

    /// Adds `changes` to the totals and to `ranks`. Calls `visit(index, previous_units, account)` for each.
    #[inline(never)]
    pub fn apply_changes(
        &mut self,
        changes: &[Change],
        ranks: &mut NarrowArray<u32>,
        graph: &Graph,
        mut visit: impl FnMut(u32, u64, RankedAccount),
    ) {
        let mut totals = *self;
        let prefetch_account = |ranks: &NarrowArray<u32>, change: &Change| {
            ranks.prefetch(change.index);
            graph.prefetch_account_id(change.index);
        };
        // Ascending indexes share their pages, so these prefetches need no bursts.
        let mut later_changes = changes.iter();
        (later_changes.by_ref().take(2 * PREFETCH_DISTANCE))
            .for_each(|later| prefetch_account(ranks, later));
        for &change in changes {
            if let Some(later) = later_changes.next() {
                prefetch_account(ranks, later);
            }
            let previous_units = ranks.add(change);
            let ranked = RankedAccount {
                rank_units: previous_units.wrapping_add_signed(change.difference),
                account: graph.account_id(change.index),
            };
            totals.add(Self {
                rank_units: change.difference as u64,
                digest: mix(ranked.account).wrapping_mul(change.difference as u64),
            });
            visit(change.index, previous_units, ranked);
        }
        *self = totals;
    }
}

/// The sum of each account's masses, as of the newest epoch that has left the loop.
#[derive(Debug)]
pub(super) struct FinishedRanks {
    /// By local index. It includes the [`EarlyChanges`] of the next epoch.
    pub ranks: NarrowArray<u32>,
    pub totals: RankTotals,
    pub top_candidates: TopCandidates,
}

impl FinishedRanks {
    /// Applies `changes`, whose indexes must be distinct.
    pub fn apply_changes(&mut self, changes: &[Change], graph: &Graph) {
        let update_candidate = |index, previous_units, ranked| {
            self.top_candidates.update(index, previous_units, ranked)
        };
        (self.totals).apply_changes(changes, &mut self.ranks, graph, update_candidate);
    }

    pub fn get_ranked_account(&self, index: u32, graph: &Graph) -> RankedAccount {
        RankedAccount {
            rank_units: self.ranks.get(index),
            account: graph.account_id(index),
        }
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
            total_rank_units: self.totals.rank_units,
            digest: self.totals.digest,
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
    pub(super) sampler: SamplerState,
    early: EarlyChanges,
    /// What `early` has summed and not applied. Otherwise it is working memory.
    sums: ChangeSums,
    iteration_count: u32,
    snapshot: RankSnapshot,
}

impl RankResults {
    pub(super) fn new(top_k: usize, iteration_count: u32) -> Self {
        Self {
            finished: FinishedRanks {
                ranks: NarrowArray::default(),
                totals: RankTotals::default(),
                top_candidates: TopCandidates::new(top_k),
            },
            pending_epochs: BTreeMap::new(),
            history: RankHistory::default(),
            shadows: ShadowRanks::default(),
            sampler: SamplerState::default(),
            early: EarlyChanges::default(),
            sums: ChangeSums::default(),
            iteration_count,
            snapshot: RankSnapshot::default(),
        }
    }

    /// Returns the rank at `index` in the newest epoch that has left the loop.
    #[inline]
    pub(super) fn get_finished_rank(&self, index: u32) -> u64 {
        (self.finished.ranks.get(index)).wrapping_sub(self.early.get_difference(index) as u64)
    }

    /// Like [`Self::get_finished_rank`], for consecutive indexes from `start_index`.
    pub(super) fn read_finished_ranks(&self, start_index: u32, ranks: &mut [u64]) {
        for (index, rank) in (start_index..).zip(ranks.iter_mut()) {
            *rank = self.finished.ranks.get(index);
        }
        let start = start_index as usize;
        for change in self.early.find_changes(start..start + ranks.len()) {
            let rank = &mut ranks[change.index as usize - start];
            *rank = rank.wrapping_sub(change.difference as u64);
        }
    }

    /// Returns the number of epochs whose changes [`Self::read_ranks`] undoes for `epoch`.
    pub fn count_epochs_after(&self, epoch: Epoch) -> usize {
        self.history.count_epochs_after(epoch)
    }

    /// Returns how many of the leading `items`, at least one, a request may pass to
    /// [`Self::look_up_ranks`]. `get_index` returns the local index of an item that has one.
    pub fn limit_lookups<T>(
        &self,
        epoch: Epoch,
        mut items: &[T],
        get_index: impl Fn(&T) -> Option<u32>,
    ) -> usize {
        while items.len() > 1
            && let Some((first, last)) = items.iter().filter_map(&get_index).minmax().into_option()
        {
            let segment_counts = (self.history.iterate_after(epoch))
                .map(|changes| changes.count_segments(first, last).min(items.len()));
            if segment_counts.sum::<usize>() <= MAX_DECODED_SEGMENT_COUNT {
                break;
            }
            items = &items[..items.len() * 3 / 4];
        }
        items.len()
    }

    /// Returns each of the local `indexes`, which must not descend, with its `rank_units` at the
    /// retired `epoch`.
    pub fn look_up_ranks(
        &self,
        epoch: Epoch,
        indexes: impl Iterator<Item = u32>,
    ) -> Vec<(u32, u64)> {
        let mut ranks = Vec::from_iter(indexes.map(|index| (index, self.get_finished_rank(index))));
        for later_changes in self.history.iterate_after(epoch) {
            later_changes.undo_changes(&mut ranks);
        }
        ranks
    }

    /// Fills `ranks` with the `rank_units` at the retired `epoch` of consecutive local indexes
    /// from `start_index`.
    pub fn read_ranks(&self, epoch: Epoch, start_index: u32, ranks: &mut [u64]) {
        self.read_finished_ranks(start_index, ranks);
        for changes in self.history.iterate_after(epoch) {
            changes.add_multiple(-1, start_index, ranks);
        }
    }

    /// Records that `epoch` will have reports. The calls must be in order of `epoch`.
    pub(super) fn record_plan(&mut self, epoch: Epoch, is_live_only: bool) {
        let pending = self.pending_epochs.entry(epoch).or_default();
        (pending.is_planned, pending.is_live_only) = (true, is_live_only);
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
        if pending.add_report(report) {
            // The consolidation needs the sums, so the early changes start again.
            let early = std::mem::take(&mut self.early);
            add_multiple(-1, &early.changes, &mut self.finished.ranks);
            self.sums.drain(&mut |_| {});
            pending.consolidate_lists(&mut self.sums);
        }
    }

    /// Does one step of the work that can precede or follow [`Self::finish_epoch`], and returns
    /// whether there was any.
    pub(super) fn do_idle_work(&mut self, graph: &Graph) -> bool {
        self.history.advance_packing()
            || self.pending_epochs.values().next().is_some_and(|pending| {
                self.early.reuse_memory(&mut self.history.spare_changes);
                let (sums, finished) = (&mut self.sums, &mut self.finished);
                (self.early).advance(pending, self.iteration_count, sums, finished, graph)
            })
            || self.read_ahead()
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
        let (early, finished) = (std::mem::take(&mut self.early), &mut self.finished);
        let unsummed_lists = &pending.lists[early.summed_list_count..];
        let early_changes = early.commit(finished, graph);
        let (mut encoder, mut late_changes) = (ChangeEncoder::default(), Vec::new());
        let mut apply_changes = |finished: &mut FinishedRanks, changes: &[Change]| {
            finished.apply_changes(changes, graph);
            match early_changes.is_empty() {
                true => encoder.extend_from_slice(changes),
                false => late_changes.extend_from_slice(changes),
            }
        };
        match (self.shadows).finish_epoch(epoch, plan, &finished.ranks, &mut self.sums) {
            Some(promoted) => visit_differences(finished, promoted, apply_changes),
            None => {
                self.sums.add_lists(unsummed_lists);
                self.sums
                    .drain(&mut |changes| apply_changes(finished, changes));
            }
        }
        (self.history).insert_sum(epoch, encoder, [early_changes, late_changes]);
        finished.summarize(graph)
    }

    pub(super) fn checkpoint(&mut self, writer: &mut StateWriter) {
        self.shadows.write(writer, FIRST_SHADOW_TABLE);
        let (epoch, table) = (writer.epoch(), writer.table(BLOCKS_TABLE));
        let ranks = &mut self.finished.ranks;
        self.snapshot.write(table, epoch, ranks.len(), |number| {
            let changes =
                (self.early).find_changes(number * BLOCK_LENGTH..(number + 1) * BLOCK_LENGTH);
            add_multiple(-1, changes, ranks);
            let block = ranks.copy_block(number);
            add_multiple(1, changes, ranks);
            block
        });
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
