//! Decides which nodes are down, and when they return.
//!
//! Declaring a running node down is safe, because its replacement sends the same batches. It only
//! costs a recovery, so the rules trade that cost against the time for which completion stalls.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use gyre_protocol::control::NodeState;
use gyre_protocol::{Instant, NodeId, Zone};

use super::partial_partitions::BrokenLinks;
use super::{HealthSignal, HealthTracker};
use crate::controller::draft::Draft;
use crate::peer_monitor::FIRST_CONTACT_GRACE_IN_TIMEOUTS;
use crate::tree::get_max_silence;

/// During startup, the leader waits for missing nodes until none has arrived for one failure
/// timeout per two members, within these bounds. More machines take longer to start.
const MIN_STARTUP_GRACE_IN_TIMEOUTS: u32 = 10;
const MAX_STARTUP_GRACE_IN_TIMEOUTS: u32 = 45;

/// The factor on all timeouts while epoch 0 is loading, which saturates links and processors,
/// while over a third of the nodes seem to have failed at once, during a series of failures, for
/// a link that nothing waits on, for a decision that rests on a lossy leader's probes alone, and
/// while the leader's probes of other nodes are slow too.
pub const EXTENDED_TIMEOUT_FACTOR: u32 = 8;

/// This many decisions within this many failure timeouts suggest an overload, which every further
/// recovery would make worse.
const SERIES_LENGTH: usize = 3;
const SERIES_WINDOW_IN_TIMEOUTS: u32 = 10;

/// While one of its probes fails, the leader probes this many other nodes to test its own links.
const REFERENCE_NODE_COUNT: usize = 4;

/// What the leader has to do besides committing the view.
pub struct LivenessPlan {
    pub probe_targets: Vec<NodeId>,
    /// The leader is the node to evict, which only another leader can do.
    pub is_leader_isolated: bool,
}

pub struct LivenessPlanner {
    has_started: bool,
    /// Until then, nodes that have just started may still be making their first connections.
    first_contact_deadline: Instant,
    broken_links: BrokenLinks,
    /// When and in which zones nodes were marked down within the window of a series, oldest first.
    recent_failures: VecDeque<(Instant, Option<Zone>)>,
}

impl LivenessPlanner {
    pub fn new(has_started: bool, previous_leader: Option<NodeId>) -> Self {
        Self {
            has_started,
            first_contact_deadline: Instant::ZERO,
            broken_links: BrokenLinks::new(previous_leader),
            recent_failures: VecDeque::new(),
        }
    }

    pub fn has_started(&self) -> bool {
        self.has_started
    }

    pub fn plan_node_states(
        &mut self,
        draft: &mut Draft,
        health: &mut HealthTracker,
    ) -> LivenessPlan {
        let links = draft
            .observations
            .list_broken_links(draft.state.now, &draft.view);
        self.record_transitions(draft, health);
        readmit_nodes(draft, health, &links);
        end_drains_of_restarted_nodes(draft);
        self.has_started |= is_startup_over(draft);
        let suspects = list_suspects(draft, &links);
        if !self.has_started {
            self.first_contact_deadline =
                draft.state.now + draft.settings.failure_timeout * FIRST_CONTACT_GRACE_IN_TIMEOUTS;
            return LivenessPlan {
                probe_targets: suspects,
                is_leader_isolated: false,
            };
        }
        let (zones, is_leader_lossy) = (draft.zones, self.broken_links.is_leader_lossy(draft));
        // The loss of a zone is one failure, although its nodes are marked down one after another.
        let is_series = |node| {
            let mut failed_zones = self.recent_failures.iter().map(|(_, zone)| zone.as_ref());
            let is_zone_loss = zones.can_survive_zone_loss()
                && failed_zones.all(|zone| zone == zones.get_zone(node));
            self.is_failure_series() && !is_zone_loss
        };
        // Right after startup, a reporter's probe may date from before the suspect's process ran.
        let (now, monitor, mut candidates) =
            (draft.state.now, draft.state.monitor, suspects.clone());
        let trusts_witnesses = now >= self.first_contact_deadline;
        candidates.retain(|&node| trusts_witnesses || monitor.is_link_broken(now, node));
        evict_unresponsive_nodes(draft, &candidates, &links, is_series, is_leader_lossy);
        let is_leader_isolated = trusts_witnesses && self.resolve_partial_partition(draft, &links);
        self.record_transitions(draft, health);
        let reference_nodes = list_reference_nodes(draft, &suspects);
        LivenessPlan {
            probe_targets: [suspects, reference_nodes].concat(),
            is_leader_isolated,
        }
    }

    fn is_failure_series(&self) -> bool {
        self.recent_failures.len() >= SERIES_LENGTH
    }

    fn record_transitions(&mut self, draft: &Draft, health: &mut HealthTracker) {
        let now = draft.state.now;
        let window = draft.settings.failure_timeout * SERIES_WINDOW_IN_TIMEOUTS;
        (self.recent_failures).retain(|&(time, _)| now - time < window);
        for node in health.update_members(&draft.view) {
            (self.recent_failures).push_back((now, draft.zones.get_zone(node).cloned()));
        }
    }

    /// Evicts one end of the broken `links` whose ends both reach the leader.
    ///
    /// Returns whether that end is the leader itself.
    fn resolve_partial_partition(&mut self, draft: &mut Draft, links: &[(NodeId, NodeId)]) -> bool {
        let is_loading = draft.state.complete_epoch.is_none();
        let timeout = get_effective_timeout(draft, is_loading || self.is_failure_series());
        self.broken_links.update_links(draft, links, timeout);
        // A cut between two zones is one failure, although its links are found one after another.
        let zone_timeout = get_effective_timeout(draft, is_loading);
        let evicted_nodes = (self.broken_links.find_cut_off_nodes(draft, zone_timeout))
            .unwrap_or_else(|| {
                BTreeSet::from_iter(self.broken_links.find_faulty_node(draft, timeout))
            });
        if evicted_nodes.contains(&draft.state.leader) {
            return true;
        }
        for node in evicted_nodes {
            draft.set_state(node, NodeState::Down, "other nodes cannot reach it");
        }
        false
    }
}

/// Marks a node as up once it reports and none of the broken `links` connects it with a live node.
fn readmit_nodes(draft: &mut Draft, health: &mut HealthTracker, links: &[(NodeId, NodeId)]) {
    for &node in draft.state.view.nodes.keys() {
        if draft.get_state(node) != NodeState::Down || draft.is_gone(node) {
            continue;
        }
        let is_disconnected = links.iter().any(|&(source, target)| {
            (source == node && draft.view.is_live(target))
                || (target == node && draft.view.is_live(source))
        });
        if draft.get_report(node).is_none()
            || draft.observations.get_silence(draft.state.now, node) >= health.get_stable_time(node)
            || is_disconnected
        {
            health.quarantine_node(node, HealthSignal::Unreachable);
        } else if !health.is_quarantined(node, HealthSignal::Unreachable) {
            draft.set_state(node, NodeState::Up, "it is reachable again");
        }
    }
}

fn get_effective_timeout(draft: &Draft, is_timeout_extended: bool) -> Duration {
    draft.settings.failure_timeout
        * if is_timeout_extended {
            EXTENDED_TIMEOUT_FACTOR
        } else {
            1
        }
}

/// Returns whether every live node has reported, or the rest are not worth waiting for.
fn is_startup_over(draft: &Draft) -> bool {
    let timeout_count = (draft.view.nodes.len() as u32 / 2)
        .clamp(MIN_STARTUP_GRACE_IN_TIMEOUTS, MAX_STARTUP_GRACE_IN_TIMEOUTS);
    let grace = draft.settings.failure_timeout * timeout_count;
    draft.state.now - draft.observations.last_arrival_at >= grace
        || (draft.view.nodes.iter()).all(|(&node, info)| {
            !info.state.is_live() || draft.observations.get_last_report(node).is_some()
        })
}

/// Returns the live nodes that another node cannot reach, or that have stopped reporting.
fn list_suspects(draft: &Draft, links: &[(NodeId, NodeId)]) -> Vec<NodeId> {
    let max_silence = draft.settings.failure_timeout * 2;
    let silent_nodes = (draft.view.nodes.keys().copied())
        .filter(|&node| draft.observations.get_silence(draft.state.now, node) >= max_silence);
    let suspects: BTreeSet<_> = links
        .iter()
        .map(|&(_, target)| target)
        .chain(silent_nodes)
        .collect();
    suspects
        .into_iter()
        .filter(|&node| node != draft.state.leader && draft.view.is_live(node))
        .collect()
}

/// Returns a few connected nodes outside the ascending `suspects`, if a probe of a suspect fails.
fn list_reference_nodes(draft: &Draft, suspects: &[NodeId]) -> Vec<NodeId> {
    let (now, monitor) = (draft.state.now, draft.state.monitor);
    if !(suspects.iter()).any(|&node| monitor.is_unreachable(now, node)) {
        return Vec::new();
    }
    (draft.view.nodes.keys().copied())
        .filter(|&node| monitor.is_connected(node) && draft.view.is_live(node))
        .filter(|node| suspects.binary_search(node).is_err())
        .take(REFERENCE_NODE_COUNT)
        .collect()
}

/// Marks the suspects that do not answer the leader's probes as down.
fn evict_unresponsive_nodes(
    draft: &mut Draft,
    suspects: &[NodeId],
    links: &[(NodeId, NodeId)],
    is_series: impl Fn(NodeId) -> bool,
    is_leader_lossy: bool,
) {
    let (now, leader, monitor) = (draft.state.now, draft.state.leader, draft.state.monitor);
    let unresponsive_nodes: Vec<_> = suspects
        .iter()
        .copied()
        .filter(|&node| monitor.is_unreachable(now, node))
        .collect();
    let live_count = draft
        .view
        .nodes
        .values()
        .filter(|info| info.state.is_live())
        .count();
    let is_mass_failure = unresponsive_nodes.len() > (live_count / 3).max(1);
    // Nothing completes until enough of them return, and piling their workers onto the rest would
    // only exhaust its memory.
    if is_mass_failure && is_any_quorum_lost(draft, &unresponsive_nodes) {
        return;
    }
    let is_zone_loss =
        draft.zones.can_survive_zone_loss() && draft.zones.count_zones(&unresponsive_nodes) == 1;
    let is_timeout_extended =
        (is_mass_failure && !is_zone_loss) || draft.state.complete_epoch.is_none();
    // A probe starts only after some silence, which counts toward the timeout.
    let probe_delay =
        get_max_silence(draft.settings).div_duration_f64(draft.settings.failure_timeout);
    // A node that has failed itself finds every peer unreachable.
    let reported_nodes: BTreeSet<_> = (links.iter())
        .filter(|&&(source, _)| {
            source != leader
                && draft.view.is_live(source)
                && unresponsive_nodes.binary_search(&source).is_err()
        })
        .map(|&(_, target)| target)
        .collect();
    for node in unresponsive_nodes {
        let timeout = get_effective_timeout(draft, is_timeout_extended || is_series(node));
        let max_silence = (timeout * 2).max(get_effective_timeout(draft, is_leader_lossy));
        let probe_timeout = timeout.mul_f64(1.0 - probe_delay.min(0.5));
        let has_reporter = reported_nodes.contains(&node);
        let has_timed_out = monitor.get_unanswered_time(now, node)
            >= match monitor.is_probe_conclusive(now, node) {
                true => probe_timeout,
                false => get_effective_timeout(draft, true),
            };
        let is_refusing = !is_timeout_extended && monitor.is_refusing_connections(node);
        // Without a reporter, only the link to the leader may be broken; reports then keep arriving.
        let silence = draft.observations.get_silence(now, node);
        let is_silent = (silence >= max_silence || (is_refusing && silence >= timeout * 2))
            && monitor.is_link_broken(now, node);
        if (has_reporter || is_silent) && (has_timed_out || is_refusing) {
            draft.set_state(node, NodeState::Down, "it does not answer probes");
        }
    }
}

/// Returns whether some log partition has no majority without the ascending `failed_nodes`.
fn is_any_quorum_lost(draft: &Draft, failed_nodes: &[NodeId]) -> bool {
    let is_available =
        |node: &&NodeId| draft.view.is_live(**node) && failed_nodes.binary_search(node).is_err();
    let mut groups = draft
        .view
        .partitions
        .iter()
        .map(|partition| &partition.replicas);
    groups.any(|replicas| replicas.iter().filter(is_available).count() * 2 <= replicas.len())
}

fn end_drains_of_restarted_nodes(draft: &mut Draft) {
    for (&node, info) in &mut draft.view.nodes {
        let (Some(drained), Some(report)) = (
            info.drained_incarnation,
            draft.observations.get_last_report(node),
        ) else {
            continue;
        };
        // The drain explains the state `Down` until the restarted node is readmitted.
        if info.state == NodeState::Down {
            continue;
        }
        // An earlier process, whose report may be delayed, has not seen the drain.
        if report.incarnation != drained && report.drained_incarnation == Some(drained) {
            info.drained_incarnation = None;
            if info.state == NodeState::Draining {
                info.state = NodeState::Up;
            }
        } else if report.incarnation == drained && info.state == NodeState::Up {
            // The node was paused or cut off, and has been readmitted.
            info.state = NodeState::Draining;
        }
    }
}
