//! The changes that the forest and the contraction report to the result store.

use gyre_dataflow::{Context, Stream};
use serde::{Deserialize, Serialize};

use super::aggregate::Aggregate;
use super::change::{Change, consolidate};
use super::labels::{ClusterId, Group};
use super::residual::Node;
use crate::graph::Vertex;

/// One attribute of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum ClusterFact {
    /// The smallest cluster of the same community. Every cluster has exactly one.
    Representative(ClusterId),
    /// The members of the core, if the cluster is one.
    CoreAccounts(Aggregate),
    /// The residual accounts whose group is the cluster.
    ResidualAccounts(Aggregate),
}

/// Changes to the result.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Reports {
    /// The group of each account with edges, by account id. An addition replaces the account's
    /// previous group even without its removal.
    pub groups: Vec<Change<Group>>,
    /// The level and the group of each contracted node, by vertex.
    pub node_groups: Vec<Change<(u8, Group)>>,
    /// The members of each community without clusters, by name.
    pub small_communities: Vec<Change<Aggregate>>,
    /// The attributes of each cluster. The key is unused.
    pub cluster_facts: Vec<Change<(ClusterId, ClusterFact)>>,
}

/// Returns the key by which the group of the `node` at `vertex` is reported.
pub(super) fn get_group_key(vertex: Vertex, node: Node) -> u64 {
    match node.level {
        0 => node.smallest_account,
        _ => vertex.0.into(),
    }
}

impl Reports {
    pub fn push_group(&mut self, vertex: Vertex, node: Node, group: Group, difference: i64) {
        let key = get_group_key(vertex, node);
        match node.level {
            0 => self.groups.push(Change::new(key, group, difference)),
            level => (self.node_groups).push(Change::new(key, (level, group), difference)),
        }
    }

    pub fn push_cluster_fact(&mut self, cluster: ClusterId, fact: ClusterFact, difference: i64) {
        self.cluster_facts
            .push(Change::new(0, (cluster, fact), difference));
    }

    /// Removes the changes that cancel, except from `groups`, which rarely has any.
    pub fn consolidate(&mut self) {
        consolidate(&mut self.node_groups);
        consolidate(&mut self.small_communities);
        consolidate(&mut self.cluster_facts);
    }
}

/// The fields of [`Reports`] as streams.
pub(super) struct ReportStreams {
    pub groups: Stream<Change<Group>>,
    pub node_groups: Stream<Change<(u8, Group)>>,
    pub small_communities: Stream<Change<Aggregate>>,
    pub cluster_facts: Stream<Change<(ClusterId, ClusterFact)>>,
}

pub(super) fn split_reports(reports: &Stream<Reports>) -> ReportStreams {
    let mut builder = reports.scope().new_operator("split community reports");
    let input = builder.new_input(reports);
    let (groups, group_stream) = builder.new_output();
    let (node_groups, node_group_stream) = builder.new_output();
    let (small_communities, small_community_stream) = builder.new_output();
    let (cluster_facts, cluster_fact_stream) = builder.new_output();
    builder.build_stateless(move |context: &mut Context| {
        for reports in input.take(context) {
            groups.send_all(reports.groups);
            node_groups.send_all(reports.node_groups);
            small_communities.send_all(reports.small_communities);
            cluster_facts.send_all(reports.cluster_facts);
        }
    });
    ReportStreams {
        groups: group_stream,
        node_groups: node_group_stream,
        small_communities: small_community_stream,
        cluster_facts: cluster_fact_stream,
    }
}
