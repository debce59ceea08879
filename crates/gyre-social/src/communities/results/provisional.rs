//! Estimates of the communities of the epochs in flight.
//!
//! An estimate is the newest finished result, with each core's members taken from the stages that
//! the epoch has finished and, for the other stages, from the last epoch that finished them.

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
    /// The stages of the newest retired epoch that changed an edge.
    retired_stages: Vec<(u8, Aggregate)>,
    /// The largest communities of the newest summary.
    top_communities: Vec<CommunitySize>,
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
        top_communities.clone_into(&mut self.top_communities);
        if let Some(progress) = self.epochs.get_mut(&epoch) {
            progress.top_communities = Some(top_communities.to_vec());
        }
    }

    pub(super) fn retire_epoch(&mut self, epoch: Epoch) {
        if let Some(progress) = self.epochs.remove(&epoch) {
            self.retired_stages = progress.stages;
        }
    }

    /// Returns the estimated `top_k` largest communities of each epoch.
    pub fn estimate_top_communities(
        &self,
        state: &ResultState,
        top_k: usize,
    ) -> Vec<Labeled<Vec<CommunitySize>>> {
        self.label_estimates(|_, progress, cores| {
            if let Some(top_communities) = &progress.top_communities {
                return top_communities.clone();
            }
            let estimates = state.cores.estimate_communities(cores);
            let replaced_names = state
                .cores
                .get_newest()
                .map(|members| members.smallest_account);
            let mut communities = self.top_communities.clone();
            communities.retain(|row| !replaced_names.contains(&Some(row.community)));
            for estimate in estimates.into_iter().filter_map(Aggregate::to_community) {
                communities.retain(|it| it.community != estimate.community);
                communities.push(estimate);
            }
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
        self.label_estimates(|epoch, _, cores| match state.newest_epoch {
            None => account,
            Some(newest_epoch) if epoch <= newest_epoch => state.get_community(account, epoch),
            Some(newest_epoch) => {
                let group = state.get_group(account, newest_epoch);
                let name = match state.clusters.find_root_group(group, newest_epoch) {
                    Some(RootGroup::Named(name)) => Some(name),
                    Some(RootGroup::Core(core)) => {
                        state.cores.estimate_communities(cores)[core].smallest_account
                    }
                    None => None,
                };
                name.map_or(account, |name| name.min(account))
            }
        })
    }

    /// Calls `estimate(epoch, progress, estimated_cores)` for each epoch in flight.
    fn label_estimates<T>(
        &self,
        estimate: impl Fn(Epoch, &EpochProgress, &CoreMembers) -> T,
    ) -> Vec<Labeled<T>> {
        let mut stages = self.retired_stages.clone();
        let label = |(&epoch, progress): (&Epoch, &EpochProgress)| {
            let replaced_count = if progress.has_finished_cores {
                usize::MAX
            } else {
                progress.stages.len()
            };
            stages.splice(
                ..replaced_count.min(stages.len()),
                progress.stages.iter().copied(),
            );
            let cores = sum_core_members(&stages);
            // The contraction counts as one iteration after the stages.
            let iteration =
                progress.stages.len() as u32 - u32::from(progress.top_communities.is_none());
            (epoch, iteration, estimate(epoch, progress, &cores))
        };
        self.epochs.iter().map(label).collect()
    }
}
