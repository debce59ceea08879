//! Serde adapters for `u64` values that JSON carries as strings.
//!
//! JavaScript rounds numbers above 2^53, so ids and digests are strings in human-readable formats.
//! Binary formats keep the integer.

use std::fmt;

use serde::de::{self, Deserializer, Unexpected, Visitor};
use serde::{Deserialize, Serialize, Serializer};

use crate::AccountId;

/// Parses a decimal account id. Signs, spaces, fractions and exponents are rejected.
#[inline]
pub fn parse_account_id(text: &str) -> Option<AccountId> {
    if text.starts_with('+') {
        return None;
    }
    text.parse().ok()
}

/// An account id that serializes as a decimal string and also deserializes from a number.
struct Id(AccountId);

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(&self.0)
        } else {
            serializer.serialize_u64(self.0)
        }
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            deserializer.deserialize_any(IdVisitor)
        } else {
            deserializer.deserialize_u64(IdVisitor)
        }
    }
}

struct IdVisitor;

impl Visitor<'_> for IdVisitor {
    type Value = Id;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an unsigned 64-bit account id, as a number or a decimal string")
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<Id, E> {
        Ok(Id(value))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Id, E> {
        parse_account_id(text)
            .map(Id)
            .ok_or_else(|| E::invalid_value(Unexpected::Str(text), &self))
    }
}

/// `#[serde(with)]` adapter for an account id.
#[expect(missing_docs, reason = "serde defines these signatures")]
pub mod id {
    use super::*;

    pub fn serialize<S: Serializer>(id: &AccountId, serializer: S) -> Result<S::Ok, S::Error> {
        Id(*id).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<AccountId, D::Error> {
        Id::deserialize(deserializer).map(|id| id.0)
    }
}

/// `#[serde(with)]` adapter for an optional account id.
#[expect(missing_docs, reason = "serde defines these signatures")]
pub mod optional_id {
    use super::*;

    pub fn serialize<S: Serializer>(
        id: &Option<AccountId>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        id.map(Id).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<AccountId>, D::Error> {
        Ok(Option::<Id>::deserialize(deserializer)?.map(|id| id.0))
    }
}

/// `#[serde(with)]` adapter for a list of account ids.
#[expect(missing_docs, reason = "serde defines these signatures")]
pub mod id_list {
    use super::*;

    pub fn serialize<S: Serializer>(ids: &[AccountId], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(ids.iter().copied().map(Id))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<AccountId>, D::Error> {
        let ids = Vec::<Id>::deserialize(deserializer)?;
        Ok(ids.into_iter().map(|id| id.0).collect())
    }
}

/// `#[serde(with)]` adapter for a digest, written as 16 hexadecimal digits.
#[expect(missing_docs, reason = "serde defines these signatures")]
pub mod digest {
    use super::*;

    pub fn serialize<S: Serializer>(digest: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(&format_args!("{digest:016x}"))
        } else {
            serializer.serialize_u64(*digest)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        if deserializer.is_human_readable() {
            u64::from_str_radix(&String::deserialize(deserializer)?, 16).map_err(de::Error::custom)
        } else {
            u64::deserialize(deserializer)
        }
    }
}
