//! Typed requests to the query handlers of workers.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use gyre_dataflow::{Epoch, QueryClass, QueryError, QueryTransport, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The most keys in one request.
const MAX_KEYS_PER_REQUEST: usize = 16_384;

/// The number of lookups, of about one cache miss each, that one request makes at most.
pub const MAX_LOOKUP_COUNT: usize = 2048;

/// The number of lookups up to which a request is a point query.
const MAX_POINT_LOOKUP_COUNT: usize = 256;

/// Returns the class of a request that makes `lookup_count` lookups.
pub fn classify_lookups(lookup_count: usize) -> QueryClass {
    match lookup_count {
        ..=MAX_POINT_LOOKUP_COUNT => QueryClass::Point,
        _ => QueryClass::Page,
    }
}

/// Sends `request` to `worker`, and decodes the reply.
pub async fn query_worker<Reply: DeserializeOwned>(
    transport: &impl QueryTransport,
    worker: usize,
    epoch: Option<Epoch>,
    request: &impl Serialize,
) -> Result<Reply, QueryError> {
    let reply = transport
        .query(worker, epoch, codec::encode(request))
        .await?;
    codec::decode(&reply).map_err(|error| {
        QueryError::Unavailable(format!("worker {worker} sent a malformed reply: {error}"))
    })
}

/// Sends `request` to each of `workers` concurrently, and returns the replies in that order.
pub async fn query_workers<Reply: DeserializeOwned>(
    transport: &impl QueryTransport,
    workers: impl IntoIterator<Item = usize>,
    epoch: Option<Epoch>,
    request: &impl Serialize,
) -> Result<Vec<Reply>, QueryError> {
    let query = |worker| query_worker(transport, worker, epoch, request);
    try_join_all(workers.into_iter().map(query)).await
}

/// Sends each of `keys` to the worker that `get_worker` gives, and returns one answer per key, in
/// the order of `keys`. A worker must reply to `build_request` with the answers to a nonempty
/// prefix of its keys, which it chooses so that the request is short.
pub async fn query_keys<Key: Copy, Request: Serialize, Answer: DeserializeOwned>(
    transport: &impl QueryTransport,
    epoch: Epoch,
    keys: &[Key],
    get_worker: impl Fn(Key) -> usize,
    build_request: fn(Vec<Key>) -> Request,
) -> Result<Vec<Answer>, QueryError> {
    let mut keys_by_worker = BTreeMap::<usize, Vec<Key>>::new();
    for &key in keys {
        keys_by_worker.entry(get_worker(key)).or_default().push(key);
    }
    let queries = keys_by_worker.into_iter().map(|(worker, keys)| async move {
        let mut answers = Vec::with_capacity(keys.len());
        let mut key_count = MAX_KEYS_PER_REQUEST;
        while key_count > 0 && answers.len() < keys.len() {
            let chunk = keys[answers.len()..].iter().take(key_count);
            let request = build_request(chunk.copied().collect());
            let reply: Vec<Answer> = query_worker(transport, worker, Some(epoch), &request).await?;
            key_count = reply.len();
            answers.extend(reply);
        }
        Ok::<_, QueryError>((worker, answers.into_iter()))
    });
    let mut answers_by_worker: BTreeMap<_, _> = try_join_all(queries).await?.into_iter().collect();
    let take_answer = |&key| {
        let worker = get_worker(key);
        let answer = answers_by_worker.get_mut(&worker).and_then(Iterator::next);
        answer.ok_or_else(|| QueryError::Unavailable(format!("worker {worker} omitted an answer")))
    };
    keys.iter().map(take_answer).collect()
}
