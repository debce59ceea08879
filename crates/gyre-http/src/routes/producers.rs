//! Creating, reading and deleting producers.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use gyre_model::api::{ErrorReply, FenceReply, NamedProducer, ProducerList, ProducerReply};
use gyre_protocol::input::{
    PRODUCER_PAGE_LENGTH, ProducerRange, ProducerSelection, ProducerStatus,
    TEMPORARY_PRODUCER_PREFIX,
};
use serde::Deserialize;
use utoipa::IntoParams;

use super::Server;
use crate::connection::Reservation;
use crate::extract::{Path, Query};
use crate::limited_work::run_within_limit;
use crate::{ApiError, ReplyBudget};

fn convert_status(status: ProducerStatus) -> ProducerReply {
    ProducerReply {
        next_sequence: status.next_sequence,
        cursor: status.cursor,
        generation: status.generation,
    }
}

/// Get the next sequence and the cursor of a producer.
#[utoipa::path(
    get, path = "/v1/producers/{name}", tag = "input",
    params(("name" = String, Path, description = "The producer's name, percent-encoded.")),
    responses((status = 200, description = "The position after every acknowledged batch.", body = ProducerReply)),
)]
pub(super) async fn get_producer(
    State(server): State<Arc<Server>>,
    Path(name): Path<String>,
) -> Result<Json<ProducerReply>, ApiError> {
    let result = server.node.get_producer(name).await;
    Ok(Json(convert_status(
        result.map_err(ApiError::from_log_read)?,
    )))
}

/// Create a permanent producer, unless it exists.
///
/// Its first batch would create it too. This request finds a full partition before anything is sent,
/// and fixes the `generation` of a name that has been deleted.
#[utoipa::path(
    put, path = "/v1/producers/{name}", tag = "input",
    params(("name" = String, Path, description = "The producer's name, percent-encoded.")),
    responses(
        (status = 200, description = "The producer exists.", body = ProducerReply),
        (status = 409, description = "The partition has too many producers.", body = ErrorReply),
    ),
)]
pub(super) async fn register_producer(
    State(server): State<Arc<Server>>,
    Path(name): Path<String>,
) -> Result<Json<ProducerReply>, ApiError> {
    if name.starts_with(TEMPORARY_PRODUCER_PREFIX) {
        return Err(ApiError::invalid_request(format!(
            "name must not start with {TEMPORARY_PRODUCER_PREFIX:?}; POST /v1/producers creates a temporary producer"
        )));
    }
    let status = server.node.register_producer(name).await?;
    Ok(Json(convert_status(status)))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct CreateParameters {
    /// The producer's partition, modulo the number of partitions. By default it is random.
    partition: Option<u64>,
}

/// Create a temporary producer with a new name.
///
/// A partition keeps the 20,000 most recently used ones, and rejects the batches of all others.
#[utoipa::path(
    post, path = "/v1/producers", tag = "input", params(CreateParameters),
    responses((status = 200, description = "The new producer.", body = NamedProducer)),
)]
pub(super) async fn create_temporary_producer(
    State(server): State<Arc<Server>>,
    Query(parameters): Query<CreateParameters>,
) -> Result<Json<NamedProducer>, ApiError> {
    let mut name = format!("{TEMPORARY_PRODUCER_PREFIX}{:032x}", rand::random::<u128>());
    name.extend(parameters.partition.map(|number| format!("@{number}")));
    let position = convert_status(server.node.register_producer(name.clone()).await?);
    Ok(Json(NamedProducer { name, position }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ListParameters {
    /// List only the names that start with this text.
    prefix: Option<String>,
    /// The `next_after` of the previous page.
    after: Option<String>,
}

/// List the producers in order of name, 1,000 per page.
#[utoipa::path(
    get, path = "/v1/producers", tag = "input", params(ListParameters),
    responses((status = 200, description = "One page of producers.", body = ProducerList)),
)]
pub(super) async fn list_producers(
    State(server): State<Arc<Server>>,
    Query(parameters): Query<ListParameters>,
    budget: ReplyBudget,
) -> Result<Json<ProducerList>, ApiError> {
    let range = ProducerRange {
        prefix: parameters.prefix.unwrap_or_default(),
        after: parameters.after.unwrap_or_default(),
    };
    let read_page = |reservation: Reservation| {
        let (node, range) = (server.node.clone(), range.clone());
        let listing =
            async move { (node.list_producers(range).await).map_err(ApiError::from_log_read) };
        let page = run_within_limit(budget.get_log_read_limit(), "pages of the log", listing);
        async move {
            let page = page.await?;
            let lengths = (page.iter())
                .map(|(name, it)| name.len() + it.cursor.as_ref().map_or(0, String::len));
            reservation.charge_json(lengths.sum())?;
            Ok(page)
        }
    };
    let page = budget.build_reply(0, read_page).await?;
    let next_after = page.keys().nth(PRODUCER_PAGE_LENGTH - 1).cloned();
    let producers = page.into_iter().map(|(name, status)| NamedProducer {
        name,
        position: convert_status(status),
    });
    Ok(Json(ProducerList {
        producers: producers.collect(),
        next_after,
    }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct FenceParameters {
    /// The producer to delete. Without it, the fence is for a deletion by prefix.
    name: Option<String>,
}

/// Get a fence, with which a deletion of producers takes effect at most once.
///
/// It is the current generation. The deletion spares the producers of later ones, and starts the next.
#[utoipa::path(
    get, path = "/v1/producer-fence", tag = "input", params(FenceParameters),
    responses((status = 200, description = "The current fence.", body = FenceReply)),
)]
pub(super) async fn get_producer_fence(
    State(server): State<Arc<Server>>,
    Query(FenceParameters { name }): Query<FenceParameters>,
) -> Result<Json<FenceReply>, ApiError> {
    let result = server.node.get_producer_generation(name).await;
    let fence = result.map_err(ApiError::from_log_read)?.to_string();
    Ok(Json(FenceReply { fence }))
}

async fn delete_selection(
    server: &Server,
    selection: ProducerSelection,
    fence: Option<u64>,
) -> Result<StatusCode, ApiError> {
    let name =
        matches!(selection, ProducerSelection::Name(_)).then(|| selection.as_str().to_owned());
    // The deletion advances the generation beyond its fence, so an invented one could overflow it.
    if let Some(fence) = fence
        && fence > server.node.get_producer_generation(name).await?
    {
        return Err(ApiError::invalid_request(format!(
            "fence {fence} is not from /v1/producer-fence for these producers"
        )));
    }
    server.node.delete_producers(selection, fence).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct DeleteByNameParameters {
    /// The reply of `GET /v1/producer-fence?name=`, which makes a retry safe.
    #[param(value_type = Option<String>)]
    fence: Option<u64>,
}

/// Delete a producer's sequence, cursor and receipts.
///
/// Its events stay saved, and its name starts again at sequence 0, in a new generation. It needs
/// the admin token.
#[utoipa::path(
    delete, path = "/v1/producers/{name}", tag = "input",
    params(("name" = String, Path, description = "The producer's name, percent-encoded."), DeleteByNameParameters),
    responses(
        (status = 204, description = "The producer does not exist, or is newer than `fence`."),
        (status = 428, description = "The name has been deleted before, and `fence` is missing.", body = ErrorReply),
    ),
)]
pub(super) async fn delete_producer(
    State(server): State<Arc<Server>>,
    Path(name): Path<String>,
    Query(DeleteByNameParameters { fence }): Query<DeleteByNameParameters>,
) -> Result<StatusCode, ApiError> {
    delete_selection(&server, ProducerSelection::Name(name), fence).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct DeleteParameters {
    /// The start of the names to delete. It must not be empty.
    prefix: String,
    /// The reply of `GET /v1/producer-fence`, which makes a retry safe.
    #[param(value_type = Option<String>)]
    fence: Option<u64>,
}

/// Delete every producer whose name starts with a prefix.
///
/// It needs the admin token.
#[utoipa::path(
    delete, path = "/v1/producers", tag = "input", params(DeleteParameters),
    responses(
        (status = 204, description = "No such producer exists, except those newer than `fence`."),
        (status = 428, description = "The prefix has been deleted before, and `fence` is missing.", body = ErrorReply),
    ),
)]
pub(super) async fn delete_producers(
    State(server): State<Arc<Server>>,
    Query(DeleteParameters { prefix, fence }): Query<DeleteParameters>,
) -> Result<StatusCode, ApiError> {
    if prefix.is_empty() {
        return Err(ApiError::invalid_request("prefix must not be empty"));
    }
    delete_selection(&server, ProducerSelection::Prefix(prefix), fence).await
}
