//! The attributes of a set of accounts that determine a community's size and name.

use gyre_model::AccountId;
use gyre_model::api::CommunitySize;
use serde::{Deserialize, Serialize};

/// The size and the smallest id of a set of accounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Aggregate {
    pub size: u64,
    pub smallest_account: Option<AccountId>,
}

impl Aggregate {
    /// Returns the aggregate of the union with the disjoint set `other`.
    pub fn merge(self, other: Self) -> Self {
        let accounts = self.smallest_account.into_iter();
        Self {
            size: self.size + other.size,
            smallest_account: accounts.chain(other.smallest_account).min(),
        }
    }

    /// Returns the name and size of the community with these members, or `None` if there are none.
    pub fn to_community(self) -> Option<CommunitySize> {
        self.smallest_account.map(|community| CommunitySize {
            community,
            size: self.size,
        })
    }
}
