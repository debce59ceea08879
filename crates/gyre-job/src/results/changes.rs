//! The change feed of a named result.

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use gyre_collections::Data;
use gyre_dataflow::{Epoch, QueryError, QueryTransport, codec};
use gyre_model::api::ResultRow;
use serde::Serialize;
use serde_json::value::RawValue;

use super::ResultReader;
use super::handler::{PreviousRow, ResultRequest};
use super::reader::{convert_row, describe_bad_reply};
use super::table::ChangePage;

/// The number of workers that are read at a time.
const WORKER_CONCURRENCY: usize = 64;

const INITIAL_PAGE_LENGTH: usize = 10_000;

/// Has the JSON of a [`Change`](gyre_model::api::Change) of a named result, without parsing the job's
/// keys and values.
#[derive(Debug, Serialize)]
pub struct ResultChange<'a> {
    r#type: &'static str,
    result: &'a str,
    key: Box<RawValue>,
    value: Box<RawValue>,
}

impl ResultReader {
    /// Streams the rows that `epoch`, which must be above 0, removed and added. A chunk may be empty.
    pub fn stream_changes<'a>(
        &'a self,
        transport: &'a (impl QueryTransport + Sync),
        epoch: Epoch,
    ) -> BoxStream<'a, Result<Vec<ResultChange<'a>>, QueryError>> {
        let stream_worker = move |worker| {
            let read_page = move |start: Option<usize>| async move {
                let Some(start) = start else {
                    return Ok(None);
                };
                let request = ResultRequest::ListChanges { start }.encode_for_result(self.index);
                let reply = transport.query(worker, Some(epoch), request).await?;
                self.converter.decode_changes(reply).await.map(Some)
            };
            stream::try_unfold(Some(0), read_page).boxed()
        };
        stream::iter(0..transport.partitioner().worker_count())
            .flat_map_unordered(WORKER_CONCURRENCY, stream_worker)
            .map_ok(|rows| self.describe_rows(rows))
            .boxed()
    }

    /// Like [`Self::stream_changes`], as if the epoch before `epoch` had no rows.
    pub fn stream_initial_changes<'a>(
        &'a self,
        transport: &'a (impl QueryTransport + Sync),
        epoch: Epoch,
    ) -> BoxStream<'a, Result<Vec<ResultChange<'a>>, QueryError>> {
        let read_page = move |cursor: Option<Option<PreviousRow>>| async move {
            let Some(after) = cursor else {
                return Ok(None);
            };
            let page = self
                .read_page(transport, epoch, after, INITIAL_PAGE_LENGTH)
                .await?;
            let rows = self.describe_rows(page.rows.into_iter().map(|row| (row, true)));
            let last_row = page
                .last_row
                .map(|row| PreviousRow::FromWorker(row.encoded));
            Ok(Some((rows, last_row.map(Some))))
        };
        stream::try_unfold(Some(None), read_page).boxed()
    }

    fn describe_rows(
        &self,
        rows: impl IntoIterator<Item = (ResultRow, bool)>,
    ) -> Vec<ResultChange<'_>> {
        let describe_row = |(ResultRow { key, value }, is_added)| ResultChange {
            r#type: if is_added {
                "result_added"
            } else {
                "result_removed"
            },
            result: self.name(),
            key,
            value,
        };
        rows.into_iter().map(describe_row).collect()
    }
}

pub(super) fn decode_changes<K: Data, V: Data>(
    reply: &[u8],
) -> Result<ChangePage<ResultRow>, QueryError> {
    let (rows, next_start): ChangePage<(K, V)> =
        codec::decode(reply).map_err(describe_bad_reply)?;
    let rows = (rows.iter()).map(|(row, is_added)| Ok((convert_row(row)?, *is_added)));
    Ok((rows.collect::<Result<_, QueryError>>()?, next_start))
}
