//! The `after` of a page, which must fit in a URL and may be any text.
//!
//! A small row is its own cursor. That of any other is a [`RowReference`], which the row's worker
//! creates and resolves.

use gyre_dataflow::codec::decode_within_stack;
use gyre_dataflow::{QueryError, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The most encoded bytes of a row or key in a cursor. Proxies commonly limit a URL to 8 KiB.
const MAX_INLINE_BYTES: usize = 2048;

/// The most stack that decoding a part of a cursor takes. Threads have at least 2 MiB.
const MAX_STACK_BYTES: usize = 256 << 10;

/// Starts the text of a [`RowReference`]. It is not a hexadecimal digit.
const REFERENCE_PREFIX: char = 'r';

/// The last row of the previous page.
pub(super) enum Cursor {
    /// The encoded row.
    Inline(Vec<u8>),
    Reference(RowReference),
}

/// Identifies a row within one epoch.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RowReference {
    /// The encoded key, if it fits in a cursor.
    pub key: Option<Vec<u8>>,
    /// Selects the row's worker.
    pub key_hash: u64,
    /// The row's index among the rows of `key`, or else among those of its worker.
    pub index: usize,
    /// The number of workers for which `index` holds if there is no `key`.
    pub worker_count: usize,
    pub row_hash: u128,
}

impl Cursor {
    pub fn parse_text(text: &str) -> Result<Self, QueryError> {
        let decode_hex = |text| hex::decode(text).map_err(reject_cursor);
        Ok(match text.strip_prefix(REFERENCE_PREFIX) {
            Some(text) => {
                Self::Reference(codec::decode(&decode_hex(text)?).map_err(reject_cursor)?)
            }
            None => Self::Inline(decode_hex(text)?),
        })
    }

    pub fn format_text(&self) -> String {
        match self {
            Self::Inline(row) => hex::encode(row),
            Self::Reference(it) => format!("{REFERENCE_PREFIX}{}", hex::encode(codec::encode(it))),
        }
    }
}

pub(super) fn reject_cursor(reason: impl std::fmt::Display) -> QueryError {
    QueryError::Invalid(format!(
        "after must be the next_after of a page of the same epoch: {reason}"
    ))
}

/// Returns whether a cursor can hold `bytes`, the encoding of a `T`.
pub(super) fn fits_in_cursor<T: DeserializeOwned>(bytes: &[u8]) -> bool {
    // The margin covers the different frames of another executable.
    bytes.len() <= MAX_INLINE_BYTES
        && decode_within_stack::<T>(bytes, MAX_STACK_BYTES / 2).is_some()
}

/// Decodes a row or key that a client has sent in a cursor.
pub(super) fn decode_cursor_part<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, QueryError> {
    decode_within_stack(bytes, MAX_STACK_BYTES).ok_or_else(|| {
        let type_name = std::any::type_name::<T>();
        reject_cursor(format!("it does not hold a {type_name}"))
    })
}
