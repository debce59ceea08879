//! Failure domains.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const MAX_NAME_LENGTH: usize = 63;

/// The name of a set of machines that can fail together, such as a rack. Case is ignored.
///
/// Nodes without a zone count as one zone.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Zone(String);

/// A string that cannot name a [`Zone`].
#[derive(Debug, thiserror::Error)]
#[error(
    "a zone must have 1 to {MAX_NAME_LENGTH} letters, digits, dots, hyphens or underscores, got {0:?}"
)]
pub struct InvalidZone(String);

impl TryFrom<String> for Zone {
    type Error = InvalidZone;

    fn try_from(name: String) -> Result<Self, InvalidZone> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        match (1..=MAX_NAME_LENGTH).contains(&name.len()) && name.bytes().all(is_allowed) {
            true => Ok(Self(name.to_ascii_lowercase())),
            false => Err(InvalidZone(name)),
        }
    }
}

impl FromStr for Zone {
    type Err = InvalidZone;

    fn from_str(name: &str) -> Result<Self, InvalidZone> {
        name.to_owned().try_into()
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Reorders `items` so that each prefix has about the same fraction of every zone. The order within
/// a zone is kept.
pub fn interleave_zones<'a, T>(items: Vec<T>, get_zone: impl Fn(&T) -> Option<&'a Zone>) -> Vec<T> {
    let item_count = items.len();
    let mut items_by_zone = BTreeMap::<_, Vec<T>>::new();
    for item in items {
        items_by_zone.entry(get_zone(&item)).or_default().push(item);
    }
    let mut entries = Vec::new();
    for items in items_by_zone.into_values() {
        let zone_size = items.len();
        entries.extend((0..).map(|index| index * item_count / zone_size).zip(items));
    }
    entries.sort_by_key(|&(position, _)| position);
    entries.into_iter().map(|(_, item)| item).collect()
}
