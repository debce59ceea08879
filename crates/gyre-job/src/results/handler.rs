//! The requests that workers answer about named results, and their dispatch.

use gyre_dataflow::{Epoch, QueryClass, QueryError, QueryHandler, codec};
use serde::{Deserialize, Serialize};

use super::PublishedResult;
use super::cursor::RowReference;

/// The last byte of a request for a named result. No request of the base job ends with it.
const RESULT_REQUEST_TAG: u8 = u8::MAX;

/// A request about one result.
#[derive(Serialize, Deserialize)]
pub(super) enum ResultRequest {
    ListRows(TableRequest),
    /// Replies with [`Table::list_changes`](super::table::Table::list_changes).
    ListChanges {
        start: usize,
    },
    /// Replies with the [`RowReference`] of this encoded local row.
    CreateReference(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Replies with a [`RowSearch`].
    FindRow(RowReference),
}

/// The outcome of a search that starts at the `index` of a [`RowReference`].
#[derive(Serialize, Deserialize)]
pub(super) enum RowSearch {
    /// The encoded row.
    Found(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The index at which the search can continue.
    Unfinished(usize),
    Absent,
}

/// An encoded row that the listed rows must follow.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum PreviousRow {
    FromClient(#[serde(with = "serde_bytes")] Vec<u8>),
    FromWorker(#[serde(with = "serde_bytes")] Vec<u8>),
}

/// A request for rows of one result. The reply is a `Vec<(K, V)>` and whether more rows follow, or
/// an [`Estimate`] if the request is provisional.
#[derive(Serialize, Deserialize)]
pub(super) struct TableRequest {
    /// The encoded key that the rows must have.
    pub key: Option<Vec<u8>>,
    pub after: Option<PreviousRow>,
    pub limit: usize,
    /// The most encoded bytes of a reply with more than one row.
    pub max_bytes: usize,
}

impl ResultRequest {
    /// Returns the request as [`ResultHandler`] expects it for result number `index`.
    pub fn encode_for_result(&self, index: usize) -> Vec<u8> {
        codec::encode(&(index, self, RESULT_REQUEST_TAG))
    }
}

/// The provisional values of one key.
#[derive(Serialize, Deserialize)]
pub(super) struct Estimate<V> {
    pub epoch: Epoch,
    pub iteration: Option<u64>,
    pub values: Vec<V>,
    pub is_truncated: bool,
}

/// Passes each request to its result, or to the base job.
pub(crate) struct ResultHandler {
    results: Vec<Box<dyn QueryHandler>>,
    base: Box<dyn QueryHandler>,
}

impl ResultHandler {
    pub fn new(results: Vec<PublishedResult>, base: Option<Box<dyn QueryHandler>>) -> Self {
        Self {
            results: results.into_iter().map(|result| result.handler).collect(),
            base: base.unwrap_or_else(|| Box::new(())),
        }
    }
}

impl QueryHandler for ResultHandler {
    fn classify_request(&self, epoch: Epoch, request: &[u8]) -> QueryClass {
        let Some(request) = request.strip_suffix(&[RESULT_REQUEST_TAG]) else {
            return self.base.classify_request(epoch, request);
        };
        match codec::decode::<(usize, ResultRequest)>(request) {
            Ok((_, ResultRequest::ListChanges { .. })) => QueryClass::Changes,
            Ok((_, ResultRequest::ListRows(request)))
                if request.key.is_some() && request.after.is_none() =>
            {
                QueryClass::Point
            }
            _ => QueryClass::Page,
        }
    }

    fn answer(&mut self, epoch: Option<Epoch>, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        let Some(mut request) = request.strip_suffix(&[RESULT_REQUEST_TAG]) else {
            return self.base.answer(epoch, request);
        };
        let index: usize = codec::decode_next(&mut request)?;
        match self.results.get_mut(index) {
            Some(result) => result.answer(epoch, request),
            // A replica of the built-in results is about to be replaced, because its binary has returned.
            None => Err(QueryError::Unavailable(format!(
                "these workers do not compute result number {index}"
            ))),
        }
    }
}
