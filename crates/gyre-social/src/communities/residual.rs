//! The graph of the *residual* accounts, which are those outside all cores.

use gyre_model::{AccountId, mix};
use serde::{Deserialize, Serialize};

use super::aggregate::Aggregate;
use super::change::Change;
use super::labels::CoreSet;
use crate::graph::Vertex;

/// One residual account at level 0, or some accounts of one community at a level of the contraction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Node {
    #[serde(with = "postcard::fixint::le")]
    pub smallest_account: AccountId,
    // These two exclude `smallest_account`, so that they take a byte each on the wire at level 0.
    other_count: u32,
    other_mix_sum: u64,
    pub level: u8,
    /// The cores that the node is connected to.
    pub contacts: CoreSet,
}

impl Node {
    pub fn for_account(account: AccountId, contacts: CoreSet) -> Self {
        Self {
            smallest_account: account,
            contacts,
            ..Self::default()
        }
    }

    /// Returns the node of `accounts`, or `None` if there are none.
    pub fn from_accounts(accounts: Aggregate, level: u8, contacts: CoreSet) -> Option<Self> {
        let smallest_account = accounts.smallest_account?;
        Some(Self {
            smallest_account,
            other_count: u32::try_from(accounts.size - 1)
                .expect("each account has a 32-bit vertex"),
            other_mix_sum: accounts.mix_sum.wrapping_sub(mix(smallest_account)),
            level,
            contacts,
        })
    }

    pub fn get_size(self) -> u64 {
        u64::from(self.other_count) + 1
    }

    pub fn get_accounts(self) -> Aggregate {
        Aggregate {
            size: self.get_size(),
            mix_sum: self.other_mix_sum.wrapping_add(mix(self.smallest_account)),
            smallest_account: Some(self.smallest_account),
        }
    }
}

/// Changes to the residual graph at one or more levels.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ResidualUpdate {
    /// Keyed by vertex.
    pub nodes: Vec<Change<Node>>,
    /// A node and a neighbor that it gained, once per edge. At level 0 the neighbor may be in a core.
    pub added_edges: Vec<(Vertex, Vertex)>,
    /// Likewise for lost neighbors. A node that disappears loses all of them.
    pub removed_edges: Vec<(Vertex, Vertex)>,
    /// Keyed by core: each other core that it has an edge to, and itself while it has members.
    pub core_contacts: Vec<Change<u8>>,
}

impl ResidualUpdate {
    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty()
            && self.added_edges.is_empty()
            && self.removed_edges.is_empty()
            && self.core_contacts.is_empty()
    }

    /// Returns the added edges if `difference` is positive, and otherwise the removed ones.
    pub fn select_edges(&mut self, difference: i64) -> &mut Vec<(Vertex, Vertex)> {
        if difference > 0 {
            &mut self.added_edges
        } else {
            &mut self.removed_edges
        }
    }

    pub fn append(&mut self, other: Self) {
        self.nodes.extend(other.nodes);
        self.added_edges.extend(other.added_edges);
        self.removed_edges.extend(other.removed_edges);
        self.core_contacts.extend(other.core_contacts);
    }
}
