//! The API of the built-in job: communities, rank and trending.

mod account_events;
mod events;
mod export;
mod export_copies;
mod export_leases;
mod paged_query;
mod provisional;
mod queries;
mod seed_preparation;
mod subscription;
mod traversal;
mod view_definitions;
mod view_memory;
mod views;

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRef, State};
use bytes::Bytes;
use gyre_model::api::ErrorCode;
use gyre_model::{
    BATCH_CONTENT_TYPE, EventBatch, GraphEvent, JobSettings, Summary, SummaryContent, mix,
    parse_json_lines,
};
use gyre_node::Workers;
use gyre_protocol::control;
use gyre_protocol::control::KeySketch;
use gyre_social::Reader;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::provisional::ProvisionalFeed;
pub(crate) use self::subscription::SocialSubscription;
pub(crate) use self::view_definitions::check_result_names;
pub(crate) use self::views::decode_views;
use crate::extract::Query;
use crate::job::{convert_seal_time, reject_event};
use crate::settings::{JobParameters, find_job_settings};
use crate::{ApiError, EncodedBatch, EpochTracker, JobContext, TokenScope};

/// The social job's part of the [`JobApi`](crate::JobApi).
pub(crate) struct SocialApi {
    context: JobContext,
    first_top_k: usize,
    provisional_feed: ProvisionalFeed,
    /// Serializes the preparations of seeds that this node requests.
    seed_lock: tokio::sync::Mutex<()>,
    tally_limit: tokio::sync::Semaphore,
}

impl SocialApi {
    /// Returns the `top_k` of the active job version.
    fn get_top_k(&self) -> usize {
        let view = self.context.node.get_view();
        let settings =
            view.and_then(|it| JobSettings::from_stored_toml(&it.get_current_job()?.job_file).ok());
        settings.map_or(self.first_top_k, |it| it.trending.top_k)
    }

    /// Returns a reader of the epoch of `summary`, or a 202 reply while it is being rebuilt.
    async fn get_reader(
        &self,
        summary: &control::EncodedSummary,
    ) -> Result<Reader<Workers>, ApiError> {
        self.context
            .history
            .select_source(summary)
            .await
            .map(Reader::new)
    }
}

impl FromRef<Arc<SocialApi>> for EpochTracker {
    fn from_ref(social: &Arc<SocialApi>) -> Self {
        social.context.epochs.clone()
    }
}

impl SocialApi {
    /// The name and the description of each query parameter that [`SocialSubscription`] reads.
    pub const SUBSCRIPTION_PARAMETERS: [(&str, &str); 2] = [
        ("accounts", "Add these accounts to each event."),
        ("communities", "Add these communities to each event."),
    ];

    /// Starts to serve the calls of other nodes.
    pub fn start(context: JobContext) -> Arc<Self> {
        account_events::serve_filter_requests(&context);
        view_memory::serve_memory_requests(&context);
        export_leases::serve_lease_requests(&context);
        Arc::new(Self {
            provisional_feed: ProvisionalFeed::start(context.node.clone()),
            first_top_k: (context
                .jobs
                .get_settings(&Default::default(), 0)
                .unwrap_or_default()
                .trending)
                .top_k,
            seed_lock: Default::default(),
            tally_limit: tokio::sync::Semaphore::new(views::MAX_CONCURRENT_TALLIES),
            context,
        })
    }

    pub fn create_routes(self: &Arc<Self>) -> OpenApiRouter {
        OpenApiRouter::new()
            .routes(routes!(get_job_settings))
            .routes(routes!(queries::get_account))
            .routes(routes!(queries::get_accounts))
            .routes(routes!(queries::list_followers))
            .routes(routes!(queries::list_following))
            .routes(routes!(queries::list_seeds))
            .routes(routes!(queries::get_community))
            .routes(routes!(queries::list_members))
            .routes(routes!(queries::list_communities))
            .routes(routes!(traversal::compute_rank))
            .routes(routes!(traversal::find_path))
            .routes(routes!(view_definitions::list_definitions))
            .routes(routes!(view_definitions::get_view_fence))
            .routes(routes!(
                view_definitions::apply_view,
                view_definitions::delete_view
            ))
            .routes(routes!(views::list_views))
            .routes(routes!(views::list_groups))
            .routes(routes!(views::list_accounts))
            .routes(routes!(views::get_group))
            .routes(routes!(views::list_group_members))
            .routes(routes!(export::export_epoch))
            .routes(routes!(events::read_events))
            .routes(routes!(provisional::get_provisional))
            .routes(routes!(provisional::get_provisional_account))
            .with_state(Arc::clone(self))
    }
}

/// Implements [`JobApi::encode_batch`](crate::JobApi::encode_batch) for the social job's events.
pub(crate) fn encode_batch(media_type: &str, body: Bytes) -> Result<EncodedBatch, ApiError> {
    let payload: Bytes = if media_type == BATCH_CONTENT_TYPE {
        EventBatch::validate(&body).map_err(reject_event)?;
        body
    } else {
        parse_json_lines(&body)
            .map_err(reject_event)?
            .finish()
            .into()
    };
    let batch = EventBatch::new(&payload).map_err(reject_event)?;
    let (event_count, mut keys) = (batch.event_count() as u32, KeySketch::default());
    let mut has_seed_events = false;
    for event in batch.graph_events() {
        has_seed_events |= event.is_seed_event();
        if let GraphEvent::Follow { source, target } | GraphEvent::Unfollow { source, target } =
            event
        {
            keys.insert_hash(mix(source));
            keys.insert_hash(mix(target));
        }
    }
    let required_scope = if has_seed_events {
        TokenScope::Admin
    } else {
        TokenScope::Write
    };
    let is_removal = batch.messages().len() == 0
        && (batch.graph_events()).all(|event| {
            matches!(
                event,
                GraphEvent::Unfollow { .. } | GraphEvent::DeleteAccount { .. }
            )
        });
    Ok(EncodedBatch {
        is_removal,
        keys,
        payload,
        event_count,
        required_scope,
    })
}

fn decode_batch(payload: &[u8]) -> Result<EventBatch<'_>, ApiError> {
    EventBatch::new(payload).map_err(|error| ApiError::new(ErrorCode::Internal, error))
}

pub(crate) fn decode_summary(summary: &control::EncodedSummary) -> Result<Summary, ApiError> {
    let content = SummaryContent::decode(&summary.payload)
        .map_err(|error| ApiError::new(ErrorCode::Internal, error))?;
    Ok(Summary {
        sealed_at: Some(convert_seal_time(summary)),
        ..Summary::new(summary.epoch, content)
    })
}

/// Get the job's settings.
#[utoipa::path(
    get, path = "/v1/job", tag = "operations", params(JobParameters),
    responses((status = 200, description = "The job file, with defaults filled in.", body = JobSettings)),
)]
async fn get_job_settings(
    State(social): State<Arc<SocialApi>>,
    Query(parameters): Query<JobParameters>,
) -> Result<Json<JobSettings>, ApiError> {
    Ok(Json(find_job_settings(&social.context, parameters).await?))
}
