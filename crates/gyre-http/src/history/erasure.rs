//! Has every live member remove the pruned input, summaries and earlier checkpoints from its files and from
//! the archive.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use gyre_control::pruner::ErasureTarget;
use gyre_dataflow::codec::encode;
use gyre_model::Epoch;
use gyre_model::api::{EarlierSnapshot, ErasureProgress, ErrorCode};
use gyre_node::NodeHandle;
use gyre_protocol::NodeId;
use gyre_protocol::control::{AdminCommand, ClusterView, NodeState};
use gyre_protocol::input::LogErasure;
use serde::{Deserialize, Serialize};

use super::HistoryAccess;
use crate::ApiError;
use crate::calls::{Call, CallRouter, Endpoint, call_node};

/// Starts or continues the erasure on one node, and returns its [`NodeErasure`].
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Request(ErasureTarget);

impl Call for Request {
    const ENDPOINT: Endpoint = Endpoint::Erasure;
}

#[derive(Serialize, Deserialize)]
struct NodeErasure {
    log: LogErasure,
    are_summaries_erased: bool,
    has_earlier_worker_file: bool,
}

impl NodeErasure {
    /// Returns the first kind of data that the node still has.
    fn describe_remainder(&self, target: &ErasureTarget) -> Option<String> {
        if !self.log.is_finished {
            Some("its pruned input, which may need another epoch".to_owned())
        } else if !self.are_summaries_erased {
            Some("its pruned summaries".to_owned())
        } else {
            let epoch = target.checkpoint_epoch;
            self.has_earlier_worker_file.then(|| {
                format!("its earlier checkpoints, which needs free memory and checkpoints after epoch {epoch}")
            })
        }
    }
}

async fn erase_local_files(
    node: NodeHandle,
    Request(target): Request,
) -> Result<NodeErasure, ApiError> {
    let log = (node.erase_input(target.first_log_epoch).await).map_err(ApiError::from_log_read)?;
    let are_summaries_erased = node.erase_summaries(target.first_summary_epoch).await?;
    let listing =
        tokio::task::spawn_blocking(move || node.find_worker_file_before(target.checkpoint_epoch));
    let earlier_path = (listing.await.map_err(std::io::Error::from).flatten())
        .map_err(|error| ApiError::new(ErrorCode::Internal, error))?;
    Ok(NodeErasure {
        log,
        are_summaries_erased,
        has_earlier_worker_file: earlier_path.is_some(),
    })
}

/// Iterates over the members that may return with their files.
pub(super) fn iterate_down_nodes(view: &ClusterView) -> impl Iterator<Item = NodeId> {
    let members = view.nodes.iter();
    members.filter_map(|(&node, info)| (info.state == NodeState::Down).then_some(node))
}

impl HistoryAccess {
    /// Returns the longest `window_epochs` of the job versions from the first stored epoch's to the
    /// active one, or `Epoch::MAX` if one is unknown.
    pub(super) async fn find_longest_window(&self, view: &ClusterView) -> Result<Epoch, ApiError> {
        let first_version = view.find_job_version(view.get_first_stored_epoch());
        let mut max_window_epochs = 0;
        for version in first_version..=view.get_current_job_version().max(first_version) {
            let window_epochs = self.find_version_window(view, version).await?;
            max_window_epochs = max_window_epochs.max(window_epochs.unwrap_or(Epoch::MAX));
        }
        Ok(max_window_epochs)
    }

    pub(super) fn serve_erasure_requests(&self, calls: &CallRouter) {
        let node = self.node.clone();
        calls.add_handler(move |request| {
            let erasure = erase_local_files(node.clone(), request);
            async move { encode(&erasure.await) }
        });
    }

    /// Starts or continues the erasure of what only the pruned epochs before `before_epoch` need.
    pub async fn erase_files(&self, before_epoch: Epoch) -> Result<ErasureProgress, ApiError> {
        // After this linearizable read, the view has every committed snapshot and takeover.
        self.node.get_latest(false).await?;
        let view = self.node.get_view().unwrap_or_default();
        let window_epochs = self.find_longest_window(&view).await?;
        let target = ErasureTarget::new(&view, before_epoch, window_epochs);
        if let Some(command) = target.plan_request(&view) {
            self.node.administer(AdminCommand::Erasure(command)).await?;
        }
        let request = Request(target);
        let live_nodes =
            Vec::from_iter((view.nodes.keys().copied()).filter(|&node| view.is_live(node)));
        let calls = (live_nodes.iter()).map(|&node| call_node(&self.node, node, &request));
        let replies: Vec<NodeErasure> = try_join_all(calls).await?;

        let mut exceptions = Vec::from_iter(
            iterate_down_nodes(&view)
                .map(|node| format!("node {node} is down; repeat this once it is back")),
        );
        if view.iterate_stored_user_jobs().next().is_some() {
            exceptions
                .push("it is not guaranteed for a job other than the built-in one".to_owned());
        }
        let archive_results: BTreeMap<_, _> = (replies.iter())
            .flat_map(|reply| reply.log.archive_results.clone())
            .collect();
        let archive_error = (archive_results.iter())
            .find_map(|(partition, result)| Some((partition, result.as_ref().err()?)));
        if let Some((partition, error)) = archive_error {
            exceptions.push(format!(
                "the archive keeps pruned input of partition {partition}: {error}"
            ));
        }
        let waiting_for = live_nodes.iter().zip(&replies).find_map(|(node, reply)| {
            Some(format!(
                "node {node} to remove {}",
                reply.describe_remainder(&target)?
            ))
        });
        let waiting_for = waiting_for.or_else(|| {
            let partition = (0..view.partitions.len())
                .find(|partition| !archive_results.contains_key(partition))
                .filter(|_| exceptions.is_empty())?;
            Some(format!(
                "the leader of partition {partition} to remove its pruned input from the archive"
            ))
        });
        // The view does not name that snapshot yet, so it would count as an earlier one.
        let waiting_for = waiting_for.or_else(|| {
            let rollout = view.get_pending_rollout().filter(|it| it.other.is_none())?;
            Some(format!(
                "the snapshot of deployment {}",
                rollout.request.number
            ))
        });
        let snapshot_parts = replies
            .into_iter()
            .flat_map(|reply| reply.log.snapshot_parts);
        let cluster_id = self.node.cluster().cluster_id;
        let part_epoch = target.find_part_epoch(&view, window_epochs, cluster_id, snapshot_parts);
        if waiting_for.is_none()
            && exceptions.is_empty()
            && let Some(command) = target.plan_record(&view, part_epoch)
        {
            self.node.administer(AdminCommand::Erasure(command)).await?;
        }
        let earlier_snapshot = part_epoch.map(|last_part_epoch| {
            let retry_epoch = last_part_epoch.saturating_add(window_epochs);
            EarlierSnapshot {
                last_part_epoch,
                retry_epoch,
                will_expire: view.get_first_stored_epoch() >= retry_epoch
                    || view.will_prune_before(retry_epoch),
            }
        });
        Ok(ErasureProgress {
            waiting_for,
            before_epoch: target.find_covered_bound(&view, window_epochs),
            exceptions,
            earlier_snapshot,
        })
    }
}
