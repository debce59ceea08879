//! The steps of a query that need the types of a result, here or in a process that has them.

use std::sync::Arc;

use futures::future::BoxFuture;
use gyre_collections::Data;
use gyre_dataflow::{JobPhase, Partitioner, QueryError, SpawnOrigin, SpawnScope};
use gyre_model::api::ResultRow;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::changes::decode_changes;
use super::handler::Estimate;
use super::reader::{Json, Key, MergedPage, decode_estimate, merge_pages, parse_key};
use super::table::ChangePage;

/// One such step, as the argument of [`ResultReader::convert`](super::ResultReader::convert).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Conversion(Step);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Step {
    ParseKey(String, Partitioner),
    MergePages {
        replies: Vec<Vec<u8>>,
        partitioner: Partitioner,
        limit: usize,
    },
    DecodeEstimate(Vec<u8>),
    DecodeChanges(Vec<u8>),
}

type MergePages = fn(&[Vec<u8>], Partitioner, usize) -> Result<MergedPage, QueryError>;
type RemoteFunction =
    dyn Fn(Conversion) -> BoxFuture<'static, Result<String, QueryError>> + Send + Sync;

#[derive(Clone)]
pub(super) struct TypedFunctions {
    pub parse_key: fn(&str, Partitioner) -> Result<Key, QueryError>,
    merge_pages: MergePages,
    decode_estimate: fn(&[u8]) -> Result<Estimate<Json>, QueryError>,
    decode_changes: fn(&[u8]) -> Result<ChangePage<ResultRow>, QueryError>,
}

#[derive(Clone)]
pub(super) enum Converter {
    Local(TypedFunctions),
    Remote(Arc<RemoteFunction>),
}

impl Converter {
    pub fn for_types<K: Data, V: Data>() -> Self {
        Self::Local(TypedFunctions {
            parse_key: |text, partitioner| run_query_step(|| parse_key::<K>(text, partitioner)),
            merge_pages: |replies, partitioner, limit| {
                run_query_step(|| merge_pages::<K, V>(replies, partitioner, limit))
            },
            decode_estimate: |reply| run_query_step(|| decode_estimate::<V>(reply)),
            decode_changes: |reply| run_query_step(|| decode_changes::<K, V>(reply)),
        })
    }

    pub async fn parse_key(&self, text: &str, partitioner: Partitioner) -> Result<Key, QueryError> {
        match self {
            Self::Local(functions) => (functions.parse_key)(text, partitioner),
            Self::Remote(call) => {
                call_remote(&**call, Step::ParseKey(text.to_owned(), partitioner)).await
            }
        }
    }

    pub async fn merge_pages(
        &self,
        replies: Vec<Vec<u8>>,
        partitioner: Partitioner,
        limit: usize,
    ) -> Result<MergedPage, QueryError> {
        match self {
            Self::Local(functions) => (functions.merge_pages)(&replies, partitioner, limit),
            Self::Remote(call) => {
                call_remote(
                    &**call,
                    Step::MergePages {
                        replies,
                        partitioner,
                        limit,
                    },
                )
                .await
            }
        }
    }

    pub async fn decode_estimate(&self, reply: Vec<u8>) -> Result<Estimate<Json>, QueryError> {
        match self {
            Self::Local(functions) => (functions.decode_estimate)(&reply),
            Self::Remote(call) => call_remote(&**call, Step::DecodeEstimate(reply)).await,
        }
    }

    pub async fn decode_changes(
        &self,
        reply: Vec<u8>,
    ) -> Result<ChangePage<ResultRow>, QueryError> {
        match self {
            Self::Local(functions) => (functions.decode_changes)(&reply),
            Self::Remote(call) => call_remote(&**call, Step::DecodeChanges(reply)).await,
        }
    }

    /// Returns the outcome of `conversion` as JSON.
    pub fn convert(&self, conversion: Conversion) -> Result<String, QueryError> {
        let Self::Local(functions) = self else {
            return Err(QueryError::Unavailable(
                "this process lacks the result's types".to_owned(),
            ));
        };
        let json = match conversion.0 {
            Step::ParseKey(text, partitioner) => {
                serde_json::to_string(&(functions.parse_key)(&text, partitioner)?)
            }
            Step::MergePages {
                replies,
                partitioner,
                limit,
            } => serde_json::to_string(&(functions.merge_pages)(&replies, partitioner, limit)?),
            Step::DecodeEstimate(reply) => {
                serde_json::to_string(&(functions.decode_estimate)(&reply)?)
            }
            Step::DecodeChanges(reply) => {
                serde_json::to_string(&(functions.decode_changes)(&reply)?)
            }
        };
        Ok(json.expect("the outcome consists of JSON and numbers"))
    }
}

/// Calls `step`, which runs the job's code, so that a crash in it or in its threads is a reader's.
fn run_query_step<T>(step: impl FnOnce() -> T) -> T {
    JobPhase::Query.run(|| {
        let _scope = SpawnScope::enter(SpawnOrigin::Client);
        step()
    })
}

async fn call_remote<T: DeserializeOwned>(
    call: &RemoteFunction,
    step: Step,
) -> Result<T, QueryError> {
    serde_json::from_str(&call(Conversion(step)).await?).map_err(|error| {
        QueryError::Unavailable(format!("a node sent a malformed conversion: {error}"))
    })
}
