//! Named results: sets of `(key, value)` rows, partitioned by key.
//!
//! ```text
//! updates ─► exchange ─► table ─► gather ─► summary on worker 0
//!                          ▲
//!         ResultReader ─► ResultHandler
//! ```

mod handler;
mod operator;
mod reader;
mod summary;
mod table;

use std::cell::RefCell;
use std::hash::Hash;

use gyre_dataflow::{Message, Record, Stream, codec};

pub(crate) use self::handler::ResultHandler;
pub(crate) use self::operator::PublishedResult;
pub use self::reader::{PageRequest, ResultReader};
pub(crate) use self::summary::{build_summary, decode_totals};

/// A key or a value of a result.
///
/// Replies show it as JSON. Workers exchange and store it with [`codec`], which does not support
/// serde's `tag`, `untagged`, `flatten` and `skip_serializing_if` attributes. Equal values must
/// serialize equally.
pub trait Data: Record + Ord + Hash {}

impl<T: Record + Ord + Hash> Data for T {}

/// Sends each record to the worker that owns the encoding of its key.
pub(crate) fn exchange_by_key<T: Message, K: Data>(
    records: &Stream<T>,
    get_key: impl Fn(&T) -> &K + 'static,
) -> Stream<T> {
    let partitioner = records.scope().partitioner();
    let buffer = RefCell::new(Vec::new());
    records.exchange(move |record| {
        let mut encoded_key = buffer.borrow_mut();
        encoded_key.clear();
        codec::encode_into(get_key(record), &mut encoded_key);
        partitioner.hash_bytes(&encoded_key)
    })
}
