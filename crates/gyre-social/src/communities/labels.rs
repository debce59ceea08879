//! The labels of accounts, and their changes.

use gyre_model::AccountId;
use serde::{Deserialize, Serialize};

pub(super) const MAX_CORE_COUNT: u8 = 4;

/// The identity of a cluster: a core, or a large tree of the forest.
///
/// It does not depend on the name of the cluster's community.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterId(u64);

impl ClusterId {
    pub(super) const MIN: Self = Self(0);
    pub(super) const MAX: Self = Self(u64::MAX);

    pub(super) const fn for_core(core: u8) -> Self {
        Self(core as u64)
    }

    pub(super) fn for_tree(number: u64) -> Self {
        Self(u64::from(MAX_CORE_COUNT) + number)
    }

    pub(super) fn is_core(self) -> bool {
        self.0 < MAX_CORE_COUNT.into()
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

    pub fn iter(self) -> impl Iterator<Item = u8> {
        (0..MAX_CORE_COUNT).filter(move |core| self.0 >> core & 1 == 1)
    }
}

/// The label of an account, which determines its community.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Group {
    /// A whole community of fewer than about two thousand accounts, by name. An account without
    /// edges is in the group of its own id.
    Small(#[serde(with = "postcard::fixint::le")] AccountId),
    /// A part of a large community.
    Large(ClusterId),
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
