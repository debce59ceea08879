//! `gyre kafka`.

mod bridge;
mod broker;
mod broker_failures;
mod fake_broker;
mod hidden_partitions;
mod key_order;
mod key_proofs;
mod rediscovery;
mod shards;
mod sink;
mod sink_failures;
mod stale_brokers;
mod topic_changes;

use std::ops::Range;
use std::time::Duration;

use gyre_model::mix;
use rdkafka::producer::Producer;
use serde_json::{Value, json};

use self::bridge::*;
use self::broker::{Topic, start_mock_broker, start_tansu};
use self::fake_broker::FakeBroker;
use crate::support::*;

const PARTITION_COUNT: i32 = 3;

fn read_dead_letters(cluster: &Cluster, name: &str) -> Vec<Value> {
    let text = std::fs::read_to_string(cluster.path().join(name)).unwrap();
    text.lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

/// Kills the bridge again and again, and a node once. With `has_rival`, a second bridge runs too.
fn check_exactly_once(topic: &Topic, has_rival: bool) {
    let (round_count, round_length) = (12, 400);
    let is_invalid = |offset: &u64| offset % 37 == 5;
    let cluster = Cluster::start("");
    let spawn_bridge = |options| spawn_bridge(&cluster, &topic.options, options);
    let rival = has_rival.then(|| spawn_bridge("--dead-letter rival"));
    let mut restarted_node = None;
    for round in 0..round_count {
        let mut bridge = spawn_bridge("--dead-letter dead");
        bridge.wait_for_output("reading 3 partitions");
        for start in (round * round_length..).step_by(100).take(4) {
            for partition in 0..PARTITION_COUNT {
                let format_value = |offset| match is_invalid(&offset) {
                    true => "{\"type\":".to_owned(),
                    false => format_event(partition, offset),
                };
                topic.produce(partition, (start..start + 100).map(format_value));
            }
            if start == 3 * round_length + 100 {
                cluster.kill_node(1);
            }
        }
        if round == 6 {
            restarted_node = Some(cluster.spawn_node(1, ""));
        }
        wait_for_cursor(&cluster, (round % 3) as i32, round * round_length + 1);
        std::thread::sleep(Duration::from_millis(mix(round) % 30));
        bridge.stop(libc::SIGKILL);
    }
    run_to_end(&cluster, &topic.options, "--dead-letter dead").unwrap();
    drop(rival);

    let (invalid, valid): (Vec<_>, _) = (0..round_count * round_length).partition(is_invalid);
    let expected = (0..PARTITION_COUNT as u64).map(|partition| (partition, valid.clone()));
    assert!(read_saved_offsets(&cluster) == expected.collect());
    let mut entries = read_dead_letters(&cluster, "dead");
    entries.extend(
        has_rival
            .then(|| read_dead_letters(&cluster, "rival"))
            .into_iter()
            .flatten(),
    );
    let get_position =
        |entry: &Value| ["partition", "offset"].map(|field| entry[field].as_u64().unwrap());
    let mut positions: Vec<_> = entries.iter().map(get_position).collect();
    positions.sort_unstable();
    if has_rival {
        positions.dedup();
    }
    let expected = (0..PARTITION_COUNT as u64)
        .flat_map(|partition| invalid.iter().map(move |&offset| [partition, offset]));
    assert_eq!(positions, expected.collect::<Vec<_>>());
    drop(restarted_node);
}

#[test]
fn records_from_tansu_are_saved_exactly_once_across_crashes() {
    if let Some((_broker, topic)) = start_tansu(PARTITION_COUNT) {
        check_exactly_once(&topic, false);
    }
}

#[test]
fn two_bridges_save_each_record_once() {
    let (_broker, topic) = start_mock_broker(PARTITION_COUNT);
    check_exactly_once(&topic, true);
}

#[test]
fn deletion_in_every_partition_follows_all_earlier_events() {
    let (_broker, topic) = start_mock_broker(PARTITION_COUNT);
    let cluster = Cluster::start("");
    let follow = |source: i32| json!({"type": "follow", "source": source, "target": 7}).to_string();
    let deletion = json!({"type": "delete_account", "source": 7}).to_string();
    for partition in 0..PARTITION_COUNT {
        topic.produce(
            partition,
            (0..300).map(|index| follow(1000 * partition + index)),
        );
        topic.produce(partition, [&deletion, &format_event(partition, 0)]);
    }
    run_to_end(&cluster, &topic.options, "").unwrap();
    let api = cluster.get_api(0);
    let summary = api.wait_for_summary(api.complete_epochs(1));
    assert_eq!(
        (&summary["edge_count"], &summary["account_count"]),
        (&json!(3), &json!(4))
    );
}

#[test]
fn invalid_records_stop_the_bridge_or_become_dead_letters() {
    let (_broker, topic) = start_mock_broker(1);
    let cluster = Cluster::start("");
    let values = [
        format_event(0, 0).replace(',', ",\r\n  ").into_bytes(),
        Vec::new(),
        format!("{}\n{}\n", format_event(0, 1), format_event(0, 2)).into(),
        format!("{}\n{{}}", format_event(0, 9)).into(),
        b"\xff".into(),
        format_event(0, 3).into(),
    ];
    topic.produce(0, &values);
    let error = run_to_end(&cluster, &topic.options, "").unwrap_err();
    assert!(
        error.contains("offset 3 of events partition 0 is invalid"),
        "{error}"
    );

    let output = run_to_end(&cluster, &topic.options, "--dead-letter dead").unwrap();
    assert!(output.contains("2 invalid records"), "{output}");
    assert_eq!(read_saved_offsets(&cluster)[&0], [0, 1, 2, 3]);
    let entries = read_dead_letters(&cluster, "dead");
    assert_eq!(entries[0]["value"].as_str().unwrap().as_bytes(), values[3]);
    assert_eq!(entries[1]["value"], json!({"base64": "/w=="}));
    assert_eq!(entries[1]["reason"], "invalid UTF-8 at column 1");

    for (options, expected) in [
        ("-X auto.offset.reset=latest", "cannot be set"),
        ("-X topic.auto.offset.reset=latest", "cannot be set"),
        (
            "-X sasl.pasword=hunter2",
            "invalid Kafka property sasl.pasword",
        ),
    ] {
        let error = run_to_end(&cluster, &topic.options, options).unwrap_err();
        assert!(
            error.contains(expected) && !error.contains("hunter2"),
            "{error}"
        );
    }
}

#[test]
fn schema_registry_prefix_is_removed_from_json_and_named_otherwise() {
    let (_broker, topic) = start_mock_broker(1);
    let cluster = Cluster::start("");
    // The last byte of the schema id is a newline.
    let add_prefix = |payload: &[u8]| [b"\0\0\0\x01\n", payload].concat();
    let event = format_event(0, 1);
    topic.produce(0, [b"\x02\x54", event.as_bytes()].map(add_prefix));
    let expected = "Schema Registry prefix (schema id 266)";
    let error = run_to_end(&cluster, &topic.options, "").unwrap_err();
    assert!(error.contains(expected), "{error}");
    run_to_end(&cluster, &topic.options, "--dead-letter dead").unwrap();
    let entries = read_dead_letters(&cluster, "dead");
    assert!(entries.len() == 1 && entries[0]["reason"].to_string().contains(expected));
    assert_eq!(read_saved_offsets(&cluster)[&0], [1]);
}

#[test]
fn deleted_records_stop_the_bridge_unless_they_may_be_skipped() {
    let (_broker, topic) = start_mock_broker(1);
    let cluster = Cluster::start("");
    // The padding does not compress, so the broker deletes the oldest of these records.
    let produce_long_events = |offsets: Range<u64>| {
        for offset in offsets {
            let padding: Vec<_> = (0..40_000).map(|index| mix(offset << 32 | index)).collect();
            let event =
                json!({"type": "follow", "source": 0, "target": 100 + offset, "padding": padding});
            topic.produce(0, [event.to_string()]);
        }
    };
    let mut next_offset = 1;
    topic.produce_events(0, 0..next_offset);
    for options in ["", "--skip-deleted"] {
        let bridge = spawn_bridge(&cluster, &topic.options, options);
        wait_for_cursor(&cluster, 0, next_offset);
        pause_process(bridge.pid());
        produce_long_events(next_offset..next_offset + 25);
        next_offset += 25;
        send_signal(bridge.pid(), libc::SIGCONT);
        if options.is_empty() {
            expect_failure(bridge, "pass --skip-deleted");
            let error = run_to_end(&cluster, &topic.options, "").unwrap_err();
            assert!(error.contains("Kafka deleted offsets"), "{error}");
        } else {
            wait_for_cursor(&cluster, 0, next_offset);
        }
    }
    let offsets = &read_saved_offsets(&cluster)[&0];
    assert!(offsets.is_sorted_by(|left, right| left < right) && offsets.len() < 40);
    assert!(offsets.ends_with(&[46, 47, 48, 49, 50]), "{offsets:?}");
}

#[test]
fn cursor_passes_transaction_markers_and_a_wrong_checksum_stops_the_bridge() {
    let (_broker, mut topic) = start_mock_broker(1);
    let cluster = Cluster::start("");
    topic.reconnect_producer(&[("transactional.id", "test")]);
    topic.producer.init_transactions(TIMEOUT).unwrap();
    // The mock broker writes its markers without a checksum.
    let options = "-X check.crcs=false --assume no-compaction";
    for offsets in [0..2, 3..5] {
        topic.producer.begin_transaction().unwrap();
        topic.produce_events(0, offsets.clone());
        topic.producer.commit_transaction(TIMEOUT).unwrap();
        run_to_end(&cluster, &topic.options, options).unwrap();
        wait_for_cursor(&cluster, 0, offsets.end + 1);
    }
    assert_eq!(read_saved_offsets(&cluster)[&0], [0, 1, 3, 4]);
    let error = run_to_end(&cluster, &topic.options, "--name other").unwrap_err();
    assert!(error.contains("failed CRC32C check"), "{error}");
}

#[test]
fn start_time_selects_the_later_records_and_a_wrong_authority_is_named() {
    let Some((_broker, topic)) = start_tansu(1) else {
        return;
    };
    let cluster = Cluster::start("");
    topic.produce_events(0, 0..3);
    std::thread::sleep(Duration::from_millis(1100));
    let start_time = humantime::format_rfc3339_millis(std::time::SystemTime::now());
    std::thread::sleep(Duration::from_millis(1100));
    topic.produce_events(0, 3..5);
    run_to_end(&cluster, &topic.options, &format!("--start {start_time}")).unwrap();
    assert_eq!(read_saved_offsets(&cluster), [(0, vec![3, 4])].into());

    let authority = gyre_transport::CertificateAuthority::generate().unwrap();
    let certificate = authority
        .issue_credentials(&[])
        .unwrap()
        .authority_certificate;
    std::fs::write(cluster.path().join("other.pem"), certificate).unwrap();
    let error = run_to_end(&cluster, &topic.options, "-X ssl.ca.location=other.pem").unwrap_err();
    assert!(error.contains("certificate verify failed"), "{error}");
}

#[test]
fn restart_inside_a_record_batch_of_tansu_loses_nothing() {
    let Some((_broker, mut topic)) = start_tansu(1) else {
        return;
    };
    let cluster = Cluster::start("");
    // One record batch is longer than the bridge's batch, and its last record stops the first run.
    let limits = ["batch.size", "message.max.bytes"].map(|key| (key, "3000000"));
    // A flush does not always interrupt `linger.ms`.
    topic.reconnect_producer(&[limits[0], limits[1], ("linger.ms", "3000")]);
    let format_value = |offset| " ".repeat(1500) + &format_event(0, offset);
    topic.produce(0, (0..999).map(format_value).chain(["invalid".into()]));
    topic.produce_events(0, 999..1005);
    run_to_end(&cluster, &topic.options, "").unwrap_err();
    wait_for_cursor(&cluster, 0, 1);
    for _ in 0..2 {
        run_to_end(&cluster, &topic.options, "--dead-letter dead").unwrap();
    }
    let offsets = &read_saved_offsets(&cluster)[&0];
    assert!(offsets.iter().copied().eq(0..1005), "{}", offsets.len());
}

#[test]
fn start_latest_on_tansu_omits_the_last_record_batch() {
    let Some((_broker, topic)) = start_tansu(1) else {
        return;
    };
    let cluster = Cluster::start("");
    topic.produce_events(0, 0..5);
    // Tansu's latest offset lies inside the last record batch, whose rest it omits.
    let options = "--start latest --assume no-compaction";
    let mut bridge = spawn_bridge(&cluster, &topic.options, options);
    bridge.wait_for_output("lag 0 records");
    topic.produce_events(0, 5..8);
    wait_for_cursor(&cluster, 0, 8);
    assert_eq!(read_saved_offsets(&cluster)[&0], [5, 6, 7]);
}

#[test]
fn only_committed_transactions_are_copied() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(""));
    for (start, is_committed) in [(0, true), (3, false), (6, true), (9, false)] {
        broker.lock_state().partitions[0].begin_transaction();
        broker.lock_state().partitions[0].append_events(0, start..start + 2);
        spawn_bridge(
            &cluster,
            &broker.format_transactional_options(),
            "--start latest",
        )
        .wait_for_output("reading 1 partitions");
        broker.lock_state().partitions[0].end_transaction(is_committed);
        run_to_end(&cluster, &broker.format_transactional_options(), "").unwrap();
        wait_for_cursor(&cluster, 0, start + 3);
    }
    assert_eq!(read_saved_offsets(&cluster)[&0], [0, 1, 6, 7]);
}

#[test]
fn until_end_waits_for_the_records_behind_an_open_transaction() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(""));
    broker.lock_state().partitions[0].append_events(0, 0..10);
    broker.lock_state().partitions[0].begin_transaction();
    broker.lock_state().partitions[0].append_events(0, 10..5010);
    let options = "--until-end -X check.crcs=false";
    let mut bridge = spawn_bridge(&cluster, &broker.format_transactional_options(), options);
    bridge.wait_for_output("open transaction at offset 10 of events partition 0");
    {
        let log = &mut broker.lock_state().partitions[0];
        log.end_transaction(true);
        // Neither a compacted marker nor a transaction that began after the start delays the exit.
        log.emptied_offset = Some(5010);
        log.begin_transaction();
        log.append_events(0, 5010..5020);
    }
    let (status, output) = bridge.wait_for_exit();
    assert!(status.success(), "{output}");
    assert_eq!(read_saved_offsets(&cluster)[&0], Vec::from_iter(0..5010));
}

#[test]
fn until_end_fails_if_a_signal_interrupts_it() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(""));
    broker.lock_state().partitions[0].begin_transaction();
    broker.lock_state().partitions[0].append_events(0, 0..10);
    let mut bridge = spawn_bridge(&cluster, &broker.format_options(), "--until-end");
    bridge.wait_for_output("reading 1 partitions");
    send_signal(bridge.pid(), libc::SIGTERM);
    expect_failure(bridge, "interrupted before the end of topic events");
}

#[test]
fn slow_topic_on_many_brokers_needs_few_metadata_requests() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(""));
    (1..12).for_each(|_| broker.add_broker());
    broker.lock_state().partitions[0].append_events(0, 0..1);
    let _bridge = spawn_bridge(&cluster, &broker.format_options(), "");
    wait_for_cursor(&cluster, 0, 1);
    let started_at = std::time::Instant::now();
    broker.lock_state().metadata_request_count = 0;
    for number in 1..300 {
        broker.lock_state().partitions[0].append_events(0, number..number + 1);
        std::thread::sleep(Duration::from_millis(10));
    }
    wait_for_cursor(&cluster, 0, 300);
    let request_count = broker.lock_state().metadata_request_count;
    let rate = request_count as f64 / started_at.elapsed().as_secs_f64();
    assert!(rate < 120.0, "{rate} requests per second");
}

#[test]
fn sasl_login_needs_the_password_and_never_prints_it() {
    let (broker, cluster) = (FakeBroker::start(), Cluster::start(""));
    broker.lock_state().password = Some("secret-1");
    for (offset, mechanism) in (0..).zip(["PLAIN", "SCRAM-SHA-512"]) {
        broker.lock_state().partitions[0].append_events(0, offset..offset + 1);
        let properties = format!(
            "security.protocol=SASL_PLAINTEXT\nsasl.mechanism={mechanism}\n\
             sasl.username=gyre\nsasl.password=secret-1\n"
        );
        std::fs::write(cluster.path().join("client"), properties).unwrap();
        let source = broker.format_options() + " --config client";
        let error = run_to_end(&cluster, &source, "-X sasl.password=secret-2").unwrap_err();
        assert!(
            error.contains("invalid credentials") && !error.contains("secret"),
            "{error}"
        );
        assert!(
            !run_to_end(&cluster, &source, "")
                .unwrap()
                .contains("secret")
        );
    }
    assert_eq!(read_saved_offsets(&cluster)[&0], [0, 1]);
}
