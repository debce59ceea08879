//! Expected failures. Each test asserts the promised behavior for a known issue of users' jobs.

use std::io::{Read, Write};
use std::net::TcpStream;

use gyre_testing::{Cluster, MANUAL_SEAL_JOB, TIMEOUT, wait_for};
use serde_json::json;

use crate::{FAULTY_JOB, set_value};

/// A replay compares records and summaries, but not the state of operators.
#[test]
#[should_panic(expected = "the differing state is undetected")]
fn nondeterministic_state_is_detected_before_it_affects_a_result() {
    // A checkpoint after the first event would leave nothing to replay.
    let options = "--set checkpoint_interval=1h";
    let mut cluster = Cluster::start_program_with_options(FAULTY_JOB, 1, MANUAL_SEAL_JOB, options);
    let api = cluster.get_api(0);
    // All batches of one producer reach the same worker.
    let send_epoch = |sequence: u64, event_type: &str| {
        let path = format!("/v1/events?producer=source&sequence={sequence}");
        let receipt = api.send_events(&path, [json!({"type": event_type})]);
        let epoch = receipt["epoch"].as_u64().unwrap();
        api.seal_epoch(epoch);
        epoch
    };
    let original_pid = cluster.get_pid(0);
    api.wait_for_summary(send_epoch(0, "store_process_id"));
    cluster.stop();
    cluster.restart();

    let epoch = send_epoch(1, "publish_stored_process_id");
    let is_detected = wait_for("a complete epoch or a stopped worker", || {
        let status = api.get_with_retries("/v1/status").expect_json();
        let mut entries = status["blocked_on"].as_array().unwrap().iter();
        let is_detected = entries.any(|entry| entry["reason"] == "nondeterministic");
        (is_detected || status["complete_epoch"] == epoch).then_some(is_detected)
    });
    if !is_detected {
        let rows = api.get_rows::<u32, u32>("process_ids", epoch);
        assert_eq!(
            rows,
            [(0, original_pid)],
            "the differing state is undetected"
        );
    }
}

/// A row is estimated at 256 bytes, so a page of a few large rows reserves no memory.
#[test]
#[should_panic(expected = "the replies exceed the budget")]
fn slow_readers_of_large_rows_stay_within_the_reply_budget() {
    const MEMORY_LIMIT_BYTES: usize = 512 << 20;
    const BUDGET_BYTES: usize = MEMORY_LIMIT_BYTES / 32;
    const ROW_BYTES: usize = 1 << 20;
    let options = format!("--set memory_limit_bytes={MEMORY_LIMIT_BYTES}");
    let cluster = Cluster::start_program_with_options(FAULTY_JOB, 1, MANUAL_SEAL_JOB, &options);
    let (api, address) = (cluster.get_api(0), cluster.ports.get_address(0));
    let epoch = api.send_epoch([set_value(&"x".repeat(ROW_BYTES), 1)]);
    api.wait_for_summary(epoch);
    let request = format!(
        "GET /v1/epochs/{epoch}/results/values?limit=1 HTTP/1.1\r\n\
         Host: {address}\r\nConnection: close\r\n\r\n"
    );
    // On a loaded machine, the node can reset a round's connections before all have a reply.
    for _ in 0..100 {
        let streams = Vec::from_iter((0..3 * BUDGET_BYTES / ROW_BYTES).map(|_| {
            let mut stream = TcpStream::connect(&address).unwrap();
            stream.set_read_timeout(Some(TIMEOUT)).unwrap();
            stream.write_all(request.as_bytes()).unwrap();
            stream
        }));
        // Every reply is built before any is read, so the node buffers the complete ones together.
        streams.iter().for_each(|stream| _ = stream.peek(&mut [0]));
        let read_reply = |mut stream: TcpStream| stream.read_to_end(&mut Vec::new()).ok();
        let lengths = streams.into_iter().filter_map(read_reply);
        let buffered_bytes: usize = lengths.filter(|&length| length > ROW_BYTES).sum();
        // The budget applies separately to the reserved and to the unsent bytes.
        assert!(
            buffered_bytes <= 2 * BUDGET_BYTES,
            "the replies exceed the budget: buffered_bytes is {buffered_bytes}"
        );
    }
}
