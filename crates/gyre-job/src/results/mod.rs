//! Named results: sets of `(key, value)` rows, partitioned by key.
//!
//! ```text
//! updates ─► exchange ─► table ─► gather ─► summary on worker 0
//!                          ▲
//!         ResultReader ─► ResultHandler
//! ```

mod changes;
mod conversion;
mod cursor;
mod handler;
mod key_text;
mod operator;
mod page;
mod reader;
mod summary;
mod table;

use gyre_collections::{Data, hash_key};
use gyre_dataflow::{Message, Stream};

pub use self::changes::ResultChange;
pub use self::conversion::Conversion;
pub(crate) use self::handler::ResultHandler;
pub(crate) use self::operator::PublishedResult;
pub use self::reader::{PageRequest, ResultReader};
pub use self::summary::decode_totals;
pub(crate) use self::summary::{build_summary, decode_event_count};

/// Sends each record to the worker that owns its key. A record that a collection has already
/// partitioned by that key stays on its worker.
pub(crate) fn exchange_by_key<K: Data, T: Message>(
    records: &Stream<T>,
    get_key: impl Fn(&T) -> &K + 'static,
) -> Stream<T> {
    let partitioner = records.scope().partitioner();
    records.exchange(move |record| hash_key(&partitioner, get_key(record)))
}
