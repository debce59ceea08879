//! Bearer tokens and their scopes. A cluster stores only their hashes, as settings.

use gyre_model::api::ErrorCode;
use gyre_protocol::control::{ClusterSettings, SettingValues};
use serde::{Deserialize, Serialize};

use crate::ApiError;

/// The number of leading digits of a token's hash that identify it in lists.
pub const TOKEN_ID_LENGTH: usize = 16;

const KEY_PREFIX: &str = ClusterSettings::TOKEN_PREFIX;

/// What a token permits. Each scope includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TokenScope {
    /// Queries, subscriptions, status and metrics.
    Read,
    /// Sending events.
    Write,
    /// Seeds, sealing, the initial load, membership, settings and tokens.
    Admin,
}

impl TokenScope {
    /// The scopes, in ascending order.
    pub const ALL: [Self; 3] = [Self::Read, Self::Write, Self::Admin];

    /// Returns the scope whose [`Self::name`] is `name`.
    pub fn from_name(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|scope| scope.name() == name)
    }

    /// Returns the scope's name, as in messages and file names.
    pub fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        }
    }

    /// Returns a 403 error unless this scope includes `required_scope`, which `action` needs.
    pub fn require(self, required_scope: TokenScope, action: &str) -> Result<(), ApiError> {
        if self >= required_scope {
            return Ok(());
        }
        let (required, actual) = (required_scope.name(), self.name());
        Err(ApiError::new(
            ErrorCode::Forbidden,
            format!("{action} needs the {required} token, got the {actual} token"),
        ))
    }
}

/// Returns a new secret token of 256 random bits.
pub fn generate_token(scope: TokenScope) -> String {
    let secret = hex::encode(rand::random::<[u8; 32]>());
    format!("gyre_{}_{secret}", scope.name())
}

/// Returns the SHA-256 hash of `token` without surrounding whitespace, in hexadecimal digits.
pub fn hash_token(token: &str) -> String {
    hex::encode(ring::digest::digest(
        &ring::digest::SHA256,
        token.trim().as_bytes(),
    ))
}

/// Returns the key of the setting that holds the scope of the token with `hash`.
pub fn format_token_key(hash: &str) -> String {
    format!("{KEY_PREFIX}{hash}")
}

/// Returns the hash and the scope of each token in `settings`.
pub(crate) fn list_token_hashes(
    settings: &ClusterSettings,
) -> impl Iterator<Item = (&str, TokenScope)> {
    (settings.values.iter()).filter_map(|(key, scope)| {
        key.strip_prefix(KEY_PREFIX)
            .zip(TokenScope::from_name(scope))
    })
}

/// One new secret bearer token per scope.
pub struct Tokens(pub [(TokenScope, String); 3]);

impl Tokens {
    /// Generates the tokens.
    pub fn generate() -> Self {
        Self(TokenScope::ALL.map(|scope| (scope, generate_token(scope))))
    }
}

/// Who may use the API according to a node's files. It is the node's proposal for the cluster's
/// first settings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccessConfig {
    /// Without any, every request to a loopback host name is an admin's.
    tokens: Vec<TokenDigest>,
    /// The origins, such as `https://example.com`, whose web pages may call the API.
    pub allowed_origins: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct TokenDigest {
    scope: TokenScope,
    #[serde(with = "hex")]
    sha256: [u8; 32],
}

impl AccessConfig {
    /// Creates a configuration that requires one of `tokens`. It stores only their hashes.
    pub fn with_tokens(tokens: &Tokens) -> Self {
        let tokens = tokens.0.iter().map(|(scope, token)| TokenDigest {
            scope: *scope,
            sha256: hex::FromHex::from_hex(hash_token(token)).expect("a hash has 64 digits"),
        });
        Self {
            tokens: tokens.collect(),
            allowed_origins: Vec::new(),
        }
    }

    /// Returns whether requests need a token. If not, the server must listen on loopback only.
    pub fn requires_token(&self) -> bool {
        !self.tokens.is_empty()
    }

    /// Returns the tokens as settings.
    pub fn list_token_values(&self) -> SettingValues {
        let convert_token = |token: &TokenDigest| {
            let key = format_token_key(&hex::encode(token.sha256));
            (key, token.scope.name().to_owned())
        };
        self.tokens.iter().map(convert_token).collect()
    }
}
