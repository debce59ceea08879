//! Marks the nodes that keep delaying the others as slow, and ends their quarantine.
//!
//! A straggler is inferred from timings, which can mislead, so few are marked at a time. A node that
//! reports a failed or full disk or a stuck worker is impaired, and is marked regardless of that limit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gyre_service::control::{BlockReason, CHECKPOINT_COPY_COUNT, NodeState};
use gyre_service::{Epoch, Instant, NodeId};

use super::blocked_on::list_failed_instances;
use super::draft::Draft;
use super::holder_delays::HolderDelayTracker;
use super::memory_rebalancer::list_exhausted_nodes;
use super::scores::{NodeScore, score_nodes};

/// The time spent as a straggler, less the time not, after which a machine is marked slow.
const MIN_EVIDENCE: Duration = Duration::from_secs(3);

/// Loads are ignored for this time after a recovery or a move. They are averages that are reported
/// late, and the new instance still has the epochs in flight to catch up on.
const SETTLING_TIME: Duration = Duration::from_secs(3);

/// A slow machine may get work again after this time, which doubles with each relapse.
const INITIAL_QUARANTINE: Duration = Duration::from_secs(120);
const MAX_QUARANTINE: Duration = Duration::from_secs(3600);

/// The same for an impaired machine, from the end of its fault.
const INITIAL_IMPAIRMENT_QUARANTINE: Duration = Duration::from_secs(10);

/// A disk fault is acted on after this many failure timeouts, in which other nodes report it too if
/// they share it.
const DISK_FAULT_DELAY_IN_TIMEOUTS: u32 = 2;

/// The same before the first checkpoint. The load saturates healthy disks, and a move repeats it.
const LOAD_DISK_FAULT_DELAY_IN_TIMEOUTS: u32 = 50;

/// A worker that straggles again within this time of a move is itself the cause, unless its new
/// node is known to be slow.
const MOVE_MEMORY: Duration = Duration::from_secs(300);

/// At most one node in this many is marked slow at a time, and at least one may be.
const NODES_PER_SLOW_NODE: usize = 10;

/// A node with a bad score.
#[derive(Clone, Copy, Debug)]
pub(super) struct Straggler {
    pub score: NodeScore,
    pub evidence: Duration,
    pub since: Instant,
}

struct Quarantine {
    /// For an impaired node, the last time at which it was.
    started_at: Instant,
    is_for_impairment: bool,
    relapse_count: u32,
}

impl Quarantine {
    fn get_duration(&self) -> Duration {
        let initial_duration = match self.is_for_impairment {
            true => INITIAL_IMPAIRMENT_QUARANTINE,
            false => INITIAL_QUARANTINE,
        };
        MAX_QUARANTINE.min(initial_duration * 2_u32.saturating_pow(self.relapse_count))
    }
}

pub(super) struct StragglerPlanner {
    planned_at: Instant,
    stragglers: BTreeMap<NodeId, Straggler>,
    quarantines: BTreeMap<NodeId, Quarantine>,
    /// For each worker that was moved for being slow: when it last straggled, and its former node.
    moves: BTreeMap<usize, (Instant, NodeId)>,
    holder_delays: HolderDelayTracker,
    /// Since when each node has reported a disk fault that most nodes do not share.
    disk_fault_times: BTreeMap<NodeId, Instant>,
    /// The complete epoch, and the workers that have been replaced for being stuck since then.
    replaced_workers: (Option<Epoch>, BTreeSet<usize>),
}

impl StragglerPlanner {
    pub fn new(now: Instant) -> Self {
        Self {
            planned_at: now,
            stragglers: BTreeMap::new(),
            quarantines: BTreeMap::new(),
            moves: BTreeMap::new(),
            holder_delays: HolderDelayTracker::default(),
            disk_fault_times: BTreeMap::new(),
            replaced_workers: Default::default(),
        }
    }

    /// Returns the stragglers that have lasted long enough to be named in the status.
    pub fn list_stragglers(&self) -> impl Iterator<Item = (NodeId, Straggler)> {
        (self.stragglers.iter())
            .filter(|(_, straggler)| straggler.evidence >= MIN_EVIDENCE / 4)
            .map(|(&node, &straggler)| (node, straggler))
    }

    pub fn plan_quarantines(&mut self, draft: &mut Draft) {
        let now = draft.state.now;
        let elapsed = (now - self.planned_at).min(draft.settings.failure_timeout);
        self.planned_at = now;
        self.moves
            .retain(|_, (moved_at, _)| now - *moved_at < MOVE_MEMORY);
        self.quarantine_impaired_nodes(draft);
        self.end_quarantines(draft);
        self.stragglers.retain(|&node, straggler| {
            draft.view.workers[straggler.score.worker].is_hosted_on(node)
        });
        // The others also wait for a node that is out of memory, which says nothing about its speed.
        if !list_exhausted_nodes(draft).is_empty() {
            self.stragglers.clear();
            self.holder_delays = HolderDelayTracker::default();
            return;
        }
        self.quarantine_overdue_holder(draft);
        // Replay looks like a heavy key, and a move distorts the load of both of its nodes.
        if draft.steady_time < SETTLING_TIME {
            return;
        }
        // Saving the load distorts the timings, and a moved worker would have to repeat the load.
        if draft.view.committed_checkpoint.is_none() {
            return;
        }

        let scores = score_nodes(draft);
        self.stragglers.retain(|node, straggler| {
            if !scores.contains_key(node) {
                straggler.evidence = straggler.evidence.saturating_sub(elapsed);
            }
            !straggler.evidence.is_zero()
        });
        for (node, mut score) in scores {
            if let Some((confirmed_at, host)) = self.moves.get_mut(&score.worker)
                && *host != node
                && !draft.is_measured_slow(node)
                && !draft.has_healthy_twin(node, score.worker)
            {
                (*confirmed_at, score.reason) = (now, BlockReason::HeavyKey);
            }
            let straggler = self.stragglers.entry(node).or_insert(Straggler {
                score,
                evidence: Duration::ZERO,
                since: now,
            });
            straggler.score = score;
            straggler.evidence = MIN_EVIDENCE.min(straggler.evidence + elapsed);
            if straggler.evidence == MIN_EVIDENCE
                && score.reason == BlockReason::SlowMachine
                && self.quarantine_node(draft, node, score.sign)
            {
                self.moves.insert(score.worker, (now, node));
            }
        }
    }

    fn quarantine_impaired_nodes(&mut self, draft: &mut Draft) {
        if self.replaced_workers.0 != draft.state.complete_epoch {
            self.replaced_workers = (draft.state.complete_epoch, BTreeSet::new());
        }
        self.update_disk_fault_times(draft);
        let (impaired_reports, healthy_reports): (Vec<_>, Vec<_>) =
            (draft.observations.list_reports(draft.state.now))
                .filter(|report| {
                    matches!(
                        draft.get_state(report.node),
                        NodeState::Up | NodeState::Slow
                    )
                })
                .partition(|report| draft.is_impaired(report.node));
        if impaired_reports.is_empty() || healthy_reports.is_empty() {
            return;
        }
        for report in impaired_reports {
            // A worker that is stuck on a second node too is blocked by the job's own code.
            let has_lasting_fault = self.has_lasting_disk_fault(draft, report.node);
            let replaced_workers = &mut self.replaced_workers.1;
            let reason = if !draft.view.is_up(report.node) {
                continue;
            } else if report.is_disk_full {
                "its disk is full".to_owned()
            } else if let Some(fault) = report.disk_fault.filter(|_| has_lasting_fault) {
                format!("it {}", fault.get_description())
            } else if (report.stuck_workers.iter()).any(|worker| !replaced_workers.contains(worker))
            {
                replaced_workers.extend(&report.stuck_workers);
                "a worker is stuck".to_owned()
            } else {
                continue;
            };
            self.start_quarantine(draft, report.node, &reason);
        }
        // A node that was only slow, or has recovered, is a better host than an impaired one.
        let (up_reports, slow_reports): (Vec<_>, Vec<_>) =
            (healthy_reports.into_iter()).partition(|report| draft.view.is_up(report.node));
        let missing_count = CHECKPOINT_COPY_COUNT.saturating_sub(up_reports.len());
        for report in slow_reports.into_iter().take(missing_count) {
            draft.set_state(report.node, NodeState::Up, "other nodes are impaired");
        }
    }

    fn update_disk_fault_times(&mut self, draft: &Draft) {
        let now = draft.state.now;
        let reports = draft.observations.list_reports(now);
        let (faulty_reports, other_reports): (Vec<_>, Vec<_>) = reports
            .filter(|report| draft.view.is_live(report.node))
            .partition(|report| report.disk_fault.is_some());
        let is_shared = faulty_reports.len() > other_reports.len();
        let get_start_time = |node| self.disk_fault_times.get(&node).copied().unwrap_or(now);
        self.disk_fault_times = (faulty_reports.iter().filter(|_| !is_shared))
            .map(|report| (report.node, get_start_time(report.node)))
            .collect();
    }

    fn has_lasting_disk_fault(&self, draft: &Draft, node: NodeId) -> bool {
        let timeout_count = match draft.view.committed_checkpoint {
            Some(_) => DISK_FAULT_DELAY_IN_TIMEOUTS,
            None => LOAD_DISK_FAULT_DELAY_IN_TIMEOUTS,
        };
        let delay = draft.settings.failure_timeout * timeout_count;
        (self.disk_fault_times.get(&node)).is_some_and(|&since| draft.state.now - since >= delay)
    }

    fn quarantine_overdue_holder(&mut self, draft: &mut Draft) {
        // A worker that the job has stopped would stop on any other machine too.
        if !list_failed_instances(draft.state.now, &draft.view, draft.observations).is_empty() {
            self.holder_delays = HolderDelayTracker::default();
            return;
        }
        let Some(holder) = self.holder_delays.find_overdue_holder(draft) else {
            return;
        };
        if !holder.blocks_completion {
            self.quarantine_node(
                draft,
                holder.node,
                "it does not keep up with the checkpoints",
            );
        // The limit on slow nodes would stop the job until another quarantine ends.
        } else if can_move_work(draft, holder.node) {
            self.holder_delays.record_abandoned_restore(holder.worker);
            self.start_quarantine(draft, holder.node, "its restore does not finish");
        }
    }

    /// Marks `node` as slow unless a limit forbids it, and returns whether it did.
    fn quarantine_node(&mut self, draft: &mut Draft, node: NodeId, reason: &str) -> bool {
        let nodes = &draft.view.nodes;
        let slow_count = nodes
            .iter()
            .filter(|&(&node, info)| info.state == NodeState::Slow && !draft.is_impaired(node))
            .count();
        if !can_move_work(draft, node) || slow_count >= (nodes.len() / NODES_PER_SLOW_NODE).max(1) {
            return false;
        }
        self.start_quarantine(draft, node, reason);
        true
    }

    fn start_quarantine(&mut self, draft: &mut Draft, node: NodeId, reason: &str) {
        let previous = self.quarantines.get(&node);
        let quarantine = Quarantine {
            started_at: draft.state.now,
            is_for_impairment: draft.is_impaired(node),
            relapse_count: previous.map_or(0, |previous| previous.relapse_count + 1),
        };
        self.quarantines.insert(node, quarantine);
        draft.set_state(node, NodeState::Slow, reason);
    }

    fn end_quarantines(&mut self, draft: &mut Draft) {
        let now = draft.state.now;
        self.quarantines
            .retain(|node, _| draft.view.nodes.contains_key(node));
        // Then each node abandons a restore at most once, although a new leader forgets the timeouts.
        let has_blocking_restore = self.holder_delays.has_blocking_restore(draft);
        let slow_nodes = draft
            .state
            .view
            .nodes
            .keys()
            .filter(|&&node| draft.get_state(node) == NodeState::Slow);
        for node in slow_nodes.copied().collect::<Vec<_>>() {
            // A new leader cannot tell why a node is slow before its first report.
            if draft.get_report(node).is_none() {
                continue;
            }
            let is_impaired = draft.is_impaired(node);
            let quarantine = self.quarantines.entry(node).or_insert(Quarantine {
                started_at: now,
                is_for_impairment: is_impaired,
                relapse_count: 0,
            });
            if is_impaired && quarantine.is_for_impairment {
                quarantine.started_at = now;
            }
            if now - quarantine.started_at >= quarantine.get_duration()
                && !is_impaired
                && (quarantine.is_for_impairment || !has_blocking_restore)
            {
                draft.set_state(node, NodeState::Up, "its quarantine is over");
            }
        }
    }
}

/// Returns whether `node` is up, and the settings and another host allow its work to move.
fn can_move_work(draft: &Draft, node: NodeId) -> bool {
    draft.settings.move_stragglers
        && draft.view.is_up(node)
        && draft.choose_up_host(&[node], |_| ()).is_some()
}
