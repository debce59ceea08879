//! The cluster's settings and tokens.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The settings that the metadata group holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SettingList {
    /// The value of each key, or `null` if it is unset.
    pub settings: BTreeMap<String, Option<String>>,
}

/// The tokens that the cluster accepts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    /// The tokens, by ascending id.
    pub tokens: Vec<TokenDescription>,
}

/// A token without its secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenDescription {
    /// The first 16 hexadecimal digits of the token's SHA-256 hash.
    pub id: String,
    /// `read`, `write` or `admin`.
    pub scope: String,
}
