//! The ranks of one worker's accounts: in flight, finished and historical.

use std::collections::BTreeMap;
use std::sync::Arc;

use gyre_dataflow::{DecodeError, Epoch, EpochMap, StateWriter};
use gyre_model::mix;
use serde::{Deserialize, Serialize};

use super::changes::{Change, ChangeList, consolidate_lists};
use super::history::{ChangePacker, PackedChanges};
use super::messages::MassReport;
use super::plan::RankPlan;
use super::provisional::ChangeSample;
use super::rank_snapshot::RankSnapshot;
use super::shadow_ranks::{ShadowRanks, visit_differences};
use super::top::{RankedAccount, TopCandidates};
use crate::graph::Graph;
use crate::state::{Lookahead, grow_to, prefetch};

const BLOCKS_TABLE: u8 = 0;
const HISTORY_TABLE: u8 = 1;
const FIRST_SHADOW_TABLE: u8 = 2;

/// An epoch sums its changes early if they exceed this and twice their previous sums.
const MIN_SUMMED_CHANGE_COUNT: usize = 1 << 21;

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
    /// By rank group, the last iteration that it has reported. A base worker has one peer per group.
    reported_iterations: Vec<Option<u32>>,
    /// The changes to the masses so far.
    pub changes: Vec<Arc<ChangeList>>,
    change_count: usize,
    /// What provisional queries have read of `changes`.
    pub sample: ChangeSample,
}

impl PendingEpoch {
    /// Returns the last iteration through which `changes` lacks none, since groups report independently.
    pub fn get_reported_iteration(&self) -> Option<u32> {
        let group_count = self.reported_iterations.len() as u32;
        let missing_iterations = ((0..).zip(&self.reported_iterations))
            .map(|(group_index, last)| last.map_or(group_index, |last| last + group_count));
        let last_iteration = (*self.reported_iterations.iter().max()?)?;
        Some(last_iteration.min(missing_iterations.min()?.checked_sub(1)?))
    }

    fn add_report(&mut self, report: &MassReport, group_count: u32) {
        self.reported_iterations.resize(group_count as usize, None);
        let last = &mut self.reported_iterations[(report.iteration % group_count) as usize];
        *last = Some(report.iteration).max(*last);
        let changes = report.changes.to_list();
        self.change_count += changes.len();
        self.changes.push(changes);
        if self.change_count > MIN_SUMMED_CHANGE_COUNT.max(2 * self.changes[0].len()) {
            let mut sums = ChangeList::default();
            self.consolidate(|changes| {
                changes
                    .iter()
                    .for_each(|it| sums.push(it.index, it.difference))
            });
            (self.change_count, self.sample) = (sums.len(), ChangeSample::default());
            self.changes = vec![Arc::new(sums)];
        }
    }

    pub fn consolidate(&self, visit: impl FnMut(&[Change])) {
        consolidate_lists(&Vec::from_iter(self.changes.iter().map(Arc::as_ref)), visit);
    }
}

/// The sum of each account's masses, as of the newest epoch that has left the loop.

#[derive(Debug)]
pub(super) struct FinishedRanks {
    /// By local index. The copy of the id saves a cache miss, and is valid if the rank is not 0.
    accounts: Vec<RankedAccount>,
    pub total_rank_units: u64,
    digest: u64,
    pub top_candidates: TopCandidates,
}

impl FinishedRanks {
    pub fn index_count(&self) -> usize {
        self.accounts.len()
    }

    pub fn get(&self, index: u32) -> u64 {
        self.accounts
            .get(index as usize)
            .map_or(0, |ranked| ranked.rank_units)
    }

    /// Applies `changes`, whose indexes must be distinct and ascending.
    pub fn apply_changes(&mut self, changes: &[Change], graph: &Graph) {
        grow_to(
            &mut self.accounts,
            changes.last().map_or(0, |last| last.index as usize + 1),
        );
        let mut lookahead = Lookahead::new(changes);
        for &Change { index, difference } in changes {
            lookahead.advance(|later| prefetch(&self.accounts, later.index as usize));
            let ranked = &mut self.accounts[index as usize];
            let previous_units = ranked.rank_units;
            if previous_units == 0 {
                ranked.account = graph.account_id(index);
            }
            ranked.rank_units = previous_units.wrapping_add_signed(difference);
            self.total_rank_units = self.total_rank_units.wrapping_add_signed(difference);
            self.digest = self
                .digest
                .wrapping_add(mix(ranked.account).wrapping_mul(difference as u64));
            self.top_candidates.update(index, previous_units, *ranked);
        }
    }

    fn summarize(&mut self) -> RankSummary {
        let all_accounts = (0..).zip(self.accounts.iter().copied());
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
    pub(super) history: EpochMap<PackedChanges>,
    pub(super) shadows: ShadowRanks,
    snapshot: RankSnapshot,
    /// The number of groups that run the loop.
    group_count: u32,
}

impl RankResults {
    pub(super) fn new(top_k: usize, group_count: u32) -> Self {
        Self {
            finished: FinishedRanks {
                accounts: Vec::new(),
                total_rank_units: 0,
                digest: 0,
                top_candidates: TopCandidates::new(top_k),
            },
            pending_epochs: BTreeMap::new(),
            history: EpochMap::default(),
            shadows: ShadowRanks::default(),
            snapshot: RankSnapshot::default(),
            group_count,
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
        let mut ranks = Vec::from_iter(indexes.map(|index| (index, self.finished.get(index))));
        for later_changes in self.history.iterate_after(epoch) {
            later_changes.undo_changes(&mut ranks);
        }
        ranks
    }

    /// Fills `ranks` with the `rank_units` at the retired `epoch` of consecutive local indexes
    /// from `start_index`.
    pub fn read_ranks(&self, epoch: Epoch, start_index: u32, ranks: &mut [u64]) {
        for (index, rank) in (start_index..).zip(ranks.iter_mut()) {
            *rank = self.finished.get(index);
        }
        for changes in self.history.iterate_after(epoch) {
            changes.add_multiple(-1, start_index, ranks);
        }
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
        pending.add_report(report, self.group_count);
    }

    /// Applies the changes of `epoch`, whose last iteration has finished.
    pub(super) fn finish_epoch(
        &mut self,
        epoch: Epoch,
        plan: &RankPlan,
        graph: &Graph,
    ) -> RankSummary {
        let pending = self.pending_epochs.remove(&epoch).unwrap_or_default();
        let mut packer = ChangePacker::default();
        let mut apply_changes = |finished: &mut FinishedRanks, changes: &[Change]| {
            finished.apply_changes(changes, graph);
            packer.extend(changes);
        };
        match self.shadows.finish_epoch(epoch, plan, &self.finished) {
            Some(promoted) => visit_differences(&mut self.finished, promoted, apply_changes),
            None => pending.consolidate(|changes| apply_changes(&mut self.finished, changes)),
        }
        if let Some(changes) = packer.finish() {
            self.history.insert(epoch, changes);
        }
        self.finished.summarize()
    }

    pub(super) fn checkpoint(&mut self, writer: &mut StateWriter) {
        let epoch = writer.epoch();
        (self.snapshot).write(writer.table(BLOCKS_TABLE), epoch, &self.finished.accounts);
        self.history.expire_history(epoch);
        self.history.checkpoint(writer.table(HISTORY_TABLE));
        self.shadows.write(writer, FIRST_SHADOW_TABLE);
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
        let changes: Vec<_> = ((0..).zip(self.snapshot.finish_restore(&self.history)))
            .filter(|&(_, rank)| rank != 0)
            .map(|(index, rank)| Change {
                index,
                difference: rank as i64,
            })
            .collect();
        self.finished.apply_changes(&changes, graph);
    }
}
