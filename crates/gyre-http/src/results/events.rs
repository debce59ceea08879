//! The saved events of a job with its own event type.

use std::io::Write;
use std::sync::Arc;

use axum::extract::State;
use axum::http::Version;
use axum::response::Response;
use futures::StreamExt;
use gyre_model::{Epoch, JSON_LINES_CONTENT_TYPE, split_typed_lines};
use serde::Deserialize;
use utoipa::IntoParams;

use super::JobApi;
use crate::download::{append_end_line, check_framing, reserve_download, stream_chunks};
use crate::extract::Query;
use crate::log_scan::{LogScan, resolve_epochs};
use crate::{ApiError, ReplyBudget};

const CHUNK_BYTES: usize = 256 << 10;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct EpochRange {
    /// The first epoch. The default is the oldest.
    from_epoch: Option<Epoch>,
    /// The last epoch, inclusive. It must be sealed. The default is the latest complete one.
    to_epoch: Option<Epoch>,
    /// End JSON Lines with `{"end":true}`, which shows that no proxy has hidden a truncation.
    #[serde(default)]
    end_line: bool,
    /// Answer from this node's own knowledge, which may lag behind other nodes.
    #[serde(default)]
    allow_stale: bool,
}

/// Read the saved events, in the order in which they apply.
#[utoipa::path(
    get, path = "/v1/events", tag = "input", params(EpochRange),
    responses((
        status = 200, description = "Lines with `epoch`, `partition`, `offset` and the `event` as it was sent.",
        content((Object = "application/x-ndjson")),
    ), (status = 505, description = "The request has HTTP/1.0, and the reply would have no end marker.")),
)]
pub(super) async fn read_events(
    State(results): State<Arc<JobApi>>,
    Query(range): Query<EpochRange>,
    version: Version,
    budget: ReplyBudget,
) -> Result<Response, ApiError> {
    check_framing(version, range.end_line)?;
    let node = &results.context.node;
    let epochs = resolve_epochs(
        &results.context,
        range.from_epoch,
        range.to_epoch,
        range.allow_stale,
    )
    .await?;
    let partition_count = node.cluster().partition_count();
    let permit = reserve_download(&results.context.download_limit, partition_count)?;
    let mut scan = LogScan::open(node.clone(), partition_count, epochs, budget.clone()).await?;
    let chunks = async_stream::try_stream! {
        let mut chunk = Vec::new();
        while let Some((partition, batch)) = scan.read_batch().await? {
            for ((line, _), offset) in split_typed_lines(&batch.payload).zip(batch.offset..) {
                let (epoch, event) = (batch.epoch, String::from_utf8_lossy(line.trim_ascii()));
                _ = writeln!(chunk, r#"{{"epoch":{epoch},"partition":{partition},"offset":{offset},"event":{event}}}"#);
                if chunk.len() >= CHUNK_BYTES {
                    yield std::mem::take(&mut chunk);
                    tokio::task::yield_now().await;
                }
            }
        }
        yield chunk;
    };
    stream_chunks(
        JSON_LINES_CONTENT_TYPE,
        append_end_line(chunks.boxed(), range.end_line),
        permit,
        budget,
    )
    .await
}
