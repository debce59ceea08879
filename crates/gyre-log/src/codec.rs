//! `postcard` encoding of values that always serialize.

use std::io;

use serde::{Deserialize, Serialize};

pub(crate) fn encode_into(buffer: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    postcard::to_extend(value, buffer).expect("serializing to a Vec cannot fail");
}

pub(crate) fn encode(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    let mut buffer = Vec::new();
    encode_into(&mut buffer, value);
    buffer
}

/// Decodes a value from the start of `bytes`, and returns it with the remaining bytes.
pub(crate) fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> io::Result<(T, &'a [u8])> {
    postcard::take_from_bytes(bytes).map_err(|error| {
        let message = format!("cannot decode {}: {error}", std::any::type_name::<T>());
        io::Error::new(io::ErrorKind::InvalidData, message)
    })
}

pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> io::Result<T> {
    Ok(decode_prefix(bytes)?.0)
}
