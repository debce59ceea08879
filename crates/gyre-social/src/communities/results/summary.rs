//! The communities' part of an epoch's summary.

use std::cmp::Reverse;

use gyre_model::api::CommunitySize;
use serde::{Deserialize, Serialize};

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
    communities.sort_unstable_by_key(|row| (Reverse(row.size), row.community));
    communities.truncate(top_k);
}
