//! Replies about the results that a user's job publishes. Keys and values are the job's own JSON.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::ResultStatus;
use crate::Epoch;
use crate::summary::serialize_time;
use crate::text_format::digest;

/// The fields that the summary of every job has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobSummary {
    /// Always `complete`.
    pub status: ResultStatus,
    /// The epoch.
    pub epoch: Epoch,
    /// When the epoch was sealed. It never decreases.
    #[serde(serialize_with = "serialize_time")]
    #[schema(value_type = String, format = DateTime)]
    pub sealed_at: Option<Timestamp>,
    /// What the job computed.
    #[serde(flatten)]
    pub totals: ResultTotals,
}

/// The part of a summary that a user's job computes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ResultTotals {
    /// The number of events in this epoch.
    pub event_count: u64,
    /// Each named result.
    #[serde(default)]
    pub results: BTreeMap<String, ResultSummary>,
}

/// The size and checksum of a named result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ResultSummary {
    /// The number of `(key, value)` rows.
    pub row_count: u64,
    /// The wrapping sum of the rows' hashes, as 16 hexadecimal digits.
    #[serde(with = "digest")]
    #[schema(value_type = String)]
    pub digest: u64,
}

/// The values of one key.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ResultValues {
    /// The result's name.
    pub result: String,
    /// The key.
    #[schema(value_type = Value)]
    pub key: Box<RawValue>,
    /// Its distinct values in ascending order. The list is empty if the result lacks the key.
    #[schema(value_type = Vec<Value>)]
    pub values: Vec<Box<RawValue>>,
    /// The `after` of the next page, or null on the last.
    pub next_after: Option<String>,
}

/// Consecutive rows of a result.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ResultPage {
    /// The rows, in ascending order of key and value.
    pub rows: Vec<ResultRow>,
    /// The `after` of the next page, or null on the last.
    pub next_after: Option<String>,
}

/// One row of a result.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ResultRow {
    /// The key.
    #[schema(value_type = Value)]
    pub key: Box<RawValue>,
    /// One of its values.
    #[schema(value_type = Value)]
    pub value: Box<RawValue>,
}

/// An estimate of the values of one key. It may change.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ProvisionalValues {
    /// Always `provisional`.
    pub status: ResultStatus,
    /// The newest epoch that has reached the key's worker.
    pub epoch: Epoch,
    /// The iteration that the estimate is from, or null if no loop is producing it.
    pub iteration: Option<u64>,
    /// The result's name.
    pub result: String,
    /// The key.
    #[schema(value_type = Value)]
    pub key: Box<RawValue>,
    /// Whether the key has more values than fit in one page.
    #[serde(default)]
    pub is_truncated: bool,
    /// The estimated values.
    #[schema(value_type = Vec<Value>)]
    pub values: Vec<Box<RawValue>>,
}
