//! Expected failures. Each test asserts the promised behavior for a known issue of the README.

use gyre_fs::{FileSystem, OsFileSystem};
use gyre_model::mix;
use reqwest::Method;
use serde_json::json;

use crate::memory::{LIMIT_BYTES, send_batch};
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

/// Restarts `cluster` with `LIMIT_BYTES` from a checkpoint of `epoch`, and asserts that `batch` is refused or completes.
fn check_batch_near_the_memory_limit(mut cluster: Cluster, epoch: u64, batch: &str) {
    /// A refusal that lasts this many epochs is not caused by the restore.
    const REFUSED_EPOCH_COUNT: u64 = 300;
    let api = cluster.get_api(0);
    let get_status = || api.get_with_retries("/v1/status").expect_json();
    wait_until("a checkpoint", || {
        get_status()["checkpoint_epoch"].as_u64() >= Some(epoch)
    });
    cluster.stop();
    cluster.up_arguments += &format!(" --set memory_limit_bytes={LIMIT_BYTES}");
    cluster.restart();
    let restart_epoch = wait_for("an open epoch", || get_status()["open_epoch"].as_u64());
    api.wait_for_summary(restart_epoch);

    let last_epoch = restart_epoch + REFUSED_EPOCH_COUNT;
    let outcome = wait_for("a saved batch or a lasting refusal", || {
        let is_final = get_status()["complete_epoch"].as_u64() > Some(last_epoch);
        Some(send_batch(&api, batch)).filter(|outcome| outcome.is_ok() || is_final)
    });
    let Ok(epoch) = outcome else {
        return;
    };
    wait_until("the epoch of the batch to complete", || {
        let status = get_status();
        let causes = status["blocked_on"].to_string();
        assert!(
            !causes.contains("memory limit"),
            "the accepted batch waits for memory: {causes}"
        );
        status["complete_epoch"].as_u64() >= Some(epoch)
    });
}

/// Rank allocates its masses when they first reach the accounts, and admission reserves no memory for that.
#[test]
#[should_panic(expected = "the accepted batch waits for memory")]
fn first_seed_completes_or_is_refused() {
    // The graph takes about half of `LIMIT_BYTES`, and rank then needs over 400 bytes per account.
    const ACCOUNT_COUNT: u64 = 300_000;
    const JOB: &str = "rank.iterations = 200\nrank.damping_percent = 100";
    let format_edge = |index| format!("{} {}\n", index / 2, mix(index) % ACCOUNT_COUNT);
    let edges = String::from_iter((0..2 * ACCOUNT_COUNT).map(format_edge));
    let files = [("edges.txt", edges.as_str()), ("job.toml", JOB)];
    let cluster = Cluster::start_with_files(1, &files, "--edges edges.txt --job job.toml");
    let seed = json!({"type": "add_seed", "source": 1});
    check_batch_near_the_memory_limit(cluster, 0, &seed.to_string());
}

/// Each count that moves to another community takes two entries until the next checkpoint.
#[test]
#[should_panic(expected = "the accepted batch waits for memory")]
fn follows_that_move_many_topics_complete_or_are_refused() {
    // The counts take about 60% of `LIMIT_BYTES`. The job waits from 110 authors on, and accepts input with 240.
    const AUTHOR_COUNT: u64 = 150;
    const MESSAGES_PER_AUTHOR: u64 = 100;
    const TOPICS_PER_MESSAGE: u64 = 64;
    let files = [("job.toml", "trending.window_epochs = 100_000")];
    let cluster = Cluster::start_with_files(1, &files, "--job job.toml");
    let (api, authors) = (cluster.get_api(0), AUTHOR_COUNT..2 * AUTHOR_COUNT);
    let send_messages = |author| {
        let format_message = |index: u64| {
            let numbers = index * TOPICS_PER_MESSAGE..(index + 1) * TOPICS_PER_MESSAGE;
            let topics = Vec::from_iter(numbers.map(|number| number.to_string()));
            json!({"type": "message", "source": author, "topics": topics}).to_string() + "\n"
        };
        let batch = String::from_iter((0..MESSAGES_PER_AUTHOR).map(format_message));
        wait_for("saved messages", || send_batch(&api, &batch).ok())
    };
    let epoch = authors.clone().map(send_messages).max().unwrap();
    // Each author's community gets a smaller name.
    let format_follow = |author| {
        json!({"type": "follow", "source": author, "target": author - AUTHOR_COUNT}).to_string()
    };
    let batch = Vec::from_iter(authors.map(format_follow)).join("\n");
    check_batch_near_the_memory_limit(cluster, epoch, &batch);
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
