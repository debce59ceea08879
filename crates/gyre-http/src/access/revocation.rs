//! Confirms that every member has a revocation, because a recovery token needs no quorum.

use futures::future::join_all;
use gyre_dataflow::codec::encode;
use gyre_model::api::ErrorCode;
use gyre_node::NodeHandle;
use gyre_protocol::NodeId;
use gyre_protocol::control::{ClusterView, NodeState};
use serde::{Deserialize, Serialize};

use crate::ApiError;
use crate::calls::{Call, CallRouter, Endpoint, call_node};
use crate::settings::{wait_for_condition, wait_for_view};

/// Asks whether a node applies this version of the settings or a later one, also after a restart.
#[derive(Serialize, Deserialize)]
struct SettingsCheck {
    settings_version: u64,
}

impl Call for SettingsCheck {
    const ENDPOINT: Endpoint = Endpoint::Settings;
}

/// Makes `node` answer the calls of [`confirm_revocation`].
pub(crate) fn serve_settings_checks(node: NodeHandle, calls: &CallRouter) {
    calls.add_handler(move |SettingsCheck { settings_version }| {
        let node = node.clone();
        async move {
            encode(&Ok::<_, ApiError>(
                has_settings(node, settings_version).await,
            ))
        }
    });
}

async fn has_settings(node: NodeHandle, settings_version: u64) -> bool {
    let is_current = move |view: &ClusterView| {
        (view.settings.as_ref()).is_some_and(|settings| settings.version >= settings_version)
    };
    if wait_for_condition(&node, is_current).await.is_none() {
        return false;
    }
    // A node with a full disk applies a view that it cannot store.
    let stored_view = tokio::task::spawn_blocking(move || node.load_stored_view()).await;
    matches!(stored_view, Ok(Ok(Some(view))) if is_current(&view))
}

/// Fails unless every member has stored `settings_version`, which lacks the token `token_id`.
pub(crate) async fn confirm_revocation(
    node: &NodeHandle,
    token_id: &str,
    settings_version: u64,
) -> Result<(), ApiError> {
    // A node that joins later starts with a later view.
    let view = wait_for_view(node, 0).await?;
    let members = (view.nodes.iter()).filter(|(_, info)| info.state != NodeState::Removed);
    let members: Vec<NodeId> = members.map(|(&member, _)| member).collect();
    let check_member = |member: NodeId| async move {
        let reply = call_node(node, member, &SettingsCheck { settings_version }).await;
        (!matches!(reply, Ok(true))).then(|| member.to_string())
    };
    let replies = join_all(members.into_iter().map(check_member)).await;
    let unconfirmed_members = Vec::from_iter(replies.into_iter().flatten());
    if unconfirmed_members.is_empty() {
        return Ok(());
    }
    let message = format!(
        "token {token_id} is revoked on the reachable nodes, but nodes [{}] have not confirmed \
         that, and may still accept it; reconnect or remove them, and repeat the revocation",
        unconfirmed_members.join(", ")
    );
    Err(ApiError::new(ErrorCode::RevocationIncomplete, message))
}
