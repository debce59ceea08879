//! Chooses the members and leaders of the log partitions and of the metadata group.
//!
//! The view names the desired members, and each group's leader reaches them by Raft membership
//! changes. At most one member of a group is replaced per step, and only while the group has a
//! leader, so the desired members always overlap the actual ones in a quorum.
//!
//! A lost replica is replaced even if its zone has no other node. Two replicas then share a zone, but
//! the group survives the next failure of a machine. One moves back once a third zone is available.
//!
//! A partition's replica is placed only where it [fits](DiskSpace::can_fit). It leaves a disk that
//! refuses input or that fills up sooner than the others, and a copy that runs out of space is cancelled.
//!
//! The initial view may leave a spare without replicas. While epoch 0 is open, a move copies little and
//! delays no epoch, so the replica counts are evened out then.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::BTreeSet;

use gyre_protocol::NodeId;
use gyre_protocol::control::{DiskSpeed, NodeState, PartitionReport, REPLICA_COUNT};

use super::disk_space::DiskSpace;
use crate::controller::draft::Draft;
use crate::controller::health::slow_disks::{get_disk_speed, has_fast_disk, has_outlier_disk};
use crate::controller::health::{HealthSignal, HealthTracker};

/// A replica is replaced after its node has been down for at least this many failure timeouts. A
/// restart then copies no log, and the copy does not compete with the recovery of the workers.
const REPLACEMENT_DELAY_IN_TIMEOUTS: u32 = 5;

/// The same delay while the job is still working off the backlog of the failure.
const BACKLOG_REPLACEMENT_DELAY_IN_TIMEOUTS: u32 = 15;

/// What makes a node a bad host for a replica, in descending order of importance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct PlacementDefects {
    /// The number of other replicas in its zone.
    zone_peer_count: usize,
    is_compute_only: bool,
    /// By how many log replicas it exceeds the nominal count.
    excess_replica_count: usize,
}

/// One Raft group that has a leader.
struct Group<'a, GetCost> {
    replicas: &'a [NodeId],
    report: &'a PartitionReport,
    is_partition: bool,
    /// The nodes that keep their replicas as long as they are healthy, because a worker reads the log there.
    reader_nodes: &'a [NodeId],
    /// Orders the nodes with equal defects and storage costs.
    get_cost: GetCost,
}

pub(crate) struct ReplicaPlanner<'a> {
    pub health: &'a HealthTracker,
    /// A node with more log replicas passes them to nodes that have at least two fewer.
    pub nominal_replica_count: usize,
    /// Whether every node does so, as if `nominal_replica_count` were 0, without waiting for the workers.
    pub is_initial_balancing: bool,
    pub space: DiskSpace<'a>,
    /// See [`super::disk_space::PressureTracker::confirm_nodes`].
    pub pressured_nodes: BTreeSet<NodeId>,
}

impl ReplicaPlanner<'_> {
    /// `leader_hosts` is the result of [`super::leaders::LeaderPlanner::choose_hosts`].
    pub fn place_groups(&mut self, draft: &mut Draft, leader_hosts: &[NodeId]) {
        let reports = draft
            .observations
            .list_partitions(draft.state.now, &draft.view);
        for (partition, report) in reports.iter().enumerate() {
            if let Some(report) = report {
                if report.has_input && draft.state.complete_epoch.is_none() {
                    draft.view.partitions[partition].has_initial_input = true;
                }
                self.place_partition(draft, partition, report);
            }
            choose_partition_leader(
                draft,
                self.health,
                partition,
                leader_hosts[partition],
                *report,
            );
        }

        let group = Group {
            replicas: &draft.view.metadata_replicas,
            report: &draft.state.metadata_health,
            is_partition: false,
            reader_nodes: &[],
            get_cost: |node| {
                let load = draft.get_load(node);
                (load.instance_count(), load.replica_count)
            },
        };
        if let Some((replicas, reason)) = self.repair_group(draft, &group) {
            tracing::info!(?replicas, reason, "placing the metadata group");
            draft.view.metadata_replicas = replicas;
        }
        forget_gone_nodes(draft, &reports);
    }

    fn place_partition(&mut self, draft: &mut Draft, partition: usize, report: &PartitionReport) {
        let replicas = &draft.view.partitions[partition].replicas;
        let reader = draft.view.get_partition_assignment().get_reader(partition);
        let worker = &draft.view.workers[reader];
        let neighbor_nodes = LazyCell::new(|| draft.list_neighbor_nodes(reader));
        let replica_limit = (REPLICA_COUNT + 1) * draft.layout.nominal_worker_count;
        let reader_node = find_reader_replica(draft, reader, replicas)
            .filter(|_| !draft.layout.has_dedicated_roles);
        let group = Group {
            replicas,
            report,
            is_partition: true,
            reader_nodes: match self.is_initial_balancing {
                // These run the worker, or would take it over.
                true => &worker.checkpoint_holders,
                false => reader_node.as_slice(),
            },
            get_cost: |node| {
                let replica_count = draft.get_load(node).replica_count;
                let is_convenient = neighbor_nodes.contains(&node) && replica_count < replica_limit;
                (
                    !worker.is_hosted_on(node),
                    !is_convenient,
                    draft.is_spare(node),
                    replica_count,
                )
            },
        };
        let colocate = || colocate_with_worker(draft, self, partition, report);
        let next_replicas = (self.repair_group(draft, &group))
            .or_else(|| Some((colocate()?, "its worker has moved")));
        let Some((next_replicas, reason)) = next_replicas else {
            return;
        };
        tracing::info!(partition, replicas = ?next_replicas, reason, "placing a log partition");
        self.space
            .move_replicas(partition, replicas, &next_replicas);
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

    /// Returns the group's next members if one has to be added, replaced or dropped, and the reason.
    fn repair_group<Cost: Ord>(
        &self,
        draft: &Draft,
        group: &Group<impl Fn(NodeId) -> Cost>,
    ) -> Option<(Vec<NodeId>, &'static str)> {
        let health = self.health;
        let Group {
            replicas, report, ..
        } = *group;
        let timeout_count = if draft.is_backlogged() {
            BACKLOG_REPLACEMENT_DELAY_IN_TIMEOUTS
        } else {
            REPLACEMENT_DELAY_IN_TIMEOUTS
        };
        let replacement_delay = draft.settings.failure_timeout * timeout_count;
        let has_failed = |node| {
            !draft.view.is_live(node)
                && (draft.is_gone(node)
                    || (health.get_stable_time(node) >= replacement_delay
                        && !health.is_repair_delayed(node)))
        };
        let has_slow_disk = |node| health.is_confirmed(node, HealthSignal::PersistentlySlowDisk);
        // A full or slow disk keeps its replicas for as long as they keep up.
        let has_bad_disk = |node| {
            let is_full_or_slow = draft.has_unusable_disk(node) || has_outlier_disk(draft, node);
            let is_lagging = !report.healthy_voters.contains_key(&node);
            // Stolen processor time delays single syncs and an overload delays replicas. A copy would worsen both.
            let is_disk_the_cause = has_slow_disk(node)
                && matches!(get_disk_speed(draft, node), Some(DiskSpeed::Slow(_)))
                && !draft.is_backlogged();
            match draft.get_state(node) {
                NodeState::Slow if draft.get_confirmed_disk_fault(node).is_some() => true,
                NodeState::Slow => is_lagging && (is_full_or_slow || is_disk_the_cause),
                // A node without a worker delays no epoch, so its slow disk does not make it a straggler.
                NodeState::Up => is_lagging && is_disk_the_cause,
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
            return cancel_replacement(draft, replicas, report)
                .filter(|former| !former.iter().copied().any(has_slow_disk))
                .map(|former| (former, "a former member has returned"))
                .or_else(|| Some((self.cancel_stopped_copy(group)?, "a copy lacks space")));
        }
        if leaving.is_none() && replicas.len() >= REPLICA_COUNT {
            return (self.replace_misplaced_replica(draft, group))
                .map(|replicas| (replicas, "another node suits it better"))
                .or_else(|| Some((self.relieve_disk(draft, group)?, "a disk is filling")));
        }
        // A draining node takes only a replica that would otherwise be missing permanently.
        let is_replica_lost = leaving.is_none_or(|node| draft.is_gone(node));
        let needs_good_disk = leaving.is_some_and(has_bad_disk);
        let has_good_disk = |node| {
            draft.view.is_up(node) && !draft.is_short_of_disk_space(node) && !has_slow_disk(node)
        };
        let joining = self.choose_replica(draft, group, leaving, |node| {
            (is_replica_lost || !is_draining(node)) && (!needs_good_disk || has_good_disk(node))
        });
        // A group shrinks only on an operator's word, since the member may otherwise return.
        if joining.is_none()
            && (replicas.len() == 1
                || leaving.is_none_or(|node| draft.get_state(node) != NodeState::Removed))
        {
            return None;
        }
        let reason = match leaving {
            Some(node) if is_draining(node) => "a member is draining",
            Some(_) if needs_good_disk => "a member's disk is slow or full",
            _ => "a member is missing",
        };
        Some((replace_replica(replicas, leaving, joining), reason))
    }

    /// Returns the best node to replace `leaving` in `group`, among those that satisfy `is_eligible`.
    ///
    /// The zone comes before the node's state: a slow node is a usable follower, because the other two
    /// replicas form a quorum. Only a draining node, which could not keep the replica, comes last.
    fn choose_replica<Cost: Ord>(
        &self,
        draft: &Draft,
        group: &Group<impl Fn(NodeId) -> Cost>,
        leaving: Option<NodeId>,
        is_eligible: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let others = replace_replica(group.replicas, leaving, None);
        let get_class = |node| {
            let is_excluded = group.replicas.contains(&node)
                || !draft.view.is_live(node)
                || draft.has_unusable_disk(node)
                || (group.is_partition
                    && !(self.space).can_fit(node, group.report.partition, &others));
            (!is_excluded && is_eligible(node)).then(|| {
                let is_draining = draft.get_state(node) == NodeState::Draining;
                (is_draining, draft.zones.count_zone_peers(node, &others))
            })
        };
        let nodes = draft.view.nodes.keys().copied();
        let best_class = nodes.clone().filter_map(get_class).min()?;
        let excluded = Vec::from_iter(nodes.filter(|&node| get_class(node) != Some(best_class)));
        draft.choose_live_node(&excluded, |node| {
            (
                self.get_defects(draft, group, node, &others),
                // Among filling disks, the one that lasts longest comes first.
                (self.would_be_filling(group, node))
                    .then(|| Reverse(self.space.project_share_bytes(node, group.report.partition))),
                (draft.layout.has_dedicated_roles).then(|| draft.get_storage_cost(node)),
                (group.get_cost)(node),
            )
        })
    }

    /// Returns the defects that `node` has, or would have, as a member of `group` beside `others`.
    fn get_defects<GetCost>(
        &self,
        draft: &Draft,
        group: &Group<GetCost>,
        node: NodeId,
        others: &[NodeId],
    ) -> PlacementDefects {
        let replica_count =
            draft.get_load(node).replica_count + usize::from(!group.replicas.contains(&node));
        PlacementDefects {
            zone_peer_count: draft.zones.count_zone_peers(node, others),
            is_compute_only: draft.is_compute_only(node),
            excess_replica_count: match group.is_partition {
                true if self.is_initial_balancing => replica_count,
                true => replica_count.saturating_sub(self.nominal_replica_count),
                false => 0,
            },
        }
    }

    /// Returns the members of a healthy `group` after the worst one that can be is replaced by a node
    /// with fewer defects. Only a move that spreads the group starts while the job is recovering.
    fn replace_misplaced_replica<Cost: Ord>(
        &self,
        draft: &Draft,
        group: &Group<impl Fn(NodeId) -> Cost>,
    ) -> Option<Vec<NodeId>> {
        let replicas = group.replicas;
        if !replicas.iter().all(|&node| draft.view.is_live(node)) {
            return None;
        }
        let is_spread = draft.zones.is_spread(replicas);
        let get_defects = |node| self.get_defects(draft, group, node, replicas);
        let is_immediate = self.is_initial_balancing && group.is_partition;
        let mut candidates = replicas.to_vec();
        candidates.retain(|node| !group.reader_nodes.contains(node));
        candidates.retain(|&node| {
            let defects = get_defects(node);
            defects.is_compute_only
                || defects.excess_replica_count > 0
                || (defects.zone_peer_count > 0 && !is_spread)
        });
        candidates.sort_by_key(|&node| (get_defects(node), draft.get_storage_cost(node)));
        candidates.into_iter().rev().find_map(|leaving| {
            let defects = get_defects(leaving);
            let others = replace_replica(replicas, Some(leaving), None);
            let is_recovering = !is_immediate && is_recovering(draft, leaving);
            if is_recovering && is_spread {
                return None;
            }
            let is_improvement = |node| {
                let next_defects = self.get_defects(draft, group, node, &others);
                match next_defects.zone_peer_count < defects.zone_peer_count {
                    true => !self
                        .health
                        .is_quarantined(node, HealthSignal::PersistentlySlowDisk),
                    false => {
                        next_defects < defects
                            && !is_recovering
                            && !self.would_be_filling(group, node)
                            && draft.view.is_up(node)
                            && self.health.get_slow_disk_quarantine_end(node).is_none()
                    }
                }
            };
            // Waiting for the best node keeps the first one of a returning zone from taking every replica.
            let joining = (self.choose_replica(draft, group, Some(leaving), is_improvement))
                .filter(|&node| is_immediate || self.health.is_stable(node))?;
            Some(replace_replica(replicas, Some(leaving), Some(joining)))
        })
    }

    fn would_be_filling<GetCost>(&self, group: &Group<GetCost>, node: NodeId) -> bool {
        group.is_partition && (self.space).would_be_filling(node, group.report.partition)
    }

    /// Returns the members of a healthy partition after one whose disk is under pressure is replaced by a
    /// node with much more space. The zones never get worse, and the rest only if input is refused.
    fn relieve_disk<Cost: Ord>(
        &self,
        draft: &Draft,
        group: &Group<impl Fn(NodeId) -> Cost>,
    ) -> Option<Vec<NodeId>> {
        let (replicas, space) = (group.replicas, &self.space);
        if !group.is_partition || !replicas.iter().all(|&node| draft.view.is_live(node)) {
            return None;
        }
        let mut candidates =
            (replicas.iter().copied()).filter(|it| self.pressured_nodes.contains(it));
        candidates.find_map(|leaving| {
            let is_urgent = space.stays_short(leaving);
            if !is_urgent
                && (!space.is_filling(leaving)
                    || space.has_moving_replica(leaving)
                    || group.reader_nodes.contains(&leaving)
                    || is_recovering(draft, leaving))
            {
                return None;
            }
            let others = replace_replica(replicas, Some(leaving), None);
            let defects = self.get_defects(draft, group, leaving, &others);
            let joining = self.choose_replica(draft, group, Some(leaving), |node| {
                let next_defects = self.get_defects(draft, group, node, &others);
                next_defects.zone_peer_count <= defects.zone_peer_count
                    && (is_urgent || next_defects <= defects)
                    && space.improves_balance(group.report.partition, leaving, node)
                    && draft.view.is_up(node)
                    && self.health.is_stable(node)
                    && self.health.get_slow_disk_quarantine_end(node).is_none()
            })?;
            Some(replace_replica(replicas, Some(leaving), Some(joining)))
        })
    }

    /// Returns the former members of a partition whose learner has run out of space. The learner then
    /// deletes its part of the log, and the next step may choose another.
    fn cancel_stopped_copy<GetCost>(&self, group: &Group<GetCost>) -> Option<Vec<NodeId>> {
        let Group {
            replicas, report, ..
        } = *group;
        let learner = report.learners.iter().copied().find(|node| {
            group.is_partition
                && replicas.contains(node)
                && self.pressured_nodes.contains(node)
                && self.space.is_copy_stopped(*node, replicas)
        })?;
        let former_voter = (report.members.iter().copied())
            .find(|node| !replicas.contains(node) && !report.learners.contains(node));
        Some(replace_replica(replicas, Some(learner), former_voter))
    }
}

/// Returns whether an optional move from `node` should wait for the workers. Until it has caught up,
/// a new copy may still go back to its former host.
fn is_recovering(draft: &Draft, node: NodeId) -> bool {
    draft.is_catching_up
        || (draft.view.hosted_workers(node)).any(|worker| !draft.is_caught_up(node, worker))
        || !draft.is_steady()
}

/// Returns `replicas` without `leaving` and with `joining`.
fn replace_replica(
    replicas: &[NodeId],
    leaving: Option<NodeId>,
    joining: Option<NodeId>,
) -> Vec<NodeId> {
    let others = (replicas.iter().copied()).filter(|&node| Some(node) != leaving);
    others.chain(joining).collect()
}

/// Returns the former members if a replaced voter is healthy again while its successor, which shares
/// a zone with another of `replicas`, is not a voter yet.
fn cancel_replacement(
    draft: &Draft,
    replicas: &[NodeId],
    report: &PartitionReport,
) -> Option<Vec<NodeId>> {
    let is_healthy = |node: &NodeId| report.healthy_voters.contains_key(node);
    let successor = (replicas.iter().copied()).rfind(|node| !is_healthy(node))?;
    (report.healthy_voters.keys().copied())
        .filter(|node| !replicas.contains(node) && draft.view.is_up(*node))
        .map(|voter| replace_replica(replicas, Some(successor), Some(voter)))
        .find(|former| draft.zones.count_zones(former) > draft.zones.count_zones(replicas))
}

/// Returns a replica other than the leader that is fit to lead the metadata group.
pub(crate) fn choose_metadata_leader(draft: &Draft) -> Option<NodeId> {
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
pub(crate) fn is_settled(replicas: &[NodeId], report: &PartitionReport) -> bool {
    report.members.len() == replicas.len()
        && replicas
            .iter()
            .all(|node| report.healthy_voters.contains_key(node))
}

/// Returns the one of `replicas` that runs the worker `reader`. Either of two copies will do, because
/// they exchange their roles in every outage.
fn find_reader_replica(draft: &Draft, reader: usize, replicas: &[NodeId]) -> Option<NodeId> {
    let hosts = draft.view.workers[reader].instances();
    (hosts.take(draft.layout.copy_count)).find(|host| replicas.contains(host))
}

/// Returns members that include the node of the partition's worker, if a healthy group lacks it.
fn colocate_with_worker(
    draft: &Draft,
    ReplicaPlanner { health, space, .. }: &ReplicaPlanner,
    partition: usize,
    report: &PartitionReport,
) -> Option<Vec<NodeId>> {
    let replicas = &draft.view.partitions[partition].replicas;
    let reader = draft.view.get_partition_assignment().get_reader(partition);
    let worker = &draft.view.workers[reader];
    if draft.layout.has_dedicated_roles
        || find_reader_replica(draft, reader, replicas).is_some()
        || !draft.view.is_up(worker.primary)
        || health
            .get_slow_disk_quarantine_end(worker.primary)
            .is_some()
        || !space.can_fit(worker.primary, partition, &[])
        || space.would_be_filling(worker.primary, partition)
        || !draft.is_caught_up(worker.primary, reader)
        || !is_settled(replicas, report)
        || !replicas.iter().all(|&node| draft.view.is_live(node))
    {
        return None;
    }
    let leaving = replicas.iter().copied().max_by_key(|&node| {
        let is_holder = worker.checkpoint_holders.contains(&node);
        (
            draft.zones.count_zone_peers(node, replicas)
                + draft.zones.count_zone_peers(node, &[worker.primary]),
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

/// Prefers a node without a slow disk, then the `host` of the partition's worker, or with dedicated
/// roles any storage node, and then the current choice.
///
/// A leader sends the log to a new replica. So another voter leads meanwhile if the worker's node has its
/// only copy: that node sends the checkpoint too, and every epoch waits for it.
fn choose_partition_leader(
    draft: &mut Draft,
    health: &HealthTracker,
    partition: usize,
    host: NodeId,
    report: Option<&PartitionReport>,
) {
    let placement = &draft.view.partitions[partition];
    let reader = draft.view.get_partition_assignment().get_reader(partition);
    let primary = draft.view.workers[reader].primary;
    let relieves_primary = draft.has_permanent_copies()
        && draft.view.workers[reader].copy.is_none()
        && placement
            .replicas
            .iter()
            .all(|&node| draft.view.is_live(node))
        && report.is_none_or(|report| !is_settled(&placement.replicas, report));
    // There is no report during a handover.
    let is_voter = |node| {
        report.map_or(node == placement.preferred_leader, |report| {
            report.healthy_voters.contains_key(&node)
        })
    };
    let leader = placement.replicas.iter().copied().min_by_key(|&node| {
        let is_unfit = (!draft.view.is_live(node), !draft.view.is_up(node));
        (
            is_unfit,
            draft.is_compute_only(node),
            health.get_slow_disk_quarantine_end(node),
            // A new controller does not know which nodes its predecessor avoided.
            node != placement.preferred_leader && !has_fast_disk(draft, node),
            relieves_primary && (node == primary || !is_voter(node)),
            node != host && !draft.layout.has_dedicated_roles,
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
