//! The operator that stores what the loops report, and the handle through which others read it.

mod clusters;
mod moves;
mod provisional;
mod state;
mod summary;
mod versioned_map;

use std::cell::RefCell;
use std::rc::Rc;

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Epoch, Input, Iteration, Operator, Output, StateWriter, Stream,
};
use gyre_model::AccountId;

pub(crate) use self::moves::{AccountMove, MAX_SEARCHED_TRANSITION_COUNT, Transition};
use self::provisional::Progress;
pub(crate) use self::state::DEFAULT_GROUP;
use self::state::ResultState;
pub use self::summary::CommunitySummary;
use super::aggregate::Aggregate;
use super::change::{Change, exchange_changes};
use super::reports::{ClusterFact, ReportStreams, Reports};
use super::{ClusterChange, ClusterId, Communities, Group, GroupChange};
use crate::graph::SharedGraph;

/// A handle to one worker's part of the result. It also answers that worker's community queries.
///
/// The `epoch` of each method may be any retained epoch for which [`Communities`]' streams have
/// finished on this worker. The index is restored before any operator that is built later.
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
        self.state.borrow().get_cluster_community(cluster, epoch)
    }

    /// Returns the clusters of `community` at the end of `epoch` in ascending order, or none if it
    /// is a [`Group::Small`].
    pub fn list_clusters(&self, community: AccountId, epoch: Epoch) -> Vec<ClusterId> {
        self.state.borrow().list_clusters(community, epoch)
    }
}

/// Builds the operators that apply the output of the cores and the forest to `index`.
pub(super) fn build(
    dataflow: &Dataflow,
    core_groups: &Stream<Change<Group>>,
    cores: &Stream<(ClusterId, Aggregate)>,
    reports: &ReportStreams,
    index: CommunityIndex,
) -> Communities {
    let groups = (reports.groups.exchange(|change| change.key)).concat(core_groups);
    let small_communities = exchange_changes(&reports.small_communities);
    let cluster_facts = reports.cluster_facts.broadcast();

    let mut builder = dataflow.root().new_operator("store communities");
    let (group_changes, group_change_stream) = builder.new_output();
    let (cluster_changes, cluster_change_stream) = builder.new_output();
    let (summary, local_summaries) = builder.new_output();
    let operator = StoreOperator {
        groups: builder.new_input(&groups),
        small_communities: builder.new_input(&small_communities),
        cluster_facts: builder.new_input(&cluster_facts),
        cores: builder.new_input(cores),
        group_changes,
        cluster_changes,
        summary,
        index: index.clone(),
    };
    builder.build(operator);

    Communities {
        group_changes: group_change_stream,
        cluster_changes: cluster_change_stream,
        summary: merge_summaries(dataflow, &local_summaries, &index),
        index,
    }
}

/// Gives every worker the sum of `local_summaries`, and records it for provisional results.
fn merge_summaries(
    dataflow: &Dataflow,
    local_summaries: &Stream<CommunitySummary>,
    index: &CommunityIndex,
) -> Stream<CommunitySummary> {
    let (progress, top_k) = (index.progress.clone(), index.top_k);
    let summaries = local_summaries.all_reduce(move |sum, other| sum.merge(other, top_k));
    let mut builder = dataflow.root().new_operator("record community summary");
    let input = builder.new_input(&summaries);
    builder.build(move |context: &mut Context| {
        for summary in input.take(context) {
            progress
                .borrow_mut()
                .record_summary(context.epoch(), &summary.top_communities);
        }
    });
    summaries
}

struct StoreOperator {
    groups: Input<Change<Group>>,
    small_communities: Input<Change<Aggregate>>,
    cluster_facts: Input<Change<(ClusterId, ClusterFact)>>,
    cores: Input<(ClusterId, Aggregate)>,
    group_changes: Output<GroupChange>,
    cluster_changes: Output<ClusterChange>,
    summary: Output<CommunitySummary>,
    index: CommunityIndex,
}

impl Operator for StoreOperator {
    fn run(&mut self, context: &mut Context) {
        let reports = Reports {
            groups: self.groups.take(context),
            small_communities: self.small_communities.take(context),
            cluster_facts: self.cluster_facts.take(context),
            ..Reports::default()
        };
        let mut state = self.index.state.borrow_mut();
        let (group_changes, cluster_changes) =
            state.apply_epoch(context.epoch(), reports, &self.cores.take(context));
        self.group_changes.send_all(group_changes);
        self.cluster_changes.send_all(cluster_changes);
        self.summary.send(state.summarize(self.index.top_k));
    }

    fn checkpoint(&mut self, _iteration: Iteration, writer: &mut StateWriter<'_>) {
        self.index.state.borrow_mut().checkpoint(writer);
    }

    fn restore(
        &mut self,
        _iteration: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        self.index.state.borrow_mut().restore(table, key, value)
    }

    fn finish_restore(&mut self, epoch: Epoch) {
        self.index.state.borrow_mut().finish_restore(epoch);
    }

    fn retire_epoch(&mut self, epoch: Epoch) {
        self.index.progress.borrow_mut().retire_epoch(epoch);
    }
}
