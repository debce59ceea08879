//! Keeps a worker that crashes its node from taking down one node after another.
//!
//! A worker is deterministic, so input that makes it panic or exhaust the memory does so on every
//! node. The sign is that its nodes keep failing while a sealed epoch does not complete.

use std::collections::{BTreeMap, BTreeSet};

use gyre_protocol::control::{ClusterView, HostFailures, count_epochs};
use gyre_protocol::{Instant, NodeId};

use crate::controller::draft::Draft;

/// After this many nodes, a worker is started only on them. Two may fail by coincidence.
pub(crate) const MAX_FAILED_HOST_COUNT: usize = 3;

/// The targets of failovers that have neither reported nor answered a probe since.
///
/// An idle node's failure is noticed late, so after the loss of a zone or a rack a worker may be
/// placed on several nodes that had already failed. It has not crashed those.
#[derive(Default)]
pub(crate) struct UnconfirmedHosts {
    /// The target and the time of the failover, by worker.
    failovers: BTreeMap<usize, (NodeId, Instant)>,
    /// The target and the start of each failover that waits for the leader's connection, by worker.
    postponed_failovers: BTreeMap<usize, (NodeId, Instant)>,
}

impl UnconfirmedHosts {
    /// Returns the node to which `worker` may fail over now, given the `best_target`.
    ///
    /// A worker can crash a node in less time than a new connection takes, and that node would then
    /// look as if it had failed before. So the failover waits for it, for up to `failure_timeout`.
    pub fn select_target(
        &mut self,
        draft: &Draft,
        worker: usize,
        best_target: NodeId,
    ) -> Option<NodeId> {
        let (now, monitor) = (draft.state.now, draft.state.monitor);
        let is_ready = |node| {
            node == draft.state.leader
                || monitor.is_connected(node)
                || draft.view.workers[worker].copy == Some(node)
        };
        // A slow handshake makes its node a suspect, which must not pass the worker to a worse one.
        let (target, started_at) = (self.postponed_failovers.remove(&worker))
            .filter(|&(node, _)| {
                draft.is_usable_host(node) && !monitor.is_refusing_connections(node)
            })
            .unwrap_or((best_target, now));
        if is_ready(target) {
            return Some(target);
        }
        if now - started_at < draft.settings.failure_timeout {
            self.postponed_failovers
                .insert(worker, (target, started_at));
        } else if is_ready(best_target) || best_target == target {
            return Some(best_target);
        } else {
            self.postponed_failovers.insert(worker, (best_target, now));
        }
        None
    }

    /// Ends the wait of [`Self::select_target`], because `worker` no longer needs a failover.
    pub fn cancel_failover(&mut self, worker: usize) {
        self.postponed_failovers.remove(&worker);
    }

    /// Records that `worker` has a new primary. A copy that has reported needs no confirmation.
    pub fn record_failover(&mut self, draft: &Draft, worker: usize) {
        let target = draft.view.workers[worker].primary;
        match draft.get_instance(target, worker) {
            Some(_) => self.failovers.remove(&worker),
            None => self.failovers.insert(worker, (target, draft.state.now)),
        };
    }

    /// Forgets the targets that have run after their failover, or are no longer members.
    pub fn confirm_hosts(&mut self, draft: &Draft) {
        let now = draft.state.now;
        self.failovers.retain(|_, &mut (node, placed_at)| {
            draft.view.nodes.contains_key(&node)
                && draft.observations.get_silence(now, node) >= now - placed_at
                && !draft.state.monitor.has_answered_since(placed_at, node)
        });
    }

    /// Iterates over the nodes to probe, because a worker may crash one before its next report.
    pub fn iterate_probe_targets(&self, view: &ClusterView) -> impl Iterator<Item = NodeId> {
        let failovers = (self.failovers.values()).chain(self.postponed_failovers.values());
        (failovers.map(|&(node, _)| node)).filter(|&node| view.is_live(node))
    }

    /// Returns the primary of `worker` if it is down, and may have run the worker.
    pub fn find_failed_host(&self, view: &ClusterView, worker: usize) -> Option<NodeId> {
        let primary = view.workers[worker].primary;
        let is_confirmed = (self.failovers.get(&worker)).is_none_or(|&(node, _)| node != primary);
        (is_confirmed && !view.is_live(primary)).then_some(primary)
    }
}

/// Records the failed primaries, and forgets all of them once an epoch completes.
pub(crate) fn record_host_failures(draft: &mut Draft, unconfirmed_hosts: &UnconfirmedHosts) {
    let epoch = count_epochs(draft.state.complete_epoch);
    let record = draft
        .view
        .host_failures
        .take()
        .filter(|record| record.epoch == epoch);
    let mut nodes = record.map(|record| record.nodes).unwrap_or_default();
    for worker in 0..draft.view.workers.len() {
        if let Some(primary) = unconfirmed_hosts.find_failed_host(&draft.view, worker)
            && draft.backlog_epoch_count > 0
            && !draft.is_gone(primary)
        {
            let hosts = nodes.entry(worker).or_default();
            if hosts.insert(primary) && hosts.len() == MAX_FAILED_HOST_COUNT {
                tracing::error!(
                    worker,
                    epoch,
                    ?hosts,
                    "a worker seems to crash its nodes; it gets no other node"
                );
            }
        }
    }
    // Removing one of the nodes is the operator's way to allow another attempt.
    nodes.retain(|_, hosts| {
        hosts.retain(|&node| draft.view.nodes.contains_key(&node) && !draft.is_gone(node));
        !hosts.is_empty()
    });
    draft.view.host_failures = (!nodes.is_empty()).then_some(HostFailures { epoch, nodes });
}

/// Returns the nodes to which `worker` is confined, if it seems to have crashed them.
pub(crate) fn find_crashed_hosts(view: &ClusterView, worker: usize) -> Option<&BTreeSet<NodeId>> {
    let hosts = view.host_failures.as_ref()?.nodes.get(&worker)?;
    (hosts.len() >= MAX_FAILED_HOST_COUNT).then_some(hosts)
}
