//! The encoding of records in checkpoints, which is verified as it is written.
//!
//! The binary [`codec`] cannot read serde's `tag`, `untagged` and `skip_serializing_if`, and cannot
//! write `flatten`. A record that never passes between workers may use them, as events usually do.
//! Such a value is stored as JSON instead.

use gyre_dataflow::{DecodeError, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Precedes a value in JSON.
const JSON_MARKER: &[u8] = b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xffjson:";

/// Appends an encoding from which [`decode_state`] reads `value`. Equal values get equal bytes.
///
/// # Panics
///
/// Panics if there is none, so that no checkpoint is committed that cannot be restored.
pub(crate) fn encode_state<T>(value: &T, buffer: &mut Vec<u8>)
where
    T: Serialize + DeserializeOwned + PartialEq,
{
    let start = buffer.len();
    let is_exact = |bytes: &[u8]| decode_state(bytes).is_ok_and(|decoded: T| decoded == *value);
    let is_encoded = codec::try_encode_into(value, buffer);
    if is_encoded && is_exact(&buffer[start..]) {
        return;
    }
    let mut json = JSON_MARKER.to_vec();
    if serde_json::to_writer(&mut json, value).is_ok() && is_exact(&json) {
        buffer.truncate(start);
        return buffer.extend_from_slice(&json);
    }
    // Both encodings omit a field with `#[serde(skip)]`, which the type's `Eq` may still compare.
    assert!(
        is_encoded && decode_state::<T>(&buffer[start..]).is_ok(),
        "a value of {} can be restored neither from the binary encoding nor from JSON",
        std::any::type_name::<T>()
    );
}

/// Decodes a value of [`encode_state`] that fills all of `bytes`.
pub(crate) fn decode_state<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    let json = bytes.strip_prefix(JSON_MARKER);
    match json.and_then(|json| serde_json::from_slice(json).ok()) {
        Some(value) => Ok(value),
        None => codec::decode(bytes),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::Deserialize;

    use super::*;

    fn encode<T: Serialize + DeserializeOwned + PartialEq>(value: &T) -> Vec<u8> {
        let mut buffer = vec![7];
        encode_state(value, &mut buffer);
        buffer.split_off(1)
    }

    #[test]
    fn value_that_the_binary_encoding_supports_keeps_its_bytes() {
        let value = (7_u64, "text".to_owned(), Some(None::<u8>));
        assert_eq!(encode(&value), codec::encode(&value));
    }

    #[test]
    fn value_that_the_binary_encoding_misreads_is_restored_exactly() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Sparse {
            #[serde(default, skip_serializing_if = "Option::is_none")]
            first: Option<u8>,
            second: Vec<u8>,
        }

        let sparse = Sparse {
            first: None,
            second: vec![5],
        };
        // The bytes 1, 5, 1, 0 lack `first`, so a decoder takes `second` for it.
        let value = (sparse, vec![0_u8]);
        assert_eq!(decode_state(&encode(&value)), Ok(value));
    }

    #[test]
    fn binary_value_that_starts_with_the_marker_is_restored_exactly() {
        for suffix in [*b"[]", *b"xx"] {
            let value = (<[u8; 15]>::try_from(JSON_MARKER).unwrap(), suffix);
            assert_eq!(decode_state(&encode(&value)), Ok(value));
        }
    }

    #[test]
    #[should_panic(expected = "neither from the binary encoding nor from JSON")]
    fn value_without_a_readable_encoding_fails_its_checkpoint() {
        #[derive(PartialEq, Serialize, Deserialize)]
        #[serde(tag = "type")]
        enum Event {
            Weights { edges: BTreeMap<(u8, u8), u8> },
        }

        let edges = BTreeMap::from([((1, 2), 3)]);
        encode(&Event::Weights { edges });
    }
}
