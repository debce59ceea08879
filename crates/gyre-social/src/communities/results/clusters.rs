//! The table of all clusters, which every worker holds, and one worker's totals of their members.

use std::collections::BTreeMap;

use gyre_dataflow::{DecodeError, Epoch, Partitioner, StateWriter};
use gyre_model::{AccountId, mix, weight};
use hashbrown::HashMap;

use super::group_map::GroupMap;
use crate::communities::contraction::ClusterUpdate;
use crate::communities::labels::MAX_CORE_COUNT;
use crate::communities::tables::{RowMap, UndoLog};
use crate::communities::{ClusterId, Group};

/// The number of checkpoint tables.
pub(super) const TABLE_COUNT: u8 = 3;
const COUNT_HISTORY_TABLE: u8 = 2;

/// What determines the name of a group's community.
#[derive(Clone, Copy)]
pub(super) enum RootGroup {
    Named(AccountId),
    Core(usize),
}

/// One worker's terms of the communities digest.
#[derive(Clone, Copy, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub(super) struct DigestTerms {
    /// The terms of the accounts whose community has no core.
    pub sum: u64,
    /// The sums of `mix(account)` of the other accounts, by [`RootGroup::Core`].
    pub core_mix_sums: [u64; MAX_CORE_COUNT as usize],
}

impl DigestTerms {
    pub fn add_accounts(&mut self, root_group: RootGroup, mix_sum: u64) {
        let (sum, term) = match root_group {
            RootGroup::Named(name) => (&mut self.sum, mix_sum.wrapping_mul(weight(name))),
            RootGroup::Core(core) => (&mut self.core_mix_sums[core], mix_sum),
        };
        *sum = sum.wrapping_add(term);
    }
}

pub(super) struct ClusterTable {
    /// The group of the root of each cluster that is not a core.
    pub root_groups: GroupMap,
    /// A cluster, the number of its local members and their sum of `mix(account)`.
    local_members: RowMap<3, 1>,
    count_history: UndoLog<2>,
    /// The changes to those two columns since the last [`Self::commit_epoch`].
    member_changes: HashMap<ClusterId, (i64, u64)>,
    pub digest_terms: DigestTerms,
}

impl ClusterTable {
    pub fn new(partitioner: Partitioner) -> Self {
        Self {
            root_groups: GroupMap::new(u32::BITS, partitioner),
            local_members: RowMap::default(),
            count_history: UndoLog::default(),
            member_changes: HashMap::new(),
            digest_terms: DigestTerms::default(),
        }
    }

    /// Returns `None` if `group` is a cluster of the contraction that does not exist after `epoch`.
    #[inline]
    pub fn find_root_group(&self, group: Group, epoch: Epoch) -> Option<RootGroup> {
        match group {
            Group::Small(name) => Some(RootGroup::Named(name)),
            Group::Large(cluster) => match cluster.to_core() {
                Some(core) => Some(RootGroup::Core(core.into())),
                None => self.find_root_group(self.root_groups.get(cluster.0, epoch)?, epoch),
            },
        }
    }

    /// Iterates over the clusters whose root has `root_group` at the end of `epoch`.
    pub fn iterate_clusters(
        &self,
        root_group: Group,
        epoch: Epoch,
    ) -> impl Iterator<Item = ClusterId> {
        (self.root_groups.iterate_candidates(root_group))
            .filter(move |&key| self.root_groups.get(key, epoch) == Some(root_group))
            .map(ClusterId)
    }

    /// Returns the number of local accounts in `cluster` at the end of `epoch`.
    pub fn count_local_members(&self, cluster: ClusterId, epoch: Epoch) -> u64 {
        match self.count_history.find_row(cluster.0, epoch) {
            Some([_, count]) => count,
            None => self.local_members.get([cluster.0]).map_or(0, |row| row[1]),
        }
    }

    fn add_digest_terms(&mut self, group: Group, mix_sum: u64) {
        if let Some(root_group) = self.find_root_group(group, Epoch::MAX) {
            self.digest_terms.add_accounts(root_group, mix_sum);
        }
    }

    /// Adds (`difference` 1) or removes (-1) a local `account` that has edges.
    #[inline]
    pub fn count_member(&mut self, account: AccountId, group: Group, difference: i64) {
        let mix_sum = mix(account).wrapping_mul(difference as u64);
        match group {
            Group::Small(name) => self
                .digest_terms
                .add_accounts(RootGroup::Named(name), mix_sum),
            Group::Large(cluster) => {
                let change = self.member_changes.entry(cluster).or_default();
                *change = (change.0 + difference, change.1.wrapping_add(mix_sum));
            }
        }
    }

    /// Applies the calls of [`Self::count_member`]. Returns the previous counts, in order of cluster.
    pub fn apply_member_changes(&mut self) -> Vec<[u64; 2]> {
        let changes = BTreeMap::from_iter(std::mem::take(&mut self.member_changes));
        let mut previous_counts = Vec::with_capacity(changes.len());
        for (cluster, (count_difference, mix_difference)) in changes {
            self.add_digest_terms(Group::Large(cluster), mix_difference);
            self.local_members.update_row([cluster.0], |row| {
                let [_, count, mix_sum] = row.unwrap_or_default();
                previous_counts.push([cluster.0, count]);
                let count = count.strict_add_signed(count_difference);
                (count > 0).then_some([cluster.0, count, mix_sum.wrapping_add(mix_difference)])
            });
        }
        previous_counts
    }

    /// Applies the `updates` of `epoch`, and its calls of [`Self::count_member`].
    pub fn commit_epoch(&mut self, epoch: Epoch, mut updates: Vec<ClusterUpdate>) {
        updates.sort_unstable_by_key(|update| (update.cluster, !update.is_added));
        updates.dedup_by_key(|update| update.cluster);
        for update in updates {
            let (key, new) = (
                update.cluster.0,
                update.is_added.then_some(update.root_group),
            );
            let old = self.root_groups.set(key, new, epoch);
            if let Some([_, _, mix_sum]) = self.local_members.get([key]) {
                old.inspect(|&group| self.add_digest_terms(group, mix_sum.wrapping_neg()));
                new.inspect(|&group| self.add_digest_terms(group, mix_sum));
            }
        }
        self.root_groups.commit_epoch(epoch);
        let previous_counts = self.apply_member_changes();
        self.count_history
            .record_epoch(epoch, &previous_counts, drop);
    }

    /// Writes the first [`TABLE_COUNT`] tables.
    pub fn checkpoint(&mut self, writer: &mut StateWriter<'_>) {
        self.root_groups.checkpoint(0, writer);
        self.count_history
            .checkpoint(writer.table(COUNT_HISTORY_TABLE));
    }

    pub fn restore(&mut self, table: u8, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        match table {
            COUNT_HISTORY_TABLE => self.count_history.restore(key, value),
            _ => self.root_groups.restore(table, key, value),
        }
    }
}
