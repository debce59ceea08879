//! `verify` on a job that extends the built-in one.

use gyre_testing::{Cluster, MANUAL_SEAL_JOB};
use serde_json::json;

use crate::MUTUAL_FOLLOWS;

#[test]
fn verify_checks_the_results_of_an_extension() {
    let cluster = Cluster::start_program(MUTUAL_FOLLOWS, 1, MANUAL_SEAL_JOB);
    let api = cluster.get_api(0);
    api.send_epoch(
        [(1, 2), (2, 1), (2, 3), (3, 2)]
            .map(|(source, target)| json!({"type": "follow", "source": source, "target": target})),
    );
    // The replay takes a checkpoint in between.
    api.complete_epochs(260);
    let epoch = api.send_epoch([json!({"type": "unfollow", "source": 1, "target": 2})]);
    assert_eq!(
        api.wait_for_summary(epoch)["results"]["mutual"]["row_count"],
        2
    );
    let output = cluster.run_client(0, &format!("verify --epoch 1,{epoch}"));
    assert_eq!(
        output.matches("matches the reference").count(),
        2,
        "{output}"
    );
}

#[test]
fn offline_verification_replays_an_extension_in_the_order_of_the_log() {
    let job = "epochs.interval_ms = 500\nrank.iterations = 2";
    let mut cluster = Cluster::start_program(env!("CARGO_BIN_EXE_last-author"), 1, job);
    cluster.stop();
    std::fs::remove_dir_all(cluster.path().join("data")).unwrap();
    cluster.up_arguments += " --await-load";
    cluster.respawn();
    cluster.up.wait_for_output("Awaiting");
    // The batches of several producers alternate in each partition.
    for arguments in [
        "load --initial --generate 2000 --finish",
        "bench --edges 2000 --rate 2000 --producers 8 --warmup 0s --duration 2s --receipts run",
        "verify",
        "verify --all --receipts run",
    ] {
        cluster.run_client(0, arguments);
    }
}
