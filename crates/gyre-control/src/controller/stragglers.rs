//! Marks the nodes that keep delaying the others as slow, and ends their quarantine.
//!
//! A straggler is inferred from timings, which can mislead, so few are marked at a time. A node that
//! reports a full disk or a stuck worker is impaired, and is marked regardless of that limit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gyre_service::control::{BlockReason, CHECKPOINT_COPY_COUNT, NodeState};
use gyre_service::{Epoch, Instant, NodeId};

use super::draft::Draft;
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

/// A worker that straggles again within this time of a move is itself the cause, unless its new
/// node is known to be slow.
const MOVE_MEMORY: Duration = Duration::from_secs(300);

/// A node is slow if it alone holds a checkpoint back for this long, plus its transfer time.
/// Completion continues meanwhile, but the senders' logs and the next recovery keep growing.
const MAX_CHECKPOINT_DELAY: Duration = Duration::from_secs(20);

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
    started_at: Instant,
    duration: Duration,
}

pub(super) struct StragglerPlanner {
    planned_at: Instant,
    stragglers: BTreeMap<NodeId, Straggler>,
    quarantines: BTreeMap<NodeId, Quarantine>,
    /// For each worker that was moved for being slow: when it last straggled, and its former node.
    moves: BTreeMap<usize, (Instant, NodeId)>,
    /// The committed checkpoint and the only node that keeps it from advancing, and since when.
    lagging_holder: Option<(Option<Epoch>, NodeId, Instant)>,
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
            lagging_holder: None,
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
            self.lagging_holder = None;
            return;
        }
        // Replay looks like a heavy key, and a move distorts the load of both of its nodes.
        if draft.steady_time < SETTLING_TIME {
            self.lagging_holder = None;
            return;
        }
        self.quarantine_lagging_holder(draft);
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
            let replaced_workers = &mut self.replaced_workers.1;
            let reason = if !draft.view.is_up(report.node) {
                continue;
            } else if report.is_disk_full {
                "its disk is full"
            } else if (report.stuck_workers.iter()).any(|worker| !replaced_workers.contains(worker))
            {
                replaced_workers.extend(&report.stuck_workers);
                "a worker is stuck"
            } else {
                continue;
            };
            self.start_quarantine(draft, report.node, reason);
        }
        // A node that was only slow, or has recovered, is a better host than an impaired one.
        let (up_reports, slow_reports): (Vec<_>, Vec<_>) =
            (healthy_reports.into_iter()).partition(|report| draft.view.is_up(report.node));
        let missing_count = CHECKPOINT_COPY_COUNT.saturating_sub(up_reports.len());
        for report in slow_reports.into_iter().take(missing_count) {
            draft.set_state(report.node, NodeState::Up, "other nodes are impaired");
        }
    }

    fn quarantine_lagging_holder(&mut self, draft: &mut Draft) {
        let (now, epoch) = (draft.state.now, draft.view.checkpoint_epoch());
        let previous = self.lagging_holder.take();
        let Some((node, worker)) = find_lagging_holder(draft) else {
            return;
        };
        let previous = previous.filter(|&(previous_epoch, previous_node, _)| {
            (previous_epoch, previous_node) == (epoch, node)
        });
        let (_, _, since) = *self
            .lagging_holder
            .insert(previous.unwrap_or((epoch, node, now)));
        if now - since >= MAX_CHECKPOINT_DELAY + draft.get_max_transfer_time(worker) {
            self.quarantine_node(draft, node, "it does not keep up with the checkpoints");
        }
    }

    /// Marks `node` as slow unless a limit forbids it, and returns whether it did.
    fn quarantine_node(&mut self, draft: &mut Draft, node: NodeId, reason: &str) -> bool {
        let nodes = &draft.view.nodes;
        let slow_count = nodes
            .iter()
            .filter(|&(&node, info)| info.state == NodeState::Slow && !draft.is_impaired(node))
            .count();
        if !draft.settings.move_stragglers
            || !draft.view.is_up(node)
            || slow_count >= (nodes.len() / NODES_PER_SLOW_NODE).max(1)
            || draft.choose_up_host(&[node], |_| ()).is_none()
        {
            return false;
        }
        self.start_quarantine(draft, node, reason);
        true
    }

    fn start_quarantine(&mut self, draft: &mut Draft, node: NodeId, reason: &str) {
        let started_at = draft.state.now;
        let previous = self.quarantines.get(&node);
        let duration = previous.map_or(INITIAL_QUARANTINE, |previous| {
            MAX_QUARANTINE.min(previous.duration * 2)
        });
        self.quarantines.insert(
            node,
            Quarantine {
                started_at,
                duration,
            },
        );
        draft.set_state(node, NodeState::Slow, reason);
    }

    fn end_quarantines(&mut self, draft: &mut Draft) {
        let now = draft.state.now;
        self.quarantines
            .retain(|node, _| draft.view.nodes.contains_key(node));
        let slow_nodes = draft
            .state
            .view
            .nodes
            .keys()
            .filter(|&&node| draft.get_state(node) == NodeState::Slow);
        for node in slow_nodes.copied().collect::<Vec<_>>() {
            let initial = Quarantine {
                started_at: now,
                duration: INITIAL_QUARANTINE,
            };
            let quarantine = self.quarantines.entry(node).or_insert(initial);
            if now - quarantine.started_at >= quarantine.duration && !draft.is_impaired(node) {
                draft.set_state(node, NodeState::Up, "its quarantine is over");
            }
        }
    }
}

/// Returns the only node that stores no newer checkpoint than the committed one for some worker.
fn find_lagging_holder(draft: &Draft) -> Option<(NodeId, usize)> {
    let is_lagging = |node, worker| {
        let stored = draft
            .observations
            .get_checkpoints(&draft.view, node, worker);
        stored.and_then(|stored| stored.epochs.last().copied()) <= draft.view.checkpoint_epoch()
    };
    // A backup cannot be ahead of its primary, so it is blamed only if the primary is not.
    let mut lagging = draft
        .view
        .workers
        .iter()
        .enumerate()
        .filter_map(|(worker, placement)| {
            let backups = placement
                .checkpoint_holders
                .iter()
                .copied()
                .filter(|&node| draft.view.is_up(node));
            let mut holders = placement.instances().chain(backups);
            holders
                .find(|&node| is_lagging(node, worker))
                .map(|node| (node, worker))
        });
    let (node, worker) = lagging.next()?;
    let has_other_host = draft
        .view
        .workers
        .iter()
        .any(|placement| placement.primary != node);
    (has_other_host && lagging.all(|(other, _)| other == node)).then_some((node, worker))
}
