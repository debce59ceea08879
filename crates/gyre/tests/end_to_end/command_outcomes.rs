//! A command succeeds only if it has done what its arguments request.

use std::fs;
use std::sync::{Arc, Mutex};

use axum::routing::get;
use axum::{Json, Router};
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde_json::{Value, json};

use crate::support::{Cluster, MANUAL_SEAL_JOB, run_gyre};

#[test]
fn repeated_upload_reports_and_waits_for_the_epoch_of_the_saved_batches() {
    let cluster = Cluster::start_awaiting_load(MANUAL_SEAL_JOB);
    let get_last_epoch = |arguments| {
        let report: Value = serde_json::from_str(&cluster.run_client(0, arguments)).unwrap();
        assert_eq!(report["saved_event_count"], 0);
        report["last_epoch"].clone()
    };
    fs::write(cluster.path().join("edges"), "1 2\n").unwrap();
    cluster.run_client(0, "load --initial edges --finish");
    assert_eq!(get_last_epoch("load --initial edges --json"), 0);

    let event = r#"{"type":"follow","source":8,"target":9}"#;
    fs::write(cluster.path().join("events"), event).unwrap();
    cluster.run_client(0, "send events --producer a");
    assert_eq!(get_last_epoch("send events --producer a --wait --json"), 1);
    let summary = cluster
        .get_api(0)
        .get_with_retries("/v1/epochs/latest")
        .expect_json();
    assert_eq!([&summary["epoch"], &summary["event_count"]], [1, 1]);
}

#[test]
fn verify_compares_the_event_count_of_an_epoch_without_a_saved_summary() {
    let cluster = Cluster::start_awaiting_load(MANUAL_SEAL_JOB);
    cluster.run_client(0, "load --initial --generate 20k --finish");
    cluster.run_client(
        0,
        "bench --edges 20k --events-per-epoch 100 --epochs 3 --receipts run",
    );
    run_gyre(cluster.path(), "verify --receipts run").unwrap();

    let path = cluster.path().join("run");
    let mut receipts: Value =
        serde_json::from_reader(GzDecoder::new(&*fs::read(&path).unwrap())).unwrap();
    let event_counts = &mut receipts["announced_event_counts"];
    assert_eq!(*event_counts, json!({"1": 100, "2": 100, "3": 100}));
    event_counts["2"] = 150.into();
    let mut encoder = GzEncoder::new(Vec::new(), Default::default());
    serde_json::to_writer(&mut encoder, &receipts).unwrap();
    fs::write(path, encoder.finish().unwrap()).unwrap();
    let output = run_gyre(cluster.path(), "verify --receipts run").unwrap_err();
    assert!(
        output.contains("event_count: cluster 150, reference 100"),
        "{output}"
    );
}

/// A mock node holds the deployment in one phase, which a real one leaves at any time.
#[test]
fn deploy_does_not_report_another_or_an_aborted_deployment_as_success() {
    let cluster = Cluster::start_with_files(1, &[], "");
    let progress = Arc::new(Mutex::new(json!({"number": 1, "phase": "catching_up"})));
    let mut router = Router::new().route("/healthz", get("ok"));
    for (path, field) in [("/v1/deployments", "latest"), ("/v1/status", "deployment")] {
        let mut reply = cluster.get_api(0).get_with_retries(path).expect_json();
        let progress = Arc::clone(&progress);
        let get_reply = move || async move {
            reply[field] = progress.lock().unwrap().clone();
            Json(reply)
        };
        router = router.route(path, get(get_reply));
    }
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime
        .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
        .unwrap();
    let command = format!(
        "deploy --no-discovery --url {}",
        listener.local_addr().unwrap()
    );
    runtime.spawn(axum::serve(listener, router).into_future());

    let output = run_gyre(cluster.path(), &format!("{command} --copies 1")).unwrap_err();
    assert!(output.contains("deployment 1 is in progress"), "{output}");
    *progress.lock().unwrap() = json!({"number": 1, "phase": "aborted", "reason": "scripted"});
    let output = run_gyre(cluster.path(), &command).unwrap_err();
    assert!(output.contains("scripted"), "{output}");
    run_gyre(cluster.path(), &format!("{command} --copies 1")).unwrap();
}

#[test]
fn deploy_names_the_keys_that_it_changes_or_resets() {
    let job = "rank.iterations = 4\ntrending.top_k = 3";
    let files = [("job.toml", job), ("new.toml", "trending.top_k = 5")];
    let cluster = Cluster::start_with_files(1, &files, "--job job.toml");
    let output = cluster.run_client(0, "deploy --job new.toml");
    assert_eq!(
        Vec::from_iter(
            output
                .lines()
                .filter(|line| line.contains(" changes from "))
        ),
        [
            "rank.iterations changes from 4 to 30, the default for a job file without that key.",
            "trending.top_k changes from 3 to 5.",
        ]
    );
}

/// A mock node has the status of a real one, and fails all other requests as a removed node does.
#[test]
fn removal_continues_on_another_member_than_the_given_one() {
    let cluster = Cluster::start_with_files(4, &[], "");
    let api = cluster.get_api(1);
    api.wait_until_healthy(4);
    cluster.run_client(1, "drain 0");
    let status = api.get_with_retries("/v1/status").expect_json();
    let router = Router::new().route("/v1/status", get(Json(status)));
    let router = router.fallback(axum::http::StatusCode::BAD_GATEWAY);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime
        .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
        .unwrap();
    let command = format!("remove 0 --url {}", listener.local_addr().unwrap());
    runtime.spawn(axum::serve(listener, router).into_future());
    run_gyre(cluster.path(), &command).unwrap();
}
