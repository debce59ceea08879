//! A recomputation after the deployment of a longer window.

use gyre_testing::{Cluster, list_checkpoint_directories, wait_until};
use serde_json::json;

const TOPIC_BYTES: usize = 200;
const MESSAGE_COUNT: usize = 10_000;

/// Asserts that the workers of `program` do not process the messages that the deployment's
/// candidate has skipped. The longer window may have no memory for them.
fn assert_expired_messages_are_skipped(program: &str, parameters: &str) {
    let format_job = |window_epochs| {
        format!(
            "epochs.interval_ms = 20\nrank.iterations = 3\ntrending.window_epochs = {window_epochs}\n{parameters}"
        )
    };
    let mut cluster = Cluster::start_program(program, 1, &format_job(2));
    let api = cluster.get_api(0);
    let send_events = |events: Vec<_>| {
        let receipt = api.send_events("/v1/events", events);
        receipt["epoch"].as_u64().unwrap()
    };
    let create_message = |source| {
        let topic = format!("{source:x<TOPIC_BYTES$}");
        json!({"type": "message", "source": source, "topics": [topic]})
    };
    let mut events = Vec::from_iter((0..MESSAGE_COUNT).map(create_message));
    events.push(json!({"type": "follow", "source": 1, "target": 2}));
    events.push(json!({"type": "add_seed", "source": 1}));
    api.wait_for_summary(send_events(events) + 200);
    api.wait_for_summary(send_events(vec![create_message(2)]));
    std::fs::write(cluster.path().join("new.toml"), format_job(80)).unwrap();
    cluster.run_client(0, "deploy --job new.toml");

    cluster.stop();
    for path in list_checkpoint_directories(cluster.path()) {
        std::fs::remove_dir_all(path).unwrap();
    }
    cluster.restart();
    let epoch = send_events(vec![create_message(1)]);
    api.wait_for_summary(epoch);
    cluster.run_client(0, &format!("verify --epoch {epoch}"));
    wait_until("the metrics of the recomputed epochs", || {
        let series = api.get_metric("gyre_worker_retired_epochs_total");
        !series.is_empty() && series.iter().all(|&(_, epoch_count)| epoch_count > epoch)
    });
    // A worker adds its rounds and then its bytes only with its periodic report. The first increase
    // may come from a report in progress, and the second proves that that one has ended.
    for _ in 0..2 {
        let previous_series = api.get_metric("gyre_worker_rounds_total");
        wait_until("a report of every worker", || {
            let series = api.get_metric("gyre_worker_rounds_total");
            series.iter().all(|it| !previous_series.contains(it))
        });
    }
    let byte_count = cluster.sum_metric(1, "gyre_worker_data_bytes_total") as usize;
    assert!(
        byte_count < MESSAGE_COUNT * TOPIC_BYTES / 10,
        "the workers have exchanged expired messages: {byte_count} bytes"
    );
}

#[test]
fn built_in_job_is_recomputed_without_the_messages_before_its_window() {
    assert_expired_messages_are_skipped(env!("CARGO_BIN_EXE_built-in-job"), "");
}

#[test]
fn extension_is_recomputed_without_the_messages_before_its_window() {
    assert_expired_messages_are_skipped(env!("CARGO_BIN_EXE_rank-gains"), "");
}

/// An open bug: without a snapshot, a job that reads events runs over all input.
#[test]
#[should_panic(expected = "the workers have exchanged expired messages")]
fn reader_of_messages_is_recomputed_without_those_before_its_window() {
    let parameters = "parameters.reads_messages = true";
    assert_expired_messages_are_skipped(env!("CARGO_BIN_EXE_rank-gains"), parameters);
}
