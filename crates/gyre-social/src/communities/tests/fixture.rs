//! A cluster that runs only the graph store and the communities, and compares them with the oracle.

use std::collections::BTreeSet;
use std::num::NonZero;

use futures::executor::block_on;
use gyre_dataflow::testing::{TestCluster, job_from_fn};
use gyre_dataflow::{Context, Dataflow, Epoch, Grid, InputBatch, Stream, WorkerLayout, codec};
use gyre_model::{AccountId, BatchWriter, GraphEvent};
use serde::{Deserialize, Serialize};

use super::oracle::{Edge, Expected};
use crate::communities::parameters::Parameters;
use crate::communities::{self, Communities, CommunityIndex, CommunitySummary, GroupChange};
use crate::graph::{self, SharedGraph};

pub const TOP_K: usize = 3;

/// The output of one epoch.
#[derive(Debug, Serialize, Deserialize)]
pub struct Outcome {
    /// `None` if the graph did not change.
    summary: Option<CommunitySummary>,
    /// The number of accounts that changed their group.
    pub relabeled_count: usize,
}

pub struct Fixture {
    pub cluster: TestCluster,
    pub worker_count: usize,
    pub edges: BTreeSet<Edge>,
    /// Every account that an event has named.
    accounts: BTreeSet<AccountId>,
    /// The expected result of each pushed epoch.
    pub expected: Vec<Expected>,
}

impl Fixture {
    pub fn new(parameters: Parameters, dimensions: &[usize], schedule_seed: u64) -> Self {
        Self::with_layout(
            parameters,
            Grid::new(dimensions).into(),
            None,
            schedule_seed,
        )
    }

    pub fn with_layout(
        parameters: Parameters,
        layout: WorkerLayout,
        part_bytes: Option<NonZero<usize>>,
        schedule_seed: u64,
    ) -> Self {
        let job = job_from_fn(move |dataflow| {
            part_bytes.inspect(|&part_bytes| dataflow.set_part_bytes(part_bytes));
            build_job(dataflow, parameters)
        });
        Self {
            worker_count: layout.worker_count(),
            cluster: TestCluster::new(job, layout, schedule_seed),
            edges: BTreeSet::new(),
            accounts: BTreeSet::new(),
            expected: Vec::new(),
        }
    }

    /// Seals an epoch that removes the edges `removed` and then adds the edges `added`.
    pub fn push_epoch(&mut self, added: &[Edge], removed: &[Edge]) -> Epoch {
        let mut writer = BatchWriter::new();
        for &(source, target) in removed {
            writer.push_graph_event(GraphEvent::Unfollow { source, target });
            self.edges.remove(&(source, target));
        }
        for &(source, target) in added {
            writer.push_graph_event(GraphEvent::Follow { source, target });
            self.accounts.extend([source, target]);
            self.edges
                .extend((source != target).then_some((source, target)));
        }
        self.expected.push(Expected::compute(&self.edges));
        let batch = InputBatch::new(0, writer.event_count(), writer.finish());
        self.cluster.push_epoch(vec![vec![batch]])
    }

    /// Runs one epoch to completion, checks its summary and returns what it cost.
    pub fn run_epoch(&mut self, added: &[Edge], removed: &[Edge]) -> EpochCost {
        let bytes_before = self.count_data_bytes();
        let epoch = self.push_epoch(added, removed);
        self.cluster.run_until_complete();
        EpochCost {
            relabeled_count: self.check_summary(epoch).relabeled_count,
            round_count: self.cluster.count_rounds(epoch),
            byte_count: self.count_data_bytes() - bytes_before,
        }
    }

    fn count_data_bytes(&self) -> u64 {
        (0..self.worker_count)
            .map(|worker| self.cluster.statistics(worker).data_bytes)
            .sum()
    }

    pub fn check_summary(&self, epoch: Epoch) -> Outcome {
        let decode_outcome = |bytes: &Vec<u8>| codec::decode::<Outcome>(bytes).unwrap();
        let outputs = &self.cluster.outputs()[..=epoch as usize];
        let summary = outputs
            .iter()
            .rev()
            .find_map(|bytes| decode_outcome(bytes).summary);
        let expected_summary = self.expected[epoch as usize].summarize(TOP_K);
        assert_eq!(
            summary.unwrap_or_default(),
            expected_summary,
            "epoch {epoch}"
        );
        decode_outcome(&outputs[epoch as usize])
    }

    /// Checks the answers to all queries about `epoch`, reading lists in pages of `limit` items.
    pub fn check_queries(&self, epoch: Epoch, limit: usize) {
        let (cluster, expected) = (&self.cluster, &self.expected[epoch as usize]);
        let accounts: Vec<AccountId> = self.accounts.iter().copied().chain([12_345]).collect();
        assert_eq!(
            block_on(communities::get_communities(cluster, epoch, &accounts)).unwrap(),
            accounts
                .iter()
                .map(|&account| expected.get_community(account))
                .collect::<Vec<_>>(),
            "epoch {epoch}",
        );

        let mut expected_communities = expected.list_communities();
        expected_communities.retain(|community| community.size >= 3);
        let listed_communities = collect_pages(|after| {
            let query = communities::list_communities(cluster, epoch, 3..=u64::MAX, after, limit);
            let page = block_on(query).unwrap();
            (page.communities, page.next_after)
        });
        assert_eq!(listed_communities, expected_communities, "epoch {epoch}");

        for &account in accounts.iter().step_by(accounts.len().div_ceil(5)) {
            let name = expected.get_community(account).community;
            let members = collect_pages(|after| {
                let query = communities::list_members(cluster, epoch, account, after, limit);
                let page = block_on(query).unwrap();
                assert_eq!(page.community, name);
                (page.members, page.next_after)
            });
            assert_eq!(
                &members,
                expected.members.get(&name).unwrap_or(&vec![account])
            );
        }
    }
}

#[derive(Debug)]
pub struct EpochCost {
    pub relabeled_count: usize,
    pub round_count: u32,
    /// The bytes of records that all workers sent.
    pub byte_count: u64,
}

fn collect_pages<T>(get_page: impl Fn(Option<AccountId>) -> (Vec<T>, Option<AccountId>)) -> Vec<T> {
    let (mut items, mut after) = get_page(None);
    while after.is_some() {
        let (page, next_after) = get_page(after);
        items.extend(page);
        after = next_after;
    }
    items
}

fn build_job(dataflow: &Dataflow, parameters: Parameters) -> CommunityIndex {
    let graph = graph::build(dataflow, &dataflow.input());
    let communities = communities::build_with_parameters(dataflow, &graph, TOP_K, parameters);
    let relabeled_counts = check_streams(dataflow, graph.graph, &communities);

    let mut builder = dataflow.root().new_operator("outcome");
    builder.run_every_epoch();
    let summaries = builder.new_input(&communities.summary);
    let counts = builder.new_input(&relabeled_counts.gather(|sum, count| *sum += count));
    let (output, outcomes) = builder.new_output();
    builder.build(move |context: &mut Context| {
        let summary = summaries.take(context).pop();
        if let Some(relabeled_count) = counts.take(context).pop() {
            output.send(codec::encode(&Outcome {
                summary,
                relabeled_count,
            }));
        }
    });
    dataflow.output(&outcomes);
    communities.index
}

/// Asserts that the change streams are the differences between successive epochs of the index.
/// Returns each epoch's number of local group changes.
fn check_streams(
    dataflow: &Dataflow,
    graph: SharedGraph,
    communities: &Communities,
) -> Stream<usize> {
    let index = communities.index.clone();
    let mut builder = dataflow.root().new_operator("check streams");
    builder.run_every_epoch();
    let group_input = builder.new_input(&communities.group_changes);
    let cluster_input = builder.new_input(&communities.cluster_changes);
    let (output, counts) = builder.new_output();
    builder.build(move |context: &mut Context| {
        let (mut group_changes, cluster_changes) =
            (group_input.take(context), cluster_input.take(context));
        output.send(group_changes.len());
        let epochs = [context.epoch().saturating_sub(1), context.epoch()];
        let graph = graph.borrow();
        let accounts: BTreeSet<_> = (0..graph.index_count() as u32)
            .map(|it| graph.account_id(it))
            .collect();
        let mut expected_changes = Vec::new();
        for account in accounts {
            let [old, new] = epochs.map(|epoch| index.get_group(account, epoch));
            expected_changes.extend((old != new).then_some(GroupChange { account, old, new }));
            if let communities::Group::Large(cluster) = new {
                let [old, new] = epochs.map(|epoch| index.get_cluster_community(cluster, epoch));
                let change = communities::ClusterChange { cluster, old, new };
                assert!(
                    old == new || cluster_changes.contains(&change),
                    "{change:?} is missing"
                );
            }
        }
        group_changes.sort_by_key(|change| change.account);
        assert_eq!(group_changes, expected_changes);
    });
    counts
}
