//! One worker's part of the result, readable as of recent epochs.

use std::ops::RangeInclusive;

use gyre_dataflow::{DecodeError, Epoch, Partitioner, StateWriter};
use gyre_model::AccountId;
use gyre_model::api::CommunitySize;
use itertools::Itertools;

use super::CommunitySummary;
use super::clusters::ClusterTable;
use super::summary::CommunityTotals;
use super::versioned_map::{Bucketed, VersionedMap};
use crate::accounts::Chunk;
use crate::communities::aggregate::Aggregate;
use crate::communities::change::{Change, consolidate, iterate_replacements};
use crate::communities::pages::Page;
use crate::communities::reports::Reports;
use crate::communities::{ClusterChange, ClusterId, Group, GroupChange, reject_table};
use crate::graph::{Direction, SharedGraph};

/// The group of an account with edges unless another is stored. On a social graph it holds nearly
/// all accounts.
pub(crate) const DEFAULT_GROUP: Group = Group::Large(ClusterId::for_core(0));

// Each versioned map takes two tables.
const GROUP_TABLES: u8 = 0;
const NAME_TABLES: u8 = 2;
const COMMUNITY_TABLES: u8 = 4;
const SIZE_TABLES: u8 = 6;
const CLUSTER_TABLE: u8 = 8;

impl Bucketed for Group {
    type Bucket = Self;

    fn get_bucket(self) -> Self {
        self
    }
}

impl Bucketed for AccountId {
    type Bucket = Self;

    fn get_bucket(self) -> Self {
        self
    }
}

impl Bucketed for Aggregate {
    type Bucket = u32;

    fn get_bucket(self) -> u32 {
        get_size_bucket(self.size)
    }
}

/// Sizes within a factor of two share a bucket, so that any range of sizes has few buckets.
fn get_size_bucket(size: u64) -> u32 {
    size.max(1).ilog2()
}

/// The groups of one worker's accounts, the names of all clusters and the sizes of communities.
pub(in crate::communities) struct ResultState {
    pub(super) graph: SharedGraph,
    partitioner: Partitioner,
    worker: usize,
    /// The group of each local account with edges, unless it is [`DEFAULT_GROUP`].
    pub(super) groups: VersionedMap<AccountId, Group>,
    pub(super) clusters: ClusterTable,
    /// The community of each cluster.
    pub(super) names: VersionedMap<ClusterId, AccountId>,
    /// The number of accounts in each cluster.
    pub(super) cluster_sizes: VersionedMap<ClusterId, u64>,
    /// The communities that have a cluster or are named by a local account.
    pub(super) communities: VersionedMap<AccountId, Aggregate>,
    /// The totals of the communities that are named by a local account.
    totals: CommunityTotals,
    /// The newest epoch that has been applied.
    pub(super) newest_epoch: Option<Epoch>,
}

impl ResultState {
    pub(super) fn new(graph: SharedGraph, partitioner: Partitioner, worker: usize) -> Self {
        Self {
            graph,
            partitioner,
            worker,
            groups: VersionedMap::default(),
            clusters: ClusterTable::default(),
            names: VersionedMap::default(),
            cluster_sizes: VersionedMap::default(),
            communities: VersionedMap::default(),
            totals: CommunityTotals::default(),
            newest_epoch: None,
        }
    }

    /// Applies the `reports` and `cores` of `epoch`, and returns what changed.
    pub(super) fn apply_epoch(
        &mut self,
        epoch: Epoch,
        mut reports: Reports,
        cores: &[(ClusterId, Aggregate)],
    ) -> (Vec<GroupChange>, Vec<ClusterChange>) {
        self.newest_epoch = Some(epoch);
        consolidate(&mut reports.cluster_facts);
        let mut table_changes = self.clusters.apply_changes(&reports.cluster_facts, cores);
        table_changes
            .communities
            .append(&mut reports.small_communities);
        self.update_communities(epoch, table_changes.communities);

        let mut cluster_changes = Vec::new();
        for (cluster, new) in table_changes.names {
            let old = self.names.set(cluster, new, epoch);
            cluster_changes.extend((old != new).then_some(ClusterChange { cluster, old, new }));
        }
        self.names.commit(epoch);
        for (cluster, size) in table_changes.sizes {
            self.cluster_sizes.set(cluster, size, epoch);
        }
        self.cluster_sizes.commit(epoch);
        (self.update_groups(epoch, reports.groups), cluster_changes)
    }

    fn update_groups(&mut self, epoch: Epoch, mut changes: Vec<Change<Group>>) -> Vec<GroupChange> {
        consolidate(&mut changes);
        let mut group_changes = Vec::new();
        for (account, old, new) in iterate_replacements(&changes) {
            let stored = (self.groups).set(account, new.filter(|&it| it != DEFAULT_GROUP), epoch);
            if let Some(previous_epoch) = epoch.checked_sub(1) {
                let old = old.or(stored).unwrap_or_else(|| {
                    let index = self.graph.borrow().find_index(account);
                    self.get_unstored_group(account, index, previous_epoch)
                });
                let new = new.unwrap_or(Group::Small(account));
                group_changes.extend((old != new).then_some(GroupChange { account, old, new }));
            }
        }
        self.groups.commit(epoch);
        group_changes
    }

    fn update_communities(&mut self, epoch: Epoch, mut changes: Vec<Change<Aggregate>>) {
        consolidate(&mut changes);
        for (name, old, new) in iterate_replacements(&changes) {
            self.communities.set(name, new, epoch);
            if self.is_local(name) {
                old.inspect(|&members| self.totals.remove_community(name, members));
                new.inspect(|&members| self.totals.add_community(name, members));
            }
        }
        self.communities.commit(epoch);
    }

    pub(super) fn summarize(&self, top_k: usize) -> CommunitySummary {
        self.totals.summarize(top_k)
    }

    pub(super) fn is_local(&self, account: AccountId) -> bool {
        self.partitioner.worker_for(account) == self.worker
    }

    /// Returns the group of the local `account` at the end of `epoch`.
    pub fn get_group(&self, account: AccountId, epoch: Epoch) -> Group {
        let index = self.graph.borrow().find_index(account);
        self.get_group_at_index(account, index, epoch)
    }

    /// Returns the group of each of `accounts`, with overlapping cache misses.
    pub fn list_groups(&self, accounts: &[AccountId], epoch: Epoch) -> Vec<Group> {
        let graph = self.graph.borrow();
        let find_index = |&account| {
            let index = graph.find_index(account)?;
            graph.prefetch_degree(Direction::Out, index);
            Some(index)
        };
        let indexes: Vec<_> = accounts.iter().map(find_index).collect();
        (accounts.iter().zip(indexes))
            .map(|(&account, index)| self.get_group_at_index(account, index, epoch))
            .collect()
    }

    fn get_group_at_index(&self, account: AccountId, index: Option<u32>, epoch: Epoch) -> Group {
        (self.groups.get(account, epoch))
            .unwrap_or_else(|| self.get_unstored_group(account, index, epoch))
    }

    /// Returns the group of an `account` that `groups` does not have at `epoch`.
    fn get_unstored_group(&self, account: AccountId, index: Option<u32>, epoch: Epoch) -> Group {
        if index.is_some_and(|index| self.graph.borrow().has_edges(index, epoch)) {
            DEFAULT_GROUP
        } else {
            Group::Small(account)
        }
    }

    pub fn get_cluster_community(&self, cluster: ClusterId, epoch: Epoch) -> Option<AccountId> {
        self.names.get(cluster, epoch)
    }

    /// Returns the name of the community of the local `account` at the end of `epoch`.
    pub fn get_community(&self, account: AccountId, epoch: Epoch) -> AccountId {
        let index = self.graph.borrow().find_index(account);
        self.get_community_at_index(account, index, epoch)
    }

    /// Like [`Self::get_community`], given the local `index` of `account`, if it has one.
    pub fn get_community_at_index(
        &self,
        account: AccountId,
        index: Option<u32>,
        epoch: Epoch,
    ) -> AccountId {
        match self.get_group_at_index(account, index, epoch) {
            Group::Small(name) => name,
            Group::Large(cluster) => (self.get_cluster_community(cluster, epoch))
                .unwrap_or_else(|| panic!("{cluster:?} of account {account} has no community")),
        }
    }

    /// Returns the clusters of `community` at the end of `epoch`, in ascending order.
    pub fn list_clusters(&self, community: AccountId, epoch: Epoch) -> Vec<ClusterId> {
        (self
            .names
            .iterate_bucket(community, ClusterId::MIN, ClusterId::MAX))
        .filter(|&cluster| self.names.get(cluster, epoch) == Some(community))
        .collect()
    }

    /// Returns the size of `community` at the end of `epoch`, or `None` if only the worker of that
    /// account knows it.
    pub fn get_size(&self, community: AccountId, epoch: Epoch) -> Option<u64> {
        let size = self
            .communities
            .get(community, epoch)
            .map(|members| members.size);
        size.or(self.is_local(community).then_some(1))
    }

    /// Returns the groups that the members of `community` can have at `epoch`, in ascending order.
    pub fn list_community_groups(&self, community: AccountId, epoch: Epoch) -> Vec<Group> {
        let clusters = self.list_clusters(community, epoch).into_iter();
        std::iter::once(Group::Small(community))
            .chain(clusters.map(Group::Large))
            .collect()
    }

    /// Iterates in ascending order from `start` over the local accounts that had one of `groups`,
    /// other than [`DEFAULT_GROUP`], in any retained epoch.
    pub fn iterate_candidates(
        &self,
        groups: &[Group],
        start: AccountId,
    ) -> impl Iterator<Item = AccountId> {
        let iterate_group = |&group| self.groups.iterate_bucket(group, start, AccountId::MAX);
        groups.iter().map(iterate_group).kmerge().dedup()
    }

    /// Returns a `page` of the local members with edges of `community` at the end of `epoch`.
    pub fn list_members(
        &self,
        community: AccountId,
        epoch: Epoch,
        page: Page,
    ) -> Chunk<AccountId, AccountId> {
        let groups = self.list_community_groups(community, epoch);
        let select_member =
            |account, group| groups.binary_search(&group).is_ok().then_some(account);
        if groups.contains(&DEFAULT_GROUP) {
            let graph = self.graph.borrow();
            let (members, next_index) =
                page.select_items(graph.iterate_by_id(page.start), |index| {
                    let account = graph.account_id(index);
                    select_member(
                        account,
                        self.get_group_at_index(account, Some(index), epoch),
                    )
                });
            return (members, next_index.map(|index| graph.account_id(index)));
        }
        page.select_items(self.iterate_candidates(&groups, page.start), |account| {
            select_member(account, self.groups.get(account, epoch)?)
        })
    }

    /// Returns a `page` of the communities that are named by a local account and whose size at the
    /// end of `epoch` is in `sizes`.
    pub fn list_communities(
        &self,
        sizes: &RangeInclusive<u64>,
        epoch: Epoch,
        page: Page,
    ) -> Chunk<CommunitySize, AccountId> {
        let lists = (get_size_bucket(*sizes.start())..=get_size_bucket(*sizes.end()))
            .map(|bucket| (self.communities).iterate_bucket(bucket, page.start, AccountId::MAX));
        page.select_items(lists.kmerge().dedup(), |community| {
            let size = self.communities.get(community, epoch)?.size;
            (sizes.contains(&size) && self.is_local(community))
                .then_some(CommunitySize { community, size })
        })
    }

    pub(super) fn checkpoint(&mut self, writer: &mut StateWriter<'_>) {
        self.groups.checkpoint(GROUP_TABLES, writer);
        self.names.checkpoint(NAME_TABLES, writer);
        self.communities.checkpoint(COMMUNITY_TABLES, writer);
        self.cluster_sizes.checkpoint(SIZE_TABLES, writer);
        self.clusters.checkpoint(writer.table(CLUSTER_TABLE));
    }

    pub(super) fn restore(
        &mut self,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        match table {
            GROUP_TABLES..NAME_TABLES => self.groups.restore(table - GROUP_TABLES, key, value),
            NAME_TABLES..COMMUNITY_TABLES => self.names.restore(table - NAME_TABLES, key, value),
            COMMUNITY_TABLES..SIZE_TABLES => {
                self.communities
                    .restore(table - COMMUNITY_TABLES, key, value)
            }
            SIZE_TABLES..CLUSTER_TABLE => {
                self.cluster_sizes.restore(table - SIZE_TABLES, key, value)
            }
            CLUSTER_TABLE => self.clusters.restore(key, value),
            _ => reject_table(table),
        }
    }

    pub(super) fn finish_restore(&mut self, epoch: Epoch) {
        self.newest_epoch = Some(epoch);
        self.clusters.finish_restore();
        self.groups.finish_restore(epoch);
        self.names.finish_restore(epoch);
        self.cluster_sizes.finish_restore(epoch);
        self.communities.finish_restore(epoch);
        for (name, members) in self.communities.iterate_newest() {
            if self.is_local(name) {
                self.totals.add_community(name, members);
            }
        }
    }
}
