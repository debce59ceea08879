//! Topics that are recreated, truncated, compacted or extended. No record may be lost silently.

use std::ops::Range;

use super::bridge::*;
use super::broker::start_tansu;
use super::fake_broker::{FakeBroker, PartitionLog};
use crate::support::*;

pub fn create_log(partition: i32, numbers: Range<u64>) -> PartitionLog {
    let mut log = PartitionLog::default();
    log.append_events(partition, numbers);
    log
}

/// Returns a broker whose topic has `topic_id`, and a bridge that has saved its offsets 0 to 9.
pub fn start_caught_up_bridge(topic_id: u128, options: &str) -> (FakeBroker, Cluster, Process) {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(""));
    broker.lock_state().topic_id = topic_id;
    broker.lock_state().partitions[0].append_events(0, 0..10);
    let bridge = spawn_bridge(&cluster, &broker.format_options(), options);
    wait_for_cursor(&cluster, 0, 10);
    (broker, cluster, bridge)
}

#[test]
fn recreated_topic_that_has_outgrown_the_cursor_stops_the_bridge() {
    let (broker, cluster, bridge) = start_caught_up_bridge(0xa, "");
    {
        let mut state = broker.lock_state();
        (state.topic_id, state.partitions) = (0xb, vec![create_log(0, 100..120)]);
        // Only the id tells the topics apart, because the last record that was read has expired.
        state.partitions[0].truncate_to(10..20);
    }
    let expected = "0b, but the saved offsets belong to id";
    expect_failure(bridge, expected);
    let error = run_to_end(&cluster, &broker.format_options(), "--skip-deleted").unwrap_err();
    assert!(error.contains(expected), "{error}");
    assert_eq!(read_saved_offsets(&cluster)[&0], Vec::from_iter(0..10));
}

#[test]
fn reused_offsets_stop_the_bridge_without_a_topic_id() {
    let options = "--skip-deleted --assume no-recreation";
    let (broker, cluster, bridge) = start_caught_up_bridge(0, options);
    broker.lock_state().partitions[0].truncate_to(0..9);
    let too_short = "ends at offset 9, but offset 10 is next";
    expect_failure(bridge, too_short);
    let replaced = "offset 9 of events partition 0 holds another record";
    for expected in [too_short, replaced] {
        let error = run_to_end(&cluster, &broker.format_options(), options).unwrap_err();
        assert!(error.contains(expected), "{error}");
        broker.lock_state().partitions[0].append_events(0, 100..110);
    }
    assert_eq!(read_saved_offsets(&cluster)[&0], Vec::from_iter(0..10));
}

#[test]
fn compaction_of_the_last_read_record_stops_the_bridge_unless_it_may_skip() {
    let (broker, cluster, _) = start_caught_up_bridge(0xa, "");
    let source = broker.format_options();
    broker.lock_state().partitions[0].append_events(0, 10..15);
    broker.lock_state().partitions[0].compact_records(5..12);
    let expected = "compacted or truncated offset 9";
    let error = run_to_end(&cluster, &source, "").unwrap_err();
    let output = run_to_end(&cluster, &source, "--skip-deleted").unwrap();
    assert!(error.contains(expected) && output.contains(expected));

    // Neither compaction before the last read record nor retention up to the cursor loses anything.
    broker.lock_state().partitions[0].compact_records(0..14);
    run_to_end(&cluster, &source, "").unwrap();
    broker.lock_state().partitions[0].truncate_to(15..15);
    broker.lock_state().partitions[0].append_events(0, 15..17);
    run_to_end(&cluster, &source, "--assume no-truncation").unwrap();
    let expected_offsets = Vec::from_iter((0..10).chain(12..17));
    assert_eq!(read_saved_offsets(&cluster)[&0], expected_offsets);
}

#[test]
fn compacted_topic_is_refused_unless_the_bridge_may_skip() {
    let (broker, cluster, _) = start_caught_up_bridge(0xa, "");
    let output = run_to_end(&cluster, &broker.format_options(), "").unwrap();
    assert!(!output.contains("cleanup.policy"), "{output}");
    broker.lock_state().is_compacted = true;
    let error = run_to_end(&cluster, &broker.format_options(), "").unwrap_err();
    assert!(
        error.contains("cleanup.policy \"compact,delete\""),
        "{error}"
    );
    run_to_end(&cluster, &broker.format_options(), "--skip-deleted").unwrap();
}

#[test]
fn deleted_records_of_a_new_partition_stop_the_bridge() {
    let (broker, cluster, _) = start_caught_up_bridge(0xa, "");
    let mut log = create_log(1, 0..6);
    log.truncate_to(4..6);
    broker.lock_state().partitions.push(log);
    let error = run_to_end(&cluster, &broker.format_options(), "").unwrap_err();
    let expected = "deleted offsets 0 to 3 of events partition 1";
    assert!(error.contains(expected), "{error}");
}

#[test]
fn start_applies_once_and_not_after_an_outage_or_to_new_partitions() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(""));
    let source = broker.format_options() + " --start latest";
    let append_events = |numbers| broker.lock_state().partitions[0].append_events(0, numbers);
    append_events(0..5);
    run_to_end(&cluster, &source, "").unwrap();
    append_events(5..10);
    // The broker has no group coordinator, so each commit stays pending for this long.
    let mut bridge = spawn_bridge(&cluster, &source, "-X session.timeout.ms=300000");
    wait_for_cursor(&cluster, 0, 10);

    broker.lock_state().is_down = true;
    bridge.wait_for_output("no Kafka broker answers");
    append_events(10..15);
    broker.lock_state().is_down = false;
    bridge.wait_for_output("lag 0 records");

    broker.lock_state().partitions.push(create_log(1, 0..3));
    wait_for_cursor(&cluster, 1, 3);
    append_events(15..20);
    wait_for_cursor(&cluster, 0, 20);
    assert!(bridge.stop(libc::SIGTERM).success());
    broker.lock_state().partitions.push(create_log(2, 0..4));
    run_to_end(&cluster, &source, "").unwrap();
    let expected = (0..).zip([5..20, 0..3, 0..4].map(Vec::from_iter));
    assert_eq!(read_saved_offsets(&cluster), expected.collect());
}

#[test]
fn long_election_for_a_new_partition_does_not_stop_the_bridge() {
    let (broker, cluster, bridge) = start_caught_up_bridge(0xa, "");
    broker.lock_state().lacks_offsets = true;
    broker.lock_state().partitions.push(create_log(1, 0..3));
    wait_until("many retries", || {
        bridge
            .get_output()
            .matches("cannot list the offsets")
            .count()
            > 16
    });
    broker.lock_state().lacks_offsets = false;
    wait_for_cursor(&cluster, 1, 3);
}

#[test]
fn deleting_the_topic_on_tansu_is_an_error_and_not_a_crash() {
    let Some((broker, mut topic)) = start_tansu(1) else {
        return;
    };
    let cluster = Cluster::start("");
    topic.produce_events(0, 0..3);
    let bridge = spawn_bridge(&cluster, &topic.options, "");
    wait_for_cursor(&cluster, 0, 3);
    broker.delete_topic(&topic);
    expect_failure(bridge, "topic events was deleted");

    broker.create_topic(&topic, 1);
    topic.reconnect_producer(&[]);
    topic.produce_events(0, 100..110);
    let error = run_to_end(&cluster, &topic.options, "").unwrap_err();
    assert!(error.contains("the saved offsets belong to id"), "{error}");
}

#[test]
fn truncation_of_an_aborted_transaction_stops_the_bridge() {
    // The last read record exists, has expired, or has never existed.
    for (record_count, first_offset) in [(3, 0), (3, 4), (0, 0)] {
        let (broker, cluster) = (FakeBroker::start(), Cluster::start_with_files(1, &[], ""));
        let mut log = create_log(0, 0..record_count);
        log.begin_transaction();
        log.append_events(0, 10..15);
        log.end_transaction(false);
        broker.lock_state().partitions[0] = log;
        run_to_end(&cluster, &broker.format_transactional_options(), "").unwrap();
        let mut log = create_log(0, 0..20);
        log.truncate_to(first_offset..20);
        broker.lock_state().partitions[0] = log;
        let error = run_to_end(
            &cluster,
            &broker.format_transactional_options(),
            "--assume no-truncation",
        )
        .unwrap_err();
        assert!(error.contains("held none when it was read"), "{error}");
    }
}

#[test]
fn truncation_before_the_first_record_after_start_latest_stops_the_bridge() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(""));
    broker.lock_state().partitions[0].append_events(0, 0..10);
    run_to_end(&cluster, &broker.format_options(), "--start latest").unwrap();
    broker.lock_state().partitions[0].truncate_to(0..5);
    broker.lock_state().partitions[0].append_events(0, 100..110);
    let error = run_to_end(&cluster, &broker.format_options(), "").unwrap_err();
    assert!(error.contains("holds another record"), "{error}");
    assert!(read_saved_offsets(&cluster).is_empty());
}

#[test]
fn compaction_that_is_enabled_later_or_cannot_be_excluded_stops_the_bridge() {
    let (broker, cluster, bridge) = start_caught_up_bridge(0xa, "");
    broker.lock_state().is_compacted = true;
    expect_failure(bridge, "cleanup.policy \"compact,delete\"");
    broker.lock_state().denies_configs = true;
    let error = run_to_end(&cluster, &broker.format_options(), "").unwrap_err();
    assert!(error.contains("grant the DescribeConfigs"), "{error}");
    run_to_end(&cluster, &broker.format_options(), "--skip-deleted").unwrap();
}

/// Applies `change` to a partition whose offsets 0 to 9 are saved. Asserts that the bridge does not pass
/// `max_offset` without `assumption`, and returns the further events that it saves with it.
fn copy_with_required_assumption(
    change: fn(&mut PartitionLog),
    max_offset: u64,
    assumption: &str,
) -> Vec<u64> {
    let (broker, cluster, _) = start_caught_up_bridge(0xa, "");
    change(&mut broker.lock_state().partitions[0]);
    let option = format!("--assume {assumption}");
    for _ in 0..2 {
        let error = run_to_end(&cluster, &broker.format_options(), "").unwrap_err();
        assert!(error.contains(&option), "{error}");
    }
    assert!(read_cursor(&cluster, "0")["next_offset"].as_u64() <= Some(max_offset));
    run_to_end(&cluster, &broker.format_options(), &option).unwrap();
    read_saved_offsets(&cluster)[&0][10..].to_vec()
}

#[test]
fn compaction_that_is_disabled_again_before_a_restart_stops_the_bridge() {
    let change = |log: &mut PartitionLog| {
        log.append_events(0, 10..15);
        log.compact_records(11..13);
    };
    assert_eq!(
        copy_with_required_assumption(change, 11, "no-compaction"),
        [10, 13, 14]
    );
}

#[test]
fn gap_at_the_end_of_a_partition_stops_the_bridge() {
    let change = |log: &mut PartitionLog| {
        log.begin_transaction();
        log.append_events(0, 10..13);
        log.end_transaction(true);
        log.compact_records(11..13);
    };
    assert_eq!(
        copy_with_required_assumption(change, 11, "no-compaction"),
        [10]
    );
}

#[test]
fn truncation_whose_reused_offsets_have_expired_stops_the_bridge() {
    let change = |log: &mut PartitionLog| {
        log.truncate_to(0..5);
        log.append_events(0, 100..110);
        log.truncate_to(10..15);
    };
    assert_eq!(
        copy_with_required_assumption(change, 10, "no-truncation"),
        Vec::from_iter(105..110)
    );
}

#[test]
fn topic_without_an_id_is_refused_with_or_without_saved_offsets() {
    let option = "--assume no-recreation";
    let (broker, cluster, _) = start_caught_up_bridge(0, option);
    let mut log = create_log(0, 100..115);
    log.truncate_to(10..15);
    broker.lock_state().partitions[0] = log;
    for options in ["", "--skip-deleted", "--name other"] {
        let error = run_to_end(&cluster, &broker.format_options(), options).unwrap_err();
        assert!(error.contains(option), "{error}");
    }
    assert_eq!(read_saved_offsets(&cluster)[&0], Vec::from_iter(0..10));
}

#[test]
fn cursor_without_a_topic_id_continues_after_an_upgrade_of_the_brokers() {
    let (broker, cluster, _) = start_caught_up_bridge(0, "--assume no-recreation");
    broker.lock_state().topic_id = 0xa;
    broker.lock_state().partitions[0].append_events(0, 10..15);
    run_to_end(&cluster, &broker.format_options(), "").unwrap();
    assert_eq!(read_saved_offsets(&cluster)[&0], Vec::from_iter(0..15));
}
