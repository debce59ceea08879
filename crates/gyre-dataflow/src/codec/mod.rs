//! The binary encoding of exchanged records and checkpointed values (postcard).
//!
//! Integers are variable-length. Mark a hash or a sparse id with
//! `#[serde(with = "postcard::fixint::le")]`, which is shorter and faster for such values.

mod bits;
mod stack_limit;
mod varint;

pub use bits::{BitReader, BitWriter};
use serde::{Deserialize, Serialize};
pub use stack_limit::decode_within_stack;
pub use varint::{Decoder, write_ascending, write_signed, write_varint};

/// Bytes that do not hold the expected value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DecodeError(String);

impl DecodeError {
    /// Creates an error whose `message` names the field and the value found.
    #[cold]
    pub fn new(message: impl std::fmt::Display) -> Self {
        Self(message.to_string())
    }
}

/// Appends the encoding of `value` to `buffer`.
///
/// # Panics
///
/// Panics if `value` serializes a sequence of unknown length or reports an error of its own.
#[inline]
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::to_extend(value, buffer).expect("records must be serializable by postcard");
}

/// Like [`encode_into`], but returns whether `value` has an encoding. If not, `buffer` may hold a part.
#[inline]
pub fn try_encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) -> bool {
    postcard::to_extend(value, buffer).is_ok()
}

/// Returns the encoding of `value`; see [`encode_into`].
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::new();
    encode_into(value, &mut buffer);
    buffer
}

/// Returns the length of the encoding of `value`; see [`encode_into`].
pub fn measure_encoding<T: Serialize>(value: &T) -> usize {
    postcard::serialized_size(value).expect("records must be serializable by postcard")
}

/// Decodes a value that fills all of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(describe_error::<T>)
}

/// Decodes a value from the start of `bytes` and advances `bytes` past it.
#[inline]
pub fn decode_next<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, remainder) = postcard::take_from_bytes(bytes).map_err(describe_error::<T>)?;
    *bytes = remainder;
    Ok(value)
}

/// Removes and returns the first `N` of `bytes`.
#[inline]
pub fn take_array<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N], DecodeError> {
    let (array, remainder) =
        (bytes.split_first_chunk()).ok_or_else(|| describe_error::<[u8; N]>(bytes.len()))?;
    *bytes = remainder;
    Ok(*array)
}

#[cold]
fn describe_error<T>(error: impl std::fmt::Debug) -> DecodeError {
    DecodeError(format!(
        "cannot decode {}: {error:?}",
        std::any::type_name::<T>()
    ))
}
