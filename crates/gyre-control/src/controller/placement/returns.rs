//! Gives a worker with two copies back to a node that returns from a short outage.
//!
//! A node keeps a checkpoint until a newer one is committed. If it returns before that, it restarts
//! its copy without a transfer. Otherwise it is empty, and only replaces a successor that holds log
//! replicas, which would have to move once that successor runs the worker.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::{Instant, NodeId};

use crate::controller::admission::capacity::{MemoryFit, estimate_memory_fit};
use crate::controller::draft::Draft;
use crate::controller::health::HealthTracker;
use crate::controller::health::crash_loops::find_crashed_hosts;

/// A node takes workers for this long after its return. It is shorter than the timeout after which
/// a copy that does not catch up is evicted.
const RETURN_WINDOW: Duration = Duration::from_secs(20);

/// A node that has taken a worker takes none after a further outage within this time.
const RETURN_COOLDOWN: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct ReturnPlanner {
    /// When each node took each worker, within [`RETURN_COOLDOWN`].
    assigned_at: BTreeMap<(NodeId, usize), Instant>,
}

impl ReturnPlanner {
    /// Assigns workers to the nodes that have just returned, first to those with their checkpoints.
    pub fn plan_returns(&mut self, draft: &mut Draft, health: &HealthTracker) {
        let now = draft.state.now;
        (self.assigned_at).retain(|_, time| now - *time < RETURN_COOLDOWN);
        let is_eligible = |&node: &NodeId| {
            let mut assignments = self.assigned_at.range((node, 0)..=(node, usize::MAX));
            health.get_return_time(node).is_some_and(|returned_at| {
                now - returned_at < RETURN_WINDOW && assignments.all(|(_, &it)| it >= returned_at)
            }) && draft.view.is_up(node)
                && draft.view.can_run_workers(node)
                && !draft.is_impaired(node)
        };
        let nodes = Vec::from_iter(draft.view.nodes.keys().copied().filter(is_eligible));
        for assign_worker in [restart_copy, become_successor] {
            for &node in &nodes {
                for worker in 0..draft.view.workers.len() {
                    if !self.assigned_at.contains_key(&(node, worker))
                        && assign_worker(draft, node, worker)
                    {
                        self.assigned_at.insert((node, worker), now);
                    }
                }
            }
        }
    }
}

/// Runs `worker` on `node` if that stores the committed checkpoint, and an instance is missing or
/// replaceable. Returns whether it did.
fn restart_copy(draft: &mut Draft, node: NodeId, worker: usize) -> bool {
    let placement = &draft.view.workers[worker];
    let epoch = draft.view.checkpoint_epoch();
    if !epoch.is_some_and(|epoch| draft.stores_checkpoint(node, worker, epoch)) {
        return false;
    }
    let twin = match (placement.instances()).find(|&it| is_replaceable(draft, it, node, worker)) {
        Some(replaced_node) => placement.find_twin(replaced_node),
        None if placement.copy.is_some_and(|it| draft.view.is_live(it)) => return false,
        None => Some(placement.primary),
    };
    if !can_host(draft, node, worker, twin) {
        return false;
    }
    match twin {
        Some(twin) if draft.view.is_live(twin) => draft.place_worker(worker, twin, Some(node)),
        _ => draft.place_worker(worker, node, twin),
    }
    draft.release_successors(worker);
    draft.prefer_holder(worker, node);
    true
}

/// Returns whether the instance of `worker` on `host` is not ready, and either still lacks the
/// committed checkpoint or, unlike one on `node`, would displace log replicas.
fn is_replaceable(draft: &Draft, host: NodeId, node: NodeId, worker: usize) -> bool {
    let is_restoring = (draft.get_instance(host, worker)).is_none_or(|it| it.is_restoring);
    draft.view.is_live(host)
        // A new metadata leader has no reports yet.
        && (draft.observations.get_report(draft.state.now, host)).is_some()
        && !draft.is_caught_up(host, worker)
        && (is_restoring || draft.has_healthy_twin(host, worker))
        && (!draft.view.committed_holders(worker).contains(&host)
            || (is_storage_node(draft, host) && !is_storage_node(draft, node)))
}

/// Makes an empty `node` the successor of the missing copy of `worker`, if the current successor
/// holds log replicas and is still fetching. Returns whether it did.
fn become_successor(draft: &mut Draft, node: NodeId, worker: usize) -> bool {
    let placement = &draft.view.workers[worker];
    let mut successors = (placement.checkpoint_holders.iter().copied())
        .filter(|&it| !placement.is_hosted_on(it) && draft.view.is_up(it));
    // Until the node has listed its checkpoints, it may have that of another worker.
    let is_reported =
        (draft.observations.get_last_report(node)).is_some_and(|it| it.checkpoints.is_some());
    let is_improvement = placement.copy.is_none()
        && is_reported
        && !is_storage_node(draft, node)
        && draft.get_load(node).checkpoint_count < draft.layout.nominal_worker_count
        && successors.next().is_some_and(|successor| {
            is_storage_node(draft, successor)
                && !draft.view.committed_holders(worker).contains(&successor)
        })
        && can_host(draft, node, worker, Some(placement.primary));
    if is_improvement {
        tracing::info!(worker, %node, "replacing a successor that holds log replicas");
        draft.release_successors(worker);
        draft.prefer_holder(worker, node);
    }
    is_improvement
}

/// Returns whether `node` holds replicas that cannot stay next to a worker.
fn is_storage_node(draft: &Draft, node: NodeId) -> bool {
    draft.enforces_roles
        && (draft.get_load(node).replica_count > 0 || draft.view.metadata_replicas.contains(&node))
}

/// Returns whether `node` can run another instance of `worker`, whose other instance is on `twin`.
fn can_host(draft: &Draft, node: NodeId, worker: usize, twin: Option<NodeId>) -> bool {
    !draft.view.workers[worker].is_hosted_on(node)
        && draft.get_load(node).instance_count() < draft.layout.nominal_worker_count
        && !draft.zones.has_conflict(node, twin)
        && find_crashed_hosts(&draft.view, worker).is_none()
        && estimate_memory_fit(draft, worker)(node) != MemoryFit::Impossible
}
