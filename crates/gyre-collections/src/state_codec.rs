//! The encoding of records in checkpoints, which is verified as it is written.
//!
//! The binary [`codec`] cannot read serde's `tag`, `untagged` and `skip_serializing_if`, and cannot
//! write `flatten`. A record that never passes between workers may use them, as events usually do.
//! Such a value is stored as JSON instead, or as MessagePack if it is too deep for JSON or has a map
//! whose keys JSON does not restore.

use gyre_dataflow::{DecodeError, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Precedes a value in JSON.
const JSON_MARKER: &[u8] = b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xffjson:";

/// Precedes a value in MessagePack.
const MESSAGE_PACK_MARKER: &[u8] = b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xffmsgpack:";

/// The levels of a value in MessagePack. An event has at most 128, to which a job adds its own.
const MAX_MESSAGE_PACK_DEPTH: usize = 192;

/// The limit of a trial decoding. Misaligned bytes of a recursive type can nest once per record.
const MAX_STACK_BYTES: usize = 512 << 10;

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
    let is_exact = |bytes: &[u8]| {
        let decoded = decode_marked_value(bytes)
            .or_else(|| codec::decode_within_stack(bytes, MAX_STACK_BYTES));
        decoded.is_some_and(|decoded: T| decoded == *value)
    };
    if codec::try_encode_into(value, buffer) && is_exact(&buffer[start..]) {
        return;
    }
    buffer.truncate(start);
    buffer.extend_from_slice(JSON_MARKER);
    if serde_json::to_writer(&mut *buffer, value).is_ok() && is_exact(&buffer[start..]) {
        return;
    }
    buffer.truncate(start);
    buffer.extend_from_slice(MESSAGE_PACK_MARKER);
    // Inside a tagged enum, serde reads the human-readable form of every type.
    let serializer = rmp_serde::Serializer::new(&mut *buffer).with_struct_map();
    assert!(
        value
            .serialize(&mut serializer.with_human_readable())
            .is_ok()
            && is_exact(&buffer[start..]),
        "an equal value of {} can be restored neither from the binary encoding nor from JSON or MessagePack; \
         a field with serde(skip) must not take part in comparisons, and nesting is limited",
        std::any::type_name::<T>()
    );
}

fn decode_marked_value<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    if let Some(json) = bytes.strip_prefix(JSON_MARKER) {
        return serde_json::from_slice(json).ok();
    }
    let bytes = bytes.strip_prefix(MESSAGE_PACK_MARKER)?;
    let mut deserializer = rmp_serde::Deserializer::from_read_ref(bytes).with_human_readable();
    deserializer.set_max_depth(MAX_MESSAGE_PACK_DEPTH);
    T::deserialize(&mut deserializer).ok()
}

/// Decodes a value of [`encode_state`] that fills all of `bytes`.
pub(crate) fn decode_state<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    decode_marked_value(bytes).map_or_else(|| codec::decode(bytes), Ok)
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
    fn tagged_value_with_keys_other_than_strings_is_restored() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        #[serde(tag = "type")]
        enum Event {
            Weights {
                edges: BTreeMap<(u8, u8), u8>,
            },
            Hosts {
                addresses: BTreeMap<u64, std::net::IpAddr>,
            },
        }

        let edges = BTreeMap::from([((1, 2), 3)]);
        let addresses = BTreeMap::from([(u64::MAX, [127, 0, 0, 1].into())]);
        for event in [Event::Weights { edges }, Event::Hosts { addresses }] {
            assert_eq!(decode_state(&encode(&event)), Ok(event));
        }
    }

    #[test]
    #[should_panic(expected = "neither from the binary encoding nor from JSON")]
    fn value_without_a_readable_encoding_fails_its_checkpoint() {
        let add_level = |to, _| Some(Box::new(Comment::Reply { to }));
        encode(&(0..MAX_MESSAGE_PACK_DEPTH).fold(None, add_level));
    }

    #[test]
    fn misaligned_bytes_of_a_recursive_type_do_not_overflow_the_stack() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Post {
            author: u64,
            #[serde(default, skip_serializing_if = "Vec::is_empty")]
            replies: Vec<Post>,
        }

        let create_update = |author| {
            (
                Post {
                    author,
                    replies: Vec::new(),
                },
                1_i64,
            )
        };
        let updates = Vec::from_iter((0..200_000).map(create_update));
        assert!(decode_state(&encode(&updates)) == Ok(updates));
    }

    #[test]
    #[should_panic(expected = "serde(skip) must not take part in comparisons")]
    fn value_with_a_compared_field_that_is_skipped_fails_its_checkpoint() {
        #[derive(PartialEq, Serialize, Deserialize)]
        struct Report {
            account: u64,
            #[serde(skip)]
            shard: u8,
        }

        encode(&Report {
            account: 1,
            shard: 7,
        });
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Comment {
        Reply { to: Option<Box<Comment>> },
    }

    /// The input's parser accepts this depth, and an update adds a level.
    #[test]
    fn deepest_tagged_event_is_restored() {
        let text = r#"{"type":"Reply","to":"#.repeat(127) + "null" + &"}".repeat(127);
        let update = (serde_json::from_str::<Comment>(&text).unwrap(), 1_i64);
        assert_eq!(decode_state(&encode(&update)), Ok(update));
    }
}
