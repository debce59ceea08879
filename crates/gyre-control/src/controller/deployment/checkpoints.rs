//! Chooses checkpoint holders, commits checkpoints, and has the state recomputed if one is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use gyre_protocol::control::{
    CHECKPOINT_COPY_COUNT, CommittedCheckpoint, DeploymentRole, count_epochs,
};
use gyre_protocol::{Epoch, Instant, NodeId};

use crate::controller::draft::Draft;
use crate::controller::health::twin_delays::TwinDelays;
use crate::controller::placement::copies::choose_successor;
use crate::controller::placement::removals::can_continue;

/// How long to wait for a down node that holds the only copy of a checkpoint. Recomputing the
/// state usually takes longer than a reboot.
const HOLDER_RETURN_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct CheckpointPlanner {
    /// Since when some worker's committed checkpoint has had no live holder with a working disk.
    unavailable_since: Option<Instant>,
    delays: TwinDelays,
}

impl CheckpointPlanner {
    pub fn plan_checkpoints(&mut self, draft: &mut Draft) {
        update_committed_holders(draft);
        if self.is_checkpoint_lost(draft) {
            tracing::warn!("a checkpoint is lost on all of its holders; recomputing the state");
            self.unavailable_since = None;
            draft.view.generation = draft.state.view.version + 1;
            draft.view.committed_checkpoint = None;
        }
        self.delays.update_timers(draft);
        commit_newest_checkpoint(draft, &mut self.delays);
        if draft.view.get_role() == DeploymentRole::Active {
            resume_former_generation(draft);
        }
        if draft.view.generation != draft.state.view.generation {
            let deployments = Arc::make_mut(&mut draft.view.deployments);
            deployments.replace_generation(draft.state.view, draft.view.generation);
        }
        draft.view.replay_epoch = find_replay_epoch(draft);
        for worker in 0..draft.view.workers.len() {
            place_holders(draft, worker);
        }
    }

    fn is_checkpoint_lost(&mut self, draft: &Draft) -> bool {
        let holder_lists = draft
            .view
            .committed_checkpoint
            .iter()
            .flat_map(|checkpoint| &checkpoint.holders);
        let is_available = |&node: &NodeId| {
            draft.view.is_live(node) && draft.get_confirmed_disk_fault(node).is_none()
        };
        let get_timeout = |(worker, holders): (usize, &Vec<NodeId>)| {
            let mut hosts = draft.view.workers[worker].instances();
            let is_running = |node| {
                can_continue(draft, node, worker)
                    && draft.has_advanced(node, worker, HOLDER_RETURN_TIMEOUT)
            };
            if hosts.any(is_running) {
                // It reaches the committed checkpoint if it lags, and otherwise writes a full one.
                HOLDER_RETURN_TIMEOUT + draft.get_max_transfer_time(worker)
            } else if holders.iter().all(|&node| draft.is_gone(node)) {
                draft.settings.failure_timeout * 2
            } else {
                HOLDER_RETURN_TIMEOUT
            }
        };
        let timeouts = (holder_lists.enumerate())
            .filter(|(_, holders)| !holders.iter().any(is_available))
            .map(get_timeout);
        let now = draft.state.now;
        match timeouts.min() {
            Some(timeout) => now - *self.unavailable_since.get_or_insert(now) >= timeout,
            None => {
                self.unavailable_since = None;
                false
            }
        }
    }
}

/// Adds the nodes that have fetched the committed checkpoint, and drops those that have lost it.
fn update_committed_holders(draft: &mut Draft) {
    let Some(mut checkpoint) = draft.view.committed_checkpoint.take() else {
        return;
    };
    for (worker, holders) in checkpoint.holders.iter_mut().enumerate() {
        for &node in &draft.view.workers[worker].checkpoint_holders {
            // A report from before the commit says nothing about this checkpoint.
            let is_informative = draft
                .observations
                .get_last_report(node)
                .is_some_and(|report| {
                    report.checkpoints.is_some()
                        && (report.committed_checkpoints)
                            .contains(&(draft.view.generation, checkpoint.epoch))
                });
            let is_stored = draft.stores_checkpoint(node, worker, checkpoint.epoch);
            if is_informative && !is_stored {
                holders.retain(|&holder| holder != node);
            } else if is_stored && draft.view.is_live(node) && !holders.contains(&node) {
                holders.push(node);
            }
        }
        // A node that was replaced when it went down may have the last intact copy.
        if holders.is_empty() {
            holders.extend(draft.view.nodes.keys().filter(|&&node| {
                !draft.is_gone(node) && draft.stores_checkpoint(node, worker, checkpoint.epoch)
            }));
        }
    }
    draft.view.committed_checkpoint = Some(checkpoint);
}

/// Commits the newest epoch from which every worker can recover.
///
/// The commit lets senders discard their batches up to that epoch, so every worker must have
/// passed it. Worker 0 cannot regenerate summaries up to it, so it must be complete and compared.
fn commit_newest_checkpoint(draft: &mut Draft, delays: &mut TwinDelays) {
    let view = &draft.view;
    let epochs: BTreeSet<_> = (view.workers[0].instances())
        .filter_map(|node| draft.observations.get_checkpoints(view, node, 0))
        .flat_map(|stored| stored.epochs.iter().copied())
        .collect();
    let live_count = view
        .nodes
        .values()
        .filter(|info| info.state.is_live())
        .count();
    let list_holders = |worker: usize, epoch: Epoch| {
        let placement = &view.workers[worker];
        let holders: Vec<_> = (placement.checkpoint_holders.iter().copied())
            .filter(|&node| view.is_live(node) && draft.stores_checkpoint(node, worker, epoch))
            .collect();
        let (writer, _) = draft
            .iterate_permanent_instances(worker)
            .find(|(node, instance)| {
                instance.retired_epoch >= Some(epoch)
                    && instance.first_uncompared_epoch.is_none_or(|it| it > epoch)
                    && holders.contains(node)
            })?;
        ((holders.len() >= CHECKPOINT_COPY_COUNT.min(live_count)
            && !loses_spread(draft, view.committed_holders(worker), &holders))
            || may_commit_alone(draft, delays, writer, worker, epoch))
        .then_some(holders)
    };
    let newest = (epochs.into_iter().rev())
        .filter(|&epoch| {
            view.checkpoint_epoch() < Some(epoch) && Some(epoch) <= draft.state.complete_epoch
        })
        .find_map(|epoch| {
            let holders = (0..view.workers.len()).map(|worker| list_holders(worker, epoch));
            Some(CommittedCheckpoint {
                epoch,
                holders: holders.collect::<Option<_>>()?,
            })
        });
    if newest.is_some() {
        draft.view.committed_checkpoint = newest;
        delays.record_commit();
    }
}

/// Returns whether two live `former_holders` are in different zones, but no two live `holders` are.
fn loses_spread(draft: &Draft, former_holders: &[NodeId], holders: &[NodeId]) -> bool {
    let has_several_zones = |nodes: &[NodeId]| {
        let live_nodes = nodes
            .iter()
            .copied()
            .filter(|&node| draft.view.is_live(node));
        draft.zones.count_zones(&Vec::from_iter(live_nodes)) > 1
    };
    has_several_zones(former_holders) && !has_several_zones(holders)
}

/// Returns whether the checkpoint of `worker` at `epoch` may be committed while only `writer` has it.
///
/// With two copies, a commit waits only for the [delay](TwinDelays) for a second holder that is down,
/// is still fetching the committed checkpoint, or is a whole checkpoint interval behind.
///
/// A candidate always waits for a holder that is fetching. A copy starts only from
/// the committed checkpoint, which a candidate with a backlog would replace faster than any transfer.
fn may_commit_alone(
    draft: &Draft,
    delays: &TwinDelays,
    writer: NodeId,
    worker: usize,
    epoch: Epoch,
) -> bool {
    let view = &draft.view;
    let is_fetching = |&node: &NodeId| {
        node != writer
            && view.is_up(node)
            && (draft.get_instance(node, worker)).is_none_or(|it| it.retired_epoch.is_none())
    };
    let has_checkpoint = view.committed_checkpoint.is_some();
    let is_delayed = delays.is_holder_awaited(draft, worker);
    let must_wait = match view.get_role() {
        DeploymentRole::Candidate => {
            let mut holders = view.workers[worker].checkpoint_holders.iter();
            is_delayed || (has_checkpoint && holders.any(is_fetching))
        }
        _ => is_delayed && has_checkpoint,
    };
    if must_wait {
        return false;
    }
    let is_only_holder = has_checkpoint
        && (view.committed_holders(worker).iter())
            .all(|&node| node == writer || !view.is_live(node));
    let stored = draft.observations.get_checkpoints(view, writer, worker);
    draft.has_permanent_copies()
        && (is_only_holder || stored.is_some_and(|stored| stored.epochs.last() > Some(&epoch)))
}

/// Returns to another generation if live nodes hold a newer checkpoint of it for every worker, as
/// they do when a lost holder returns before the recomputation has caught up.
///
/// Only a checkpoint that was committed qualifies. A later one may hold state that worker 0 has
/// never compared with the stored summaries.
fn resume_former_generation(draft: &mut Draft) {
    let view = &draft.view;
    let mut holders_by_checkpoint = BTreeMap::<_, Vec<Vec<NodeId>>>::new();
    let reports = draft.observations.list_reports(draft.state.now);
    for report in reports.filter(|report| view.is_live(report.node)) {
        let checkpoints = report.checkpoints.iter().flatten();
        for stored in checkpoints {
            let last_epoch = view.deployments.get_resumable_epoch(stored.generation);
            for &epoch in stored
                .epochs
                .iter()
                .filter(|&&epoch| Some(epoch) <= last_epoch)
            {
                let holders = holders_by_checkpoint.entry((epoch, stored.generation));
                let holders = holders.or_insert_with(|| vec![Vec::new(); view.workers.len()]);
                if let Some(nodes) = holders.get_mut(stored.worker) {
                    nodes.push(report.node);
                }
            }
        }
    }
    let newest = (holders_by_checkpoint.into_iter()).rfind(|&((epoch, _), ref holders)| {
        view.checkpoint_epoch() < Some(epoch)
            && Some(epoch) <= draft.state.complete_epoch
            && view.get_first_log_epoch() <= epoch + 1
            && !holders.iter().any(Vec::is_empty)
    });
    let Some(((epoch, generation), holders)) = newest else {
        return;
    };
    tracing::info!(epoch, "a lost checkpoint is available again; restoring it");
    draft.view.generation = generation;
    draft.view.committed_checkpoint = Some(CommittedCheckpoint { epoch, holders });
}

/// Returns the first epoch whose batches senders must keep for a copy that is behind the checkpoint.
///
/// A worker that restores cannot regenerate those batches. The copy then starts again
/// from the committed checkpoint, if a live node has it.
fn find_replay_epoch(draft: &Draft) -> Option<Epoch> {
    let view = &draft.view;
    let checkpoint_epoch = view.checkpoint_epoch()?;
    let is_running =
        |worker| (draft.iterate_permanent_instances(worker)).any(|(_, it)| it.is_caught_up);
    // A new metadata leader has no reports yet.
    let is_unreported = |worker: usize| {
        let primary = view.workers[worker].primary;
        view.is_live(primary) && draft.observations.get_last_report(primary).is_none()
    };
    let can_restore = |worker| {
        view.committed_holders(worker)
            .iter()
            .any(|&node| view.is_live(node))
    };
    let can_replay =
        (0..view.workers.len()).all(|worker| is_running(worker) || is_unreported(worker));
    if !can_replay && (0..view.workers.len()).all(can_restore) {
        return None;
    }
    let mut needed_epoch = checkpoint_epoch + 1;
    for (worker, placement) in view.workers.iter().enumerate() {
        for node in placement.instances().filter(|&node| view.is_live(node)) {
            let retired_epoch = draft
                .get_instance(node, worker)
                .and_then(|it| it.retired_epoch);
            needed_epoch = needed_epoch.min(count_epochs(retired_epoch));
        }
    }
    // Between checkpoints a copy's progress is not worth a view, until it has passed this one.
    let previous_view = draft.state.view;
    let retained_epoch = count_epochs(previous_view.get_released_epoch());
    let epoch = match previous_view.checkpoint_epoch() == Some(checkpoint_epoch) {
        true => retained_epoch,
        false => retained_epoch.max(needed_epoch),
    };
    (needed_epoch.max(epoch) <= checkpoint_epoch).then_some(epoch)
}

/// Lists the instances' nodes and one backup or successor as holders. A former holder stays listed until they
/// have fetched enough copies of the committed checkpoint, in enough zones.
fn place_holders(draft: &mut Draft, worker: usize) {
    let placement = &draft.view.workers[worker];
    let committed_holders = draft.view.committed_holders(worker);
    let mut holders: Vec<_> = placement.instances().collect();
    if draft.has_permanent_copies() {
        holders.extend(choose_successor(draft, worker));
        // Only one node has the job's binary.
        if holders.len() < CHECKPOINT_COPY_COUNT {
            holders.extend(choose_backup(draft, worker));
        }
    } else {
        holders
            .extend(choose_backup(draft, worker).filter(|&backup| placement.copy != Some(backup)));
    }
    let has_checkpoint =
        |&node: &NodeId| draft.view.is_live(node) && committed_holders.contains(&node);
    let current_holders = Vec::from_iter(holders.iter().copied().filter(has_checkpoint));
    if current_holders.len() < CHECKPOINT_COPY_COUNT
        || loses_spread(draft, &holders, &current_holders)
    {
        let former_holders = committed_holders
            .iter()
            .filter(|&&node| !holders.contains(&node) && !draft.is_gone(node));
        holders.extend(former_holders.collect::<Vec<_>>());
    }
    if let Some(checkpoint) = &mut draft.view.committed_checkpoint {
        checkpoint.holders[worker].retain(|node| holders.contains(node));
    }
    if holders == placement.checkpoint_holders {
        return;
    }

    for &node in &holders {
        draft.get_load_mut(node).checkpoint_count += 1;
    }
    for node in std::mem::replace(&mut draft.view.workers[worker].checkpoint_holders, holders) {
        draft.get_load_mut(node).checkpoint_count -= 1;
    }
}

/// Returns the node that stores the second copy, preferably one that would take the worker over.
fn choose_backup(draft: &Draft, worker: usize) -> Option<NodeId> {
    let placement = &draft.view.workers[worker];
    let replicas = draft.view.get_input_replicas(worker);
    let get_defects = |node| {
        (
            draft.zones.has_conflict(node, Some(placement.primary)),
            draft.is_compute_only(node),
        )
    };
    let current_backup = (placement.checkpoint_holders.iter().copied())
        .filter(|&node| node != placement.primary && draft.view.is_up(node))
        .min_by_key(|&node| {
            let is_stored = draft.view.committed_holders(worker).contains(&node);
            (
                placement.copy == Some(node),
                get_defects(node),
                !is_stored,
                !replicas.contains(&node),
            )
        });
    if current_backup
        .is_some_and(|node| placement.copy != Some(node) && get_defects(node) == (false, false))
    {
        return current_backup;
    }
    // If the primary's node is being drained, the copy will need a backup of its own.
    let instances: Vec<_> = placement.instances().collect();
    if placement.copy.is_some() && draft.view.is_up(placement.primary) {
        return current_backup;
    }
    let neighbor_nodes = draft.list_neighbor_nodes(worker);
    draft.choose_live_node(&instances, |node| {
        (
            get_defects(node),
            !placement.checkpoint_holders.contains(&node),
            (draft.layout.has_dedicated_roles).then(|| get_backup_cost(draft, node)),
            draft.is_spare(node),
            draft.get_load(node).checkpoint_count,
            !replicas.contains(&node),
            !neighbor_nodes.contains(&node),
        )
    })
}

/// Orders the storage nodes that could hold another checkpoint. Its upkeep would delay the seals of
/// a node with a log, so a node without one comes first even if it then backs up two compute nodes.
fn get_backup_cost(draft: &Draft, node: NodeId) -> impl Ord + use<> {
    let load = draft.get_load(node);
    let is_suitable = load.replica_count == 0
        && load.checkpoint_count < 2 * draft.layout.nominal_worker_count
        && !draft.view.metadata_replicas.contains(&node);
    (!is_suitable, draft.get_storage_cost(node))
}
