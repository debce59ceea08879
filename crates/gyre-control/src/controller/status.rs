//! Describes the cluster's health, with or without a metadata leader.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gyre_protocol::control::{
    BlockReason, BlockedOn, CHECKPOINT_COPY_COUNT, ClusterStatus, ClusterView, InitialPlacement,
    NodeReport, NodeRole, NodeState, NodeStatus, PartitionReport, REPLICA_COUNT, Redundancy,
    WorkerStatus, count_epochs,
};
use gyre_protocol::{Epoch, Instant, NodeId, Settings};

use super::blocked_on::{
    describe_block, explain_disk_fault, list_blocking_workers, list_failed_instances,
};
use super::health::liveness::EXTENDED_TIMEOUT_FACTOR;
use super::health::stalled_partitions::PLACEMENT_WAIT_EXPLANATION;
use super::observations::Observations;
use super::placement::disk_space::DiskSpace;
use super::placement::replicas::is_settled;
use super::placement::zones::ZoneMap;
use super::{Controller, LeaderState};
use crate::peer_monitor::PeerMonitor;

/// The most entries of `redundancy_issues` and of `blocked_on`.
const MAX_LIST_LENGTH: usize = 32;

const LEADERLESS_GROUP_EXPLANATION: &str = "no metadata replica is known to be down; \
    check this one's log for a wait after a start on an old or empty disk";
const AWAITED_NODE_EXPLANATION: &str =
    "a restarted metadata replica waits for this node, which may hold a newer replica";

impl Controller {
    /// Returns the status as the metadata leader sees it.
    pub fn build_status(&self, state: &LeaderState<'_>) -> ClusterStatus {
        let LeaderState {
            now,
            view,
            complete_epoch,
            ..
        } = *state;
        let layout = self.layout.with_deployment(view);
        let mut status = describe_nodes(now, &layout, view, complete_epoch, &self.observations);
        status.metadata_leader = Some(state.leader);
        status.capacity_issues = Vec::from_iter(ZoneMap::new(view).describe_missing_zones());
        (status.capacity_issues).extend(self.list_capacity_issues(state, &layout.workers));
        (status.capacity_issues).extend(self.failover_reserve.describe_capacity_issue());
        let space = DiskSpace::new(now, view, &self.observations, &self.settings);
        (status.capacity_issues).extend(space.list_capacity_issues(view));
        (status.capacity_issues).extend(self.epoch_rate.describe_capacity_issue());
        status.capacity_issues.truncate(MAX_LIST_LENGTH);
        status.candidate_epoch = self.find_candidate_epoch(state);
        let reported_nodes: BTreeSet<_> =
            (self.observations.list_broken_links(now, view).into_iter())
                .filter_map(|(source, target)| (source != state.leader).then_some(target))
                .collect();
        let groups = self.list_groups(state);
        for node in &mut status.nodes {
            node.is_metadata_replica |= state.metadata_health.members.contains(&node.id);
            // The controller leaves the view alone while the cluster starts or most of it is gone.
            let silence = self.observations.get_silence(now, node.id);
            // The leader's own probes also fail if the leader loses packets.
            let is_confirmed = reported_nodes.contains(&node.id)
                || !self.has_started()
                || state.monitor.is_refusing_connections(node.id)
                || silence >= self.settings.failure_timeout * EXTENDED_TIMEOUT_FACTOR;
            if node.state.is_live()
                && is_confirmed
                && silence >= self.settings.failure_timeout * 2
                && state.monitor.is_unreachable(now, node.id)
            {
                node.state = NodeState::Down;
            }
            node.is_drained = node.state.is_live() && self.is_drained(state, &groups, node.id);
        }
        (status.redundancy_issues, status.are_logs_replicated) =
            self.list_redundancy_issues(state, &space);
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
        (status.blocked_on).extend(self.describe_metadata_space_wait(state));
        (status.blocked_on).extend(list_blocking_workers(
            now,
            view,
            complete_epoch,
            &self.observations,
        ));
        (status.blocked_on).extend(self.list_missing_replicas(state, &groups));
        let stragglers =
            self.stragglers
                .list_stragglers(&self.health)
                .filter(|&(node, straggler)| {
                    let worker = straggler.score.worker;
                    let twin = view.workers[worker]
                        .find_twin(node)
                        .filter(|&twin| view.is_live(twin));
                    let twin = twin
                        .and_then(|twin| self.observations.get_instance(now, view, twin, worker));
                    straggler.score.reason == BlockReason::HeavyKey
                        || !twin.is_some_and(|it| it.is_caught_up)
                });
        status
            .blocked_on
            .extend(stragglers.map(|(node, straggler)| {
                let entry = describe_block(
                    node,
                    straggler.score.reason,
                    complete_epoch,
                    now - straggler.since,
                );
                BlockedOn {
                    worker: Some(straggler.score.worker),
                    ..entry
                }
            }));
        status.redundancy_issues.truncate(MAX_LIST_LENGTH);
        status.blocked_on.truncate(MAX_LIST_LENGTH);
        status
    }

    /// Returns the issues, and [`ClusterStatus::are_logs_replicated`].
    fn list_redundancy_issues(
        &self,
        state: &LeaderState<'_>,
        space: &DiskSpace,
    ) -> (Vec<String>, bool) {
        let LeaderState { now, view, .. } = *state;
        let expected_count = self.layout.with_deployment(view).copy_count;
        let zones = ZoneMap::new(view);
        let mut issues = Vec::new();
        let links = self.observations.list_broken_links(now, view);
        for (source, target) in links {
            if view.is_live(source) && view.is_live(target) {
                issues.push(format!("node {source} cannot reach node {target}"));
            }
        }
        for node in self
            .observations
            .list_reports(now)
            .map(|report| report.node)
        {
            if let Some(issue) = explain_disk_fault(now, &self.observations, node)
                && view.is_live(node)
                && view.has_placement_on(node)
            {
                issues.push(issue);
            }
        }
        let needs_replacement = |node: &NodeId| {
            let info = view.nodes.get(node);
            !view.is_live(*node) || info.is_some_and(|it| it.state == NodeState::Draining)
        };
        let incomplete_partitions =
            Vec::from_iter(view.partitions.iter().enumerate().filter(|(_, it)| {
                it.replicas.len() < REPLICA_COUNT || it.replicas.iter().any(needs_replacement)
            }));
        for report in self.observations.list_reports(now) {
            let node = report.node;
            if report.disk_usage.is_some()
                && !needs_replacement(&node)
                && incomplete_partitions.iter().any(|(partition, it)| {
                    !it.replicas.contains(&node) && !space.can_fit(node, *partition, &it.replicas)
                })
            {
                issues.push(format!(
                    "node {node} has too little free disk space for a log replica"
                ));
            }
        }
        let get_incarnation = |node| self.get_live_incarnation(state, node);
        let mut are_logs_replicated = true;
        let mut check_group = |name: &dyn std::fmt::Display,
                               replicas: &[NodeId],
                               report: Option<&PartitionReport>| {
            let issue = self.describe_log_issue(state, replicas, report);
            are_logs_replicated &= issue.is_none();
            let issue = issue.filter(|_| {
                !report.is_some_and(|it| self.is_move_optional(state, zones, replicas, it))
            });
            issues.extend(issue.map(|predicate| format!("{name} {predicate}")));
            issues.extend(zones.describe_missing_spread(
                format_args!("replicas of {name}"),
                replicas,
                REPLICA_COUNT,
            ));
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
            let instances = placement
                .instances()
                .take(expected_count)
                .filter_map(|node| {
                    Some((
                        node,
                        self.observations.get_instance(now, view, node, worker)?,
                    ))
                });
            let mut running_count = 0;
            for (node, instance) in instances {
                running_count +=
                    usize::from(instance.is_caught_up && get_incarnation(node).is_some());
                if (instance.wait.as_ref()).is_some_and(|wait| wait.has_unsaved_checkpoints) {
                    issues.push(format!(
                        "worker {worker} cannot save its checkpoints on node {node}"
                    ));
                }
            }

            if running_count == 0 {
                issues.push(format!("worker {worker} has not caught up"));
            } else if running_count < expected_count {
                issues.push(format!(
                    "worker {worker} has {running_count} of {expected_count} running copies"
                ));
            }
            let hosts = Vec::from_iter(placement.instances());
            issues.extend(zones.describe_missing_spread(
                format_args!("copies of worker {worker}"),
                &hosts,
                expected_count,
            ));
            // A copy that is catching up stores no new checkpoint.
            let is_lagging_copy = |node| {
                let instance = self.observations.get_instance(now, view, node, worker);
                placement.copy == Some(node)
                    && !instance.is_some_and(|instance| instance.is_caught_up)
            };
            // The view lists a holder until the controller has acted on the report of its restart.
            let stores_checkpoint = |node| {
                let stored = self.observations.get_checkpoints(view, node, worker);
                get_incarnation(node).is_some()
                    && (stored.zip(view.checkpoint_epoch()))
                        .is_some_and(|(stored, epoch)| stored.epochs.contains(&epoch))
            };
            let mut holders = view.committed_holders(worker).to_vec();
            holders.retain(|&node| stores_checkpoint(node) && !is_lagging_copy(node));
            issues.extend(zones.describe_missing_spread(
                format_args!("checkpoint copies of worker {worker}"),
                &holders,
                CHECKPOINT_COPY_COUNT,
            ));
            let copy_count = holders.len();
            if view.committed_checkpoint.is_some() && copy_count < CHECKPOINT_COPY_COUNT {
                issues.push(format!("the checkpoint of worker {worker} has {copy_count} of {CHECKPOINT_COPY_COUNT} current copies"));
            }
        }
        let job_nodes = view.iterate_job_nodes(view.get_current_job_version());
        let hosts = Vec::from_iter(job_nodes.filter(|&node| view.is_live(node)));
        issues.extend(zones.describe_missing_spread(
            "nodes with the active job's binary",
            &hosts,
            2,
        ));
        let host_count = hosts.len();
        if host_count < 2 && view.nodes.keys().any(|&it| !view.can_run_workers(it)) {
            issues.push(format!(
                "{host_count} of at least 2 live nodes run the active job's binary"
            ));
        }
        // The fewer witnesses of the time before a node's return may need every zone for a write.
        let record = view.get_witness_record();
        let oldest_witnesses = record.former_witnesses.unwrap_or(record.witnesses);
        if zones.can_survive_zone_loss()
            && oldest_witnesses.nodes.len() < view.choose_witnesses().nodes.len()
        {
            issues.push("the metadata group is adding witnesses".to_owned());
        }
        issues.extend(self.failover_reserve.describe_issue());
        if view.is_state_recomputed() && view.committed_checkpoint.is_none() {
            issues.push("the recomputed state has no checkpoint yet".to_owned());
        }
        (issues, are_logs_replicated)
    }

    /// Returns whether the log in `report` is fully redundant on its present voters, on its way to `replicas`.
    fn is_move_optional(
        &self,
        state: &LeaderState<'_>,
        zones: ZoneMap<'_>,
        replicas: &[NodeId],
        report: &PartitionReport,
    ) -> bool {
        let holders = Vec::from_iter(self.iterate_log_holders(state, report));
        holders.len() >= REPLICA_COUNT
            && holders.len() + report.learners.len() == report.members.len()
            && !report.has_lost_records
            && zones
                .describe_missing_spread("", &holders, REPLICA_COUNT)
                .is_none()
            && (report.members.iter().chain(replicas)).all(|&node| state.view.is_up(node))
    }

    /// Returns a predicate about the log with `replicas`, unless `report` shows all of them healthy.
    fn describe_log_issue(
        &self,
        state: &LeaderState<'_>,
        replicas: &[NodeId],
        report: Option<&PartitionReport>,
    ) -> Option<String> {
        let Some(report) = report else {
            return Some("has no known leader".to_owned());
        };
        let healthy_count = self.iterate_log_holders(state, report).count();
        if report.has_lost_records {
            Some("has lost saved input on all of its replicas".to_owned())
        } else if let Some(node) = report.damaged_voters.first() {
            Some(format!("is repairing a damaged replica on node {node}"))
        } else if healthy_count < REPLICA_COUNT {
            Some(format!(
                "has {healthy_count} of {REPLICA_COUNT} healthy replicas"
            ))
        } else {
            (!is_settled(replicas, report)).then(|| "is changing its replicas".to_owned())
        }
    }
}

/// Returns the status as a node sees it that cannot reach a metadata leader.
///
/// The node's metadata replica waits for the answers of `awaited_nodes`.
#[expect(
    clippy::too_many_arguments,
    reason = "each comes from another component"
)]
pub(crate) fn build_local_status(
    now: Instant,
    settings: &Settings,
    layout: &InitialPlacement,
    view: &ClusterView,
    complete_epoch: Option<Epoch>,
    own_report: NodeReport,
    monitor: &PeerMonitor,
    awaited_nodes: &[NodeId],
) -> ClusterStatus {
    let own_node = own_report.node;
    let placement_waits = list_placement_waits(&own_report, complete_epoch);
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
        if (node.is_metadata_replica || awaited_nodes.contains(&node.id)) && !node.state.is_live() {
            let duration = monitor.get_unanswered_time(now, node.id);
            let reason = BlockReason::NoMetadataQuorum;
            status.blocked_on.push(BlockedOn {
                explanation: (!node.is_metadata_replica).then(|| AWAITED_NODE_EXPLANATION.into()),
                ..describe_block(node.id, reason, complete_epoch, duration)
            });
        }
    }
    // The view of an empty or old disk lacks the nodes that have joined since.
    let unknown_nodes = (awaited_nodes.iter()).filter(|node| !view.nodes.contains_key(node));
    for &node in unknown_nodes {
        let reason = BlockReason::NoMetadataQuorum;
        status.blocked_on.push(BlockedOn {
            explanation: Some(AWAITED_NODE_EXPLANATION.to_owned()),
            ..describe_block(node, reason, complete_epoch, Duration::ZERO)
        });
    }
    if status.blocked_on.is_empty() {
        let reason = BlockReason::NoMetadataQuorum;
        (status.blocked_on).extend(view.metadata_replicas.iter().map(|&node| BlockedOn {
            explanation: Some(LEADERLESS_GROUP_EXPLANATION.to_owned()),
            ..describe_block(node, reason, complete_epoch, Duration::ZERO)
        }));
    }
    status.blocked_on.extend(placement_waits);
    status.blocked_on.truncate(MAX_LIST_LENGTH);
    status
}

/// Returns an entry for each log replica in `report` that waits only for its placement.
fn list_placement_waits(report: &NodeReport, complete_epoch: Option<Epoch>) -> Vec<BlockedOn> {
    let (node, reason) = (report.node, BlockReason::NoMetadataQuorum);
    (report.leaderless_replicas.iter())
        .filter(|replica| replica.is_awaiting_placement)
        .map(|replica| BlockedOn {
            explanation: Some(format!(
                "the replica of partition {} on node {node} {PLACEMENT_WAIT_EXPLANATION}",
                replica.partition
            )),
            ..describe_block(node, reason, complete_epoch, Duration::ZERO)
        })
        .collect()
}

fn describe_nodes(
    now: Instant,
    layout: &InitialPlacement,
    view: &ClusterView,
    complete_epoch: Option<Epoch>,
    observations: &Observations,
) -> ClusterStatus {
    let hosts: BTreeSet<_> = view
        .iterate_placements()
        .flat_map(|worker| worker.instances().take(layout.copy_count))
        .collect();
    let mut nodes: BTreeMap<_, _> = (view.nodes.iter())
        .map(|(&id, info)| {
            let report = observations.get_last_report(id);
            let status = NodeStatus {
                id,
                http_address: info.http_address.clone(),
                zone: info.zone.clone(),
                pid: report.map(|report| report.process_id),
                incarnation: report.map(|report| report.incarnation),
                version: report.map(|report| report.software_version.clone()),
                job_build: info.job_build.clone(),
                last_job_crash: report.and_then(|report| report.last_job_crash.clone()),
                disk: report.and_then(|report| report.disk),
                is_disk_full: report.is_some_and(|report| report.is_disk_full),
                state: info.state,
                is_drained: false,
                is_drain_requested: info.drained_incarnation.is_some(),
                role: match (layout.has_dedicated_roles, hosts.contains(&id)) {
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
    }
    for (partition, placement) in view.partitions.iter().enumerate() {
        // A node that is being replaced stays a member until its successor has the whole log.
        let members = partition_reports[partition]
            .iter()
            .flat_map(|report| &report.members);
        for &replica in members.chain(&placement.replicas).collect::<BTreeSet<_>>() {
            nodes
                .entry(replica)
                .and_modify(|node| node.partitions.push(partition));
        }
        nodes
            .entry(placement.preferred_leader)
            .and_modify(|node| node.led_partitions.push(partition));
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
        candidate_epoch: None,
        capacity_issues: Vec::new(),
        redundancy: Redundancy::Unknown,
        redundancy_issues: Vec::new(),
        are_logs_replicated: false,
        nodes: nodes.into_values().collect(),
        blocked_on: Vec::new(),
    }
}
