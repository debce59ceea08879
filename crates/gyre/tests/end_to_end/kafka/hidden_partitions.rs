//! Producers can learn of new partitions from a broker that does not answer the bridge.

use std::time::{Duration, UNIX_EPOCH};

use super::bridge::*;
use super::fake_broker::{BrokerState, FakeBroker};
use super::key_order::{ASSUMPTION, wait_until_saved};
use super::key_proofs::{produce_hashed_round, wait_for_partitioner};
use crate::support::*;

const OPTION: &str = "--assume no-hidden-partitions";

/// Returns two brokers, and a bridge that has saved event 0 of key 3 from their only partition.
fn start_keyed_bridge(
    is_last_broker_unlisted: bool,
    options: &str,
) -> (FakeBroker, Cluster, Process) {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(MANUAL_SEAL_JOB));
    broker.add_broker();
    broker.lock_state().is_last_broker_unlisted = is_last_broker_unlisted;
    broker.lock_state().partitions[0].append_keyed_event(3, 0, 0);
    let bridge = spawn_bridge(&cluster, &broker.format_options(), options);
    wait_for_cursor(&cluster, 0, 1);
    (broker, cluster, bridge)
}

/// Moves key 3 to a partition that broker 1 does not report, and back.
fn use_hidden_partition(state: &mut BrokerState) {
    state.stale_partition_count = Some(1);
    state.partitions.resize_with(2, Default::default);
    state.partitions[1].append_keyed_event(3, 1, 1000);
    state.partitions[0].append_keyed_event(3, 2, 2000);
}

#[test]
fn key_of_an_unreported_partition_keeps_its_order() {
    // A broker that has just joined counts too.
    for is_joining in [false, true] {
        let (broker, cluster, bridge) = start_keyed_bridge(is_joining, ASSUMPTION);
        {
            let mut state = broker.lock_state();
            (state.is_last_broker_down, state.is_last_broker_unlisted) = (true, false);
            use_hidden_partition(&mut state);
        }
        wait_until("the warning or the save", || {
            bridge.get_output().contains("until broker 2 answers")
                || read_cursor(&cluster, "0")["next_offset"] == 2
        });
        assert_eq!(read_saved_offsets(&cluster)[&3], [0]);
        {
            let mut state = broker.lock_state();
            (state.is_last_broker_down, state.stale_partition_count) = (false, None);
        }
        wait_until_saved(&broker, &cluster);
        assert_eq!(read_saved_offsets(&cluster)[&3], [0, 1, 2]);
    }
}

#[test]
fn keys_wait_for_a_failed_broker_only_while_it_is_listed() {
    let (broker, cluster, mut bridge) = start_keyed_bridge(false, "");
    broker.lock_state().is_last_broker_down = true;
    broker.lock_state().partitions[0].append_keyed_event(3, 1, 1);
    bridge.wait_for_output(OPTION);
    assert_eq!(read_cursor(&cluster, "0")["next_offset"], 1);
    broker.lock_state().is_last_broker_unlisted = true;
    wait_for_cursor(&cluster, 0, 2);
    {
        let mut state = broker.lock_state();
        (state.is_last_broker_down, state.is_last_broker_unlisted) = (false, false);
        state.partitions[0].append_keyed_event(3, 2, 2);
    }
    wait_for_cursor(&cluster, 0, 3);
    assert_eq!(read_saved_offsets(&cluster)[&3], [0, 1, 2]);
}

#[test]
fn options_waive_the_wait_for_a_failed_broker() {
    for options in [OPTION, "--ignore-keys"] {
        let (broker, cluster, _bridge) = start_keyed_bridge(false, options);
        broker.lock_state().is_last_broker_down = true;
        broker.lock_state().partitions[0].append_keyed_event(3, 1, 1);
        wait_for_cursor(&cluster, 0, 2);
        assert_eq!(read_saved_offsets(&cluster)[&3], [0, 1]);
    }
}

#[test]
fn partition_that_every_broker_has_hidden_stops_every_run() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(MANUAL_SEAL_JOB));
    let source = broker.format_options();
    use_hidden_partition(&mut broker.lock_state());
    run_to_end(&cluster, &source, "").unwrap();
    broker.lock_state().stale_partition_count = None;
    for partition_count in [2, 2, 3] {
        (broker.lock_state().partitions).resize_with(partition_count, Default::default);
        let error = run_to_end(&cluster, &source, "").unwrap_err();
        let expected = "from 1970-01-01T00:00:01Z to 1970-01-01T00:00:02Z may be reordered";
        assert!(
            error.contains(expected) && error.contains(OPTION),
            "{error}"
        );
    }
    run_to_end(&cluster, &source, OPTION).unwrap();
    broker.lock_state().partitions[1].append_keyed_event(3, 3, 3000);
    run_to_end(&cluster, &source, "").unwrap();
    assert_eq!(read_saved_offsets(&cluster)[&3], [2, 1, 3]);
}

#[test]
fn key_that_a_hidden_partition_moves_between_old_ones_stops_the_bridge() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(""));
    produce_hashed_round(&mut broker.lock_state(), 2, 0);
    run_to_end(&cluster, &broker.format_options(), "").unwrap();
    wait_for_partitioner(&cluster);
    {
        let mut state = broker.lock_state();
        state.stale_partition_count = Some(2);
        produce_hashed_round(&mut state, 3, 1);
    }
    let error = run_to_end(&cluster, &broker.format_options(), "").unwrap_err();
    assert!(error.contains("among 2 partitions"), "{error}");
    let saved = read_saved_offsets(&cluster);
    assert!(saved.values().all(|numbers| numbers.is_sorted()));
}

/// A known issue: nothing tells this from a partition that was added after the saved record.
#[test]
#[should_panic(expected = "the key is reordered")]
fn hidden_partition_with_later_timestamps_keeps_the_order_or_stops_the_bridge() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(MANUAL_SEAL_JOB));
    {
        let mut state = broker.lock_state();
        state.stale_partition_count = Some(1);
        state.partitions.resize_with(2, Default::default);
        state.partitions[1].append_keyed_event(3, 1, 2000);
        state.partitions[0].append_keyed_event(3, 2, 1000);
    }
    let first_result = run_to_end(&cluster, &broker.format_options(), "");
    broker.lock_state().stale_partition_count = None;
    if first_result.is_ok() && run_to_end(&cluster, &broker.format_options(), "").is_ok() {
        let saved = read_saved_offsets(&cluster);
        assert_eq!(saved[&3], [1, 2], "the key is reordered");
    }
}

#[test]
fn growth_of_a_busy_topic_does_not_stop_the_bridge() {
    const ROUND_COUNT: u64 = 2000;
    const KEYS: std::ops::Range<i32> = 10..20;
    let (broker, cluster, _bridge) = start_keyed_bridge(false, ASSUMPTION);
    for number in 0..ROUND_COUNT {
        std::thread::sleep(Duration::from_millis(4));
        let (mut state, partition_count) = (broker.lock_state(), 1 + number as usize / 200);
        // Producers use each new partition in the millisecond of its creation.
        (state.partitions).resize_with(partition_count, Default::default);
        let timestamp = UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
        for key in KEYS {
            let log = &mut state.partitions[key as usize % partition_count];
            log.append_keyed_event(key, number, timestamp);
        }
    }
    wait_until_saved(&broker, &cluster);
    let saved = read_saved_offsets(&cluster);
    for key in KEYS {
        assert_eq!(saved[&(key as u64)], Vec::from_iter(0..ROUND_COUNT));
    }
}
