//! The second half of a level: each vertex passes its edges and members to its successor.
//!
//! A vertex's members are accounts and clusters. A vertex with many accounts keeps them, as a new
//! cluster, and passes on only the cluster's id. A vertex without neighbors is a whole community
//! and reports its members.

use gyre_dataflow::{DecodeError, StateMap, StateWriter};
use gyre_model::AccountId;

use super::GraphUpdate;
use super::multimap::MultiMap;
use super::names::{Name, Names};
use super::selection::{Announcement, Choice};
use crate::communities::aggregate::Aggregate;
use crate::communities::change::{Change, consolidate, emit_differences, split_off_key};
use crate::communities::parameters::reaches_with_hysteresis;
use crate::communities::results::{ClusterFact, Reports};
use crate::communities::{ClusterId, Group, reject_table};

const NEIGHBOR_TABLE: u8 = 0;
const ACCOUNT_TABLE: u8 = 1;
const CLUSTER_TABLE: u8 = 2;
const OWN_CLUSTER_TABLE: u8 = 3;

/// The changes that reach one worker's vertices of a level.
pub(super) struct MergeInput {
    pub announcements: Vec<Change<Announcement>>,
    pub accounts: Vec<Change<AccountId>>,
    pub clusters: Vec<Change<ClusterId>>,
}

/// The changes that leave one worker's vertices of a level.
#[derive(Default)]
pub(super) struct MergeOutput {
    pub next_level: GraphUpdate,
    pub reports: Reports,
}

/// Where a vertex sends its clusters.
#[derive(Clone, Copy, PartialEq)]
enum Destination {
    /// The vertex has neighbors and becomes part of this vertex of the next level.
    Successor(Name),
    /// The vertex is a whole community, and this is the smallest of its clusters.
    Representative(ClusterId),
    /// The vertex is a whole community without clusters, or does not exist.
    SmallCommunity,
}

/// Where a vertex sends its accounts.
#[derive(Clone, Copy, PartialEq)]
enum AccountDestination {
    Successor(Name),
    Group(Group),
}

/// Everything that a vertex's output depends on, besides its neighbors and members.
#[derive(Clone, Copy, PartialEq)]
struct Disposition {
    destination: Destination,
    is_leaf: bool,
    accounts: Aggregate,
    /// The cluster that the vertex's accounts form, if they are many.
    own_cluster: Option<ClusterId>,
}

impl Disposition {
    /// Returns the vertex of the next level at which this vertex's edges start.
    fn get_edge_source(&self) -> Option<Name> {
        match self.destination {
            Destination::Successor(successor) if !self.is_leaf => Some(successor),
            _ => None,
        }
    }

    /// Returns `None` if the vertex has no accounts.
    fn get_account_destination(&self) -> Option<AccountDestination> {
        let smallest_account = self.accounts.smallest_account?;
        Some(match (self.own_cluster, self.destination) {
            (Some(cluster), _) | (None, Destination::Representative(cluster)) => {
                AccountDestination::Group(Group::Large(cluster))
            }
            (None, Destination::Successor(successor)) => AccountDestination::Successor(successor),
            (None, Destination::SmallCommunity) => {
                AccountDestination::Group(Group::Small(smallest_account))
            }
        })
    }

    fn send_account(&self, account: AccountId, difference: i64, output: &mut MergeOutput) {
        match self
            .get_account_destination()
            .expect("the vertex holds the account")
        {
            AccountDestination::Successor(successor) => {
                output
                    .next_level
                    .accounts
                    .push(Change::new(successor, account, difference));
            }
            AccountDestination::Group(group) => {
                output
                    .reports
                    .groups
                    .push(Change::new(account, group, difference));
            }
        }
    }

    fn send_cluster(&self, cluster: ClusterId, difference: i64, output: &mut MergeOutput) {
        match self.destination {
            Destination::Successor(successor) => {
                output
                    .next_level
                    .clusters
                    .push(Change::new(successor, cluster, difference));
            }
            Destination::Representative(representative) => {
                let fact = ClusterFact::Representative(representative);
                output.reports.push_cluster_fact(cluster, fact, difference);
            }
            Destination::SmallCommunity => unreachable!("the vertex holds cluster {cluster:?}"),
        }
    }

    /// Sends the records that describe the vertex's accounts as a whole.
    fn send_aggregate(&self, difference: i64, output: &mut MergeOutput) {
        let Some(name) = self.accounts.smallest_account else {
            return;
        };
        match (self.own_cluster, self.destination) {
            (Some(cluster), _) => {
                let fact = ClusterFact::OwnAccounts(self.accounts);
                output.reports.push_cluster_fact(cluster, fact, difference);
                self.send_cluster(cluster, difference, output);
            }
            (None, Destination::Representative(cluster)) => {
                let fact = ClusterFact::AdoptedAccounts(self.accounts);
                output.reports.push_cluster_fact(cluster, fact, difference);
            }
            (None, Destination::SmallCommunity) => {
                output
                    .reports
                    .small_communities
                    .push(Change::new(name, self.accounts, difference));
            }
            (None, Destination::Successor(_)) => {}
        }
    }
}

/// One worker's part of a level's vertices.
pub(super) struct Merging {
    level: u32,
    names: Names,
    min_cluster_size: u64,
    neighbors: MultiMap<Announcement>,
    accounts: MultiMap<AccountId>,
    clusters: MultiMap<ClusterId>,
    /// The vertices whose accounts form a cluster. Other vertices have few enough to scan.
    own_clusters: StateMap<Name, Aggregate>,
}

impl Merging {
    pub fn new(level: u32, names: Names, min_cluster_size: u64) -> Self {
        Self {
            level,
            names,
            min_cluster_size,
            neighbors: MultiMap::default(),
            accounts: MultiMap::default(),
            clusters: MultiMap::default(),
            own_clusters: StateMap::default(),
        }
    }

    /// Applies `input` and returns the resulting changes.
    pub fn apply_changes(&mut self, mut input: MergeInput) -> MergeOutput {
        consolidate(&mut input.announcements);
        consolidate(&mut input.accounts);
        consolidate(&mut input.clusters);
        let mut announcements = &input.announcements[..];
        let mut accounts = &input.accounts[..];
        let mut clusters = &input.clusters[..];
        let mut output = MergeOutput::default();
        loop {
            let next_vertices = [
                announcements.first().map(|change| change.key),
                accounts.first().map(|change| change.key),
                clusters.first().map(|change| change.key),
            ];
            let Some(vertex) = next_vertices.into_iter().flatten().min() else {
                return output;
            };
            self.update_vertex(
                vertex,
                split_off_key(&mut announcements, vertex),
                split_off_key(&mut accounts, vertex),
                split_off_key(&mut clusters, vertex),
                &mut output,
            );
        }
    }

    fn update_vertex(
        &mut self,
        vertex: Name,
        announcements: &[Change<Announcement>],
        accounts: &[Change<AccountId>],
        clusters: &[Change<ClusterId>],
        output: &mut MergeOutput,
    ) {
        let old = match self.own_clusters.get(&vertex) {
            Some(&aggregate) => self.derive_disposition(vertex, aggregate, true),
            None => self.derive_disposition(vertex, self.accounts.values(vertex).collect(), false),
        };
        self.neighbors.apply_changes(announcements);
        self.clusters.apply_changes(clusters);
        let (aggregate, is_cluster) = self.update_accounts(vertex, accounts, &old);
        let new = self.derive_disposition(vertex, aggregate, is_cluster);
        let select = |difference| if difference < 0 { &old } else { &new };

        emit_differences(
            announcements,
            old.get_edge_source() != new.get_edge_source(),
            || self.neighbors.values(vertex),
            |announcement, difference| {
                let source = select(difference).get_edge_source();
                if let (Some(source), Choice::Parent(parent)) = (source, announcement.choice) {
                    let target = self.names.name_successor(parent);
                    if source != target {
                        output
                            .next_level
                            .edges
                            .push(Change::new(source, target, difference));
                    }
                }
            },
        );
        emit_differences(
            accounts,
            old.get_account_destination() != new.get_account_destination(),
            || self.accounts.values(vertex),
            |account, difference| select(difference).send_account(account, difference, output),
        );
        emit_differences(
            clusters,
            old.destination != new.destination,
            || self.clusters.values(vertex),
            |cluster, difference| select(difference).send_cluster(cluster, difference, output),
        );
        if old != new {
            old.send_aggregate(-1, output);
            new.send_aggregate(1, output);
        }
    }

    /// Applies `changes` to the accounts of `vertex`. Returns their aggregate and whether they form
    /// a cluster.
    fn update_accounts(
        &mut self,
        vertex: Name,
        changes: &[Change<AccountId>],
        old: &Disposition,
    ) -> (Aggregate, bool) {
        let (mut aggregate, was_cluster) = (old.accounts, old.own_cluster.is_some());
        if changes.is_empty() {
            return (aggregate, was_cluster);
        }
        self.accounts.apply_changes(changes);
        for change in changes {
            aggregate.count_account(change.value, change.difference);
        }
        aggregate.smallest_account = self.accounts.values(vertex).next();
        let is_cluster =
            reaches_with_hysteresis(aggregate.size, self.min_cluster_size, was_cluster);
        if is_cluster {
            self.own_clusters.insert(vertex, aggregate);
        } else if was_cluster {
            self.own_clusters.remove(&vertex);
        }
        (aggregate, is_cluster)
    }

    fn derive_disposition(
        &self,
        vertex: Name,
        accounts: Aggregate,
        is_cluster: bool,
    ) -> Disposition {
        let own_cluster = is_cluster.then(|| ClusterId::for_vertex(self.level, vertex));
        let mut neighbors = self.neighbors.values(vertex);
        let choice = Choice::select(vertex, neighbors.clone().map(|it| it.neighbor));
        let parent = choice.map(|choice| match choice {
            Choice::Parent(parent) => parent,
            Choice::Leaf => match neighbors.next().expect("a leaf has a neighbor") {
                Announcement {
                    choice: Choice::Parent(parent),
                    ..
                } => parent,
                Announcement {
                    choice: Choice::Leaf,
                    neighbor,
                } => neighbor.max(vertex),
            },
        });
        let destination = match parent {
            Some(parent) => Destination::Successor(self.names.name_successor(parent)),
            // A member cluster comes from a lower level, so it is smaller than `own_cluster`.
            None => (self.clusters.values(vertex).next().or(own_cluster))
                .map_or(Destination::SmallCommunity, Destination::Representative),
        };
        Disposition {
            destination,
            is_leaf: choice == Some(Choice::Leaf),
            accounts,
            own_cluster,
        }
    }

    pub fn checkpoint(&mut self, writer: &mut StateWriter<'_>) {
        self.neighbors.checkpoint(writer.table(NEIGHBOR_TABLE));
        self.accounts.checkpoint(writer.table(ACCOUNT_TABLE));
        self.clusters.checkpoint(writer.table(CLUSTER_TABLE));
        self.own_clusters
            .checkpoint(writer.table(OWN_CLUSTER_TABLE));
    }

    pub fn restore(&mut self, table: u8, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        match table {
            NEIGHBOR_TABLE => self.neighbors.restore(key, value),
            ACCOUNT_TABLE => self.accounts.restore(key, value),
            CLUSTER_TABLE => self.clusters.restore(key, value),
            OWN_CLUSTER_TABLE => self.own_clusters.restore(key, value),
            _ => reject_table(table),
        }
    }
}
