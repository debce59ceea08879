//! What streamed replies share.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::Body;
use axum::http::{Version, header};
use axum::response::{IntoResponse, Response};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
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

/// The longest that a canceled download keeps its permit for the chunk that it was reading.
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) type Chunks = BoxStream<'static, Result<Vec<u8>, ApiError>>;

/// Chunks with their permit. The workers answer the queries of a canceled download too, so its
/// permit is dropped only after the chunk that it was reading.
struct Download {
    state: Option<(Chunks, Box<dyn Send>)>,
    is_reading: bool,
}

impl Stream for Download {
    type Item = Result<Vec<u8>, ApiError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let (chunks, _) = self.state.as_mut().expect("only `drop` takes the state");
        let chunk = chunks.poll_next_unpin(context);
        self.is_reading = chunk.is_pending();
        chunk
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        if let Some((mut chunks, permit)) = self.state.take().filter(|_| self.is_reading)
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(async move {
                _ = timeout(CANCELLATION_TIMEOUT, chunks.next()).await;
                drop((chunks, permit));
            });
        }
    }
}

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
    let download = Download {
        state: Some((chunks, Box::new(permit))),
        is_reading: false,
    };
    let mut chunks = download.fuse();
    let first_chunk = timeout(FIRST_CHUNK_TIMEOUT, chunks.try_next()).await;
    let first_chunk = first_chunk.unwrap_or(Ok(None))?.map(Ok);
    let chunks = stream::iter(first_chunk).chain(chunks).then(move |chunk| {
        let budget = budget.clone();
        async move {
            budget.wait_for_capacity().await;
            chunk
        }
    });
    Ok((
        [(header::CONTENT_TYPE, content_type)],
        [UNBUFFERED_HEADER],
        Body::from_stream(chunks),
    )
        .into_response())
}

/// Without this header, nginx holds a streaming reply back until it fills a buffer.
pub(crate) const UNBUFFERED_HEADER: (&str, &str) = ("x-accel-buffering", "no");

/// Fails if a reader with HTTP `version` could not tell a truncated download from a whole one.
pub(crate) fn check_framing(version: Version, has_end_marker: bool) -> Result<(), ApiError> {
    if has_end_marker || version >= Version::HTTP_11 {
        return Ok(());
    }
    let message = format!(
        "{version:?} cannot show that this download is truncated; use HTTP/1.1 (in nginx, \
         `proxy_http_version 1.1`), or pass end_line=true and check the last line"
    );
    Err(ApiError::new(ErrorCode::HttpVersionNotSupported, message))
}

/// Appends the line `{"end":true}` to `chunks` if `has_end_line`.
pub(crate) fn append_end_line(chunks: Chunks, has_end_line: bool) -> Chunks {
    let end_line = has_end_line.then(|| Ok(format_json_lines([ExportLine::End { end: true }])));
    chunks.chain(stream::iter(end_line)).boxed()
}

/// Adds an empty line to `chunks`, each of which holds whole lines, whenever they are silent for a second.
pub(crate) fn insert_heartbeats(chunks: Chunks) -> Chunks {
    let read_chunk = |mut chunks: Chunks| async {
        let chunk = timeout(Duration::from_secs(1), chunks.next()).await;
        Some((chunk.unwrap_or_else(|_| Some(Ok(b"\n".to_vec())))?, chunks))
    };
    stream::unfold(chunks, read_chunk).boxed()
}

pub(crate) fn format_json_lines(rows: impl IntoIterator<Item = impl Serialize>) -> Vec<u8> {
    let mut chunk = Vec::new();
    for row in rows {
        serde_json::to_writer(&mut chunk, &row).expect("a row is serializable");
        chunk.push(b'\n');
    }
    chunk
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn heartbeats_fill_the_gaps_between_chunks() {
        let chunks = stream::iter([2500, 500])
            .then(|delay_ms| sleep(Duration::from_millis(delay_ms)).map(|()| Ok(b"{}\n".to_vec())));
        let body = insert_heartbeats(chunks.boxed()).try_concat().await;
        assert_eq!(body.unwrap(), b"\n\n{}\n{}\n");
    }

    #[tokio::test(start_paused = true)]
    async fn canceled_download_keeps_its_permit_until_its_read_has_ended() {
        let limit = Arc::new(Semaphore::new(1));
        let chunks = stream::repeat(())
            .then(|()| sleep(Duration::from_millis(100)).map(|()| Ok(Vec::new())));
        let permit = reserve_download(&limit, 0).unwrap();
        let reply = stream_chunks(
            "text/plain",
            chunks.boxed(),
            permit,
            ReplyBudget::new(1, &crate::connection::create_spare_memory(0)),
        );
        assert!(timeout(Duration::from_millis(10), reply).await.is_err());
        for expected_count in [0, 1] {
            sleep(Duration::from_millis(60)).await;
            assert_eq!(limit.available_permits(), expected_count);
        }
    }
}
