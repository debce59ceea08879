//! Stopped, killed, paused and wiped nodes.

use serde_json::json;

use crate::queries::{EXAMPLE_EPOCH_1, assert_worked_example};
use crate::support::{Cluster, Load, pause_process, send_signal, wait_for, wait_until};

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
    let status = wait_for("a status from the metadata leader", || {
        Some(apis[0].get("/v1/status").expect_json()).filter(|it| it["has_quorum"] == true)
    });
    assert_eq!(status["redundancy"], "degraded");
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
        [503, 503, 200, 200, 200, 200]
    );
    wait_until("a seal", || {
        api.post("/v1/epochs/seal?epoch=1", "").status == 200
    });
    assert_eq!(api.wait_for_summary(1)["edge_count"], json!(5));
}
