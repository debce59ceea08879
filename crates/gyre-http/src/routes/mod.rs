//! The routes that do not depend on the job, and the assembly of the router.

mod activation;
mod backup;
mod changes;
mod command_fences;
mod deployment_history;
mod deployments;
mod history_fence;
mod input;
mod membership;
mod monitoring;
mod producers;
pub(crate) mod reply_headers;
mod retention;
mod settings;
mod submission_order;
mod subscribe;
mod summaries;
mod validation;

use std::sync::Arc;

use axum::Router;
use axum::extract::FromRef;
use axum::http::{HeaderValue, Method, Uri, header};
use axum::middleware::{
    from_fn, from_fn_with_state, map_request_with_state, map_response, map_response_with_state,
};
use axum::response::Response;
use axum::routing::get;
use bytes::Bytes;
use gyre_job::ConfiguredJob;
use gyre_model::api::ErrorCode;
use gyre_node::NodeHandle;
use gyre_protocol::control::ClusterView;
use tokio::sync::Semaphore;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::backup::HistoryDescription;
pub use self::deployments::{convert_regions, describe_regions};
pub use self::membership::{ClusterDescription, NodeCertificates};
pub(crate) use self::validation::find_invalid_lines;
use crate::SpareMemory;
use crate::calls::CallRouter;
use crate::change_feed::ChangeFeed;
use crate::connection::{ReadLimit, limit_reads};
use crate::download::MAX_CONCURRENT_DOWNLOADS;
use crate::job_catalog::JobCatalog;
use crate::metrics::{self, ServerMetrics};
use crate::request_check::RejectUndeclaredInput;
use crate::{
    AccessConfig, ApiError, EpochTracker, HistoryAccess, JobApi, JobContext, access, openapi,
};

/// The configuration of a node's HTTP server.
#[derive(Clone, Debug)]
pub struct ServerConfig {
    /// Who may use the API until the cluster has settings.
    pub access: AccessConfig,
    /// The text of the job file, which is passed on to joining nodes.
    pub job_file: String,
    /// The view in the data directory, or else the default one.
    pub stored_view: Arc<ClusterView>,
    /// The public part of the credentials with which the node runs, if it uses TLS.
    pub certificates: Option<NodeCertificates>,
}

struct Server {
    node: NodeHandle,
    job: Arc<JobApi>,
    jobs: Arc<JobCatalog>,
    epochs: EpochTracker,
    history: Arc<HistoryAccess>,
    change_feed: Arc<ChangeFeed>,
    submission_order: submission_order::SubmissionOrder,
    metrics: Arc<ServerMetrics>,
    config: ServerConfig,
}

impl FromRef<Arc<Server>> for EpochTracker {
    fn from_ref(server: &Arc<Server>) -> Self {
        server.epochs.clone()
    }
}

/// Creates the whole API of `node`, which was started with `job`.
///
/// # Panics
///
/// Panics outside a Tokio runtime.
pub fn create_router(
    node: NodeHandle,
    config: ServerConfig,
    job: Arc<ConfiguredJob>,
    spare_memory: &Arc<SpareMemory>,
) -> Router {
    let access = Arc::new(access::AccessControl {
        node: node.clone(),
        stored_config: config.access.clone(),
        stored_settings: config.stored_view.settings.clone(),
        has_tls: config.certificates.is_some(),
    });
    let metrics = Arc::<ServerMetrics>::default();
    let epochs = EpochTracker::start(node.clone(), Arc::clone(&metrics));
    let calls = CallRouter::start(node.clone());
    access::serve_settings_checks(node.clone(), &calls);
    let (job_file, stored_view) = (config.job_file.clone(), Arc::clone(&config.stored_view));
    let jobs = JobCatalog::start(node.clone(), job, job_file, stored_view, &calls);
    let context = JobContext {
        history: HistoryAccess::start(node.clone(), epochs.clone(), Arc::clone(&jobs), &calls),
        calls,
        jobs: Arc::clone(&jobs),
        node: node.clone(),
        epochs: epochs.clone(),
        download_limit: Arc::new(Semaphore::new(MAX_CONCURRENT_DOWNLOADS)),
    };
    let history_layer = map_request_with_state(node.clone(), history_fence::check_history_id);
    let header_layer = map_response_with_state(node.clone(), reply_headers::add_node_headers);
    let refusal_layer = map_response_with_state(node.clone(), activation::explain_refusal);
    let history = Arc::clone(&context.history);
    let change_feed = ChangeFeed::start(context.clone(), spare_memory);
    let job = Arc::new(JobApi::new(context));
    let job_routes = job.create_routes();
    let server = Arc::new(Server {
        history,
        change_feed,
        node,
        job,
        jobs,
        epochs,
        submission_order: Default::default(),
        metrics: Arc::clone(&metrics),
        config,
    });

    let public_routes = OpenApiRouter::new()
        .routes(routes!(monitoring::check_health))
        .routes(routes!(monitoring::check_readiness))
        .with_state(Arc::clone(&server));
    let read_routes = OpenApiRouter::new()
        .routes(routes!(summaries::get_summary))
        .routes(routes!(summaries::find_summaries))
        .routes(routes!(changes::list_changes))
        .routes(subscribe::create_route(&server.job))
        .with_state(Arc::clone(&server))
        .merge(job_routes)
        .route_layer(from_fn_with_state(ReadLimit::default(), limit_reads));
    let (router, mut description) =
        OpenApiRouter::with_openapi(openapi::BaseDescription::openapi())
            .routes(routes!(input::append_events))
            .routes(routes!(validation::validate_events))
            .routes(routes!(
                producers::get_producer,
                producers::register_producer,
                producers::delete_producer
            ))
            .routes(routes!(
                producers::list_producers,
                producers::create_temporary_producer,
                producers::delete_producers
            ))
            .routes(routes!(producers::get_producer_fence))
            .routes(routes!(input::get_log_epochs))
            .routes(routes!(input::seal_epoch))
            .routes(routes!(command_fences::get_command_fence))
            .routes(routes!(command_fences::get_membership_fence))
            .routes(routes!(retention::list_pins))
            .routes(routes!(retention::force_snapshot))
            .routes(routes!(retention::erase_files))
            .routes(routes!(retention::add_pin, retention::delete_pin))
            .routes(routes!(
                retention::prune_epochs,
                retention::get_prune_progress
            ))
            .routes(routes!(deployments::get_deployments))
            .routes(routes!(
                deployments::start_deployment,
                deployments::cancel_deployment
            ))
            .routes(routes!(settings::list_settings))
            .routes(routes!(settings::set_setting, settings::unset_setting))
            .routes(routes!(settings::list_tokens, settings::add_token))
            .routes(routes!(settings::revoke_token))
            .routes(routes!(monitoring::get_status))
            .routes(routes!(monitoring::get_metrics))
            .routes(routes!(backup::describe_history))
            .routes(routes!(backup::capture_state))
            .routes(routes!(backup::read_commands))
            .routes(routes!(backup::read_summaries))
            .routes(routes!(
                activation::get_activation,
                activation::activate_node
            ))
            .routes(routes!(membership::describe_cluster))
            .routes(routes!(membership::admit_node))
            .routes(routes!(membership::remove_node))
            .routes(routes!(membership::start_drain, membership::cancel_drain))
            .with_state(server)
            .merge(read_routes)
            .route_layer(history_layer)
            .route_layer(from_fn(access::enforce_revocations))
            .reject_undeclared_input()
            .route_layer(from_fn_with_state(
                Arc::clone(&access),
                access::authenticate,
            ))
            .merge(public_routes.reject_undeclared_input())
            .split_for_parts();

    openapi::add_common_parts(&mut description);
    let description = Bytes::from(
        description
            .to_json()
            .expect("the description is serializable"),
    );
    router
        .route(
            "/openapi.json",
            get(([(header::CONTENT_TYPE, "application/json")], description)),
        )
        .route_layer(from_fn_with_state(metrics, metrics::record_request))
        .merge(crate::dashboard::create_routes())
        .fallback(reject_path)
        .method_not_allowed_fallback(reject_method)
        .layer(refusal_layer)
        .layer(header_layer)
        .layer(access::create_cors_layer())
        .layer(from_fn_with_state(access, access::check_origin))
        .layer(map_response(forbid_content_sniffing))
}

async fn reject_path(uri: Uri) -> ApiError {
    let message = format!(
        "there is no route {}; /openapi.json lists all routes",
        uri.path()
    );
    ApiError::new(ErrorCode::NotFound, message)
}

async fn reject_method(method: Method, uri: Uri) -> ApiError {
    ApiError::new(
        ErrorCode::MethodNotAllowed,
        format!("{} does not support {method}", uri.path()),
    )
}

/// Replies contain untrusted text, which a browser must never interpret as HTML.
async fn forbid_content_sniffing(mut response: Response) -> Response {
    response.headers_mut().insert(
        header::X_CONTENT_TYPE_OPTIONS,
        HeaderValue::from_static("nosniff"),
    );
    response
}
