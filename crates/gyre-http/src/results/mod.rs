//! The API of any job: its events, its summary, its named results, and those of the social job if
//! it includes that.

mod events;
mod queries;
mod subscription;

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRef, State};
use bytes::Bytes;
use gyre_job::{ResultReader, decode_totals, list_result_names};
use gyre_model::api::{ErrorCode, JobSummary, ResultStatus};
use gyre_model::{BATCH_CONTENT_TYPE, Epoch, EventFormat};
use gyre_node::Workers;
use gyre_protocol::control::EncodedSummary;
use serde::Serialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::sync::MutexGuard;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(crate) use self::subscription::SubscriptionEncoder;
use crate::extract::Query;
use crate::job::{convert_seal_time, count_job_events};
use crate::settings::{JobParameters, find_job_settings};
use crate::social::{self, SocialApi};
use crate::{ApiError, EncodedBatch, EpochTracker, JobContext};

/// The part of the HTTP API that depends on the job.
pub(crate) struct JobApi {
    context: JobContext,
    social: Option<Arc<SocialApi>>,
}

impl JobApi {
    /// Returns the result of `epoch` that is called `name`, or a 404 error, or a 409 error if its binary
    /// is gone. [`Epoch::MAX`] selects the active job version.
    fn find_result(&self, name: &str, epoch: Epoch) -> Result<ResultReader, ApiError> {
        let results = self.context.jobs.list_results(epoch)?;
        let result = (results.iter().find(|it| it.name() == name).cloned()).ok_or_else(|| {
            let names = Vec::from_iter(results.iter().map(ResultReader::name));
            let message = format!("there is no result {name:?}; the job's results are {names:?}");
            ApiError::new(ErrorCode::NotFound, message)
        })?;
        self.context.jobs.check_available(epoch)?;
        Ok(result)
    }

    /// Returns what answers the queries of the epoch of `summary`.
    async fn select_source(&self, summary: &EncodedSummary) -> Result<Workers, ApiError> {
        self.context.history.select_source(summary).await
    }

    /// Returns the JSON of `summary`, which extends `social_part` if the job has one.
    fn extend_summary(
        &self,
        summary: &EncodedSummary,
        social_part: Option<impl Serialize>,
    ) -> Result<String, ApiError> {
        let (jobs, view) = (&self.context.jobs, self.context.jobs.get_view());
        let names =
            list_result_names(jobs.get_identity(&view, view.find_job_version(summary.epoch)));
        let decode_totals =
            || decode_totals(&summary.payload, names.as_deref().unwrap_or_default());
        Ok(match social_part {
            Some(part) if names.is_none() => format_json(&part),
            Some(part) => append_field(&format_json(&part), "results", &decode_totals()?.results),
            None => format_json(&JobSummary {
                status: ResultStatus::Complete,
                epoch: summary.epoch,
                sealed_at: Some(convert_seal_time(summary)),
                totals: decode_totals()?,
            }),
        })
    }
}

impl FromRef<Arc<JobApi>> for EpochTracker {
    fn from_ref(results: &Arc<JobApi>) -> Self {
        results.context.epochs.clone()
    }
}

impl JobApi {
    pub fn new(context: JobContext) -> Self {
        let is_social = matches!(context.jobs.get_event_format(), EventFormat::Social);
        Self {
            social: is_social.then(|| SocialApi::start(context.clone())),
            context,
        }
    }

    /// Validates the `body` of `POST /v1/events` and converts it to the job's input encoding.
    ///
    /// `media_type` is the request's `Content-Type` without parameters, or empty. Equal bodies give
    /// equal payloads, because the log recognizes a retry by its payload.
    pub fn encode_batch(&self, media_type: &str, body: Bytes) -> Result<EncodedBatch, ApiError> {
        let EventFormat::Json(events) = self.context.jobs.get_event_format() else {
            return social::encode_batch(media_type, body);
        };
        if media_type == BATCH_CONTENT_TYPE {
            return Err(ApiError::invalid_request(format!(
                "the job accepts only JSON Lines, got the social job's {media_type}"
            )));
        }
        let event_count = count_job_events(&self.context.node, events, &body)?;
        Ok(EncodedBatch::from_json_lines(body, event_count))
    }

    /// See [`SocialApi::prepare_seeds`].
    pub async fn prepare_seeds(&self, payload: &[u8]) -> Option<MutexGuard<'_, ()>> {
        self.social.as_ref()?.prepare_seeds(payload).await
    }

    /// Converts the job's output for a complete epoch to JSON on one line.
    pub fn render_summary(&self, summary: &EncodedSummary) -> Result<Box<RawValue>, ApiError> {
        let social_part = (self.social.as_ref()).map(|_| social::decode_summary(summary));
        let json = self.extend_summary(summary, social_part.transpose()?)?;
        Ok(RawValue::from_string(json).expect("a summary is valid JSON"))
    }

    /// Returns the name and the description of each repeatable query parameter that a
    /// [`SubscriptionEncoder`] reads.
    pub fn list_subscription_parameters(&self) -> Vec<(&'static str, &'static str)> {
        let key = ("key", "Add the values of `RESULT/KEY` to each event.");
        (self.social.iter())
            .flat_map(|_| SocialApi::SUBSCRIPTION_PARAMETERS)
            .chain([key])
            .collect()
    }

    /// Returns the job's own routes. Every valid token can call them.
    pub fn create_routes(self: &Arc<Self>) -> OpenApiRouter {
        // An upgrade can add named results to the built-in job.
        let routes = OpenApiRouter::new()
            .routes(routes!(queries::list_rows))
            .routes(routes!(queries::get_values))
            .routes(routes!(queries::get_provisional_values));
        let state = Arc::clone(self);
        match &self.social {
            Some(social) => routes.with_state(state).merge(social.create_routes()),
            None => routes
                .routes(routes!(get_job_settings))
                .routes(routes!(events::read_events))
                .with_state(state),
        }
    }
}

fn format_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("a reply is serializable")
}

/// Returns the nonempty JSON `object` with the field `name` added.
fn append_field(object: &str, name: &str, value: &impl Serialize) -> String {
    let fields = object.strip_suffix('}').expect("object ends with a brace");
    format!("{fields},\"{name}\":{}}}", format_json(value))
}

/// Get the job's settings.
#[utoipa::path(
    get, path = "/v1/job", tag = "operations", params(JobParameters),
    responses((status = 200, description = "The job file.", body = Object)),
)]
async fn get_job_settings(
    State(results): State<Arc<JobApi>>,
    Query(parameters): Query<JobParameters>,
) -> Result<Json<Value>, ApiError> {
    let settings = find_job_settings(&results.context, parameters).await?;
    Ok(Json(json!({
        "epochs": settings.epochs,
        "retention": settings.retention,
        "parameters": settings.parameters,
    })))
}
