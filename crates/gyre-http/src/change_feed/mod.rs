//! The changes of an epoch as JSON Lines, for the built-in and the named results.

mod sharing;

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use gyre_dataflow::QueryError;
use gyre_job::{ResultReader, list_result_names};
use gyre_model::api::{Change, ChangeSelection};
use gyre_model::{Epoch, EventFormat, RankScale, ViewSummary};
use gyre_node::Workers;
use gyre_protocol::control::EncodedSummary;
use gyre_social::views::ViewReader;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::Semaphore;
use utoipa::IntoParams;

use self::sharing::ChangeCache;
use crate::connection::{DownloadMemory, MemoryPool, Reservation, SpareMemory};
use crate::download::format_json_lines;
use crate::history::ReplayPolicy;
use crate::social::{decode_summary, decode_views};
use crate::{ApiError, JobContext};

/// Bounds the shared reads that run or wait, whether or not their readers are still connected.
const MAX_SHARED_READ_COUNT: usize = 32;

/// Bounds the memory of the events that are being collected.
const MAX_COLLECTED_EVENT_COUNT: usize = 16;

/// The greatest share of the memory for the moves of those events.
const MAX_COLLECTED_MOVE_BYTES: usize = 16 << 20;

/// Bounds the memory of the pages of changes that are being streamed.
const MAX_DOWNLOAD_COUNT: usize = 32;

/// A smaller reply is sent at once, so that the failure of a worker has a status instead of cutting it.
const MIN_CHUNK_BYTES: usize = 64 << 10;

/// Chunks of whole lines.
type Lines = BoxStream<'static, Result<Vec<u8>, ApiError>>;

/// The query parameters that select changes.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct SelectionParameters {
    /// The results whose changes are listed, separated by commas: `communities`, `rank`, `trending`,
    /// `views` or named results. The default is all but `views`.
    results: Option<String>,
    /// List the ranks that change by at least this many units in the epoch. The default is none.
    min_rank_change: Option<u64>,
}

/// One node's access to the changes of all retained epochs.
pub(crate) struct ChangeFeed {
    context: JobContext,
    cache: Mutex<ChangeCache>,
    read_limit: Arc<Semaphore>,
    collection_limit: Semaphore,
    /// It is not that of the downloads, so that a slow one delays no subscriber.
    collection_memory: DownloadMemory,
    pub download_limit: Arc<Semaphore>,
}

impl ChangeFeed {
    /// Starts to serve the calls of other nodes.
    pub fn start(context: JobContext, spare_memory: &Arc<SpareMemory>) -> Arc<Self> {
        let feed = Arc::new(Self {
            context,
            cache: Mutex::default(),
            read_limit: Arc::new(Semaphore::new(MAX_SHARED_READ_COUNT)),
            collection_limit: Semaphore::new(MAX_COLLECTED_EVENT_COUNT),
            collection_memory: DownloadMemory::new(MemoryPool::new(
                MAX_COLLECTED_MOVE_BYTES.min(spare_memory.compute_share_bytes()),
                spare_memory,
            )),
            download_limit: Arc::new(Semaphore::new(MAX_DOWNLOAD_COUNT)),
        });
        feed.serve_requests();
        feed
    }

    fn is_social(&self) -> bool {
        matches!(self.context.jobs.get_event_format(), EventFormat::Social)
    }

    /// Returns the selection of `parameters`, or a 400 error if the job lacks a part of it.
    pub fn parse_selection(
        &self,
        parameters: SelectionParameters,
    ) -> Result<ChangeSelection, ApiError> {
        let names = parameters.results.iter().flat_map(|text| text.split(','));
        let selection = ChangeSelection {
            results: names.map(|name| name.trim().to_owned()).collect(),
            min_rank_change: parameters.min_rank_change,
        };
        let (jobs, view) = (&self.context.jobs, self.context.jobs.get_view());
        // A reader may start at an epoch of any version.
        let result_names = (0..=view.get_current_job_version())
            .flat_map(|version| list_result_names(jobs.get_identity(&view, version)))
            .flatten();
        let known_names: Vec<_> = (ChangeSelection::SOCIAL_RESULTS.into_iter())
            .chain([ChangeSelection::VIEWS])
            .filter(|_| self.is_social())
            .chain(BTreeSet::from_iter(result_names))
            .collect();
        let unknown_name =
            (selection.results.iter()).find(|it| !known_names.contains(&it.as_str()));
        let message = match (unknown_name, selection.min_rank_change) {
            (Some(name), _) => format!("results must be among {known_names:?}, got {name:?}"),
            (_, Some(0)) => "min_rank_change must be at least 1, got 0".to_owned(),
            (_, Some(_)) if !(self.is_social() && selection.includes("rank")) => {
                "min_rank_change needs the social job's rank among the results".to_owned()
            }
            _ => return Ok(selection),
        };
        Err(ApiError::invalid_request(message))
    }

    /// Streams the `selection` of the changes of the epoch of `summary`. If it `is_from_empty`, they
    /// start with a reset.
    ///
    /// # Errors
    ///
    /// Returns a 202 reply while the replay of an old epoch starts, and 410 if the previous epoch is
    /// pruned.
    pub async fn open_lines(
        &self,
        summary: &EncodedSummary,
        selection: ChangeSelection,
        is_from_empty: bool,
        policy: ReplayPolicy,
        memory: DownloadMemory,
    ) -> Result<Lines, ApiError> {
        let (epoch, is_social) = (summary.epoch, self.is_social());
        let previous_epoch = self.context.history.find_previous_epoch(epoch).await?;
        let previous_epoch = previous_epoch.filter(|_| !is_from_empty);
        let previous_summary = match previous_epoch {
            Some(previous_epoch) => Some(self.context.epochs.get_summary(previous_epoch).await?),
            None => None,
        };
        let results = self.context.jobs.list_results(epoch)?;
        if results
            .iter()
            .any(|result| selection.includes(result.name()))
        {
            self.context.jobs.check_available(epoch)?;
        }
        let source = self
            .context
            .history
            .select_change_source(previous_epoch, epoch, policy)
            .await?;
        let is_initial = previous_summary.is_none();
        let reset = (is_initial && epoch > 0).then_some(Change::Reset);
        let rescale = match is_social && selection.includes("rank") {
            true => find_rescale(&self.context, previous_summary.as_ref(), summary)?,
            false => None,
        };
        let list_views = |summary: Option<_>| {
            let summary = summary.filter(|_| is_social && selection.includes_views());
            summary.map_or(Ok(Vec::new()), decode_views)
        };
        let views = [
            list_views(previous_summary.as_ref())?,
            list_views(Some(summary))?,
        ];
        let lines = async_stream::try_stream! {
            let mut parts = Vec::new();
            if is_social {
                let rows = match is_initial {
                    true => gyre_social::stream_initial_changes(source.clone(), epoch, &selection).boxed(),
                    false => {
                        let key = (source.generation(), epoch);
                        let hold_moves = move |byte_count| async move {
                            let result = memory.hold_moves(key, byte_count).await;
                            result.map_err(|error| gyre_dataflow::QueryError::InsufficientMemory(error.to_string()))
                        };
                        gyre_social::stream_changes(&source, epoch, &selection, hold_moves).boxed()
                    }
                };
                parts.push(rows.map_ok(format_json_lines).boxed());
            }
            parts.extend(stream_views(&views, &source, epoch));
            for result in &results {
                if selection.includes(result.name()) {
                    parts.push(stream_result(result, &source, epoch, is_initial));
                }
            }
            let mut lines = format_json_lines(reset);
            for mut part in parts {
                while let Some(chunk) = part.try_next().await? {
                    lines.extend(chunk);
                    if lines.len() >= MIN_CHUNK_BYTES {
                        yield std::mem::take(&mut lines);
                    }
                }
            }
            lines.extend(format_json_lines(rescale));
            yield lines;
        };
        Ok(lines.boxed())
    }

    /// Adds the changes of `epoch` to `data`, the JSON object of its `complete` event.
    pub async fn extend_event(
        self: &Arc<Self>,
        data: &mut String,
        epoch: Epoch,
        selection: &ChangeSelection,
        reservation: &Reservation,
    ) -> Result<(), ApiError> {
        assert_eq!(data.pop(), Some('}'), "data must be a JSON object");
        let Some(lines) = self.get_shared_lines(epoch, selection).await? else {
            data.push_str(r#","changes_omitted":true}"#);
            return Ok(());
        };
        reservation.charge_json(lines.len())?;
        let rows = str::from_utf8(&lines).expect("JSON is UTF-8").trim_end();
        data.extend([r#","changes":["#, &rows.replace('\n', ","), "]}"]);
        Ok(())
    }
}

/// Streams the changes of each view that is among the previous or the current `views`.
fn stream_views<'a>(
    views: &'a [Vec<ViewSummary>; 2],
    source: &'a Workers,
    epoch: Epoch,
) -> Vec<BoxStream<'a, Result<Vec<u8>, QueryError>>> {
    let stream_view = |name: &'a String| {
        let [previous, current] =
            (views.each_ref()).map(|views| views.iter().find(|view| view.name == *name));
        let rows = ViewReader::new(source, name, epoch).stream_changes(previous, current);
        rows.map_ok(format_json_lines).boxed()
    };
    let names = BTreeSet::from_iter(views.iter().flatten().map(|view| &view.name));
    names.into_iter().map(stream_view).collect()
}

fn stream_result<'a>(
    result: &'a ResultReader,
    source: &'a Workers,
    epoch: Epoch,
    is_initial: bool,
) -> BoxStream<'a, Result<Vec<u8>, QueryError>> {
    let rows = match is_initial {
        true => result.stream_initial_changes(source, epoch),
        false => result.stream_changes(source, epoch),
    };
    rows.map_ok(format_json_lines).boxed()
}

/// Returns a row if the seed scale of `summary` differs from that of `previous`, which has the same job version.
fn find_rescale(
    context: &JobContext,
    previous: Option<&EncodedSummary>,
    summary: &EncodedSummary,
) -> Result<Option<Change>, ApiError> {
    let view = context.jobs.get_view();
    let identity = context
        .jobs
        .get_identity(&view, view.find_job_version(summary.epoch));
    let rule = RankScale::from_identity(identity);
    let get_scale_and_units = |summary| {
        let content = decode_summary(summary)?.content;
        let units = content.units_per_seed;
        let scale = rule.map_or(units, |rule| {
            rule.compute_seed_scale(units, content.edge_count)
        });
        Ok::<_, ApiError>((scale, units))
    };
    let (previous_scale, _) = previous.map_or(Ok((0, 0)), get_scale_and_units)?;
    let (scale, units_per_seed) = get_scale_and_units(summary)?;
    Ok((scale != previous_scale).then_some(Change::Rescale { units_per_seed }))
}
