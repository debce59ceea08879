//! Local authorization with `--admin-token-file`, for a node whose stored tokens no peer confirms.
//!
//! Such a token is admitted to the routes that restore a quorum. Their confirmation fails with a
//! retryable error until that quorum has registered the token.

use gyre_node::NodeHandle;
use gyre_protocol::control::ClusterSettings;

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
