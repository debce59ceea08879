//! The changes of the view that pongs carry.

use std::time::Duration;

use gyre_protocol::control::{ControlMessage, ControlPeerMessage};
use gyre_protocol::{Address, Envelope, Instant, Message, NodeId, Outbox, Output};

use super::cluster::Cluster;

/// Makes `peer` ping `node` ten times at `view_version`. Returns the numbers of views and deltas in the pongs.
fn count_changes(
    cluster: &mut Cluster,
    node: NodeId,
    peer: NodeId,
    view_version: u64,
) -> [usize; 2] {
    let process = cluster.processes.get_mut(&node).unwrap();
    let now = Instant::from_origin(cluster.now - process.started_at);
    let (service, mut outbox) = (&mut process.host.service, Outbox::default());
    for _ in 0..10 {
        let ping = service.build_ping(Some(view_version));
        (service.handle_peer_message(now, peer, ping, &mut outbox)).unwrap();
    }
    let mut counts = [0, 0];
    for output in outbox.drain() {
        let Output::Send(Envelope {
            to,
            message:
                Message::Control(ControlMessage::Peer(ControlPeerMessage::Pong {
                    view,
                    view_deltas,
                    ..
                })),
            ..
        }) = output
        else {
            panic!("expected a pong, got {output:?}");
        };
        assert_eq!(to, Address::control(peer));
        counts[0] += usize::from(view.is_some());
        counts[1] += view_deltas.len();
    }
    counts
}

#[test]
fn repeated_pings_get_each_change_once_until_it_counts_as_lost() {
    let mut cluster = Cluster::start(5);
    let (leader, peer) = (cluster.find_leader().unwrap(), NodeId(4));
    let old_version = cluster.get_view(leader).version;
    let new_node = cluster.join_node(leader, "new-host:7000");
    cluster.run_for(Duration::from_secs(10));
    let delta_count = (cluster.get_view(leader).version - old_version) as usize;
    for _ in 0..2 {
        assert_eq!(
            count_changes(&mut cluster, leader, peer, old_version),
            [0, delta_count]
        );
        // A node that has joined lacks the earlier deltas.
        assert_eq!(
            count_changes(&mut cluster, new_node, peer, old_version),
            [1, 0]
        );
        cluster.run_for(Duration::from_secs(4));
    }
}
