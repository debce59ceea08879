//! `gyre deploy`.

use std::time::Duration;

use gyre_model::JobSettings;
use gyre_reference::Reference;
use reqwest::Method;
use serde_json::{Value, json};

use crate::support::*;

fn get_deployments(api: &Api) -> Value {
    api.get_with_retries("/v1/deployments").expect_json()
}

fn put_deployment(api: &Api, number: u64, regions: Value, job: Value) -> Reply {
    let body =
        json!({"layout": {"regions": regions, "copy_count": 1, "node_count": 3}, "job": job});
    let request = api.create_request(Method::PUT, &format!("/v1/deployments/{number}"));
    Reply::receive(request.body(body.to_string()))
}

fn create_region(name: &str, width: u64) -> Value {
    json!({"name": name, "group_count": 1, "grid": [width]})
}

#[test]
fn layouts_replace_each_other_under_load_and_failures() {
    let mut cluster = Cluster::start_with_files(4, &[], "");
    let apis = cluster.list_apis(4);
    let load = Load::start(apis.clone());
    let count_workers =
        || apis[0].get_with_retries("/v1/status").expect_json()["worker_count"].clone();
    for (options, expected_count) in [
        ("--group base=3 --group rank=2x2 --copies 2", 7),
        ("--group communities=1", 8),
        ("--ungroup rank --copies 1 --workers-per-node 3", 12),
    ] {
        load.wait_for_progress(&apis[0]);
        let output = cluster.run_client(0, &format!("deploy {options}"));
        assert!(output.contains("is active from epoch"), "{output}");
        assert_eq!(count_workers(), expected_count);
        apis[1].get("/v1/epochs/latest/accounts/1").expect_json();
    }

    apis[0].wait_until_healthy(4);
    put_deployment(&apis[1], 4, json!([create_region("base", 5)]), Value::Null).expect_json();
    cluster.kill_node(0);
    let is_active = || get_deployments(&apis[1])["latest"]["phase"] == "active";
    wait_until("the takeover", is_active);
    load.wait_for_progress(&apis[1]);

    cluster.stop();
    cluster.restart();
    load.wait_for_progress(&apis[0]);
    assert_eq!(count_workers(), 5);
    load.stop_and_verify(&apis[..1]);
}

#[test]
fn every_epoch_has_the_results_of_its_own_job_version() {
    let format_job = |iterations, window_epochs| {
        format!(
            "epochs.interval_ms = 0\nrank.iterations = {iterations}\ntrending.window_epochs = {window_epochs}"
        )
    };
    let jobs = [format_job(4, 2), format_job(2, 6)];
    let mut cluster = Cluster::start(&jobs[0]);
    let api = cluster.get_api(0);
    let mut references = jobs
        .each_ref()
        .map(|job| Reference::new(&JobSettings::from_toml(job).unwrap()));
    let mut complete_epochs = |epochs: std::ops::Range<u64>, version: usize| {
        for epoch in epochs {
            let events = Vec::from_iter((epoch * 40..epoch * 80).map(generate_event));
            assert!(epoch == 0 || api.send_epoch(&events) == epoch);
            references
                .iter_mut()
                .for_each(|it| _ = it.apply_epoch(&events));
            assert_summary_equals(&api, &references[version].compute_summary());
        }
    };
    let export_rows = || {
        let reply = api.get_after_rebuild("/v1/epochs/7/export");
        std::collections::BTreeSet::from_iter(reply.expect_text().lines().map(str::to_owned))
    };
    complete_epochs(0..8, 0);
    let expected_rows = export_rows();

    std::fs::write(cluster.path().join("job.toml"), &jobs[1]).unwrap();
    let output = cluster.run_client(0, "deploy --job job.toml --group base=2");
    assert!(output.contains("is active from epoch 8"), "{output}");
    api.get("/v1/epochs/latest/accounts/1").expect_json();
    assert_eq!(export_rows(), expected_rows);
    complete_epochs(8..10, 1);

    // This stops the first version's workers, so its epochs are rebuilt.
    cluster.run_client(0, "deploy --group base=7");
    cluster.stop();
    cluster.restart();
    complete_epochs(10..12, 1);
    assert_eq!(export_rows(), expected_rows);
    for (path, iterations) in [("/v1/job?epoch=7", 4), ("/v1/job", 2)] {
        assert_eq!(
            api.get(path).expect_json()["rank"]["iterations"],
            iterations
        );
    }
    cluster.run_client(0, "verify --epoch 7,8");
}

#[test]
fn epoch_of_the_replaced_job_is_rebuilt_if_its_checkpoints_are_lost() {
    let mut cluster = Cluster::start("epochs.interval_ms = 0");
    let api = cluster.get_api(0);
    api.send_epoch((0..200).map(generate_event));
    api.wait_for_summary(1);
    wait_until("a committed checkpoint", || {
        !api.get_with_retries("/v1/status").expect_json()["checkpoint_epoch"].is_null()
    });
    let get_account = || {
        api.get_after_rebuild("/v1/epochs/1/accounts/1")
            .expect_json()
    };
    let expected_account = get_account();

    std::fs::write(cluster.path().join("new.toml"), "rank.iterations = 2").unwrap();
    cluster.run_client(0, "deploy --job new.toml");
    cluster.stop();
    let files = gyre_testing::list_files(cluster.path());
    let runs = files
        .iter()
        .filter(|path| path.extension().is_some_and(|it| it == "run"));
    assert_ne!(runs.clone().count(), 0, "no checkpoint among {files:?}");
    runs.for_each(|path| std::fs::remove_file(cluster.path().join(path)).unwrap());
    cluster.restart();
    assert_eq!(get_account(), expected_account);
}

#[test]
fn node_that_has_missed_a_takeover_reports_no_former_job_for_its_epochs() {
    let cluster = Cluster::start_with_files(4, &[("job.toml", MANUAL_SEAL_JOB)], "--job job.toml");
    let (api, stale_api, pid) = (cluster.get_api(0), cluster.get_api(3), cluster.get_pid(3));
    api.wait_until_healthy(4);
    stale_api.get_with_retries("/v1/job").expect_json();
    gyre_testing::pause_process(pid);
    std::fs::write(cluster.path().join("new.toml"), "rank.iterations = 2").unwrap();
    cluster.run_client(0, "deploy --job new.toml");
    let path = format!("/v1/job?epoch={}", api.complete_epochs(1));
    std::thread::scope(|scope| {
        let request = scope.spawn(|| stale_api.get_with_retries(&path).expect_json());
        // The request should precede the messages from which the node learns of the takeover.
        std::thread::sleep(std::time::Duration::from_millis(200));
        gyre_testing::send_signal(pid, libc::SIGCONT);
        assert_eq!(request.join().unwrap()["rank"]["iterations"], 2);
    });
}

#[test]
fn long_log_is_replaced_by_a_snapshot_although_a_node_fails() {
    let job = "epochs.interval_ms = 10\nrank.iterations = 2\ntrending.window_epochs = 20";
    let cluster = Cluster::start_with_files(4, &[("job.toml", job)], "--job job.toml");
    let api = cluster.get_api(3);
    let mut indexes = 0..;
    while api.send_events("/v1/events", indexes.by_ref().take(20).map(generate_event))["epoch"]
        .as_u64()
        < Some(500)
    {
        std::thread::sleep(Duration::from_millis(20));
    }
    api.wait_for_summary(500);
    api.wait_until_healthy(4);
    let regions = json!([create_region("base", 6)]);
    let reply = put_deployment(&api, 1, regions, Value::Null).expect_json();
    assert_eq!(reply["latest"]["phase"], "snapshotting");
    cluster.kill_node(0);
    wait_until("the takeover", || {
        get_deployments(&api)["latest"]["phase"] == "active"
    });
    api.get("/v1/epochs/latest/accounts/1").expect_json();
    assert!(get_deployments(&api)["latest"]["snapshot_epoch"].as_u64() > Some(100));
    let first_epoch = get_deployments(&api)["latest"]["first_epoch"]
        .as_u64()
        .unwrap();
    api.wait_for_summary(first_epoch + 10);
    cluster.run_client(3, "verify");
}

#[test]
fn invalid_and_canceled_deployments_change_nothing() {
    let cluster = Cluster::start("epochs.interval_ms = 0\nrank.units_per_seed = 1024");
    let api = cluster.get_api(0);
    let (base, layout) = (
        create_region("base", 2),
        get_deployments(&api)["layout"].clone(),
    );
    for (number, regions, job, expected_text) in [
        (1, json!([]), Value::Null, "must be base"),
        (
            1,
            json!([create_region("base", 0)]),
            Value::Null,
            "positive",
        ),
        (
            1,
            json!([create_region("base", u64::MAX)]),
            Value::Null,
            "at most",
        ),
        (
            1,
            json!([create_region("base", 1000)]),
            Value::Null,
            "per node",
        ),
        (
            1,
            json!([base, create_region("rnak", 1)]),
            Value::Null,
            "only the regions",
        ),
        (
            1,
            json!([base, create_region("rank", 3)]),
            Value::Null,
            "exceeds",
        ),
        (
            1,
            json!([base]),
            json!({"rank": {"iterations": 0}}),
            "rank.iterations",
        ),
        (1, json!([base]), json!({}), "must stay pinned"),
        (2, json!([base]), Value::Null, "number 1"),
    ] {
        let reply = put_deployment(&api, number, regions, job);
        assert!(
            matches!(reply.status, 400 | 409) && reply.text.contains(expected_text),
            "{}",
            reply.text
        );
    }

    // A takeover needs the nodes' next reports, which come much later than the next request.
    let job = json!({"rank": {"units_per_seed": 2048}});
    put_deployment(&api, 1, json!([base]), job).expect_json();
    api.send_with_retries(Method::DELETE, "/v1/deployments/1")
        .expect_json();
    assert!(
        cluster
            .run_client(0, "deploy --cancel")
            .contains("is canceled")
    );
    assert_eq!(get_deployments(&api)["layout"], layout);
    api.send_epoch((0..200).map(generate_event));
    assert_eq!(api.wait_for_summary(1)["units_per_seed"], 1024);
}

#[test]
fn retry_of_a_job_change_succeeds_after_its_takeover() {
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    let put_job = |width, job| put_deployment(&api, 1, json!([create_region("base", width)]), job);
    let create_job = |top_k: u64| json!({"trending": {"top_k": top_k}});
    put_job(2, create_job(3)).expect_json();
    cluster.run_client(0, "deploy");
    let expected_deployments = get_deployments(&api);
    assert_eq!(
        put_job(2, create_job(3)).expect_json(),
        expected_deployments
    );
    for (width, job) in [(3, create_job(3)), (2, create_job(4)), (2, Value::Null)] {
        put_job(width, job).expect_error(400, "invalid_request");
    }
    assert_eq!(get_deployments(&api), expected_deployments);
}

#[test]
fn offline_verification_uses_the_job_version_of_each_epoch() {
    let cluster = Cluster::start_awaiting_load("epochs.interval_ms = 0\nrank.iterations = 3");
    let run_bench = |name: &str| {
        let options = "--edges 2000 --events-per-epoch 100 --epochs 3";
        cluster.run_client(0, &format!("bench {options} --receipts {name}"));
    };
    cluster.run_client(0, "load --initial --generate 2000 --finish");
    run_bench("first");
    std::fs::write(cluster.path().join("new.toml"), "rank.iterations = 2").unwrap();
    cluster.run_client(0, "deploy --job new.toml");
    run_bench("second");
    let arguments = "verify --epoch 3,6 --receipts first second";
    let output = run_gyre(cluster.path(), arguments).unwrap();
    let match_count = output.matches("matches the reference").count();
    assert_eq!(match_count, 2, "{output}");
}

#[test]
fn two_copies_take_over_during_the_initial_load() {
    let cluster = Cluster::start_awaiting_load(MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    api.send_events("/v1/events?initial=true", (0..50).map(generate_event));
    let output = cluster.run_client(0, "deploy --copies 2");
    assert!(output.contains("is active from epoch 0"), "{output}");

    std::fs::write(cluster.path().join("edges"), "1 2\n").unwrap();
    cluster.run_client(0, "load --initial edges --finish");
    assert_eq!(api.wait_for_summary(0)["event_count"], 51);
    api.wait_until_healthy(3);
    cluster.run_client(0, "verify");
}
