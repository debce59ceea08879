//! The communities that have a core. Every worker derives them from the sum of all workers' totals.

use std::collections::BTreeMap;

use gyre_dataflow::codec::decode;
use gyre_dataflow::{DecodeError, Epoch, EpochMap, StateWriter};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::CommunitySummary;
use super::clusters::{DigestTerms, RootGroup};
use crate::communities::aggregate::Aggregate;
use crate::communities::labels::{CoreSet, MAX_CORE_COUNT};

const NEWEST_TABLE: u8 = 0;
const HISTORY_TABLE: u8 = 1;

/// A set of accounts for each core.
pub(super) type CoreMembers = [Aggregate; MAX_CORE_COUNT as usize];

/// Returns the union of the `parts` of each core.
pub(super) fn sum_core_members(parts: &[(u8, Aggregate)]) -> CoreMembers {
    let mut members = CoreMembers::default();
    for &(core, part) in parts {
        members[usize::from(core)] = members[usize::from(core)].merge(part);
    }
    members
}

/// The totals of some workers at the end of an epoch.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct WorkerTotals {
    /// The communities without a core, apart from their digest.
    pub summary: CommunitySummary,
    pub digest_terms: DigestTerms,
    /// Sets of connected cores, each with the residual accounts that are attached to exactly those.
    pub contacts: BTreeMap<CoreSet, Aggregate>,
}

impl WorkerTotals {
    pub fn merge(&mut self, other: Self, top_k: usize) {
        self.summary.merge(other.summary, top_k);
        let terms = &mut self.digest_terms;
        terms.sum = terms.sum.wrapping_add(other.digest_terms.sum);
        for (core, mix_sum) in other.digest_terms.core_mix_sums.into_iter().enumerate() {
            terms.add_accounts(RootGroup::Core(core), mix_sum);
        }
        for (cores, accounts) in other.contacts {
            let sum = self.contacts.entry(cores).or_default();
            *sum = sum.merge(accounts);
        }
    }
}

#[derive(Default)]
pub(super) struct CoreCommunities {
    /// The whole community of each core, which is empty if the core is.
    newest: CoreMembers,
    /// The value of `newest` before each recent epoch that changed it.
    history: EpochMap<CoreMembers>,
    /// The newest [`WorkerTotals::contacts`] of all workers.
    contacts: BTreeMap<CoreSet, Aggregate>,
}

impl CoreCommunities {
    pub fn get_newest(&self) -> &CoreMembers {
        &self.newest
    }

    /// Returns the whole community of each core at the end of `epoch`.
    #[inline]
    pub fn get_communities(&self, epoch: Epoch) -> &CoreMembers {
        self.history
            .iterate_after(epoch)
            .next()
            .unwrap_or(&self.newest)
    }

    /// Returns the whole community of each core, given the newest contacts and these `members`.
    pub fn estimate_communities(&self, members: &CoreMembers) -> CoreMembers {
        std::array::from_fn(|core| {
            let mut connected_cores = CoreSet(1 << core);
            for cores in (0..MAX_CORE_COUNT).flat_map(|_| self.contacts.keys()) {
                if cores.intersects(connected_cores) {
                    connected_cores.0 |= cores.0;
                }
            }
            let attached_accounts = (self.contacts.iter()).filter_map(|(cores, &accounts)| {
                cores.intersects(connected_cores).then_some(accounts)
            });
            (connected_cores
                .iter()
                .map(|core| members[usize::from(core)]))
            .chain(attached_accounts)
            .fold(Aggregate::default(), Aggregate::merge)
        })
    }

    /// Applies the `totals` of all workers and the cores' `members`. Returns the summary of `epoch`.
    pub fn apply_epoch(
        &mut self,
        epoch: Epoch,
        mut totals: WorkerTotals,
        members: &CoreMembers,
        top_k: usize,
    ) -> CommunitySummary {
        self.contacts = totals.contacts;
        let communities = self.estimate_communities(members);
        self.history.expire_history(epoch);
        if communities != self.newest {
            (self.history).insert(epoch, std::mem::replace(&mut self.newest, communities));
        }

        for (community, mix_sum) in communities.iter().zip(totals.digest_terms.core_mix_sums) {
            if let Some(name) = community.smallest_account {
                totals
                    .digest_terms
                    .add_accounts(RootGroup::Named(name), mix_sum);
            }
        }
        let rows = communities.into_iter().filter_map(Aggregate::to_community);
        let top_communities = Vec::from_iter(rows.unique_by(|row| row.community));
        let mut summary = CommunitySummary {
            account_count: top_communities.iter().map(|row| row.size).sum(),
            community_count: top_communities.len() as u64,
            digest: totals.digest_terms.sum,
            top_communities,
        };
        summary.merge(totals.summary, top_k);
        summary
    }

    pub fn checkpoint(&mut self, writer: &mut StateWriter<'_>) {
        (writer.table(NEWEST_TABLE)).set_sole_record(&(self.newest, &self.contacts));
        self.history.expire_history(writer.epoch());
        self.history.checkpoint(writer.table(HISTORY_TABLE));
        self.history.declare_expiry(writer.table(HISTORY_TABLE));
    }

    pub fn restore(&mut self, table: u8, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        match table {
            HISTORY_TABLE => self.history.restore(key, value),
            _ => decode(value).map(|newest| (self.newest, self.contacts) = newest),
        }
    }
}
