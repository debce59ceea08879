//! The tagged encoding of metadata and control messages: MessagePack with field and variant names.
//!
//! A stored type can gain a variant, or a field that is an `Option` or has `#[serde(default)]`, without
//! a new format version. A renamed one needs `#[serde(alias)]`. Every stored type has
//! `#[serde(deny_unknown_fields)]`, so that a build refuses a field that it would otherwise drop.
//!
//! `#[serde(with = "crate::tagged")]` embeds a tagged value in a positional message.

use std::borrow::Cow;
use std::io;

use serde::de::{DeserializeOwned, Error, IgnoredAny};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The type of a field that only earlier releases have written. It accepts and drops any value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IgnoredField;

impl<'de> Deserialize<'de> for IgnoredField {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        IgnoredAny::deserialize(deserializer).map(|_| Self)
    }
}

/// Returns `header` followed by the encoding of `value`.
pub fn encode_with_header(header: &[u8], value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    bytes.extend_from_slice(header);
    rmp_serde::encode::write_named(&mut bytes, value).expect("serializing to a Vec cannot fail");
    bytes
}

/// Returns the encoding of `value`.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_with_header(&[], value)
}

/// Decodes the result of [`encode`].
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    rmp_serde::from_slice(bytes).map_err(|error| {
        let type_name = std::any::type_name::<T>();
        io::Error::other(format!(
            "cannot decode {type_name}, which a later release may have written: {error}"
        ))
    })
}

/// Returns whether `value` can be omitted; for `#[serde(default, skip_serializing_if)]`.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Serializes the encoding of `value` as a byte string.
pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&encode(value))
}

/// Reverses [`serialize`].
pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    let bytes: Cow<[u8]> = serde_bytes::deserialize(deserializer)?;
    decode(&bytes).map_err(D::Error::custom)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::control::{ClusterView, ViewDelta, build_initial_view};

    #[test]
    fn missing_field_gets_its_default_and_unknown_field_is_refused() {
        let decode_view = |name| decode::<ClusterView>(&encode(&BTreeMap::from([(name, 7)])));
        assert_eq!(decode_view("oldest_epoch").unwrap().oldest_epoch, 7);
        let error = decode_view("later_field").unwrap_err().to_string();
        assert!(error.contains("unknown field `later_field`"), "{error}");
    }

    #[test]
    fn delta_of_a_large_cluster_omits_its_default_fields() {
        let view = build_initial_view(&crate::testing::build_cluster(200, 0, 200));
        let delta = ViewDelta::between(&view, &view);
        let bytes = encode(&delta);
        assert!(bytes.len() < 100, "the delta has {} bytes", bytes.len());
        assert_eq!(decode::<ViewDelta>(&bytes).unwrap(), delta);
    }

    #[test]
    fn checkpoint_schedule_of_release_0_4_is_ignored() {
        let schedule = BTreeMap::from([("generation", 3), ("released_epoch", 70)]);
        let bytes = encode(&BTreeMap::from([("checkpoint_schedule", schedule)]));
        assert_eq!(decode::<ClusterView>(&bytes).unwrap(), Default::default());
        assert_eq!(decode::<ViewDelta>(&bytes).unwrap(), Default::default());
    }
}
