//! A bridge outlives the nodes that it started with.

use super::bridge::*;
use super::fake_broker::FakeBroker;
use crate::support::*;

#[test]
fn bridge_continues_after_its_only_node_is_replaced() {
    let (broker, mut cluster) = (FakeBroker::start(), Cluster::start_with_files(1, &[], ""));
    let options = format!("--url {}", cluster.ports.get_address(1));
    broker.lock_state().partitions[0].append_events(0, 0..5);
    let _bridge = spawn_bridge(&cluster, &broker.format_options(), &options);
    wait_for_cursor(&cluster, 0, 5);
    let _nodes = replace_only_node(&mut cluster);
    let api = cluster.get_api(1);
    broker.lock_state().partitions[0].append_events(0, 5..10);
    wait_until("the cursor", || {
        let producer = api
            .get_with_retries("/v1/producers/kafka:events@0")
            .expect_json();
        producer["cursor"]
            .as_str()
            .unwrap()
            .contains(r#""next_offset":10"#)
    });
}

#[test]
fn bridge_that_starts_without_a_quorum_waits_for_it() {
    let (broker, mut deployment) = (FakeBroker::start(), Deployment::start(3, ""));
    broker.lock_state().partitions[0].append_events(0, 0..5);
    let api = deployment.get_api(0);
    api.wait_until_healthy(3);
    (1..3).for_each(|index| deployment.kill_node(index));
    let (source, token) = (broker.format_options(), deployment.read_token("write"));
    let arguments = format!(
        "kafka {source} --url {} --ca bundle/client/ca.pem --token {token} --retry-timeout 1s",
        api.url
    );
    let mut bridge = Process::spawn(deployment.path(), &arguments);
    bridge.wait_for_output("(HTTP 503); retrying");
    (1..3).for_each(|index| deployment.start_node(index));
    bridge.wait_for_output("partitions of events");
}

/// Restores a backup that lacks records of partition 0, and then appends `later_record_count` to partition 1.
fn assert_bridge_stops_after_restore(later_record_count: u64) {
    let (broker, mut cluster) = (FakeBroker::start(), Cluster::start_with_files(1, &[], ""));
    (broker.lock_state().partitions).resize_with(2, Default::default);
    broker.lock_state().partitions[0].append_events(0, 0..5);
    broker.lock_state().partitions[1].append_events(1, 0..5);
    let bridge = spawn_bridge(&cluster, &broker.format_options(), "--ignore-keys");
    (0..2).for_each(|partition| wait_for_cursor(&cluster, partition, 5));
    cluster.run_client(0, "backup backup");
    broker.lock_state().partitions[0].append_events(0, 5..10);
    wait_for_cursor(&cluster, 0, 10);
    cluster.stop();
    cluster.up_arguments =
        (cluster.up_arguments).replace("--data-dir data", "--data-dir restored --restore backup");
    cluster.restart();
    let end_offset = 5 + later_record_count;
    if later_record_count > 0 {
        broker.lock_state().partitions[1].append_events(1, 5..end_offset);
    }
    expect_failure(bridge, "the cluster was restored or replaced");

    run_to_end(&cluster, &broker.format_options(), "--ignore-keys").unwrap();
    let expected = [(0, (0..10).collect()), (1, (0..end_offset).collect())];
    assert_eq!(read_saved_offsets(&cluster), expected.into());
}

#[test]
fn idle_bridge_stops_at_a_restored_cluster() {
    assert_bridge_stops_after_restore(0);
}

#[test]
fn bridge_with_records_of_another_partition_stops_at_a_restored_cluster() {
    assert_bridge_stops_after_restore(5);
}
