//! One health state per node.
//!
//! Every signal passes through the same states. Its **evidence** is the time for which the node has
//! shown it, less the time since. With enough evidence the signal is **confirmed**, and the node is
//! **quarantined** until the signal has been absent for a time that doubles with each relapse.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::control::ClusterView;
use gyre_protocol::{Instant, NodeId};

/// Rebalancing gives work only to a node that has been live for this many failure timeouts.
const MIN_UPTIME_IN_TIMEOUTS: u32 = 5;

/// A sign that a node is unhealthy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum HealthSignal {
    /// The node is down, and does not report or has a broken link.
    Unreachable,
    /// It reports a failed or full disk, or a stuck worker.
    Impaired,
    /// It delays the other nodes, or does not keep up with them.
    Straggling,
    /// Its disk is slower than those of its peers, so it should lead no log.
    SlowDisk,
    /// The same for so long that it should lose the replicas that lag.
    PersistentlySlowDisk,
}

/// For how long a signal must be absent to end its quarantine.
struct QuarantinePolicy {
    initial_duration: Duration,
    max_duration: Duration,
    /// A quarantine that starts within this time of the end of the previous one is twice as long.
    relapse_window: Duration,
}

impl HealthSignal {
    fn get_policy(self, failure_timeout: Duration) -> QuarantinePolicy {
        let (minute, hour) = (Duration::from_mins(1), Duration::from_hours(1));
        let (initial_duration, max_duration, relapse_window) = match self {
            Self::Unreachable => (failure_timeout / 2, failure_timeout * 8, minute / 2),
            Self::Impaired => (minute / 6, hour, hour * 2),
            Self::Straggling => (minute * 2, hour, hour * 2),
            Self::SlowDisk => (minute, minute, Duration::ZERO),
            // A disk may be slow only under the load of its replicas.
            Self::PersistentlySlowDisk => (minute, hour, hour * 2),
        };
        QuarantinePolicy {
            initial_duration,
            max_duration,
            relapse_window,
        }
    }
}

/// The current or the last quarantine for one signal.
struct Quarantine {
    duration: Duration,
    ends_at: Instant,
}

#[derive(Default)]
struct SignalState {
    evidence: Duration,
    is_confirmed: bool,
    quarantine: Option<Quarantine>,
}

struct NodeHealth {
    is_live: bool,
    /// When `is_live` last changed, or else when the node was first seen in this term.
    changed_at: Instant,
    /// Whether `changed_at` is a return.
    has_returned: bool,
    /// For how long after `changed_at` the data of a node that is down stays in place.
    repair_delay: Duration,
    signals: BTreeMap<HealthSignal, SignalState>,
}

/// The health of every member during one term of leadership.
pub struct HealthTracker {
    now: Instant,
    /// The evidence that one observation adds or removes.
    step_duration: Duration,
    failure_timeout: Duration,
    nodes: BTreeMap<NodeId, NodeHealth>,
}

impl HealthTracker {
    pub fn new(now: Instant, failure_timeout: Duration) -> Self {
        Self {
            now,
            step_duration: Duration::ZERO,
            failure_timeout,
            nodes: BTreeMap::new(),
        }
    }

    /// Starts the planning step at `now`. A pause of the leader is no evidence.
    pub fn start_step(&mut self, now: Instant) {
        self.step_duration = (now - self.now).min(self.failure_timeout);
        self.now = now;
    }

    /// Records which members of `view` are live, and returns those that were at the last call and
    /// no longer are.
    pub fn update_members(&mut self, view: &ClusterView) -> Vec<NodeId> {
        self.nodes.retain(|node, _| view.nodes.contains_key(node));
        let mut failed_nodes = Vec::new();
        for (&node, info) in &view.nodes {
            let is_live = info.state.is_live();
            let previous = self.nodes.get_mut(&node);
            let was_live = previous.as_ref().map(|health| health.is_live);
            if was_live == Some(is_live) {
                continue;
            }
            let health = NodeHealth {
                is_live,
                changed_at: self.now,
                has_returned: was_live == Some(false),
                repair_delay: Duration::ZERO,
                signals: (previous.map(|health| std::mem::take(&mut health.signals)))
                    .unwrap_or_default(),
            };
            self.nodes.insert(node, health);
            if !is_live {
                self.quarantine_node(node, HealthSignal::Unreachable);
            }
            failed_nodes.extend((was_live == Some(true)).then_some(node));
        }
        failed_nodes
    }

    /// Records that `node` shows `signal` in this step, which `required_evidence` confirms.
    pub fn record_presence(
        &mut self,
        node: NodeId,
        signal: HealthSignal,
        required_evidence: Duration,
    ) {
        let step_duration = self.step_duration;
        let state = self.get_state_mut(node, signal);
        state.evidence = (state.evidence + step_duration).min(required_evidence);
        state.is_confirmed = state.evidence == required_evidence;
        if state.is_confirmed || self.is_quarantined(node, signal) {
            self.quarantine_node(node, signal);
        }
    }

    /// Records that `node` does not show `signal` in this step.
    pub fn record_absence(&mut self, node: NodeId, signal: HealthSignal) {
        let health = self.nodes.get_mut(&node);
        if let Some(state) = health.and_then(|health| health.signals.get_mut(&signal)) {
            state.evidence = state.evidence.saturating_sub(self.step_duration);
            state.is_confirmed = false;
        }
    }

    /// Starts or extends the quarantine of `node` for `signal`, whatever the evidence.
    pub fn quarantine_node(&mut self, node: NodeId, signal: HealthSignal) {
        let (now, policy) = (self.now, signal.get_policy(self.failure_timeout));
        let is_down = self.nodes.get(&node).is_some_and(|health| {
            signal == HealthSignal::Unreachable && !health.is_live && health.changed_at < now
        });
        let state = self.get_state_mut(node, signal);
        let duration = match &state.quarantine {
            Some(current) if now < current.ends_at || is_down => current.duration,
            Some(last) if now - last.ends_at < policy.relapse_window => {
                policy.max_duration.min(last.duration * 2)
            }
            _ => policy.initial_duration,
        };
        let ends_at = now + duration;
        state.quarantine = Some(Quarantine { duration, ends_at });
    }

    /// Returns the evidence that `node` shows `signal`.
    pub fn get_evidence(&self, node: NodeId, signal: HealthSignal) -> Duration {
        (self.get_state(node, signal)).map_or(Duration::ZERO, |state| state.evidence)
    }

    /// Returns whether `node` shows `signal`, with the required evidence.
    pub fn is_confirmed(&self, node: NodeId, signal: HealthSignal) -> bool {
        (self.get_state(node, signal)).is_some_and(|state| state.is_confirmed)
    }

    /// Returns when the last quarantine of `node` for `signal` has ended, or would if the signal
    /// were absent from now on.
    pub fn get_quarantine_end(&self, node: NodeId, signal: HealthSignal) -> Option<Instant> {
        Some(self.get_state(node, signal)?.quarantine.as_ref()?.ends_at)
    }

    pub fn is_quarantined(&self, node: NodeId, signal: HealthSignal) -> bool {
        self.get_quarantine_end(node, signal) > Some(self.now)
    }

    /// Returns whether the last quarantine of `node` for `signal` closely followed another.
    pub fn has_relapsed(&self, node: NodeId, signal: HealthSignal) -> bool {
        let quarantine = (self.get_state(node, signal)).and_then(|state| state.quarantine.as_ref());
        let initial_duration = signal.get_policy(self.failure_timeout).initial_duration;
        quarantine.is_some_and(|quarantine| quarantine.duration > initial_duration)
    }

    /// Returns until when `node` is avoided for its slow disk, if it is.
    pub fn get_slow_disk_quarantine_end(&self, node: NodeId) -> Option<Instant> {
        let signals = [HealthSignal::SlowDisk, HealthSignal::PersistentlySlowDisk];
        (signals.into_iter())
            .filter_map(|signal| self.get_quarantine_end(node, signal))
            .filter(|&ends_at| ends_at > self.now)
            .max()
    }

    /// Returns for how long `node` has been live, or not live, during this term.
    pub fn get_stable_time(&self, node: NodeId) -> Duration {
        (self.nodes.get(&node)).map_or(Duration::ZERO, |health| self.now - health.changed_at)
    }

    /// Returns whether `node` has been live for long enough to take work from healthy nodes.
    pub fn is_stable(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|health| health.is_live)
            && self.get_stable_time(node) >= self.failure_timeout * MIN_UPTIME_IN_TIMEOUTS
    }

    /// Returns when `node` last returned from being down, if that was during this term.
    pub fn get_return_time(&self, node: NodeId) -> Option<Instant> {
        let health = self.nodes.get(&node)?;
        health.has_returned.then_some(health.changed_at)
    }

    /// Raises the repair delay of the current outage of `node` to `repair_delay`, unless it has expired.
    pub fn raise_repair_delay(&mut self, node: NodeId, repair_delay: Duration) {
        if let Some(health) = self.nodes.get_mut(&node)
            && self.now - health.changed_at <= health.repair_delay
        {
            health.repair_delay = health.repair_delay.max(repair_delay);
        }
    }

    /// Returns whether `node` is down, and its [repair delay](super::repair_delay) has not expired.
    pub fn is_repair_delayed(&self, node: NodeId) -> bool {
        (self.nodes.get(&node))
            .is_some_and(|health| self.now - health.changed_at < health.repair_delay)
    }

    fn get_state(&self, node: NodeId, signal: HealthSignal) -> Option<&SignalState> {
        self.nodes.get(&node)?.signals.get(&signal)
    }

    fn get_state_mut(&mut self, node: NodeId, signal: HealthSignal) -> &mut SignalState {
        let health = self.nodes.get_mut(&node).expect("node is a member");
        health.signals.entry(signal).or_default()
    }
}
