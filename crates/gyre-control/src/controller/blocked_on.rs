//! Finds the workers that delay the completion of the oldest epoch, and the reasons.

use std::cmp::Reverse;
use std::time::Duration;

use gyre_protocol::control::{
    BlockReason, BlockedOn, ClusterView, MemoryUsage, WaitCause, WorkerPlacement, WorkerWait,
    count_epochs,
};
use gyre_protocol::{Epoch, Instant, NodeId};

use super::health::crash_loops::find_crashed_hosts;
use super::observations::Observations;

const STUCK_EXPLANATION: &str =
    "the worker's thread is stuck; check the node's disk, and the job for a blocking call";

const MISSING_BINARY_EXPLANATION: &str = "no live node runs the active job's binary; restart one \
    with it, or replace it with `deploy --upgrade`";

pub(super) fn describe_block(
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
/// Accepted input may take a node to `max_planned_bytes`, where no worker waits yet.
fn explain_memory_wait(memory: Option<MemoryUsage>, unspilled_bytes: u64) -> Option<String> {
    let usage = memory.filter(|usage| {
        usage.is_exhausted() || usage.resident_bytes >= usage.max_planned_bytes()
    })?;
    let is_waiting = usage.awaited_bytes > 0 || usage.is_filled_by_batches(unspilled_bytes);
    if usage.can_overflow() && !is_waiting {
        return (usage.overflow_bytes > 0).then(|| {
            format!(
                "the node needs {} MiB and may use {} MiB, so {} MiB of its workers' memory are on \
                 its disk, which slows them; restart the node with more memory, or add nodes",
                usage.resident_bytes >> 20,
                usage.limit_bytes >> 20,
                usage.overflow_bytes >> 20
            )
        });
    }
    let demand = match usage.awaited_bytes >> 20 {
        0 => String::new(),
        mebibytes => format!(" and needs {mebibytes} MiB more"),
    };
    let disk_remedy = match usage.is_filled_by_batches(unspilled_bytes) {
        true => format!(
            "free space on its disk for {} MiB of retained batches, ",
            unspilled_bytes >> 20
        ),
        false => "free space on its disk, ".to_owned(),
    };
    Some(format!(
        "the node uses {} MiB of its memory limit of {} MiB{demand}, and the worker waits instead \
         of exceeding it; {disk_remedy}restart the node with more memory, or add nodes",
        usage.resident_bytes >> 20,
        usage.limit_bytes >> 20
    ))
}

/// Describes the fault of the disk of `node`, if it reports one.
pub(super) fn explain_disk_fault(
    now: Instant,
    observations: &Observations,
    node: NodeId,
) -> Option<String> {
    let fault = observations.get_report(now, node)?.disk_fault?;
    Some(format!("node {node} {}", fault.get_description()))
}

/// Explains why a worker is still placed on a node that is down.
fn explain_missing_replacement(
    now: Instant,
    view: &ClusterView,
    observations: &Observations,
) -> Option<String> {
    let usage = (observations.list_reports(now))
        .filter_map(|report| report.memory.filter(|_| view.is_live(report.node)))
        .max_by_key(|usage| usage.max_limit_bytes.saturating_sub(usage.resident_bytes))?;
    Some(format!(
        "no other node has the memory for this worker: the best uses {} MiB of its memory limit of \
         {} MiB; start the failed node, or add one",
        usage.resident_bytes >> 20,
        usage.max_limit_bytes >> 20
    ))
}

/// Returns the workers at which the chains of waiting workers end.
pub(super) fn list_blocking_workers(
    now: Instant,
    view: &ClusterView,
    complete_epoch: Option<Epoch>,
    observations: &Observations,
) -> Vec<BlockedOn> {
    let links = observations.list_broken_links(now, view);
    let is_suspect = |node| {
        // The initial load saturates healthy nodes, which then answer probes late.
        (complete_epoch.is_some() || observations.get_report(now, node).is_none())
            && (links.iter()).any(|&(source, target)| target == node && view.is_live(source))
    };
    // A worker delays the others only as much as its most advanced instance does.
    let choose_instance = |(worker, placement): (usize, &WorkerPlacement)| {
        let instances = (placement.instances())
            .map(|node| (node, observations.get_instance(now, view, node, worker)));
        let best = instances.min_by_key(|&(node, instance)| {
            (
                !view.is_live(node),
                !instance.is_some_and(|it| it.is_caught_up),
                is_suspect(node) || observations.is_stuck(now, node, worker),
                observations
                    .get_report(now, node)
                    .is_some_and(|it| it.disk_fault.is_some()),
                Reverse(instance.and_then(|it| it.retired_epoch)),
            )
        });
        best.expect("a worker has a primary")
    };
    let (nodes, instances): (Vec<_>, Vec<_>) =
        view.workers.iter().enumerate().map(choose_instance).unzip();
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
    let partitions = observations.list_partitions(now, view);

    let mut entries = Vec::new();
    for (worker, instance) in instances.into_iter().enumerate() {
        let node = nodes[worker];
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
        let unspilled_bytes = instance.map_or(0, |it| it.unspilled_batch_bytes);
        let is_stuck = observations.is_stuck(now, node, worker);
        let disk_fault = explain_disk_fault(now, observations, node);
        let is_disk_full = observations
            .get_report(now, node)
            .is_some_and(|it| it.is_disk_full);
        let own_wait = instance.and_then(|instance| instance.wait.as_ref());
        let is_awaited = waits_for[worker].is_some();
        // If all workers stop taking input at the same epoch, none of them waits for another.
        let has_explanation = own_wait.is_some_and(|wait| wait.explanation.is_some());
        let is_computing = own_wait.is_some_and(|wait| wait.cause == WaitCause::Computation);
        let is_suspect = is_suspect(node) && !is_computing;
        let lacks_binary =
            !view.can_run_workers(node) && observations.get_report(now, node).is_some();
        let own_partitions = &partitions[view.get_partition_assignment().get_partitions(worker)];
        let reason = match (instance, own_wait.map(|wait| &wait.cause)) {
            _ if own_partitions
                .iter()
                .flatten()
                .any(|report| report.has_lost_records) =>
            {
                BlockReason::InputLost
            }
            _ if !view.is_live(node) || (is_suspect && (is_awaited || instance.is_none())) => {
                BlockReason::NodeDown
            }
            _ if lacks_binary => BlockReason::JobVersionUnavailable,
            (_, Some(WaitCause::Failure { .. })) => continue,
            _ if disk_fault.is_some() => BlockReason::SlowMachine,
            _ if is_stuck => BlockReason::BatchesMissing,
            // A new leader has no reports yet.
            (None, _) if !is_awaited && observations.get_report(now, node).is_none() => continue,
            (None, _) => BlockReason::Restoring,
            (Some(instance), _) if instance.is_restoring => BlockReason::Restoring,
            // A replay cannot continue while a partition has no leader.
            (Some(instance), Some(WaitCause::Input))
                if !instance.is_caught_up && own_partitions.iter().any(Option::is_none) =>
            {
                BlockReason::WaitingForInput
            }
            (Some(instance), _) if !instance.is_caught_up => BlockReason::Replaying,
            (_, Some(WaitCause::Computation)) => BlockReason::Computing,
            (_, Some(WaitCause::Loop)) => BlockReason::Iterating,
            (_, Some(WaitCause::Input)) if is_awaited || has_explanation => {
                BlockReason::WaitingForInput
            }
            // A worker that waits inside an allocation sends no reports.
            _ if memory.is_some_and(MemoryUsage::is_exhausted) => BlockReason::Computing,
            _ if memory.is_some_and(|it| it.is_filled_by_batches(unspilled_bytes)) => {
                BlockReason::Computing
            }
            (_, None) if is_awaited => BlockReason::BatchesMissing,
            _ => continue,
        };
        let wait = waits_for[worker].or(own_wait);
        let duration = wait.map(|wait| wait.duration).unwrap_or_default();
        entries.push(BlockedOn {
            worker: Some(worker),
            operator: wait.and_then(|wait| wait.operator.clone()),
            iteration: wait.and_then(|wait| wait.iteration),
            explanation: match view.is_live(node) {
                true if lacks_binary => Some(MISSING_BINARY_EXPLANATION.to_owned()),
                false
                    if (view.iterate_job_nodes(view.get_current_job_version()))
                        .all(|it| !view.is_live(it)) =>
                {
                    Some(MISSING_BINARY_EXPLANATION.to_owned())
                }
                true if disk_fault.is_some() => disk_fault,
                true if is_stuck => Some(STUCK_EXPLANATION.to_owned()),
                true if is_disk_full && reason == BlockReason::Restoring => Some(format!(
                    "the disk of node {node} has no space for the checkpoint"
                )),
                true if reason == BlockReason::Restoring
                    && let Some(explanation) = (view.committed_holders(worker).iter())
                        .find_map(|&holder| explain_disk_fault(now, observations, holder)) =>
                {
                    Some(format!(
                        "a holder of its checkpoint has failed: {explanation}"
                    ))
                }
                true => explain_memory_wait(memory, unspilled_bytes),
                false => explain_missing_replacement(now, view, observations),
            }
            .or_else(|| own_wait?.explanation.clone())
            .or_else(|| wait?.explanation.clone()),
            ..describe_block(node, reason, complete_epoch, duration)
        });
    }
    entries
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_worker_does_not_wait_for_memory_where_only_input_is_refused() {
        let is_explained = [81, 84, 86, 94].map(|percent| {
            let usage = MemoryUsage {
                resident_bytes: percent << 20,
                growth_bytes: 0,
                transient_bytes: 0,
                overflow_bytes: 0,
                spare_overflow_bytes: 0,
                awaited_bytes: 0,
                limit_bytes: 100 << 20,
                max_limit_bytes: 100 << 20,
            };
            explain_memory_wait(Some(usage), 0).is_some()
        });
        assert_eq!(is_explained, [false, false, true, true]);
    }
}
