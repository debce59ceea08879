//! Queries of a named result from outside the workers.

use std::sync::Arc;

use futures::future::{BoxFuture, try_join_all};
use gyre_collections::{Data, hash_key};
use gyre_dataflow::{DecodeError, Epoch, Partitioner, QueryError, QueryTransport, codec};
use gyre_model::api::{ProvisionalValues, ResultPage, ResultRow, ResultStatus, ResultValues};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::conversion::{Conversion, Converter};
use super::handler::{Estimate, ResultRequest, TableRequest};
use super::key_text::parse_key_text;

/// Each worker is asked for this many rows beyond twice its even share of a page.
const EXTRA_ROWS_PER_WORKER: usize = 16;

/// The part of a list that a reply should hold.
#[derive(Clone, Copy, Debug)]
pub struct PageRequest<'a> {
    /// The `next_after` of the previous page.
    pub after: Option<&'a str>,
    /// The most entries. It must be positive.
    pub limit: usize,
}

/// Reads one named result as JSON, through any [`QueryTransport`] of its job.
#[derive(Clone)]
pub struct ResultReader {
    pub(super) index: usize,
    name: String,
    pub(super) converter: Converter,
}

pub(super) type Json = Box<RawValue>;

#[derive(Serialize, Deserialize)]
pub(super) struct Key {
    encoded: Vec<u8>,
    json: Json,
    worker: usize,
}

impl ResultReader {
    pub(super) fn new<K: Data, V: Data>(index: usize, name: &str) -> Self {
        Self {
            index,
            name: name.to_owned(),
            converter: Converter::for_types::<K, V>(),
        }
    }

    /// Creates the reader of result number `index` of a job that this executable lacks. `convert`
    /// must return what [`Self::convert`] does in a process with that job.
    pub fn with_remote_conversion(
        index: usize,
        name: &str,
        convert: impl Fn(Conversion) -> BoxFuture<'static, Result<String, QueryError>>
        + Send
        + Sync
        + 'static,
    ) -> Self {
        Self {
            index,
            name: name.to_owned(),
            converter: Converter::Remote(Arc::new(convert)),
        }
    }

    /// Performs `conversion` for a reader from [`Self::with_remote_conversion`].
    pub fn convert(&self, conversion: Conversion) -> Result<String, QueryError> {
        self.converter.convert(conversion)
    }

    /// Returns the result's name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Checks that `key` is a key of this result: the text of a string, or else JSON. Without
    /// the types, that is left to the query.
    pub fn validate_key(&self, key: &str) -> Result<(), QueryError> {
        match &self.converter {
            Converter::Local(functions) => {
                (functions.parse_key)(key, Partitioner::new(0, 1)).map(drop)
            }
            Converter::Remote(_) => Ok(()),
        }
    }

    /// Returns the values of `key` in `epoch`, in ascending order.
    pub async fn get_values(
        &self,
        transport: &impl QueryTransport,
        epoch: Epoch,
        key: &str,
        page: PageRequest<'_>,
    ) -> Result<ResultValues, QueryError> {
        let key = self
            .converter
            .parse_key(key, transport.partitioner())
            .await?;
        // The surplus row shows whether another page follows.
        let request = self.encode_request(Some(&key), page.after, page.limit + 1)?;
        let reply = transport.query(key.worker, Some(epoch), request).await?;
        let ResultPage { rows, next_after } = self
            .converter
            .merge_pages(vec![reply], page.limit + 1, page.limit)
            .await?;
        Ok(ResultValues {
            result: self.name.clone(),
            key: key.json,
            values: rows.into_iter().map(|row| row.value).collect(),
            next_after,
        })
    }

    /// Returns rows of `epoch`, in ascending order of key and value. A page that is not the last
    /// can have fewer than `page.limit` rows.
    pub async fn list_rows(
        &self,
        transport: &impl QueryTransport,
        epoch: Epoch,
        page: PageRequest<'_>,
    ) -> Result<ResultPage, QueryError> {
        let worker_count = transport.partitioner().worker_count();
        let worker_limit =
            (2 * page.limit / worker_count + EXTRA_ROWS_PER_WORKER).min(page.limit + 1);
        let request = self.encode_request(None, page.after, worker_limit)?;
        let query_worker = |worker| transport.query(worker, Some(epoch), request.clone());
        let replies = try_join_all((0..worker_count).map(query_worker)).await?;
        self.converter
            .merge_pages(replies, worker_limit, page.limit)
            .await
    }

    /// Returns up to `limit` values of `key`, as far as the epochs in flight have computed them.
    pub async fn get_provisional(
        &self,
        transport: &impl QueryTransport,
        key: &str,
        limit: usize,
    ) -> Result<ProvisionalValues, QueryError> {
        let key = self
            .converter
            .parse_key(key, transport.partitioner())
            .await?;
        let request = self.encode_request(Some(&key), None, limit)?;
        let reply = transport.query(key.worker, None, request).await?;
        let estimate = self.converter.decode_estimate(reply).await?;
        Ok(ProvisionalValues {
            status: ResultStatus::Provisional,
            epoch: estimate.epoch,
            iteration: estimate.iteration,
            result: self.name.clone(),
            key: key.json,
            values: estimate.values,
        })
    }

    fn encode_request(
        &self,
        key: Option<&Key>,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<u8>, QueryError> {
        let after = after.map(hex::decode).transpose().map_err(|error| {
            QueryError::Invalid(format!("after must be the next_after of a page: {error}"))
        })?;
        let key = key.map(|key| key.encoded.clone());
        Ok(ResultRequest::ListRows(TableRequest { key, after, limit })
            .encode_for_result(self.index))
    }
}

pub(super) fn parse_key<K: Data>(text: &str, partitioner: Partitioner) -> Result<Key, QueryError> {
    let key: K = parse_key_text(text).map_err(|error| {
        let type_name = std::any::type_name::<K>();
        QueryError::Invalid(format!(
            "key must be the JSON of a {type_name}, got {text:?}: {error}"
        ))
    })?;
    Ok(Key {
        encoded: codec::encode(&key),
        json: convert_to_json(&key)?,
        worker: partitioner.worker_for(hash_key(&partitioner, &key)),
    })
}

/// Merges the sorted rows of `replies` into a page of up to `limit` rows.
///
/// A reply with `worker_limit` rows may be truncated, so the page ends at or before its last row.
pub(super) fn merge_pages<K: Data, V: Data>(
    replies: &[Vec<u8>],
    worker_limit: usize,
    limit: usize,
) -> Result<ResultPage, QueryError> {
    let (mut rows, mut last_known_row) = (Vec::new(), None);
    for reply in replies {
        let worker_rows: Vec<(K, V)> = codec::decode(reply).map_err(describe_bad_reply)?;
        let last_row = worker_rows.get(worker_limit - 1).cloned();
        last_known_row = last_known_row.into_iter().chain(last_row).min();
        rows.extend(worker_rows);
    }
    rows.sort();
    let has_more = last_known_row.is_some() || rows.len() > limit;
    rows.retain(|row| {
        last_known_row
            .as_ref()
            .is_none_or(|last_row| row <= last_row)
    });
    rows.truncate(limit);
    Ok(ResultPage {
        rows: rows
            .iter()
            .map(convert_row)
            .collect::<Result<_, QueryError>>()?,
        next_after: (rows.last().filter(|_| has_more)).map(|row| hex::encode(codec::encode(row))),
    })
}

pub(super) fn decode_estimate<V: Data>(reply: &[u8]) -> Result<Estimate<Json>, QueryError> {
    let estimate: Estimate<V> = codec::decode(reply).map_err(describe_bad_reply)?;
    Ok(Estimate {
        epoch: estimate.epoch,
        iteration: estimate.iteration,
        values: (estimate.values.iter().map(convert_to_json)).collect::<Result<_, _>>()?,
    })
}

pub(super) fn convert_row<K: Data, V: Data>(
    (key, value): &(K, V),
) -> Result<ResultRow, QueryError> {
    Ok(ResultRow {
        key: convert_to_json(key)?,
        value: convert_to_json(value)?,
    })
}

fn convert_to_json<T: Serialize>(value: &T) -> Result<Json, QueryError> {
    serde_json::value::to_raw_value(value).map_err(|error| {
        let type_name = std::any::type_name::<T>();
        QueryError::Invalid(format!("{type_name} has no JSON form: {error}"))
    })
}

pub(super) fn describe_bad_reply(error: DecodeError) -> QueryError {
    QueryError::Unavailable(format!("a worker sent a malformed reply: {error}"))
}
