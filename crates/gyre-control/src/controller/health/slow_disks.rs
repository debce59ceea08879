//! Finds the nodes that should lead no log partition, because their disks are slower than their peers'.
//!
//! A leader serves nothing during its own sync, whereas a slow follower is not needed for a quorum.

use std::time::Duration;

use gyre_protocol::NodeId;
use gyre_protocol::control::DiskSpeed;

use super::{HealthSignal, HealthTracker};
use crate::controller::draft::Draft;

/// A disk that has been slow for this long loses the replicas that lag.
const PERSISTENT_SLOWNESS_TIME: Duration = Duration::from_secs(20);

/// Two slow disks are equally slow unless their median sync times differ by more than this factor.
const MAX_SIMILAR_SYNC_TIME_RATIO: u32 = 3;

/// Records the signals [`HealthSignal::SlowDisk`] and [`HealthSignal::PersistentlySlowDisk`].
pub fn detect_slow_disks(draft: &Draft, health: &mut HealthTracker) {
    for &node in draft.view.nodes.keys() {
        let is_avoided = health.get_slow_disk_quarantine_end(node).is_some();
        let is_slow = if is_avoided {
            get_disk_speed(draft, node).is_some_and(|speed| speed != DiskSpeed::Fast)
                && (!shares_slow_disks(draft, node) || has_outlier_disk(draft, node))
        } else {
            // The initial load saturates the disks unevenly.
            draft.view.committed_checkpoint.is_some()
                && (has_outlier_disk(draft, node) || has_emptied_slow_disk(draft, node))
        };
        if is_slow && !is_avoided {
            tracing::info!(%node, "avoiding a node with a slow disk as a log leader");
        }
        for (signal, required_evidence) in [
            (HealthSignal::SlowDisk, Duration::ZERO),
            (HealthSignal::PersistentlySlowDisk, PERSISTENT_SLOWNESS_TIME),
        ] {
            match is_slow {
                true => health.record_presence(node, signal, required_evidence),
                false => health.record_absence(node, signal),
            }
        }
    }
}

/// Returns whether the disk of `node` is slow, while the other replicas of some partition are fast,
/// or faster by more than [`MAX_SIMILAR_SYNC_TIME_RATIO`].
pub fn has_outlier_disk(draft: &Draft, node: NodeId) -> bool {
    let Some(DiskSpeed::Slow(sync_time)) = get_disk_speed(draft, node) else {
        return false;
    };
    let is_faster = |peer| match get_disk_speed(draft, peer) {
        Some(DiskSpeed::Slow(peer_time)) => {
            draft.view.is_live(peer) && is_much_slower(sync_time, peer_time)
        }
        _ => has_fast_disk(draft, peer),
    };
    draft.view.partitions.iter().any(|placement| {
        let mut peers = placement.replicas.iter().filter(|&&peer| peer != node);
        placement.replicas.contains(&node) && peers.all(|&peer| is_faster(peer))
    })
}

/// Returns whether `node` has a slow disk, and those of most nodes are about as slow or slower.
pub fn shares_slow_disks(draft: &Draft, node: NodeId) -> bool {
    let Some(DiskSpeed::Slow(sync_time)) = get_disk_speed(draft, node) else {
        return false;
    };
    let reports = || draft.observations.list_reports(draft.state.now);
    let similar_reports = reports().filter(|report| {
        matches!(report.disk_speed, DiskSpeed::Slow(other) if !is_much_slower(sync_time, other))
    });
    similar_reports.count() * 2 > reports().count()
}

/// Returns whether `node` holds no log replica, and its disk is still slow, unlike those of most nodes.
pub fn has_emptied_slow_disk(draft: &Draft, node: NodeId) -> bool {
    draft.get_load(node).replica_count == 0
        && matches!(get_disk_speed(draft, node), Some(DiskSpeed::Slow(_)))
        && !shares_slow_disks(draft, node)
}

fn is_much_slower(sync_time: Duration, other_sync_time: Duration) -> bool {
    sync_time > other_sync_time.saturating_mul(MAX_SIMILAR_SYNC_TIME_RATIO)
}

pub fn has_fast_disk(draft: &Draft, node: NodeId) -> bool {
    draft.view.is_live(node) && get_disk_speed(draft, node) == Some(DiskSpeed::Fast)
}

pub fn get_disk_speed(draft: &Draft, node: NodeId) -> Option<DiskSpeed> {
    let report = draft.observations.get_report(draft.state.now, node)?;
    Some(report.disk_speed)
}
