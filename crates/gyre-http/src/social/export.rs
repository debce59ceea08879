//! The export of an epoch.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::Version;
use axum::response::{IntoResponse, Redirect, Response};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use gyre_dataflow::QueryTransport;
use gyre_model::api::{EDGE_LIST_END_LINE, ExportLine};
use gyre_model::{AccountId, Epoch, JSON_LINES_CONTENT_TYPE};
use gyre_social::{CopyContent, Reader};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::export_copies::start_copy;
use super::export_leases::ExportLease;
use super::{SocialApi, decode_summary};
use crate::download::{check_framing, format_json_lines, reserve_download, stream_chunks};
use crate::epoch_request::{EpochPath, WaitParameters};
use crate::extract::{Path, Query};
use crate::spool::spool_chunks;
use crate::{ApiError, CompleteEpoch, ReplyBudget};

// The time that an export is assumed to take per line, over twice what was measured under load.
const NANOSECONDS_PER_ACCOUNT: u64 = 2000;
const NANOSECONDS_PER_EDGE: u64 = 1000;

/// A worker is assumed to copy its part of an export this many times as fast.
const COPY_SPEEDUP: u32 = 2;

/// The time that a copy is assumed to take besides its lines.
const COPY_START_TIME: Duration = Duration::from_secs(1);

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

fn remove_degrees(line: &mut ExportLine) {
    if let ExportLine::Account {
        in_degree,
        out_degree,
        ..
    } = line
    {
        (*in_degree, *out_degree) = (None, None);
    }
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
    /// End `edges` with the line `# end`. `results` always ends with `{"end":true}`.
    #[serde(default)]
    end_line: bool,
    /// Add `in_degree` and `out_degree` to each account of `results`.
    #[serde(default)]
    degrees: bool,
}

/// Export all results or all edges of an epoch.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/export", tag = "results", params(EpochPath, ExportParameters, WaitParameters),
    responses((
        status = 200, description = "Lines in any order.",
        headers(("Gyre-Epoch" = u64, description = "The exported epoch.")),
        content((ExportLine = "application/x-ndjson"), (String = "text/plain")),
    ), (status = 307, description = "The export needs a rebuild, and must name its epoch by number."),
    (status = 505, description = "The request has HTTP/1.0, and the reply would have no end marker.")),
)]
pub(super) async fn export_epoch(
    State(social): State<Arc<SocialApi>>,
    Path(path): Path<EpochPath>,
    Query(parameters): Query<ExportParameters>,
    CompleteEpoch(summary): CompleteEpoch,
    version: Version,
    budget: ReplyBudget,
) -> Result<Response, ApiError> {
    check_framing(
        version,
        parameters.end_line || matches!(parameters.format, ExportFormat::Results),
    )?;
    let content = decode_summary(&summary)?.content;
    let (nanoseconds, copy_content, query, content_type) = match parameters.format {
        ExportFormat::Results => (
            content.account_count * NANOSECONDS_PER_ACCOUNT,
            CopyContent::Results,
            match parameters.degrees {
                true => "?degrees=true",
                false => "",
            },
            JSON_LINES_CONTENT_TYPE,
        ),
        ExportFormat::Edges => (
            content.edge_count * NANOSECONDS_PER_EDGE,
            CopyContent::Edges,
            match parameters.end_line {
                true => "?format=edges&end_line=true",
                false => "?format=edges",
            },
            "text/plain; charset=utf-8",
        ),
    };
    let (context, epoch) = (&social.context, summary.epoch);
    let retention_time = context.history.get_retention_time(&summary);
    let mut duration = Duration::from_nanos(nanoseconds);
    let needs_copy = retention_time.is_some_and(|time| duration >= time);
    if needs_copy {
        let worker_count = context
            .node
            .get_workers()
            .await?
            .partitioner()
            .worker_count();
        duration = COPY_START_TIME + duration / (COPY_SPEEDUP * worker_count as u32);
    }
    let source = match (context.history.select_lasting_source(&summary, duration)).await {
        // Each retry of `latest` would start the rebuild of another epoch.
        Err(error) if error.is_rebuilding() && path.is_latest() => {
            let location = format!("/v1/epochs/{}/export{query}", summary.epoch);
            return Ok(Redirect::temporary(&location).into_response());
        }
        source => source?,
    };
    let permit = reserve_download(&context.download_limit, 0)?;
    let response = match retention_time.filter(|_| !source.is_rebuild()) {
        Some(time) if needs_copy => {
            let (copy, guard) =
                start_copy(context, source, epoch, copy_content, (duration, time)).await?;
            let chunks = format_export(copy, epoch, &parameters);
            stream_chunks(content_type, chunks, (permit, guard), budget).await?
        }
        time => {
            let lease = match time {
                Some(time) => Some(ExportLease::acquire(&context.node, duration, time).await?),
                None => None,
            };
            let is_rebuild = source.is_rebuild();
            let mut chunks = format_export(source, epoch, &parameters);
            // A rebuild keeps its epoch while it is queried.
            if !is_rebuild {
                chunks = spool_chunks(
                    chunks,
                    lease,
                    context.node.create_spill_queue(rand::random()),
                );
            }
            stream_chunks(content_type, chunks, permit, budget).await?
        }
    };
    Ok(([("gyre-epoch", epoch.to_string())], response).into_response())
}

fn format_export(
    transport: impl QueryTransport + Clone + Send + Sync + 'static,
    epoch: Epoch,
    parameters: &ExportParameters,
) -> BoxStream<'static, Result<Vec<u8>, ApiError>> {
    let reader = Reader::new(transport);
    match parameters.format {
        ExportFormat::Results => {
            let end = stream::iter([Ok(vec![ExportLine::End { end: true }])]);
            let lines = reader.export_results(epoch).chain(end);
            let has_degrees = parameters.degrees;
            let format_lines = move |mut lines: Vec<ExportLine>| {
                if !has_degrees {
                    lines.iter_mut().for_each(remove_degrees);
                }
                format_json_lines(lines)
            };
            lines.map_ok(format_lines).err_into().boxed()
        }
        ExportFormat::Edges => {
            let end = stream::iter(parameters.end_line.then(|| Ok(EDGE_LIST_END_LINE.to_vec())));
            let lines = reader.export_edges(epoch).map_ok(format_edges);
            lines.chain(end).err_into().boxed()
        }
    }
}
