//! Chooses the members and leaders of the log partitions and of the metadata group.
//!
//! The view names the desired members, and each group's leader reaches them by Raft membership
//! changes. At most one member of a group is replaced per step, and only while the group has a
//! leader, so the desired members always overlap the actual ones in a quorum.

use gyre_service::NodeId;
use gyre_service::control::{NodeState, PartitionReport, REPLICA_COUNT};

use super::draft::Draft;
use super::liveness::LivenessPlanner;
use super::slow_disks::{SlowDiskTracker, has_fast_disk, has_outlier_disk};

/// A replica is replaced after its node has been down for this many failure timeouts. A restart
/// then copies no log, and the copy does not compete with the recovery of the workers.
const REPLACEMENT_DELAY_IN_TIMEOUTS: u32 = 5;

/// The same delay while the job is still working off the backlog of the failure.
const BACKLOG_REPLACEMENT_DELAY_IN_TIMEOUTS: u32 = 15;

pub(super) fn place_groups(
    draft: &mut Draft,
    liveness: &LivenessPlanner,
    slow_disks: &SlowDiskTracker,
) {
    let reports = draft
        .observations
        .list_partitions(draft.state.now, &draft.view);
    for (partition, report) in reports.iter().enumerate() {
        if let Some(report) = report {
            place_partition(draft, liveness, slow_disks, partition, report);
        }
        choose_partition_leader(draft, slow_disks, partition);
    }

    let health = &draft.state.metadata_health;
    let choose_replica = |excluded: &[NodeId]| {
        draft.choose_live_node(excluded, |node| {
            (
                get_placement_defects(draft, node, excluded),
                (draft.layout.has_dedicated_roles).then(|| draft.get_storage_cost(node)),
                draft.get_load(node).instance_count(),
                draft.get_load(node).replica_count,
            )
        })
    };
    if let Some(replicas) = repair_group(
        draft,
        liveness,
        slow_disks,
        &draft.view.metadata_replicas,
        health,
        choose_replica,
    ) {
        tracing::info!(?replicas, "placing the metadata group");
        draft.view.metadata_replicas = replicas;
    }
    forget_gone_nodes(draft, &reports);
}

/// Returns a replica other than the leader that is fit to lead the metadata group.
pub(super) fn choose_metadata_leader(draft: &Draft) -> Option<NodeId> {
    draft
        .state
        .metadata_health
        .healthy_voters
        .keys()
        .copied()
        .filter(|&node| {
            node != draft.state.leader
                && draft.view.is_up(node)
                && draft.view.metadata_replicas.contains(&node)
        })
        .min_by_key(|&node| draft.is_compute_only(node))
}

/// Returns whether the group consists of exactly `replicas`, and all of them are healthy.
pub(super) fn is_settled(replicas: &[NodeId], report: &PartitionReport) -> bool {
    report.members.len() == replicas.len()
        && replicas
            .iter()
            .all(|node| report.healthy_voters.contains_key(node))
}

/// Returns the group's next members if one has to be added, replaced or dropped.
fn repair_group(
    draft: &Draft,
    liveness: &LivenessPlanner,
    slow_disks: &SlowDiskTracker,
    replicas: &[NodeId],
    report: &PartitionReport,
    choose_replica: impl FnOnce(&[NodeId]) -> Option<NodeId>,
) -> Option<Vec<NodeId>> {
    let timeout_count = if draft.is_backlogged() {
        BACKLOG_REPLACEMENT_DELAY_IN_TIMEOUTS
    } else {
        REPLACEMENT_DELAY_IN_TIMEOUTS
    };
    let replacement_delay = draft.settings.failure_timeout * timeout_count;
    let has_failed = |node| {
        !draft.view.is_live(node)
            && (draft.is_gone(node)
                || liveness.get_stable_time(draft.state.now, node) >= replacement_delay)
    };
    let has_slow_disk = |node| slow_disks.is_persistently_slow(draft.state.now, node);
    // A full or slow disk keeps its replicas for as long as they keep up.
    let has_bad_disk = |node| {
        let is_full_or_slow = draft.has_unusable_disk(node) || has_outlier_disk(draft, node);
        let is_lagging = !report.healthy_voters.contains_key(&node);
        match draft.get_state(node) {
            NodeState::Slow if draft.get_confirmed_disk_fault(node).is_some() => true,
            NodeState::Slow => is_lagging && (is_full_or_slow || has_slow_disk(node)),
            // A node without a worker delays no epoch, so its slow disk does not make it a straggler.
            NodeState::Up => is_lagging && has_slow_disk(node),
            _ => false,
        }
    };
    let are_others_healthy = |node| {
        replicas
            .iter()
            .all(|other| *other == node || report.healthy_voters.contains_key(other))
    };
    // A repair comes before a drain, which could otherwise use up the only replacement.
    let is_intact = replicas.iter().all(|&node| draft.view.is_live(node))
        && report.members.len() == replicas.len();
    let is_draining = |node| draft.get_state(node) == NodeState::Draining;
    let may_move = is_intact && replicas.len() >= REPLICA_COUNT;
    let leaving = (replicas.iter().copied()).find(|&node| {
        (has_failed(node) || (may_move && (is_draining(node) || has_bad_disk(node))))
            && are_others_healthy(node)
    });
    if leaving.is_none() && !is_settled(replicas, report) {
        return None;
    }
    if leaving.is_none() && replicas.len() >= REPLICA_COUNT {
        return replace_misplaced_replica(draft, replicas, |excluded| {
            choose_replica(excluded).filter(|&node| slow_disks.get_last_slow_time(node).is_none())
        });
    }
    // A slow node is a usable follower, because the other two replicas form a quorum.
    // A draining node takes only a replica that would otherwise be missing permanently.
    let is_replica_lost = leaving.is_none_or(|node| draft.is_gone(node));
    let needs_good_disk = leaving.is_some_and(has_bad_disk);
    let joining = choose_replica(replicas)
        .filter(|&node| is_replica_lost || !is_draining(node))
        .filter(|&node| !draft.has_unusable_disk(node))
        .filter(|&node| {
            !needs_good_disk
                || (draft.view.is_up(node)
                    && !draft.is_short_of_disk_space(node)
                    && !has_slow_disk(node))
        });
    // A group shrinks only on an operator's word, since the member may otherwise return.
    if joining.is_none() && leaving.is_none_or(|node| draft.get_state(node) != NodeState::Removed) {
        return None;
    }
    Some(
        replicas
            .iter()
            .copied()
            .filter(|&node| Some(node) != leaving)
            .chain(joining)
            .collect(),
    )
}

/// Returns whether `node` should only compute, and how many live `replicas` share its zone.
fn get_placement_defects(draft: &Draft, node: NodeId, replicas: &[NodeId]) -> (bool, usize) {
    let is_staying = |replica| {
        matches!(draft.get_state(replica), NodeState::Up | NodeState::Slow)
            && !draft.is_compute_only(replica)
    };
    let conflicts = (replicas.iter())
        .filter(|&&replica| draft.has_zone_conflict(node, &[replica]) && is_staying(replica));
    (draft.is_compute_only(node), conflicts.count())
}

/// Returns the members of a healthy group with a better node in place of one that has taken workers
/// over, or that shares a zone. The log is copied only once the workers and the job have caught up.
fn replace_misplaced_replica(
    draft: &Draft,
    replicas: &[NodeId],
    choose_replica: impl FnOnce(&[NodeId]) -> Option<NodeId>,
) -> Option<Vec<NodeId>> {
    let get_defects = |node| get_placement_defects(draft, node, replicas);
    let (defects, index) = (replicas.iter().map(|&node| get_defects(node)).zip(0..))
        .max()
        .filter(|&(defects, _)| defects != (false, 0))?;
    // Until it has caught up, a new copy may still go back to its former host.
    let node = replicas[index];
    let mut hosted_workers = draft.view.hosted_workers(node);
    if draft.is_catching_up
        || hosted_workers.any(|worker| !draft.is_caught_up(node, worker))
        || !replicas.iter().all(|&node| draft.view.is_live(node))
        || !draft.is_steady()
    {
        return None;
    }
    let mut next_replicas = replicas.to_vec();
    next_replicas[index] = choose_replica(replicas)
        .filter(|&node| draft.view.is_up(node) && get_defects(node) < defects)?;
    Some(next_replicas)
}

/// Returns whether a partition with `replicas` has the disk space to accept input, but would not
/// with a replica on `node`.
fn would_stop_input(draft: &Draft, node: NodeId, replicas: &[NodeId]) -> bool {
    let is_short = |node| draft.view.is_live(node) && draft.is_short_of_disk_space(node);
    is_short(node) && !replicas.iter().any(|&replica| is_short(replica))
}

fn place_partition(
    draft: &mut Draft,
    liveness: &LivenessPlanner,
    slow_disks: &SlowDiskTracker,
    partition: usize,
    report: &PartitionReport,
) {
    let replicas = &draft.view.partitions[partition].replicas;
    let reader = draft.view.get_partition_assignment().get_reader(partition);
    let worker = &draft.view.workers[reader];
    let choose_replica = |excluded: &[NodeId]| {
        let neighbor_nodes = draft.list_neighbor_nodes(reader);
        let replica_limit = (REPLICA_COUNT + 1) * draft.layout.nominal_worker_count;
        let nodes = draft.view.nodes.keys().copied();
        let ineligible_nodes =
            Vec::from_iter(nodes.filter(|&node| {
                excluded.contains(&node) || would_stop_input(draft, node, replicas)
            }));
        draft.choose_live_node(&ineligible_nodes, |node| {
            let replica_count = draft.get_load(node).replica_count;
            let is_convenient = neighbor_nodes.contains(&node) && replica_count < replica_limit;
            (
                get_placement_defects(draft, node, excluded),
                (draft.layout.has_dedicated_roles).then(|| draft.get_storage_cost(node)),
                !worker.is_hosted_on(node),
                !is_convenient,
                draft.is_spare(node),
                replica_count,
            )
        })
    };
    let next_replicas = repair_group(
        draft,
        liveness,
        slow_disks,
        replicas,
        report,
        choose_replica,
    )
    .or_else(|| colocate_with_worker(draft, slow_disks, partition, report));
    let Some(next_replicas) = next_replicas else {
        return;
    };
    tracing::info!(partition, replicas = ?next_replicas, "placing a log partition");
    for &node in &next_replicas {
        draft.get_load_mut(node).replica_count += 1;
    }
    for node in std::mem::replace(
        &mut draft.view.partitions[partition].replicas,
        next_replicas,
    ) {
        draft.get_load_mut(node).replica_count -= 1;
    }
}

/// Returns members that include the node of the partition's worker, if a healthy group lacks it.
fn colocate_with_worker(
    draft: &Draft,
    slow_disks: &SlowDiskTracker,
    partition: usize,
    report: &PartitionReport,
) -> Option<Vec<NodeId>> {
    let replicas = &draft.view.partitions[partition].replicas;
    let reader = draft.view.get_partition_assignment().get_reader(partition);
    let worker = &draft.view.workers[reader];
    if draft.layout.has_dedicated_roles
        || replicas.contains(&worker.primary)
        || !draft.view.is_up(worker.primary)
        || slow_disks.get_last_slow_time(worker.primary).is_some()
        || would_stop_input(draft, worker.primary, replicas)
        || !draft.is_caught_up(worker.primary, reader)
        || !is_settled(replicas, report)
        || !replicas.iter().all(|&node| draft.view.is_live(node))
    {
        return None;
    }
    let leaving = replicas.iter().copied().max_by_key(|&node| {
        let is_holder = worker.checkpoint_holders.contains(&node);
        (
            draft.has_zone_conflict(node, &[worker.primary]),
            !draft.view.is_up(node),
            !is_holder,
            draft.is_spare(node),
            draft.get_load(node).replica_count,
        )
    })?;
    Some(
        replicas
            .iter()
            .map(|&node| {
                if node == leaving {
                    worker.primary
                } else {
                    node
                }
            })
            .collect(),
    )
}

/// Prefers a node without a slow disk, then the node of the partition's worker, or with dedicated
/// roles any storage node, and then the current choice.
fn choose_partition_leader(draft: &mut Draft, slow_disks: &SlowDiskTracker, partition: usize) {
    let placement = &draft.view.partitions[partition];
    let reader = draft.view.get_partition_assignment().get_reader(partition);
    let primary = draft.view.workers[reader].primary;
    let leader = placement.replicas.iter().copied().min_by_key(|&node| {
        let is_unfit = (!draft.view.is_live(node), !draft.view.is_up(node));
        (
            is_unfit,
            draft.is_compute_only(node),
            slow_disks.get_last_slow_time(node),
            // A new controller does not know which nodes its predecessor avoided.
            node != placement.preferred_leader && !has_fast_disk(draft, node),
            node != primary && !draft.layout.has_dedicated_roles,
            node != placement.preferred_leader,
        )
    });
    draft.view.partitions[partition].preferred_leader = leader.expect("a partition has a replica");
}

/// Deletes the nodes that cannot return once neither the view nor a Raft group refers to them.
fn forget_gone_nodes(draft: &mut Draft, reports: &[Option<&PartitionReport>]) {
    let is_in_group = |node| {
        let mut reports = reports
            .iter()
            .copied()
            .chain([Some(&draft.state.metadata_health)]);
        reports.any(|report| report.is_none_or(|report| report.members.contains(&node)))
    };
    let forgotten_nodes: Vec<_> = (draft.view.nodes.keys().copied())
        .filter(|&node| {
            draft.is_gone(node) && !draft.view.has_placement_on(node) && !is_in_group(node)
        })
        .collect();
    for node in forgotten_nodes {
        draft.view.nodes.remove(&node);
    }
}
