//! Local authorization, for a node that no quorum tells which tokens are revoked.
//!
//! A new token in `--admin-token-file` is admitted to the routes that restore a quorum. Their
//! confirmation fails with a retryable error until that quorum has registered the token.

use gyre_node::NodeHandle;
use gyre_protocol::control::ClusterSettings;

use crate::TokenScope;

/// Returns whether `token_key` is the admin token of the bundle or of `--admin-token-file`. Only
/// these read the status of `node` without a quorum, because they are the operator's.
pub(super) fn is_recovery_token(node: &NodeHandle, token_key: &str) -> bool {
    (node.settings().proposal.iter())
        .flat_map(|proposal| [&proposal.stored_values, &proposal.option_values])
        .filter_map(|values| values.get(token_key))
        .any(|scope| scope == TokenScope::Admin.name())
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
