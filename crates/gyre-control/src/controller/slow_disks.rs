//! Finds the nodes that should lead no log partition, because their disks are slower than their peers'.
//!
//! A leader serves nothing during its own sync, whereas a slow follower is not needed for a quorum.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_service::control::DiskSpeed;
use gyre_service::{Instant, NodeId};

use super::draft::Draft;

/// A node is avoided until its disk has been fast, or no slower than most, for this long.
const RECOVERY_TIME: Duration = Duration::from_secs(60);

/// That time doubles with each relapse into persistent slowness, up to this. A disk may be slow only
/// under the load of its replicas.
const MAX_RECOVERY_TIME: Duration = Duration::from_secs(3600);

/// A disk that has been slow for this long without interruption loses the replicas that lag.
const PERSISTENT_SLOWNESS_TIME: Duration = Duration::from_secs(20);

/// Two slow disks are equally slow unless their median sync times differ by more than this factor.
const MAX_SIMILAR_SYNC_TIME_RATIO: u32 = 3;

#[derive(Default)]
pub(super) struct SlowDiskTracker {
    last_slow_times: BTreeMap<NodeId, Instant>,
    /// Since when each disk that is slow now has been slow without interruption.
    first_slow_times: BTreeMap<NodeId, Instant>,
    /// The start of each disk's last persistent slowness, and its recovery time after that.
    relapses: BTreeMap<NodeId, (Instant, Duration)>,
}

impl SlowDiskTracker {
    pub fn update_nodes(&mut self, draft: &Draft) {
        let now = draft.state.now;
        self.last_slow_times.retain(|&node, last_slow_at| {
            if get_disk_speed(draft, node).is_some_and(|speed| speed != DiskSpeed::Fast)
                && (!shares_slow_disks(draft, node) || has_outlier_disk(draft, node))
            {
                *last_slow_at = now;
                let slow_from = *self.first_slow_times.entry(node).or_insert(now);
                if now - slow_from >= PERSISTENT_SLOWNESS_TIME {
                    let recovery_time = match self.relapses.get(&node) {
                        Some(&(start, time)) if start == slow_from => time,
                        Some(&(start, time)) if slow_from - start < MAX_RECOVERY_TIME * 2 => {
                            (time * 2).min(MAX_RECOVERY_TIME)
                        }
                        _ => RECOVERY_TIME,
                    };
                    self.relapses.insert(node, (slow_from, recovery_time));
                }
            } else {
                self.first_slow_times.remove(&node);
            }
            now - *last_slow_at < self.relapses.get(&node).map_or(RECOVERY_TIME, |it| it.1)
        });
        // The initial load saturates the disks unevenly.
        if draft.view.committed_checkpoint.is_none() {
            return;
        }
        for node in draft
            .observations
            .list_reports(now)
            .map(|report| report.node)
        {
            if (has_outlier_disk(draft, node) || has_emptied_slow_disk(draft, node))
                && self.last_slow_times.insert(node, now).is_none()
            {
                tracing::info!(%node, "avoiding a node with a slow disk as a log leader");
            }
        }
    }

    /// Returns whether the disk of `node` has been slow for [`PERSISTENT_SLOWNESS_TIME`].
    pub fn is_persistently_slow(&self, now: Instant, node: NodeId) -> bool {
        (self.first_slow_times.get(&node)).is_some_and(|&it| now - it >= PERSISTENT_SLOWNESS_TIME)
    }

    /// Returns whether `node` is avoided, and its disk has been slow for long enough to lose replicas.
    pub fn is_recovering_from_persistent_slowness(&self, node: NodeId) -> bool {
        self.last_slow_times.contains_key(&node) && self.relapses.contains_key(&node)
    }

    /// Returns when the disk of `node` was last slow, if the node is avoided.
    pub fn get_last_slow_time(&self, node: NodeId) -> Option<Instant> {
        self.last_slow_times.get(&node).copied()
    }
}

/// Returns whether the disk of `node` is slow, while the other replicas of some partition are fast,
/// or faster by more than [`MAX_SIMILAR_SYNC_TIME_RATIO`].
pub(super) fn has_outlier_disk(draft: &Draft, node: NodeId) -> bool {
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
pub(super) fn shares_slow_disks(draft: &Draft, node: NodeId) -> bool {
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
pub(super) fn has_emptied_slow_disk(draft: &Draft, node: NodeId) -> bool {
    draft.get_load(node).replica_count == 0
        && matches!(get_disk_speed(draft, node), Some(DiskSpeed::Slow(_)))
        && !shares_slow_disks(draft, node)
}

fn is_much_slower(sync_time: Duration, other_sync_time: Duration) -> bool {
    sync_time > other_sync_time.saturating_mul(MAX_SIMILAR_SYNC_TIME_RATIO)
}

pub(super) fn has_fast_disk(draft: &Draft, node: NodeId) -> bool {
    draft.view.is_live(node) && get_disk_speed(draft, node) == Some(DiskSpeed::Fast)
}

fn get_disk_speed(draft: &Draft, node: NodeId) -> Option<DiskSpeed> {
    let report = draft.observations.get_report(draft.state.now, node)?;
    Some(report.disk_speed)
}
