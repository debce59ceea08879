//! The attributes of a set of accounts that determine a community's size, name and digest.

use gyre_model::api::CommunitySize;
use gyre_model::{AccountId, mix, weight};
use serde::{Deserialize, Serialize};

/// The size, smallest id and digest sum of a set of accounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Aggregate {
    pub size: u64,
    /// The wrapping sum of `mix(account)`.
    pub mix_sum: u64,
    pub smallest_account: Option<AccountId>,
}

impl Aggregate {
    /// Adds (`difference` 1) or removes (-1) `account`. The caller updates `smallest_account`.
    pub fn count_account(&mut self, account: AccountId, difference: i64) {
        self.count_accounts(Self::from_iter([account]), difference);
    }

    /// Like [`Self::count_account`], for a set of `accounts`.
    pub fn count_accounts(&mut self, accounts: Self, difference: i64) {
        self.size = (self.size).strict_add_signed(accounts.size as i64 * difference);
        self.mix_sum =
            (self.mix_sum).wrapping_add(accounts.mix_sum.wrapping_mul(difference as u64));
    }

    /// Returns the aggregate of the union with the disjoint set `other`.
    pub fn merge(self, other: Self) -> Self {
        Self {
            size: self.size + other.size,
            mix_sum: self.mix_sum.wrapping_add(other.mix_sum),
            smallest_account: self
                .smallest_account
                .into_iter()
                .chain(other.smallest_account)
                .min(),
        }
    }

    /// Returns the name and size of the community with these members, or `None` if there are none.
    pub fn to_community(self) -> Option<CommunitySize> {
        self.smallest_account.map(|community| CommunitySize {
            community,
            size: self.size,
        })
    }

    /// Returns the term that the community with these members adds to the communities digest.
    pub fn compute_digest(self) -> u64 {
        self.smallest_account
            .map_or(0, |name| self.mix_sum.wrapping_mul(weight(name)))
    }
}

impl FromIterator<AccountId> for Aggregate {
    fn from_iter<I: IntoIterator<Item = AccountId>>(accounts: I) -> Self {
        accounts.into_iter().fold(Self::default(), |sum, account| {
            sum.merge(Self {
                size: 1,
                mix_sum: mix(account),
                smallest_account: Some(account),
            })
        })
    }
}
