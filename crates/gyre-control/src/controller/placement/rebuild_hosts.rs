//! Which nodes run the workers of a rebuild.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::NodeId;
use gyre_protocol::control::{ClusterView, MemoryUsage, PartitionPlacement, Rebuild, RebuildGoal};

use crate::controller::draft::Draft;
use crate::controller::health::HealthTracker;

/// A node that has returned from a failure within this time may fail again. A rebuild starts over
/// if it loses any host, so one node that keeps failing would let none finish.
const RECENT_FAILURE_WINDOW: Duration = Duration::from_secs(3600);

/// The budget beyond which all hosts are equal for a merge.
const MERGE_BUDGET_BYTES: u64 = 32 << 20;

/// Each worker of a merge has a thread, and several megabytes of buffers.
const MAX_WORKERS_PER_HOST: usize = 4;

/// Returns whether a rebuild for `goal` with `job_version` may use only storage nodes.
///
/// A reader is refused rather than allowed to delay epochs. A snapshot may use any node, because the
/// log cannot be pruned without one.
pub(crate) fn is_confined(draft: &Draft, goal: RebuildGoal, job_version: usize) -> bool {
    matches!(goal, RebuildGoal::Replica { .. } | RebuildGoal::Replay(_))
        && draft.enforces_roles
        && (draft.view.iterate_rebuild_hosts(job_version)).any(|node| !draft.is_compute_only(node))
}

/// Returns whether `goal` concerns a snapshot of the built-in job, which its workers merge on disk.
pub(crate) fn is_merge(view: &ClusterView, goal: RebuildGoal) -> bool {
    goal.get_first_epoch().is_none() && view.iterate_stored_user_jobs().next().is_none()
}

/// Returns the hosts of `rebuild` with `job_version`, or `None` until every possible one has
/// reported its memory.
pub(crate) fn place_workers(
    draft: &Draft,
    health: &HealthTracker,
    rebuild: &Rebuild,
    job_version: usize,
) -> Option<Vec<NodeId>> {
    let view = &draft.view;
    let avoids_critical = !rebuild.uses_all_nodes();
    // The memory of one large node should not bring it all temporary files of a merge.
    let ignores_memory = avoids_critical && is_merge(view, rebuild.goal);
    let max_budget_bytes = match ignores_memory {
        true => MERGE_BUDGET_BYTES,
        false => u64::MAX,
    };
    let describe_node = |node| {
        let report = draft.observations.get_last_report(node)?;
        Some(Candidate {
            node,
            budget_bytes: MemoryUsage::compute_rebuild_budget(
                report.memory,
                report.max_rebuild_bytes,
            )
            .min(max_budget_bytes),
            // Every epoch waits for such a node.
            is_critical: view.metadata_replicas.contains(&node)
                || draft.get_load(node).instance_count() > 0,
        })
    };
    let is_confined = is_confined(draft, rebuild.goal, job_version);
    let nodes = (view.iterate_rebuild_hosts(job_version))
        .filter(|&node| !(is_confined && draft.is_compute_only(node)));
    let mut candidates = nodes.map(describe_node).collect::<Option<_>>()?;
    if avoids_critical {
        // A snapshot fails on a build without snapshots, which could not recompute its state from one.
        if rebuild.goal.get_first_epoch().is_some() && view.list_job_builds(job_version).len() > 1 {
            candidates = select_single_build(view, candidates);
        }
        // A merge loses only the share of a failed host.
        if !ignores_memory {
            omit_recent_failures(&mut candidates, draft, health);
        }
    }
    let replicas = ignores_memory
        .then(|| place_on_replicas(draft, &choose_hosts(candidates.clone(), false)))
        .flatten();
    let mut hosts = replicas.unwrap_or_else(|| choose_hosts(candidates, avoids_critical));
    if let Some(worker_count) = rebuild.worker_count {
        hosts = hosts.into_iter().cycle().take(worker_count).collect();
    }
    Some(hosts)
}

/// Returns a replica among `nodes` for each partition, so that its pages are read locally and the next
/// merge finds each shard's parts at its own host. That is a node with idle cores and with space for the
/// runs if possible, and otherwise the leader, whose parts take one hop less.
///
/// Returns `None` if that saves nothing or overloads a host.
fn place_on_replicas(draft: &Draft, nodes: &[NodeId]) -> Option<Vec<NodeId>> {
    let view = &draft.view;
    let count_instances = |node| draft.get_load(node).instance_count();
    let max_instance_count = nodes.iter().copied().map(count_instances).max()?;
    let has_idle_capacity = |node, worker_count: usize| {
        let usage =
            (draft.observations.get_last_report(node)).and_then(|it| it.disk_usage.as_ref());
        2 * count_instances(node) < max_instance_count
            && usage.is_some_and(|usage| {
                let run_bytes = usage.snapshot_bytes_per_replica * (worker_count as u64 + 1);
                usage.available_bytes > usage.input_reserve_bytes.saturating_add(run_bytes)
            })
    };
    let mut worker_counts = BTreeMap::from_iter(nodes.iter().map(|&node| (node, 0)));
    let choose_host = |placement: &PartitionPlacement| {
        let host = *(placement.replicas.iter())
            .filter(|node| {
                worker_counts
                    .get(node)
                    .is_some_and(|&it| it < MAX_WORKERS_PER_HOST)
            })
            .min_by_key(|&&node| {
                let count = worker_counts[&node];
                let is_follower = node != placement.preferred_leader;
                (!has_idle_capacity(node, count), is_follower, count)
            })?;
        *worker_counts.get_mut(&host)? += 1;
        Some(host)
    };
    let hosts: Vec<_> = view
        .partitions
        .iter()
        .map(choose_host)
        .collect::<Option<_>>()?;
    hosts.iter().any(|&host| host != hosts[0]).then_some(hosts)
}

/// Returns the `candidates` with the build that has the most capacity.
///
/// Equivalent builds may differ in their snapshot rule, from which each worker derives its graph.
fn select_single_build(view: &ClusterView, mut candidates: Vec<Candidate>) -> Vec<Candidate> {
    candidates.sort_by_key(|candidate| Reverse(candidate.budget_bytes));
    let mut candidates_by_build = BTreeMap::<_, Vec<_>>::new();
    for candidate in candidates {
        let build = &view.nodes[&candidate.node].job_build;
        candidates_by_build
            .entry(build)
            .or_default()
            .push(candidate);
    }
    (candidates_by_build
        .into_values()
        .max_by_key(|it| select_prefix(it).0))
    .unwrap_or_default()
}

/// Removes up to a third of `candidates`, starting with the one that has returned last.
fn omit_recent_failures(candidates: &mut Vec<Candidate>, draft: &Draft, health: &HealthTracker) {
    let get_return_time = |candidate: &Candidate| {
        // A quick restart does not make a node count as down.
        let [restart_time, _] = draft.observations.get_restart_times(candidate.node);
        (health.get_return_time(candidate.node).max(restart_time))
            .filter(|&time| draft.state.now - time < RECENT_FAILURE_WINDOW)
    };
    candidates.sort_by_key(get_return_time);
    for _ in 0..candidates.len() / 3 {
        candidates.pop_if(|candidate| get_return_time(candidate).is_some());
    }
}

/// A node that could host a worker.
#[derive(Clone, Copy, Debug)]
struct Candidate {
    node: NodeId,
    budget_bytes: u64,
    is_critical: bool,
}

/// Returns those of `candidates` among which equal shares of a rebuild fit best.
///
/// With `avoids_critical`, critical nodes are omitted if that leaves a quarter of the capacity.
fn choose_hosts(mut candidates: Vec<Candidate>, avoids_critical: bool) -> Vec<NodeId> {
    candidates.sort_by_key(|candidate| (Reverse(candidate.budget_bytes), candidate.node));
    let (total_capacity, all_hosts) = select_prefix(&candidates);
    candidates.retain(|candidate| !candidate.is_critical);
    match select_prefix(&candidates) {
        (capacity, hosts)
            if avoids_critical && !hosts.is_empty() && 4 * capacity >= total_capacity =>
        {
            hosts
        }
        _ => all_hosts,
    }
}

/// Returns the prefix of `candidates` in which equal shares add up to the most, and that sum.
fn select_prefix(candidates: &[Candidate]) -> (u128, Vec<NodeId>) {
    let (capacity, count) = (candidates.iter().zip(1_usize..))
        .map(|(candidate, count)| (u128::from(candidate.budget_bytes) * count as u128, count))
        .max()
        .unwrap_or_default();
    let mut hosts: Vec<_> = candidates[..count].iter().map(|it| it.node).collect();
    hosts.sort_unstable();
    (capacity, hosts)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Chooses among nodes with `budgets`, of which the first `critical_count` are critical.
    fn choose(budgets: &[u64], critical_count: u32, avoids_critical: bool) -> Vec<u32> {
        let create_candidate = |(id, &budget_bytes)| Candidate {
            node: NodeId(id),
            budget_bytes,
            is_critical: id < critical_count,
        };
        let candidates = (0..).zip(budgets).map(create_candidate).collect();
        let hosts = choose_hosts(candidates, avoids_critical);
        hosts.into_iter().map(|node| node.0).collect()
    }

    #[test]
    fn critical_nodes_are_omitted_if_the_others_have_a_quarter_of_the_capacity() {
        assert_eq!(choose(&[8, 8, 10, 10], 2, true), [2, 3]);
        assert_eq!(choose(&[8, 8, 10, 10], 2, false), [0, 1, 2, 3]);
        assert_eq!(choose(&[8, 8, 8, 8], 3, true), [3]);
        assert_eq!(choose(&[8, 8, 8, 5], 3, true), [0, 1, 2]);
    }

    #[test]
    fn critical_nodes_without_a_budget_are_chosen_if_there_are_no_others() {
        assert_eq!(choose(&[0, 0, 0], 3, true), [0, 1, 2]);
    }

    #[test]
    fn nodes_with_little_memory_are_omitted() {
        assert_eq!(choose(&[10, 1, 9], 3, true), [0, 2]);
        assert_eq!(choose(&[4, 4, 60], 2, false), [2]);
    }
}
