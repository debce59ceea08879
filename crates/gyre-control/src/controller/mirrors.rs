//! Chooses the mirrors of large workers with two copies.
//!
//! A lone copy can spare only a fraction of its machine's bandwidth for its successor. So a storage
//! node follows the checkpoints, and supplies most of them instead. No commit waits for a mirror.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use gyre_service::NodeId;
use gyre_service::control::DeploymentRole;

use super::draft::Draft;

/// A node becomes a mirror if its disk has room for this many times the checkpoints: for them, for a
/// merge, and for the reserve of one more, without which it stops being a mirror.
const DISK_SPACE_FACTOR: u64 = 4;

pub(super) fn place_mirrors(draft: &mut Draft) {
    if !draft.has_permanent_copies() || !draft.layout.has_dedicated_roles {
        return;
    }
    let min_bytes = draft.settings.min_mirrored_bytes;
    let (mut mirror_counts, mut unmirrored_workers) = (BTreeMap::new(), Vec::new());
    for worker in 0..draft.view.workers.len() {
        let byte_count = draft.get_checkpoint_bytes(worker);
        // A new metadata leader has no reports yet, so the size may be unknown.
        let is_large = byte_count == 0 || byte_count >= min_bytes / 2;
        let mirror = (draft.view.workers[worker].mirror)
            .filter(|&node| is_large && can_mirror(draft, node, worker, byte_count));
        draft.view.workers[worker].mirror = mirror;
        match mirror {
            Some(node) => *mirror_counts.entry(node).or_default() += 1,
            None if byte_count >= min_bytes && can_feed_new_mirror(draft, worker) => {
                unmirrored_workers.push((Reverse(byte_count), worker));
            }
            None => {}
        }
    }
    if unmirrored_workers.is_empty() {
        return;
    }
    unmirrored_workers.sort_unstable();
    let mut candidates = list_candidates(draft);
    for (Reverse(byte_count), worker) in unmirrored_workers {
        let get_count = |node| mirror_counts.get(&node).copied().unwrap_or(0);
        candidates.retain(|&node| get_count(node) < draft.layout.nominal_worker_count);
        let mirror = (candidates.iter().copied())
            .filter(|&node| {
                let required_bytes = DISK_SPACE_FACTOR * byte_count * (get_count(node) + 1) as u64;
                can_mirror(draft, node, worker, required_bytes)
            })
            // Empty nodes stay free for new copies, and low ids relay in the tree.
            .min_by_key(|&node| {
                let is_empty = draft.get_load(node).replica_count == 0;
                (get_count(node), is_empty, Reverse(node))
            });
        if let Some(node) = mirror {
            tracing::info!(worker, %node, "placing a checkpoint mirror");
            *mirror_counts.entry(node).or_default() += 1;
        }
        draft.view.workers[worker].mirror = mirror;
    }
}

/// Returns whether a twin masks the primary of `worker` while that sends a whole checkpoint.
fn can_feed_new_mirror(draft: &Draft, worker: usize) -> bool {
    let placement = &draft.view.workers[worker];
    draft.view.get_role() == DeploymentRole::Active
        && draft.view.committed_holders(worker).len() == placement.checkpoint_holders.len()
        && placement.copy.is_some()
        && (placement.checkpoint_holders.iter())
            .all(|&node| draft.view.is_up(node) && draft.is_healthy(node, worker))
}

/// Returns whether `node` can mirror `worker`, and is not known to lack `required_bytes` of disk space.
fn can_mirror(draft: &Draft, node: NodeId, worker: usize, required_bytes: u64) -> bool {
    let disk = (draft.observations.get_last_report(node)).and_then(|report| report.disk);
    draft.view.is_up(node)
        && !draft.is_impaired(node)
        && draft.get_load(node).instance_count() == 0
        && !(draft.view.workers[worker].checkpoint_holders).contains(&node)
        && disk.is_none_or(|disk| disk.usable_bytes >= required_bytes)
}

/// Returns the nodes that hold no checkpoint, and that no seal or announcement waits for.
fn list_candidates(draft: &Draft) -> Vec<NodeId> {
    let view = &draft.view;
    let is_candidate = |&node: &NodeId| {
        draft.get_load(node).checkpoint_count == 0
            && draft.observations.get_last_report(node).is_some()
            && !view.metadata_replicas.contains(&node)
            && !view.partitions.iter().any(|it| it.preferred_leader == node)
    };
    view.nodes.keys().copied().filter(is_candidate).collect()
}
