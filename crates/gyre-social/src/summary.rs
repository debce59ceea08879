//! The operator that assembles each epoch's summary on worker 0.

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Input, Iteration, Operator, Output, StateWriter, Stream, codec,
};
use gyre_model::{RankRow, StateDigest, SummaryPayload, ViewSummary};

use crate::communities::CommunitySummary;
use crate::graph::GraphTotals;
use crate::graph::digests::DigestChange;
use crate::rank::{RankOutput, RankSummary};
use crate::trending::TrendingSummary;

/// Returns one encoded [`SummaryPayload`] per epoch, on worker 0.
///
/// A part that has no record in an epoch keeps its value, so an idle epoch needs no exchange here.
pub(crate) fn build(
    dataflow: &Dataflow,
    totals: &Stream<GraphTotals>,
    digest_changes: &Stream<DigestChange>,
    rank: &RankOutput,
    communities: &Stream<CommunitySummary>,
    trending: &Stream<TrendingSummary>,
    views: &Stream<Vec<ViewSummary>>,
) -> Stream<Vec<u8>> {
    let event_counts = dataflow.input().map(|batch| u64::from(batch.event_count));
    let event_count = event_counts.gather(|sum, count| *sum += count);
    let mut builder = dataflow.root().new_operator("summary");
    let (output, payloads) = builder.new_output();
    let operator = Summarize {
        is_publisher: dataflow.worker_index() == 0,
        event_count: builder.new_input(&event_count),
        totals: builder.new_input(totals),
        digest_changes: builder.new_input(digest_changes),
        units_per_seed: builder.new_input(&rank.units_per_seed),
        rank: builder.new_input(&rank.summary),
        communities: builder.new_input(communities),
        trending: builder.new_input(trending),
        views: builder.new_input(views),
        output,
        payload: SummaryPayload::default(),
    };
    builder.run_every_epoch();
    builder.build(operator);
    payloads
}

struct Summarize {
    /// Whether this is worker 0. The others receive only some parts, and discard them.
    is_publisher: bool,
    event_count: Input<u64>,
    totals: Input<GraphTotals>,
    digest_changes: Input<DigestChange>,
    units_per_seed: Input<u64>,
    rank: Input<RankSummary>,
    communities: Input<CommunitySummary>,
    trending: Input<TrendingSummary>,
    views: Input<Vec<ViewSummary>>,
    output: Output<Vec<u8>>,
    payload: SummaryPayload,
}

impl Operator for Summarize {
    fn run(&mut self, context: &mut Context) {
        let content = &mut self.payload.content;
        content.event_count = self.event_count.take(context).into_iter().sum();
        for totals in self.totals.take(context) {
            content.edge_count = totals.edge_count;
        }
        for units_per_seed in self.units_per_seed.take(context) {
            content.units_per_seed = units_per_seed;
        }
        for rank in self.rank.take(context) {
            content.total_rank_units = rank.total_rank_units;
            content.digests.rank = rank.digest;
            content.top_ranks = (rank.top_ranks.iter())
                .map(|top| RankRow::new(top.account, top.rank_units, rank.total_rank_units))
                .collect();
        }
        for communities in self.communities.take(context) {
            content.account_count = communities.account_count;
            content.community_count = communities.community_count;
            content.digests.communities = communities.digest;
        }
        for trending in self.trending.take(context) {
            content.digests.trending = trending.digest;
            content.top_communities = trending.top_communities;
        }
        for views in self.views.take(context) {
            self.payload.views = views;
        }
        let change = self.digest_changes.take(context).pop().unwrap_or_default();
        for (subject, difference) in [
            (StateDigest::Edges, change.edges),
            (StateDigest::Seeds, change.seeds),
        ] {
            let digest = self.payload.state_digests.entry(subject).or_default();
            *digest = digest.wrapping_add(difference);
        }
        if self.is_publisher {
            self.output.send(self.payload.clone().encode());
        }
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        if self.is_publisher {
            writer.table(0).set_sole_record(&self.payload);
        }
    }

    fn restore(&mut self, _: Iteration, _: u8, _: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.payload = codec::decode(value)?;
        Ok(())
    }
}
