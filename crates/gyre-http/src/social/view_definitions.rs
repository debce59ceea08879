//! Listing, replacing and deleting the definitions of views.
//!
//! One producer appends all catalogs, and keeps the latest in its cursor. Its sequence makes each change
//! a compare-and-swap, and is the fence of a request. Its name is empty, so no client can write, list or delete it.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::{Extension, Json};
use gyre_job::list_result_names;
use gyre_model::api::{ErrorCode, ErrorReply, FenceReply, NamedView, ViewList, ViewReceipt};
use gyre_model::{MAX_VIEW_COUNT, ViewCatalog, ViewDefinition, ViewRule};
use gyre_node::NodeHandle;
use gyre_protocol::input::{AppendRequest, BatchKind, LogError, ProducerSequence, ProducerStatus};
use gyre_social::views::{estimate_max_growth_bytes, get_view_id};
use serde::Deserialize;
use utoipa::IntoParams;

use super::SocialApi;
use super::view_memory::check_view_memory;
use super::views::ViewPath;
use crate::access::AccessGrant;
use crate::extract::{Path, Query};
use crate::{ApiError, ReplyBudget};

/// The concurrent changes that a request yields to before it is refused.
const MAX_ATTEMPT_COUNT: usize = 64;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ViewFenceQuery {
    /// The reply of `GET /v1/view-fence`. The request gets 409 if a change of any view has followed it.
    #[param(value_type = Option<String>)]
    fence: Option<u64>,
}

/// Returns the catalog after every acknowledged change, and the status of its producer.
async fn read_catalog(node: &NodeHandle) -> Result<(ViewCatalog, ProducerStatus), ApiError> {
    let status = node.get_producer(String::new()).await;
    let status = status.map_err(ApiError::from_log_read)?;
    let catalog = (status.cursor.as_deref())
        .map(serde_json::from_str)
        .transpose();
    let catalog = catalog.map_err(|error| ApiError::new(ErrorCode::Internal, error))?;
    Ok((catalog.unwrap_or_default(), status))
}

/// Fails if a view has the name of a result of the job with `identity`, which is to be deployed.
pub(crate) async fn check_result_names(
    node: &NodeHandle,
    identity: &[(String, String)],
) -> Result<(), ApiError> {
    let names = list_result_names(identity).unwrap_or_default();
    if names.is_empty() {
        return Ok(());
    }
    let (catalog, _) = read_catalog(node).await?;
    match (catalog.views.iter()).find(|view| names.contains(&view.name.as_str())) {
        None => Ok(()),
        Some(ViewDefinition { name, .. }) => Err(ApiError::invalid_request(format!(
            "the job's result {name:?} has the name of a view; define the view under another name, and run `gyre view drop {name}`"
        ))),
    }
}

impl SocialApi {
    /// Sets the rule of the view `name`, or deletes the view, unless a change has followed `fence`.
    async fn replace_rule(
        &self,
        grant: &AccessGrant,
        name: &str,
        rule: Option<ViewRule>,
        fence: Option<u64>,
    ) -> Result<Json<ViewReceipt>, ApiError> {
        (grant.confirm_validity().await).map_err(ApiError::into_refusal)?;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let (mut catalog, status) = read_catalog(&self.context.node)
                .await
                .map_err(ApiError::into_refusal)?;
            if let Some(fence) = fence.filter(|&fence| fence != status.next_sequence) {
                let message = format!(
                    "the views have changed since fence {fence}; nothing was changed; get a new one from /v1/view-fence"
                );
                return Err(ApiError::new(ErrorCode::StaleFence, message));
            }
            let former_rule = catalog.replace_rule(name, rule.clone());
            if former_rule.is_none() && rule.is_none() {
                let message = format!("view {name:?} is not defined");
                return Err(ApiError::new(ErrorCode::NotFound, message));
            }
            check_catalog(&catalog, name)?;
            // A retry, or a step towards a smaller bound, needs no further memory.
            let estimate_bytes = |rule| estimate_max_growth_bytes(rule, 0);
            if rule.as_ref().map(estimate_bytes) > former_rule.as_ref().map(estimate_bytes) {
                (check_view_memory(&self.context, &catalog, name).await)
                    .map_err(ApiError::into_refusal)?;
            }
            let producer = ProducerSequence {
                name: String::new(),
                sequence: status.next_sequence,
                cursor: Some(serde_json::to_string(&catalog).expect("a catalog is serializable")),
            };
            let request = AppendRequest {
                kind: BatchKind::Definitions,
                producer: Some(producer),
                generation: Some(status.generation),
                is_removal: rule.is_none(),
                payload: catalog.encode_payload().into(),
                ..AppendRequest::default()
            };
            match self.context.node.append(request).await {
                Err(LogError::SequenceReused { .. }) => {}
                result => {
                    return Ok(Json(ViewReceipt {
                        epoch: result?.epoch,
                    }));
                }
            }
        }
        let message = "other requests keep changing the views; nothing was changed";
        Err(ApiError::new(ErrorCode::Refused, message))
    }
}

/// Checks `catalog` after a change of the view `name`.
fn check_catalog(catalog: &ViewCatalog, name: &str) -> Result<(), ApiError> {
    let has_same_id =
        |view: &&ViewDefinition| view.name != name && get_view_id(&view.name) == get_view_id(name);
    let message = match catalog.views.iter().find(has_same_id) {
        Some(other) => format!(
            "name {name:?} has the hash of view {:?}; choose another",
            other.name
        ),
        None if catalog.views.len() > MAX_VIEW_COUNT => {
            format!("the cluster has the maximum of {MAX_VIEW_COUNT} views; delete one first")
        }
        None => return Ok(()),
    };
    Err(ApiError::invalid_request(message))
}

/// List the definitions of the views.
#[utoipa::path(
    get, path = "/v1/views", tag = "views",
    responses((status = 200, description = "The definitions after every acknowledged change.", body = ViewList<NamedView>)),
)]
pub(super) async fn list_definitions(
    State(social): State<Arc<SocialApi>>,
) -> Result<Json<ViewList>, ApiError> {
    let (catalog, _) = read_catalog(&social.context.node).await?;
    let views = catalog.views.into_iter().map(NamedView::from).collect();
    Ok(Json(ViewList { views }))
}

/// Get a fence for one attempt to define, replace or delete a view.
#[utoipa::path(
    get, path = "/v1/view-fence", tag = "views",
    responses((status = 200, description = "The current fence.", body = FenceReply)),
)]
pub(super) async fn get_view_fence(
    State(social): State<Arc<SocialApi>>,
) -> Result<Json<FenceReply>, ApiError> {
    let (_, status) = read_catalog(&social.context.node).await?;
    let fence = status.next_sequence.to_string();
    Ok(Json(FenceReply { fence }))
}

/// Define or replace a view.
///
/// It needs the admin token. A cluster has up to 16 views.
#[utoipa::path(
    put, path = "/v1/views/{name}", tag = "views", params(ViewPath, ViewFenceQuery), request_body = ViewRule,
    responses(
        (status = 200, description = "The definition is saved.", body = ViewReceipt),
        (status = 400, description = "The name, a limit or the condition is invalid; the message names its position.", body = ErrorReply),
        (status = 507, description = "The accounts that could match fit neither in memory nor on the disk.", body = ErrorReply),
    ),
)]
pub(super) async fn apply_view(
    State(social): State<Arc<SocialApi>>,
    Extension(grant): Extension<AccessGrant>,
    Path(ViewPath { name }): Path<ViewPath>,
    Query(ViewFenceQuery { fence }): Query<ViewFenceQuery>,
    budget: ReplyBudget,
    body: Body,
) -> Result<Json<ViewReceipt>, ApiError> {
    let rule = budget.get_body_budget().read_json(body).await?;
    let definition = ViewDefinition { name, rule };
    definition.validate().map_err(ApiError::invalid_request)?;
    let (jobs, view) = (&social.context.jobs, social.context.jobs.get_view());
    let rollout = view.get_pending_rollout();
    let pending_job = rollout.and_then(|rollout| rollout.request.job.as_ref());
    let identities = std::iter::once(jobs.get_identity(&view, view.get_current_job_version()))
        .chain(pending_job.map(|job| &job.identity[..]));
    if (identities.filter_map(list_result_names).flatten()).any(|name| name == definition.name) {
        let message = format!("name {:?} is that of a result of the job", definition.name);
        return Err(ApiError::invalid_request(message));
    }
    (social.replace_rule(&grant, &definition.name, Some(definition.rule), fence)).await
}

/// Delete a view.
///
/// It needs the admin token. Earlier epochs keep the view's results.
#[utoipa::path(
    delete, path = "/v1/views/{name}", tag = "views", params(ViewPath, ViewFenceQuery),
    responses(
        (status = 200, description = "The deletion is saved.", body = ViewReceipt),
        (status = 404, description = "The view is not defined.", body = ErrorReply),
    ),
)]
pub(super) async fn delete_view(
    State(social): State<Arc<SocialApi>>,
    Extension(grant): Extension<AccessGrant>,
    Path(ViewPath { name }): Path<ViewPath>,
    Query(ViewFenceQuery { fence }): Query<ViewFenceQuery>,
) -> Result<Json<ViewReceipt>, ApiError> {
    social.replace_rule(&grant, &name, None, fence).await
}
