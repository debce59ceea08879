//! The two operators that modify the [`ResultState`](super::state::ResultState), one round apart.

use gyre_dataflow::{
    Context, DecodeError, Epoch, Input, Iteration, Operator, Output, StateMap, StateWriter,
};

use super::core_communities::{WorkerTotals, sum_core_members};
use super::{CommunityIndex, CommunitySummary, clusters};
use crate::communities::aggregate::Aggregate;
use crate::communities::contraction::{ClusterUpdate, ContractionStreams, LabelChange, RootChange};
use crate::communities::cores::{ContactChange, CoreStreams};
use crate::communities::labels::CoreSet;
use crate::communities::{ClusterChange, Communities, GroupChange, reject_table};

const CONTACT_TABLE: u8 = clusters::TABLE_COUNT;
const GROUP_TABLES: u8 = 4;
const ROOT_TABLES: u8 = 6;
const TABLE_COUNT: u8 = 8;

/// Builds the operators that apply the output of the cores and the contraction to `index`.
pub(in crate::communities) fn build(
    cores: &CoreStreams,
    contraction: &ContractionStreams,
    index: CommunityIndex,
) -> Communities {
    let roots = contraction
        .roots
        .exchange(|change| change.node.smallest_account);
    let clusters = contraction.clusters.broadcast();
    let mut builder = roots.scope().new_operator("store communities");
    let (group_changes, group_change_stream) = builder.new_output();
    let (totals, totals_stream) = builder.new_output();
    let operator = StoreOperator {
        labels: builder.new_input(&contraction.labels.concat(&cores.labels)),
        roots: builder.new_input(&roots),
        clusters: builder.new_input(&clusters),
        contacts: builder.new_input(&cores.contacts),
        triggers: builder.new_input(&cores.members),
        group_changes,
        totals,
        contact_counts: StateMap::default(),
        index: index.clone(),
    };
    builder.run_periodically();
    builder.run_in_background(8);
    builder.build(operator);

    let top_k = index.top_k;
    let totals = totals_stream.all_reduce(move |sum, other| sum.merge(other, top_k));
    let mut builder = roots.scope().new_operator("name communities");
    let (cluster_changes, cluster_change_stream) = builder.new_output();
    let (summary, summary_stream) = builder.new_output();
    let operator = NameOperator {
        totals: builder.new_input(&totals),
        members: builder.new_input(&cores.members),
        cluster_changes,
        summary,
        index: index.clone(),
    };
    builder.build(operator);
    Communities {
        group_changes: group_change_stream,
        cluster_changes: cluster_change_stream,
        summary: summary_stream,
        index,
    }
}

/// Stores the groups of accounts, the roots and the clusters.
struct StoreOperator {
    labels: Input<LabelChange>,
    roots: Input<RootChange>,
    clusters: Input<ClusterUpdate>,
    contacts: Input<ContactChange>,
    /// Makes every worker send its totals.
    triggers: Input<(u8, Aggregate)>,
    group_changes: Output<GroupChange>,
    totals: Output<WorkerTotals>,
    /// The sums of `contacts`.
    contact_counts: StateMap<(u8, u8), i64>,
    index: CommunityIndex,
}

impl Operator for StoreOperator {
    fn run(&mut self, context: &mut Context) {
        let is_triggered = !self.triggers.take(context).is_empty();
        let (epoch, state) = (context.epoch(), &mut *self.index.state.borrow_mut());
        (state.roots).apply_changes(epoch, self.roots.take(context), &state.graph.borrow());
        (self.group_changes).send_all(state.apply_labels(epoch, self.labels.take(context)));
        state
            .clusters
            .commit_epoch(epoch, self.clusters.take(context));
        for change in self.contacts.take(context) {
            *self.contact_counts.get_or_default(change.cores) += change.difference;
        }
        if !is_triggered {
            return;
        }

        let direct_contacts = (self.contact_counts.iter())
            .filter(|&(_, &count)| count > 0)
            .map(|(&(first, second), _)| {
                (CoreSet::from_iter([first, second]), Aggregate::default())
            });
        let mut contacts = std::collections::BTreeMap::from_iter(direct_contacts);
        contacts.extend(state.roots.iterate_attached_accounts());
        self.totals.send(WorkerTotals {
            summary: state.roots.summarize(self.index.top_k),
            digest_terms: state.clusters.digest_terms,
            contacts,
        });
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        let mut state = self.index.state.borrow_mut();
        state.clusters.checkpoint(writer);
        self.contact_counts.checkpoint(writer.table(CONTACT_TABLE));
        state.groups.checkpoint(GROUP_TABLES, writer);
        state.roots.checkpoint(ROOT_TABLES, writer);
    }

    fn restore(
        &mut self,
        _: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        let mut state = self.index.state.borrow_mut();
        match table {
            ..CONTACT_TABLE => state.clusters.restore(table, key, value),
            CONTACT_TABLE => self.contact_counts.restore(key, value),
            GROUP_TABLES..ROOT_TABLES => state.groups.restore(table, key, value),
            ROOT_TABLES..TABLE_COUNT => state.roots.restore(table, key, value),
            _ => reject_table(table),
        }
    }

    fn finish_restore(&mut self, epoch: Epoch) {
        self.index.state.borrow_mut().finish_restore(epoch);
    }
}

/// Stores the communities of the cores, which completes the result.
struct NameOperator {
    totals: Input<WorkerTotals>,
    members: Input<(u8, Aggregate)>,
    cluster_changes: Output<ClusterChange>,
    summary: Output<CommunitySummary>,
    index: CommunityIndex,
}

impl Operator for NameOperator {
    fn run(&mut self, context: &mut Context) {
        let (epoch, mut state) = (context.epoch(), self.index.state.borrow_mut());
        let totals = self.totals.take(context).pop();
        let totals = totals.expect("an epoch with core members has totals");
        let members = sum_core_members(&self.members.take(context));
        let summary = state
            .cores
            .apply_epoch(epoch, totals, &members, self.index.top_k);
        state.newest_epoch = Some(epoch);
        (self.index.progress.borrow_mut()).record_summary(epoch, &summary.top_communities);
        self.cluster_changes
            .send_all(state.list_cluster_changes(epoch));
        self.summary.send(summary);
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter<'_>) {
        self.index.state.borrow_mut().cores.checkpoint(writer);
    }

    fn restore(
        &mut self,
        _: Iteration,
        table: u8,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), DecodeError> {
        self.index
            .state
            .borrow_mut()
            .cores
            .restore(table, key, value)
    }

    fn retire_epoch(&mut self, epoch: Epoch) {
        self.index.progress.borrow_mut().retire_epoch(epoch);
    }
}
