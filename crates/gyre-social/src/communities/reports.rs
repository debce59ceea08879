//! The changes that the forest reports to the result store.

use serde::{Deserialize, Serialize};

use super::aggregate::Aggregate;
use super::change::{Change, consolidate};
use super::labels::{ClusterId, Group};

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
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Reports {
    /// The group of each account with edges, by account id.
    pub groups: Vec<Change<Group>>,
    /// The members of each community without clusters, by name.
    pub small_communities: Vec<Change<Aggregate>>,
    /// The attributes of each cluster. The key is unused.
    pub cluster_facts: Vec<Change<(ClusterId, ClusterFact)>>,
}

impl Reports {
    pub fn push_cluster_fact(&mut self, cluster: ClusterId, fact: ClusterFact, difference: i64) {
        self.cluster_facts
            .push(Change::new(0, (cluster, fact), difference));
    }

    /// Removes the changes that cancel.
    pub fn consolidate(&mut self) {
        consolidate(&mut self.groups);
        consolidate(&mut self.small_communities);
        consolidate(&mut self.cluster_facts);
    }
}
