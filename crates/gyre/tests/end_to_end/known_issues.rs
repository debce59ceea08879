//! Expected failures. Each test asserts the promised behavior for a known issue of the README.

use gyre_fs::{FileSystem, OsFileSystem};
use reqwest::Method;
use serde_json::json;

use crate::support::*;

/// A read of an announced epoch by its number needs no quorum, so that it outlasts an outage.
#[test]
#[should_panic(expected = "the cut-off node has answered for the pruned epoch")]
fn cut_off_node_does_not_answer_for_a_pruned_epoch() {
    // In one attempt, the paused node may still receive the prune from its socket buffers.
    (0..5).for_each(|_| check_pruned_epoch_on_cut_off_node());
}

fn check_pruned_epoch_on_cut_off_node() {
    let cluster = Cluster::start(MANUAL_SEAL_JOB);
    let (api, cut_off_api) = (cluster.get_api(0), cluster.get_api(2));
    api.wait_until_healthy(3);
    let epoch = api.complete_epochs(2);
    cut_off_api.wait_for_summary(epoch);
    let pids = [0, 1, 2].map(|index| cluster.get_pid(index));
    pause_process(pids[2]);
    wait_until("node 2 to be down", || {
        api.get_with_retries("/v1/status").expect_json()["nodes"][2]["state"] == "down"
    });
    // After the failover, the leader has stopped sending to the socket of node 2.
    api.complete_epochs(EXPIRY_EPOCH_COUNT);
    (api.send_with_retries(
        Method::POST,
        &format!("/v1/prune?before_epoch={}", epoch + 1),
    ))
    .expect_json();
    pids[..2]
        .iter()
        .for_each(|&pid| send_signal(pid, libc::SIGKILL));
    send_signal(pids[2], libc::SIGCONT);
    let reply = cut_off_api.get(&format!("/v1/epochs/{epoch}"));
    assert_ne!(
        reply.status, 200,
        "the cut-off node has answered for the pruned epoch"
    );
}

/// The snapshot is written before the input that it replaces is deleted.
#[test]
#[should_panic(expected = "free space on it for the snapshot")]
fn prune_frees_a_disk_that_other_files_have_filled() {
    let files = [("job.toml", "trending.window_epochs = 1")];
    let mut cluster = Cluster::start_with_files(3, &files, "--job job.toml");
    let api = cluster.get_api(0);
    let follow = json!({"type": "follow", "source": 1, "target": 2});
    let epoch = api.send_events("/v1/events", [&follow])["epoch"]
        .as_u64()
        .unwrap()
        + 1;
    api.wait_for_summary(epoch);
    api.wait_until_healthy(3);
    wait_until("a checkpoint", || {
        api.get_with_retries("/v1/status").expect_json()["checkpoint_epoch"].is_u64()
    });
    cluster.stop();
    let space = OsFileSystem::new(cluster.path()).unwrap().get_disk_space();
    let min_free_bytes = space.unwrap().available_bytes * 10;
    cluster.up_arguments += &format!(" --set min_free_disk_bytes={min_free_bytes}");
    cluster.restart();
    wait_until("a refusal", || {
        let reply = api.post("/v1/events", &follow.to_string());
        reply.text.contains("is nearly full")
    });
    cluster.run_client(0, &format!("prune --before-epoch {epoch}"));
}
