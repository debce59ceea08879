//! Keeps enough memory free for the workers of any one node to restart on the others.
//!
//! Input stops when a failover would take a survivor to the threshold for refusing input. The
//! redundancy is degraded when it would take one to the pause. A cluster that has lost the reserve
//! together with a member refuses nothing, because that would not bring it back.

use std::collections::{BTreeMap, BinaryHeap};

use gyre_protocol::NodeId;
use gyre_protocol::control::{MemoryUsage, NodeState, REPLICA_COUNT, RefusalReason, WaitCause};

use super::RESUME_PERCENT;
use super::capacity::{WARNING_PERCENT, WorkerSizes};
use crate::controller::LeaderState;
use crate::controller::draft::Draft;

/// The memory of a node without workers. It does not move in a failover.
const FIXED_NODE_BYTES: u64 = 50_000_000;

#[derive(Default)]
pub(crate) struct FailoverReserve {
    /// A node whose workers would not fit on the others.
    unprotected_node: Option<NodeId>,
    /// A node for whose failover input is refused, or will be soon.
    limiting_node: Option<NodeId>,
    /// The nodes that could take workers when every failover last fit.
    protected_hosts: Vec<NodeId>,
}

impl FailoverReserve {
    /// Describes a failover that would not fit.
    pub fn describe_issue(&self) -> Option<String> {
        let node = self.unprotected_node?;
        Some(format!(
            "the other nodes lack the memory for the workers of node {node}"
        ))
    }

    /// Describes a reserve that is nearly used up.
    pub fn describe_capacity_issue(&self) -> Option<String> {
        let node = self.limiting_node?;
        Some(format!(
            "the cluster needs more memory: after a failure of node {node}, it would use over \
             {WARNING_PERCENT}% of the amount at which input is refused; add a node or memory"
        ))
    }

    /// Refuses input that would use up the reserve. While `is_shared`, the usage includes a second
    /// deployment, so a refusal or an issue can only end. Each worker will grow by `pending_bytes`.
    pub fn plan_refusal(&mut self, draft: &mut Draft, is_shared: bool, pending_bytes: u64) {
        let mut reason = (draft.state.view.refusal_reason.clone())
            .filter(|reason| matches!(reason, RefusalReason::FailoverReserve(_)));
        // A worker that restores or moves does not have its final size or node.
        if let Some(usages) = list_usages(draft).filter(|_| draft.is_steady()) {
            let may_refuse = self.update_room(draft, &usages, is_shared, reason.is_some());
            let percent = reason.as_ref().map_or(100, |_| RESUME_PERCENT);
            let get_bytes = |instance_count, usage: MemoryUsage| {
                let needed_bytes = usage.projected_bytes() + instance_count * pending_bytes;
                (
                    needed_bytes,
                    usage.get_max_threshold_bytes() / 100 * percent,
                )
            };
            let node = may_refuse.then(|| find_unprotected_node(draft, &usages, get_bytes));
            // The node stays as first recorded, so that a refusal costs one view.
            reason =
                (node.flatten()).map(|node| reason.unwrap_or(RefusalReason::FailoverReserve(node)));
            let get_warning_bytes = |_, usage: MemoryUsage| {
                let max_bytes = usage.get_max_threshold_bytes() / 100 * WARNING_PERCENT;
                (usage.resident_bytes, max_bytes)
            };
            self.limiting_node = (may_refuse && draft.settings.reserve_failover_memory)
                .then(|| find_unprotected_node(draft, &usages, get_warning_bytes))
                .flatten();
        }
        if draft.settings.reserve_failover_memory && draft.view.refusal_reason.is_none() {
            draft.view.refusal_reason = reason;
        }
    }

    /// Records whether every failover fits, and returns whether input may be refused to keep it so.
    fn update_room(
        &mut self,
        draft: &Draft,
        usages: &[(NodeId, MemoryUsage)],
        is_shared: bool,
        is_refusing: bool,
    ) -> bool {
        let hosts = Vec::from_iter(usages.iter().map(|&(node, _)| node));
        if !needs_reserve(draft, hosts.len()) {
            *self = Self::default();
            return false;
        }
        let get_bytes = |_, it: MemoryUsage| (it.resident_bytes, it.get_max_running_bytes());
        let node = find_unprotected_node(draft, usages, get_bytes);
        let is_inherited = is_refusing && self.protected_hosts.is_empty();
        if node.is_none() || is_inherited {
            self.protected_hosts.clone_from(&hosts);
        }
        self.unprotected_node = node.filter(|_| !is_shared || self.unprotected_node.is_some());
        // The reserve is in use while a member is away.
        let is_member_away = draft.view.nodes.iter().any(|(&node, info)| {
            info.state == NodeState::Draining || !info.state.is_live() && !draft.is_gone(node)
        });
        self.protected_hosts == hosts && !is_member_away && (is_refusing || !is_shared)
    }
}

/// Returns the resident bytes of the nodes, just before a candidate starts.
///
/// Returns `None` unless the `active` deployment runs and has the reserve. A candidate is
/// otherwise no worse without it.
pub(crate) fn measure_memory_baseline(active: &Draft) -> Option<BTreeMap<NodeId, u64>> {
    let usages = list_usages(active)?;
    let has_failed = (0..active.view.workers.len())
        .flat_map(|worker| active.iterate_instances(worker))
        .filter_map(|(_, instance)| instance.wait.as_ref())
        .any(|wait| matches!(wait.cause, WaitCause::Failure { .. }));
    let resident_bytes = (active.observations.list_reports(active.state.now))
        .filter_map(|report| Some((report.node, report.memory?.resident_bytes)))
        .collect();
    (active.is_steady() && !has_failed && find_refusal_cause(active, &usages).is_none())
        .then_some(resident_bytes)
}

/// Returns a node whose workers would make the cluster refuse input, once the `candidate` has
/// taken over and the former workers have stopped.
///
/// Only a node's total can be measured, so the growth of a shared node stands for the candidate's
/// memory there.
pub(crate) fn predict_refusal(candidate: &Draft) -> Option<NodeId> {
    let baseline = candidate.view.deployments.memory_baseline.as_ref()?;
    let mut usages = list_usages(candidate)?;
    // A member that is down, or still has the former binary, will add its memory later.
    if usages.len() < baseline.len() {
        return None;
    }
    for (node, usage) in &mut usages {
        if candidate.view.is_shared(*node) {
            let former_bytes = baseline.get(node)?.saturating_sub(FIXED_NODE_BYTES);
            usage.resident_bytes = usage.resident_bytes.saturating_sub(former_bytes);
        }
    }
    let mut view = candidate.view.clone();
    view.get_rollout_mut().other = None;
    let state = LeaderState {
        view: &view,
        metadata_health: candidate.state.metadata_health.clone(),
        ..*candidate.state
    };
    let draft = Draft::new(
        &state,
        candidate.layout,
        candidate.settings,
        candidate.observations,
    );
    find_refusal_cause(&draft, &usages)
}

/// Returns a node for whose failover input is refused at the resident memory of `usages`.
fn find_refusal_cause(draft: &Draft, usages: &[(NodeId, MemoryUsage)]) -> Option<NodeId> {
    if !draft.settings.reserve_failover_memory || !needs_reserve(draft, usages.len()) {
        return None;
    }
    let get_bytes = |_, it: MemoryUsage| (it.resident_bytes, it.get_max_threshold_bytes());
    find_unprotected_node(draft, usages, get_bytes)
}

/// With two copies, a failover starts no instance.
fn needs_reserve(draft: &Draft, host_count: usize) -> bool {
    !draft.has_permanent_copies() && host_count >= REPLICA_COUNT
}

/// Returns the usage of every node that could take a worker, unless one has not reported it.
fn list_usages(draft: &Draft) -> Option<Vec<(NodeId, MemoryUsage)>> {
    (draft.view.nodes.keys())
        .filter(|&&node| draft.is_usable_host(node))
        .map(|&node| Some((node, draft.observations.get_last_report(node)?.memory?)))
        .collect()
}

/// Returns a node of `usages` whose workers do not fit on the others. `get_bytes` maps a node's
/// instance count and usage to the bytes that it uses and may use.
fn find_unprotected_node(
    draft: &Draft,
    usages: &[(NodeId, MemoryUsage)],
    get_bytes: impl Fn(u64, MemoryUsage) -> (u64, u64),
) -> Option<NodeId> {
    let sizes = WorkerSizes::estimate(draft);
    let node_sizes = sizes.sum_by_node(draft);
    let mut worker_bytes_by_node = BTreeMap::new();
    let mut free_bytes = Vec::new();
    for &(node, usage) in usages {
        let instance_count = draft.get_load(node).instance_count() as u64;
        let (used_bytes, max_bytes) = get_bytes(instance_count, usage);
        // The workers of a rebuild leave when memory is short. On a node without any worker, the
        // first one reuses the memory that a former one has left.
        let rebuild_count = match draft.view.rebuilds.is_empty() {
            true => 0,
            false => (draft.view.list_worker_services(node).iter())
                .filter(|id| id.is_rebuild())
                .count() as u64,
        };
        let fixed_bytes = used_bytes.min(FIXED_NODE_BYTES);
        let worker_bytes = ((used_bytes - fixed_bytes) * instance_count)
            .checked_div(instance_count + rebuild_count)
            .unwrap_or(0);
        free_bytes.push((max_bytes.saturating_sub(fixed_bytes + worker_bytes), node));
        worker_bytes_by_node.insert(node, worker_bytes);
    }
    let mut failovers: BTreeMap<NodeId, Vec<u64>> = BTreeMap::new();
    for (worker, placement) in draft.view.workers.iter().enumerate() {
        let node = placement.primary;
        if let Some(&node_bytes) = worker_bytes_by_node.get(&node) {
            let share = sizes.get_size(worker) / node_sizes[&node];
            (failovers.entry(node).or_default()).push((node_bytes as f64 * share) as u64);
        }
    }
    free_bytes.sort_unstable_by(|left, right| right.cmp(left));
    failovers.into_iter().find_map(|(node, mut worker_bytes)| {
        let survivors = free_bytes.iter().filter(|it| it.1 != node);
        let mut heap = BinaryHeap::from_iter(survivors.take(worker_bytes.len()).map(|it| it.0));
        worker_bytes.sort_unstable();
        let fits = worker_bytes.into_iter().rev().all(|byte_count| {
            let remainder = heap.pop().and_then(|free| free.checked_sub(byte_count));
            heap.extend(remainder);
            remainder.is_some()
        });
        (!fits).then_some(node)
    })
}
