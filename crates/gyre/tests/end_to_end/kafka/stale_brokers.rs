//! Brokers with an outdated log or outdated metadata. The bridge must wait, and skip nothing.

use kafka_protocol::ResponseError;

use super::bridge::*;
use super::fake_broker::FakeBroker;
use super::topic_changes::{create_log, start_caught_up_bridge};
use crate::support::*;

#[test]
fn end_of_a_lagging_replica_is_neither_skipped_nor_reported_as_a_loss() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(""));
    // In the second run, the replica ends before the last saved record.
    for (numbers, replica_end_offset, fetch_count) in [(0..10, 4, 200), (10..20, 9, 20)] {
        broker.lock_state().partitions[0].append_events(0, numbers.clone());
        broker.lock_state().partitions[0].replica_end_offset = Some(replica_end_offset);
        let mut bridge = spawn_bridge(&cluster, &broker.format_options(), "--until-end");
        wait_for_fetches(&broker, fetch_count);
        broker.lock_state().partitions[0].replica_end_offset = None;
        let (status, output) = bridge.wait_for_exit();
        assert!(status.success(), "{output}");
        assert_eq!(
            read_saved_offsets(&cluster)[&0],
            Vec::from_iter(0..numbers.end)
        );
    }
}

#[test]
fn until_end_copies_a_partition_that_one_broker_does_not_report() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(""));
    broker.add_broker();
    broker.lock_state().stale_partition_count = Some(1);
    broker.lock_state().partitions.push(create_log(1, 0..3));
    let mut bridge = spawn_bridge(&cluster, &broker.format_options(), "--until-end");
    wait_until("the bridge's partition count", || {
        let output = bridge.get_output();
        output.contains("reading ") || output.contains("cannot list the offsets")
    });
    assert!(!bridge.get_output().contains("reading 1 partitions"));
    broker.lock_state().stale_partition_count = None;
    let (status, output) = bridge.wait_for_exit();
    assert!(status.success(), "{output}");
    assert_eq!(read_saved_offsets(&cluster), [(1, vec![0, 1, 2])].into());
}

#[test]
fn failed_fetch_is_retried() {
    let (broker, cluster, _bridge) = start_caught_up_bridge(0xa, "");
    broker.lock_state().partitions[0].next_fetch_error = Some(ResponseError::UnknownServerError);
    broker.lock_state().partitions[0].append_events(0, 10..20);
    wait_for_cursor(&cluster, 0, 20);
    assert_eq!(read_saved_offsets(&cluster)[&0], Vec::from_iter(0..20));
}

#[test]
fn broker_without_metadata_does_not_count_as_a_deleted_topic() {
    let options =
        "-X topic.metadata.propagation.max.ms=0 -X topic.metadata.refresh.interval.ms=200";
    let (broker, cluster, _bridge) = start_caught_up_bridge(0xa, options);
    broker.lock_state().lacks_metadata = true;
    broker.lock_state().partitions[0].append_events(0, 10..15);
    // A topic that is reported as unknown for 6 s by a broker that has metadata counts as deleted.
    std::thread::sleep(std::time::Duration::from_secs(7));
    broker.lock_state().lacks_metadata = false;
    broker.lock_state().partitions[0].append_events(0, 15..20);
    wait_for_cursor(&cluster, 0, 20);
    assert_eq!(read_saved_offsets(&cluster)[&0], Vec::from_iter(0..20));
}
