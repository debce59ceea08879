//! The operators that store what the loops report, and the handle through which others read it.

mod clusters;
mod core_communities;
mod group_map;
mod listings;
mod moves;
mod operators;
mod provisional;
mod roots;
mod state;
mod summary;

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::{Dataflow, Epoch};
use gyre_model::AccountId;
use itertools::Itertools;

pub(crate) use self::moves::{AccountMove, MAX_SEARCHED_TRANSITION_COUNT, Transition};
pub(super) use self::operators::build;
use self::provisional::Progress;
pub(crate) use self::state::DEFAULT_GROUP;
use self::state::ResultState;
pub use self::summary::CommunitySummary;
use super::{ClusterId, Group};
use crate::graph::SharedGraph;

/// A handle to one worker's part of the result. It also answers that worker's community queries.
///
/// The `epoch` of each method may be any retained epoch for which [`Communities`](super::Communities)' streams have
/// finished on this worker; a group needs only `group_changes`. The index
/// is restored before any operator that is built later.
#[derive(Clone)]
pub struct CommunityIndex {
    pub(super) state: Rc<RefCell<ResultState>>,
    pub(super) progress: Rc<RefCell<Progress>>,
    pub(super) top_k: usize,
}

impl CommunityIndex {
    pub(super) fn new(dataflow: &Dataflow, graph: SharedGraph, top_k: usize) -> Self {
        let state = ResultState::new(graph, dataflow.partitioner(), dataflow.worker_index());
        Self {
            state: Rc::new(RefCell::new(state)),
            progress: Rc::default(),
            top_k,
        }
    }

    /// Returns the group of `account`, which this worker must own, at the end of `epoch`.
    pub fn get_group(&self, account: AccountId, epoch: Epoch) -> Group {
        self.state.borrow().get_group(account, epoch)
    }

    /// Returns [`Self::get_group`] of each of `accounts`, faster than separate calls.
    pub fn list_groups(&self, accounts: &[AccountId], epoch: Epoch) -> Vec<Group> {
        self.state.borrow().list_groups(accounts, epoch)
    }

    /// Returns the community of `account`, which this worker must own, at the end of `epoch`.
    pub fn get_community(&self, account: AccountId, epoch: Epoch) -> AccountId {
        self.state.borrow().get_community(account, epoch)
    }

    /// Like [`Self::get_community`], without the lookup of the local `index` of `account`.
    pub fn get_community_at_index(
        &self,
        account: AccountId,
        index: u32,
        epoch: Epoch,
    ) -> AccountId {
        (self.state.borrow()).get_community_at_index(account, Some(index), epoch)
    }

    /// Returns the community of `cluster` at the end of `epoch`, or `None` if it does not exist.
    pub fn get_cluster_community(&self, cluster: ClusterId, epoch: Epoch) -> Option<AccountId> {
        self.state
            .borrow()
            .get_group_name(Group::Large(cluster), epoch)
    }

    /// Returns the clusters of `community` at the end of `epoch` in ascending order, or none if it
    /// is a [`Group::Small`].
    pub fn list_clusters(&self, community: AccountId, epoch: Epoch) -> Vec<ClusterId> {
        self.state
            .borrow()
            .iterate_clusters(community, epoch)
            .sorted()
            .collect()
    }
}
