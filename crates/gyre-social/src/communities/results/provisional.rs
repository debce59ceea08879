//! Estimates of the communities of the epochs in flight.
//!
//! An estimate is the newest finished result, in which each core's community is at least the members
//! that the epoch has found so far. The two are never added, because an account can be in both.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use gyre_dataflow::Epoch;
use gyre_model::AccountId;
use gyre_model::api::CommunitySize;

use super::clusters::RootGroup;
use super::core_communities::{CoreMembers, sum_core_members};
use super::state::ResultState;
use super::summary::retain_largest;
use crate::communities::aggregate::Aggregate;

/// An estimate with its epoch and its last finished iteration.
type Labeled<T> = (Epoch, u32, T);

/// What one epoch has finished.
#[derive(Default)]
struct EpochProgress {
    /// The core and the members of each finished stage.
    stages: Vec<(u8, Aggregate)>,
    has_finished_cores: bool,
    /// The largest communities, once they are final.
    top_communities: Option<Vec<CommunitySize>>,
}

/// The progress of the epochs in flight on one worker. It affects no output and is not checkpointed.
#[derive(Default)]
pub(in crate::communities) struct Progress {
    /// Only the epochs that changed an edge.
    epochs: BTreeMap<Epoch, EpochProgress>,
    /// The largest communities of the newest summary. `None` after a restore, until the next summary.
    top_communities: Option<Vec<CommunitySize>>,
}

impl Progress {
    /// Records that `epoch` has finished its next stage, which gave `core` these `members`.
    pub fn record_core_stage(&mut self, epoch: Epoch, core: u8, members: Aggregate) {
        self.epochs
            .entry(epoch)
            .or_default()
            .stages
            .push((core, members));
    }

    /// Records that `epoch` has left the core loop.
    pub fn record_last_stage(&mut self, epoch: Epoch) {
        self.epochs.entry(epoch).or_default().has_finished_cores = true;
    }

    pub(super) fn record_summary(&mut self, epoch: Epoch, top_communities: &[CommunitySize]) {
        self.top_communities = Some(top_communities.to_vec());
        if let Some(progress) = self.epochs.get_mut(&epoch) {
            progress.top_communities = Some(top_communities.to_vec());
        }
    }

    pub(super) fn retire_epoch(&mut self, epoch: Epoch) {
        self.epochs.remove(&epoch);
    }

    /// Returns the estimated `top_k` largest communities of each epoch, unless a restore has left
    /// the previous ones unknown.
    pub fn estimate_top_communities(
        &self,
        state: &ResultState,
        top_k: usize,
    ) -> Vec<Labeled<Vec<CommunitySize>>> {
        if self.top_communities.is_none() && state.newest_epoch.is_some() {
            return Vec::new();
        }
        self.label_estimates(state, |_, progress, estimates| {
            if let Some(top_communities) = &progress.top_communities {
                return top_communities.clone();
            }
            let replaced_names = state
                .cores
                .get_newest()
                .map(|members| members.smallest_account);
            let mut communities = self.top_communities.clone().unwrap_or_default();
            communities.retain(|row| !replaced_names.contains(&Some(row.community)));
            communities.extend(estimates.iter().filter_map(|it| it.to_community()));
            // A new core can be a part of a known community.
            communities.sort_unstable_by_key(|row| (row.community, Reverse(row.size)));
            communities.dedup_by_key(|row| row.community);
            retain_largest(&mut communities, top_k);
            communities
        })
    }

    /// Returns the estimated community of the local `account` in each epoch.
    pub fn estimate_community(
        &self,
        state: &ResultState,
        account: AccountId,
    ) -> Vec<Labeled<AccountId>> {
        self.label_estimates(state, |epoch, _, estimates| match state.newest_epoch {
            None => account,
            Some(newest_epoch) if epoch <= newest_epoch => state.get_community(account, epoch),
            Some(newest_epoch) => {
                let group = state.get_group(account, newest_epoch);
                let name = match state.clusters.find_root_group(group, newest_epoch) {
                    Some(RootGroup::Named(name)) => Some(name),
                    Some(RootGroup::Core(core)) => estimates[core].smallest_account,
                    None => None,
                };
                name.map_or(account, |name| name.min(account))
            }
        })
    }

    /// Calls `estimate(epoch, progress, community_of_each_core)` for each epoch in flight.
    fn label_estimates<T>(
        &self,
        state: &ResultState,
        estimate: impl Fn(Epoch, &EpochProgress, &CoreMembers) -> T,
    ) -> Vec<Labeled<T>> {
        let mut communities = *state.cores.get_newest();
        let attachments = state.cores.estimate_communities(&CoreMembers::default());
        let label = |(&epoch, progress): (&Epoch, &EpochProgress)| {
            if progress.top_communities.is_none() {
                let found = (state.cores).estimate_communities(&sum_core_members(&progress.stages));
                for (core, community) in communities.iter_mut().enumerate() {
                    // The accounts that were attached to a core may have become its members.
                    let member_count = found[core].size - attachments[core].size;
                    let bound = match progress.has_finished_cores {
                        true => found[core],
                        false => found[core].merge(*community),
                    };
                    *community = Aggregate {
                        size: community.size.clamp(member_count, bound.size),
                        ..bound
                    };
                }
            }
            // The contraction counts as one iteration after the stages.
            let iteration =
                progress.stages.len() as u32 - u32::from(progress.top_communities.is_none());
            (epoch, iteration, estimate(epoch, progress, &communities))
        };
        self.epochs.iter().map(label).collect()
    }
}
