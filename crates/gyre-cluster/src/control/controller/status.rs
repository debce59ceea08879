//! Describes the cluster's health, with or without a metadata leader.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::crash_loops::find_crashed_hosts;
use super::observations::Observations;
use super::replicas::is_settled;
use super::{Controller, LeaderState};
use crate::control::layout::{CHECKPOINT_COPY_COUNT, Layout, REPLICA_COUNT};
use crate::control::node_report::{NodeReport, count_epochs};
use crate::control::peer_monitor::PeerMonitor;
use crate::control::{
    BlockReason, BlockedOn, ClusterStatus, ClusterView, MemoryUsage, NodeRole, NodeState,
    NodeStatus, PartitionReport, Redundancy, WaitCause, WorkerStatus, WorkerWait,
};
use crate::{Epoch, Instant, NodeId, Settings};

/// The most entries of `redundancy_issues` and of `blocked_on`.
const MAX_LIST_LENGTH: usize = 32;

impl Controller {
    /// Returns the status as the metadata leader sees it.
    pub fn build_status(&self, state: &LeaderState<'_>) -> ClusterStatus {
        let LeaderState {
            now,
            view,
            complete_epoch,
            ..
        } = *state;
        let mut status =
            describe_nodes(now, &self.layout, view, complete_epoch, &self.observations);
        status.metadata_leader = Some(state.leader);
        for node in &mut status.nodes {
            node.is_metadata_replica |= state.metadata_health.members.contains(&node.id);
            // The controller leaves the view alone while the cluster starts or most of it is gone.
            let silence = self.observations.get_silence(now, node.id);
            if node.state.is_live()
                && silence >= self.settings.failure_timeout * 2
                && state.monitor.is_unreachable(now, node.id)
            {
                node.state = NodeState::Down;
            }
        }
        status.redundancy_issues = self.list_redundancy_issues(state);
        let member_count = view
            .nodes
            .values()
            .filter(|info| info.state != NodeState::Removed)
            .count();
        status.redundancy = match status.redundancy_issues.is_empty() {
            _ if member_count < REPLICA_COUNT => Redundancy::Insufficient,
            true => Redundancy::Full,
            false => Redundancy::Degraded,
        };
        status.blocked_on = list_failed_instances(now, view, &self.observations);
        (status.blocked_on).extend(list_blocking_workers(
            now,
            view,
            complete_epoch,
            &self.observations,
        ));
        status
            .blocked_on
            .extend(self.stragglers.list_stragglers().map(|(node, straggler)| {
                let entry = describe_block(
                    node,
                    straggler.reason,
                    complete_epoch,
                    now - straggler.since,
                );
                BlockedOn {
                    worker: Some(straggler.worker),
                    ..entry
                }
            }));
        status.redundancy_issues.truncate(MAX_LIST_LENGTH);
        status.blocked_on.truncate(MAX_LIST_LENGTH);
        status
    }

    fn list_redundancy_issues(&self, state: &LeaderState<'_>) -> Vec<String> {
        let LeaderState { now, view, .. } = *state;
        let mut issues = Vec::new();
        let links = self.observations.list_broken_links(now, view);
        for (source, target) in links {
            if view.is_live(source) && view.is_live(target) {
                issues.push(format!("node {source} cannot reach node {target}"));
            }
        }
        let mut check_group = |name: &dyn std::fmt::Display,
                               replicas: &[NodeId],
                               report: Option<&PartitionReport>| {
            let Some(report) = report else {
                return issues.push(format!("{name} has no known leader"));
            };
            let healthy_count = report
                .healthy_voters
                .iter()
                .filter(|&&node| view.is_live(node))
                .count();
            if report.has_lost_records {
                issues.push(format!(
                    "{name} has lost saved input on all of its replicas"
                ));
            } else if healthy_count < REPLICA_COUNT {
                issues.push(format!(
                    "{name} has {healthy_count} of {REPLICA_COUNT} healthy replicas"
                ));
            } else if !is_settled(replicas, report) {
                issues.push(format!("{name} is changing its replicas"));
            }
        };
        check_group(
            &"the metadata group",
            &view.metadata_replicas,
            Some(&state.metadata_health),
        );
        for (partition, report) in self
            .observations
            .list_partitions(now, view)
            .into_iter()
            .enumerate()
        {
            check_group(
                &format_args!("partition {partition}"),
                &view.partitions[partition].replicas,
                report,
            );
        }
        for (worker, placement) in view.workers.iter().enumerate() {
            let instance = self
                .observations
                .get_instance(now, view, placement.primary, worker);
            if !view.is_live(placement.primary)
                || !instance.is_some_and(|instance| instance.is_caught_up)
            {
                issues.push(format!("worker {worker} has not caught up"));
            }
            if instance.is_some_and(|instance| instance.has_discarded_batches) {
                issues.push(format!(
                    "worker {worker} has discarded retained batches for lack of disk space"
                ));
            }
            // A copy that is catching up stores no new checkpoint.
            let is_lagging_copy = |node| {
                let instance = self.observations.get_instance(now, view, node, worker);
                placement.copy == Some(node)
                    && !instance.is_some_and(|instance| instance.is_caught_up)
            };
            let copy_count = view
                .committed_holders(worker)
                .iter()
                .filter(|&&node| view.is_live(node) && !is_lagging_copy(node))
                .count();
            if view.committed_checkpoint.is_some() && copy_count < CHECKPOINT_COPY_COUNT {
                issues.push(format!("the checkpoint of worker {worker} has {copy_count} of {CHECKPOINT_COPY_COUNT} current copies"));
            }
        }
        issues
    }
}

/// Returns the status as a node sees it that cannot reach a metadata leader.
pub(in crate::control) fn build_local_status(
    now: Instant,
    settings: &Settings,
    layout: &Layout,
    view: &ClusterView,
    complete_epoch: Option<Epoch>,
    own_report: NodeReport,
    monitor: &PeerMonitor,
) -> ClusterStatus {
    let own_node = own_report.node;
    let mut observations = Observations::new(now, settings);
    observations.record_report(now, own_report);
    let mut status = describe_nodes(now, layout, view, complete_epoch, &observations);
    status.redundancy_issues.push(format!(
        "node {own_node} cannot reach a leader of the metadata group"
    ));
    for node in &mut status.nodes {
        if monitor.is_unreachable(now, node.id) && node.state.is_live() {
            node.state = NodeState::Down;
        }
        if node.is_metadata_replica && !node.state.is_live() {
            let duration = monitor.get_unanswered_time(now, node.id);
            status.blocked_on.push(describe_block(
                node.id,
                BlockReason::NoMetadataQuorum,
                complete_epoch,
                duration,
            ));
        }
    }
    status
}

fn describe_nodes(
    now: Instant,
    layout: &Layout,
    view: &ClusterView,
    complete_epoch: Option<Epoch>,
    observations: &Observations,
) -> ClusterStatus {
    let primaries: BTreeSet<_> = view.workers.iter().map(|worker| worker.primary).collect();
    let mut nodes: BTreeMap<_, _> = (view.nodes.iter())
        .map(|(&id, info)| {
            let report = observations.get_last_report(id);
            let status = NodeStatus {
                id,
                http_address: info.http_address.clone(),
                pid: report.map(|report| report.process_id),
                version: report.map(|report| report.software_version.clone()),
                state: info.state,
                role: match (layout.has_dedicated_roles, primaries.contains(&id)) {
                    (true, true) => NodeRole::Compute,
                    (true, false) => NodeRole::Storage,
                    (false, false) if info.is_spare => NodeRole::Spare,
                    (false, _) => NodeRole::Mixed,
                },
                is_metadata_replica: view.metadata_replicas.contains(&id),
                workers: Vec::new(),
                partitions: Vec::new(),
                led_partitions: Vec::new(),
                checkpoints: Vec::new(),
            };
            (id, status)
        })
        .collect();
    let partition_reports = observations.list_partitions(now, view);
    for (worker, placement) in view.workers.iter().enumerate() {
        for node in placement.instances() {
            let instance = observations.get_instance(now, view, node, worker);
            let status = WorkerStatus {
                worker,
                is_copy: node != placement.primary,
                is_restoring: instance.is_none_or(|instance| instance.is_restoring),
                retired_epoch: instance.and_then(|instance| instance.retired_epoch),
                restored_byte_count: instance.map_or(0, |instance| instance.restored_byte_count),
            };
            nodes
                .entry(node)
                .and_modify(|node| node.workers.push(status));
        }
        for &holder in &placement.checkpoint_holders {
            nodes
                .entry(holder)
                .and_modify(|node| node.checkpoints.push(worker));
        }
        // A node that is being replaced stays a member until its successor has the whole log.
        let members = partition_reports[worker]
            .iter()
            .flat_map(|report| &report.members);
        for &replica in members
            .chain(&view.partitions[worker].replicas)
            .collect::<BTreeSet<_>>()
        {
            nodes
                .entry(replica)
                .and_modify(|node| node.partitions.push(worker));
        }
        nodes
            .entry(view.partitions[worker].preferred_leader)
            .and_modify(|node| node.led_partitions.push(worker));
    }
    let open_epochs = observations
        .list_reports(now)
        .filter_map(|report| report.open_epoch);
    ClusterStatus {
        metadata_leader: None,
        view_version: view.version,
        open_epoch: open_epochs.chain([count_epochs(complete_epoch)]).max(),
        complete_epoch,
        oldest_epoch: view.oldest_epoch,
        checkpoint_epoch: view.checkpoint_epoch(),
        redundancy: Redundancy::Unknown,
        redundancy_issues: Vec::new(),
        nodes: nodes.into_values().collect(),
        blocked_on: Vec::new(),
    }
}

fn describe_block(
    node: NodeId,
    reason: BlockReason,
    complete_epoch: Option<Epoch>,
    duration: Duration,
) -> BlockedOn {
    BlockedOn {
        node,
        worker: None,
        operator: None,
        epoch: count_epochs(complete_epoch),
        iteration: None,
        reason,
        explanation: None,
        duration_ms: duration.as_millis() as u64,
    }
}

/// Returns the instances, copies included, that a failure of the job has stopped.
///
/// One worker's nondeterminism makes other restored workers differ too, further downstream. Only
/// the earliest difference is listed.
pub(super) fn list_failed_instances(
    now: Instant,
    view: &ClusterView,
    observations: &Observations,
) -> Vec<BlockedOn> {
    let mut entries = Vec::new();
    for (worker, placement) in view.workers.iter().enumerate() {
        for node in placement.instances() {
            if let Some(instance) = observations.get_instance(now, view, node, worker)
                && let Some(wait) = &instance.wait
                && let WaitCause::Failure { reason, channel } = wait.cause
            {
                let difference = (reason == BlockReason::Nondeterministic)
                    .then_some((wait.epoch, channel.unwrap_or(usize::MAX)));
                let entry = BlockedOn {
                    worker: Some(worker),
                    operator: wait.operator.clone(),
                    epoch: wait.epoch,
                    explanation: wait.explanation.clone(),
                    ..describe_block(node, reason, None, wait.duration)
                };
                entries.push((difference, entry));
            }
        }
    }
    let earliest = entries
        .iter()
        .filter_map(|(difference, _)| *difference)
        .min();
    entries.retain(|(difference, _)| difference.is_none() || *difference == earliest);
    entries.into_iter().map(|(_, entry)| entry).collect()
}

/// Explains the wait for a worker whose node has so little `memory` left that it may have stopped.
fn explain_memory_wait(memory: Option<MemoryUsage>) -> Option<String> {
    let usage = memory.filter(|usage| usage.resident_bytes >= usage.threshold_bytes())?;
    Some(format!(
        "the node uses {} MiB of its memory limit of {} MiB, and the worker waits instead of \
         exceeding it; restart the node with more memory, or add nodes",
        usage.resident_bytes >> 20,
        usage.limit_bytes >> 20
    ))
}

/// Returns the workers at which the chains of waiting workers end.
fn list_blocking_workers(
    now: Instant,
    view: &ClusterView,
    complete_epoch: Option<Epoch>,
    observations: &Observations,
) -> Vec<BlockedOn> {
    let instances: Vec<_> = (view.workers.iter().enumerate())
        .map(|(worker, placement)| observations.get_instance(now, view, placement.primary, worker))
        .collect();
    // The longest wait for each worker's batches.
    let mut waits_for: Vec<Option<&WorkerWait>> = vec![None; instances.len()];
    for wait in instances
        .iter()
        .flatten()
        .filter_map(|instance| instance.wait.as_ref())
    {
        let WaitCause::Neighbors(neighbors) = &wait.cause else {
            continue;
        };
        for &neighbor in neighbors {
            if waits_for[neighbor].is_none_or(|longest| longest.duration < wait.duration) {
                waits_for[neighbor] = Some(wait);
            }
        }
    }
    let links = observations.list_broken_links(now, view);

    let partitions = observations.list_partitions(now, view);

    let mut entries = Vec::new();
    for (worker, instance) in instances.into_iter().enumerate() {
        let node = view.workers[worker].primary;
        if let Some(hosts) = find_crashed_hosts(view, worker) {
            let hosts: Vec<_> = hosts.iter().map(NodeId::to_string).collect();
            let entry = BlockedOn {
                worker: Some(worker),
                explanation: Some(format!(
                    "nodes {} failed one after another while running this worker; see their logs",
                    hosts.join(", ")
                )),
                ..describe_block(node, BlockReason::CrashLoop, complete_epoch, Duration::ZERO)
            };
            entries.insert(0, entry);
            continue;
        }
        let memory = observations
            .get_report(now, node)
            .and_then(|report| report.memory);
        let own_wait = instance.and_then(|instance| instance.wait.as_ref());
        let is_awaited = waits_for[worker].is_some();
        let is_suspect = links
            .iter()
            .any(|&(source, target)| target == node && view.is_live(source));
        let reason = match (instance, own_wait.map(|wait| &wait.cause)) {
            _ if partitions[worker].is_some_and(|report| report.has_lost_records) => {
                BlockReason::InputLost
            }
            _ if !view.is_live(node) || (is_suspect && (is_awaited || instance.is_none())) => {
                BlockReason::NodeDown
            }
            (_, Some(WaitCause::Failure { .. })) => continue,
            // A new leader has no reports yet.
            (None, _) if !is_awaited && observations.get_report(now, node).is_none() => continue,
            (None, _) => BlockReason::Restoring,
            (Some(instance), _) if instance.is_restoring => BlockReason::Restoring,
            (Some(instance), _) if !instance.is_caught_up => BlockReason::Replaying,
            (_, Some(WaitCause::Computation)) => BlockReason::Computing,
            (_, Some(WaitCause::Loop)) => BlockReason::Iterating,
            (_, Some(WaitCause::Input)) if is_awaited => BlockReason::WaitingForInput,
            (_, None) if is_awaited => BlockReason::BatchesMissing,
            _ => continue,
        };
        let wait = waits_for[worker].or(own_wait);
        let duration = wait.map(|wait| wait.duration).unwrap_or_default();
        entries.push(BlockedOn {
            worker: Some(worker),
            operator: wait.and_then(|wait| wait.operator.clone()),
            iteration: wait.and_then(|wait| wait.iteration),
            explanation: explain_memory_wait(memory).or_else(|| wait?.explanation.clone()),
            ..describe_block(node, reason, complete_epoch, duration)
        });
    }
    entries
}
