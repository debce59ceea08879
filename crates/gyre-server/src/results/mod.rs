//! The API of a user's job: its events and named results, and the social job's API if it extends it.

mod events;
mod folding;
mod queries;
mod subscription;

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRef, State};
use axum::http::Uri;
use bytes::Bytes;
use gyre_job::{ConfiguredJob, ResultReader};
use gyre_model::api::{ErrorCode, JobSummary, ResultStatus};
use gyre_model::{BATCH_CONTENT_TYPE, EventFormat};
use gyre_service::control::Summary;
use serde::Serialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(crate) use self::folding::KeyedFolding;
use self::subscription::ResultSubscription;
use crate::extract::Query;
use crate::job::{convert_seal_time, reject_event};
use crate::settings::{JobParameters, find_job_settings};
use crate::social::MAX_CONCURRENT_DOWNLOADS;
use crate::{
    ApiError, EncodedBatch, EpochSource, EpochTracker, JobApi, JobContext, Scope, SocialApi,
    Subscription,
};

/// The [`JobApi`] of a job that is not built in.
pub(crate) struct ResultsApi {
    results: Arc<Results>,
    social: Option<SocialApi>,
}

struct Results {
    context: JobContext,
    job: Arc<ConfiguredJob>,
    download_limit: Arc<Semaphore>,
}

impl Results {
    /// Returns the result that is called `name`, or a 404 error.
    fn find_result(&self, name: &str) -> Result<&ResultReader, ApiError> {
        self.job.find_result(name).ok_or_else(|| {
            let names = Vec::from_iter(self.job.results().iter().map(ResultReader::name));
            let message = format!("there is no result {name:?}; the job's results are {names:?}");
            ApiError::new(ErrorCode::NotFound, message)
        })
    }

    /// Returns what answers the queries of the epoch of `summary`.
    async fn select_source(&self, summary: &Summary) -> Result<EpochSource, ApiError> {
        self.context.history.select_source(summary).await
    }

    fn decode_summary(&self, summary: &Summary) -> Result<JobSummary, ApiError> {
        let totals = self.job.decode_totals(&summary.payload);
        Ok(JobSummary {
            status: ResultStatus::Complete,
            epoch: summary.epoch,
            sealed_at: Some(convert_seal_time(summary)),
            totals: totals.map_err(|error| ApiError::new(ErrorCode::Internal, error))?,
        })
    }

    /// Returns the JSON of `summary`, which extends `social_json` if the job has one.
    fn render_summary(
        &self,
        summary: &Summary,
        social_json: Option<&str>,
    ) -> Result<String, ApiError> {
        let summary = self.decode_summary(summary)?;
        Ok(match social_json {
            Some(json) => append_field(json, "results", &summary.totals.results),
            None => format_json(&summary),
        })
    }
}

impl FromRef<Arc<Results>> for EpochTracker {
    fn from_ref(results: &Arc<Results>) -> Self {
        results.context.epochs.clone()
    }
}

impl ResultsApi {
    /// Creates the API of a node that runs `job`.
    pub fn new(context: JobContext, job: Arc<ConfiguredJob>) -> Self {
        let is_social = matches!(job.application().event_format(), EventFormat::Social);
        Self {
            social: is_social.then(|| SocialApi::new(context.clone(), job.settings().clone())),
            results: Arc::new(Results {
                context,
                job,
                download_limit: Arc::new(Semaphore::new(MAX_CONCURRENT_DOWNLOADS)),
            }),
        }
    }
}

impl JobApi for ResultsApi {
    fn encode_batch(&self, media_type: &str, body: Bytes) -> Result<EncodedBatch, ApiError> {
        let application = self.results.job.application();
        let EventFormat::Json(events) = application.event_format() else {
            return crate::social::encode_batch(media_type, body);
        };
        if media_type == BATCH_CONTENT_TYPE {
            return Err(ApiError::invalid_request(format!(
                "job {} accepts only JSON Lines, got the social job's {media_type}",
                application.name()
            )));
        }
        Ok(EncodedBatch {
            event_count: events.count_events(&body).map_err(reject_event)?,
            payload: body,
            required_scope: Scope::Write,
            is_removal: false,
        })
    }

    fn render_summary(&self, summary: &Summary) -> Result<Box<RawValue>, ApiError> {
        let social = self.social.as_ref();
        let social_json = social.map(|api| api.render_summary(summary)).transpose()?;
        let json =
            (self.results).render_summary(summary, social_json.as_deref().map(RawValue::get))?;
        Ok(RawValue::from_string(json).expect("a summary is valid JSON"))
    }

    fn list_subscription_parameters(&self) -> Vec<(&'static str, &'static str)> {
        (self.social.iter())
            .flat_map(|social| social.list_subscription_parameters())
            .chain([("key", "Add the values of `RESULT/KEY` to each event.")])
            .collect()
    }

    fn open_subscription(&self, uri: &Uri) -> Result<Box<dyn Subscription>, ApiError> {
        let social = self.social.as_ref();
        let social = social.map(|api| api.open_subscription(uri)).transpose()?;
        let results = Arc::clone(&self.results);
        Ok(Box::new(ResultSubscription::parse(results, social, uri)?))
    }

    fn create_routes(&self) -> OpenApiRouter {
        let routes = OpenApiRouter::new()
            .routes(routes!(queries::list_rows))
            .routes(routes!(queries::get_values))
            .routes(routes!(queries::get_provisional_values));
        let state = Arc::clone(&self.results);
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
    State(results): State<Arc<Results>>,
    Query(parameters): Query<JobParameters>,
) -> Result<Json<Value>, ApiError> {
    let settings = find_job_settings(&results.context, parameters).await?;
    Ok(Json(json!({
        "epochs": settings.epochs,
        "retention": settings.retention,
        "parameters": settings.parameters,
    })))
}
