//! `gyre kafka-sink`.

use serde_json::Value;

use super::bridge::expect_failure;
use super::fake_broker::FakeBroker;
use crate::changes::{get_changes, sort_rows};
use crate::support::*;

pub fn spawn_sink(cluster: &Cluster, broker: &FakeBroker, options: &str) -> Process {
    let (destination, ports) = (broker.format_options(), &cluster.ports);
    let urls = [0, 1].map(|index| ports.get_address(index)).join(",");
    let command =
        format!("kafka-sink {destination} --url {urls} -X compression.codec=none {options}");
    Process::spawn(cluster.path(), &command)
}

/// Returns the committed epochs, each with its rows.
pub fn read_epochs(broker: &FakeBroker) -> Vec<(u64, Vec<Value>)> {
    let values = broker.lock_state().partitions[0].list_committed_values();
    let records = values
        .iter()
        .map(|value| serde_json::from_slice(value).unwrap());
    let parse_epoch = |records: &mut [Value]| {
        let (marker, rows) = records.split_last_mut().unwrap();
        assert_eq!(marker["end"], true, "a transaction ends within an epoch");
        for row in &mut *rows {
            assert_eq!(
                row.as_object_mut().unwrap().remove("epoch").unwrap(),
                marker["epoch"]
            );
        }
        (marker["epoch"].as_u64().unwrap(), sort_rows(rows.to_vec()))
    };
    (Vec::<Value>::from_iter(records).split_inclusive_mut(|record| record["end"] == true))
        .map(parse_epoch)
        .collect()
}

pub fn wait_for_epoch(broker: &FakeBroker, epoch: u64) {
    wait_until("the epoch's marker", || {
        read_epochs(broker)
            .last()
            .is_some_and(|last| last.0 >= epoch)
    });
}

#[test]
fn each_epoch_is_committed_once_across_crashes_and_takeovers() {
    let (cluster, broker) = (Cluster::start(""), FakeBroker::start());
    let apis = cluster.list_apis(3);
    apis[0].wait_until_healthy(3);
    let load = Load::start(apis.clone());
    let spawn_sink = || spawn_sink(&cluster, &broker, "--from-epoch 0 --min-rank-change 1");
    let wait_for_commit = || wait_for_epoch(&broker, read_epochs(&broker).len() as u64);
    for round in 0..6 {
        // The sink dies before a commit, after a commit whose reply is lost, and at any other time.
        broker.lock_state().transactions.drops_commit_requests = round % 3 == 0;
        broker.lock_state().transactions.drops_commit_replies = round % 3 == 1;
        let next_epoch = read_epochs(&broker).len() as u64;
        let mut sink = spawn_sink();
        sink.wait_for_output("writing to");
        match round % 3 {
            0 => wait_until("an open transaction", || {
                broker.lock_state().partitions[0].count_pending_records() > Some(0)
            }),
            _ => wait_for_epoch(&broker, next_epoch),
        }
        sink.stop(libc::SIGKILL);
    }

    let replaced_sink = spawn_sink();
    wait_for_commit();
    wait_for_commit();
    let mut sink = spawn_sink();
    expect_failure(replaced_sink, "another sink has taken over");
    cluster.kill_node(0);
    load.wait_for_progress(&apis[1]);
    wait_for_epoch(&broker, apis[1].complete_epochs(1));
    assert!(sink.stop(libc::SIGTERM).success());
    drop(load);

    for ((epoch, rows), expected_epoch) in read_epochs(&broker).into_iter().zip(0..) {
        assert_eq!(epoch, expected_epoch);
        assert_eq!(rows, get_changes(&apis[2], epoch, "min_rank_change=1"));
    }
}

#[test]
fn sink_refuses_a_partition_whose_position_it_cannot_trust() {
    let (cluster, broker) = (Cluster::start(MANUAL_SEAL_JOB), FakeBroker::start());
    let append_record =
        |value: &'static str| broker.lock_state().partitions[0].append_record(None, value.into());
    append_record("{}");
    expect_failure(spawn_sink(&cluster, &broker, ""), "does not end an epoch");
    append_record(r#"{"epoch":0,"end":true,"sealed_at":"2020-01-01T00:00:00Z"}"#);
    expect_failure(spawn_sink(&cluster, &broker, ""), "is from another cluster");

    broker.lock_state().partitions[0].truncate_to(2..2);
    expect_failure(
        spawn_sink(&cluster, &broker, "--from-epoch 0"),
        "pass --resume-epoch",
    );
    expect_failure(
        spawn_sink(
            &cluster,
            &broker,
            "--resume-epoch 0 --resume-offset 2 --results ranks",
        ),
        "got \"ranks\"",
    );
    let last_epoch = cluster.get_api(0).complete_epochs(3);
    let _sink = spawn_sink(&cluster, &broker, "--resume-epoch 2 --resume-offset 2");
    wait_for_epoch(&broker, last_epoch);
    assert_eq!(read_epochs(&broker), [(2, vec![]), (3, vec![])]);
}
