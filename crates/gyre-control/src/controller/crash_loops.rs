//! Keeps a worker that crashes its node from taking down one node after another.
//!
//! A worker is deterministic, so input that makes it panic or exhaust the memory does so on every
//! node. The sign is that its nodes keep failing while a sealed epoch does not complete.

use std::collections::BTreeSet;

use gyre_service::NodeId;
use gyre_service::control::{ClusterView, HostFailures, count_epochs};

use super::draft::Draft;

/// After this many nodes, a worker is started only on them. Two may fail by coincidence.
pub(super) const MAX_FAILED_HOST_COUNT: usize = 3;

/// Records the failed primaries, and forgets all of them once an epoch completes.
pub(super) fn record_host_failures(draft: &mut Draft) {
    let epoch = count_epochs(draft.state.complete_epoch);
    let record = draft
        .view
        .host_failures
        .take()
        .filter(|record| record.epoch == epoch);
    let mut nodes = record.map(|record| record.nodes).unwrap_or_default();
    for (worker, placement) in draft.view.workers.iter().enumerate() {
        let primary = placement.primary;
        if draft.backlog_epoch_count > 0 && !draft.view.is_live(primary) && !draft.is_gone(primary)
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
pub(super) fn find_crashed_hosts(view: &ClusterView, worker: usize) -> Option<&BTreeSet<NodeId>> {
    let hosts = view.host_failures.as_ref()?.nodes.get(&worker)?;
    (hosts.len() >= MAX_FAILED_HOST_COUNT).then_some(hosts)
}
