//! A broker that fails must delay only the partitions that it leads.

use std::time::Duration;

use super::bridge::*;
use super::broker::{MockBroker, TOPIC, Topic, start_mock_brokers};
use crate::support::*;

/// Returns two brokers, of which broker `index + 1` leads partition `index`, and a cluster that has
/// saved the offsets 0 to 4 of both partitions.
fn start_copied_topic() -> (MockBroker, Topic, Cluster) {
    let ((brokers, topic), cluster) = (start_mock_brokers(2, 2), Cluster::start(""));
    for index in 0..2 {
        (brokers.partition_leader(TOPIC, index, Some(index + 1))).unwrap();
    }
    (0..2).for_each(|index| topic.produce_events(index, 0..5));
    run_to_end(&cluster, &topic.options, "").unwrap();
    (brokers, topic, cluster)
}

fn assert_saved_offsets(cluster: &Cluster, end_offsets: [u64; 2]) {
    for (index, end_offset) in (0..).zip(end_offsets) {
        wait_for_cursor(cluster, index, end_offset);
    }
    let expected = (0..).zip(end_offsets.map(|end_offset| Vec::from_iter(0..end_offset)));
    assert_eq!(read_saved_offsets(cluster), expected.collect());
}

#[test]
fn leaderless_partition_does_not_delay_the_start_of_the_others() {
    let (brokers, topic, cluster) = start_copied_topic();
    (0..2).for_each(|index| topic.produce_events(index, 5..10));
    brokers.partition_leader(TOPIC, 0, None).unwrap();
    let mut bridge = spawn_bridge(&cluster, &topic.options, "");
    bridge.wait_for_output("waiting for a leader of events partitions [0]");
    assert_saved_offsets(&cluster, [5, 10]);
    bridge.wait_for_output("lag 0 records in the available partitions; 1 unavailable");
    brokers.partition_leader(TOPIC, 0, Some(2)).unwrap();
    assert_saved_offsets(&cluster, [10, 10]);
}

#[test]
fn hung_broker_does_not_delay_the_partitions_of_the_others() {
    let (brokers, topic, cluster) = start_copied_topic();
    let _bridge = spawn_bridge(&cluster, &topic.options, "");
    (0..2).for_each(|index| topic.produce_events(index, 5..10));
    assert_saved_offsets(&cluster, [10, 10]);
    (brokers.broker_round_trip_time(1, Duration::from_secs(1000))).unwrap();
    topic.produce_events(1, 10..15);
    assert_saved_offsets(&cluster, [10, 15]);
}
