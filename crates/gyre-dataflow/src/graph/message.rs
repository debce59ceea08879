//! The types that can travel between workers, and their encoding.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::round_trip::reject_record;
use crate::codec::{DecodeError, decode_next, try_encode_into};

/// A value that serde can encode. It can be checkpointed, and with `PartialEq` sent as a [`Message`].
pub trait Record: Clone + Serialize + DeserializeOwned + 'static {}

impl<T: Clone + Serialize + DeserializeOwned + 'static> Record for T {}

/// A value that can be sent to another worker.
///
/// Every [`Record`] with `PartialEq` is one. A type that is sent millions of times a second can
/// implement this instead of the serde traits, to pack its fields and write them with one store.
///
/// An exchange or a link stops the job if a value does not decode to an equal one, as with a compared
/// field that has `#[serde(skip)]`.
pub trait Message: Clone + PartialEq + 'static {
    /// Appends at least one byte to `bytes`. They must depend only on the value.
    fn encode(&self, bytes: &mut Vec<u8>);

    /// Decodes a value from the start of `bytes`, and advances `bytes` past it.
    fn decode(bytes: &mut &[u8]) -> Result<Self, DecodeError>;
}

impl<T: Record + PartialEq> Message for T {
    #[inline]
    fn encode(&self, bytes: &mut Vec<u8>) {
        const {
            assert!(
                size_of::<T>() > 0,
                "a zero-sized record has no encoding; send a bool"
            )
        };
        if !try_encode_into(self, bytes) {
            reject_record::<T>("it has no binary encoding");
        }
    }

    #[inline]
    fn decode(bytes: &mut &[u8]) -> Result<Self, DecodeError> {
        decode_next(bytes)
    }
}
