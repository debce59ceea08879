//! The saved events.

use std::sync::Arc;

use axum::extract::State;
use axum::http::Version;
use axum::response::Response;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use gyre_model::api::{SavedBatchHeader, SavedEvent};
use gyre_model::{AccountId, BATCH_CONTENT_TYPE, Epoch, JSON_LINES_CONTENT_TYPE};
use gyre_protocol::input::SavedBatch;
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::account_events::AccountSearch;
use super::{SocialApi, decode_batch};
use crate::download::{
    append_end_line, check_framing, format_json_lines, insert_heartbeats, reserve_download,
    stream_chunks,
};
use crate::extract::Query;
use crate::log_scan::{LogScan, PageSource, resolve_epochs};
use crate::{ApiError, ReplyBudget};

/// The number of saved events that are converted to JSON in one step.
const EVENTS_PER_CHUNK: usize = 2048;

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
    /// The last epoch, inclusive. It must be sealed. The default is the latest complete one.
    to_epoch: Option<Epoch>,
    /// Keep only the events whose source or target is this account.
    #[param(value_type = Option<String>)]
    account: Option<AccountId>,
    /// `json` for JSON Lines, or `batches` for the binary encoding, without `account`.
    #[serde(default)]
    #[param(inline)]
    format: EventFormat,
    /// End JSON Lines with `{"end":true}`, which shows that no proxy has hidden a truncation.
    #[serde(default)]
    end_line: bool,
    /// With `account`, send an empty line after each second without a match.
    #[serde(default)]
    heartbeats: bool,
    /// Answer from this node's own knowledge, which may lag behind other nodes.
    #[serde(default)]
    allow_stale: bool,
}

/// Read the saved events, in the order in which they apply.
#[utoipa::path(
    get, path = "/v1/events", tag = "input", params(EventParameters),
    responses((
        status = 200, description = "Events in the order (epoch, partition, offset).",
        content((SavedEvent = "application/x-ndjson"), ("application/vnd.gyre.batch")),
    ), (status = 505, description = "The request has HTTP/1.0, and the reply would have no end marker.")),
)]
pub(super) async fn read_events(
    State(social): State<Arc<SocialApi>>,
    Query(parameters): Query<EventParameters>,
    version: Version,
    budget: ReplyBudget,
) -> Result<Response, ApiError> {
    let EventParameters {
        from_epoch,
        to_epoch,
        account,
        format,
        end_line,
        heartbeats,
        allow_stale,
    } = parameters;
    if account.is_some() && matches!(format, EventFormat::Batches) {
        return Err(ApiError::invalid_request(
            "account cannot be combined with format=batches",
        ));
    }
    check_framing(version, end_line || matches!(format, EventFormat::Batches))?;
    let node = &social.context.node;
    let epochs = resolve_epochs(&social.context, from_epoch, to_epoch, allow_stale).await?;
    let partition_count = node.cluster().partition_count();
    let permit = reserve_download(&social.context.download_limit, partition_count)?;
    if let Some(account) = account {
        // The first match can take long, so the header does not wait for it.
        let search = AccountSearch {
            node: node.clone(),
            account,
        };
        let scan = LogScan::open(search, partition_count, epochs, budget.clone());
        let batches = stream::once(scan).map_ok(stream_batches).try_flatten();
        let chunks = batches.map_ok(|(partition, matches)| {
            format_events(
                matches.epoch,
                partition,
                matches.offsets.into_iter(),
                matches.payload,
            )
        });
        let mut chunks = chunks.try_flatten().boxed();
        if heartbeats {
            chunks = insert_heartbeats(chunks);
        }
        return stream_chunks(
            JSON_LINES_CONTENT_TYPE,
            append_end_line(chunks, end_line),
            permit,
            budget,
        )
        .await;
    }
    let scan = LogScan::open(node.clone(), partition_count, epochs, budget.clone()).await?;
    let batches = stream_batches(scan);
    match format {
        EventFormat::Json => {
            let chunks = batches.map_ok(|(partition, batch)| {
                format_events(batch.epoch, partition, batch.offset.., batch.payload)
            });
            stream_chunks(
                JSON_LINES_CONTENT_TYPE,
                append_end_line(chunks.try_flatten().boxed(), end_line),
                permit,
                budget,
            )
            .await
        }
        EventFormat::Batches => {
            let end = stream::iter([Ok(SavedBatchHeader::default().encode().to_vec())]);
            let chunks = batches.map_ok(|(partition, batch)| frame_batch(partition, &batch));
            stream_chunks(
                BATCH_CONTENT_TYPE,
                chunks.chain(end).boxed(),
                permit,
                budget,
            )
            .await
        }
    }
}

fn stream_batches<Source: PageSource>(
    scan: LogScan<Source>,
) -> impl Stream<Item = Result<(usize, Source::Batch), ApiError>> {
    stream::try_unfold(scan, |mut scan| async {
        Ok(scan.read_batch().await?.map(|batch| (batch, scan)))
    })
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

/// Converts the events of `payload` in steps, because their JSON can be 50 times larger.
fn format_events(
    epoch: Epoch,
    partition: usize,
    offsets: impl Iterator<Item = u64>,
    payload: Bytes,
) -> impl Stream<Item = Result<Vec<u8>, ApiError>> {
    let partition = partition as u32;
    async_stream::try_stream! {
        let batch = decode_batch(&payload)?;
        let mut rows = (offsets.zip(batch.events()))
            .map(|(offset, event)| SavedEvent { epoch, partition, offset, event });
        for _ in 0..batch.event_count().div_ceil(EVENTS_PER_CHUNK) {
            yield format_json_lines(rows.by_ref().take(EVENTS_PER_CHUNK));
            tokio::task::yield_now().await;
        }
    }
}
