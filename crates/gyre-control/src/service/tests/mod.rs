//! Scenarios for whole clusters of Control services.

mod clocks;
mod cluster;
mod commands;
mod formation;
mod handovers;
mod random_faults;
mod reads;
mod removals;
mod replica_moves;
mod settings;
mod stored_files;
mod view_gossip;
mod witnesses;

use std::time::Duration;

use gyre_protocol::control::{
    AdminCommand, BlockReason, ControlError, ControlReply, ControlRequest, EncodedSummary,
    Redundancy,
};
use gyre_protocol::{Epoch, NodeId};

use self::cluster::{Cluster, START_TIME, build_summary};

const LATEST: ControlRequest = ControlRequest::GetLatest { allow_stale: false };

fn complete_epochs(cluster: &mut Cluster, epochs: std::ops::Range<Epoch>, run_length: u64) {
    let node = *cluster.processes.keys().next_back().unwrap();
    epochs
        .clone()
        .for_each(|epoch| cluster.offer_summary(node, build_summary(epoch, run_length)));
    cluster.run_until_announced(epochs.end - 1);
}

fn restart_cluster(cluster: &mut Cluster) {
    let nodes: Vec<_> = cluster.processes.keys().copied().collect();
    nodes.iter().for_each(|&node| cluster.cut_power(node));
    nodes.iter().for_each(|&node| cluster.start_node(node));
}

#[test]
fn summaries_are_committed_in_order_with_non_decreasing_times() {
    for node_count in [1, 2, 5] {
        let mut cluster = Cluster::start(node_count);
        let node = NodeId(node_count - 1);
        cluster.seal_epoch(1, START_TIME + 1100);
        cluster.offer_summary(
            node,
            EncodedSummary {
                sealed_at: START_TIME + 5,
                ..build_summary(2, 1)
            },
        );
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(
            cluster.call(node, LATEST),
            Ok(ControlReply::Latest(Some(build_summary(0, 1))))
        );

        cluster.offer_summary(NodeId(0), build_summary(1, 1));
        cluster.run_until_announced(2);
        let expected = EncodedSummary {
            sealed_at: START_TIME + 1100,
            ..build_summary(2, 1)
        };
        assert_eq!(
            cluster.call(node, LATEST),
            Ok(ControlReply::Latest(Some(expected)))
        );
    }
}

#[test]
fn history_is_readable_from_any_node_after_power_loss_and_pruning() {
    let mut cluster = Cluster::start(16);
    // No epoch may be sealed in the future, which would show that the clocks have gone back.
    (0..7).for_each(|_| cluster.run_for(Duration::from_secs(43)));
    complete_epochs(&mut cluster, 1..3000, 7);
    restart_cluster(&mut cluster);
    cluster.run_until_announced(2999);
    let node = NodeId(15);
    for (from, to, step) in [
        (0, 0, 1),
        (3, 2000, 1),
        (1, 2999, 13),
        (2, u64::MAX, 400),
        (2990, 3010, 1),
        (3000, 3001, 1),
    ] {
        let epochs = (from..=to.min(2999)).step_by(step).take(256);
        let expected =
            ControlReply::Summaries(epochs.map(|epoch| build_summary(epoch, 7)).collect());
        assert_eq!(
            cluster.call(
                node,
                ControlRequest::GetSummaries {
                    from,
                    to,
                    step: step as u64
                }
            ),
            Ok(expected)
        );
    }
    for (time, epoch) in [
        (999, None),
        (1000, Some(0)),
        (51_099, Some(500)),
        (u64::MAX, Some(2999)),
    ] {
        let expected =
            ControlReply::Summaries(Vec::from_iter(epoch.map(|epoch| build_summary(epoch, 7))));
        assert_eq!(
            cluster.call(
                node,
                ControlRequest::GetSummaryAt {
                    time: START_TIME.saturating_add(time)
                }
            ),
            Ok(expected)
        );
    }

    let prune_summaries = AdminCommand::PruneSummaries {
        before_epoch: 500,
        last_job_version: 0,
    };
    for command in [AdminCommand::PruneBefore(500), prune_summaries] {
        (cluster.call(node, ControlRequest::Administer(command))).unwrap();
    }
    let get_summary = |epoch| ControlRequest::GetSummaries {
        from: epoch,
        to: epoch,
        step: 1,
    };
    assert_eq!(
        cluster.call(node, get_summary(499)),
        Err(ControlError::Pruned {
            epoch: 499,
            oldest_epoch: 500
        })
    );
    assert_eq!(
        cluster.call(node, get_summary(500)),
        Ok(ControlReply::Summaries(vec![build_summary(500, 7)]))
    );
    assert!(matches!(
        cluster.call(
            node,
            ControlRequest::GetSummaryAt {
                time: START_TIME + 2000
            }
        ),
        Err(ControlError::Pruned { .. })
    ));
}

#[test]
fn isolated_node_refuses_latest_but_answers_status_and_stale_reads() {
    for is_leader in [false, true] {
        let mut cluster = Cluster::start(5);
        let node = if is_leader {
            cluster.find_leader().unwrap()
        } else {
            NodeId(3)
        };
        cluster.isolate_node(node);
        cluster.offer_summary(NodeId(4), build_summary(1, 1));
        cluster.run_until(|cluster| cluster.processes[&NodeId(4)].complete_epoch == Some(1));

        assert!(matches!(
            cluster.call(node, LATEST),
            Err(ControlError::Unavailable(_))
        ));
        let stale_reply = cluster.call(node, ControlRequest::GetLatest { allow_stale: true });
        assert_eq!(
            stale_reply,
            Ok(ControlReply::Latest(Some(build_summary(0, 1))))
        );
        let Ok(ControlReply::Status(status)) = cluster.call(node, ControlRequest::GetStatus) else {
            panic!("status must be answered without a quorum");
        };
        assert_eq!(
            (status.redundancy, status.complete_epoch),
            (Redundancy::Unknown, Some(0))
        );
        assert_eq!(status.blocked_on[0].reason, BlockReason::NoMetadataQuorum);

        cluster.network.blocked_links.clear();
        assert_eq!(
            cluster.call(node, LATEST),
            Ok(ControlReply::Latest(Some(build_summary(1, 1))))
        );
        cluster.run_until(|cluster| cluster.get_view(NodeId(4)).is_up(node));
    }
}

#[test]
fn failed_node_is_detected_and_the_tree_routes_around_it() {
    // Node 0 leads, node 5 has children, and node 90 is a leaf.
    for (failed_node, refuses_connections, limit_ms) in [
        (90, false, 1500),
        (5, false, 1500),
        (5, true, 600),
        (0, false, 3000),
        (0, true, 1500),
    ] {
        let mut cluster = Cluster::start(100);
        cluster.refuses_connections = refuses_connections;
        cluster.cut_power(NodeId(failed_node));
        cluster.offer_summary(NodeId(99), build_summary(1, 1));
        let elapsed = cluster.run_until(|cluster| {
            (cluster.processes.iter()).all(|(&node, process)| {
                process.complete_epoch == Some(1)
                    && !cluster.get_view(node).is_live(NodeId(failed_node))
            })
        });
        println!("node {failed_node}, refuses_connections {refuses_connections}: {elapsed:?}");
        assert!(
            elapsed <= Duration::from_millis(limit_ms),
            "node {failed_node} took {elapsed:?}"
        );
        cluster.run_for(Duration::from_secs(5));
        assert_eq!(
            cluster
                .get_view(NodeId(1))
                .nodes
                .values()
                .filter(|info| !info.state.is_live())
                .count(),
            1
        );
    }
}

#[test]
fn one_way_partition_is_detected_in_either_direction() {
    for is_outbound in [true, false] {
        let mut cluster = Cluster::start(20);
        let failed_node = NodeId(14);
        cluster.isolate_node(failed_node);
        cluster
            .network
            .blocked_links
            .retain(|&(from, _)| (from == failed_node) == is_outbound);
        let elapsed =
            cluster.run_until(|cluster| !cluster.get_view(NodeId(0)).is_live(failed_node));
        assert!(
            elapsed <= Duration::from_secs(4),
            "is_outbound {is_outbound} took {elapsed:?}"
        );
        let version = cluster.get_view(NodeId(0)).version;
        cluster.run_for(Duration::from_secs(10));
        assert_eq!(
            cluster.get_view(NodeId(0)).version,
            version,
            "no node flaps"
        );
    }
}

#[test]
fn metadata_replicas_can_all_be_replaced_and_a_stale_node_finds_them() {
    let mut cluster = Cluster::start(8);
    complete_epochs(&mut cluster, 1..1500, 1);
    cluster.cut_power(NodeId(7));
    for failed_node in (0..3).map(NodeId) {
        cluster.cut_power(failed_node);
        cluster.run_until(|cluster| {
            !cluster
                .get_view(NodeId(6))
                .metadata_replicas
                .contains(&failed_node)
        });
        cluster.run_for(Duration::from_secs(3));
    }
    cluster.start_node(NodeId(7));
    complete_epochs(&mut cluster, 1500..1501, 1);
    let reply = cluster.call(
        NodeId(7),
        ControlRequest::GetSummaries {
            from: 1,
            to: 1,
            step: 1,
        },
    );
    assert_eq!(
        reply,
        Ok(ControlReply::Summaries(vec![build_summary(1, 1)]))
    );
}

#[test]
fn wiped_replica_rejoins_under_a_new_id() {
    let mut cluster = Cluster::start(3);
    cluster.cut_power(NodeId(2));
    let node = cluster.join_node(NodeId(1), "host-2:7500");
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(
        cluster.get_view(node).metadata_replicas,
        [0, 1, 3].map(NodeId)
    );

    cluster.cut_power(NodeId(0));
    complete_epochs(&mut cluster, 1..2, 1);
}

#[test]
fn restart_without_a_replica_waits_until_the_operator_removes_it() {
    let mut cluster = Cluster::start(5);
    cluster.cut_power(NodeId(2));
    restart_cluster(&mut cluster);
    cluster.run_for(Duration::from_secs(15));
    assert!(
        cluster
            .processes
            .values()
            .all(|process| process.view.is_none())
    );

    cluster
        .call(
            NodeId(4),
            ControlRequest::Administer(AdminCommand::ForceRemove(NodeId(2))),
        )
        .unwrap();
    complete_epochs(&mut cluster, 1..2, 1);
}

#[test]
fn idle_epochs_take_little_disk_space() {
    let mut cluster = Cluster::start(3);
    let mut sizes = Vec::new();
    for round in 0..2 {
        complete_epochs(
            &mut cluster,
            round * 20_000 + 1..round * 20_000 + 20_001,
            u64::MAX,
        );
        cluster.run_for(Duration::from_secs(30));
        sizes.push(cluster.disks[&NodeId(0)].count_used_bytes());
    }
    let bytes_per_epoch = (sizes[1] - sizes[0]) / 20_000;
    println!("bytes_per_epoch {bytes_per_epoch}");
    assert!(
        bytes_per_epoch <= 100,
        "an idle epoch takes {bytes_per_epoch} bytes"
    );
}

#[test]
fn load_and_latency_do_not_grow_with_the_cluster() {
    for node_count in [30, 400] {
        let mut cluster = Cluster::start(node_count);
        cluster
            .processes
            .values_mut()
            .for_each(|process| process.packet_count = 0);
        for epoch in 1..=30 {
            cluster.offer_summary(NodeId(0), build_summary(epoch, 1));
            let elapsed = cluster.run_until_announced(epoch);
            assert!(
                elapsed <= Duration::from_millis(6),
                "announcing took {elapsed:?} at 1 ms per hop"
            );
            cluster.run_for(Duration::from_millis(100) - elapsed);
        }
        let max_packet_rate = cluster
            .processes
            .values()
            .map(|process| process.packet_count / 3)
            .max()
            .unwrap();
        println!("node_count {node_count}: max_packet_rate {max_packet_rate}");
        assert!(
            max_packet_rate <= 500,
            "a node of {node_count} handles {max_packet_rate} packets/s"
        );
    }
}

#[test]
fn summary_that_differs_from_the_committed_one_stops_its_worker_and_no_node() {
    let mut cluster = Cluster::start(5);
    let mut expected = Vec::new();
    let node_pairs = (0..5).flat_map(|first| (0..5).map(move |second| [first, second].map(NodeId)));
    for (nodes, epoch) in node_pairs.filter(|nodes| nodes[0] != nodes[1]).zip(1..) {
        let summaries = [1, 1000].map(|run_length| build_summary(epoch, run_length));
        cluster.offer_summary(nodes[0], summaries[0].clone());
        if epoch % 3 == 0 {
            cluster.run_until_announced(epoch);
        }
        cluster.offer_summary(nodes[1], summaries[1].clone());
        cluster.run_until_announced(epoch);
        let Ok(ControlReply::Latest(Some(committed))) = cluster.call(nodes[0], LATEST) else {
            panic!("epoch {epoch} must be readable");
        };
        let is_first_committed = committed.payload == summaries[0].payload;
        expected.push((nodes[usize::from(is_first_committed)], epoch));
    }
    expected.sort_unstable();
    assert_eq!(Vec::from_iter(cluster.differing_summaries), expected);
}
