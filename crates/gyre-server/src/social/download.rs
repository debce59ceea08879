//! Streamed replies: the export of an epoch and the saved events.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Redirect, Response};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use gyre_cluster::input::SavedBatch;
use gyre_model::api::{ErrorCode, ExportLine, SavedBatchHeader, SavedEvent};
use gyre_model::{AccountId, BATCH_CONTENT_TYPE, Batch, Epoch, JSON_LINES_CONTENT_TYPE};
use gyre_social::Reader;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;
use utoipa::{IntoParams, ToSchema};

use super::{Social, decode_summary};
use crate::epochs::{EpochPath, WaitParameters};
use crate::extract::{Path, Query};
use crate::log_scan::{BatchKind, LogScan};
use crate::{ApiError, CompleteEpoch};

/// Each download buffers a page per worker, so their number bounds the memory.
pub(super) const MAX_CONCURRENT_DOWNLOADS: usize = 16;

/// The number of saved events that are converted to JSON in one step.
const EVENTS_PER_CHUNK: usize = 2048;

/// The time that an export is assumed to take per line, about twice what was measured.
const EXPORT_NANOSECONDS_PER_LINE: u64 = 1000;

type Chunks = BoxStream<'static, Result<Vec<u8>, ApiError>>;

impl Social {
    fn reserve_download(&self) -> Result<OwnedSemaphorePermit, ApiError> {
        Arc::clone(&self.download_limit)
            .try_acquire_owned()
            .map_err(|_| {
                let message =
                    format!("this node already serves {MAX_CONCURRENT_DOWNLOADS} downloads");
                ApiError::new(ErrorCode::Overloaded, message)
            })
    }
}

/// Streams `chunks`. A failure of the first is an error reply; a later one aborts the connection,
/// so that a truncated body cannot pass for a whole one.
async fn stream_chunks(
    content_type: &'static str,
    chunks: Chunks,
    permit: OwnedSemaphorePermit,
) -> Result<Response, ApiError> {
    let mut chunks = chunks.fuse();
    let first_chunk = chunks.try_next().await?.map(Ok);
    let chunks = stream::iter(first_chunk)
        .chain(chunks)
        .inspect(move |_| _ = &permit);
    Ok((
        [(header::CONTENT_TYPE, content_type)],
        Body::from_stream(chunks),
    )
        .into_response())
}

fn format_json_lines(rows: impl IntoIterator<Item = impl Serialize>) -> Vec<u8> {
    let mut chunk = Vec::new();
    for row in rows {
        serde_json::to_writer(&mut chunk, &row).expect("a row is serializable");
        chunk.push(b'\n');
    }
    chunk
}

fn format_edges(edges: Vec<(AccountId, AccountId)>) -> Vec<u8> {
    let mut chunk = Vec::new();
    let mut digits = itoa::Buffer::new();
    for (source, target) in edges {
        for (id, separator) in [(source, b' '), (target, b'\n')] {
            chunk.extend_from_slice(digits.format(id).as_bytes());
            chunk.push(separator);
        }
    }
    chunk
}

#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum ExportFormat {
    #[default]
    Results,
    Edges,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ExportParameters {
    /// `results` for JSON Lines, or `edges` for one `source target` pair per line.
    #[serde(default)]
    #[param(inline)]
    format: ExportFormat,
}

/// Export all results or all edges of an epoch.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/export", tag = "results", params(EpochPath, ExportParameters, WaitParameters),
    responses((
        status = 200, description = "Lines in any order.",
        headers(("Gyre-Epoch" = u64, description = "The exported epoch.")),
        content((ExportLine = "application/x-ndjson"), (String = "text/plain")),
    ), (status = 307, description = "The export needs a rebuild, and must name its epoch by number.")),
)]
pub(super) async fn export_epoch(
    State(social): State<Arc<Social>>,
    Path(path): Path<EpochPath>,
    Query(parameters): Query<ExportParameters>,
    CompleteEpoch(summary): CompleteEpoch,
) -> Result<Response, ApiError> {
    let content = decode_summary(&summary)?.content;
    let (line_count, query) = match parameters.format {
        ExportFormat::Results => (content.account_count, ""),
        ExportFormat::Edges => (content.edge_count, "?format=edges"),
    };
    let duration = Duration::from_nanos(line_count * EXPORT_NANOSECONDS_PER_LINE);
    let reader = match social
        .history
        .select_lasting_source(&summary, duration)
        .await
    {
        // Each retry of `latest` would start the rebuild of another epoch.
        Err(error) if error.is_rebuilding() && path.is_latest() => {
            let location = format!("/v1/epochs/{}/export{query}", summary.epoch);
            return Ok(Redirect::temporary(&location).into_response());
        }
        source => Reader::new(source?),
    };
    let permit = social.reserve_download()?;
    let (content_type, chunks) = match parameters.format {
        ExportFormat::Results => {
            let end = stream::iter([Ok(vec![ExportLine::End { end: true }])]);
            let lines = reader.export_results(summary.epoch).chain(end);
            (
                JSON_LINES_CONTENT_TYPE,
                lines.map_ok(format_json_lines).err_into().boxed(),
            )
        }
        ExportFormat::Edges => {
            let edges = reader.export_edges(summary.epoch);
            (
                "text/plain; charset=utf-8",
                edges.map_ok(format_edges).err_into().boxed(),
            )
        }
    };
    let epoch_header = [("gyre-epoch", summary.epoch.to_string())];
    Ok((
        epoch_header,
        stream_chunks(content_type, chunks, permit).await?,
    )
        .into_response())
}

#[derive(Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum EventFormat {
    #[default]
    Json,
    Batches,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct EventParameters {
    /// The first epoch. The default is the oldest.
    from_epoch: Option<Epoch>,
    /// The last epoch, inclusive. The default is the latest complete one. Unsealed epochs are omitted.
    to_epoch: Option<Epoch>,
    /// Keep only the events whose source or target is this account.
    #[param(value_type = Option<String>)]
    account: Option<AccountId>,
    /// `json` for JSON Lines, or `batches` for the binary encoding, without `account`.
    #[serde(default)]
    #[param(inline)]
    format: EventFormat,
}

/// Read the saved events, in the order in which they apply.
#[utoipa::path(
    get, path = "/v1/events", tag = "input", params(EventParameters),
    responses((
        status = 200, description = "Events in the order (epoch, partition, offset).",
        content((SavedEvent = "application/x-ndjson"), ("application/vnd.gyre.batch")),
    )),
)]
pub(super) async fn read_events(
    State(social): State<Arc<Social>>,
    Query(parameters): Query<EventParameters>,
) -> Result<Response, ApiError> {
    let EventParameters {
        from_epoch,
        to_epoch,
        account,
        format,
    } = parameters;
    if account.is_some() && matches!(format, EventFormat::Batches) {
        return Err(ApiError::invalid_request(
            "account cannot be combined with format=batches",
        ));
    }
    let permit = social.reserve_download()?;
    let (node, epochs) = (&social.context.node, &social.context.epochs);
    let from_epoch = from_epoch.unwrap_or_else(|| epochs.get_oldest_epoch());
    epochs.check_retained(from_epoch)?;
    let to_epoch = match to_epoch {
        Some(epoch) => epoch,
        None => epochs.get_latest(false).await?.epoch,
    };
    let partitions = (0..node.cluster().worker_count()).collect();
    let scan = LogScan::open(
        node.clone(),
        partitions,
        from_epoch..=to_epoch,
        BatchKind::Events,
    )
    .await?;
    let batches = stream::try_unfold(scan, |mut scan| async {
        Ok::<_, ApiError>(scan.read_batch().await?.map(|batch| (batch, scan)))
    });
    match format {
        EventFormat::Json => {
            let chunks = batches
                .map_ok(move |(partition, batch)| format_saved_events(partition, batch, account));
            stream_chunks(
                JSON_LINES_CONTENT_TYPE,
                chunks.try_flatten().boxed(),
                permit,
            )
            .await
        }
        EventFormat::Batches => {
            let end = stream::iter([Ok(SavedBatchHeader::default().encode().to_vec())]);
            let chunks = batches.map_ok(|(partition, batch)| frame_batch(partition, &batch));
            stream_chunks(BATCH_CONTENT_TYPE, chunks.chain(end).boxed(), permit).await
        }
    }
}

fn frame_batch(partition: usize, batch: &SavedBatch) -> Vec<u8> {
    let header = SavedBatchHeader {
        epoch: batch.epoch,
        partition: partition as u32,
        offset: batch.offset,
        byte_count: batch.payload.len() as u32,
    };
    [&header.encode()[..], &batch.payload].concat()
}

/// Converts `saved` in steps, because its JSON can be 50 times larger than its payload.
fn format_saved_events(
    partition: usize,
    saved: SavedBatch,
    account: Option<AccountId>,
) -> impl Stream<Item = Result<Vec<u8>, ApiError>> {
    async_stream::try_stream! {
        let batch = Batch::new(&saved.payload).map_err(|error| ApiError::new(ErrorCode::Internal, error))?;
        let mut events = (saved.offset..).zip(batch.events());
        for _ in 0..batch.event_count().div_ceil(EVENTS_PER_CHUNK) {
            let rows = (events.by_ref().take(EVENTS_PER_CHUNK))
                .filter(|(_, event)| account.is_none_or(|account| event.involves_account(account)))
                .map(|(offset, event)| SavedEvent { epoch: saved.epoch, partition: partition as u32, offset, event });
            let chunk = format_json_lines(rows);
            if !chunk.is_empty() {
                yield chunk;
            }
            tokio::task::yield_now().await;
        }
    }
}
