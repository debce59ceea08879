//! Confines the deployment of an erasure, which no operator has requested, to unused resources.

use std::collections::BTreeMap;

use gyre_log::partition::MIN_EVENT_BYTES;
use gyre_protocol::control::{ClusterView, DeploymentRequest, NodeState};
use gyre_protocol::{Instant, NodeId};

use crate::controller::draft::Draft;
use crate::controller::observations::Observations;

/// The expected peak of a candidate's instance, relative to the resident memory per active instance.
const PEAK_PERCENT: u64 = 150;

/// The share of a node's memory limit that both deployments may be expected to use. Above it, a large
/// checkpoint can make the cluster refuse input.
const MAX_USAGE_PERCENT: u64 = 60;

/// The disk space for the candidate's snapshot, checkpoints and retained batches, relative to its memory.
const DISK_FACTOR: u64 = 2;

/// Fails with the reason unless the candidate of `request` fits on `hosts`, or else on all nodes that its
/// placement may choose.
pub(crate) fn check_capacity(
    now: Instant,
    view: &ClusterView,
    observations: &Observations,
    request: &DeploymentRequest,
    hosts: Option<&[NodeId]>,
) -> Result<(), String> {
    check_input_accepted(view)?;
    let mut nodes = BTreeMap::new();
    for (&node, _) in (view.nodes.iter()).filter(|(_, info)| info.state != NodeState::Removed) {
        let report = (observations.get_report(now, node))
            .filter(|_| view.is_live(node))
            .ok_or_else(|| format!("node {node} is down or has not reported"))?;
        let usage = (report.memory).ok_or_else(|| format!("node {node} reports no memory"))?;
        let instance_count = view.hosted_workers(node).count() as u64;
        nodes.insert(node, (instance_count, usage, report.disk));
    }
    let mut eligible_hosts = Vec::from_iter(
        (view.iterate_job_nodes(view.get_current_job_version())).filter(|&node| view.is_up(node)),
    );
    let host_count = hosts.map_or(eligible_hosts.len().min(request.node_count), <[_]>::len);
    // The placement prefers idle nodes.
    let is_idle = |node: &NodeId| nodes[node].0 == 0;
    if eligible_hosts.iter().copied().filter(is_idle).count() >= host_count {
        eligible_hosts.retain(is_idle);
    }
    let hosts = hosts.unwrap_or(&eligible_hosts);
    let instance_bytes = (nodes.values())
        .filter_map(|(instance_count, usage, _)| usage.resident_bytes.checked_div(*instance_count))
        .max();
    let instances_per_host =
        (request.layout.worker_count() * request.copy_count).div_ceil(host_count.max(1));
    let needed_bytes = instance_bytes.unwrap_or(0) * instances_per_host as u64 / 100 * PEAK_PERCENT;
    for (node, (_, usage, disk)) in &nodes {
        let free_bytes =
            (usage.limit_bytes / 100 * MAX_USAGE_PERCENT).saturating_sub(usage.projected_bytes());
        if hosts.contains(node) && free_bytes < needed_bytes {
            return Err(format!(
                "its deployment needs {} MiB of memory on node {node}, which has {} MiB below \
                 {MAX_USAGE_PERCENT}% of its limit; add spares or memory, or run `gyre prune --erase`",
                needed_bytes >> 20,
                free_bytes >> 20
            ));
        }
        if disk.is_some_and(|disk| disk.usable_bytes < needed_bytes * DISK_FACTOR) {
            return Err(format!(
                "its deployment needs {} MiB on the disk of node {node}; free space on it",
                (needed_bytes * DISK_FACTOR) >> 20
            ));
        }
    }
    Ok(())
}

fn check_input_accepted(view: &ClusterView) -> Result<(), String> {
    match view.memory_shortage.is_some() || view.refusal_reason.is_some() {
        true => Err("the cluster refuses input".to_owned()),
        false => Ok(()),
    }
}

/// Fails with the reason if the `active` deployment needs the resources of a running candidate.
pub(super) fn check_interference(active: &Draft) -> Result<(), String> {
    let view = &active.view;
    check_input_accepted(view)?;
    let mut members = view.nodes.iter();
    if let Some((node, _)) = members.find(|(_, info)| info.state == NodeState::Down)
        && !active.has_permanent_copies()
    {
        return Err(format!(
            "node {node} is down, and its workers need the free memory"
        ));
    }
    let max_pending_bytes = (view.max_pending_bytes).unwrap_or(active.settings.max_pending_bytes);
    for report in active.observations.list_reports(active.state.now) {
        let max_bytes = max_pending_bytes.saturating_mul(report.led_partitions.len().max(1) as u64);
        // Without a timer, the open epoch holds pending input however fast the workers are.
        if view.has_seal_timer() && report.pending_event_count * MIN_EVENT_BYTES > max_bytes / 2 {
            return Err("the pending input has reached half of max_pending_bytes".to_owned());
        }
        if (report.disk).is_some_and(|disk| disk.usable_bytes < active.settings.min_free_disk_bytes)
        {
            return Err(format!("the disk of node {} is nearly full", report.node));
        }
    }
    Ok(())
}
