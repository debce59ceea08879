//! Local authorization, for a node that no quorum tells which tokens are revoked.
//!
//! A new token in `--admin-token-file` is admitted to the routes that restore a quorum. Their
//! confirmation fails with a retryable error until that quorum has registered the token.

use gyre_node::NodeHandle;
use gyre_protocol::control::ClusterSettings;

use crate::TokenScope;

/// Returns whether `token_key` reads the status of `node` without a quorum, as the admin token of the
/// bundle and that of `--admin-token-file` do. If `settings` have neither, every admin token does, so
/// that an operator can still restore the quorum without a restart.
pub(super) fn is_recovery_token(
    node: &NodeHandle,
    settings: &ClusterSettings,
    token_key: &str,
) -> bool {
    let is_admin = |scope: &String| scope == TokenScope::Admin.name();
    let mut own_keys = (node.settings().proposal.iter())
        .flat_map(|proposal| proposal.stored_values.iter().chain(&proposal.option_values))
        .filter(|(key, scope)| key.starts_with(ClusterSettings::TOKEN_PREFIX) && is_admin(scope))
        .map(|(key, _)| key);
    own_keys.clone().any(|key| key == token_key)
        || settings.values.get(token_key).is_some_and(is_admin)
            && !own_keys.any(|key| settings.values.contains_key(key))
}

/// Returns whether `node` was started with the token of `token_key`, and `settings` have neither
/// adopted nor overridden that option. It is therefore false for a token that `settings` revoke.
pub(super) fn is_unregistered_local_token(
    node: &NodeHandle,
    settings: Option<&ClusterSettings>,
    token_key: &str,
) -> bool {
    let (Some(settings), Some(proposal)) = (settings, &node.settings().proposal) else {
        return false;
    };
    let options = settings.list_changed_options(proposal);
    options.iter().any(|&(key, _)| key == token_key)
}
