//! Marks the nodes that keep delaying the others as slow, and ends their quarantine.
//!
//! A straggler is inferred from timings, which can mislead, so few are marked at a time. A node that
//! reports a failed or full disk or a stuck worker is impaired, and is marked regardless of that limit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gyre_protocol::control::{BlockReason, CHECKPOINT_COPY_COUNT, InstanceReport, NodeState};
use gyre_protocol::{Epoch, Instant, NodeId};

use super::holder_delays::HolderDelayTracker;
use super::repair_delay::get_move_delay;
use super::scores::{NodeScore, score_nodes};
use super::{HealthSignal, HealthTracker};
use crate::controller::blocked_on::list_failed_instances;
use crate::controller::draft::Draft;
use crate::controller::placement::memory_rebalancer::list_exhausted_nodes;

/// The least evidence with which a straggler is marked slow.
const MIN_EVIDENCE: Duration = Duration::from_secs(3);

/// Loads are ignored for this time after a recovery or a move. They are averages that are reported
/// late, and the new instance still has the epochs in flight to catch up on.
const SETTLING_TIME: Duration = Duration::from_secs(3);

/// A disk fault is acted on after this many failure timeouts, in which other nodes report it too if
/// they share it.
const DISK_FAULT_DELAY_IN_TIMEOUTS: u32 = 2;

/// The same before the first checkpoint. The load saturates healthy disks, and a move repeats it.
const LOAD_DISK_FAULT_DELAY_IN_TIMEOUTS: u32 = 50;

/// A step of a worker that takes this long, plus the time to copy its checkpoint, is repeated on another node.
const MAX_STEP_TIME: Duration = Duration::from_secs(30);

/// A worker that straggles again within this time of a move is itself the cause, unless its new
/// node is known to be slow.
const MOVE_MEMORY: Duration = Duration::from_secs(300);

/// At most one node in this many is marked slow at a time, and at least one may be.
const NODES_PER_SLOW_NODE: usize = 10;

/// A node with a bad score.
#[derive(Clone, Copy, Debug)]
pub struct Straggler {
    pub score: NodeScore,
    pub since: Instant,
}

#[derive(Default)]
pub struct StragglerPlanner {
    stragglers: BTreeMap<NodeId, Straggler>,
    /// For each worker that was moved for being slow: when it last straggled, and its former node.
    moves: BTreeMap<usize, (Instant, NodeId)>,
    holder_delays: HolderDelayTracker,
    /// The complete epoch, and the workers that have been replaced for being stuck since then.
    replaced_workers: (Option<Epoch>, BTreeSet<usize>),
}

impl StragglerPlanner {
    /// Returns the stragglers that have lasted long enough to be named in the status.
    pub fn list_stragglers(
        &self,
        health: &HealthTracker,
    ) -> impl Iterator<Item = (NodeId, Straggler)> {
        (self.stragglers.iter())
            .map(|(&node, &straggler)| (node, straggler))
            .filter(|&(node, _)| {
                health.get_evidence(node, HealthSignal::Straggling) >= MIN_EVIDENCE / 4
            })
    }

    pub fn plan_quarantines(&mut self, draft: &mut Draft, health: &mut HealthTracker) {
        let now = draft.state.now;
        (self.moves).retain(|_, (moved_at, _)| now - *moved_at < MOVE_MEMORY);
        self.quarantine_impaired_nodes(draft, health);
        self.end_quarantines(draft, health);
        self.stragglers.retain(|&node, straggler| {
            draft.view.workers[straggler.score.worker].is_hosted_on(node)
        });
        // The others also wait for a node that is out of memory, which says nothing about its speed.
        if !list_exhausted_nodes(draft).is_empty() {
            self.stragglers.clear();
            self.holder_delays = HolderDelayTracker::default();
            return;
        }
        self.quarantine_overdue_holder(draft, health);
        self.quarantine_spinning_worker(draft, health);
        // Replay looks like a heavy key, and a move distorts the load of both of its nodes. Saving the
        // initial load distorts the timings too, and a moved worker would have to repeat that load.
        if draft.steady_time >= SETTLING_TIME && draft.view.committed_checkpoint.is_some() {
            self.quarantine_stragglers(draft, health);
        }
    }

    fn quarantine_stragglers(&mut self, draft: &mut Draft, health: &mut HealthTracker) {
        let (now, signal) = (draft.state.now, HealthSignal::Straggling);
        let scores = score_nodes(draft);
        for &node in (draft.view.nodes.keys()).filter(|node| !scores.contains_key(node)) {
            health.record_absence(node, signal);
        }
        (self.stragglers).retain(|&node, _| !health.get_evidence(node, signal).is_zero());
        for (node, mut score) in scores {
            if let Some((confirmed_at, host)) = self.moves.get_mut(&score.worker)
                && *host != node
                && !draft.is_measured_slow(node)
                && !draft.has_healthy_twin(node, score.worker)
            {
                (*confirmed_at, score.reason) = (now, BlockReason::HeavyKey);
            }
            let since = self.stragglers.get(&node).map_or(now, |known| known.since);
            self.stragglers.insert(node, Straggler { score, since });
            let required_evidence = match draft.is_backlogged() {
                true => MIN_EVIDENCE,
                false => MIN_EVIDENCE + get_move_delay(draft, node),
            };
            health.record_presence(node, signal, required_evidence);
            if health.is_confirmed(node, signal)
                && score.reason == BlockReason::SlowMachine
                && may_mark_straggler(draft, node)
            {
                draft.set_state(node, NodeState::Slow, score.sign);
                self.moves.insert(score.worker, (now, node));
            }
        }
    }

    fn quarantine_impaired_nodes(&mut self, draft: &mut Draft, health: &mut HealthTracker) {
        let signal = HealthSignal::Impaired;
        if self.replaced_workers.0 != draft.state.complete_epoch {
            self.replaced_workers = (draft.state.complete_epoch, BTreeSet::new());
        }
        let mut reports = Vec::from_iter(draft.observations.list_reports(draft.state.now));
        reports.retain(|report| draft.view.is_live(report.node));
        let faulty_reports = reports.iter().filter(|report| report.disk_fault.is_some());
        let is_disk_fault_shared = faulty_reports.count() * 2 > reports.len();
        reports.retain(|report| draft.get_state(report.node) != NodeState::Draining);
        let (impaired_reports, healthy_reports): (Vec<_>, Vec<_>) =
            (reports.into_iter()).partition(|report| draft.is_impaired(report.node));
        for report in &healthy_reports {
            health.record_absence(report.node, signal);
        }
        if impaired_reports.is_empty() || healthy_reports.is_empty() {
            return;
        }
        for report in impaired_reports {
            let (node, replaced_workers) = (report.node, &mut self.replaced_workers.1);
            if !draft.view.is_up(node) {
                continue;
            }
            let disk_fault = report.disk_fault.filter(|_| !is_disk_fault_shared);
            // A worker that is stuck on a second node too is blocked by the job's own code.
            let mut stuck_workers = report.stuck_workers.iter();
            let (reason, required_evidence) = if report.is_disk_full {
                ("its disk is full".to_owned(), Duration::ZERO)
            } else if stuck_workers.any(|worker| !replaced_workers.contains(worker)) {
                replaced_workers.extend(&report.stuck_workers);
                ("a worker is stuck".to_owned(), Duration::ZERO)
            } else if let Some(fault) = disk_fault {
                (
                    format!("it {}", fault.get_description()),
                    get_disk_fault_delay(draft),
                )
            } else {
                health.record_absence(node, signal);
                continue;
            };
            health.record_presence(node, signal, required_evidence);
            if health.is_confirmed(node, signal) {
                draft.set_state(node, NodeState::Slow, &reason);
            }
        }
        // A node that was only slow, or has recovered, is a better host than an impaired one.
        let (up_reports, slow_reports): (Vec<_>, Vec<_>) =
            (healthy_reports.into_iter()).partition(|report| draft.view.is_up(report.node));
        let missing_count = CHECKPOINT_COPY_COUNT.saturating_sub(up_reports.len());
        for report in slow_reports.into_iter().take(missing_count) {
            draft.set_state(report.node, NodeState::Up, "other nodes are impaired");
        }
    }

    /// Marks the only node on which a step does not return, once per worker and complete epoch. The
    /// watchdog cannot tell such a step from a bulk change, which delays several nodes.
    fn quarantine_spinning_worker(&mut self, draft: &mut Draft, health: &mut HealthTracker) {
        let workers = 0..draft.view.workers.len();
        let instances = workers.flat_map(|worker| draft.iterate_instances(worker));
        let long_steps = Vec::from_iter(instances.filter(|(_, it)| !it.long_step_time.is_zero()));
        let Some(&(node, _)) = long_steps.first() else {
            return;
        };
        let replaced_workers = &mut self.replaced_workers.1;
        let is_overdue = |instance: &InstanceReport| {
            instance.long_step_time >= MAX_STEP_TIME + draft.get_max_transfer_time(instance.worker)
                && !replaced_workers.contains(&instance.worker)
        };
        let memory = draft.get_report(node).and_then(|report| report.memory);
        // Before the first checkpoint, a move would repeat the whole load.
        if draft.view.committed_checkpoint.is_some()
            && long_steps.iter().all(|&(host, _)| host == node)
            && long_steps.iter().any(|&(_, instance)| is_overdue(instance))
            && memory.is_none_or(|usage| usage.overflow_bytes == 0)
            && can_move_work(draft, node)
        {
            replaced_workers.extend(long_steps.iter().map(|(_, instance)| instance.worker));
            health.quarantine_node(node, HealthSignal::Straggling);
            draft.set_state(
                node,
                NodeState::Slow,
                "a step of its worker does not return",
            );
        }
    }

    fn quarantine_overdue_holder(&mut self, draft: &mut Draft, health: &mut HealthTracker) {
        // A worker that the job has stopped would stop on any other machine too.
        if !list_failed_instances(draft.state.now, &draft.view, draft.observations).is_empty() {
            self.holder_delays = HolderDelayTracker::default();
            return;
        }
        let Some(holder) = self.holder_delays.find_overdue_holder(draft) else {
            return;
        };
        // The limit on slow nodes would stop the job until another quarantine ends.
        let reason = if holder.blocks_completion && can_move_work(draft, holder.node) {
            self.holder_delays.record_abandoned_restore(holder.worker);
            "its restore does not finish"
        } else if may_mark_straggler(draft, holder.node) {
            "it does not keep up with the checkpoints"
        } else {
            return;
        };
        health.quarantine_node(holder.node, HealthSignal::Straggling);
        draft.set_state(holder.node, NodeState::Slow, reason);
    }

    fn end_quarantines(&self, draft: &mut Draft, health: &mut HealthTracker) {
        use HealthSignal::{Impaired, Straggling};
        // Then each node abandons a restore at most once, although a new leader forgets the timeouts.
        let has_blocking_restore = self.holder_delays.has_blocking_restore(draft);
        for &node in draft.state.view.nodes.keys() {
            // A new leader cannot tell why a node is slow before its first report.
            if draft.get_state(node) != NodeState::Slow || draft.get_report(node).is_none() {
                continue;
            }
            let [impairment_end, straggling_end] =
                [Impaired, Straggling].map(|signal| health.get_quarantine_end(node, signal));
            match impairment_end.max(straggling_end) {
                _ if draft.is_impaired(node) => health.quarantine_node(node, Impaired),
                // An earlier leader has marked it.
                None => health.quarantine_node(node, Straggling),
                Some(ends_at) if draft.state.now < ends_at => {}
                Some(_) if has_blocking_restore && straggling_end > impairment_end => {}
                Some(_) => draft.set_state(node, NodeState::Up, "its quarantine is over"),
            }
        }
    }
}

fn get_disk_fault_delay(draft: &Draft) -> Duration {
    let timeout_count = match draft.view.committed_checkpoint {
        Some(_) => DISK_FAULT_DELAY_IN_TIMEOUTS,
        None => LOAD_DISK_FAULT_DELAY_IN_TIMEOUTS,
    };
    draft.settings.failure_timeout * timeout_count
}

/// Returns whether the work of `node` can move, and the limit on slow nodes allows another.
fn may_mark_straggler(draft: &Draft, node: NodeId) -> bool {
    let nodes = &draft.view.nodes;
    let slow_count = (nodes.iter())
        .filter(|&(&node, info)| info.state == NodeState::Slow && !draft.is_impaired(node))
        .count();
    can_move_work(draft, node) && slow_count < (nodes.len() / NODES_PER_SLOW_NODE).max(1)
}

/// Returns whether `node` is up, and the settings and another host allow its work to move.
fn can_move_work(draft: &Draft, node: NodeId) -> bool {
    draft.settings.move_stragglers
        && draft.view.is_up(node)
        && draft.choose_up_host(&[node], |_| ()).is_some()
}
