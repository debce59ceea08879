//! Running `gyre kafka`, and reading what it has saved.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::broker::TOPIC;
use super::fake_broker::FakeBroker;
use crate::support::*;

/// `source` has the options that select the topic.
pub fn spawn_bridge(cluster: &Cluster, source: &str, options: &str) -> Process {
    Process::spawn(cluster.path(), &format_command(cluster, source, options))
}

pub fn spawn_shards(cluster: &Cluster, source: &str, shard_count: usize) -> Vec<Process> {
    (0..shard_count)
        .map(|index| spawn_bridge(cluster, source, &format!("--shard {index}/{shard_count}")))
        .collect()
}

pub fn run_to_end(cluster: &Cluster, source: &str, options: &str) -> Result<String, String> {
    let options = format!("--until-end {options}");
    run_gyre(cluster.path(), &format_command(cluster, source, &options))
}

fn format_command(cluster: &Cluster, source: &str, options: &str) -> String {
    let url = cluster.ports.get_address(0);
    format!("kafka {source} --url {url} {options}")
}

/// Asserts that `bridge` exits with an error, and has printed `expected`. Returns its output.
#[track_caller]
pub fn expect_failure(mut bridge: Process, expected: &str) -> String {
    let (status, output) = bridge.wait_for_exit();
    assert!(
        status.code() == Some(1) && output.contains(expected),
        "{status}: {output}"
    );
    output
}

/// Returns the cursor of the bridge's producer with `suffix`, or an empty object.
pub fn read_cursor(cluster: &Cluster, suffix: &str) -> Value {
    let path = format!("/v1/producers/kafka:{TOPIC}@{suffix}");
    let producer = cluster.get_api(0).get_with_retries(&path).expect_json();
    producer["cursor"].as_str().unwrap_or("{}").parse().unwrap()
}

pub fn wait_for_cursor(cluster: &Cluster, partition: i32, offset: u64) {
    wait_until("the cursor", || {
        read_cursor(cluster, &partition.to_string())["next_offset"].as_u64() >= Some(offset)
    });
}

/// Waits for `fetch_count` more fetches of partition 0. Each takes at least 20 ms.
pub fn wait_for_fetches(broker: &FakeBroker, fetch_count: u64) {
    let count_fetches = || broker.lock_state().partitions[0].fetch_count;
    let expected_count = count_fetches() + fetch_count;
    wait_until("the fetches", || count_fetches() >= expected_count);
}

/// Returns an event that identifies its record.
pub fn format_event(partition: i32, offset: u64) -> String {
    json!({"type": "follow", "source": partition, "target": 100 + offset}).to_string()
}

/// Returns the offsets of the saved events of each Kafka partition, in the order that they apply.
pub fn read_saved_offsets(cluster: &Cluster) -> BTreeMap<u64, Vec<u64>> {
    let api = cluster.get_api(0);
    let mut offsets = BTreeMap::<_, Vec<_>>::new();
    api.complete_epochs(1);
    for event in api.get_with_retries("/v1/events").expect_json_lines() {
        let get_id = |field: &str| event[field].as_str()?.parse::<u64>().ok();
        if let Some((source, target)) = get_id("source").zip(get_id("target")) {
            offsets.entry(source).or_default().push(target - 100);
        }
    }
    offsets
}
