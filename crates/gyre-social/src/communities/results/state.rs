//! One worker's part of the result, readable as of recent epochs.

use std::collections::BinaryHeap;
use std::ops::RangeInclusive;

use gyre_dataflow::{DecodeError, Epoch, Partitioner, StateWriter};
use gyre_model::AccountId;
use gyre_model::api::CommunitySize;
use serde::{Deserialize, Serialize};

use super::CommunitySummary;
use super::clusters::ClusterTable;
use super::summary::Totals;
use super::versioned_map::VersionedMap;
use crate::communities::aggregate::Aggregate;
use crate::communities::change::{Change, consolidate, iterate_replacements};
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

/// A request for the `limit` smallest ids above `after`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::communities) struct Page {
    pub after: Option<AccountId>,
    pub limit: usize,
}

impl Page {
    /// Returns this page of the `items` that `is_included` accepts, in an arbitrary order.
    /// `is_included` is called only for the items that could be on the page.
    fn select<T: Ord>(
        self,
        items: impl Iterator<Item = (AccountId, T)>,
        mut is_included: impl FnMut(AccountId, &T) -> bool,
    ) -> impl Iterator<Item = (AccountId, T)> {
        let mut page = BinaryHeap::new();
        for item in items.filter(|(id, _)| Some(*id) > self.after) {
            let has_room = page.len() < self.limit || page.peek().is_some_and(|last| item < *last);
            if has_room && is_included(item.0, &item.1) {
                page.push(item);
                if page.len() > self.limit {
                    page.pop();
                }
            }
        }
        page.into_iter()
    }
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
    communities: VersionedMap<AccountId, Aggregate>,
    /// The totals of the communities that are named by a local account.
    totals: Totals,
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
            totals: Totals::default(),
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
            let old = self.names.set(cluster, new);
            cluster_changes.extend((old != new).then_some(ClusterChange { cluster, old, new }));
        }
        self.names.commit(epoch);
        for (cluster, size) in table_changes.sizes {
            self.cluster_sizes.set(cluster, size);
        }
        self.cluster_sizes.commit(epoch);
        (self.update_groups(epoch, reports.groups), cluster_changes)
    }

    fn update_groups(&mut self, epoch: Epoch, mut changes: Vec<Change<Group>>) -> Vec<GroupChange> {
        consolidate(&mut changes);
        let mut group_changes = Vec::new();
        for (account, old, new) in iterate_replacements(&changes) {
            self.groups
                .set(account, new.filter(|&group| group != DEFAULT_GROUP));
            let [old, new] = [old, new].map(|group| group.unwrap_or(Group::Small(account)));
            if old != new && epoch > 0 {
                group_changes.push(GroupChange { account, old, new });
            }
        }
        self.groups.commit(epoch);
        group_changes
    }

    fn update_communities(&mut self, epoch: Epoch, mut changes: Vec<Change<Aggregate>>) {
        consolidate(&mut changes);
        for (name, old, new) in iterate_replacements(&changes) {
            self.communities.set(name, new);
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

    fn is_local(&self, account: AccountId) -> bool {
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
        self.groups.get(account, epoch).unwrap_or_else(|| {
            if index.is_some_and(|index| self.graph.borrow().has_edges(index, epoch)) {
                DEFAULT_GROUP
            } else {
                Group::Small(account)
            }
        })
    }

    pub fn get_cluster_community(&self, cluster: ClusterId, epoch: Epoch) -> Option<AccountId> {
        self.names.get(cluster, epoch)
    }

    /// Returns the name of the community of the local `account` at the end of `epoch`.
    pub fn get_community(&self, account: AccountId, epoch: Epoch) -> AccountId {
        match self.get_group(account, epoch) {
            Group::Small(name) => name,
            Group::Large(cluster) => (self.get_cluster_community(cluster, epoch))
                .unwrap_or_else(|| panic!("{cluster:?} of account {account} has no community")),
        }
    }

    /// Returns the clusters of `community` at the end of `epoch`, in ascending order.
    pub fn list_clusters(&self, community: AccountId, epoch: Epoch) -> Vec<ClusterId> {
        let mut clusters: Vec<ClusterId> = (self.names.iter(epoch))
            .filter_map(|(cluster, name)| (name == community).then_some(cluster))
            .collect();
        clusters.sort_unstable();
        clusters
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

    /// Returns a `page` of the local members with edges of `community` at the end of `epoch`.
    pub fn list_members(&self, community: AccountId, epoch: Epoch, page: Page) -> Vec<AccountId> {
        let clusters = self.list_clusters(community, epoch);
        let is_in_community = |group: Group| match group {
            Group::Small(name) => name == community,
            Group::Large(cluster) => clusters.binary_search(&cluster).is_ok(),
        };
        if !is_in_community(DEFAULT_GROUP) {
            let members = page.select(self.groups.iter(epoch), |_, &group| is_in_community(group));
            return members.map(|(account, _)| account).collect();
        }
        let graph = self.graph.borrow();
        let accounts =
            (0..graph.index_count() as u32).map(|index| (graph.account_id(index), index));
        let is_member = |account, &index: &u32| {
            graph.has_edges(index, epoch)
                && self.groups.get(account, epoch).is_none_or(is_in_community)
        };
        page.select(accounts, is_member)
            .map(|(account, _)| account)
            .collect()
    }

    /// Returns a `page` of the communities that are named by a local account and whose size at the
    /// end of `epoch` is in `sizes`.
    pub fn list_communities(
        &self,
        sizes: &RangeInclusive<u64>,
        epoch: Epoch,
        page: Page,
    ) -> Vec<CommunitySize> {
        let communities = self
            .communities
            .iter(epoch)
            .map(|(name, members)| (name, members.size));
        page.select(communities, |name, size| {
            sizes.contains(size) && self.is_local(name)
        })
        .map(|(community, size)| CommunitySize { community, size })
        .collect()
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
        for (name, members) in self.communities.iter(epoch) {
            if self.is_local(name) {
                self.totals.add_community(name, members);
            }
        }
    }
}
