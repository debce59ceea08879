//! The cost and the linearizability of `latest` in clusters that relay reads.

use std::collections::BTreeMap;
use std::time::Duration;

use gyre_protocol::NodeId;
use gyre_protocol::control::{ControlError, ControlReply, ControlRequest};

use super::cluster::{Cluster, build_summary};
use super::{LATEST, complete_epochs};

/// Completes ten epochs in one second, while the nodes take turns to read `latest`. Checks each
/// reply, and returns the longest latency.
fn run_queries(cluster: &mut Cluster, queries_per_millisecond: usize) -> Duration {
    let nodes: Vec<_> = cluster.processes.keys().copied().collect();
    let mut clients = nodes.iter().cycle().step_by(37);
    let (mut pending_reads, mut max_latency) = (BTreeMap::new(), Duration::ZERO);
    for millisecond in 0.. {
        let processes = cluster.processes.values();
        let announced_epoch =
            (processes.filter_map(|process| process.complete_epoch).max()).unwrap();
        if millisecond < 1000 {
            if millisecond % 100 == 0 {
                cluster.offer_summary(nodes[0], build_summary(announced_epoch + 1, 1));
            }
            for &node in clients.by_ref().take(queries_per_millisecond) {
                let request_id = cluster.send_request(node, LATEST);
                pending_reads.insert(request_id, (cluster.now, announced_epoch));
            }
        } else if pending_reads.is_empty() {
            break;
        }
        cluster.run_for(Duration::from_millis(1));
        for (request_id, reply) in std::mem::take(&mut cluster.replies) {
            let (sent_at, min_epoch) = pending_reads.remove(&request_id).unwrap();
            assert!(
                matches!(&reply, Ok(ControlReply::Latest(Some(summary))) if summary.epoch >= min_epoch),
                "expected at least epoch {min_epoch}, got {reply:?}"
            );
            max_latency = max_latency.max(cluster.now - sent_at);
        }
    }
    max_latency
}

#[test]
fn leader_packet_rate_is_bounded_at_any_query_rate() {
    let mut cluster = Cluster::start(400);
    let leader = cluster.find_leader().unwrap();
    for queries_per_millisecond in [0, 1, 5] {
        let initial_count = cluster.processes[&leader].packet_count;
        let max_latency = run_queries(&mut cluster, queries_per_millisecond);
        let packet_rate = cluster.processes[&leader].packet_count - initial_count;
        println!("{queries_per_millisecond} queries/ms: {packet_rate} packets/s, {max_latency:?}");
        assert!(packet_rate <= 850, "packet_rate is {packet_rate}");
        assert!(max_latency <= Duration::from_millis(25), "{max_latency:?}");
    }
}

#[test]
fn reads_bypass_a_silent_relay() {
    let mut cluster = Cluster::start(40);
    cluster.cut_power(NodeId(1));
    let max_latency = run_queries(&mut cluster, 1);
    assert!(max_latency <= Duration::from_millis(70), "{max_latency:?}");
}

#[test]
fn deposed_leader_confirms_no_read_for_its_children() {
    let mut cluster = Cluster::start(40);
    let (old_leader, child) = (NodeId(0), NodeId(14));
    cluster.isolate_node(old_leader);
    cluster.isolate_node(child);
    cluster.network.blocked_links.remove(&(old_leader, child));
    cluster.network.blocked_links.remove(&(child, old_leader));
    // While it is frozen, the leader does not notice that it has lost its quorum.
    let frozen_process = cluster.processes.remove(&old_leader).unwrap();
    cluster.offer_summary(NodeId(4), build_summary(1, 1));
    cluster.run_until(|cluster| cluster.processes[&NodeId(4)].complete_epoch == Some(1));
    cluster.processes.insert(old_leader, frozen_process);

    let reply = cluster.call(child, LATEST);
    assert!(
        matches!(reply, Err(ControlError::Unavailable(_))),
        "{reply:?}"
    );
}

#[test]
fn searches_for_summaries_take_turns_in_short_slices() {
    let (mut cluster, node) = (Cluster::start(1), NodeId(0));
    complete_epochs(&mut cluster, 1..3000, 7);
    (cluster.processes[&node].clock).set_tick(Duration::from_millis(1));
    let request = ControlRequest::GetSummaries {
        from: 0,
        to: 2999,
        step: 20,
    };
    for _ in 0..20 {
        cluster.send_request(node, request.clone());
    }
    assert!(cluster.call(node, LATEST).is_ok());
    assert!(cluster.replies.len() <= 2, "{}", cluster.replies.len());
    let duration = cluster.run_until(|cluster| cluster.replies.len() == 20);
    assert!(duration <= Duration::from_millis(400), "{duration:?}");
    for reply in cluster.replies.values() {
        let Ok(ControlReply::Summaries(summaries)) = reply else {
            panic!("expected summaries, got {reply:?}");
        };
        assert!((1..10).contains(&summaries.len()), "{}", summaries.len());
        let expected = (0..).step_by(20).map(|epoch| build_summary(epoch, 7));
        assert_eq!(*summaries, Vec::from_iter(expected.take(summaries.len())));
    }
}
