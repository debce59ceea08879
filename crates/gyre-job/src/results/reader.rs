//! Queries of a named result from outside the workers.

use std::sync::Arc;

use futures::future::{BoxFuture, try_join_all};
use gyre_collections::{Data, hash_key};
use gyre_dataflow::{DecodeError, Epoch, Partitioner, QueryError, QueryTransport, codec};
use gyre_model::api::{ProvisionalValues, ResultPage, ResultRow, ResultStatus, ResultValues};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::conversion::{Conversion, Converter};
use super::cursor::{Cursor, RowReference, fits_in_cursor, reject_cursor};
use super::handler::{Estimate, PreviousRow, ResultRequest, RowSearch, TableRequest};
use super::key_text::parse_key_text;
use super::page::MAX_PAGE_BYTES;

/// Each worker is asked for this many rows beyond twice its even share of a page.
const EXTRA_ROWS_PER_WORKER: usize = 16;

/// The bounds of a worker's share of the encoded bytes of a page of all rows.
const MIN_BYTES_PER_WORKER: usize = 64 << 10;
const MAX_BYTES_PER_WORKER: usize = 1 << 20;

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

#[derive(Serialize, Deserialize)]
pub(super) struct MergedPage {
    pub rows: Vec<ResultRow>,
    /// Present if another page follows.
    pub last_row: Option<LastRow>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct LastRow {
    #[serde(with = "hex")]
    pub encoded: Vec<u8>,
    key_hash: u64,
    fits_in_cursor: bool,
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

    /// Returns values of `key` in `epoch`, in ascending order. A page that is not the last can have
    /// fewer than `page.limit` values.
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
        let after = self.resolve_cursor(transport, epoch, page.after).await?;
        let request = self.encode_request(Some(&key), after, page.limit, MAX_PAGE_BYTES);
        let reply = transport.query(key.worker, Some(epoch), request).await?;
        let MergedPage { rows, last_row } = (self.converter)
            .merge_pages(vec![reply], transport.partitioner(), page.limit)
            .await?;
        let next_after = self.create_cursor(transport, epoch, last_row).await?;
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
        let after = self.resolve_cursor(transport, epoch, page.after).await?;
        let MergedPage { rows, last_row } =
            self.read_page(transport, epoch, after, page.limit).await?;
        let next_after = self.create_cursor(transport, epoch, last_row).await?;
        Ok(ResultPage { rows, next_after })
    }

    pub(super) async fn read_page(
        &self,
        transport: &impl QueryTransport,
        epoch: Epoch,
        after: Option<PreviousRow>,
        limit: usize,
    ) -> Result<MergedPage, QueryError> {
        let partitioner = transport.partitioner();
        let worker_count = partitioner.worker_count();
        let worker_limit = (2 * limit / worker_count + EXTRA_ROWS_PER_WORKER).min(limit);
        let max_bytes =
            (MAX_PAGE_BYTES / worker_count).clamp(MIN_BYTES_PER_WORKER, MAX_BYTES_PER_WORKER);
        let request = self.encode_request(None, after, worker_limit, max_bytes);
        let query_worker = |worker| transport.query(worker, Some(epoch), request.clone());
        let replies = try_join_all((0..worker_count).map(query_worker)).await?;
        self.converter
            .merge_pages(replies, partitioner, limit)
            .await
    }

    /// Returns the `next_after` of a page of `epoch` that ends with `last_row`.
    async fn create_cursor(
        &self,
        transport: &impl QueryTransport,
        epoch: Epoch,
        last_row: Option<LastRow>,
    ) -> Result<Option<String>, QueryError> {
        let cursor = match last_row {
            None => return Ok(None),
            Some(row) if row.fits_in_cursor => Cursor::Inline(row.encoded),
            Some(row) => {
                let worker = transport.partitioner().worker_for(row.key_hash);
                let request =
                    ResultRequest::CreateReference(row.encoded).encode_for_result(self.index);
                let reply = transport.query(worker, Some(epoch), request).await?;
                Cursor::Reference(codec::decode(&reply).map_err(describe_bad_reply)?)
            }
        };
        Ok(Some(cursor.format_text()))
    }

    /// Returns the row for which [`Self::create_cursor`] has returned `after`.
    async fn resolve_cursor(
        &self,
        transport: &impl QueryTransport,
        epoch: Epoch,
        after: Option<&str>,
    ) -> Result<Option<PreviousRow>, QueryError> {
        let mut reference: RowReference = match after.map(Cursor::parse_text).transpose()? {
            None => return Ok(None),
            Some(Cursor::Inline(row)) => return Ok(Some(PreviousRow::FromClient(row))),
            Some(Cursor::Reference(reference)) => reference,
        };
        let partitioner = transport.partitioner();
        let worker = partitioner.worker_for(reference.key_hash);
        // The rebuild that answers an old epoch can have other workers than the job had.
        let is_index_valid =
            reference.key.is_some() || reference.worker_count == partitioner.worker_count();
        if !is_index_valid {
            reference.index = 0;
        }
        loop {
            let request = ResultRequest::FindRow(reference.clone()).encode_for_result(self.index);
            let reply = transport.query(worker, Some(epoch), request).await?;
            match codec::decode(&reply).map_err(describe_bad_reply)? {
                RowSearch::Found(row) => return Ok(Some(PreviousRow::FromWorker(row))),
                RowSearch::Unfinished(index) if !is_index_valid => reference.index = index,
                _ => return Err(reject_cursor(format!("epoch {epoch} lacks its row"))),
            }
        }
    }

    /// Returns up to `limit` values of `key`, and at most a page of bytes, as far as the epochs in
    /// flight have computed them.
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
        let request = self.encode_request(Some(&key), None, limit, MAX_PAGE_BYTES);
        let reply = transport.query(key.worker, None, request).await?;
        let estimate = self.converter.decode_estimate(reply).await?;
        Ok(ProvisionalValues {
            status: ResultStatus::Provisional,
            epoch: estimate.epoch,
            iteration: estimate.iteration,
            result: self.name.clone(),
            key: key.json,
            values: estimate.values,
            is_truncated: estimate.is_truncated,
        })
    }

    fn encode_request(
        &self,
        key: Option<&Key>,
        after: Option<PreviousRow>,
        limit: usize,
        max_bytes: usize,
    ) -> Vec<u8> {
        let key = key.map(|key| key.encoded.clone());
        ResultRequest::ListRows(TableRequest {
            key,
            after,
            limit,
            max_bytes,
        })
        .encode_for_result(self.index)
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
/// The page ends at or before the last row of each truncated reply.
pub(super) fn merge_pages<K: Data, V: Data>(
    replies: &[Vec<u8>],
    partitioner: Partitioner,
    limit: usize,
) -> Result<MergedPage, QueryError> {
    let (mut rows, mut last_known_row) = (Vec::new(), None);
    for reply in replies {
        let (worker_rows, has_more): (Vec<(K, V)>, bool) =
            codec::decode(reply).map_err(describe_bad_reply)?;
        let last_row = worker_rows.last().filter(|_| has_more).cloned();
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
    let describe_last_row = |row: &(K, V)| {
        let encoded = codec::encode(row);
        LastRow {
            key_hash: hash_key(&partitioner, &row.0),
            fits_in_cursor: fits_in_cursor::<(K, V)>(&encoded),
            encoded,
        }
    };
    Ok(MergedPage {
        rows: rows
            .iter()
            .map(convert_row)
            .collect::<Result<_, QueryError>>()?,
        last_row: rows.last().filter(|_| has_more).map(describe_last_row),
    })
}

pub(super) fn decode_estimate<V: Data>(reply: &[u8]) -> Result<Estimate<Json>, QueryError> {
    let estimate: Estimate<V> = codec::decode(reply).map_err(describe_bad_reply)?;
    Ok(Estimate {
        epoch: estimate.epoch,
        iteration: estimate.iteration,
        is_truncated: estimate.is_truncated,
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
