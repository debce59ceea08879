//! Adding partitions moves keys between them. The records of a key must still apply in order,
//! which takes [`ASSUMPTION`] if they exist at the same time.

use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use gyre_model::mix;

use super::bridge::*;
use super::fake_broker::{BrokerState, FakeBroker};
use crate::support::*;

pub const KEY_COUNT: i32 = 600;
pub const ASSUMPTION: &str = "--assume ordered-timestamps";

/// Extends the topic to `partition_count`, and produces the event `number` of every key.
pub fn produce_round(state: &mut BrokerState, partition_count: usize, number: u64) {
    let total_count = partition_count.max(state.partitions.len());
    (state.partitions).resize_with(total_count, Default::default);
    for key in 0..KEY_COUNT {
        let timestamp = number as i64 * i64::from(KEY_COUNT) + i64::from(key);
        state.partitions[key as usize % partition_count].append_keyed_event(key, number, timestamp);
    }
}

pub fn format_ordered_options(broker: &FakeBroker) -> String {
    format!("{} {ASSUMPTION}", broker.format_options())
}

#[track_caller]
pub fn assert_keys_in_order(cluster: &Cluster, numbers: Range<u64>) {
    let (expected, saved) = (Vec::from_iter(numbers), read_saved_offsets(cluster));
    let ordered_key_count = (0..KEY_COUNT as u64).filter(|key| saved[key] == expected);
    assert_eq!(ordered_key_count.count(), KEY_COUNT as usize);
}

pub fn wait_until_saved(broker: &FakeBroker, cluster: &Cluster) {
    let partition_count = broker.lock_state().partitions.len();
    for index in 0..partition_count {
        let end_offset = broker.lock_state().partitions[index].get_end_offset(false);
        wait_for_cursor(cluster, index as i32, end_offset as u64);
    }
}

#[test]
fn backlog_that_spans_new_partitions_applies_in_order() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(MANUAL_SEAL_JOB));
    broker.lock_state().partitions[0].max_fetch_record_count = Some(100);
    // The first run cannot know that the topic has grown. Keys also move between old partitions.
    for numbers in [0..2, 2..5] {
        for number in numbers.clone() {
            let partition_count = [2, 3, 3, 4, 7][number as usize];
            produce_round(&mut broker.lock_state(), partition_count, number);
        }
        run_to_end(&cluster, &format_ordered_options(&broker), "").unwrap();
        assert_keys_in_order(&cluster, 0..numbers.end);
    }
}

#[test]
fn running_bridge_keeps_the_order_if_producers_use_new_partitions_late() {
    check_order_under_running_bridges(1);
}

#[test]
fn keys_that_move_between_shards_keep_their_order() {
    check_order_under_running_bridges(3);
}

fn check_order_under_running_bridges(shard_count: usize) {
    let broker = FakeBroker::start();
    let cluster = Cluster::start("[epochs]\ninterval_ms = 500\n");
    produce_round(&mut broker.lock_state(), 2, 0);
    let mut bridges = spawn_shards(&cluster, &format_ordered_options(&broker), shard_count);
    for bridge in &mut bridges {
        // A shard that starts after the merge has begun waits instead of reading.
        bridge.wait_for_output("partitions of events");
    }
    wait_until_saved(&broker, &cluster);
    {
        let mut state = broker.lock_state();
        produce_round(&mut state, 2, 1);
        produce_round(&mut state, 3, 2);
        state.partitions.resize_with(5, Default::default);
    }
    wait_until_saved(&broker, &cluster);
    {
        let mut state = broker.lock_state();
        produce_round(&mut state, 3, 3);
        produce_round(&mut state, 5, 4);
    }
    wait_until_saved(&broker, &cluster);
    assert_keys_in_order(&cluster, 0..5);
}

#[test]
fn moved_keys_wait_for_an_open_transaction_across_a_crash() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(""));
    produce_round(&mut broker.lock_state(), 2, 0);
    broker.lock_state().partitions[1].begin_transaction();
    produce_round(&mut broker.lock_state(), 2, 1);
    produce_round(&mut broker.lock_state(), 3, 2);
    // The records that wait exceed the memory for them.
    broker.lock_state().partitions[2].append_blank_records(100, 900_000);
    broker.lock_state().partitions[2].max_fetch_record_count = Some(20);
    produce_round(&mut broker.lock_state(), 3, 3);
    let spawn_waiting_bridge = || {
        let mut bridge = spawn_bridge(&cluster, &broker.format_transactional_options(), ASSUMPTION);
        bridge.wait_for_output("open transaction at offset 300 of events partition 1");
        bridge
    };
    spawn_waiting_bridge().stop(libc::SIGKILL);
    let _bridge = spawn_waiting_bridge();
    broker.lock_state().partitions[1].end_transaction(true);
    wait_until_saved(&broker, &cluster);
    assert_keys_in_order(&cluster, 0..4);
}

#[test]
fn crashes_during_a_merge_keep_the_order() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(MANUAL_SEAL_JOB));
    for number in 0..6 {
        let partition_count = number as usize + 2;
        produce_round(&mut broker.lock_state(), partition_count, number);
        broker.lock_state().partitions[number as usize].max_fetch_record_count = Some(20);
        for attempt in 0..2 {
            let mut bridge = spawn_bridge(&cluster, &format_ordered_options(&broker), "");
            bridge.wait_for_output("partitions of events");
            std::thread::sleep(Duration::from_millis(mix(2 * number + attempt) % 300));
            bridge.stop(libc::SIGKILL);
        }
    }
    run_to_end(&cluster, &format_ordered_options(&broker), "").unwrap();
    assert_keys_in_order(&cluster, 0..6);
}

#[test]
fn restarted_merge_waits_for_the_seal_of_the_saved_keys() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(MANUAL_SEAL_JOB));
    produce_round(&mut broker.lock_state(), 2, 0);
    (broker.lock_state().partitions).resize_with(3, Default::default);
    run_to_end(&cluster, &broker.format_options(), "").unwrap();
    produce_round(&mut broker.lock_state(), 3, 1);
    run_to_end(&cluster, &broker.format_options(), "").unwrap();
    assert_keys_in_order(&cluster, 0..2);
}

#[test]
fn first_run_keeps_the_order_if_producers_do_not_use_all_partitions_yet() {
    for shard_count in [1, 2] {
        let (broker, cluster) = (FakeBroker::start(), Cluster::start(MANUAL_SEAL_JOB));
        produce_round(&mut broker.lock_state(), 2, 0);
        (broker.lock_state().partitions).resize_with(3, Default::default);
        let _bridges = spawn_shards(&cluster, &format_ordered_options(&broker), shard_count);
        wait_until_saved(&broker, &cluster);
        for (number, partition_count) in [(1, 3), (2, 2), (3, 3)] {
            produce_round(&mut broker.lock_state(), partition_count, number);
        }
        wait_until_saved(&broker, &cluster);
        assert_keys_in_order(&cluster, 0..4);
    }
}

#[test]
fn broker_with_stale_metadata_does_not_hide_that_keys_have_moved() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(MANUAL_SEAL_JOB));
    broker.add_broker();
    produce_round(&mut broker.lock_state(), 2, 0);
    let _bridge = spawn_bridge(&cluster, &format_ordered_options(&broker), "");
    wait_until_saved(&broker, &cluster);
    {
        let mut state = broker.lock_state();
        state.stale_partition_count = Some(2);
        produce_round(&mut state, 2, 1);
        produce_round(&mut state, 3, 2);
    }
    std::thread::sleep(Duration::from_secs(1));
    broker.lock_state().stale_partition_count = None;
    wait_until_saved(&broker, &cluster);
    assert_keys_in_order(&cluster, 0..3);
}

#[test]
fn later_until_end_run_merges_too() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(MANUAL_SEAL_JOB));
    (broker.lock_state().partitions).resize_with(3, Default::default);
    produce_round(&mut broker.lock_state(), 2, 0);
    run_to_end(&cluster, &format_ordered_options(&broker), "").unwrap();
    produce_round(&mut broker.lock_state(), 2, 1);
    produce_round(&mut broker.lock_state(), 3, 2);
    run_to_end(&cluster, &format_ordered_options(&broker), "").unwrap();
    assert_keys_in_order(&cluster, 0..3);
}

#[test]
fn key_that_moves_between_the_end_offsets_of_two_partitions_keeps_its_order() {
    for is_first_run in [false, true] {
        let (broker, cluster) = (FakeBroker::start(), Cluster::start(MANUAL_SEAL_JOB));
        if !is_first_run {
            run_to_end(&cluster, &format_ordered_options(&broker), "").unwrap();
        }
        {
            let timestamp = UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
            let mut state = broker.lock_state();
            state.partitions.resize_with(2, Default::default);
            // The older record is fetched long after the newer one.
            state.partitions[0].max_fetch_record_count = Some(1);
            state.partitions[0].append_blank_records(20, 1);
            state.partitions[0].append_keyed_event(7, 0, timestamp);
            state.partitions[1].append_keyed_event(7, 1, timestamp + 1);
            state.stale_high_watermark = Some(0);
        }
        for _ in 0..2 {
            run_to_end(&cluster, &format_ordered_options(&broker), "").unwrap();
        }
        let offsets = &read_saved_offsets(&cluster)[&7];
        assert_eq!(offsets, &[0, 1], "is_first_run: {is_first_run}");
    }
}

pub fn get_open_epoch(cluster: &Cluster) -> u64 {
    let log = cluster.get_api(0).get_with_retries("/v1/log").expect_json();
    log["open_epoch"].as_u64().unwrap()
}

#[test]
fn running_bridge_seals_only_for_a_key_that_has_moved() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(MANUAL_SEAL_JOB));
    (broker.lock_state().partitions).resize_with(3, Default::default);
    let _bridge = spawn_bridge(&cluster, &broker.format_options(), "");
    for number in 0..2 {
        produce_round(&mut broker.lock_state(), 2, number);
        wait_until_saved(&broker, &cluster);
    }
    assert_eq!(get_open_epoch(&cluster), 1);
    produce_round(&mut broker.lock_state(), 3, 2);
    wait_until_saved(&broker, &cluster);
    assert_keys_in_order(&cluster, 0..3);
}

/// Returns the open epoch after `run_count` runs with `--until-end`, in which no key moves.
fn copy_unmoved_keys(run_count: u64) -> u64 {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(MANUAL_SEAL_JOB));
    for number in 0..run_count {
        produce_round(&mut broker.lock_state(), 2, number);
        run_to_end(&cluster, &broker.format_options(), "").unwrap();
    }
    get_open_epoch(&cluster)
}

#[test]
fn first_until_end_run_does_not_seal_for_unmoved_keys() {
    assert_eq!(copy_unmoved_keys(1), 1);
}

#[test]
fn restarted_bridge_does_not_seal_for_unmoved_keys() {
    assert_eq!(
        copy_unmoved_keys(2),
        1,
        "the second run has sealed an epoch"
    );
}

#[test]
fn restarted_bridge_seals_only_if_a_key_of_the_open_epoch_has_moved() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(MANUAL_SEAL_JOB));
    (broker.lock_state().partitions).resize_with(3, Default::default);
    let copy_record = |partition: usize, key, number| {
        broker.lock_state().partitions[partition].append_keyed_event(key, number, number as i64);
        run_to_end(&cluster, &broker.format_options(), "").unwrap();
        get_open_epoch(&cluster)
    };
    assert_eq!([copy_record(1, 7, 0), copy_record(1, 8, 0)], [1, 1]);
    cluster.get_api(0).complete_epochs(1);
    // The bridge knows the epochs of all but its last batch, which holds key 8.
    assert_eq!([copy_record(2, 7, 1), copy_record(2, 9, 0)], [2, 2]);
    assert_eq!(copy_record(0, 7, 2), 3);
    assert_eq!(read_saved_offsets(&cluster)[&7], [0, 1, 2]);
}

#[test]
fn restarted_bridge_seals_if_kafka_has_deleted_keys_of_the_open_epoch() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(MANUAL_SEAL_JOB));
    (broker.lock_state().partitions).resize_with(2, Default::default);
    for key in [7, 8] {
        broker.lock_state().partitions[1].append_keyed_event(key, 0, 0);
    }
    run_to_end(&cluster, &broker.format_options(), "").unwrap();
    broker.lock_state().partitions[1].truncate_to(1..2);
    broker.lock_state().partitions[0].append_keyed_event(7, 1, 1);
    run_to_end(&cluster, &broker.format_options(), "").unwrap();
    assert_eq!(get_open_epoch(&cluster), 2);
    assert_eq!(read_saved_offsets(&cluster)[&7], [0, 1]);
}

#[test]
fn first_key_after_a_backlog_without_keys_does_not_seal() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(MANUAL_SEAL_JOB));
    (broker.lock_state().partitions).resize_with(2, Default::default);
    broker.lock_state().partitions[0].append_events(0, 0..5);
    let _bridge = spawn_bridge(&cluster, &broker.format_options(), "");
    wait_for_cursor(&cluster, 0, 5);
    broker.lock_state().partitions[0].append_keyed_event(3, 0, 1000);
    wait_for_cursor(&cluster, 0, 6);
    assert_eq!(
        get_open_epoch(&cluster),
        1,
        "the first key has sealed an epoch"
    );
}

#[test]
fn waiting_bridge_requests_the_seal_once_the_interval_is_0() {
    let broker = FakeBroker::start();
    let cluster = Cluster::start("epochs.interval_ms = 3600000");
    (broker.lock_state().partitions).resize_with(2, Default::default);
    broker.lock_state().partitions[0].append_keyed_event(3, 0, 1000);
    broker.lock_state().partitions[1].append_keyed_event(3, 1, 2000);
    let _bridge = spawn_bridge(&cluster, &format_ordered_options(&broker), "");
    wait_for_cursor(&cluster, 0, 1);
    cluster.run_client(0, "settings set epochs.interval_ms 0");
    wait_for_cursor(&cluster, 1, 1);
    assert_eq!(read_saved_offsets(&cluster)[&3], [0, 1]);
}
