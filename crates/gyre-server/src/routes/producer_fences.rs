//! Keeps a request that its client has abandoned from taking effect after a producer's deletion.
//!
//! The node reads the partition's fence, and then checks that the client still waits. A deletion
//! that the client makes after it has given up thus follows the fence, and the leader rejects the
//! abandoned request.

use std::collections::HashMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use gyre_model::api::{ErrorCode, FenceReply};
use gyre_service::input::{
    AppendRequest, DeletionFence, LogError, Receipt, TEMPORARY_PRODUCER_PREFIX,
};
use parking_lot::Mutex;
use serde::Deserialize;
use utoipa::IntoParams;
use xxhash_rust::xxh3::xxh3_64;

use super::Server;
use crate::ApiError;
use crate::connection::ClientSocket;
use crate::extract::Query;

/// How often a request is sent again after its fence became stale.
const MAX_RETRY_COUNT: usize = 3;

const MAX_CACHED_FENCE_COUNT: usize = 10_000;

/// The last fence that was read for each producer. An old one is safe, because it only rejects more.
pub(super) type FenceCache = Mutex<HashMap<String, DeletionFence>>;

fn format_fences(fences: &[DeletionFence]) -> String {
    let bytes = serde_json::to_vec(fences).expect("fences are serializable");
    format!("{:016x}", xxh3_64(&bytes))
}

/// Returns the fence of the partition of `name`, or else of each partition.
///
/// Fails if the client has left, or if it has named an `expected_fence` that is not current.
pub(super) async fn read_fences(
    server: &Server,
    socket: ClientSocket,
    name: Option<String>,
    expected_fence: Option<&str>,
) -> Result<Vec<DeletionFence>, ApiError> {
    let fences = server.node.get_deletion_fences(name).await?;
    if socket.is_closed() {
        let message = "the client has closed the connection";
        return Err(ApiError::new(ErrorCode::Refused, message));
    }
    match expected_fence {
        Some(fence) if fence != format_fences(&fences) => Err(ApiError::new(
            ErrorCode::Conflict,
            format!(
                "fence {fence:?} is not current, because a producer was deleted or a log partition \
                 changed its leader; check `gyre producers list`, and repeat the deletion"
            ),
        )),
        _ => Ok(fences),
    }
}

/// Saves `request`, with a fence if its producer's name can be used again after a deletion.
pub(super) async fn append_batch(
    server: &Server,
    socket: ClientSocket,
    mut request: AppendRequest,
) -> Result<Receipt, ApiError> {
    let (name, sequence) = match &request.producer {
        Some(it) if !it.name.starts_with(TEMPORARY_PRODUCER_PREFIX) => {
            (it.name.clone(), it.sequence)
        }
        _ => return Ok(server.node.append(request).await?),
    };
    let mut cached_fence = server.fences.lock().get(&name).copied();
    let mut retry_count = 0;
    let _registration = server
        .pending_batches
        .register_batch((name.clone(), sequence));
    let mut previous_sequence = sequence.checked_sub(1);
    loop {
        request.fence = cached_fence.take().filter(|_| !socket.is_closed());
        if request.fence.is_none() {
            let fence = read_fences(server, socket, Some(name.clone()), None).await?[0];
            let mut cache = server.fences.lock();
            if cache.len() == MAX_CACHED_FENCE_COUNT {
                cache.clear();
            }
            cache.insert(name.clone(), fence);
            request.fence = Some(fence);
        }
        match server.node.append(request.clone()).await {
            Err(LogError::StaleFence) if retry_count < MAX_RETRY_COUNT => retry_count += 1,
            // The previous batch may be on its way again with a new fence.
            Err(error @ LogError::SequenceGap { .. }) => {
                let key = (name.clone(), previous_sequence.take().ok_or(error)?);
                server.pending_batches.wait_for_batch(key).await;
            }
            result => return Ok(result?),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct FenceParameters {
    /// The producer to delete. Without it, the fence is for a deletion by prefix.
    name: Option<String>,
}

/// Get a fence, with which a deletion of producers takes effect at most once.
#[utoipa::path(
    get, path = "/v1/producer-fence", tag = "input", params(FenceParameters),
    responses((status = 200, description = "The current fence.", body = FenceReply)),
)]
pub(super) async fn get_producer_fence(
    State(server): State<Arc<Server>>,
    Query(FenceParameters { name }): Query<FenceParameters>,
) -> Result<Json<FenceReply>, ApiError> {
    let result = server.node.get_deletion_fences(name).await;
    let fence = format_fences(&result.map_err(ApiError::from_log_read)?);
    Ok(Json(FenceReply { fence }))
}
