//! The graph whose vertices are the clusters, cores included. A restore derives it from the trees.

use std::collections::{BTreeMap, BTreeSet};

use super::min_multiset::MinMultiset;
use crate::communities::aggregate::Aggregate;
use crate::communities::labels::{ClusterId, MAX_CORE_COUNT};
use crate::communities::reports::{ClusterFact, Reports};
use crate::communities::residual::Node;

#[derive(Default)]
struct Cluster {
    /// The smallest account of each node whose group is this cluster.
    members: MinMultiset,
    aggregate: Aggregate,
    /// The number of reasons for which each other cluster is in the same community. A core with
    /// members has one for itself.
    edge_counts: BTreeMap<ClusterId, i64>,
    /// The representative and the aggregate that the result store has.
    reported: Option<(ClusterId, Aggregate)>,
}

#[derive(Default)]
pub(super) struct ClusterGraph {
    clusters: BTreeMap<ClusterId, Cluster>,
    /// The clusters whose members changed since the last report.
    changed_clusters: BTreeSet<ClusterId>,
    /// The clusters that gained or lost a neighbor since then.
    reconnected_clusters: BTreeSet<ClusterId>,
}

impl ClusterGraph {
    /// Adds (`difference` 1) or removes (-1) `nodes`, with their edges to cores.
    pub fn count_members(
        &mut self,
        id: ClusterId,
        nodes: impl Iterator<Item = Node>,
        difference: i64,
    ) {
        let cluster = self.clusters.entry(id).or_default();
        let mut contact_counts = [0; MAX_CORE_COUNT as usize];
        for node in nodes {
            (cluster.aggregate).count_accounts(node.get_accounts(), difference);
            (cluster.members).count_account(node.smallest_account, difference);
            for core in node.contacts.iter() {
                contact_counts[usize::from(core)] += difference;
            }
        }
        self.changed_clusters.insert(id);
        for (core, count) in (0..).zip(contact_counts).filter(|it| it.1 != 0) {
            self.count_edges(id, ClusterId::for_core(core), count);
        }
    }

    /// Adds `difference` edges between two clusters.
    pub fn count_edges(&mut self, first: ClusterId, second: ClusterId, difference: i64) {
        for (id, neighbor) in [(first, second), (second, first)] {
            let edge_counts = &mut self.clusters.entry(id).or_default().edge_counts;
            let count = edge_counts.entry(neighbor).or_default();
            *count += difference;
            if [0, difference].contains(count) {
                self.reconnected_clusters.insert(id);
            }
            if *count == 0 {
                edge_counts.remove(&neighbor);
            }
        }
    }

    /// Appends the changes since the last call to `reports`.
    pub fn report_changes(&mut self, reports: &mut Reports) {
        while let Some(start) = self.reconnected_clusters.pop_first() {
            let community = self.list_connected_clusters(start);
            for &id in &community {
                self.reconnected_clusters.remove(&id);
                self.changed_clusters.remove(&id);
                self.report_cluster(id, community.first().copied(), reports);
            }
        }
        while let Some(id) = self.changed_clusters.pop_first() {
            self.report_cluster(id, None, reports);
        }
    }

    fn list_connected_clusters(&self, start: ClusterId) -> BTreeSet<ClusterId> {
        let (mut connected, mut worklist) = (BTreeSet::from([start]), vec![start]);
        while let Some(id) = worklist.pop() {
            let neighbors = self.clusters[&id].edge_counts.keys();
            worklist.extend(neighbors.filter(|&&neighbor| connected.insert(neighbor)));
        }
        connected
    }

    /// Replaces the facts about the cluster `id`. `representative` is `None` if it is unchanged.
    fn report_cluster(
        &mut self,
        id: ClusterId,
        representative: Option<ClusterId>,
        reports: &mut Reports,
    ) {
        let cluster = self.clusters.entry(id).or_default();
        cluster.aggregate.smallest_account = cluster.members.find_min();
        let previous = cluster.reported;
        let representative = representative.or(previous.map(|it| it.0)).unwrap_or(id);
        let exists = cluster.aggregate.size > 0 || !cluster.edge_counts.is_empty();
        cluster.reported = exists.then_some((representative, cluster.aggregate));
        for (facts, difference) in [(previous, -1), (cluster.reported, 1)] {
            if let Some((representative, accounts)) = facts {
                let facts = [
                    ClusterFact::Representative(representative),
                    ClusterFact::ResidualAccounts(accounts),
                ];
                for fact in facts {
                    reports.push_cluster_fact(id, fact, difference);
                }
            }
        }
        if !exists {
            self.clusters.remove(&id);
        }
    }
}
