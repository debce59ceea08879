//! Expected failures. Each test asserts the promised behavior for a known issue of users' jobs.

use gyre_testing::{Cluster, MANUAL_SEAL_JOB, Reply, wait_for, wait_until};
use serde_json::json;

use crate::FAULTY_JOB;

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

/// A known issue: `_exit` raises no signal and runs no handler.
#[test]
#[should_panic(expected = "a node has ended")]
fn immediate_exit_in_an_operator_ends_no_node() {
    let cluster = Cluster::start_program(FAULTY_JOB, 1, "");
    let (api, event) = (cluster.get_api(0), json!({"type": "exit_immediately"}));
    wait_until("a restart", || {
        let request = api.create_request("POST".parse().unwrap(), "/v1/events");
        Reply::try_receive(request.body(event.to_string()));
        let output = cluster.up.get_output();
        assert!(!output.contains("ended with"), "a node has ended: {output}");
        output.contains("restarting the process")
    });
}
