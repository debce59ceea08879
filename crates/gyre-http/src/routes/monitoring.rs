//! Status, probes and metrics.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use gyre_model::RankScale;
use gyre_model::api::{BlockedOn, ErrorCode, ErrorReply, NodeStatus, Redundancy, Status};
use gyre_protocol::control;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use utoipa::IntoParams;

use super::Server;
use super::activation::describe_wait;
use super::deployments::describe_progress;
use crate::ApiError;
use crate::extract::Query;
use crate::job_catalog::JobCatalog;
use crate::metrics::Exposition;

/// How long a scrape waits for each value that needs a request to another service.
const SCRAPE_STEP_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct HealthParameters {
    /// Also check that the node reaches a quorum of the metadata group.
    #[serde(default)]
    quorum: bool,
}

/// Check that the process serves requests, and that none of its threads is stuck.
#[utoipa::path(
    get, path = "/healthz", tag = "operations", security(()), params(HealthParameters),
    responses(
        (status = 200, description = "The process is alive.", body = String),
        (status = 503, description = "A thread is stuck, or the requested quorum is unreachable.", body = ErrorReply),
    ),
)]
pub(super) async fn check_health(
    State(server): State<Arc<Server>>,
    Query(parameters): Query<HealthParameters>,
) -> Result<&'static str, ApiError> {
    let Some(service) = server.node.list_stuck_services().pop() else {
        if parameters.quorum {
            server.node.get_latest(false).await?;
        }
        return Ok("ok\n");
    };
    let message = format!("the thread of {service} is stuck; check the disk, and restart the node");
    Err(ApiError::new(ErrorCode::Unavailable, message))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ReadinessParameters {
    /// Also check that any one node may be stopped: the cluster counts this process as a live
    /// member, and `redundancy` is `full`.
    #[serde(default)]
    redundancy: bool,
    /// Check instead that the node knows of a checkpoint of the cluster with this id. A member of a
    /// restored cluster asks that before it imports the backup.
    checkpointed_cluster: Option<String>,
}

/// Check that the node has a complete epoch to answer from.
///
/// The node stays ready while completion is stalled.
#[utoipa::path(
    get, path = "/readyz", tag = "operations", security(()), params(ReadinessParameters),
    responses(
        (status = 200, description = "The node is ready.", body = String),
        (status = 503, description = "The node knows no complete epoch yet, or the requested redundancy is missing.", body = ErrorReply),
    ),
)]
pub(super) async fn check_readiness(
    State(server): State<Arc<Server>>,
    Query(parameters): Query<ReadinessParameters>,
) -> Result<&'static str, ApiError> {
    let message = if let Some(cluster_id) = parameters.checkpointed_cluster {
        // The stored view answers while the metadata group waits for the asking node.
        let mut views = server
            .node
            .get_view()
            .into_iter()
            .chain([Arc::clone(&server.config.stored_view)]);
        let has_checkpoint = views.any(|it| it.committed_checkpoint.is_some());
        if has_checkpoint && cluster_id == server.node.cluster().cluster_id.to_string() {
            return Ok("ready\n");
        }
        "this node knows no checkpoint of checkpointed_cluster"
    } else if server.epochs.get_last_announced().is_none() || server.node.get_view().is_none() {
        "epoch 0 is not complete, or this node has not reached the metadata group yet"
    } else if parameters.redundancy && !may_stop_node(&server).await? {
        "redundancy is not full with this node yet; stop no node, and see redundancy_issues in the status"
    } else {
        return Ok("ready\n");
    };
    Err(ApiError::new(ErrorCode::Unavailable, message))
}

/// After a quick restart, `full` may still rest on the reports of the node's previous process.
async fn may_stop_node(server: &Server) -> Result<bool, ApiError> {
    let status = server.node.get_status().await?;
    let is_counted = (status.nodes.iter())
        .any(|node| node.incarnation == Some(server.node.incarnation()) && node.state.is_live());
    Ok(is_counted && status.redundancy == control::Redundancy::Full)
}

/// Get the state of the cluster. It answers without a quorum too.
///
/// A cluster with tokens then requires the admin token of its bundle or of `--admin-token-file`.
#[utoipa::path(
    get, path = "/v1/status", tag = "operations",
    responses((status = 200, description = "The state of the cluster.", body = Status)),
)]
pub(super) async fn get_status(
    State(server): State<Arc<Server>>,
) -> Result<Json<Status>, ApiError> {
    let status = server.node.get_status().await?;
    let view = server.node.get_view().unwrap_or_default();
    let (cluster, deployment) = (
        server.node.cluster(),
        describe_progress(&view, Some(&status)),
    );
    let layout = view.get_worker_layout(cluster);
    // Partitions report their open epoch periodically, so it can lag behind completion.
    let first_incomplete_epoch = status.complete_epoch.map_or(0, |epoch| epoch + 1);
    let nodes = status.nodes.into_iter().map(convert_node_status).collect();
    Ok(Json(Status {
        node: server.node.node_id().0,
        has_quorum: status.metadata_leader.is_some(),
        open_epoch: status.open_epoch.unwrap_or(0).max(first_incomplete_epoch),
        complete_epoch: status.complete_epoch,
        oldest_epoch: status.oldest_epoch,
        checkpoint_epoch: status.checkpoint_epoch,
        redundancy: match status.redundancy {
            control::Redundancy::Full => Redundancy::Full,
            control::Redundancy::Degraded => Redundancy::Degraded,
            control::Redundancy::Insufficient => Redundancy::Insufficient,
            control::Redundancy::Unknown => Redundancy::Unknown,
        },
        redundancy_issues: status.redundancy_issues,
        are_logs_replicated: status.are_logs_replicated,
        capacity_issues: status.capacity_issues,
        snapshot_failure: server.history.get_snapshot_failure(),
        erasure_issue: server.history.get_erasure_issue(),
        recommendations: list_recommendations(&server.jobs),
        worker_count: layout.worker_count() as u32,
        worker_groups: describe_worker_groups(&layout, view.get_copy_count(cluster)),
        deployment,
        partition_count: server.node.cluster().partition_count() as u32,
        nodes,
        blocked_on: (describe_wait(&server.node, first_incomplete_epoch).into_iter())
            .chain(status.blocked_on.into_iter().map(convert_blocked_on))
            .collect(),
    }))
}

fn list_recommendations(jobs: &JobCatalog) -> Vec<String> {
    let view = jobs.get_view();
    let identity = jobs.get_identity(&view, view.get_current_job_version());
    let is_stepwise = RankScale::from_identity(identity) == Some(RankScale::Stepwise);
    Vec::from_iter(is_stepwise.then(|| {
        "rank.scale is \"stepwise\", so each doubling of the graph delays completion; set it to \
         \"proportional\" in the job file, and run `gyre deploy --job FILE`"
            .to_owned()
    }))
}

fn convert_node_status(node: control::NodeStatus) -> NodeStatus {
    let list_workers = |is_copy| {
        let workers = node
            .workers
            .iter()
            .filter(|worker| worker.is_copy == is_copy);
        workers.map(|worker| worker.worker as u32).collect()
    };
    let convert_indexes = |indexes: &[usize]| indexes.iter().map(|&index| index as u32).collect();
    NodeStatus {
        id: node.id.0,
        is_drain_requested: node.is_drain_requested,
        state: if node.is_drained {
            "drained".to_owned()
        } else {
            get_variant_name(node.state)
        },
        role: get_variant_name(node.role),
        workers: list_workers(false),
        worker_copies: list_workers(true),
        partitions: convert_indexes(&node.partitions),
        led_partitions: convert_indexes(&node.led_partitions),
        is_metadata_replica: node.is_metadata_replica,
        restored_bytes: node
            .workers
            .iter()
            .map(|worker| worker.restored_byte_count)
            .sum(),
        disk_usable_bytes: node.disk.map(|disk| disk.usable_bytes),
        disk_remaining_seconds: node.disk.and_then(|disk| disk.remaining_seconds),
        http_address: node.http_address,
        zone: node.zone.map(|zone| zone.to_string()),
        pid: node.pid,
        version: node.version,
        job_build: node.job_build,
        last_job_crash: node.last_job_crash,
    }
}

fn convert_blocked_on(cause: control::BlockedOn) -> BlockedOn {
    BlockedOn {
        node: cause.node.0,
        worker: cause.worker.map(|worker| worker as u32),
        operator: cause.operator,
        epoch: cause.epoch,
        iteration: cause.iteration,
        reason: get_variant_name(cause.reason),
        explanation: cause.explanation,
        duration_ms: cause.duration_ms,
    }
}

fn get_variant_name(unit_variant: impl Serialize) -> String {
    let name = serde_json::to_value(unit_variant).and_then(serde_json::from_value);
    name.expect("a unit variant serializes as a string")
}

/// Get this node's metrics.
#[utoipa::path(
    get, path = "/metrics", tag = "operations",
    responses((status = 200, description = "The Prometheus text format.", body = String)),
)]
pub(super) async fn get_metrics(State(server): State<Arc<Server>>) -> impl IntoResponse {
    let exposition = Exposition::new(&server.metrics);
    exposition.add_snapshot_failure(server.history.get_snapshot_failure().is_some());
    exposition.add_erasure_issue(server.history.get_erasure_issue().is_some());
    if let Some(summary) = server.epochs.get_last_announced() {
        exposition.add_last_announcement(&summary);
        if matches!(
            server.jobs.get_event_format(),
            gyre_model::EventFormat::Social
        ) {
            exposition.add_views(&crate::social::decode_views(&summary).unwrap_or_default());
        }
    }
    // The status grows with the cluster, so only the few metadata replicas request it per scrape.
    let view = server.node.get_view();
    if view.is_some_and(|view| view.metadata_replicas.contains(&server.node.node_id()))
        && let Ok(Ok(status)) = timeout(SCRAPE_STEP_TIMEOUT, server.node.get_status()).await
    {
        exposition.add_cluster_status(&status);
        if let Some(epoch) = status.checkpoint_epoch
            && let Ok(Ok(summaries)) = timeout(
                SCRAPE_STEP_TIMEOUT,
                server.epochs.get_summaries(epoch, epoch, 1),
            )
            .await
        {
            exposition.add_checkpoint_age(&summaries[0]);
        }
    }
    (
        [(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)],
        exposition.render(server.node.metrics()),
    )
}

fn describe_worker_groups(
    layout: &gyre_dataflow::WorkerLayout,
    copy_count: usize,
) -> Vec<gyre_model::api::WorkerGroupStatus> {
    let describe_group = |group: gyre_dataflow::WorkerGroup| gyre_model::api::WorkerGroupStatus {
        name: layout.format_group_name(&group),
        first_worker: group.first_worker as u32,
        worker_count: group.workers().len() as u32,
        copy_count: copy_count as u32,
    };
    layout.groups().map(describe_group).collect()
}
