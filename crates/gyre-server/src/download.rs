//! What streamed replies share.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use gyre_model::api::{ErrorCode, ExportLine};
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::{ApiError, ReplyBudget};

/// Bounds the memory of a node's downloads.
pub(crate) const MAX_CONCURRENT_DOWNLOADS: usize = 16;

/// A download counts once more for this many buffered pages of the log, of about 1 MiB each.
const PAGES_PER_DOWNLOAD: usize = 32;

/// The time after which the header is sent without a first chunk, as during a long search.
const FIRST_CHUNK_TIMEOUT: Duration = Duration::from_secs(5);

type Chunks = BoxStream<'static, Result<Vec<u8>, ApiError>>;

/// Takes the permits of `limit` for a download that buffers `page_count` pages, or returns a 429 error.
pub(crate) fn reserve_download(
    limit: &Arc<Semaphore>,
    page_count: usize,
) -> Result<OwnedSemaphorePermit, ApiError> {
    let weight = MAX_CONCURRENT_DOWNLOADS.min(1 + page_count / PAGES_PER_DOWNLOAD);
    Arc::clone(limit)
        .try_acquire_many_owned(weight as u32)
        .map_err(|_| {
            let message = "this node already serves as many downloads as it can";
            ApiError::new(ErrorCode::Overloaded, message)
        })
}

/// Streams `chunks`. An early failure of the first is an error reply; any other aborts the connection,
/// so that a truncated body cannot pass for a whole one.
pub(crate) async fn stream_chunks(
    content_type: &'static str,
    chunks: Chunks,
    permit: impl Send + 'static,
    budget: ReplyBudget,
) -> Result<Response, ApiError> {
    let mut chunks = chunks.fuse();
    let first_chunk = timeout(FIRST_CHUNK_TIMEOUT, chunks.try_next()).await;
    let first_chunk = first_chunk.unwrap_or(Ok(None))?.map(Ok);
    let chunks = stream::iter(first_chunk).chain(chunks).then(move |chunk| {
        _ = &permit;
        let budget = budget.clone();
        async move {
            budget.wait_for_capacity().await;
            chunk
        }
    });
    Ok((
        [(header::CONTENT_TYPE, content_type)],
        Body::from_stream(chunks),
    )
        .into_response())
}

/// Appends the line `{"end":true}` to `chunks` if `has_end_line`.
pub(crate) fn append_end_line(chunks: Chunks, has_end_line: bool) -> Chunks {
    let end_line = has_end_line.then(|| Ok(format_json_lines([ExportLine::End { end: true }])));
    chunks.chain(stream::iter(end_line)).boxed()
}

pub(crate) fn format_json_lines(rows: impl IntoIterator<Item = impl Serialize>) -> Vec<u8> {
    let mut chunk = Vec::new();
    for row in rows {
        serde_json::to_writer(&mut chunk, &row).expect("a row is serializable");
        chunk.push(b'\n');
    }
    chunk
}
