//! Jobs that panic, differ between runs, or never finish.

use std::time::{Duration, Instant};

use gyre_testing::{
    Api, Cluster, MANUAL_SEAL_JOB, Reply, list_checkpoint_directories, run_program, wait_for,
    wait_until,
};
use serde_json::{Value, json};

use crate::{FAULTY_JOB, set_value};

fn start_cluster(options: &str) -> Cluster {
    Cluster::start_program_with_options(FAULTY_JOB, 3, MANUAL_SEAL_JOB, options)
}

/// Waits until the status has an entry of `blocked_on` with `reason`, and returns that entry.
#[track_caller]
pub fn wait_for_block(api: &Api, reason: &str) -> Value {
    wait_for(reason, || {
        let status = api.get_with_retries("/v1/status").expect_json();
        let mut entries = status["blocked_on"].as_array().unwrap().iter();
        entries.find(|entry| entry["reason"] == reason).cloned()
    })
}

/// Stops `cluster`, and asserts that each node exited by itself.
fn assert_clean_shutdown(cluster: &mut Cluster) {
    cluster.stop();
    let (_, output) = cluster.up.wait_for_exit();
    assert!(
        !output.contains("ended with") && !output.contains("killed"),
        "{output}"
    );
}

#[test]
fn panic_is_reported_and_a_corrected_binary_continues() {
    let mut cluster = start_cluster("");
    let api = cluster.get_api(0);
    let first = api.send_epoch((0..20).map(|index| set_value(&format!("{index:02}"), index)));
    let poisoned = api.send_epoch([json!({"type": "poison"}), set_value("00", 7)]);

    let entry = wait_for_block(&api, "operator_failed");
    assert_eq!(
        (&entry["operator"], &entry["epoch"]),
        (&json!("faults"), &json!(poisoned))
    );
    assert!(
        cluster
            .run_client(1, "status")
            .contains("the event is poison")
    );
    assert_eq!(api.get_rows::<String, i64>("values", first).len(), 20);
    let last = api.send_epoch([set_value("01", 8)]);
    assert_clean_shutdown(&mut cluster);

    std::fs::write(cluster.path().join("fixed"), "").unwrap();
    cluster.restart();
    let rows: Vec<(String, i64)> = api.get_rows("values", last);
    assert_eq!(rows[..2], [("00".to_owned(), 7), ("01".to_owned(), 8)]);
}

/// Like [`Api::send_epoch`], but also retries while the node restarts.
fn send_epoch_with_retries(api: &Api, event: Value) -> u64 {
    let path = format!("/v1/events?producer={}&sequence=0", rand::random::<u64>());
    let reply = wait_for("a receipt", || {
        let request = api.create_request("POST".parse().unwrap(), &path);
        Reply::try_receive(request.body(event.to_string())).filter(|reply| reply.status == 200)
    });
    let epoch = reply.expect_json()["epoch"].as_u64().unwrap();
    api.seal_epoch(epoch);
    epoch
}

fn assert_crash_stops_only_the_job(event_type: &str) {
    let mut cluster = start_cluster("");
    let api = cluster.get_api(0);
    let first_epoch = api.send_epoch([set_value("key", 7)]);
    api.wait_for_summary(first_epoch);
    let failed_epoch = api.send_epoch([json!({"type": event_type})]);
    wait_until("a restart", || {
        let output = cluster.up.get_output();
        assert!(!output.contains("ended with"), "a node has ended: {output}");
        output.contains("restarting the process")
    });
    let entry = wait_for_block(&api, "operator_failed");
    assert_eq!(entry["epoch"], failed_epoch);
    let explanation = entry["explanation"].as_str().unwrap();
    assert!(explanation.contains("the job's code"), "{explanation}");
    for index in 0..3 {
        let rows = cluster.get_api(index).get_rows("values", first_epoch);
        assert_eq!(rows, [("key".to_owned(), 7)]);
    }
    let last_epoch = send_epoch_with_retries(&api, set_value("key", 8));
    assert_clean_shutdown(&mut cluster);

    std::fs::write(cluster.path().join("fixed"), "").unwrap();
    cluster.restart();
    assert_eq!(api.get_rows("values", last_epoch), [("key".to_owned(), 8)]);
}

#[test]
fn stack_overflow_stops_the_job_and_ends_no_node() {
    assert_crash_stops_only_the_job("overflow_stack");
}

#[test]
fn abort_stops_the_job_and_ends_no_node() {
    assert_crash_stops_only_the_job("abort");
}

#[test]
fn node_restarts_its_own_executable_after_the_file_is_replaced() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let path = directory.path().join("job");
    std::fs::hard_link(FAULTY_JOB, &path).unwrap();
    let mut cluster = Cluster::start_program(&path, 3, MANUAL_SEAL_JOB);
    std::fs::remove_file(&path).unwrap();
    std::fs::write(&path, "another version").unwrap();

    let api = cluster.get_api(0);
    send_epoch_with_retries(&api, json!({"type": "abort_once"}));
    cluster.up.wait_for_output("restarting the process");
    let epoch = send_epoch_with_retries(&api, set_value("key", 8));
    assert_eq!(api.get_rows("values", epoch), [("key".to_owned(), 8)]);
    for index in 0..3 {
        let name = std::fs::read_to_string(format!("/proc/{}/comm", cluster.get_pid(index)));
        assert_eq!(name.unwrap(), "job\n");
    }
    assert_clean_shutdown(&mut cluster);
}

#[test]
fn job_continues_after_a_crash_that_does_not_repeat() {
    let mut cluster = start_cluster("");
    let api = cluster.get_api(0);
    api.wait_for_summary(api.send_epoch([json!({"type": "abort_once"})]));
    cluster.up.wait_for_output("restarting the process");
    let epoch = send_epoch_with_retries(&api, set_value("key", 8));
    assert_eq!(api.get_rows("values", epoch), [("key".to_owned(), 8)]);
    assert_clean_shutdown(&mut cluster);
}

#[test]
fn exit_in_an_operator_ends_no_node() {
    assert_crash_stops_only_the_job("exit");
}

#[test]
fn abort_in_a_thread_of_the_job_ends_no_node() {
    assert_crash_stops_only_the_job("abort_in_thread");
}

#[test]
fn exit_in_a_thread_pool_of_the_job_ends_no_node() {
    assert_crash_stops_only_the_job("exit_in_pool");
}

/// Asserts that an event of `event_type` is refused after `expected_restart_count` restarts.
fn assert_conversion_is_refused(event_type: &str, expected_restart_count: usize) {
    let mut cluster = start_cluster("");
    let api = cluster.get_api(0);
    let event = json!({"type": event_type, "value": 0});
    let reply = wait_for("a refusal", || {
        let output = cluster.up.get_output();
        assert!(!output.contains("ended with"), "a node has ended: {output}");
        let request = api.create_request("POST".parse().unwrap(), "/v1/events");
        let body = format!("{}\n{event}", set_value("key", rand::random::<i64>()));
        Reply::try_receive(request.body(body)).filter(|reply| reply.status != 503)
    });
    let message = reply.expect_error(400, "invalid_event");
    assert!(
        message.contains("line 2: on this event, the job's code"),
        "{message}"
    );
    wait_until("a status that names the crash", || {
        let status = api.get_with_retries("/v1/status").expect_json();
        let crash = status["nodes"][0]["last_job_crash"].as_str();
        crash.is_some_and(|it| it.contains("converted an event from JSON"))
    });
    let epoch = send_epoch_with_retries(&api, set_value("key", 8));
    assert_eq!(api.get_rows("values", epoch), [("key".to_owned(), 8)]);
    cluster.stop();
    let (_, output) = cluster.up.wait_for_exit();
    assert_eq!(
        output.matches("restarting the process").count(),
        expected_restart_count,
        "{output}"
    );
}

#[test]
fn crash_in_a_json_conversion_ends_no_node() {
    assert_conversion_is_refused("abort_in_conversion", 1);
}

/// The event is only a suspect of the first crash, so it crashes the node once more.
#[test]
fn crash_in_a_thread_of_a_json_conversion_ends_no_node() {
    assert_conversion_is_refused("abort_in_conversion_thread", 2);
}

/// Asserts that the deployment of `job_file` fails with `expected_error`, and that the job continues.
fn assert_only_deployment_fails(job_file: &str, expected_error: &str) {
    let mut cluster = start_cluster("");
    let api = cluster.get_api(0);
    api.wait_for_summary(api.send_epoch([set_value("key", 7)]));
    std::fs::write(cluster.path().join("new.toml"), job_file).unwrap();
    let arguments = format!("deploy --job new.toml --url {}", api.url);
    let error = run_program(FAULTY_JOB.as_ref(), cluster.path(), &arguments).unwrap_err();
    assert!(error.contains(expected_error), "{error}");
    cluster.up.wait_for_output("restarting the process");
    let epoch = send_epoch_with_retries(&api, set_value("key", 8));
    assert_eq!(api.get_rows("values", epoch), [("key".to_owned(), 8)]);
    assert_clean_shutdown(&mut cluster);
}

#[test]
fn stack_overflow_of_a_candidate_aborts_only_its_deployment() {
    let job_file = format!("parameters.allocation_bytes = {}", i64::MAX);
    assert_only_deployment_fails(&job_file, "abort");
}

#[test]
fn crash_in_a_detached_thread_of_a_candidate_aborts_only_its_deployment() {
    assert_only_deployment_fails(
        "parameters.crash_mode = 'abort_in_detached_thread'",
        "abort",
    );
}

#[test]
fn crashes_of_a_candidates_thread_do_not_stop_the_epoch_of_the_active_job() {
    let mut cluster = Cluster::start_program(FAULTY_JOB, 1, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    let epoch = api.send_epoch([json!({"type": "wait_for_release"}), set_value("key", 7)]);
    let job_file = "parameters.crash_mode = 'abort_beside_release_wait'";
    std::fs::write(cluster.path().join("new.toml"), job_file).unwrap();
    let arguments = format!("deploy --job new.toml --url {}", api.url);
    let error = run_program(FAULTY_JOB.as_ref(), cluster.path(), &arguments).unwrap_err();
    assert!(
        error.contains("failed: on node 0, the job's code"),
        "{error}"
    );
    std::fs::write(cluster.path().join("released"), "").unwrap();
    wait_until("the completion of the epoch", || {
        let status = api.get_with_retries("/v1/status").expect_json();
        let causes = status["blocked_on"].to_string();
        assert!(!causes.contains("operator_failed"), "{causes}");
        status["complete_epoch"] == epoch
    });
    assert_eq!(api.get_rows("values", epoch), [("key".to_owned(), 7)]);
    assert_clean_shutdown(&mut cluster);
}

#[test]
fn crash_in_a_thread_of_the_build_function_refuses_the_deployment() {
    let job_file = "parameters.crash_mode = 'abort_in_build_thread'";
    assert_only_deployment_fails(job_file, "built the graph");
}

#[test]
fn exit_in_the_build_function_refuses_the_deployment() {
    assert_only_deployment_fails("parameters.crash_mode = 'exit_in_build'", "built the graph");
}

#[test]
fn stack_overflow_in_the_build_function_refuses_the_deployment() {
    assert_only_deployment_fails(
        "parameters.crash_mode = 'overflow_in_build'",
        "built the graph",
    );
}

#[test]
fn job_that_refuses_input_keeps_its_results() {
    let cluster = start_cluster("");
    let api = cluster.get_api(0);
    let epoch = api.send_epoch([json!({"type": "full"}), set_value("key", 7)]);
    let refusal = wait_for("a refusal", || {
        let reply = api.post("/v1/events", &set_value("key", 8).to_string());
        (reply.status != 200).then_some(reply)
    });
    assert!(
        refusal
            .expect_error(503, "refused")
            .contains("the job is full")
    );
    assert_eq!(api.get_rows("values", epoch), [("key".to_owned(), 7)]);
}

#[test]
fn nondeterministic_operator_is_named_when_its_worker_is_restored() {
    // A checkpoint after the event would leave nothing to replay.
    let cluster = start_cluster("--partitions 6 --set checkpoint_interval=1h");
    let api = cluster.get_api(0);
    let nodes = api.get("/v1/status").expect_json()["nodes"].take();
    let worker = &nodes[2]["workers"][0];
    wait_for("a batch in the partition of node 2", || {
        let path = format!("/v1/events?producer={}&sequence=0", rand::random::<u64>());
        let receipt = api.post(&path, r#"{"type":"process_id"}"#).expect_json();
        (receipt["partition"] == *worker).then_some(())
    });
    api.complete_epoch();
    cluster.kill_node(2);

    let entry = wait_for_block(&api, "nondeterministic");
    assert_eq!(entry["operator"], "faults");
    let explanation = entry["explanation"].as_str().unwrap();
    assert!(
        explanation.contains("operator faults is nondeterministic"),
        "{explanation}"
    );
}

#[test]
fn new_copy_is_compared_with_its_twin() {
    let cluster = start_cluster("--copies 2 --partitions 3 --set checkpoint_interval=1h");
    let api = cluster.get_api(0);
    api.wait_until_healthy(3);
    // Worker 2 has its second copy on node 2, so at first only one copy runs the event.
    wait_for("a batch in partition 2", || {
        let path = format!("/v1/events?producer={}&sequence=", rand::random::<u64>());
        let receipt = api
            .post(&format!("{path}0"), &set_value("key", 1).to_string())
            .expect_json();
        (receipt["partition"] == 2).then(|| {
            api.post(&format!("{path}1"), r#"{"type":"process_id"}"#)
                .expect_json()
        })
    });
    cluster.kill_node(2);
    api.post("/v1/epochs/seal", "");
    assert_eq!(
        wait_for_block(&api, "nondeterministic")["operator"],
        "faults"
    );
}

#[test]
fn nondeterminism_is_reported_when_the_whole_cluster_restarts() {
    let mut cluster = start_cluster("--set checkpoint_interval=1h");
    let api = cluster.get_api(0);
    let epoch = api.send_epoch([json!({"type": "process_id"})]);
    api.wait_for_summary(epoch);
    assert_clean_shutdown(&mut cluster);
    cluster.restart();
    assert_eq!(wait_for_block(&api, "nondeterministic")["epoch"], epoch);
    let path = format!("/v1/epochs/{epoch}/results/process_ids");
    api.get(&path).expect_error(503, "unavailable");
    assert_clean_shutdown(&mut cluster);
}

#[test]
fn former_checkpoints_outlast_a_failed_recomputation_and_are_restored_once_complete() {
    let mut cluster = start_cluster("--set checkpoint_interval=1ms");
    let api = cluster.get_api(0);
    let epoch = api.send_epoch([json!({"type": "process_id"})]);
    let process_ids = api.get_rows::<u32, u32>("process_ids", epoch);
    wait_until("a checkpoint of the epoch", || {
        api.get_with_retries("/v1/status").expect_json()["checkpoint_epoch"] == epoch
    });
    cluster.stop();
    let directories = list_checkpoint_directories(cluster.path());
    let rename_worker = |from, to| {
        for directory in directories.iter().filter(|path| path.join(from).exists()) {
            _ = std::fs::remove_dir(directory.join(to));
            std::fs::rename(directory.join(from), directory.join(to)).unwrap();
        }
    };
    rename_worker("1", "hidden");
    cluster.restart();
    let entry = wait_for_block(&api, "nondeterministic");
    let explanation = entry["explanation"].as_str().unwrap();
    assert!(
        explanation.contains(&format!("summary of epoch {epoch} differs")),
        "{explanation}"
    );

    cluster.stop();
    rename_worker("hidden", "1");
    cluster.restart();
    let epoch = api.send_epoch([set_value("a", 1)]);
    assert_eq!(api.get_rows("process_ids", epoch), process_ids);
}

#[test]
fn record_type_that_cannot_be_decoded_is_named() {
    let mut cluster = start_cluster("");
    let api = cluster.get_api(0);
    api.send_epoch([json!({"type": "undecodable"})]);
    let entry = wait_for_block(&api, "operator_failed");
    let explanation = entry["explanation"].as_str().unwrap();
    assert!(
        explanation.contains("cannot decode faulty_job::Event"),
        "{explanation}"
    );
    assert_clean_shutdown(&mut cluster);
}

#[test]
fn slow_loop_is_named_beside_the_explanation_of_another_operator() {
    let cluster = start_cluster("");
    let api = cluster.get_api(0);
    let events = [
        json!({"type": "explain_delay"}),
        json!({"type": "count", "key": 1, "limit": u64::MAX}),
    ];
    api.send_events("/v1/events?producer=p@0&sequence=0", events);
    api.send_epoch([set_value("a", 1)]);
    let expected = "loop counting has not converged yet (also in this epoch: sorting)";
    assert_eq!(wait_for_block(&api, "iterating")["explanation"], expected);
}

/// Restarts a node with `restore_seconds` in `block-restores`, and returns the reply to the first
/// query that reaches a worker, with its latency.
fn query_restoring_worker(restore_seconds: &str) -> (Reply, Duration) {
    let mut cluster = Cluster::start_program(FAULTY_JOB, 1, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    let epoch = api.complete_epochs(1);
    cluster.stop();
    std::fs::write(cluster.path().join("block-restores"), restore_seconds).unwrap();
    let mut node = cluster.spawn_node(0, "");
    wait_until("a restore", || cluster.path().join("restoring").exists());
    api.wait_for_summary(epoch);
    let outcome = wait_for("a query that reaches a worker", || {
        let start_time = Instant::now();
        let reply = api.get(&format!("/v1/epochs/{epoch}/results/values"));
        (reply.status != 503 || reply.text.contains("worker"))
            .then(|| (reply, start_time.elapsed()))
    });
    node.stop(libc::SIGKILL);
    outcome
}

#[test]
fn query_of_a_restoring_worker_fails_within_four_seconds() {
    let (reply, latency) = query_restoring_worker("");
    let message = reply.expect_error(503, "unavailable");
    assert!(latency.as_secs() <= 4, "latency is {latency:?}: {message}");
}

#[test]
fn query_is_answered_after_a_short_restore() {
    let (reply, latency) = query_restoring_worker("2");
    assert_eq!(reply.status, 200, "latency is {latency:?}: {reply:?}");
}

#[test]
fn endless_loop_is_visible_and_does_not_block_shutdown() {
    let mut cluster = start_cluster("");
    let api = cluster.get_api(1);
    let first = api.send_epoch([set_value("a", 1)]);
    let epoch = api.send_epoch([json!({"type": "count", "key": 1, "limit": u64::MAX})]);
    let entry = wait_for_block(&api, "iterating");
    assert_eq!(entry["epoch"], epoch);
    assert_eq!(entry["explanation"], "loop counting has not converged yet");
    assert!(entry["iteration"].as_u64().unwrap() > 0);
    assert_clean_shutdown(&mut cluster);

    cluster.up_arguments += " --set max_rounds_per_epoch=100";
    cluster.restart();
    let entry = wait_for_block(&api, "not_converged");
    let explanation = entry["explanation"].as_str().unwrap();
    assert!(
        explanation.contains("loop counting does not converge"),
        "{explanation}"
    );
    assert_eq!(api.get_rows("values", first), [("a".to_owned(), 1)]);
}

#[test]
fn operator_that_never_returns_is_visible_and_does_not_block_shutdown() {
    let mut cluster = start_cluster("");
    let api = cluster.get_api(0);
    let receipt = api.post("/v1/events", r#"{"type":"hang"}"#).expect_json();
    api.post("/v1/epochs/seal", "").expect_json();
    wait_for("the stuck worker", || {
        let status = api.get_with_retries("/v1/status").expect_json();
        let mut entries = status["blocked_on"].as_array().unwrap().iter();
        entries
            .find(|entry| entry["worker"] == receipt["partition"])
            .cloned()
    });
    assert_clean_shutdown(&mut cluster);
}

#[test]
#[cfg(target_os = "linux")]
fn stuck_worker_on_a_live_node_is_replaced() {
    let mut cluster = start_cluster("");
    let api = cluster.get_api(0);
    let epoch = api.send_epoch([json!({"type": "hang_once"}), set_value("key", 7)]);
    assert_eq!(api.get_rows("values", epoch), [("key".to_owned(), 7)]);
    let mut statuses = [0, 1, 2].map(|node| cluster.get_api(node).get("/healthz").status);
    statuses.sort_unstable();
    assert_eq!(statuses, [200, 200, 503]);
    api.complete_epochs(40);
    assert_clean_shutdown(&mut cluster);
}

#[test]
fn worker_that_waits_inside_an_allocation_moves_to_a_larger_node() {
    let mut cluster = start_cluster(&format!(
        "--set memory_limit_bytes={} --set max_overflow_bytes=0",
        256 << 20
    ));
    let api = cluster.get_api(0);
    let epoch = api.send_epoch([json!({"type": "allocate"}), set_value("key", 7)]);
    wait_until("a status that names the allocation", || {
        (api.get_with_retries("/v1/status").text).contains("needs 300 MiB more")
    });

    let _node = cluster.spawn_node(3, &format!("--join {}", cluster.ports.get_address(0)));
    cluster.up.wait_for_output("restarting the process");
    api.wait_for_summary(epoch);
    api.wait_until_healthy(4);
    assert_eq!(api.get_rows("values", epoch), [("key".to_owned(), 7)]);
    let event = set_value("key", 8).to_string();
    wait_until("accepted input", || {
        api.post("/v1/events", &event).status == 200
    });
    assert_clean_shutdown(&mut cluster);
}
