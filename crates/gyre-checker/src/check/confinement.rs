//! The rules for nodes that had no fault.

use std::collections::HashMap;
use std::ops::Range;

use super::{Report, Rule};
use crate::history::{History, Member, Operation, SECOND, Time};

/// The time that a node has to come back and rejoin, from the next fault on another node.
const REJOIN_ALLOWANCE: Time = 10 * SECOND;

/// An increase of a counter of restored bytes.
pub(super) struct Restore {
    pub time: Time,
    pub node: usize,
    pub worker: u32,
    pub byte_count: u64,
    /// Whether the node had no fault, and has hosted the worker since before the latest fault or
    /// since the worker's previous restore there.
    pub is_unconfined: bool,
}

/// The samples of each node's entry in the status, and the times during which it had a fault.
struct NodeHistories<'a> {
    members: HashMap<usize, Vec<(Time, &'a Member)>>,
    fault_times: HashMap<usize, Vec<Range<Time>>>,
}

impl<'a> NodeHistories<'a> {
    fn new(history: &'a History) -> Self {
        let mut members: HashMap<_, Vec<_>> = HashMap::new();
        for (record, status) in history.list_statuses() {
            for member in &status.nodes {
                if let Some(node) = member.node {
                    members
                        .entry(node)
                        .or_default()
                        .push((record.completed_at, member));
                }
            }
        }
        let mut fault_times: HashMap<_, Vec<_>> = HashMap::new();
        for (fault, window) in history.list_fault_windows() {
            for &node in &fault.nodes {
                fault_times
                    .entry(node)
                    .or_default()
                    .push(window.start..window.end.saturating_add(REJOIN_ALLOWANCE));
            }
        }
        Self {
            members,
            fault_times,
        }
    }

    fn is_healthy(&self, node: usize, times: Range<Time>) -> bool {
        let mut faults = self.fault_times.get(&node).into_iter().flatten();
        !faults.any(|fault| fault.start <= times.end && times.start <= fault.end)
    }

    /// Returns whether `node` hosted `worker` in the last sample before `start` and all until `end`.
    fn is_hosted(&self, node: usize, worker: u32, Range { start, end }: Range<Time>) -> bool {
        let samples = self.members.get(&node).map_or(&[][..], Vec::as_slice);
        let first_index = samples
            .partition_point(|&(time, _)| time <= start)
            .saturating_sub(1);
        let end_index = samples
            .partition_point(|&(time, _)| time <= end)
            .max(samples.len().min(1));
        first_index < end_index
            && samples[first_index..end_index]
                .iter()
                .all(|(_, member)| member.workers.contains(&worker))
    }
}

/// Returns all increases of the counters.
pub(super) fn list_restores(history: &History) -> Vec<Restore> {
    let nodes = NodeHistories::new(history);
    let mut previous_samples = HashMap::new();
    let mut restore_times = HashMap::new();
    let mut restores = Vec::new();
    for record in &history.records {
        let Operation::RestoredBytes(counters) = &record.operation else {
            continue;
        };
        let (node, time) = (record.node, record.completed_at);
        let previous = previous_samples.insert(node, (record.invoked_at, counters));
        let Some((previous_time, previous_counters)) = previous else {
            continue;
        };
        for (&worker, &total) in counters {
            let previous_total = previous_counters.get(&worker).copied().unwrap_or(0);
            // A counter that decreased belongs to a new process.
            let byte_count = total.checked_sub(previous_total).unwrap_or(total);
            if byte_count == 0 {
                continue;
            }
            let fault_times = history.list_fault_windows().map(|(_, window)| window.start);
            let fault_time = fault_times
                .take_while(|&start| start <= previous_time)
                .last()
                .unwrap_or(0);
            let restore_time = restore_times.insert((node, worker), time).unwrap_or(0);
            let is_unconfined = nodes.is_healthy(node, previous_time..time)
                && nodes.is_hosted(node, worker, fault_time.max(restore_time)..time);
            restores.push(Restore {
                time,
                node,
                worker,
                byte_count,
                is_unconfined,
            });
        }
    }
    restores
}

pub(super) fn check_confinement(history: &History, report: &mut Report) {
    let nodes = NodeHistories::new(history);
    for (&node, samples) in &nodes.members {
        for (&(earlier_time, earlier), &(time, later)) in samples.iter().zip(samples.iter().skip(1))
        {
            if nodes.is_healthy(node, earlier_time..time) {
                let is_restarted = earlier
                    .pid
                    .zip(later.pid)
                    .is_some_and(|(earlier, later)| earlier != later);
                let is_marked_down = later.state == "down" && earlier.state != "down";
                report.require(
                    Rule::HealthyNodeKeepsRunning,
                    !is_restarted && !is_marked_down,
                    || format!("at {time}, {earlier:?} became {later:?}"),
                );
            }
        }
    }
    for Restore {
        time,
        node,
        worker,
        byte_count,
        is_unconfined,
    } in list_restores(history)
    {
        report.require(Rule::HealthyWorkerRestoresNothing, !is_unconfined, || {
            format!("at {time}, worker {worker} restored {byte_count} bytes on node {node}, where it was running")
        });
    }
}
