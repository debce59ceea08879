//! The changes of an epoch as JSON Lines, for the built-in and the named results.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use futures::future::{BoxFuture, Shared};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use gyre_cluster::Workers;
use gyre_dataflow::QueryError;
use gyre_job::{ResultReader, list_result_names};
use gyre_model::api::{Change, ChangeSelection, ErrorCode};
use gyre_model::{Epoch, EventFormat};
use gyre_service::control::Summary;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::Semaphore;
use utoipa::IntoParams;

use crate::download::format_json_lines;
use crate::social::decode_summary;
use crate::{ApiError, JobContext};

/// The most bytes of changes in one `complete` event.
const MAX_EVENT_BYTES: usize = 4 << 20;

/// The number of recent events whose changes other subscribers of this node reuse.
const SHARED_EVENT_COUNT: usize = 8;

/// Bounds the memory of the events that are being collected.
const MAX_COLLECTED_EVENT_COUNT: usize = 8;

/// Bounds the memory of the changes that are being streamed.
const MAX_DOWNLOAD_COUNT: usize = 32;

/// A smaller reply is sent at once, so that the failure of a worker has a status instead of cutting it.
const MIN_CHUNK_BYTES: usize = 64 << 10;

/// Chunks of whole lines.
type Lines = BoxStream<'static, Result<Vec<u8>, ApiError>>;
type SharedField = Shared<BoxFuture<'static, Result<Arc<str>, ApiError>>>;

/// The query parameters that select changes.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct SelectionParameters {
    /// The results whose changes are listed, separated by commas: `communities`, `rank`, `trending`
    /// or named results. The default is all.
    results: Option<String>,
    /// List the ranks that change by at least this many units in the epoch. The default is none.
    min_rank_change: Option<u64>,
}

/// One node's access to the changes of all retained epochs.
pub(crate) struct ChangeFeed {
    context: JobContext,
    recent_fields: Mutex<VecDeque<(Epoch, ChangeSelection, SharedField)>>,
    collection_limit: Semaphore,
    pub download_limit: Arc<Semaphore>,
}

impl ChangeFeed {
    pub fn new(context: JobContext) -> Self {
        Self {
            context,
            recent_fields: Mutex::default(),
            collection_limit: Semaphore::new(MAX_COLLECTED_EVENT_COUNT),
            download_limit: Arc::new(Semaphore::new(MAX_DOWNLOAD_COUNT)),
        }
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

    /// Streams the `selection` of the changes of the epoch of `summary`.
    ///
    /// # Errors
    ///
    /// Returns a 202 reply while the replay of an old epoch starts, and 410 if the previous epoch is
    /// pruned.
    pub async fn open_lines(
        &self,
        summary: &Summary,
        selection: ChangeSelection,
    ) -> Result<Lines, ApiError> {
        let (epoch, is_social) = (summary.epoch, self.is_social());
        let previous_summary = match self.context.history.find_previous_epoch(epoch).await? {
            Some(previous_epoch) => Some(self.context.epochs.get_summary(previous_epoch).await?),
            None => None,
        };
        let source = self.context.history.select_sequential_source(epoch).await?;
        let results = self.context.jobs.list_results(epoch)?;
        let is_initial = previous_summary.is_none();
        let reset = (is_initial && epoch > 0).then_some(Change::Reset);
        let rescale = match is_social && selection.includes("rank") {
            true => find_rescale(previous_summary.as_ref(), summary)?,
            false => None,
        };
        let lines = async_stream::try_stream! {
            let mut parts = Vec::new();
            if is_social {
                let rows = match is_initial {
                    true => gyre_social::stream_initial_changes(source.clone(), epoch, &selection).boxed(),
                    false => gyre_social::stream_changes(&source, epoch, &selection).boxed(),
                };
                parts.push(rows.map_ok(format_json_lines).boxed());
            }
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

    /// Returns the JSON member that adds the changes of `summary` to its `complete` event. The
    /// subscribers with an equal `selection` share the requests to the workers.
    pub async fn get_event_field(
        self: &Arc<Self>,
        summary: &Summary,
        selection: &ChangeSelection,
    ) -> Result<Arc<str>, ApiError> {
        let field = self.find_or_collect_field(summary, selection);
        let result = field.clone().await;
        if result.is_err() {
            (self.recent_fields.lock()).retain(|(_, _, other)| !other.ptr_eq(&field));
        }
        result
    }

    fn find_or_collect_field(
        self: &Arc<Self>,
        summary: &Summary,
        selection: &ChangeSelection,
    ) -> SharedField {
        let mut fields = self.recent_fields.lock();
        if let Some(entry) = (fields.iter()).find(|it| (it.0, &it.1) == (summary.epoch, selection))
        {
            return entry.2.clone();
        }
        // A subscriber's stream is not polled while its client does not read.
        let task = tokio::spawn(Arc::clone(self).collect_field(summary.clone(), selection.clone()));
        let field = task.map(|it| it.map_err(|error| ApiError::new(ErrorCode::Internal, error))?);
        let field = field.boxed().shared();
        fields.push_front((summary.epoch, selection.clone(), field.clone()));
        fields.truncate(SHARED_EVENT_COUNT);
        field
    }

    async fn collect_field(
        self: Arc<Self>,
        summary: Summary,
        selection: ChangeSelection,
    ) -> Result<Arc<str>, ApiError> {
        let mut chunks = self.open_lines(&summary, selection).await?;
        let _permit = self.collection_limit.acquire().await;
        let mut lines = Vec::new();
        while let Some(chunk) = chunks.try_next().await? {
            lines.extend(chunk);
            if lines.len() > MAX_EVENT_BYTES {
                return Ok(r#""changes_omitted":true"#.into());
            }
        }
        let rows = str::from_utf8(&lines).expect("JSON is UTF-8").trim_end();
        Ok(format!(r#""changes":[{}]"#, rows.replace('\n', ",")).into())
    }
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

fn find_rescale(previous: Option<&Summary>, summary: &Summary) -> Result<Option<Change>, ApiError> {
    let get_units = |summary| decode_summary(summary).map(|it| it.content.units_per_seed);
    let (previous_units, units_per_seed) =
        (previous.map_or(Ok(0), get_units)?, get_units(summary)?);
    Ok((units_per_seed != previous_units).then_some(Change::Rescale { units_per_seed }))
}
