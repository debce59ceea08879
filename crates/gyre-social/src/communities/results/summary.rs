//! The communities' part of an epoch's summary.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use gyre_model::AccountId;
use gyre_model::api::CommunitySize;
use serde::{Deserialize, Serialize};

use crate::communities::aggregate::Aggregate;

/// The totals of the communities of accounts with edges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommunitySummary {
    /// The number of accounts with edges.
    pub account_count: u64,
    /// The number of their communities.
    pub community_count: u64,
    /// The communities digest.
    pub digest: u64,
    /// The `top_k` largest communities. Ties go to the smaller name.
    pub top_communities: Vec<CommunitySize>,
}

impl CommunitySummary {
    /// Adds the summary of `other` communities.
    pub(super) fn merge(&mut self, other: Self, top_k: usize) {
        self.account_count += other.account_count;
        self.community_count += other.community_count;
        self.digest = self.digest.wrapping_add(other.digest);
        self.top_communities.extend(other.top_communities);
        retain_largest(&mut self.top_communities, top_k);
    }
}

/// Sorts `communities` by decreasing size and then by name, and keeps the first `top_k`.
pub(super) fn retain_largest(communities: &mut Vec<CommunitySize>, top_k: usize) {
    communities.sort_unstable_by_key(|it| (Reverse(it.size), it.community));
    communities.truncate(top_k);
}

/// The running totals of the communities that one worker owns.
#[derive(Default)]
pub(super) struct CommunityTotals {
    account_count: u64,
    digest: u64,
    by_size: BTreeSet<(Reverse<u64>, AccountId)>,
}

impl CommunityTotals {
    pub fn add_community(&mut self, name: AccountId, members: Aggregate) {
        self.account_count += members.size;
        self.digest = self.digest.wrapping_add(members.compute_digest());
        self.by_size.insert((Reverse(members.size), name));
    }

    pub fn remove_community(&mut self, name: AccountId, members: Aggregate) {
        self.account_count -= members.size;
        self.digest = self.digest.wrapping_sub(members.compute_digest());
        self.by_size.remove(&(Reverse(members.size), name));
    }

    pub fn summarize(&self, top_k: usize) -> CommunitySummary {
        let top_communities = (self.by_size.iter().take(top_k))
            .map(|&(Reverse(size), community)| CommunitySize { community, size })
            .collect();
        let (account_count, digest) = (self.account_count, self.digest);
        let community_count = self.by_size.len() as u64;
        CommunitySummary {
            account_count,
            community_count,
            digest,
            top_communities,
        }
    }
}
