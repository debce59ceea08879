//! Refuses a view whose accounts might not fit on its owner. One epoch can make all of them match, and a
//! deletion of the view could only follow that epoch.

use std::time::Duration;

use futures::future::join_all;
use gyre_dataflow::QueryTransport;
use gyre_dataflow::codec::encode;
use gyre_model::api::ErrorCode;
use gyre_model::{SummaryPayload, ViewCatalog, ViewDefinition};
use gyre_protocol::NodeId;
use gyre_social::views::{GraphSize, compute_reserve, get_view_id};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::calls::{Call, Endpoint, call_node};
use crate::{ApiError, JobContext};

const REPLY_TIMEOUT: Duration = Duration::from_secs(1);

/// Asks for the bytes by which a node can grow before it refuses input.
#[derive(Serialize, Deserialize)]
struct SpareMemoryRequest;

impl Call for SpareMemoryRequest {
    const ENDPOINT: Endpoint = Endpoint::SpareMemory;
}

pub(super) fn serve_memory_requests(context: &JobContext) {
    let node = context.node.clone();
    context.calls.add_handler(move |SpareMemoryRequest| {
        let spare_bytes = node.measure_memory().map_or(u64::MAX, |usage| {
            (usage.threshold_bytes()).saturating_sub(usage.projected_bytes())
        });
        std::future::ready(encode(&Ok::<_, ApiError>(spare_bytes)))
    });
}

/// Checks that each node with the owner of the view `name` has the reserve for its views in `catalog`.
pub(super) async fn check_view_memory(
    context: &JobContext,
    catalog: &ViewCatalog,
    name: &str,
) -> Result<(), ApiError> {
    let (node, cluster_view) = (&context.node, context.jobs.get_view());
    let summary = context.epochs.get_last_announced();
    let payload = summary.and_then(|summary| SummaryPayload::decode(&summary.payload).ok());
    let SummaryPayload {
        content: graph,
        views: resident_views,
        ..
    } = payload.unwrap_or_default();
    let graph = GraphSize {
        account_count: graph.account_count,
        degree_sum: 2 * graph.edge_count,
    };
    let count_reserve_bytes = |view: &ViewDefinition| {
        let resident_view = resident_views.iter().find(|other| other.name == view.name);
        let member_count = resident_view.map_or(0, |other| other.totals.account_count);
        compute_reserve(&view.rule, graph, member_count).byte_count
    };
    let partitioner = node.get_workers().await?.partitioner();
    let is_owned_on = |host: NodeId, name: &str| {
        let owner = partitioner.worker_for(get_view_id(name));
        cluster_view
            .hosted_workers(host)
            .any(|worker| worker == owner)
    };
    let hosts = (cluster_view.nodes.keys().copied()).filter(|&host| is_owned_on(host, name));
    let measure_host = async |host| {
        let reply = timeout(REPLY_TIMEOUT, call_node(node, host, &SpareMemoryRequest)).await;
        Some((host, reply.ok()?.ok()?))
    };
    let replies = join_all(hosts.map(measure_host)).await;
    let replies: Vec<(NodeId, u64)> = replies.into_iter().flatten().collect();
    if replies.is_empty() {
        let message = format!("no node with the worker of view {name:?} answers; retry later");
        return Err(ApiError::new(ErrorCode::Refused, message));
    }
    for (host, spare_bytes) in replies {
        let views = (catalog.views.iter()).filter(|view| is_owned_on(host, &view.name));
        let peak_bytes: u64 = views.map(count_reserve_bytes).sum();
        if peak_bytes > spare_bytes {
            let message = format!(
                "the views of node {host} could need {} MiB, but it has {} MiB to spare; lower max_degree_sum, \
                 or add memory",
                peak_bytes >> 20,
                spare_bytes >> 20,
            );
            return Err(ApiError::new(ErrorCode::InsufficientMemory, message));
        }
    }
    Ok(())
}
