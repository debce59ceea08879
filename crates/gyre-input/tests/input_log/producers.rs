//! The limits on producers, and their eviction and deletion.

use std::ops::Range;
use std::time::Duration;

use gyre_protocol::input::{
    LogError, LogRequest, LogResponse, ProducerRange, ProducerSelection, Receipt,
    TEMPORARY_PRODUCER_PREFIX,
};

use crate::cluster::Cluster;
use crate::contract::create_manual_settings;
use crate::workload::create_batch;

/// Registers a producer for each of `indexes`, whose name is `prefix` and the index.
fn register_producers(cluster: &mut Cluster, prefix: &str, indexes: Range<u32>) {
    let create_request = |index| LogRequest::RegisterProducer {
        name: format!("{prefix}{index}"),
    };
    for index in indexes.clone() {
        cluster.send_request(0, create_request(index));
    }
    cluster.call(0, create_request(indexes.end - 1)).unwrap();
}

fn append_batch(cluster: &mut Cluster, name: &str, sequence: u64) -> Result<Receipt, LogError> {
    cluster.append(0, create_batch(Some((name, sequence)), "events"))
}

fn list_names(cluster: &mut Cluster, prefix: &str) -> Vec<String> {
    let mut names = Vec::new();
    loop {
        let range = ProducerRange {
            prefix: prefix.to_owned(),
            after: names.last().cloned().unwrap_or_default(),
        };
        match cluster.call(1, LogRequest::ListProducers(range)) {
            Ok(LogResponse::Producers(page)) if page.is_empty() => return names,
            Ok(LogResponse::Producers(page)) => names.extend(page.into_keys()),
            reply => panic!("unexpected {reply:?}"),
        }
    }
}

#[test]
fn listing_covers_more_partitions_than_it_reads_at_a_time() {
    let mut cluster = Cluster::start(1, 3, 20, create_manual_settings());
    register_producers(&mut cluster, "name@", 10..50);
    cluster.run_for(500);
    let expected = Vec::from_iter((10..50).map(|index| format!("name@{index}")));
    assert_eq!(list_names(&mut cluster, ""), expected);
}

#[test]
fn full_partition_keeps_every_permanent_producer_until_one_is_deleted() {
    let mut cluster = Cluster::start(1, 3, 1, create_manual_settings());
    let receipt = append_batch(&mut cluster, "idle", 0).unwrap();
    register_producers(&mut cluster, "other-", 1..20_000);
    cluster
        .clock
        .set_wall_offset(Duration::from_secs(365 * 86_400));
    let expected_error = LogError::TooManyProducers {
        name: "new".into(),
        producer_count: 20_000,
    };
    assert_eq!(append_batch(&mut cluster, "new", 0), Err(expected_error));
    assert_eq!(append_batch(&mut cluster, "idle", 0), Ok(receipt));
    append_batch(&mut cluster, "other-1", 0).unwrap();
    register_producers(&mut cluster, TEMPORARY_PRODUCER_PREFIX, 0..1);

    let deletion = cluster.prepare_deletion(0, "other-1");
    cluster.call(0, deletion).unwrap();
    (0..3).for_each(|node| cluster.start_node(node));
    append_batch(&mut cluster, "new", 0).unwrap();
    assert!(append_batch(&mut cluster, "newer", 0).is_err());
}

#[test]
fn evicted_temporary_producer_never_saves_a_batch_twice() {
    let mut cluster = Cluster::start(1, 3, 1, create_manual_settings());
    let [active, idle] = [0, 1].map(|index| format!("{TEMPORARY_PRODUCER_PREFIX}{index}"));
    register_producers(&mut cluster, TEMPORARY_PRODUCER_PREFIX, 0..2);
    append_batch(&mut cluster, &idle, 0).unwrap();
    register_producers(&mut cluster, TEMPORARY_PRODUCER_PREFIX, 2..20_000);
    let receipt = append_batch(&mut cluster, &active, 0).unwrap();
    // The second start reads the table from the checkpoint that the first one writes.
    for _ in 0..2 {
        cluster.run_for(3000);
        (0..3).for_each(|node| cluster.start_node(node));
    }
    cluster.run_until("a leader", Cluster::is_healthy);
    register_producers(&mut cluster, TEMPORARY_PRODUCER_PREFIX, 20_000..20_001);

    for sequence in [0, 1] {
        let expected = Err(LogError::ProducerExpired { name: idle.clone() });
        assert_eq!(append_batch(&mut cluster, &idle, sequence), expected);
    }
    assert_eq!(append_batch(&mut cluster, &active, 0), Ok(receipt));
    append_batch(&mut cluster, "permanent", 0).unwrap();
    assert_eq!(list_names(&mut cluster, "").len(), 20_001);
}

#[test]
fn listing_and_deletion_by_prefix_cover_all_partitions() {
    let mut cluster = Cluster::start(1, 3, 3, create_manual_settings());
    for (prefix, producer_count) in [("a", 1), ("b", 4000), ("c", 1)] {
        register_producers(&mut cluster, prefix, 0..producer_count);
    }
    cluster.run_for(1000);
    let mut expected_names = Vec::from_iter((0..4000).map(|index| format!("b{index}")));
    expected_names.sort();
    assert!(list_names(&mut cluster, "b") == expected_names);
    let deletion = cluster.prepare_selected_deletion(2, ProducerSelection::Prefix("b".into()));
    cluster.call(2, deletion).unwrap();
    assert_eq!(list_names(&mut cluster, ""), ["a0", "c0"]);
}
