//! Expected failures. Each test asserts the promised behavior for a known issue of the README.

use gyre_storage::{FileSystem, OsFileSystem};
use reqwest::Method;
use serde_json::json;

use crate::memory::{LIMIT_BYTES, NO_RESERVE_OPTION, read_process_bytes, send_batch};
use crate::support::*;

fn start_single_node() -> Cluster {
    Cluster::start_with_files(1, &[("job.toml", MANUAL_SEAL_JOB)], "--job job.toml")
}

/// Admission charges an initial load per event, but a graph without a dense part needs 20 times more.
#[test]
#[should_panic(expected = "the accepted load waits for memory")]
fn accepted_initial_load_fits_in_memory() {
    let options = format!("--set memory_limit_bytes={LIMIT_BYTES} {NO_RESERVE_OPTION}");
    let cluster = Cluster::start_awaiting_load_with_options("", &options);
    let api = cluster.get_api(0);
    // One chain of 800,000 accounts. A refusal of the rest would be correct.
    for index in 0..16 {
        let format_edge = |source: u64| {
            let target = source + 1;
            format!("{{\"type\":\"follow\",\"source\":{source},\"target\":{target}}}\n")
        };
        let batch = String::from_iter((index * 50_000..(index + 1) * 50_000).map(format_edge));
        wait_until("a saved batch, or a refusal for memory", || {
            let request = api.create_request(Method::POST, "/v1/events?initial=true");
            Reply::try_receive(request.body(batch.clone()))
                .is_some_and(|reply| reply.status == 200 || reply.text.contains("memory"))
        });
    }
    api.seal_epoch(0);
    wait_until("epoch 0 to complete", || {
        let status = api.get_with_retries("/v1/status").expect_json();
        let causes = status["blocked_on"].to_string();
        assert!(
            !causes.contains("memory limit"),
            "the accepted load waits for memory: {causes}"
        );
        !status["complete_epoch"].is_null()
    });
}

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

/// The epoch that starts a level of the contraction relabels the whole chain, however small its
/// input is. Admission plans up to 85% of the limit, and workers pause at 93%.
#[test]
#[cfg(target_os = "linux")]
#[should_panic(expected = "a small epoch can exceed the margin")]
fn small_epoch_of_a_growing_chain_fits_in_the_margin_of_a_small_node() {
    let cluster = start_single_node();
    let (api, pid) = (cluster.get_api(0), cluster.get_pid(0));
    let margin_bytes = LIMIT_BYTES / 100 * (93 - 85);
    for index in 0..300 {
        let format_edge = |source: u64| {
            json!({"type": "follow", "source": source, "target": source + 1}).to_string() + "\n"
        };
        let batch = String::from_iter((index * 500..(index + 1) * 500).map(format_edge));
        let previous_bytes = read_process_bytes(pid, "VmHWM:");
        send_batch(&api, &batch).unwrap();
        api.complete_epoch();
        let growth_bytes = read_process_bytes(pid, "VmHWM:").saturating_sub(previous_bytes);
        assert!(
            growth_bytes < margin_bytes,
            "a small epoch can exceed the margin: growth_bytes is {growth_bytes} in batch {index}"
        );
    }
    panic!("a small epoch can exceed the margin, but in this run it reused free pages");
}
