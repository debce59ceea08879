//! One worker's part of the result, readable as of recent epochs.

use gyre_dataflow::{Epoch, Partitioner};
use gyre_model::AccountId;
use gyre_model::api::CommunitySize;
use itertools::{Either, Itertools};

use super::clusters::{ClusterTable, RootGroup};
use super::core_communities::CoreCommunities;
use super::group_map::GroupMap;
use super::roots::RootTable;
use crate::communities::contraction::LabelChange;
use crate::communities::labels::MAX_CORE_COUNT;
use crate::communities::tables::PREFETCH_COUNT;
use crate::communities::{ClusterChange, ClusterId, Group, GroupChange};
use crate::graph::SharedGraph;
use crate::state::{Bitmap, Lookahead};

/// The group of an account with edges unless another is stored. On a social graph it holds nearly
/// all accounts.
pub(crate) const DEFAULT_GROUP: Group = Group::Large(ClusterId::for_core(0));

/// The groups of one worker's accounts, the names of all clusters and the sizes of communities.
pub(in crate::communities) struct ResultState {
    pub(super) graph: SharedGraph,
    partitioner: Partitioner,
    worker: usize,
    /// By local index, the group of each account with edges, unless that is [`DEFAULT_GROUP`].
    pub(super) groups: GroupMap,
    /// The accounts in [`DEFAULT_GROUP`] from `last_labeled_epoch` on.
    default_indexes: Bitmap,
    last_labeled_epoch: Epoch,
    pub(super) clusters: ClusterTable,
    pub(super) roots: RootTable,
    pub(super) cores: CoreCommunities,
    /// The newest epoch that all fields include.
    pub(super) newest_epoch: Option<Epoch>,
}

impl ResultState {
    pub(super) fn new(graph: SharedGraph, partitioner: Partitioner, worker: usize) -> Self {
        Self {
            graph,
            partitioner,
            worker,
            groups: GroupMap::new(13, partitioner),
            default_indexes: Bitmap::default(),
            last_labeled_epoch: 0,
            clusters: ClusterTable::new(partitioner),
            roots: RootTable::new(),
            cores: CoreCommunities::default(),
            newest_epoch: None,
        }
    }

    /// Applies the `labels` of `epoch`. An account with only removals has lost its last edge.
    pub(super) fn apply_labels(
        &mut self,
        epoch: Epoch,
        mut labels: Vec<LabelChange>,
    ) -> Vec<GroupChange> {
        labels.sort_unstable_by_key(|label| (label.vertex, !label.is_added));
        labels.dedup_by_key(|label| label.vertex);
        let (graph, mut changes) = (self.graph.borrow(), Vec::new());
        let get_index = |label: &LabelChange| graph.space().index(label.vertex);
        let mut lookahead = Lookahead::new(labels.iter().map(get_index));
        for (position, label) in labels.iter().enumerate() {
            if position % PREFETCH_COUNT == 0 && epoch > 0 {
                let keys = labels[position..].iter().map(get_index).map(u64::from);
                self.groups.prefetch_keys(keys, epoch);
            }
            lookahead.advance(|later| graph.prefetch_account_id(later));
            let index = get_index(label);
            let new = label.is_added.then(|| label.get_group());
            let was_default = self
                .default_indexes
                .replace(index, new == Some(DEFAULT_GROUP));
            let stored_group = new.filter(|&group| group != DEFAULT_GROUP);
            let old = (self.groups.set(index.into(), stored_group, epoch))
                .or(was_default.then_some(DEFAULT_GROUP));
            if old == new {
                continue;
            }
            let account = graph.account_id(index);
            old.inspect(|&group| self.clusters.count_member(account, group, -1));
            new.inspect(|&group| self.clusters.count_member(account, group, 1));
            let [old, new] = [old, new].map(|group| group.unwrap_or(Group::Small(account)));
            changes.extend((epoch > 0 && old != new).then_some(GroupChange { account, old, new }));
        }
        // A load has a label per account, and its commit sorts as many rows.
        drop(labels);
        self.groups.commit_epoch(epoch);
        self.last_labeled_epoch = epoch;
        changes
    }

    /// Derives the state that is not checkpointed.
    pub(super) fn finish_restore(&mut self, epoch: Epoch) {
        (self.newest_epoch, self.last_labeled_epoch) = (Some(epoch), epoch);
        let graph = self.graph.borrow();
        self.groups.rebuild_index();
        self.clusters.root_groups.rebuild_index();
        self.roots.build_indexes(&graph);
        let mut stored_groups = self.groups.iterate_newest().peekable();
        for index in (0..graph.index_count() as u32).filter(|&index| graph.has_edges(index, epoch))
        {
            let stored_group = stored_groups.next_if(|&(key, _)| key == u64::from(index));
            let group = stored_group.map_or(DEFAULT_GROUP, |(_, group)| group);
            self.default_indexes.replace(index, group == DEFAULT_GROUP);
            self.clusters
                .count_member(graph.account_id(index), group, 1);
        }
        self.clusters.apply_member_changes();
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
        let indexes = self.graph.borrow().find_indexes(accounts);
        let stored_indexes =
            (indexes.iter().flatten()).filter(|&&index| !self.default_indexes.contains(index));
        (self.groups).prefetch_keys(stored_indexes.map(|&index| index.into()), epoch);
        (accounts.iter().zip(indexes))
            .map(|(&account, index)| self.get_group_at_index(account, index, epoch))
            .collect()
    }

    #[inline]
    fn get_group_at_index(&self, account: AccountId, index: Option<u32>, epoch: Epoch) -> Group {
        let find_group = |index: u32| {
            if epoch < self.last_labeled_epoch {
                let has_edges = self.graph.borrow().has_edges(index, epoch);
                has_edges.then(|| {
                    self.groups
                        .get(index.into(), epoch)
                        .unwrap_or(DEFAULT_GROUP)
                })
            } else if self.default_indexes.contains(index) {
                Some(DEFAULT_GROUP)
            } else {
                self.groups.get(index.into(), epoch)
            }
        };
        index.and_then(find_group).unwrap_or(Group::Small(account))
    }

    /// Returns the name of the community of `group` at the end of `epoch`, if that group exists.
    #[inline]
    pub fn get_group_name(&self, group: Group, epoch: Epoch) -> Option<AccountId> {
        match self.clusters.find_root_group(group, epoch)? {
            RootGroup::Named(name) => Some(name),
            RootGroup::Core(core) => self.cores.get_communities(epoch)[core].smallest_account,
        }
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
        let group = self.get_group_at_index(account, index, epoch);
        (self.get_group_name(group, epoch))
            .unwrap_or_else(|| panic!("{group:?} of account {account} has no community"))
    }

    /// Iterates over the cores that satisfy `is_selected`, and the clusters that are attached to them.
    fn iterate_core_clusters(
        &self,
        epoch: Epoch,
        is_selected: impl Fn(Group) -> bool,
    ) -> impl Iterator<Item = ClusterId> {
        let cores = (0..MAX_CORE_COUNT).map(ClusterId::for_core);
        (cores.filter(move |&core| is_selected(Group::Large(core)))).flat_map(move |core| {
            std::iter::once(core).chain(self.clusters.iterate_clusters(Group::Large(core), epoch))
        })
    }

    /// Iterates over the clusters of `community` at the end of `epoch`, starting with
    /// [`DEFAULT_GROUP`] if that is one.
    pub fn iterate_clusters(
        &self,
        community: AccountId,
        epoch: Epoch,
    ) -> impl Iterator<Item = ClusterId> {
        let is_selected = move |core| self.get_group_name(core, epoch) == Some(community);
        (self.iterate_core_clusters(epoch, is_selected)).chain(
            self.clusters
                .iterate_clusters(Group::Small(community), epoch),
        )
    }

    /// Iterates over the groups that the members of `community` can have at `epoch`.
    pub fn iterate_community_groups(
        &self,
        community: AccountId,
        epoch: Epoch,
    ) -> impl Iterator<Item = Group> {
        (self.iterate_clusters(community, epoch).map(Group::Large)).chain([Group::Small(community)])
    }

    /// Returns the clusters that `epoch` created, renamed or removed, in ascending order.
    pub fn list_cluster_changes(&self, epoch: Epoch) -> Vec<ClusterChange> {
        let get_names = |group| {
            [epoch.checked_sub(1), Some(epoch)].map(|epoch| self.get_group_name(group, epoch?))
        };
        let describe_change = |cluster| {
            let [old, new] = get_names(Group::Large(cluster));
            (old != new).then_some(ClusterChange { cluster, old, new })
        };
        let root_groups = &self.clusters.root_groups;
        let changed_keys = match epoch {
            0 => Either::Left(root_groups.iterate_newest().map(|(key, _)| key)),
            _ => Either::Right(root_groups.iterate_changes(epoch, 0).map(|(key, _)| key)),
        };
        (self.iterate_core_clusters(epoch, |core| !get_names(core).iter().all_equal()))
            .chain(changed_keys.map(ClusterId))
            .sorted()
            .dedup()
            .filter_map(describe_change)
            .collect()
    }

    fn iterate_core_communities(&self, epoch: Epoch) -> impl Iterator<Item = CommunitySize> {
        (self.cores.get_communities(epoch).iter()).filter_map(|members| members.to_community())
    }

    /// Iterates over the community of each core at the end of `epoch`, if a local account names it.
    pub fn iterate_local_core_communities(
        &self,
        epoch: Epoch,
    ) -> impl Iterator<Item = CommunitySize> {
        (self.iterate_core_communities(epoch)).filter(|row| self.is_local(row.community))
    }

    /// Returns the size of `community` at the end of `epoch`, or `None` if only the worker of that
    /// account knows it.
    pub fn get_size(&self, community: AccountId, epoch: Epoch) -> Option<u64> {
        let core_row =
            (self.iterate_core_communities(epoch)).find(|row| row.community == community);
        let find_size = || {
            self.roots
                .find_size(community, epoch, &self.graph.borrow())
                .unwrap_or(1)
        };
        (core_row.map(|row| row.size)).or_else(|| self.is_local(community).then(find_size))
    }
}
