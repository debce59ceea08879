//! The routes of named results.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use gyre_job::PageRequest;
use gyre_model::Epoch;
use gyre_model::api::{Complete, ProvisionalValues, ResultPage, ResultValues};
use gyre_protocol::control::EncodedSummary;
use serde::Deserialize;
use serde_json::value::RawValue;
use utoipa::IntoParams;

use super::JobApi;
use crate::connection::{BYTES_PER_ROW, Reservation};
use crate::epoch_request::{
    CompleteReply, EpochPath, EstimateParameters, WaitParameters, label_complete,
};
use crate::extract::{Path, Query};
use crate::page_limit::{DEFAULT_LIMIT, resolve_limit};
use crate::{ApiError, CompleteEpoch, ReplyBudget};

/// A page of all rows waits for the slowest worker while it holds the replies of the others.
const MIN_LISTING_BYTES: usize = 1 << 20;

/// Returns the length of the JSON of `values`.
pub(super) fn measure_values(values: &[Box<RawValue>]) -> usize {
    values.iter().map(|value| value.get().len() + 1).sum()
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct ResultPath {
    /// The result's name.
    name: String,
}

/// One key of one result.
#[derive(Clone, Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct KeyPath {
    /// The result's name.
    pub name: String,
    /// The key, percent-encoded: the text of a string, or else JSON.
    pub key: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct KeyParameters {
    /// Replaces the key in the path. It is for keys that a path cannot hold: empty, `.` and `..`.
    key_text: Option<String>,
}

impl KeyParameters {
    fn replace_key(self, KeyPath { name, key }: KeyPath) -> KeyPath {
        let key = self.key_text.unwrap_or(key);
        KeyPath { name, key }
    }
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ResultPageParameters {
    /// The `next_after` of the previous page.
    after: Option<String>,
    /// The most entries in the reply: 1 to 10,000, and 1,000 by default.
    limit: Option<usize>,
}

impl ResultPageParameters {
    fn create_request(&self) -> Result<PageRequest<'_>, ApiError> {
        Ok(PageRequest {
            after: self.after.as_deref(),
            limit: resolve_limit(self.limit)?,
        })
    }
}

impl JobApi {
    async fn get_values(
        &self,
        summary: &EncodedSummary,
        KeyPath { name, key }: &KeyPath,
        page: &ResultPageParameters,
    ) -> Result<ResultValues, ApiError> {
        let (result, page) = (
            self.find_result(name, summary.epoch)?,
            page.create_request()?,
        );
        // An invalid key must not start the rebuild of an old epoch.
        result.validate_key(key)?;
        let source = self.select_source(summary).await?;
        Ok(result.get_values(&source, summary.epoch, key, page).await?)
    }

    pub(super) async fn get_provisional_values(
        &self,
        KeyPath { name, key }: &KeyPath,
    ) -> Result<ProvisionalValues, ApiError> {
        let (result, workers) = (
            self.find_result(name, Epoch::MAX)?,
            self.context.node.get_workers().await?,
        );
        Ok(result.get_provisional(&workers, key, DEFAULT_LIMIT).await?)
    }
}

/// List the rows of a result.
///
/// A page that is not the last can have fewer than `limit` rows.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/results/{name}", tag = "results",
    params(EpochPath, ResultPath, ResultPageParameters, WaitParameters),
    responses((status = 200, description = "One page of rows.", body = Complete<ResultPage>)),
)]
pub(super) async fn list_rows(
    State(results): State<Arc<JobApi>>,
    Path(ResultPath { name }): Path<ResultPath>,
    Query(page): Query<ResultPageParameters>,
    CompleteEpoch(summary): CompleteEpoch,
    budget: ReplyBudget,
) -> CompleteReply<ResultPage> {
    let (result, page) = (
        results.find_result(&name, summary.epoch)?,
        page.create_request()?,
    );
    let source = results.select_source(&summary).await?;
    let (result, source, epoch) = (&result, &source, summary.epoch);
    let read_page = |reservation: Reservation| async move {
        let page = result.list_rows(source, epoch, page).await?;
        let lengths = page
            .rows
            .iter()
            .map(|row| row.key.get().len() + row.value.get().len());
        reservation.charge_json(lengths.sum())?;
        Ok(page)
    };
    let estimated_bytes = MIN_LISTING_BYTES.max(page.limit * BYTES_PER_ROW);
    let rows = budget.build_reply(estimated_bytes, read_page).await?;
    label_complete(&summary, rows)
}

/// Get the values of one key of a result.
#[utoipa::path(
    get, path = "/v1/epochs/{epoch}/results/{name}/{key}", tag = "results",
    params(EpochPath, KeyPath, KeyParameters, ResultPageParameters, WaitParameters),
    responses((status = 200, description = "One page of values.", body = Complete<ResultValues>)),
)]
pub(super) async fn get_values(
    State(results): State<Arc<JobApi>>,
    Path(path): Path<KeyPath>,
    Query(parameters): Query<KeyParameters>,
    Query(page): Query<ResultPageParameters>,
    CompleteEpoch(summary): CompleteEpoch,
    budget: ReplyBudget,
) -> CompleteReply<ResultValues> {
    let path = parameters.replace_key(path);
    let estimated_bytes = page.create_request()?.limit * BYTES_PER_ROW;
    let (results, summary, path, page) = (&results, &summary, &path, &page);
    let read_page = |reservation: Reservation| async move {
        let values = results.get_values(summary, path, page).await?;
        reservation.charge_json(measure_values(&values.values))?;
        Ok(values)
    };
    let values = budget.build_reply(estimated_bytes, read_page).await?;
    label_complete(summary, values)
}

/// Get the estimate for one key of a result.
#[utoipa::path(
    get, path = "/v1/provisional/results/{name}/{key}", tag = "results", params(KeyPath, KeyParameters, EstimateParameters),
    responses((status = 200, description = "An estimate, which may change.", body = ProvisionalValues)),
)]
pub(super) async fn get_provisional_values(
    State(results): State<Arc<JobApi>>,
    Path(path): Path<KeyPath>,
    Query(parameters): Query<KeyParameters>,
    Query(EstimateParameters { allow_stale }): Query<EstimateParameters>,
    budget: ReplyBudget,
) -> Result<Json<ProvisionalValues>, ApiError> {
    let (results, path) = (&results, &parameters.replace_key(path));
    let read_estimate = |reservation: Reservation| async move {
        let mut estimate = results.get_provisional_values(path).await?;
        reservation.charge_json(measure_values(&estimate.values))?;
        // A restored worker replays complete epochs.
        if let Some(latest) = results.context.node.get_latest(allow_stale).await?
            && (estimate.epoch < latest.epoch
                || estimate.epoch == latest.epoch && estimate.iteration.is_some())
        {
            let page = ResultPageParameters::default();
            let page = results.get_values(&latest, path, &page).await?;
            (estimate.values, estimate.is_truncated) = (page.values, page.next_after.is_some());
            reservation.charge_json(measure_values(&estimate.values))?;
            (estimate.epoch, estimate.iteration) = (latest.epoch, None);
        }
        Ok(Json(estimate))
    };
    budget
        .build_reply(DEFAULT_LIMIT * BYTES_PER_ROW, read_estimate)
        .await
}
