//! Topics that are split between bridges.

use std::time::Duration;

use gyre_model::mix;

use super::bridge::*;
use super::fake_broker::FakeBroker;
use crate::support::*;

const PARTITION_COUNT: usize = 5;

fn start_broker() -> FakeBroker {
    let broker = FakeBroker::start();
    (broker.lock_state().partitions).resize_with(PARTITION_COUNT, Default::default);
    broker
}

/// Appends a transaction at the offsets from `100 * round` to every partition.
fn append_transactions(broker: &FakeBroker, round: u64, is_committed: bool) {
    for (partition, log) in (0..).zip(&mut broker.lock_state().partitions) {
        log.max_fetch_record_count = Some(20);
        log.begin_transaction();
        log.append_events(partition, 100 * round..100 * round + 99);
        log.end_transaction(is_committed);
    }
}

#[test]
fn shard_copies_only_its_partitions() {
    let (broker, cluster) = (start_broker(), Cluster::start(""));
    let source = broker.format_transactional_options();
    let mut bridge = spawn_bridge(&cluster, &source, "--shard 1/2");
    bridge.wait_for_output("reading 2 partitions");
    spawn_bridge(&cluster, &source, "--shard 0/2").wait_for_output("reading 3 partitions");
    append_transactions(&broker, 0, true);
    wait_for_cursor(&cluster, 1, 100);
    wait_for_cursor(&cluster, 3, 100);
    run_to_end(&cluster, &source, "--shard 2/3").unwrap();
    run_to_end(&cluster, &source, "--shard 7/8").unwrap();
    let expected = [1, 2, 3].map(|partition| (partition, Vec::from_iter(0..99)));
    assert_eq!(read_saved_offsets(&cluster), expected.into());

    let error = run_to_end(&cluster, &source, "--shard 2/2").unwrap_err();
    assert!(error.contains("INDEX below COUNT"), "{error}");
}

#[test]
fn overlapping_splits_and_crashes_save_each_committed_record_once() {
    let (broker, cluster) = (start_broker(), Cluster::start(""));
    let is_committed = |round: u64| round % 3 != 1;
    let mut bridges = Vec::new();
    for (round, shard_count) in (0..).zip([2, 3, 1, 4, 2, 3]) {
        let new_bridges = spawn_shards(
            &cluster,
            &broker.format_transactional_options(),
            shard_count,
        );
        let old_bridges = std::mem::replace(&mut bridges, new_bridges);
        for bridge in &mut bridges {
            bridge.wait_for_output("reading ");
        }
        append_transactions(&broker, round, is_committed(round));
        std::thread::sleep(Duration::from_millis(mix(round) % 150));
        for mut bridge in old_bridges {
            bridge.stop(libc::SIGKILL);
        }
    }
    (0..PARTITION_COUNT as i32).for_each(|partition| wait_for_cursor(&cluster, partition, 600));
    let offsets = (0..600).filter(|offset| offset % 100 != 99 && is_committed(offset / 100));
    let expected = (0..).zip(vec![Vec::from_iter(offsets); PARTITION_COUNT]);
    assert_eq!(read_saved_offsets(&cluster), expected.collect());
}
