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

pub use self::changes::ResultChange;
pub use self::conversion::Conversion;
pub(crate) use self::handler::ResultHandler;
pub(crate) use self::operator::PublishedResult;
pub use self::reader::{PageRequest, ResultReader};
pub use self::summary::decode_totals;
pub(crate) use self::summary::{build_summary, decode_event_count, find_encoded_totals};
