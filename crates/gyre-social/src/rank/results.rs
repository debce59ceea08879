//! The ranks of one worker's accounts: in flight, finished and historical.

use std::collections::BTreeMap;

use gyre_dataflow::Epoch;
use gyre_model::mix;
use serde::{Deserialize, Serialize};

use super::accumulator::{Accumulator, RankChange};
use super::history::PackedChanges;
use super::top::{RankedAccount, TopCandidates};
use crate::graph::Graph;
use crate::state::{EpochLog, PREFETCH_DISTANCE, grow_to, prefetch};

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
    /// The last finished iteration.
    pub iteration: u32,
    /// The changes to the masses through `iteration`. An account may repeat.
    pub changes: Vec<RankChange>,
}

/// The sum of each account's masses, as of the newest epoch that has left the loop.
///
/// Only `history` is checkpointed: a restore recomputes the rest from the masses.
#[derive(Debug)]
pub struct RankResults {
    pub(super) top_k: usize,
    pub(super) rank_units: Vec<u64>,
    pub(super) total_rank_units: u64,
    digest: u64,
    pub(super) top_candidates: TopCandidates,
    pub(super) pending_epochs: BTreeMap<Epoch, PendingEpoch>,
    pub(super) history: EpochLog<PackedChanges>,
    pub(super) accumulator: Accumulator,
}

impl RankResults {
    pub(super) fn new(top_k: usize) -> Self {
        Self {
            top_k,
            rank_units: Vec::new(),
            total_rank_units: 0,
            digest: 0,
            top_candidates: TopCandidates::new(top_k),
            pending_epochs: BTreeMap::new(),
            history: EpochLog::default(),
            accumulator: Accumulator::default(),
        }
    }

    /// Fills `ranks` with the `rank_units` at the retired `epoch` of consecutive local indexes
    /// from `start_index`.
    pub fn read_ranks(&self, epoch: Epoch, start_index: u32, ranks: &mut [u64]) {
        for (index, rank) in (start_index..).zip(ranks.iter_mut()) {
            *rank = self.get_newest_rank(index);
        }
        for changes in self.history.iterate_after(epoch) {
            changes.undo(start_index, ranks);
        }
    }

    pub(super) fn get_newest_rank(&self, index: u32) -> u64 {
        self.rank_units.get(index as usize).copied().unwrap_or(0)
    }

    /// Returns the list to which `iteration` of `epoch` appends its changes, as it finishes.
    pub(super) fn finish_iteration(
        &mut self,
        epoch: Epoch,
        iteration: u32,
    ) -> &mut Vec<RankChange> {
        let pending = self.pending_epochs.entry(epoch).or_default();
        pending.iteration = iteration;
        // A load changes every account in every iteration.
        if pending.changes.len() > 2 * self.accumulator.index_count() {
            self.accumulator.consolidate(&mut pending.changes);
        }
        &mut pending.changes
    }

    /// Applies the changes of `epoch`, whose last iteration has finished.
    pub(super) fn finish_epoch(&mut self, epoch: Epoch, graph: &Graph) -> RankSummary {
        let mut changes = self
            .pending_epochs
            .remove(&epoch)
            .unwrap_or_default()
            .changes;
        self.accumulator.consolidate(&mut changes);
        self.apply_changes(&changes, graph);
        if !changes.is_empty() {
            self.history.push(epoch, PackedChanges::new(&changes));
        }
        let all_accounts = (0..).zip(&self.rank_units).map(|(index, &rank_units)| {
            (
                index,
                RankedAccount {
                    rank_units,
                    account: graph.account_id(index),
                },
            )
        });
        RankSummary {
            total_rank_units: self.total_rank_units,
            digest: self.digest,
            top_k: self.top_k,
            top_ranks: self.top_candidates.list_top(all_accounts),
        }
    }

    /// Applies `changes`, whose indexes must be distinct and ascending.
    pub(super) fn apply_changes(&mut self, changes: &[RankChange], graph: &Graph) {
        grow_to(
            &mut self.rank_units,
            changes.last().map_or(0, |last| last.index as usize + 1),
        );
        for (position, &RankChange { index, difference }) in changes.iter().enumerate() {
            if let Some(later) = changes.get(position + PREFETCH_DISTANCE) {
                prefetch(&self.rank_units, later.index as usize);
                graph.prefetch_account_id(later.index);
            }
            let account = graph.account_id(index);
            let previous_units = self.rank_units[index as usize];
            let rank_units = previous_units.wrapping_add(difference);
            self.rank_units[index as usize] = rank_units;
            self.total_rank_units = self.total_rank_units.wrapping_add(difference);
            self.digest = self
                .digest
                .wrapping_add(mix(account).wrapping_mul(difference));
            self.top_candidates.update(
                index,
                previous_units,
                RankedAccount {
                    rank_units,
                    account,
                },
            );
        }
    }
}
