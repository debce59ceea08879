//! The assembly of the three results into one job.

use std::num::NonZero;
use std::sync::Arc;

use gyre_dataflow::{
    Dataflow, DecodeError, Epoch, Job, LayoutRequest, Partitioner, QueryClass, QueryError,
    QueryHandler, QueryTransport, SnapshotRule, Stream, WorkerLayout,
};
use gyre_model::{JobSettings, RankScale, SummaryContent, SummaryPayload};

use crate::accounts::AccountHandler;
use crate::changes::ChangeHandler;
use crate::export_copy::CopyHandler;
use crate::traversal::TraversalHandler;
use crate::{ResultStreams, communities, graph, rank, summary, trending, views};

/// The version of the operators' checkpoint tables and exchanged records, and of the thresholds
/// that determine them. A cluster that stored another version recomputes its state.
const STATE_FORMAT_VERSION: u32 = 11;

/// The job that keeps communities, rank and trending topics exact for every epoch.
///
/// Its input payloads are [`gyre_model::EventBatch`]es, its output is one encoded
/// [`gyre_model::SummaryPayload`] per epoch, and a [`Reader`](crate::Reader) queries it.
#[derive(Clone, Debug)]
pub struct SocialJob {
    settings: JobSettings,
    resumed_scale: Option<rank::ResumedScale>,
    part_bytes: Option<NonZero<usize>>,
}

/// What one worker's operators of a [`SocialJob`] provide.
pub struct SocialOperators {
    /// The encoded summary of each epoch, on worker 0.
    pub summaries: Stream<Vec<u8>>,
    /// Answers the queries of a [`Reader`](crate::Reader).
    pub handler: Box<dyn QueryHandler>,
    /// Passes the results to further operators.
    pub results: ResultStreams,
}

impl SocialJob {
    /// Creates the job with `settings`, which must pass [`JobSettings::validate`].
    pub fn new(settings: JobSettings) -> Self {
        Self {
            settings,
            resumed_scale: None,
            part_bytes: None,
        }
    }

    /// Implements [`Job::resume_from_snapshot`].
    ///
    /// # Errors
    ///
    /// Fails unless `stored_output` starts with a summary.
    pub fn resume(
        &self,
        epoch: Epoch,
        stored_output: &[u8],
        stored_identity: &[(String, String)],
        first_exact_epoch: Epoch,
    ) -> Result<Self, DecodeError> {
        let summary = SummaryContent::decode(stored_output).map_err(DecodeError::new)?;
        let rule = self.settings.rank.get_scale();
        let has_same_rule =
            RankScale::from_identity(stored_identity).is_none_or(|stored| stored == rule);
        let seed_scale = rule.compute_seed_scale(summary.units_per_seed, summary.edge_count);
        let resumed_scale = Some(rank::ResumedScale {
            first_exact_epoch,
            last_epoch: epoch,
            // It is 0 only without seeds, and then the value has no effect.
            seed_scale: has_same_rule.then_some(seed_scale.max(1)),
        });
        Ok(Self {
            resumed_scale,
            ..self.clone()
        })
    }

    /// Makes the job [split](Dataflow::set_part_bytes) its work at `part_bytes`, for tests.
    #[must_use]
    pub fn with_part_bytes(self, part_bytes: Option<NonZero<usize>>) -> Self {
        Self { part_bytes, ..self }
    }

    /// Builds the job without an output.
    pub fn build_operators(&self, dataflow: &Dataflow) -> SocialOperators {
        if let Some(part_bytes) = self.part_bytes {
            dataflow.set_part_bytes(part_bytes);
        }
        let top_k = self.settings.trending.top_k;
        let graph = graph::build(dataflow, &dataflow.input());
        let communities = communities::build(dataflow, &graph, top_k);
        let trending = trending::build(dataflow, &graph, &communities, &self.settings.trending);
        // The link from rank is built last, because its records arrive last.
        let rank = rank::build(
            dataflow,
            &graph,
            self.settings.rank,
            self.resumed_scale,
            top_k,
        );
        let views = views::build(dataflow, &graph, &rank, &trending.mentions.horizon);
        let summaries = summary::build(
            dataflow,
            &graph.totals,
            &graph.digest_changes,
            &rank,
            &communities.summary,
            &trending.summary,
            &views.summary,
        );
        let results = ResultStreams {
            graph: graph.graph.clone(),
            graph_changes: graph.changes,
            ranks: rank.results.clone(),
            rank_summaries: rank.local_summary,
            communities: communities.index.clone(),
            community_summaries: communities.summary,
        };
        let changes = ChangeHandler {
            graph: graph.graph.clone(),
            ranks: rank.results.clone(),
            communities: communities.index.clone(),
            trending: trending.handler.clone(),
        };
        let accounts = AccountHandler {
            graph: graph.graph,
            ranks: rank.results,
            communities: communities.index.clone(),
        };
        let copies = CopyHandler {
            copies: accounts.graph.borrow().export_copies.clone(),
            accounts: accounts.clone(),
            trending: trending.handler.clone(),
        };
        let handler = Dispatcher([
            Box::new(accounts),
            Box::new(communities.index),
            Box::new(trending.handler),
            Box::new(changes),
            Box::new(copies),
            Box::new(TraversalHandler(results.graph.clone())),
            Box::new(views.handler),
            Box::new(trending.mentions),
        ]);
        SocialOperators {
            summaries,
            handler: Box::new(handler),
            results,
        }
    }
}

impl Job for SocialJob {
    fn identity(&self) -> Vec<(String, String)> {
        let mut identity = vec![
            ("name".to_owned(), "social".to_owned()),
            (
                "state_format_version".to_owned(),
                STATE_FORMAT_VERSION.to_string(),
            ),
        ];
        identity.extend(self.settings.list_result_settings());
        identity
    }

    fn list_layouts(&self, request: &LayoutRequest) -> Vec<WorkerLayout> {
        crate::layouts::list_layouts(request)
    }

    fn estimate_base_bytes_per_event(&self, layout: &WorkerLayout) -> u64 {
        crate::layouts::estimate_base_bytes_per_edge(layout)
    }

    fn estimate_disk_bytes_per_event(&self, layout: &WorkerLayout) -> u64 {
        crate::layouts::estimate_disk_bytes_per_edge(layout)
    }

    fn estimate_min_rebuild_bytes(&self, output: &[u8]) -> u64 {
        SummaryContent::decode(output)
            .map_or(0, |it| crate::layouts::estimate_min_rebuild_bytes(&it))
    }

    fn get_load_limits(&self, layout: &WorkerLayout) -> Option<gyre_dataflow::LoadLimits> {
        Some(crate::graph::get_load_limits(layout.base_worker_count()))
    }

    fn build(&self, dataflow: &Dataflow) -> Box<dyn QueryHandler> {
        let operators = self.build_operators(dataflow);
        dataflow.output(&operators.summaries);
        operators.handler
    }

    fn get_snapshot_rule(&self) -> Option<SnapshotRule> {
        let window_epochs = self.settings.trending.window_epochs;
        Some(crate::folding::create_snapshot_rule(window_epochs))
    }

    fn resume_from_snapshot(
        &self,
        epoch: Epoch,
        stored_output: &[u8],
        stored_identity: &[(String, String)],
        first_exact_epoch: Epoch,
    ) -> Result<Arc<dyn Job>, DecodeError> {
        Ok(Arc::new(self.resume(
            epoch,
            stored_output,
            stored_identity,
            first_exact_epoch,
        )?))
    }

    fn is_output_expected(&self, stored_output: &[u8], output: &[u8]) -> bool {
        let summaries = [stored_output, output].map(SummaryPayload::decode);
        matches!(summaries, [Ok(expected), Ok(actual)]
            if expected.content == actual.content
                && expected.views == actual.views
                && expected.has_same_state(&actual))
    }

    fn reconfigure(&self, _: &[(String, String)], job_file: &str) -> Result<Arc<dyn Job>, String> {
        let settings =
            JobSettings::from_stored_toml(job_file).map_err(|error| error.to_string())?;
        Ok(Arc::new(Self {
            settings,
            ..self.clone()
        }))
    }

    fn is_from_same_input(&self, stored_output: &[u8], output: &[u8]) -> bool {
        let has_adopted_units = self
            .resumed_scale
            .is_some_and(|resumed| resumed.seed_scale.is_some())
            && self.settings.rank.units_per_seed.is_none();
        let get_facts = |content: &SummaryContent| {
            let units = has_adopted_units.then_some(content.units_per_seed);
            (
                content.event_count,
                content.edge_count,
                content.digests.communities,
                units,
            )
        };
        let summaries = [stored_output, output].map(SummaryPayload::decode);
        matches!(summaries, [Ok(expected), Ok(actual)]
            if get_facts(&expected.content) == get_facts(&actual.content) && expected.has_same_state(&actual))
    }
}

/// A part of the job that has its own query handler. It is the last byte of a request.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Part {
    Accounts,
    Communities,
    Trending,
    Changes,
    ExportCopy,
    Traversal,
    Views,
    Mentions,
}

/// The handlers, indexed by [`Part`].
struct Dispatcher([Box<dyn QueryHandler>; 8]);

impl QueryHandler for Dispatcher {
    fn classify_request(&self, epoch: Epoch, mut request: &[u8]) -> QueryClass {
        let part = request.split_off_last();
        let handler = part.and_then(|&part| self.0.get(usize::from(part)));
        handler.map_or(QueryClass::Page, |it| it.classify_request(epoch, request))
    }

    fn answer(&mut self, epoch: Option<Epoch>, mut request: &[u8]) -> Result<Vec<u8>, QueryError> {
        let part = request.split_off_last();
        match part.and_then(|&part| self.0.get_mut(usize::from(part))) {
            Some(handler) => handler.answer(epoch, request),
            None => Err(QueryError::Invalid(format!(
                "the job has no query part {part:?}"
            ))),
        }
    }
}

/// A transport whose requests reach the handler of one [`Part`].
pub(crate) struct PartTransport<'a, T> {
    pub transport: &'a T,
    pub part: Part,
}

impl<T: QueryTransport> QueryTransport for PartTransport<'_, T> {
    fn partitioner(&self) -> Partitioner {
        self.transport.partitioner()
    }

    fn query(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        mut request: Vec<u8>,
    ) -> impl Future<Output = Result<Vec<u8>, QueryError>> + Send {
        request.push(self.part as u8);
        self.transport.query(worker, epoch, request)
    }

    fn query_all_instances(
        &self,
        worker: usize,
        epoch: Option<Epoch>,
        mut request: Vec<u8>,
    ) -> impl Future<Output = Result<Vec<u8>, QueryError>> + Send {
        request.push(self.part as u8);
        self.transport.query_all_instances(worker, epoch, request)
    }
}
