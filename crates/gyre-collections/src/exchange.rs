//! The exchange of records by a hashable key.

use gyre_dataflow::Stream;

use crate::{Data, hash_key};

/// Sends each record to the worker that owns its key, as collections do.
pub fn exchange_by_key<K: std::hash::Hash, T: Data>(
    records: &Stream<T>,
    get_key: impl Fn(&T) -> &K + 'static,
) -> Stream<T> {
    let partitioner = records.scope().partitioner();
    records.exchange(move |record| hash_key(&partitioner, get_key(record)))
}
