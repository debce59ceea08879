//! The records that pass between levels. A change removes a value of the previous epoch, or adds one
//! of the current epoch.

use gyre_model::AccountId;
use gyre_model::api::CommunitySize;
use serde::{Deserialize, Serialize};

use crate::communities::labels::{ClusterId, CoreSet, Group, MAX_CORE_COUNT};
use crate::graph::Vertex;

/// Some connected accounts. At level 0, a node is one residual account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[repr(C, packed)]
pub(in crate::communities) struct Node {
    #[serde(with = "postcard::fixint::le")]
    pub smallest_account: AccountId,
    pub size: u32,
    /// The cores that have an edge to one of the accounts.
    pub contacts: CoreSet,
}

impl Node {
    /// Returns the size and the contacts as one positive column of a table.
    pub fn get_attributes(self) -> u64 {
        u64::from(self.size) << MAX_CORE_COUNT | u64::from(self.contacts.0)
    }

    pub fn from_attributes(smallest_account: AccountId, attributes: u64) -> Self {
        Self {
            smallest_account,
            size: (attributes >> MAX_CORE_COUNT) as u32,
            contacts: CoreSet(attributes as u8 % (1 << MAX_CORE_COUNT)),
        }
    }

    /// Returns the community that a node without neighbors is, or `None` if a core completes it.
    pub fn to_community(self) -> Option<CommunitySize> {
        self.contacts.is_empty().then_some(CommunitySize {
            community: self.smallest_account,
            size: self.size.into(),
        })
    }

    /// Returns the group of a node without neighbors.
    pub fn get_root_group(self) -> Group {
        match self.contacts.iter().next() {
            Some(core) => Group::Large(ClusterId::for_core(core)),
            None => Group::Small(self.smallest_account),
        }
    }
}

/// Removes or adds the `node` at `vertex` as a child of `parent`, which is on the next level.
///
/// The parent answers each one with a [`LabelChange`]. A node whose children changed therefore
/// sends both, even if they are equal.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ChildChange {
    pub parent: Vertex,
    pub vertex: Vertex,
    pub node: Node,
    pub is_added: bool,
    /// Whether the child is on a base worker and the parent on the gathering worker.
    pub is_gathered: bool,
}

/// Tells the node at `vertex` the old or the new parent of one of its neighbors.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct NeighborChange {
    pub vertex: Vertex,
    pub neighbor_parent: Vertex,
    pub is_added: bool,
    /// Whether `vertex` reports the same edge even if its own parent is unchanged.
    pub is_mutual: bool,
}

/// Changes the number of the previous level's edges between the children of two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct EdgeChange {
    pub vertex: Vertex,
    pub neighbor: Vertex,
    pub difference: i64,
}

/// Removes or adds a node without neighbors.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::communities) struct RootChange {
    pub node: Node,
    pub is_added: bool,
}

/// The old or the new group of the node at `vertex`. A large node gets the group of its root.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::communities) struct LabelChange {
    pub vertex: Vertex,
    // A `Group` would add 8 bytes of padding, and a load has one record per account.
    #[serde(with = "postcard::fixint::le")]
    group_id: u64,
    group_kind: u8,
    pub is_large: bool,
    pub is_added: bool,
}

impl LabelChange {
    pub fn new(vertex: Vertex, group: Group, is_large: bool, is_added: bool) -> Self {
        let [group_kind, group_id] = Group::encode_columns(Some(group));
        Self {
            vertex,
            group_id,
            group_kind: group_kind as u8,
            is_large,
            is_added,
        }
    }

    pub fn get_group(self) -> Group {
        Group::decode_columns([self.group_kind.into(), self.group_id])
            .expect("group_kind is that of a group")
    }
}

/// Removes or adds `cluster`, whose root has `root_group`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::communities) struct ClusterUpdate {
    pub cluster: ClusterId,
    pub root_group: Group,
    pub is_added: bool,
}

/// The records from which the next level's nodes and edges follow.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LevelUpdate {
    pub children: Vec<ChildChange>,
    pub neighbors: Vec<NeighborChange>,
}
