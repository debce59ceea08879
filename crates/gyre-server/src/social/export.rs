//! The export of an epoch.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::response::{IntoResponse, Redirect, Response};
use futures::{StreamExt, TryStreamExt, stream};
use gyre_model::api::ExportLine;
use gyre_model::{AccountId, JSON_LINES_CONTENT_TYPE};
use gyre_social::Reader;
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::export_leases::ExportLease;
use super::{Social, decode_summary};
use crate::download::{format_json_lines, reserve_download, stream_chunks};
use crate::epoch_request::{EpochPath, WaitParameters};
use crate::extract::{Path, Query};
use crate::{ApiError, CompleteEpoch, ReplyBudget};

// The time that an export is assumed to take per line, over twice what was measured under load.
const NANOSECONDS_PER_ACCOUNT: u64 = 2000;
const NANOSECONDS_PER_EDGE: u64 = 1000;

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
    budget: ReplyBudget,
) -> Result<Response, ApiError> {
    let content = decode_summary(&summary)?.content;
    let (nanoseconds, query) = match parameters.format {
        ExportFormat::Results => (content.account_count * NANOSECONDS_PER_ACCOUNT, ""),
        ExportFormat::Edges => (content.edge_count * NANOSECONDS_PER_EDGE, "?format=edges"),
    };
    let duration = Duration::from_nanos(nanoseconds);
    let source = match social
        .context
        .history
        .select_lasting_source(&summary, duration)
        .await
    {
        // Each retry of `latest` would start the rebuild of another epoch.
        Err(error) if error.is_rebuilding() && path.is_latest() => {
            let location = format!("/v1/epochs/{}/export{query}", summary.epoch);
            return Ok(Redirect::temporary(&location).into_response());
        }
        source => source?,
    };
    let permit = reserve_download(&social.context.download_limit, 0)?;
    let lease = match social.context.history.get_retention_time(&summary) {
        Some(retention_time) if !source.is_rebuild() => {
            Some(ExportLease::acquire(&social.context.node, duration, retention_time).await?)
        }
        _ => None,
    };
    let reader = Reader::new(source);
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
        stream_chunks(content_type, chunks, (permit, lease), budget).await?,
    )
        .into_response())
}
