//! Changes of the metadata leader that no failure causes.

use std::time::Duration;

use gyre_protocol::NodeId;
use gyre_protocol::control::{ControlReply, ControlRequest};

use super::cluster::{Cluster, build_summary};

const EPOCH_INTERVAL: Duration = Duration::from_millis(100);

/// Offers `epoch_count` epochs and calls `visit` after each. Returns the successive leaders.
fn list_leaders(
    cluster: &mut Cluster,
    epoch_count: u64,
    mut visit: impl FnMut(&mut Cluster),
) -> Vec<NodeId> {
    let mut leaders = Vec::new();
    for epoch in 1..=epoch_count {
        cluster.offer_summary(NodeId(3), build_summary(epoch, 1));
        cluster.run_for(EPOCH_INTERVAL);
        leaders.extend(cluster.find_leader());
        visit(cluster);
    }
    cluster.run_until_announced(epoch_count);
    leaders.dedup();
    leaders
}

/// Returns a cluster in which every commit takes over 100 ms, whichever replica leads.
fn start_slow_cluster() -> Cluster {
    let mut cluster = Cluster::start(4);
    cluster.send_delays = ((0..4).map(|node| (NodeId(node), Duration::from_millis(70)))).collect();
    cluster
}

#[test]
fn slow_leader_hands_over() {
    let mut cluster = Cluster::start(4);
    let leader = cluster.find_leader().unwrap();
    (cluster.send_delays).insert(leader, Duration::from_millis(140));
    let leaders = list_leaders(&mut cluster, 200, |_| {});
    assert_eq!((leaders.len(), leaders[0]), (2, leader), "{leaders:?}");
}

#[test]
fn equally_slow_replicas_hand_over_only_once() {
    let leaders = list_leaders(&mut start_slow_cluster(), 3000, |_| {});
    assert_eq!(leaders.len(), 2, "{leaders:?}");
}

#[test]
fn status_comes_from_a_leader_during_a_handover() {
    let mut cluster = start_slow_cluster();
    let leaders = list_leaders(&mut cluster, 100, |cluster| {
        for node in (0..4).map(NodeId) {
            cluster.send_request(node, ControlRequest::GetStatus);
        }
    });
    assert_eq!(leaders.len(), 2, "{leaders:?}");
    cluster.run_until(|cluster| cluster.replies.len() == 400);
    for reply in cluster.replies.values() {
        assert!(
            matches!(reply, Ok(ControlReply::Status(status)) if status.metadata_leader.is_some()),
            "{reply:?}"
        );
    }
}
