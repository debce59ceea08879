//! The types that can travel between workers, and their encoding.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::codec::{DecodeError, decode_next, encode_into};

/// A value that serde can encode. It can be checkpointed, and sent as a [`Message`].
pub trait Record: Clone + Serialize + DeserializeOwned + 'static {}

impl<T: Clone + Serialize + DeserializeOwned + 'static> Record for T {}

/// A value that can be sent to another worker.
///
/// Every [`Record`] is one. A type that is sent millions of times a second can implement this
/// instead of the serde traits, to pack its fields and write them with one store.
pub trait Message: Clone + 'static {
    /// Appends at least one byte to `bytes`. They must depend only on the value.
    fn encode(&self, bytes: &mut Vec<u8>);

    /// Decodes a value from the start of `bytes`, and advances `bytes` past it.
    fn decode(bytes: &mut &[u8]) -> Result<Self, DecodeError>;
}

impl<T: Record> Message for T {
    #[inline]
    fn encode(&self, bytes: &mut Vec<u8>) {
        const {
            assert!(
                size_of::<T>() > 0,
                "a zero-sized record has no encoding; send a bool"
            )
        };
        encode_into(self, bytes);
    }

    #[inline]
    fn decode(bytes: &mut &[u8]) -> Result<Self, DecodeError> {
        decode_next(bytes)
    }
}
