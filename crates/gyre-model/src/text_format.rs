//! Serde adapters for `u64` values that JSON carries as strings.
//!
//! JavaScript rounds numbers above 2^53, so ids and digests are strings in human-readable formats.
//! Binary formats keep the integer.

use std::fmt;

use serde::de::{self, Deserializer, Unexpected, Visitor};
use serde::{Deserialize, Serialize, Serializer};

/// Parses a decimal account id. Signs, spaces, fractions and exponents are rejected.
#[inline]
pub fn parse_account_id(text: &str) -> Option<u64> {
    if text.starts_with('+') {
        return None;
    }
    text.parse().ok()
}

/// An account's id in a job's events, parameters and results.
///
/// JSON has it as a decimal string, because JavaScript rounds numbers above 2^53, and a number is read
/// too. Its order, its hash and its binary encoding are those of the `u64`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AccountId(pub u64);

impl From<u64> for AccountId {
    fn from(id: u64) -> Self {
        Self(id)
    }
}

impl From<AccountId> for u64 {
    fn from(id: AccountId) -> Self {
        id.0
    }
}

impl fmt::Display for AccountId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Serialize for AccountId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(&self.0)
        } else {
            serializer.serialize_u64(self.0)
        }
    }
}

impl<'de> Deserialize<'de> for AccountId {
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
    type Value = AccountId;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an unsigned 64-bit account id, as a number or a decimal string")
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<AccountId, E> {
        Ok(AccountId(value))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<AccountId, E> {
        parse_account_id(text)
            .map(AccountId)
            .ok_or_else(|| E::invalid_value(Unexpected::Str(text), &self))
    }
}

/// `#[serde(with)]` adapter for an account id.
#[expect(missing_docs, reason = "serde defines these signatures")]
pub mod id {
    use super::*;

    pub fn serialize<S: Serializer>(id: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        AccountId(*id).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        AccountId::deserialize(deserializer).map(|id| id.0)
    }
}

/// `#[serde(with)]` adapter for an optional account id.
#[expect(missing_docs, reason = "serde defines these signatures")]
pub mod optional_id {
    use super::*;

    pub fn serialize<S: Serializer>(id: &Option<u64>, serializer: S) -> Result<S::Ok, S::Error> {
        id.map(AccountId).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<u64>, D::Error> {
        Ok(Option::<AccountId>::deserialize(deserializer)?.map(|id| id.0))
    }
}

/// `#[serde(with)]` adapter for a list of account ids.
#[expect(missing_docs, reason = "serde defines these signatures")]
pub mod id_list {
    use super::*;

    pub fn serialize<S: Serializer>(ids: &[u64], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(ids.iter().copied().map(AccountId))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u64>, D::Error> {
        let ids = Vec::<AccountId>::deserialize(deserializer)?;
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
