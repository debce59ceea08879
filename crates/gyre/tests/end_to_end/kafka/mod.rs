//! `gyre kafka`.

mod broker;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use gyre_model::mix;
use rdkafka::producer::Producer;
use serde_json::{Value, json};

use self::broker::{TOPIC, Topic, run_in_own_process, start_mock_broker, start_tansu};
use crate::support::*;

const PARTITION_COUNT: i32 = 3;

fn format_command(cluster: &Cluster, topic: &Topic, options: &str) -> String {
    let url = cluster.ports.get_address(0);
    format!("kafka {} --url {url} {options}", topic.options)
}

fn run_to_end(cluster: &Cluster, topic: &Topic, options: &str) -> Result<String, String> {
    let options = format!("--until-end {options}");
    run_gyre(cluster.path(), &format_command(cluster, topic, &options))
}

/// Returns an event that identifies its record.
fn format_event(partition: i32, offset: u64) -> String {
    json!({"type": "follow", "source": partition, "target": 100 + offset}).to_string()
}

fn produce_events(topic: &Topic, partition: i32, offsets: Range<u64>) {
    topic.produce(
        partition,
        offsets.map(|offset| format_event(partition, offset)),
    );
}

/// Returns the offsets of the saved events of each Kafka partition, in the order that they apply.
fn read_saved_offsets(cluster: &Cluster) -> BTreeMap<u64, Vec<u64>> {
    let api = cluster.get_api(0);
    let mut offsets = BTreeMap::<_, Vec<_>>::new();
    let seal = wait_for("a seal", || {
        Some(api.post("/v1/epochs/seal", "")).filter(|reply| reply.status == 200)
    });
    api.wait_for_summary(seal.expect_json()["epoch"].as_u64().unwrap());
    for event in api.get_with_retries("/v1/events").expect_json_lines() {
        let get_id = |field: &str| event[field].as_str()?.parse::<u64>().ok();
        if let Some((source, target)) = get_id("source").zip(get_id("target")) {
            offsets.entry(source).or_default().push(target - 100);
        }
    }
    offsets
}

fn read_dead_letters(cluster: &Cluster, name: &str) -> Vec<Value> {
    let text = std::fs::read_to_string(cluster.path().join(name)).unwrap();
    text.lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

fn wait_for_cursor(cluster: &Cluster, partition: i32, offset: u64) {
    let path = format!("/v1/producers/kafka:{TOPIC}@{partition}");
    wait_until("the cursor", || {
        let producer = cluster.get_api(0).get_with_retries(&path).expect_json();
        let cursor = producer["cursor"]
            .as_str()
            .map(|text| text.parse().unwrap());
        cursor >= Some(offset)
    });
}

/// Kills the bridge again and again, and a node once. With `has_rival`, a second bridge runs too.
fn check_exactly_once(topic: &Topic, has_rival: bool) {
    let (round_count, round_length) = (12, 400);
    let is_invalid = |offset: &u64| offset % 37 == 5;
    let cluster = Cluster::start("");
    let spawn_bridge =
        |options| Process::spawn(cluster.path(), &format_command(&cluster, topic, options));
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
    run_to_end(&cluster, topic, "--dead-letter dead").unwrap();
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
    let error = run_to_end(&cluster, &topic, "").unwrap_err();
    assert!(
        error.contains("offset 3 of events partition 0 is invalid"),
        "{error}"
    );

    let output = run_to_end(&cluster, &topic, "--dead-letter dead").unwrap();
    assert!(output.contains("2 invalid records"), "{output}");
    assert_eq!(read_saved_offsets(&cluster)[&0], [0, 1, 2, 3]);
    let entries = read_dead_letters(&cluster, "dead");
    assert_eq!(entries[0]["value"].as_str().unwrap().as_bytes(), values[3]);
    assert_eq!(entries[1]["value"], json!({"base64": "/w=="}));
    assert_eq!(entries[1]["reason"], "invalid UTF-8 at column 1");

    for (options, expected) in [
        ("-X auto.offset.reset=latest", "cannot be set"),
        (
            "-X sasl.pasword=hunter2",
            "invalid Kafka property sasl.pasword",
        ),
    ] {
        let error = run_to_end(&cluster, &topic, options).unwrap_err();
        assert!(
            error.contains(expected) && !error.contains("hunter2"),
            "{error}"
        );
    }
}

#[test]
fn start_applies_once_and_a_broker_outage_is_survived() {
    run_in_own_process(|| {
        let (broker, mut topic) = start_mock_broker(1);
        let cluster = Cluster::start("");
        produce_events(&topic, 0, 0..5);
        run_to_end(&cluster, &topic, "--start latest").unwrap();
        produce_events(&topic, 0, 5..10);
        let command = format_command(&cluster, &topic, "--start latest");
        let mut bridge = Process::spawn(cluster.path(), &command);
        wait_for_cursor(&cluster, 0, 10);
        broker.broker_down(1).unwrap();
        bridge.wait_for_output("brokers are down");
        broker.broker_up(1).unwrap();
        // Child processes have inherited the broker's end of the old producer's connection.
        topic.reconnect_producer(&[]);
        produce_events(&topic, 0, 10..15);
        bridge.wait_for_output("lag 0 records");
        wait_for_cursor(&cluster, 0, 15);
        assert!(bridge.stop(libc::SIGTERM).success());
        assert_eq!(read_saved_offsets(&cluster)[&0], Vec::from_iter(5..15));

        // A topic of the same name is shorter than the cursor, or has gained a partition.
        let (_broker, topic) = start_mock_broker(2);
        let error = run_to_end(&cluster, &topic, "").unwrap_err();
        assert!(error.contains("if the topic was recreated"), "{error}");
        let (_broker, topic) = start_mock_broker(3);
        produce_events(&topic, 0, 0..15);
        produce_events(&topic, 2, 0..4);
        run_to_end(&cluster, &topic, "--start latest").unwrap();
        assert_eq!(read_saved_offsets(&cluster)[&2], [0, 1, 2, 3]);
    });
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
    produce_events(&topic, 0, 0..next_offset);
    for options in ["", "--skip-deleted"] {
        let mut bridge = Process::spawn(cluster.path(), &format_command(&cluster, &topic, options));
        wait_for_cursor(&cluster, 0, next_offset);
        pause_process(bridge.pid());
        produce_long_events(next_offset..next_offset + 25);
        next_offset += 25;
        send_signal(bridge.pid(), libc::SIGCONT);
        if options.is_empty() {
            let (status, output) = bridge.wait_for_exit();
            assert!(
                !status.success() && output.contains("pass --skip-deleted"),
                "{output}"
            );
            let error = run_to_end(&cluster, &topic, "").unwrap_err();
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
    let options = "-X check.crcs=false";
    for offsets in [0..2, 3..5] {
        topic.producer.begin_transaction().unwrap();
        produce_events(&topic, 0, offsets.clone());
        topic.producer.commit_transaction(TIMEOUT).unwrap();
        run_to_end(&cluster, &topic, options).unwrap();
        wait_for_cursor(&cluster, 0, offsets.end + 1);
    }
    assert_eq!(read_saved_offsets(&cluster)[&0], [0, 1, 3, 4]);
    let error = run_to_end(&cluster, &topic, "--name other").unwrap_err();
    assert!(error.contains("failed CRC32C check"), "{error}");
}

#[test]
fn start_time_selects_the_later_records_and_a_wrong_authority_is_named() {
    let Some((_broker, topic)) = start_tansu(1) else {
        return;
    };
    let cluster = Cluster::start("");
    produce_events(&topic, 0, 0..3);
    std::thread::sleep(Duration::from_millis(1100));
    let start_time = humantime::format_rfc3339_millis(std::time::SystemTime::now());
    std::thread::sleep(Duration::from_millis(1100));
    produce_events(&topic, 0, 3..5);
    run_to_end(&cluster, &topic, &format!("--start {start_time}")).unwrap();
    assert_eq!(read_saved_offsets(&cluster), [(0, vec![3, 4])].into());

    let authority = gyre_cluster::CertificateAuthority::generate().unwrap();
    let certificate = authority
        .issue_credentials(&[])
        .unwrap()
        .authority_certificate;
    std::fs::write(cluster.path().join("other.pem"), certificate).unwrap();
    let error = run_to_end(&cluster, &topic, "-X ssl.ca.location=other.pem").unwrap_err();
    assert!(error.contains("certificate verify failed"), "{error}");
}

#[test]
fn running_bridge_reads_a_new_partition_from_its_start() {
    run_in_own_process(|| {
        // Neither broker can add a partition, so one with two takes over from one with an empty topic.
        let [(old_broker, old_topic), (new_broker, mut topic)] = [1, 2].map(start_mock_broker);
        new_broker.broker_down(1).unwrap();
        let cluster = Cluster::start("");
        let brokers = [&old_broker, &new_broker].map(|broker| broker.bootstrap_servers());
        let options = format!("--start latest -X bootstrap.servers={}", brokers.join(","));
        let mut bridge = Process::spawn(
            cluster.path(),
            &format_command(&cluster, &old_topic, &options),
        );
        bridge.wait_for_output("reading 1 partitions");
        pause_process(bridge.pid());
        old_broker.broker_down(1).unwrap();
        new_broker.broker_up(1).unwrap();
        topic.reconnect_producer(&[]);
        (0..2).for_each(|partition| produce_events(&topic, partition, 0..3));
        send_signal(bridge.pid(), libc::SIGCONT);
        wait_for_cursor(&cluster, 1, 3);
        produce_events(&topic, 0, 3..5);
        wait_for_cursor(&cluster, 0, 5);
        let expected = [(0, vec![0, 1, 2, 3, 4]), (1, vec![0, 1, 2])];
        assert_eq!(read_saved_offsets(&cluster), expected.into());
    });
}
