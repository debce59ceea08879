//! Refuses a view that might fit neither in the memory nor in the overflow of its owner's nodes.
//!
//! One epoch can make any accounts match, and a deletion of the view could only follow that epoch. No
//! input is refused for a view, so the check assumes a graph that reaches `max_degree_sum`.

use std::time::Duration;

use futures::future::join_all;
use gyre_dataflow::QueryTransport;
use gyre_dataflow::codec::encode;
use gyre_model::api::ErrorCode;
use gyre_model::{SummaryPayload, ViewCatalog, ViewDefinition};
use gyre_protocol::NodeId;
use gyre_protocol::control::MemoryUsage;
use gyre_social::views::{estimate_max_growth_bytes, get_view_id};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::calls::{Call, Endpoint, call_node};
use crate::{ApiError, JobContext};

const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks for a node's [`MemoryUsage::count_spare_bytes`].
#[derive(Serialize, Deserialize)]
struct SpareMemoryRequest;

impl Call for SpareMemoryRequest {
    const ENDPOINT: Endpoint = Endpoint::SpareMemory;
}

pub(super) fn serve_memory_requests(context: &JobContext) {
    let node = context.node.clone();
    context.calls.add_handler(move |SpareMemoryRequest| {
        let spare_bytes = (node.measure_memory()).map_or(u64::MAX, MemoryUsage::count_spare_bytes);
        std::future::ready(encode(&Ok::<_, ApiError>(spare_bytes)))
    });
}

/// Checks that each node with the owner of the view `name` has space for its views in `catalog`.
pub(super) async fn check_view_memory(
    context: &JobContext,
    catalog: &ViewCatalog,
    name: &str,
) -> Result<(), ApiError> {
    let node = &context.node;
    let summary = context.epochs.get_last_announced();
    let payload = summary.and_then(|summary| SummaryPayload::decode(&summary.payload).ok());
    let resident_views = payload.unwrap_or_default().views;
    let estimate_growth_bytes = |view: &ViewDefinition| {
        let resident_view = resident_views.iter().find(|other| other.name == view.name);
        let member_count = resident_view.map_or(0, |other| other.totals.account_count);
        estimate_max_growth_bytes(&view.rule, member_count)
    };
    let partitioner = node.get_workers().await?.partitioner();
    let cluster_view = context.jobs.get_view();
    let is_owned_on = |host: NodeId, name: &str| {
        let owner = partitioner.worker_for(get_view_id(name));
        (cluster_view.hosted_workers(host)).any(|worker| worker == owner)
    };
    let hosts = (cluster_view.nodes.keys().copied())
        .filter(|&host| cluster_view.is_live(host) && is_owned_on(host, name));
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
        let growth_bytes: u64 = views.map(estimate_growth_bytes).sum();
        if growth_bytes > spare_bytes {
            let message = format!(
                "the views of node {host} could need {} MiB, but its memory and its overflow have {} MiB \
                 to spare; lower max_degree_sum, or add memory or disk space",
                growth_bytes >> 20,
                spare_bytes >> 20,
            );
            return Err(ApiError::new(ErrorCode::InsufficientMemory, message));
        }
    }
    Ok(())
}
