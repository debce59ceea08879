//! The labels of accounts, and their changes.

use gyre_model::AccountId;
use serde::{Deserialize, Serialize};

use crate::graph::Vertex;

pub(super) const MAX_CORE_COUNT: u8 = 4;

/// The identity of a cluster: a core, or the small children of a large node of the contraction.
///
/// It does not depend on the name of the cluster's community.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub(super) u64);

impl ClusterId {
    pub(super) const fn for_core(core: u8) -> Self {
        Self(core as u64)
    }

    /// `level` must be positive.
    pub(super) fn for_node(level: u8, vertex: Vertex) -> Self {
        Self(u64::from(level) << u32::BITS | u64::from(vertex.0))
    }

    pub(super) fn to_core(self) -> Option<u8> {
        (self.0 < MAX_CORE_COUNT.into()).then_some(self.0 as u8)
    }
}

/// A set of cores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct CoreSet(pub u8);

impl CoreSet {
    pub fn set(&mut self, core: u8, is_present: bool) {
        self.0 = self.0 & !(1 << core) | u8::from(is_present) << core;
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    pub fn iter(self) -> impl Iterator<Item = u8> {
        (0..MAX_CORE_COUNT).filter(move |core| self.0 >> core & 1 == 1)
    }
}

impl FromIterator<u8> for CoreSet {
    fn from_iter<I: IntoIterator<Item = u8>>(cores: I) -> Self {
        Self(cores.into_iter().fold(0, |bits, core| bits | 1 << core))
    }
}

/// The label of an account, which determines its community.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Group {
    /// A whole small community, by name. An account without edges is in the group of its own id.
    Small(#[serde(with = "postcard::fixint::le")] AccountId),
    /// A part of a large community.
    Large(ClusterId),
}

impl Group {
    /// Returns the kind and the id of `group`, as two columns of a table.
    #[inline]
    pub(super) fn encode_columns(group: Option<Self>) -> [u64; 2] {
        match group {
            None => [0, 0],
            Some(Self::Small(name)) => [1, name],
            Some(Self::Large(cluster)) => [2, cluster.0],
        }
    }

    #[inline]
    pub(super) fn decode_columns([kind, id]: [u64; 2]) -> Option<Self> {
        match kind {
            0 => None,
            1 => Some(Self::Small(id)),
            _ => Some(Self::Large(ClusterId(id))),
        }
    }
}

/// A change of an account's group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupChange {
    /// The account.
    pub account: AccountId,
    /// Its group at the end of the previous epoch.
    pub old: Group,
    /// Its group at the end of this epoch.
    pub new: Group,
}

/// A change of the name of a cluster's community. `None` means that the cluster does not exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterChange {
    /// The cluster.
    pub cluster: ClusterId,
    /// The name at the end of the previous epoch.
    pub old: Option<AccountId>,
    /// The name at the end of this epoch.
    pub new: Option<AccountId>,
}
