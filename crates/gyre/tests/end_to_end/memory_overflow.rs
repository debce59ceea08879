//! Small input that needs more memory than the node has left.

use gyre_model::mix;
use serde_json::json;

use crate::memory::{LIMIT_BYTES, assert_peaks_below, send_batch};
use crate::support::*;

/// Restarts `cluster` with `LIMIT_BYTES` from a checkpoint of `epoch`, and asserts that `batch` completes.
fn check_batch_near_the_memory_limit(mut cluster: Cluster, epoch: u64, batch: &str) {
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

    let epoch = wait_for("a saved batch", || send_batch(&api, batch).ok());
    wait_until("the epoch of the batch to complete", || {
        let status = get_status();
        let causes = status["blocked_on"].to_string();
        assert!(
            !causes.contains("memory limit"),
            "the accepted batch waits for memory: {causes}"
        );
        status["complete_epoch"].as_u64() >= Some(epoch)
    });
    wait_until("a checkpoint of the batch", || {
        get_status()["checkpoint_epoch"].as_u64() >= Some(epoch)
    });
    assert_peaks_below(&[cluster.get_pid(0)], LIMIT_BYTES + LIMIT_BYTES / 20);
}

/// Rank allocates its masses when they first reach the accounts.
#[test]
fn first_seed_completes() {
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
fn follows_that_move_many_topics_complete() {
    // The counts take about 70% of `LIMIT_BYTES`.
    const AUTHOR_COUNT: u64 = 220;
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
