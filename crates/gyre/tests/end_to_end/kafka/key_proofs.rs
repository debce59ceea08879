//! Without `--assume`, the bridge saves a key from two partitions only with a proof of the order.

use std::ops::Range;

use serde_json::json;

use super::bridge::*;
use super::fake_broker::{BrokerState, FakeBroker};
use super::key_order::{
    ASSUMPTION, KEY_COUNT, assert_keys_in_order, get_open_epoch, produce_round, wait_until_saved,
};
use crate::support::*;

/// Like [`produce_round`], with librdkafka's default partitioner.
pub fn produce_hashed_round(state: &mut BrokerState, partition_count: u32, number: u64) {
    let total_count = state.partitions.len().max(partition_count as usize);
    (state.partitions).resize_with(total_count, Default::default);
    for key in 0..KEY_COUNT {
        let partition = crc_fast::crc32_iso_hdlc(key.to_string().as_bytes()) % partition_count;
        state.partitions[partition as usize].append_keyed_event(key, number, number as i64);
    }
}

pub fn wait_for_partitioner(cluster: &Cluster) {
    wait_until("the end of the merge", || {
        read_cursor(cluster, "merge")["key_proof"] == json!({"partitioner": "crc32"})
    });
}

fn start_broker(partition_count: usize) -> FakeBroker {
    let broker = FakeBroker::start();
    (broker.lock_state().partitions).resize_with(partition_count, Default::default);
    broker
}

#[track_caller]
fn expect_stop_of_every_run(cluster: &Cluster, broker: &FakeBroker, expected: &str) {
    for _ in 0..2 {
        let error = run_to_end(cluster, &broker.format_options(), "").unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn moved_key_stops_every_run_whatever_its_timestamps() {
    for has_append_times in [false, true] {
        let (broker, cluster) = (start_broker(3), Cluster::start(""));
        {
            let logs = &mut broker.lock_state().partitions;
            (logs.iter_mut()).for_each(|log| log.has_append_times = has_append_times);
            // The first record of the key is saved long before the second is fetched.
            logs[1].max_fetch_record_count = Some(1);
            (0..50).for_each(|number| logs[1].append_keyed_event(4, number, 1500));
            logs[1].append_keyed_event(3, 1, 2000);
            logs[0].append_keyed_event(3, 0, 1000);
        }
        let expected = "offset 50 of partition 1 is in partition 0 too";
        expect_stop_of_every_run(&cluster, &broker, expected);
        assert!(read_cursor(&cluster, "1")["next_offset"].as_u64() <= Some(50));
        run_to_end(&cluster, &broker.format_options(), ASSUMPTION).unwrap();
        assert_eq!(read_saved_offsets(&cluster)[&3], [0, 1]);
        run_to_end(&cluster, &broker.format_options(), "").unwrap();
    }
}

#[test]
fn key_that_moves_after_the_first_backlog_stops_the_bridge() {
    // Every partition has records that are decades old.
    let (broker, cluster) = (start_broker(3), Cluster::start(""));
    produce_round(&mut broker.lock_state(), 3, 0);
    let bridge = spawn_bridge(&cluster, &broker.format_options(), "");
    wait_until_saved(&broker, &cluster);
    {
        let mut state = broker.lock_state();
        produce_round(&mut state, 2, 1);
        produce_round(&mut state, 3, 2);
    }
    expect_failure(bridge, ASSUMPTION);
    expect_stop_of_every_run(&cluster, &broker, ASSUMPTION);
    run_to_end(&cluster, &broker.format_options(), ASSUMPTION).unwrap();
    assert_keys_in_order(&cluster, 0..3);
}

#[test]
fn keys_may_move_after_the_bridge_has_caught_up() {
    let (broker, cluster) = (start_broker(3), Cluster::start(MANUAL_SEAL_JOB));
    let source = broker.format_options();
    for number in 0..3 {
        produce_round(&mut broker.lock_state(), 2, number);
        run_to_end(&cluster, &source, "").unwrap();
    }
    let bridge = spawn_bridge(&cluster, &source, "");
    for (number, partition_count) in [(3, 3), (4, 2)] {
        produce_round(&mut broker.lock_state(), partition_count, number);
        wait_until_saved(&broker, &cluster);
    }
    wait_until("the saved proofs", || {
        let is_proven = |suffix| read_cursor(&cluster, suffix)["unproven_record"].is_null();
        ["0", "1", "2"].into_iter().all(is_proven)
    });
    drop(bridge);
    produce_round(&mut broker.lock_state(), 3, 5);
    run_to_end(&cluster, &source, "").unwrap();
    assert_keys_in_order(&cluster, 0..6);
}

/// Returns a topic of whose `numbers` a killed bridge has saved the first, in an unfinished round.
fn interrupt_backlog(numbers: Range<u64>) -> (FakeBroker, Cluster) {
    let (broker, cluster) = (start_broker(2), Cluster::start(""));
    for number in numbers.clone() {
        produce_round(&mut broker.lock_state(), 2, number);
    }
    broker.lock_state().partitions[1].replica_end_offset = Some(i64::from(KEY_COUNT));
    let mut bridge = spawn_bridge(&cluster, &broker.format_options(), "");
    (0..2).for_each(|partition| wait_for_cursor(&cluster, partition, KEY_COUNT as u64 / 2));
    bridge.stop(libc::SIGKILL);
    broker.lock_state().partitions[1].replica_end_offset = None;
    (broker, cluster)
}

#[test]
fn restart_within_a_backlog_needs_no_option() {
    let (broker, cluster) = interrupt_backlog(0..4);
    run_to_end(&cluster, &broker.format_options(), "").unwrap();
    assert_keys_in_order(&cluster, 0..4);
}

#[test]
fn deletion_of_unproven_records_stops_the_bridge() {
    let (broker, cluster) = interrupt_backlog(0..4);
    broker.lock_state().partitions[0].truncate_to(1..2 * i64::from(KEY_COUNT));
    expect_stop_of_every_run(&cluster, &broker, "before the merge had checked it");
}

#[test]
fn partitioner_replaces_the_merge_across_shards_and_a_growth() {
    let (broker, cluster) = (start_broker(2), Cluster::start(""));
    produce_hashed_round(&mut broker.lock_state(), 2, 0);
    let mut bridges = spawn_shards(&cluster, &broker.format_options(), 2);
    wait_for_partitioner(&cluster);
    bridges[0].stop(libc::SIGKILL);
    produce_hashed_round(&mut broker.lock_state(), 2, 1);
    let end_offset = broker.lock_state().partitions[1].get_end_offset(false);
    wait_for_cursor(&cluster, 1, end_offset as u64);
    bridges[0] = spawn_bridge(&cluster, &broker.format_options(), "--shard 0/2");
    wait_until_saved(&broker, &cluster);
    produce_hashed_round(&mut broker.lock_state(), 3, 2);
    wait_until_saved(&broker, &cluster);
    assert_keys_in_order(&cluster, 0..3);
}

#[test]
fn late_producer_with_the_former_partition_count_stops_every_run() {
    let (broker, cluster) = (start_broker(4), Cluster::start(""));
    produce_hashed_round(&mut broker.lock_state(), 4, 0);
    let bridge = spawn_bridge(&cluster, &broker.format_options(), "");
    wait_for_partitioner(&cluster);
    // It may still be merging, because the state is saved first.
    wait_until("the next copier", || {
        bridge.get_output().matches("reading 4 partitions").count() == 3
    });
    cluster.get_api(0).complete_epochs(1);
    produce_hashed_round(&mut broker.lock_state(), 2, 1);
    let expected = "is not where the Crc32 partitioner";
    expect_failure(bridge, expected);
    expect_stop_of_every_run(&cluster, &broker, expected);
    run_to_end(&cluster, &broker.format_options(), "--ignore-keys").unwrap();
    produce_hashed_round(&mut broker.lock_state(), 4, 2);
    run_to_end(&cluster, &broker.format_options(), "").unwrap();
    assert_keys_in_order(&cluster, 0..3);
}

#[test]
fn partitioner_waits_for_the_seal_of_a_misplaced_key_of_an_earlier_run() {
    let (broker, cluster) = (start_broker(2), Cluster::start(MANUAL_SEAL_JOB));
    let partition = 1 - crc_fast::crc32_iso_hdlc(b"1000") as usize % 2;
    broker.lock_state().partitions[partition].append_keyed_event(1000, 0, 0);
    run_to_end(&cluster, &broker.format_options(), "").unwrap();
    produce_hashed_round(&mut broker.lock_state(), 2, 0);
    run_to_end(&cluster, &broker.format_options(), "").unwrap();
    wait_for_partitioner(&cluster);
    assert_eq!(get_open_epoch(&cluster), 2);
}

/// A known issue: the bridge does not know that the key has no other record.
#[test]
#[should_panic(expected = "is not where the Crc32 partitioner")]
fn new_key_of_a_second_partitioner_does_not_stop_the_bridge() {
    let (broker, cluster) = (start_broker(2), Cluster::start(""));
    produce_hashed_round(&mut broker.lock_state(), 2, 0);
    run_to_end(&cluster, &broker.format_options(), "").unwrap();
    let partition = 1 - crc_fast::crc32_iso_hdlc(b"1000") as usize % 2;
    broker.lock_state().partitions[partition].append_keyed_event(1000, 0, 0);
    run_to_end(&cluster, &broker.format_options(), "").unwrap();
}

/// A known issue: the bridge knows only the former and the current partition count.
#[test]
#[should_panic(expected = "puts it among 2 or 4 partitions")]
fn two_growths_within_one_backlog_do_not_stop_the_bridge() {
    let (broker, cluster) = (start_broker(2), Cluster::start(""));
    produce_hashed_round(&mut broker.lock_state(), 2, 0);
    run_to_end(&cluster, &broker.format_options(), "").unwrap();
    for (number, partition_count) in [(1, 3), (2, 4)] {
        produce_hashed_round(&mut broker.lock_state(), partition_count, number);
    }
    run_to_end(&cluster, &broker.format_options(), ASSUMPTION).unwrap();
    assert_keys_in_order(&cluster, 0..3);
}

/// The retained records equal those of a new key from a second partitioner.
#[test]
fn misplaced_key_stops_the_bridge_although_its_later_record_is_deleted() {
    let (broker, cluster) = grow_with_misplaced_key(2);
    broker.lock_state().partitions.pop();
    let run_shard = || run_to_end(&cluster, &broker.format_options(), "--shard 0/2");
    let end_offset = broker.lock_state().partitions[0].get_end_offset(false);
    broker.lock_state().partitions[0].append_blank_records(1, 1);
    run_shard().unwrap();
    broker.lock_state().partitions[0].truncate_to(end_offset..end_offset + 1);
    expect_stop_of_every_run(&cluster, &broker, "is not where the Crc32 partitioner");
}

#[test]
fn empty_key_of_librdkafka_may_be_in_every_partition() {
    let (broker, cluster) = (start_broker(2), Cluster::start(""));
    // The first run merges, and the second checks the partitioner.
    for number in 0..2 {
        produce_hashed_round(&mut broker.lock_state(), 2, number);
        for log in &mut broker.lock_state().partitions {
            log.append_keyed_event(KEY_COUNT, number, number as i64);
            log.set_last_key("");
        }
        run_to_end(&cluster, &broker.format_options(), "").unwrap();
        wait_for_partitioner(&cluster);
    }
    assert_eq!(read_saved_offsets(&cluster)[&(KEY_COUNT as u64)].len(), 4);
}

/// Returns a topic that has grown from 2 to 3 partitions. Partition 1 has an unread record, and shard 0
/// has saved a later one of its key from partition 0. `Crc32` puts that key in `new_partition` of 3.
fn grow_with_misplaced_key(new_partition: u32) -> (FakeBroker, Cluster) {
    let (broker, cluster) = (start_broker(2), Cluster::start(""));
    produce_hashed_round(&mut broker.lock_state(), 2, 0);
    run_to_end(&cluster, &broker.format_options(), "").unwrap();
    let key = (0..KEY_COUNT).find(|key| {
        let hash = crc_fast::crc32_iso_hdlc(key.to_string().as_bytes());
        (hash % 2, hash % 3) == (0, new_partition)
    });
    for (partition, number) in [(1, 1), (0, 2)] {
        broker.lock_state().partitions[partition].append_keyed_event(key.unwrap(), number, 1);
    }
    run_to_end(&cluster, &broker.format_options(), "--shard 0/2").unwrap();
    broker.lock_state().partitions.push(Default::default());
    (broker, cluster)
}

#[test]
fn misplaced_key_stops_every_run_after_a_growth() {
    let (broker, cluster) = grow_with_misplaced_key(2);
    expect_stop_of_every_run(&cluster, &broker, "is not where the Crc32 partitioner");
    for options in ["--ignore-keys", ""] {
        run_to_end(&cluster, &broker.format_options(), options).unwrap();
    }
}

/// A known issue: Kafka does not record that the misplaced record precedes the growth.
#[test]
#[should_panic(expected = "the key is reordered")]
fn misplaced_key_that_matches_the_new_partition_count_stops_the_bridge() {
    let (broker, cluster) = grow_with_misplaced_key(1);
    let has_stopped = run_to_end(&cluster, &broker.format_options(), "").is_err();
    let is_ordered = (read_saved_offsets(&cluster).values()).all(|numbers| numbers.is_sorted());
    assert!(has_stopped || is_ordered, "the key is reordered");
}

#[test]
fn key_may_move_as_soon_as_the_lag_is_zero() {
    let (broker, cluster) = (start_broker(2), Cluster::start(""));
    broker.lock_state().partitions[0].append_keyed_event(7, 0, 0);
    let mut bridge = spawn_bridge(&cluster, &broker.format_options(), "");
    wait_for_cursor(&cluster, 0, 1);
    bridge.stop(libc::SIGKILL);
    broker.lock_state().partitions.push(Default::default());
    broker.lock_state().partitions[2].append_keyed_event(7, 1, 1);
    run_to_end(&cluster, &broker.format_options(), "").unwrap();
    assert_eq!(read_saved_offsets(&cluster)[&7], [0, 1]);
}

/// Replaces the merge state with one that release 0.4.0 has written.
fn save_former_state(cluster: &Cluster, fields: &str) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let config =
        gyre_client::ClientConfig::new([format!("http://{}", cluster.ports.get_address(0))]);
    let client = gyre_client::Client::new(config).unwrap();
    let mut producer = (runtime.block_on(client.open_producer("kafka:events@merge"))).unwrap();
    let mut batch = gyre_client::EventBatch::from_json_lines(Vec::new());
    batch.cursor = Some(format!(r#"{{"partition_count":2,{fields}}}"#));
    runtime.block_on(producer.send(&batch)).unwrap();
}

#[test]
fn unfinished_merge_of_release_0_4_0_is_checked_from_the_start() {
    let (broker, cluster) = (start_broker(2), Cluster::start(""));
    let source = broker.format_options();
    let unfinished = r#""merge_until":"2026-01-01T00:00:00Z","round_lock_id":7"#;
    let finished = r#""merge_until":null,"deferred_until":"2026-01-01T00:00:00Z""#;
    produce_round(&mut broker.lock_state(), 2, 0);
    run_to_end(&cluster, &source, "--ignore-keys").unwrap();
    for (number, fields) in [(1, finished), (2, unfinished)] {
        save_former_state(&cluster, fields);
        produce_round(&mut broker.lock_state(), 2, number);
        run_to_end(&cluster, &source, "").unwrap();
        assert!(read_cursor(&cluster, "merge")["merge_until"].is_null());
    }
    save_former_state(&cluster, unfinished);
    broker.lock_state().partitions[1].append_keyed_event(0, 3, 0);
    expect_stop_of_every_run(&cluster, &broker, "is in partition 0 too");
    assert_keys_in_order(&cluster, 0..3);
}
