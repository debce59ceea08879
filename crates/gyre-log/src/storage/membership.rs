//! The members of a Raft group, and its quorums.

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The members of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(Hash))]
#[serde(from = "StoredMembership", into = "StoredMembership")]
pub struct Membership {
    /// The index of the entry that established this membership.
    pub index: u64,
    /// The members that count toward a quorum, ascending.
    pub voters: Vec<NodeId>,
    /// The members that only receive the log, ascending.
    pub learners: Vec<NodeId>,
    /// The voter that leaves and the voter that replaces it, in a joint configuration.
    ///
    /// A quorum then has a majority both without the first and without the second. Unlike a majority
    /// of all four voters, it needs neither of them, and they may fail together with their zone.
    pub replacement: Option<[NodeId; 2]>,
}

impl Membership {
    /// Returns the voters and then the learners.
    pub fn iterate_members(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().chain(&self.learners).copied()
    }

    /// Returns whether `node` is a voter or a learner.
    pub fn contains(&self, node: NodeId) -> bool {
        self.iterate_members().any(|member| member == node)
    }

    /// Returns the number of voters that form a quorum, whichever they are.
    pub fn quorum_size(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    /// Returns whether the voters that satisfy `is_included` form a quorum.
    pub fn is_quorum(&self, is_included: impl Fn(NodeId) -> bool) -> bool {
        let is_majority_without = |excluded: Option<NodeId>| {
            let voters = self.voters.iter().filter(|&&node| Some(node) != excluded);
            voters.clone().filter(|&&node| is_included(node)).count() > voters.count() / 2
        };
        match self.replacement {
            Some(nodes) => nodes.map(Some).into_iter().all(is_majority_without),
            None => is_majority_without(None),
        }
    }
}

/// The encoding of a [`Membership`].
#[derive(Serialize, Deserialize)]
struct StoredMembership {
    index: u64,
    voters: Vec<NodeId>,
    /// The learners, followed by the two voters of a replacement.
    other_roles: Vec<NodeId>,
}

impl From<Membership> for StoredMembership {
    fn from(membership: Membership) -> Self {
        let mut other_roles = membership.learners;
        other_roles.extend(membership.replacement.into_iter().flatten());
        Self {
            index: membership.index,
            voters: membership.voters,
            other_roles,
        }
    }
}

impl From<StoredMembership> for Membership {
    fn from(stored: StoredMembership) -> Self {
        let (replacement, learners): (Vec<_>, _) =
            (stored.other_roles.into_iter()).partition(|node| stored.voters.contains(node));
        Self {
            index: stored.index,
            voters: stored.voters,
            learners,
            replacement: replacement.try_into().ok(),
        }
    }
}
