//! Stopped, killed, paused and wiped nodes.

use std::time::{Duration, Instant};

use serde_json::json;

use crate::queries::{EXAMPLE_EPOCH_1, assert_worked_example};
use crate::support::*;

#[test]
fn stopped_cluster_restarts_with_results_receipts_and_unsealed_input() {
    let mut cluster = Cluster::start_worked_example();
    let api = cluster.get_api(0);
    let send_batch = || {
        api.post("/v1/events?producer=p&sequence=0", EXAMPLE_EPOCH_1)
            .expect_json()
    };
    let receipt = send_batch();

    cluster.stop();
    cluster.restart();
    api.wait_until_ready();
    assert_eq!(send_batch(), receipt);
    let summary = api.complete_epoch();

    assert!(cluster.up.stop(libc::SIGINT).success());
    cluster.restart();
    for api in cluster.list_apis(3) {
        api.wait_until_ready();
        assert_eq!(api.get("/v1/epochs/latest").expect_json(), summary);
        assert_worked_example(&api);
    }
}

#[test]
fn killing_the_whole_cluster_under_load_loses_nothing() {
    let mut cluster = Cluster::start("");
    let apis = cluster.list_apis(3);
    let load = Load::start(apis.clone());
    for _ in 0..2 {
        load.wait_for_progress(&apis[0]);
        apis[0].wait_until_healthy(3);
        let announced = apis[1].get_with_retries("/v1/epochs/latest").expect_json();
        for pid in [0, 1, 2].map(|index| cluster.get_pid(index)) {
            send_signal(pid, libc::SIGKILL);
        }
        cluster.up.stop(libc::SIGKILL);
        cluster.restart();
        let path = format!("/v1/epochs/{}", announced["epoch"]);
        assert_eq!(apis[2].get_with_retries(&path).expect_json(), announced);
    }
    load.wait_for_progress(&apis[0]);
    load.stop_and_verify(&apis);
}

#[test]
fn killed_node_is_reported_and_returns_first_with_its_disk_then_wiped() {
    let mut cluster = Cluster::start("");
    let apis = cluster.list_apis(3);
    let load = Load::start(apis.clone());
    load.wait_for_progress(&apis[0]);
    apis[0].wait_until_healthy(3);

    send_signal(cluster.get_pid(1), libc::SIGKILL);
    cluster
        .up
        .wait_for_output("gyre node --data-dir data/node-1");
    load.wait_for_progress(&apis[0]);
    let status = apis[0].get("/v1/status").expect_json();
    assert_eq!(status["redundancy"], "degraded", "{status}");
    let mut node = cluster.spawn_node(1, "");
    apis[0].wait_until_healthy(3);
    load.wait_for_progress(&apis[1]);

    node.stop(libc::SIGKILL);
    std::fs::remove_dir_all(cluster.path().join("data/node-1")).unwrap();
    let _node = cluster.spawn_node(1, &format!("--join {}", cluster.ports.get_address(2)));
    apis[1].wait_until_ready();
    apis[1].wait_until_healthy(3);

    // The replacement must now be able to carry the cluster.
    send_signal(cluster.get_pid(0), libc::SIGKILL);
    load.wait_for_progress(&apis[1]);
    load.stop_and_verify(&apis[1..]);
}

#[test]
fn restarted_cluster_replaces_a_wiped_node() {
    let mut cluster = Cluster::start_worked_example();
    let api = cluster.get_api(0);
    api.post("/v1/events", EXAMPLE_EPOCH_1).expect_json();
    api.complete_epoch();
    api.wait_until_healthy(3);
    cluster.up.stop(libc::SIGTERM);
    std::fs::remove_dir_all(cluster.path().join("data/node-0")).unwrap();
    cluster.respawn();
    // Only the operator knows that the disks of the two restarted nodes are current.
    cluster.up.wait_for_output("may hold the only copy");
    cluster.run_client(1, "remove 0 --accept-data-loss");
    cluster.up.stop(libc::SIGTERM);
    cluster.restart();
    api.wait_until_healthy(3);
    assert_worked_example(&api);
}

#[test]
fn node_without_a_quorum_refuses_latest_but_stays_ready() {
    let cluster = Cluster::start_worked_example();
    let api = cluster.get_api(2);
    api.wait_until_healthy(3);
    let pids = [0, 1].map(|index| cluster.get_pid(index));
    pids.into_iter().for_each(pause_process);
    let paths = [
        "/v1/epochs/latest",
        "/v1/epochs/1",
        "/v1/epochs/latest?allow_stale=true",
        "/v1/epochs/0",
        "/v1/epochs/0?allow_stale=true",
        "/readyz",
        "/v1/status",
    ];
    let replies = std::thread::scope(|scope| {
        paths
            .map(|path| scope.spawn(|| api.get(path)))
            .map(|thread| thread.join())
    });
    pids.iter().for_each(|&pid| send_signal(pid, libc::SIGCONT));

    assert_eq!(
        replies.map(|reply| reply.unwrap().status),
        [503, 503, 200, 503, 200, 200, 200]
    );
    wait_until("a seal", || {
        api.post("/v1/epochs/seal?epoch=1", "").status == 200
    });
    assert_eq!(api.wait_for_summary(1)["edge_count"], json!(5));
}

#[test]
fn latest_epoch_stays_readable_after_many_seals_without_a_quorum() {
    // A cluster with tokens refuses seals without a quorum, and `gyre up` has no spares.
    let mut deployment = spawn_with_edited_bundle(6, "--spares 3", |config| {
        let settings = gyre_model::JobSettings::from_toml(MANUAL_SEAL_JOB).unwrap();
        config["job_file"] = json!(settings.to_toml());
        config["server"]["access"]["tokens"] = json!([]);
    });
    let api = deployment.get_anonymous_api(0);
    api.wait_until_ready();
    let complete_epoch = api.complete_epochs(1);
    api.wait_until_healthy(6);
    // The spares hold the metadata, so the log and the workers stay healthy.
    (3..6).for_each(|index| deployment.kill_node(index));
    (1..=EXPIRY_EPOCH_COUNT).for_each(|offset| api.seal_epoch(complete_epoch + offset));

    // Without a quorum, the status does not report when the workers have processed the seals.
    wait_until("the workers to pass the complete epoch", || {
        let metrics = api.get("/metrics").text;
        let mut lines = metrics
            .lines()
            .filter(|it| it.starts_with("gyre_worker_retired_epochs"));
        lines.any(|it| it.rsplit(' ').next().unwrap().parse::<u64>().unwrap() > 64)
    });
    let deadline = Instant::now() + TIMEOUT;
    let reply = loop {
        let reply = api.get("/v1/epochs/latest/accounts/2?allow_stale=true");
        if reply.text.contains("not retained") || Instant::now() > deadline {
            break reply;
        }
        std::thread::sleep(Duration::from_millis(50));
    };
    assert_eq!(
        reply.status, 200,
        "the latest complete epoch is unreadable: {}",
        reply.text
    );
    (api.get_with_retries("/v1/events?allow_stale=true")).expect_text();
    for command in [
        "export",
        "export --format edges",
        "query",
        "query account 2",
        "query provisional",
        "query provisional 2",
    ] {
        (deployment.run_client(&format!("{command} --allow-stale"))).unwrap();
    }
}
