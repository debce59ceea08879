//! `gyre kafka-sink` under outages, restores and broker limits.

use gyre_model::Event;

use super::bridge::{expect_failure, wait_for_fetches};
use super::fake_broker::FakeBroker;
use super::sink::{read_epochs, spawn_sink, wait_for_epoch};
use crate::changes::{get_changes, sort_rows};
use crate::memory::LIMIT_BYTES;
use crate::support::*;

/// Returns a cluster of one node, and a sink with `options` that has committed epoch 0.
fn start_sink(options: &str) -> (Cluster, FakeBroker, Process) {
    let cluster = Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], "--job job.toml");
    let broker = FakeBroker::start();
    let sink = spawn_sink(&cluster, &broker, options);
    wait_for_epoch(&broker, 0);
    (cluster, broker, sink)
}

fn commit_next_epoch(cluster: &Cluster, broker: &FakeBroker) {
    wait_for_epoch(broker, cluster.get_api(0).complete_epochs(1));
}

fn list_epochs(broker: &FakeBroker) -> Vec<u64> {
    read_epochs(broker)
        .iter()
        .map(|(epoch, _)| *epoch)
        .collect()
}

/// Returns the end offset.
fn delete_all_records(broker: &FakeBroker) -> i64 {
    let log = &mut broker.lock_state().partitions[0];
    let end_offset = log.get_end_offset(false);
    log.truncate_to(end_offset..end_offset);
    end_offset
}

#[test]
fn restarted_sink_waits_for_a_replica_that_lacks_the_last_commit() {
    let (cluster, broker, sink) = start_sink("");
    commit_next_epoch(&cluster, &broker);
    drop(sink);
    let end_offset = broker.lock_state().partitions[0].get_end_offset(false);
    // The transaction of epoch 1 has the epoch's marker and the commit marker.
    broker.lock_state().partitions[0].replica_end_offset = Some(end_offset - 2);
    let _sink = spawn_sink(&cluster, &broker, "");
    wait_for_fetches(&broker, 20);
    broker.lock_state().partitions[0].replica_end_offset = None;
    commit_next_epoch(&cluster, &broker);
    assert_eq!(list_epochs(&broker), [0, 1, 2]);
}

/// Returns a small node, and its epoch that moves more accounts than a request may hold.
fn complete_large_epoch() -> (Cluster, u64) {
    const PAIR_COUNT: u64 = 120_000;
    let edges = (0..PAIR_COUNT).map(|index| Event::Follow {
        source: 2 * index,
        target: 2 * index + 1,
    });
    let options = format!("--job job.toml --set memory_limit_bytes={LIMIT_BYTES}");
    let cluster = Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], &options);
    let api = cluster.get_api(0);
    api.wait_for_summary(0);
    let epoch = api.send_epoch(edges);
    api.wait_for_summary(epoch);
    (cluster, epoch)
}

/// A known issue: a node holds all moves of an epoch at once, so other readers than the sinks stop.
#[test]
#[should_panic(expected = "insufficient_memory")]
fn changes_that_do_not_fit_in_memory_are_listed() {
    let (cluster, epoch) = complete_large_epoch();
    get_changes(&cluster.get_api(0), epoch, "");
}

#[test]
fn sinks_deliver_all_rows_of_an_epoch_whose_changes_do_not_fit_in_memory() {
    let (cluster, epoch) = complete_large_epoch();
    let api = cluster.get_api(0);
    let reply = api.get_with_retries(&format!("/v1/epochs/{epoch}/changes"));
    reply.expect_error(507, "insufficient_memory");

    let (broker, receiver) = (FakeBroker::start(), WebhookReceiver::start(0));
    let options = format!("--from-epoch {epoch} --results communities");
    let _kafka_sink = spawn_sink(&cluster, &broker, &options);
    let (address, url) = (cluster.ports.get_address(0), &receiver.url);
    let arguments = format!("webhook-sink --url {address} {options} {url}");
    let _webhook_sink = Process::spawn(cluster.path(), &arguments);
    let expected_rows = get_changes(&api, epoch, "results=communities&from_empty=true");
    wait_for_epoch(&broker, epoch);
    assert!(read_epochs(&broker) == [(epoch, expected_rows.clone())]);
    let bodies = wait_for("the last part", || {
        let bodies = Vec::from_iter(receiver.list_requests().into_iter().map(|it| it.body));
        (bodies.first()?["part_count"] == bodies.len()).then_some(bodies)
    });
    let rows = (bodies.iter()).flat_map(|body| body["changes"].as_array().unwrap());
    assert!(sort_rows(rows.cloned().collect()) == expected_rows);
}

#[test]
fn restarted_sink_needs_no_permission_for_a_consumer_group() {
    let (cluster, broker, _) = start_sink("");
    broker.lock_state().denies_groups = true;
    let mut sink = spawn_sink(&cluster, &broker, "");
    sink.wait_for_output("from epoch 1");
    commit_next_epoch(&cluster, &broker);
    assert_eq!(list_epochs(&broker), [0, 1]);
}

#[test]
fn running_sink_does_not_return_to_its_resume_epoch() {
    let (mut cluster, broker, _) = start_sink("");
    let offset = delete_all_records(&broker);
    let options = format!("--resume-epoch 1 --resume-offset {offset} --retry-timeout 3s");
    let mut sink = spawn_sink(&cluster, &broker, &options);
    (0..3).for_each(|_| commit_next_epoch(&cluster, &broker));
    delete_all_records(&broker);
    cluster.stop();
    sink.wait_for_output("retrying");
    cluster.restart();
    commit_next_epoch(&cluster, &broker);
    assert_eq!(list_epochs(&broker), [4]);
}

#[test]
fn restarted_sink_refuses_an_obsolete_resume_epoch() {
    let (cluster, broker, _) = start_sink("");
    let offset = delete_all_records(&broker);
    let options = format!("--resume-epoch 1 --resume-offset {offset}");
    let sink = spawn_sink(&cluster, &broker, &options);
    commit_next_epoch(&cluster, &broker);
    drop(sink);
    let expected_remedy = format!("--resume-offset {}", delete_all_records(&broker));
    for options in ["--resume-epoch 1", &options] {
        expect_failure(spawn_sink(&cluster, &broker, options), &expected_remedy);
    }
    assert!(list_epochs(&broker).is_empty());
}

#[test]
fn retry_of_a_replaced_sink_does_not_fence_its_successor() {
    let (mut cluster, broker, mut replaced_sink) = start_sink("--retry-timeout 3s");
    let mut sink = spawn_sink(&cluster, &broker, "");
    sink.wait_for_output("from epoch 1");
    cluster.stop();
    replaced_sink.wait_for_output("from epoch 1");
    cluster.restart();
    commit_next_epoch(&cluster, &broker);
    expect_failure(replaced_sink, "another sink has taken over");
    commit_next_epoch(&cluster, &broker);
    assert_eq!(list_epochs(&broker), [0, 1, 2]);
}

#[test]
fn running_sink_stops_at_a_restored_cluster_with_another_history() {
    let (mut cluster, broker, sink) = start_sink("");
    commit_next_epoch(&cluster, &broker);
    cluster.run_client(0, "backup backup");
    (0..2).for_each(|_| commit_next_epoch(&cluster, &broker));
    cluster.stop();
    cluster.up_arguments = (cluster.up_arguments)
        .replace("--data-dir data", "--data-dir restored")
        .replace("--job job.toml", "--restore backup");
    cluster.restart();
    cluster.get_api(0).complete_epochs(3);
    expect_failure(sink, "its epoch 3 is from another cluster");
    assert_eq!(list_epochs(&broker), [0, 1, 2, 3]);
}

#[test]
fn sink_repeats_a_transaction_that_a_broker_has_refused() {
    let (cluster, broker, mut sink) = start_sink("");
    broker.lock_state().transactions.refuses_next_commit = true;
    commit_next_epoch(&cluster, &broker);
    sink.wait_for_output("retrying");
    commit_next_epoch(&cluster, &broker);
    assert_eq!(list_epochs(&broker), [0, 1, 2]);
}

#[test]
fn row_above_the_limit_of_the_topic_stops_the_sink_with_the_remedy() {
    let (cluster, broker, sink) = start_sink("");
    broker.lock_state().max_value_length = Some(10);
    cluster.get_api(0).complete_epochs(1);
    expect_failure(sink, "raise the topic's max.message.bytes");
    assert_eq!(list_epochs(&broker), [0]);
}

/// Completes one epoch while `broker` is down, and keeps it down for 4 s more.
fn complete_epoch_during_outage(cluster: &Cluster, broker: &FakeBroker) {
    broker.lock_state().is_down = true;
    cluster.get_api(0).complete_epochs(1);
    std::thread::sleep(std::time::Duration::from_secs(4));
    broker.lock_state().is_down = false;
}

#[test]
fn message_timeout_follows_the_transaction_timeout() {
    // librdkafka refuses a `message.timeout.ms` above `transaction.timeout.ms`.
    let (cluster, broker, _sink) = start_sink("-X transaction.timeout.ms=59000");
    complete_epoch_during_outage(&cluster, &broker);
    wait_for_epoch(&broker, 1);
    assert_eq!(list_epochs(&broker), [0, 1]);
}

#[test]
fn sink_waits_for_a_broker_beyond_the_transaction_timeout() {
    let (cluster, broker, sink) = start_sink("-X transaction.timeout.ms=10000");
    broker.lock_state().is_down = true;
    cluster.get_api(0).complete_epochs(1);
    // The fault is an outage that exceeds the timeout.
    std::thread::sleep(std::time::Duration::from_secs(14));
    broker.lock_state().is_down = false;
    wait_until("epoch 1", || {
        let output = sink.get_output();
        assert!(!output.contains("KIP-360"), "{output}");
        list_epochs(&broker) == [0, 1]
    });
}

#[test]
fn sink_continues_after_a_message_timeout_before_kafka_2_5() {
    let (cluster, broker, mut sink) = start_sink("-X message.timeout.ms=10000");
    broker.lock_state().is_down = true;
    cluster.get_api(0).complete_epochs(1);
    sink.wait_for_output("retrying");
    broker.lock_state().is_down = false;
    wait_for_epoch(&broker, 1);
    commit_next_epoch(&cluster, &broker);
    assert_eq!(list_epochs(&broker), [0, 1, 2]);
}

/// Returns a sink that is paused in a transaction for epoch 1, which the broker has aborted for its age.
fn expire_transaction() -> (Cluster, FakeBroker, Process) {
    let (cluster, broker, sink) = start_sink("-X transaction.timeout.ms=5000");
    broker.lock_state().transactions.drops_commit_requests = true;
    cluster.get_api(0).complete_epochs(1);
    wait_until("an open transaction", || {
        broker.lock_state().partitions[0].count_pending_records() > Some(0)
    });
    pause_process(sink.pid());
    std::thread::sleep(std::time::Duration::from_secs(5));
    broker.lock_state().fence_producer();
    broker.lock_state().transactions.drops_commit_requests = false;
    (cluster, broker, sink)
}

#[test]
fn sink_continues_after_its_transaction_has_expired() {
    let (cluster, broker, sink) = expire_transaction();
    send_signal(sink.pid(), libc::SIGCONT);
    wait_for_epoch(&broker, 1);
    commit_next_epoch(&cluster, &broker);
    assert_eq!(list_epochs(&broker), [0, 1, 2]);
}

#[test]
fn sink_with_an_expired_transaction_does_not_fence_its_successor() {
    let (cluster, broker, replaced_sink) = expire_transaction();
    let _sink = spawn_sink(&cluster, &broker, "");
    wait_for_epoch(&broker, 1);
    send_signal(replaced_sink.pid(), libc::SIGCONT);
    expect_failure(replaced_sink, "another sink has taken over");
    commit_next_epoch(&cluster, &broker);
    assert_eq!(list_epochs(&broker), [0, 1, 2]);
}

#[test]
fn sink_catches_up_after_an_outage_although_no_rebuild_fits() {
    // The rebuild of an empty graph can end before its memory is measured.
    let options = "--job job.toml --edges edges --set max_rebuild_bytes=1";
    let files = [
        ("job.toml", MANUAL_SEAL_JOB),
        ("edges", "5000 5001\n5002 5003\n"),
    ];
    let mut cluster = Cluster::start_with_files(1, &files, options);
    let (api, broker) = (cluster.get_api(0), FakeBroker::start());
    let directory = cluster.path().join("temporary");
    std::fs::create_dir(&directory).unwrap();
    let _sink = spawn_sink(
        &cluster,
        &broker,
        &format!("TMPDIR={}", directory.display()),
    );
    wait_for_epoch(&broker, 0);
    broker.lock_state().is_down = true;
    let mut expected = Vec::new();
    while expected
        .last()
        .is_none_or(|(epoch, _)| *epoch < 2 * EXPIRY_EPOCH_COUNT)
    {
        api.complete_epochs(99);
        let source = expected.len() as u64;
        let epoch = api.send_epoch([Event::Follow {
            source,
            target: 1000,
        }]);
        api.wait_for_summary(epoch);
        expected.push((epoch, get_changes(&api, epoch, "")));
        wait_until("the spooled epoch", || {
            let epoch_part = format!("-{epoch}.");
            (list_files(&directory).iter()).any(|path| path.to_str().unwrap().contains(&epoch_part))
        });
    }
    // The node has cached the changes.
    cluster.stop();
    cluster.restart();
    let path = format!("/v1/epochs/{}/changes", expected[0].0);
    assert_eq!(api.get_after_rebuild(&path).status, 507);
    broker.lock_state().is_down = false;
    let last_epoch = expected.last().unwrap().0;
    wait_for_epoch(&broker, last_epoch);
    assert_eq!(list_epochs(&broker), Vec::from_iter(0..=last_epoch));
    let epochs = read_epochs(&broker).into_iter().skip(1);
    let changed_epochs = epochs.filter(|(_, rows)| !rows.is_empty());
    assert_eq!(
        Vec::from_iter(changed_epochs.map(|(epoch, rows)| (epoch, sort_rows(rows)))),
        expected
    );
    wait_until("the deletion of the spool", || {
        directory.read_dir().unwrap().count() == 0
    });
}
