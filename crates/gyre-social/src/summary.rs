//! The operator that assembles each epoch's summary on worker 0.

use gyre_dataflow::{
    Context, Dataflow, DecodeError, Input, Iteration, Operator, Output, StateWriter, Stream, codec,
};
use gyre_model::{RankRow, SummaryContent};

use crate::communities::CommunitySummary;
use crate::graph::GraphTotals;
use crate::rank::{RankOutput, RankSummary};
use crate::trending::TrendingSummary;

/// Returns one encoded [`SummaryContent`] per epoch, on worker 0.
///
/// A part that has no record in an epoch keeps its value, so an idle epoch needs no exchange here.
pub fn build(
    dataflow: &Dataflow,
    totals: &Stream<GraphTotals>,
    rank: &RankOutput,
    communities: &Stream<CommunitySummary>,
    trending: &Stream<TrendingSummary>,
) -> Stream<Vec<u8>> {
    let event_counts = dataflow.input().map(|batch| u64::from(batch.event_count));
    let event_count = event_counts.gather(|sum, count| *sum += count);
    let mut builder = dataflow.root().new_operator("summary");
    let (output, payloads) = builder.new_output();
    let operator = Summarize {
        is_publisher: dataflow.worker_index() == 0,
        event_count: builder.new_input(&event_count),
        totals: builder.new_input(totals),
        units_per_seed: builder.new_input(&rank.units_per_seed),
        rank: builder.new_input(&rank.summary),
        communities: builder.new_input(communities),
        trending: builder.new_input(trending),
        output,
        content: SummaryContent::default(),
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
    units_per_seed: Input<u64>,
    rank: Input<RankSummary>,
    communities: Input<CommunitySummary>,
    trending: Input<TrendingSummary>,
    output: Output<Vec<u8>>,
    content: SummaryContent,
}

impl Operator for Summarize {
    fn run(&mut self, context: &mut Context) {
        let content = &mut self.content;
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
        if self.is_publisher {
            self.output.send(content.encode());
        }
    }

    fn checkpoint(&mut self, _: Iteration, writer: &mut StateWriter) {
        if self.is_publisher {
            writer.table(0).put(&[], &codec::encode(&self.content));
        }
    }

    fn restore(&mut self, _: Iteration, _: u8, _: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.content = codec::decode(value)?;
        Ok(())
    }
}
