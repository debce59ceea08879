//! Appending to the input log and sealing its epochs.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::{Extension, Json};
use bytes::Bytes;
use gyre_model::api::{ErrorCode, ErrorReply, LEADER_HEADER, LogEpochs, Receipt, SealReply};
use gyre_model::{Epoch, MAX_BATCH_BYTES};
use gyre_protocol::input::{AppendRequest, BatchKind, LogError, ProducerSequence};
use serde::Deserialize;
use utoipa::IntoParams;

use gyre_model::BATCH_CONTENT_TYPE;

use super::Server;
use super::deployment_history::check_seed_change;
use crate::access::AccessGrant;
use crate::extract::Query;
use crate::job_catalog::JobRequest;
use crate::{ApiError, EncodedBatch, ReplyBudget, TokenScope};

/// A longer body is encoded on the blocking pool, so that it does not delay other requests. This
/// length takes about a millisecond, and the pool costs two wakeups.
const MAX_INLINE_BODY_BYTES: usize = 512 << 10;

/// The longest delay of a refusal by the check of whether the batch is a retry.
const RETRY_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct AppendParameters {
    /// The producer's name. It requires `sequence`.
    producer: Option<String>,
    /// The number of batches that the producer has saved before this one.
    sequence: Option<u64>,
    /// The `generation` in the reply of `PUT /v1/producers/{name}`. A name that has been deleted needs it.
    generation: Option<u64>,
    /// Opaque text that is saved atomically with the batch. It requires `producer`.
    cursor: Option<String>,
    /// A random number from 1 to 2^32 - 1 that a writer keeps for all its attempts. Another writer's
    /// batch is then a conflict even if it has the same events. It requires `producer`.
    #[param(value_type = Option<u32>)]
    writer_id: Option<NonZeroU32>,
    /// Accept the receipt of an equal batch with any `writer_id`. This suits writers that cut the same
    /// input into the same batches. It requires `producer`.
    #[serde(default)]
    any_writer: bool,
    /// Add the batch to epoch 0, which must still be open. It needs the admin token.
    #[serde(default)]
    initial: bool,
    /// Wait until this epoch is open, add the batch to it, and seal it. It needs the admin token.
    seal_epoch: Option<Epoch>,
}

impl AppendParameters {
    fn into_producer(self) -> Result<Option<ProducerSequence>, ApiError> {
        let message = match (self.producer, self.sequence, self.cursor) {
            (None, ..) if self.writer_id.is_some() => "writer_id requires producer and sequence",
            (None, ..) if self.any_writer => "any_writer requires producer and sequence",
            (None, ..) if self.generation.is_some() => "generation requires producer and sequence",
            (None, None, None) => return Ok(None),
            (Some(name), ..) if name.is_empty() => "producer must not be empty",
            (Some(name), Some(sequence), cursor) => {
                return Ok(Some(ProducerSequence {
                    name,
                    sequence,
                    cursor,
                }));
            }
            (Some(_), None, _) => "producer requires sequence, which counts from 0",
            (None, Some(_), _) => "sequence requires producer",
            (None, None, Some(_)) => "cursor requires producer and sequence",
        };
        Err(ApiError::invalid_request(message))
    }
}

/// Save a batch of events.
///
/// The batch is atomic and lies in one epoch. A retry with the same `producer`, `sequence`, `cursor`
/// and body returns the original receipt.
#[utoipa::path(
    post, path = "/v1/events", tag = "input", params(AppendParameters),
    request_body(
        description = "Up to 16 MiB: one event per line, or the binary batch encoding.",
        content((String = "application/x-ndjson"), ("application/vnd.gyre.batch")),
    ),
    responses(
        (status = 200, description = "The batch is saved.", body = Receipt, headers(
            ("Gyre-Leader" = String, description = "The `host:port` of the partition's leader, if that is another node."),
        )),
        (status = 400, description = "A line or parameter is invalid. Nothing was saved.", body = ErrorReply),
        (status = 409, description = "The sequence is skipped, expired or reused, the `generation` is deleted, or `seal_epoch` is sealed. Nothing was saved.", body = ErrorReply),
        (status = 413, description = "The body is too long. Nothing was saved.", body = ErrorReply),
        (status = 428, description = "The producer has been deleted before, and `generation` is missing. Nothing was saved.", body = ErrorReply),
        (status = 429, description = "The cluster is overloaded. Nothing was saved.", body = ErrorReply),
        (status = 503, description = "The code is `refused` or `outcome_unknown`.", body = ErrorReply),
    ),
)]
pub(super) async fn append_events(
    State(server): State<Arc<Server>>,
    Extension(scope): Extension<TokenScope>,
    Extension(grant): Extension<AccessGrant>,
    Query(parameters): Query<AppendParameters>,
    headers: HeaderMap,
    budget: ReplyBudget,
    body: Body,
) -> Result<(HeaderMap, Json<Receipt>), ApiError> {
    let (is_initial, seal_epoch) = (parameters.initial, parameters.seal_epoch);
    if is_initial {
        scope.require(TokenScope::Admin, "the initial load")?;
    }
    if seal_epoch.is_some() {
        scope.require(TokenScope::Admin, "sealing")?;
    }
    if seal_epoch == Some(0) || seal_epoch.is_some() && is_initial {
        let message = "seal_epoch must be at least 1, and excludes initial; POST /v1/epochs/seal?epoch=0 ends the initial load";
        return Err(ApiError::invalid_request(message));
    }
    let (writer_id, generation) = (parameters.writer_id, parameters.generation);
    let matches_any_writer = parameters.any_writer;
    let producer = parameters.into_producer()?;
    let media_type = get_media_type(&headers)?;

    let body = budget
        .get_batch_budget()
        .read_body(body, MAX_BATCH_BYTES)
        .await?;
    let reservation = Arc::new(body.reservation);
    let EncodedBatch {
        payload,
        event_count,
        required_scope,
        is_removal,
        keys,
    } = encode_batch(&server, media_type, body.bytes, Arc::clone(&reservation)).await?;
    scope.require(required_scope, "an event of this batch")?;
    // Only seed events and deletions require that scope.
    let mut _guard = None;
    let needs_admission = required_scope == TokenScope::Admin;
    let is_sequence_used = needs_admission && is_sequence_used(&server, producer.as_ref()).await?;
    if needs_admission && !is_sequence_used {
        let get_complete_epoch = || *server.node.watch_complete().borrow();
        check_seed_change(&server.jobs, get_complete_epoch())?;
        if !is_initial && seal_epoch.is_none() {
            _guard = server.job.prepare_seeds(&payload).await;
            // A deployment may have started meanwhile.
            check_seed_change(&server.jobs, get_complete_epoch())?;
        }
    }
    let request = AppendRequest {
        kind: BatchKind::Events,
        producer,
        writer_id,
        matches_any_writer,
        is_sequence_used,
        generation,
        is_initial,
        is_removal,
        seal_epoch,
        event_count,
        payload,
    };
    let confirmation = async { (grant.confirm_validity().await).map_err(ApiError::into_refusal) };
    let submission = async { Ok(append_batch(&server, request).await?) };
    let receipt = (server.submission_order)
        .submit_after(confirmation, submission)
        .await?;
    drop(reservation);
    if is_initial {
        server.node.record_load_keys(keys);
    }

    let mut headers = HeaderMap::new();
    if let Some(address) = find_remote_leader(&server, receipt.partition) {
        headers.insert(LEADER_HEADER, address);
    }
    let receipt = Receipt {
        epoch: receipt.epoch,
        partition: receipt.partition as u32,
        offset: receipt.offset,
        event_count: receipt.event_count,
    };
    Ok((headers, Json(receipt)))
}

/// Returns the HTTP address of the node that should lead `partition`, unless that is this one.
fn find_remote_leader(server: &Server, partition: usize) -> Option<HeaderValue> {
    let view = server.node.get_view()?;
    let leader = view.partitions.get(partition)?.preferred_leader;
    let node = (view.nodes.get(&leader)).filter(|_| leader != server.node.node_id())?;
    HeaderValue::try_from(&node.http_address).ok()
}

/// Returns whether the producer of `batch` has saved a batch with its sequence.
async fn is_sequence_used(
    server: &Server,
    batch: Option<&ProducerSequence>,
) -> Result<bool, ApiError> {
    let Some(batch) = batch else {
        return Ok(false);
    };
    let status = server.node.get_producer(batch.name.clone()).await;
    let status = status.map_err(|error| ApiError::from_log_read(error).into_refusal())?;
    Ok(batch.sequence < status.next_sequence)
}

/// Appends `request`. Only the partition knows which batches are saved, so a refusal on the way there
/// stands only if the sequence is unused.
async fn append_batch(
    server: &Server,
    request: AppendRequest,
) -> Result<gyre_protocol::input::Receipt, LogError> {
    let result = server.node.append(request.clone()).await;
    if request.is_sequence_used
        || !matches!(
            result,
            Err(LogError::Overloaded { .. } | LogError::Refused(_))
        )
    {
        return result;
    }
    let check = is_sequence_used(server, request.producer.as_ref());
    let Ok(Ok(is_sequence_used @ true)) = tokio::time::timeout(RETRY_CHECK_TIMEOUT, check).await
    else {
        return result;
    };
    (server.node.append(AppendRequest {
        is_sequence_used,
        ..request
    }))
    .await
}

fn get_media_type(headers: &HeaderMap) -> Result<String, ApiError> {
    if let Some(encoding) = headers
        .get(header::CONTENT_ENCODING)
        .filter(|&value| value != "identity")
    {
        let message =
            format!("Content-Encoding {encoding:?} is not supported; send the body uncompressed");
        return Err(ApiError::invalid_request(message));
    }
    let content_type = headers
        .get(header::CONTENT_TYPE)
        .and_then(|value| value.to_str().ok());
    let media_type = content_type
        .and_then(|text| text.split(';').next())
        .unwrap_or_default();
    Ok(media_type.trim().to_ascii_lowercase())
}

async fn encode_batch(
    server: &Server,
    media_type: String,
    body: Bytes,
    reservation: impl Send + 'static,
) -> Result<EncodedBatch, ApiError> {
    let request = JobRequest::CountEvents(body.clone());
    if media_type != BATCH_CONTENT_TYPE
        && let Some(event_count) =
            (server.jobs.forward_events(request).await).map_err(ApiError::into_refusal)?
    {
        return Ok(EncodedBatch::from_json_lines(body, event_count));
    }
    if body.len() <= MAX_INLINE_BODY_BYTES {
        return server.job.encode_batch(&media_type, body);
    }
    let job = Arc::clone(&server.job);
    let task = tokio::task::spawn_blocking(move || {
        // The task outlives a request whose client disconnects.
        let _reservation = reservation;
        job.encode_batch(&media_type, body)
    });
    task.await
        .map_err(|error| ApiError::new(ErrorCode::Internal, error))?
}

/// Get the open epoch and the number of sealed epochs.
///
/// Unlike the status, it asks the leader of every partition, so it is never stale.
#[utoipa::path(
    get, path = "/v1/log", tag = "input",
    responses((status = 200, description = "The epochs of the input log.", body = LogEpochs)),
)]
pub(super) async fn get_log_epochs(
    State(server): State<Arc<Server>>,
) -> Result<Json<LogEpochs>, ApiError> {
    let node = &server.node;
    // In this order, sealed_epoch_count never exceeds open_epoch.
    let sealed_epoch_count = (node.count_sealed_epochs().await).map_err(ApiError::from_log_read)?;
    let open_epoch = (node.get_open_epoch().await).map_err(ApiError::from_log_read)?;
    Ok(Json(LogEpochs {
        open_epoch,
        sealed_epoch_count,
    }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct SealParameters {
    /// The epoch to seal, which makes a retry safe. Sealing epoch 0 finishes the initial load.
    epoch: Option<Epoch>,
}

/// Seal the open epoch.
///
/// The epoch covers every batch acknowledged before the request. It needs the admin token.
#[utoipa::path(
    post, path = "/v1/epochs/seal", tag = "input", params(SealParameters),
    responses((status = 200, description = "The epoch is sealed on every partition.", body = SealReply)),
)]
pub(super) async fn seal_epoch(
    State(server): State<Arc<Server>>,
    Query(parameters): Query<SealParameters>,
) -> Result<Json<SealReply>, ApiError> {
    Ok(Json(SealReply {
        epoch: server.node.seal(parameters.epoch).await?,
    }))
}
