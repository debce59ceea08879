//! Lets an initial member of a restored cluster return with an empty disk, without the backup.

use std::time::Duration;

use anyhow::Result;
use futures::future::select_ok;
use gyre_client::{Client, ClientConfig};
use gyre_node::DataDirectory;

use super::directory::{SERVER_FILE, ServerFile};
use crate::files::write_json;

/// The most initial members that are asked.
const MAX_ASKED_MEMBER_COUNT: usize = 32;
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);

/// Cancels the import that `server` names if the restored cluster has a checkpoint.
///
/// A checkpoint shows that every partition has started from the backup, so the other replicas supply
/// this node's. A quorum of the metadata group would not: a partition's hosts may all be starting late.
pub async fn cancel_obsolete_import(
    directory: &DataDirectory,
    server: &mut ServerFile,
) -> Result<()> {
    if server.pending_import.is_none() || !has_cluster_checkpoint(directory).await {
        return Ok(());
    }
    tracing::info!("the restored cluster has already run, so the backup is not imported");
    gyre_control::NodeImporter::discard_replicas(directory.path())?;
    server.pending_import = None;
    write_json(&directory.path().join(SERVER_FILE), server)
}

/// Returns whether another initial member knows of a checkpoint. The bundle of a host has no token.
async fn has_cluster_checkpoint(directory: &DataDirectory) -> bool {
    let config = directory.config();
    let path = &format!("/readyz?checkpointed_cluster={}", config.cluster.cluster_id);
    let members = (config.cluster.initial_members.iter()).filter(|it| it.id != config.node.id);
    let requests = Vec::from_iter(members.take(MAX_ASKED_MEMBER_COUNT).map(|member| {
        Box::pin(async move {
            let client = Client::new(ClientConfig {
                ca_certificate: (directory.credentials())
                    .map(|it| it.authority_certificate.clone().into()),
                attempt_timeout: REPLY_TIMEOUT,
                retry_timeout: Duration::ZERO,
                ..ClientConfig::new([&member.http_address])
            })?;
            client.get_bytes(path).await
        })
    }));
    !requests.is_empty() && select_ok(requests).await.is_ok()
}
