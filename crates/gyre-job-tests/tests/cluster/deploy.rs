//! Deployments of a user's job.

use gyre_testing::{Cluster, MANUAL_SEAL_JOB, Process, run_program, wait_for, wait_until};
use serde_json::json;

use crate::failures::wait_for_block;
use crate::{FAULTY_JOB, set_value};

#[test]
fn job_that_panics_is_replaced_from_its_first_incomplete_epoch() {
    let cluster = Cluster::start_program(
        FAULTY_JOB,
        3,
        "epochs.interval_ms = 0\nparameters.scale = 4",
    );
    let api = cluster.get_api(0);
    let first = api.send_epoch([set_value("key", 7)]);
    let failed = api.send_epoch([set_value("large", i64::MAX)]);
    wait_for_block(&api, "operator_failed");

    std::fs::write(cluster.path().join("job.toml"), MANUAL_SEAL_JOB).unwrap();
    cluster.run_client(0, "deploy --job job.toml");
    let expected_rows = [("key".to_owned(), 7), ("large".to_owned(), i64::MAX)];
    assert_eq!(api.get_rows("values", failed), expected_rows);
    assert_eq!(api.get_rows("values", first), [("key".to_owned(), 28)]);

    // This stops the first version's workers, so its epochs are replayed.
    cluster.run_client(0, "deploy --group base=2");
    let path = format!("/v1/epochs/{first}/results/values/key");
    assert_eq!(
        api.get_after_rebuild(&path).expect_json()["values"],
        json!([28])
    );
}

#[test]
fn events_apply_in_the_order_of_the_partitions_on_any_number_of_workers() {
    let cluster =
        Cluster::start_program_with_options(FAULTY_JOB, 3, MANUAL_SEAL_JOB, "--partitions 6");
    let api = cluster.get_api(0);
    for (sequence, grid) in (0..).zip(["1", "2x2", "3x3"]) {
        cluster.run_client(0, &format!("deploy --group base={grid}"));
        for partition in (0..6).rev() {
            let events =
                (partition..6).map(|key| set_value(&key.to_string(), sequence + partition));
            api.send_events(
                &format!("/v1/events?producer=test@{partition}&sequence={sequence}"),
                events,
            );
        }
        let epoch = api.complete_epoch()["epoch"].as_u64().unwrap();
        let expected_rows = Vec::from_iter((0..6_i64).map(|key| (key.to_string(), sequence + key)));
        assert_eq!(api.get_rows("values", epoch), expected_rows);
    }
}

#[test]
fn differing_result_aborts_the_deployment() {
    let cluster =
        Cluster::start_program_with_options(FAULTY_JOB, 3, MANUAL_SEAL_JOB, "--partitions 6");
    let api = cluster.get_api(0);
    // Two nodes read these partitions, but only one would after the deployment.
    for partition in [0, 5] {
        api.send_events(
            &format!("/v1/events?producer=test@{partition}&sequence=0"),
            [json!({"type": "process_id"})],
        );
    }
    api.complete_epoch();
    let arguments = format!("deploy --group base=1 --url {}", api.url);
    let error = run_program(FAULTY_JOB.as_ref(), cluster.path(), &arguments).unwrap_err();
    assert!(error.contains("summary of epoch 1 differs"), "{error}");
    let epoch = api.send_epoch([set_value("key", 7)]);
    assert_eq!(api.get_rows("values", epoch), [("key".to_owned(), 7)]);
}

#[test]
fn candidate_that_hangs_is_aborted() {
    for (hangs_at_start, expected_text) in
        [(true, "has not started"), (false, "has made no progress")]
    {
        let options = "--set catch_up_timeout=8s";
        let cluster = Cluster::start_program_with_options(FAULTY_JOB, 1, MANUAL_SEAL_JOB, options);
        let api = cluster.get_api(0);
        api.wait_for_summary(api.send_epoch([set_value("key", 7)]));
        match hangs_at_start {
            true => std::fs::write(cluster.path().join("block-restores"), "").unwrap(),
            false => _ = api.send_epoch([json!({"type": "hang"})]),
        }
        let arguments = format!("deploy --group base=1 --url {}", api.url);
        let error = run_program(FAULTY_JOB.as_ref(), cluster.path(), &arguments).unwrap_err();
        assert!(error.contains(expected_text), "{error}");
    }
}

#[test]
fn build_function_that_never_returns_blocks_only_its_deployment() {
    let cluster = Cluster::start_program(FAULTY_JOB, 1, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    let format_arguments = |job_file: &str| {
        std::fs::write(cluster.path().join("new.toml"), job_file).unwrap();
        format!("deploy --job new.toml --url {}", api.url)
    };
    let run_deployment =
        |arguments: &str| run_program(FAULTY_JOB.as_ref(), cluster.path(), arguments);
    let arguments = format_arguments("parameters.crash_mode = 'hang_in_build'");
    let process = Process::spawn_program(FAULTY_JOB.as_ref(), cluster.path(), &arguments);
    wait_until("the build function", || {
        cluster.path().join("building").exists()
    });
    drop(process);

    let epoch = api.send_epoch([set_value("key", 7)]);
    assert_eq!(api.get_rows("values", epoch), [("key".to_owned(), 7)]);
    let error = run_deployment(&format!("{arguments} --retry-timeout 3s")).unwrap_err();
    assert!(error.contains("build function has not returned"), "{error}");
    run_deployment(&format_arguments("parameters.scale = 2")).unwrap();
}

/// A known issue: nothing can interrupt the job's code.
#[test]
#[cfg(target_os = "linux")]
#[should_panic(expected = "the candidate's thread has outlived the abort")]
fn abort_ends_the_thread_of_a_hung_candidate() {
    let options = "--set catch_up_timeout=5s";
    let cluster = Cluster::start_program_with_options(FAULTY_JOB, 1, MANUAL_SEAL_JOB, options);
    let api = cluster.get_api(0);
    api.wait_for_summary(api.send_epoch([set_value("key", 7)]));
    let task_directory = format!("/proc/{}/task", cluster.get_pid(0));
    let active_count = count_worker_threads(&task_directory);
    std::fs::write(cluster.path().join("block-restores"), "").unwrap();
    let arguments = format!("deploy --group base=1 --url {}", api.url);
    run_program(FAULTY_JOB.as_ref(), cluster.path(), &arguments).unwrap_err();
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(
        count_worker_threads(&task_directory) <= active_count,
        "the candidate's thread has outlived the abort"
    );
}

#[cfg(target_os = "linux")]
fn count_worker_threads(task_directory: &str) -> usize {
    let tasks = std::fs::read_dir(task_directory)
        .into_iter()
        .flatten()
        .flatten();
    let names = tasks.filter_map(|task| std::fs::read_to_string(task.path().join("comm")).ok());
    names.filter(|name| name.starts_with("worker-")).count()
}

#[test]
#[cfg(target_os = "linux")]
fn hung_candidate_is_not_taken_for_an_active_worker() {
    let options = "--set failure_timeout=500ms";
    let cluster = Cluster::start_program_with_options(FAULTY_JOB, 3, MANUAL_SEAL_JOB, options);
    let apis = [0, 1, 2].map(|index| cluster.get_api(index));
    apis[0].wait_until_healthy(3);
    std::fs::write(cluster.path().join("block-restores"), "").unwrap();
    let arguments = format!("deploy --group base=1 --copies 1 --url {}", apis[0].url);
    let _deployment = Process::spawn_program(FAULTY_JOB.as_ref(), cluster.path(), &arguments);
    let stuck_index = wait_for("a stuck candidate", || {
        (apis.iter()).position(|api| api.get("/healthz").status == 503)
    });
    // The watchdog reports once per `failure_timeout`.
    for _ in 0..20 {
        let status = apis[0].get_with_retries("/v1/status").expect_json();
        assert_ne!(status["nodes"][stuck_index]["state"], "slow");
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn hung_candidate_leaves_its_node_healthy_after_the_abort() {
    let options = "--set catch_up_timeout=20s --set failure_timeout=500ms";
    let cluster = Cluster::start_program_with_options(FAULTY_JOB, 1, MANUAL_SEAL_JOB, options);
    let api = cluster.get_api(0);
    api.wait_for_summary(api.send_epoch([set_value("key", 7)]));
    std::fs::write(cluster.path().join("block-restores"), "").unwrap();
    let arguments = format!("deploy --group base=1 --url {}", api.url);
    let mut deployment = Process::spawn_program(FAULTY_JOB.as_ref(), cluster.path(), &arguments);
    wait_until("a stuck candidate", || api.get("/healthz").status == 503);
    cluster.run_client(0, "deploy --cancel");
    deployment.wait_for_exit();
    wait_until("a live node", || api.get("/healthz").status == 200);
    wait_until("a node that is up", || {
        api.get_with_retries("/v1/status").expect_json()["nodes"][0]["state"] == "up"
    });
    let epoch = api.send_epoch([set_value("key", 8)]);
    assert_eq!(api.get_rows("values", epoch), [("key".to_owned(), 8)]);
}

#[test]
#[cfg(target_os = "linux")]
fn abort_of_a_candidate_that_waits_inside_an_allocation_restarts_no_node() {
    let options = format!(
        "--set memory_limit_bytes={} --set max_overflow_bytes=0",
        256 << 20
    );
    let mut cluster = Cluster::start_program_with_options(FAULTY_JOB, 1, MANUAL_SEAL_JOB, &options);
    let api = cluster.get_api(0);
    api.wait_for_summary(api.send_epoch([set_value("key", 7)]));
    let job_file = format!(
        "{MANUAL_SEAL_JOB}\n[parameters]\nallocation_bytes = {}",
        300 << 20
    );
    std::fs::write(cluster.path().join("job.toml"), job_file).unwrap();
    let arguments = format!("deploy --job job.toml --url {}", api.url);
    let error = run_program(FAULTY_JOB.as_ref(), cluster.path(), &arguments).unwrap_err();
    assert!(error.contains("lacks the memory"), "{error}");
    wait_until("a decision on the candidate's thread", || {
        let output = cluster.up.get_output();
        output.contains("abandoning a thread") || output.contains("restarting the process")
    });
    let event = set_value("key", 8).to_string();
    wait_until("accepted input", || {
        api.post("/v1/events", &event).status == 200
    });
    let epoch = api.complete_epoch()["epoch"].as_u64().unwrap();
    assert_eq!(api.get_rows("values", epoch), [("key".to_owned(), 8)]);
    cluster.stop();
    let (_, output) = cluster.up.wait_for_exit();
    assert!(
        !output.contains("restarting the process"),
        "the abort has restarted a node"
    );
}

/// See `journal/bugs/large-job-file-cannot-be-deployed.md`.
#[test]
#[should_panic(expected = "exceed the 1 MiB of a deployment")]
fn job_file_that_up_accepts_can_be_deployed() {
    let format_job = |text: &str| {
        format!(
            "epochs.interval_ms = 0\nparameters.padding = '{}'",
            text.repeat(1 << 20)
        )
    };
    let program = env!("CARGO_BIN_EXE_last-author");
    let cluster = Cluster::start_program(program, 1, &format_job("a"));
    std::fs::write(cluster.path().join("new.toml"), format_job("b")).unwrap();
    let arguments = format!("deploy --job new.toml --url {}", cluster.get_api(0).url);
    run_program(program.as_ref(), cluster.path(), &arguments).unwrap();
}
